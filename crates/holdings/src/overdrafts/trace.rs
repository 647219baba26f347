//! Follows each balance of a fund's wallets through their legs.

use crate::{Amount, HoldingsError, Rules};
use accounts::format::{Slice, shard_of};
use accounts::{Detail, Family, Found, Leg, ReadError, Role, TokenRange, Total, Visitor, Want, quota};
use corvid::{Address, Asset, Height, Span, TokenId};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use holdings_index::cpu::compute;
use holdings_index::definition::{Definition, end_of};
use holdings_index::posting::{Kind, Posting};
use holdings_index::section::rank;
use itertools::Itertools;
use ledger::View;
use std::collections::BTreeSet;
use std::sync::Arc;

const WALLETS_PER_READ: usize = 256;
const MOST_READS_AT_ONCE: usize = 4;

/// Wallets are read in the order of so many bits of their shards, so that no shard is gone through for many reads.
const SHARD_BITS: u8 = 16;

/// A window of blocks ends once one wallet has so many legs in it, or before all have so many bytes.
const WALLET_LEGS: u64 = 1 << 18;
const WINDOW_BYTES: u64 = 32 << 20;

/// With more tokens in a window, all the opening balances are read.
const MOST_NAMED_TOKENS: usize = 1024;

/// A byte of stored legs is about as much work as so many of a section.
const GROWTH: usize = 4;

/// A block at whose end a balance is below zero and was not before, or the other way round.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Crossing {
    pub asset: Asset,
    pub wallet: Address,
    pub block: Height,
}

#[derive(Clone)]
pub struct Trace {
    pub accounts: Arc<accounts::Reader>,
    pub view: View,
    pub definition: Arc<Definition>,
    pub rules: Rules,
}

impl Trace {
    /// Those in `span`, in order, of the wallets that are owned in it or later. The zero address is rightly below zero.
    pub async fn crossings(&self, span: Span) -> Result<Vec<Crossing>, HoldingsError> {
        let definition = self.definition.clone();
        let list = move || {
            let stakes = definition.stakes.iter().filter(|it| span.start < end_of(it) && it.wallet != Address::ZERO);
            stakes.map(|it| it.wallet).dedup().sorted_by_cached_key(|it| shard_of(it, SHARD_BITS)).collect_vec()
        };
        let wallets = compute(size_of_val(&*self.definition.stakes), TokenRange::ALL, list).await;
        let reads = wallets.chunks(WALLETS_PER_READ).map(|some| self.of_wallets(some, span).boxed()).collect_vec();
        let reads = stream::iter(reads).buffer_unordered(runtime::cores().min(MOST_READS_AT_ONCE));
        let mut all = reads.try_concat().await?;
        Ok(compute(size_of_val(&*all), TokenRange::ALL, move || (all.sort_unstable(), all).1).await)
    }

    async fn of_wallets(&self, wallets: &[Address], mut rest: Span) -> Result<Vec<Crossing>, HoldingsError> {
        let (mut all, mut width) = (Vec::new(), rest.len());
        while !rest.is_empty() {
            let span = Span::new(rest.start, rest.start + width.min(rest.len()));
            let quota = quota::up_to(if span.len() > 1 { WINDOW_BYTES } else { u64::MAX });
            let want = want(span, Detail::Legs { at_least: WALLET_LEGS }, None);
            match self.accounts.read_within(&self.view, Family::Balances, wallets, want, &quota).await {
                Err(ReadError::TooLarge(bytes)) => width = (span.len() / (bytes / WINDOW_BYTES + 1).max(2)).max(1),
                found => {
                    let legs = Read::new(wallets.into(), found?);
                    (rest.start, width) = (legs.found.want.span.end, 2 * legs.found.want.span.len());
                    all.extend(self.in_window(legs).await?);
                }
            }
        }
        Ok(all)
    }

    async fn in_window(&self, legs: Read) -> Result<Vec<Crossing>, HoldingsError> {
        let (legs, rules) = (Arc::new(legs), self.rules.clone());
        let opening = self.opening_balances(legs.clone()).await?;
        let bytes = legs.bytes() + opening.as_ref().map_or(0, Read::bytes);
        let follow = move || {
            let (mut changes, mut found) = (Changes { rules: &rules, all: Vec::new() }, Vec::new());
            let start = legs.found.want.span.start;
            for wallet in legs.wallets_with_slices() {
                changes.all.clear();
                legs.visit(wallet, &mut changes)?;
                opening.as_ref().map(|it| it.visit(wallet, &mut changes)).transpose()?;
                changes.each_crossing(|asset, block| {
                    found.extend((block >= start).then_some(Crossing { asset, wallet, block }))
                });
            }
            Ok(found)
        };
        compute(bytes * GROWTH, TokenRange::ALL, follow).await
    }

    /// At least those that the `legs` change.
    async fn opening_balances(&self, legs: Arc<Read>) -> Result<Option<Read>, HoldingsError> {
        let (start, bytes, rules) = (legs.found.want.span.start, legs.bytes(), self.rules.clone());
        if start == 0 {
            return Ok(None);
        }
        let survey = move || {
            let (mut changes, mut wallets, mut tokens) =
                (Changes { rules: &rules, all: Vec::new() }, Vec::new(), BTreeSet::new());
            for wallet in legs.wallets_with_slices() {
                legs.visit(wallet, &mut changes)?;
                wallets.extend((!changes.all.is_empty()).then_some(wallet));
                for change in changes.all.drain(..) {
                    tokens.extend((tokens.len() <= MOST_NAMED_TOKENS).then_some(change.asset.token));
                }
            }
            Ok::<_, HoldingsError>((wallets, (tokens.len() <= MOST_NAMED_TOKENS).then(|| Vec::from_iter(tokens))))
        };
        let (wallets, only) = compute(bytes * GROWTH, TokenRange::ALL, survey).await?;
        if wallets.is_empty() {
            return Ok(None);
        }
        let want = want(Span::new(0, start), Detail::Net, only);
        let found = self.accounts.read(&self.view, Family::Balances, &wallets, want).await?;
        Ok(Some(Read::new(wallets, found)))
    }
}

fn want(span: Span, detail: Detail, only: Option<Vec<Address>>) -> Want {
    Want { span, detail, tokens: TokenRange::ALL, only, only_names: false }
}

/// What the index gave of some wallets. Its slices are in the order of their addresses.
struct Read {
    wallets: Vec<Address>,
    found: Found,
}

impl Read {
    fn new(wallets: Vec<Address>, mut found: Found) -> Self {
        found.slices.sort_by_key(|it| wallets[it.0 as usize]);
        Self { wallets, found }
    }

    fn bytes(&self) -> usize {
        self.found.slices.iter().map(|it| it.1.bytes()).sum()
    }

    fn wallet_of(&self, &(place, _): &(u32, Slice)) -> Address {
        self.wallets[place as usize]
    }

    fn wallets_with_slices(&self) -> impl Iterator<Item = Address> {
        self.found.slices.iter().map(|it| self.wallet_of(it)).dedup()
    }

    fn visit(&self, wallet: Address, changes: &mut Changes) -> Result<(), ReadError> {
        let Found { slices, want, contracts } = &self.found;
        let rest = slices[slices.partition_point(|it| self.wallet_of(it) < wallet)..].iter();
        Ok(rest
            .take_while(|it| self.wallet_of(it) == wallet)
            .try_for_each(|it| it.1.visit(want, contracts, changes))?)
    }
}

struct Change {
    asset: Asset,
    /// A total stands at block 0.
    block: Height,
    amount: Amount,
}

/// What one wallet's legs add to its balances.
struct Changes<'a> {
    rules: &'a Rules,
    all: Vec<Change>,
}

impl Changes<'_> {
    #[inline]
    fn add(&mut self, &Total { token, item, form, role, amount, count }: &Total, block: Height) {
        let kind = match role {
            Role::Received => Kind::In,
            Role::Sent => Kind::Out,
            Role::ToSelf | Role::Named => return,
        };
        let (rule, posting) =
            (self.rules.of(&token), Posting { kind, form, source: block, effective: block, amount, count });
        let amount = match item {
            Some(_) if rule.counts_items(form) => posting.of_item().change().0,
            None if rule.counts(form) => posting.change_under(rule.listed),
            _ => return,
        };
        self.all.push(Change { asset: Asset { token, token_id: item.map(TokenId) }, block, amount });
    }

    /// Only a block's end counts, since contracts may emit a transaction's events in any order.
    fn each_crossing(&self, mut each: impl FnMut(Asset, Height)) {
        let mut sorted = Vec::from_iter(self.all.iter().map(|it| (rank(&it.asset.token).0, it)));
        sorted.sort_unstable_by(|(first, a), (second, b)| {
            first.cmp(second).then_with(|| (&a.asset, a.block).cmp(&(&b.asset, b.block)))
        });
        for of_asset in sorted.chunk_by(|a, b| a.1.asset == b.1.asset) {
            let mut balance = Amount::ZERO;
            for of_block in of_asset.chunk_by(|a, b| a.1.block == b.1.block) {
                let was_negative = balance.is_negative();
                of_block.iter().for_each(|it| balance += it.1.amount);
                if balance.is_negative() != was_negative {
                    each(of_block[0].1.asset, of_block[0].1.block);
                }
            }
        }
    }
}

impl Visitor for Changes<'_> {
    #[inline]
    fn leg(&mut self, &Leg { position, token, item, form, role, amount }: &Leg) {
        self.add(&Total { token, item, form, role, amount: amount.into(), count: 1 }, position.block);
    }

    #[inline]
    fn total(&mut self, total: &Total) {
        self.add(total, 0);
    }
}
