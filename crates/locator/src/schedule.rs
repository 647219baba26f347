//! Works out from a view what the locator still owes, and which node should do each piece.

use crate::{Config, format, overlap};
use corvid::{CHECKPOINT_INTERVAL, Span, ends_on_checkpoint};
use ledger::locator::{MergeId, Run, RunId, Shape};
use ledger::{COPIES, NodeName, Segment, State, Task};
use std::sync::Arc;

/// A merge of small runs makes one at least this many times as large as each. So there are fewer than this many runs of
/// each size, and an entry is written once for each such step. Large ones wait for [`Config::growth`].
const GROWTH: u64 = 3;

/// The most runs in one merge. Each of its shards reads from all of them.
const MOST_INPUTS: usize = 1024;

/// What a run counts as beside its entries, so that those with none are merged too.
const EMPTY_WEIGHT: u64 = 1024;

/// The leading bits of a key that choose its owners. There are about as many ranges as stores, unless each has every file.
pub fn owner_bits(view: &State) -> u8 {
    match view.nodes.iter().filter(|node| node.info.roles.store).count() {
        ..=COPIES => 0,
        stores => format::PARTITION_BITS.min(stores.next_power_of_two().ilog2() as u8),
    }
}

pub fn has_fresh_ranges(view: &State) -> bool {
    view.log.fresh_ranges().next().is_some()
}

pub fn is_backfilling(view: &State) -> bool {
    has_fresh_ranges(view) || view.leases.iter().any(|lease| matches!(lease.task, Task::Range(_)))
}

/// Each settled segment with blocks that no run covers, and those blocks. It costs by them, and not by history.
pub fn unindexed(view: &State) -> impl Iterator<Item = (&Arc<Segment>, Span)> {
    let holes = view.locator.uncovered(Span::new(0, view.log.frontier));
    holes.flat_map(|hole| view.log.segments_in(hole).map(move |segment| (segment, overlap(hole, segment.span()))))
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
pub fn backlog(view: &State) -> u64 {
    holes(view) + shards_owed(view, &Config::default())
}

/// The stretches of settled, stored blocks that have no run yet.
pub fn holes(view: &State) -> u64 {
    let is_owed = |it: &Arc<Segment>| !awaits_compaction(view, it) && view.file_loss(it.events).is_none();
    let holes = view.locator.uncovered(Span::new(0, view.log.frontier));
    holes.filter(|&hole| view.log.segments_in(hole).any(is_owed)).count() as u64
}

pub fn shards_owed(view: &State, config: &Config) -> u64 {
    let begun = view.locator.merges.values().map(|merge| (merge.shape, merge.shards.len()));
    let merges = begun.chain(next_merge(view, 0, config).map(|(_, shape)| (shape, 0)));
    merges.filter(|(shape, _)| shape.shards() > 1).map(|(shape, done)| u64::from(shape.shards()) - done as u64).sum()
}

/// The worker that sealed a segment, and so knows whether its keys are in memory. Failing that, a holder, or any one.
pub fn indexer<'a>(view: &'a State, workers: &[&'a NodeName], segment: &Segment) -> Option<&'a NodeName> {
    let holder = view.workers_with(segment.events).next();
    holder.or(workers.get((segment.events.epoch.0 as usize).checked_rem(workers.len())?).copied())
}

/// The worker that writes a shard of a merge. The owners of its keys take turns, as they have the inputs. Failing those, all do.
pub fn merger<'a>(view: &'a State, workers: &[&'a NodeName], id: MergeId, shard: u32) -> Option<&'a NodeName> {
    let merge = view.locator.merges.get(&id)?;
    let input = view.locator.by_id.get(merge.inputs.last()?)?;
    let owners = Vec::from_iter(
        view.workers_with(input.shards[shard as usize >> (merge.shape.shard_bits - input.shape.shard_bits)]),
    );
    let workers = if owners.is_empty() { workers } else { &owners };
    workers.get((id.0 as usize + shard as usize).checked_rem(workers.len())?).copied()
}

/// The most of the smallest runs that are worth merging, if there are at least `least`.
pub fn next_merge(view: &State, least: usize, config: &Config) -> Option<(Vec<RunId>, Shape)> {
    let merging = view.locator.merging();
    let is_free = |id: &RunId| !merging.contains(id);
    let mut runs: Vec<(&RunId, &Arc<Run>)> = view.locator.by_id.iter().filter(|(id, _)| is_free(id)).collect();
    let weight = |run: &Run| run.checksum.entries.count + EMPTY_WEIGHT;
    runs.sort_by_key(|(_, run)| weight(run));
    let (mut total, mut pages, mut best) = (0, 0, None);
    for (count, (_, run)) in (1..=MOST_INPUTS).zip(&runs) {
        (total, pages) = (total + weight(run), pages + u64::from(run.shape.pages));
        let growth = if total > config.run_entries { config.growth } else { GROWTH };
        if count >= least && growth * weight(run) <= total && pages <= 1 << format::PAGE_BITS {
            best = Some((&runs[..count], pages as u32));
        }
    }
    let (inputs, pages) = best?;
    let is_readable = |run: &Run| run.shards.iter().all(|&file| view.file_loss(file).is_none());
    let entries: u64 = inputs.iter().map(|(_, run)| run.checksum.entries.count).sum();
    let needed = entries.div_ceil(config.run_entries).next_power_of_two().ilog2() as u8;
    let shard_bits = inputs.iter().map(|(_, run)| run.shape.shard_bits).fold(needed.max(owner_bits(view)), u8::max);
    let shape = format::shape_for(pages, entries, shard_bits);
    inputs.iter().all(|(_, run)| is_readable(run)).then(|| (inputs.iter().map(|&(&id, _)| id).collect(), shape))
}
