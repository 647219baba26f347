//! Makes sheets, and remembers those of certified blocks.

use crate::overdrafts::{Overdrafts, Watching};
use crate::sheet::Sheet;
use crate::tokens::Tokens;
use crate::{AsOf, Holdings, HoldingsError};
use accounts::TokenRange;
use corvid::{Height, Span};
use futures::future::try_join_all;
use holdings_index::cpu::compute;
use holdings_index::definition::{Definition, Key};
use holdings_index::order::{Detail, Kinds};
use holdings_index::overdrafts::Scope;
use ledger::{DecoderVersion, IndexGeneration, TokensVersion};
use std::sync::Arc;
use store::Cache;

/// Certified blocks never change, so nothing here is stale for its generation of the index.
pub type Sheets = Cache<(Key, Height, (TokenRange, Kinds), (TokensVersion, DecoderVersion, IndexGeneration)), Sheet>;

impl Holdings {
    /// Each definition's balances at the bound, or as much of them as `kinds` give. `tokens` is awaited while they are read.
    /// See [`Focus::most_bytes`](holdings_index::order::Focus::most_bytes).
    pub(crate) async fn sheets(
        &self,
        as_of: &AsOf,
        definitions: &[Arc<Definition>],
        (shard, kinds): (TokenRange, Kinds),
        most_bytes: u64,
        tokens: impl Future<Output = Result<Tokens, HoldingsError>> + Send,
    ) -> Result<(Vec<Sheet>, Tokens), HoldingsError> {
        let (block, versions) = (as_of.block, (as_of.tokens, as_of.decoder, as_of.view.index_generation));
        // One definition is a look-up, and is kept. Many are a sweep, which would only evict those.
        let is_kept = definitions.len() == 1 && block < as_of.view.log.watermark_end();
        let key = is_kept.then(|| (definitions[0].key, block, (shard, kinds), versions));
        if let Some(known) = key.and_then(|key| self.sheets.get(&key)) {
            return Ok((vec![known], tokens.await?));
        }
        let mut order = as_of.order(definitions.to_vec(), shard, Span::new(0, block + 1), Detail::Net);
        (order.focus.kinds, order.focus.most_bytes) = (kinds, most_bytes);
        let watching = Watching::new(as_of, if kinds.transfers { definitions } else { &[] }, None)?;
        order.focus.watch.clone_from(&watching.watch);
        let (excerpts, tokens) = futures::try_join!(self.gatherer.excerpts(&order), tokens)?;
        let overdrafts =
            definitions.iter().map(|it| watching.overdrafts((self, as_of), [it; 2], Scope::of(shard, None)));
        let overdrafts = try_join_all(overdrafts.collect::<Vec<_>>()).await?;
        assert_eq!(tokens.block, block, "a sheet has the marks of the block that it is kept under");
        let (bytes, known) = (excerpts.iter().flatten().map(|it| it.section.len()).sum(), tokens.clone());
        let make = move || {
            let sheet = |((definition, excerpts), overdrawn): ((&Arc<Definition>, Vec<_>), Overdrafts)| {
                Sheet::new(&known, &excerpts, block, !definition.has_zero_address(block, block), overdrawn.into_iter())
            };
            order.definitions.iter().zip(excerpts).zip(overdrafts).map(sheet).collect()
        };
        let sheets: Result<Vec<Sheet>, _> = compute(bytes, shard, make).await;
        let sheets = sheets?;
        // One answer of millions of rows must not evict everyone else's.
        if let Some(key) = key.filter(|_| (sheets[0].bytes() * shard.in_whole()) as u64 <= self.sheets.capacity() / 2) {
            self.sheets.insert(key, sheets[0].clone());
        }
        Ok((sheets, tokens))
    }
}
