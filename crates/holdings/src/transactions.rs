//! Compares booked transactions with the funds' movements. This gathers the chain's side, and `reconciliation` matches the two.

mod wallets;

pub use wallets::use_wallets;

use crate::parts::Asked;
use crate::reconcile::MAX_BREAKS;
use crate::tokens::Tokens;
use crate::{
    AsOf, Holdings, HoldingsError, Marks, Movement, MovementKind, Subject, Warnings, long_work, times, unbounded,
};
use admission::Account;
use corvid::{Address, Asset, B256, Height, Span};
use foldhash::{HashMap, HashSet};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use reconciliation::transactions::{
    Compared, Counts, Direction, Entry, Facts, Leg, Pairs, Reconciled, Sides, Terms, compare,
};
use reconciliation::{NamedWallets, Valuation};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use store::blocking;
use tokio::sync::Semaphore;
use wallets::{Closing, Moved};

/// What a row of the books takes, with its share of the matching.
pub const ENTRY_BYTES: usize = 320;

/// The same for a movement, as it is outlined, kept and matched.
const LEG_BYTES: usize = 448;

/// A break or a bridge, with its JSON.
const BREAK_BYTES: usize = 1536;

const FUNDS_AT_ONCE: usize = 16;

/// The most stretches of distant blocks in which one fund's hashes are looked for. More are joined.
const MOST_DISTANT_SPANS: usize = 8;

/// Each fund's rows, in the order of their [places](Entry::place).
pub type Entries = BTreeMap<String, Vec<Entry>>;

#[derive(Clone)]
pub struct TransactionsQuestion {
    pub entries: Entries,
    pub terms: Terms,
    pub valuation: Valuation,
    /// The last block in which a row's movement is looked for.
    pub horizon: Height,
    /// As [`use_wallets`] gives it.
    pub named_wallets: Option<NamedWallets>,
    /// Whether the answer is to have [`TransactionsAnswer::pairs`].
    pub seeks_pairs: bool,
}

impl TransactionsQuestion {
    fn is_by_wallet(&self, fund: &str) -> bool {
        self.named_wallets.as_ref().is_some_and(|it| it.is_by_wallet(fund))
    }

    /// Each fund's movements, as its rows are compared with them.
    fn legs(&self, moved: Vec<Vec<Moved>>) -> Vec<Vec<Leg>> {
        let of_fund = |(fund, moved): (&String, Vec<Moved>)| match self.is_by_wallet(fund) {
            true => wallets::split(moved),
            false => moved.into_iter().map(|it| it.0).collect(),
        };
        self.entries.keys().zip(moved).map(of_fund).collect()
    }
}

pub struct TransactionsAnswer {
    pub result: Reconciled,
    /// The last block that bears on the result. As the horizon, it gives the same one at any later time.
    pub until_block: Height,
    /// Those that either side has, in order.
    pub tokens: Vec<Address>,
    /// Those of them that the warnings count.
    pub marked: BTreeMap<Address, Marks>,
    pub warnings: Warnings,
    /// The same for each fund, and its part of the result's counts.
    pub warnings_by_fund: Vec<(String, Warnings)>,
    pub counts_by_fund: Vec<(String, Counts)>,
    /// By fund. They take less than the movements did.
    pub pairs: BTreeMap<String, Pairs>,
}

fn charge(memory: &Account, bytes: usize, what: &str) -> Result<(), HoldingsError> {
    match memory.used_by_request() + bytes > memory.limit() {
        true => Err(too_many(what)),
        false => memory.try_grow(bytes).map_err(|busy| HoldingsError::Busy(busy.to_string())),
    }
}

fn too_many(what: &str) -> HoldingsError {
    HoldingsError::Limit(format!("there are too many {what}: check the period, or compare fewer funds or fewer days"))
}

impl Holdings {
    /// All that it holds stays charged to `memory`, which must be a request's.
    pub async fn reconcile_transactions(
        self: &Arc<Self>,
        as_of: &AsOf,
        question: &Arc<TransactionsQuestion>,
        memory: &Account,
    ) -> Result<TransactionsAnswer, HoldingsError> {
        let TransactionsQuestion { entries, terms, .. } = &**question;
        charge(memory, entries.values().map(Vec::len).sum::<usize>() * ENTRY_BYTES, "rows")?;
        let subjects = entries.keys().cloned().map(Subject::Fund).collect_vec();
        let funds = stream::iter(subjects.iter().map(|fund| self.asked(as_of, fund).boxed()).collect_vec());
        let funds: Vec<Asked> = funds.buffered(FUNDS_AT_ONCE).try_collect().await?;
        let tokens = self.tokens(as_of).await?;
        let (mut legs, near, until_block) = self.legs((as_of, &tokens), &funds, question, memory).await?;
        let sheets = self.wallets_balances((as_of, &tokens), (&funds, question), (&mut legs, near), memory).await?;
        let holds = funds.iter().map(|fund| fund.definition.stakes.clone());
        let sides = itertools::izip!(entries.keys(), &subjects, legs, sheets, holds);

        let breaks = Arc::<AtomicUsize>::default();
        let cores = &Semaphore::new(runtime::cores());
        let of_fund = |(fund, subject, legs, sheets, holds): (&String, _, Vec<Leg>, Closing, Arc<[_]>)| {
            let (fund, question, tokens) = (fund.clone(), question.clone(), tokens.clone());
            let (memory, breaks) = (memory.clone(), breaks.clone());
            let make_room = move |more: usize| match breaks.fetch_add(more, Relaxed) + more > MAX_BREAKS {
                true => Err(too_many("breaks")),
                false => charge(&memory, more * BREAK_BYTES, "breaks"),
            };
            let compared = async move {
                let (held, definition) = (self.holdings(as_of, subject).await?, self.definition(as_of, subject).await?);
                let overdrafts = self.asked_of(as_of, definition).await?.overdrafts(Some(terms.from_block)).await?;
                let rows = legs.len() + question.entries[&fund].len();
                let work = move || {
                    let mut closing =
                        HashMap::from_iter(held.holdings.iter().map(|it| ((it.asset(), None), it.amount)));
                    for (wallet, sheet) in &sheets {
                        closing.extend(sheet.rows(&tokens).map(|it| ((it.asset(), Some(*wallet)), it.amount)));
                    }
                    let mut seen = Vec::new();
                    let facts = |asset: Asset, wallet: Option<Address>| {
                        seen.push(asset.token);
                        let (label, closing) =
                            (tokens.label(asset, Marks::default()), closing.get(&(asset, wallet)).copied());
                        Facts {
                            symbol: label.symbol,
                            decimals: label.decimals,
                            closing: unbounded(closing.unwrap_or_default()),
                            is_overdrawn: wallet.is_none() && overdrafts.contains(&asset),
                        }
                    };
                    let owns = &|wallet| wallets::owns(&holds, &question.terms, wallet);
                    let entries = &question.entries[&fund];
                    let pairs =
                        question.seeks_pairs.then(|| (fund.clone(), Pairs::of(&question.terms, entries, &legs)));
                    let sides = Sides { fund: &fund, owns, entries, legs };
                    Ok::<_, HoldingsError>((
                        compare(sides, (&question.terms, &question.valuation), facts, make_room)?,
                        seen,
                        held.warnings,
                        pairs,
                    ))
                };
                let _core = cores.acquire().await;
                long_work(rows, work).await
            };
            compared.boxed()
        };
        let mut each = stream::iter(sides.map(of_fund).collect_vec()).buffered(FUNDS_AT_ONCE);
        let (mut all, mut seen, mut warnings) =
            (Compared::default(), HashSet::<Address>::default(), Warnings::default());
        let (mut pairs, mut of_funds) = (BTreeMap::new(), Vec::new());
        while let Some((compared, own_tokens, own_warnings, own_pairs)) = each.try_next().await? {
            pairs.extend(own_pairs);
            seen.extend(&own_tokens);
            let mut own = Warnings { negative_balances: compared.negative_balances(), ..Warnings::default() };
            own.add_wallets(&own_warnings);
            warnings.add_wallets(&own);
            of_funds.push((own, own_tokens, compared.counts()));
            all.append(compared);
        }
        let seen = seen.into_iter().sorted_unstable().collect_vec();
        let (marks, tokens) = blocking(move || (tokens.marks(&seen), seen)).await;
        let marked = BTreeMap::from_iter(tokens.iter().copied().zip(marks).filter(|(_, marks)| marks.any()));
        marked.values().for_each(|&marks| warnings.count_token(marks));
        let by_fund = entries.keys().zip(of_funds).map(|(fund, (mut own, tokens, counts))| {
            tokens.iter().dedup().filter_map(|token| marked.get(token)).for_each(|&marks| own.count_token(marks));
            ((fund.clone(), own), (fund.clone(), counts))
        });
        let (warnings_by_fund, counts_by_fund) = by_fund.unzip();
        let period = Span::new(terms.from_block, terms.to_block + 1);
        let blocks = times::first_blocks(&*self.store, &as_of.view, period, all.dates().collect()).await?;
        let result = all.finish(terms, |date| blocks.get(&date).copied());
        warnings.negative_balances = result.negative_balances;
        Ok(TransactionsAnswer {
            result,
            until_block,
            tokens,
            marked,
            warnings,
            warnings_by_fund,
            counts_by_fund,
            pairs,
        })
    }

    /// Each fund's movements in and near the period, and those further off whose hashes its books have. Also the near blocks,
    /// and the last block of them all.
    async fn legs(
        &self,
        (as_of, tokens): (&AsOf, &Tokens),
        funds: &[Asked],
        question: &Arc<TransactionsQuestion>,
        memory: &Account,
    ) -> Result<(Vec<Vec<Leg>>, Span, Height), HoldingsError> {
        let (all, reach) = (Span::new(0, question.horizon + 1), question.terms.reach());
        let edges = [*reach.start(), reach.end() + 1];
        let blocks = times::first_blocks(&*self.store, &as_of.view, all, edges.into()).await?;
        let [start, end] = edges.map(|edge| blocks.get(&edge).copied().unwrap_or(all.end));
        let charge = |count: usize| charge(memory, count * LEG_BYTES, "movements");
        let near = funds.iter().map(|fund| (fund, vec![Span::new(start, end)])).collect();
        let moved = self.movements_of((as_of, tokens), near, &charge, leg).await?;

        let own = question.clone();
        let (unknown, mut legs) = blocking(move || {
            let legs = own.legs(moved);
            (unknown_hashes(&own, &legs), legs)
        })
        .await;
        let sides = [Span::new(0, start), Span::new(end, all.end)];
        let located = stream::iter(unknown.iter().map(|it| self.locate(as_of, it, sides).boxed()).collect_vec());
        let distant = funds.iter().zip(located.buffered(FUNDS_AT_ONCE).collect::<Vec<_>>().await).collect();
        let (distant, mut last) = (self.movements_of((as_of, tokens), distant, &charge, leg).await?, end - 1);
        for ((legs, mut more), unknown) in legs.iter_mut().zip(question.legs(distant)).zip(unknown) {
            more.retain(|leg| leg.tx_hash().is_some_and(|hash| unknown.contains(&hash)));
            last = more.iter().fold(last, |last, leg| last.max(leg.block));
            legs.append(&mut more);
        }
        Ok((legs, Span::new(start, end), last))
    }

    /// The blocks of `sides` that may have some transactions.
    async fn locate(&self, as_of: &AsOf, hashes: &HashSet<B256>, sides: [Span; 2]) -> Vec<Span> {
        let (keys, mut spans) = (hashes.iter().copied().map(segment::Key::Transaction).collect_vec(), Vec::new());
        for side in sides.into_iter().filter(|side| !side.is_empty()) {
            let found = self.locator.locate(&as_of.view, &keys, side).await.spans;
            let joined = found.chunks(found.len().div_ceil(MOST_DISTANT_SPANS).max(1));
            spans.extend(joined.map(|some| Span::new(some[0].start, some[some.len() - 1].end)));
        }
        spans
    }
}

/// For each fund, those that are sought and that none of its `legs` has.
fn unknown_hashes(question: &TransactionsQuestion, legs: &[Vec<Leg>]) -> Vec<HashSet<B256>> {
    let of_fund = |(entries, legs): (&Vec<Entry>, &Vec<Leg>)| {
        let mut unknown: HashSet<B256> = question.terms.sought(entries).collect();
        legs.iter().filter_map(Leg::tx_hash).for_each(|hash| _ = unknown.remove(&hash));
        unknown.shrink_to_fit();
        unknown
    };
    question.entries.values().zip(legs).map(of_fund).collect()
}

fn leg(movement: Movement) -> Moved {
    let (direction, amount) = match movement.kind {
        MovementKind::In => (Direction::In, movement.amount),
        MovementKind::Out => (Direction::Out, -movement.amount),
        MovementKind::Internal => (Direction::Internal, movement.amount),
        MovementKind::Joined => (Direction::Joined, movement.amount),
        MovementKind::Left => (Direction::Left, -movement.amount),
    };
    let event = || Some((movement.tx_index?, movement.tx_hash?, movement.event_index?));
    let (block, time) = (movement.block, movement.time.as_millisecond().unsigned_abs());
    let (asset, parties) = (movement.asset(), movement.sender.zip(movement.recipient).map(Into::into));
    (Leg { asset, wallet: None, block, time, event: event(), direction, amount: unbounded(amount) }, parties)
}
