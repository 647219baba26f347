//! Evaluates positions at the watermark and after it, by the code that would evaluate them for rows.

use super::origins::{Axis, OPERAND, Origin, Position, Steps};
use super::{Walk, forms};
use crate::exact::{NUMERIC, function::Exact};
use datafusion::arrow::array::{Array, ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue, tree_node::TreeNode};
use datafusion::logical_expr::{Expr, Operator, Volatility, lit, simplify::SimplifyContext};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use std::{cmp::Ordering, iter::successors, rc::Rc, slice, sync::Arc};

const YEAR_MS: i64 = 366 * 86_400_000;
/// Far enough to show which way a form goes, and near enough for a cast to 32 bits.
const FAR_BLOCKS: i64 = 1 << 29;
const FAR_MS: i64 = 2 * YEAR_MS;
/// A default means "no end" from this block on, or from so long after the watermark.
const ENDLESS_BLOCK: i64 = 999_999_999;
const ENDLESS_MS: i64 = 20 * YEAR_MS;
const QUARTER_HOUR_MS: i64 = 900_000;
/// A form of a time can step back, on a quarter hour: when summer time ends, or when a month is added to the 29th and
/// then to the 31st. It has caught up after this many.
const QUARTER_HOURS: i64 = 4 * 24 * 4;

/// How far a comparison lets a position go.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reach {
    /// An upper limit that admits nothing past the watermark.
    Ends,
    /// It sets no end, as a lower limit that admits the watermark does not.
    Open,
    /// It cannot be evaluated, or it ends with the period that the watermark is in.
    Unknown,
    Past,
}

/// What a position is around the watermark.
struct Probe {
    last: ScalarValue,
    /// Of the values that it takes later, the nearest to `last`.
    next: ScalarValue,
    falls: bool,
}

impl Probe {
    /// Which of two values the position reaches first.
    fn order(&self, first: &ScalarValue, second: &ScalarValue) -> Option<Ordering> {
        first.partial_cmp(second).map(|order| if self.falls { order.reverse() } else { order })
    }
}

impl Walk<'_> {
    pub(super) fn reach(&self, position: &Position, operator: Operator, limit: &Origin) -> Result<Reach> {
        use Operator::*;
        let ends = self.constants(limit)?.and_then(|values| ends(&values));
        let Some((ends, probe)) = ends.zip(self.probe(position)) else { return Ok(Reach::Unknown) };
        let operator = if probe.falls { operator.swap().unwrap_or(operator) } else { operator };
        let mut reach = if matches!(operator, Gt | GtEq) { Reach::Open } else { Reach::Ends };
        for end in &ends {
            let (Some(last), Some(next)) = (probe.order(&probe.last, end), probe.order(&probe.next, end)) else {
                return Ok(Reach::Unknown);
            };
            match operator {
                Gt if last.is_le() => return Ok(Reach::Past),
                GtEq if last.is_lt() => return Ok(Reach::Past),
                Gt | GtEq => {}
                _ if next.is_gt() || operator == Lt && next.is_eq() => {}
                _ if last.is_lt() => return Ok(Reach::Past),
                _ => reach = Reach::Unknown,
            }
        }
        Ok(reach)
    }

    /// Whether `position` may fall short, even one block after the watermark, of what the `other` is at it.
    pub(super) fn lags(&self, position: &Position, other: &Position) -> bool {
        let keeps_up = || {
            let (own, other) = self.probe(position).zip(self.probe(other))?;
            Some(own.falls == other.falls && own.order(&own.next, &other.last)?.is_ge())
        };
        position.axis != other.axis || position.steps != other.steps && keeps_up() != Some(true)
    }

    /// Whether `position` may reach zero past the watermark. The distance from the present is not certified anyway.
    pub(super) fn counts_down(&self, position: &Position) -> bool {
        let zero = self.probe(position).and_then(|probe| match probe.last.data_type() {
            NUMERIC => Some(Exact::Cast(NUMERIC).call(vec![lit(0i64)])),
            other => ScalarValue::new_zero(&other).ok().map(lit),
        });
        let is_over = zero.is_some_and(|zero| self.is_over(position, &Origin::written([zero])));
        !is_over && !position.steps.last().is_some_and(|step| reads_clock(step))
    }

    /// Whether `origin` is a count that the `remainder` has cut by the watermark. Until then, a limit on one limits the other.
    pub(super) fn has_come_round(&self, origin: &Origin, remainder: &Rc<Expr>) -> bool {
        let Origin::Position(position) = origin else { return false };
        let last = |steps: &Steps| self.apply(steps, points(position.axis, vec![self.last(position.axis)]));
        forms::is_count(position)
            && last(&position.steps) != last(&[&position.steps[..], slice::from_ref(remainder)].concat())
    }

    fn is_over(&self, position: &Position, constants: &Origin) -> bool {
        matches!(self.reach(position, Operator::Eq, constants), Ok(Reach::Ends))
    }

    /// Whether one of these written values of `position` may begin later than just after the watermark.
    pub(super) fn begins_later(&self, position: &Position, periods: &Origin) -> bool {
        // One of the two is the upper limit, whichever way the form goes.
        let is_past = |operator| matches!(self.reach(position, operator, periods), Ok(Reach::Past));
        // A period as long as a decade may not change within the probe, and so any other may lie ahead.
        is_past(Operator::Lt) && is_past(Operator::Gt) || self.probe(position).is_none()
    }

    /// Whether `default` is written, and is within the watermark or means "no end".
    pub(super) fn may_stand_in(&self, default: &Origin, origin: &Origin) -> bool {
        let Origin::Written { items, .. } = default else { return false };
        let Origin::Position(position) = origin else { return self.is_small(default) };
        let is_endless = || {
            let (block, time) = (self.horizon.block as i64, self.horizon.time as i64);
            let at = if position.axis == Axis::Block { ENDLESS_BLOCK.max(2 * block) } else { time + ENDLESS_MS };
            let endless = self.apply(&position.steps, points(position.axis, vec![at]))?.pop()?;
            let (probe, values) = (self.probe(position)?, self.constants(default).ok()??);
            Some(values.iter().all(|value| probe.order(value, &endless).is_some_and(Ordering::is_ge)))
        };
        self.is_caption(default)
            || items.iter().all(reads_clock)
            || self.is_over(position, default)
            || is_endless() == Some(true)
    }

    /// Whether `origin` is shown to come earlier in this order the later it is on the chain.
    pub(super) fn is_newest_first(&self, origin: &Origin, is_ascending: bool) -> bool {
        matches!(origin, Origin::Position(it) if self.probe(it).is_some_and(|probe| probe.falls == is_ascending))
    }

    /// NULL, or text with no digit such as `Total`, names no block and no period that ends.
    pub(super) fn is_caption(&self, origin: &Origin) -> bool {
        self.are_all(origin, is_caption)
    }

    /// Nor does an interval, or a number that only adjusts a count, as in `next - block - 1`.
    pub(super) fn is_small(&self, origin: &Origin) -> bool {
        self.are_all(origin, |value| match value.data_type() {
            _ if is_caption(value) => true,
            DataType::Interval(_) | DataType::Duration(_) => true,
            number if number.is_numeric() || number == NUMERIC => {
                let float = self.fold(&Exact::Cast(DataType::Float64).call(vec![lit(value.clone())]));
                matches!(float, Ok(ScalarValue::Float64(Some(float))) if float.abs() <= 1.0)
            }
            _ => false,
        })
    }

    fn are_all(&self, origin: &Origin, is: impl Fn(&ScalarValue) -> bool) -> bool {
        matches!(self.constants(origin), Ok(Some(values)) if values.iter().all(is))
    }

    /// The values of `origin`, if it is written and its steps can be evaluated.
    pub(super) fn constants(&self, origin: &Origin) -> Result<Option<Vec<ScalarValue>>> {
        let Origin::Written { items, steps, .. } = origin else { return Ok(None) };
        let items = items.iter().map(|item| self.fold(item)).collect::<Result<Vec<_>>>()?;
        if steps.is_empty() {
            return Ok(Some(items));
        }
        Ok(ScalarValue::iter_to_array(items).ok().and_then(|items| self.apply(steps, items)))
    }

    /// The items of a list.
    pub(super) fn items(&self, list: &Origin) -> Origin {
        if !list.is_written() {
            return list.clone();
        }
        let of_list = |list| if let ScalarValue::List(list) = list { scalars(list.values()) } else { None };
        let lists = self.constants(list).ok().flatten();
        let items = lists.and_then(|lists| lists.into_iter().map(of_list).collect::<Option<Vec<_>>>());
        items.map_or(Origin::Other, |items| Origin::written(items.into_iter().flatten().map(lit)))
    }

    /// The watermark, as [`points`] takes it.
    pub(super) fn last(&self, axis: Axis) -> i64 {
        (if axis == Axis::Block { self.horizon.block } else { self.horizon.time }) as i64
    }

    fn probe(&self, Position { axis, steps, .. }: &Position) -> Option<Probe> {
        let (block, time) = (self.horizon.block as i64, self.horizon.time as i64);
        let at = match axis {
            Axis::Block => {
                // A narrow cast fails for a far block, as it would for a row.
                let mut far = successors(Some(FAR_BLOCKS), |far| (*far > 2).then_some(far / 4)).map(|far| block + far);
                vec![block, block + 1, far.find(|&far| self.apply(steps, points(*axis, vec![far])).is_some())?]
            }
            Axis::Time => {
                let time = if self.horizon.time_falls { 0 } else { time };
                let turns = if steps.is_empty() { 0 } else { QUARTER_HOURS };
                let turns = (1..=turns).map(|nth| (time / QUARTER_HOUR_MS + nth) * QUARTER_HOUR_MS);
                [time, time + 1].into_iter().chain(turns).chain([time + FAR_MS]).collect()
            }
        };
        let values =
            self.apply(steps, points(*axis, at)).filter(|values| values.iter().all(|value| !value.is_null()))?;
        let (last, later) = values.split_first()?;
        let falls = later.last()?.partial_cmp(last).filter(|order| order.is_ne())?.is_lt();
        Some(Probe { last: last.clone(), next: ends(later)?.swap_remove(usize::from(falls)), falls })
    }

    pub(super) fn apply(&self, steps: &Steps, operands: ArrayRef) -> Option<Vec<ScalarValue>> {
        scalars(&steps.iter().try_fold(operands, |operands, step| self.evaluate(step, operands)).ok()?)
    }

    /// A constant that cannot be evaluated is a mistake in the query.
    pub(super) fn fold(&self, constant: &Expr) -> Result<ScalarValue> {
        match constant.as_literal() {
            Some(value) => Ok(value.clone()),
            None => ScalarValue::try_from_array(&self.evaluate(constant, Arc::new(Int64Array::from(vec![0])))?, 0),
        }
    }

    fn evaluate(&self, expr: &Expr, operands: ArrayRef) -> Result<ArrayRef> {
        crate::stop::check()?;
        let rows = RecordBatch::try_from_iter_with_nullable([(OPERAND, operands, true)])?;
        let schema = Arc::new(DFSchema::try_from(rows.schema())?);
        let context = SimplifyContext::builder()
            .with_schema(schema.clone())
            .with_config_options(self.state.config_options().clone())
            .with_query_execution_start_time(self.state.execution_props().query_execution_start_time);
        // Only the simplifier evaluates `now()` and `coalesce`.
        let simplifier = ExprSimplifier::new(context.build());
        let expr = simplifier.simplify(simplifier.coerce(expr.clone(), &schema)?)?;
        self.state.create_physical_expr(expr, &schema)?.evaluate(&rows)?.into_array(rows.num_rows())
    }
}

/// Blocks, or times in milliseconds, as their column has them.
pub(super) fn points(axis: Axis, at: Vec<i64>) -> ArrayRef {
    match axis {
        Axis::Block => Arc::new(Int64Array::from(at)),
        Axis::Time => {
            let micros = at.into_iter().map(|time| time.saturating_mul(1000));
            Arc::new(TimestampMicrosecondArray::from_iter_values(micros).with_timezone("UTC"))
        }
    }
}

fn scalars(values: &ArrayRef) -> Option<Vec<ScalarValue>> {
    (0..values.len()).map(|nth| ScalarValue::try_from_array(values, nth).ok()).collect()
}

/// The least and the greatest, unless some have no order among them.
fn ends(values: &[ScalarValue]) -> Option<Vec<ScalarValue>> {
    let mut known = values.iter().filter(|value| !value.is_null());
    let Some(first) = known.next() else { return Some(Vec::new()) };
    let mut ends = [first, first];
    for value in known {
        for (end, beyond) in ends.iter_mut().zip([Ordering::Less, Ordering::Greater]) {
            if value.partial_cmp(end)? == beyond {
                *end = value;
            }
        }
    }
    Some(ends.map(Clone::clone).into())
}

pub(super) fn is_caption(value: &ScalarValue) -> bool {
    value.is_null() || value.try_as_str().flatten().is_some_and(|text| !text.contains(char::is_numeric))
}

pub(super) fn reads_clock(value: &Expr) -> bool {
    let is_clock = |part: &Expr| {
        Ok(matches!(part, Expr::ScalarFunction(call) if call.func.signature().volatility != Volatility::Immutable))
    };
    value.exists(is_clock).unwrap_or(false)
}
