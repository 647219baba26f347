//! From verified blocks to a commit: sealing, indexing, storing and publishing.

use crate::reports::{self, Named};
use crate::{Class, Ingest};
use accounts::emitters::SeenEmitters;
use accounts::format::{Batch, Collector};
use accounts::{Family, Fingerprint};
use bytes::Bytes;
use chain::{Block, VerifiedBlock};
use corvid::{Checkpoint, Span};
use futures::future::OptionFuture;
use ledger::{ContractsVersion, DecoderVersion, Decoding, File, FileId, Gap, Grant, Segment, State, Summary, Work};
use runs::Offer;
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
    pub legs: Legs,
}

/// The fingerprints of some blocks' legs. The indexes keep their batches for as long as this lives.
pub(crate) struct Legs {
    fingerprints: Vec<(Family, Fingerprint)>,
    pub offers: Vec<Offer>,
}

impl Legs {
    fn of(&self, family: Family) -> Option<Fingerprint> {
        self.fingerprints.iter().find_map(|&(own, fingerprint)| (own == family).then_some(fingerprint))
    }

    /// The ledger's entry for `outcomes`, once they are stored in `file`.
    pub fn decoding(&self, outcomes: &Outcomes, file: FileId) -> Decoding {
        Decoding { legs: self.of(Family::Undecoded(outcomes.version)), ..outcomes.decoding(file) }
    }
}

impl Packed {
    /// Whether `view` has every contract ID that its files use.
    pub fn is_readable_in(&self, view: &State) -> bool {
        view.contracts.includes(self.contracts)
    }

    /// Adds its files to `files` under new names.
    pub fn name(&self, files: &mut NewFiles<'_>) -> Segment {
        let (records, events) = (files.add(&self.records), files.add(&self.events));
        Segment {
            summary: self.summary.clone(),
            records,
            events,
            decodings: self.outcomes.iter().map(|it| (it.version, self.legs.decoding(it, events))).collect(),
            index: None,
            legs: self.legs.of(Family::Balances),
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
        let collector = Collector::new(&view.contracts, sealed.outcomes[0].version);
        Ok(self.index(sealed, collector, None))
    }

    /// Gives a segment's keys and legs to the indexes, and counts the contracts that have no ID. Pure CPU.
    ///
    /// `collector` has had the transfers that `sealed` lacks. Only a signed segment may come with `seen`.
    pub(crate) fn index(&self, sealed: Sealed, mut collector: Collector, seen: Option<&SeenEmitters>) -> Packed {
        let Sealed { summary, contracts, records, events, outcomes, transfers, unlisted, keys } = sealed;
        self.candidates.note(&self.ledger.view(), &unlisted);
        collector.add(&transfers);
        let mut legs = self.offer_legs(&summary, collector.finish(summary.span(), seen));
        legs.offers.extend(self.locator.as_ref().and_then(|locator| locator.offer(&summary, &keys)));
        Packed { summary, contracts, records, events, outcomes, legs }
    }

    pub(crate) fn offer_legs(&self, summary: &Summary, batches: impl IntoIterator<Item = Batch>) -> Legs {
        let mut legs = Legs { fingerprints: Vec::new(), offers: Vec::new() };
        for batch in batches {
            legs.fingerprints.push((batch.family, batch.fingerprint));
            legs.offers.extend(self.accounts.as_ref().and_then(|accounts| accounts.offer(batch, summary.last_hash)));
        }
        legs
    }

    /// Waits until the indexes have the memory for more of what is sealed.
    pub(crate) async fn until_indexes_have_room(&self) {
        OptionFuture::from(self.locator.as_ref().map(|locator| locator.until_room())).await;
        OptionFuture::from(self.accounts.as_ref().map(|accounts| accounts.until_room())).await;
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
