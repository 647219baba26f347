//! Fetches just the parts of a stored file that a read needs.

use super::turns::Turn;
use crate::error::bad;
use crate::events::WINDOW_BYTES;
use crate::pages::{Content, Directory, File, Scope, Tail};
use crate::{ReadError, Reader};
use corvid::B256;
use futures::future::{OptionFuture, join_all, try_join_all};
use ledger::FileId;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use store::{Store, blocking};

/// The bytes first read of a file's end: all of a small file, and the directory of almost any.
pub const TAIL_BYTES: u64 = 20 << 10;
/// Ranges closer than this are read as one: from any copy, and from this node's own.
const NEAR_BYTES: u64 = 32 << 10;
const NEAR_LOCAL_BYTES: u64 = 8 << 10;
/// The memory for directories. One of a full segment's events takes about 22 KiB, so this is for 6 billion events a node.
const DIRECTORY_CACHE_BYTES: u64 = 256 << 20;
/// The memory for the files of earlier releases that are converted whole. It is not used once upkeep has replaced them.
const CONVERTED_CACHE_BYTES: u64 = 256 << 20;

/// Weighs a cached value by the size in bytes that it was stored with.
#[derive(Clone)]
pub struct BySize;

impl<K, V> Weighter<K, (V, usize)> for BySize {
    fn weight(&self, _: &K, value: &(V, usize)) -> u64 {
        value.1 as u64
    }
}

/// By the file's hash, which names its content, so an entry is never stale. Each has the scope that it was checked against.
type Checked<T> = LazyLock<Cache<B256, ((T, Scope), usize), BySize>>;
static DIRECTORIES: Checked<Arc<Directory>> =
    LazyLock::new(|| Cache::with_weighter(10_000, DIRECTORY_CACHE_BYTES, BySize));
// With so few items expected, the cache is not cut into shards, which would each be too small for a file.
static CONVERTED: Checked<File> = LazyLock::new(|| Cache::with_weighter(16, CONVERTED_CACHE_BYTES, BySize));

/// An open file in a store.
pub struct Remote<'a> {
    store: &'a dyn Store,
    pub listed: &'a ledger::File,
    /// The directory, and what has been read that may still be needed.
    pub head: File,
}

impl<'a> Remote<'a> {
    pub fn new(store: &'a dyn Store, listed: &'a ledger::File, head: File) -> Self {
        Self { store, listed, head }
    }

    /// One of an earlier release is converted.
    pub async fn open(reader: Reader<'a>, id: FileId, content: Content) -> Result<Self, ReadError> {
        let (store, listed, scope) = (reader.store, reader.listed(id)?, Scope::from(&reader.segment.summary));
        let mut converted = CONVERTED.get(&listed.hash);
        if converted.is_none() {
            if let Some(current) = Self::open_current(reader, id, content).await? {
                return Ok(current);
            }
            let convert = async {
                let turn = OptionFuture::from((content == Content::Events).then(Turn::take)).await;
                let bytes = store.read_all(listed).await?;
                let file = blocking(move || {
                    turn.as_ref().inspect(|turn| turn.keep());
                    File::whole(&bytes, content, scope)
                })
                .await?;
                let size = file.memory();
                Ok::<_, ReadError>(((file, scope), size))
            };
            converted = Some(CONVERTED.get_or_insert_async(&listed.hash, convert).await?);
        }
        let head =
            converted.map(|it| it.0).filter(|(file, checked)| (file.directory.role(), *checked) == (content, scope));
        Ok(Self::new(store, listed, head.ok_or_else(|| bad("file of an earlier release"))?.0))
    }

    /// Gives `None` for one of an earlier release.
    pub async fn open_current(reader: Reader<'a>, id: FileId, content: Content) -> Result<Option<Self>, ReadError> {
        let (store, listed, scope) = (reader.store, reader.listed(id)?, Scope::from(&reader.segment.summary));
        if let Some(((directory, checked), _)) = DIRECTORIES.get(&listed.hash)
            && (directory.role(), checked) == (content, scope)
        {
            return Ok(Some(Self::new(store, listed, File::new(directory))));
        }
        let mut start = listed.bytes.saturating_sub(TAIL_BYTES);
        loop {
            let tail = store.read(listed, start..listed.bytes).await?;
            match Tail::read(&tail)? {
                Tail::Needs(len) if start > 0 && len > tail.len() => start = listed.bytes.saturating_sub(len as u64),
                Tail::Needs(_) => return Err(bad("footer").into()),
                Tail::Released => return Ok(None),
                Tail::Found(directory) => {
                    directory.check(content, scope, listed.bytes)?;
                    let size = directory.memory();
                    let mut head = File::new(directory.into());
                    DIRECTORIES.insert(listed.hash, ((head.directory.clone(), scope), size));
                    head.add(start, tail);
                    return Ok(Some(Self::new(store, listed, head)));
                }
            }
        }
    }

    pub fn directory(&self) -> &Directory {
        &self.head.directory
    }

    /// Some columns of some pages.
    pub async fn pages(&self, pages: impl Iterator<Item = usize>, columns: &[usize]) -> Result<File, ReadError> {
        let mut own = Self::new(self.store, self.listed, self.head.clone());
        own.fetch_anyhow(&self.ranges(pages, columns)).await?;
        Ok(own.head)
    }

    pub fn ranges(&self, pages: impl Iterator<Item = usize>, columns: &[usize]) -> Vec<Range<u64>> {
        pages.flat_map(|page| columns.iter().map(move |&column| self.directory().range(page, column))).collect()
    }

    /// Adds these bytes to `head`.
    pub async fn fetch(&mut self, ranges: &[Range<u64>]) -> Result<(), ReadError> {
        let reads = self.lacking(ranges, NEAR_BYTES);
        let parts = try_join_all(reads.iter().map(|range| self.store.read(self.listed, range.clone()))).await?;
        for (range, part) in reads.into_iter().zip(parts) {
            if part.len() as u64 != range.end - range.start {
                return Err(bad("pages").into());
            }
            self.head.add(range.start, part);
        }
        Ok(())
    }

    /// The same as far as this node has them in memory. It says whether it has them all.
    pub fn fetch_cached(&mut self, ranges: &[Range<u64>]) -> bool {
        self.lacking(ranges, NEAR_LOCAL_BYTES).into_iter().all(|range| {
            let start = range.start;
            self.store.read_cached(self.listed, range).map(|part| self.head.add(start, part)).is_some()
        })
    }

    /// The same as far as this node's own disk has them.
    pub async fn fetch_local(&mut self, ranges: &[Range<u64>]) -> bool {
        let reads = self.lacking(ranges, NEAR_LOCAL_BYTES);
        let parts = join_all(reads.iter().map(|range| self.store.read_local(self.listed, range.clone()))).await;
        reads.into_iter().zip(parts).all(|(range, part)| part.map(|part| self.head.add(range.start, part)).is_some())
    }

    /// The same from memory if it can, which takes no other thread, and fewer bytes.
    pub async fn fetch_anyhow(&mut self, ranges: &[Range<u64>]) -> Result<(), ReadError> {
        if self.fetch_cached(ranges) { Ok(()) } else { self.fetch(ranges).await }
    }

    /// For a few scattered rows. This node's own disk begins all reads at once, and reads little more than is wanted.
    pub async fn fetch_sparse(&mut self, ranges: &[Range<u64>]) -> Result<(), ReadError> {
        // The store checks whole leaves anyway, and the next rows may need the rest of them.
        let (leaf, end) = (store::LEAF_BYTES as u64, self.listed.bytes);
        let widen = |it: Range<u64>| it.start / leaf * leaf..it.end.next_multiple_of(leaf).min(end).max(it.end);
        let ranges = Vec::from_iter(self.lacking(ranges, NEAR_LOCAL_BYTES).into_iter().map(widen));
        if self.fetch_local(&ranges).await { Ok(()) } else { self.fetch(&ranges).await }
    }

    pub fn has(&self, ranges: &[Range<u64>]) -> bool {
        self.lacking(ranges, 0).is_empty()
    }

    /// A page of events before which `page` uses no cell.
    pub fn window_start(&self, page: usize) -> usize {
        let start = |page| self.directory().range(page, 0).start;
        (0..page).rfind(|&earlier| start(earlier + 1) + WINDOW_BYTES <= start(page)).unwrap_or(0)
    }

    /// Drops what was read of the pages before this one, but for the cells in `columns` that it may use.
    pub fn forget_before(&mut self, page: usize, columns: &[usize]) {
        let cells = self.ranges(self.window_start(page)..page, columns);
        self.head.forget_before(self.directory().range(page, 0).start, &cells);
    }

    fn lacking(&self, ranges: &[Range<u64>], gap: u64) -> Vec<Range<u64>> {
        store::coalesce(ranges.iter().filter(|range| !range.is_empty() && self.head.get(range).is_none()).cloned(), gap)
    }
}
