//! Operations on intervals that DataFusion would answer differently from PostgreSQL.
//!
//! A difference of two times is a `Duration`, which has only a length and so can be ordered. Any other interval, a
//! total of differences too, keeps months, days and time apart, as all of PostgreSQL's do.

use super::times::{clock, converted};
use crate::error::invalid;
use crate::exact::{function::Exact, time::Clock, time::INTERVAL};
use datafusion::arrow::datatypes::DataType::{self, Duration, Float64, Interval};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, ExprSchema, Result};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, Operator, SortExpr};

pub(super) fn is_span(data_type: &DataType) -> bool {
    matches!(data_type, Duration(_) | Interval(_))
}

/// What an interval is compared by. DataFusion would go by months, then days, then the rest.
pub(crate) fn length(expr: Expr) -> Expr {
    clock(Clock::Length { is_compared: true }, expr)
}

/// Makes the keys of a sort or a window order intervals by their length.
pub(super) fn order_by_length(keys: &mut [SortExpr], schema: &dyn ExprSchema) {
    for key in keys.iter_mut().filter(|key| matches!(key.expr.get_type(schema), Ok(Interval(_)))) {
        key.expr = length(std::mem::take(&mut key.expr));
    }
}

/// A difference of times that meets a quoted interval has become one, and functions cannot order those by their length.
pub(super) fn check_ordered(call: &Expr, schema: &dyn ExprSchema) -> Result<()> {
    let picks_one = matches!(call, Expr::ScalarFunction(call) if matches!(call.name(), "least" | "greatest"));
    if picks_one && matches!(call.get_type(schema), Ok(Interval(_))) {
        return invalid!(Unsupported: "these intervals cannot be ordered: use extract(epoch from ...)");
    }
    Ok(())
}

fn holds_interval(data_type: &DataType) -> bool {
    matches!(data_type, Interval(_))
        || matches!(data_type, DataType::Struct(row) if row.iter().any(|field| holds_interval(field.data_type())))
}

/// Refuses intervals as keys that rows are matched by, since `1 day` would not match `24 hours`.
pub(crate) fn check_keys(step: &LogicalPlan, schema: &DFSchema) -> Result<()> {
    let is_interval = |key: &Expr| key.get_type(schema).is_ok_and(|key| holds_interval(&key));
    let has_key = |part: &Expr| {
        Ok(match part {
            Expr::AggregateFunction(call) => call.params.distinct && call.params.args.iter().any(is_interval),
            Expr::WindowFunction(call) => call.params.partition_by.iter().any(is_interval),
            _ => false,
        })
    };
    let in_calls = |calls: &[Expr]| calls.iter().any(|call| call.exists(has_key).unwrap_or(true));
    let is_found = match step {
        LogicalPlan::Aggregate(step) => {
            grouping_set_to_exprlist(&step.group_expr)?.into_iter().any(is_interval) || in_calls(&step.aggr_expr)
        }
        LogicalPlan::Window(step) => in_calls(&step.window_expr),
        LogicalPlan::Distinct(Distinct::On(step)) => step.on_expr.iter().any(is_interval),
        LogicalPlan::Distinct(_) => schema.fields().iter().any(|field| holds_interval(field.data_type())),
        LogicalPlan::RecursiveQuery(query) => {
            query.is_distinct && step.schema().fields().iter().any(|field| holds_interval(field.data_type()))
        }
        LogicalPlan::Join(join) => join.on.iter().any(|(left, _)| is_interval(left)),
        _ => false,
    };
    if is_found {
        invalid!(Unsupported: "these intervals cannot be grouped or matched: use extract(epoch from ...)")
    } else {
        Ok(())
    }
}

/// An interval multiplied or divided by a number, if that is what the operands are.
pub(crate) fn scaled(operator: Operator, args: &[Expr], types: &[DataType]) -> Result<Option<Expr>> {
    let is_number = |it: &DataType| it.is_numeric() || it.is_string() || it.is_null() || *it == crate::NUMERIC;
    let (span, number) = match (operator, types) {
        (Operator::Multiply | Operator::Divide, [left, right]) if is_span(left) && is_number(right) => (0, 1),
        (Operator::Multiply, [left, right]) if is_number(left) && is_span(right) => (1, 0),
        _ => return Ok(None),
    };
    let factor = Exact::Cast(Float64).call(vec![args[number].clone()]);
    let span = converted(args[span].clone(), &types[span], &INTERVAL)?;
    Ok(Some(Exact::Time(Clock::Scale { divides: operator == Operator::Divide }).call(vec![span, factor])))
}
