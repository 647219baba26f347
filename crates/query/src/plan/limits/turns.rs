//! `least`, `greatest`, `abs` and `sign` hold a comparison. One whose outcome changes past the horizon is a limit, as
//! it would be in a `CASE`, unless that is so far as to be no end.

use super::origins::{Axis, Origin, Steps, Value};
use super::reach::points;
use super::samples::{Sample, Shape};
use super::{Horizon, Walk};
use datafusion::common::ScalarValue;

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
            side.iter().any(|sample| self.turns_later(sample, others()))
        };
        if sides.iter().enumerate().any(turns) {
            scans.into_iter().for_each(|scan| self.scans[scan].is_open = true);
        }
    }

    /// Whether `sample` has still to reach one of `others`. Data is taken for zero.
    fn turns_later<'a>(&self, sample: &Sample, mut others: impl Iterator<Item = &'a Sample>) -> bool {
        let (Shape::Form(axis, steps) | Shape::Scaled(axis, steps)) = &sample.shape else {
            return sample.shape == Shape::Unknown;
        };
        let Some((last, later)) = self.course(*axis, steps) else { return false };
        let (zero, far) = (self.zero(&last.data_type()), std::cell::OnceCell::new());
        others.any(|other| {
            let point = match (&sample.shape, &other.shape) {
                (Shape::Scaled(..), _) | (_, Shape::Data | Shape::Scaled(..)) => zero.clone(),
                (_, Shape::Constant(point)) => self.fold(point).ok().filter(|point| !point.is_null()),
                _ => None,
            };
            let Some((point, choice)) = point.zip(sample.choice.and(&other.choice)) else { return false };
            let Some(side) = last.partial_cmp(&point).filter(|side| side.is_ne()) else { return false };
            let at_last = || self.apply(steps, points(*axis, vec![LAST.on(*axis)])).unwrap_or_default();
            let far = if choice.has_series { &far.get_or_init(at_last)[..] } else { &[] };
            later.iter().chain(far).any(|value| !value.is_null() && value.partial_cmp(&point) != Some(side))
        })
    }

    /// A form's value at the horizon, and some that it takes before "no end".
    fn course(&self, axis: Axis, steps: &Steps) -> Option<(ScalarValue, Vec<ScalarValue>)> {
        let (from, to) = (self.horizon.on(axis), self.endless().on(axis));
        let way = HUNDREDTHS.map(|part| from + (to - from).max(0) * part / 100);
        let at = |way: &[i64]| self.apply(steps, points(axis, way.to_vec()));
        let mut values = at(&way).unwrap_or_else(|| way.chunks(1).map_while(at).flatten().collect());
        let last = values.first().filter(|last| !last.is_null())?.clone();
        Some((last, values.split_off(1)))
    }
}
