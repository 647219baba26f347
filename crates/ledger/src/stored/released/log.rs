//! The ingest log, with its segments, gaps and forks.

use super::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watermark {
    pub checkpoint: Checkpoint,
    pub time: Millis,
    pub events: u64,
    pub tree: CompactRange,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conflict {
    pub lower: Checkpoint,
    pub other: Checkpoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pending {
    pub span: Span,
    pub faulty: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IngestLog {
    pub segments: OrdMap<Height, Arc<Segment>>,
    pub checkpoints: OrdMap<Height, Checkpoint>,
    pub pending: OrdMap<Height, Pending>,
    pub gaps: OrdMap<Height, Vec<Gap>>,
    pub frontier: Height,
    pub watermark: Option<Watermark>,
    pub conflict: Option<Conflict>,
    pub stored_events: u64,
}

impl IngestLog {
    pub fn settled_tip(&self) -> Option<&Checkpoint> {
        self.checkpoints.get_max().map(|(_, checkpoint)| checkpoint)
    }

    pub fn watermark_end(&self) -> Height {
        self.watermark.as_ref().map_or(0, |watermark| watermark.checkpoint.end())
    }

    pub fn fresh_ranges(&self) -> impl DoubleEndedIterator<Item = Span> {
        self.pending.values().filter(|pending| !pending.faulty).map(|pending| pending.span)
    }

    pub fn segment_at(&self, block: Height) -> Option<&Arc<Segment>> {
        self.segments.get_prev(&block).map(|(_, segment)| segment).filter(|segment| segment.span().contains(block))
    }

    pub fn segments_in(&self, span: Span) -> impl DoubleEndedIterator<Item = &Arc<Segment>> {
        let first = self.segment_at(span.start).map_or(span.start, |segment| segment.span().start);
        self.segments.range(first..if span.is_empty() { first } else { span.end }).map(|(_, segment)| segment)
    }

    pub fn is_settled_run(&self, span: Span) -> bool {
        let end =
            self.segments_in(span).try_fold(span.start, |at, next| (next.span().start == at).then(|| next.span().end));
        !span.is_empty() && span.end <= self.frontier && end == Some(span.end)
    }

    pub fn hash_before(&self, end: Height) -> Option<B256> {
        let Some(block) = end.checked_sub(1) else { return Some(B256::ZERO) };
        let stored = self.segment_at(block).filter(|segment| segment.span().end == end);
        let signed = self.checkpoints.get(&block).filter(|_| end <= self.frontier);
        stored.map(|segment| segment.summary.last_hash).or(signed.map(|checkpoint| checkpoint.hash))
    }

    fn chain_from(&self, mut start: Height, mut parent: B256) -> impl Iterator<Item = &Arc<Segment>> {
        self.segments.range(start..).map(|(_, segment)| segment).take_while(move |segment| {
            let links = segment.span().start == start && segment.summary.parent == parent;
            (start, parent) = (segment.span().end, segment.summary.last_hash);
            links
        })
    }

    fn chain_above_watermark(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.chain_from(self.watermark_end(), self.watermark.as_ref().map_or(B256::ZERO, |w| w.checkpoint.hash))
    }

    pub fn signer_of(&self, segment: &Segment) -> Option<&Checkpoint> {
        self.checkpoints.get(&segment.span().last()).filter(|checkpoint| checkpoint.hash == segment.summary.last_hash)
    }

    pub fn settle_tip(&mut self) {
        let parent = self.hash_before(self.frontier).expect("the frontier stands on a checkpoint");
        let is_undisputed = |segment: &&Arc<Segment>| {
            self.checkpoints.get(&segment.span().last()).is_none_or(|signed| signed.hash == segment.summary.last_hash)
        };
        let linked = self.chain_from(self.frontier, parent).take_while(is_undisputed);
        let signed = linked.filter_map(|segment| self.signer_of(segment)).last();
        self.frontier = signed.map_or(self.frontier, Checkpoint::end);
    }

    pub fn advance_watermark(&mut self, decoder: DecoderVersion) {
        if self.conflict.is_some() {
            return;
        }
        let (mut tree, mut events) = self.watermark.as_ref().map(|w| (w.tree.clone(), w.events)).unwrap_or_default();
        let mut reached = None;
        let ready =
            |segment: &&Arc<Segment>| segment.span().end <= self.frontier && segment.decodings.contains_key(&decoder);
        for segment in self.chain_above_watermark().take_while(ready) {
            tree.append(&segment.summary.leaves);
            events += segment.summary.stored_events;
            if let Some(&checkpoint) = self.signer_of(segment) {
                reached = Some(Watermark { checkpoint, time: segment.summary.last_time, events, tree: tree.clone() });
            }
        }
        if reached.is_some() {
            self.watermark = reached;
        }
    }

    pub fn note_checkpoint(&mut self, chain: &Chain, checkpoint: Checkpoint) -> Result<(), Refusal> {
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

    pub fn forget_if_unverifiable(&mut self, height: Height) {
        if height < self.frontier && self.segment_at(height).is_some_and(|segment| segment.span().last() != height) {
            self.checkpoints.remove(&height);
        }
    }

    pub fn dispute(&mut self, lower: Checkpoint, from: Height) {
        let other = *self.checkpoints.get_next(&from).expect("a checkpoint stands above every settled block").1;
        if self.conflict.is_none_or(|conflict| lower.height < conflict.lower.height) {
            self.conflict = Some(Conflict { lower, other });
        }
    }

    pub fn hand_to_backfill(&mut self, newest: Checkpoint, cuts: &[Height]) -> Vec<Arc<Segment>> {
        let (start, end) = (self.frontier, newest.end());
        let known = || self.checkpoints.range(start..).map(|(_, checkpoint)| checkpoint);
        let signed: Vec<Span> = known().filter_map(|checkpoint| self.run_signed_by(checkpoint)).collect();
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

    fn run_signed_by(&self, checkpoint: &Checkpoint) -> Option<Span> {
        let span = Span::new(checkpoint.end() - CHECKPOINT_INTERVAL, checkpoint.end());
        let mut run = self.chain_from(span.start, self.segments.get(&span.start)?.summary.parent);
        self.signer_of(run.find(|segment| segment.span().end == span.end)?).map(|_| span)
    }

    pub fn roll_back(&mut self, from: Height) -> Vec<Arc<Segment>> {
        self.clear_gaps(Span::new(from, Height::MAX));
        self.remove_segments(Span::new(from, Height::MAX))
    }

    pub fn make_pending(&mut self, span: Span, faulty: bool) {
        if !span.is_empty() {
            self.pending.insert(span.start, Pending { span, faulty });
        }
    }

    pub fn split_pending(&mut self, border: Height) {
        if let Some((_, &Pending { span, faulty })) = self.pending.get_prev(&border)
            && span.contains(border)
            && ends_on_checkpoint(border)
        {
            self.make_pending(Span::new(span.start, border), faulty);
            self.make_pending(Span::new(border, span.end), faulty);
        }
    }

    pub fn insert_segment(&mut self, segment: Segment) -> Result<(), Refusal> {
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

    pub fn remove_segments(&mut self, span: Span) -> Vec<Arc<Segment>> {
        let removed: Vec<Arc<Segment>> = self.segments_in(span).cloned().collect();
        for segment in &removed {
            self.segments.remove(&segment.span().start);
            self.stored_events -= segment.summary.stored_events;
        }
        removed
    }

    pub fn report_gaps(&mut self, gaps: Vec<Gap>, bounds: Span) -> Result<(), Refusal> {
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

    pub fn clear_gaps(&mut self, span: Span) {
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub summary: Summary,
    pub records: FileId,
    pub events: FileId,
    pub decodings: BTreeMap<DecoderVersion, Decoding>,
    pub index: Option<SegmentIndex>,
}

impl Segment {
    pub fn span(&self) -> Span {
        self.summary.span()
    }

    pub fn files(&self) -> impl Iterator<Item = FileId> + '_ {
        let outcomes = self.decodings.values().map(|decoding| decoding.outcomes);
        [self.records, self.events].into_iter().chain(outcomes).chain(self.index.iter().flat_map(SegmentIndex::files))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decoding {
    pub outcomes: FileId,
    pub decoded: u64,
    pub no_abi: u64,
    pub failed: u64,
}

impl Decoding {
    pub fn events(&self) -> u64 {
        self.decoded + self.no_abi + self.failed
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub leaves: CompactRange,
    pub parent: B256,
    pub last_hash: B256,
    pub first_time: Millis,
    pub last_time: Millis,
    pub committed_events: u64,
    pub stored_events: u64,
    pub committed_content: B256,
    pub stored_content: B256,
}

impl Summary {
    pub fn span(&self) -> Span {
        self.leaves.span()
    }

    pub fn is_complete(&self) -> bool {
        self.stored_events == self.committed_events && self.stored_content == self.committed_content
    }
}

pub fn files_of(segments: &[Arc<Segment>]) -> Vec<FileId> {
    segments.iter().flat_map(|segment| segment.files()).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapKind {
    Missing,
    Duplicate,
    Unexpected,
    Altered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EventRun {
    pub tx_index: u32,
    pub event_index: u32,
    pub count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub blocks: Span,
    pub block_hash: Option<B256>,
    pub events: Option<EventRun>,
    pub kind: GapKind,
    pub note: Option<String>,
}

const REMEMBERED_FORKS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fork {
    pub orphaned: Span,
    pub events: u64,
    pub head_hash: B256,
    pub head_time: Millis,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forks(pub Vector<Fork>);

impl Forks {
    pub fn note(&mut self, removed: &[Arc<Segment>], log: &IngestLog) {
        let is_back = |segment: &Segment| log.hash_before(segment.span().end) == Some(segment.summary.last_hash);
        let orphans = &removed[removed.iter().rposition(|segment| is_back(segment)).map_or(0, |nth| nth + 1)..];
        let (Some(first), Some(last)) = (orphans.first(), orphans.last()) else { return };
        self.0.push_front(Fork {
            orphaned: Span::new(first.span().start, last.span().end),
            events: orphans.iter().map(|segment| segment.summary.stored_events).sum(),
            head_hash: last.summary.last_hash,
            head_time: last.summary.last_time,
        });
        if self.0.len() > REMEMBERED_FORKS {
            self.0.pop_back();
        }
    }
}
