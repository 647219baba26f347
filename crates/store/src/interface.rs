//! All that the rest of the system knows about storage.

use crate::Strays;
use async_trait::async_trait;
use bytes::Bytes;
use ledger::{CopyName, File, FileId, NodeName};
use std::ops::Range;

/// Whose writes go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Priority {
    Tip,
    Bulk,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Try again later, under new names. What was written is unlisted, and is collected.
    #[error("too few stores took the write: {0}")]
    TooFewStores(String),
    /// The files must be in the archive before their commit, and it did not take them. Try again later, under new names.
    #[error(transparent)]
    NotArchived(archive::Error),
    /// No copy could be reached and found whole.
    #[error("no copy of file {file} could be read: {cause}")]
    Unreadable { file: FileId, cause: String },
}

#[async_trait]
pub trait Store: Send + Sync {
    /// Writes the files to as many nodes as a commit needs, all to the same nodes, in a bounded time. The archive may
    /// stand in for some of those.
    ///
    /// Each copy in the result is hash-checked and synced, with its directory. The results are in the order given.
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError>;

    /// A bulk [`Store::put`] to the stores that own `key`. So files with one key lie together, whoever writes them.
    ///
    /// Each store leads an equal stretch of all 64-bit numbers, so keys must differ in their top bits.
    async fn put_keyed(&self, _key: u64, files: Vec<(CopyName, Bytes)>) -> Result<Vec<File>, StoreError> {
        self.put(files, Priority::Bulk).await
    }

    /// A bulk [`Store::put`] of files that will soon be replaced. Beside a bucket, only the writer's own store gets them.
    ///
    /// Where the ledger allows it and that store has room, they are [lone](File::is_lone), whatever the archive.
    async fn put_interim(&self, files: Vec<(CopyName, Bytes)>) -> Result<Vec<File>, StoreError> {
        self.put(files, Priority::Bulk).await
    }

    /// Fails unless this node can write to the archive now. It is asked before a lease that others wait for is taken.
    async fn check_archive(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Reads part of a file from any copy, the local one first, in a bounded time. Every byte is checked.
    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError>;

    /// A short [`Store::read`] on the caller's thread, if this node has the bytes in memory. It never waits.
    fn read_cached(&self, _file: &File, _range: Range<u64>) -> Option<Bytes> {
        None
    }

    /// A short [`Store::read`] from this node's own disk, if that has the file and is quick. It may be called on any runtime.
    async fn read_local(&self, file: &File, range: Range<u64>) -> Option<Bytes> {
        self.read_cached(file, range)
    }

    /// The files on `holder` of which no other copy can be read whole. It reads them all, however long that takes.
    ///
    /// Lone files do not count.
    async fn last_copies_on(&self, _holder: &NodeName) -> Vec<FileId> {
        Vec::new()
    }

    /// False from this node's start until the copies that its disk then lacked have been made again.
    fn is_refilled(&self) -> bool {
        true
    }

    /// `None` until this node's disk is open.
    fn strays(&self) -> Option<&Strays> {
        None
    }

    fn archive_traffic(&self) -> crate::Traffic {
        crate::Traffic::default()
    }

    async fn read_all(&self, file: &File) -> Result<Bytes, StoreError> {
        self.read(file, 0..file.bytes).await
    }
}

pub(crate) fn check_range(file: &File, range: &Range<u64>) -> Result<(), StoreError> {
    if range.start <= range.end && range.end <= file.bytes {
        return Ok(());
    }
    Err(StoreError::Unreadable { file: file.id, cause: format!("{range:?} is not within its {} bytes", file.bytes) })
}
