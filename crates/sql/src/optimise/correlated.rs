//! Subqueries that name the outer row.
//!
//! DataFusion makes a join of one by lifting the conditions that name the outer row to its top, and adding their
//! columns to any grouping on the way. That is right only through certain steps, so all others are refused.

use super::opaque::HiddenParts;
use super::subquery_guards::{self, has_subquery};
use crate::bind::names::{hidden, own_name_of};
use crate::error::{invalid, unsupported_subquery};
use crate::exact::function::Exact;
use crate::lower::lookups;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DataFusionError, JoinType, Result};
use datafusion::logical_expr::utils::{
    conjunction, find_out_reference_exprs, split_conjunction, split_conjunction_owned,
};
use datafusion::logical_expr::{
    Distinct, Expr, Filter, Join, LogicalPlan, LogicalPlanBuilder, Operator, Subquery, ident, when,
};
use datafusion::optimizer::decorrelate_lateral_join::DecorrelateLateralJoin;
use datafusion::optimizer::decorrelate_predicate_subquery::DecorrelatePredicateSubquery;
use datafusion::optimizer::scalar_subquery_to_join::ScalarSubqueryToJoin;
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

/// What stands between the top of a subquery and one of its steps.
#[derive(Clone, Copy)]
struct Above {
    /// Only whether there is a row counts, as in `EXISTS` and `IN`.
    is_test: bool,
    /// More than a list of results.
    has_steps: bool,
    /// A result that names no column, or has a subquery. Neither is worked out where a grand total has no rows.
    has_constant: bool,
    has_grouping: bool,
}

pub(crate) fn check(subquery: &Subquery, is_test: bool) -> Result<()> {
    check_step(&subquery.subquery, Above { is_test, has_steps: false, has_constant: false, has_grouping: false })
}

/// A subquery that stands for one value. With no row that is NULL, so a total's `HAVING` can become a `CASE`.
pub(crate) fn scalar(mut subquery: Subquery) -> Result<Expr> {
    if let LogicalPlan::Projection(results) = &*subquery.subquery
        && let (LogicalPlan::Filter(having), [result]) = (&*results.input, &results.expr[..])
        && matches!(&*having.input, LogicalPlan::Aggregate(total) if total.group_expr.is_empty())
        && is_correlated(&having.input)
    {
        let value = when(having.predicate.clone(), result.clone().unalias()).end()?;
        let named = value.alias(results.schema.field(0).name());
        subquery.subquery = Arc::new(LogicalPlanBuilder::from(having.input.clone()).project([named])?.build()?);
    }
    if let Some(value) = lookups::total_taken_out(&subquery, scalar)? {
        return Ok(value);
    }
    // DataFusion forgets that there may be no row.
    let mut value = Exact::Nullable;
    if is_correlated(&subquery.subquery) {
        value = lookups::aggregated(&mut subquery)?;
        // The values of two subqueries may both be lifted out of a third.
        if let [result] = &subquery.subquery.schema().columns()[..] {
            let named = Expr::from(result.clone()).alias(own_name_of(&Expr::ScalarSubquery(subquery.clone())));
            subquery.subquery = Arc::new(LogicalPlanBuilder::from(subquery.subquery).project([named])?.build()?);
        }
    }
    check(&subquery, false)?;
    Ok(value.call(vec![Expr::ScalarSubquery(subquery)]))
}

/// Makes conditions of the keys of a lateral join, which come from `USING`. DataFusion would drop them.
pub(crate) fn without_keys(join: &mut Join) {
    let right = if let LogicalPlan::SubqueryAlias(named) = &*join.right { &named.input } else { &join.right };
    if matches!(**right, LogicalPlan::Subquery(_)) {
        join.filter = conjunction(join.on.drain(..).map(|(left, right)| left.eq(right)).chain(join.filter.take()));
    }
}

/// The references to rows outside `plan`. DataFusion also counts those of a lateral join within it to its own left side.
pub(crate) fn outer_references(plan: &LogicalPlan) -> Vec<Expr> {
    let mut references: Vec<_> = match plan {
        LogicalPlan::Join(join) => [outer_references(&join.left), references_past_left(join)].concat(),
        _ => plan.inputs().into_iter().flat_map(outer_references).collect(),
    };
    references.extend(plan.expressions().iter().flat_map(find_out_reference_exprs));
    references
}

/// Those of the right side that the left side does not give. The binder lets no relation hide an outer one.
fn references_past_left(join: &Join) -> Vec<Expr> {
    let mut references = outer_references(&join.right);
    references.retain(|it| !matches!(it, Expr::OuterReferenceColumn(_, name) if join.left.schema().has_column(name)));
    references
}

pub(crate) fn is_correlated(plan: &LogicalPlan) -> bool {
    !outer_references(plan).is_empty()
}

/// Corrects what a subquery lists as its outer references, by which DataFusion tells whether it is correlated.
pub(crate) fn with_outer_references(mut step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if let LogicalPlan::Subquery(rows) = &mut step {
        rows.outer_ref_columns = outer_references(&rows.subquery);
    }
    Ok(Transformed::yes(step))
}

/// A lateral subquery that names no outer row is a plain one.
pub(crate) fn lateral(subquery: Subquery) -> Result<LogicalPlan> {
    check(&subquery, false)?;
    Ok(match is_correlated(&subquery.subquery) {
        true => LogicalPlan::Subquery(subquery),
        false => Arc::unwrap_or_clone(subquery.subquery),
    })
}

fn check_step(plan: &LogicalPlan, above: Above) -> Result<()> {
    if !is_correlated(plan) {
        return Ok(());
    }
    match (pass(plan, above)?, plan) {
        // It names a row two queries out.
        (_, LogicalPlan::Subquery(_)) => unsupported_subquery(),
        (Ok(above), LogicalPlan::Join(join)) if references_past_left(join).is_empty() => check_step(&join.left, above),
        (Ok(above), _) => plan.inputs().into_iter().try_for_each(|input| check_step(input, above)),
        (Err(step), _) => {
            invalid!(Unsupported: "a correlated subquery cannot have {step} over its correlated rows: write a join")
        }
    }
}

/// What is above the inputs of `plan`, or why a condition cannot be lifted through it.
fn pass(plan: &LogicalPlan, above: Above) -> Result<Result<Above, &'static str>> {
    let stepped = Above { has_steps: true, ..above };
    let grouped = Above { has_grouping: true, is_test: false, ..stepped };
    Ok(match plan {
        LogicalPlan::SubqueryAlias(_) => Ok(above),
        LogicalPlan::Projection(results) => {
            let has_constant = results.expr.iter().any(|result| !result.any_column_refs() || has_subquery(result));
            Ok(Above { has_constant: above.has_constant || has_constant, ..above })
        }
        LogicalPlan::Filter(filter) => {
            let mut conditions = split_conjunction(&filter.predicate).into_iter().filter(|it| it.contains_outer());
            if above.has_grouping && !conditions.all(is_on_column) {
                Err("a grouping, with conditions other than equality,")
            } else {
                Ok(stepped)
            }
        }
        LogicalPlan::Aggregate(rows) => match rows.group_expr[..] {
            [Expr::GroupingSet(_)] => Err("grouping sets"),
            [] if above.is_test => Err("an aggregate without GROUP BY"),
            [] if above.has_steps || above.has_constant => {
                Err("HAVING, a constant, a subquery or a further step after a total")
            }
            _ => Ok(grouped),
        },
        LogicalPlan::Distinct(Distinct::All(_)) => Ok(if above.is_test { stepped } else { grouped }),
        LogicalPlan::Limit(limit) if above.is_test && limit.skip.is_none() && !above.has_steps => Ok(stepped),
        LogicalPlan::Limit(_) | LogicalPlan::Sort(_) => Err("ORDER BY, LIMIT or OFFSET"),
        LogicalPlan::Join(join) => {
            match (join.join_type, is_correlated(&join.left), !references_past_left(join).is_empty()) {
                (JoinType::Inner, ..) | (JoinType::Left, _, false) | (_, false, false) => Ok(stepped),
                _ => Err("an outer join or a set operation"),
            }
        }
        _ => Err("a window, a union, unnest or DISTINCT ON"),
    })
}

/// The subquery's side of an equality between its own row and the outer one.
fn own_side(condition: &mut Expr) -> Option<&mut Expr> {
    let Expr::BinaryExpr(binary) = condition else { return None };
    let is_own = |side: &Expr| side.any_column_refs() && !side.contains_outer();
    let is_outer = |side: &Expr| side.contains_outer() && !side.any_column_refs();
    match (&mut *binary.left, &mut *binary.right) {
        _ if binary.op != Operator::Eq => None,
        (own, outer) | (outer, own) if is_own(own) && is_outer(outer) => Some(own),
        _ => None,
    }
}

fn is_on_column(condition: &Expr) -> bool {
    !condition.any_column_refs() || own_side(&mut condition.clone()).is_some_and(|own| own.try_as_col().is_some())
}

/// Works out `f(own)` of each `f(own) = outer` below the filter. A grouping above then gains that value, and not `own`.
pub(crate) fn on_columns(filter: Filter) -> Result<LogicalPlan> {
    if !filter.predicate.contains_outer() {
        return Ok(LogicalPlan::Filter(filter));
    }
    let columns: Vec<Expr> = filter.input.schema().columns().into_iter().map(Expr::Column).collect();
    let (mut conditions, mut computed) = (split_conjunction_owned(filter.predicate.clone()), columns.clone());
    for own in conditions.iter_mut().filter_map(own_side).filter(|own| own.try_as_col().is_none()) {
        let name = own_name_of(own);
        let value = std::mem::replace(own, ident(&name)).alias(name);
        if !computed.contains(&value) {
            computed.push(value);
        }
    }
    match conjunction(conditions).filter(|_| computed.len() > columns.len()) {
        Some(condition) => {
            LogicalPlanBuilder::from(filter.input).project(computed)?.filter(condition)?.project(columns)?.build()
        }
        None => Ok(LogicalPlan::Filter(filter)),
    }
}

/// Type coercion can put a cast on a column that is compared. Simplifying can make a constant of a result, or of all
/// that a lateral subquery asks of the outer row.
fn check_simplified(plan: LogicalPlan) -> Result<LogicalPlan> {
    let with_columns = |step: LogicalPlan| match step {
        LogicalPlan::Filter(filter) => on_columns(filter).map(Transformed::yes),
        LogicalPlan::Join(_) | LogicalPlan::SubqueryAlias(_) => step.map_children(|input| match input {
            LogicalPlan::Subquery(rows) => lateral(rows).map(Transformed::yes),
            other => Ok(Transformed::no(other)),
        }),
        other => Ok(Transformed::no(other)),
    };
    let plan = plan.transform_up_with_subqueries(with_columns)?.data;
    let check_value = |expr: &Expr| match expr {
        Expr::ScalarSubquery(value) => check(value, false).map(|()| TreeNodeRecursion::Continue),
        _ => Ok(TreeNodeRecursion::Continue),
    };
    plan.apply_with_subqueries(|step| step.apply_expressions(|expr| expr.apply(check_value)))?;
    Ok(plan)
}

/// Has each step below `plan` give the columns that the conditions on the outer row need, and tells which those are.
/// DataFusion would lose them at an alias or a join. They end up under one alias, so their names must differ. The
/// binder sees to that, but for those that stand for `EXISTS` or `IN`.
fn carry_columns(plan: &mut LogicalPlan, is_below_results: bool, is_below_alias: bool) -> Result<BTreeSet<Column>> {
    let mut columns = BTreeSet::new();
    let is_below = is_below_results || matches!(plan, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_));
    let is_aliased = is_below_alias || matches!(plan, LogicalPlan::SubqueryAlias(_));
    let carried = std::mem::take(plan).map_children(|mut input| {
        if !matches!(input, LogicalPlan::Subquery(_)) {
            columns.extend(carry_columns(&mut input, is_below, is_aliased)?);
        }
        Ok(Transformed::yes(input))
    });
    *plan = carried?.data;
    let add = |exprs: &mut Vec<Expr>| {
        let missing: Vec<_> = columns.iter().cloned().map(Expr::Column).filter(|it| !exprs.contains(it)).collect();
        exprs.extend(missing)
    };
    match plan {
        LogicalPlan::Filter(filter) => {
            // DataFusion notes a filter's columns at its input, in place of any that it has noted there.
            if !columns.is_empty() && filter.predicate.contains_outer() {
                let all = filter.input.schema().columns().into_iter().map(Expr::Column);
                filter.input = LogicalPlanBuilder::from(filter.input.clone()).project(all)?.build()?.into();
            }
            if is_below_alias {
                on_bare_names(filter)?;
            }
            let conditions = split_conjunction(&filter.predicate).into_iter().filter(|it| it.contains_outer());
            columns.extend(conditions.flat_map(Expr::column_refs).cloned());
        }
        LogicalPlan::SubqueryAlias(named) => {
            columns = columns.into_iter().map(|column| column.with_relation(named.alias.clone())).collect();
        }
        // DataFusion knows it by its having no keys.
        LogicalPlan::Aggregate(total) if total.group_expr.is_empty() => columns.clear(),
        LogicalPlan::Aggregate(rows) if is_below_results => add(&mut rows.group_expr),
        LogicalPlan::Projection(results) if is_below_results => add(&mut results.expr),
        // A cast that type coercion has put on the result has the name of its column, which may be added beside it.
        LogicalPlan::Projection(results) if !columns.is_empty() && matches!(results.expr[..], [Expr::Cast(_)]) => {
            results.expr[0] = results.expr[0].clone().alias(hidden("cast", 0).value)
        }
        _ => {}
    }
    if columns.iter().map(Column::name).collect::<HashSet<_>>().len() < columns.len() {
        return unsupported_subquery();
    }
    if !columns.is_empty() {
        *plan = std::mem::take(plan).recompute_schema()?;
    }
    Ok(columns)
}

/// Has the conditions on the outer row name copies of their columns that have no table, and so are found under any alias.
fn on_bare_names(filter: &mut Filter) -> Result<()> {
    let mut results: Vec<Expr> = filter.input.schema().columns().into_iter().map(Expr::Column).collect();
    let mut copied = |part: Expr| {
        if part.try_as_col().is_none_or(|column| column.relation.is_none()) {
            return Ok(Transformed::no(part));
        }
        let name = own_name_of(&part);
        let copy = part.alias(&name);
        if !results.contains(&copy) {
            results.push(copy);
        }
        Ok(Transformed::yes(ident(name)))
    };
    let mut conditions = split_conjunction_owned(filter.predicate.clone());
    for condition in conditions.iter_mut().filter(|it| it.contains_outer()) {
        *condition = std::mem::take(condition).transform_up(&mut copied)?.data;
    }
    if let Some(condition) = conjunction(conditions).filter(|it| *it != filter.predicate) {
        *filter = Filter::try_new(
            condition,
            LogicalPlanBuilder::from(filter.input.clone()).project(results)?.build()?.into(),
        )?;
    }
    Ok(())
}

fn with_carried_columns(mut step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Subquery(subquery) = &mut step else { return Ok(Transformed::no(step)) };
    let has_changed = !carry_columns(Arc::make_mut(&mut subquery.subquery), false, false)?.is_empty();
    Ok(Transformed::new_transformed(step, has_changed))
}

/// The steps above count on a join's columns, to which DataFusion would add those that it lifts.
fn lateral_as_join(step: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let columns = step.schema().columns();
    let joined = DecorrelateLateralJoin::new().rewrite(step, config)?;
    // DataFusion would skip the lateral joins below this one.
    Transformed { tnr: TreeNodeRecursion::Continue, ..joined }.map_data(|join| {
        match join.schema().columns() == columns {
            true => Ok(join),
            false => LogicalPlanBuilder::from(join).project(columns.into_iter().map(Expr::Column))?.build(),
        }
    })
}

fn as_joins(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let mut parts = HiddenParts::default();
    let plan = shown_as_joins(parts.hide(plan)?, config)?.data;
    parts.show(plan, |part| as_joins(part, config))
}

fn shown_as_joins(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up_with_subqueries(|step| {
        with_carried_columns(step)?.transform_data(|step| DecorrelatePredicateSubquery::new().rewrite(step, config))
    })?
    .transform_data(|plan| {
        plan.transform_down_with_subqueries(|step| ScalarSubqueryToJoin::new().rewrite(step, config))
    })?
    .transform_data(|plan| plan.transform_up_with_subqueries(with_carried_columns))?
    .transform_data(|plan| plan.transform_down_with_subqueries(|step| lateral_as_join(step, config)))
}

/// DataFusion's rules that turn subqueries into joins. One that they cannot turn is left, or loses a column.
#[derive(Debug)]
pub(crate) struct Decorrelate;

impl OptimizerRule for Decorrelate {
    fn name(&self) -> &str {
        "decorrelate"
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let plan = match as_joins(check_simplified(subquery_guards::taken_inside(plan)?)?, config) {
            Err(error) if matches!(error.find_root(), DataFusionError::SchemaError(..)) => {
                return unsupported_subquery();
            }
            other => other?,
        };
        // A later pass would try again, after the conditions have moved to steps that were not checked.
        plan.apply_with_subqueries(|step| match step {
            LogicalPlan::Filter(_) if step.contains_outer_reference() => unsupported_subquery(),
            LogicalPlan::Join(join) if names_farther_row(join) => unsupported_subquery(),
            _ => Ok(TreeNodeRecursion::Continue),
        })?;
        Ok(Transformed::yes(plan))
    }
}

/// Whether `join` was made of a subquery that names a row two queries out. An inner join may still be moved there.
fn names_farther_row(join: &Join) -> bool {
    let is_known = |column: &Column| [&join.left, &join.right].iter().any(|side| side.schema().has_column(column));
    join.join_type != JoinType::Inner && !join.filter.iter().flat_map(Expr::column_refs).all(is_known)
}
