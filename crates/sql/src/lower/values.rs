//! Gives each column of `VALUES` the type in which its cells meet, as the results of a `CASE` do.
//!
//! DataFusion knows none of our types, and reads no quoted literal as a date. It lets only a relation be planned in its
//! place, so each list becomes one.

use super::coercion::choose_among;
use crate::bind::names::{all_of, table_alias};
use crate::parse::walk::Tree;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Expr, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::{self, Ident, Query, SetExpr, TableFactor};

/// The alias of such a relation.
const MARK: &str = "\u{1f}values";

pub(crate) fn mark(body: &mut SetExpr) {
    let mut has_case = false;
    if let SetExpr::Values(list) = body {
        let cells = list.rows.iter_mut().take(1).flat_map(|row| row.iter_mut());
        cells.for_each(|cell| cell.each_expr(|part| has_case |= matches!(part, ast::Expr::Case { .. })));
    }
    match body {
        SetExpr::SetOperation { left, right, .. } => [left, right].into_iter().for_each(|side| mark(side)),
        SetExpr::Values(list) if list.rows.len() > 1 || has_case => {
            let list = std::mem::replace(body, *all_of(None).body);
            let subquery = Box::new(Query { body: list.into(), ..*all_of(None) });
            let alias = Some(table_alias(Ident::with_quote('"', MARK), []));
            *body = *all_of(Some(TableFactor::Derived { lateral: false, subquery, alias, sample: None })).body;
        }
        _ => {}
    }
}

#[derive(Debug)]
pub struct TypedValues;

impl RelationPlanner for TypedValues {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        crate::stop::check()?;
        let list = match &relation {
            TableFactor::Derived { subquery, alias: Some(alias), .. }
                if alias.name.value == MARK
                    && let SetExpr::Values(list) = &*subquery.body =>
            {
                list
            }
            _ => return Ok(RelationPlanning::Original(Box::new(relation))),
        };
        let (none, mut rows) = (DFSchema::empty(), Vec::new());
        for row in &list.rows {
            crate::stop::check()?;
            rows.push(
                row.iter()
                    .map(|cell| with_settled_cases(context.sql_to_expr(cell.clone(), &none)?))
                    .collect::<Result<Vec<_>>>()?,
            );
        }
        for nth in 0..rows.first().map_or(0, Vec::len) {
            choose_among(rows.iter_mut().filter_map(|row| row.get_mut(nth)).collect(), &none)?;
        }
        let rows = LogicalPlanBuilder::values(rows)?.build()?;
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(rows, None))))
    }
}

/// The planner gives a `CASE` the type of its first result, and a column of `VALUES` keeps the type that it is planned with.
fn with_settled_cases(cell: Expr) -> Result<Expr> {
    let settle = |mut part| {
        let Expr::Case(case) = &mut part else { return Ok(Transformed::no(part)) };
        let results = case.when_then_expr.iter_mut().map(|(_, result)| result).chain(&mut case.else_expr);
        choose_among(results.map(|result| &mut **result).collect(), &DFSchema::empty())?;
        Ok(Transformed::yes(part))
    };
    Ok(cell.transform_up(settle)?.data)
}
