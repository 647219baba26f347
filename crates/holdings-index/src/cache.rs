//! Reads sections from the index's files, and definitions from the registry, through this node's memory.

use crate::HoldingsError;
use crate::cpu::compute;
use crate::definition::{Definition, Key, Name};
use crate::file::Head;
use crate::scan::CATCH_UP;
use crate::section::{self, SectionHead};
use crate::shard::Shard;
use bytes::Bytes;
use foldhash::HashMap;
use futures::future::try_join_all;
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
    windows: Cache<(FileId, Range<usize>), Bytes>,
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
    pub async fn read(&self, file: &File, keys: &[Key], shard: Shard) -> Result<Vec<Bytes>, HoldingsError> {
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

    async fn head(&self, file: &File) -> Result<Head, HoldingsError> {
        match self.written.get(&file.id) {
            Some(whole) => Ok(whole),
            None => self.heads.get_or_insert_async(&file.id, self.read_head(file)).await,
        }
    }

    /// A stored section, and the shard that is still to be cut from it.
    ///
    /// Of a large section, only the table is kept: the shards of one giant would fill the memory.
    async fn look_up_shard(
        &self,
        file: &File,
        head: &Head,
        range: &Range<usize>,
        shard: Shard,
    ) -> Result<(Bytes, Shard), HoldingsError> {
        if shard != Shard::ALL && range.len() >= section::TABLED_BYTES {
            let start = self.look_up(file, head, &(range.start..range.start + section::HEAD_BYTES)).await?;
            let start = SectionHead::read(&start)?;
            if let Some(tokens) = start.find(shard, range.len())? {
                let tokens = range.start + tokens.start..range.start + tokens.end;
                let tokens = match head.slice(&tokens) {
                    None if !tokens.is_empty() => self.read_range(file, &tokens).await?,
                    at_hand => at_hand.unwrap_or_default(),
                };
                return Ok((start.with_entries(&tokens), Shard::ALL));
            }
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
        let bytes = self.windows.get_or_insert_async(&(file.id, window.clone()), read).await?;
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
