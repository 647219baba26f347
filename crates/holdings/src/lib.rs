//! Balances, statements and reconciliation from an index built during ingest. `docs/holdings.md` is the user's guide.
//!
//! The index keeps *postings* (`posting`, `section`) for each fund's *definition*. `roster` makes them from transfers, and
//! `indexing` writes them beside each segment. `schedule` and `folder` sum those files into levels of folds. To answer
//! a question, `plan` picks a few files that cover the blocks once, `gather` has their `holders` sum them, and `scan`
//! makes up from the stored events whatever no file has. So the index only ever makes an answer faster. `openings` and
//! `emitters` remember what was summed, on the nodes that `keepers` names.

mod agenda;
mod amount;
mod answer;
mod cache;
mod claims;
mod cursor;
mod definition;
mod emitters;
mod file;
mod first_blocks;
mod folder;
mod gather;
mod holders;
mod indexing;
mod keepers;
mod legs;
mod marks;
mod movements;
mod openings;
mod plan;
mod posting;
mod question;
mod reconcile;
mod remote;
mod roster;
mod scan;
mod schedule;
mod section;
mod service;
mod tokens;
mod totals;
mod unexplained;

pub use amount::{Amount, NotAnAmount};
pub use answer::*;
pub use cursor::{Cursor, MAX_PAGE_ROWS};
pub use first_blocks::FirstBlocks;
pub use indexing::{IndexMismatch, Indexed, audit_segment, index_segment};
pub use question::{AsOf, HoldingsError, Subject};
pub use reconcile::Books;
pub use schedule::backlog;
pub use service::{Config, Holdings};
