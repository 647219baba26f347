//! A file's hash: BLAKE3 over the list of the BLAKE3 hashes of its chunks, so that any part can be checked alone.
//!
//! A whole chunk's hash is in turn the root of a tree of leaves. A file's last, shorter chunk is only checked whole.

use crate::tree::{self, CHUNK_BYTES, LEAF_BYTES, Leaves};
use bytes::Bytes;
use corvid::B256;
use std::{collections::VecDeque, ops::Range};

const CHUNK: u64 = CHUNK_BYTES as u64;

/// The value of [`ledger::File::hash`] for these bytes.
pub fn file_hash(bytes: &[u8]) -> B256 {
    Sums::of(bytes).file_hash()
}

/// What parts of a file are checked by.
#[derive(Clone)]
pub(crate) struct Sums {
    /// The hashes of its chunks, end to end. The file's hash vouches for them.
    pub chunks: Bytes,
    /// The [`Leaves`] of its whole chunks, or nothing if they are not in memory. Each chunk's hash vouches for its own.
    pub leaves: Bytes,
}

impl Sums {
    pub fn of(bytes: &[u8]) -> Self {
        let mut summer = Summer::default();
        summer.update(bytes);
        summer.finish()
    }

    pub fn of_chunks(chunks: Bytes) -> Self {
        Self { chunks, leaves: Bytes::new() }
    }

    pub fn file_hash(&self) -> B256 {
        B256::new(blake3::hash(&self.chunks).into())
    }

    /// Whether `bytes` are the whole chunks that start at `offset`.
    pub fn vouch_for(&self, offset: u64, bytes: &[u8]) -> bool {
        (offset / CHUNK..).zip(bytes.chunks(CHUNK_BYTES)).all(|(nth, it)| self.has(nth, blake3::hash(it).as_bytes()))
    }

    /// Whether `bytes` are those of a range from [`covering_leaves`] that starts at `offset`.
    ///
    /// `leaves` are those that [`leaves_of`] names. They stand in for what was not read, and need not be trusted.
    pub fn vouch_for_leaves(&self, offset: u64, bytes: &[u8], leaves: &[u8]) -> bool {
        let mut leaves = leaves.as_chunks().0.iter().copied();
        pieces(offset..offset + bytes.len() as u64, CHUNK).all(|piece| {
            let part = &bytes[(piece.start - offset) as usize..(piece.end - offset) as usize];
            match leaves.next().filter(|_| part.len() < CHUNK_BYTES) {
                Some(mut leaves) => {
                    part.len().is_multiple_of(LEAF_BYTES) && {
                        tree::hash_leaves((piece.start % CHUNK) as usize, part, &mut leaves);
                        self.has(piece.start / CHUNK, &tree::roots(&leaves))
                    }
                }
                None => self.vouch_for(piece.start, part),
            }
        })
    }

    fn has(&self, chunk: u64, hash: &[u8]) -> bool {
        self.chunks.chunks(blake3::OUT_LEN).nth(chunk as usize) == Some(hash)
    }
}

/// Makes [`Sums`] of bytes that come in pieces of any size.
#[derive(Default)]
pub(crate) struct Summer {
    leaves: Vec<Leaves>,
    /// The start of a chunk that a piece ended in.
    begun: Vec<u8>,
}

impl Summer {
    pub fn update(&mut self, bytes: &[u8]) {
        let (first, rest) = bytes.split_at(bytes.len().min((CHUNK_BYTES - self.begun.len()) % CHUNK_BYTES));
        self.begun.extend_from_slice(first);
        let (whole, last) = rest.as_chunks::<CHUNK_BYTES>();
        for chunk in self.begun.as_chunks().0.iter().chain(whole) {
            tree::hash_leaves(0, chunk, self.leaves.push_mut([0; _]));
        }
        self.begun.truncate(self.begun.len() % CHUNK_BYTES);
        self.begun.extend_from_slice(last);
    }

    pub fn finish(self) -> Sums {
        let leaves = self.leaves.into_flattened();
        let mut chunks = tree::roots(&leaves);
        if !self.begun.is_empty() {
            chunks.extend(blake3::hash(&self.begun).as_bytes());
        }
        Sums { chunks: Bytes::copy_from_slice(&chunks), leaves: leaves.into() }
    }
}

/// Makes the [`Sums`] of files whose bytes come one after another.
#[derive(Default)]
pub(crate) struct Summers {
    /// The bytes that each unfinished file lacks.
    pub lacking: VecDeque<u64>,
    current: Summer,
    pub finished: VecDeque<Sums>,
}

impl Summers {
    pub fn update(&mut self, mut bytes: &[u8]) {
        while let Some(lacking) = self.lacking.front_mut() {
            let (now, later) = bytes.split_at(bytes.len().min(*lacking as usize));
            self.current.update(now);
            *lacking -= now.len() as u64;
            if *lacking > 0 {
                return;
            }
            self.lacking.pop_front();
            self.finished.push_back(std::mem::take(&mut self.current).finish());
            bytes = later;
        }
    }
}

/// The whole chunks that hold `range`, in a file of `bytes`.
pub(crate) fn covering(range: &Range<u64>, bytes: u64) -> Range<u64> {
    range.start / CHUNK * CHUNK..range.end.next_multiple_of(CHUNK).min(bytes)
}

/// The least that holds `range` and can be checked.
pub(crate) fn covering_leaves(range: &Range<u64>, bytes: u64) -> Range<u64> {
    let (leaf, short_chunk) = (LEAF_BYTES as u64, bytes / CHUNK * CHUNK);
    let end = if range.end > short_chunk { bytes } else { range.end.next_multiple_of(leaf) };
    (range.start / leaf * leaf).min(short_chunk)..end
}

/// The part of [`Sums::leaves`] that is of the chunks which `range` reaches.
pub(crate) fn leaves_of(range: &Range<u64>, bytes: u64) -> Range<u64> {
    let at = |chunk: u64| chunk.min(bytes / CHUNK) * size_of::<Leaves>() as u64;
    at(range.start / CHUNK)..at(range.end.div_ceil(CHUNK))
}

/// The length of [`Sums::chunks`] for a file of `bytes`.
pub(crate) fn list_bytes(bytes: u64) -> u64 {
    bytes.div_ceil(CHUNK) * blake3::OUT_LEN as u64
}

/// `range`, cut at the multiples of `size`.
pub(crate) fn pieces(range: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> {
    let nths = range.start / size..range.end.div_ceil(size);
    nths.map(move |nth| range.start.max(nth * size)..range.end.min((nth + 1) * size))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(len: usize) -> Vec<u8> {
        (0..len as u32).map(|nth| (nth.wrapping_mul(0x9e37_79b9) >> 23) as u8).collect()
    }

    #[test]
    fn the_hashes_of_chunks_are_plain_blake3_however_the_bytes_come() {
        for len in [0, 1, CHUNK_BYTES, 2 * CHUNK_BYTES - 1, 19 * CHUNK_BYTES + LEAF_BYTES] {
            let bytes = noise(len);
            let plain = Vec::from_iter(bytes.chunks(CHUNK_BYTES).flat_map(|it| *blake3::hash(it).as_bytes()));
            for piece in [1000, CHUNK_BYTES / 2, CHUNK_BYTES, 3 * CHUNK_BYTES + 1] {
                let mut summer = Summer::default();
                bytes.chunks(piece).for_each(|piece| summer.update(piece));
                assert_eq!(summer.finish().chunks, plain, "{len} by {piece}");
            }
        }
    }

    #[test]
    fn a_change_in_any_leaf_of_a_read_is_found_even_if_the_saved_leaves_agree_with_it() {
        let bytes = noise(3 * CHUNK_BYTES + LEAF_BYTES + 7);
        let (sums, len) = (Sums::of(&bytes), bytes.len() as u64);
        let borders = [0, 1, 3 * LEAF_BYTES as u64, CHUNK, 2 * CHUNK + 5000, 3 * CHUNK, len - 1, len];
        for range in borders.iter().flat_map(|&start| borders.map(|end| start..end)).filter(|it| !it.is_empty()) {
            let (read, saved) = (covering_leaves(&range, len), leaves_of(&range, len));
            let passes = |bytes: &[u8]| {
                let leaves = &Sums::of(bytes).leaves[saved.start as usize..saved.end as usize];
                sums.vouch_for_leaves(read.start, &bytes[read.start as usize..read.end as usize], leaves)
            };
            assert!(read.start <= range.start && range.end <= read.end && passes(&bytes), "{range:?}");
            for leaf in pieces(read.clone(), LEAF_BYTES as u64) {
                let mut changed = bytes.clone();
                changed[leaf.end as usize - 1] ^= 1;
                assert!(!passes(&changed), "{leaf:?} of {range:?}");
            }
        }
    }
}
