//! Times and intervals as PostgreSQL treats them.

use super::{convert::strict_cast, written::Written};
use crate::{QueryError, error::invalid};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringArray};
use datafusion::arrow::datatypes::{
    DataType, Date32Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit,
    TimestampMicrosecondType,
};
use jiff::{Timestamp, tz::Offset, tz::TimeZone};
use serde::{Deserialize, Serialize};
use std::{fmt::Display, sync::Arc};

const DAY_MICROS: i128 = 86_400_000_000;
/// What a year has beyond twelve months of 30 days.
const YEAR_REST_MICROS: i128 = DAY_MICROS * 21 / 4;

/// A reading of a clock, in no zone.
pub(crate) const WALL_TIME: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
pub(crate) const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

/// Literals have microseconds, and DataFusion would cut them to a column's coarser unit before comparing.
pub(crate) fn instant_type() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Clock {
    /// What the clocks of this zone show at an instant.
    ToWall(String),
    /// When the clocks of this zone show a time. Of two candidates it is the later.
    FromWall(String),
    /// An interval in microseconds. A month has 30 days, and a year 360 in comparisons, or else 365.25.
    Length {
        is_compared: bool,
    },
    Text,
    /// The value that text stands for.
    Read(Written),
    /// The date of an instant in UTC.
    Day,
}

impl Clock {
    pub fn result_type(&self) -> DataType {
        match self {
            Self::ToWall(_) => WALL_TIME,
            Self::FromWall(_) => instant_type(),
            Self::Length { .. } => DataType::Int64,
            Self::Text => DataType::Utf8,
            Self::Read(written) => written.data_type(),
            Self::Day => DataType::Date32,
        }
    }

    pub fn apply(&self, values: &ArrayRef) -> Result<ArrayRef, QueryError> {
        let micros: Int64Array = match self {
            Self::ToWall(name) => {
                let zone = zone(name)?;
                each_time(values, |time| {
                    Offset::UTC.to_timestamp(zone.to_datetime(time)).map(Timestamp::as_microsecond)
                })?
            }
            Self::FromWall(name) => {
                let zone = zone(name)?;
                let instant = |wall| zone.to_ambiguous_timestamp(Offset::UTC.to_datetime(wall)).later();
                each_time(values, |wall| instant(wall).map(Timestamp::as_microsecond))?
            }
            Self::Length { is_compared } => {
                let intervals = strict_cast(values, &INTERVAL)?;
                let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
                intervals.try_unary(|interval| length(interval, *is_compared))?
            }
            Self::Read(written) => return written.read(values),
            Self::Day => {
                let day = |micros: i64| micros.div_euclid(DAY_MICROS as i64) as i32;
                return Ok(Arc::new(values.as_primitive::<TimestampMicrosecondType>().unary::<_, Date32Type>(day)));
            }
            Self::Text => {
                let is_zoned = matches!(values.data_type(), DataType::Timestamp(_, Some(_)));
                let texts: StringArray = each_time(values, |time| Ok(postgres_time(time, is_zoned).to_string()))?;
                return Ok(Arc::new(texts));
            }
        };
        strict_cast(&micros, &self.result_type())
    }
}

/// A time as PostgreSQL writes it in UTC, such as `2025-03-31 17:00:00.5+00`.
pub fn postgres_time(time: Timestamp, is_zoned: bool) -> impl Display {
    time.strftime(if is_zoned { "%F %T%.f+00" } else { "%F %T%.f" })
}

/// PostgreSQL reads `+09:00` as west of Greenwich, and `CET` as having no summer time. Few users expect either.
pub(crate) fn zone(name: &str) -> Result<TimeZone, QueryError> {
    let is_plain = name.contains('/') || ["utc", "gmt"].contains(&&*name.to_lowercase());
    match TimeZone::get(name) {
        Ok(zone) if is_plain => Ok(zone),
        _ => invalid!("'{name:.100}' is not UTC or the name of a time zone, such as Europe/London"),
    }
}

fn each_time<T, A: FromIterator<Option<T>>>(
    times: &ArrayRef,
    result: impl Fn(Timestamp) -> Result<T, jiff::Error>,
) -> Result<A, QueryError> {
    let micros = strict_cast(&strict_cast(times, &instant_type())?, &DataType::Int64)?;
    let one = |micros| Timestamp::from_microsecond(micros).and_then(&result);
    let all: Result<A, _> = micros.as_primitive::<Int64Type>().iter().map(|time| time.map(one).transpose()).collect();
    all.map_err(|error| QueryError::Invalid(error.to_string()))
}

fn length(interval: IntervalMonthDayNano, is_compared: bool) -> Result<i64, QueryError> {
    let months = i128::from(interval.months);
    let years = if is_compared { 0 } else { months / 12 };
    let days = months * 30 + i128::from(interval.days);
    let micros = days * DAY_MICROS + years * YEAR_REST_MICROS + i128::from(interval.nanoseconds / 1000);
    i64::try_from(micros).map_err(|_| QueryError::Invalid("an interval is too long".into()))
}
