//! The ledger's part of the holdings index. The index is derived data: it never gates W.

use crate::{FileId, FundsVersion, IngestLog, Refusal};
use serde::{Deserialize, Serialize};

/// The part of the index that is written with a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentIndex {
    pub file: FileId,
    /// The registry whose wallets it covers.
    pub funds: FundsVersion,
}

impl SegmentIndex {
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        [self.file].into_iter()
    }
}

/// Background work on the index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexTask {}

impl IndexTask {
    pub(crate) fn excludes(&self, other: &IndexTask) -> bool {
        self == other
    }
}

/// The result of an [`IndexTask`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexWork {}

impl IndexWork {
    /// The files that it refers to, which must be exactly those that its commit lists.
    pub(crate) fn files(&self) -> Vec<FileId> {
        match *self {}
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {}

impl Index {
    /// Applies finished work, and returns the files that it replaces.
    pub(crate) fn commit(
        &mut self,
        _task: &IndexTask,
        work: IndexWork,
        _log: &mut IngestLog,
    ) -> Result<Vec<FileId>, Refusal> {
        match work {}
    }
}
