//! Keeps small runs whole on the node that asks. Such a run is one file, which every account's look-up would call for.

use async_trait::async_trait;
use bytes::Bytes;
use corvid::B256;
use ledger::{CopyName, File};
use std::{ops::Range, sync::Arc};
use store::{Cache, Priority, Store, StoreError};

const LARGEST_BYTES: u64 = 2 << 20;

/// The cache must hold at least so many of the largest.
const LEAST_KEPT: u64 = 16;

pub struct SmallFiles {
    store: Arc<dyn Store>,
    cache: Cache<B256, Bytes>,
    largest_bytes: u64,
}

impl SmallFiles {
    pub fn new(store: Arc<dyn Store>, cache_bytes: u64) -> Self {
        let cache = store::cache(cache_bytes, |_, bytes: &Bytes| bytes.len());
        Self { store, cache, largest_bytes: LARGEST_BYTES.min(cache_bytes / LEAST_KEPT) }
    }

    /// The most that one read may take from here, so that both families' files are still there for the next.
    pub fn room(&self) -> u64 {
        self.cache.capacity() / 4
    }

    pub fn takes(&self, file: &File) -> bool {
        file.bytes <= self.largest_bytes
    }
}

fn part(whole: &Bytes, range: Range<u64>) -> Option<Bytes> {
    whole.get(range.start as usize..range.end as usize).map(|it| whole.slice_ref(it))
}

#[async_trait]
impl Store for SmallFiles {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
        self.store.put(files, priority).await
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        if self.takes(file) {
            // A copy does not keep the rest of the store's buffer alive.
            let read = async { Ok::<_, StoreError>(Bytes::copy_from_slice(&self.store.read_all(file).await?)) };
            if let Some(part) = part(&self.cache.get_or_insert_async(&file.hash, read).await?, range.clone()) {
                return Ok(part);
            }
        }
        self.store.read(file, range).await
    }

    fn read_cached(&self, file: &File, range: Range<u64>) -> Option<Bytes> {
        part(&self.cache.get(&file.hash)?, range)
    }
}
