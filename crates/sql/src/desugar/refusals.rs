//! Uses of supported constructs that DataFusion, or its parser, would misread.

use super::spellings::{as_planned, spelling};
use super::{Param, twins};
use crate::error::{QueryError, invalid};
use crate::exact::{function::Exact, sizes::MAX_CONSTANT_BYTES};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{
    self as planned, Aggregate, Cast, Distinct, ExprSchemable, LogicalPlan, Sort, expr::Alias,
    utils::find_aggregate_exprs,
};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DateTimeField, Expr, GroupByExpr, Interval, Select, UnaryOperator, Value,
};
use std::collections::HashSet;

pub(super) fn check_expr(expr: &Expr) -> Result<(), QueryError> {
    match expr {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr }
            if matches!(**expr, Expr::BinaryOp { op: BinaryOperator::PGExp, .. }) =>
        {
            invalid!(Unsupported: "-a ^ b is ambiguous: write (-a) ^ b or -(a ^ b)")
        }
        Expr::BinaryOp { op, right, .. }
            if matches!(**right, Expr::BinaryOp { op: BinaryOperator::StringConcat, .. })
                && op.to_string().contains('~') =>
        {
            invalid!(Unsupported: "PostgreSQL would apply {op} before ||: put the pattern in parentheses")
        }
        Expr::Subquery(query) if query.body.as_select().is_some_and(|select| select.projection.is_empty()) => {
            invalid!("a subquery that stands for a value needs a result")
        }
        Expr::Interval(Interval { value, leading_field: Some(unit), .. })
            if value.to_string().contains('.') && *unit != DateTimeField::Second =>
        {
            invalid!(
                Unsupported: "PostgreSQL would drop the fraction of this interval: write its unit inside the quotes"
            )
        }
        Expr::IsNull(row) | Expr::IsNotNull(row) if matches!(**row, Expr::Tuple(_)) => {
            invalid!(Unsupported: "a row cannot be tested for NULL: test its values")
        }
        Expr::Value(value)
            if let Value::SingleQuotedString(text) = &value.value
                && text.len() > MAX_CONSTANT_BYTES =>
        {
            Err(QueryError::Limit(format!("a literal may have {MAX_CONSTANT_BYTES} bytes")))
        }
        _ => Ok(()),
    }
}

const EQUAL_KEYS: &str = "two keys of these grouping sets have the same value: write it once, in one way";

/// In grouping sets, PostgreSQL has two keys where they differ in a parameter, a `+` or the name of a function, even
/// if their values are equal.
pub(super) fn check_filled_keys(select: &Select, params: Option<&[Param]>) -> Result<(), QueryError> {
    let is_set = |key: &Expr| matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_));
    if !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.iter().any(is_set)) {
        return Ok(());
    }
    let keys: HashSet<_> = twins::keys(select).into_iter().map(spelling).collect();
    let planned: HashSet<_> = keys.iter().map(|key| as_planned(key, params)).collect();
    if planned.len() < keys.len() { invalid!(Unsupported: "{EQUAL_KEYS}") } else { Ok(()) }
}

/// In grouping sets, PostgreSQL has one key where two differ only in a cast that changes nothing.
pub(crate) fn check_set_keys(step: &LogicalPlan, schema: &DFSchema) -> datafusion::common::Result<()> {
    let LogicalPlan::Aggregate(Aggregate { group_expr, .. }) = step else { return Ok(()) };
    let [planned::Expr::GroupingSet(sets)] = &group_expr[..] else { return Ok(()) };
    let plain = |part: planned::Expr| {
        let inner = match (&part, Exact::of(&part)) {
            (planned::Expr::Alias(Alias { expr, .. }) | planned::Expr::Cast(Cast { expr, .. }), _) => &**expr,
            (_, Some((function, [value]))) if function.keeps_value() || matches!(function, Exact::Cast(_)) => value,
            _ => return Ok(Transformed::no(part)),
        };
        let (from, to) = (inner.get_type(schema)?, part.get_type(schema)?);
        let changes_nothing = from == to || from.is_string() && to.is_string();
        Ok(if changes_nothing { Transformed::yes(inner.clone()) } else { Transformed::no(part) })
    };
    let mut values = Vec::new();
    for key in sets.distinct_expr() {
        let value = key.clone().transform_up(plain)?.data;
        if values.contains(&value) {
            return invalid!(Unsupported: "{EQUAL_KEYS}");
        }
        values.push(value);
    }
    Ok(())
}

/// In `select -x as x ... order by abs(x) + x`, the standard means the input's `x` and DataFusion the output's.
pub(crate) fn check_order(sort: &Sort) -> Result<(), QueryError> {
    let mut below = &*sort.input;
    while let LogicalPlan::Distinct(Distinct::All(input)) = below {
        below = input;
    }
    let LogicalPlan::Projection(results) = below else { return Ok(()) };
    let computed = sort.expr.iter().filter(|key| key.expr.try_as_col().is_none());
    // An aggregate that is still here was given the result in place of its column.
    let has_aggregate = !find_aggregate_exprs(computed.clone().map(|key| &key.expr)).is_empty();
    let named: HashSet<_> = computed.flat_map(|key| key.expr.column_refs()).collect();
    for result in &results.expr {
        if let planned::Expr::Alias(Alias { expr, name, .. }) = result
            && named.contains(&Column::from_name(name))
            && (has_aggregate || results.input.schema().has_column_with_unqualified_name(name))
            && expr.try_as_col().is_none_or(|column| column.name != *name)
        {
            return invalid!("{name} in ORDER BY could be the column or the result: name the result differently");
        }
    }
    Ok(())
}
