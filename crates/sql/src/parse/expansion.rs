//! Limits what a statement grows to as it is planned. Nothing can stop the planner, and it copies a CTE wherever that
//! is named, and some operands into each branch of a `CASE`. Nesting those doubles its work at each level.

use super::walk::{Node, Step::*, Tree};
use crate::QueryError;
use crate::bind::names::{name_of, normalized};
use crate::lower::lineage::{self, Scope, Source};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{self as planned, LogicalPlan};
use datafusion::sql::sqlparser::ast::{Expr, Query, Statement, TableFactor};
use std::collections::HashMap;

/// Names and operators, with all their copies.
const MAX_TERMS: usize = 100_000;
/// Room for the deepest expression that may be written, as it is planned.
const MAX_LEVELS: usize = 2 * super::size::MAX_DEPTH;

pub(super) type Walk = datafusion::common::Result<TreeNodeRecursion>;

fn too_large() -> QueryError {
    QueryError::Limit(format!(
        "with its CTEs, computed columns and repeated operands written out, a statement may have {MAX_TERMS} terms, \
         {MAX_LEVELS} deep"
    ))
}

pub(crate) fn check_terms(terms: usize) -> Result<(), QueryError> {
    (terms <= MAX_TERMS).then_some(()).ok_or_else(too_large)
}

pub(super) fn check_statement(statement: &mut Statement) -> Result<(), QueryError> {
    // For each open node, the terms of each of its parts so far.
    let mut open: Vec<Vec<usize>> = Vec::new();
    // The name of each CTE by the address of its query, and its terms by its name.
    let (mut names, mut ctes) = (HashMap::<*const Query, String>::new(), HashMap::<String, usize>::new());
    statement.try_walk(|step| {
        let node = match step {
            Enter(node) => {
                if let Node::Query(Query { with: Some(with), .. }) = node {
                    names
                        .extend(with.cte_tables.iter().map(|cte| (&raw const *cte.query, normalized(&cte.alias.name))));
                }
                open.push(Vec::new());
                return Ok(());
            }
            Leave(node) => node,
        };
        let parts = open.pop().unwrap_or_default();
        let mut terms = parts.iter().sum::<usize>();
        terms += match &node {
            Node::Relation(TableFactor::Table { name, .. }) => {
                name.0.last().and_then(|name| ctes.get(&normalized(name.as_ident()?))).copied().unwrap_or(1)
            }
            Node::Expr(expr) => added_by(expr, &parts),
            other => usize::from(matches!(other, Node::Query(_) | Node::Relation(_))),
        };
        match node {
            _ if terms > MAX_TERMS => return Err(too_large()),
            // It counts where it is named.
            Node::Query(query) if let Some(name) = names.remove(&&raw const *query) => {
                ctes.entry(name).and_modify(|known| *known = terms.max(*known)).or_insert(terms);
            }
            _ => open.last_mut().into_iter().for_each(|siblings| siblings.push(terms)),
        }
        Ok(())
    })
}

fn is_row(operand: &Expr) -> bool {
    match operand {
        Expr::Nested(inner) => is_row(inner),
        other => matches!(other, Expr::Tuple(_)) || name_of(other).is_some_and(|name| name == "row"),
    }
}

/// The terms that `expr` adds to those of its operands.
fn added_by(expr: &Expr, operands: &[usize]) -> usize {
    let (first, all) = (operands.first().copied().unwrap_or(0), operands.iter().sum::<usize>());
    match expr {
        Expr::Value(_) | Expr::Tuple(_) => 0,
        Expr::Between { expr, .. } if is_row(expr) => 1 + all + 2 * first,
        Expr::Between { .. } => 1 + first,
        Expr::BinaryOp { left, .. } if is_row(left) => 1 + all,
        Expr::InList { expr, list, .. } if is_row(expr) => (1 + first) * list.len(),
        Expr::InSubquery { negated: true, .. } | Expr::AnyOp { .. } | Expr::AllOp { .. } => 1 + 4 * all,
        Expr::Function(_) if name_of(expr).is_some_and(|name| name == "coalesce") => {
            1 + all - operands.last().unwrap_or(&0)
        }
        _ => 1,
    }
}

/// A condition on a computed column gets that column's expression, and so on down: `x + x as x` doubles it each time.
pub(crate) fn check_step(step: &LogicalPlan) -> Walk {
    let inputs = step.inputs();
    step.apply_expressions(|expr| write_out(expr, &inputs, 0, &mut 0))
}

fn write_out(expr: &planned::Expr, scope: &Scope, depth: usize, terms: &mut usize) -> Walk {
    crate::stop::check()?;
    *terms += usize::from(expr.as_literal().is_none());
    if *terms > MAX_TERMS || depth > MAX_LEVELS {
        return Err(too_large().into());
    }
    for source in expr.try_as_col().map_or_else(Vec::new, |column| lineage::of_column(column, scope)) {
        if let Source::Computed(expr, step) = source
            && !matches!(step, LogicalPlan::Values(_))
        {
            write_out(expr, &step.inputs(), depth, terms)?;
        }
    }
    let depth = depth + usize::from(!matches!(expr, planned::Expr::Alias(_)));
    expr.apply_children(|operand| write_out(operand, scope, depth, terms))
}
