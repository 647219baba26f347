//! Balances of single ERC-721 and ERC-1155 items.

use crate::{Amount, AsOf, Holdings, HoldingsError, Rules, Subject};
use corvid::{Address, Height, Span, U256, token::Form};
use holdings_index::plan::Detail;
use holdings_index::section::{self, Excerpt, Malformed};
use ledger::TokenRule;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ItemHolding {
    pub token: Address,
    pub token_id: U256,
    pub amount: Amount,
}

impl Holdings {
    /// By token and ID, without zero balances.
    pub async fn items(self: &Arc<Self>, as_of: &AsOf, subject: &Subject) -> Result<Vec<ItemHolding>, HoldingsError> {
        let (asked, block, mut rows) = (self.asked(as_of, subject).await?, as_of.block, Vec::new());
        let rules = Rules::new(&as_of.view, as_of.tokens, as_of.decoder)?;
        for &shard in &asked.shards {
            let (excerpts, rules) = (asked.gather(shard, Span::new(0, block + 1), Detail::SUMS).await?, rules.clone());
            let sum = move |excerpts: &[Excerpt]| balances(&rules, excerpts, block);
            rows.extend(section::combine_each(vec![excerpts], shard, sum).await?.remove(0));
        }
        Ok(rows)
    }
}

fn balances(rules: &Rules, excerpts: &[Excerpt], block: Height) -> Result<Vec<ItemHolding>, Malformed> {
    let mut rows = Vec::new();
    section::merge_with_items(excerpts, |token, _, items| {
        // Under these rules, what a transfer has in its last topic is no ID.
        let has_ids = || !matches!(rules.of(&token), TokenRule::IndexedAmount | TokenRule::Unread);
        items.retain(|(_, it)| it.effective <= block && (it.form == Form::MultiToken || has_ids()));
        items.sort_unstable_by_key(|it| it.0);
        for same in items.chunk_by(|a, b| a.0 == b.0) {
            let amount = same.iter().fold(Amount::ZERO, |sum, (_, posting)| sum + posting.change_of_item());
            rows.extend((!amount.is_zero()).then_some(ItemHolding { token, token_id: same[0].0, amount }));
        }
    })?;
    Ok(rows)
}
