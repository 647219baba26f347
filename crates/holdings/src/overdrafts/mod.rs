//! Finds the assets in which one of a fund's wallets is below zero, which the fund's sum may hide.
//!
//! Reading each wallet for each question would cost far more than the answer. So a node goes through a fund's legs once
//! (`trace`), remembers the few blocks at which a balance crosses zero, and later adds those of new blocks.

mod trace;

use crate::parts::Asked;
use crate::{AsOf, Holdings, HoldingsError, Rules};
use accounts::TokenRange;
use admission::FairSemaphore;
use corvid::{Address, Asset, Height, Span};
use futures::FutureExt;
use holdings_index::definition::{Definition, Key};
use itertools::Itertools;
use ledger::IndexGeneration;
use parking_lot::Mutex;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use store::{Cache, cache};
use trace::{Crossing, Trace};

/// The crossings of a fund's wallets in the blocks below `end`, in order.
#[derive(Clone, Default)]
struct Known {
    end: Height,
    crossings: Arc<[Crossing]>,
}

impl Known {
    async fn extended(&self, trace: &Trace, end: Height) -> Result<Self, HoldingsError> {
        let more = trace.crossings(Span::new(self.end, end)).boxed().await?;
        let all = || self.crossings.iter().merge(&more).copied().collect();
        Ok(Self { end, crossings: if more.is_empty() { self.crossings.clone() } else { all() } })
    }
}

/// All that a fund's crossings in certified blocks depend on. Most versions of the token list and the decoder have the same rules.
#[derive(Clone, PartialEq, Eq)]
struct Terms(Key, IndexGeneration, Rules);

impl Hash for Terms {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

#[derive(Default)]
struct Fund {
    known: Mutex<Known>,
    /// Held while more is found out.
    turn: Arc<tokio::sync::Mutex<()>>,
}

/// What a node remembers, and has under way.
pub struct Traced {
    /// Each with the bytes that it counts for.
    funds: Arc<Cache<Terms, (Arc<Fund>, usize)>>,
    /// With so many stakes, a trace of half of a fund's blocks or more is long.
    long_stakes: usize,
    /// Long traces have their own, so that no other waits for them.
    permits: [FairSemaphore; 2],
}

impl Traced {
    pub fn new(cache_bytes: u64, long_stakes: usize) -> Self {
        let long = (runtime::cores() / 2).clamp(2, 8);
        let permits = [4 * long, long].map(|for_one| FairSemaphore::new(for_one, 2 * for_one));
        Self { funds: Arc::new(cache(cache_bytes, |_, it| it.1)), long_stakes, permits }
    }

    /// The crossings in at least the certified blocks below `end`. If the question is dropped, the work goes on.
    async fn through(&self, trace: &Trace, end: Height) -> Result<Known, HoldingsError> {
        let terms = Terms(trace.definition.key, trace.view.index_generation, trace.rules.clone());
        let new = || Ok::<_, HoldingsError>((Arc::default(), size_of::<(Terms, Fund)>()));
        let (fund, _): (Arc<Fund>, _) = self.funds.get_or_insert_with(&terms, new)?;
        let enough = || Some(fund.known.lock().clone()).filter(|known| known.end >= end);
        if let Some(known) = enough() {
            return Ok(known);
        }
        let turn = fund.turn.clone().lock_owned().await;
        if let Some(known) = enough() {
            return Ok(known);
        }
        let (all, trace, known) = (self.funds.clone(), trace.clone(), fund.known.lock().clone());
        let is_long = trace.definition.stakes.len() >= self.long_stakes && 2 * known.end <= end;
        let permit = self.permits[usize::from(is_long)].acquire(&admission::current_user(), 1).await;
        let work = admission::outlive(permit, async move {
            let _turn = turn;
            // Each step reads opening balances, so a series of dates takes few. But later blocks must not fail a question.
            let ahead = (2 * known.end).min(trace.view.log.watermark_end()).max(end);
            let known = match known.extended(&trace, ahead).await {
                Err(_) if ahead > end => known.extended(&trace, end).await?,
                known => known?,
            };
            fund.known.lock().clone_from(&known);
            // One that the cache refused would be traced again for each question, and never be ready.
            let bytes = size_of::<(Terms, Fund)>() + size_of_val(&*known.crossings).min(all.capacity() as usize / 4);
            all.insert(terms, (fund, bytes));
            Ok(known)
        });
        work.await.map_err(|error| HoldingsError::Unavailable(error.to_string()))?
    }
}

/// A subject's overdrawn assets: those in which a wallet is below zero at the end of one of some blocks, while it is owned.
#[derive(Clone)]
pub struct Overdrafts {
    definition: Arc<Definition>,
    blocks: [Height; 2],
    crossings: Arc<[Crossing]>,
}

impl Overdrafts {
    /// In order, from `first` on.
    pub fn from(&self, first: Asset) -> impl Iterator<Item = Asset> {
        self.among(&self.crossings[self.crossings.partition_point(|it| it.asset < first)..])
    }

    pub fn within(&self, shard: TokenRange) -> impl Iterator<Item = Asset> {
        let rest = &self.crossings[..self.crossings.partition_point(|it| !shard.is_below(&it.asset.token))];
        let own = self.among(&rest[rest.partition_point(|it| !shard.has(&it.asset.token))..]);
        own.filter(move |asset| shard.has_items || asset.token_id.is_none())
    }

    /// Of one token with all its items, or of one item.
    pub fn of(&self, only: Asset) -> impl Iterator<Item = Asset> {
        let rest = &self.crossings[self.crossings.partition_point(|it| it.asset < only)..];
        self.among(&rest[..rest.partition_point(|it| only.includes(&it.asset))])
    }

    pub fn has(&self, asset: Asset) -> bool {
        self.of(asset).next() == Some(asset)
    }

    fn among<'a>(&'a self, crossings: &'a [Crossing]) -> impl Iterator<Item = Asset> {
        let is_overdrawn = |own: &&[Crossing]| {
            let is_below_zero = |block| own.partition_point(|it| it.block <= block) % 2 == 1;
            self.blocks.into_iter().any(|block| is_below_zero(block) && self.definition.owns(own[0].wallet, block))
        };
        let of_balances = crossings.chunk_by(|a, b| (a.asset, a.wallet) == (b.asset, b.wallet));
        of_balances.filter(is_overdrawn).map(|own| own[0].asset).dedup()
    }
}

impl Holdings {
    /// Those at the bound, and just before `from_block` if there is one. A lone wallet has none that its balances do not show.
    pub(crate) async fn overdrafts(
        &self,
        as_of: &AsOf,
        definition: &Arc<Definition>,
        from_block: Option<Height>,
    ) -> Result<Overdrafts, HoldingsError> {
        let blocks = [from_block.and_then(|first| first.checked_sub(1)).unwrap_or(as_of.block), as_of.block];
        let with = |crossings| Overdrafts { definition: definition.clone(), blocks, crossings };
        let wallet = |stake: Option<&ledger::Ownership>| -> Option<Address> { stake.map(|it| it.wallet) };
        if wallet(definition.stakes.first()) == wallet(definition.stakes.last()) {
            return Ok(with(Arc::default()));
        }
        let trace = Trace {
            accounts: self.gatherer.accounts.clone(),
            view: as_of.view.clone(),
            definition: definition.clone(),
            rules: Rules::new(&as_of.view, as_of.tokens, as_of.decoder)?,
        };
        let (end, certified, limits) = (as_of.block + 1, as_of.view.log.watermark_end(), self.gatherer.limits);
        let not_ready = || HoldingsError::NotReady(definition.name.to_string());
        let known = self.traced.through(&trace, end.min(certified)).boxed();
        let known = match definition.stakes.len() >= limits.shared_stakes {
            true => tokio::time::timeout(limits.patience, known).await.map_err(|_| not_ready())?,
            false => known.await,
        };
        let known = known.map_err(|error| if let HoldingsError::NotReady(_) = error { not_ready() } else { error })?;
        if end <= certified {
            return Ok(with(known.crossings));
        }
        // A later question may have come further, on another branch than this view's.
        let crossings = known.crossings.iter().copied().filter(|it| it.block < certified).collect();
        Ok(with(Known { end: certified, crossings }.extended(&trace, end).await?.crossings))
    }
}

impl Asked {
    pub async fn overdrafts(&self, from_block: Option<Height>) -> Result<Overdrafts, HoldingsError> {
        self.service.overdrafts(&self.as_of, &self.definition, from_block).boxed().await
    }
}
