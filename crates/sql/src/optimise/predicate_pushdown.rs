//! The rules that move conditions about a plan, kept from losing one.

use crate::bind::names::own_name_of;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerContext, OptimizerRule};

/// DataFusion's filter pushdown, kept above a grand total. It would move a condition that names no column below one, and
/// the total of no rows would then appear though the condition is false.
#[derive(Debug)]
pub(crate) struct PushFiltersToTotals;

impl OptimizerRule for PushFiltersToTotals {
    fn name(&self) -> &str {
        "push_down_filter"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let mut filtered = &plan;
        while let LogicalPlan::Filter(filter) = filtered {
            filtered = &filter.input;
        }
        match filtered {
            LogicalPlan::Aggregate(rows) if matches!(rows.group_expr[..], [] | [Expr::GroupingSet(_)]) => {
                Ok(Transformed::no(plan))
            }
            _ => PushDownFilter::new().rewrite(with_full_names(plan)?, config),
        }
    }
}

/// Has a filter name each column just as its input does. Elsewhere `d` can stand for `k.d`, but a condition on `d` would
/// pass the step that computes `k.d` unchanged.
fn with_full_names(step: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Filter(filter) = &step else { return Ok(step) };
    let columns = filter.input.schema().clone();
    let in_full = |part: Expr| {
        let found = part.try_as_col().and_then(|column| columns.maybe_index_of_column(column));
        Ok(found.map_or(Transformed::no(part), |nth| Transformed::yes(columns.qualified_field(nth).into())))
    };
    Ok(step.map_expressions(|condition| condition.transform_up(in_full))?.data)
}

/// DataFusion's search for join keys, kept to equalities. A join has one rule for NULL in all its keys, and so
/// `IS NOT DISTINCT FROM` would lend its rule to an equality that moves in later, or lose it when joins are reordered.
#[derive(Debug)]
pub(crate) struct FindEqualKeys;

impl OptimizerRule for FindEqualKeys {
    fn name(&self) -> &str {
        "extract_equijoin_predicate"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Join(before) = &plan else { return Ok(Transformed::no(plan)) };
        let keyed = ExtractEquijoinPredicate::new().rewrite(plan.clone(), config)?;
        let keeps_rule = matches!(&keyed.data, LogicalPlan::Join(after) if after.null_equality == before.null_equality);
        Ok(if keeps_rule { keyed } else { Transformed::no(plan) })
    }
}

/// Finds the keys that [`FindEqualKeys`] left, once no condition will move again. Each computed key becomes a column,
/// and so gets a name of its own.
pub(super) fn with_all_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let keyed = |step: LogicalPlan| match &step {
        LogicalPlan::Join(join) if join.on.is_empty() && join.filter.is_some() => {
            ExtractEquijoinPredicate::new().rewrite(step, &OptimizerContext::new())
        }
        _ => Ok(Transformed::no(step)),
    };
    let named = |mut step| {
        if let LogicalPlan::Join(join) = &mut step {
            let keys = join.on.iter_mut().flat_map(|(left, right)| [left, right]);
            keys.filter(|key| key.try_as_col().is_none()).for_each(|key| *key = key.clone().alias(own_name_of(key)));
        }
        Ok(Transformed::yes(step))
    };
    Ok(plan.transform_up_with_subqueries(|step| keyed(step)?.transform_data(named))?.data)
}
