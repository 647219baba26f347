//! Works out from a view which workers write each shard of a merge, in which order, and how many at once.

use crate::schedule::{self, LARGE_SHARD_BITS};
use crate::{Config, Index, LONGEST_REST};
use jobs::{Stalls, Workers};
use ledger::runs::{MergeId, RunTask, Shape};
use ledger::{COPIES_BESIDE_FOLDER, NodeName, State};
use std::cell::LazyCell;
use std::collections::BTreeSet;
use store::{Owners, owner_bits, shard_key};
use tokio::time::Instant;

/// A shard with so many times the bytes of its run's median one is outsize.
const OUTSIZE: u64 = 3;

/// The job of writing one shard of a merge.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shard<Family> {
    pub family: Family,
    pub merge: MergeId,
    pub nth: u32,
    pub is_urgent: bool,
    kind: Kind,
}

/// In the order in which they are begun: the longest, then those that keep the tip's runs few, and then the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Busiest,
    Outsize,
    OfSmallMerge,
    Usual,
}

impl Kind {
    fn of<I: Index>(shape: Shape, outsize: &BTreeSet<u32>, nth: u32) -> Self {
        match outsize.contains(&nth) {
            true if I::busiest_shard(shape) == Some(nth) => Self::Busiest,
            true => Self::Outsize,
            false if shape.shard_bits < LARGE_SHARD_BITS => Self::OfSmallMerge,
            false => Self::Usual,
        }
    }

    fn is_outsize(self) -> bool {
        self <= Self::Outsize
    }

    /// As how many usual shards it counts. The busiest may take the memory of three cores, whose worker writes five at once.
    fn places(self) -> usize {
        match self {
            Self::Busiest => 5,
            Self::Outsize => 3,
            Self::OfSmallMerge | Self::Usual => 1,
        }
    }
}

impl<Family: Copy> Shard<Family> {
    /// None unless it is still to be written.
    pub(crate) fn of<I: Index<Family = Family>>(
        view: &State,
        config: &Config,
        family: Family,
        merge: MergeId,
        nth: u32,
    ) -> Option<Self> {
        let runs = I::runs(view, family);
        let begun = runs.merges.get(&merge).filter(|it| !runs.is_waiting(it) && !it.shards.contains_key(&nth))?;
        let kind = Kind::of::<I>(begun.shape, &outsize_shards::<I>(view, family, begun.shape), nth);
        Some(Self { family, merge, nth, is_urgent: schedule::is_urgent::<I>(view, family, &config.merges), kind })
    }

    fn key(&self) -> (u64, u32) {
        (self.merge.0, self.nth)
    }

    /// Whether a worker with so many `threads` may begin it. A shard that waited there for memory would be kept from idle workers.
    pub fn has_room(&self, running: &[Self], threads: usize) -> bool {
        // Each spends about a third of its time on its inputs and its copies.
        let most = if self.is_urgent { (3 * threads).div_ceil(2) } else { 1 };
        let goes_before = |other: &&Self| self.is_urgent && self.kind.is_outsize() && !other.kind.is_outsize();
        let taken: usize = running.iter().filter(|other| !goes_before(other)).map(|it| it.kind.places()).sum();
        // A small merge does not wait behind a large one's shard.
        let is_newest = running.len() <= most && running.iter().all(|other| other.merge < self.merge);
        taken == 0 || taken + self.kind.places() <= most || (self.kind == Kind::OfSmallMerge && is_newest)
    }
}

/// For how long each merge has got no further, and each outsize shard has had no writer.
pub type Delays = Stalls<(MergeId, Option<u32>), usize>;

/// A shard's own writer, and those that may take it from that one.
type Writers<'a> = [Option<&'a NodeName>; 3];

/// The shards that merges lack.
pub struct OpenShards<'a, I: Index> {
    view: &'a State,
    shards: Vec<(Shard<I::Family>, Writers<'a>)>,
}

impl<'a, I: Index> OpenShards<'a, I> {
    /// Other workers take turns at an outsize shard that nobody has begun, and at all of a merge that gets no further, since a
    /// writer may be up and yet busy or unable.
    pub fn new(view: &'a State, config: &Config, delays: &mut Delays, now: Instant) -> Self {
        let (mut open, mut progress) = (Vec::new(), Vec::new());
        for (family, _) in I::families(view) {
            let runs = I::runs(view, family);
            let is_urgent = schedule::is_urgent::<I>(view, family, &config.merges);
            for (&merge, begun) in runs.merges.iter().filter(|(_, begun)| !runs.is_waiting(begun)) {
                let (shape, outsize) = (begun.shape, outsize_shards::<I>(view, family, begun.shape));
                progress.push(((merge, None), begun.shards.len()));
                for nth in (0..shape.shards()).filter(|nth| !begun.shards.contains_key(nth)) {
                    let kind = Kind::of::<I>(shape, &outsize, nth);
                    let shard = Shard { family, merge, nth, is_urgent, kind };
                    progress
                        .extend((kind.is_outsize() && is_free::<I>(view, &shard)).then_some(((merge, Some(nth)), 0)));
                    open.push((shard, shape));
                }
            }
        }
        delays.observe(progress, now);
        let mergers = LazyCell::new(|| Mergers::new(view));
        let with_writers = |(shard @ Shard { merge, nth, .. }, shape): (Shard<I::Family>, Shape)| {
            let (stall, patience) = match shard.kind.is_outsize() {
                true => (delays.of(&(merge, Some(nth)), now), LONGEST_REST),
                false => (delays.of(&(merge, None), now), config.short_patience()),
            };
            let [first, second] = mergers.of(&shard, shape);
            (shard, [first, second, first.and_then(|it| mergers.workers.stand_in(it, shard.key(), stall, patience))])
        };
        Self { view, shards: open.into_iter().map(with_writers).collect() }
    }

    /// Those that `node` should write, in order. Small merges go from the newest. Large ones end in turn, and so free their inputs.
    pub fn queue_of(&self, node: &NodeName) -> Vec<Shard<I::Family>> {
        let own =
            self.shards.iter().filter(|(it, writers)| writers.contains(&Some(node)) && is_free::<I>(self.view, it));
        let mut own = Vec::from_iter(own.map(|(shard, writers)| (*shard, writers[0] == Some(node))));
        own.sort_by_key(|&(Shard { kind, merge, nth, .. }, is_first)| {
            let place = if kind == Kind::OfSmallMerge { !merge.0 } else { merge.0 };
            // Two nodes meet in the middle of the shards that either may write.
            (kind, place, !is_first, if is_first { nth } else { !nth })
        });
        own.into_iter().map(|(shard, _)| shard).collect()
    }
}

fn is_free<I: Index>(view: &State, shard: &Shard<I::Family>) -> bool {
    view.leases.is_free(&I::task(shard.family, RunTask::Shard(shard.merge, shard.nth)))
}

/// Says which worker writes a shard of a merge.
struct Mergers<'a> {
    workers: Workers<'a>,
    owners: Owners<'a>,
    owner_bits: u8,
}

impl<'a> Mergers<'a> {
    fn new(view: &'a State) -> Self {
        Self { workers: Workers::of(view), owners: Owners::among(&view.nodes), owner_bits: owner_bits(view) }
    }

    /// The stores that will have it take turns, since one copy then need not be sent. Failing those, all workers do.
    ///
    /// In a large merge that is urgent, the second takes the shard if it runs out of its own first.
    fn of<Family: Copy>(&self, shard: &Shard<Family>, shape: Shape) -> [Option<&'a NodeName>; 2] {
        let owners = self.owners.of(shard_key(self.owner_bits, shape, shard.nth)).iter().take(COPIES_BESIDE_FOLDER);
        let owners =
            Vec::from_iter(owners.filter(|it| it.works()).map(|it| &it.info.name).filter(|it| !self.workers.rests(it)));
        if owners.is_empty() || shard.kind.is_outsize() {
            return [self.workers.nth(jobs::scatter(shard.key())), None];
        }
        let [first, second] =
            [0, 1].map(|turn| owners[(shard.merge.0 as usize + shard.nth as usize + turn) % owners.len()]);
        [Some(first), Some(second).filter(|_| shard.kind == Kind::Usual && shard.is_urgent)]
    }
}

/// The shards of a new run that will be far larger than its others: the [busiest](Index::busiest_shard), and those that are so in
/// the most finely cut run there is. Those of all runs would fill and hold up the same owners, so any worker writes and keeps one.
pub fn outsize_shards<I: Index>(view: &State, family: I::Family, shape: Shape) -> BTreeSet<u32> {
    if shape.shard_bits < LARGE_SHARD_BITS {
        return BTreeSet::new();
    }
    let finest = I::runs(view, family).by_id.values().max_by_key(|run| run.shape.shard_bits);
    let known = finest.filter(|run| run.shape.shard_bits >= LARGE_SHARD_BITS).map(|run| {
        let bytes = run.shards.iter().map(|&id| view.files.get(id).map_or(0, |file| file.bytes));
        over_outsize(&Vec::from_iter(bytes), shape.shards())
    });
    known.into_iter().flatten().chain(I::busiest_shard(shape)).collect()
}

/// Those of so many `shards` that have keys of an outsize one among these `sizes`. Both cut the keys evenly.
fn over_outsize(sizes: &[u64], shards: u32) -> Vec<u32> {
    let usual = *sizes.to_vec().select_nth_unstable(sizes.len() / 2).1;
    let (shards, known) = (u64::from(shards), sizes.len() as u64);
    let outsize = (0u64..).zip(sizes).filter(|&(_, &bytes)| bytes > OUTSIZE * usual);
    outsize.flat_map(|(nth, _)| (nth * shards / known) as u32..((nth + 1) * shards).div_ceil(known) as u32).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shard(merge: u64, kind: Kind) -> Shard<()> {
        Shard { family: (), merge: ledger::Revision(merge), nth: 0, is_urgent: true, kind }
    }

    #[test]
    fn a_small_worker_begins_one_heavy_shard_at_once_and_leaves_to_others_what_would_wait_behind_it() {
        use Kind::*;
        let begins = |running: &[Kind]| {
            let running = Vec::from_iter(running.iter().map(|&kind| shard(1, kind)));
            [Busiest, Outsize, OfSmallMerge, Usual].map(|kind| shard(2, kind).has_room(&running, 3))
        };
        assert_eq!(begins(&[Usual; 4]), [true; 4]);
        assert_eq!(begins(&[Usual; 5]), [true, true, true, false]);
        assert_eq!(begins(&[Outsize, Usual]), [false, false, true, true]);
        assert_eq!(begins(&[Busiest]), [false, false, true, false]);
    }

    #[test]
    fn an_outsize_shard_is_found_again_in_a_run_that_is_cut_otherwise() {
        let sizes = [10, 11, 9, 80, 10, 25, 40, 10];
        assert_eq!([4, 8, 16].map(|shards| over_outsize(&sizes, shards)), [&[1, 3][..], &[3, 6], &[6, 7, 12, 13]]);
    }
}
