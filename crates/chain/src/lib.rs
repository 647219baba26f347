//! Headers and blocks of either chain, Corvid or Ethereum. Ingest, segments and certificates are written against these.
//!
//! Each keeps the header that its own chain made, and is checked against that header's commitments alone.

mod block;
mod frame;
mod header;

pub use block::{Block, BlockError, VerifiedBlock};
pub use frame::{Flaw, Frame, Tip, Unreadable};
pub use header::{Header, Native};
