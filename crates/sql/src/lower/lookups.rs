//! Subqueries that DataFusion cannot plan as they are written, rewritten as ones that it can.

use crate::bind::names::{hidden, rewrite_step};
use crate::error::unsupported_subquery;
use crate::exact::function::Exact;
use crate::optimise::correlated::is_correlated;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, Result};
use datafusion::functions_aggregate::expr_fn::{array_agg, first_value};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder, Subquery, ident, lit, when};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator as Op, SetExpr, TableAliasColumnDef, TableFactor};
use datafusion::sql::sqlparser::{dialect::PostgreSqlDialect, parser::Parser};
use std::sync::Arc;

/// Of a subquery whose totals are taken out of it.
const MAX_COPIES: usize = 4;

/// DataFusion takes a correlated value only from a grand total. So the rows of any other subquery become one here, and
/// the function that is given makes the value of that aggregate's result.
pub(crate) fn aggregated(subquery: &mut Subquery) -> Result<Exact> {
    let result = Expr::from(subquery.subquery.schema().qualified_field(0));
    let (rows, aggregate, value) = match &*subquery.subquery {
        LogicalPlan::Limit(limit) if limit.skip.is_none() && limit.fetch.as_deref() == Some(&lit(1i64)) => {
            let sorted = match &*limit.input {
                LogicalPlan::Projection(kept) if kept.expr == [result.clone()] => &kept.input,
                _ => &limit.input,
            };
            let (rows, keys) = match &**sorted {
                LogicalPlan::Sort(sort) => (&sort.input, sort.expr.clone()),
                _ => (&limit.input, Vec::new()),
            };
            let keys = keys.into_iter().chain([result.clone().sort(true, false)]).collect();
            (rows, first_value(result, keys), Exact::Nullable)
        }
        rows if is_total(rows) => return Ok(Exact::Nullable),
        _ => (&subquery.subquery, array_agg(result), Exact::Only),
    };
    let total = LogicalPlanBuilder::from(rows.clone()).aggregate(Vec::<Expr>::new(), [aggregate])?;
    subquery.subquery = Arc::new(total.build()?);
    Ok(value)
}

fn is_total(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            plan.inputs().into_iter().all(is_total)
        }
        other => matches!(other, LogicalPlan::Aggregate(rows) if rows.group_expr.is_empty()),
    }
}

/// Makes `(select sum(x) from ...) / (select ...)` of `(select sum(x) / (select ...) from ...)`, which is the same since a
/// total has one row. DataFusion could not tell what such a result is where no row matches. `value` plans the total.
pub(crate) fn total_taken_out(subquery: &Subquery, value: fn(Subquery) -> Result<Expr>) -> Result<Option<Expr>> {
    let LogicalPlan::Projection(results) = &*subquery.subquery else { return Ok(None) };
    let (LogicalPlan::Aggregate(total), [result]) = (&*results.input, &results.expr[..]) else { return Ok(None) };
    if !total.group_expr.is_empty() || !is_correlated(&results.input) || !has_subquery(result)? {
        return Ok(None);
    }
    // Each use of a total is a copy of its rows, which the limits on a statement have not counted.
    let mut is_nested = false;
    results.input.apply_with_subqueries(|step| {
        is_nested |= matches!(step, LogicalPlan::Subquery(_));
        Ok(TreeNodeRecursion::Continue)
    })?;
    if result.column_refs_counts().values().sum::<usize>() > if is_nested { 1 } else { MAX_COPIES } {
        return Ok(None);
    }
    let outside = |part: Expr| match &part {
        Expr::ScalarSubquery(inner) if is_correlated(&inner.subquery) => unsupported_subquery(),
        Expr::OuterReferenceColumn(..) | Expr::Exists(_) | Expr::InSubquery(_) => unsupported_subquery(),
        Expr::Column(_) => {
            let rows = LogicalPlanBuilder::from(results.input.clone()).project([part])?.build()?;
            value(Subquery { subquery: Arc::new(rows), ..subquery.clone() }).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(part)),
    };
    Ok(Some(result.clone().unalias().transform_up(outside)?.data))
}

fn has_subquery(expr: &Expr) -> Result<bool> {
    expr.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_))))
}

/// Turns each lateral subquery that has only results, as in `lateral (select t.a + 1)`, into columns of its left side.
/// `plan` must come straight from the SQL planner, so that every check sees them as computed columns.
pub fn with_lateral_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    let inlined = |step: LogicalPlan| match &step {
        LogicalPlan::Join(join)
            if join.on.is_empty()
                && let Some(rows) = as_columns(join)? =>
        {
            Ok(Transformed::yes(rows))
        }
        _ => Ok(Transformed::no(step)),
    };
    Ok(plan.transform_up_with_subqueries(inlined)?.data)
}

fn as_columns(join: &Join) -> Result<Option<LogicalPlan>> {
    let right = if let LogicalPlan::SubqueryAlias(named) = &*join.right { &named.input } else { &join.right };
    let (LogicalPlan::Subquery(lateral), JoinType::Inner | JoinType::Left) = (&**right, join.join_type) else {
        return Ok(None);
    };
    let LogicalPlan::Projection(results) = &*lateral.subquery else { return Ok(None) };
    if !matches!(&*results.input, LogicalPlan::EmptyRelation(rows) if rows.produce_one_row) {
        return Ok(None);
    }
    let own = |part: Expr| match part {
        Expr::OuterReferenceColumn(_, column) if join.left.schema().has_column(&column) => {
            Ok(Transformed::yes(Expr::Column(column)))
        }
        other => Ok(Transformed::no(other)),
    };
    let (left, added) = (join.left.schema().columns(), join.right.schema().columns());
    let with_left = |rows: LogicalPlanBuilder, values: Vec<Expr>| {
        let named =
            values.into_iter().zip(&added).map(|(value, it)| value.alias_qualified(it.relation.clone(), &it.name));
        rows.project(left.iter().cloned().map(Expr::Column).chain(named))
    };
    let values = results.expr.iter().map(|result| Ok(result.clone().unalias().transform_up(own)?.data));
    let rows = with_left(LogicalPlanBuilder::from(join.left.clone()), values.collect::<Result<_>>()?)?;
    let rows = match (join.filter.clone().filter(|test| *test != lit(true)), join.join_type) {
        (None, _) => rows,
        (Some(test), JoinType::Inner) => rows.filter(test)?,
        (Some(test), _) => {
            let padded = added.iter().map(|column| when(test.clone(), column.clone().into()).end());
            with_left(rows, padded.collect::<Result<_>>()?)?
        }
    };
    rows.build().map(Some)
}

/// Works out the subqueries of an aggregate step below it, as results. DataFusion makes no joins for them within it.
pub(super) fn below_aggregate(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Aggregate(step) = &plan else { return Ok(plan) };
    let (input, mut moved) = (step.input.clone(), Vec::new());
    let mut moved_down = |part: Expr| match &part {
        Expr::ScalarSubquery(value) if value.outer_ref_columns.is_empty() => Ok(Transformed::no(part)),
        Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_) => {
            let name = hidden("subquery", moved.len()).value;
            moved.push(part.alias(&name));
            Ok(Transformed::yes(ident(name)))
        }
        _ => Ok(Transformed::no(part)),
    };
    let plan = rewrite_step(plan, &mut |expr, _| expr.transform_down(&mut moved_down))?;
    if moved.is_empty() {
        return Ok(plan.data);
    }
    let columns = input.schema().columns().into_iter().map(Expr::Column);
    let input = LogicalPlanBuilder::from(input).project(columns.chain(moved))?.build()?;
    Ok(plan.data.map_children(|_| Ok(Transformed::yes(input.clone())))?.data)
}

/// Makes an `EXISTS` of each `(a, b) IN (select ...)` in a filter, where unknown is as good as false.
pub(crate) fn rows_as_exists(condition: &mut ast::Expr) {
    match condition {
        ast::Expr::Nested(inner) => rows_as_exists(inner),
        ast::Expr::BinaryOp { left, op: Op::And | Op::Or, right } => {
            [left, right].into_iter().for_each(|side| rows_as_exists(side))
        }
        ast::Expr::InSubquery { expr, subquery, negated: false }
            if let ast::Expr::Tuple(row) = &**expr
                && let Some(test) = has_row(subquery, row) =>
        {
            *condition = test
        }
        _ => {}
    }
}

fn has_row(rows: &ast::Query, row: &[ast::Expr]) -> Option<ast::Expr> {
    let outline = Parser::new(&PostgreSqlDialect {}).try_with_sql("exists (select 1 from (select 1) t)");
    let mut test = outline.ok()?.parse_expr().ok()?;
    let ast::Expr::Exists { subquery, .. } = &mut test else { return None };
    let SetExpr::Select(select) = &mut *subquery.body else { return None };
    let TableFactor::Derived { subquery, alias: Some(alias), .. } = &mut select.from[0].relation else { return None };
    // No name in `row` can be taken for one of these.
    let names = (0..row.len()).map(|nth| hidden("", nth));
    alias.columns = names.clone().map(|name| TableAliasColumnDef { name, data_type: None }).collect();
    (**subquery, alias.name) = (rows.clone(), hidden("rows", 0));
    let [left, right] = [names.map(ast::Expr::Identifier).collect(), row.to_vec()].map(ast::Expr::Tuple).map(Box::new);
    select.selection = Some(ast::Expr::BinaryOp { left, op: Op::Eq, right });
    Some(test)
}
