//! How much text one user may add to the log, so that nobody fills the stores' shares quickly.
//!
//! Each node allows each user its part of a thirtieth of the log's room in a day. Texts count as they are stored: compressed.

use crate::room::SHARE_DIVISOR;
use ledger::State;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::time::{Duration, Instant};

/// So much of each text is not counted, so an ordinary question is never refused.
const FREE_BYTES: usize = 256;

/// The time in which one user could fill the log's room.
const FILLING_DAYS: u64 = 30;
const DAY: Duration = Duration::from_hours(24);

/// Of small or full disks, too.
const LEAST_DAILY_BYTES: u64 = 256 << 10;

/// What each user has added, less what the time since has allowed.
#[derive(Default)]
pub(crate) struct Allowances(Mutex<HashMap<String, (f64, Instant)>>);

/// The bytes that `text` counts for.
pub(crate) fn cost(text: &str) -> usize {
    if text.len() <= FREE_BYTES {
        return 0;
    }
    let stored = zstd::bulk::compress(text.as_bytes(), 1).map_or(text.len(), |it| it.len());
    stored.saturating_sub(FREE_BYTES)
}

/// What is kept of a text that is past its user's allowance.
pub(crate) fn cut(text: &mut String) {
    let length = text.len();
    text.truncate(text.floor_char_boundary(FREE_BYTES));
    text.push_str(&format!("… (cut from {length} bytes)"));
}

/// What one user may add through one node in a day. `None` until a store has said how much room it has.
pub(crate) fn daily_bytes(view: &State) -> Option<u64> {
    let room = view.nodes.iter().filter_map(|node| node.capacity_bytes).reduce(u64::saturating_add)?;
    let nodes = view.nodes.iter().filter(|node| node.info.roles.query).count().max(1) as u64;
    // Each entry is on two stores.
    Some((room / SHARE_DIVISOR / 2 / FILLING_DAYS / nodes).max(LEAST_DAILY_BYTES))
}

impl Allowances {
    /// Counts `bytes`, unless `user` has used up a day's already. It then gives the time until that ends.
    ///
    /// So a text of any length passes once, and is paid for afterwards.
    pub fn take(&self, user: &str, bytes: usize, daily: u64, now: Instant) -> Result<(), Duration> {
        let (daily, mut users) = (daily as f64, self.0.lock());
        let left = |&(used, at): &(f64, Instant)| (used - daily * (now - at).div_duration_f64(DAY)).max(0.0);
        if !users.contains_key(user) {
            users.retain(|_, usage| left(usage) > 0.0);
        }
        let used = users.get(user).map_or(0.0, left);
        if used > daily {
            return Err(DAY.mul_f64(used / daily - 1.0));
        }
        users.insert(user.into(), (used + bytes as f64, now));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_adds_a_days_bytes_at_once_and_then_no_more_than_those_a_day() {
        let (allowances, start) = (Allowances::default(), Instant::now());
        let take = |user, bytes, days: f64| allowances.take(user, bytes, 1000, start + DAY.mul_f64(days));
        assert_eq!([take("ana", 900, 0.0), take("ana", 600, 0.0)], [Ok(()); 2]);
        assert_eq!([take("ana", 1, 0.0), take("ana", 1, 0.25)], [Err(DAY / 2), Err(DAY / 4)]);
        assert_eq!([take("ben", 1, 0.25), take("ana", 1, 0.5)], [Ok(()); 2]);
        // Idle days are not saved up.
        assert_eq!([take("ana", 2000, 90.0), take("ana", 1, 90.0)], [Ok(()), Err(DAY)]);
    }
}
