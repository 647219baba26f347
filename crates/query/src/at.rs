//! A block, or a moment that names one.

use crate::QueryError;
use api::parse_zone;
use corvid::Height;
use jiff::{Timestamp, civil};
use serde::Deserialize;
use sql::error::invalid;
use std::{fmt, str::FromStr};

/// Where an answer is to end. JSON gives it as a number or a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "serde_json::Value")]
pub enum At {
    Block(Height),
    /// The last block at or before this moment.
    Time(Timestamp),
}

impl At {
    pub fn block(self) -> Option<Height> {
        if let Self::Block(block) = self { Some(block) } else { None }
    }

    pub fn time(self) -> Option<Timestamp> {
        if let Self::Time(time) = self { Some(time) } else { None }
    }

    /// A period that starts after such a moment has all history.
    pub fn is_before_chain(self, view: &ledger::State) -> bool {
        let genesis = view.log.segment_at(0).map(|segment| i128::from(segment.summary.first_time));
        matches!(self, Self::Time(time) if Some(time.as_millisecond().into()) < genesis)
    }
}

/// The length of `2024-03-31`.
const DATE_CHARS: usize = 10;

impl FromStr for At {
    type Err = QueryError;

    /// Takes a block number, a time with its zone, or a date with its zone, which stands for the end of that day.
    fn from_str(text: &str) -> Result<Self, QueryError> {
        let text = text.trim();
        if let Ok(block) = text.parse() {
            return Ok(Self::Block(block));
        }
        match parse_moment(text) {
            Ok(time) => Ok(Self::Time(time)),
            Err(cause) => invalid!(
                "'{text}' is not a block, nor a date or time with its zone such as 2026-03-31Z, \
                 '2026-03-31 Europe/London' or 2026-03-31T17:00+01:00 ({cause})"
            ),
        }
    }
}

fn parse_moment(text: &str) -> Result<Timestamp, Box<dyn std::error::Error>> {
    if let Ok(zoned) = text.parse::<jiff::ZonedDateTime>()
        && text.split('[').next().is_some_and(|time| time.parse::<Timestamp>().is_ok())
    {
        return Ok(zoned.timestamp());
    }
    let is_shaped = |(date, _): &(&str, _)| date.split('-').map(str::len).eq([4, 2, 2]);
    let (date, rest) = text.split_at_checked(DATE_CHARS).filter(is_shaped).ok_or("a date is written YYYY-MM-DD")?;
    let date: civil::Date = date.parse()?;
    let clock = rest.strip_prefix(['T', 't', ' ']).filter(|clock| clock.starts_with(|c: char| c.is_ascii_digit()));
    let Some(clock) = clock else {
        let next_day = date.tomorrow()?.to_zoned_datetime(parse_zone(rest)?)?;
        return Ok(next_day.timestamp().checked_sub(jiff::SignedDuration::from_millis(1))?);
    };
    let (clock, zone) =
        clock.split_at(clock.find(|c: char| !c.is_ascii_digit() && !":.".contains(c)).unwrap_or(clock.len()));
    // A local time that a change of the clocks skips or repeats is refused, not guessed.
    Ok(parse_zone(zone)?.to_ambiguous_timestamp(date.to_datetime(clock.parse()?)).unambiguous()?)
}

impl TryFrom<serde_json::Value> for At {
    type Error = QueryError;

    fn try_from(value: serde_json::Value) -> Result<Self, QueryError> {
        value.as_str().map_or_else(|| value.to_string().parse(), str::parse)
    }
}

impl fmt::Display for At {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Block(block) => block.fmt(f),
            Self::Time(time) => time.fmt(f),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_blocks_dates_and_times() {
        for (text, meant) in [
            (" 127", "127"),
            ("2026-03-31Z", "2026-03-31T23:59:59.999Z"),
            ("2026-03-31 UTC", "2026-03-31T23:59:59.999Z"),
            ("2026-03-31-05:00", "2026-04-01T04:59:59.999Z"),
            ("2026-03-31 Europe/London", "2026-03-31T22:59:59.999Z"),
            ("2026-03-31[Asia/Tokyo]", "2026-03-31T14:59:59.999Z"),
            ("2026-03-31T17:00+01:00", "2026-03-31T16:00:00Z"),
            ("2026-03-31 17:00:01.5 America/New_York", "2026-03-31T21:00:01.5Z"),
            ("2026-10-25T01:30+00:00[Europe/London]", "2026-10-25T01:30:00Z"),
        ] {
            assert_eq!(text.parse::<At>().unwrap().to_string(), meant, "{text}");
        }
    }

    #[test]
    fn refuses_what_is_ambiguous() {
        for text in
            ["", "-1", "1.5", "2026-03-31", "2026-03-31T10:00", "2026-10-25T01:30[Europe/London]", "2026-02-30Z"]
        {
            assert_eq!(text.parse::<At>().unwrap_err().code(), "invalid", "{text}");
        }
    }
}
