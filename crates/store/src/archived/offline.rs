//! The archive's copies of files, with no cluster running.

use super::parts;
use super::read::{found_whole, read_part};
use super::window::REQUEST_BYTES;
use crate::chunks::{covering, pieces};
use crate::{Priority, Store, StoreError};
use archive::{Archive, Error, Packs, Part};
use async_trait::async_trait;
use bytes::Bytes;
use ledger::{ArchiveCopy, CopyName, File, State};
use std::ops::Range;
use std::sync::OnceLock;

/// It only reads. Each block's tag shows that it was written for a file of the ledger's hash.
pub struct OfflineStore<'a> {
    packs: Packs,
    state: &'a State,
    failure: OnceLock<Error>,
}

impl<'a> OfflineStore<'a> {
    pub fn new(archive: &Archive, state: &'a State) -> archive::Result<Self> {
        Ok(Self { packs: archive.packs()?, state, failure: OnceLock::new() })
    }

    /// Fails if any read has for another reason than damage. A caller who does without a file must ask.
    pub fn check_reads(self) -> archive::Result<()> {
        self.failure.into_inner().map_or(Ok(()), Err)
    }

    pub async fn is_whole(&self, file: &File, copy: ArchiveCopy) -> archive::Result<bool> {
        let read = async {
            for part in parts(file.hash, file.bytes, copy.offset) {
                for piece in pieces(0..part.bytes, *REQUEST_BYTES.end()) {
                    self.fetch(copy, part, piece).await?;
                }
            }
            Ok(())
        };
        found_whole(read.await)
    }

    async fn fetch(&self, copy: ArchiveCopy, part: Part, range: Range<u64>) -> archive::Result<Bytes> {
        let folder = self.state.pack_folder(copy.pack).ok_or_else(|| Error::damaged_pack(&copy.pack.to_string()))?;
        read_part(&self.packs, folder, copy.pack, part, range).await
    }
}

#[async_trait]
impl Store for OfflineStore<'_> {
    async fn put(&self, _: Vec<(CopyName, Bytes)>, _: Priority) -> Result<Vec<File>, StoreError> {
        Err(StoreError::TooFewStores("no cluster is running".into()))
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        crate::interface::check_range(file, &range)?;
        let unreadable = |cause| StoreError::Unreadable { file: file.id, cause };
        let copy = file.archived.ok_or_else(|| unreadable("the archive lacks it".into()))?;
        let ([part, _], whole) = (parts(file.hash, file.bytes, copy.offset), covering(&range, file.bytes));
        let bytes = self.fetch(copy, part, whole.clone()).await.map_err(|error| {
            if !error.is_damaged_pack() {
                self.failure.set(error.clone()).ok();
            }
            unreadable(error.to_string())
        })?;
        Ok(bytes.slice((range.start - whole.start) as usize..(range.end - whole.start) as usize))
    }
}
