//! Runs the small parts of a wide query first, and turns their results into filters that its scans can skip by.
//!
//! A fund's wallets, or the blocks of a day, are usually named by a join or a subquery and not by constants.
//! The blocks of a top-N are found the same way. A part gives the same rows when it runs again: see `ties`.

use super::Scattering;
use crate::exec::finished;
use crate::tables::scan::{ScanExec, work};
use corvid::Span;
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::{array::RecordBatch, datatypes::DataType, datatypes::FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, NullEquality, Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::{count, max, min};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{disjunction, split_binary, split_conjunction};
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, Operator, Sort, lit};
use datafusion::physical_plan::{ExecutionPlan, collect};
use sql::exact::{ADDRESS, HASH, is_hex, sizes::MAX_CONSTANT_BYTES, sizes::longest};
use std::{collections::HashSet, sync::Arc};

/// The most addresses or hashes that are handed to a scan.
const MAX_VALUES: usize = 50_000;
/// A constant among the results is copied into each row with no memory reserved, so a longer value stays a subquery.
const MAX_RESULT_BYTES: usize = 1024;
/// A side of a join is run twice only if the other reads this many times as much.
const MIN_WORK_RATIO: u64 = 10;
/// A top-N is run twice only if it has so few rows, and has this many columns beside its keys.
const MAX_TOP_ROWS: usize = 1000;
const MIN_COLUMNS_SPARED: usize = 2;
/// The blocks that are tried first for the first rows of a join, and how many times more each further try has.
const GROWTH: u64 = 16;

/// `plan` must be optimised already, so that its joins have their keys.
pub(crate) async fn with_dynamic_filters(plan: LogicalPlan, planner: &Scattering) -> Result<LogicalPlan> {
    let plan = planner.optimize(inline_subqueries(plan, planner).await?)?;
    filter_steps(plan, planner).await
}

async fn run(plan: &LogicalPlan, planner: &Scattering) -> Result<RecordBatch> {
    let plan = planner.plan(plan.clone()).await?;
    Ok(concat_batches(&plan.schema(), &collect(plan.clone(), planner.state.task_ctx()).await?)?)
}

/// Replaces each scalar subquery in a filter, a result or an aggregate with its value, so that the step can be sent to
/// other nodes. One that fails is left to fail, or not, in its turn.
async fn inline_subqueries(plan: LogicalPlan, planner: &Scattering) -> Result<LogicalPlan> {
    let mut subqueries = Vec::new();
    plan.apply(|node| match node {
        LogicalPlan::RecursiveQuery(_) => Ok(TreeNodeRecursion::Jump),
        step if takes_values(step) => step.apply_expressions(|whole| {
            whole.apply(|expr| {
                if let Expr::ScalarSubquery(subquery) = expr {
                    let most_bytes =
                        if let LogicalPlan::Filter(_) = step { MAX_CONSTANT_BYTES } else { MAX_RESULT_BYTES };
                    subqueries
                        .extend(subquery.outer_ref_columns.is_empty().then(|| (subquery.subquery.clone(), most_bytes)));
                }
                Ok(TreeNodeRecursion::Continue)
            })
        }),
        _ => Ok(TreeNodeRecursion::Continue),
    })?;
    let mut values = Vec::new();
    for (subquery, most_bytes) in subqueries {
        let first_two = LogicalPlanBuilder::from(subquery.clone()).limit(0, Some(2))?.build()?;
        if let Some(rows) = run(&first_two, planner).await.ok().filter(|rows| rows.num_rows() == 1) {
            let is_short = longest(rows.column(0))? <= most_bytes;
            values.extend(is_short.then_some((subquery, ScalarValue::try_from_array(rows.column(0), 0)?)));
        }
    }
    let inline = |expr: Expr| match &expr {
        Expr::ScalarSubquery(found)
            if let Some((_, value)) = values.iter().find(|(known, _)| Arc::ptr_eq(known, &found.subquery)) =>
        {
            Ok(Transformed::yes(lit(value.clone())))
        }
        _ => Ok(Transformed::no(expr)),
    };
    let in_step = |step: LogicalPlan| {
        if !takes_values(&step) {
            return Ok(Transformed::no(step));
        }
        let names = NamePreserver::new(&step);
        step.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform(inline)?.update_data(|expr| name.restore(expr)))
        })
    };
    Ok(plan.transform(in_step)?.data)
}

fn takes_values(step: &LogicalPlan) -> bool {
    match step {
        // The parts of a grouping set are found by their names, and cannot be given others.
        LogicalPlan::Aggregate(step) => !matches!(step.group_expr[..], [Expr::GroupingSet(_)]),
        other => matches!(other, LogicalPlan::Filter(_) | LogicalPlan::Projection(_)),
    }
}

async fn filter_steps(plan: LogicalPlan, planner: &Scattering) -> Result<LogicalPlan> {
    let plan = match plan {
        LogicalPlan::RecursiveQuery(_) => return Ok(plan),
        LogicalPlan::Sort(sort) => LogicalPlan::Sort(within_first_blocks(sort, planner).await?),
        other => other,
    };
    let mut inputs = Vec::new();
    for input in plan.inputs() {
        inputs.push(Box::pin(filter_steps(input.clone(), planner)).await?);
    }
    let mut inputs = inputs.into_iter();
    let plan = plan.map_children(|old| Ok(Transformed::yes(inputs.next().unwrap_or(old))))?.data;
    match plan {
        LogicalPlan::Join(join) => filter_join(join, planner).await,
        LogicalPlan::Sort(sort) => filter_top(sort, planner).await,
        other => Ok(other),
    }
}

/// Stops a join or a union early, if its first rows by block are wanted: ever longer runs of blocks are tried, until one has enough.
async fn within_first_blocks(mut sort: Sort, planner: &Scattering) -> Result<Sort> {
    let is_combined = sort.input.exists(|step| Ok(matches!(step, LogicalPlan::Join(_) | LogicalPlan::Union(_))))?;
    let (Some(wanted), Some(key), true) = (sort.fetch, sort.expr.first(), is_combined) else { return Ok(sort) };
    let schema = sort.input.schema();
    if key.expr.get_type(schema)? != DataType::Int64 || key.nulls_first && key.expr.nullable(schema)? {
        return Ok(sort);
    }
    let whole = physical(&sort.input, planner).await?;
    let Some(span) = widest_span(&whole) else { return Ok(sort) };
    for blocks in std::iter::successors(Some(GROWTH), |blocks| Some(blocks * GROWTH)).take_while(|&it| it < span.len())
    {
        let is_within = match key.asc {
            true => key.expr.clone().lt(lit((span.start + blocks) as i64)),
            false => key.expr.clone().gt_eq(lit((span.end - blocks) as i64)),
        };
        let rows = planner.optimize(LogicalPlanBuilder::from(sort.input.clone()).filter(is_within)?.build()?)?;
        // The key may be no block, or may not reach the scans.
        if work(&physical(&rows, planner).await?) * MIN_WORK_RATIO >= work(&whole) {
            break;
        }
        let filtered = LogicalPlanBuilder::from(Box::pin(filter_steps(rows.clone(), planner)).await?);
        let found = filtered.limit(0, Some(wanted))?.aggregate(Vec::<Expr>::new(), [count(lit(1i64))])?.build()?;
        if literals(&run(&found, planner).await?)? == [lit(wanted as i64)] {
            sort.input = Arc::new(rows);
            break;
        }
    }
    Ok(sort)
}

/// From the first to the last block of the scan that reads the most.
fn widest_span(plan: &Arc<dyn ExecutionPlan>) -> Option<Span> {
    match plan.downcast_ref::<ScanExec>() {
        Some(scan) => Some(Span::new(scan.morsels.first()?.span.start, scan.morsels.last()?.span.end)),
        None => widest_span(plan.children().into_iter().max_by_key(|input| work(input))?),
    }
}

async fn physical(plan: &LogicalPlan, planner: &Scattering) -> Result<Arc<dyn ExecutionPlan>> {
    planner.state.query_planner().create_physical_plan(&finished(plan)?, &planner.state).await
}

/// Finds the blocks of a top-N from its sort keys alone, so that its other columns are read only for those.
async fn filter_top(mut sort: Sort, planner: &Scattering) -> Result<LogicalPlan> {
    let keys: HashSet<_> = sort.expr.iter().flat_map(|key| key.expr.column_refs()).collect();
    let is_block = |(_, field): &(_, &FieldRef)| field.name() == "block" && !field.is_nullable();
    let block = sort.input.schema().iter().find(is_block).map(Expr::from).filter(|block| *block != sort.expr[0].expr);
    let is_worth_it = sort.fetch.is_some_and(|rows| rows <= MAX_TOP_ROWS)
        && sort.input.schema().fields().len() >= keys.len() + MIN_COLUMNS_SPARED
        && is_sweep(&sort.input);
    let top = LogicalPlan::Sort(sort.clone());
    let Some(block) = block.filter(|_| is_worth_it) else { return Ok(top) };
    let blocks = run(&LogicalPlanBuilder::from(top).project([block.clone()])?.build()?, planner).await?;
    sort.input =
        Arc::new(LogicalPlanBuilder::from(sort.input).filter(block.in_list(literals(&blocks)?, false))?.build()?);
    Ok(LogicalPlan::Sort(sort))
}

/// Whether `plan` is one scan that skips by no address, and so has to build most of its rows.
fn is_sweep(plan: &LogicalPlan) -> bool {
    let is_on_hex = |filter: &Expr| {
        let is_hex_literal = |part: &Expr| Ok(part.as_literal().is_some_and(|value| is_hex(&value.data_type())));
        filter.exists(is_hex_literal).unwrap_or(true)
    };
    match plan {
        LogicalPlan::TableScan(scan) => !scan.filters.iter().any(is_on_hex),
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            is_sweep(plan.inputs()[0])
        }
        _ => false,
    }
}

async fn filter_join(mut join: Join, planner: &Scattering) -> Result<LogicalPlan> {
    let (left, right) = (join.left.clone(), join.right.clone());
    // A side may lose the rows that match nothing only if the join would not have returned them.
    let (left_may_lose, right_may_lose) = match join.join_type {
        _ if join.null_aware || join.null_equality != NullEquality::NullEqualsNothing => (false, false),
        JoinType::Inner | JoinType::LeftSemi | JoinType::RightSemi => (true, true),
        JoinType::Left | JoinType::LeftAnti => (false, true),
        JoinType::Right | JoinType::RightAnti => (true, false),
        _ => (false, false),
    };
    if left_may_lose {
        join.left = filtered(&left, &right, &join, planner).await?;
    }
    if right_may_lose {
        join.right = filtered(&right, &left, &join, planner).await?;
    }
    Ok(LogicalPlan::Join(join))
}

/// `large`, filtered by the keys that `small` has.
async fn filtered(
    large: &Arc<LogicalPlan>,
    small: &LogicalPlan,
    join: &Join,
    planner: &Scattering,
) -> Result<Arc<LogicalPlan>> {
    let links = links(large, small, join);
    if links.is_empty() {
        return Ok(large.clone());
    }
    if work(&physical(small, planner).await?) * MIN_WORK_RATIO >= work(&physical(large, planner).await?) {
        return Ok(large.clone());
    }
    let mut plan = LogicalPlanBuilder::from(large.clone());
    for (key, columns) in links {
        // As with subqueries, an error here may be one that the join itself never meets.
        if let Ok(Some(filter)) = filter_by(small, key, columns, planner).await {
            plan = plan.filter(filter)?;
        }
    }
    Ok(Arc::new(plan.build()?))
}

/// Each key of `small`, with the columns of `large` of which one must equal it, where a scan could use that.
fn links(large: &LogicalPlan, small: &LogicalPlan, join: &Join) -> Vec<(Expr, Vec<Expr>)> {
    let is_usable = |expr: &Expr| match (expr, expr.get_type(large.schema())) {
        (Expr::Column(column), Ok(DataType::Int64)) => column.name == "block",
        (Expr::Column(_), Ok(ADDRESS | HASH)) => true,
        _ => false,
    };
    let is_key = |expr: &Expr| expr.column_refs().iter().all(|column| small.schema().has_column(column));
    let oriented = |a: &Expr, b: &Expr| {
        [(a, b), (b, a)]
            .into_iter()
            .find(|(key, column)| is_key(key) && is_usable(column))
            .map(|(key, column)| (key.clone(), column.clone()))
    };
    let either = |condition: &Expr| {
        let equality = |alternative: &Expr| match alternative {
            Expr::BinaryExpr(binary) if binary.op == Operator::Eq => oriented(&binary.left, &binary.right),
            _ => None,
        };
        let (keys, columns): (Vec<_>, _) =
            split_binary(condition, Operator::Or).into_iter().map(equality).collect::<Option<_>>()?;
        keys.iter().all(|key| *key == keys[0]).then(|| (keys[0].clone(), columns))
    };
    let equalities = join.on.iter().filter_map(|(a, b)| oriented(a, b)).map(|(key, column)| (key, vec![column]));
    equalities.chain(join.filter.iter().flat_map(split_conjunction).filter_map(either)).collect()
}

/// The values of the first column.
fn literals(rows: &RecordBatch) -> Result<Vec<Expr>> {
    (0..rows.num_rows()).map(|row| ScalarValue::try_from_array(rows.column(0), row).map(lit)).collect()
}

async fn filter_by(small: &LogicalPlan, key: Expr, columns: Vec<Expr>, planner: &Scattering) -> Result<Option<Expr>> {
    let small = LogicalPlanBuilder::from(small.clone());
    if key.get_type(small.schema())? == DataType::Int64 {
        let ends = run(&small.aggregate(Vec::<Expr>::new(), [min(key.clone()), max(key)])?.build()?, planner).await?;
        let end = |nth| ScalarValue::try_from_array(ends.column(nth), 0).map(lit);
        let (first, last) = (end(0)?, end(1)?);
        return Ok(disjunction(columns.into_iter().map(|column| column.between(first.clone(), last.clone()))));
    }
    let distinct = small.filter(key.clone().is_not_null())?.project([key])?.distinct()?;
    let keys = run(&distinct.limit(0, Some(MAX_VALUES + 1))?.build()?, planner).await?;
    if keys.num_rows() > MAX_VALUES {
        return Ok(None);
    }
    let keys = literals(&keys)?;
    Ok(disjunction(columns.into_iter().map(|column| column.in_list(keys.clone(), false))))
}
