//! What the settled segments need, worked out from one view.

use crate::fetch::window_of;
use crate::{Sizes, turns};
use corvid::{Span, ends_on_checkpoint};
use ledger::{DecoderVersion, FileId, NodeName, Segment, State, Task};
use std::collections::BTreeSet;

/// Whole windows, or merged runs of them, that are merged at once.
const FAN_IN: usize = 8;

/// Segments that one commit gives new outcomes: a window's worth of the tip's.
const DECODED_AT_ONCE: usize = 64;

/// In order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Chore {
    /// Store a segment anew, from the source if its own files will not do.
    Restore(Span),
    Compact(Span),
    Decode(DecoderVersion, Span),
}

impl Chore {
    pub fn span(self) -> Span {
        let (Chore::Restore(span) | Chore::Compact(span) | Chore::Decode(_, span)) = self;
        span
    }

    pub fn task(self) -> Task {
        match self {
            Chore::Restore(span) | Chore::Compact(span) => Task::Rewrite(span),
            Chore::Decode(version, span) => Task::Decode(version, span),
        }
    }
}

pub(super) struct Planner<'a> {
    pub view: &'a State,
    pub sizes: &'a Sizes,
    /// Files that are not expected back.
    pub lost: &'a BTreeSet<FileId>,
    /// Whether to merge whole windows too, which can wait.
    pub is_quiet: bool,
}

impl Planner<'_> {
    /// The chores that fall to `node`. No two overlap.
    pub fn chores_of(&self, node: &NodeName) -> Vec<Chore> {
        let log = &self.view.log;
        let settled: Vec<&Segment> = log.segments.range(..log.frontier).map(|(_, segment)| &**segment).collect();
        let (mut rest, mut chores) = (&settled[..], Vec::new());
        while let Some(first) = rest.first() {
            let span = |count: usize| Span::new(first.span().start, rest[count - 1].span().end);
            let (count, chore) = if self.needs_source(first) {
                (1, Some(Chore::Restore(first.span())))
            } else if let Some(version) = self.lacking(first) {
                let count = self.run(rest, DECODED_AT_ONCE).len();
                (count, Some(Chore::Decode(version, span(count))))
            } else if let Some(count) = self.mergeable(rest) {
                (count, Some(Chore::Compact(span(count))))
            } else {
                (1, None)
            };
            chores.extend(chore.filter(|_| keeper(self.view, first, None) == Some(node)));
            rest = &rest[count..];
        }
        chores.sort_unstable();
        chores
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
        absent(decoders.active).or(lost.map(|(&version, _)| version)).or(absent(decoders.newest()))
    }

    /// The first segment, and as many like it as fit in one range with no hole and W not between them.
    fn run<'s>(&self, segments: &'s [&'s Segment], most: usize) -> &'s [&'s Segment] {
        let (start, mut events) = (segments[0].span().start, segments[0].summary.stored_events);
        let mut joins = |[below, above]: &[&Segment; 2]| {
            events += above.summary.stored_events;
            let (border, end) = (above.span().start, above.span().end);
            let fits = events <= self.sizes.range_events && end - start <= self.sizes.range_blocks;
            // A merge may never succeed, so it must not stand in for the decoding that W waits for.
            let is_alike = !self.needs_source(above) && self.lacking(above) == self.lacking(below);
            fits && is_alike && below.span().end == border && border != self.view.log.watermark_end()
        };
        &segments[..1 + segments.array_windows().take(most - 1).take_while(|pair| joins(pair)).count()]
    }

    /// How many of the first segments are worth merging.
    fn mergeable(&self, segments: &[&Segment]) -> Option<usize> {
        let first = segments[0].span();
        if !ends_on_checkpoint(first.end) {
            let window = window_of(first.last());
            let run = self.run(segments, window.len() as usize);
            return Some(run.iter().take_while(|it| it.span().end <= window.end).count()).filter(|&count| count > 1);
        }
        let run = self.run(segments, if self.is_quiet { FAN_IN } else { 1 });
        let events_per_block = self.sizes.range_events / self.sizes.range_blocks;
        let weights = run.iter().map(|it| it.summary.stored_events + it.span().len() * events_per_block.max(1));
        // Every merge at least doubles the segment that an event is in, so no event is rewritten often.
        let doubles = 2 * weights.clone().max()? <= weights.sum();
        // A checkpoint that comes late can be kept only while a segment ends on it.
        let is_signed = |it: &&Segment| self.view.log.checkpoints.contains_key(&it.span().last());
        (run.len() == FAN_IN && doubles && run.iter().all(is_signed)).then_some(FAN_IN)
    }
}

/// The worker that looks after a segment: one that has a copy if there is one, and `but` only if it is alone.
pub(super) fn keeper<'a>(view: &'a State, segment: &Segment, but: Option<&'a NodeName>) -> Option<&'a NodeName> {
    let is_worker = |node: &&NodeName| view.nodes.get(node).is_some_and(turns::is_worker);
    let holders = view.files.get(segment.events)?.copies.iter().map(|copy| &copy.node);
    let holder = holders.filter(is_worker).find(|&node| Some(node) != but);
    let anyone = || turns::line(view, segment.span().start).into_iter().find(|&node| Some(node) != but);
    holder.or_else(anyone).or(but.filter(is_worker))
}
