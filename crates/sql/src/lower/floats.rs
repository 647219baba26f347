//! The types that PostgreSQL gives to floats where they meet other values, and totals that are rounded once.

use super::times::text_of;
use crate::exact::{function::Exact, sum::Summing};
use datafusion::arrow::datatypes::DataType::{self, Boolean, Float64, Utf8};
use datafusion::common::{DFSchema, Result, tree_node::Transformed};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, case, cast, expr::AggregateFunction, lit};
use datafusion::optimizer::single_distinct_to_groupby::SingleDistinctToGroupBy;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// Reads the quoted operands of arithmetic as floats, if another is one.
pub(super) fn align(operands: &mut [Expr], types: &mut [DataType]) {
    if types.contains(&Float64) {
        for (operand, from) in operands.iter_mut().zip(types).filter(|(operand, _)| text_of(operand).is_some()) {
            (*operand, *from) = (cast(std::mem::take(operand), Float64), Float64);
        }
    }
}

/// The grouped `min` and `max` of DataFusion start from the largest finite float, and misplace NaN. A point between
/// an infinity and its neighbour would be NaN.
pub(super) fn keep_extremes_finite(call: &mut AggregateFunction, schema: &DFSchema) -> Result<()> {
    if let ("min" | "max" | "percentile_cont", [arg, ..]) = (call.func.name(), &mut call.params.args[..])
        && arg.get_type(schema)?.is_floating()
    {
        *arg = Exact::Finite.call(vec![std::mem::take(arg)]);
    }
    Ok(())
}

/// `percentile_cont` works on floats, to which it may not round an exact number unasked.
pub(super) fn interpolate_floats(call: &mut AggregateFunction, schema: &DFSchema) -> Result<()> {
    for arg in call.params.args.iter_mut().filter(|_| call.func.name() == "percentile_cont") {
        if arg.get_type(schema)? != Float64 {
            *arg = cast(std::mem::take(arg), Float64);
        }
    }
    Ok(())
}

/// Spells an operand of `||`.
pub(super) fn as_text(operand: &mut Expr, data_type: &DataType) {
    if data_type.is_floating() || *data_type == crate::exact::WHOLE {
        *operand = Exact::Cast(Utf8).call(vec![std::mem::take(operand)]);
    }
}

/// Spells an argument of `concat`, which has one letter for a truth value.
pub(super) fn as_output(arg: &mut Expr, data_type: &DataType) -> Result<()> {
    as_text(arg, data_type);
    if *data_type == Boolean {
        *arg = case(std::mem::take(arg)).when(lit(true), lit("t")).when(lit(false), lit("f")).end()?;
    }
    Ok(())
}

/// DataFusion's rule that groups by the value of `count(DISTINCT x)` first, kept from totals of floats. It would round
/// one for each `x`, and add those up.
#[derive(Debug)]
pub(crate) struct GroupByDistinctValue;

impl OptimizerRule for GroupByDistinctValue {
    fn name(&self) -> &str {
        "single_distinct_aggregation_to_group_by"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if let LogicalPlan::Aggregate(step) = &plan {
            for (_, term) in step.aggr_expr.iter().filter_map(Summing::of) {
                if term.get_type(step.input.schema())?.is_floating() {
                    return Ok(Transformed::no(plan));
                }
            }
        }
        SingleDistinctToGroupBy::new().rewrite(plan, config)
    }
}
