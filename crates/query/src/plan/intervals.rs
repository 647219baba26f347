//! Operations on intervals that DataFusion would answer differently from PostgreSQL.
//!
//! A difference of two times is a `Duration`, which has only a length and so can be ordered. Any other interval keeps
//! months, days and time apart, as all of PostgreSQL's do.

use super::lineage::{self, Scope, Source};
use super::times::{clock, converted, unit_of};
use crate::error::invalid;
use crate::exact::{function::Exact, time::Clock, time::INTERVAL};
use datafusion::arrow::datatypes::DataType::{self, Duration, Float64, Interval};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ExprSchema, Result};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, Operator};

pub(super) fn is_span(data_type: &DataType) -> bool {
    matches!(data_type, Duration(_) | Interval(_))
}

/// What an interval is compared by. DataFusion would go by months, then days, then the rest.
pub(super) fn length(expr: Expr) -> Expr {
    clock(Clock::Length { is_compared: true }, expr)
}

/// Only comparisons can order intervals by their length. Differences of times have a type that always does.
pub(super) fn check_ordered<'a>(keys: impl IntoIterator<Item = &'a Expr>, schema: &dyn ExprSchema) -> Result<()> {
    if keys.into_iter().any(|key| matches!(key.get_type(schema), Ok(Interval(_)))) {
        return invalid!("these intervals cannot be ordered: use extract(epoch from ...)");
    }
    Ok(())
}

/// Refuses intervals as keys that rows are matched by, since `1 day` would not match `24 hours`.
pub(super) fn check_keys(step: &LogicalPlan, schema: &DFSchema) -> Result<()> {
    let is_interval = |key: &Expr| matches!(key.get_type(schema), Ok(Interval(_)));
    let has_key = |part: &Expr| {
        Ok(match part {
            Expr::AggregateFunction(call) => call.params.distinct && call.params.args.iter().any(is_interval),
            Expr::WindowFunction(call) => {
                let distinct = call.params.args.iter().filter(|_| call.params.distinct);
                distinct.chain(&call.params.partition_by).any(is_interval)
            }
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
        LogicalPlan::Distinct(_) => schema.fields().iter().any(|field| matches!(field.data_type(), Interval(_))),
        LogicalPlan::Join(join) => join.on.iter().any(|(left, _)| is_interval(left)),
        _ => false,
    };
    if is_found {
        invalid!("these intervals cannot be grouped or matched: use extract(epoch from ...)")
    } else {
        Ok(())
    }
}

/// An interval multiplied or divided by a number, if that is what the operands are.
pub(super) fn scaled(operator: Operator, args: &[Expr], types: &[DataType]) -> Result<Option<Expr>> {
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

/// Refuses a part of a total of differences. PostgreSQL adds their days and their hours apart, and a length cannot tell
/// how many of each there were.
pub(super) fn check_extract(expr: &Expr, scope: &Scope, schema: &DFSchema) -> Result<()> {
    if let Expr::ScalarFunction(call) = expr
        && let ("date_part", [unit, span]) = (call.name(), &call.args[..])
        && unit_of(unit).is_some_and(|unit| unit != "epoch")
        && has_total(span, scope, schema)
    {
        return invalid!("this interval is a total, whose days and hours are not known: divide its epoch by 86400");
    }
    Ok(())
}

fn has_total(expr: &Expr, scope: &Scope, schema: &DFSchema) -> bool {
    let is_difference = |expr: &Expr| matches!(expr.get_type(schema), Ok(Duration(_)));
    let picks_one = |name: &str| matches!(name, "min" | "max" | "lag" | "lead") || name.ends_with("_value");
    let is_total = |source: &Source| match source {
        Source::Computed(expr, step) => has_total(expr, &step.inputs(), &merge_schema(&step.inputs())),
        Source::Given(..) => true,
    };
    let find = |part: &Expr| {
        let is_found = match part {
            _ if !part.get_type(schema).is_ok_and(|it| is_span(&it)) => return Ok(TreeNodeRecursion::Jump),
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                lineage::of_column(column, scope).iter().any(is_total)
            }
            Expr::ScalarSubquery(value) => lineage::of_output(&value.subquery, 0).iter().any(is_total),
            Expr::AggregateFunction(call) => is_difference(part) && !picks_one(call.func.name()),
            Expr::WindowFunction(call) => is_difference(part) && !picks_one(call.fun.name()),
            Expr::BinaryExpr(binary) => is_difference(&binary.left) && is_difference(&binary.right),
            _ => false,
        };
        Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    !matches!(expr.apply(find), Ok(TreeNodeRecursion::Continue | TreeNodeRecursion::Jump))
}
