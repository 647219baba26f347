//! The ways in which the native endpoint can misbehave, and when each applies.

use crate::random::{Rng, Stream};
use anyhow::{Result, ensure};
use corvid::{Height, Millis};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU64, Ordering};

/// `docs/internals/corvid.md` says what each one does.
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

/// One replica's faults.
pub(crate) struct Faults {
    endpoint: u32,
    rng: Rng,
    tries: AtomicU64,
    /// Each fault, with the Unix time from which its `after_ms` counts.
    list: RwLock<Vec<(Fault, Millis)>>,
}

impl Faults {
    pub fn new(seed: u64, endpoint: u32) -> Self {
        Self { endpoint, rng: Rng::new(seed, Stream::Faults), tries: AtomicU64::new(0), list: RwLock::default() }
    }

    pub fn add(&self, fault: Fault, origin: Millis) {
        if fault.endpoint.is_none_or(|endpoint| endpoint == self.endpoint) {
            self.list.write().push((fault, origin));
        }
    }

    /// Ends the faults of one kind, or all of them, scheduled ones too.
    pub fn release(&self, kind: Option<FaultKind>) {
        self.list.write().retain(|(fault, _)| kind.is_some_and(|kind| kind != fault.kind));
    }

    pub fn none(&self) -> Active {
        Active { faults: Vec::new(), every_try: self.rng, this_try: self.rng }
    }

    /// The faults in force for one try.
    pub fn active(&self, now: Millis) -> Active {
        let in_force = |(fault, origin): &&(Fault, Millis)| {
            let age = now.saturating_sub(*origin).checked_sub(fault.after_ms);
            age.is_some_and(|age| fault.for_ms.is_none_or(|lasts| age < lasts))
        };
        Active {
            faults: self.list.read().iter().filter(in_force).map(|(fault, _)| fault.clone()).collect(),
            every_try: self.rng,
            this_try: self.rng.at(self.endpoint.into()).at(self.tries.fetch_add(1, Ordering::Relaxed)),
        }
    }
}

pub(crate) struct Active {
    pub faults: Vec<Fault>,
    every_try: Rng,
    this_try: Rng,
}

impl Active {
    /// The faults that strike a block, each with the randomness for its details.
    pub fn on_block(&self, height: Height) -> impl Iterator<Item = (&Fault, Rng)> {
        self.faults.iter().filter(move |fault| fault.block.is_none_or(|block| block == height)).filter_map(
            move |fault| {
                // A head notice that changed on every try would make each long poll return at once.
                let is_notice =
                    matches!(fault.kind, FaultKind::PhantomHead | FaultKind::LoseHeads | FaultKind::ReorderHeads);
                let tries =
                    if fault.sticky || fault.rate.is_none() || is_notice { self.every_try } else { self.this_try };
                let mut rng = tries.at(fault.kind as u64).at(height);
                rng.chance(fault.rate.unwrap_or(1.0)).then_some((fault, rng))
            },
        )
    }

    pub fn strikes_block(&self, kind: FaultKind, height: Height) -> bool {
        self.on_block(height).any(|(fault, _)| fault.kind == kind)
    }

    /// The first fault of a kind that strikes the request as a whole.
    pub fn on_request(&self, kind: FaultKind) -> Option<&Fault> {
        let mut rng = self.this_try.at(kind as u64);
        self.faults.iter().find(|fault| fault.kind == kind && rng.chance(fault.rate.unwrap_or(1.0)))
    }
}
