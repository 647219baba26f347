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
    /// `None` when the source gave too little to name the events; `reason` then says why.
    pub events: Option<EventRun>,
    pub kind: GapKind,
    pub reason: Option<GapReason>,
}

impl Gap {
    /// How many rows it makes in the list of gaps.
    pub fn rows(&self) -> u64 {
        self.events.map_or(1, |run| run.count.into())
    }
}

impl std::fmt::Display for Gap {
    /// Names its first fault.
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (block, kind) = (self.blocks.start, format!("{:?}", self.kind).to_lowercase());
        match (self.events, &self.reason) {
            (Some(run), _) => {
                write!(out, "block {block}, transaction {}, event {} is {kind}", run.tx_index, run.event_index)
            }
            (None, Some(reason)) => write!(out, "block {block} is {kind}: {reason}"),
            (None, None) => write!(out, "block {block} is {kind}: no event can be named"),
        }
    }
}

/// What a report's position and kind do not say.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GapReason {
    NoSignedHeader,
    NoAnswer,
    Disputed,
    Unexamined,
    NotServed,
    NoCounts,
    NoFingerprints,
    /// With the error that sealing gave, which is only shown.
    Unsealed(String),
    /// On the last report of a block that has more.
    Abridged,
    Unsigned,
    NoReceipts,
    /// With what was wrong, which is only shown.
    Unreadable(String),
    TimeFalls,
}

impl std::fmt::Display for GapReason {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::NoSignedHeader => "no endpoint gave headers that link to a signed checkpoint",
            Self::NoAnswer => "no header could be had: no endpoint answers",
            Self::Disputed => "no header can be trusted: two signed checkpoints conflict",
            Self::Unexamined => "some of these blocks are faulty, and are examined once fewer gaps are open",
            Self::NotServed => "no endpoint serves the block with this hash",
            Self::NoCounts => "no endpoint gave the per-transaction counts that the header commits to",
            Self::NoFingerprints => "an event is altered, and no endpoint gave fingerprints that name it",
            Self::Unsealed(error) => return write!(f, "the block was served whole, but could not be stored: {error}"),
            Self::Abridged => "this block has more faults than are listed",
            Self::Unsigned => "many of its events are faulty, and are listed once a checkpoint signs the block",
            Self::NoReceipts => "no endpoint gave receipts that match the header's receipts root",
            Self::Unreadable(flaw) => return write!(f, "the block cannot be checked: {flaw}"),
            Self::TimeFalls => "it has an earlier time than its parent",
        })
    }
}
