//! From blocks to files that are proven complete, and back. Everything here is pure CPU, on the caller's thread.

use crate::audit::Audit;
use crate::error::bad;
use crate::events::{EventsWriter, Needs, Page, Unpacked};
use crate::extract::Extract;
use crate::outcomes::{self, OutcomesWriter};
use crate::pages::{Buffers, Chunks, Content, File, Scope, Tail};
use crate::summary::summarise;
use crate::{Damage, Decode, Decoder, PageKeys, Record, SealError, Transfers, Watch, recheck, records};
use bytes::Bytes;
use chain::{Block, VerifiedBlock};
use corvid::{Checkpoint, Header, Span};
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

/// Decodes pages as they stand in an events file, writes their outcomes, and audits both.
struct ReadBack<D> {
    decoders: Vec<D>,
    writers: Vec<OutcomesWriter>,
    audit: Audit,
}

impl<D: Deref<Target: Decode>> ReadBack<D> {
    fn new(decoders: Vec<D>, events: usize, extract: Extract) -> Self {
        let writers = decoders.iter().map(|_| OutcomesWriter::new(events)).collect();
        Self { writers, audit: Audit::new(decoders.len(), extract), decoders }
    }

    fn page(&mut self, chunks: &Chunks<'_>) -> Result<(), SealError> {
        let decoders = self.decoders.iter().map(|decoder| (&**decoder, None)).collect();
        let outcomes = self.audit.page(&Page::read(chunks, Needs::ALL)?, decoders)?;
        Ok(self.writers.iter_mut().zip(outcomes).try_for_each(|(writer, codes)| writer.push(chunks.cut, &codes))?)
    }

    fn finish(self, scope: Scope) -> Result<(Vec<Outcomes>, Audit), Damage> {
        let files = self.decoders.iter().zip(self.writers).zip(&self.audit.tallies);
        let files = files.map(|((decoder, writer), &[decoded, no_abi, failed])| {
            Ok(Outcomes { version: decoder.rules().version(), file: writer.finish(scope)?, decoded, no_abi, failed })
        });
        Ok((files.collect::<Result<_, _>>()?, self.audit))
    }
}

/// Takes linked blocks one at a time. Each page is written and read back while it is in the cache, and no block is kept.
pub struct Sealer<D: ?Sized> {
    records: Vec<Record>,
    bytes: usize,
    events: EventsWriter,
    read_back: ReadBack<Arc<D>>,
}

impl<D: Decode + ?Sized> Sealer<D> {
    /// Makes room for `events` events, which is only a guess.
    pub fn new(decoders: &[Arc<D>], events: usize) -> Self {
        Self::with(decoders, events, Extract::new(events), None)
    }

    /// The same, but its [`Transfers`] will have only the events that may name a watched address. The events file may take
    /// one of `buffers`, and gives it back when it is dropped.
    pub fn watching(decoders: &[Arc<D>], events: usize, watch: Arc<Watch>, buffers: Option<&Arc<Buffers>>) -> Self {
        Self::with(decoders, events, Extract::watching(watch, events), buffers)
    }

    fn with(decoders: &[Arc<D>], events: usize, extract: Extract, buffers: Option<&Arc<Buffers>>) -> Self {
        let read_back = ReadBack::new(decoders.to_vec(), events, extract);
        Self { records: Vec::new(), bytes: 0, events: EventsWriter::new(events, buffers), read_back }
    }

    /// Encodes the next block. After an error the sealer is of no further use.
    ///
    /// If the block fills a page, it reads that back: it hashes each block's stored events, and anti-joins them with their
    /// outcomes.
    pub fn push(&mut self, block: impl Into<Block>) -> Result<(), SealError> {
        let block = block.into();
        let (header, height) = (&block.header, block.header.height);
        if self
            .records
            .last()
            .is_some_and(|last| (height.checked_sub(1), header.parent) != (Some(last.header.height), last.hash))
        {
            return Err(SealError::Unlinked);
        }
        self.bytes += block.body.len() + size_of_val(&block.counts[..]);
        if self.bytes > MAX_BYTES {
            return Err(SealError::TooLarge);
        }
        let (body, record) = (block.body.clone(), Record::of(block).ok_or(SealError::Malformed(height))?);
        self.events.push(height, &record.counts, &body).ok_or(SealError::Malformed(height))?;
        self.records.push(record);
        self.events.close_page(false).map_or(Ok(()), |page| self.read_back.page(&page))
    }

    /// Ends the files, and compares what was read back with the headers.
    ///
    /// It keeps those of `checkpoints` that name one of the blocks by height and hash.
    pub fn finish(mut self, checkpoints: &[Checkpoint]) -> Result<Sealed, SealError> {
        let (first, last) = self.records.first().zip(self.records.last()).ok_or(SealError::Unlinked)?;
        let claimed = Scope {
            span: Span::new(first.header.height, last.header.height + 1),
            last_hash: last.hash,
            events: self.records.iter().map(|record| u64::from(record.event_count())).sum(),
        };
        self.events.close_page(true).map_or(Ok(()), |page| self.read_back.page(&page))?;
        let events = self.events.finish(claimed)?;
        let (outcomes, Audit { measured, extract: Extract { transfers, keys, .. }, .. }) =
            self.read_back.finish(claimed)?;
        self.records.iter_mut().zip(&measured).for_each(|(record, &(events, _))| record.stored_events = events);
        for checkpoint in checkpoints.iter().filter(|it| claimed.span.contains(it.height)) {
            let record = &mut self.records[(checkpoint.height - claimed.span.start) as usize];
            record.checkpoint = Some(*checkpoint).filter(|it| it.hash == record.hash).or(record.checkpoint);
        }
        let records = records::write(&self.records, claimed)?;
        // The hash of a few counts is not stored, so a header that has a wrong one reads back as a broken link.
        let blame = |error| {
            let is_forged =
                |it: &&Record| it.header.corvid().is_some_and(|own| own.counts_hash != Header::hash_counts(&it.counts));
            let forged = self.records.iter().find(is_forged);
            forged.map_or(error, |it| SealError::ReadBack(it.header.height))
        };
        let summary = summarise(claimed, &records, &events, &measured).map_err(blame)?;
        Ok(Sealed { summary, records, events, outcomes, transfers, keys })
    }
}

/// Passes blocks that are all at hand through a [`Sealer`].
///
/// They need not be verified: one that differs from its header is [`SealError::Malformed`] or [`SealError::ReadBack`].
pub fn seal<D: Decode + ?Sized>(
    blocks: &[impl Clone + Into<Block>],
    checkpoints: &[Checkpoint],
    decoders: &[Arc<D>],
) -> Result<Sealed, SealError> {
    let blocks: Vec<Block> = blocks.iter().map(Block::from).collect();
    let mut sealer = Sealer::new(decoders, blocks.iter().map(most_events).sum());
    blocks.into_iter().try_for_each(|block| sealer.push(block))?;
    sealer.finish(checkpoints)
}

/// A forged header can claim any count, but an event takes at least 29 bytes.
fn most_events(block: &Block) -> usize {
    (block.event_count() as usize).min(block.body.len() / 29)
}

/// Makes another decoder version's outcomes from a segment's events file.
pub fn redecode(summary: &Summary, events: &Bytes, decoder: &(impl Decode + ?Sized)) -> Result<Outcomes, SealError> {
    let events_stored = summary.stored_events as usize;
    let mut read_back = ReadBack::new(vec![decoder], events_stored, Extract::new(events_stored));
    File::whole(events, Content::Events, summary.into())?.pages().try_for_each(|page| read_back.page(&page))?;
    Ok(read_back.finish(summary.into())?.0.remove(0))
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
    let scope = Scope::from(&segment.summary);
    let found = audit(&File::whole(events, Content::Events, scope)?, scope, outcomes)?;
    if summarise(scope, records, events, &found.measured)? != segment.summary {
        return Err(bad("summary").into());
    }
    let listed =
        |decoder: &Decoder| segment.decodings.get(&decoder.version()).map(|it| [it.decoded, it.no_abi, it.failed]);
    if !outcomes.iter().zip(found.tallies).all(|((decoder, _), tally)| listed(decoder) == Some(tally)) {
        return Err(bad("outcome counts").into());
    }
    Ok(Verified { transfers: found.extract.transfers, keys: found.extract.keys })
}

/// Audits a whole events file with its outcomes files. Nothing reads one in the released format, so its events are decoded.
pub(crate) fn audit(events: &File, scope: Scope, outcomes: &[(Arc<Decoder>, Bytes)]) -> Result<Audit, SealError> {
    let open = |bytes: &Bytes| match Tail::read(bytes)? {
        Tail::Released => Ok(None),
        _ => File::whole(bytes, Content::Outcomes, scope)
            .and_then(|file| outcomes::check_cuts(&file, events).map(|()| Some(file))),
    };
    let files = outcomes.iter().map(|(_, bytes)| open(bytes)).collect::<Result<Vec<_>, _>>()?;
    let mut audit = Audit::new(outcomes.len(), Extract::new(scope.events as usize));
    for (nth, chunks) in events.pages().enumerate() {
        let mut stored = Vec::new();
        for ((decoder, _), file) in outcomes.iter().zip(&files) {
            stored.push((&**decoder, file.as_ref().map(|file| outcomes::read(&file.page(nth))).transpose()?));
        }
        let page = Page::read(&chunks, Needs::ALL)?;
        for ((decoder, _), codes) in outcomes.iter().zip(audit.page(&page, stored)?) {
            recheck::page(decoder, &page, &codes)?;
        }
    }
    Ok(audit)
}

/// What a stored segment was sealed from.
pub fn unseal(
    summary: &Summary,
    records: &Bytes,
    events: &Bytes,
) -> Result<(Vec<VerifiedBlock>, Vec<Checkpoint>), SealError> {
    let records = linked_records(summary, records)?;
    let checkpoints = records.iter().filter_map(|record| record.checkpoint).collect();
    let mut blocks = Vec::new();
    each_body(summary.into(), events, records, |record, body| record.into_block(body).map(|it| blocks.push(it)))?;
    Ok((blocks, checkpoints))
}

/// Shows `visit` each block's item and its body as an events file has it. `None` from it means that the body is wrong.
pub(crate) fn each_body<T>(
    scope: Scope,
    events: &Bytes,
    items: impl IntoIterator<Item = T>,
    mut visit: impl FnMut(T, &[u8]) -> Option<()>,
) -> Result<(), SealError> {
    let (mut items, mut room) = (items.into_iter(), Unpacked::default());
    for chunks in File::whole(events, Content::Events, scope)?.pages() {
        let page = Page::read(&chunks, Needs::ALL)?;
        for (height, item) in page.cut.span.heights().zip(&mut items) {
            page.unpack(page.events_in(Span::single(height)), &mut room)?;
            visit(item, room.body()).ok_or(SealError::ReadBack(height))?;
        }
    }
    Ok(())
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
