//! Fetches just the parts of a stored file that a read needs.

use crate::error::bad;
use crate::events::{SHAPE, Shapes, UsedPieces};
use crate::pages::{Content, Directory, File, Tail};
use crate::{ReadError, Reader};
use corvid::B256;
use futures::future::try_join_all;
use ledger::FileId;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use store::{Store, blocking};

/// The bytes first read of a file's end: all of a small file, and the directory of almost any.
const TAIL_BYTES: u64 = 64 << 10;
/// Ranges closer than this are read as one. A store checks whole chunks of about this size anyway.
const NEAR_BYTES: u64 = 32 << 10;
/// The memory for directories. One of a full segment's events takes about 15 KiB.
const DIRECTORY_CACHE_BYTES: u64 = 64 << 20;

/// Weighs a cached value by the size in bytes that it was stored with.
#[derive(Clone)]
pub struct BySize;

impl<K, V> Weighter<K, (V, usize)> for BySize {
    fn weight(&self, _: &K, value: &(V, usize)) -> u64 {
        value.1 as u64
    }
}

/// By the file's hash, which names its content, so an entry is never stale.
static DIRECTORIES: LazyLock<Cache<B256, (Arc<Directory>, usize), BySize>> =
    LazyLock::new(|| Cache::with_weighter(10_000, DIRECTORY_CACHE_BYTES, BySize));

/// An open file in a store.
pub struct Remote<'a> {
    store: &'a dyn Store,
    pub listed: &'a ledger::File,
    /// The directory, and whatever came with it.
    pub head: File,
}

impl<'a> Remote<'a> {
    pub async fn open(reader: Reader<'a>, id: FileId, content: Content) -> Result<Self, ReadError> {
        let (store, listed, summary) = (reader.store, reader.listed(id)?, &reader.segment.summary);
        if let Some((directory, _)) = DIRECTORIES.get(&listed.hash) {
            directory.check(content, summary, listed.bytes)?;
            return Ok(Self { store, listed, head: File::new(directory) });
        }
        let mut start = listed.bytes.saturating_sub(TAIL_BYTES);
        loop {
            let tail = store.read(listed, start..listed.bytes).await?;
            match Tail::read(&tail)? {
                Tail::Needs(len) if start > 0 && len > tail.len() => {
                    start = listed.bytes.saturating_sub(len as u64 + TAIL_BYTES)
                }
                Tail::Needs(_) => return Err(bad("footer").into()),
                Tail::Found(directory) => {
                    directory.check(content, summary, listed.bytes)?;
                    let size = directory.memory();
                    let mut head = File::new(directory.into());
                    DIRECTORIES.insert(listed.hash, (head.directory.clone(), size));
                    head.add(start, tail);
                    return Ok(Self { store, listed, head });
                }
            }
        }
    }

    pub fn directory(&self) -> &Directory {
        &self.head.directory
    }

    /// Some columns of some pages.
    pub async fn pages(&self, pages: impl Iterator<Item = usize>, columns: &[usize]) -> Result<File, ReadError> {
        let mut file = self.head.clone();
        self.fill(&mut file, pages.flat_map(|page| self.directory().ranges(page, columns)).collect()).await?;
        Ok(file)
    }

    /// Adds pieces of a column's dictionary to `file`.
    pub async fn pieces(
        &self,
        file: &mut File,
        column: usize,
        pieces: impl Iterator<Item = usize>,
    ) -> Result<(), ReadError> {
        let dictionary = self.head.dictionary(column)?;
        self.fill(file, pieces.map(|piece| dictionary.piece_range(piece)).collect()).await
    }

    /// The shapes of an events file, and the file with just that dictionary at hand.
    pub async fn shapes(&self) -> Result<(Shapes, File), ReadError> {
        let mut file = self.head.clone();
        self.pieces(&mut file, SHAPE, 0..self.head.dictionary(SHAPE)?.pieces()).await?;
        blocking(move || Ok((Shapes::read(&file)?, file))).await
    }

    /// Adds pieces of an events file's other dictionaries to `file`.
    pub async fn used_pieces(&self, file: &mut File, used: UsedPieces) -> Result<(), ReadError> {
        for (column, pieces) in used.by_column() {
            self.pieces(file, column, pieces.into_iter()).await?;
        }
        Ok(())
    }

    async fn fill(&self, file: &mut File, mut ranges: Vec<Range<u64>>) -> Result<(), ReadError> {
        ranges.retain(|range| file.get(range).is_none());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, joined| {
            let is_near = next.start <= joined.end.saturating_add(NEAR_BYTES);
            if is_near {
                joined.end = joined.end.max(next.end);
            }
            is_near
        });
        let parts = try_join_all(ranges.iter().map(|range| self.store.read(self.listed, range.clone()))).await?;
        for (range, part) in ranges.into_iter().zip(parts) {
            if part.len() as u64 != range.end - range.start {
                return Err(bad("pages").into());
            }
            file.add(range.start, part);
        }
        Ok(())
    }
}
