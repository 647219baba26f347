//! Times and intervals as PostgreSQL treats them.

use super::convert::strict_cast;
use super::interval::{intervals, postgres_interval, scaled};
use super::written::{EPOCH, Written};
use super::zone::{Zone, instant_of};
use crate::{Mistake, QueryError, error::invalid};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array, IntervalMonthDayNanoArray, StringArray};
use datafusion::arrow::compute::{kernels::cmp::eq, max, min, nullif, try_binary};
use datafusion::arrow::datatypes::{
    DataType, Date32Type, Float64Type, Int64Type, IntervalMonthDayNano, IntervalUnit, TimeUnit,
    TimestampMicrosecondType,
};
use datafusion::arrow::error::ArrowError;
use jiff::{SignedDuration, Span, Timestamp, fmt::strtime, fmt::strtime::BrokenDownTime, tz::Offset};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub(super) const DAY_MICROS: i64 = 86_400_000_000;
/// What a year has beyond twelve months of 30 days.
const YEAR_REST_MICROS: i128 = DAY_MICROS as i128 * 21 / 4;

/// A reading of a clock, in no zone.
pub(crate) const WALL_TIME: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
pub(crate) const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

/// Literals have microseconds, and DataFusion would cut them to a column's coarser unit before comparing.
pub fn instant_type() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Clock {
    /// What the clocks of this zone show at an instant.
    ToWall(String),
    /// When the clocks of this zone show a time. Of two candidates it is the later.
    FromWall(String),
    /// An interval in microseconds. A month has 30 days, and a year 360 in comparisons, or else 365.25.
    Length {
        is_compared: bool,
    },
    Text,
    /// An instant as text, in this zone.
    TextIn(String),
    /// The value that text stands for.
    Read(Written),
    /// The instant that text stands for, in this zone unless it names one.
    ReadIn(String),
    /// An instant and an interval, whose months and days are those of the zone's calendar.
    Add {
        zone: String,
        subtracts: bool,
    },
    /// The start of an instant's hour or minute, by the offset that the zone then had.
    Truncate {
        zone: String,
        micros: i64,
    },
    /// A year, unless it is before 1. Arrow has a year 0, and so numbers earlier ones differently.
    Year,
    /// Its argument. See [`in_common_era`].
    CommonEra,
    /// The date of an instant in UTC.
    Day,
    /// The reading of a clock that text stands for in this `strftime` format.
    Parse(String),
    /// A difference of times, as days and the rest.
    Split,
    /// An interval multiplied or divided by a float.
    Scale {
        divides: bool,
    },
    /// An interval, or NULL where a second is as long.
    Unless,
    /// The microseconds of an interval beyond its whole minutes.
    WithinMinute,
    /// The instant that a float of seconds since 1970 stands for.
    FromSeconds,
    /// An interval, unless it does not go forwards.
    Step,
}

impl Clock {
    pub fn result_type(&self, first: &DataType) -> DataType {
        match self {
            Self::ToWall(_) | Self::Parse(_) => WALL_TIME,
            Self::FromWall(_) | Self::ReadIn(_) | Self::Add { .. } | Self::Truncate { .. } => instant_type(),
            Self::FromSeconds => instant_type(),
            Self::Year => DataType::Int32,
            Self::Step | Self::Split | Self::Scale { .. } => INTERVAL,
            Self::Unless | Self::CommonEra => first.clone(),
            Self::Length { .. } | Self::WithinMinute => DataType::Int64,
            Self::Text | Self::TextIn(_) => DataType::Utf8,
            Self::Read(written) => written.data_type(),
            Self::Day => DataType::Date32,
        }
    }

    /// The arguments are of one length.
    pub fn apply(&self, args: &[ArrayRef]) -> Result<ArrayRef, QueryError> {
        let values = &args[0];
        let micros: Int64Array = match self {
            Self::ToWall(zone) => {
                let zone = Zone::new(zone)?;
                let walls = micros_of(values)?.try_unary(|micros| wall_micros(micros, &zone));
                walls.map_err(|error| QueryError::Invalid(error.to_string()))?
            }
            Self::FromWall(zone) => {
                let zone = Zone::new(zone)?;
                let wall = |micros| EPOCH.checked_add(SignedDuration::from_micros(micros));
                let instants = micros_of(values)?.try_unary(|micros| Ok(instant_of(wall(micros)?, zone.rules())));
                instants.map_err(|error: jiff::Error| QueryError::Invalid(error.to_string()))?
            }
            Self::Truncate { zone, micros } => {
                let zone = Zone::new(zone)?;
                let truncated = |time: i64| Ok(time - wall_micros(time, &zone)?.rem_euclid(*micros));
                each_time(values, |time| truncated(time.as_microsecond()))?
            }
            Self::Add { zone, subtracts } => {
                let (zone, sign) = (Zone::new(zone)?, if *subtracts { -1 } else { 1 });
                let add = |time, interval| {
                    added(time, interval, sign, &zone).map_err(|error| ArrowError::ComputeError(error.to_string()))
                };
                try_binary(&micros_of(values)?, &intervals(&args[1])?, add)?
            }
            Self::Year => {
                let years = strict_cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().clone();
                if years.iter().flatten().any(|year| year < 1) {
                    return invalid!(Unsupported: "make_date takes no year before 1");
                }
                years
            }
            Self::Length { is_compared } => lengths(values, *is_compared)?,
            Self::Parse(format) => {
                let texts = strict_cast(values, &DataType::Utf8)?;
                let times = texts.as_string::<i32>().iter().map(|text| text.map(|it| parse(format, it)).transpose());
                times.collect::<Result<_, _>>()?
            }
            Self::WithinMinute => intervals(values)?.unary(|interval| interval.nanoseconds / 1000 % 60_000_000),
            Self::FromSeconds => values.as_primitive::<Float64Type>().try_unary(micros_from_seconds)?,
            Self::Step if lengths(values, true)?.iter().flatten().any(|micros| micros <= 0) => {
                return invalid!("the step of date_bin must be longer than zero");
            }
            Self::Step | Self::Split => return Ok(Arc::new(intervals(values)?)),
            Self::Scale { divides } => {
                let scale = |interval, by: f64| {
                    scaled(interval, |part| if *divides { part / by } else { part * by }).ok_or_else(|| {
                        let mistake = if by == 0.0 { Mistake::DivisionByZero } else { Mistake::OutOfRange };
                        ArrowError::ExternalError(mistake.of("an interval is too long, or divided by zero").into())
                    })
                };
                let factors = args[1].as_primitive::<Float64Type>();
                return Ok(Arc::<IntervalMonthDayNanoArray>::new(try_binary(&intervals(values)?, factors, scale)?));
            }
            Self::Unless => return Ok(nullif(values, &eq(&lengths(values, true)?, &lengths(&args[1], true)?)?)?),
            Self::Read(written) => return written.read(values, &Zone::default()),
            Self::ReadIn(zone) => return Written::Instant.read(values, &Zone::new(zone)?),
            Self::Day => {
                let day = |micros: i64| micros.div_euclid(DAY_MICROS) as i32;
                return Ok(Arc::new(values.as_primitive::<TimestampMicrosecondType>().unary::<_, Date32Type>(day)));
            }
            Self::CommonEra => return in_common_era(values).cloned(),
            Self::Text => return Ok(Arc::new(texts(in_common_era(values)?, &Zone::default())?)),
            Self::TextIn(zone) => {
                in_common_era(&Self::ToWall(zone.clone()).apply(args)?)?;
                return Ok(Arc::new(texts(values, &Zone::new(zone)?)?));
            }
        };
        strict_cast(&micros, &self.result_type(values.data_type()))
    }
}

/// Refuses a date or a time outside the years 1 to 9999. PostgreSQL numbers or writes the others in its own way.
fn in_common_era(values: &ArrayRef) -> Result<&ArrayRef, QueryError> {
    const DAYS: std::ops::Range<i64> = -719_162..2_932_897;
    if matches!(values.data_type(), DataType::Date32 | DataType::Timestamp(..)) {
        let micros = micros_of(values)?;
        if [min(&micros), max(&micros)].into_iter().flatten().any(|end| !DAYS.contains(&end.div_euclid(DAY_MICROS))) {
            return invalid!(Unsupported: "a year before 1 or after 9999 cannot be extracted, or written as text");
        }
    }
    Ok(values)
}

/// PostgreSQL rounds the microseconds since the year 2000.
fn micros_from_seconds(seconds: f64) -> Result<i64, QueryError> {
    const YEAR_2000: i64 = 946_684_800;
    let micros = ((seconds - YEAR_2000 as f64) * 1e6).round_ties_even();
    let fitting = (micros.abs() < i64::MAX as f64).then(|| (micros as i64).checked_add(YEAR_2000 * 1_000_000));
    fitting.flatten().map_or_else(|| invalid!(OutOfRange: "{seconds:e} seconds are out of range for a time"), Ok)
}

fn wall_micros(micros: i64, zone: &Zone) -> Result<i64, jiff::Error> {
    // The library's instants end before 9999-12-31, the usual date for "never". No clocks change in that year's last days.
    const TWO_DAYS: i64 = 2 * 86_400_000_000;
    let time = Timestamp::from_microsecond(micros)
        .or_else(|_| Timestamp::from_microsecond(micros.saturating_sub(TWO_DAYS)))?;
    Ok(micros + i64::from(zone.rules().to_offset(time).seconds()) * 1_000_000)
}

/// PostgreSQL adds the months, then the days, and then the rest.
pub(crate) fn added(micros: i64, interval: IntervalMonthDayNano, sign: i64, zone: &Zone) -> Result<i64, jiff::Error> {
    let mut time = Timestamp::from_microsecond(micros)?;
    let [months, days] = [interval.months, interval.days].map(|count| sign * i64::from(count));
    for step in [Span::new().try_months(months)?, Span::new().try_days(days)?] {
        if !step.is_zero() {
            let wall = zone.rules().to_datetime(time).checked_add(step)?;
            time = Timestamp::from_microsecond(instant_of(wall, zone.rules()))?;
        }
    }
    Ok(time.checked_add(SignedDuration::from_micros(sign * (interval.nanoseconds / 1000)))?.as_microsecond())
}

pub fn texts(values: &ArrayRef, zone: &Zone) -> Result<StringArray, QueryError> {
    match values.data_type() {
        DataType::Timestamp(_, own) => {
            let text = |micros| postgres_time(micros, own.as_ref().and(Some(zone)));
            micros_of(values)?.iter().map(|time| time.map(text).transpose()).collect()
        }
        DataType::Date32 => Ok(strict_cast(values, &DataType::Utf8)?.as_string().clone()),
        DataType::Time64(_) => {
            let since_midnight = strict_cast(values, &DataType::Time64(TimeUnit::Microsecond))?;
            each_time(&strict_cast(&since_midnight, &DataType::Int64)?, |time| Ok(time.strftime("%T%.f").to_string()))
        }
        _ => Ok(intervals(values)?.iter().map(|interval| interval.map(postgres_interval)).collect()),
    }
}

/// A month or a day that the format lacks is the first.
fn parse(format: &str, text: &str) -> Result<i64, QueryError> {
    let micros = || {
        let time = strtime::parse(format, text.trim()).ok()?;
        let [hour, minute, second] = [time.hour(), time.minute(), time.second()].map(Option::unwrap_or_default);
        let date = jiff::civil::Date::new(time.year()?, time.month().unwrap_or(1), time.day().unwrap_or(1)).ok()?;
        // A separator would be read as the year's sign, and a leap second as the second before it.
        let is_plain = date.year() > 0 && !text.contains(":60") && !contradicts_itself(format, text.trim(), &time);
        // PostgreSQL reads a longer fraction as a whole number of its units.
        let places = [("%6f", 6), ("%3f", 3)].into_iter().find(|(end, _)| format.ends_with(end));
        let fits = places.is_none_or(|(_, most)| text.trim().rsplit('.').next().is_some_and(|it| it.len() <= most));
        let nanos = time.subsec_nanosecond().unwrap_or_default();
        (is_plain && fits).then(|| date.at(hour, minute, second, nanos).duration_since(EPOCH).as_micros() as i64)
    };
    micros().map_or_else(|| invalid!("'{text:.100}' is not a date with a year in the format that was given"), Ok)
}

/// Whether a field that `text` gives twice has two values. `whole` has the last of each.
fn contradicts_itself(format: &str, text: &str, whole: &BrokenDownTime) -> bool {
    let fields = |time: &BrokenDownTime| {
        let short = [time.month(), time.day(), time.hour(), time.minute(), time.second()];
        short.map(|field| field.map(i16::from)).into_iter().chain([time.year()])
    };
    let starts =
        format.match_indices('%').filter_map(|(end, _)| BrokenDownTime::parse_prefix(&format[..end], text).ok());
    starts
        .flat_map(|(start, _)| fields(&start).zip(fields(whole)))
        .any(|(first, last)| first.is_some() && first != last)
}

/// A time as PostgreSQL writes it, such as `2025-03-31 17:00:00.5+09`. One with no zone is the reading of a clock.
pub fn postgres_time(micros: i64, zone: Option<&Zone>) -> Result<String, QueryError> {
    let written = || {
        let local = zone.map_or(Ok(micros), |zone| wall_micros(micros, zone))?;
        let wall = EPOCH.checked_add(SignedDuration::from_micros(local))?.strftime("%F %T%.f");
        let offset = Offset::from_seconds(((local - micros) / 1_000_000) as i32)?;
        Ok(if zone.is_some() { format!("{wall}{offset}") } else { wall.to_string() })
    };
    written().map_err(|_: jiff::Error| Mistake::Unsupported.of("a year of over four digits cannot be written as text"))
}

/// Since 1970. A date or the reading of a clock counts as if it were in UTC.
fn micros_of(times: &ArrayRef) -> Result<Int64Array, QueryError> {
    Ok(strict_cast(&strict_cast(times, &instant_type())?, &DataType::Int64)?.as_primitive().clone())
}

fn each_time<T, A: FromIterator<Option<T>>>(
    times: &ArrayRef,
    result: impl Fn(Timestamp) -> Result<T, jiff::Error>,
) -> Result<A, QueryError> {
    let one = |micros| Timestamp::from_microsecond(micros).and_then(&result);
    let all: Result<A, _> = micros_of(times)?.iter().map(|time| time.map(one).transpose()).collect();
    all.map_err(|error| QueryError::Invalid(error.to_string()))
}

fn lengths(values: &ArrayRef, is_compared: bool) -> Result<Int64Array, QueryError> {
    intervals(values)?.try_unary(|interval| length(interval, is_compared))
}

fn length(interval: IntervalMonthDayNano, is_compared: bool) -> Result<i64, QueryError> {
    let months = i128::from(interval.months);
    let years = if is_compared { 0 } else { months / 12 };
    let days = months * 30 + i128::from(interval.days);
    let micros = days * i128::from(DAY_MICROS) + years * YEAR_REST_MICROS + i128::from(interval.nanoseconds / 1000);
    i64::try_from(micros).map_err(|_| QueryError::Invalid("an interval is too long".into()))
}

/// A block's time, which is in milliseconds.
pub fn timestamp(time: u64) -> Option<Timestamp> {
    Timestamp::from_millisecond(time.try_into().ok()?).ok()
}
