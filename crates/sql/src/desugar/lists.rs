//! Arrays as PostgreSQL writes and treats them.

use super::{Param, cast, exact_number_info, literal};
use crate::exact::function::Exact;
use crate::parse::walk::{Node, Step::Enter, Tree};
use crate::{Mistake, NUMERIC, QueryError, error::invalid};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, expr::ScalarFunction};
use datafusion::sql::sqlparser::ast::{self, ArrayElemTypeDef::SquareBracket, BinaryOperator, Statement, Value};
use std::borrow::Cow;

/// A list's casts are copied to each item. One may come from a parameter's declared type.
const MAX_CASTS: usize = 3;
const MAX_TYPE_BYTES: usize = 64;

/// Writes each list that is a parameter, or `'{a,b}'`, or has quoted items or a cast to a size, as `ARRAY[...]` with its
/// casts on each item. DataFusion would take the whole text for one item, and read the items in its own way.
pub fn spell_out(statement: &mut Statement, params: &[Param]) -> Result<(), QueryError> {
    statement.try_walk(|step| {
        let Enter(Node::Expr(expr)) = step else { return Ok(()) };
        if let ast::Expr::AnyOp { left, compare_op, right, .. } | ast::Expr::AllOp { left, compare_op, right } = expr
            && let (list, _) = uncast(right)
            && (matches!(quoted(list), Some(Param::Null))
                || matches!(position(list).and_then(|nth| params.get(nth)), Some(Param::Null)))
        {
            // A comparison with no list is as unknown as one with no value.
            *expr =
                ast::Expr::BinaryOp { left: left.clone(), op: compare_op.clone(), right: literal(&Param::Null).into() };
        }
        let (written, operator) = match expr {
            ast::Expr::AnyOp { compare_op, right, .. } | ast::Expr::AllOp { compare_op, right, .. } => {
                (&mut **right, Some(&*compare_op))
            }
            ast::Expr::Cast { data_type: ast::DataType::Array(_), .. } => (expr, None),
            _ => return Ok(()),
        };
        let (list, types) = uncast(written);
        let items = match (list, position(list).and_then(|nth| params.get(nth))) {
            (_, Some(Param::List(items))) => Cow::Borrowed(&items[..]),
            (ast::Expr::Array(list), _)
                if !types.is_empty()
                    && let Some(items) = list.elem.iter().map(quoted).collect::<Option<Vec<_>>>() =>
            {
                items.into()
            }
            _ if let Some(Param::Text(text)) = quoted(list) => {
                split(&text)?.into_iter().map(|item| item.map_or(Param::Null, Param::Text)).collect()
            }
            _ if !types.iter().any(has_size) || position(list).is_some() || quoted(list).is_some() => return Ok(()),
            (ast::Expr::Array(list), _) => {
                check_casts(&types)?;
                *written = array(list.elem.iter().map(|item| types.iter().cloned().fold(item.clone(), cast)).collect());
                return Ok(());
            }
            _ => return invalid!(Unsupported: "an array cannot be cast to a size as a whole: cast its items"),
        };
        check_casts(&types)?;
        let is_text = types.is_empty() && items.iter().any(|item| matches!(item, Param::Text(_)));
        *written = match (operator, types.last()) {
            // Text compares with other types rightly only for equality.
            (Some(operator), _) if is_text && !matches!(operator, BinaryOperator::Eq | BinaryOperator::NotEq) => {
                return Err(
                    Mistake::UnknownType.of(format_args!("a list after {operator} needs a type, such as ::bigint[]"))
                );
            }
            (None, Some(last)) if items.is_empty() => {
                cast(array(Vec::new()), ast::DataType::Array(SquareBracket(last.clone().into(), None)))
            }
            _ => array(items.iter().map(|item| typed(item, &types, operator.is_some())).collect()),
        };
        Ok(())
    })
}

fn check_casts(types: &[ast::DataType]) -> Result<(), QueryError> {
    if types.len() > MAX_CASTS || types.iter().any(|data_type| data_type.to_string().len() > MAX_TYPE_BYTES) {
        return Err(QueryError::Limit(format!("a list may have {MAX_CASTS} casts of {MAX_TYPE_BYTES} bytes")));
    }
    Ok(())
}

/// Whether a cast to this type rounds or cuts a value. DataFusion's cast of a list would not.
fn has_size(data_type: &ast::DataType) -> bool {
    matches!(data_type, ast::DataType::Varchar(Some(_)) | ast::DataType::CharacterVarying(Some(_)))
        || exact_number_info(data_type).is_some_and(|size| *size != ast::ExactNumberInfo::None)
}

/// Text gets no first cast to text, so that it can still be an address. A whole number to compare with stays an integer.
fn typed(item: &Param, types: &[ast::DataType], is_compared: bool) -> ast::Expr {
    use ast::{DataType::*, ExactNumberInfo};
    let types = match (item, types) {
        (Param::Text(_), [Text | Varchar(None), rest @ ..]) => rest,
        (Param::Number(_), [Numeric(ExactNumberInfo::None), rest @ ..]) if is_compared => rest,
        (Param::Null, _) if is_compared => &[],
        _ => types,
    };
    types.iter().cloned().fold(literal(item), cast)
}

fn quoted(expr: &ast::Expr) -> Option<Param> {
    match expr {
        ast::Expr::Value(value) if let Value::SingleQuotedString(text) = &value.value => {
            Some(Param::Text(text.clone()))
        }
        ast::Expr::Value(value) if value.value == Value::Null => Some(Param::Null),
        _ => None,
    }
}

/// What stands within a list's casts, and the types that they give its items in turn.
pub fn uncast(list: &ast::Expr) -> (&ast::Expr, Vec<ast::DataType>) {
    match list {
        ast::Expr::Nested(inner) => uncast(inner),
        ast::Expr::Cast { expr, data_type: ast::DataType::Array(SquareBracket(item, _)), .. } => {
            let (list, mut types) = uncast(expr);
            types.push(*item.clone());
            (list, types)
        }
        _ => (list, Vec::new()),
    }
}

/// Which parameter `expr` is, from 0.
pub fn position(expr: &ast::Expr) -> Option<usize> {
    let ast::Expr::Value(ast::ValueWithSpan { value: Value::Placeholder(name), .. }) = expr else { return None };
    usize::from(name.strip_prefix('$')?.parse::<u16>().ok()?).checked_sub(1)
}

pub fn array(elem: Vec<ast::Expr>) -> ast::Expr {
    ast::Expr::Array(ast::Array { elem, named: true })
}

/// The items of `{a,"b c",NULL}`.
pub fn split(text: &str) -> Result<Vec<Option<String>>, QueryError> {
    items_of(text).ok_or_else(|| Mistake::BadText.of(format_args!("'{text:.100}' is not an array of one dimension")))
}

fn items_of(text: &str) -> Option<Vec<Option<String>>> {
    let mut rest = text.trim().strip_prefix('{')?.strip_suffix('}')?.trim();
    let mut items = Vec::new();
    while !rest.is_empty() {
        if let Some(quoted) = rest.strip_prefix('"') {
            let (mut item, mut chars) = (String::new(), quoted.chars());
            while let Some(char) = Some(chars.next()?).filter(|&char| char != '"') {
                item.push(if char == '\\' { chars.next()? } else { char });
            }
            items.push(Some(item));
            rest = chars.as_str().trim_start();
        } else {
            let (item, after) = rest.split_at(rest.find([',', '{', '}', '"', '\\']).unwrap_or(rest.len()));
            let item = Some(item.trim()).filter(|item| !item.is_empty())?;
            items.push((!item.eq_ignore_ascii_case("null")).then(|| item.to_owned()));
            rest = after;
        }
        if !rest.is_empty() {
            rest = Some(rest.strip_prefix(',')?.trim_start()).filter(|rest| !rest.is_empty())?;
        }
    }
    Some(items)
}

/// In `list[n]` and `list[m:n]`, DataFusion counts a negative number from the end. PostgreSQL finds nothing there.
pub(crate) fn mend_subscripts(call: &mut ScalarFunction) {
    if let ("array_element" | "array_slice", [_, subscripts @ ..]) = (call.func.name(), &mut call.args[..]) {
        for nth in subscripts.iter_mut().take(2) {
            *nth = Exact::NotNegative.call(vec![std::mem::take(nth)]);
        }
    }
}

/// `ANY` and `ALL` are planned as a search for NULL in the list, which DataFusion cannot do among our numerics.
pub(crate) fn check_searched(expr: &Expr, schema: &DFSchema) -> Result<()> {
    if let Expr::ScalarFunction(call) = expr
        && let ("array_position", [list, ..]) = (call.name(), &call.args[..])
        && matches!(list.get_type(schema)?, DataType::List(item) if *item.data_type() == NUMERIC)
    {
        return invalid!(
            Unsupported: "a list of numeric can follow only = ANY or <> ALL: \
             join the comparisons with OR or AND, or compare with least(...) or greatest(...)"
        );
    }
    Ok(())
}

/// `x > ANY (list)` is planned as a comparison with the least item, which for text is not the least number or time.
pub(crate) fn check_list_end(left: &Expr, right: &Expr, schema: &DFSchema) -> Result<()> {
    let is_end =
        |side: &Expr| matches!(side, Expr::ScalarFunction(call) if ["array_min", "array_max"].contains(&call.name()));
    for (end, other) in [(left, right), (right, left)].into_iter().filter(|(end, _)| is_end(end)) {
        let other = other.get_type(schema)?;
        if end.get_type(schema)?.is_string() && !other.is_string() && !other.is_null() {
            return invalid!("a list of text cannot be compared with {other}: cast its items");
        }
    }
    Ok(())
}

/// A row would not be written as PostgreSQL's `(1,2)`.
pub(crate) fn check_results(plan: &LogicalPlan) -> Result<()> {
    if plan.schema().fields().iter().any(|result| matches!(result.data_type(), DataType::Struct(_))) {
        return invalid!(Unsupported: "a result cannot hold a row such as (a, b): select its values");
    }
    Ok(())
}
