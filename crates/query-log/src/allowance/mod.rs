//! How much one user may add to the log, so that nobody fills the stores' shares quickly.
//!
//! Each node allows each user a fraction of its *part* of the log's room. Texts count as they are stored: compressed.
//!
//! - Every byte counts against a quarter of that part in 20 minutes. So filling the room takes an hour at the least.
//! - What a text has beyond [`SHORT_BYTES`] also counts against a thirtieth in a day.
//!
//! The first is as tight as a busy program allows: at 8,000 questions a second, it fills the share of three disks of 50 GB in hours.

mod saving;

use crate::room::SHARE_DIVISOR;
use ledger::State;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// An ordinary question's text is stored in no more.
pub(crate) const SHORT_BYTES: usize = 256;

/// The most that an entry takes beside its texts, when its time, nonce and block's hash have been compressed.
pub(crate) const ENTRY_BYTES: usize = 64;

const BURST_DIVISOR: u64 = 4;
const BURST_PERIOD: Duration = Duration::from_mins(20);

/// The time in which one user could fill the log's room with long texts.
const FILLING_DAYS: u64 = 30;
const DAY: Duration = Duration::from_hours(24);

/// Of either allowance, on the smallest disks too.
const LEAST_BYTES: u64 = 256 << 10;

/// The bytes that `text` counts for.
pub(crate) fn cost(text: &str) -> usize {
    if text.len() <= SHORT_BYTES {
        return text.len();
    }
    zstd::bulk::compress(text.as_bytes(), 1).map_or(text.len(), |it| it.len())
}

/// What is kept of a text that is past its user's allowance.
pub(crate) fn cut(text: &mut String) {
    let length = text.len();
    if length > SHORT_BYTES {
        text.truncate(text.floor_char_boundary(SHORT_BYTES));
        text.push_str(&format!("… (cut from {length} bytes)"));
    }
}

/// What one user may add through one node.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// In all, at once or in [`BURST_PERIOD`].
    burst: u64,
    /// Of long texts, in a day.
    daily: u64,
}

impl Limits {
    fn new(capacity: u64, query_nodes: usize) -> Self {
        // Each entry is on two stores.
        let part = capacity / SHARE_DIVISOR / 2 / query_nodes.max(1) as u64;
        Self { burst: (part / BURST_DIVISOR).max(LEAST_BYTES), daily: (part / FILLING_DAYS).max(LEAST_BYTES) }
    }
}

/// What some bytes are for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Charge {
    /// A new entry, with the short part of its text.
    Entry,
    /// What a text has beyond that.
    Long,
    /// What is written in any case, such as a short error. It is never refused, and delays later requests.
    Debt,
}

/// With the allowance in bytes, and the time until the request would pass.
#[derive(Debug, PartialEq)]
pub(crate) enum Refusal {
    Burst(u64, Duration),
    Daily(u64, Duration),
    Size(u64),
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const WHOSE: &str = "that one user may add to the query log on this node";
        const SHORTEN: &str = "send a shorter one, put long lists in a table of your own";
        match self {
            Self::Burst(bytes, wait) => write!(
                f,
                "your requests have used up the {} KiB in {} minutes {WHOSE}: wait for {} s, and ask less often",
                bytes >> 10,
                BURST_PERIOD.as_secs() / 60,
                wait.as_secs() + 1
            ),
            Self::Daily(bytes, wait) => write!(
                f,
                "your long requests have used up the {} KiB a day {WHOSE}: {SHORTEN}, or wait for {} s",
                bytes >> 10,
                wait.as_secs() + 1
            ),
            Self::Size(bytes) => write!(
                f,
                "this request is too long for the {} KiB at once {WHOSE}: {SHORTEN}, or give the stores larger disks",
                bytes >> 10
            ),
        }
    }
}

/// What a user has added, less what the time until `at` has allowed.
#[derive(Clone, Copy)]
struct Usage {
    all: f64,
    long: f64,
    at: Instant,
    /// How much of either allowance has been taken since the last save, as a fraction.
    unsaved: f64,
}

impl Usage {
    fn at(self, now: Instant, limits: Limits) -> Self {
        let passed = now.saturating_duration_since(self.at);
        let left = |used: f64, limit: u64, period| (used - limit as f64 * passed.div_duration_f64(period)).max(0.0);
        let (all, long) = (left(self.all, limits.burst, BURST_PERIOD), left(self.long, limits.daily, DAY));
        Self { all, long, at: self.at.max(now), ..self }
    }
}

#[derive(Default)]
pub(crate) struct Allowances {
    users: Mutex<HashMap<String, Usage>>,
    /// The most that the stores have reported. A disk that others fill reports less, and questions must go on beside it.
    capacity: AtomicU64,
    /// Told when a save should not wait for its usual time.
    is_save_due: Notify,
}

impl Allowances {
    /// `None` until a store has said how much room it has.
    pub fn limits(&self, view: &State) -> Option<Limits> {
        let stores = view.nodes.iter().filter(|node| node.info.roles.store);
        let capacity = stores.filter_map(|node| node.capacity_bytes).reduce(u64::saturating_add)?;
        let capacity = self.capacity.fetch_max(capacity, Relaxed).max(capacity);
        Some(Limits::new(capacity, view.nodes.iter().filter(|node| node.info.roles.query).count()))
    }

    /// Counts `bytes`, unless they are refused.
    ///
    /// A long text passes while any of the day's bytes are left, and is paid for afterwards.
    pub fn take(&self, user: &str, charge: Charge, bytes: usize, limits: Limits, now: Instant) -> Result<(), Refusal> {
        let (bytes, mut users) = (bytes as f64, self.users.lock());
        if !users.contains_key(user) {
            users.retain(|_, usage| matches!(usage.at(now, limits), left if left.all + left.long > 0.0));
            users.insert(user.into(), Usage { all: 0.0, long: 0.0, at: now, unsaved: 0.0 });
        }
        let usage = users.get_mut(user).expect("it was added above");
        *usage = usage.at(now, limits);
        let (burst, daily) = (limits.burst as f64, limits.daily as f64);
        if charge == Charge::Long && bytes + (ENTRY_BYTES + SHORT_BYTES) as f64 > burst {
            return Err(Refusal::Size(limits.burst));
        }
        if charge == Charge::Long && usage.long > daily {
            return Err(Refusal::Daily(limits.daily, DAY.mul_f64(usage.long / daily - 1.0)));
        }
        if charge != Charge::Debt && usage.all + bytes > burst {
            return Err(Refusal::Burst(limits.burst, BURST_PERIOD.mul_f64((usage.all + bytes) / burst - 1.0)));
        }
        usage.all += bytes;
        usage.long += if charge == Charge::Long { bytes } else { 0.0 };
        usage.unsaved += bytes / if charge == Charge::Long { daily.min(burst) } else { burst };
        if usage.unsaved >= saving::MOST_UNSAVED || (charge == Charge::Long && usage.long > daily) {
            self.is_save_due.notify_one();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_adds_a_days_bytes_at_once_and_then_no_more_than_those_a_day() {
        let (allowances, start, limits) = (Allowances::default(), Instant::now(), Limits { burst: 9000, daily: 1000 });
        let take = |user, bytes, days| allowances.take(user, Charge::Long, bytes, limits, start + DAY.mul_f64(days));
        let wait = |time| Err(Refusal::Daily(1000, time));
        assert_eq!([take("ana", 900, 0.0), take("ana", 600, 0.0)], [Ok(()), Ok(())]);
        assert_eq!([take("ana", 1, 0.0), take("ana", 1, 0.25)], [wait(DAY / 2), wait(DAY / 4)]);
        assert_eq!([take("ben", 1, 0.25), take("ana", 1, 0.5)], [Ok(()), Ok(())]);
        // Idle days are not saved up.
        assert_eq!([take("ana", 2000, 90.0), take("ana", 1, 90.0)], [Ok(()), wait(DAY)]);
    }

    /// Offers so many bytes each second to one of three nodes with such disks. Gives the bytes that it took.
    fn taken(disk_bytes: u64, bytes: usize, seconds: u64) -> u64 {
        let (allowances, start, limits) = (Allowances::default(), Instant::now(), Limits::new(3 * disk_bytes, 3));
        let take = |second| allowances.take("ana", Charge::Entry, bytes, limits, start + Duration::from_secs(second));
        ((0..seconds).filter(|&second| take(second).is_ok()).count() * bytes) as u64
    }

    #[test]
    fn filling_the_room_takes_an_hour() {
        for disk_bytes in [64 << 20, 50 << 30, 1 << 40] {
            let part = disk_bytes / SHARE_DIVISOR / 2;
            assert!((part * 9 / 10..=part).contains(&taken(disk_bytes, part as usize / 100, 3600)));
        }
    }

    #[test]
    fn one_user_may_ask_8000_questions_a_second_all_day_on_three_disks_of_50_gb() {
        let question = format!("/v1/statement?wallet=0x{:040}&after=149000000&at=150000000&limit=1000", 0);
        let bytes = (ENTRY_BYTES + cost(&question)) * 8000 / 3;
        assert_eq!(taken(50_000_000_000, bytes, DAY.as_secs()), bytes as u64 * DAY.as_secs());
    }
}
