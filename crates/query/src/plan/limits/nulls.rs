//! Whether a written value reaches every row. An outer join, `lead` or a subquery with no row puts NULL in its place.

use super::{Walk, forms::operands};
use crate::plan::coercion::is_constant;
use crate::plan::lineage::{Scope, Source, is_scan_of, of_output};
use crate::tables::series::Series;
use datafusion::logical_expr::{Distinct, Expr, JoinType, LogicalPlan};

impl Walk<'_> {
    /// Whether `expr` is shown to be NULL only where a function makes that of written values. `nullif` may do so between the
    /// ends of a series, where nothing is evaluated.
    pub(super) fn is_present(&self, expr: &Expr, inputs: &Scope) -> bool {
        let is_present = |operand: &Expr| self.is_present(operand, inputs);
        match expr {
            _ if is_constant(expr) => self.fold(expr).is_ok_and(|value| !value.is_null()),
            Expr::Column(column) => inputs.iter().any(|input| {
                input.schema().maybe_index_of_column(column).is_some_and(|nth| self.is_filled(input, nth))
            }),
            Expr::ScalarSubquery(value) => fewest_rows(&value.subquery) > 0 && self.is_filled(&value.subquery, 0),
            Expr::ScalarFunction(call) if call.name() == "coalesce" => call.args.iter().any(is_present),
            Expr::ScalarFunction(call) if call.name() == "nullif" => false,
            Expr::AggregateFunction(call) => {
                matches!(call.func.name(), "min" | "max" | "array_agg")
                    && call.params.filter.is_none()
                    && call.params.args.iter().all(is_present)
            }
            Expr::WindowFunction(call) => {
                matches!((call.fun.name(), &call.params.args[..]), ("lag" | "lead", [value, _, default])
                    if is_present(value) && is_present(default))
            }
            Expr::Alias(_) | Expr::Cast(_) | Expr::BinaryExpr(_) | Expr::ScalarFunction(_) => {
                operands(expr).into_iter().all(is_present)
            }
            _ => false,
        }
    }

    /// The same of the `nth` column of `plan`.
    fn is_filled(&self, plan: &LogicalPlan, nth: usize) -> bool {
        let inputs = plan.inputs();
        let passed = |inputs: &Scope| self.is_present(&Expr::Column(plan.schema().qualified_field(nth).into()), inputs);
        let computed = || {
            let is_present = |source| matches!(source, Source::Computed(expr, _) if self.is_present(expr, &inputs));
            of_output(plan, nth).into_iter().all(is_present)
        };
        match plan {
            LogicalPlan::Projection(_) | LogicalPlan::Values(_) => computed(),
            LogicalPlan::Window(step) if nth >= step.input.schema().fields().len() => computed(),
            LogicalPlan::Aggregate(step) => match &step.group_expr[..] {
                [] => fewest_rows(&step.input) > 0 && computed(),
                keys => !keys.iter().any(|key| matches!(key, Expr::GroupingSet(_))) && computed(),
            },
            // The shorter of two lists is padded with NULL.
            LogicalPlan::Unnest(step) => {
                step.list_type_columns.len() == 1 && self.is_filled(&step.input, step.dependency_indices[nth])
            }
            LogicalPlan::Join(join) => match join.join_type {
                JoinType::Inner => passed(&inputs),
                JoinType::Left => passed(&inputs[..1]),
                JoinType::Right => passed(&inputs[1..]),
                _ => false,
            },
            LogicalPlan::Filter(_) | LogicalPlan::Limit(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
                self.is_filled(inputs[0], nth)
            }
            _ if keeps_rows(plan) => inputs.iter().all(|input| self.is_filled(input, nth)),
            _ => is_scan_of::<Series>(plan),
        }
    }
}

/// How many rows `plan` is shown to have.
pub(super) fn fewest_rows(plan: &LogicalPlan) -> usize {
    let of_inputs = || plan.inputs().into_iter().map(fewest_rows).sum::<usize>();
    match plan {
        LogicalPlan::Values(step) => step.values.len(),
        LogicalPlan::EmptyRelation(rows) => rows.produce_one_row.into(),
        LogicalPlan::Aggregate(step) => step.group_expr.is_empty().into(),
        LogicalPlan::Distinct(_) => of_inputs().min(1),
        LogicalPlan::Projection(_) => of_inputs(),
        _ if keeps_rows(plan) => of_inputs(),
        _ => 0,
    }
}

/// Whether each row of its inputs is among its own, with its columns in their places.
fn keeps_rows(plan: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    matches!(plan, SubqueryAlias(_) | Subquery(_) | Union(_) | Window(_))
        || matches!(plan, Sort(step) if step.fetch.is_none())
}
