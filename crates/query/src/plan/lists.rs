//! Arrays as PostgreSQL writes and treats them.

use crate::{QueryError, error::invalid, exact::function::Exact};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, expr::ScalarFunction};
use datafusion::sql::sqlparser::ast::{self, ArrayElemTypeDef, BinaryOperator, Value};

/// A list's type is copied to each item.
const MAX_TYPE_BYTES: usize = 64;

/// Reads `'{a,b}'` where it stands for a list, and casts a list of quoted items one by one. DataFusion would take the
/// whole text for one item, and read the items in its own way.
pub(super) fn spell_out(
    expr: &mut ast::Expr,
    cast: impl Fn(ast::Expr, ast::DataType) -> Result<ast::Expr, QueryError>,
) -> Result<(), QueryError> {
    use ast::Expr::{AllOp, AnyOp, Array, Cast};
    match expr {
        // Text compares with other types rightly only for equality.
        AnyOp { compare_op: BinaryOperator::Eq, right, .. }
        | AllOp { compare_op: BinaryOperator::NotEq, right, .. } => read_quoted(right)?,
        Cast { expr: list, data_type: ast::DataType::Array(ArrayElemTypeDef::SquareBracket(item_type, _)), .. } => {
            read_quoted(list)?;
            let is_quoted = |item: &ast::Expr| quoted(item).is_some() || *item == ast::Expr::value(Value::Null);
            if let Array(ast::Array { elem, .. }) = &**list
                && !elem.is_empty()
                && elem.iter().all(is_quoted)
                && item_type.to_string().len() <= MAX_TYPE_BYTES
            {
                let items = elem.iter().map(|item| cast(item.clone(), *item_type.clone()));
                *expr = array(items.collect::<Result<Vec<_>, _>>()?.into_iter());
            }
        }
        _ => {}
    }
    Ok(())
}

fn quoted(expr: &ast::Expr) -> Option<&str> {
    match expr {
        ast::Expr::Nested(inner) => quoted(inner),
        ast::Expr::Value(value) if let Value::SingleQuotedString(text) = &value.value => Some(text),
        _ => None,
    }
}

fn array(items: impl Iterator<Item = ast::Expr>) -> ast::Expr {
    ast::Expr::Array(ast::Array { elem: items.collect(), named: true })
}

fn read_quoted(list: &mut ast::Expr) -> Result<(), QueryError> {
    let Some(text) = quoted(list) else { return Ok(()) };
    let Some(items) = list_items(text) else { return invalid!("'{text:.100}' is not an array of one dimension") };
    *list = array(items.into_iter().map(|item| ast::Expr::value(item.map_or(Value::Null, Value::SingleQuotedString))));
    Ok(())
}

/// The items of `{a,"b c",NULL}`.
pub fn list_items(text: &str) -> Option<Vec<Option<String>>> {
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
pub(super) fn mend_subscripts(call: &mut ScalarFunction) {
    if let ("array_element" | "array_slice", [_, subscripts @ ..]) = (call.func.name(), &mut call.args[..]) {
        for nth in subscripts.iter_mut().take(2) {
            *nth = Exact::NotNegative.call(vec![std::mem::take(nth)]);
        }
    }
}

/// `x > ANY (list)` is planned as a comparison with the least item, which for text is not the least number or time.
pub(super) fn check_list_end(left: &Expr, right: &Expr, schema: &DFSchema) -> Result<()> {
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
pub(super) fn check_results(plan: &LogicalPlan) -> Result<()> {
    if plan.schema().fields().iter().any(|result| matches!(result.data_type(), DataType::Struct(_))) {
        return invalid!("a result cannot hold a row such as (a, b): select its values");
    }
    Ok(())
}
