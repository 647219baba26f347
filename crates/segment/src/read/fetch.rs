//! Fetches just the parts of a stored file that a read needs.

use crate::error::bad;
use crate::pages::{Content, Directory, File, Scope, Tail};
use crate::{ReadError, Reader};
use bytes::Bytes;
use corvid::B256;
use futures::future::try_join_all;
use ledger::FileId;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use store::{CHUNK_BYTES, Store, blocking};

/// The bytes first read of a file's end: all of a small file, and the directory of almost any.
const TAIL_BYTES: u64 = 96 << 10;
/// Ranges closer than this are read as one. A store checks whole chunks of 64 KiB anyway.
const NEAR_BYTES: u64 = 64 << 10;
/// The memory for directories. One of a full segment's events takes about 8 KiB.
const DIRECTORY_CACHE_BYTES: u64 = 64 << 20;
/// The memory for files in the released format, which are converted whole. It is not used once upkeep has replaced them.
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
    /// The directory, and whatever came with it.
    pub head: File,
    /// What [`Remote::cached_page`] has read that later pages may need, each under its offset.
    recent: Vec<(u64, Bytes)>,
}

impl<'a> Remote<'a> {
    fn new(store: &'a dyn Store, listed: &'a ledger::File, head: File) -> Self {
        Self { store, listed, head, recent: Vec::new() }
    }

    /// One in the released format is converted.
    pub async fn open(reader: Reader<'a>, id: FileId, content: Content) -> Result<Self, ReadError> {
        let (store, listed, scope) = (reader.store, reader.listed(id)?, Scope::from(&reader.segment.summary));
        let mut converted = CONVERTED.get(&listed.hash);
        if converted.is_none() {
            if let Some(current) = Self::open_current(reader, id, content).await? {
                return Ok(current);
            }
            let convert = async {
                let bytes = store.read_all(listed).await?;
                let file = blocking(move || File::whole(&bytes, content, scope)).await?;
                let size = file.memory();
                Ok::<_, ReadError>(((file, scope), size))
            };
            converted = Some(CONVERTED.get_or_insert_async(&listed.hash, convert).await?);
        }
        let head =
            converted.map(|it| it.0).filter(|(file, checked)| (file.directory.role(), *checked) == (content, scope));
        Ok(Self::new(store, listed, head.ok_or_else(|| bad("file in format 1"))?.0))
    }

    /// Gives `None` for one in the released format.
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
                Tail::Needs(len) if start > 0 && len > tail.len() => {
                    start = listed.bytes.saturating_sub(len as u64 + TAIL_BYTES)
                }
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

    /// Some columns of some pages, both in rising order.
    pub async fn pages(&self, pages: impl Iterator<Item = usize>, columns: &[usize]) -> Result<File, ReadError> {
        let mut file = self.head.clone();
        let ranges = lacking(&file, pages, columns);
        let parts = try_join_all(ranges.iter().map(|range| self.store.read(self.listed, range.clone()))).await?;
        for (range, part) in ranges.into_iter().zip(parts) {
            if part.len() as u64 != range.end - range.start {
                return Err(bad("pages").into());
            }
            file.add(range.start, part);
        }
        Ok(file)
    }

    /// Some columns of one page, if this node has them in memory. Pages should be asked for in rising order.
    pub fn cached_page(&mut self, page: usize, columns: &[usize]) -> Option<File> {
        let (mut file, page_start, chunk) =
            (self.head.clone(), self.directory().range(page, 0).start, CHUNK_BYTES as u64);
        self.recent.retain(|(start, part)| start + part.len() as u64 > page_start);
        for (start, part) in &self.recent {
            if file.get(&(*start..start + part.len() as u64)).is_none() {
                file.add(*start, part.clone());
            }
        }
        for range in lacking(&file, std::iter::once(page), columns) {
            // The store checks whole chunks, and the rest of these may spare a read.
            let whole = range.start / chunk * chunk..range.end.next_multiple_of(chunk).min(self.listed.bytes);
            let part = self.store.read_cached(self.listed, whole.clone())?;
            file.add(whole.start, part.clone());
            self.recent.push((whole.start, part));
        }
        Some(file)
    }
}

/// What to read for `file` to have these columns of these pages.
fn lacking(file: &File, pages: impl Iterator<Item = usize>, columns: &[usize]) -> Vec<Range<u64>> {
    let ranges = pages.flat_map(|page| columns.iter().map(move |&column| file.directory.range(page, column)));
    store::coalesce(ranges.filter(|range| file.get(range).is_none()), NEAR_BYTES)
}
