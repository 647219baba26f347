//! The index of funds' balances, built during ingest. The crate `holdings` makes answers from it.
//!
//! The index keeps *postings* (`posting`, `section`) for each fund's *definition*. `roster` makes them from transfers, and
//! `indexing` writes them beside each segment. `schedule` and `rollup_worker` sum those files into levels of rollups, and
//! `patching` and `patcher` add what came too late for them. To read it,
//! `plan` picks a few files that cover the blocks once, `gather` has their `holders` sum them, and `scan` makes up from
//! the stored events whatever no file has. So the index only ever makes an answer faster.

pub mod agenda;
mod amount;
mod audit;
mod audit_lists;
mod auditor;
pub mod cache;
mod changes;
mod claims;
pub mod cpu;
mod crowding;
pub mod definition;

mod error;
pub mod file;
pub mod first_blocks;
pub mod gather;
pub mod holders;
mod indexing;
mod marks;
mod narrowing;
mod patcher;
mod patching;
pub mod plan;
pub mod posting;
pub mod rollup_worker;
mod roster;
pub mod scan;
mod schedule;
pub mod section;
mod seen;
pub mod shard;
mod steps;
mod tiles;

pub use amount::{Amount, NotAnAmount};
pub use audit::audit_above;
pub use audit_lists::Listed;
pub use auditor::Depth;
pub use definition::Subject;
pub use error::HoldingsError;
pub use first_blocks::FirstBlocks;
pub use indexing::{IndexMismatch, Indexed, Indexer, NotIndexed, audit_segment};
pub use patching::is_being_imported;
pub use schedule::backlog;
pub use seen::SeenEmitters;
