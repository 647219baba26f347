//! Uses of supported constructs that DataFusion, or its parser, would misread.

use crate::error::{QueryError, invalid};
use crate::memory::values::MAX_CONSTANT_BYTES;
use datafusion::common::Column;
use datafusion::logical_expr::{
    self as planned, Distinct, LogicalPlan, Sort, expr::Alias, utils::find_aggregate_exprs,
};
use datafusion::sql::sqlparser::ast::{BinaryOperator, DateTimeField, Expr, Interval, UnaryOperator, Value};
use std::collections::HashSet;

pub(super) fn check_expr(expr: &Expr) -> Result<(), QueryError> {
    match expr {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr }
            if matches!(**expr, Expr::BinaryOp { op: BinaryOperator::PGExp, .. }) =>
        {
            invalid!("-a ^ b is ambiguous: write (-a) ^ b or -(a ^ b)")
        }
        Expr::BinaryOp { op, right, .. }
            if matches!(**right, Expr::BinaryOp { op: BinaryOperator::StringConcat, .. })
                && op.to_string().contains('~') =>
        {
            invalid!("PostgreSQL would apply {op} before ||: put the pattern in parentheses")
        }
        Expr::Subquery(query) if query.body.as_select().is_some_and(|select| select.projection.is_empty()) => {
            invalid!("a subquery that stands for a value needs a result")
        }
        Expr::Interval(Interval { value, leading_field: Some(unit), .. })
            if value.to_string().contains('.') && *unit != DateTimeField::Second =>
        {
            invalid!("PostgreSQL would drop the fraction of this interval: write its unit inside the quotes")
        }
        Expr::IsNull(row) | Expr::IsNotNull(row) if matches!(**row, Expr::Tuple(_)) => {
            invalid!("a row cannot be tested for NULL: test its values")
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

/// In `select -x as x ... order by abs(x) + x`, the standard means the input's `x` and DataFusion the output's.
pub(super) fn check_order(sort: &Sort) -> Result<(), QueryError> {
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
