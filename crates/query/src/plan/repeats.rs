//! Steps after which DataFusion would miscount repeated rows.

use crate::exact::function::Exact;
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{Distinct, Expr, ExprFunctionExt, Join, LogicalPlan, LogicalPlanBuilder, Unnest};
use std::sync::Arc;

/// DataFusion plans `EXCEPT ALL` and `INTERSECT ALL` as an anti-join and a semi-join, in which one row on the right
/// matches every repeat on the left. Numbering the repeats on each side makes it match one.
///
/// `join` must come straight from the SQL planner, for which only set operations match NULL with NULL.
pub(super) fn counted(mut join: Join) -> Result<LogicalPlan> {
    let is_set_operation = join.null_equality == NullEquality::NullEqualsNull
        && matches!(join.join_type, JoinType::LeftAnti | JoinType::LeftSemi);
    if !is_set_operation || matches!(*join.left, LogicalPlan::Distinct(Distinct::All(_))) {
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

/// DataFusion takes a unique column to stay unique through `unnest`, and then drops a `DISTINCT`. A cast to the type
/// that the column already has makes it forget.
pub(super) fn unkeyed(mut unnest: Unnest) -> Result<LogicalPlan> {
    let schema = unnest.input.schema().clone();
    if !schema.functional_dependencies().is_empty() {
        let columns = schema.iter().map(|(table, field)| {
            let same = Exact::Cast(field.data_type().clone()).call(vec![Expr::from((table, field))]);
            same.alias_qualified(table.cloned(), field.name())
        });
        unnest.input = Arc::new(LogicalPlanBuilder::from(unnest.input).project(columns)?.build()?);
    }
    Ok(LogicalPlan::Unnest(unnest))
}
