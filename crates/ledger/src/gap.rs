//! What is known to be absent from the log, and where.

use corvid::{B256, Span};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapKind {
    Missing,
    Duplicate,
    Unexpected,
    Altered,
}

/// Neighbouring events of one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EventRun {
    pub tx_index: u32,
    pub event_index: u32,
    pub count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// One block, unless `events` is `None`.
    pub blocks: Span,
    /// The block that the report is about. `None` when no header could be had.
    pub block_hash: Option<B256>,
    /// `None` when the source gave too little to name the events; `note` then says why.
    pub events: Option<EventRun>,
    pub kind: GapKind,
    pub note: Option<String>,
}
