//! The index by account: every address's legs, in chain order. `docs/internals/accounts.md` has the design.
//!
//! A `leg` is what one event means to one address. Sealing collects legs, and `upkeep` has them sorted into runs, whose
//! bytes are in `format`. A question gets them through `read`, which takes from the stored events whatever no run covers.
//! The runs also list the `emitters`: what each contract's events have shown of it. The `audit` compares all that
//! with the events.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod amount;
mod audit;
pub mod emitters;
pub mod format;
mod leg;
mod read;
pub mod token_range;
mod upkeep;

pub use amount::{Amount, NotAnAmount};
pub use audit::{AuditError, Auditor, Depth};
pub use ledger::accounts::{Family, Fingerprint};
pub use leg::{Leg, Role, Total, each_leg};
pub use read::{Detail, Found, ReadConfig, ReadError, Reader, Visitor, Want, patience, quota};
pub use runs::Config as UpkeepConfig;
pub use runs::schedule::LARGE_SHARD_BITS;
pub use token_range::TokenRange;
pub use upkeep::{Upkeep, awaits_merges, backlog, is_merged, roomy_upkeep_config, unindexed_events, upkeep_config};
