//! Ethereum's headers and receipts, and their hashes. `docs/internals/ethereum.md` says what each one proves.
//!
//! Logs are kept as a [`corvid::body`], so everything that reads events is the same for both chains.

mod bloom;
mod header;
mod keccak;
mod receipts;
mod trie;

pub use header::{HEADER_FIELDS, Header, LEAST_HEADER_FIELDS, MalformedHeader};
pub use receipts::{Outcome, Receipt, encode_receipts, log_in};
pub use trie::List;

/// Ethereum's highest type of transaction, and so of receipt, whose encoding is known: EIP-7702's.
pub const LAST_TYPE: u8 = 4;

/// The type of an OP Stack chain's deposits. Other chains give this number to other things.
pub const DEPOSIT_TYPE: u8 = 0x7e;
