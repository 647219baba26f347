//! How far a comparison of a plain form with constants reaches.
//!
//! The form is evaluated at the horizon and after it, by the code that would evaluate it for rows.

use super::origins::{Axis, OPERAND, Origin, Steps, Value};
use super::samples::{self, Shape};
use super::{Horizon, Walk};
use datafusion::arrow::array::{Array, ArrayRef, Int64Array, RecordBatch, TimestampMicrosecondArray};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, lit, simplify::SimplifyContext};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use std::{cmp::Ordering, sync::Arc};

/// Far enough to show which way a form goes, and near enough for a cast to 32 bits.
const FAR_BLOCKS: i64 = 1 << 29;
const FAR_MS: i64 = 2 * 366 * 86_400_000;
const QUARTER_HOUR_MS: i64 = 900_000;
/// A form of a time can step back, on a quarter hour: when summer time ends, or when a month is added to the 29th and
/// then to the 31st. It has caught up after this many.
const QUARTER_HOURS: i64 = 4 * 24 * 4;

pub(super) enum Reach {
    /// An upper limit that admits nothing past the horizon.
    Ends,
    /// A lower limit that admits the horizon.
    Starts,
    /// It cannot be evaluated, or it ends with the period that the horizon is in.
    Unknown,
    Past,
}

/// What a limit may be, apart from what it takes from data.
pub(super) struct Constants {
    /// The least and the greatest of each list, or none if it has only NULLs.
    pub ends: Vec<ScalarValue>,
    pub is_whole: bool,
}

impl Walk<'_> {
    pub(super) fn constants(&self, limit: &Value) -> Result<Constants> {
        let mut constants = Constants { ends: Vec::new(), is_whole: true };
        for origin in limit.iter().filter(|origin| !origin.is_read()) {
            let ends = match origin {
                Origin::Written { items, steps, .. } => self.written(items, steps)?.and_then(|items| ends(&items)),
                _ => None,
            };
            constants.is_whole &= ends.is_some();
            constants.ends.extend(ends.into_iter().flatten());
        }
        Ok(constants)
    }

    pub(super) fn reach(&self, column: &Origin, operator: Operator, constants: &Constants, horizon: Horizon) -> Reach {
        use Operator::*;
        let Origin::Plain { axis, steps, .. } = column else { return Reach::Unknown };
        let Some((last, next, falls)) = self.probe(*axis, steps, horizon) else { return Reach::Unknown };
        let operator = if falls { operator.swap().unwrap_or(operator) } else { operator };
        let mut reach = if matches!(operator, Gt | GtEq) { Reach::Starts } else { Reach::Ends };
        for constant in &constants.ends {
            let order =
                |value: &ScalarValue| value.partial_cmp(constant).map(|it| if falls { it.reverse() } else { it });
            let Some((last, next)) = order(&last).zip(order(&next)) else { return Reach::Unknown };
            match operator {
                Gt if last.is_le() => return Reach::Past,
                GtEq if last.is_lt() => return Reach::Past,
                Gt | GtEq => {}
                _ if next.is_gt() || operator == Lt && next.is_eq() => {}
                _ if last.is_lt() => return Reach::Past,
                _ => reach = Reach::Unknown,
            }
        }
        if constants.is_whole { reach } else { Reach::Unknown }
    }

    /// Whether `column` may fall short of the value that `limit` has `at` some block, even one block after the horizon.
    pub(super) fn may_lag(&self, column: &Origin, limit: &Origin, at: Horizon) -> bool {
        let probe = |origin: &Origin, at| match origin {
            Origin::Plain { axis, steps, .. } => self.probe(*axis, steps, at),
            _ => None,
        };
        let probes = probe(column, self.horizon).zip(probe(limit, at));
        let Some(((_, next, falls), (last, _, limit_falls))) = probes else { return true };
        falls != limit_falls
            || next.partial_cmp(&last).is_none_or(|order| if falls { order.is_gt() } else { order.is_lt() })
    }

    /// Whether `column` is shown to come earlier in this order the later it is on the chain.
    pub(super) fn is_newest_first(&self, column: &Origin, is_ascending: bool) -> bool {
        matches!(column, Origin::Plain { axis, steps, .. }
            if self.probe(*axis, steps, self.horizon).is_some_and(|(.., falls)| falls == is_ascending))
    }

    /// NULL, or text with no digit such as `Total`, names no block and no period that ends.
    pub(super) fn is_label(&self, origin: &Origin) -> bool {
        let is_label = |value: &ScalarValue| {
            value.is_null() || value.try_as_str().flatten().is_some_and(|text| !text.contains(char::is_numeric))
        };
        matches!(origin, Origin::Written { items, steps, .. }
            if self.written(items, steps).ok().flatten().is_some_and(|values| values.iter().all(is_label)))
    }

    pub(super) fn written(&self, items: &[Expr], steps: &Steps) -> Result<Option<Vec<ScalarValue>>> {
        Ok(self.after(steps, items.iter().map(|item| self.fold(item)).collect::<Result<_>>()?))
    }

    pub(super) fn at_horizon(&self, axis: Axis, steps: &Steps) -> Option<ScalarValue> {
        self.apply(steps, points(axis, vec![self.horizon.on(axis)]))?.pop()
    }

    /// A form's value at the horizon, the nearest to that which it takes later, and whether it falls.
    fn probe(&self, axis: Axis, steps: &Steps, horizon: Horizon) -> Option<(ScalarValue, ScalarValue, bool)> {
        let (block, time) = (horizon.block as i64, horizon.time as i64);
        let at = match axis {
            Axis::Block => vec![block, block + 1, block + FAR_BLOCKS],
            Axis::Time => {
                let turns = if steps.is_empty() { 0 } else { QUARTER_HOURS };
                let turns = (1..=turns).map(|nth| (time / QUARTER_HOUR_MS + nth) * QUARTER_HOUR_MS);
                [time, time + 1].into_iter().chain(turns).chain([time + FAR_MS]).collect()
            }
        };
        let values =
            self.apply(steps, points(axis, at)).filter(|values| values.iter().all(|value| !value.is_null()))?;
        let (last, later) = values.split_first()?;
        let falls = later.last()?.partial_cmp(last).filter(|order| order.is_ne())?.is_lt();
        Some((last.clone(), ends(later)?.swap_remove(usize::from(falls)), falls))
    }

    /// The items of a constant list.
    pub(super) fn items(&self, list: &Origin) -> Origin {
        let (items, steps) = match list {
            Origin::Written { items, steps, .. } => (items, steps),
            Origin::Sample(sample) if matches!(sample.shape, Shape::Constant(_)) => return samples::unknown(),
            _ => return list.clone(),
        };
        let lists = items.iter().map(|item| self.fold(item).ok()).collect::<Option<Vec<_>>>();
        let of_list = |list| if let ScalarValue::List(list) = list { scalars(list.values()) } else { None };
        let items =
            lists.and_then(|lists| self.after(steps, lists)?.into_iter().map(of_list).collect::<Option<Vec<_>>>());
        items.map_or(Origin::Generated, |items| Origin::written(items.into_iter().flatten().map(lit)))
    }

    fn after(&self, steps: &Steps, items: Vec<ScalarValue>) -> Option<Vec<ScalarValue>> {
        if steps.is_empty() { Some(items) } else { self.apply(steps, ScalarValue::iter_to_array(items).ok()?) }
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
