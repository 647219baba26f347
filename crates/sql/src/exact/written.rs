//! Reads dates, times and intervals from text. Arrow would apply an offset that PostgreSQL ignores, and take `CET` for
//! a zone with summer time.

use super::convert::strict_cast;
use super::time::{INTERVAL, WALL_TIME, instant_type};
use super::zone::{Zone, instant_of};
use crate::{QueryError, error::invalid};
use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, IntervalMonthDayNanoArray};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use jiff::civil::{Date, DateTime, date};
use jiff::fmt::temporal::{DateTimeParser, Pieces};
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub(crate) const EPOCH: DateTime = date(1970, 1, 1).at(0, 0, 0, 0);

/// What text is read as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Written {
    Date,
    WallTime,
    /// The only one for which a zone in the text counts.
    Instant,
    Interval,
    TimeOfDay,
}

impl Written {
    pub fn of(data_type: &DataType) -> Option<Self> {
        [Self::Date, Self::WallTime, Self::Instant, Self::Interval, Self::TimeOfDay]
            .into_iter()
            .find(|it| it.data_type() == *data_type)
    }

    pub fn data_type(self) -> DataType {
        match self {
            Self::Date => DataType::Date32,
            Self::WallTime => WALL_TIME,
            Self::Instant => instant_type(),
            Self::Interval => INTERVAL,
            Self::TimeOfDay => DataType::Time64(TimeUnit::Nanosecond),
        }
    }

    /// An instant whose text names no zone is in `zone`.
    pub fn read(self, texts: &ArrayRef, zone: &Zone) -> Result<ArrayRef, QueryError> {
        let texts = strict_cast(texts, &DataType::Utf8)?;
        if self == Self::TimeOfDay {
            // Arrow would take digits alone for nanoseconds and a leap second for midnight, and keep nine places.
            let has_nanos = |text: &str| text.split_once('.').is_some_and(|(_, places)| places.len() > 6);
            let is_odd = |text: &str| !text.contains(':') || text.contains(":60") || has_nanos(text);
            if texts.as_string::<i32>().iter().flatten().any(is_odd) {
                return invalid!("write a time of day as 17:00, to the microsecond at most");
            }
            return strict_cast(&texts, &self.data_type());
        }
        let texts = texts.as_string::<i32>().iter();
        if self == Self::Interval {
            let intervals = texts.map(|text| text.map(super::interval::read).transpose());
            return Ok(Arc::new(intervals.collect::<Result<IntervalMonthDayNanoArray, _>>()?));
        }
        let micros: Int64Array =
            texts.map(|text| text.map(|text| self.micros(text, zone)).transpose()).collect::<Result<_, _>>()?;
        let unit = if self == Self::Instant { instant_type() } else { WALL_TIME };
        strict_cast(&strict_cast(&micros, &unit)?, &self.data_type())
    }

    fn micros(self, text: &str, zone: &Zone) -> Result<i64, QueryError> {
        let Some((wall, own)) = wall_and_zone(text.trim()) else {
            return invalid!("'{text:.100}' is not a date or time such as 2025-03-31 17:00+01, or with Europe/London");
        };
        let (zone, nanos) = (own.as_ref().unwrap_or(zone.rules()), wall.subsec_nanosecond());
        // PostgreSQL reads the fraction as a float, which decides where a half goes.
        let fraction = (f64::from(nanos) / 1e9 * 1e6).round_ties_even() as i64;
        let wall = wall.date().at(wall.hour(), wall.minute(), wall.second(), 0);
        Ok(match self {
            Self::Date => instant_of(wall.date().into(), &TimeZone::UTC),
            Self::Instant => instant_of(wall, zone) + fraction,
            _ => instant_of(wall, &TimeZone::UTC) + fraction,
        })
    }
}

fn wall_and_zone(text: &str) -> Option<(DateTime, Option<TimeZone>)> {
    let (text, named) = match text.rsplit_once(' ').filter(|(_, last)| !last.starts_with(|c: char| c.is_ascii_digit()))
    {
        Some((text, "Z")) => (text, Some(TimeZone::UTC)),
        Some((text, last)) if last.starts_with(['+', '-']) => {
            (text, Some(DateTimeParser::new().parse_time_zone(last).ok()?))
        }
        Some((text, last)) => (text, Some(Zone::written(last).ok()?.rules().clone())),
        None => (text, None),
    };
    let unpadded = || Date::strptime("%Y-%m-%d", text).ok().filter(|date| date.year() >= 1000).map(Pieces::from);
    let pieces = Pieces::parse(text.trim_end()).ok().or_else(unpadded)?;
    // A leap second would be read as the second before it.
    let is_plain = pieces.time_zone_annotation().is_none() && !text.contains(":60");
    let zone = match (pieces.to_numeric_offset(), named) {
        (Some(_), Some(_)) => return None,
        (offset, named) => offset.map(TimeZone::fixed).or(named),
    };
    is_plain.then(|| (pieces.date().to_datetime(pieces.time().unwrap_or_default()), zone))
}
