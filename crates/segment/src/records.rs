//! The records file: a segment's page of the ingest log.
//!
//! What a reader can work out cheaply is not stored: a block's hash, and so the next one's parent, and the hash of a few
//! counts. The hashes that it works out must lead to the last one, which is stored.

use crate::Damage;
use crate::error::bad;
use crate::pages::{Chunks, Content, Cut, Field, File, Scope, Values, Writer};
use bytes::Bytes;
use corvid::{B256, Checkpoint, Hashes, Header, Millis, Span};
use std::ops::Range;

/// Blocks in one page, which a look-up of one block reads: about 40 KiB.
const PAGE_BLOCKS: usize = 256;
/// The most counts whose hash is not stored. They take one round of BLAKE3.
const FEW_COUNTS: usize = 16;

const HASH: &str = "fixed_len_byte_array(32)";
pub const FIELDS: [Field; 12] = [
    Field::One("chain_id", "int64"),
    Field::One("parent_hash", HASH),
    Field::One("last_hash", HASH),
    Field::List("time", "millis"),
    Field::List("content_hash", HASH),
    Field::List("fingerprints_hash", HASH),
    Field::List("counts_hash", HASH),
    Field::List("stored_events", "int32"),
    Field::List("tx_count", "int32"),
    Field::List("tx_counts", "int32"),
    Field::List("checkpoint_block", "int64"),
    Field::List("checkpoint_signature", "fixed_len_byte_array(64)"),
];
pub const COLUMNS: [usize; FIELDS.len()] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];
pub const TIME: usize = 3;

/// One block's entry in the ingest log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub header: Header,
    pub hash: B256,
    /// Each transaction's committed event count, zeros included.
    pub counts: Vec<u32>,
    pub stored_events: u32,
    /// The chain's checkpoint at this block, if the segment was sealed with it.
    pub checkpoint: Option<Checkpoint>,
}

pub fn write(records: &[Record], scope: Scope) -> Result<Bytes, Damage> {
    let counts: usize = records.iter().map(|record| record.counts.len()).sum();
    let mut writer = Writer::new(Content::Records, records.len() * Header::BYTES + 2 * counts + 4096, None);
    // A page has one chain ID, though no real chain changes it.
    let chains = records.chunk_by(|a, b| a.header.chain_id == b.header.chain_id);
    chains.flat_map(|same| same.chunks(PAGE_BLOCKS)).for_each(|page| write_page(&mut writer, page));
    writer.finish(scope)
}

fn write_page(writer: &mut Writer, records: &[Record]) {
    fn fixed<const N: usize>(records: &[Record], value: impl Fn(&Record) -> Option<[u8; N]>) -> Vec<u8> {
        records.iter().filter_map(value).collect::<Vec<_>>().into_flattened()
    }
    let numbers = |number: fn(&Record) -> u32| records.iter().map(number).collect::<Vec<_>>();
    let (first, last, stored) = (&records[0].header, &records[records.len() - 1], numbers(|it| it.stored_events));
    let span = Span::new(first.height, first.height + records.len() as u64);
    writer.page(
        Cut { span, events: stored.iter().sum(), time: first.time },
        &[
            Values::Fixed(8, &first.chain_id.to_le_bytes()),
            Values::Fixed(32, &first.parent.0),
            Values::Fixed(32, &last.hash.0),
            Values::Fixed(8, &fixed(records, |it| Some(it.header.time.to_le_bytes()))),
            Values::Fixed(32, &fixed(records, |it| Some(it.header.content_hash.0))),
            Values::Fixed(32, &fixed(records, |it| Some(it.header.fingerprints_hash.0))),
            Values::Fixed(32, &fixed(records, |it| (it.counts.len() > FEW_COUNTS).then_some(it.header.counts_hash.0))),
            Values::Small(&stored),
            Values::Small(&numbers(|it| it.counts.len() as u32)),
            Values::Small(&records.iter().map(|it| &it.counts[..]).collect::<Vec<_>>().concat()),
            Values::Fixed(8, &fixed(records, |it| Some(it.checkpoint?.height.to_le_bytes()))),
            Values::Fixed(64, &fixed(records, |it| Some(it.checkpoint?.signature.0))),
        ],
    );
}

/// The `counts_hash` of each list.
pub fn hash_counts<'a>(lists: impl Iterator<Item = &'a [u32]>) -> Vec<B256> {
    let mut hashes = Hashes::default();
    lists.for_each(|counts| hashes.add_counts(counts));
    hashes.take()
}

/// Appends the records of one page, if they lead to its last hash.
fn read_page(page: &Chunks<'_>, records: &mut Vec<Record>) -> Result<(), Damage> {
    let damage = || bad("records");
    let (&[chain_id], &[parent], &[last_hash]) = (page.fixed(0)?, page.fixed(1)?, page.fixed::<32>(2)?) else {
        return Err(damage());
    };
    let (times, content_hashes, fingerprints_hashes) = (page.fixed(TIME)?, page.fixed(4)?, page.fixed(5)?);
    let (mut counts_hashes, stored, tx_counts, counts) =
        (page.fixed(6)?, page.numbers(7)?, page.numbers(8)?, page.numbers(9)?);
    let mut signatures = page.fixed(10)?.iter().zip(page.fixed::<64>(11)?).peekable();
    let (mut hash, mut rest, first) = (B256::new(parent), &counts[..], records.len());
    let lists: Option<Vec<_>> = tx_counts.iter().map(|&count| rest.split_off(..count as usize)).collect();
    let lists = lists.ok_or_else(damage)?;
    let mut worked_out = hash_counts(lists.iter().copied().filter(|it| it.len() <= FEW_COUNTS)).into_iter();
    for (nth, height) in page.cut.span.heights().enumerate() {
        let mut record = || {
            let counts = *lists.get(nth)?;
            let header = Header {
                chain_id: u64::from_le_bytes(chain_id),
                height,
                parent: hash,
                time: u64::from_le_bytes(*times.get(nth)?),
                tx_count: counts.len() as u32,
                event_count: counts.iter().map(|&count| u64::from(count)).sum::<u64>().try_into().ok()?,
                counts_hash: match counts.len() > FEW_COUNTS {
                    true => B256::new(*counts_hashes.split_off_first()?),
                    false => worked_out.next()?,
                },
                content_hash: B256::new(*content_hashes.get(nth)?),
                fingerprints_hash: B256::new(*fingerprints_hashes.get(nth)?),
            };
            hash = header.hash();
            let signed = signatures.next_if(|(block, _)| u64::from_le_bytes(**block) == height);
            let checkpoint = signed.map(|(_, signature)| Checkpoint { height, hash, signature: signature.into() });
            Some(Record { header, hash, counts: counts.to_vec(), stored_events: *stored.get(nth)?, checkpoint })
        };
        records.push(record().ok_or_else(damage)?);
    }
    let is_sound = hash == last_hash && records[first].header.time == page.cut.time && signatures.next().is_none();
    is_sound.then_some(()).ok_or_else(damage)
}

/// The records of some pages that are at hand.
pub fn read(file: &File, pages: Range<usize>) -> Result<Vec<Record>, Damage> {
    let mut records = Vec::new();
    pages.into_iter().try_for_each(|page| read_page(&file.page(page), &mut records))?;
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
