//! What people have said of the chain's figures: registers of breaks, with their explanations and approvals.
//!
//! It is a sequence of [entries](entry), which are only ever added. [`Registers`] is what they add up to, and decides which
//! may come next, with no I/O. [`Workpapers`] keeps them in files of the store, under the ledger's head.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod entry;
mod fate;
mod footprint;
mod funds;
mod holes;
mod listing;
mod loaded;
mod log;
mod reach;
mod registers;
mod room;
mod run;
mod run_index;
mod salvage;
mod scan;
mod schedule;
mod sign_off;
mod standing;
#[cfg(test)]
mod tests;

pub use entry::{Act, Attachment, Basis, BreakId, Compared, EventId, Explanation, Finding, Lost, Method, Terms};
pub use fate::{Fate, Witness};
pub use funds::{ByFund, Funds};
pub use listing::{Cursor, Filter, History, InPeriod, Page, RegisterRow, Row, RunRow, SavedRun};
pub use log::{ClosedPeriods, GivenUp, Request, Workpapers};
pub use registers::{Closed, Reader, Registers, Saved};
pub use scan::{SCAN_STEP_BYTES, ScanCursor};
pub use schedule::{LastRun, Schedule, ScheduledRun};
pub use sign_off::Named;
pub use standing::State;

pub const MAX_RUN_BREAKS: usize = 500_000;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Invalid(String),
    /// It does not exist, or the user may not see it.
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Forbidden(String),
    /// The break is not as the request takes it to be.
    #[error("{0}")]
    Conflict(String),
    #[error("{0}")]
    Limit(String),
    /// The same request may be sent again.
    #[error("{0}")]
    Unavailable(String),
    #[error(transparent)]
    Halt(#[from] admission::Halt),
    #[error(transparent)]
    Ledger(#[from] ledger::LedgerError),
    #[error("the register's files are unavailable: {0}")]
    Store(#[from] store::StoreError),
}

/// Returns that kind of [`Error`] with the formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $kind:ident, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Error::$kind(format!($($message)+)));
        }
    };
}
use require;
