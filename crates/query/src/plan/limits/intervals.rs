//! A last interval that is given an end, as in `coalesce(next, 600) - block`, says that there is no row before that end.
//!
//! However it is written, a value is then either the distance between two positions or a form of one. The end is where
//! that form comes to what the distance is for an empty interval.

use super::ahead::later_rows;
use super::origins::{Origin, Value};
use super::samples::{self, Sample, Shape};
use super::{Scope, Walk};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, lit};

impl Walk<'_> {
    /// Judges a sum or a difference of two positions, of which one may be a written end instead, and gives its length.
    pub(super) fn length(
        &mut self,
        call: &Expr,
        args: &[&Expr],
        operands: &[Value],
        scope: &Scope,
    ) -> Result<Option<Origin>> {
        let at_horizon = |it| self.first_form(it).and_then(|(axis, steps)| self.at_horizon(axis, &steps));
        let Some(positions) = operands.iter().map(at_horizon).collect::<Option<Vec<_>>>() else { return Ok(None) };
        let mut positions = positions.into_iter().map(lit);
        let empty = call.clone().map_children(|arg| Ok(Transformed::yes(positions.next().unwrap_or(arg))))?.data;
        let empty = Origin::written([empty]);
        for (nth, end) in operands.iter().enumerate().filter(|(_, end)| end.iter().any(|it| it.axis().is_some())) {
            let mut ends = self.samples(end);
            ends.retain(|end| matches!(end.shape, Shape::Constant(_)) && !end.choice.has_clamp);
            if !ends.is_empty() {
                let mut last = operands.to_vec();
                last[nth] = samples::origins(ends);
                self.judge_last_interval(&self.sampled(call, args, &last, scope)?, &empty, operands);
            }
        }
        Ok(Some(Origin::Length(Box::new(empty))))
    }

    /// Judges `choices` that stand in for each other's NULLs, as in `coalesce(next - block, 600 - block)`.
    pub(super) fn judge_lengths(&mut self, choices: &[Value]) {
        for (nth, choice) in choices.iter().enumerate() {
            let length = choice.iter().find_map(|it| if let Origin::Length(empty) = it { Some(empty) } else { None });
            let Some(empty) = length else { continue };
            for last in choices[..nth].iter().chain(&choices[nth + 1..]) {
                self.judge_last_interval(last, empty, choices);
            }
        }
    }

    /// Opens the scans of `operands`, if the length of the `last` interval has still to reach zero and `empty`.
    fn judge_last_interval(&mut self, last: &Value, empty: &Origin, operands: &[Value]) {
        let points = [vec![Shape::Data.into()], self.samples(&vec![empty.clone()])];
        // The interval leaves its end out, so that may be the first position after the horizon.
        let is_past = |length: &Sample| {
            matches!(length.shape, Shape::Form(..)) && points.iter().all(|it| self.turns_later(length, it.iter(), 1))
        };
        if self.samples(last).iter().any(is_past) {
            for scan in operands.iter().flatten().filter_map(Origin::scan) {
                self.scans[scan].is_open = true;
                // A length no longer says which rows it is from.
                self.scans[later_rows(scan)].is_open |= self.scans[scan].is_read_ahead;
            }
        }
    }
}
