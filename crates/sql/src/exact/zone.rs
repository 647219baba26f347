//! Time zones: that of a session, and those that a statement names.

use super::written::EPOCH;
use crate::{QueryError, error::invalid};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{Timestamp, civil::DateTime};

/// The most hours that `SET TIME ZONE 9` may be east or west of Greenwich.
const MAX_HOURS: f64 = 16.0;

/// A fragment carries its name, from which the node that runs it finds it again.
#[derive(Clone, Debug)]
pub struct Zone {
    name: String,
    rules: TimeZone,
}

impl Default for Zone {
    fn default() -> Self {
        Self { name: "UTC".into(), rules: TimeZone::UTC }
    }
}

impl Zone {
    /// Reads PostgreSQL's `TimeZone` setting: a name in the tz database, hours east of Greenwich, or a POSIX zone such as
    /// JDBC's `GMT-09:00`. `+09:00` is refused, since PostgreSQL takes it for west of Greenwich and few users do.
    pub fn new(text: &str) -> Result<Self, QueryError> {
        let hours = if text == "+00:00" { Some(0.0) } else { text.parse::<f64>().ok() };
        let name = hours.filter(|hours| hours.abs() <= MAX_HOURS).and_then(posix_name).unwrap_or_else(|| text.into());
        match TimeZone::get(&name).or_else(|_| TimeZone::posix(&name)) {
            Ok(rules) if !rules.is_unknown() => Ok(Self { name: rules.iana_name().map_or(name, String::from), rules }),
            _ => unknown(text),
        }
    }

    /// A zone within a statement. PostgreSQL reads `CET` there as having no summer time, which few users expect.
    pub(crate) fn written(name: &str) -> Result<Self, QueryError> {
        let is_plain = name.contains('/') || ["utc", "gmt"].contains(&&*name.to_lowercase());
        if is_plain { Self::new(name) } else { unknown(name) }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn rules(&self) -> &TimeZone {
        &self.rules
    }

    pub fn is_utc(&self) -> bool {
        self.rules.following(Timestamp::MIN).next().is_none() && self.rules.to_offset(Timestamp::MIN).is_zero()
    }
}

/// When a zone's clocks show this time, in microseconds since 1970. Of two candidates it is the later.
pub(super) fn instant_of(wall: DateTime, rules: &TimeZone) -> i64 {
    let (AmbiguousOffset::Unambiguous { offset }
    | AmbiguousOffset::Gap { before: offset, .. }
    | AmbiguousOffset::Fold { after: offset, .. }) = rules.to_ambiguous_timestamp(wall).offset();
    (wall.duration_since(EPOCH) - offset.duration_since(Offset::UTC)).as_micros() as i64
}

/// POSIX counts hours to the west.
fn posix_name(hours: f64) -> Option<String> {
    let east = Offset::from_seconds((hours * 3600.0) as i32).ok().filter(|east| east.seconds() % 60 == 0)?;
    Some(if east.is_zero() {
        "UTC".into()
    } else {
        format!("<{}>{}", east.to_string().replace(':', ""), east.negate())
    })
}

fn unknown(name: &str) -> Result<Zone, QueryError> {
    invalid!("'{name:.100}' is not UTC or the name of a time zone, such as Europe/London")
}
