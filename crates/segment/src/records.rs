//! The records file: a segment's page of the ingest log. Half of its columns are the same for both chains.

mod corvid;
mod ethereum;

pub use self::corvid::hash_counts;

use crate::Damage;
use crate::error::bad;
use crate::pages::{Chunks, Content, Cut, File, Scope, Values, Writer};
use ::corvid::{B256, Checkpoint, Millis, Span};
use ::ethereum::Receipt;
use bytes::Bytes;
use chain::{Block, Header, VerifiedBlock};
use std::ops::Range;

/// The columns that differ between the chains.
const OWN_FIELDS: usize = 6;

pub const FIELDS: [&str; 12] = with_shared(corvid::FIELDS);
pub const ETHEREUM_FIELDS: [&str; 12] = with_shared(ethereum::FIELDS);
pub const COLUMNS: [usize; FIELDS.len()] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];
pub const TIME: usize = 3;

const fn with_shared(own: [&str; OWN_FIELDS]) -> [&str; 12] {
    [
        own[0],
        own[1],
        own[2],
        "time",
        own[3],
        own[4],
        own[5],
        "stored_events",
        "tx_count",
        "tx_counts",
        "checkpoint_block",
        "checkpoint_signature",
    ]
}

/// One block's entry in the ingest log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub header: Header,
    pub hash: B256,
    /// Each transaction's committed event count, zeros included.
    pub counts: Vec<u32>,
    /// As in [`Block`].
    pub receipts: Vec<Receipt>,
    /// Corvid's header has it. On Ethereum it is taken once the transactions root has been checked, and from then on
    /// vouches for the transactions' hashes, which no receipt has.
    pub body_hash: B256,
    pub stored_events: u32,
    /// The chain's checkpoint at this block, if the segment was sealed with it.
    pub checkpoint: Option<Checkpoint>,
}

impl Record {
    fn new(header: Header, counts: Vec<u32>, receipts: Vec<Receipt>, body_hash: B256) -> Self {
        Self { hash: header.hash(), header, counts, receipts, body_hash, stored_events: 0, checkpoint: None }
    }

    pub(crate) fn of_corvid(header: ::corvid::Header, counts: Vec<u32>) -> Self {
        Self::new(header.into(), counts, Vec::new(), header.content_hash)
    }

    /// With no events stored yet. `None` if the header gives other totals than the counts.
    pub(crate) fn of(block: Block) -> Option<Self> {
        let totals = (block.counts.len().try_into().ok()?, block.event_count().try_into().ok()?);
        let body_hash = match block.header.corvid() {
            Some(header) => (totals == (header.tx_count, header.event_count)).then_some(header.content_hash)?,
            None => ::corvid::Header::hash_content(&block.body),
        };
        Some(Self::new(block.header, block.counts, block.receipts, body_hash))
    }

    /// Its block, if `body` is that block's.
    pub(crate) fn into_block(self, body: &[u8]) -> Option<VerifiedBlock> {
        let Self { header, counts, receipts, body_hash, .. } = self;
        let has_same_hashes = header.corvid().is_some() || ::corvid::Header::hash_content(body) == body_hash;
        Block { header, counts, body: Bytes::copy_from_slice(body), receipts }.verify().ok().filter(|_| has_same_hashes)
    }

    /// The events that the chain committed to.
    pub fn event_count(&self) -> u32 {
        let sum = || self.counts.iter().copied().fold(0, u32::saturating_add);
        self.header.corvid().map_or_else(sum, |header| header.event_count)
    }
}

/// All must be of one chain.
pub fn write(records: &[Record], scope: Scope) -> Result<Bytes, Damage> {
    let is_corvid = records.iter().all(|record| record.header.corvid().is_some());
    let content = if is_corvid { Content::Records } else { Content::EthereumRecords };
    let counts: usize = records.iter().map(|record| record.counts.len()).sum();
    let mut writer = Writer::new(content, records.len() * ::corvid::Header::BYTES + 2 * counts + 4096, None);
    (if is_corvid { corvid::write } else { ethereum::write })(&mut writer, records);
    writer.finish(scope)
}

fn fixed<const N: usize>(records: &[Record], value: impl Fn(&Record) -> Option<[u8; N]>) -> Vec<u8> {
    records.iter().filter_map(value).collect::<Vec<_>>().into_flattened()
}

fn write_page(writer: &mut Writer, records: &[Record], own: [Values<'_>; OWN_FIELDS]) {
    let numbers = |number: fn(&Record) -> u32| records.iter().map(number).collect::<Vec<_>>();
    let (first, stored) = (&records[0].header, numbers(|it| it.stored_events));
    let span = Span::new(first.height, first.height + records.len() as u64);
    writer.page(
        Cut { span, events: stored.iter().sum(), transfers: 0, time: first.time },
        &[
            own[0],
            own[1],
            own[2],
            Values::Bytes(&fixed(records, |it| Some(it.header.time.to_le_bytes()))),
            own[3],
            own[4],
            own[5],
            Values::Small(&stored),
            Values::Small(&numbers(|it| it.counts.len() as u32)),
            Values::Small(&records.iter().map(|it| &it.counts[..]).collect::<Vec<_>>().concat()),
            Values::Bytes(&fixed(records, |it| Some(it.checkpoint?.height.to_le_bytes()))),
            Values::Bytes(&fixed(records, |it| Some(it.checkpoint?.signature.0))),
        ],
    );
}

/// Appends the records of one page.
fn read_page(content: Content, page: &Chunks<'_>, records: &mut Vec<Record>) -> Result<(), Damage> {
    let damage = || bad("records");
    let (times, stored, tx_counts, counts) = (page.fixed(TIME)?, page.numbers(7)?, page.numbers(8)?, page.numbers(9)?);
    let (mut rest, first) = (&counts[..], records.len());
    records.reserve(tx_counts.len());
    let lists: Option<Vec<_>> = tx_counts.iter().map(|&count| rest.split_off(..count as usize)).collect();
    let read_own = if content == Content::Records { corvid::read } else { ethereum::read };
    read_own(page, &lists.ok_or_else(damage)?, records)?;
    let (records, mut signatures) =
        (&mut records[first..], page.fixed(10)?.iter().zip(page.fixed::<64>(11)?).peekable());
    for (record, &events) in records.iter_mut().zip(&stored) {
        let (height, hash) = (record.header.height, record.hash);
        let signed = signatures.next_if(|(block, _)| u64::from_le_bytes(**block) == height);
        record.checkpoint = signed.map(|(_, signature)| Checkpoint { height, hash, signature: signature.into() });
        record.stored_events = events;
    }
    let is_sound = records.iter().map(|it| it.header.height).eq(page.cut.span.heights())
        && records.iter().map(|it| it.header.time.to_le_bytes()).eq(times.iter().copied())
        && (records[0].header.time, records.len()) == (page.cut.time, stored.len())
        && signatures.next().is_none();
    is_sound.then_some(()).ok_or_else(damage)
}

/// The records of some pages that are at hand.
pub fn read(file: &File, pages: Range<usize>) -> Result<Vec<Record>, Damage> {
    let mut records = Vec::new();
    pages.into_iter().try_for_each(|page| read_page(file.directory.content, &file.page(page), &mut records))?;
    Ok(records)
}

/// The times of the blocks of `span`, whose pages of that column are at hand.
pub fn times(file: &File, span: Span) -> Result<Vec<Millis>, Damage> {
    let mut times = Vec::new();
    for page in file.directory.pages_in(span).map(|page| file.page(page)) {
        let blocks = page.cut.span.heights().zip(page.fixed(TIME)?);
        times.extend(blocks.filter(|&(block, _)| span.contains(block)).map(|(_, &time)| u64::from_le_bytes(time)));
    }
    (times.len() as u64 == span.len()).then_some(times).ok_or_else(|| bad("times"))
}

pub fn read_all(bytes: &Bytes, scope: Scope) -> Result<Vec<Record>, Damage> {
    let file = File::whole(bytes, Content::Records, scope)?;
    read(&file, 0..file.directory.cuts.len())
}
