//! Reads dates and times as ledgers and spreadsheets write them.

use crate::cell::{Parsed, as_text};
use crate::number::is_digits;
use jiff::civil::{Date, Time};
use jiff::tz::TimeZone;
use reconciliation::transactions::When;

const NO_DATE: &str = "is not a date such as 2026-12-31, or 2026-12-31 17:30:05 with or without a zone";
const NO_ORDER: &str = "could have its day or its month first: state which (--date-order dmy or mdy)";

const MONTHS: &str = "january february march april may june july august september october november december";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DateOrder {
    /// 31/12/2026
    Dmy,
    /// 12/31/2026
    Mdy,
}

/// A date whose day and month may not be told apart yet.
pub struct Written<'a> {
    /// Under each [`DateOrder`]. One at least is a date.
    dates: [Option<Date>; 2],
    /// As in `26/12/31`, where even the year's place is in doubt.
    has_short_year: bool,
    lacks_century: bool,
    /// With the milliseconds in its last digit.
    clock: Option<(Time, u64)>,
    zone: &'a str,
}

impl<'a> Written<'a> {
    pub fn parse(text: &'a str) -> Parsed<Self> {
        Self::read(as_text(text)).filter(|it| it.dates != [None; 2]).ok_or(NO_DATE)
    }

    fn read(text: &'a str) -> Option<Self> {
        let (day, rest) = Self::day(text)?;
        let timed = rest.trim_start_matches(['T', 't', ' ', ',']);
        let (clock, zone) = match timed.len() < rest.len() && timed.starts_with(|c: char| c.is_ascii_digit()) {
            true => clock(timed).map(|(clock, zone)| (Some(clock), zone))?,
            false => (None, rest),
        };
        Some(Self { clock, zone: zone.trim(), ..day })
    }

    /// The date that `text` starts with, and what follows it.
    fn day(text: &'a str) -> Option<(Self, &'a str)> {
        let (fields, rest) = match text.split_at_checked(8).filter(|it| is_digits(it.0)) {
            Some((digits, rest)) => ([&digits[..4], &digits[4..6], &digits[6..]], rest),
            None => fields(text)?,
        };
        let (dates, has_short_year) = match fields {
            [year, month, day] if year.len() == 4 && is_digits(year) => ([date(year, month, day); 2], false),
            [day, month, year] | [month, day, year] if !is_digits(month) => ([date(year, month, day); 2], false),
            [first, second, year] => ([date(year, second, first), date(year, first, second)], year.len() == 2),
        };
        let lacks_century = !fields.iter().any(|field| field.len() == 4 && is_digits(field));
        Some((Self { dates, has_short_year, lacks_century, clock: None, zone: "" }, rest))
    }

    /// The only order in which it is a date, if there is just one.
    pub fn shows(&self) -> Option<DateOrder> {
        match self.dates {
            _ if self.has_short_year => None,
            [Some(_), None] => Some(DateOrder::Dmy),
            [None, Some(_)] => Some(DateOrder::Mdy),
            _ => None,
        }
    }

    /// Whether the other order makes it another date.
    pub fn is_ambiguous(&self) -> bool {
        matches!(self.dates, [Some(date), Some(other)] if date != other)
    }

    /// Whether it is `day` in either order.
    pub fn may_be_on(&self, day: Date) -> bool {
        self.dates.contains(&Some(day))
    }

    /// `of_file` is asked only if the order matters.
    pub fn date(&self, of_file: impl FnOnce() -> Option<DateOrder>) -> Parsed<Date> {
        match self.dates {
            [Some(date), Some(same)] if date == same && !self.has_short_year => Ok(date),
            _ => self.dates[of_file().ok_or(NO_ORDER)? as usize].ok_or("has its day and its month in the other order"),
        }
    }

    pub fn time(&self) -> Option<Time> {
        self.clock.map(|(time, _)| time)
    }

    /// Its own, if it has one.
    pub fn zone(&self) -> Parsed<Option<TimeZone>> {
        // Beside an offset, a name adds nothing.
        self.zone.split('[').find(|part| !part.is_empty()).map(api::parse_zone).transpose().or(Err(NO_DATE))
    }

    /// Whether its year has two digits that a spreadsheet takes for the last century, and SQL for this one.
    pub fn is_century_in_doubt(&self, date: Date) -> bool {
        self.lacks_century && date.year() >= 2030
    }

    /// The moments that it may stand for on `date`. `zone` holds unless it has its own.
    pub fn when(&self, date: Date, zone: &TimeZone) -> Parsed<When> {
        let zone = self.zone()?.unwrap_or_else(|| zone.clone());
        // Spreadsheets and databases save a date with the time of midnight.
        let ends = || match self.clock.filter(|&(time, _)| time != Time::MIN) {
            // A change of the clocks repeats an hour, and either may be meant.
            Some((time, grain)) => {
                let local = zone.to_ambiguous_timestamp(date.to_datetime(time));
                Ok::<_, jiff::Error>((local.earlier()?, local.later()?, grain))
            }
            None => {
                let start = |date: Date| zone.to_ambiguous_timestamp(date.into()).compatible();
                Ok((start(date)?, start(date.tomorrow()?)?, 0))
            }
        };
        let (first, last, grain) = ends().or(Err(NO_DATE))?;
        let millis = |time: jiff::Timestamp| u64::try_from(time.as_millisecond()).or(Err("is before 1970"));
        let (first, end) = (millis(first)?, millis(last)? + grain);
        (first < end).then(|| When { first, last: end - 1 }).ok_or("is a day that its zone left out")
    }
}

/// Whether `text` is `day` with no time or zone, in any way that a spreadsheet may have saved it.
pub fn may_be_day(text: &str, day: Date) -> bool {
    const DAY_ZERO: Date = Date::constant(1899, 12, 30);
    let is_day = |it: Written| it.clock.is_none_or(|it| it.0 == Time::MIN) && it.zone.is_empty() && it.may_be_on(day);
    Written::parse(text).is_ok_and(is_day) || text.parse() == Ok(day.duration_since(DAY_ZERO).as_hours() / 24)
}

/// The first three runs of digits or of letters, and what follows them.
fn fields(text: &str) -> Option<([&str; 3], &str)> {
    let (mut fields, mut rest) = ([""; 3], text);
    for (nth, field) in fields.iter_mut().enumerate() {
        rest = if nth == 0 { rest } else { rest.trim_start_matches(['-', '/', '.', ',', ' ']) };
        let is_number = rest.chars().next()?.is_ascii_digit();
        let ends = |c: char| !c.is_ascii_alphanumeric() || c.is_ascii_digit() != is_number;
        (*field, rest) = rest.split_at(rest.find(ends).unwrap_or(rest.len()));
    }
    Some((fields, rest))
}

pub fn month_named(word: &str) -> Option<i8> {
    Some(MONTHS.split(' ').zip(1..).find(|it| word.len() >= 3 && it.0.starts_with(&word.to_lowercase()))?.1)
}

fn date(year: &str, month: &str, day: &str) -> Option<Date> {
    let century = [(4, 0), (2, if year < "70" { 2000 } else { 1900 })].into_iter().find(|it| it.0 == year.len())?.1;
    Date::new(
        century + year.parse::<i16>().ok()?,
        month.parse().ok().or_else(|| month_named(month))?,
        day.parse().ok()?,
    )
    .ok()
}

/// The time that `text` starts with, and what follows it.
fn clock(text: &str) -> Option<((Time, u64), &str)> {
    let (digits, rest) =
        text.split_at(text.find(|c: char| !c.is_ascii_digit() && !":.".contains(c)).unwrap_or(text.len()));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let mut parts = whole.splitn(3, ':').map(|part| part.parse::<i8>().ok());
    let (mut hour, minute, second) = (parts.next()??, parts.next()??, parts.next());
    let kept = &fraction[..fraction.len().min(3)];
    let (grain, second) = match second {
        Some(second) if fraction.is_empty() || is_digits(fraction) => (1000 / 10u64.pow(kept.len() as u32), second?),
        None if fraction.is_empty() => (60_000, 0),
        _ => return None,
    };
    let (word, after) = rest.trim_start().split_once(' ').unwrap_or((rest.trim_start(), ""));
    let half = ["am", "pm"].iter().position(|half| word.eq_ignore_ascii_case(half));
    if let Some(half) = half {
        hour = Some(hour).filter(|hour| (1..=12).contains(hour))? % 12 + 12 * half as i8;
    }
    let nanos = format!("{fraction:0<9.9}").parse().ok()?;
    Some(((Time::new(hour, minute, second, nanos).ok()?, grain), if half.is_some() { after } else { rest }))
}
