//! Arrays as PostgreSQL writes and treats them.

use super::times::text_of;
use crate::{QueryError, error::invalid, exact::function::Exact};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, ExprSchema, Result, ScalarValue, tree_node::TreeNode};
use datafusion::functions::core::{expr_fn::nullif, named_struct};
use datafusion::functions_nested::expr_fn::{array_compact, array_remove_all, array_replace_all};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, ScalarUDF, cast, expr::ScalarFunction, lit, when};
use datafusion::sql::sqlparser::ast::{self, ArrayElemTypeDef, BinaryOperator, Value};

/// A list's type is copied to each item.
const MAX_TYPE_BYTES: usize = 64;
/// Tells the fields of `(a, b)` from those of `struct(a, b)`.
const ROW_FIELD: &str = "row field ";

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
        Cast {
            kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
            expr: list,
            data_type: ast::DataType::Array(ArrayElemTypeDef::SquareBracket(item_type, _)),
            ..
        } => {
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

/// A call of one of DataFusion's functions on lists. `None` where its own is right.
pub(super) fn call(function: &ScalarUDF, args: &[Expr]) -> Result<Option<Expr>> {
    let is_removal = |part: &Expr| Ok(matches!(part, Expr::ScalarFunction(call) if call.name() == "array_compact"));
    Ok(Some(match (function.name(), args) {
        // An empty list has no dimension.
        ("array_length", [_, _]) => nullif(cast(function.call(args.to_vec()), DataType::Int64), lit(0i64)),
        // DataFusion's stop at the first item that is equal.
        ("array_replace", [list, from, to]) => array_replace_all(list.clone(), from.clone(), to.clone()),
        ("array_remove", [list, item]) => {
            let (nulls, others) = (array_compact(list.clone()), array_remove_all(list.clone(), item.clone()));
            match item.as_literal() {
                Some(value) if value.is_null() => nulls,
                Some(_) => others,
                // Each call would double the expression.
                None if list.exists(is_removal)? || item.exists(is_removal)? => {
                    return invalid!("this array_remove cannot hold another: put one in a subquery");
                }
                None => when(item.clone().is_null(), nulls).otherwise(others)?,
            }
        }
        _ => return Ok(None),
    }))
}

/// Mends a call that DataFusion's planner has made of an operator.
pub(super) fn mend_operator(call: &mut ScalarFunction) -> Result<()> {
    match (call.func.name(), &mut call.args[..]) {
        // In `list[n]` and `list[m:n]`, DataFusion counts a negative number from the end. PostgreSQL finds nothing there.
        ("array_element" | "array_slice", [_, subscripts @ ..]) => {
            for nth in subscripts.iter_mut().take(2) {
                *nth = Exact::NotNegative.call(vec![std::mem::take(nth)]);
            }
        }
        ("struct", values) => {
            let named = |(nth, value): (usize, &mut Expr)| [lit(format!("{ROW_FIELD}{nth}")), std::mem::take(value)];
            *call = ScalarFunction::new_udf(named_struct(), values.iter_mut().enumerate().flat_map(named).collect());
        }
        // For `@>`, no list holds NULL.
        ("array_has_all", [list, _]) => *list = array_compact(std::mem::take(list)),
        ("array_append", [_, item]) | ("array_prepend", [item, _])
            if text_of(item).is_some_and(|text| text.starts_with('{')) || *item == lit(ScalarValue::Null) =>
        {
            return invalid!("PostgreSQL would take this operand of || for a list: cast it");
        }
        _ => {}
    }
    Ok(())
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

/// Refuses a cast of a list that Arrow would make in another way than PostgreSQL.
pub(super) fn check_cast(from: &DataType, to: &DataType) -> Result<()> {
    let is_wrong = match (from, to) {
        (DataType::List(from), DataType::List(to)) => match (from.data_type(), to.data_type()) {
            (from, DataType::Interval(_)) => from.is_string(),
            (from, to) if to.is_string() => from.is_floating() || from.is_temporal() && *from != DataType::Date32,
            (from, to) => from.is_floating() && to.is_integer(),
        },
        _ => from.is_nested() && to.is_string(),
    };
    if is_wrong {
        invalid!("this list cannot be cast as a whole: cast its items, or use array_to_string")
    } else {
        Ok(())
    }
}

/// PostgreSQL's `unnest` gives the items of all dimensions, and DataFusion's those of the first.
pub(super) fn check_unnest(step: &LogicalPlan) -> Result<()> {
    let LogicalPlan::Unnest(unnest) = step else { return Ok(()) };
    for (_, list) in &unnest.list_type_columns {
        if let DataType::List(_) = unnest.schema.field_from_column(&list.output_column)?.data_type() {
            return invalid!("unnest cannot take an array of arrays: write unnest(flatten(...))");
        }
    }
    Ok(())
}

/// A row would not be written as PostgreSQL's `(1,2)`.
pub(super) fn check_results(plan: &LogicalPlan) -> Result<()> {
    fn has_row(data_type: &DataType) -> bool {
        match data_type {
            DataType::List(item) => has_row(item.data_type()),
            DataType::Struct(fields) => fields.first().is_some_and(|field| field.name().starts_with(ROW_FIELD)),
            _ => false,
        }
    }
    if plan.schema().fields().iter().any(|result| has_row(result.data_type())) {
        return invalid!("a result cannot hold a row such as (a, b): select its values, or use named_struct");
    }
    Ok(())
}
