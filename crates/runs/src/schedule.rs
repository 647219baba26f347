//! Works out from a view what an index still owes, and which node should do each piece.

use crate::{Index, overlap};
use corvid::{CHECKPOINT_INTERVAL, Span, ends_on_checkpoint};
use ledger::runs::{MergeId, Run, RunId, Runs, Shape, Summed};
use ledger::{COPIES, NodeName, Segment, State, Task};
use std::sync::Arc;

/// A merge of small runs makes one at least this many times as large as each. So there are fewer than this many runs of
/// each size, and an entry is written once for each such step. Large ones wait for [`MergePolicy::growth`].
const GROWTH: u64 = 3;

/// The most runs in one merge. Each of its shards reads from all of them.
const MOST_INPUTS: usize = 1024;

/// So many runs are merged even while more are coming. A look-up reads from each.
const MANY_RUNS: usize = 256;

/// What a run counts as beside its entries, so that those with none are merged too.
const EMPTY_WEIGHT: u64 = 1024;

/// The keys are shared among the stores in at most two to this power of ranges.
const MOST_OWNER_BITS: u8 = 5;

#[derive(Clone, Copy, Debug)]
pub struct MergePolicy {
    /// A merge of more entries than this is large.
    pub large_entries: u64,
    /// A large merge makes a run at least this many times as large as each input.
    pub growth: u64,
    /// With so many runs a look-up is slow. After backfill they are then merged without a rest, and large ones like small.
    pub urgent_runs: usize,
}

/// The leading bits of a key that choose its owners. There are about as many ranges as stores, unless each has every file.
pub fn owner_bits(view: &State) -> u8 {
    match view.nodes.iter().filter(|node| node.info.roles.store).count() {
        ..=COPIES => 0,
        stores => MOST_OWNER_BITS.min(stores.next_power_of_two().ilog2() as u8),
    }
}

pub fn has_fresh_ranges(view: &State) -> bool {
    view.log.fresh_ranges().next().is_some()
}

pub fn is_backfilling(view: &State) -> bool {
    has_fresh_ranges(view) || view.leases.iter().any(|lease| matches!(lease.task, Task::Range(_)))
}

/// Each segment that could be read now for some of `blocks` that no run covers, and those. It costs by them, and not by
/// history.
pub fn unindexed<I: Index>(
    view: &State,
    family: I::Family,
    blocks: Span,
) -> impl Iterator<Item = (&Arc<Segment>, Span)> {
    let holes = I::runs(view, family).uncovered(Span::new(blocks.start.min(blocks.end), blocks.end));
    let all = holes.flat_map(|hole| view.log.segments_in(hole).map(move |it| (it, overlap(hole, it.span()))));
    all.filter(move |(segment, _)| view.file_loss(segment.events).is_none() && !I::must_wait(view, family, segment))
}

/// Whether it is one of the tip's, which compaction is about to join and to seal again.
pub fn awaits_compaction(view: &State, segment: &Segment) -> bool {
    let span = segment.span();
    let start = span.start - span.start % CHECKPOINT_INTERVAL;
    let window = view.log.segments_in(Span::new(start, start + CHECKPOINT_INTERVAL));
    !(ends_on_checkpoint(span.start) && ends_on_checkpoint(span.end))
        && window.map(|it| it.summary.stored_events).sum::<u64>() <= segment::SEGMENT_EVENTS
}

/// The [`holes`], and the shards of large merges that are due or begun.
///
/// The tip's small runs are being merged all the time, and do not count.
pub fn backlog<I: Index>(view: &State, policy: &MergePolicy) -> u64 {
    let shards = I::families(view).into_iter().map(|(family, _)| {
        let runs = I::runs(view, family);
        let is_large = |inputs: &[RunId]| {
            inputs.iter().map(|id| runs.by_id[id].checksum.entries()).sum::<u64>() > policy.large_entries
        };
        let begun = runs.merges.values().map(|merge| (merge.inputs.to_vec(), merge.shape, merge.shards.len()));
        let merges = begun.chain(next_merge::<I>(view, family, 0, policy).map(|(inputs, shape)| (inputs, shape, 0)));
        let large = merges.filter(|(inputs, shape, _)| shape.shard_bits > owner_bits(view) || is_large(inputs));
        large.map(|(_, shape, done)| u64::from(shape.shards()) - done as u64).sum::<u64>()
    });
    holes::<I>(view) + shards.sum::<u64>()
}

/// The settled segments that lack a run, counted once for each family.
pub fn holes<I: Index>(view: &State) -> u64 {
    let of_family = |(family, end)| unindexed::<I>(view, family, Span::new(0, end));
    I::families(view).into_iter().flat_map(of_family).filter(|(it, _)| !awaits_compaction(view, it)).count() as u64
}

/// The worker that sealed a segment, and so knows whether its entries are in memory. Failing that, a holder, or any one.
pub fn indexer<'a>(view: &'a State, workers: &[&'a NodeName], segment: &Segment) -> Option<&'a NodeName> {
    let holder = view.workers_with(segment.events).next();
    holder.or(workers.get((segment.events.epoch.0 as usize).checked_rem(workers.len())?).copied())
}

/// The worker that writes a shard of a merge. The owners of its keys take turns, as they have the inputs. Failing those, all do.
pub fn merger<'a, C: Summed>(
    view: &'a State,
    workers: &[&'a NodeName],
    runs: &Runs<C>,
    id: MergeId,
    shard: u32,
) -> Option<&'a NodeName> {
    let merge = runs.merges.get(&id)?;
    let input = runs.by_id.get(merge.inputs.last()?)?;
    let owners = Vec::from_iter(
        view.workers_with(input.shards[shard as usize >> (merge.shape.shard_bits - input.shape.shard_bits)]),
    );
    let workers = if owners.is_empty() { workers } else { &owners };
    workers.get((id.0 as usize + shard as usize).checked_rem(workers.len())?).copied()
}

/// The fewest runs that are merged while more are coming. That leaves too few large ones for another merge, if it can.
pub fn least_inputs<I: Index>(view: &State, family: I::Family, policy: &MergePolicy) -> usize {
    let runs = I::runs(view, family);
    let Some(usual) = median(runs.by_id.values().map(|run| run.checksum.entries()).collect()) else { return MANY_RUNS };
    let entries: u64 = runs.by_id.values().map(|run| run.checksum.entries()).sum();
    let (stored, lacking) = (view.log.segments.len(), unindexed::<I>(view, family, Span::new(0, view.log.frontier)));
    let covered = stored.saturating_sub(lacking.count()).max(1);
    let first_runs = entries / usual.max(1) * (stored + view.log.pending.len()) as u64 / covered as u64;
    ((first_runs / (policy.growth - 1).max(1)) as usize).clamp(MANY_RUNS, MOST_INPUTS)
}

fn median(mut values: Vec<u64>) -> Option<u64> {
    let middle = values.len() / 2;
    (values.len() >= MANY_RUNS).then(|| *values.select_nth_unstable(middle).1)
}

/// The smallest runs that are worth merging, if there are at least `least`.
pub fn next_merge<I: Index>(
    view: &State,
    family: I::Family,
    least: usize,
    policy: &MergePolicy,
) -> Option<(Vec<RunId>, Shape)> {
    let all = I::runs(view, family);
    let merging = all.merging();
    let free = all.by_id.iter().filter(|(id, _)| !merging.contains(id));
    let mut runs: Vec<&Run<I::Checksum>> = free.map(|(_, run)| &**run).collect();
    runs.sort_by_key(|run| run.checksum.entries());
    let entries = Vec::from_iter(runs.iter().map(|run| run.checksum.entries()));
    let mut counts = worth_merging(&entries, policy).into_iter().rev().filter(|&count| count >= least);
    let (inputs, shape) = counts.find_map(|count| {
        let inputs = &runs[..count];
        Some((inputs, I::merged_shape(view, inputs, inputs.iter().map(|run| run.shape.shard_bits).max()?, policy)?))
    })?;
    let is_readable = inputs.iter().flat_map(|run| &run.shards).all(|&file| view.file_loss(file).is_none());
    is_readable.then(|| (inputs.iter().map(|run| run.shards[0]).collect(), shape))
}

/// Each number of the first runs that is worth merging, in order. `entries` has their sizes, from the smallest.
fn worth_merging(entries: &[u64], policy: &MergePolicy) -> Vec<usize> {
    let growing = |large_growth| {
        let mut total = 0;
        (1..=MOST_INPUTS).zip(entries).map(move |(count, entries)| {
            total += entries + EMPTY_WEIGHT;
            let growth = if total > policy.large_entries { large_growth } else { GROWTH };
            (growth * (entries + EMPTY_WEIGHT) <= total).then_some(count)
        })
    };
    let usual = Vec::from_iter(growing(policy.growth).flatten());
    if usual.is_empty() && entries.len() >= policy.urgent_runs {
        // Only the smallest size of which there are a few.
        return growing(GROWTH).skip_while(Option::is_none).map_while(|count| count).collect();
    }
    usual
}
