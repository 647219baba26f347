//! Balances, statements and reconciliation from an index built during ingest.

#[allow(dead_code)]
mod amount;
mod answer;
mod cursor;
pub mod import;
mod question;
mod service;

pub use amount::{Amount, NotAnAmount};
pub use answer::*;
pub use cursor::Cursor;
pub use question::{AsOf, HoldingsError, Subject};
pub use service::*;
