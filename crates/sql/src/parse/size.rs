//! Limits on a statement's shape. Its tree is cloned, walked and dropped on the stack, so one too deep would end the node.

use super::walk::{Node, Step::*, Tree};
use crate::QueryError;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{Expr, Function, GroupByExpr, Query, SetExpr, Statement, WindowSpec, WindowType};
use std::collections::HashSet;

/// Of expressions and set operations together.
pub(crate) const MAX_DEPTH: usize = 500;
/// Each one that is joined deepens the plan.
const MAX_RELATIONS: usize = 1000;
/// A CTE is planned again wherever it is named, so a short statement can have a vast plan.
const MAX_PLAN_NODES: usize = 10_000;
/// As in PostgreSQL.
const MAX_COLUMNS: usize = 1664;
/// Each batch of rows is copied for each of them, and a `CUBE` has two to the power of its columns.
const MAX_GROUPING_SETS: usize = 256;
/// Windows that differ in their partitions or order are a step each, and planning grows with the cube of those.
const MAX_WINDOW_STEPS: usize = 32;
/// About what an expression's node, or a step's column, takes in all the forms of a plan together.
const TERM_BYTES: usize = 2 << 10;
/// A plan with fewer is charged nothing: its turn bounds it.
const FREE_TERMS: usize = 512;

pub(super) fn check_statement(statement: &mut Statement) -> Result<(), QueryError> {
    // For each query and `SELECT` that is open, `windows` has its windows without their frames.
    let (mut depth, mut relations, mut windows) = (0, 0, Vec::<HashSet<String>>::new());
    statement.try_walk(|step| {
        let mut fits = true;
        match step {
            Enter(Node::Query(query)) => {
                windows.push(HashSet::new());
                depth += set_operations(query)
            }
            Leave(Node::Query(query)) => {
                windows.pop();
                depth -= set_operations(query)
            }
            Enter(Node::Select(select)) => {
                windows.push(HashSet::new());
                let keys = if let GroupByExpr::Expressions(keys, _) = &select.group_by { &keys[..] } else { &[] };
                let sets = keys.iter().map(grouping_sets).fold(1, usize::saturating_mul);
                fits = select.projection.len() <= MAX_COLUMNS && sets <= MAX_GROUPING_SETS;
            }
            Leave(Node::Select(_)) => drop(windows.pop()),
            Enter(Node::Relation(_)) => relations += 1,
            Enter(Node::Expr(expr)) => depth += levels(expr),
            Leave(Node::Expr(expr)) => {
                if let (Expr::Function(Function { over: Some(window), .. }), Some(seen)) = (&*expr, windows.last_mut())
                {
                    seen.insert(match window {
                        WindowType::WindowSpec(spec) => WindowSpec { window_frame: None, ..spec.clone() }.to_string(),
                        named => named.to_string(),
                    });
                    fits = seen.len() <= MAX_WINDOW_STEPS;
                }
                depth -= levels(expr)
            }
            _ => {}
        }
        (fits && depth <= MAX_DEPTH && relations <= MAX_RELATIONS).then_some(()).ok_or_else(|| {
            QueryError::Limit(format!(
                "a statement may be {MAX_DEPTH} deep, name {MAX_RELATIONS} tables, and have {MAX_COLUMNS} columns, \
                 {MAX_GROUPING_SETS} grouping sets and {MAX_WINDOW_STEPS} different windows"
            ))
        })
    })?;
    super::expansion::check_statement(statement)
}

/// For the columns of a join, and for results once `*` is written out.
pub(crate) fn check_columns(count: usize) -> Result<(), QueryError> {
    (count <= MAX_COLUMNS).then_some(()).ok_or_else(plan_too_large)
}

fn plan_too_large() -> QueryError {
    QueryError::Limit(format!("a plan may have {MAX_PLAN_NODES} steps, of {MAX_COLUMNS} columns"))
}

pub fn check_plan(plan: &LogicalPlan) -> Result<(), QueryError> {
    let mut nodes = 0;
    plan.apply_with_subqueries(|step| {
        nodes += 1;
        if nodes > MAX_PLAN_NODES || step.schema().fields().len() > MAX_COLUMNS {
            return Err(plan_too_large().into());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    plan.apply_with_subqueries(super::expansion::check_step)?;
    check_windows(plan, 0)?;
    Ok(())
}

fn check_windows(step: &LogicalPlan, above: usize) -> datafusion::common::Result<TreeNodeRecursion> {
    let windows = above + usize::from(matches!(step, LogicalPlan::Window(_)));
    if windows > MAX_WINDOW_STEPS {
        return Err(QueryError::Limit(format!("rows may pass through {MAX_WINDOW_STEPS} different windows")).into());
    }
    step.apply_subqueries(|subquery| check_windows(subquery, 0))?;
    step.apply_children(|input| check_windows(input, windows))
}

/// The memory to reserve for optimising and keeping `plan`.
pub fn planning_bytes(plan: &LogicalPlan) -> Result<usize, QueryError> {
    let mut terms = 0;
    plan.apply_with_subqueries(|step| {
        terms += step.schema().fields().len();
        step.apply_expressions(|expr| {
            expr.apply(|part| {
                terms += usize::from(part.as_literal().is_none());
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(terms.saturating_sub(FREE_TERMS) * TERM_BYTES)
}

/// Arithmetic is planned as nested calls, whose cost grows with the cube of their depth.
fn levels(expr: &Expr) -> usize {
    use datafusion::sql::sqlparser::ast::BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus};
    if matches!(expr, Expr::BinaryOp { op: Plus | Minus | Multiply | Divide | Modulo, .. }) { 4 } else { 1 }
}

fn grouping_sets(key: &Expr) -> usize {
    match key {
        Expr::Cube(columns) => 2usize.saturating_pow(columns.len() as u32),
        Expr::Rollup(columns) => columns.len() + 1,
        Expr::GroupingSets(sets) => sets.len(),
        _ => 1,
    }
}

fn set_operations(query: &Query) -> usize {
    let (mut count, mut open) = (0, vec![&*query.body]);
    while let Some(body) = open.pop() {
        if let SetExpr::SetOperation { left, right, .. } = body {
            count += 1;
            open.extend([&**left, &**right]);
        }
    }
    count
}
