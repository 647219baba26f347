//! Tells books that keep each day's net amount from books in which errors cancel within a day.
//!
//! A row of 950 for a receipt of 1,000 and a payment of 50 could be either. So the user must say which, or the books show it.

use super::Entry;
use foldhash::{HashMap, HashSet};
use num_bigint::{BigInt, BigUint, Sign};
use serde::{Deserialize, Serialize};

/// The most over which one row may set receipts against payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Netting {
    Transaction,
    Day,
}

/// Whether a fund's books have at most one row for each asset and date.
pub(super) fn has_daily_rows(entries: &[Entry]) -> bool {
    entries.chunk_by(|a, b| a.asset == b.asset).all(|rows| {
        let mut dates = HashSet::default();
        rows.iter().all(|row| dates.insert(row.date))
    })
}

/// One net amount may be a slip.
const LEAST_TELLING_ROWS: u64 = 2;

/// The rows of one fund and asset that were matched as a day's net amount.
#[derive(Clone, Copy, Default)]
pub(super) struct NetRows {
    first_line: Option<u32>,
    /// The first that would be the same if the books omitted some of its day's transactions, and netted none.
    first_silent: Option<u32>,
    /// How many would not.
    telling: u64,
}

impl NetRows {
    pub fn add(&mut self, line: u32, is_telling: bool) {
        let earlier = |first: Option<u32>| Some(first.map_or(line, |first| first.min(line)));
        self.first_line = earlier(self.first_line);
        match is_telling {
            true => self.telling += 1,
            false => self.first_silent = earlier(self.first_silent),
        }
    }
}

/// The line of a fund's first net row that its own books do not vouch for. Another fund's may be kept in another way.
pub(super) fn first_in_doubt(assets: &[NetRows], has_daily_rows: bool) -> Option<u32> {
    if !has_daily_rows || assets.iter().map(|rows| rows.telling).sum::<u64>() < LEAST_TELLING_ROWS {
        return assets.iter().filter_map(|rows| rows.first_line).min();
    }
    assets.iter().filter(|rows| rows.telling == 0).filter_map(|rows| rows.first_silent).min()
}

/// Whether both a receipt and a payment remain of `amounts`, once each has cancelled an equal one of the other sign.
pub(super) fn offset_without_round_trips(amounts: impl Iterator<Item = BigInt>) -> bool {
    let mut surplus = HashMap::<BigUint, i64>::default();
    for (sign, size) in amounts.map(BigInt::into_parts) {
        *surplus.entry(size).or_default() += i64::from(sign == Sign::Plus) - i64::from(sign == Sign::Minus);
    }
    surplus.values().any(|&count| count > 0) && surplus.values().any(|&count| count < 0)
}
