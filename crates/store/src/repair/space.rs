//! How full each store is according to the ledger, and the files that wait for room.

use super::plan::Step;
use crate::archived::room::{FILLED, stays_under};
use crate::room::{MARGIN, kept_free};
use ledger::{File, FileId, Node, NodeName, Nodes};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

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

    /// Adds `step` to the round, unless the round has already filled a cache that it leads to.
    pub fn plan_move(&mut self, Step { file, add, .. }: &Step, nodes: &Nodes) -> bool {
        let fits = !add.iter().filter_map(|store| nodes.get(store)).any(|store| self.would_evict(store, file));
        add.iter().filter(|_| fits).for_each(|store| self.plan(store, file.bytes));
        fits
    }

    pub fn bytes_on(&self, store: &NodeName) -> u64 {
        self.listed.get(store).copied().unwrap_or(0)
    }

    /// The free bytes of a store that may grow to `capacity`.
    pub fn free(&self, store: &NodeName, capacity: u64) -> u64 {
        capacity.saturating_sub(self.foreseen(store))
    }

    fn foreseen(&self, store: &NodeName) -> u64 {
        self.bytes_on(store) + self.planned.get(store).copied().unwrap_or(0)
    }

    /// Whether `file` would bring a cache near to evicting. A move there would end with a copy fewer.
    pub fn would_evict(&self, store: &Node, file: &File) -> bool {
        let is_cache = file.is_in_bucket() || store.cache_bytes.is_some();
        is_cache && !stays_under(FILLED, store, self.foreseen(&store.info.name) + file.bytes)
    }

    /// A store that has not told its capacity yet will refuse for itself.
    pub fn has_room(&self, store: &Node, file: &File, nodes: &Nodes) -> bool {
        store.capacity_bytes.is_none_or(|capacity| {
            let kept = (kept_free(&store.info, file, nodes, |store| self.bytes_on(store)) + MARGIN) * capacity as f64;
            self.free(&store.info.name, capacity) >= file.bytes + kept as u64
        })
    }
}
