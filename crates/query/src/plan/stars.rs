//! Puts the shared columns of a `USING` or `NATURAL` join first in `SELECT *`, as the standard does.
//!
//! `*` is expanded while the statement is planned, and enclosing queries may count on its order. So such a join is put
//! in double parentheses, which mean nothing in SQL, and [`SharedFirst`] reorders what it finds in them.

use crate::error::invalid;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Expr, JoinConstraint, LogicalPlan, Projection, utils::expand_wildcard};
use datafusion::sql::sqlparser::ast::{Select, SelectItem, TableFactor, TableWithJoins};
use std::sync::Arc;

pub(super) fn mark(select: &mut Select) {
    let parenthesised = |inner| TableWithJoins {
        relation: TableFactor::NestedJoin { table_with_joins: Box::new(inner), alias: None },
        joins: Vec::new(),
    };
    if select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_))) {
        let mark = |mut from| if shares_columns(&mut from) { parenthesised(parenthesised(from)) } else { from };
        select.from = std::mem::take(&mut select.from).into_iter().map(mark).collect();
    }
}

pub(super) fn shares_columns(from: &mut TableWithJoins) -> bool {
    let within = |relation: &mut TableFactor| match relation {
        TableFactor::NestedJoin { table_with_joins, .. } => shares_columns(table_with_joins),
        _ => false,
    };
    within(&mut from.relation)
        || from.joins.iter_mut().any(|join| within(&mut join.relation) || super::using::is_by_name(join))
}

#[derive(Debug)]
pub(crate) struct SharedFirst;

impl RelationPlanner for SharedFirst {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let joined = match relation {
            TableFactor::NestedJoin { table_with_joins: inner, alias: None } if inner.joins.is_empty() => {
                context.plan(inner.relation)?
            }
            other => return Ok(RelationPlanning::Original(Box::new(other))),
        };
        let groups = in_order(&joined);
        let listed = expand_wildcard(joined.schema(), &joined, None)?;
        let times_listed =
            |group: &Vec<Column>| group.iter().filter(|&column| listed.contains(&column.clone().into())).count();
        if groups.iter().any(|group| times_listed(group) != 1) {
            return invalid!("* is not supported over these joins with USING: name the columns");
        }
        let columns = groups.into_iter().flatten().map(Expr::Column).collect();
        let plan = LogicalPlan::Projection(Projection::try_new(columns, Arc::new(joined))?);
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))))
    }
}

/// For each column that `*` stands for, the columns that were merged into it.
fn in_order(plan: &LogicalPlan) -> Vec<Vec<Column>> {
    let LogicalPlan::Join(join) = plan else {
        return plan.schema().columns().into_iter().map(|column| vec![column]).collect();
    };
    let mut rest = [in_order(&join.left), in_order(&join.right)].concat();
    let mut shared = Vec::new();
    for (left, right) in join.on.iter().filter(|_| join.join_constraint == JoinConstraint::Using) {
        let is_key = |column: &Column| [left, right].iter().any(|key| key.try_as_col() == Some(column));
        shared.push(rest.extract_if(.., |group| group.iter().any(is_key)).flatten().collect());
    }
    [shared, rest].concat()
}
