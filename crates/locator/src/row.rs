//! The bytes of one row of a shard: the entries whose keys begin alike.
//!
//! An entry that comes a few pages after one of the same key is a *repeat*, and takes a byte. The others are *heads*, in
//! Elias-Fano coding. No loop branches on the data, and sums wrap, since a check for overflow would cost a fifth.

use crate::format::{Entry, Malformed, PAGE_BITS, low_bits};
use std::hint::select_unpredictable;

/// The bits of a key, after those of its row, that are stored in unary.
pub const BUCKET_BITS: u32 = 10;

/// The bits that are packed for each head: the last of its key, and those of its page's number.
#[derive(Clone, Copy)]
pub struct Widths {
    pub tag: u32,
    pub page: u32,
}

fn unary_bytes(heads: usize) -> usize {
    (heads + (1 << BUCKET_BITS)).div_ceil(64) * 8
}

/// With room to read eight bytes from any head's first.
fn packed_bytes(heads: usize, widths: Widths) -> usize {
    heads * (widths.tag + widths.page) as usize / 8 + 8
}

/// Appends a row to `file`. Its `entries` are in the order of their buckets, and are used up.
pub fn write(entries: &mut [Entry], widths: Widths, file: &mut Vec<u8>) {
    let (start, count) = (file.len(), entries.len());
    let gaps = start + 8 + count.div_ceil(8);
    file.resize(gaps + count, 0);
    let (flags, room) = file[start + 8..].split_at_mut(count.div_ceil(8));
    let heads = take_repeats(entries, flags, room);
    file.truncate(gaps + count - heads);
    file[start..][..8].copy_from_slice([count, heads].map(|it| (it as u32).to_le_bytes()).as_flattened());
    write_heads(&entries[..heads], widths, file);
}

/// Moves the heads to the front, and gives their number.
fn take_repeats(entries: &mut [Entry], flags: &mut [u8], gaps: &mut [u8]) -> usize {
    // The first is a head, whatever it is.
    let (mut last, mut heads) = (entries.first().map_or(0, |first| first.wrapping_add(1)), 0usize);
    for (first, flags) in (0..).step_by(8).zip(flags) {
        let mut bits = 0;
        for nth in first..entries.len().min(first + 8) {
            let gap = entries[nth].wrapping_sub(std::mem::replace(&mut last, entries[nth]));
            let is_head = gap > u8::MAX.into();
            (entries[heads], gaps[nth.wrapping_sub(heads)]) = (last, gap as u8);
            (heads, bits) = (heads.wrapping_add(is_head.into()), bits | u8::from(is_head) << (nth % 8));
        }
        *flags = bits;
    }
    heads
}

fn write_heads(heads: &[Entry], widths: Widths, file: &mut Vec<u8>) {
    let (start, width) = (file.len(), widths.tag + widths.page);
    file.resize(start + unary_bytes(heads.len()) + packed_bytes(heads.len(), widths), 0);
    let (unary, packed) = file[start..].split_at_mut(unary_bytes(heads.len()));
    let (unary, tag_mask) = (unary.as_chunks_mut::<8>().0, low_bits(widths.tag));
    // Both words are stored at every step, so that no step branches or waits for a load.
    let (mut word, mut word_at) = (0u64, 0);
    let (mut pending, mut bits, mut at) = (0u64, 0u32, 0usize);
    for (nth, &entry) in heads.iter().enumerate() {
        let key = entry >> PAGE_BITS;
        let one = ((key >> widths.tag & low_bits(BUCKET_BITS)) as usize).wrapping_add(nth);
        word = select_unpredictable(one / 64 == word_at, word, 0) | 1 << (one % 64);
        word_at = one / 64;
        unary[word_at] = word.to_le_bytes();
        pending |= ((key & tag_mask) << widths.page | entry & low_bits(PAGE_BITS)) << bits;
        packed[at..][..8].copy_from_slice(&pending.to_le_bytes());
        bits = bits.wrapping_add(width);
        (pending, at, bits) = (pending >> (bits & 56), at.wrapping_add(bits as usize / 8), bits % 8);
    }
}

/// Appends the entries of row number `row`, in the order in which they were written.
pub fn read(bytes: &[u8], row: u32, widths: Widths, entries: &mut Vec<Entry>) -> Result<(), Malformed> {
    let (counts, bytes) = bytes.split_first_chunk::<8>().ok_or(Malformed)?;
    let [count, heads] = [0, 1].map(|nth| u32::from_le_bytes(counts.as_chunks().0[nth]) as usize);
    let repeats = count.checked_sub(heads).ok_or(Malformed)?;
    let (flags, gaps) = bytes.split_at_checked(count.div_ceil(8)).ok_or(Malformed)?;
    let (unary, packed) =
        gaps.get(repeats..).and_then(|it| it.split_at_checked(unary_bytes(heads))).ok_or(Malformed)?;
    if ones(unary) != heads || packed.len() != packed_bytes(heads, widths) {
        return Err(Malformed);
    }
    let start = entries.len();
    entries.resize(start + count + 1, 0);
    let room = &mut entries[start..];
    read_heads(unary, packed, row, widths, &mut room[repeats..count]).ok_or(Malformed)?;
    let (mut last, mut taken) = (0u64, 0usize);
    for nth in 0..count {
        let is_head = flags[nth / 8] >> (nth % 8) & 1 == 1;
        let (&head, &gap) =
            room.get(repeats.wrapping_add(taken)).zip(gaps.get(nth.wrapping_sub(taken))).ok_or(Malformed)?;
        last = select_unpredictable(is_head, head, last.wrapping_add(gap.into()));
        (room[nth], taken) = (last, taken.wrapping_add(is_head.into()));
    }
    entries.pop();
    Ok(())
}

fn read_heads(unary: &[u8], packed: &[u8], row: u32, widths: Widths, heads: &mut [Entry]) -> Option<()> {
    let (tag_mask, page_mask) = (low_bits(widths.tag), low_bits(widths.page));
    let (width, mut nth) = ((widths.tag + widths.page) as usize, 0usize);
    for (at, word) in (0usize..).step_by(64).zip(unary.as_chunks().0) {
        let mut word = u64::from_le_bytes(*word);
        while word != 0 {
            let bucket = at.wrapping_add(word.trailing_zeros() as usize).wrapping_sub(nth) as u64;
            let bit = nth.wrapping_mul(width);
            let stored = u64::from_le_bytes(*packed[bit / 8..].first_chunk()?) >> (bit % 8);
            let key = (u64::from(row) << BUCKET_BITS | bucket) << widths.tag | (stored >> widths.page & tag_mask);
            heads[nth] = key << PAGE_BITS | (stored & page_mask);
            (word, nth) = (word & word.wrapping_sub(1), nth.wrapping_add(1));
        }
    }
    Some(())
}

fn ones(words: &[u8]) -> usize {
    words.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word).count_ones() as usize).sum()
}
