//! From verified blocks to files that are proven complete.

use crate::decode::types::address;
use crate::error::bad;
use crate::{
    Damage, Decode, Decoder, Outcome, Record, Row, SealError, Transfer, Transfers, Undecoded, antijoin, files,
};
use bytes::Bytes;
use corvid::{Address, Checkpoint, Header, Span, U256, VerifiedBlock, body::Event};
use ledger::{DecoderVersion, Decoding, FileId, Segment, Summary};
use std::sync::Arc;

/// A segment's files, read back and found complete.
#[derive(Clone, Debug)]
pub struct Sealed {
    pub summary: Summary,
    pub records: Bytes,
    pub events: Bytes,
    /// One for each decoder, in the order given.
    pub outcomes: Vec<Outcomes>,
    pub transfers: Transfers,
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

/// Encodes linked blocks, reads them back, and decodes and anti-joins what it read. Pure CPU.
///
/// It keeps those of `checkpoints` that name one of the blocks by height and hash.
pub fn seal<D: Decode + ?Sized>(
    blocks: &[VerifiedBlock],
    checkpoints: &[Checkpoint],
    decoders: &[Arc<D>],
) -> Result<Sealed, SealError> {
    let claimed = Summary::of(blocks.iter().map(|block| (&block.header, 0, block.header.content_hash)));
    let span = claimed.ok_or(SealError::Unlinked)?.span();
    if let Some(forged) = blocks.iter().find(|block| !is_well_formed(block)) {
        return Err(SealError::Malformed(forged.header.height));
    }
    let events = files::write_events(blocks).map_err(SealError::Malformed)?;
    let bodies = files::read_bodies(&events, span)?;
    let parsed = parse(&bodies)?;
    let record = |(block, events): (&VerifiedBlock, &Vec<Event<'_>>)| Record {
        header: block.header,
        hash: block.hash(),
        counts: block.counts.clone(),
        stored_events: events.len() as u32,
        checkpoint: checkpoints.iter().find(|it| (it.height, it.hash) == (block.header.height, block.hash())).copied(),
    };
    let records = files::write_records(&blocks.iter().zip(&parsed).map(record).collect::<Vec<_>>());
    let summary = measure(&records, &bodies, &parsed)?;
    let (mut outcomes, mut transfers) = (Vec::new(), Transfers::default());
    for decoder in decoders {
        let (checked, rows) = join(decoder.rules(), span, &parsed, write_outcomes(&**decoder, span, &parsed))?;
        if outcomes.is_empty() {
            transfers = gather(rows.into_iter().zip(parsed.iter().flatten().copied()))?;
        }
        outcomes.push(checked);
    }
    Ok(Sealed { summary, records, events, outcomes, transfers })
}

/// Makes another decoder version's outcomes from a segment's events file. Pure CPU.
pub fn redecode(summary: &Summary, events: &Bytes, decoder: &(impl Decode + ?Sized)) -> Result<Outcomes, SealError> {
    let bodies = files::read_bodies(events, summary.span())?;
    let parsed = parse(&bodies)?;
    Ok(join(decoder.rules(), summary.span(), &parsed, write_outcomes(decoder, summary.span(), &parsed))?.0)
}

/// Recomputes a stored segment's summary and anti-joins, and compares them with the ledger's. Pure CPU.
///
/// `outcomes` has the file of each decoder version to check.
pub fn verify(
    segment: &Segment,
    records: &Bytes,
    events: &Bytes,
    outcomes: &[(Arc<Decoder>, Bytes)],
) -> Result<(), SealError> {
    let bodies = files::read_bodies(events, segment.span())?;
    let parsed = parse(&bodies)?;
    if measure(records, &bodies, &parsed)? != segment.summary {
        return Err(bad("summary").into());
    }
    for (decoder, file) in outcomes {
        let (checked, _) = join(decoder, segment.span(), &parsed, file.clone())?;
        if segment.decodings.get(&checked.version).is_none_or(|listed| *listed != checked.decoding(listed.outcomes)) {
            return Err(bad("outcome counts").into());
        }
    }
    Ok(())
}

/// What a stored segment was sealed from. Pure CPU.
pub fn unseal(
    summary: &Summary,
    records: &Bytes,
    events: &Bytes,
) -> Result<(Vec<VerifiedBlock>, Vec<Checkpoint>), SealError> {
    let bodies = files::read_bodies(events, summary.span())?;
    if measure(records, &bodies, &parse(&bodies)?)? != *summary {
        return Err(bad("summary").into());
    }
    let block = |(Record { header, counts, .. }, body): (Record, Vec<u8>)| {
        corvid::Block { header, counts, body: body.into() }.verify().map_err(|_| bad("events"))
    };
    let blocks = files::read_records(records)?.into_iter().zip(bodies).map(block).collect::<Result<_, _>>()?;
    Ok((blocks, checkpoints(summary, records)?))
}

/// The checkpoints in a records file. Pure CPU.
pub fn checkpoints(summary: &Summary, records: &Bytes) -> Result<Vec<Checkpoint>, SealError> {
    let records = files::read_records(records)?;
    if records.last().map(|record| record.hash) != Some(summary.last_hash) {
        return Err(bad("records").into());
    }
    Ok(records.iter().filter_map(|record| record.checkpoint).collect())
}

fn is_well_formed(block: &VerifiedBlock) -> bool {
    let expected = (0..).zip(&block.counts).flat_map(|(tx, &count)| (0..count).map(move |nth| Ok((tx, nth))));
    block.events().map(|event| event.map(|event| (event.tx_index, event.event_index))).eq(expected)
}

fn parse(bodies: &[Vec<u8>]) -> Result<Vec<Vec<Event<'_>>>, Damage> {
    bodies.iter().map(|body| files::events(body)).collect()
}

fn measure(records: &Bytes, bodies: &[Vec<u8>], parsed: &[Vec<Event<'_>>]) -> Result<Summary, SealError> {
    let records = files::read_records(records)?;
    let mut measured = Vec::new();
    for ((record, body), events) in records.iter().zip(bodies).zip(parsed) {
        let (header, count, hash) = (&record.header, events.len() as u32, Header::hash_content(body));
        let counts = (count, record.stored_events, Header::hash_counts(&record.counts));
        if hash != header.content_hash || counts != (header.event_count, count, header.counts_hash) {
            return Err(SealError::ReadBack(header.height));
        }
        measured.push((header, count, hash));
    }
    Summary::of(measured).ok_or(SealError::Unlinked)
}

fn write_outcomes(decoder: &(impl Decode + ?Sized), span: Span, parsed: &[Vec<Event<'_>>]) -> Bytes {
    let mut rows = Vec::new();
    span.heights().zip(parsed).for_each(|(block, events)| decoder.decode(block, events, &mut rows));
    files::write_outcomes(&rows)
}

fn join(
    decoder: &Decoder,
    span: Span,
    parsed: &[Vec<Event<'_>>],
    file: Bytes,
) -> Result<(Outcomes, Vec<Row>), SealError> {
    let rows = files::read_outcomes(&file)?;
    let mut rest = &rows[..];
    for (block, events) in span.heights().zip(parsed) {
        let own;
        (own, rest) =
            rest.split_at(rest.iter().take_while(|row| row.position.block <= block || block == span.last()).count());
        antijoin::check(decoder, block, events, own)?;
    }
    let count = |is: fn(Outcome) -> bool| rows.iter().filter(|row| is(row.outcome)).count() as u64;
    let (decoded, no_abi) = (count(|it| it.reason().is_none()), count(|it| it == Outcome::NoAbi));
    Ok((
        Outcomes { version: decoder.version(), file, decoded, no_abi, failed: rows.len() as u64 - decoded - no_abi },
        rows,
    ))
}

/// The transfers and undecoded events among `rows`.
pub(crate) fn gather<'a>(rows: impl Iterator<Item = (Row, Event<'a>)>) -> Result<Transfers, Damage> {
    let (mut found, mut undecoded) = (Vec::new(), Vec::new());
    for (Row { position, outcome }, event) in rows {
        let parties = [1, 2, 3].map(|nth| event.topics.get(nth).and_then(address).map(Address::from));
        let contract = Address::from(event.contract);
        match (outcome, parties, U256::try_from_be_slice(event.data)) {
            (Outcome::TRANSFER, [Some(from), Some(to), None], Some(amount)) => {
                found.push((position, contract, from, to, amount))
            }
            (Outcome::TRANSFER, ..) => return Err(bad("transfers")),
            (Outcome::Decoded(_), ..) => {}
            _ => undecoded.push(Undecoded { position, contract, parties }),
        }
    }
    let distinct = |mut all: Vec<Address>| {
        all.sort_unstable();
        all.dedup();
        all
    };
    let contracts = distinct(found.iter().map(|it| it.1).collect());
    let accounts = distinct(found.iter().flat_map(|it| [it.2, it.3]).collect());
    let id = |all: &[Address], address| all.partition_point(|known| *known < address) as u32;
    let rows = found
        .into_iter()
        .map(|(position, token, from, to, amount)| Transfer {
            position,
            token: id(&contracts, token),
            sender: id(&accounts, from),
            recipient: id(&accounts, to),
            amount,
        })
        .collect();
    Ok(Transfers { contracts, accounts, rows, undecoded })
}
