//! The ledger as 0.1.0 and 0.2.0 had it, frozen: the types that they stored, and the rules that replay their logs.
//!
//! Never change what this reads or does. Members convert from different snapshots, and only an exact replay brings them
//! to one state. It shares with the live ledger only what cannot change: the chain's types, the Merkle tree and IDs.

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(Refusal::Invalid(format!($($message)+)));
        }
    };
}

mod catalogue;
mod command;
mod commit;
mod index;
mod log;
mod registries;
mod state;

pub use self::{catalogue::*, command::*, index::*, log::*, registries::*, state::*};

use crate::merkle::CompactRange;
use crate::{CopyName, DecoderVersion, Epoch, FileId, FundsVersion, Incarnation, NodeName, Revision};
use corvid::{Address, B256, CHECKPOINT_INTERVAL, Chain, Checkpoint, Height, Millis, Span, ends_on_checkpoint};
use ed25519_dalek::SigningKey;
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, sync::Arc};
