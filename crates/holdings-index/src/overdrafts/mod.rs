//! Finds the assets in which one of a fund's wallets is below zero, which the fund's sum may hide.
//!
//! Whoever goes through a fund's legs notes the `dips`: where a wallet gives more than it has got in those blocks. A look back
//! covers nearly all of them, and the rest are `suspects`, which jobs store beside the sums. A question takes those of its own
//! tokens, and has them `judge`d by their wallets' balances. So no part of the work depends on another's outcome.

mod changes;
mod dips;
mod judge;
mod reads;
pub(crate) mod suspects;

pub(crate) use changes::{Changes, Tally};
pub(crate) use dips::{DIPS_PER_READ, Dip, find, uncovered};
pub(crate) use reads::{Index, Kept};

use crate::definition::{Definition, Key};
use crate::section::Excerpt;
use crate::{HoldingsError, cpu};
use accounts::token_range::finest_of;
use accounts::{Detail, TokenRange, Want};
use corvid::{Address, Asset, Height, Span};
use foldhash::HashMap;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use judge::{Judge, judged_before};
use ledger::{TokenRule, View};
use parking_lot::Mutex;
use reads::want_of;
use std::collections::BTreeSet;
use std::sync::Arc;

const WALLETS_PER_READ: usize = 256;
const READS_AT_ONCE: usize = 4;

/// One wallet below zero settles an asset. So one suspect of each is judged first, and then so many times more in each round.
const ROUND_GROWTH: usize = 8;

/// The tokens' rules, other than the standard one.
pub type Listed = Arc<HashMap<Address, TokenRule>>;

pub(crate) fn rule_of(listed: &Listed, token: &Address) -> TokenRule {
    listed.get(token).copied().unwrap_or_default()
}

/// What a direct sum has seen in one window of blocks.
pub(crate) struct Seen {
    pub span: Span,
    /// In order.
    pub dips: Vec<Dip>,
    /// The wallets that came with totals, so that only their balances at its end were seen.
    pub summed: Vec<Address>,
    /// Those that have too many dips to list.
    pub crowded: Vec<Address>,
    /// Unless they are many.
    pub kept: Option<Kept>,
}

impl Seen {
    pub fn bytes(&self) -> usize {
        let slices = self.kept.iter().flat_map(|it| &it.slices);
        size_of_val(&*self.dips) + slices.map(|it| size_of_val(it) + it.1.bytes()).sum::<usize>()
    }
}

#[derive(Default)]
pub(crate) struct Notes {
    pub seen: Vec<Arc<Seen>>,
    suspects: Vec<Excerpt>,
    /// The end of the last blocks that came from stored sums.
    stored_end: Height,
}

/// It goes with a question's orders in their [`Focus`](crate::order::Focus), and collects what they show of some definitions' wallets.
pub struct Watch {
    pub(crate) listed: Listed,
    notes: Mutex<HashMap<Key, Notes>>,
}

/// The assets that an answer, or a part of one, is about.
#[derive(Clone, Copy)]
pub struct Scope {
    pub tokens: TokenRange,
    pub first: Asset,
    /// The first that is left out.
    pub end: Option<Asset>,
    /// One token with all its items, or one item.
    pub only: Option<Asset>,
}

impl Scope {
    pub fn of(tokens: TokenRange, only: Option<Asset>) -> Self {
        Self { tokens, first: Asset::default(), end: None, only }
    }

    fn has(&self, asset: &Asset) -> bool {
        self.tokens.has(&asset.token)
            && (self.tokens.has_items || asset.token_id.is_none())
            && self.first <= *asset
            && self.end.is_none_or(|end| *asset < end)
            && self.only.is_none_or(|only| only.includes(asset))
    }

    fn want(&self) -> Want {
        let (first, last) = (finest_of(&self.first.token), self.end.map_or(u8::MAX, |it| finest_of(&it.token)));
        let tokens =
            TokenRange { first: first.max(self.tokens.first), last: last.min(self.tokens.last), ..self.tokens };
        let only = self.only.map(|it| vec![it.token]);
        Want { span: Span::new(0, 0), detail: Detail::Net, tokens, only, only_names: false }
    }
}

/// What is to be done about a definition's notes.
#[derive(Default)]
struct Leads {
    overdrawn: BTreeSet<Asset>,
    suspects: Vec<(Asset, Address)>,
    /// To be looked back for, each with the span in which they were found.
    dips: Vec<(Span, Vec<Dip>)>,
    /// Any of these wallets' balances may be below zero. Their dips are not listed, or stored sums follow blocks that came as totals.
    unseen: Vec<Address>,
}

impl Watch {
    pub fn new(listed: Listed, definitions: impl IntoIterator<Item = Key>) -> Arc<Self> {
        Arc::new(Self { listed, notes: Mutex::new(definitions.into_iter().map(|it| (it, Notes::default())).collect()) })
    }

    pub(crate) fn has(&self, definition: &Definition) -> bool {
        self.notes.lock().contains_key(&definition.key)
    }

    /// The tokens whose balance is a number of transfers, in no order.
    pub(crate) fn counted(&self) -> impl Iterator<Item = Address> {
        self.listed.iter().filter(|it| *it.1 == TokenRule::NonFungible).map(|it| *it.0)
    }

    /// Whether a watch under other rules notes all that this one needs.
    pub(crate) fn is_served_by(&self, other: &Listed) -> bool {
        Arc::ptr_eq(&self.listed, other) || self.counted().all(|it| rule_of(other, &it) == TokenRule::NonFungible)
    }

    fn note(&self, definition: &Definition, change: impl FnOnce(&mut Notes)) {
        self.notes.lock().get_mut(&definition.key).map(change);
    }

    pub(crate) fn note_seen(&self, definition: &Definition, seen: &[Arc<Seen>]) {
        self.note(definition, |notes| notes.seen.extend_from_slice(seen));
    }

    pub(crate) fn note_stored(&self, definition: &Definition, suspects: Vec<Excerpt>, end: Height) {
        self.note(definition, |notes| {
            notes.suspects.extend(suspects);
            notes.stored_end = notes.stored_end.max(end);
        });
    }

    pub(crate) fn take(&self, definition: &Definition) -> Option<Notes> {
        self.notes.lock().remove(&definition.key)
    }

    /// In order, the assets in which a wallet opens or closes the period below zero, or joins or leaves in it so. The period is empty
    /// for the balances before one block. The watched orders must have had the scope's tokens before the period, and within it.
    ///
    /// The wallets are those of the watched `definition`, as far as `judged` has them, and by its stakes.
    pub async fn overdrawn(
        &self,
        (accounts, view): (&accounts::Reader, &View),
        [definition, judged]: [&Arc<Definition>; 2],
        (period, scope): (Span, Scope),
    ) -> Result<BTreeSet<Asset>, HoldingsError> {
        let Some(notes) = self.take(definition) else { return Ok(BTreeSet::new()) };
        let index = Index { accounts, view, is_for_job: false, seen: &notes.seen.clone() };
        let judge = Judge { index, definition: judged, listed: &self.listed, period, scope };
        let bytes = notes.seen.iter().map(|it| size_of_val(&*it.dips)).sum::<usize>()
            + notes.suspects.iter().map(|it| it.section.len()).sum::<usize>();
        let (own, listed) = ([definition.clone(), judged.clone()], self.listed.clone());
        let leads = cpu::compute(bytes, scope.tokens, move || notes.leads(&own, &listed, (period, scope))).await?;
        let Leads { mut overdrawn, mut suspects, dips, unseen } = leads;

        let some = dips.iter().flat_map(|(span, all)| all.chunks(DIPS_PER_READ).map(|some| (*span, some)));
        let looks = some.map(|(span, some)| uncovered(index, some.to_vec(), (0, span)).boxed()).collect_vec();
        let left = stream::iter(looks).buffer_unordered(READS_AT_ONCE).try_concat().boxed().await?;
        suspects.extend(left.into_iter().map(|it| (it.asset, it.wallet)));
        for wallet in unseen {
            overdrawn.extend(judge.overdrawn(vec![wallet], scope.want()).boxed().await?);
        }
        suspects.sort_unstable();
        suspects.dedup();
        let mut count = 1;
        while (suspects.retain(|it| !overdrawn.contains(&it.0)), !suspects.is_empty()).1 {
            let same = suspects.chunk_by(|a, b| a.0 == b.0).map(|same| same.split_at(count.min(same.len())));
            let (now, later): (Vec<_>, Vec<_>) = same.unzip();
            let by_wallet = now.concat().into_iter().map(|(asset, wallet)| (wallet, asset)).into_group_map();
            let by_wallet = by_wallet.into_iter().collect_vec();
            let read = |some: &[(Address, Vec<Asset>)]| {
                let want = want_of(some.iter().flat_map(|it| &it.1).copied(), period, Detail::Net);
                judge.overdrawn(some.iter().map(|it| it.0).collect(), want).boxed()
            };
            let reads = by_wallet.chunks(WALLETS_PER_READ).map(read).collect_vec();
            overdrawn.extend(stream::iter(reads).buffer_unordered(READS_AT_ONCE).try_concat().boxed().await?);
            (suspects, count) = (later.concat(), count * ROUND_GROWTH);
        }
        Ok(overdrawn)
    }
}

impl Notes {
    /// Pure CPU.
    fn leads(
        self,
        [definition, judged]: &[Arc<Definition>; 2],
        listed: &Listed,
        (period, scope): (Span, Scope),
    ) -> Result<Leads, HoldingsError> {
        let mut leads = Leads::default();
        let is_judged = |wallet| judged_before(judged, period, wallet).next().is_some();
        let tallies = |asset: &Asset| Tally::under(rule_of(listed, &asset.token), asset);
        let matters =
            |asset: &Asset, wallet, tally| scope.has(asset) && tallies(asset).contains(&tally) && is_judged(wallet);
        suspects::each(definition, &self.suspects, |asset, wallet, tally| {
            leads.suspects.extend(matters(&asset, wallet, tally).then_some((asset, wallet)));
        })?;
        let summed = |end| self.seen.iter().filter(move |it| it.span.start < end).flat_map(|it| &it.summed).copied();
        let unseen = summed(self.stored_end).chain(self.seen.iter().flat_map(|it| &it.crowded).copied());
        leads.unseen = unseen.filter(|&it| it != Address::ZERO && is_judged(it)).unique().collect();
        // Their balances are read in any case.
        let suspected = BTreeSet::from_iter(leads.suspects.iter().map(|it| it.1).dedup());
        let is_kept = self.stored_end == 0 && self.seen.iter().all(|it| it.kept.is_some());
        for Seen { span, dips, .. } in self.seen.iter().map(Arc::as_ref) {
            let is_all = period.is_empty() && *span == Span::new(0, period.end);
            let (summed, mut to_cover) = (BTreeSet::from_iter(summed(span.start)), Vec::new());
            for dip in dips.iter().filter(|it| matters(&it.asset, it.wallet, it.tally) && (it.lasts || !is_all)) {
                if is_all && tallies(&dip.asset).len() == 1 {
                    leads.overdrawn.insert(dip.asset);
                } else if !is_kept && !summed.contains(&dip.wallet) && !suspected.contains(&dip.wallet) {
                    to_cover.push(*dip);
                } else {
                    leads.suspects.push((dip.asset, dip.wallet));
                }
            }
            leads.dips.push((*span, to_cover));
        }
        Ok(leads)
    }
}
