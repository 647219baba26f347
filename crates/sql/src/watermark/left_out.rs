//! Judges the periods that a filter drops. To leave out a later one is to end the period before it.
//!
//! Labels have no order, so one counts as later unless it is found among those that the chain has reached.

use super::origins::{Axis, Formula, OPERAND, Origin, Value, with_formula};
use super::reach::{is_caption, points, reads_clock};
use super::{Scope, Walk};
use crate::optimise::subquery_guards::has_subquery;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, col};
use std::{collections::HashSet, rc::Rc};

const DAY_MS: i64 = 86_400_000;
/// A label is sought on so many days, or at so many evenly spaced blocks.
const SAMPLES: i64 = 8000;

impl Walk<'_> {
    /// Whether one of these values of `origin` may be a period that begins later than just after the watermark.
    pub(super) fn has_later_period(&self, origin: &Origin, periods: &Origin) -> bool {
        match (origin, periods) {
            (Origin::Position(position), Origin::Written { .. }) => {
                !position.steps.is_empty()
                    && self.begins_later(position, periods)
                    && !self.may_stand_in(periods, origin)
            }
            (_, Origin::Other) => self.names_periods(origin),
            (_, Origin::Written { items, .. }) if self.names_periods(origin) && !items.iter().all(reads_clock) => {
                match origin.formula().zip(self.constants(periods).ok().flatten()) {
                    Some((formula, labels)) => !self.has_given(&formula, labels.iter().filter(|it| !is_caption(it))),
                    None => !self.is_small(periods),
                }
            }
            _ => false,
        }
    }

    /// Whether `test` reads only one block or time, and is seen to have had this `outcome`.
    pub(super) fn has_been(&self, test: &Expr, outcome: bool, scope: &Scope) -> bool {
        formula_of(test, scope).is_some_and(|formula| self.has_given(&formula, [&outcome.into()]))
    }

    /// Whether it may have one value for a run of blocks or times.
    pub(super) fn names_periods(&self, origin: &Origin) -> bool {
        let Some(Formula { axis, steps }) = origin.formula() else { return origin.is_label() };
        let last = self.last(axis);
        let values = self.apply(&steps, points(axis, vec![last, last + 1, last + 2]));
        values.is_none_or(|values| values.array_windows().any(|[value, next]| value == next))
    }

    /// Whether `formula` is seen to give each of these `values` by just after the watermark.
    fn has_given<'v>(&self, formula: &Formula, values: impl IntoIterator<Item = &'v ScalarValue>) -> bool {
        let last = self.last(formula.axis);
        let stride = match formula.axis {
            Axis::Block => last / SAMPLES + 1,
            Axis::Time if self.horizon.time_falls => return false,
            Axis::Time => DAY_MS,
        };
        let earlier = (0..=last / stride).rev().take(SAMPLES as usize).map(|nth| nth * stride);
        let given = self.apply(&formula.steps, points(formula.axis, earlier.chain([last, last + 1]).collect()));
        let given: HashSet<_> = given.iter().flatten().collect();
        values.into_iter().all(|value| given.contains(value))
    }
}

/// Notes how the labels among the origins of `expr` are made.
pub(super) fn traced(value: Value, expr: &Expr, scope: &Scope) -> Value {
    if value.iter().any(Origin::is_label) { with_formula(value, formula_of(expr, scope)) } else { value }
}

/// `None` unless `expr` reads just one column, whose origins all have one formula.
fn formula_of(expr: &Expr, scope: &Scope) -> Option<Formula> {
    let [column] = Vec::from_iter(expr.column_refs())[..] else { return None };
    let (first, others) = scope.origins(column)?.split_first()?;
    let mut formula = first.formula()?;
    if expr.contains_outer() || has_subquery(expr) || others.iter().any(|it| it.formula().as_ref() != Some(&formula)) {
        return None;
    }
    let as_operand = |part| match part {
        Expr::Column(_) => Ok(Transformed::yes(col(OPERAND))),
        other => Ok(Transformed::no(other)),
    };
    formula.steps.push(Rc::new(expr.clone().transform_up(as_operand).ok()?.data));
    Some(formula)
}
