//! Exact, read-only SQL over one pinned view of the ledger.
#![allow(dead_code)]

mod at;
mod bound;
mod engine;
mod error;
mod gaps;

pub use at::At;
pub use bound::{Ask, Bound, Stamp};
pub use engine::{Answer, Config, Engine, Extra};
pub use error::QueryError;
pub use gaps::{GapCursor, GapPage, GapRow, gaps};
