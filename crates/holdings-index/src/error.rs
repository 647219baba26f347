//! Why there may be no answer.

use ledger::FundsVersion;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum HoldingsError {
    /// Name another fund.
    #[error("there is no fund named {name:?} in version {version} of the fund list")]
    UnknownFund { name: String, version: FundsVersion },
    /// Change the request.
    #[error("{0}")]
    Invalid(String),
    /// Ask for less.
    #[error("{0}")]
    Limit(String),
    /// Ask again shortly. The work goes on in the background.
    #[error("{0} is not ready yet: its history is still being indexed or summed, so ask again in a few seconds")]
    NotReady(String),
    /// Ask again, perhaps on another node.
    #[error("{0}")]
    Unavailable(String),
    /// Nothing is wrong but the load. Ask again in a moment.
    #[error("{0}")]
    Busy(String),
}

impl From<accounts::ReadError> for HoldingsError {
    fn from(error: accounts::ReadError) -> Self {
        match error {
            accounts::ReadError::NotReady(_) => HoldingsError::NotReady("the answer".into()),
            accounts::ReadError::Unavailable(why) => HoldingsError::Unavailable(why),
            accounts::ReadError::TooLarge(_) => HoldingsError::Limit(error.to_string()),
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

impl From<store::Behind> for HoldingsError {
    fn from(error: store::Behind) -> Self {
        HoldingsError::Unavailable(error.to_string())
    }
}

impl store::RemoteError for HoldingsError {
    fn is_final(&self) -> bool {
        matches!(self, HoldingsError::NotReady(_))
    }
}
