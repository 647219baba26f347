//! A reconciliation's books: listed, or if they are many, named by their digest.
//!
//! Books differ from the chain only in the breaks, so a replay can make them again, but for their entries of zero, and
//! those that name no wallet in a fund that is compared by wallet.

pub mod replay;

use crate::Amount;
use corvid::{Address, Asset, B256, TokenId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::fmt::Display;

/// The most entries that are listed. They take about 190 MB of a file.
pub const MAX_LISTED_ENTRIES: usize = 1_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BookEntry {
    pub fund: String,
    pub token: Address,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_id: Option<TokenId>,
    /// If it was compared with that wallet's balance, and not with the fund's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wallet: Option<Address>,
    pub amount: Amount,
}

impl BookEntry {
    pub fn asset(&self) -> Asset {
        Asset { token: self.token, token_id: self.token_id }
    }
}

/// Makes the digest of an array of [`BookEntry`] that is never held whole.
#[derive(Default)]
pub struct BooksHasher {
    hash: Sha256,
    entry: Vec<u8>,
}

impl BooksHasher {
    /// Entries come in order of fund, asset and wallet.
    pub fn add(
        &mut self,
        fund: &str,
        (Asset { token, token_id }, wallet): (Asset, Option<Address>),
        amount: impl Display,
    ) {
        /// Its members are in canonical order.
        #[derive(Serialize)]
        struct Entry<'a> {
            amount: std::fmt::Arguments<'a>,
            fund: &'a str,
            token: Address,
            #[serde(skip_serializing_if = "Option::is_none")]
            token_id: Option<TokenId>,
            #[serde(skip_serializing_if = "Option::is_none")]
            wallet: Option<Address>,
        }
        self.hash.update(if self.entry.is_empty() { "[" } else { "," });
        self.entry.clear();
        serde_json::to_writer(
            &mut self.entry,
            &Entry { amount: format_args!("{amount}"), fund, token, token_id, wallet },
        )
        .expect("an entry is plain data");
        self.hash.update(&self.entry);
    }

    pub fn finish(self) -> B256 {
        B256::new(self.hash.chain_update(if self.entry.is_empty() { "[]" } else { "]" }).finalize().into())
    }
}
