//! From blocks to files that are proven complete, and back. Everything here is pure CPU, on the caller's thread.

use crate::audit::Audit;
use crate::error::bad;
use crate::events::{EventsWriter, Needs, Page, Unpacked};
use crate::extract::Extract;
use crate::pages::{Buffers, Content, File, Scope, Writer};
use crate::summary::summarise;
use crate::{Decode, Decoder, PageKeys, Record, SealError, Transfers, outcomes, recheck, records};
use bytes::Bytes;
use chain::{Block, VerifiedBlock};
use corvid::{Address, Checkpoint, Header, Span, wire::PackedEvents};
use ledger::{Contracts, ContractsVersion, DecoderVersion, Decoding, FileId, Segment, Summary};
use std::ops::Deref;
use std::sync::Arc;

/// Of a segment's bodies and counts. Its files are not much larger than those, and their offsets have 32 bits.
const MAX_BYTES: usize = 1536 << 20;

/// A segment's files, read back and found complete.
#[derive(Clone, Debug)]
pub struct Sealed {
    pub summary: Summary,
    pub records: Bytes,
    /// With the outcomes of each decoder.
    pub events: Bytes,
    /// One for each decoder, in the order given.
    pub outcomes: Vec<Outcomes>,
    /// The contract dictionary that the events file needs, or else a later one.
    pub contracts: ContractsVersion,
    /// What [`Sealer::take_unlisted`] has not given yet.
    pub unlisted: Vec<Address>,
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

/// The counts of outcomes that were stored, read back, and have passed the anti-join.
#[derive(Clone, Debug)]
pub struct Outcomes {
    pub version: DecoderVersion,
    pub decoded: u64,
    pub no_abi: u64,
    pub failed: u64,
}

impl Outcomes {
    /// The ledger's entry, once the file that has them is stored as `outcomes`.
    pub fn decoding(&self, outcomes: FileId) -> Decoding {
        Decoding { outcomes, decoded: self.decoded, no_abi: self.no_abi, failed: self.failed, legs: None }
    }
}

/// Decodes pages as they were read from an events file, audits them, and writes their outcomes.
struct ReadBack<D> {
    decoders: Vec<D>,
    audit: Audit,
}

impl<D: Deref<Target: Decode>> ReadBack<D> {
    /// Gives `file` a column for each decoder.
    fn new(decoders: Vec<D>, extract: Extract, file: &mut Writer) -> Self {
        file.directory.decoders = decoders.iter().map(|decoder| decoder.rules().version()).collect();
        Self { audit: Audit::new(decoders.len(), extract), decoders }
    }

    fn page(&mut self, page: &Page, file: &mut Writer) -> Result<(), SealError> {
        let outcomes = self.audit.page(page, self.decoders.iter().map(|decoder| (&**decoder, None)).collect())?;
        for (decoder, codes) in self.decoders.iter().zip(outcomes) {
            outcomes::write(file, decoder.rules().version(), page, &codes)?;
        }
        Ok(())
    }

    fn finish(self) -> (Vec<Outcomes>, Audit) {
        let counted = |(decoder, &[decoded, no_abi, failed]): (&D, &[u64; 3])| Outcomes {
            version: decoder.rules().version(),
            decoded,
            no_abi,
            failed,
        };
        (self.decoders.iter().zip(&self.audit.tallies).map(counted).collect(), self.audit)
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

    /// The same for a caller that [drains](Sealer::drain_transfers) it. The events file may take one of `buffers`, and gives it
    /// back when it is dropped.
    pub fn with_buffers(decoders: &[Arc<D>], events: usize, buffers: &Arc<Buffers>) -> Self {
        Self::with(decoders, events, Extract::new(0), Some(buffers))
    }

    fn with(decoders: &[Arc<D>], events: usize, extract: Extract, buffers: Option<&Arc<Buffers>>) -> Self {
        let mut events = EventsWriter::new(events, buffers);
        let read_back = ReadBack::new(decoders.to_vec(), extract, &mut events.file);
        Self { records: Vec::new(), bytes: 0, events, read_back }
    }

    /// Stores the contracts that a dictionary has as their IDs, from the open page on. One that is no extension of the
    /// dictionary so far is ignored.
    pub fn use_contracts(&mut self, contracts: &Contracts) {
        self.events.use_contracts(contracts);
    }

    /// The contracts that were stored as addresses since the last call, about once for each page that has them.
    pub fn take_unlisted(&mut self) -> Vec<Address> {
        std::mem::take(&mut self.events.unlisted)
    }

    /// Shows `take` what the sealer has kept since the last call, if anything, while that is in the cache.
    /// [`Sealed::transfers`] will then lack those events.
    pub fn drain_transfers(&mut self, take: impl FnOnce(&Transfers)) {
        let transfers = &mut self.read_back.audit.extract.transfers;
        if transfers.has_events() {
            take(transfers);
            transfers.clear_events();
        }
    }

    fn close_page(&mut self, is_last: bool) -> Result<(), SealError> {
        if !self.events.close_page(is_last) {
            return Ok(());
        }
        let page = Page::read(&self.events.file.open_page(), Needs::ALL, self.events.contracts())?;
        let before = self.read_back.audit.measured.len();
        self.read_back.page(&page, &mut self.events.file)?;
        // Finishing checks this too, but a false block should be known before the rest has been fetched.
        let mut blocks = self.records.iter().zip(&self.read_back.audit.measured).skip(before);
        let false_block = blocks.find(|(record, measured)| **measured != (record.event_count(), record.body_hash));
        false_block.map_or(Ok(()), |(record, _)| Err(SealError::ReadBack(record.header.height)))
    }

    /// Encodes the next block. After an error the sealer is of no further use.
    ///
    /// If the block fills a page, it reads that back: it hashes each block's stored events, and anti-joins them with their
    /// outcomes.
    pub fn push(&mut self, block: impl Into<Block>) -> Result<(), SealError> {
        self.push_packed(block.into(), None)
    }

    /// The same, but if the block's events came `packed`, those stand for its body.
    pub fn push_packed(&mut self, block: Block, packed: Option<&PackedEvents>) -> Result<(), SealError> {
        let (header, height) = (&block.header, block.header.height);
        if self
            .records
            .last()
            .is_some_and(|last| (height.checked_sub(1), header.parent) != (Some(last.header.height), last.hash))
        {
            return Err(SealError::Unlinked);
        }
        self.bytes += packed.map_or(block.body.len(), |events| events.body_bytes) + size_of_val(&block.counts[..]);
        if self.bytes > MAX_BYTES {
            return Err(SealError::TooLarge);
        }
        let (body, record) = (block.body.clone(), Record::of(block).ok_or(SealError::Malformed(height))?);
        let pushed = match packed {
            Some(events) => self.events.push_packed(height, &record.counts, events),
            None => self.events.push(height, &record.counts, &body),
        };
        pushed.ok_or(SealError::Malformed(height))?;
        self.records.push(record);
        self.close_page(false)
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
        self.close_page(true)?;
        let (contracts, unlisted) = (self.events.contracts().clone(), self.take_unlisted());
        let events = self.events.file.finish(claimed)?;
        let (outcomes, Audit { measured, extract: Extract { transfers, keys, .. }, .. }) = self.read_back.finish();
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
        let summary = summarise(claimed, &records, &events, &contracts, &measured).map_err(blame)?;
        Ok(Sealed { summary, records, events, outcomes, contracts: contracts.version(), unlisted, transfers, keys })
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

/// Makes a file of another decoder version's outcomes from a segment's events file, and gives its transfers under that.
pub fn redecode(
    summary: &Summary,
    events: &Bytes,
    decoder: &(impl Decode + ?Sized),
    contracts: &Contracts,
) -> Result<(Outcomes, Bytes, Transfers), SealError> {
    let events_stored = summary.stored_events as usize;
    let mut file = Writer::new(Content::Outcomes, events_stored / 16 + 1024, None);
    let mut read_back = ReadBack::new(vec![decoder], Extract::new(events_stored), &mut file);
    for chunks in File::whole(events, Content::Events, summary.into())?.pages() {
        file.start_page(chunks.cut);
        read_back.page(&Page::read(&chunks, Needs::ALL, contracts)?, &mut file)?;
    }
    let (mut outcomes, audit) = read_back.finish();
    Ok((outcomes.remove(0), file.finish(summary.into())?, audit.extract.transfers))
}

/// Recomputes a stored segment's summary and anti-joins, compares them with the ledger's, and gives its transfers and keys.
///
/// `outcomes` has each decoder version to check, with its file unless that is the events file. The transfers are the first one's.
pub fn verify(
    segment: &Segment,
    records: &Bytes,
    events: &Bytes,
    outcomes: &[(Arc<Decoder>, Option<Bytes>)],
    contracts: &Contracts,
) -> Result<Verified, SealError> {
    let scope = Scope::from(&segment.summary);
    let found = audit(&File::whole(events, Content::Events, scope)?, scope, outcomes, contracts)?;
    if summarise(scope, records, events, contracts, &found.measured)? != segment.summary {
        return Err(bad("summary").into());
    }
    let listed =
        |decoder: &Decoder| segment.decodings.get(&decoder.version()).map(|it| [it.decoded, it.no_abi, it.failed]);
    if !outcomes.iter().zip(found.tallies).all(|((decoder, _), tally)| listed(decoder) == Some(tally)) {
        return Err(bad("outcome counts").into());
    }
    Ok(Verified { transfers: found.extract.transfers, keys: found.extract.keys })
}

/// Audits a whole events file with its outcomes. Nothing reads those of an earlier release, so its events are decoded.
pub(crate) fn audit(
    events: &File,
    scope: Scope,
    outcomes: &[(Arc<Decoder>, Option<Bytes>)],
    contracts: &Contracts,
) -> Result<Audit, SealError> {
    let open = |bytes: &Option<Bytes>| match bytes {
        _ if events.is_converted => Ok(None),
        None => Ok(Some(events.clone())),
        Some(bytes) => File::whole(bytes, Content::Outcomes, scope)
            .and_then(|file| outcomes::check_cuts(&file, events).map(|()| Some(file))),
    };
    let files = outcomes.iter().map(|(_, bytes)| open(bytes)).collect::<Result<Vec<_>, _>>()?;
    let mut audit = Audit::new(outcomes.len(), Extract::new(scope.events as usize).with_parties());
    for (nth, chunks) in events.pages().enumerate() {
        let (page, mut stored) = (Page::read(&chunks, Needs::ALL, contracts)?, Vec::new());
        for ((decoder, _), file) in outcomes.iter().zip(&files) {
            let codes = file
                .as_ref()
                .map(|file| outcomes::read(&file.page(nth), decoder.version(), &page.layouts, &page.shapes));
            stored.push((&**decoder, codes.transpose()?));
        }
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
    contracts: &Contracts,
) -> Result<(Vec<VerifiedBlock>, Vec<Checkpoint>), SealError> {
    let records = linked_records(summary, records)?;
    let checkpoints = records.iter().filter_map(|record| record.checkpoint).collect();
    let mut blocks = Vec::new();
    each_body(summary.into(), events, contracts, records, |record, body| {
        record.into_block(body).map(|it| blocks.push(it))
    })?;
    Ok((blocks, checkpoints))
}

/// Shows `visit` each block's item and its body as an events file has it. `None` from it means that the body is wrong.
pub(crate) fn each_body<T>(
    scope: Scope,
    events: &Bytes,
    contracts: &Contracts,
    items: impl IntoIterator<Item = T>,
    mut visit: impl FnMut(T, &[u8]) -> Option<()>,
) -> Result<(), SealError> {
    let (mut items, mut room) = (items.into_iter(), Unpacked::default());
    for chunks in File::whole(events, Content::Events, scope)?.pages() {
        let page = Page::read(&chunks, Needs::ALL, contracts)?;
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
