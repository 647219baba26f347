//! Steps at which DataFusion would leave out the wrong rows.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, JoinType, NullEquality, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    Distinct, DistinctOn, Expr, ExprFunctionExt, ExprSchemable, Join, Limit, LogicalPlan, LogicalPlanBuilder, lit,
};
use std::{collections::HashSet, sync::Arc};

/// `join` must come straight from the SQL planner, for which only `EXCEPT` and `INTERSECT` match NULL with NULL.
pub(crate) fn is_set_operation(join: &Join) -> bool {
    join.null_equality == NullEquality::NullEqualsNull
        && matches!(join.join_type, JoinType::LeftAnti | JoinType::LeftSemi)
}

/// DataFusion plans `EXCEPT ALL` and `INTERSECT ALL` as an anti-join and a semi-join, in which one row on the right
/// matches every repeat on the left. Numbering the repeats on each side makes it match one.
pub(crate) fn counted(mut join: Join) -> Result<LogicalPlan> {
    if !is_set_operation(&join) || matches!(*join.left, LogicalPlan::Distinct(Distinct::All(_))) {
        return Ok(LogicalPlan::Join(join));
    }
    let columns: Vec<Expr> = join.left.schema().columns().into_iter().map(Expr::Column).collect();
    let (left_keys, right_keys) = join.on.iter().cloned().unzip();
    let (left, right) = (numbered(&mut join.left, left_keys, "left")?, numbered(&mut join.right, right_keys, "right")?);
    join.on.push((left, right));
    LogicalPlanBuilder::from(LogicalPlan::Join(join).recompute_schema()?).project(columns)?.build()
}

/// Adds a column that numbers the rows with equal `keys`, and gives that column.
fn numbered(plan: &mut Arc<LogicalPlan>, keys: Vec<Expr>, side: &str) -> Result<Expr> {
    let name = format!("{side} repeat");
    let number = row_number().partition_by(keys).build()?.alias(&name);
    *plan = Arc::new(LogicalPlanBuilder::from(plan.clone()).window([number])?.build()?);
    Ok(datafusion::logical_expr::ident(name))
}

/// A limit that no table can reach.
pub(super) const ALL_ROWS: usize = 1 << 50;

/// DataFusion drops the sort below an `OFFSET` that has no `LIMIT`, so it gets one.
pub(crate) fn keep_order(mut limit: Limit) -> LogicalPlan {
    if limit.skip.is_some() && limit.fetch.as_ref().is_none_or(|rows| rows.as_literal().is_some_and(|it| it.is_null()))
    {
        limit.fetch = Some(Box::new(lit(ALL_ROWS as i64)));
    }
    LogicalPlan::Limit(limit)
}

/// Drops each key of `DISTINCT ON` that repeats an earlier one. DataFusion would count it, and take the wrong results.
pub(super) fn with_each_key_once(mut step: DistinctOn) -> Transformed<LogicalPlan> {
    fn drop_repeats<T>(keys: &mut Vec<T>, value: fn(&T) -> &Expr) {
        let mut seen = HashSet::new();
        keys.retain(|key| seen.insert(value(key).clone()));
    }
    let written = step.on_expr.len();
    drop_repeats(&mut step.on_expr, |key| key);
    step.sort_expr.iter_mut().for_each(|keys| drop_repeats(keys, |key| &key.expr));
    let has_changed = step.on_expr.len() < written;
    Transformed::new_transformed(LogicalPlan::Distinct(Distinct::On(step)), has_changed)
}

/// Drops each key of an aggregate's order that repeats an earlier one, which would make `first_value` panic.
pub(super) fn each_key_once(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::AggregateFunction(call) = &mut expr else { return Ok(Transformed::no(expr)) };
    let (keys, mut seen) = (&mut call.params.order_by, HashSet::new());
    let written = keys.len();
    let plain = |part| match part {
        Expr::Alias(alias) => Ok(Transformed::yes(*alias.expr)),
        Expr::Cast(cast) if cast.expr.get_type(schema)? == *cast.field.data_type() => Ok(Transformed::yes(*cast.expr)),
        other => Ok(Transformed::no(other)),
    };
    keys.retain(|key| key.expr.clone().transform_up(plain).map_or(true, |key| seen.insert(key.data)));
    let has_changed = keys.len() < written;
    Ok(Transformed::new_transformed(expr, has_changed))
}
