//! Follows a column down a plan to where its values are made.

use datafusion::common::Column;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, utils::grouping_set_to_exprlist};

/// The inputs that a column may belong to, the innermost query's first.
pub(super) type Scope<'a> = [&'a LogicalPlan];

pub(super) enum Source<'a> {
    /// An expression over the inputs of this step.
    Computed(&'a Expr, &'a LogicalPlan),
    /// A column of a scan, or of another step that has no expression for it.
    Given(&'a LogicalPlan, usize),
}

pub(super) fn of_column<'a>(column: &Column, scope: &Scope<'a>) -> Vec<Source<'a>> {
    let found = scope.iter().find_map(|input| Some((*input, input.schema().maybe_index_of_column(column)?)));
    found.map_or_else(Vec::new, |(input, index)| of_output(input, index))
}

/// The sources of one of a plan's output columns. A union or `VALUES` has several.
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
        LogicalPlan::TableScan(_) | LogicalPlan::Unnest(_) => vec![Source::Given(plan, index)],
        _ => of_column(&plan.schema().qualified_field(index).into(), &plan.inputs()),
    }
}
