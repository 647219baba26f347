//! How full each store is according to the ledger, and the files that wait for room.

use crate::room::kept_free;
use ledger::{File, FileId, Node, NodeName, Nodes};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// A store goes by its disk, which also has copies that await collection. This much more keeps plans from being refused.
const MARGIN: f64 = 0.03;

/// How often the files that found no room are looked at again.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Space {
    listed: BTreeMap<NodeName, u64>,
    /// What the round that is being planned adds.
    planned: BTreeMap<NodeName, u64>,
    /// The files that need a copy which no store has room for.
    pub waiting: BTreeSet<FileId>,
    retried: Option<Instant>,
}

impl Space {
    pub fn list(&mut self, file: &File) {
        file.copies.iter().for_each(|copy| *self.listed.entry(copy.node.clone()).or_default() += file.bytes);
    }

    pub fn unlist(&mut self, file: &File) {
        file.copies.iter().for_each(|copy| *self.listed.entry(copy.node.clone()).or_default() -= file.bytes);
        self.waiting.remove(&file.id);
    }

    /// Returns the waiting files that are due for another look.
    pub fn begin_round(&mut self, now: Instant) -> BTreeSet<FileId> {
        self.planned.clear();
        if self.retried.is_some_and(|retried| now - retried < RETRY_INTERVAL) {
            return BTreeSet::new();
        }
        self.retried = Some(now);
        self.waiting.clone()
    }

    pub fn plan(&mut self, store: &NodeName, bytes: u64) {
        *self.planned.entry(store.clone()).or_default() += bytes;
    }

    pub fn bytes_on(&self, store: &NodeName) -> u64 {
        self.listed.get(store).copied().unwrap_or(0)
    }

    /// The free bytes of a store that may grow to `capacity`.
    pub fn free(&self, store: &NodeName, capacity: u64) -> u64 {
        capacity.saturating_sub(self.bytes_on(store) + self.planned.get(store).copied().unwrap_or(0))
    }

    /// A store that has not told its capacity yet will refuse for itself.
    pub fn has_room(&self, store: &Node, file: &File, nodes: &Nodes) -> bool {
        store.capacity_bytes.is_none_or(|capacity| {
            let kept = (kept_free(&store.info, file, nodes) + MARGIN) * capacity as f64;
            self.free(&store.info.name, capacity) >= file.bytes + kept as u64
        })
    }
}
