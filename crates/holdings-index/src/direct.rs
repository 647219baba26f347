//! Makes a definition's postings from its wallets' legs.

use crate::HoldingsError;
use crate::definition::Definition;
use crate::order::Extent;
use crate::section::Excerpt;
use ledger::View;
use std::sync::Arc;

/// Each definition's excerpts. A wallet that several of them have is read once.
pub async fn excerpts(
    accounts: &accounts::Reader,
    view: &View,
    definitions: &[Arc<Definition>],
    extent: Extent,
) -> Result<Vec<Vec<Excerpt>>, HoldingsError> {
    todo!()
}
