//! The bytes of one shard of a run. `docs/internals/locator.md` describes them.

use crate::row::{self, BUCKET_BITS, Widths};
use bytes::Bytes;
use corvid::Span;
use ledger::locator::{Checksum, Shape, Tally};
use ledger::runs::NUMBER_BITS;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The leading bits of a fingerprint that are kept. A key that is absent finds one entry in 1.1 trillion.
pub const KEY_BITS: u32 = 40;

/// A run has at most two to this power of pages, which is about 68 billion events.
pub const PAGE_BITS: u32 = 64 - KEY_BITS;

/// The leading bits of a key that name its *partition*. Each has the whole table of a run's pages, so that its owners
/// need no other node's file.
pub const PARTITION_BITS: u8 = 5;

/// The bits of a page's record that hold its number of blocks. Its first block is above them.
const LENGTH_BITS: u32 = 24;

pub const PAGE_BYTES: usize = 8;
pub const OFFSET_BYTES: usize = 4;

/// A key's bits above a page's number. A key alone is its entry for page 0.
pub type Entry = u64;

pub fn key_of(entry: Entry) -> Entry {
    entry >> PAGE_BITS << PAGE_BITS
}

pub fn page_of(entry: Entry) -> u32 {
    (entry & low_bits(PAGE_BITS)) as u32
}

/// The first `bits` of an entry, of which there may be none.
#[inline]
pub fn prefix(entry: Entry, bits: u32) -> u32 {
    (entry >> 32 >> (32 - bits)) as u32
}

#[inline]
pub fn low_bits(bits: u32) -> u64 {
    (1 << bits) - 1
}

/// Odd, so that no page number is lost in a [`Tally`].
#[inline]
fn mixed(value: u64) -> u64 {
    let product = u128::from(value ^ 0x9e37_79b9_7f4a_7c15).wrapping_mul(0xd6e8_feb8_6659_fd93);
    (product as u64 ^ (product >> 64) as u64) | 1
}

#[inline]
pub fn hash_key(entry: Entry) -> u64 {
    mixed(key_of(entry))
}

#[inline]
pub fn tally_entry(tally: &mut Tally, entry: Entry) {
    tally.add(hash_key(entry), page_of(entry));
}

pub fn tally_page(tally: &mut Tally, span: Span, page: u32) {
    tally.add(mixed(mixed(span.start) ^ span.end.rotate_left(32)), page);
}

/// A shape whose buckets have about one head each, which takes the fewest bits.
pub fn shape_for(pages: u32, entries: u64, shard_bits: u8) -> Shape {
    let bits = entries.max(1).ilog2().saturating_sub(BUCKET_BITS).min(NUMBER_BITS) as u8;
    Shape { pages, shard_bits, row_bits: bits.saturating_sub(shard_bits) }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("a file of the locator is malformed")]
pub struct Malformed;

/// Where things are in one shard. Rows and pages are numbered through the whole run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub shape: Shape,
    pub shard: u32,
}

impl Layout {
    /// The shard of the same partition that has a page's span.
    pub fn with_page(self, page: u32) -> Self {
        let first = self.shard - self.shard % self.shards_in_partition();
        Self { shard: first + page / self.shape.pages.div_ceil(self.shards_in_partition()), ..self }
    }

    pub fn shards_in_partition(self) -> u32 {
        1 << self.shape.shard_bits.saturating_sub(PARTITION_BITS)
    }

    /// The bits of a key that name its row.
    pub fn prefix_bits(self) -> u32 {
        u32::from(self.shape.shard_bits + self.shape.row_bits)
    }

    /// Those of `keys`, which are in order, that belong in this shard.
    pub fn own(self, keys: &[Entry]) -> &[Entry] {
        let before = |shard| keys.partition_point(|&key| prefix(key, self.shape.shard_bits.into()) < shard);
        &keys[before(self.shard)..before(self.shard + 1)]
    }

    pub fn rows(self) -> Range<u32> {
        self.shard << self.shape.row_bits..(self.shard + 1) << self.shape.row_bits
    }

    /// The rows that may have keys whose first `bits` are `start`.
    pub fn rows_of(self, start: u32, bits: u32) -> Range<u32> {
        match self.prefix_bits().checked_sub(bits) {
            Some(finer) => start << finer..(start + 1) << finer,
            None => start >> (bits - self.prefix_bits())..(start >> (bits - self.prefix_bits())) + 1,
        }
    }

    pub fn pages(self) -> Range<u32> {
        let (share, nth) =
            (self.shape.pages.div_ceil(self.shards_in_partition()), self.shard % self.shards_in_partition());
        (nth * share).min(self.shape.pages)..((nth + 1) * share).min(self.shape.pages)
    }

    /// Where the spans of some of its pages are.
    pub fn page_bytes(self, pages: Range<u32>) -> Range<u64> {
        let at = |page: u32| u64::from(page - self.pages().start) * PAGE_BYTES as u64;
        at(pages.start)..at(pages.end)
    }

    /// Where the offsets of some of its rows are, with that of their end.
    pub fn offset_bytes(self, rows: Range<u32>) -> Range<u64> {
        let at =
            |row: u32| self.page_bytes(self.pages()).end + u64::from(row - self.rows().start) * OFFSET_BYTES as u64;
        at(rows.start)..at(rows.end + 1)
    }

    fn widths(self) -> Widths {
        Widths { tag: KEY_BITS - self.prefix_bits() - BUCKET_BITS, page: self.shape.pages.next_power_of_two().ilog2() }
    }
}

pub fn span_at(records: &[u8], nth: usize) -> Result<Span, Malformed> {
    let record = u64::from_le_bytes(*records.as_chunks().0.get(nth).ok_or(Malformed)?);
    let start = record >> LENGTH_BITS;
    Ok(Span::new(start, start + (record & low_bits(LENGTH_BITS))))
}

pub fn offset_at(offsets: &[u8], nth: usize) -> Result<u64, Malformed> {
    Ok(u32::from_le_bytes(*offsets.as_chunks().0.get(nth).ok_or(Malformed)?).into())
}

/// Some neighbouring rows of a shard.
#[derive(Serialize, Deserialize)]
pub struct Rows {
    pub layout: Layout,
    pub first: u32,
    /// Each row's offset in the file, and the last one's end.
    pub offsets: Bytes,
    pub bytes: Bytes,
}

impl Rows {
    /// Appends the entries of one row. Look-ups, merges and the check before a commit all read through this.
    pub fn read(&self, row: u32, entries: &mut Vec<Entry>) -> Result<(), Malformed> {
        let (base, start) = (offset_at(&self.offsets, 0)?, entries.len());
        let at = |row: u32| offset_at(&self.offsets, (row - self.first) as usize)?.checked_sub(base).ok_or(Malformed);
        let bytes = self.bytes.get(at(row)? as usize..at(row + 1)? as usize).ok_or(Malformed)?;
        row::read(bytes, row, self.layout.widths(), entries)?;
        // No look-up would find an entry whose key belongs in another row.
        let bits = self.layout.prefix_bits();
        let own = u64::from(row) << 32 << (32 - bits);
        let differences = entries[start..].iter().fold(0, |all, entry| all | (entry ^ own));
        if prefix(differences, bits) == 0 { Ok(()) } else { Err(Malformed) }
    }
}

/// Encodes a shard, a tile at a time. A tile is the keys that share their first `tile_bits`, and is whole rows.
///
/// `gather` appends the entries of the tile that it is given, best in the order of their pages. `entries` is a guess
/// at their total.
pub fn write(
    layout: Layout,
    pages: &[Span],
    entries: u64,
    tile_bits: u32,
    mut gather: impl FnMut(u32, &mut Vec<Entry>) -> Result<(), Malformed>,
) -> Result<Bytes, Malformed> {
    let widths = layout.widths();
    let offsets = layout.offset_bytes(layout.rows());
    let guess = entries as usize * (widths.tag + widths.page + 5) as usize / 8;
    let mut file = Vec::with_capacity(offsets.end as usize + guess);
    file.extend(pages.iter().flat_map(|span| (span.start << LENGTH_BITS | span.len()).to_le_bytes()));
    file.resize(offsets.end as usize, 0);
    let (mut starts, mut tile, mut sorted, mut ends) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let row_bits = layout.prefix_bits() - tile_bits;
    for nth in layout.rows().step_by(1 << row_bits).map(|row| row >> row_bits) {
        tile.clear();
        gather(nth, &mut tile)?;
        sort_by_bucket(&tile, PAGE_BITS + widths.tag, row_bits + BUCKET_BITS, &mut sorted, &mut ends);
        let mut start = 0;
        for end in ends.chunks(1 << BUCKET_BITS).map(|buckets| buckets[buckets.len() - 1] as usize) {
            starts.push(file.len());
            row::write(&mut sorted[std::mem::replace(&mut start, end)..end], widths, &mut file);
        }
    }
    starts.push(file.len());
    for (offset, start) in file[offsets.start as usize..].as_chunks_mut().0.iter_mut().zip(starts) {
        *offset = u32::try_from(start).map_err(|_| Malformed)?.to_le_bytes();
    }
    Ok(file.into())
}

/// A counting sort by the `bits` above `shift`. It leaves each bucket's end in `ends`.
fn sort_by_bucket(entries: &[Entry], shift: u32, bits: u32, sorted: &mut Vec<Entry>, ends: &mut Vec<u32>) {
    let mask = low_bits(bits);
    let bucket = |entry: Entry| (entry >> shift & mask) as usize;
    ends.clear();
    ends.resize(1 << bits, 0);
    entries.iter().for_each(|&entry| ends[bucket(entry)] = ends[bucket(entry)].wrapping_add(1));
    ends.iter_mut().fold(0u32, |start, count| start.wrapping_add(std::mem::replace(count, start)));
    sorted.resize(entries.len(), 0);
    for &entry in entries {
        let end = &mut ends[bucket(entry)];
        sorted[*end as usize] = entry;
        *end = end.wrapping_add(1);
    }
}

/// The checksum of what a reader finds in a shard, which must have the spans of `pages`.
///
/// Only the first partition's pages count in it, so that a run's shards add up to the run.
pub fn read_back(layout: Layout, pages: &[Span], file: &Bytes) -> Result<Checksum, Malformed> {
    let slice = |range: Range<u64>| {
        let is_within = range.start <= range.end && range.end <= file.len() as u64;
        is_within.then(|| file.slice(range.start as usize..range.end as usize)).ok_or(Malformed)
    };
    let mut checksum = Checksum::default();
    let records = slice(layout.page_bytes(layout.pages()))?;
    for (nth, page) in layout.pages().enumerate() {
        let span = Some(span_at(&records, nth)?).filter(|span| pages.get(nth) == Some(span)).ok_or(Malformed)?;
        if layout.shard < layout.shards_in_partition() {
            tally_page(&mut checksum.pages, span, page);
        }
    }
    let offsets = slice(layout.offset_bytes(layout.rows()))?;
    let bytes = slice(offset_at(&offsets, 0)?..file.len() as u64)?;
    let rows = Rows { layout, first: layout.rows().start, offsets, bytes };
    let mut entries = Vec::new();
    for row in layout.rows() {
        rows.read(row, &mut entries)?;
        entries.drain(..).for_each(|entry| tally_entry(&mut checksum.entries, entry));
    }
    Ok(checksum)
}
