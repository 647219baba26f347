//! Keeps DataFusion from reasoning about unique columns.
//!
//! It takes a key to stay unique through outer joins, grouping sets, casts and `unnest`, and then drops a `DISTINCT`, a
//! grouping column or the ties of a window. No table here declares a key, so little is lost by forgetting them all.

use super::repeats;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, FunctionalDependencies, Result};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Aggregate, Distinct, Expr, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::{TableFactor, TableWithJoins};
use std::sync::Arc;

/// Puts a table or subquery in parentheses, in which [`ForgetKeys`] finds it while the statement is planned.
pub(crate) fn mark(relation: &mut TableFactor) {
    if matches!(relation, TableFactor::Table { args: None, .. } | TableFactor::Derived { lateral: false, .. }) {
        let table_with_joins = Box::new(TableWithJoins { relation: relation.clone(), joins: Vec::new() });
        *relation = TableFactor::NestedJoin { table_with_joins, alias: None };
    }
}

/// As an optimiser rule it must come just before each rule that uses keys, since any other may work them out again.
#[derive(Debug)]
pub struct ForgetKeys;

impl RelationPlanner for ForgetKeys {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let planned = |plan| {
            let plan = forget(plan)?.data;
            Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))))
        };
        match relation {
            TableFactor::NestedJoin { table_with_joins: inner, alias: None }
                if inner.joins.is_empty() && !matches!(inner.relation, TableFactor::NestedJoin { .. }) =>
            {
                planned(context.plan(inner.relation)?)
            }
            TableFactor::Derived { lateral: true, subquery, alias, sample } => {
                planned(context.plan(TableFactor::Derived { lateral: false, subquery, alias, sample })?)
            }
            other => Ok(RelationPlanning::Original(Box::new(other))),
        }
    }
}

impl OptimizerRule for ForgetKeys {
    fn name(&self) -> &str {
        "forget_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        match plan {
            // DataFusion's own rule for this would trust the keys of a `DISTINCT` that it has just replaced.
            LogicalPlan::Distinct(Distinct::All(input)) if !input.schema().fields().is_empty() => {
                let columns = input.schema().columns().into_iter().map(Expr::Column).collect();
                forget(LogicalPlan::Aggregate(Aggregate::try_new(input, columns, Vec::new())?))
            }
            LogicalPlan::Distinct(Distinct::On(step)) => repeats::with_each_key_once(step).transform_data(forget),
            other => forget(other),
        }
    }
}

/// Takes the keys from the schema that `plan` gives, which is its input's if it has none of its own.
fn forget(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let schema = match &mut plan {
        plan if plan.schema().functional_dependencies().is_empty() => None,
        LogicalPlan::Aggregate(step) => Some(&mut step.schema),
        LogicalPlan::Distinct(Distinct::On(step)) => Some(&mut step.schema),
        LogicalPlan::EmptyRelation(step) => Some(&mut step.schema),
        LogicalPlan::Join(step) => Some(&mut step.schema),
        LogicalPlan::Projection(step) => Some(&mut step.schema),
        LogicalPlan::RecursiveQuery(step) => Some(&mut step.schema),
        LogicalPlan::SubqueryAlias(step) => Some(&mut step.schema),
        LogicalPlan::Union(step) => Some(&mut step.schema),
        LogicalPlan::Unnest(step) => Some(&mut step.schema),
        LogicalPlan::Window(step) => Some(&mut step.schema),
        _ => return plan.map_children(forget),
    };
    let Some(schema) = schema else { return Ok(Transformed::no(plan)) };
    *schema = Arc::new(DFSchema::clone(schema).with_functional_dependencies(FunctionalDependencies::empty())?);
    Ok(Transformed::yes(plan))
}
