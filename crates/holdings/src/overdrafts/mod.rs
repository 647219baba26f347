//! Finds the assets in which one of a fund's wallets is below zero, which the fund's sum may hide.
//!
//! Reading each wallet for each question would cost far more than the answer. So a node goes through a fund's legs once
//! (`trace`), remembers the few blocks at which a balance crosses zero, and later adds those of new blocks.

mod known;
mod trace;

use crate::parts::Asked;
use crate::{AsOf, Holdings, HoldingsError, Rules};
use accounts::TokenRange;
use admission::FairSemaphore;
use corvid::{Address, Asset, Height, Span};
use futures::FutureExt;
use holdings_index::cpu::compute;
use holdings_index::definition::{Definition, Key, end_of};
use itertools::Itertools;
use known::Known;
use ledger::IndexGeneration;
use parking_lot::Mutex;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use store::{Cache, cache};
use trace::{Crossing, Trace};

/// Adds the crossings of the next blocks below `end`.
async fn extended(known: Known, trace: &Trace, end: Height) -> Result<Known, HoldingsError> {
    let more = trace.crossings(Span::new(known.end, end)).boxed().await?;
    Ok(known.extended(more, end))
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
            let known = match extended(known.clone(), &trace, ahead).await {
                Err(_) if ahead > end => extended(known, &trace, end).await?,
                known => known?,
            };
            let known = compute(known.bytes(), TokenRange::ALL, move || known.compacted()).await;
            fund.known.lock().clone_from(&known);
            // One that the cache refused would be traced again for each question, and never be ready.
            let bytes = size_of::<(Terms, Fund)>() + known.bytes().min(all.capacity() as usize / 4);
            all.insert(terms, (fund, bytes));
            Ok(known)
        });
        work.await.map_err(|error| HoldingsError::Unavailable(error.to_string()))?
    }
}

/// A subject's overdrawn assets: those in which a wallet opens or closes a period below zero, or joins or leaves in it so.
#[derive(Clone)]
pub struct Overdrafts {
    definition: Arc<Definition>,
    /// It is empty for the balances at one block.
    period: Span,
    known: Known,
}

impl Overdrafts {
    /// In order, from `first` on.
    pub fn from(&self, first: Asset) -> impl Iterator<Item = Asset> {
        self.among(move |all| &all[all.partition_point(|it| it.asset < first)..])
    }

    pub fn within(&self, shard: TokenRange) -> impl Iterator<Item = Asset> {
        let own = self.among(move |all| {
            let rest = &all[..all.partition_point(|it| !shard.is_below(&it.asset.token))];
            &rest[rest.partition_point(|it| !shard.has(&it.asset.token))..]
        });
        own.filter(move |asset| shard.has_items || asset.token_id.is_none())
    }

    /// Of one token with all its items, or of one item.
    pub fn of(&self, only: Asset) -> impl Iterator<Item = Asset> {
        self.among(move |all| {
            let rest = &all[all.partition_point(|it| it.asset < only)..];
            &rest[..rest.partition_point(|it| only.includes(&it.asset))]
        })
    }

    pub fn has(&self, asset: Asset) -> bool {
        self.of(asset).next() == Some(asset)
    }

    fn among(&self, part: impl Fn(&[Crossing]) -> &[Crossing] + Copy) -> impl Iterator<Item = Asset> {
        let (mut crossings, mut blocks) = (self.known.select(part).peekable(), Vec::new());
        let of_balance = move || {
            let &&Crossing { asset, wallet, .. } = crossings.peek()?;
            blocks.clear();
            let own = crossings.peeking_take_while(|it| (it.asset, it.wallet) == (asset, wallet));
            blocks.extend(own.map(|it| it.block));
            let is_below_zero = |end| blocks.partition_point(|&block| block < end) % 2 == 1;
            Some(self.judged_before(wallet).any(is_below_zero).then_some(asset))
        };
        std::iter::from_fn(of_balance).flatten().dedup()
    }

    /// The blocks just before which the wallet's balance enters one of the subject's figures.
    fn judged_before(&self, wallet: Address) -> impl Iterator<Item = Height> {
        let is_owned = move |end: &Height| end.checked_sub(1).is_some_and(|last| self.definition.owns(wallet, last));
        let edges = self.definition.stakes_on(wallet).flat_map(|it| [it.from_block, end_of(it)]);
        let ends = [self.period.start, self.period.end].into_iter().filter(is_owned);
        ends.chain(edges.filter(|&edge| self.period.contains(edge)))
    }
}

impl Holdings {
    /// Those at the bound, or of the period from `from_block` through it. The figures of a lone wallet that neither joins nor
    /// leaves hide none.
    pub(crate) async fn overdrafts(
        &self,
        as_of: &AsOf,
        definition: &Arc<Definition>,
        from_block: Option<Height>,
    ) -> Result<Overdrafts, HoldingsError> {
        let end = as_of.block + 1;
        let period = Span::new(from_block.map_or(end, |first| first.min(end)), end);
        let with = |known| Overdrafts { definition: definition.clone(), period, known };
        let wallet = |stake: Option<&ledger::Ownership>| -> Option<Address> { stake.map(|it| it.wallet) };
        let is_lone = wallet(definition.stakes.first()) == wallet(definition.stakes.last());
        if is_lone && !definition.edges().any(|edge| period.contains(edge)) {
            return Ok(with(Known::default()));
        }
        let trace = Trace {
            accounts: self.gatherer.accounts.clone(),
            view: as_of.view.clone(),
            definition: definition.clone(),
            rules: Rules::new(&as_of.view, as_of.tokens, as_of.decoder)?,
        };
        let (certified, limits) = (as_of.view.log.watermark_end(), self.gatherer.limits);
        let not_ready = || HoldingsError::NotReady(definition.name.to_string());
        let known = self.traced.through(&trace, end.min(certified)).boxed();
        let known = match definition.stakes.len() >= limits.shared_stakes {
            true => tokio::time::timeout(limits.patience, known).await.map_err(|_| not_ready())?,
            false => known.await,
        };
        let known = known.map_err(|error| if let HoldingsError::NotReady(_) = error { not_ready() } else { error })?;
        if end <= certified {
            return Ok(with(known));
        }
        // A later question may have come further, on another branch than this view's.
        Ok(with(extended(known.below(certified), &trace, end).await?))
    }
}

impl Asked {
    pub async fn overdrafts(&self, from_block: Option<Height>) -> Result<Overdrafts, HoldingsError> {
        self.service.overdrafts(&self.as_of, &self.definition, from_block).boxed().await
    }
}
