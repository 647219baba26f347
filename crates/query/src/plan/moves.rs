//! The rules that move conditions about a plan, kept from losing one.

use super::names::own_name_of;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, Window, binary_expr, lit};
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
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
            LogicalPlan::Window(step) if has_key_named_as_column(step)? => Ok(Transformed::no(plan)),
            _ => with_plain_limits(plan)?.transform_data(|plan| PushDownFilter::new().rewrite(plan, config)),
        }
    }
}

/// Whether a window is partitioned by an expression that has a column's name, as a cast of that column does. The
/// pushdown would take a condition on the column for one that keeps or drops whole partitions.
fn has_key_named_as_column(step: &Window) -> Result<bool> {
    let is_named_as_column = |key: &Expr| {
        let (table, name) = key.qualified_name();
        let column = Column::new(table, name);
        key.try_as_col().is_none() && step.input.schema().columns().contains(&column)
    };
    step.window_expr.iter().try_fold(false, |has_one, call| {
        let has_key = |part: &Expr| {
            Ok(matches!(part, Expr::WindowFunction(call) if call.params.partition_by.iter().any(is_named_as_column)))
        };
        Ok(has_one || call.exists(has_key)?)
    })
}

/// Turns `1 = x` round in a run of filters, and makes `x > NULL` unknown. The pushdown merges them. It would take
/// `1 = x and x = 1` for false, and drop `x > NULL` as the weaker of two limits.
fn with_plain_limits(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !matches!(plan, LogicalPlan::Filter(_)) {
        return Ok(Transformed::no(plan));
    }
    let is_null = |operand: &Expr| operand.as_literal().is_some_and(ScalarValue::is_null);
    let turn = |expr| match expr {
        Expr::BinaryExpr(test)
            if matches!(test.op, Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq)
                && (is_null(&test.left) || is_null(&test.right)) =>
        {
            Ok(Transformed::yes(lit(ScalarValue::Boolean(None))))
        }
        Expr::BinaryExpr(test)
            if test.left.as_literal().is_some()
                && test.right.as_literal().is_none()
                && let Some(swapped) = test.op.swap() =>
        {
            Ok(Transformed::yes(binary_expr(*test.right, swapped, *test.left)))
        }
        other => Ok(Transformed::no(other)),
    };
    plan.map_expressions(|expr| expr.transform_up(turn))?.transform_data(|plan| plan.map_children(with_plain_limits))
}

/// DataFusion's reordering of inner joins, kept from plans with a key made of several columns. If those came from two
/// tables, the new order might have no join for the key, which would then be dropped.
#[derive(Debug)]
pub(crate) struct ReorderPlainJoins;

impl OptimizerRule for ReorderPlainJoins {
    fn name(&self) -> &str {
        "eliminate_cross_join"
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let is_plain = |(left, right): &(Expr, Expr)| [left, right].iter().all(|key| key.column_refs().len() == 1);
        let walk = plan.apply_with_subqueries(|step| match step {
            LogicalPlan::Join(join) if !join.on.iter().all(is_plain) => Ok(TreeNodeRecursion::Stop),
            _ => Ok(TreeNodeRecursion::Continue),
        })?;
        if walk == TreeNodeRecursion::Stop {
            Ok(Transformed::no(plan))
        } else {
            EliminateCrossJoin::new().rewrite(plan, config)
        }
    }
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
