//! The last rewrites of an optimised plan. Each would hide something from the optimiser.

use super::orders::derive_no_orders;
use super::{budget, guards, postponing::postponed, predicate_pushdown, repeats};
use crate::bind::names::{self, Rewrite};
use crate::error::unsupported_subquery;
use crate::exact::number::{Number, POWERS_OF_TEN};
use crate::exact::time::{Clock, instant_type};
use crate::exact::{ADDRESS, HASH, NUMERIC, arithmetic::Operation, distinct::CountDistinct, function::Exact};
use crate::exact::{library, like, runs::ByRuns, sum::Summing};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};
use std::sync::Arc;

pub fn finished(plan: LogicalPlan) -> Result<LogicalPlan> {
    let keyed = predicate_pushdown::with_all_keys(postponed(plan)?)?;
    let plan = budget::shared(rewritten(keyed, &mut |expr, schema| {
        let quickened =
            expr.transform_up(|part| repeats::each_key_once(part, schema)?.transform_data(|it| quicker(it, schema)))?;
        quickened.transform_data(guards::guarded)?.transform_data(|it| budget::with_bounded_copies(it, schema))
    })?)?;
    plan.transform_up_with_subqueries(derive_no_orders).map(|plan| plan.data)
}

/// Rewrites each expression that is evaluated for rows.
pub(crate) fn rewritten(plan: LogicalPlan, rewrite: &mut Rewrite) -> Result<LogicalPlan> {
    let in_step = |step: LogicalPlan| match step {
        LogicalPlan::Values(_) | LogicalPlan::TableScan(_) => Ok(Transformed::no(step)),
        _ => names::rewrite_step(step, rewrite),
    };
    Ok(plan.transform_up_with_subqueries(in_step)?.data)
}

/// Puts a kernel of ours in place of one that fails, cannot be stopped, or is far slower on the chain's types.
/// Refuses a subquery that has none.
fn quicker(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    match &mut expr {
        Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_) | Expr::OuterReferenceColumn(..) => {
            unsupported_subquery()
        }
        Expr::ScalarSubquery(value) if !value.outer_ref_columns.is_empty() => unsupported_subquery(),
        Expr::AggregateFunction(call)
            if call.func.name() == "count"
                && call.params.distinct
                && let [value] = &call.params.args[..]
                && matches!(value.get_type(schema), Ok(ADDRESS | HASH)) =>
        {
            (call.func, call.params.distinct) = (Arc::new(CountDistinct.into()), false);
            Ok(Transformed::yes(expr))
        }
        // DataFusion would keep a whole batch for each row that it has seen.
        Expr::AggregateFunction(call)
            if call.func.name() == "count"
                && call.params.distinct
                && let [value] = &call.params.args[..]
                && value.get_type(schema).is_ok_and(|data_type| data_type.is_nested()) =>
        {
            call.params.args = vec![Exact::Packed.call(vec![value.clone()])];
            Ok(Transformed::yes(expr))
        }
        // `sum(amount / 1e18)` is exactly `sum(amount) / 1e18`.
        Expr::AggregateFunction(call)
            if call.func.inner().downcast_ref() == Some(&Summing::Sum)
                && let Some((Exact::Apply(Operation::Divide), [amount, unit])) = Exact::of(&call.params.args[0])
                && amount.get_type(schema).is_ok_and(|data_type| data_type == NUMERIC)
                && let Some(places) = zeros_of(unit) =>
        {
            (call.func, call.params.args) = (Arc::new(Summing::Shifted(places).into()), vec![amount.clone()]);
            Ok(Transformed::yes(expr))
        }
        // DataFusion fails as it estimates how many rows pass a filter on such a sum.
        Expr::BinaryExpr(sum)
            if matches!(sum.op, Operator::Plus | Operator::Minus)
                && [&sum.left, &sum.right].iter().any(|it| matches!(it.get_type(schema), Ok(DataType::Date32))) =>
        {
            Ok(Transformed::yes(Exact::Unordered.call(vec![expr])))
        }
        Expr::ScalarFunction(call) if let Some(by_runs) = ByRuns::of(&call.func) => {
            call.func = Arc::new(Exact::ByRuns(by_runs).into());
            Ok(Transformed::yes(expr))
        }
        Expr::ScalarFunction(call) if let Some(sliced) = library::sliced(&call.func, &call.args, schema) => {
            call.func = Arc::new(sliced.into());
            Ok(Transformed::yes(expr))
        }
        Expr::Like(test) if !like::is_plain(&test.pattern) => Ok(Transformed::yes(like::stoppable(test))),
        Expr::Cast(cast)
            if *cast.field.data_type() == DataType::Date32
                && cast.expr.get_type(schema).is_ok_and(|from| from == instant_type()) =>
        {
            Ok(Transformed::yes(Exact::Time(Clock::Day).call(vec![std::mem::take(&mut cast.expr)])))
        }
        _ => Ok(Transformed::no(expr)),
    }
}

/// The exponent of a constant power of ten.
fn zeros_of(unit: &Expr) -> Option<u8> {
    let unit = match unit.as_literal()? {
        ScalarValue::Int64(unit) => i128::from((*unit)?),
        ScalarValue::LargeBinary(unit) => Number::read(unit.as_ref()?).ok()?.to_i128()?,
        _ => return None,
    };
    POWERS_OF_TEN.binary_search(&unit).ok()?.try_into().ok()
}
