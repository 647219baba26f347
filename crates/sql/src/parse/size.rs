//! Limits on a statement's shape. Its tree is cloned, walked and dropped on the stack, so one too deep would end the node.

use super::expansion::Walk;
use super::walk::{Node, Step::*, Tree};
use crate::QueryError;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{self as planned, LogicalPlan};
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
/// The planner looks for each key of each set among all the keys.
const MAX_KEYS_IN_SETS: usize = 8192;
/// Passes over the physical plan work out the steps beneath each of these again.
const MAX_NESTED_STEPS: usize = 256;
/// An expression's type is worked out again at each of its levels, and each column is then looked for among all.
const MAX_COLUMN_SEARCHES: usize = 50_000_000;
/// Windows that differ in their partitions or order are a step each, and planning grows with the cube of those.
const MAX_WINDOW_STEPS: usize = 32;
/// Planning one window grows with the cube of these too.
const MAX_PARTITION_KEYS: usize = 64;
const MAX_PARTITIONED_CALLS: usize = 100;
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
                if fits && sets > 1 && sets * keys.iter().map(keys_in_set).sum::<usize>() > MAX_KEYS_IN_SETS {
                    return Err(QueryError::Limit(format!("grouping sets may have {MAX_KEYS_IN_SETS} keys in all")));
                }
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
    check_passes(plan, 0, &mut 0)?;
    Ok(())
}

/// Bounds those of DataFusion's passes that call nothing of ours, and so cannot be stopped.
fn check_passes(step: &LogicalPlan, above: usize, searches: &mut usize) -> Walk {
    use LogicalPlan::{Aggregate, Distinct, Join, Sort, Union};
    let inputs = step.inputs();
    // Unions within each other become one.
    let is_counted = matches!(step, Aggregate(_) | Distinct(_) | Join(_) | Sort(_))
        && !matches!((step, &inputs[..]), (Distinct(_), [Union(_)]));
    let (steps, width) =
        (above + usize::from(is_counted), inputs.iter().map(|it| it.schema().fields().len()).sum::<usize>());
    if steps > MAX_NESTED_STEPS {
        let limit = format!("rows may pass through {MAX_NESTED_STEPS} joins, groupings and sorts");
        return Err(QueryError::Limit(limit).into());
    }
    step.apply_expressions(|expr| count_searches(expr, 1, width, searches))?;
    step.apply_subqueries(|subquery| check_passes(subquery, steps, searches))?;
    step.apply_children(|input| check_passes(input, steps, searches))
}

fn count_searches(expr: &planned::Expr, depth: usize, width: usize, searches: &mut usize) -> Walk {
    *searches += expr.try_as_col().map_or(0, |_| depth * width);
    if *searches > MAX_COLUMN_SEARCHES {
        return Err(QueryError::Limit("the expressions are too deep for rows with so many columns".into()).into());
    }
    expr.apply_children(|operand| count_searches(operand, depth + 1, width, searches))
}

fn check_windows(step: &LogicalPlan, above: usize) -> Walk {
    let windows = above + usize::from(matches!(step, LogicalPlan::Window(_)));
    if windows > MAX_WINDOW_STEPS {
        return Err(QueryError::Limit(format!("rows may pass through {MAX_WINDOW_STEPS} different windows")).into());
    }
    if let LogicalPlan::Window(step) = step
        && step.window_expr.iter().any(|call| partition_keys(call) > MAX_PARTITION_KEYS)
    {
        return Err(QueryError::Limit(format!("PARTITION BY may have {MAX_PARTITION_KEYS} keys")).into());
    }
    if let LogicalPlan::Window(step) = step
        && step.window_expr.iter().filter(|call| partition_keys(call) > 0).count() > MAX_PARTITIONED_CALLS
    {
        return Err(
            QueryError::Limit(format!("a window with PARTITION BY may have {MAX_PARTITIONED_CALLS} calls")).into()
        );
    }
    step.apply_subqueries(|subquery| check_windows(subquery, 0))?;
    step.apply_children(|input| check_windows(input, windows))
}

fn partition_keys(call: &planned::Expr) -> usize {
    match call {
        planned::Expr::Alias(alias) => partition_keys(&alias.expr),
        planned::Expr::WindowFunction(call) => call.params.partition_by.len(),
        _ => 0,
    }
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

/// The most that `key` gives to one set.
fn keys_in_set(key: &Expr) -> usize {
    match key {
        Expr::Cube(columns) | Expr::Rollup(columns) => columns.iter().map(Vec::len).sum(),
        Expr::GroupingSets(sets) => sets.iter().map(Vec::len).max().unwrap_or(0),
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
