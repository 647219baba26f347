//! The ways in which the native endpoint can misbehave, and when each applies.

use anyhow::{Result, ensure};
use corvid::Height;
use serde::{Deserialize, Serialize};

/// `docs/corvid.md` says what each one does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Withhold,
    Repeat,
    Reorder,
    Substitute,
    Renumber,
    Alter,
    Invent,
    EmptyBlock,
    SkipBlock,
    OtherBranch,
    MixedBranches,
    OrphanBlock,
    WrongParent,
    WrongChain,
    WrongFingerprints,
    BadSignature,
    ConflictingCheckpoint,
    Behind,
    Pruned,
    ShortRange,
    PhantomHead,
    LoseHeads,
    RepeatHeads,
    ReorderHeads,
    Latency,
    Silent,
    Stall,
    Cut,
    RateLimit,
    Error,
    Down,
}

/// One misbehaviour, from a profile or a control call.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    /// The block that it strikes, or every block. For `pruned`, the lowest block kept.
    pub block: Option<Height>,
    /// The transaction that it strikes, or one drawn at random.
    pub tx_index: Option<u32>,
    /// The event that it strikes, or the whole of a named transaction.
    pub event_index: Option<u32>,
    /// How far `behind` lags.
    pub blocks: Option<u64>,
    /// What `latency` adds.
    pub ms: Option<u64>,
    /// The chance for each block or request, or always.
    pub rate: Option<f64>,
    /// Whether `rate` strikes the same blocks on every try and every replica.
    #[serde(default)]
    pub sticky: bool,
    /// The replica that misbehaves, or all of them.
    pub endpoint: Option<u32>,
    /// When it starts, counted from the chain's start time or from the control call.
    #[serde(default)]
    pub after_ms: u64,
    /// How long it lasts, or until released.
    pub for_ms: Option<u64>,
}

impl Fault {
    pub(crate) fn check(&self) -> Result<()> {
        ensure!(self.rate.is_none_or(|rate| (0.0..=1.0).contains(&rate)), "a fault's rate must be from 0 to 1");
        ensure!(self.event_index.is_none() || self.tx_index.is_some(), "event_index needs tx_index");
        match self.kind {
            FaultKind::Behind => ensure!(self.blocks.is_some(), "behind needs blocks"),
            FaultKind::Pruned => ensure!(self.block.is_some(), "pruned needs block, the lowest one kept"),
            FaultKind::Latency => ensure!(self.ms.is_some(), "latency needs ms"),
            _ => {}
        }
        Ok(())
    }
}
