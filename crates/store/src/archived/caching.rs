//! Which of the archive's files a store keeps on its disk.
//!
//! While it has room, it fetches the files that no store has, if no store ahead of it has room. With a bucket, it also takes
//! those that only one other zone has. It gives up the least `worth` when it is short of room, or for a better file.

use super::room::{EASED, FILLED, FULL, stays_under};
use super::window::Lane;
use super::worth::{Class, Kinds, Worth};
use super::{Archived, Setback, until_setback};
use crate::chunks::Sums;
use crate::disk::{Batch, Disk, Stored};
use crate::node::Local;
use crate::owners::are_files_unsettled;
use crate::placement::{homes, names, stores_by_draw};
use crate::repair::GRACE;
use crate::{Chore, Priority, StoreError, blocking};
use ledger::{ArchiveReport, File, FileCopy, FileId, Grant, Node, NodeName, State, Task, Work, are_spread};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// With a folder nothing is evicted, so a store fetches as far as repair would fill it.
const FILLED_BESIDE_FOLDER: f64 = 0.8;

/// Another store counts as having room for a file only up to this share. It knows its room better than the ledger does, and
/// no two may leave a file to each other.
const SURELY_ROOMY: f64 = FILLED - 0.05;

/// A file takes the place of the coldest if it has been read twice as often, and so many times more.
const PROMOTION_READS: u64 = 256;

const COOLING_INTERVAL: Duration = Duration::from_secs(600);
const COUNTERS: usize = 1 << 16;

/// What one round moves. It ends in one commit.
const ROUND_BYTES: u64 = 512 << 20;
const ROUND_FILES: usize = 512;

/// The most that a refill fetches in a second for each core.
const REFILL_BYTES: u64 = 8 << 20;

/// A round begins no further file after this long. Those that it has fetched are not read, and those that it has read back
/// free no room, until it ends.
const ROUND_TIME: Duration = Duration::from_secs(3);

const TICK: Duration = Duration::from_millis(250);
const FAILED_REST: Duration = Duration::from_secs(2);

/// A pass over the catalogue that found nothing to do is followed by a rest of so many times its length.
const IDLE_SHARE: u32 = 100;
const LONGEST_REST: Duration = Duration::from_secs(20);

/// About how often each file has lately been read on this node. Files share counters, so that a read takes no lock.
pub(crate) struct Heat {
    counters: Vec<AtomicU64>,
    /// What cooling has taken from them.
    forgotten: parking_lot::Mutex<u64>,
}

impl Default for Heat {
    fn default() -> Self {
        Self { counters: (0..COUNTERS).map(|_| AtomicU64::new(0)).collect(), forgotten: 0.into() }
    }
}

impl Heat {
    fn counter(&self, file: FileId) -> &AtomicU64 {
        &self.counters[jobs::scatter(file) as usize % COUNTERS]
    }

    pub fn note_read(&self, file: FileId) {
        self.counter(file).fetch_add(1, Relaxed);
    }

    pub(super) fn total(&self) -> u64 {
        let forgotten = self.forgotten.lock();
        *forgotten + self.counters.iter().map(|counter| counter.load(Relaxed)).sum::<u64>()
    }

    fn cool(&self) {
        let mut forgotten = self.forgotten.lock();
        *forgotten += self.counters.iter().map(|it| it.update(Relaxed, Relaxed, |n| n / 2).div_ceil(2)).sum::<u64>();
    }
}

enum Plan {
    Evict(Vec<File>),
    Fetch(Vec<File>),
    /// Files that holdings can do without, so they are fetched at a pace that leaves the node to questions.
    Refill(Vec<File>),
}

pub(crate) async fn run(node: &Arc<Local>, archived: &Arc<Archived>, disk: &Disk) {
    let (mut cooled, mut down_since) = (Instant::now(), BTreeMap::new());
    let capacity = || node.cache_bytes(disk);
    let is_full = || held_by(node.name(), &node.ledger.view()) as f64 > FULL * capacity() as f64;
    let rest_until = |end: Instant| async move {
        while Instant::now() < end && !is_full() {
            sleep(TICK).await;
        }
    };
    loop {
        node.config.rounds.begin(Chore::Caching);
        let (view, now) = (State::clone(&node.ledger.view()), Instant::now());
        if now - cooled >= COOLING_INTERVAL {
            archived.heat.cool();
            cooled = now;
        }
        let down = view.nodes.iter().filter(|node| !node.health.up).map(|node| &node.info.name);
        down_since = down.map(|name| (name.clone(), down_since.get(name).copied().unwrap_or(now))).collect();
        let planner = Planner {
            fits_twice: !node.is_crowded(&view),
            view,
            node: node.name().clone(),
            archived: archived.clone(),
            capacity: capacity(),
            expected_back: down_since
                .iter()
                .filter(|(_, since)| now - **since < GRACE)
                .map(|it| it.0.clone())
                .collect(),
        };
        let plan = blocking(move || planner.plan()).await;
        let idle_rest = (now.elapsed() * IDLE_SHARE).clamp(TICK, LONGEST_REST);
        let was_full = matches!(plan, Plan::Evict(_));
        let done = match plan {
            Plan::Evict(files) => evict(node, archived, files).await,
            Plan::Fetch(files) | Plan::Refill(files) if files.is_empty() => Ok(0),
            Plan::Fetch(files) => fetch(node, archived, &files).await,
            Plan::Refill(files) => {
                let done = fetch(node, archived, &files).await;
                let (bytes, pace) =
                    (files.iter().map(|it| it.bytes).sum::<u64>(), REFILL_BYTES * runtime::cores() as u64);
                rest_until(now + Duration::from_secs_f64(bytes as f64 / pace as f64)).await;
                done
            }
        };
        match done.inspect_err(|error| tracing::debug!(%error, "cannot evict or fetch files")) {
            Ok(0) if was_full => sleep(idle_rest.min(FAILED_REST)).await,
            Ok(0) => rest_until(now + idle_rest).await,
            Ok(_) => {}
            Err(_) => sleep(FAILED_REST).await,
        }
    }
}

fn held_by(node: &NodeName, view: &State) -> u64 {
    view.inventory().usage.get(node).map_or(0, |usage| usage.bytes)
}

struct Planner {
    view: State,
    node: NodeName,
    archived: Arc<Archived>,
    capacity: u64,
    /// Whether the stores have room for two copies of history.
    fits_twice: bool,
    /// The nodes that have only just gone down.
    expected_back: Vec<NodeName>,
}

type Ranked<'a> = Vec<(Worth, &'a File)>;

impl Planner {
    fn plan(&self) -> Plan {
        let (uncached, held) = (self.view.inventory().uncached, held_by(&self.node, &self.view));
        let level = |share: f64| (share * self.capacity as f64) as u64;
        let (kinds, absent) = (Kinds::of(&self.view), uncached.iter().filter_map(|id| self.view.files.get(*id)));
        if !self.archived.is_bucket() {
            let wanted =
                self.wanted(&kinds, self.ranked(&kinds, absent), |_| level(FILLED_BESIDE_FOLDER).saturating_sub(held));
            return Plan::Fetch(round(originals_first(&wanted).iter().map(|it| it.1), ROUND_BYTES));
        }
        if held > level(FULL) {
            let own = self.ranked(&kinds, self.evictable());
            return Plan::Evict(round(own.into_iter().map(|(_, file)| file), held - level(EASED)));
        }
        let lacking = match are_files_unsettled(&self.view) {
            true => self.ranked(&kinds, absent.filter(|file| kinds.is_index(file.id))),
            false => self.ranked(&kinds, absent.chain(self.in_one_other_zone(&kinds))),
        };
        let own = self.ranked(&kinds, self.evictable().take_while(|_| !lacking.is_empty() || !uncached.is_empty()));
        // The files of a lower class will give way.
        let mut by_class = BTreeMap::<Class, u64>::new();
        own.iter().for_each(|(worth, file)| *by_class.entry(worth.class).or_default() += file.bytes);
        let below = |class| by_class.range(..class).map(|(_, bytes)| bytes).sum::<u64>();
        let wanted = self.wanted(&kinds, lacking, |class| level(FILLED).saturating_sub(held - below(class)));
        let mut missed = std::mem::take(&mut *self.archived.missed.lock());
        missed.retain(|id| uncached.contains(id));
        let (bytes, is_urgent) = (level(FULL) - held + 1, |it: &&(Worth, &File)| it.0.class >= Class::Index);
        match (own.first(), wanted.first()) {
            (Some(&(least, _)), None) => Plan::Refill(self.promoted(&kinds, &missed, least, level(FULL - FILLED))),
            (_, Some(best)) if is_urgent(&best) => {
                Plan::Fetch(round(originals_first(&wanted).iter().take_while(is_urgent).map(|it| it.1), bytes))
            }
            _ => Plan::Refill(round(wanted.iter().map(|it| it.1), bytes.min(REFILL_BYTES * runtime::cores() as u64))),
        }
    }

    /// The files that a copy here would keep on the stores through the loss of any zone.
    ///
    /// Events get a second copy only if all would fit, and not for a holder that may come back.
    fn in_one_other_zone<'a>(&'a self, kinds: &'a Kinds<'_>) -> impl Iterator<Item = &'a File> {
        let here = self.view.nodes.get(&self.node);
        let files = here.into_iter().flat_map(|here| self.view.files.all().values().map(move |file| (here, file)));
        let is_needed = |&(here, file): &(&Node, &File)| {
            let is_whole = || self.fits_twice && file.copies_up(&self.view.nodes) == file.copies.len();
            file.is_in_bucket() && self.would_spread(here, file) && (kinds.is_index(file.id) || is_whole())
        };
        files.filter(is_needed).map(|(_, file)| file)
    }

    /// Whether the copies that are up lie in one zone, and `store` in another.
    fn would_spread(&self, store: &Node, file: &File) -> bool {
        let holders = file.copies.iter().filter_map(|copy| self.view.nodes.get(&copy.node));
        let up = holders.filter(|holder| holder.health.up).map(|holder| &holder.info);
        !are_spread(up.clone()) && are_spread(up.chain([&store.info]))
    }

    /// The best of the `lacking` files that it should have, as far as they fit in a round and in the `room` for their class.
    fn wanted<'a>(&self, kinds: &Kinds<'_>, lacking: Ranked<'a>, room: impl Fn(Class) -> u64) -> Ranked<'a> {
        let (mut taken, usage) = (0, self.view.inventory().usage);
        let held = |store: &Node| usage.get(&store.info.name).map_or(0, |usage| usage.bytes);
        let fits = |(worth, file): &(Worth, &File)| {
            let needed = taken + file.bytes.max(1);
            let is_its_turn = |ahead: Vec<&Node>| {
                let has_room = |store: &&Node| stays_under(SURELY_ROOMY, store, held(store) + file.bytes);
                // Only the first makes other files give way.
                (ahead.is_empty() || needed <= room(Class::default())) && !ahead.iter().any(has_room)
            };
            let fits = taken < ROUND_BYTES
                && needed <= room(worth.class.displacing(file))
                && self.stores_ahead(file, kinds.owners(file.id)).is_some_and(is_its_turn);
            taken += if fits { file.bytes } else { 0 };
            fits
        };
        lacking.into_iter().rev().filter(fits).take(ROUND_FILES).collect()
    }

    /// The `missed` files of at most `bytes` that are worth much more than the `least` that it has.
    fn promoted(&self, kinds: &Kinds<'_>, missed: &BTreeSet<FileId>, least: Worth, bytes: u64) -> Vec<File> {
        let hot = missed.iter().filter(|id| self.reads(**id) >= PROMOTION_READS);
        let hot = hot.filter_map(|id| self.view.files.get(*id)).filter(|it| it.bytes <= bytes && self.is_home_of(it));
        let hot = self.ranked(kinds, hot);
        let bar = Worth { reads: 2 * least.reads + PROMOTION_READS, ..least };
        round(hot.into_iter().rev().take_while(|(worth, _)| *worth > bar).map(|(_, file)| file), bytes)
    }

    /// Work on a file may go to any of its homes, and only that one sees its heat.
    fn is_home_of(&self, file: &File) -> bool {
        homes(&self.view.nodes, file.id.epoch).iter().any(|home| home.info.name == self.node)
            && self.stores_ahead(file, &[]).is_some()
    }

    /// The stores that may fetch `file` before this one, its `owners` first. `None` if this one may not at all.
    fn stores_ahead(&self, file: &File, owners: &[&Node]) -> Option<Vec<&Node>> {
        let (mut stores, is_first) = (stores_by_draw(&self.view.nodes, file.id.epoch.0), self.is_uncached(file));
        stores.retain(|store| store.takes_writes() && (is_first || self.would_spread(store, file)));
        stores.sort_by_key(|store| names(owners).position(|it| *it == store.info.name).unwrap_or(usize::MAX));
        stores.truncate(stores.iter().position(|store| store.info.name == self.node)?);
        file.copies.iter().all(|copy| !self.expected_back.contains(&copy.node)).then_some(stores)
    }

    fn is_uncached(&self, file: &File) -> bool {
        file.copies_up(&self.view.nodes) == 0
    }

    fn evictable(&self) -> impl Iterator<Item = &File> {
        let tip = self.view.leases.tip().map(|lease| lease.epoch);
        let own = self.view.files.all().values().filter(|file| file.copy_on(&self.node).is_some());
        own.filter(move |file| file.is_in_bucket() && Some(file.id.epoch) != tip)
    }

    fn reads(&self, file: FileId) -> u64 {
        self.archived.heat.counter(file).load(Relaxed)
    }

    /// The least first.
    fn ranked<'a>(&self, kinds: &Kinds<'_>, files: impl Iterator<Item = &'a File>) -> Ranked<'a> {
        let mut files = Vec::from_iter(files.map(|file| (kinds.worth(&self.node, file, self.reads(file.id)), file)));
        files.sort_by_key(|(worth, _)| *worth);
        files
    }
}

/// Only the originals among the `wanted` files, if there are any. A round counts only once it has ended.
fn originals_first<'a, 'b>(wanted: &'a [(Worth, &'b File)]) -> &'a [(Worth, &'b File)] {
    match wanted.partition_point(|(worth, _)| worth.class == Class::Original) {
        0 => wanted,
        count => &wanted[..count],
    }
}

/// The first of `files`, until they have `bytes` or fill a round.
fn round<'a>(files: impl Iterator<Item = &'a File>, bytes: u64) -> Vec<File> {
    let mut taken = 0;
    let is_needed = |file: &&File| (taken < bytes.min(ROUND_BYTES), taken += file.bytes).0;
    files.take(ROUND_FILES).take_while(is_needed).cloned().collect()
}

/// Gives up its copies of `files` as far as that is safe, and says how many they were.
async fn evict(node: &Local, archived: &Archived, mut files: Vec<File>) -> Result<usize, Setback> {
    let dropped = if archived.is_there().await { drop_second_copies(node, &files).await? } else { BTreeSet::new() };
    files.retain(|file| !dropped.contains(&file.id));
    Ok(dropped.len() + drop_last_copies(node, archived, &files).await?)
}

/// If two holders give up one file at once, the ledger keeps the later one's copy.
async fn drop_second_copies(node: &Local, files: &[File]) -> Result<BTreeSet<FileId>, Setback> {
    let leaving = Vec::from_iter(files.iter().map(|file| (file, std::slice::from_ref(node.name()))));
    let whole = node.whole_on_other_stores(&leaving).await;
    if !whole.is_empty() {
        let dropped = whole.iter().map(|id| (*id, node.name().clone())).collect();
        let work = Work::Copy { added: Vec::new(), dropped };
        jobs::leased(&node.ledger, Task::Copy, async |grant| grant.commit(Vec::new(), work).await).await?;
    }
    Ok(whole)
}

async fn drop_last_copies(node: &Local, archived: &Archived, files: &[File]) -> Result<usize, Setback> {
    let (whole, setback) = archived.read_back(files, ROUND_TIME).await;
    archived.report(&whole, |whole| ArchiveReport::Evicted(node.name().clone(), whole)).await?;
    setback.map_or(Ok(whole.len()), Err)
}

async fn fetch(node: &Local, archived: &Archived, files: &[File]) -> Result<usize, Setback> {
    let work = async |grant: &Grant| {
        let began = Instant::now();
        let step = |it| async move {
            // A further file would only delay those before it.
            archived.window.until_no_queue_in(Lane::Refill).await;
            if began.elapsed() < ROUND_TIME { fetch_one(node, archived, grant, it).await } else { Ok(None) }
        };
        let (added, setback) = until_setback(files, files.iter().map(step).collect()).await;
        let count = added.len();
        grant.commit(Vec::new(), Work::Copy { added, dropped: Vec::new() }).await?;
        setback.map_or(Ok(count), Err)
    };
    jobs::leased(&node.ledger, Task::Copy, work).await
}

async fn fetch_one(
    node: &Local,
    archived: &Archived,
    grant: &Grant,
    file: &File,
) -> Result<Option<(FileId, FileCopy)>, Setback> {
    let Some(copy) = file.archived else { return Ok(None) };
    let is_on_a_store = file.copies_up(&node.ledger.view().nodes) > 0;
    let from_a_store = if is_on_a_store { node.read(file, 0..file.bytes).await.ok() } else { None };
    let read = match from_a_store {
        Some(bytes) => Ok(bytes),
        None => archived.read_all(file, copy).await,
    };
    let bytes = match read {
        // It is being examined, and must not hold up the others.
        Err(error) if error.is_damaged_pack() || matches!(error, archive::Error::Unreadable { .. }) => return Ok(None),
        read => read?,
    };
    let (name, sums) = (grant.next_name(), Sums::of(&bytes));
    let store = |batch: Batch| batch.store(vec![bytes], vec![sums], Default::default());
    let incarnation = node.write_here(vec![Stored::named(name, file)], Priority::Bulk, store).await;
    let incarnation = incarnation.map_err(StoreError::TooFewStores)?;
    Ok(Some((file.id, FileCopy { node: node.name().clone(), incarnation, name })))
}
