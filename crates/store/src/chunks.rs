//! A file's hash: BLAKE3 over the list of the BLAKE3 hashes of its chunks, so that any part can be checked alone.

use bytes::Bytes;
use corvid::B256;
use std::{collections::VecDeque, ops::Range};

/// The unit of checking. A smaller one would make short reads cheaper, and the lists longer.
pub const CHUNK_BYTES: usize = 64 << 10;

/// The value of [`ledger::File::hash`] for these bytes.
pub fn file_hash(bytes: &[u8]) -> B256 {
    Sums::of(bytes).file_hash()
}

/// The hashes of a file's chunks, one after another.
#[derive(Clone)]
pub(crate) struct Sums(pub Bytes);

impl Sums {
    pub fn of(bytes: &[u8]) -> Self {
        let mut summer = Summer::default();
        summer.update(bytes);
        summer.finish()
    }

    pub fn file_hash(&self) -> B256 {
        B256::new(blake3::hash(&self.0).into())
    }

    /// Whether `bytes` are the whole chunks that start at `offset`.
    pub fn vouch_for(&self, offset: u64, bytes: &[u8]) -> bool {
        let first = offset as usize / CHUNK_BYTES;
        let (sums, _) = self.0.as_chunks::<{ blake3::OUT_LEN }>();
        (first..)
            .zip(bytes.chunks(CHUNK_BYTES))
            .all(|(nth, chunk)| sums.get(nth) == Some(blake3::hash(chunk).as_bytes()))
    }
}

/// Makes [`Sums`] of bytes that come in pieces of any size.
#[derive(Default)]
pub(crate) struct Summer {
    list: Vec<u8>,
    chunk: blake3::Hasher,
}

impl Summer {
    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (now, later) = bytes.split_at(bytes.len().min(CHUNK_BYTES - self.chunk.count() as usize));
            if self.chunk.update(now).count() == CHUNK_BYTES as u64 {
                self.end_chunk();
            }
            bytes = later;
        }
    }

    pub fn finish(mut self) -> Sums {
        if self.chunk.count() > 0 {
            self.end_chunk();
        }
        Sums(self.list.into())
    }

    fn end_chunk(&mut self) {
        self.list.extend(self.chunk.finalize().as_bytes());
        self.chunk.reset();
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
    let chunk = CHUNK_BYTES as u64;
    range.start / chunk * chunk..range.end.next_multiple_of(chunk).min(bytes)
}

/// `range`, cut at the multiples of `size`.
pub(crate) fn pieces(range: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> {
    let nths = range.start / size..range.end.div_ceil(size);
    nths.map(move |nth| range.start.max(nth * size)..range.end.min((nth + 1) * size))
}
