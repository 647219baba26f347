//! The bound of a question.

use crate::HoldingsError;
use accounts::TokenRange;
use corvid::{B256, Height, Span};
use holdings_index::definition::Definition;
use holdings_index::gather::Order;
use holdings_index::order::{Detail, Focus};
use ledger::{DecoderVersion, FundsVersion, TokensVersion, View};
use std::sync::Arc;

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
    /// The postings from the blocks of `span` that take effect by the bound.
    pub(crate) fn order(
        &self,
        definitions: Vec<Arc<Definition>>,
        shard: TokenRange,
        span: Span,
        detail: Detail,
    ) -> Order {
        let (view, decoder, focus) = (self.view.clone(), self.decoder, Focus::until(self.block));
        Order { view, definitions, decoder, span, detail, shard, focus }
    }

    /// Refuses a period whose opening balances stand after the bound. One without any blocks is fine.
    pub(crate) fn check_start(&self, from_block: Height) -> Result<(), HoldingsError> {
        let complaint = || format!("the period starts at block {from_block}, after its end at block {}", self.block);
        if from_block <= self.block + 1 { Ok(()) } else { Err(HoldingsError::Invalid(complaint())) }
    }
}
