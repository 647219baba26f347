//! Works out from a view what an index still owes: the segments that lack a run, and the runs to merge.

use crate::{Index, interim, overlap};
use corvid::{CHECKPOINT_INTERVAL, Height, Span, ends_on_checkpoint};
use ledger::runs::{Run, RunId, Shape, Summed};
use ledger::{NodeName, Segment, State, Task};
use std::sync::Arc;
use store::owner_bits;

/// A merge of small runs makes one at least this many times as large as each. So there are fewer than this many runs of
/// each size, and an entry is written once for each such step. Large ones wait for [`MergePolicy::growth`].
const GROWTH: u64 = 3;

/// The most runs in one merge. Each of its shards reads from all of them.
const MOST_INPUTS: usize = 1024;

/// So many runs are merged even while more are coming. A look-up reads from each.
const MANY_RUNS: usize = 256;

/// So many segments without a run mean that more runs are coming, and merging waits for those.
pub const MANY_UNINDEXED: usize = 16;

/// What a run counts as beside its entries, so that those with none are merged too.
const EMPTY_WEIGHT: u64 = 1024;

/// A run with so many bits has more shards than any cluster has ranges of keys, and so has them for its size.
pub const LARGE_SHARD_BITS: u8 = 6;

#[derive(Clone, Copy, Debug)]
pub struct MergePolicy {
    /// A merge of more entries than this is large.
    pub large_entries: u64,
    /// A large merge makes a run at least this many times as large as each input.
    pub growth: u64,
    /// With so many runs that are not [full](is_full), a look-up is needlessly slow. They are then merged without a rest, and large
    /// ones like small.
    pub urgent_runs: usize,
}

impl MergePolicy {
    /// Whether a first run from each worker is enough for a merge.
    pub fn has_many_workers(&self, view: &State) -> bool {
        view.workers().count() as u64 >= self.growth
    }
}

/// Whether backfill has work for this node, begun or not.
pub fn may_seal(view: &State, node: &NodeName) -> bool {
    let has_range = || view.leases.iter().any(|it| it.holder == *node && matches!(it.task, Task::Range(_)));
    (has_fresh_ranges(view) || has_range()) && !view.is_source_down()
}

/// Whether a worker's share of the ranges that nobody has yet is down to so many `segments`. Its runs so halve in turn.
///
/// That is only for so many workers that their runs will be merged anyway. The small ones would otherwise stay.
pub fn should_taper(view: &State, segments: usize, policy: &MergePolicy) -> bool {
    let share = || view.log.pending.len().div_ceil(view.workers().count());
    policy.has_many_workers(view) && has_fresh_ranges(view) && share() <= segments
}

fn has_fresh_ranges(view: &State) -> bool {
    view.log.fresh_ranges().next().is_some()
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
/// The tip's small runs are being merged all the time, and do not count. Any merge of a lone run does.
pub fn backlog<I: Index>(view: &State, policy: &MergePolicy) -> u64 {
    let shards = I::families(view).into_iter().map(|(family, _)| owed_shards::<I>(view, family, policy));
    holes::<I>(view) + shards.sum::<u64>()
}

fn owed_shards<I: Index>(view: &State, family: I::Family, policy: &MergePolicy) -> u64 {
    let runs = I::runs(view, family);
    let is_large = |inputs: &[RunId]| {
        inputs.iter().map(|id| runs.by_id[id].checksum.entries()).sum::<u64>() > policy.large_entries
            || inputs.iter().any(|id| view.is_lone(&runs.by_id[id]))
    };
    let begun = runs.merges.values().map(|merge| (merge.inputs.to_vec(), merge.shape, merge.shards.len()));
    let merges = begun.chain(next_merge::<I>(view, family, 0, policy).map(|(inputs, shape)| (inputs, shape, 0)));
    let large = merges.filter(|(inputs, shape, _)| shape.shard_bits > owner_bits(view) || is_large(inputs));
    large.map(|(_, shape, done)| u64::from(shape.shards()) - done as u64).sum()
}

/// Whether `span` is in over so `many` runs that are not full, while its own family has a [`backlog`].
pub fn awaits_merges<I: Index>(
    view: &State,
    (family, span): (I::Family, Span),
    many: usize,
    policy: &MergePolicy,
) -> bool {
    let read = I::runs(view, family).by_id.values().filter(|run| !run.cover_in(span).is_empty());
    let has_holes = || owed::<I>(view, family, span.end).next().is_some();
    can_merge::<I>(view, read, many + 1, policy) && (has_holes() || owed_shards::<I>(view, family, policy) > 0)
}

/// Whether no run could hold a merge of a few like it. A long history is mostly in such runs, however many those are.
fn is_full<I: Index>(view: &State, run: &Run<I::Checksum>, policy: &MergePolicy) -> bool {
    run.shape.shard_bits >= LARGE_SHARD_BITS && shape_of::<I>(view, &[run; GROWTH as usize], policy).is_none()
}

/// Whether so many of `runs` are not full. It costs by a run's shards to tell, so the smallest go by their largest.
fn can_merge<'a, I: Index>(
    view: &State,
    runs: impl Iterator<Item = &'a Arc<Run<I::Checksum>>>,
    count: usize,
    policy: &MergePolicy,
) -> bool {
    let mut runs = Vec::from_iter(runs);
    runs.sort_by_key(|run| run.checksum.entries());
    runs.get(count.saturating_sub(1)).is_some_and(|run| !is_full::<I>(view, run, policy))
}

/// That of a merge of `inputs`, if one run can hold them.
pub(crate) fn shape_of<I: Index>(view: &State, inputs: &[&Run<I::Checksum>], policy: &MergePolicy) -> Option<Shape> {
    I::merged_shape(view, inputs, inputs.iter().map(|run| run.shape.shard_bits).max()?, policy)
}

/// Whether its merges take no rest and yield to nothing: many runs could be merged, or some have a single copy until then.
pub fn is_urgent<I: Index>(view: &State, family: I::Family, policy: &MergePolicy) -> bool {
    let runs = &I::runs(view, family).by_id;
    can_merge::<I>(view, runs.values(), policy.urgent_runs, policy) || runs.values().any(|run| view.is_lone(run))
}

/// Whether no merge is due or begun, however small.
pub fn is_merged<I: Index>(view: &State, policy: &MergePolicy) -> bool {
    let is_merged =
        |family| I::runs(view, family).merges.is_empty() && next_merge::<I>(view, family, 0, policy).is_none();
    I::families(view).into_iter().all(|(family, _)| is_merged(family))
}

/// The settled segments that lack a run, counted once for each family.
pub fn holes<I: Index>(view: &State) -> u64 {
    I::families(view).into_iter().flat_map(|(family, end)| owed::<I>(view, family, end)).count() as u64
}

/// The segments below `end` that lack a run, but for those that wait for compaction.
pub fn owed<I: Index>(view: &State, family: I::Family, end: Height) -> impl Iterator<Item = &Arc<Segment>> {
    unindexed::<I>(view, family, Span::new(0, end)).map(|(it, _)| it).filter(|it| !awaits_compaction(view, it))
}

/// The events of the settled segments that lack a run, in the family that lacks most.
pub fn unindexed_events<I: Index>(view: &State) -> u64 {
    let of_family = |(family, end)| {
        let mut segments = Vec::from_iter(unindexed::<I>(view, family, Span::new(0, end)).map(|(it, _)| it));
        segments.dedup_by_key(|it| it.events);
        segments.iter().map(|it| it.summary.stored_events).sum()
    };
    I::families(view).into_iter().map(of_family).max().unwrap_or(0)
}

/// The worker that sealed a segment, and so knows whether its entries are in memory. Failing that, a holder, or any one.
///
/// What `is_lost` with one node has few other holders, so all workers share it.
pub fn indexer<'a>(
    view: &'a State,
    workers: &[&'a NodeName],
    segment: &Segment,
    is_lost: bool,
) -> Option<&'a NodeName> {
    if is_lost {
        return workers.iter().copied().min_by_key(|worker| jobs::scatter((segment.span().start, worker)));
    }
    let holder = view.workers_with(segment.events).next();
    holder.or(workers.get((segment.events.epoch.0 as usize).checked_rem(workers.len())?).copied())
}

/// The fewest runs that are merged while more are coming. That leaves too few large ones for another merge, if it can.
pub fn least_inputs<I: Index>(view: &State, family: I::Family, policy: &MergePolicy) -> usize {
    let runs = I::runs(view, family);
    if runs.by_id.len() < MANY_RUNS {
        return MANY_RUNS;
    }
    let entries = Vec::from_iter(runs.by_id.values().map(|run| run.checksum.entries()));
    inputs_for(entries, still_grows::<I>(view, family), policy)
}

/// About how many times as many entries a family will have once no more runs are coming.
fn still_grows<I: Index>(view: &State, family: I::Family) -> f64 {
    let (stored, lacking) = (view.log.segments.len(), unindexed::<I>(view, family, Span::new(0, view.log.frontier)));
    (stored + view.log.pending.len()) as f64 / stored.saturating_sub(lacking.count()).max(1) as f64
}

/// The same, given the sizes of the runs so far, and how many times as much there will be in the end.
fn inputs_for(mut entries: Vec<u64>, still_grows: f64, policy: &MergePolicy) -> usize {
    let (total, middle) = (entries.iter().sum::<u64>(), entries.len() / 2);
    let usual = *entries.select_nth_unstable(middle).1 + EMPTY_WEIGHT;
    let first_runs = total as f64 / usual as f64 * still_grows;
    (first_runs as usize / policy.growth.saturating_sub(2).max(1) as usize).clamp(MANY_RUNS, MOST_INPUTS)
}

/// The merge that is due. While more runs are coming, `least` is above zero.
pub fn next_merge<I: Index>(
    view: &State,
    family: I::Family,
    least: usize,
    policy: &MergePolicy,
) -> Option<(Vec<RunId>, Shape)> {
    let leftovers = || interim::leftovers::<I>(view, family, policy).filter(|_| least == 0);
    worthwhile_merge::<I>(view, family, least, policy).or_else(leftovers)
}

/// The smallest runs that are worth merging, or the oldest of those if they need several merges.
fn worthwhile_merge<I: Index>(
    view: &State,
    family: I::Family,
    least: usize,
    policy: &MergePolicy,
) -> Option<(Vec<RunId>, Shape)> {
    let all = I::runs(view, family);
    let merging = all.merging();
    let free = all.by_id.iter().filter(|(id, _)| !merging.contains(id));
    let mut runs: Vec<&Run<I::Checksum>> = free.map(|(_, run)| &**run).collect();
    let shape_of = |inputs: &[&Run<I::Checksum>]| shape_of::<I>(view, inputs, policy);
    runs.retain(|run| !is_full::<I>(view, run, policy));
    runs.sort_by_key(|run| run.checksum.entries());
    let entries = Vec::from_iter(runs.iter().map(|run| run.checksum.entries()));
    let fits = |count| shape_of(&runs[..count]).is_some();
    let counts = worth_merging(&entries, policy, fits);
    let worth = &runs[..*counts.last()?];

    // One node writes a merge's busiest shard, in a time that grows with the merge. So the last ones of a backfill are smaller:
    // half a merge waits no longer once it has as much as is still to come. After the last range, that would leave stragglers.
    let is_last_call = || {
        let listed = entries_of(all.by_id.values().map(|run| &**run));
        let to_come = (listed as f64 * (still_grows::<I>(view, family) - 1.)) as u64;
        let is_half_full = || shape_of(worth).is_some() && shape_of(&worth.repeat(2)).is_none();
        entries_of(worth.iter().copied()) >= to_come && is_half_full()
    };
    let least = if least > 0 && has_fresh_ranges(view) && is_last_call() { 0 } else { least };
    let count = share(&entries, &counts, least, policy, fits)?;
    let inputs = oldest(worth, count, policy, |inputs| shape_of(inputs).is_some());
    let is_readable = inputs.iter().flat_map(|run| &run.shards).all(|&file| view.file_loss(file).is_none());
    is_readable.then_some((inputs.iter().map(|run| run.shards[0]).collect(), shape_of(&inputs)?))
}

fn entries_of<'a, C: Summed + 'a>(runs: impl IntoIterator<Item = &'a Run<C>>) -> u64 {
    runs.into_iter().map(|run| run.checksum.entries() + EMPTY_WEIGHT).sum()
}

/// Which of `counts` to merge now: the last, or if that does not fit one run, a share that leaves enough for another merge.
///
/// While more are coming, it waits for `least`, or for as many as a run can hold.
fn share(
    entries: &[u64],
    counts: &[usize],
    least: usize,
    policy: &MergePolicy,
    fits: impl Fn(usize) -> bool,
) -> Option<usize> {
    let all = *counts.last()?;
    let fitting = if fits(all) { counts } else { &counts[..counts.partition_point(|&count| fits(count))] };
    let most = *fitting.last()?;
    if least > 0 && all - most >= policy.growth as usize {
        return Some(most);
    }
    let total = |count: usize| entries[..count].iter().map(|it| it + EMPTY_WEIGHT).sum::<u64>();
    let even = total(all).div_ceil(total(all).div_ceil(total(most)));
    Some(fitting[fitting.partition_point(|&count| total(count) < even)]).filter(|_| all >= least)
}

/// The runs with the first blocks that have about as many entries as the `count` smallest, and are as well worth merging.
///
/// So history is merged in its order, and what is built from merged runs need not wait for its end.
fn oldest<'a, C: Summed>(
    by_size: &[&'a Run<C>],
    count: usize,
    policy: &MergePolicy,
    fits: impl Fn(&[&Run<C>]) -> bool,
) -> Vec<&'a Run<C>> {
    let smallest = &by_size[..count];
    let wanted = entries_of(smallest.iter().copied());
    let small_enough = by_size.partition_point(|&run| policy.growth * entries_of([run]) <= wanted);
    let mut runs = by_size[..count.max(small_enough)].to_vec();
    // The tip's are never the oldest, and would pile up in a long backfill.
    let is_tiny = |run: &Run<C>| entries_of([run]) <= wanted / MOST_INPUTS as u64;
    let are_many = runs.iter().filter(|run| is_tiny(run)).count() >= MANY_RUNS / 2;
    runs.sort_by_key(|run| (!(are_many && is_tiny(run)), run.cover[0].start));
    let is_needed = |&last: &usize| entries_of(runs[..last].iter().copied()) < wanted && fits(&runs[..=last]);
    runs.truncate(Vec::from_iter(0..runs.len()).partition_point(is_needed));
    if runs.len() < GROWTH as usize { smallest.to_vec() } else { runs }
}

/// Each number of the first runs that is worth merging, in order. `entries` has their sizes, from the smallest.
fn worth_merging(entries: &[u64], policy: &MergePolicy, fits: impl Fn(usize) -> bool) -> Vec<usize> {
    let growing = |large_growth| {
        let mut total = 0;
        (1..=MOST_INPUTS).zip(entries).map(move |(count, entries)| {
            total += entries + EMPTY_WEIGHT;
            let growth = if total > policy.large_entries { large_growth } else { GROWTH };
            (growth * (entries + EMPTY_WEIGHT) <= total).then_some(count)
        })
    };
    let usual = Vec::from_iter(growing(policy.growth).flatten());
    if entries.len() >= policy.urgent_runs && usual.first().is_none_or(|&count| !fits(count)) {
        // Only the smallest size of which there are a few.
        return growing(GROWTH).skip_while(Option::is_none).map_while(|count| count).collect();
    }
    usual
}

#[cfg(test)]
mod tests {
    use super::*;

    const POLICY: MergePolicy = MergePolicy { large_entries: 4 << 20, growth: 8, urgent_runs: 20 };

    /// The sizes of one family's runs, and how many entries merges have written.
    #[derive(Default)]
    struct Sizes(Vec<u64>, u64);

    impl Sizes {
        /// Where a run holds the `most` entries, and full ones are left alone.
        fn add_within(&mut self, entries: u64, most: u64) {
            self.0.insert(self.0.partition_point(|&it| it < entries), entries);
            loop {
                let open = &self.0[..self.0.partition_point(|&it| GROWTH * it <= most)];
                let fits = |count| open[..count].iter().sum::<u64>() <= most;
                let Some(count) = share(open, &worth_merging(open, &POLICY, fits), 0, &POLICY, fits) else { return };
                let merged = self.0.drain(..count).sum();
                self.0.insert(self.0.partition_point(|&it| it < merged), merged);
                self.1 += merged;
            }
        }

        fn add(&mut self, entries: u64, least: impl Fn(&[u64]) -> usize) {
            self.0.push(entries);
            self.0.sort_unstable();
            while let Some(count) =
                worth_merging(&self.0, &POLICY, |_| true).pop().filter(|&count| count >= least(&self.0))
            {
                let merged = self.0.drain(..count).sum();
                self.0.insert(self.0.partition_point(|&it| it < merged), merged);
                self.1 += merged;
            }
        }
    }

    fn backfilled(runs: u64, entries: u64) -> Sizes {
        let mut sizes = Sizes::default();
        for nth in 1..=runs {
            let least =
                |all: &[u64]| if nth < runs { inputs_for(all.into(), runs as f64 / nth as f64, &POLICY) } else { 0 };
            sizes.add(entries - nth * 7919 % (entries / 10), least);
        }
        sizes
    }

    #[test]
    fn a_backfill_of_any_size_leaves_few_runs_and_merges_each_entry_once() {
        for runs in [5, 50, 300, 2000, 6250] {
            let Sizes(left, merged) = backfilled(runs, 32 << 20);
            println!(
                "{runs} runs leave {}, merged {:.2} times",
                left.len(),
                merged as f64 / left.iter().sum::<u64>() as f64
            );
            assert!(left.len() < 8 && merged <= left.iter().sum(), "{runs}: {left:?}, {merged}");
        }
    }

    /// If a run holds the `most` first.
    fn share_of(entries: &[u64], least: usize, most: usize) -> Option<usize> {
        let fits = |count| count <= most;
        share(entries, &worth_merging(entries, &POLICY, fits), least, &POLICY, fits)
    }

    #[test]
    fn the_oldest_runs_are_merged_first_and_the_tips_go_along_once_they_are_many() {
        let first_blocks = |tips: u64| {
            let run = |(start, count)| Run {
                cover: vec![Span::single(start)],
                shape: Shape { pages: 0, shard_bits: 0, row_bits: 0 },
                shards: Vec::new(),
                checksum: ledger::accounts::Fingerprint { count, sum: 0 },
            };
            let history = (0..20).rev().map(|start| (start, (32 << 20) - start));
            let runs = Vec::from_iter((0..tips).map(|nth| (100 + nth, 0)).chain(history).map(run));
            let fits = |inputs: &[&Run<_>]| entries_of(inputs.iter().copied()) < 11 * (31 << 20);
            let inputs = oldest(&Vec::from_iter(&runs), tips as usize + 10, &POLICY, fits);
            Vec::from_iter(inputs.iter().map(|run| run.cover[0].start))
        };
        assert_eq!(first_blocks(40), Vec::from_iter(0..10));
        assert_eq!(first_blocks(200), Vec::from_iter((100..300).chain(0..10)));
    }

    #[test]
    fn the_shares_are_even_in_entries_and_not_in_runs() {
        assert_eq!(share_of(&[vec![4 << 20; 80], vec![32 << 20; 30]].concat(), 0, 105), Some(90));
    }

    #[test]
    fn runs_that_do_not_fit_one_merge_are_shared_evenly_among_several() {
        for (runs, most, expected) in [(40, 45, &[40][..]), (47, 45, &[24, 23]), (100, 45, &[34, 33, 33]), (19, 7, &[])]
        {
            let mut left = runs;
            let merges = std::iter::from_fn(|| share_of(&vec![32 << 20; left], 0, most).inspect(|it| left -= it));
            assert_eq!(Vec::from_iter(merges), expected);
        }
    }

    #[test]
    fn a_full_merge_does_not_wait_for_the_end_of_a_backfill() {
        let now = |runs| share_of(&vec![32 << 20; runs], MANY_RUNS, 35);
        assert_eq!([35, 42, 43, 300].map(now), [None, None, Some(35), Some(35)]);
    }

    /// The zero address fills a run at about a billion events, and the year brings 160 billion.
    #[test]
    fn a_year_of_the_tip_leaves_few_runs_that_are_not_full() {
        for most in [700 << 20, 1 << 30, 1500 << 20, 2 << 30] {
            let (mut sizes, mut open) = (Sizes::default(), 0);
            for _ in 0..250_000 {
                sizes.add_within(640_000, most);
                open = sizes.0.partition_point(|&it| GROWTH * it <= most).max(open);
            }
            let times = sizes.1 as f64 / sizes.0.iter().sum::<u64>() as f64;
            println!("{} runs, {open} at most that were not full, merged {times:.1} times", sizes.0.len());
            assert!(open <= POLICY.urgent_runs + 1 && times < 10.0, "{most}: {open}, {times}");
        }
    }

    #[test]
    fn a_year_of_the_tip_keeps_the_runs_few() {
        const CHECKPOINTS: u64 = 250_000;
        const ENTRIES: u64 = 640_000;
        let (mut sizes, mut counts) = (Sizes(backfilled(6250, 32 << 20).0, 0), Vec::new());
        for _ in 0..CHECKPOINTS {
            sizes.add(ENTRIES, |_| 0);
            counts.push(sizes.0.len());
        }
        let (most, times) = (*counts.iter().max().unwrap(), sizes.1 as f64 / (CHECKPOINTS * ENTRIES) as f64);
        println!(
            "{} runs on average, {most} at most, merged {times:.1} times",
            counts.iter().sum::<usize>() / counts.len()
        );
        // A merge also needs three runs of about one size.
        assert!(most <= POLICY.urgent_runs + 1 && times < 10.0, "{most}, {times}");
    }
}
