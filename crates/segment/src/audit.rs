//! Reads a segment's files back: the only source of stored counts, content hashes and outcome counts.

use crate::error::bad;
use crate::events::{ADDRESS, CONTRACT, Index, Needs, Shapes, Unpacked, Unpacker};
use crate::pages::{Content, File, Scope};
use crate::transfers::Collector;
use crate::{Damage, Decoder, Outcome, Outcomes, Record, Row, SealError, Transfers, antijoin, outcomes, records};
use crate::{PageKeys, keys};
use bytes::Bytes;
use corvid::body::Event;
use corvid::{B256, Header, Height, Span};
use ledger::Summary;

/// One block, as its segment's events file gives it.
pub struct ReadBack<'a> {
    pub block: Height,
    pub events: &'a [Event<'a>],
    /// In the chain's form. The events lie in it.
    pub body: &'a [u8],
    index: &'a Index,
}

/// Gives `visit` each block of an events file that is all at hand, one at a time so that it is in the cache.
pub fn each_block(file: &File, mut visit: impl FnMut(&ReadBack<'_>) -> Result<(), SealError>) -> Result<(), SealError> {
    let (shapes, mut room) = (Shapes::read(file)?, Unpacked::default());
    for (page, cut) in file.directory.cuts().enumerate() {
        let index = Index::read(file, &shapes, page, Needs::ALL)?;
        let unpacker = Unpacker::new(file, file, &shapes, &index)?;
        for block in cut.span.heights() {
            let numbers = index.events_in(Span::single(block));
            unpacker.unpack(numbers.clone(), &mut room)?;
            visit(&ReadBack { block, events: &unpacker.unpacked(numbers, &room), body: room.body(), index: &index })?;
        }
    }
    Ok(())
}

/// What the events and outcomes files were found to hold.
pub struct Audit {
    /// Each block's event count and content hash.
    pub measured: Vec<(u32, B256)>,
    pub outcomes: Vec<Outcomes>,
    /// By the first decoder.
    pub transfers: Transfers,
    pub keys: Vec<PageKeys>,
}

/// Hashes every block of an events file, and anti-joins it with each outcomes file.
///
/// `claimed` is only what the files must agree with to be read at all: nothing in the result comes from it.
pub fn audit(claimed: Scope, events: &Bytes, outcomes: &[(&Decoder, &Bytes)]) -> Result<Audit, SealError> {
    let file = File::whole(events, Content::Events, claimed)?;
    file.check_order::<20>(CONTRACT)?;
    file.check_order::<20>(ADDRESS)?;
    let mut joins = outcomes
        .iter()
        .map(|&(decoder, bytes)| Join::new(decoder, bytes, claimed, &file))
        .collect::<Result<Vec<_>, _>>()?;
    let (mut measured, mut collector) = (Vec::new(), Collector::new(events.len() / 64));
    let mut keys: Vec<_> =
        file.directory.cuts().map(|cut| PageKeys { span: cut.span, fingerprints: Vec::new() }).collect();
    each_block(&file, |read| {
        let page = &mut keys[read.index.page];
        read.events.iter().for_each(|event| keys::of_event(event, &mut page.fingerprints));
        if read.block == page.span.last() {
            let mut seen = foldhash::HashSet::default();
            page.fingerprints.retain(|it| seen.insert(*it));
        }
        measured.push((read.events.len() as u32, Header::hash_content(read.body)));
        joins.iter_mut().try_for_each(|join| join.check(read))?;
        if let Some(join) = joins.first() {
            let numbers = read.index.events_in(Span::single(read.block));
            for ((number, event), row) in numbers.zip(read.events).zip(&join.rows) {
                collector.push(read.index, number, event, row.outcome)?;
            }
        }
        Ok(())
    })?;
    let outcomes = joins.into_iter().map(|join| join.found).collect();
    Ok(Audit { measured, outcomes, transfers: collector.finish(&file)?, keys })
}

/// The anti-join with one outcomes file, block by block.
struct Join<'a> {
    decoder: &'a Decoder,
    file: File,
    page: Option<outcomes::Page>,
    /// The last block's.
    rows: Vec<Row>,
    found: Outcomes,
}

impl<'a> Join<'a> {
    fn new(decoder: &'a Decoder, bytes: &Bytes, claimed: Scope, events: &File) -> Result<Self, Damage> {
        let file = File::whole(bytes, Content::Outcomes, claimed)?;
        outcomes::check_cuts(&file, events)?;
        let found = Outcomes { version: decoder.version(), file: bytes.clone(), decoded: 0, no_abi: 0, failed: 0 };
        Ok(Self { decoder, file, page: None, rows: Vec::new(), found })
    }

    fn check(&mut self, read: &ReadBack<'_>) -> Result<(), SealError> {
        let page = match self.page.take() {
            Some(page) if page.span.contains(read.block) => page,
            _ => outcomes::Page::read(&self.file, read.index.page)?,
        };
        self.page.insert(page).rows(read.block, &mut self.rows)?;
        antijoin::check(self.decoder, read.block, read.events, &self.rows)?;
        for row in &self.rows {
            self.found.decoded += u64::from(matches!(row.outcome, Outcome::Decoded(_)));
            self.found.no_abi += u64::from(matches!(row.outcome, Outcome::NoAbi));
            self.found.failed += u64::from(matches!(row.outcome, Outcome::Failed(_)));
        }
        Ok(())
    }
}

/// Reads a records file, checks it against what was measured from the events, and summarises both.
pub fn summarise(claimed: Scope, file: &Bytes, measured: &[(u32, B256)]) -> Result<(Summary, Vec<Record>), SealError> {
    let records = records::read_all(file, claimed)?;
    for (Record { header, counts, stored_events, .. }, &(events, content_hash)) in records.iter().zip(measured) {
        let committed = (header.event_count, header.event_count, header.content_hash, header.counts_hash);
        if (events, *stored_events, content_hash, Header::hash_counts(counts)) != committed {
            return Err(SealError::ReadBack(header.height));
        }
    }
    let summary =
        Summary::of(records.iter().zip(measured).map(|(record, &(events, hash))| (&record.header, events, hash)));
    Ok((summary.ok_or_else(|| bad("links"))?, records))
}
