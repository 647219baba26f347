//! `least`, `greatest`, `abs` and `sign` hold a comparison. One whose outcome changes past the horizon is a limit, as
//! it would be in a `CASE`, unless that is so far as to be no end.

use super::origins::{Axis, Origin, Steps, Value};
use super::reach::points;
use super::rows::each_choice;
use super::samples::{Sample, Shape};
use super::{Horizon, Scope, Walk};
use crate::plan::coercion::is_constant;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use std::cmp::Ordering;

/// A form is evaluated at these hundredths of the way to "no end", since it may overflow or turn back before that.
const HUNDREDTHS: [i64; 6] = [0, 1, 3, 10, 50, 100];
/// No item of a series means "no end", so a form that has one is followed this far.
const LAST: Horizon = Horizon { block: 1 << 40, time: 250_000_000_000_000 };

impl Walk<'_> {
    /// Opens the scans of `operands`, if the function `name` turns past the horizon.
    pub(super) fn judge_turns(&mut self, name: &str, operands: &[Value]) {
        let scans: Vec<_> = operands.iter().flatten().filter_map(Origin::scan).collect();
        let mut sides = match name {
            _ if scans.is_empty() => return,
            "least" | "greatest" => Vec::new(),
            "abs" | "sign" | "signum" => vec![vec![Shape::Data.into()]],
            _ => return,
        };
        sides.extend(operands.iter().map(|operand| self.samples(operand)));
        let turns = |(nth, side): (usize, &Vec<Sample>)| {
            let others = || sides[..nth].iter().chain(&sides[nth + 1..]).flatten();
            side.iter().any(|sample| self.turns_later(sample, others(), 0))
        };
        if sides.iter().enumerate().any(turns) {
            scans.into_iter().for_each(|scan| self.scans[scan].is_open = true);
        }
    }

    /// The origins of `least` or `greatest`, without the defaults that always lose to another of `args`.
    pub(super) fn clamped(&self, name: &str, args: &[&Expr], mut operands: Vec<Value>, scope: &Scope) -> Value {
        let losing = Some(if name == "least" { Ordering::Greater } else { Ordering::Less });
        if let Some(position) = operands.iter_mut().find(|operand| self.direction(operand) == losing) {
            position.push(Origin::Capped);
        }
        if operands.iter().flatten().any(|it| it.axis().is_some()) {
            let bounds = operands.iter_mut().filter(|operand| operand.iter().all(|it| it.scan().is_none()));
            bounds.for_each(|bound| each_choice(bound, |choice| choice.has_clamp = true));
        }
        if !operands.iter().flatten().any(Origin::is_default) {
            return operands.concat();
        }
        let known = |constant: &Expr| self.fold(constant).ok().filter(|value| !value.is_null());
        let item = |sample: &Sample| if let Shape::Constant(item) = &sample.shape { known(item) } else { None };
        let items = |(arg, bound): (&&Expr, &Value)| match is_constant(arg) {
            true => known(arg).map(|only| vec![only]),
            // Its samples are of a series' ends, and say nothing of the items between them.
            false if bound.contains(&Origin::Generated) => None,
            // Where a bound is NULL, the default wins.
            false if self.is_present(arg, &scope.steps) => self.all_samples(bound).iter().map(item).collect(),
            false => None,
        };
        let bounds: Vec<_> = args.iter().zip(&operands).filter_map(items).collect();
        let loses = |sample: &Sample| {
            item(sample).is_some_and(|default| {
                bounds.iter().any(|items| items.iter().all(|item| default.partial_cmp(item) == losing))
            })
        };
        let mut value = operands.concat();
        value.retain(|it| !it.is_default() || !self.all_samples(&vec![it.clone()]).iter().all(loses));
        value
    }

    /// How the later values of a position's form compare with that at the horizon.
    fn direction(&self, value: &Value) -> Option<Ordering> {
        let (axis, steps) = self.first_form(value)?;
        let (last, later) = self.course(axis, &steps, 0)?;
        later.last()?.partial_cmp(&last)
    }

    /// Whether `sample` has still to reach one of `others`, so long `after` the horizon. Data is taken for zero.
    pub(super) fn turns_later<'a>(
        &self,
        sample: &Sample,
        mut others: impl Iterator<Item = &'a Sample>,
        after: i64,
    ) -> bool {
        let (Shape::Form(axis, steps) | Shape::Scaled(axis, steps)) = &sample.shape else {
            return sample.shape == Shape::Unknown;
        };
        let Some((last, later)) = self.course(*axis, steps, after) else { return false };
        let (zero, far) = (self.zero(&last.data_type()), std::cell::OnceCell::new());
        others.any(|other| {
            let Some(choice) = sample.choice.and(&other.choice) else { return false };
            let point = match (&sample.shape, &other.shape) {
                (Shape::Scaled(..), _) | (_, Shape::Data | Shape::Scaled(..)) => zero.clone(),
                (_, Shape::Constant(point)) => self.fold(point).ok().filter(|point| !point.is_null()),
                (_, Shape::Form(on, steps)) if on == axis => return self.meets_later(&last, &later, *axis, steps),
                _ => None,
            };
            let Some(point) = point else { return false };
            let Some(side) = last.partial_cmp(&point).filter(|side| side.is_ne()) else { return false };
            let at_last = || self.apply(steps, points(*axis, vec![LAST.on(*axis)])).unwrap_or_default();
            let far = if choice.has_series { &far.get_or_init(at_last)[..] } else { &[] };
            later.iter().chain(far).any(|value| !value.is_null() && value.partial_cmp(&point) != Some(side))
        })
    }

    /// Whether a form with this course falls, and has still to meet another that rises.
    fn meets_later(&self, last: &ScalarValue, later: &[ScalarValue], axis: Axis, other: &Steps) -> bool {
        later.last().is_some_and(|end| end < last)
            && self.course(axis, other, 0).is_some_and(|(start, rest)| {
                start < *last && later.iter().zip(&rest).any(|(own, it)| !own.is_null() && *it > start && it >= own)
            })
    }

    /// A form's value so long `after` the horizon, and some that it takes before "no end".
    pub(super) fn course(&self, axis: Axis, steps: &Steps, after: i64) -> Option<(ScalarValue, Vec<ScalarValue>)> {
        let (from, to) = (self.horizon.on(axis) + after, self.endless().on(axis));
        let way = HUNDREDTHS.map(|part| from + (to - from).max(0) * part / 100);
        let at = |way: &[i64]| self.apply(steps, points(axis, way.to_vec()));
        let mut values = at(&way).unwrap_or_else(|| way.chunks(1).map_while(at).flatten().collect());
        let last = values.first().filter(|last| !last.is_null())?.clone();
        Some((last, values.split_off(1)))
    }
}
