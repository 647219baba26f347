//! Limits that one position on the chain sets to another, once constants have moved either.

use super::ahead::own_rows;
use super::conditions::Limits;
use super::forms::{is_additive, is_linear, may_advance, zone_shifts};
use super::origins::{Axis, Origin, Value};
use super::reach::{Constants, Reach};
use super::{Horizon, Scan, Walk};
use datafusion::logical_expr::Operator;
use std::rc::Rc;

/// A column that is moved back to meet its limit, so that it is followed further than the limit's own table.
#[derive(Clone)]
pub(super) struct Behind {
    pub column: Origin,
    pub limit: Origin,
}

/// A plain upper limit within the horizon.
#[derive(Clone)]
pub(super) struct End {
    pub column: Origin,
    pub operator: Operator,
    pub constants: Rc<Constants>,
}

impl Walk<'_> {
    pub(super) fn compare_positions(&self, column: &Value, operator: Operator, limit: &Value, limits: &mut Limits) {
        for (origin, scan) in column.iter().filter_map(|origin| Some((origin, origin.scan()?))) {
            let (own, is_of_row) = match origin {
                Origin::Plain { steps, is_of_row, .. } => (&steps[..], *is_of_row),
                _ => (&[][..], false),
            };
            let is_moved = is_of_row && own.iter().any(|step| is_additive(step));
            if is_moved && limit.contains(&Origin::Data) && self.may_lag(origin, &unmoved(origin), self.horizon) {
                limits.open.insert(scan);
            }
            for other in limit {
                let Origin::Plain { scan: other_scan, steps, is_first, .. } = other else { continue };
                let is_same = own_rows(scan) == own_rows(*other_scan);
                if is_same && self.overtakes_later(origin, operator, other) {
                    limits.open.insert(scan);
                }
                let is_raised = steps.iter().any(|step| may_advance(step))
                    || zone_shifts(steps).into_iter().any(|step| !own.contains(step));
                let is_apart = !is_same || is_of_row && *is_first;
                if is_apart && (is_raised || is_moved) && self.may_lag(origin, other, self.horizon) {
                    limits.open.extend((is_raised || is_same).then_some(scan));
                    limits.behind.push(Behind { column: origin.clone(), limit: other.clone() });
                }
            }
        }
    }

    /// Whether one form of a scan's position has still to pass another, as in `block - 2000 < 2000 - block`.
    fn overtakes_later(&self, column: &Origin, operator: Operator, limit: &Origin) -> bool {
        let (
            Origin::Plain { axis, steps: own, is_of_row, .. },
            Origin::Plain { axis: on, steps: other, is_of_row: is_same_row, .. },
        ) = (column, limit)
        else {
            return false;
        };
        if axis != on || own == other {
            return false;
        }
        // An upper limit may end with the horizon.
        let after = i64::from(matches!(operator, Operator::Lt | Operator::LtEq));
        let ends = |steps| self.course(*axis, steps, after).map(|(first, later)| [vec![first], later].concat());
        let Some((values, limits)) = ends(own).zip(ends(other)) else { return false };
        let mut pairs = values.iter().zip(&limits).filter(|(value, limit)| !value.is_null() && !limit.is_null());
        let Some((now, far)) = pairs.next().zip(pairs.next_back()) else { return false };
        let is_behind = now.0 < now.1 || now.0 == now.1 && matches!(operator, Operator::LtEq | Operator::Gt);
        // Forms that go the same way may pass each other again and again, as a time and the fifth of its month do.
        let are_lines = *axis == Axis::Block && own.iter().chain(other).all(|step| is_linear(step));
        let are_opposed = now.0 < far.0 && far.1 < now.1;
        is_behind && far.0 > far.1 && (are_opposed || are_lines && *is_of_row && *is_same_row)
    }

    /// Whether the written end of the limit's table, as in `a.block = b.block - 3000 and a.block <= 400`, is not shown to
    /// keep the column within the horizon.
    pub(super) fn ends_too_late(&self, Behind { column, limit }: &Behind) -> bool {
        let Origin::Plain { scan, axis, .. } = limit else { return false };
        let Some(Scan { is_closed: true, ends, .. }) = self.scans.get(own_rows(*scan)) else { return false };
        let at = |point| Horizon { block: point, time: point };
        // The first point whose limit takes in what follows the horizon.
        let (mut low, mut high) = (0, if *axis == Axis::Block { self.horizon.block } else { self.horizon.time });
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if self.may_lag(column, limit, at(middle + 1)) { (low, middle) } else { (middle + 1, high) };
        }
        let mut ends = ends.iter().filter(|end| end.column.axis() == Some(*axis)).peekable();
        let is_early =
            |end: &End| matches!(self.reach(&end.column, end.operator, &end.constants, at(low - 1)), Reach::Ends);
        low == 0 || ends.peek().is_none() || !ends.all(is_early)
    }
}

fn unmoved(origin: &Origin) -> Origin {
    let mut origin = origin.clone();
    if let Origin::Plain { steps, .. } = &mut origin {
        steps.retain(|step| !is_additive(step));
    }
    origin
}
