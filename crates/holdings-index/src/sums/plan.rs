//! Works out from a view which jobs are due. Pure CPU.

use super::Config;
use super::legs::events_in;
use accounts::{Family, LARGE_SHARD_BITS};
use corvid::{Height, Span};
use itertools::Itertools;
use ledger::sums::{Number, Piece, Region};
use ledger::{FileId, State};
use locator::Spans;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// A job seeks each wallet in each run. So it waits for the merges that are due while its blocks are in more runs than this that
/// could be merged, unless it has few seeks all the same.
pub const FEW_RUNS: usize = 32;
const FEW_SEEKS: u64 = 1 << 18;

/// While runs or their merges are still to come, sums are built in *waves* over the blocks that are done. A wave has so many events
/// at least, and so many for each row of the members.
pub const WAVE_EVENTS: u64 = 1 << 28;
const WAVE_EVENTS_PER_ROW: u64 = 256;

/// Each wave leaves every member a piece, which questions read. So it has half of what is left, but within these parts of history.
const WAVE_PARTS: RangeInclusive<u64> = 4..=8;

/// A merge of small files makes one at least this many times as large as each.
const GROWTH: u64 = 3;

/// The same where they have over a quarter of what a file holds. It leaves alone the files of one job.
const LARGE_GROWTH: u64 = 6;

/// What a file counts as beside its bytes, so that those with none are merged too.
const EMPTY_BYTES: u64 = 4096;

/// A member's pieces in larger files are joined when there are so many in a row, of which none has over a quarter of the blocks.
const LONG_ROW: usize = 8;
const MOST_INPUTS: usize = 64;

/// The end of the settled blocks that follow one another from the first. W gets there once the archive has them.
fn settled_end(view: &State) -> Height {
    let above = Span::new(view.log.watermark_end(), view.log.frontier.min(view.log.undisputed_end()));
    let mut end = above.start;
    for span in view.log.segments_in(above).map(|segment| segment.span()) {
        if span.start != end || span.end > above.end {
            break;
        }
        end = span.end;
    }
    end
}

/// Each member's pieces in order, with the file of each. Those of jobs that build have none.
type Rows = BTreeMap<Number, Vec<(Span, Option<FileId>)>>;

pub struct Plan<'a> {
    view: &'a State,
    config: &'a Config,
    family: Family,
    rows: Rows,
    /// The files that a job reads, or that cannot be read.
    taken: BTreeSet<FileId>,
    pub jobs: Vec<Region>,
    /// How many more jobs wait, although runs have many events for them.
    pub postponed: usize,
}

impl<'a> Plan<'a> {
    /// `end` is that of the blocks which the family is kept for.
    pub fn new(view: &'a State, config: &'a Config, (family, end): (Family, Height)) -> Self {
        let sums = &view.sums;
        let mut rows: Rows = sums.members.keys().map(|&number| (number, Vec::new())).collect();
        let mut taken = BTreeSet::from_iter(sums.files.keys().copied().filter(|&id| view.file_loss(id).is_some()));
        let mut regions = Vec::from_iter(sums.files.iter().map(|(&id, file)| (&file.region, Some(id))));
        for job in sums.jobs.values() {
            let inputs = sums.inputs(job).map(|(id, _)| id).collect_vec();
            regions.extend(inputs.is_empty().then_some((&**job, None)));
            taken.extend(inputs);
        }
        for (region, file) in regions.into_iter().filter(|(region, _)| region.family == family) {
            sums.pieces(region).into_iter().for_each(|(it, span)| rows.entry(it).or_default().push((span, file)));
        }
        rows.values_mut().for_each(|row| row.sort_by_key(|(span, _)| span.start));
        let mut plan = Self { view, config, family, rows, taken, jobs: Vec::new(), postponed: 0 };
        plan.build(end.min(settled_end(view)));
        plan.merge_small();
        plan.reclaim();
        if !view.is_backfilling() {
            plan.merge_rows();
        }
        plan
    }

    /// A job for each span that some members lack.
    fn build(&mut self, end: Height) {
        let mut lacking = BTreeMap::<_, Vec<Number>>::new();
        for (&member, row) in &self.rows {
            let mut start = 0;
            for had in row.iter().map(|(span, _)| *span).chain([Span::new(end, end)]) {
                if start < had.start.min(end) {
                    lacking.entry((start, had.start.min(end))).or_default().push(member);
                }
                start = had.end;
            }
        }
        for ((start, end), members) in lacking {
            let rows = members.iter().map(|it| u64::from(self.view.sums.members[it].rows)).sum();
            if let Some(ready) = self.ready(Span::new(start, end), rows) {
                self.open(members.into_iter().map(|member| (member, ready)).collect());
            } else {
                let (span, short) = (Span::new(start, end), self.config.scanned_events);
                self.postponed += usize::from(events_in(self.view, self.indexed(span), short) >= short);
            }
        }
    }

    /// The blocks of `span` up to the first that has no run.
    fn indexed(&self, span: Span) -> Span {
        let first_hole = self.view.accounts.of(self.family).uncovered(span).next();
        Span::new(span.start, first_hole.map_or(span.end, |hole| hole.start))
    }

    /// The blocks of `span` that are to be built now. To build them bit by bit would cost a read of each wallet every time.
    fn ready(&self, span: Span, rows: u64) -> Option<Span> {
        let (view, short, indexed) = (self.view, self.config.scanned_events, self.indexed(span));
        let is_short = |span: Span| span.is_empty() || events_in(view, span, short) < short;
        let is_growing = view.is_backfilling() && span.end == settled_end(view);
        let few = FEW_RUNS.max((FEW_SEEKS / rows.max(1)) as usize);
        let has_few_runs = || !accounts::awaits_merges(view, self.family, indexed, few);
        let is_awaited = view.is_backfilling() && self.awaited_end(span).is_some_and(|end| end <= indexed.end);
        if !is_growing && is_short(span) {
            Some(span)
        } else if (is_awaited || (!is_growing && is_short(Span::new(indexed.end, span.end)))) && has_few_runs() {
            Some(indexed).filter(|it| !it.is_empty())
        } else {
            self.wave(span, rows)
        }
    }

    /// Once the blocks through here are indexed, `span` does not wait for later ones, which may be long in coming. A new
    /// decoder needs those that the active one has sums of. After the first backfill, a member with no sums needs history.
    fn awaited_end(&self, span: Span) -> Option<Height> {
        let (view, active) = (self.view, Family::Undecoded(self.view.decoders.active));
        let of_active = view.sums.files.values().filter(|file| file.region.family == active);
        let summed_end = || of_active.flat_map(|it| view.sums.pieces(&it.region)).map(|(_, span)| span.end).max();
        let is_next = self.family != active && self.family == Family::Undecoded(view.decoders.next());
        let history_end = view.log.history_end;
        let end = is_next.then(summed_end).flatten().or((span.start == 0).then_some(history_end));
        end.filter(|&end| span.start < end && end <= span.end)
    }

    /// The longest stretch of `span` that large runs cover, if it has enough. A job may read earlier blocks too, so it has no hole
    /// before it.
    fn wave(&self, span: Span, rows: u64) -> Option<Span> {
        let (view, log, runs) = (self.view, &self.view.log, self.view.accounts.of(self.family));
        let indexed = self.indexed(Span::new(0, span.end));
        let stored = log.segments.len().max(1) as u64;
        let history = log.stored_events / stored * (stored + log.pending.len() as u64);
        let large = runs.by_id.values().filter(|run| run.shape.shard_bits >= LARGE_SHARD_BITS);
        let covered = Spans::union(large.flat_map(|run| run.cover_in(span)).copied().collect());
        let stretches = covered.within(span).filter(|&it| indexed.covers(it));
        let (events, longest) = stretches.map(|it| (events_in(view, it, u64::MAX), it)).max()?;
        let left = history.saturating_sub(events_in(view, Span::new(0, span.start), u64::MAX));
        let share = (left / 2).clamp(history / WAVE_PARTS.end(), history / WAVE_PARTS.start());
        (events >= share.max(WAVE_EVENTS).max(WAVE_EVENTS_PER_ROW * rows)).then_some(longest)
    }

    fn open(&mut self, pieces: Vec<Piece>) {
        self.jobs.push(self.view.sums.region(self.family, pieces));
    }

    fn merge(&mut self, files: Vec<FileId>) {
        let sums = &self.view.sums;
        self.open(files.iter().flat_map(|id| sums.pieces(&sums.files[id].region)).collect());
        self.taken.extend(files);
    }

    fn bytes(&self, file: FileId) -> u64 {
        self.view.files.get(file).map_or(0, |it| it.bytes)
    }

    fn free(&self) -> Vec<FileId> {
        let own = self.view.sums.files.iter().filter(|(_, file)| file.region.family == self.family);
        own.map(|(&id, _)| id).filter(|id| !self.taken.contains(id)).collect()
    }

    /// The most of the smallest files that are worth merging, whatever they hold.
    fn merge_small(&mut self) {
        let weight = |id: &FileId| self.bytes(*id) + EMPTY_BYTES.min(self.config.file_bytes as u64 / 64);
        let (mut files, mut total, mut best) = (self.free().into_iter().sorted_by_key(weight).collect_vec(), 0, 0);
        for (count, file) in (1..).zip(&files) {
            total += weight(file);
            let most = self.config.file_bytes as u64;
            if total <= most && weight(file) * if total <= most / 4 { GROWTH } else { LARGE_GROWTH } <= total {
                best = count;
            }
        }
        files.truncate(best);
        if !files.is_empty() {
            self.merge(files);
        }
    }

    /// Writes a file anew once under half of it is read.
    fn reclaim(&mut self) {
        for id in self.free() {
            let file = &self.view.sums.files[&id];
            if self.view.sums.area(&file.region) < file.area / 2 {
                self.merge(vec![id]);
            }
        }
    }

    /// Such a merge is too large for one job, and is divided by member. So files get fewer members as they get more blocks.
    fn merge_rows(&mut self) {
        for row in std::mem::take(&mut self.rows).into_values().dedup() {
            let is_full = |id| {
                self.view.sums.files[&id].region.is_of_one() && self.bytes(id) >= self.config.file_bytes as u64 / 4
            };
            let free = row
                .into_iter()
                .filter_map(|(span, file)| Some((span, file.filter(|&id| !is_full(id) && !self.taken.contains(&id))?)));
            let free = free.collect_vec();
            let stretches = free.chunk_by(|a, b| a.0.end == b.0.start);
            let from_each = stretches.flat_map(|all| (0..all.len()).map(move |first| &all[first..]));
            let longest = |all: &[(Span, FileId)]| {
                let is_even = |some: &&[(Span, FileId)]| {
                    some.iter().all(|(span, _)| 4 * span.len() <= some[some.len() - 1].0.end - some[0].0.start)
                };
                let some = (LONG_ROW..=all.len().min(MOST_INPUTS)).rev().map(|len| &all[..len]).find(is_even)?;
                Some(some.iter().map(|(_, file)| *file).unique().collect_vec())
            };
            if let Some(files) = from_each.filter_map(longest).next() {
                self.merge(files);
            }
        }
    }
}

#[cfg(test)]
mod model;
