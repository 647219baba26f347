//! What an archive needs of the place that keeps its bytes.

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use std::io::Result;

/// A name is a path of plain parts. A write that has returned survives a power loss, and one that failed or was
/// dropped leaves the object whole or as it was. Any call may hang.
#[async_trait]
pub trait Storage: Send + Sync {
    /// Writes the object, and returns true, only if there is none of that name.
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool>;

    async fn put(&self, name: &str, bytes: Bytes) -> Result<()>;

    /// The object, or only its first `most` bytes.
    async fn get(&self, name: &str, most: Option<u64>) -> Result<Option<Download>>;

    /// Succeeds if the object is absent, too.
    async fn delete(&self, name: &str) -> Result<()>;

    /// The last parts of the objects and folders that are directly in `folder`, in any order. The top folder is "".
    async fn list(&self, folder: &str) -> Result<Vec<String>>;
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
