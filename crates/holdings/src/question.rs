//! What can be asked, and why there may be no answer.

use corvid::{Address, B256, Height};
use ledger::{DecoderVersion, FundsVersion, TokensVersion, View};
use serde::{Deserialize, Serialize};

/// The bound of a question. The caller has decided whether `block` is certified or provisional.
#[derive(Clone, Debug)]
pub struct AsOf {
    pub view: View,
    /// The last block that counts.
    pub block: Height,
    pub block_hash: B256,
    pub funds: FundsVersion,
    pub tokens: TokensVersion,
    pub decoder: DecoderVersion,
}

impl AsOf {
    /// Refuses a period whose opening balances stand after the bound. One without any blocks is fine.
    pub(crate) fn check_start(&self, from_block: Height) -> Result<(), HoldingsError> {
        let complaint = || format!("the period starts at block {from_block}, after its end at block {}", self.block);
        if from_block <= self.block + 1 { Ok(()) } else { Err(HoldingsError::Invalid(complaint())) }
    }
}

/// Whose balances are asked for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    Fund(String),
    /// Any address, registered or not.
    Wallet(Address),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum HoldingsError {
    /// Name another fund.
    #[error("there is no fund named {name:?} in version {version} of the fund list")]
    UnknownFund { name: String, version: FundsVersion },
    /// Change the request.
    #[error("{0}")]
    Invalid(String),
    /// Ask again shortly. The work goes on in the background.
    #[error("{0} is not ready yet: its history is being read from the stored events, so ask again in a few seconds")]
    NotReady(String),
    /// Ask again, perhaps on another node.
    #[error("{0}")]
    Unavailable(String),
}

impl HoldingsError {
    /// A stable name for programs.
    pub fn code(&self) -> &'static str {
        match self {
            HoldingsError::UnknownFund { .. } => "unknown_fund",
            HoldingsError::Invalid(_) => "invalid",
            HoldingsError::NotReady(_) => "not_ready",
            HoldingsError::Unavailable(_) => "unavailable",
        }
    }
}

impl From<store::StoreError> for HoldingsError {
    fn from(error: store::StoreError) -> Self {
        HoldingsError::Unavailable(error.to_string())
    }
}

impl From<segment::ReadError> for HoldingsError {
    fn from(error: segment::ReadError) -> Self {
        HoldingsError::Unavailable(error.to_string())
    }
}
