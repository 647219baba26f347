//! Constants that are one of several choices. One that stands for "no end" where data is missing sets no limit.

use super::origins::{Origin, Value, constant, picked};
use super::reach::Reach;
use super::{Horizon, Walk};
use crate::exact::{NUMERIC, function::Exact, time::instant_type};
use corvid::{Height, Millis};
use datafusion::arrow::datatypes::DataType::{Date32, Float64, Timestamp};
use datafusion::common::{Result, ScalarValue, tree_node::TreeNode};
use datafusion::logical_expr::{Case, Expr, Operator, Volatility, cast, lit};
use jiff::tz::Offset;

/// A block means "no end" from so many times the horizon's, or from this number. A time does so many years after it.
const ENDLESS_TIMES: f64 = 10.0;
const ENDLESS_BLOCK: f64 = 999_999_999.0;
const ENDLESS_YEARS: i64 = 20;
const ENDLESS_MS: i64 = ENDLESS_YEARS * 365 * 86_400_000;

/// What a default may say about the chain.
enum Reading {
    /// A number, or those in a text.
    Numbers(Vec<f64>),
    /// In milliseconds.
    Time(i64),
    Other,
}

impl Walk<'_> {
    /// The origins of the first of `choices` that is not NULL. Those after a constant count too, since it may come from a
    /// subquery that has no row.
    pub(super) fn first_known(&mut self, mut choices: Vec<Value>) -> Value {
        choices.retain(|choice| !constant(choice).is_some_and(|it| self.fold(it).is_ok_and(|value| value.is_null())));
        let first_read = choices.iter().position(|choice| choice.iter().any(Origin::is_read));
        self.with_defaults(choices, |nth| first_read.is_some_and(|first| nth > first))
    }

    /// The origins of a `CASE` that tests only for NULL, from those of its results.
    pub(super) fn by_nulls(&mut self, case: &Case, results: Vec<Value>) -> Value {
        let tests = &case.when_then_expr;
        let has_read = results.iter().flatten().any(Origin::is_read);
        let is_for_null = |nth: usize| match tests.get(nth) {
            Some((test, _)) => matches!(**test, Expr::IsNull(_)),
            None => tests.iter().any(|(test, _)| matches!(**test, Expr::IsNotNull(_))),
        };
        self.with_defaults(results, |nth| has_read && is_for_null(nth))
    }

    fn with_defaults(&mut self, choices: Vec<Value>, is_default: impl Fn(usize) -> bool) -> Value {
        self.judge_lengths(&choices);
        let origins = |(nth, choice): (usize, Value)| match constant(&choice).filter(|_| is_default(nth)) {
            Some(default) => self.default(default),
            None => choice,
        };
        picked(choices.into_iter().enumerate().flat_map(origins).collect())
    }

    /// The origins of a default. One that reads the clock stands for "so far", and has none.
    pub(super) fn default(&self, default: &Expr) -> Value {
        let written = Origin::written([default.clone()]);
        if reads_clock(default) || self.is_label(&written) {
            return Vec::new();
        }
        let reading = self.reading(default);
        let may_end_later =
            matches!(&reading, Reading::Numbers(ends) if ends.iter().any(|&end| self.is_later_key(end)));
        let default = Origin::Default { written: Box::new(written), may_end_later };
        self.ends_later(&reading).then_some(Origin::Raised).into_iter().chain([default]).collect()
    }

    /// `limit` without its defaults and samples. It is raised if one takes `column` past the horizon, and is not so far as to be no end.
    pub(super) fn judge_defaults(&self, column: &Value, operator: Operator, limit: &Value) -> Result<Value> {
        let mut judged: Value = limit.iter().filter(|origin| !origin.is_aside()).cloned().collect();
        for origin in column.iter().filter(|origin| origin.scan().is_some()) {
            for default in limit {
                let Origin::Default { written, .. } = default else { continue };
                let constants = self.constants(&vec![(**written).clone()])?;
                let reach = |horizon| self.reach(origin, operator, &constants, horizon);
                let is_harmless = match reach(self.horizon) {
                    Reach::Ends | Reach::Starts => true,
                    Reach::Unknown if constants.is_whole && constants.ends.iter().all(|end| self.is_no_end(end)) => {
                        true
                    }
                    _ => matches!(reach(self.endless()), Reach::Past),
                };
                if !is_harmless {
                    judged.push(Origin::Raised);
                    return Ok(judged);
                }
            }
        }
        Ok(judged)
    }

    /// The last position before those that mean "no end".
    pub(super) fn endless(&self) -> Horizon {
        let block = ENDLESS_BLOCK.min(self.horizon.block as f64 * ENDLESS_TIMES) as Height;
        // The limit `block < n` ends at n - 1.
        Horizon { block: block.saturating_sub(2), time: self.horizon.time + ENDLESS_MS as Millis }
    }

    /// Whether it ends no period that is not over, whatever scale the other side has.
    fn is_no_end(&self, default: &ScalarValue) -> bool {
        match self.reading(&lit(default.clone())) {
            Reading::Numbers(ends) => !default.data_type().is_string() && ends.iter().all(|&end| end <= 0.0),
            time @ Reading::Time(_) => !self.ends_later(&time),
            Reading::Other => false,
        }
    }

    fn reading(&self, default: &Expr) -> Reading {
        let comparable = match self.fold(default).map(|value| value.data_type()) {
            Ok(Date32 | Timestamp(..)) => cast(default.clone(), instant_type()),
            Ok(number) if number.is_numeric() || number == NUMERIC => Exact::Cast(Float64).call(vec![default.clone()]),
            Ok(text) if text.is_string() => default.clone(),
            _ => return Reading::Other,
        };
        match self.fold(&comparable) {
            Ok(ScalarValue::Float64(Some(end))) => Reading::Numbers(vec![end]),
            Ok(ref value) if let Some(Some(text)) = value.try_as_str() => Reading::Numbers(
                text.split(|it: char| !it.is_ascii_digit()).filter_map(|digits| digits.parse().ok()).collect(),
            ),
            Ok(ScalarValue::TimestampMicrosecond(Some(end), _)) => Reading::Time(end / 1000),
            _ => Reading::Other,
        }
    }

    /// Whether it could end a period that is not over as a block, a year or a time, whatever is then made of it.
    fn ends_later(&self, default: &Reading) -> bool {
        let block = self.horizon.block as f64;
        let is_later_block = |end: f64| block + 1.0 < end && end < ENDLESS_BLOCK.min(block * ENDLESS_TIMES);
        match *default {
            Reading::Numbers(ref ends) => ends.iter().any(|&end| is_later_block(end) || self.is_later_year(end)),
            Reading::Time(end) => self.is_later_time(end),
            Reading::Other => false,
        }
    }

    /// The same as the next block, seconds or milliseconds since 1970, `YYYYMM` or `YYYYMMDD`.
    fn is_later_key(&self, end: f64) -> bool {
        let is_no_end = end == f64::from(i32::MAX);
        end == self.horizon.block as f64 + 1.0
            || !is_no_end && [1000.0, 1.0].into_iter().any(|millis| self.is_later_time((end * millis) as i64))
            || [100.0, 10_000.0].into_iter().any(|per_year| self.is_later_year(end / per_year))
    }

    fn is_later_year(&self, end: f64) -> bool {
        let time = jiff::Timestamp::from_millisecond(self.horizon.time as i64);
        let year = time.map_or(0, |time| Offset::UTC.to_datetime(time).year());
        (0.0..ENDLESS_YEARS as f64).contains(&(end - f64::from(year)))
    }

    fn is_later_time(&self, end: i64) -> bool {
        let time = self.horizon.time as i64;
        (time + 1..time + ENDLESS_MS).contains(&end)
    }
}

pub(super) fn reads_clock(value: &Expr) -> bool {
    let is_clock = |part: &Expr| {
        Ok(matches!(part, Expr::ScalarFunction(call) if call.func.signature().volatility != Volatility::Immutable))
    };
    value.exists(is_clock).unwrap_or(false)
}
