//! Funds' and wallets' postings, made from the index by account. The crate `holdings` makes answers from them.
//!
//! A *definition* is a set of wallets, each owned for some blocks. `direct` turns its wallets' legs into *postings*
//! (`posting`, `section`). For a large fund that is done once, and stored as its `sums`. `gather` puts the two together,
//! and `overdrafts` finds the wallets that are below zero meanwhile.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

pub mod cache;
pub mod cpu;
pub mod definition;
pub mod direct;
mod error;
pub mod gather;
pub mod order;
pub mod overdrafts;
pub mod posting;
pub mod section;
mod shared;
pub mod sums;
pub mod waiting;

pub use accounts::{Amount, NotAnAmount};
pub use definition::Subject;
pub use error::HoldingsError;
