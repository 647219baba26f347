//! Immutable, hash-checked files with copies on separate nodes.

mod interface;

pub use interface::{Priority, Store, StoreError};
