//! From blocks to files that are proven complete, and back. Everything here is pure CPU, on the caller's thread.

use crate::audit::{audit, each_block, summarise};
use crate::error::bad;
use crate::events::EventsWriter;
use crate::outcomes::OutcomesWriter;
use crate::pages::{Content, File, Scope};
use crate::records::Claim;
use crate::{Decode, Decoder, PageKeys, Record, SealError, Transfers, records};
use bytes::Bytes;
use corvid::{Block, Checkpoint, Span, VerifiedBlock, body::Event};
use ledger::{DecoderVersion, Decoding, FileId, Segment, Summary};
use std::ops::Deref;
use std::sync::Arc;

/// Of a segment's bodies and counts. No page is much larger than those, and a Parquet page must stay under 2 GiB.
const MAX_BYTES: usize = 1536 << 20;

/// A segment's files, read back and found complete.
#[derive(Clone, Debug)]
pub struct Sealed {
    pub summary: Summary,
    pub records: Bytes,
    pub events: Bytes,
    /// One for each decoder, in the order given.
    pub outcomes: Vec<Outcomes>,
    pub transfers: Transfers,
    /// One for each page, in chain order.
    pub keys: Vec<PageKeys>,
}

/// What the indexes are made from, as a stored segment gives it.
#[derive(Clone, Debug)]
pub struct Verified {
    pub transfers: Transfers,
    pub keys: Vec<PageKeys>,
}

/// An outcomes file that has passed the anti-join, with the counts read back from it.
#[derive(Clone, Debug)]
pub struct Outcomes {
    pub version: DecoderVersion,
    pub file: Bytes,
    pub decoded: u64,
    pub no_abi: u64,
    pub failed: u64,
}

impl Outcomes {
    /// The ledger's entry, once the file is stored as `outcomes`.
    pub fn decoding(&self, outcomes: FileId) -> Decoding {
        Decoding { outcomes, decoded: self.decoded, no_abi: self.no_abi, failed: self.failed }
    }
}

/// Takes linked blocks one at a time, so that each is encoded while it is in the cache and need not be kept.
pub struct Sealer<D: ?Sized> {
    blocks: Vec<Claim>,
    bytes: usize,
    events: EventsWriter,
    outcomes: Vec<(Arc<D>, OutcomesWriter)>,
}

impl<D: Decode + ?Sized> Sealer<D> {
    /// Makes room for `events` events, which is only a guess.
    pub fn new(decoders: &[Arc<D>], events: usize) -> Self {
        let outcomes = decoders.iter().map(|decoder| (decoder.clone(), OutcomesWriter::new(events))).collect();
        Self { blocks: Vec::new(), bytes: 0, events: EventsWriter::new(events), outcomes }
    }

    /// Encodes and decodes the next block. After an error the sealer is of no further use.
    pub fn push(&mut self, block: &Block) -> Result<(), SealError> {
        let height = block.header.height;
        let parent = (height.checked_sub(1), block.header.parent);
        if self.blocks.last().is_some_and(|last| parent != (Some(last.header.height), last.hash)) {
            return Err(SealError::Unlinked);
        }
        self.bytes += block.body.len() + size_of_val(&block.counts[..]);
        if self.bytes > MAX_BYTES {
            return Err(SealError::TooLarge);
        }
        let parsed = parse(block).ok_or(SealError::Malformed(height))?;
        self.events.push(block, &parsed);
        self.outcomes.iter_mut().try_for_each(|(decoder, writer)| writer.push(&**decoder, height, &parsed))?;
        self.blocks.push(Claim { header: block.header, hash: block.header.hash(), counts: block.counts.clone() });
        Ok(())
    }

    /// Writes the files and reads them back: it hashes each block's stored events, and anti-joins them with the stored
    /// outcomes.
    ///
    /// It keeps those of `checkpoints` that name one of the blocks by height and hash.
    pub fn finish(self, checkpoints: &[Checkpoint]) -> Result<Sealed, SealError> {
        let (first, last) = self.blocks.first().zip(self.blocks.last()).ok_or(SealError::Unlinked)?;
        let claimed = Scope {
            span: Span::new(first.header.height, last.header.height + 1),
            last_hash: last.hash,
            events: self.blocks.iter().map(|block| u64::from(block.header.event_count)).sum(),
        };
        let (events, cuts) = self.events.finish(claimed.last_hash);
        let finish = |(decoder, writer): (_, OutcomesWriter)| (decoder, writer.finish(claimed.last_hash, &cuts));
        let files: Vec<(Arc<D>, Bytes)> = self.outcomes.into_iter().map(finish).collect();

        let joined: Vec<_> = files.iter().map(|(decoder, file)| (decoder.rules(), file)).collect();
        let found = audit(claimed, &events, &joined)?;
        let stored_events: Vec<_> = found.measured.iter().map(|&(events, _)| events).collect();
        let records = records::write(&self.blocks, &stored_events, checkpoints);
        let (summary, _) = summarise(claimed, &records, &found.measured)?;
        Ok(Sealed { summary, records, events, outcomes: found.outcomes, transfers: found.transfers, keys: found.keys })
    }
}

/// Passes blocks that are all at hand through a [`Sealer`].
///
/// They need not be verified: one that differs from its header is [`SealError::Malformed`] or [`SealError::ReadBack`].
pub fn seal<D: Decode + ?Sized>(
    blocks: &[impl Deref<Target = Block>],
    checkpoints: &[Checkpoint],
    decoders: &[Arc<D>],
) -> Result<Sealed, SealError> {
    let mut sealer = Sealer::new(decoders, blocks.iter().map(|block| most_events(block)).sum());
    blocks.iter().try_for_each(|block| sealer.push(block))?;
    sealer.finish(checkpoints)
}

/// A forged header can claim any count, but an event takes at least 29 bytes.
fn most_events(block: &Block) -> usize {
    (block.header.event_count as usize).min(block.body.len() / 29)
}

/// A block's events, if they stand exactly where its counts say.
fn parse(block: &Block) -> Option<Vec<Event<'_>>> {
    let sum: u64 = block.counts.iter().map(|&count| u64::from(count)).sum();
    if (block.counts.len(), sum) != (block.header.tx_count as usize, block.header.event_count.into()) {
        return None;
    }
    let mut parsed = Vec::with_capacity(most_events(block));
    // Each event's place depends on the one before, so parsing from memory would wait for every cache line in turn.
    std::hint::black_box(block.body.iter().step_by(64).fold(0, |all, byte| all ^ byte));
    // Positions that rise strictly, stay within the counts and are as many, are exactly those of the counts.
    let (mut last, mut is_placed) = (None, true);
    for event in block.events() {
        let event = event.ok()?;
        let position = Some(u64::from(event.tx_index) << 32 | u64::from(event.event_index));
        is_placed &= (last < position) & (event.event_index < *block.counts.get(event.tx_index as usize)?);
        last = position;
        parsed.push(event);
    }
    (is_placed && parsed.len() as u64 == sum).then_some(parsed)
}

/// Makes another decoder version's outcomes from a segment's events file.
pub fn redecode(summary: &Summary, events: &Bytes, decoder: &(impl Decode + ?Sized)) -> Result<Outcomes, SealError> {
    let file = File::whole(events, Content::Events, summary)?;
    let mut writer = OutcomesWriter::new(0);
    each_block(&file, |read| writer.push(decoder, read.block, read.events))?;
    let outcomes = writer.finish(summary.last_hash, &file.directory.cuts().collect::<Vec<_>>());
    let mut found = audit(summary.into(), events, &[(decoder.rules(), &outcomes)])?;
    Ok(found.outcomes.remove(0))
}

/// Recomputes a stored segment's summary and anti-joins, compares them with the ledger's, and gives its transfers and keys.
///
/// `outcomes` has the file of each decoder version to check. The transfers are the first one's.
pub fn verify(
    segment: &Segment,
    records: &Bytes,
    events: &Bytes,
    outcomes: &[(Arc<Decoder>, Bytes)],
) -> Result<Verified, SealError> {
    let joined: Vec<_> = outcomes.iter().map(|(decoder, file)| (&**decoder, file)).collect();
    let scope = Scope::from(&segment.summary);
    let found = audit(scope, events, &joined)?;
    if summarise(scope, records, &found.measured)?.0 != segment.summary {
        return Err(bad("summary").into());
    }
    let is_listed =
        |found: &Outcomes| segment.decodings.get(&found.version).is_some_and(|it| *it == found.decoding(it.outcomes));
    if !found.outcomes.iter().all(is_listed) {
        return Err(bad("outcome counts").into());
    }
    Ok(Verified { transfers: found.transfers, keys: found.keys })
}

/// What a stored segment was sealed from.
pub fn unseal(
    summary: &Summary,
    records: &Bytes,
    events: &Bytes,
) -> Result<(Vec<VerifiedBlock>, Vec<Checkpoint>), SealError> {
    let records = linked_records(summary, records)?;
    let checkpoints = records.iter().filter_map(|record| record.checkpoint).collect();
    let (mut records, mut blocks) = (records.into_iter(), Vec::new());
    each_block(&File::whole(events, Content::Events, summary)?, |read| {
        let record = records.next().ok_or_else(|| bad("records"))?;
        let block = Block { header: record.header, counts: record.counts, body: Bytes::copy_from_slice(read.body) };
        blocks.push(block.verify().map_err(|_| SealError::ReadBack(read.block))?);
        Ok(())
    })?;
    Ok((blocks, checkpoints))
}

/// The checkpoints in a records file.
pub fn checkpoints(summary: &Summary, records: &Bytes) -> Result<Vec<Checkpoint>, SealError> {
    Ok(linked_records(summary, records)?.iter().filter_map(|record| record.checkpoint).collect())
}

/// A file's records, if they link up to the summary's last hash.
fn linked_records(summary: &Summary, file: &Bytes) -> Result<Vec<Record>, SealError> {
    let records = records::read_all(file, summary.into())?;
    let first = records
        .iter()
        .rev()
        .try_fold(summary.last_hash, |hash, record| (record.hash == hash).then_some(record.header.parent));
    if first == Some(summary.parent) { Ok(records) } else { Err(bad("links").into()) }
}
