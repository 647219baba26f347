//! The stored form of a span of blocks, its decoding, and the checks on both. See `docs/internals/segments.md`.
//!
//! [`seal()`] turns verified blocks into files and proves them complete by reading them back. A [`Reader`] and [`scan`]
//! read them from a store. A [`Decoder`] says which tables there are.

mod antijoin;
mod audit;
mod batch;
mod decode;
mod error;
mod events;
mod extract;
mod keys;
mod lanes;
mod outcomes;
mod pages;
mod read;
mod recheck;
mod records;
mod released;
mod samples;
mod scratch;
mod seal;
mod summary;
mod table;
mod transfers;

pub use decode::{Decode, Decoder, Failure, OtherTable, Outcome, Row};
pub use error::{AbiError, Damage, Discrepancy, ReadError, SealError};
pub use events::{ContractCodes, INLINE, Shape};
pub use keys::{Key, PageKeys};
pub use pages::Buffers;
pub use read::{AnyOf, Encoded, Encodings, Known, Placed, Reader, Scan, Wallets, WholeTransfer, scan, scan_encoded};
pub use records::Record;
pub use scalars::whole;
pub use seal::{Outcomes, Sealed, Sealer, Verified, checkpoints, redecode, seal, unseal, verify};
pub use table::{Column, Kind, Table};
pub use transfers::{Irregular, Item, Transfer, Transfers, Undecoded};

/// The events that a segment of history should hold. Larger ones make a shorter catalogue; smaller ones take less
/// memory to seal.
pub const SEGMENT_EVENTS: u64 = 500_000;
