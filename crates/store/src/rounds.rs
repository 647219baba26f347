//! Counts the rounds of a store's background work. Nothing else shows that it has looked, and decided to do nothing.

use parking_lot::Mutex;
use std::collections::HashMap;

/// Work that a store does over and over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Chore {
    ArchiveCollection,
    Caching,
    Collection,
    Complaints,
    Repair,
}

#[derive(Default)]
pub struct Rounds(Mutex<HashMap<Chore, u64>>);

impl Rounds {
    pub(crate) fn begin(&self, chore: Chore) {
        *self.0.lock().entry(chore).or_default() += 1;
    }

    pub fn begun(&self, chore: Chore) -> u64 {
        self.0.lock().get(&chore).copied().unwrap_or_default()
    }
}
