//! The records file: a segment's page of the ingest log.

use crate::Damage;
use crate::error::bad;
use crate::pages::{Column, Content, Cut, File, Scope, Values, Writer};
use bytes::Bytes;
use corvid::{B256, Checkpoint, Header, Millis, Span};
use std::ops::Range;

/// Blocks in one row group, which a look-up of one block reads: about 50 KiB.
const GROUP_BLOCKS: usize = 192;

pub const COLUMNS: [usize; 13] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12];
pub const TIME: usize = 2;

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

/// What a record takes from its block.
pub struct Claim {
    pub header: Header,
    pub hash: B256,
    pub counts: Vec<u32>,
}

/// Writes at least one block's record, given the events that each was measured to have.
pub fn write(blocks: &[Claim], stored_events: &[u32], checkpoints: &[Checkpoint]) -> Bytes {
    let last_hash = blocks[blocks.len() - 1].hash;
    let mut checkpoints = checkpoints.to_vec();
    checkpoints.sort_by_key(|checkpoint| (checkpoint.height, checkpoint.hash));
    let mut writer = Writer::new(Content::Records, last_hash, blocks.len() * 2 * Header::BYTES);
    for (blocks, stored_events) in blocks.chunks(GROUP_BLOCKS).zip(stored_events.chunks(GROUP_BLOCKS)) {
        write_group(&mut writer, blocks, stored_events, &checkpoints);
    }
    writer.finish()
}

fn write_group(writer: &mut Writer, blocks: &[Claim], stored_events: &[u32], checkpoints: &[Checkpoint]) {
    let headers = || blocks.iter().map(|block| &block.header);
    let longs = |field: fn(&Header) -> u64| headers().map(field).collect::<Vec<_>>();
    let numbers = |field: fn(&Header) -> u32| headers().map(field).collect::<Vec<_>>();
    let hashes = |field: fn(&Header) -> B256| headers().map(|header| field(header).0).collect::<Vec<_>>();
    let own_hashes: Vec<_> = blocks.iter().map(|block| block.hash.0).collect();
    let (mut counts, mut count_borders, mut signatures, mut signature_borders) = (vec![], vec![0], vec![], vec![0]);
    for block in blocks {
        counts.extend_from_slice(&block.counts);
        count_borders.push(counts.len());
        let found = checkpoints.binary_search_by_key(&(block.header.height, block.hash), |it| (it.height, it.hash));
        signatures.extend(found.map(|nth| checkpoints[nth].signature.0));
        signature_borders.push(signatures.len());
    }
    let first = &blocks[0].header;
    let span = Span::new(first.height, first.height + blocks.len() as u64);
    let hash = |name, values| Column::single(name, Values::Fixed(32, <[[u8; 32]]>::as_flattened(values)));
    writer.row_group(
        &[Cut { span, events: stored_events.iter().sum(), time: first.time }],
        &[
            Column::single("chain_id", Values::Int64(&longs(|header| header.chain_id))),
            Column::single("block", Values::Int64(&longs(|header| header.height))),
            Column::single("time", Values::Millis(&longs(|header| header.time))),
            hash("hash", &own_hashes),
            hash("parent_hash", &hashes(|header| header.parent)),
            hash("counts_hash", &hashes(|header| header.counts_hash)),
            hash("content_hash", &hashes(|header| header.content_hash)),
            hash("fingerprints_hash", &hashes(|header| header.fingerprints_hash)),
            Column::single("tx_count", Values::Small(&numbers(|header| header.tx_count))),
            Column::single("committed_events", Values::Small(&numbers(|header| header.event_count))),
            Column::single("stored_events", Values::Small(stored_events)),
            Column::list("tx_counts", Values::Small(&counts), &count_borders),
            Column::list("checkpoint_signature", Values::Fixed(64, signatures.as_flattened()), &signature_borders),
        ],
    );
}

/// The records of one page, each checked against its own hash.
fn read_page(file: &File, page: usize) -> Result<Vec<Record>, Damage> {
    let (longs, hashes) = (|column| file.fixed::<8>(page, column), |column| file.fixed::<32>(page, column));
    let (chain_id, height, time) = (longs(0)?, longs(1)?, longs(TIME)?);
    let (hash, parent, counts_hash, content_hash, fingerprints_hash) =
        (hashes(3)?, hashes(4)?, hashes(5)?, hashes(6)?, hashes(7)?);
    let (tx_count, committed, stored) = (file.numbers(page, 8)?, file.numbers(page, 9)?, file.numbers(page, 10)?);
    let (counts, signatures) = (file.number_list(page, 11)?, file.fixed_list::<64>(page, 12)?);
    let cut = file.directory.pages[page].cut;
    let record = |(nth, block): (usize, u64)| {
        let header = Header {
            chain_id: u64::from_le_bytes(chain_id[nth]),
            height: u64::from_le_bytes(height[nth]),
            parent: parent[nth].into(),
            time: u64::from_le_bytes(time[nth]),
            tx_count: tx_count[nth],
            event_count: committed[nth],
            counts_hash: counts_hash[nth].into(),
            content_hash: content_hash[nth].into(),
            fingerprints_hash: fingerprints_hash[nth].into(),
        };
        let (hash, counts) = (B256::new(hash[nth]), counts.values[counts.row(nth)].to_vec());
        let signature = signatures.values[signatures.row(nth)].first();
        let checkpoint = signature.map(|signature| Checkpoint { height: block, hash, signature: signature.into() });
        let is_sound = (header.height, header.hash(), header.tx_count as usize) == (block, hash, counts.len())
            && (nth > 0 || header.time == cut.time);
        is_sound.then_some(Record { header, hash, counts, stored_events: stored[nth], checkpoint })
    };
    cut.span.heights().enumerate().map(record).collect::<Option<_>>().ok_or_else(|| bad("records"))
}

/// The records of some pages that are at hand.
pub fn read(file: &File, pages: Range<usize>) -> Result<Vec<Record>, Damage> {
    let mut records = Vec::new();
    for page in pages {
        records.append(&mut read_page(file, page)?);
    }
    Ok(records)
}

/// The times of the blocks of `span`, whose pages of that column are at hand.
pub fn times(file: &File, span: Span) -> Result<Vec<Millis>, Damage> {
    let mut times = Vec::new();
    for page in file.directory.pages_in(span) {
        let blocks = file.directory.pages[page].cut.span.heights().zip(file.fixed(page, TIME)?);
        times.extend(blocks.filter(|&(block, _)| span.contains(block)).map(|(_, &time)| u64::from_le_bytes(time)));
    }
    (times.len() as u64 == span.len()).then_some(times).ok_or_else(|| bad("times"))
}

pub fn read_all(bytes: &Bytes, scope: Scope) -> Result<Vec<Record>, Damage> {
    let file = File::whole(bytes, Content::Records, scope)?;
    read(&file, 0..file.directory.pages.len())
}
