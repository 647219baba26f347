//! Evaluates positions at the watermark and after it, by the code that would evaluate them for rows.

use super::Walk;
use super::origins::{Axis, Form, OPERAND, Origin, Position, Steps};
use datafusion::arrow::array::{Array, ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, lit, simplify::SimplifyContext};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use std::{cmp::Ordering, collections::HashSet, iter::successors, sync::Arc};

const DAY_MS: i64 = 86_400_000;
/// A period's name is sought at so many midnights before the watermark.
const NAMED_DAYS: i64 = 8000;
/// Far enough to show which way a form goes, and near enough for a cast to 32 bits.
const FAR_BLOCKS: i64 = 1 << 29;
const FAR_MS: i64 = 2 * 366 * DAY_MS;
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

impl Reach {
    pub fn open_if(is_listed: bool) -> Self {
        if is_listed { Self::Open } else { Self::Unknown }
    }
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
        self.reach_at(self.last(position.axis), position, operator, limit)
    }

    /// The same if the watermark were at `last`.
    pub(super) fn reach_at(&self, last: i64, position: &Position, operator: Operator, limit: &Origin) -> Result<Reach> {
        use Operator::*;
        let ends = self.constants(limit)?.and_then(|values| ends(&values));
        let Some((ends, probe)) = ends.zip(self.probe(position, last)) else { return Ok(Reach::Unknown) };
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

    /// Whether `position` moves with each block, and is no further at the watermark than the `other`.
    pub(super) fn trails(&self, position: &Position, other: &Position) -> bool {
        let [own, other] = [position, other].map(|it| self.probe(it, self.last(it.axis)).filter(|probe| !probe.falls));
        own.zip(other).is_some_and(|(own, other)| own.last != own.next && own.last <= other.last)
    }

    /// Whether each of these written values of `position` is a period that is over.
    pub(super) fn is_over(&self, position: &Position, periods: &Origin) -> bool {
        if position.form != Form::Period {
            return matches!(self.reach(position, Operator::Eq, periods), Ok(Reach::Ends));
        } else if position.axis != Axis::Time || self.horizon.time_falls {
            return false;
        }
        // Names have no order, so each is looked for.
        let last = self.last(Axis::Time);
        let times = (0..NAMED_DAYS).map(|nth| (last / DAY_MS - nth) * DAY_MS).chain([last + 1]).collect();
        let mut names = self.apply(&position.steps, points(Axis::Time, times)).unwrap_or_default();
        let (ongoing, names) = (names.pop(), HashSet::<_>::from_iter(names));
        self.are_all(periods, |name| names.contains(name) && Some(name) != ongoing.as_ref())
    }

    pub(super) fn are_all(&self, origin: &Origin, is: impl Fn(&ScalarValue) -> bool) -> bool {
        matches!(self.constants(origin), Ok(Some(values)) if values.iter().all(is))
    }

    /// The values of `origin`, if it is written and its steps can be evaluated.
    fn constants(&self, origin: &Origin) -> Result<Option<Vec<ScalarValue>>> {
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

    /// The watermark or the earlier bound, as [`points`] takes it.
    pub(super) fn last(&self, axis: Axis) -> i64 {
        let (block, time) = self.horizon.last();
        (if axis == Axis::Block { block } else { time }) as i64
    }

    fn probe(&self, Position { axis, steps, form, .. }: &Position, last: i64) -> Option<Probe> {
        let at = match axis {
            _ if *form != Form::Ordered => return None,
            Axis::Block => {
                // A narrow cast fails for a far block, as it would for a row.
                let mut far = successors(Some(FAR_BLOCKS), |far| (*far > 2).then_some(far / 4)).map(|far| last + far);
                vec![last, last + 1, far.find(|&far| self.apply(steps, points(*axis, vec![far])).is_some())?]
            }
            Axis::Time => {
                let time = if self.horizon.time_falls { 0 } else { last };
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

    fn apply(&self, steps: &Steps, operands: ArrayRef) -> Option<Vec<ScalarValue>> {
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
fn points(axis: Axis, at: Vec<i64>) -> ArrayRef {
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
