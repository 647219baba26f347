//! The Corvid chain's formats and their verification. `docs/internals/chain-format.md` specifies the bytes.

mod asset;
mod block;
pub mod body;
mod checkpoint;
pub mod echo;
mod finality;
pub mod fingerprint;
mod hashes;
mod header;
mod known;
mod prefetch;
mod span;
pub mod testing;
pub mod token;
pub mod varint;
pub mod wire;
pub mod word;

pub use alloy_primitives::{Address, B256, B512, U256};
pub use asset::{Asset, NotATokenId, TokenId};
pub use block::{Block, BlockError, VerifiedBlock};
pub use checkpoint::{CHECKPOINT_INTERVAL, Chain, Checkpoint, ends_on_checkpoint};
pub use finality::{ChainKind, FinalityRule};
pub use hashes::Hashes;
pub use header::Header;
pub use known::{ChainRefusal, NETWORKS, Network};
pub use prefetch::{PREFETCH_DISTANCE, Prefetches, prefetch};
pub use scalars::address;
pub use span::Span;

/// A block's number. The first block is 0.
pub type Height = u64;

/// Milliseconds since the Unix epoch.
pub type Millis = u64;

/// Where an event stands in the chain. Positions order as the chain does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct Position {
    pub block: Height,
    pub tx_index: u32,
    pub event_index: u32,
}
