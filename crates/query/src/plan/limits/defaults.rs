//! Constants that are one of several choices. One that stands for "no end" where data is missing sets no limit.

use super::Walk;
use super::origins::{Origin, Value, constant, picked};
use crate::exact::{NUMERIC, function::Exact, time::instant_type};
use datafusion::arrow::datatypes::DataType::{Date32, Float64, Timestamp};
use datafusion::common::{ScalarValue, tree_node::TreeNode};
use datafusion::logical_expr::{Case, Expr, Volatility, cast};
use jiff::tz::Offset;

/// A block means "no end" from so many times the horizon's, or from this number. A time does so many years after it.
const ENDLESS_TIMES: f64 = 10.0;
const ENDLESS_BLOCK: f64 = 999_999_999.0;
const ENDLESS_YEARS: i64 = 20;
const ENDLESS_MS: i64 = ENDLESS_YEARS * 365 * 86_400_000;

impl Walk<'_> {
    /// The origins of the first of `choices` that is not NULL. Those after a constant count too, since it may come from a
    /// subquery that has no row.
    pub(super) fn first_known(&self, mut choices: Vec<Value>) -> Value {
        choices.retain(|choice| !constant(choice).is_some_and(|it| self.fold(it).is_ok_and(|value| value.is_null())));
        let first_read = choices.iter().position(|choice| choice.iter().any(Origin::is_read));
        self.with_defaults(choices, |nth| first_read.is_some_and(|first| nth > first))
    }

    /// The origins of a `CASE` that tests only for NULL, from those of its results.
    pub(super) fn by_nulls(&self, case: &Case, results: Vec<Value>) -> Value {
        let tests = &case.when_then_expr;
        let has_read = results.iter().flatten().any(Origin::is_read);
        let is_for_null = |nth: usize| match tests.get(nth) {
            Some((test, _)) => matches!(**test, Expr::IsNull(_)),
            None => tests.iter().any(|(test, _)| matches!(**test, Expr::IsNotNull(_))),
        };
        self.with_defaults(results, |nth| has_read && is_for_null(nth))
    }

    fn with_defaults(&self, choices: Vec<Value>, is_default: impl Fn(usize) -> bool) -> Value {
        let origins = |(nth, choice): (usize, Value)| match constant(&choice).filter(|_| is_default(nth)) {
            Some(default) => Vec::from_iter(self.ends_later(default).then_some(Origin::Raised)),
            None => choice,
        };
        picked(choices.into_iter().enumerate().flat_map(origins).collect())
    }

    /// Whether it could be the end of a period that is not over. The clock stands for "so far".
    pub(super) fn ends_later(&self, default: &Expr) -> bool {
        let reads_clock = |part: &Expr| {
            Ok(matches!(part, Expr::ScalarFunction(call) if call.func.signature().volatility != Volatility::Immutable))
        };
        let comparable = match self.fold(default).map(|value| value.data_type()) {
            _ if default.exists(reads_clock).unwrap_or(false) => return false,
            Ok(Date32 | Timestamp(..)) => cast(default.clone(), instant_type()),
            Ok(number) if number.is_numeric() || number == NUMERIC => Exact::Cast(Float64).call(vec![default.clone()]),
            Ok(text) if text.is_string() => default.clone(),
            _ => return false,
        };
        let (block, time) = (self.horizon.block as f64, self.horizon.time as i64);
        let year = jiff::Timestamp::from_millisecond(time).map_or(0, |time| Offset::UTC.to_datetime(time).year());
        let is_block_or_year = |end: f64| {
            block + 1.0 < end && end < ENDLESS_BLOCK.min(block * ENDLESS_TIMES)
                || (0.0..ENDLESS_YEARS as f64).contains(&(end - f64::from(year)))
        };
        match self.fold(&comparable) {
            Ok(ScalarValue::Float64(Some(end))) => is_block_or_year(end),
            Ok(ref value) if let Some(Some(text)) = value.try_as_str() => text
                .split(|it: char| !it.is_ascii_digit())
                .filter_map(|digits| digits.parse().ok())
                .any(is_block_or_year),
            Ok(ScalarValue::TimestampMicrosecond(Some(end), _)) => {
                (time + 1..time + ENDLESS_MS).contains(&(end / 1000))
            }
            _ => false,
        }
    }
}
