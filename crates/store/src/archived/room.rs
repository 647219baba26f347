//! How the stores' room is used beside a bucket, where history may be many times as large as their disks.
//!
//! Each last copy is read back before it is evicted, so backfill can outrun eviction. It then waits here. If it filled the disks,
//! the tip and the query log would stop.

use super::worth::Kinds;
use crate::StoreError;
use crate::disk::Disk;
use crate::node::Local;
use crate::placement::write_order;
use ledger::{COPIES, COPIES_BESIDE_FOLDER, Epoch, FailureDomain, Node, NodeName, State, Task};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Shares of a store's capacity. Files are fetched or moved to it up to this.
pub(crate) const FILLED: f64 = 0.7;
/// It evicts down to the first of these once it is fuller than the second.
pub(super) const EASED: f64 = 0.75;
pub(crate) const FULL: f64 = 0.8;
/// Unlisted copies may take this much more before listed ones give way to them.
const UNLISTED: f64 = 0.05;
/// Backfill waits at the first of these, so that its indexes still find room. What is left after the second is for the tip.
const BACKFILL_BRIM: f64 = 0.9;
const BRIM: f64 = 0.95;

/// What a store's lone files may take of its room. They cannot be evicted, and their merges need room too.
const LONE: f64 = 0.25;

/// The share of the stores' room that a backfill must have filled before its final size is estimated.
const LEAST_SAMPLE: f64 = 0.02;

/// How long backfill waits for the store of its choice before it takes another, and for any store.
const CHOICE_PATIENCE: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(50);

impl Local {
    /// The room for this store's listed copies. It shrinks while others pile up, as when a long query outlasts a large merge.
    pub(super) fn cache_bytes(&self, disk: &Disk) -> u64 {
        let (capacity, unlisted) = (disk.health.capacity_bytes() as f64, self.unlisted_bytes.load(Relaxed) as f64);
        let room = (capacity - (unlisted - UNLISTED * capacity).max(0.0) / FULL) as u64;
        room.min(self.cache_limit().unwrap_or(u64::MAX))
    }

    /// Beside a folder nothing is evicted, so the setting has no effect.
    pub fn cache_limit(&self) -> Option<u64> {
        self.config.cache_bytes.filter(|_| self.is_cache())
    }

    pub fn is_cache(&self) -> bool {
        self.archived.as_ref().is_some_and(|archived| archived.is_bucket())
    }

    /// Whether the stores will lack the room for two copies of history.
    pub(super) fn is_crowded(&self, view: &State) -> bool {
        let stores = view.nodes.iter().filter(|node| node.takes_writes());
        let room: f64 = stores.map(|it| FULL * it.lasting_bytes().unwrap_or(u64::MAX) as f64).sum();
        let bytes = view.files.bytes as f64;
        bytes >= LEAST_SAMPLE * room && 2.0 * bytes > room * stored_share(view)
    }

    /// Whether the ledger takes [lone](ledger::File::is_lone) files under `lease`, and the store that would get so many
    /// `bytes` of them has room.
    pub(crate) fn may_be_lone(&self, lease: Epoch, bytes: u64) -> bool {
        let view = self.ledger.view();
        let has_room = |store: &&Node| {
            let held = view.inventory().usage.get(&store.info.name).map_or(0, |usage| usage.lone_bytes);
            stays_under(LONE, store, held + bytes)
        };
        view.leases.get(lease).is_some_and(|lease| lease.task.allows_lone_files())
            && write_order(std::slice::from_ref(self.name()), self.name(), &view.nodes).first().is_some_and(has_room)
    }

    /// The stores that are too full for so many more `bytes` under `lease`, if those could never be evicted.
    pub(crate) fn too_full_to_keep(&self, lease: Epoch, bytes: u64) -> Vec<NodeName> {
        let view = self.ledger.view();
        let is_kept = view.leases.get(lease).is_some_and(|lease| lease.task == Task::Workpapers);
        let listed = |store: &Node| view.inventory().usage.get(&store.info.name).map_or(0, |usage| usage.bytes);
        let stores = view.nodes.iter().filter(|store| is_kept && !stays_under(FULL, store, listed(store) + bytes));
        stores.map(|store| store.info.name.clone()).collect()
    }

    /// Up to three stores that have room for `bytes`, those of `set` first.
    /// Unless all `are_crowded`, one that would have to evict is left out if two others would not.
    ///
    /// Only backfill waits. Other jobs hold views, which may keep the room from being freed.
    pub(super) async fn stores_with_room(
        &self,
        set: &[NodeName],
        bytes: u64,
        is_backfill: bool,
        are_crowded: bool,
    ) -> Result<Vec<NodeName>, StoreError> {
        let started = Instant::now();
        let has_waited = |patience| !is_backfill || started.elapsed() >= patience + self.config.slack;
        let brim = if is_backfill { BACKFILL_BRIM } else { BRIM };
        loop {
            let view = State::clone(&self.ledger.view());
            let (mut stores, usage) = (write_order(set, self.name(), &view.nodes), view.inventory().usage);
            let listed = |store: &Node| usage.get(&store.info.name).map_or(0, |usage| usage.bytes);
            let keeps = |store: &&Node| stays_under(FULL, store, listed(store) + bytes);
            if !are_crowded && stores.iter().copied().filter(keeps).count() >= COPIES_BESIDE_FOLDER {
                stores.retain(keeps);
            }
            let has_room = |store: &&&Node| {
                let (held, capacity) = match self.disk.get().filter(|_| store.info.name == *self.name()) {
                    Some(disk) => (disk.health.held_bytes(), Some(disk.health.capacity_bytes())),
                    None => (listed(store), store.capacity_bytes),
                };
                capacity.is_none_or(|capacity| fits(bytes, held, capacity, brim))
            };
            let roomy = Vec::from_iter(stores.iter().filter(has_room).take(COPIES).map(|it| it.info.name.clone()));
            if stores.first().is_none_or(|first| has_room(&first)) || (!roomy.is_empty() && has_waited(CHOICE_PATIENCE))
            {
                return Ok(roomy);
            } else if has_waited(PATIENCE) {
                return Err(StoreError::TooFewStores("none has room until more files are evicted".into()));
            }
            sleep(POLL).await;
        }
    }
}

/// The room that the stores lack to keep files in two zones each, so that the loss of any zone sends no read to the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Shortfall {
    pub for_all: u64,
    /// For the indexes alone, which is all that holdings need.
    pub for_indexes: u64,
}

impl Shortfall {
    /// Each store comes with its zone and its room. Stores that all share a zone lack more than room, and get no figure.
    pub fn of<'a>(
        stores: impl Iterator<Item = (FailureDomain<'a>, u64)>,
        bytes: u64,
        index_bytes: impl FnOnce() -> u64,
    ) -> Self {
        let mut zones = BTreeMap::<_, f64>::new();
        stores.for_each(|(zone, room)| *zones.entry(zone).or_default() += room as f64);
        let lacking = |bytes: u64| {
            let copy = bytes as f64 / FILLED;
            // A zone's room beyond one copy is of no use.
            (2.0 * copy - zones.values().map(|room| room.min(copy)).sum::<f64>()) as u64
        };
        match lacking(bytes) {
            for_all @ 1.. if zones.len() > 1 => Self { for_all, for_indexes: lacking(index_bytes()) },
            _ => Self::default(),
        }
    }

    /// Beside a bucket. During a backfill, it is for all of history.
    pub fn in_view(view: &State) -> Self {
        let stores = view.nodes.iter().filter(|node| node.info.roles.store && !node.draining);
        let whole = |bytes: u64| (bytes as f64 / stored_share(view)) as u64;
        let index_bytes = || {
            let kinds = Kinds::of(view);
            whole(view.files.all().values().filter(|file| kinds.is_index(file.id)).map(|file| file.bytes).sum())
        };
        let rooms = stores.map(|store| (store.info.failure_domain(), store.lasting_bytes().unwrap_or(u64::MAX)));
        Self::of(rooms, whole(view.files.bytes), index_bytes)
    }

    pub fn describe(self) -> Option<String> {
        let size = |bytes: u64| match bytes >> 30 {
            ..10 => format!("{} MiB", bytes.div_ceil(1 << 20)),
            _ => format!("{} GiB", bytes.div_ceil(1 << 30)),
        };
        let effect = match self.for_indexes {
            0 => "Movements, transactions and SQL would then read from the archive, but holdings would not".into(),
            bytes => {
                format!("All questions would then read from the archive. Holdings alone need {} more", size(bytes))
            }
        };
        let lack = size(self.for_all);
        (self.for_all > 0).then(|| format!("the stores are too small to lose a zone, by {lack} in all. {effect}"))
    }
}

/// Whether `bytes` are at most that `share` of what `store` keeps, as far as the ledger knows.
pub(crate) fn stays_under(share: f64, store: &Node, bytes: u64) -> bool {
    store.lasting_bytes().is_none_or(|room| bytes as f64 <= share * room as f64)
}

/// A store that is not yet full evicts nothing, so a very large write need not stay under the `brim` there.
fn fits(bytes: u64, held: u64, capacity: u64, brim: f64) -> bool {
    let share = if held as f64 <= FULL * capacity as f64 { 1.0 } else { brim };
    (held + bytes) as f64 <= share * capacity as f64
}

/// The share of history that backfill has stored. Its ranges have about equally many events, and each makes a segment.
fn stored_share(view: &State) -> f64 {
    let stored = view.log.segments.len().max(1);
    stored as f64 / (stored + view.log.pending.len()) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_room_to_lose_a_zone_is_two_copies_of_which_no_zone_has_more_than_one() {
        let lacking = |rooms: &[(&str, u64)]| {
            let stores = rooms.iter().map(|&(zone, room)| (FailureDomain::Zone(zone), room << 20));
            let Shortfall { for_all, for_indexes } = Shortfall::of(stores, 700 << 20, || 210 << 20);
            [for_all, for_indexes].map(|bytes| (bytes + 1000) >> 20)
        };
        assert_eq!(lacking(&[("a", 700), ("b", 700), ("c", 700)]), [0, 0]);
        assert_eq!(lacking(&[("a", 250), ("a", 250), ("b", 500), ("c", 500)]), [500, 0]);
        assert_eq!(lacking(&[("a", 9000), ("b", 100), ("c", 100)]), [800, 100]);
        assert_eq!(lacking(&[("a", 100), ("a", 100)]), [0, 0]);
    }

    /// Nothing tells a store to evict for a write that waits.
    #[test]
    fn known_issue_a_write_of_over_a_fifth_of_a_cache_may_never_find_room() {
        let most_without_eviction = (FULL * 100.0) as u64;
        assert!(!fits(21, most_without_eviction, 100, BRIM));
    }
}
