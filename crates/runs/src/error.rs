//! Why work on an index was left undone.

use corvid::Span;
use ledger::{LedgerError, Refusal};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Unavailable(String),
    #[error("a file of an index is not listed here")]
    Unlisted,
    #[error("a file of an index is malformed")]
    Malformed,
    #[error("a run of an index does not read back as it was written")]
    ReadBack,
    #[error("{}", Refusal::Unbalanced(*.0))]
    Unbalanced(Span),
    /// Someone else has done the work, or may.
    #[error("the work is taken or no longer needed")]
    Taken,
    #[error("{}", jobs::Panicked)]
    Panicked,
}

impl From<jobs::Panicked> for Error {
    fn from(_: jobs::Panicked) -> Self {
        Self::Panicked
    }
}

impl From<store::StoreError> for Error {
    fn from(error: store::StoreError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<segment::ReadError> for Error {
    fn from(error: segment::ReadError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<store::Unpublished> for Error {
    fn from(error: store::Unpublished) -> Self {
        match error {
            store::Unpublished::Store(error) => error.into(),
            store::Unpublished::Ledger(error) => error.into(),
        }
    }
}

impl From<LedgerError> for Error {
    fn from(error: LedgerError) -> Self {
        match error {
            LedgerError::Refused(Refusal::Taken) => Self::Taken,
            LedgerError::Refused(Refusal::Unbalanced(span)) => Self::Unbalanced(span),
            other => Self::Unavailable(other.to_string()),
        }
    }
}

impl store::RemoteError for Error {
    fn is_final(&self) -> bool {
        *self == Self::Malformed
    }
}
