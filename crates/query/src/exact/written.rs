//! Reads dates, times and intervals from text. Arrow would apply an offset that PostgreSQL ignores, and take `CET` for
//! a zone with summer time.

use super::convert::strict_cast;
use super::time::{INTERVAL, WALL_TIME, instant_type, zone};
use crate::{QueryError, error::invalid};
use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, IntervalMonthDayNanoArray};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use jiff::civil::{Date, DateTime, date};
use jiff::fmt::temporal::{DateTimeParser, Pieces};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub(super) const EPOCH: DateTime = date(1970, 1, 1).at(0, 0, 0, 0);

/// What text is read as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Written {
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

    pub fn read(self, texts: &ArrayRef) -> Result<ArrayRef, QueryError> {
        let texts = strict_cast(texts, &DataType::Utf8)?;
        if self == Self::TimeOfDay {
            // Arrow would take digits alone for nanoseconds, and a leap second for midnight.
            if texts.as_string::<i32>().iter().flatten().any(|text| !text.contains(':') || text.contains(":60")) {
                return invalid!("write a time of day as 17:00");
            }
            return strict_cast(&texts, &self.data_type());
        }
        let texts = texts.as_string::<i32>().iter();
        if self == Self::Interval {
            let intervals = texts.map(|text| text.map(super::interval::read).transpose());
            return Ok(Arc::new(intervals.collect::<Result<IntervalMonthDayNanoArray, _>>()?));
        }
        let micros: Int64Array =
            texts.map(|text| text.map(|text| self.micros(text)).transpose()).collect::<Result<_, _>>()?;
        let unit = if self == Self::Instant { instant_type() } else { WALL_TIME };
        strict_cast(&strict_cast(&micros, &unit)?, &self.data_type())
    }

    fn micros(self, text: &str) -> Result<i64, QueryError> {
        let Some((wall, zone)) = wall_and_zone(text.trim()) else {
            return invalid!("'{text:.100}' is not a date or time such as 2025-03-31 17:00+01, or with Europe/London");
        };
        let since_epoch = match self {
            Self::Date => DateTime::from(wall.date()).duration_since(EPOCH),
            Self::Instant => {
                // Of two candidates it is the later.
                let (AmbiguousOffset::Unambiguous { offset }
                | AmbiguousOffset::Gap { before: offset, .. }
                | AmbiguousOffset::Fold { after: offset, .. }) = zone.to_ambiguous_timestamp(wall).offset();
                wall.duration_since(EPOCH) - offset.duration_since(Offset::UTC)
            }
            _ => wall.duration_since(EPOCH),
        };
        Ok((since_epoch.as_nanos() + 500).div_euclid(1000) as i64)
    }
}

/// Whether `text` is a time in another zone than UTC.
pub(crate) fn is_zoned(text: &str) -> bool {
    wall_and_zone(text.trim()).is_some_and(|(_, zone)| zone.to_fixed_offset().ok() != Some(Offset::UTC))
}

/// A time with no zone is in UTC.
fn wall_and_zone(text: &str) -> Option<(DateTime, TimeZone)> {
    let (text, named) = match text.rsplit_once(' ').filter(|(_, last)| !last.starts_with(|c: char| c.is_ascii_digit()))
    {
        Some((text, "Z")) => (text, Some(TimeZone::UTC)),
        Some((text, last)) if last.starts_with(['+', '-']) => {
            (text, Some(DateTimeParser::new().parse_time_zone(last).ok()?))
        }
        Some((text, last)) => (text, Some(zone(last).ok()?)),
        None => (text, None),
    };
    let unpadded = || Date::strptime("%Y-%m-%d", text).ok().filter(|date| date.year() >= 1000).map(Pieces::from);
    let pieces = Pieces::parse(text.trim_end()).ok().or_else(unpadded)?;
    // A leap second would be read as the second before it.
    let is_plain = pieces.time_zone_annotation().is_none() && !text.contains(":60");
    let zone = match (pieces.to_numeric_offset(), named) {
        (Some(_), Some(_)) => return None,
        (offset, named) => offset.map(TimeZone::fixed).or(named).unwrap_or(TimeZone::UTC),
    };
    is_plain.then(|| (pieces.date().to_datetime(pieces.time().unwrap_or_default()), zone))
}
