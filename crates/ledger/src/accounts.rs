//! The ledger's part of the index by account. It is derived data: it never gates W, and the blocks that no run covers
//! are read from the stored events.

use crate::DecoderVersion;
use crate::locator::Runs;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;

/// Which legs a run has. Only the undecoded events depend on the decoder, so each version's have runs of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Family {
    /// Transfers, and the other events that are not harmless.
    Balances,
    Undecoded(DecoderVersion),
}

/// The number of some legs and the sum of their hashes. That of two spans of blocks is the sum of theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub count: u64,
    pub sum: u64,
}

impl std::ops::AddAssign for Fingerprint {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = Self { count: self.count.wrapping_add(other.count), sum: self.sum.wrapping_add(other.sum) };
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccountRuns(OrdMap<Family, Runs>);

impl AccountRuns {
    pub fn of(&self, family: Family) -> &Runs {
        static NONE: LazyLock<Runs> = LazyLock::new(Runs::default);
        self.0.get(&family).unwrap_or(&NONE)
    }
}
