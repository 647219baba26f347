//! Balances, statements and reconciliation from the holdings index. `docs/holdings.md` is the user's guide.
//!
//! The crate `holdings-index` gives a subject's postings, and `tokens` applies the rules to them.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod answer;
mod assess;
mod books;
mod by_wallet;
mod cursor;
mod greeting;
mod legs;
mod long_work;
mod movements;
mod overdrafts;
mod parts;
mod pick;
mod question;
mod reconcile;
mod restatement;
mod service;
mod sharing;
mod sheet;
mod sheets;
mod statement_pages;
mod summary;
mod times;
mod tokens;
mod totals;
mod transactions;
mod unexplained;
mod wallet_sheets;

pub use answer::*;
pub use books::{BookBalance, BookEntry, Books, FundBooks, unbounded};
pub use corvid::{Asset, TokenId};
pub use cursor::{Cursor, MAX_PAGE_ROWS};
pub use holdings_index::cpu::LARGE_NICENESS;
pub use holdings_index::gather::Limits;
pub use holdings_index::sums::Config as SumsConfig;
pub use holdings_index::waiting::is_being_summed;
pub use holdings_index::{Amount, HoldingsError, NotAnAmount, Subject};
pub use long_work::{LONG_WORK_ROWS, long_work};
pub use movements::MOVEMENT_BYTES;
pub use parts::{MOST_PARTS_AHEAD, Parts};
pub use question::AsOf;
pub use restatement::Restatements;
pub use service::{Config, Holdings};
pub use sharing::{SharedWallet, shared_wallets};
pub use sheet::Rows;
pub use summary::Summary;
pub use tokens::Rules;
pub use transactions::{ENTRY_BYTES, TransactionsAnswer, TransactionsQuestion, use_wallets};
