//! What an archive needs of the place that keeps its bytes.

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use net::Progress;
use std::io::{ErrorKind, Result};
use std::ops::Range;

/// Bytes are counted as progress in pieces of this size.
pub const PIECE_BYTES: usize = 64 << 10;

/// A name is a path of plain parts. A write that has returned survives a power loss, and one that failed or was
/// dropped leaves the object whole or as it was. Any call may hang. One that carries bytes counts them in its `progress`.
#[async_trait]
pub trait Storage: Send + Sync {
    /// Writes the object, and returns true, only if there is none of that name.
    async fn create(&self, name: &str, bytes: Bytes, progress: &Progress) -> Result<bool>;

    async fn put(&self, name: &str, bytes: Bytes, progress: &Progress) -> Result<()>;

    /// Writes `size` bytes under a name that has never been used. If that fails, some of them may be left there.
    async fn create_large(
        &self,
        name: &str,
        size: u64,
        mut blocks: Box<dyn Blocks>,
        progress: &Progress,
    ) -> Result<()> {
        let gather = move || {
            let mut bytes = vec![0; size as usize];
            blocks.fill(&mut bytes);
            Bytes::from(bytes)
        };
        let bytes = tokio::task::spawn_blocking(gather).await?;
        if self.create(name, bytes.clone(), progress).await? {
            return Ok(());
        }
        // A request that is repeated after a lost reply meets its own object.
        let found = self.get(name, None, progress.clone()).await?.ok_or(ErrorKind::ResourceBusy)?;
        if found.bytes.await? == bytes { Ok(()) } else { Err(ErrorKind::AlreadyExists.into()) }
    }

    /// The object, or what it has of `range`.
    async fn get(&self, name: &str, range: Option<Range<u64>>, progress: Progress) -> Result<Option<Download>>;

    /// Succeeds if the object is absent, too.
    async fn delete(&self, name: &str) -> Result<()>;

    /// The last parts of the objects and folders that are directly in `folder`, in any order. The top folder is "".
    async fn list(&self, folder: &str, from: Option<String>) -> Result<Page>;

    /// The place so many folders above this one, with connections and threads of its own.
    fn reopen(&self, levels_up: usize) -> Result<Box<dyn Storage>>;

    /// Whether it keeps each object on several devices by itself.
    fn is_bucket(&self) -> bool;
}

/// One request's part of a listing.
pub struct Page {
    pub names: Vec<String>,
    /// What to ask for the next, if there is one.
    pub next: Option<String>,
}

/// An object's bytes, which are made as they are written.
pub trait Blocks: Send {
    /// Puts the next block at the start of `buffer`, and gives its length. `None` if there is none, or it does not fit.
    fn next_into(&mut self, buffer: &mut [u8]) -> Option<usize>;

    /// The same for as many blocks as fit.
    fn fill(&mut self, buffer: &mut [u8]) -> usize {
        let mut filled = 0;
        while let Some(length) = self.next_into(&mut buffer[filled..]) {
            filled += length;
        }
        filled
    }
}

/// The size comes first, so that the time allowed can depend on it.
pub struct Download {
    pub size: u64,
    pub bytes: BoxFuture<'static, Result<Bytes>>,
}

impl From<Bytes> for Download {
    fn from(bytes: Bytes) -> Self {
        Self { size: bytes.len() as u64, bytes: Box::pin(async { Ok(bytes) }) }
    }
}
