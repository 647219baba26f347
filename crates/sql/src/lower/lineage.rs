//! Follows a column down a plan to where its values are made.

use crate::exact::function::Exact;
use datafusion::catalog::{TableProvider, default_table_source::source_as_provider};
use datafusion::common::Column;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, utils::grouping_set_to_exprlist};

/// The inputs that a column may belong to, the innermost query's first.
pub(crate) type Scope<'a> = [&'a LogicalPlan];

pub(crate) enum Source<'a> {
    /// An expression over the inputs of this step.
    Computed(&'a Expr, &'a LogicalPlan),
    /// A column of a scan.
    Given(&'a LogicalPlan, usize),
}

pub(crate) fn of_column<'a>(column: &Column, scope: &Scope<'a>) -> Vec<Source<'a>> {
    let found = scope.iter().find_map(|input| Some((*input, input.schema().maybe_index_of_column(column)?)));
    found.map_or_else(Vec::new, |(input, index)| of_output(input, index))
}

/// The sources of one of a plan's output columns. A union or `VALUES` has several, and an item has its array's.
pub(super) fn of_output(plan: &LogicalPlan, index: usize) -> Vec<Source<'_>> {
    let computed = |expr| Vec::from_iter(Option::map(expr, |expr| Source::Computed(expr, plan)));
    // Aggregates and windows put their results last.
    let among_last = |results: &[Expr]| (index + results.len()).checked_sub(plan.schema().fields().len());
    match plan {
        LogicalPlan::Projection(step) => computed(step.expr.get(index)),
        LogicalPlan::Distinct(Distinct::On(step)) => computed(step.select_expr.get(index)),
        LogicalPlan::Window(step) if let Some(nth) = among_last(&step.window_expr) => {
            computed(step.window_expr.get(nth))
        }
        LogicalPlan::Aggregate(step) => match among_last(&step.aggr_expr) {
            Some(nth) => computed(step.aggr_expr.get(nth)),
            None => computed(grouping_set_to_exprlist(&step.group_expr).ok().and_then(|keys| keys.get(index).copied())),
        },
        LogicalPlan::Values(step) => step.values.iter().flat_map(|row| computed(row.get(index))).collect(),
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) => {
            plan.inputs().into_iter().flat_map(|input| of_output(input, index)).collect()
        }
        LogicalPlan::Unnest(step) => of_output(&step.input, step.dependency_indices[index]),
        LogicalPlan::TableScan(_) => vec![Source::Given(plan, index)],
        _ => of_column(&plan.schema().qualified_field(index).into(), &plan.inputs()),
    }
}

/// The sources of a column, or of a subquery's value.
pub(super) fn of_value<'a>(expr: &'a Expr, scope: &Scope<'a>) -> Option<Vec<Source<'a>>> {
    match expr {
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => Some(of_column(column, scope)),
        Expr::ScalarSubquery(value) => Some(of_output(&value.subquery, 0)),
        _ => None,
    }
}

/// The name and the arguments of a function, an aggregate or a window function.
pub(super) fn call_of(expr: &Expr) -> Option<(&str, &[Expr])> {
    match expr {
        Expr::ScalarFunction(call) => Some((call.name(), &call.args)),
        Expr::AggregateFunction(call) => Some((call.func.name(), &call.params.args)),
        Expr::WindowFunction(call) => Some((call.fun.name(), &call.params.args)),
        _ => None,
    }
}

/// The operands whose values `expr` picks from or lists, if that is all it does.
pub(super) fn choices(expr: &Expr) -> Option<Vec<&Expr>> {
    Some(match (expr, Exact::of(expr)) {
        (Expr::Alias(alias), _) => vec![&alias.expr],
        (Expr::Case(case), _) => case.when_then_expr.iter().map(|it| &*it.1).chain(case.else_expr.as_deref()).collect(),
        (_, Some((function, [value]))) if function.keeps_value() || *function == Exact::Only => vec![value],
        _ => match call_of(expr)? {
            ("coalesce" | "nullif" | "greatest" | "least" | "make_array", args) => args.iter().collect(),
            ("lag" | "lead", args) => args.iter().step_by(2).collect(),
            ("sorted_array_agg", [.., value])
            | ("min" | "max" | "mode" | "percentile_disc" | "first_value" | "last_value" | "nth_value", [value, ..])
            | ("array_agg" | "array_element" | "array_slice", [value, ..]) => vec![value],
            _ => return None,
        },
    })
}

pub(crate) fn is_scan_of<T: TableProvider>(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::TableScan(scan)
        if source_as_provider(&scan.source).is_ok_and(|table| table.downcast_ref::<T>().is_some()))
}
