//! Reads sections from the index's files, and definitions from the registry, through this node's memory.

use crate::HoldingsError;
use crate::cpu::{blocking_unless_small, compute};
use crate::definition::{Definition, Key, Name};
use crate::file::Head;
const CATCH_UP: std::time::Duration = std::time::Duration::from_secs(3);
use crate::section::{self, SectionHead};
use accounts::token_range::TokenRange;
use bytes::Bytes;
use foldhash::HashMap;
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use itertools::Itertools;
use ledger::{File, FileId, Funds};
use parking_lot::RwLock;
use std::{ops::Range, sync::Arc};
use store::{Cache, Remote, Store, cache};

/// The first read of a file. It holds the directory of 1,600 funds, and the whole of most files at the tip.
const HEAD_BYTES: u64 = 32 << 10;

/// A look-up reads and keeps whole windows of this size. That costs little more than the smallest read, and the neighbours
/// of one fund's section are then at hand when every fund is asked in turn.
const WINDOW_BYTES: usize = 4 * store::LEAF_BYTES;

/// Two wanted sections are read together if no more lies between them. It is about what one more request costs.
const GAP_BYTES: usize = 64 << 10;

/// A section whose items are not wanted is read in pieces of about this size, and so many at once.
const PIECE_BYTES: usize = 1 << 20;
const PIECES_AT_ONCE: usize = 4;

/// Making a definition costs a pass over its wallets.
pub struct Definitions {
    /// Each fund's newest. Nearly all share their stakes with the registry.
    newest: RwLock<HashMap<String, Arc<Definition>>>,
    others: Cache<Name, Arc<Definition>>,
}

impl Definitions {
    pub fn new(cache_bytes: u64) -> Self {
        Self {
            newest: RwLock::default(),
            others: cache(cache_bytes, |_, it: &Arc<Definition>| size_of_val(&*it.stakes)),
        }
    }

    pub fn get(&self, name: &Name) -> Option<Arc<Definition>> {
        let newest = if let Name::Fund { name, .. } = name { self.newest.read().get(name).cloned() } else { None };
        newest.filter(|it| it.name == *name).or_else(|| self.others.get(name))
    }

    pub fn get_or_make(&self, name: Name, funds: &Funds) -> Option<Arc<Definition>> {
        self.get(&name).or_else(|| {
            let made = Arc::new(Definition::new(name.clone(), funds)?);
            match name {
                Name::Fund { name, since } if funds.since(&name, funds.version) == Some(since) => {
                    self.newest.write().insert(name, made.clone());
                }
                other => self.others.insert(other, made.clone()),
            }
            Some(made)
        })
    }
}

/// Files never change, so nothing here is ever stale.
pub struct Sections {
    remote: Remote,
    store: Arc<dyn Store>,
    /// The whole of the rollups that this node has lately made. It is their first holder, and the store writes large files
    /// past the page cache, to a disk that backfill keeps busy.
    written: Cache<FileId, Head>,
    heads: Cache<FileId, Head>,
    windows: Cache<(FileId, Range<usize>, Kept), Bytes>,
}

/// How some bytes of a file are kept.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kept {
    AsStored,
    WithoutItems,
}

impl Sections {
    pub fn new(remote: Remote, store: Arc<dyn Store>, cache_bytes: u64) -> Self {
        let of_head = |_: &FileId, head: &Head| head.bytes.len();
        Self {
            remote,
            store,
            written: cache(cache_bytes / 5 * 2, of_head),
            heads: cache(cache_bytes / 5, of_head),
            windows: cache(cache_bytes / 5 * 2, |_, bytes| bytes.len()),
        }
    }

    /// Keeps the bytes that have just been stored as `file`.
    pub fn keep(&self, file: FileId, bytes: Bytes) -> Result<(), HoldingsError> {
        self.written.insert(file, Head::new(bytes)?);
        Ok(())
    }

    /// A shard of each key's section. One key is a look-up, and is kept. Many are a sweep, which would only evict those.
    pub async fn read(&self, file: &File, keys: &[Key], shard: TokenRange) -> Result<Vec<Bytes>, HoldingsError> {
        let head = self.head(file).await?;
        let ranges = keys.iter().map(|&key| head.find(key)).collect::<Result<Vec<_>, _>>()?;
        let stored = match &ranges[..] {
            [range] => vec![self.look_up_shard(file, &head, range, shard).await?],
            _ => self.sweep(file, &head, &ranges).await?.into_iter().map(|section| (section, shard)).collect(),
        };
        let bytes = stored.iter().map(|(section, _)| section.len()).sum();
        if bytes == 0 {
            return Ok(vec![Bytes::new(); keys.len()]);
        }
        let view = self.remote.view_with(CATCH_UP, |view| view.contracts.includes(head.contracts())).await?;
        let read = move |(section, shard)| section::cut(section::with_addresses(section, &view.contracts)?, shard);
        Ok(compute(bytes, shard, move || stored.into_iter().map(read).collect::<Result<_, _>>()).await?)
    }

    /// The size of a key's section.
    pub async fn size(&self, file: &File, key: Key) -> Result<usize, HoldingsError> {
        Ok(self.head(file).await?.find(key)?.len())
    }

    /// About its size without items, going by one of its finest shards that has few of those.
    pub async fn size_without_items(&self, file: &File, key: Key) -> Result<usize, HoldingsError> {
        let head = self.head(file).await?;
        let range = head.find(key)?;
        let Some((_, shards)) = self.finest(file, &head, &range, TokenRange::ALL).await? else {
            return Ok(range.len());
        };
        let shards = shards.into_iter().filter(|it| !it.is_empty()).sorted_by_key(Range::len).collect_vec();
        let sample = shards.get(shards.len() / 4).cloned();
        Ok(self.without_items(file, &head, Vec::from_iter(sample)).await?.len() * shards.len())
    }

    /// If a section has a table: its first bytes, and where in the file each finest range of `shard` is.
    async fn finest(
        &self,
        file: &File,
        head: &Head,
        range: &Range<usize>,
        shard: TokenRange,
    ) -> Result<Option<(Bytes, Vec<Range<usize>>)>, HoldingsError> {
        if range.len() < section::TABLED_BYTES {
            return Ok(None);
        }
        let start = self.look_up(file, head, &(range.start..range.start + section::HEAD_BYTES)).await?;
        let table = SectionHead::read(&start)?;
        let find = |shard| Ok(table.find(shard, range.len())?.map(|it| range.start + it.start..range.start + it.end));
        let found = shard.finest().map(find).collect::<Result<Option<_>, HoldingsError>>()?;
        Ok(found.map(|ranges| (start, ranges)))
    }

    /// The entries in `ranges`, which follow one another, less their items. Those can be a thousand times the rest.
    async fn without_items(&self, file: &File, head: &Head, ranges: Vec<Range<usize>>) -> Result<Bytes, HoldingsError> {
        let key = (file.id, hull(&ranges), Kept::WithoutItems);
        let read = async {
            let join = |a: Range<_>, b: Range<_>| {
                if b.end - a.start <= PIECE_BYTES { Ok(a.start..b.end) } else { Err((a, b)) }
            };
            let strip = async |piece| {
                let entries = self.read_once(file, head, piece).await?;
                Ok::<_, HoldingsError>(
                    blocking_unless_small(entries.len(), move || section::without_items(&entries)).await?,
                )
            };
            let pieces = ranges.into_iter().coalesce(join).map(|piece| strip(piece).boxed()).collect_vec();
            let kept = stream::iter(pieces).buffered(PIECES_AT_ONCE).try_concat().boxed().await?;
            Ok(Bytes::copy_from_slice(&kept))
        };
        self.windows.get_or_insert_async(&key, read).await
    }

    async fn read_once(&self, file: &File, head: &Head, range: Range<usize>) -> Result<Bytes, HoldingsError> {
        match head.slice(&range) {
            None if !range.is_empty() => self.read_range(file, &range).await,
            at_hand => Ok(at_hand.unwrap_or_default()),
        }
    }

    async fn head(&self, file: &File) -> Result<Head, HoldingsError> {
        match self.written.get(&file.id) {
            Some(whole) => Ok(whole),
            None => self.heads.get_or_insert_async(&file.id, self.read_head(file)).await,
        }
    }

    /// A stored section, and the shard that is still to be cut from it.
    ///
    /// Of a large section, only the table and what is no item are kept: the shards of one giant would fill the memory.
    async fn look_up_shard(
        &self,
        file: &File,
        head: &Head,
        range: &Range<usize>,
        shard: TokenRange,
    ) -> Result<(Bytes, TokenRange), HoldingsError> {
        if shard != TokenRange::ALL
            && let Some((start, ranges)) = self.finest(file, head, range, shard).await?
        {
            let entries = match shard.has_items {
                true => self.read_once(file, head, hull(&ranges)).await?,
                false => self.without_items(file, head, ranges).boxed().await?,
            };
            return Ok((SectionHead::read(&start)?.with_entries(&entries), TokenRange::ALL));
        }
        Ok((self.look_up(file, head, range).await?, shard))
    }

    async fn look_up(&self, file: &File, head: &Head, range: &Range<usize>) -> Result<Bytes, HoldingsError> {
        if let Some(section) = head.slice(range) {
            return Ok(section);
        }
        // A malformed range beyond the file's end stays so, and the store refuses it.
        let end = range.end.next_multiple_of(WINDOW_BYTES).min(file.bytes as usize).max(range.end);
        let window = range.start / WINDOW_BYTES * WINDOW_BYTES..end;
        // A copy, because what the store returns may be a slice of something larger.
        let read = async { Ok::<_, HoldingsError>(Bytes::copy_from_slice(&self.read_range(file, &window).await?)) };
        let bytes = self.windows.get_or_insert_async(&(file.id, window.clone(), Kept::AsStored), read).await?;
        Ok(bytes.slice(range.start - window.start..range.end - window.start))
    }

    async fn read_head(&self, file: &File) -> Result<Head, HoldingsError> {
        let mut bytes = self.store.read(file, 0..file.bytes.min(HEAD_BYTES)).await?;
        let end = Head::directory_end(&bytes)?;
        if end > bytes.len() {
            bytes = self.read_range(file, &(0..end)).await?;
        }
        Ok(Head::new(Bytes::copy_from_slice(&bytes))?)
    }

    async fn read_range(&self, file: &File, range: &Range<usize>) -> Result<Bytes, HoldingsError> {
        Ok(self.store.read(file, range.start as u64..range.end as u64).await?)
    }

    async fn sweep(&self, file: &File, head: &Head, ranges: &[Range<usize>]) -> Result<Vec<Bytes>, HoldingsError> {
        let reads = store::coalesce(ranges.iter().filter(|range| head.slice(range).is_none()).cloned(), GAP_BYTES);
        let bytes = try_join_all(reads.iter().map(|range| self.read_range(file, range))).await?;
        let section = |range: &Range<usize>| {
            head.slice(range).unwrap_or_else(|| {
                let nth = reads.partition_point(|read| read.start <= range.start) - 1;
                bytes[nth].slice(range.start - reads[nth].start..range.end - reads[nth].start)
            })
        };
        Ok(ranges.iter().map(section).collect())
    }
}

fn hull(ranges: &[Range<usize>]) -> Range<usize> {
    ranges.first().zip(ranges.last()).map_or(0..0, |(first, last)| first.start..last.end)
}
