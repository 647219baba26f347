//! Joins the query engine's bounds to the holdings index, which know nothing of each other.

use corvid::Address;
use holdings::{AsOf, Holdings, HoldingsError, Subject};
use query::{Bound, HoldingsSource, QueryError};
use std::sync::Arc;

pub fn as_of(bound: &Bound) -> AsOf {
    let Bound { block, block_hash, funds_version: funds, tokens_version: tokens, decoder_version: decoder, .. } =
        *bound;
    AsOf { view: bound.view.clone(), block, block_hash, funds, tokens, decoder }
}

/// Answers `holdings('fund')` in SQL.
pub struct SqlHoldings(pub Arc<Holdings>);

#[async_trait::async_trait]
impl HoldingsSource for SqlHoldings {
    async fn holdings(&self, bound: &Bound, fund: &str) -> Result<Vec<(Address, String)>, QueryError> {
        match self.0.holdings(&as_of(bound), &Subject::Fund(fund.to_owned())).await {
            Ok(balances) => Ok(balances.holdings.iter().map(|row| (row.token, row.amount.to_string())).collect()),
            Err(error @ (HoldingsError::UnknownFund { .. } | HoldingsError::Invalid(_))) => {
                Err(QueryError::Invalid(error.to_string()))
            }
            Err(error) => Err(QueryError::Unavailable(error.to_string())),
        }
    }
}
