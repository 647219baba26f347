//! Takes guards into the subqueries that they stand around, as in `k = 0 or exists (select ... where n = 4 / k)`.
//!
//! A subquery becomes a join, which evaluates it for every outer row. So each part of it that may fail for an outer row
//! becomes NULL where the conditions around the subquery make its result irrelevant.

use super::correlated::outer_references;
use super::guards::{FEW_TERMS, is_risky, may_fail, terms};
use crate::bind::names::rewrite_step;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ExprSchema, HashMap};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::utils::{conjunction, split_binary, split_conjunction};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, Subquery, when};
use std::sync::Arc;

/// Each is copied into every part that it guards.
const MAX_GUARDS: usize = 16;

pub(super) fn taken_inside(plan: LogicalPlan) -> Result<LogicalPlan> {
    let in_step = |step| match step {
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) => {
            rewrite_step(step, &mut |expr, schema| with_guards(expr, &[], schema))
        }
        LogicalPlan::Aggregate(_) if let Some(input) = guarded_input(&step)? => {
            step.map_children(|_| Ok(Transformed::yes(input.clone())))
        }
        _ => Ok(Transformed::no(step)),
    };
    Ok(plan.transform_up_with_subqueries(in_step)?.data)
}

/// The subqueries of an aggregate step are worked out below it. Each that it uses once gets the guards of that place.
fn guarded_input(step: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let [LogicalPlan::Projection(below)] = step.inputs()[..] else { return Ok(None) };
    // A guard must mean the same below these results.
    let renames = |result: &Expr| matches!(result, Expr::Alias(alias) if alias.relation.is_some());
    if !below.expr.iter().any(has_subquery) || below.expr.iter().any(renames) {
        return Ok(None);
    }
    let (exprs, mut uses, mut below) = (step.expressions(), HashMap::new(), below.clone());
    exprs.iter().for_each(|expr| expr.add_column_ref_counts(&mut uses));
    for expr in &exprs {
        for column in expr.column_refs().into_iter().filter(|column| uses[column] == 1) {
            let result = &mut below.expr[below.schema.index_of_column(column)?];
            if matches!(result, Expr::Alias(_)) && has_subquery(result) {
                guard_as_part(result, column, expr, below.input.schema())?;
            }
        }
    }
    LogicalPlan::Projection(below).recompute_schema().map(Some)
}

/// Guards `result`, which has the name of `column`, as if it stood in that one's place in `whole`.
fn guard_as_part(result: &mut Expr, column: &Column, whole: &Expr, schema: &DFSchema) -> Result<()> {
    crate::stop::check()?;
    let whole = whole.clone().transform_up(|part| match part.try_as_col() == Some(column) {
        true => Ok(Transformed::yes(result.clone())),
        false => Ok(Transformed::no(part)),
    })?;
    let take_back = |part: &Expr| {
        if matches!(part, Expr::Alias(alias) if alias.name == column.name) && has_subquery(part) {
            result.clone_from(part);
        }
        Ok(TreeNodeRecursion::Continue)
    };
    with_guards(whole.data, &[], schema)?.data.apply(take_back).map(drop)
}

pub(crate) fn has_subquery(expr: &Expr) -> bool {
    let is_one = |part: &Expr| {
        Ok(matches!(part, Expr::Exists(_) | Expr::InSubquery(_) | Expr::ScalarSubquery(_) | Expr::SetComparison(_)))
    };
    expr.exists(is_one).unwrap_or(true)
}

/// `guards` with those of `more` that can be evaluated anywhere. To leave one out only guards less.
fn and(guards: &[Expr], more: impl IntoIterator<Item = Expr>) -> Vec<Expr> {
    let is_plain = |guard: &Expr| {
        terms(guard).is_ok_and(|terms| terms <= FEW_TERMS)
            && !(has_subquery(guard) || may_fail(guard) || guard.contains_outer())
            && guard.column_refs().iter().all(|column| column.relation.is_some())
    };
    guards.iter().cloned().chain(more.into_iter().filter(is_plain)).take(MAX_GUARDS).collect()
}

/// The value of `expr` matters only for rows of which all `guards` are true.
fn with_guards(mut expr: Expr, guards: &[Expr], schema: &DFSchema) -> Result<Transformed<Expr>> {
    if !has_subquery(&expr) {
        return Ok(Transformed::no(expr));
    }
    let descend = |part: &mut Expr, guards: &[Expr]| {
        with_guards(std::mem::take(part), guards, schema).map(|guarded| *part = guarded.data)
    };
    match &mut expr {
        Expr::BinaryExpr(both) if both.op.is_logic_operator() => {
            let is_open = if both.op == Operator::Or { Expr::is_not_true } else { Expr::is_not_false };
            let [by_left, by_right] = [&both.left, &both.right]
                .map(|side| and(guards, split_binary(side, both.op).into_iter().cloned().map(is_open)));
            descend(&mut both.left, &by_right)?;
            descend(&mut both.right, &by_left)?;
        }
        Expr::Case(choice) => {
            choice.expr.iter_mut().try_for_each(|subject| descend(subject, guards))?;
            let mut guards = guards.to_vec();
            for (value, result) in &mut choice.when_then_expr {
                descend(value, &guards)?;
                let test = choice.expr.clone().map_or_else(|| *value.clone(), |it| Expr::eq(*it, *value.clone()));
                descend(result, &and(&guards, [test.clone()]))?;
                guards = and(&guards, [test.is_not_true()]);
            }
            choice.else_expr.iter_mut().try_for_each(|result| descend(result, &guards))?;
        }
        // It is worked out below the step that has the guards.
        Expr::Alias(result) if let Some(guard) = conjunction(guards.iter().cloned()) => {
            descend(&mut result.expr, guards)?;
            *result.expr = only_where(&guard, std::mem::take(&mut result.expr), Expr::any_column_refs)?.data;
        }
        Expr::AggregateFunction(call) => {
            call.params.filter.iter_mut().try_for_each(|filter| descend(filter, guards))?;
            let guards = and(guards, call.params.filter.iter().flat_map(|it| split_conjunction(it)).cloned());
            let keys = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            call.params.args.iter_mut().chain(keys).try_for_each(|part| descend(part, &guards))?;
        }
        Expr::InSubquery(InSubquery { expr: value, subquery, .. }) => {
            descend(value, guards)?;
            if let Some(guard) = conjunction(guards.iter().cloned()) {
                **value = only_where(&guard, std::mem::take(value), Expr::any_column_refs)?.data;
            }
            guard_rows(subquery, guards, schema)?
        }
        Expr::Exists(Exists { subquery, .. }) | Expr::ScalarSubquery(subquery) => guard_rows(subquery, guards, schema)?,
        _ => return expr.map_children(|part| with_guards(part, guards, schema)),
    }
    Ok(Transformed::yes(expr))
}

fn guard_rows(rows: &mut Subquery, guards: &[Expr], schema: &DFSchema) -> Result<()> {
    let Some(guard) = conjunction(guards.iter().cloned()) else { return Ok(()) };
    let from_inside = |part| match part {
        Expr::Column(column) => {
            Ok(Transformed::yes(Expr::OuterReferenceColumn(schema.field_from_column(&column)?.clone(), column)))
        }
        other => Ok(Transformed::no(other)),
    };
    let guard = guard.transform_up(from_inside)?.data;
    let in_step = |step: LogicalPlan| match step {
        LogicalPlan::Filter(_) => step.map_expressions(|test| only_where(&guard, test, Expr::contains_outer)),
        _ => Ok(Transformed::no(step)),
    };
    let plan = LogicalPlan::clone(&rows.subquery).transform_up(in_step)?;
    if plan.transformed {
        (rows.outer_ref_columns, rows.subquery) = (outer_references(&plan.data), Arc::new(plan.data));
    }
    Ok(())
}

/// Evaluates the outermost calls in `expr` that may fail, and that `read_row`, only where `guard` is true.
fn only_where(guard: &Expr, expr: Expr, read_row: fn(&Expr) -> bool) -> Result<Transformed<Expr>> {
    expr.transform_down(|call| match is_risky(&call) && read_row(&call) {
        true => Ok(Transformed::new(when(guard.clone(), call).end()?, true, TreeNodeRecursion::Jump)),
        false => Ok(Transformed::no(call)),
    })
}
