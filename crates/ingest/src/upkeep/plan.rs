//! What the settled segments need, worked out from one view.

use crate::Sizes;
use crate::fetch::window_of;
use corvid::{Height, Span, ends_on_checkpoint};
use imbl::{OrdMap, ordmap::DiffItem};
use jobs::Workers;
use ledger::{DecoderVersion, FileId, Node, NodeName, Segment, State, Task};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Whole windows, or merged runs of them, that are merged at once.
const FAN_IN: usize = 8;

/// The ranges' worth of events that a segment may have once it is merged, above the history that backfill began with.
/// Eight checkpoints of today's chain fit. The catalogue grows with the inverse of this, and a merge's memory with it.
const MERGED_RANGES: u64 = 5;

/// Segments that one commit gives new outcomes: a window's worth of the tip's.
const DECODED_AT_ONCE: usize = 64;

/// In order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Job {
    /// Store a segment anew, from the source if its own files will not do.
    Restore(Span),
    Compact(Span),
    Decode(DecoderVersion, Span),
    /// Store a segment of a released version in today's format.
    Convert(Span),
}

impl Job {
    pub fn span(self) -> Span {
        let (Job::Restore(span) | Job::Compact(span) | Job::Decode(_, span) | Job::Convert(span)) = self;
        span
    }

    pub fn task(self) -> Task {
        match self {
            Job::Restore(span) | Job::Compact(span) | Job::Convert(span) => Task::Rewrite(span),
            Job::Decode(version, span) => Task::Decode(version, span),
        }
    }
}

/// What one plan leaves for the next, so that each looks only at the end of the catalogue.
#[derive(Default)]
pub(super) struct Progress {
    segments: OrdMap<Height, Arc<Segment>>,
    /// What else the plan went by: the lost files, the active and next decoders, and whether it was quiet.
    terms: (BTreeSet<FileId>, [DecoderVersion; 2], bool),
    /// No job of any node began below this, and neither W nor the frontier was below it.
    idle_end: Height,
    /// How many segments the plan looked at.
    pub examined: usize,
}

pub(super) struct UpkeepPlanner<'a> {
    pub view: &'a State,
    pub sizes: &'a Sizes,
    /// Files that are not expected back.
    pub lost: &'a BTreeSet<FileId>,
    /// Whether to merge whole windows too, which can wait.
    pub is_quiet: bool,
}

impl UpkeepPlanner<'_> {
    /// Every job with its owner, in order of urgency. No two overlap.
    pub fn owned_jobs(&self, progress: &mut Progress) -> Vec<(Job, NodeName)> {
        let workers = Workers::of(self.view);
        let with_owner = |(job, first)| Some((job, owner(self.view, &workers, first, None)?.clone()));
        let mut jobs = Vec::from_iter(self.jobs(progress).into_iter().filter_map(with_owner));
        jobs.sort_unstable();
        jobs
    }

    /// Every node's jobs, each with its first segment.
    fn jobs(&self, progress: &mut Progress) -> Vec<(Job, &Segment)> {
        let (log, decoders) = (&self.view.log, &self.view.decoders);
        let terms = (self.lost.clone(), [decoders.active, decoders.next()], self.is_quiet);
        let from = if terms == progress.terms { self.first_in_doubt(progress) } else { 0 };
        let settled: Vec<&Segment> = log.segments.range(from..log.frontier).map(|(_, segment)| &**segment).collect();
        let (segments, idle_end) = (log.segments.clone(), log.watermark_end());
        *progress = Progress { segments, terms, idle_end, examined: settled.len() };
        let (mut rest, mut jobs) = (&settled[..], Vec::new());
        while let Some(first) = rest.first() {
            let span = |count: usize| Span::new(first.span().start, rest[count - 1].span().end);
            let (count, job) = if self.needs_source(first) {
                (1, Some(Job::Restore(first.span())))
            } else if let Some(version) = self.lacking(first) {
                let count = self.run(rest, DECODED_AT_ONCE, 1).len();
                (count, Some(Job::Decode(version, span(count))))
            } else if let Some(count) = self.mergeable(rest) {
                (count, Some(Job::Compact(span(count))))
            } else {
                (1, log.is_in_released_format(first).then(|| Job::Convert(first.span())))
            };
            job.inspect(|_| progress.idle_end = progress.idle_end.min(first.span().start));
            jobs.extend(job.map(|job| (job, *first)));
            rest = &rest[count..];
        }
        jobs
    }

    /// The first block at which a job may begin, given that none began below the last plan's `idle_end`.
    fn first_in_doubt(&self, progress: &Progress) -> Height {
        let segments = &self.view.log.segments;
        let changed = progress.segments.diff(segments).next().map_or(Height::MAX, |item| match item {
            DiffItem::Add(&start, _) | DiffItem::Remove(&start, _) | DiffItem::Update { new: (&start, _), .. } => start,
        });
        // Whether a job begins at a segment depends on no more than a window's worth of those after it.
        let before = segments.range(..changed.min(progress.idle_end)).nth_back(DECODED_AT_ONCE);
        before.map_or(0, |(&start, _)| start)
    }

    /// Whether it has lost a file that only the source can give again.
    fn needs_source(&self, segment: &Segment) -> bool {
        self.lost.contains(&segment.records) || self.lost.contains(&segment.events)
    }

    /// A decoder version whose outcomes the segment should have and has not. A new one may never succeed, so it is last.
    fn lacking(&self, segment: &Segment) -> Option<DecoderVersion> {
        let decoders = &self.view.decoders;
        let absent = |version| Some(version).filter(|it| !segment.decodings.contains_key(it));
        let lost = segment.decodings.iter().find(|(_, decoding)| self.lost.contains(&decoding.outcomes));
        absent(decoders.active).or(lost.map(|(&version, _)| version)).or(absent(decoders.next()))
    }

    /// The first segment, and as many like it as fit in so many `ranges` with no hole and W not between them.
    fn run<'s>(&self, segments: &'s [&'s Segment], most: usize, ranges: u64) -> &'s [&'s Segment] {
        let (start, mut events) = (segments[0].span().start, segments[0].summary.stored_events);
        let mut joins = |[below, above]: &[&Segment; 2]| {
            events += above.summary.stored_events;
            let (border, end) = (above.span().start, above.span().end);
            let fits = events <= ranges * self.sizes.range_events && end - start <= self.sizes.range_blocks;
            // A merge may never succeed, so it must not stand in for the decoding that W waits for.
            let is_alike = !self.needs_source(above) && self.lacking(above) == self.lacking(below);
            fits && is_alike && below.span().end == border && self.view.watermark_borders().all(|kept| kept != border)
        };
        &segments[..1 + segments.array_windows().take(most - 1).take_while(|pair| joins(pair)).count()]
    }

    /// How many of the first segments are worth merging.
    fn mergeable(&self, segments: &[&Segment]) -> Option<usize> {
        let first = segments[0].span();
        let ranges = most_ranges(self.view, first.start);
        if !ends_on_checkpoint(first.end) {
            let window = window_of(first.last());
            let run = self.run(segments, window.len() as usize, ranges);
            return Some(run.iter().take_while(|it| it.span().end <= window.end).count()).filter(|&count| count > 1);
        }
        let run = self.run(segments, if self.is_quiet { FAN_IN } else { 1 }, ranges);
        let events_per_block = self.sizes.range_events / self.sizes.range_blocks;
        let weights = run.iter().map(|it| it.summary.stored_events + it.span().len() * events_per_block.max(1));
        // Every merge at least doubles the segment that an event is in, so no event is rewritten often.
        let doubles = 2 * weights.clone().max()? <= weights.sum();
        // A checkpoint that comes late can be kept only while a segment ends on it.
        let is_signed = |it: &&Segment| self.view.log.checkpoints.contains_key(&it.span().last());
        let with_next = segments.iter().take(run.len() + 1).map(|it| it.summary.stored_events);
        let is_full = run.len() == FAN_IN || (ranges > 1 && with_next.sum::<u64>() > ranges * self.sizes.range_events);
        (is_full && doubles && run.iter().all(is_signed)).then_some(run.len())
    }
}

/// The ranges' worth that a segment which begins at `start` may hold.
pub(super) fn most_ranges(view: &State, start: Height) -> u64 {
    // Backfill cut its ranges to a good size, and writing all history twice would cost more than it saves.
    if start < view.log.history_end { 1 } else { MERGED_RANGES }
}

/// The worker that looks after a segment: one that has a copy and does not rest if there is one, and `but` only if it is alone.
pub(super) fn owner<'a>(
    view: &'a State,
    workers: &Workers<'a>,
    segment: &Segment,
    but: Option<&'a NodeName>,
) -> Option<&'a NodeName> {
    let holder =
        view.workers_with(view.files.get(segment.events)?.id).find(|&node| Some(node) != but && !workers.rests(node));
    let anyone = || workers.line(segment.span().start).into_iter().find(|&node| Some(node) != but);
    holder.or_else(anyone).or(but.filter(|node| view.nodes.get(node).is_some_and(Node::works)))
}

#[cfg(test)]
mod tests;
