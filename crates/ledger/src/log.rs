//! The ingest log and its watermark.
//!
//! The frontier splits the chain. Below it every block is in a settled segment, pending, or leased as a range, and
//! every segment links by hash to a signed checkpoint. Above it are the tip owner's segments, which may yet be orphaned.
//! W moves only over settled segments, and nothing removes those: they are only replaced by the same blocks.

use crate::command::require;
use crate::merkle::CompactRange;
use crate::{DecoderVersion, Gap, Refusal, Segment};
use corvid::{B256, CHECKPOINT_INTERVAL, Chain, Checkpoint, Height, Millis, Span, ends_on_checkpoint};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Everything through `checkpoint` is here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watermark {
    pub checkpoint: Checkpoint,
    pub time: Millis,
    pub events: u64,
    pub tree: CompactRange,
}

/// Two validly signed checkpoints that cannot both be true.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conflict {
    pub lower: Checkpoint,
    /// At the same height as `lower`, or above it and not its descendant.
    pub other: Checkpoint,
}

/// Settled blocks that nobody has stored or leased.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pending {
    pub span: Span,
    /// A worker has tried every endpoint for them and failed.
    pub faulty: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IngestLog {
    /// By first block. They never overlap.
    pub segments: OrdMap<Height, Arc<Segment>>,
    /// By height: those at the ends of segments and ranges, and the newest. Record pages hold the rest.
    pub checkpoints: OrdMap<Height, Checkpoint>,
    /// By first block.
    pub pending: OrdMap<Height, Pending>,
    /// By first block.
    pub gaps: OrdMap<Height, Vec<Gap>>,
    /// The first block that is the tip owner's to store.
    pub frontier: Height,
    /// The end of the blocks that the chain already had when this cluster began, and that backfill was first given.
    pub history_end: Height,
    /// The last epoch of an earlier release, if one wrote this ledger. A segment written up to then is in its format.
    pub released_until: Option<crate::Epoch>,
    pub watermark: Option<Watermark>,
    pub conflict: Option<Conflict>,
    /// Events in all segments, certified or not.
    pub stored_events: u64,
}

impl IngestLog {
    /// Whether its events are still as an earlier release stored them.
    pub fn is_in_released_format(&self, segment: &Segment) -> bool {
        Some(segment.events.epoch) <= self.released_until
    }

    /// The newest checkpoint known.
    pub fn settled_tip(&self) -> Option<&Checkpoint> {
        self.checkpoints.get_max().map(|(_, checkpoint)| checkpoint)
    }

    /// W + 1, or 0 before the first checkpoint.
    pub fn watermark_end(&self) -> Height {
        self.watermark.as_ref().map_or(0, |watermark| watermark.checkpoint.end())
    }

    /// The end of the blocks that answers may be certified for: W + 1, unless a conflict disputes some of them.
    pub fn certified_end(&self) -> Height {
        self.watermark_end().min(self.undisputed_end())
    }

    /// The end of the blocks that no conflict is known to touch.
    pub fn undisputed_end(&self) -> Height {
        self.conflict.map_or(Height::MAX, |conflict| conflict.lower.end() - CHECKPOINT_INTERVAL)
    }

    /// The end of the blocks that link unbroken from W, with no fall in time. Provisional answers may use them.
    pub fn linked_end(&self) -> Height {
        let in_order = self.chain_above_watermark().take_while(|segment| !self.time_falls_before(segment));
        in_order.last().map_or(self.watermark_end(), |segment| segment.span().end)
    }

    /// The pending ranges that no worker has failed at, lowest first.
    pub fn fresh_ranges(&self) -> impl DoubleEndedIterator<Item = Span> {
        self.pending.values().filter(|pending| !pending.faulty).map(|pending| pending.span)
    }

    pub fn segment_at(&self, block: Height) -> Option<&Arc<Segment>> {
        self.segments.get_prev(&block).map(|(_, segment)| segment).filter(|segment| segment.span().contains(block))
    }

    /// The segments that overlap `span`, in order.
    pub fn segments_in(&self, span: Span) -> impl DoubleEndedIterator<Item = &Arc<Segment>> {
        let first = self.segment_at(span.start).map_or(span.start, |segment| segment.span().start);
        self.segments.range(first..if span.is_empty() { first } else { span.end }).map(|(_, segment)| segment)
    }

    /// Whether `span` is made of whole, settled segments with no hole among them.
    pub fn is_settled_run(&self, span: Span) -> bool {
        span.end <= self.frontier && self.is_run(span)
    }

    /// The same, settled or not.
    pub(crate) fn is_run(&self, span: Span) -> bool {
        let end =
            self.segments_in(span).try_fold(span.start, |at, next| (next.span().start == at).then(|| next.span().end));
        !span.is_empty() && end == Some(span.end)
    }

    /// The hash of the block before `end`, if a checkpoint or a segment's border gives it.
    pub fn hash_before(&self, end: Height) -> Option<B256> {
        let Some(block) = end.checked_sub(1) else { return Some(B256::ZERO) };
        let stored = self.segment_at(block).filter(|segment| segment.span().end == end);
        let signed = self.checkpoints.get(&block).filter(|_| end <= self.frontier);
        stored.map(|segment| segment.summary.last_hash).or(signed.map(|checkpoint| checkpoint.hash))
    }

    /// The segments that follow one another, linked by hash, from block `start` whose parent is `parent`.
    fn chain_from(&self, mut start: Height, mut parent: B256) -> impl Iterator<Item = &Arc<Segment>> {
        self.segments.range(start..).map(|(_, segment)| segment).take_while(move |segment| {
            let links = segment.span().start == start && segment.summary.parent == parent;
            (start, parent) = (segment.span().end, segment.summary.last_hash);
            links
        })
    }

    pub(crate) fn chain_above_watermark(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.chain_from(self.watermark_end(), self.watermark.as_ref().map_or(B256::ZERO, |w| w.checkpoint.hash))
    }

    /// The checkpoint that signs the last block of `segment`.
    pub(crate) fn signer_of(&self, segment: &Segment) -> Option<&Checkpoint> {
        self.checkpoints.get(&segment.span().last()).filter(|checkpoint| checkpoint.hash == segment.summary.last_hash)
    }

    /// Moves the frontier over the tip's segments as far as a checkpoint signs them.
    pub(crate) fn settle_tip(&mut self) {
        let parent = self.hash_before(self.frontier).expect("the frontier stands on a checkpoint");
        let is_undisputed = |segment: &&Arc<Segment>| {
            self.checkpoints.get(&segment.span().last()).is_none_or(|signed| signed.hash == segment.summary.last_hash)
        };
        let linked = self.chain_from(self.frontier, parent).take_while(is_undisputed);
        let signed = linked.filter_map(|segment| self.signer_of(segment)).last();
        self.frontier = signed.map_or(self.frontier, Checkpoint::end);
    }

    /// The highest checkpoint above W that linked, settled, decoded and readable segments reach, and not past `limit`.
    /// It stops where time falls, since answers by time would be wrong.
    pub(crate) fn next_watermark(
        &self,
        decoder: DecoderVersion,
        limit: Height,
        is_readable: impl Fn(&Segment) -> bool,
    ) -> Option<Watermark> {
        let end = self.frontier.min(limit);
        let (mut tree, mut events) = self.watermark.as_ref().map(|w| (w.tree.clone(), w.events)).unwrap_or_default();
        let (mut reached, mut time) = (None, self.watermark.as_ref().map_or(0, |w| w.time));
        let ready = |segment: &&Arc<Segment>| segment.span().end <= end && segment.decodings.contains_key(&decoder);
        for segment in self.chain_above_watermark().take_while(ready).take_while(|segment| is_readable(segment)) {
            if segment.summary.first_time < std::mem::replace(&mut time, segment.summary.last_time) {
                break;
            }
            tree.append(&segment.summary.leaves);
            events += segment.summary.stored_events;
            if let Some(&checkpoint) = self.signer_of(segment) {
                reached = Some(Watermark { checkpoint, time: segment.summary.last_time, events, tree: tree.clone() });
            }
        }
        reached
    }

    /// Keeps a checkpoint, or the conflict that it reveals.
    pub(crate) fn note_checkpoint(&mut self, chain: &Chain, checkpoint: Checkpoint) -> Result<(), Refusal> {
        let known = self.checkpoints.get(&checkpoint.height).copied();
        if known == Some(checkpoint) {
            return Ok(());
        }
        require!(checkpoint.is_signed_by(chain), "the checkpoint at {} is not signed by this chain", checkpoint.height);
        let settled = self.hash_before(checkpoint.end()).filter(|_| checkpoint.end() <= self.frontier);
        if settled.or(known.map(|known| known.hash)).is_some_and(|hash| hash != checkpoint.hash) {
            self.dispute(checkpoint, checkpoint.height);
        } else {
            self.checkpoints.insert(checkpoint.height, checkpoint);
        }
        Ok(())
    }

    /// The ledger cannot see inside a settled segment, so a checkpoint there counts only against one reported with it.
    pub(crate) fn forget_if_unverifiable(&mut self, height: Height) {
        if height < self.frontier && self.segment_at(height).is_some_and(|segment| segment.span().last() != height) {
            self.checkpoints.remove(&height);
        }
    }

    /// Records that `lower` is contradicted by the first known checkpoint at or above `from`. The lowest dispute stays.
    pub(crate) fn dispute(&mut self, lower: Checkpoint, from: Height) {
        let other = *self.checkpoints.get_next(&from).expect("a checkpoint stands above every settled block").1;
        if self.conflict.is_none_or(|conflict| lower.height < conflict.lower.height) {
            self.conflict = Some(Conflict { lower, other });
        }
    }

    /// Moves the frontier to `newest`, and makes the blocks that it passes pending, in ranges that end at `cuts`.
    ///
    /// The tip's segments stay if they fill a checkpoint's blocks and it signs them, or stand above `newest` and do not
    /// contradict it. The others cannot be told from orphans, so they leave the log, and are returned.
    pub(crate) fn hand_to_backfill(&mut self, newest: Checkpoint, cuts: &[Height]) -> Vec<Arc<Segment>> {
        let (start, end) = (self.frontier, newest.end());
        if start == 0 {
            self.history_end = end;
        }
        let known = || self.checkpoints.range(start..).map(|(_, checkpoint)| checkpoint);
        let signed: Vec<Span> = known().filter_map(|checkpoint| self.run_signed_by(checkpoint)).collect();
        // A range ends on each checkpoint known, so that its blocks are held against it.
        let mut borders: BTreeSet<Height> = known().map(Checkpoint::end).collect();
        borders.extend(signed.iter().map(|span| span.start).chain(cuts.iter().copied()));

        let mut orphans = Vec::new();
        for border in
            borders.into_iter().filter(|&border| start < border && border <= end && ends_on_checkpoint(border))
        {
            let span = Span::new(self.frontier, border);
            if !signed.contains(&span) {
                orphans.extend(self.remove_segments(span));
                self.make_pending(span, false);
            }
            self.frontier = border;
        }
        if self.segments.get(&end).is_some_and(|above| above.summary.parent != newest.hash) {
            orphans.extend(self.roll_back(end));
        }
        orphans
    }

    /// The blocks since the checkpoint before this one, if all are stored and link to it.
    fn run_signed_by(&self, checkpoint: &Checkpoint) -> Option<Span> {
        let span = Span::new(checkpoint.end() - CHECKPOINT_INTERVAL, checkpoint.end());
        let mut run = self.chain_from(span.start, self.segments.get(&span.start)?.summary.parent);
        self.signer_of(run.find(|segment| segment.span().end == span.end)?).map(|_| span)
    }

    /// Removes the segments and gaps that reach `from` or higher, and returns the segments.
    pub(crate) fn roll_back(&mut self, from: Height) -> Vec<Arc<Segment>> {
        self.clear_gaps(Span::new(from, Height::MAX));
        self.remove_segments(Span::new(from, Height::MAX))
    }

    pub(crate) fn make_pending(&mut self, span: Span, faulty: bool) {
        if !span.is_empty() {
            self.pending.insert(span.start, Pending { span, faulty });
        }
    }

    pub(crate) fn split_pending(&mut self, border: Height) {
        if let Some((_, &Pending { span, faulty })) = self.pending.get_prev(&border)
            && span.contains(border)
            && ends_on_checkpoint(border)
        {
            self.make_pending(Span::new(span.start, border), faulty);
            self.make_pending(Span::new(border, span.end), faulty);
        }
    }

    /// Adds a segment to free blocks, once its records show that what was stored is what the chain committed to.
    pub(crate) fn insert_segment(&mut self, segment: Segment) -> Result<(), Refusal> {
        let (span, summary) = (segment.span(), &segment.summary);
        require!(!span.is_empty() && summary.leaves.is_well_formed(), "the summary of {span} is malformed");
        require!(self.segments_in(span).next().is_none(), "some of {span} is stored already");
        require!(summary.is_complete(), "the events stored for {span} are not those that the chain committed to");
        require!(
            segment.decodings.values().all(|decoding| decoding.events() == summary.stored_events),
            "the outcomes for {span} do not account for every event"
        );
        let inner: Vec<Height> = self.checkpoints.range(span.start..span.last()).map(|(&height, _)| height).collect();
        for height in inner {
            self.checkpoints.remove(&height);
        }
        self.clear_gaps(span);
        self.stored_events += summary.stored_events;
        self.segments.insert(span.start, Arc::new(segment));
        Ok(())
    }

    /// Removes the segments that overlap `span`, and returns them.
    pub(crate) fn remove_segments(&mut self, span: Span) -> Vec<Arc<Segment>> {
        let removed: Vec<Arc<Segment>> = self.segments_in(span).cloned().collect();
        for segment in &removed {
            self.segments.remove(&segment.span().start);
            self.stored_events -= segment.summary.stored_events;
        }
        removed
    }

    /// Replaces the reports on the blocks that `gaps` name, which must be free and within `bounds`.
    pub(crate) fn report_gaps(&mut self, gaps: Vec<Gap>, bounds: Span) -> Result<(), Refusal> {
        for gap in &gaps {
            let is_free = bounds.covers(gap.blocks) && self.segments_in(gap.blocks).next().is_none();
            require!(is_free && !gap.blocks.is_empty(), "no gap can be reported in {}", gap.blocks);
            self.clear_gaps(gap.blocks);
        }
        for gap in gaps {
            self.gaps.entry(gap.blocks.start).or_default().push(gap);
        }
        Ok(())
    }

    /// Forgets the reports on `span`. One that names more blocks keeps the others.
    pub(crate) fn clear_gaps(&mut self, span: Span) {
        let from = self.gaps.range(..span.start).next_back().map_or(span.start, |(&start, _)| start);
        let touched: Vec<Height> = (self.gaps.range(from..span.end))
            .filter(|(_, gaps)| gaps.iter().any(|gap| gap.blocks.overlaps(span)))
            .map(|(&start, _)| start)
            .collect();
        let removed: Vec<Gap> = touched.iter().filter_map(|start| self.gaps.remove(start)).flatten().collect();
        for gap in removed {
            let below = Span::new(gap.blocks.start, gap.blocks.end.min(span.start));
            let above = Span::new(gap.blocks.start.max(span.end), gap.blocks.end);
            for blocks in [below, above].into_iter().filter(|blocks| !blocks.is_empty()) {
                self.gaps.entry(blocks.start).or_default().push(Gap { blocks, ..gap.clone() });
            }
        }
    }
}
