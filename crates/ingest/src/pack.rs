//! From verified blocks to a commit: sealing, indexing, storing and publishing.

use crate::reports::{self, Named};
use crate::{Class, Ingest};
use bytes::Bytes;
use chain::{Block, VerifiedBlock};
use corvid::{Checkpoint, Span};
use holdings_index::{Indexer, SeenEmitters};
use ledger::{ContractsVersion, DecoderVersion, File, Gap, Grant, Segment, State, Summary, Work};
use segment::{Decode, Outcomes, SealError, Sealed, Sealer};
use std::sync::Arc;
use store::{NewFiles, Priority};

pub(crate) use store::Unpublished;

/// Blocks that follow one another, linked by hash, with the checkpoints among them.
#[derive(Default)]
pub(crate) struct Run {
    pub blocks: Vec<VerifiedBlock>,
    pub checkpoints: Vec<Checkpoint>,
}

impl Run {
    /// It must have a block.
    pub fn span(&self) -> Span {
        span_of(&self.blocks)
    }

    pub fn is_parent_of(&self, next: &Block) -> bool {
        self.blocks.last().is_some_and(|last| last.hash() == next.header.parent)
    }
}

fn span_of(blocks: &[VerifiedBlock]) -> Span {
    Span::new(blocks[0].header.height, blocks[0].header.height + blocks.len() as u64)
}

/// A segment whose files are not stored yet.
pub(crate) struct Packed {
    pub summary: Summary,
    contracts: ContractsVersion,
    records: Bytes,
    events: Bytes,
    outcomes: Vec<Outcomes>,
    index: Option<holdings_index::Indexed>,
}

impl Packed {
    /// Indexes a sealed segment. Pure CPU. Only a signed one may come with `earlier`.
    pub fn new(indexer: Indexer, sealed: Sealed, earlier: Option<&SeenEmitters>) -> Self {
        let Sealed { summary, contracts, records, events, outcomes, transfers, .. } = sealed;
        let index = indexer.index(summary.span(), outcomes[0].version, &transfers, earlier);
        // The index is derived data, and a segment without one gets it later.
        let index = index.inspect_err(|error| tracing::warn!(%error, "a segment goes without its index")).ok();
        Self { summary, contracts, records, events, outcomes, index }
    }

    /// Whether `view` has every contract ID that its files use.
    pub fn is_readable_in(&self, view: &State) -> bool {
        let has = |version| view.contracts.includes(version);
        has(self.contracts) && self.index.iter().all(|index| has(index.contracts))
    }

    /// Adds its files to `files` under new names.
    pub fn name(&self, files: &mut NewFiles<'_>) -> Segment {
        let (records, events) = (files.add(&self.records), files.add(&self.events));
        Segment {
            summary: self.summary.clone(),
            records,
            events,
            decodings: self.outcomes.iter().map(|it| (it.version, it.decoding(events))).collect(),
            index: self.index.as_ref().map(|index| index.entry(files.add(&index.bytes))),
        }
    }
}

impl Ingest {
    pub(crate) fn decoder(&self, view: &State, version: DecoderVersion) -> Arc<dyn Decode> {
        (self.decoders)(&view.decoders, version).expect("an ABI is validated before it is registered")
    }

    /// The blocks of a segment that the tip saved, if its files can be read now.
    ///
    /// Such segments are small and many, so none waits for its turn behind the sealing of a range.
    pub(crate) async fn unpack(&self, view: &State, segment: &Segment) -> Option<Vec<VerifiedBlock>> {
        if [segment.records, segment.events].into_iter().any(|id| view.file_loss(id).is_some()) {
            return None;
        }
        let unsealing = segment::Reader::new(&*self.store, view, segment).unsealing().await.ok()?;
        self.cpu.computed(Class::Tip, unsealing).await.ok().map(|(blocks, _)| blocks)
    }

    /// Seals and indexes blocks as one segment. Pure CPU.
    pub(crate) fn pack(
        &self,
        blocks: &[VerifiedBlock],
        checkpoints: &[Checkpoint],
        older_decoders: &[DecoderVersion],
    ) -> Result<Packed, SealError> {
        self.pack_with(older_decoders, |decoders| {
            let mut sealer = Sealer::new(decoders, blocks.iter().map(|block| block.event_count() as usize).sum());
            sealer.use_contracts(&self.ledger.view().contracts);
            blocks.iter().try_for_each(|block| sealer.push(block))?;
            sealer.finish(checkpoints)
        })
    }

    /// The same for blocks that are not all at hand. `seal` may be called again with fewer decoders.
    pub(crate) fn pack_with(
        &self,
        older_decoders: &[DecoderVersion],
        seal: impl Fn(&[Arc<dyn Decode>]) -> Result<Sealed, SealError>,
    ) -> Result<Packed, SealError> {
        let view = self.ledger.view();
        let mut versions = view.decoders.wanted();
        versions.extend(older_decoders.iter().filter(|version| !view.decoders.wanted().contains(version)));
        let mut decoders: Vec<_> = versions.into_iter().map(|version| self.decoder(&view, version)).collect();
        let sealed = loop {
            match seal(&decoders) {
                // A version that W does not vouch for holds up nothing but its own takeover.
                Err(SealError::AntiJoin { version, .. }) if version != view.decoders.active => {
                    decoders.retain(|decoder| decoder.rules().version() != version);
                }
                result => break result?,
            }
        };
        self.note_sealed(&sealed);
        Ok(Packed::new(Indexer::new(&view), sealed, None))
    }

    /// Gives its keys to the locator, and counts the contracts that have no ID. Pure CPU.
    pub(crate) fn note_sealed(&self, sealed: &Sealed) {
        self.candidates.note(&self.ledger.view(), &sealed.unlisted);
        self.locator.iter().for_each(|locator| locator.offer(&sealed.summary, &sealed.keys));
    }

    /// Packs each run as one segment. If that fails, it packs every `unit` blocks apart, and reports those that fail.
    pub(crate) async fn pack_runs(
        self: &Arc<Self>,
        class: Class,
        runs: Vec<Run>,
        unit: u64,
    ) -> (Vec<Packed>, Vec<Gap>) {
        let (mut packed, mut gaps) = (Vec::new(), Vec::new());
        if runs.is_empty() {
            return (packed, gaps);
        }
        let ingest = self.clone();
        let job = move || {
            for run in runs {
                if let Ok(whole) = ingest.pack(&run.blocks, &run.checkpoints, &[]) {
                    packed.push(whole);
                } else if !reports::has_room(&ingest.ledger.view().log, run.span().start) {
                    gaps.push(reports::unknown(run.span(), ledger::GapReason::Unexamined));
                } else {
                    for blocks in run.blocks.chunks(unit as usize) {
                        match ingest.pack(blocks, &run.checkpoints, &[]) {
                            Ok(part) => packed.push(part),
                            Err(error) => gaps.push(reports::unsealed(culprit(blocks, &error), &error)),
                        }
                    }
                }
            }
            (packed, gaps)
        };
        self.cpu.computed(class, job).await
    }

    /// Stores the files that `work` adds, and commits it with those and `stored_before`.
    pub(crate) async fn publish(
        &self,
        grant: &Grant,
        priority: Priority,
        stored_before: &[File],
        work: impl Fn(&mut NewFiles<'_>) -> Work,
    ) -> Result<(), Unpublished> {
        self.store.publish(grant, priority, stored_before, work).await.map(drop)
    }
}

/// The block that an error is about, or else the first.
fn culprit(blocks: &[VerifiedBlock], error: &SealError) -> Named {
    let height = match error {
        SealError::Malformed(height) | SealError::ReadBack(height) | SealError::TimeFalls(height) => Some(*height),
        SealError::AntiJoin { position, .. } => Some(position.block),
        _ => None,
    };
    let block = blocks.iter().find(|block| Some(block.header.height) == height).unwrap_or(&blocks[0]);
    Named { height: block.header.height, hash: block.hash() }
}
