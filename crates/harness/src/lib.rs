//! The independent judge of LedgerProof: an oracle, real clusters, faults, a history checker and benchmarks.
//!
//! It reaches the product only as a user does, through its binary and HTTP. `docs/internals/testing.md` is its manual.

pub mod bench;
pub mod chain;
pub mod check;
pub mod client;
pub mod cluster;
mod digest;
mod fingerprint;
mod lists;
pub mod load;
pub mod minio;
pub mod oracle;
pub mod process;
pub mod question;
pub mod record;
pub mod rpc;
pub mod scenario;
pub mod wait;

pub use oracle::Oracle;
