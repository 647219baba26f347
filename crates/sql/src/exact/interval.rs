//! Intervals as PostgreSQL reads, writes and multiplies them. Arrow drops fractions, and reads no `01:30:00`.

use super::time::{DAY_MICROS, INTERVAL};
use super::{convert::strict_cast, number, numbers};
use crate::{QueryError, error::invalid};
use bigdecimal::{BigDecimal, ToPrimitive, num_bigint::BigInt};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, IntervalMonthDayNanoArray};
use datafusion::arrow::datatypes::{DataType, DurationMicrosecondType, IntervalMonthDayNano as Interval, TimeUnit};

const SECOND: i64 = 1_000_000_000;

const fn of_time(nanoseconds: i64) -> Interval {
    Interval::new(0, 0, nanoseconds)
}

const UNITS: [(&str, Interval); 12] = [
    ("us usec usecs usecond useconds microsecond microseconds", of_time(1000)),
    ("ms msec msecs msecond mseconds millisecond milliseconds", of_time(1_000_000)),
    ("s sec secs second seconds", of_time(SECOND)),
    ("m min mins minute minutes", of_time(60 * SECOND)),
    ("h hr hrs hour hours", of_time(3600 * SECOND)),
    ("d day days", Interval::new(0, 1, 0)),
    ("w week weeks", Interval::new(0, 7, 0)),
    ("mon mons month months", Interval::new(1, 0, 0)),
    ("y yr yrs year years", Interval::new(12, 0, 0)),
    ("dec decs decade decades", Interval::new(120, 0, 0)),
    ("c cent century centuries", Interval::new(1200, 0, 0)),
    ("mil mils millennium millennia", Interval::new(12_000, 0, 0)),
];

/// A column of either type of interval. A difference of times has its whole days apart, where Arrow's cast leaves hours.
pub fn intervals(column: &dyn Array) -> Result<IntervalMonthDayNanoArray, QueryError> {
    if !matches!(column.data_type(), DataType::Duration(_)) {
        return Ok(strict_cast(column, &INTERVAL)?.as_primitive().clone());
    }
    let split = |micros: i64| Interval::new(0, (micros / DAY_MICROS) as i32, micros % DAY_MICROS * 1000);
    let micros = strict_cast(column, &DataType::Duration(TimeUnit::Microsecond))?;
    Ok(micros.as_primitive::<DurationMicrosecondType>().unary(split))
}

/// The room that each part of an interval has within one number. No sum of 2^63 of them overflows it.
const PART_BITS: u32 = i128::BITS;

/// Numbers that add up as these intervals do, each part by itself. DataFusion's sums of intervals wrap.
pub(super) fn as_terms(values: &ArrayRef) -> Result<ArrayRef, QueryError> {
    let intervals = intervals(values)?;
    numbers(values.len(), |row, out| {
        let Interval { months, days, nanoseconds } = intervals.value(row);
        // A negative part borrows from the next.
        let days = i128::from(days) - i128::from(nanoseconds < 0);
        let months = i128::from(months) - i128::from(days < 0);
        if intervals.is_valid(row) {
            let parts = [months, days, nanoseconds.into()].map(i128::to_be_bytes);
            number::write_whole(months < 0, parts.as_flattened(), out);
        }
        Ok(())
    })
}

/// The interval that a sum of [`as_terms`] stands for, or its quotient.
pub(super) fn of_total(total: &BigDecimal, divisor: Option<i64>) -> Result<Interval, QueryError> {
    let mut rest = total.with_scale(0).into_bigint_and_exponent().0;
    let mut next_part = || {
        let higher: BigInt = (&rest + (BigInt::from(1) << (PART_BITS - 1))) >> PART_BITS;
        (std::mem::replace(&mut rest, higher.clone()) - (higher << PART_BITS)).to_i128()
    };
    let mut interval = || {
        let (nanoseconds, days, months) = (next_part()?, next_part()?, next_part()?);
        match divisor {
            Some(divisor) => of_parts([months, days, nanoseconds / 1000].map(|part| part as f64 / divisor as f64)),
            None => Some(Interval::new(months.try_into().ok()?, days.try_into().ok()?, nanoseconds.try_into().ok()?)),
        }
    };
    interval().map_or_else(|| invalid!("an interval is too long: add up extract(epoch from ...)"), Ok)
}

/// An interval as PostgreSQL writes it, such as `1 mon 2 days 03:00:00`.
pub fn postgres_interval(Interval { months, days, nanoseconds }: Interval) -> String {
    let (micros, mut parts, mut follows_minus) = (nanoseconds / 1000, Vec::new(), false);
    let mut plus =
        |is_negative| if std::mem::replace(&mut follows_minus, is_negative) && !is_negative { "+" } else { "" };
    for (count, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
        if count != 0 {
            parts.push(format!("{}{count} {unit}{}", plus(count < 0), if count == 1 { "" } else { "s" }));
        }
    }
    if micros != 0 || parts.is_empty() {
        let (sign, seconds) = (if micros < 0 { "-" } else { plus(false) }, micros.abs() / 1_000_000);
        let fraction = format!(".{:06}", micros.abs() % 1_000_000);
        let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
        parts.push(format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60));
    }
    parts.join(" ")
}

/// Applies a multiplication or a division to each part.
pub(crate) fn scaled(interval: Interval, scale: impl Fn(f64) -> f64) -> Option<Interval> {
    of_parts([interval.months.into(), interval.days.into(), (interval.nanoseconds / 1000) as f64].map(scale))
}

/// What is left of a month goes to the days, and of a day to the time.
fn of_parts([months, days, micros]: [f64; 3]) -> Option<Interval> {
    let to_six_places = |value: f64| (value * 1e6).round_ties_even() / 1e6;
    let whole = |value: f64| (value.abs() < 9e18).then_some(value as i64);
    let more_days = to_six_places(months.fract() * 30.0);
    let seconds = to_six_places((days.fract() + more_days.fract()) * 86_400.0);
    let days = days.trunc() + more_days.trunc() + (seconds / 86_400.0).trunc();
    let micros = (micros + seconds % 86_400.0 * 1e6).round_ties_even();
    let (months, days) = (whole(months)?.try_into().ok()?, whole(days)?.try_into().ok()?);
    Some(Interval::new(months, days, whole(micros)?.checked_mul(1000)?))
}

pub(crate) fn read(text: &str) -> Result<Interval, QueryError> {
    let lower = text.trim().to_lowercase();
    let interval = match lower.strip_suffix(" ago") {
        Some(parts) => sum_of(parts).and_then(Interval::checked_neg),
        None => sum_of(&lower),
    };
    interval.map_or_else(|| invalid!("'{text:.100}' is not an interval such as 1 month 2 days 03:00:00"), Ok)
}

/// The same interval, in words that DataFusion's planner cannot misread.
pub(crate) fn respelt(text: &str) -> Result<String, QueryError> {
    let Interval { months, days, nanoseconds } = read(text)?;
    Ok(format!("{months} months {days} days {} microseconds", nanoseconds / 1000))
}

/// A last number with no unit is of seconds, and a sign may stand apart, as in `1 month - 1 day`.
fn sum_of(mut rest: &str) -> Option<Interval> {
    let mut take = |is_wanted: fn(char) -> bool| {
        let (taken, after) = rest.split_at(rest.find(|c| !is_wanted(c)).unwrap_or(rest.len()));
        rest = after.trim_start();
        (taken, rest.is_empty())
    };
    let mut total = Interval::ZERO;
    loop {
        let ((sign, _), (number, _)) = (take(|c| "+-".contains(c)), take(|c| c.is_ascii_digit() || ".:".contains(c)));
        let (unit, is_last) = take(char::is_alphabetic);
        let part = match (number.split_once(':'), unit) {
            (None, "") if is_last => amount(number, "s")?,
            (None, unit) => amount(number, unit)?,
            (Some((hours, rest)), "") => clock(hours, rest)?,
            _ => return None,
        };
        total = match sign {
            "" | "+" => total.checked_add(part)?,
            "-" => total.checked_sub(part)?,
            _ => return None,
        };
        if is_last {
            return Some(total);
        }
    }
}

fn clock(hours: &str, rest: &str) -> Option<Interval> {
    let (minutes, seconds) = rest.split_once(':').unwrap_or((rest, "0"));
    let is_plain = hours.parse::<u32>().is_ok() && minutes.parse::<u8>().ok()? < 60;
    amount(hours, "h").filter(|_| is_plain)?.checked_add(amount(minutes, "m")?)?.checked_add(amount(seconds, "s")?)
}

fn amount(number: &str, unit: &str) -> Option<Interval> {
    let (_, unit) = UNITS.into_iter().find(|(names, _)| names.split(' ').any(|name| name == unit))?;
    let whole = number.parse::<f64>().ok()?.trunc();
    let fraction: f64 = number.find('.').and_then(|point| number[point..].parse().ok()).unwrap_or(0.0);
    // A part of a year is a whole number of months.
    let of_fraction = |part: f64| if unit.months > 1 { (part * fraction).round_ties_even() } else { part * fraction };
    scaled(unit, |part| part * whole)?.checked_add(scaled(unit, of_fraction)?)
}
