//! How far one row may set receipts against payments.
//!
//! A row of 950 may be the net amount of a receipt of 1,000 and a payment of 50, or a slip beside an omission. Only the
//! user can say which.

use super::Entry;
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

/// The most over which one row may set receipts against payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Netting {
    Transaction,
    Day,
}

/// Whether a fund's books have at most one row for each asset and date. The replay of a certificate of 0.6.0 needs it, since
/// that release then tried whole days first.
pub(super) fn has_daily_rows(entries: &[Entry]) -> bool {
    entries.chunk_by(|a, b| a.asset == b.asset).all(|rows| {
        let mut dates = HashSet::default();
        rows.iter().all(|row| dates.insert(row.date))
    })
}
