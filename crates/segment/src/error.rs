//! What can go wrong, by what the caller should do next.

use corvid::{Height, Position};
use ledger::DecoderVersion;

/// An ABI cannot be registered. The text is for whoever supplied it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("ABI {abi:?} cannot be used: {cause}")]
pub struct AbiError {
    pub abi: String,
    pub cause: String,
    /// Whether it is sound, and only past a limit.
    pub is_too_large: bool,
}

impl AbiError {
    pub(crate) fn invalid(abi: impl Into<String>, cause: impl Into<String>) -> Self {
        Self { abi: abi.into(), cause: cause.into(), is_too_large: false }
    }

    pub(crate) fn too_large(abi: &str, most_bytes: usize) -> Self {
        let cause = format!(
            "all ABIs' tables and bindings may take {} MiB of each node's memory: add only the events that you need, or \
             bind it to fewer contracts",
            most_bytes >> 20
        );
        Self { is_too_large: true, ..Self::invalid(abi, cause) }
    }
}

/// A file's bytes are not what the format and the ledger's summary promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a segment is damaged: {0}")]
pub struct Damage(pub String);

/// The damage of a part that cannot be read.
#[cold]
pub(crate) fn bad(part: &str) -> Damage {
    Damage(format!("its {part} cannot be read"))
}

/// What the anti-join found at a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Discrepancy {
    #[error("an event has no row")]
    Dropped,
    #[error("an event has more than one row")]
    Repeated,
    #[error("a row has no event")]
    Invented,
    #[error("an event was skipped, but not for the reason given")]
    WronglySkipped,
    #[error("an event was decoded into a table that it does not belong to")]
    WronglyDecoded,
}

/// Why blocks or stored files do not make a complete segment. Nothing of it may be committed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// The caller's fault.
    #[error("a segment needs at least one block, each linked to the one before")]
    Unlinked,
    /// Fewer blocks may fit.
    #[error("the blocks are too large for one segment")]
    TooLarge,
    /// The header is no real block's, so the source is at fault.
    #[error("block {0} matches its header, but is not a well-formed block")]
    Malformed(Height),
    /// A development node allows it. Answers by time would be wrong.
    #[error("block {0} has an earlier time than its parent")]
    TimeFalls(Height),
    #[error("block {0} reads back with other events than its header commits to")]
    ReadBack(Height),
    #[error(
        "decoder version {version} fails the anti-join at block {}, transaction {}, event {}: {found}",
        position.block, position.tx_index, position.event_index
    )]
    AntiJoin { version: DecoderVersion, position: Position, found: Discrepancy },
    #[error(transparent)]
    Damaged(#[from] Damage),
}

/// Why a read gave no answer. A read never gives a short one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// It may work later.
    #[error(transparent)]
    Unavailable(#[from] store::StoreError),
    #[error(transparent)]
    Damaged(#[from] Damage),
    /// The caller asked for something that the segment or table does not have.
    #[error("{0}")]
    Invalid(String),
}
