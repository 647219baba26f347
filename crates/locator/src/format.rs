//! The bytes of one shard of a run. `docs/internals/locator.md` describes them.

use bytes::Bytes;
use corvid::Span;
use ledger::locator::{Checksum, NUMBER_BITS, Shape, Tally};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The leading bits of a fingerprint that are kept. A key that is absent finds one entry in 137 billion.
pub const KEY_BITS: u32 = 64 - NUMBER_BITS;

/// The bits of a key, after those of its row, that are stored in unary.
const BUCKET_BITS: u32 = 10;

/// The bits of a page's record that hold its number of blocks. Its first block is above them.
const LENGTH_BITS: u32 = 24;

pub const PAGE_BYTES: usize = 8;
pub const OFFSET_BYTES: usize = 4;

/// A key's bits above a page's number. A key alone is its entry for page 0.
pub type Entry = u64;

pub fn key_of(entry: Entry) -> Entry {
    entry >> NUMBER_BITS << NUMBER_BITS
}

pub fn page_of(entry: Entry) -> u32 {
    (entry & low_bits(NUMBER_BITS)) as u32
}

/// The first `bits` of an entry, of which there may be none.
#[inline]
pub fn prefix(entry: Entry, bits: u32) -> u32 {
    (entry >> 32 >> (32 - bits)) as u32
}

fn low_bits(bits: u32) -> u64 {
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

/// A shape whose buckets have about one entry each, which takes the fewest bits.
pub fn shape_for(pages: u32, entries: u64, shard_bits: u8) -> Shape {
    let bits = (entries + entries / 2).max(1).ilog2().saturating_sub(BUCKET_BITS).min(NUMBER_BITS) as u8;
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
    /// The shard that has a page's span.
    pub fn of_page(shape: Shape, page: u32) -> Self {
        Self { shape, shard: page / shape.pages.div_ceil(shape.shards()) }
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
        let share = self.shape.pages.div_ceil(self.shape.shards());
        (self.shard * share).min(self.shape.pages)..((self.shard + 1) * share).min(self.shape.pages)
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

    /// The bits that are stored for each entry: of its key, and of its page's number.
    fn widths(self) -> (u32, u32) {
        (KEY_BITS - self.prefix_bits() - BUCKET_BITS, self.shape.pages.next_power_of_two().ilog2())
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
    /// Gives each entry of one row. Look-ups, merges and the check before a commit all read through this.
    #[inline]
    pub fn each(&self, row: u32, mut take: impl FnMut(Entry)) -> Result<(), Malformed> {
        let base = offset_at(&self.offsets, 0)?;
        let at = |row: u32| offset_at(&self.offsets, (row - self.first) as usize)?.checked_sub(base).ok_or(Malformed);
        let bytes = self.bytes.get(at(row)? as usize..at(row + 1)? as usize).ok_or(Malformed)?;
        let (count, bytes) = bytes.split_first_chunk().ok_or(Malformed)?;
        let (count, (tag_bits, page_bits)) = (u32::from_le_bytes(*count) as usize, self.layout.widths());
        let width = (tag_bits + page_bits) as usize;
        let (unary, packed) = bytes.split_at_checked(unary_words(count) * 8).ok_or(Malformed)?;
        let words = unary.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
        let ones: usize = words.clone().map(|word| word.count_ones() as usize).sum();
        if ones != count || packed.len() != packed_bytes(count, width) {
            return Err(Malformed);
        }
        let (tag_mask, page_mask, mut nth) = (low_bits(tag_bits), low_bits(page_bits), 0usize);
        for (at, mut word) in (0usize..).step_by(64).zip(words) {
            while word != 0 {
                let bucket = at.wrapping_add(word.trailing_zeros() as usize).wrapping_sub(nth) as u64;
                let bit = nth.wrapping_mul(width);
                let stored = u64::from_le_bytes(*packed[bit / 8..].first_chunk().ok_or(Malformed)?) >> (bit % 8);
                let key = (u64::from(row) << BUCKET_BITS | bucket) << tag_bits | (stored >> page_bits & tag_mask);
                take(key << NUMBER_BITS | (stored & page_mask));
                (word, nth) = (word & word.wrapping_sub(1), nth.wrapping_add(1));
            }
        }
        Ok(())
    }

    /// The same, but an entry whose key belongs in another row is malformed, since no look-up would find it.
    #[inline]
    pub fn each_in_place(&self, row: u32, mut take: impl FnMut(Entry)) -> Result<(), Malformed> {
        let mut strays = 0;
        self.each(row, |entry| {
            strays |= prefix(entry, self.layout.prefix_bits()) ^ row;
            take(entry);
        })?;
        if strays == 0 { Ok(()) } else { Err(Malformed) }
    }
}

fn unary_words(count: usize) -> usize {
    (count + (1 << BUCKET_BITS)).div_ceil(64)
}

/// With room to read eight bytes from any entry's first.
fn packed_bytes(count: usize, width: usize) -> usize {
    count * width / 8 + 8
}

/// Encodes a shard, a tile at a time. A tile is the keys that share their first `tile_bits`, and is whole rows.
///
/// `gather` appends the entries of the tile that it is given, in any order. `entries` is a guess at their total.
pub fn write(
    layout: Layout,
    pages: &[Span],
    entries: u64,
    tile_bits: u32,
    mut gather: impl FnMut(u32, &mut Vec<Entry>) -> Result<(), Malformed>,
) -> Result<Bytes, Malformed> {
    let (tag_bits, page_bits) = layout.widths();
    let offsets = layout.offset_bytes(layout.rows());
    let guess = entries as usize * (tag_bits + page_bits + 4) as usize / 8;
    let mut file = Vec::with_capacity(offsets.end as usize + guess);
    file.extend(pages.iter().flat_map(|span| (span.start << LENGTH_BITS | span.len()).to_le_bytes()));
    file.resize(offsets.end as usize, 0);
    let (mut starts, mut tile, mut sorted, mut ends) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let row_bits = layout.prefix_bits() - tile_bits;
    for nth in layout.rows().step_by(1 << row_bits).map(|row| row >> row_bits) {
        tile.clear();
        gather(nth, &mut tile)?;
        sort_by_bucket(&tile, NUMBER_BITS + tag_bits, row_bits + BUCKET_BITS, &mut sorted, &mut ends);
        let mut start = 0;
        for end in ends.chunks(1 << BUCKET_BITS).map(|buckets| buckets[buckets.len() - 1] as usize) {
            starts.push(file.len());
            write_row(&sorted[std::mem::replace(&mut start, end)..end], tag_bits, page_bits, &mut file);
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

fn write_row(entries: &[Entry], tag_bits: u32, page_bits: u32, file: &mut Vec<u8>) {
    let (width, words) = (tag_bits + page_bits, unary_words(entries.len()));
    file.extend((entries.len() as u32).to_le_bytes());
    let start = file.len();
    file.resize(start + words * 8 + packed_bytes(entries.len(), width as usize), 0);
    let (unary, packed) = file[start..].split_at_mut(words * 8);
    let (unary, tag_mask) = (unary.as_chunks_mut::<8>().0, low_bits(tag_bits));
    // Both words are stored at every step, so that no step branches or waits for a load.
    let (mut word, mut word_at) = (0u64, 0);
    let (mut pending, mut bits, mut at) = (0u64, 0u32, 0usize);
    for (nth, &entry) in entries.iter().enumerate() {
        let key = entry >> NUMBER_BITS;
        let one = ((key >> tag_bits & low_bits(BUCKET_BITS)) as usize).wrapping_add(nth);
        word = std::hint::select_unpredictable(one / 64 == word_at, word, 0) | 1 << (one % 64);
        word_at = one / 64;
        unary[word_at] = word.to_le_bytes();
        pending |= ((key & tag_mask) << page_bits | u64::from(page_of(entry))) << bits;
        packed[at..][..8].copy_from_slice(&pending.to_le_bytes());
        bits = bits.wrapping_add(width);
        (pending, at, bits) = (pending >> (bits & 56), at.wrapping_add(bits as usize / 8), bits % 8);
    }
}

/// The checksum of what a reader finds in a shard.
pub fn read_back(layout: Layout, file: &Bytes) -> Result<Checksum, Malformed> {
    let slice = |range: Range<u64>| {
        let is_within = range.start <= range.end && range.end <= file.len() as u64;
        is_within.then(|| file.slice(range.start as usize..range.end as usize)).ok_or(Malformed)
    };
    let mut checksum = Checksum::default();
    let records = slice(layout.page_bytes(layout.pages()))?;
    for (nth, page) in layout.pages().enumerate() {
        tally_page(&mut checksum.pages, span_at(&records, nth)?, page);
    }
    let offsets = slice(layout.offset_bytes(layout.rows()))?;
    let bytes = slice(offset_at(&offsets, 0)?..file.len() as u64)?;
    let rows = Rows { layout, first: layout.rows().start, offsets, bytes };
    for row in layout.rows() {
        rows.each_in_place(row, |entry| tally_entry(&mut checksum.entries, entry))?;
    }
    Ok(checksum)
}
