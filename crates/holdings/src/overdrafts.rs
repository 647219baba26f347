//! Has a question's reads watched for wallets that are below zero, which a fund's sum may hide.

use crate::parts::Asked;
use crate::{AsOf, Holdings, HoldingsError, Rules};
use corvid::{Address, Asset, Height, Span};
use futures::{FutureExt, TryStreamExt};
use holdings_index::definition::Definition;
use holdings_index::order::{Detail, Kinds};
use holdings_index::overdrafts::{Scope, Watch};
use ledger::Ownership;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The assets in which a wallet opens or closes a period below zero, or joins or leaves in it so.
pub type Overdrafts = BTreeSet<Asset>;

/// It serves one set of reads.
#[derive(Clone)]
pub struct Watching {
    /// For the focus of each order.
    pub watch: Option<Arc<Watch>>,
    rules: Rules,
    period: Span,
}

impl Watching {
    /// Of the balances at the bound, or of the period from `from_block` through it. The figures of a lone wallet that neither joins
    /// nor leaves hide nothing.
    pub fn new(as_of: &AsOf, of: &[Arc<Definition>], from_block: Option<Height>) -> Result<Self, HoldingsError> {
        let (end, rules) = (as_of.block + 1, Rules::new(&as_of.view, as_of.tokens, as_of.decoder)?);
        let period = Span::new(from_block.map_or(end, |first| first.min(end)), end);
        let may_hide = |it: &&Arc<Definition>| {
            let [first, last] = [it.stakes.first(), it.stakes.last()].map(|stake| stake.map(|it| it.wallet));
            first != last || it.edges().any(|edge| period.contains(edge))
        };
        let keys = Vec::from_iter(of.iter().filter(may_hide).map(|it| it.key));
        Ok(Self { watch: (!keys.is_empty()).then(|| Watch::new(rules.listed(), keys)), rules, period })
    }

    /// Once the reads are done. They must have had the scope's tokens. See [`Watch::overdrawn`] for the `definitions`.
    pub async fn overdrafts(
        &self,
        (service, as_of): (&Holdings, &AsOf),
        definitions: [&Arc<Definition>; 2],
        mut scope: Scope,
    ) -> Result<Overdrafts, HoldingsError> {
        let Some(watch) = &self.watch else { return Ok(Overdrafts::new()) };
        scope.tokens.has_items &= self.rules.counts_items();
        let index = (&*service.gatherer.accounts, &as_of.view);
        match watch.overdrawn(index, definitions, (self.period, scope)).boxed().await {
            Ok(mut all) => Ok((all.retain(|it| Some(it.token) != self.rules.coin_logs()), all).1),
            Err(HoldingsError::NotReady(_)) => Err(HoldingsError::NotReady(definitions[0].name.to_string())),
            Err(error) => Err(error),
        }
    }
}

impl Asked {
    /// The same subject, whose orders are watched. See [`Watching::new`].
    pub fn watched(&self, from_block: Option<Height>) -> Result<Self, HoldingsError> {
        let watching = Watching::new(&self.as_of, std::slice::from_ref(&self.definition), from_block)?;
        Ok(Self { watching: Some(watching), ..self.clone() })
    }

    /// What its watched orders have shown.
    pub async fn overdrafts_in(&self, scope: Scope) -> Result<Overdrafts, HoldingsError> {
        let watching = self.watching.as_ref().expect("its orders were watched");
        watching.overdrafts((&self.service, &self.as_of), [&self.definition; 2], scope).await
    }

    /// Of some tokens, which rise, those that one of the `carriers` has below zero when it joins or leaves at the bound.
    pub async fn carried_overdrafts(
        &self,
        carriers: Vec<Address>,
        tokens: &[Address],
    ) -> Result<Overdrafts, HoldingsError> {
        let stakes = carriers.into_iter().map(|wallet| Ownership { wallet, from_block: 0, to_block: None }).collect();
        let judged = Arc::new(Definition { name: self.definition.name.clone(), key: 0, stakes });
        let (edge, mut all) = (self.as_of.block, Overdrafts::new());
        for (shard, some) in self.shards_of(tokens) {
            let asked = self.watched(Some(edge))?;
            let mut below = asked.below(shard, edge).narrowed_to(Some(some));
            below.focus.kinds = Kinds::CARRIED;
            let scope = Scope::of(below.shard, None);
            asked.gather(below).await?;
            let before = Watching { period: Span::new(edge, edge), ..asked.watching.expect("it is watched") };
            all.extend(before.overdrafts((&self.service, &self.as_of), [&self.definition, &judged], scope).await?);
        }
        Ok(all)
    }

    /// All of them, for a caller that makes no reads of its own.
    pub async fn overdrafts(self, from_block: Option<Height>) -> Result<Overdrafts, HoldingsError> {
        let of_shard = move |asked: Arc<Asked>, shard| async move {
            let asked = asked.watched(from_block)?;
            let Some(Watching { watch: Some(_), period, .. }) = asked.watching else { return Ok(Overdrafts::new()) };
            asked.gather_through(asked.opening(shard, period.start), Detail::Sums).await?;
            asked.overdrafts_in(Scope::of(shard, None)).await
        };
        self.by_shard(of_shard).try_concat().await
    }
}
