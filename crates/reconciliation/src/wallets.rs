//! What a reconciliation made of the wallets that its books name.

use serde::{Deserialize, Serialize};
use std::ops::Not;

const NOT_FOUND_IN_A_SUM: &str = "An amount that is booked in the wrong one of a fund's wallets is not found there.";

/// An answer and a certificate have this unless no row names a wallet, and the file has no column for one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedWallets {
    /// Those with a row that names a wallet, in order.
    pub funds: Vec<String>,
    /// Whether the user had their wallets added up. Otherwise each wallet was compared.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub summed: bool,
    /// How many of their balances name no wallet, and so were compared with the fund's sum. 0 if all were summed.
    #[serde(default, skip_serializing_if = "crate::transactions::is_zero")]
    pub without_wallet: u64,
    /// How many other funds have a column for their wallets and name none, and so were compared by their sums.
    #[serde(default, skip_serializing_if = "crate::transactions::is_zero")]
    pub other_funds: u64,
}

impl NamedWallets {
    pub fn unless_empty(self) -> Option<Self> {
        (!self.funds.is_empty()).then_some(self)
    }

    pub fn is_by_wallet(&self, fund: &str) -> bool {
        !self.summed && self.has(fund)
    }

    pub fn has(&self, fund: &str) -> bool {
        self.funds.binary_search_by(|it| it.as_str().cmp(fund)).is_ok()
    }

    /// Which was done.
    pub fn words(&self) -> String {
        let how = if self.summed { "whose wallets were added up" } else { "that were compared wallet by wallet" };
        format!("Funds {how}: {}.", self.funds.len())
    }

    pub fn warning(&self) -> Option<String> {
        let counted = |what, count: u64| (count > 0).then(|| format!("{what}: {count}."));
        let rows = counted("Rows that name no wallet, and were compared with their fund's sum", self.without_wallet);
        let funds = counted("Funds whose rows name no wallet, and were compared by their sums", self.other_funds);
        let what =
            [self.summed.then(|| self.words()), rows, funds].into_iter().flatten().reduce(|a, b| a + " " + &b)?;
        Some(format!("{what} {NOT_FOUND_IN_A_SUM}"))
    }

    /// The same for one fund, without counts.
    pub fn warning_of(&self, fund: &str, has_rows_without_wallet: impl FnOnce() -> bool) -> Option<String> {
        let is_summed = if self.has(fund) { self.summed || has_rows_without_wallet() } else { self.other_funds > 0 };
        is_summed.then(|| format!("Rows were compared with their fund's sum. {NOT_FOUND_IN_A_SUM}"))
    }
}
