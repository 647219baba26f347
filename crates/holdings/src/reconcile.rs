//! Compares books with the chain.

use crate::sheet::Sheet;
use crate::tokens::Tokens;
use crate::{
    Amount, AsOf, BookEntry, Books, Break, BreakKind, FundBooks, Holding, Holdings, HoldingsError, Label, Marks,
    Reconciliation, Subject, Warnings, long_work,
};
use accounts::token_range::TokenRange;
use admission::Account;
use corvid::{Address, Asset, Height};
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use holdings_index::cpu::compute;
use holdings_index::definition::{Definition, Name};
use holdings_index::order::Kinds;
use holdings_index::section::rank;
use itertools::{EitherOrBoth, Itertools};
use parking_lot::Mutex;
use std::sync::Arc;
use store::blocking;

/// Funds whose excerpts are read together. More would hold more in memory, and fewer would make more requests.
const FUNDS_PER_BATCH: usize = 24;

const BATCHES_AT_ONCE: usize = 16;

pub const MAX_BREAKS: usize = 2_000_000;

/// A fund's name, and its part of the books.
type Booked = (String, FundBooks);

/// Some small funds, or one shard of a large one.
type Batch = (TokenRange, Vec<(Arc<Definition>, Booked)>);

/// The comparison of one fund, of a shard of it, or of one of its wallets.
#[derive(Default)]
struct Compared {
    matched: u64,
    breaks: Vec<Break>,
    warnings: Warnings,
}

/// The marks of the tokens that were compared, each once though funds share them. It is cut by a token's first byte, so
/// that threads seldom meet, and each part fits the processor's cache.
struct Marked([Mutex<foldhash::HashMap<Address, Marks>>; 256]);

impl Marked {
    /// They should be in order.
    fn add(&self, tokens: &[(Address, Marks)]) {
        for close in tokens.chunk_by(|a, b| a.0[0] == b.0[0]) {
            self.0[usize::from(close[0].0[0])].lock().extend(close.iter().copied());
        }
    }
}

/// Charges for each break before it is kept.
struct BreakBudget {
    memory: Account,
    /// What the request is charged for its books.
    books_bytes: usize,
    /// The breaks and their bytes, or why there may be no more.
    kept: Mutex<Result<(usize, usize), HoldingsError>>,
    block: Height,
}

impl BreakBudget {
    fn new(memory: &Account, block: Height) -> Self {
        Self { memory: memory.clone(), books_bytes: memory.used_by_request(), kept: Mutex::new(Ok((0, 0))), block }
    }

    /// Their JSON is about as large as the breaks are, and takes the room of the books first.
    fn charge_for(&self, bytes: usize) -> usize {
        bytes + bytes.saturating_sub(self.books_bytes)
    }

    fn add(&self, fund: &str, label: &Label) -> Result<(), HoldingsError> {
        let size = size_of::<Break>() + fund.len() + label.symbol.as_ref().map_or(0, String::len);
        let mut kept = self.kept.lock();
        let (breaks, bytes) = kept.clone()?;
        let charged = self.charge_for(bytes);
        let more = self.charge_for(bytes + size) - charged;
        let too_many = |most| {
            let advice = format!("check that the books are of block {}, or compare fewer funds", self.block);
            HoldingsError::Limit(format!("there are over {most} breaks: {advice}"))
        };
        let taken = match breaks == MAX_BREAKS || self.memory.used_by_request() + more > self.memory.limit() {
            true => Err(too_many(breaks)),
            false => self.memory.try_grow(more).map_err(|busy| HoldingsError::Busy(busy.to_string())),
        };
        // At once, so that of several reconciliations that fill the memory together, the last is answered.
        *kept = taken.clone().inspect_err(|_| self.memory.give_back(charged)).map(|()| (breaks + 1, bytes + size));
        taken
    }
}

impl Holdings {
    /// Compares every fund in the books with the chain. The breaks stay charged to `memory`, which must be a request's.
    /// The books must be dropped before the breaks are written out.
    pub async fn reconcile(
        self: &Arc<Self>,
        as_of: &AsOf,
        books: Books,
        memory: &Account,
    ) -> Result<Reconciliation, HoldingsError> {
        let registry = &as_of.view.funds;
        let unlisted = registry.iter(as_of.funds).filter(|(name, _)| !books.funds.contains_key(*name));
        let not_in_books = unlisted.map(|(name, _)| name.to_owned()).collect();
        let names = books.funds.keys().map(|name| Name::of(&Subject::Fund(name.clone()), registry, as_of.funds));
        let definitions = self.gatherer.define(&as_of.view, names.collect::<Result<_, _>>()?).await?;
        let tokens = self.tokens(as_of).await?;

        let (funds, marked) = (books.funds.len() as u64, Arc::new(Marked(std::array::from_fn(|_| Mutex::default()))));
        let budget = Arc::new(BreakBudget::new(memory, as_of.block));
        let of_wallets = self.compare_wallets((as_of, &tokens), (&definitions, &books), &marked, &budget).await?;
        let compare_batch = |(shard, batch): Batch| {
            let (tokens, marked, budget) = (future::ok(tokens.clone()), marked.clone(), budget.clone());
            let (definitions, block) =
                (batch.iter().map(|(definition, _)| definition.clone()).collect_vec(), as_of.block);
            async move {
                let (sheets, tokens) = self.sheets(as_of, &definitions, (shard, Kinds::ALL), u64::MAX, tokens).await?;
                let compare = move |(sheet, (definition, (fund, books))): (Sheet, (Arc<Definition>, Booked))| {
                    let holds = &definition.stakes;
                    let sums = books.owned(shard, holds, block).filter(|it| it.wallet.is_none());
                    let booked = (sums.map(|it| (it.asset, it.amount)), books.not_owned(shard, holds, block));
                    let chain = sheet.rows(&tokens).filter(|row| books.is_summed(row.asset()));
                    let cancelled = sheet.cancelled.iter().filter(|&&asset| books.is_summed(asset));
                    let chain = (chain, &*Vec::from_iter(cancelled.copied()));
                    let mut compared = compare(&tokens, (&fund, None), booked, chain, &marked, &budget)?;
                    compared.warnings.add_wallets(&sheet.warnings);
                    Ok(((fund, shard), compared))
                };
                let bytes = sheets.iter().map(Sheet::bytes).sum();
                let all = || sheets.into_iter().zip(batch).map(compare).collect::<Result<Vec<_>, HoldingsError>>();
                compute(bytes, shard, all).await
            }
            .boxed()
        };
        let batches: Vec<_> = self.batches(as_of, definitions, books).await?.into_iter().map(compare_batch).collect();
        let mut compared = stream::iter(batches).buffer_unordered(BATCHES_AT_ONCE).boxed().try_concat().await?;
        compared.extend(of_wallets);
        Ok(blocking(move || report(funds, compared, &marked, not_in_books)).await)
    }

    /// Compares each wallet that a fund owns, if its books are by wallet, whether or not they name that one.
    async fn compare_wallets(
        &self,
        (as_of, tokens): (&AsOf, &Tokens),
        (definitions, books): (&[Arc<Definition>], &Books),
        marked: &Arc<Marked>,
        budget: &Arc<BreakBudget>,
    ) -> Result<Vec<((String, TokenRange), Compared)>, HoldingsError> {
        let (block, funds) = (as_of.block, definitions.iter().zip(&books.funds).filter(|it| it.1.1.is_by_wallet()));
        let owned = |it: &Definition| it.stakes.iter().filter(|it| it.covers(block)).map(|it| it.wallet).collect_vec();
        let funds = funds.map(|(it, (fund, books))| (fund.clone(), books.clone(), owned(it))).collect_vec();
        if funds.is_empty() {
            return Ok(Vec::new());
        }
        let wanted = funds.iter().flat_map(|it| &it.2).map(|&wallet| (block, wallet)).collect();
        let sheets = self.wallet_sheets((as_of, tokens), wanted, &budget.memory).await?;
        let (tokens, marked, budget) = (tokens.clone(), marked.clone(), budget.clone());
        let rows = sheets.values().map(|sheet| sheet.rows(&tokens).len()).sum();
        long_work(rows, move || {
            let of_wallet = |fund: &String, books: &FundBooks, wallet: Address| {
                reconciliation::stop::checkpoint();
                let chain = sheets[&(block, wallet)].rows(&tokens).filter(|row| !books.is_summed(row.asset()));
                let booked = (books.of_wallet(wallet), std::iter::empty());
                let compared = compare(&tokens, (fund, Some(wallet)), booked, (chain, &[]), &marked, &budget)?;
                Ok(((fund.clone(), TokenRange::ALL), compared))
            };
            let all = funds.iter().flat_map(|(fund, books, owned)| owned.iter().map(move |&it| (fund, books, it)));
            all.map(|(fund, books, wallet)| of_wallet(fund, books, wallet)).collect()
        })
        .await
    }

    async fn batches(
        self: &Arc<Self>,
        as_of: &AsOf,
        definitions: Vec<Arc<Definition>>,
        books: Books,
    ) -> Result<Vec<Batch>, HoldingsError> {
        let asked =
            future::try_join_all(definitions.into_iter().map(|definition| self.asked_of(as_of, definition))).await?;
        let funds = asked.into_iter().zip(books.funds);
        let (small, large): (Vec<_>, Vec<_>) = funds.partition(|(asked, _)| asked.shards.len() == 1);
        let shards = large.iter().flat_map(|(asked, booked)| {
            asked.shards.iter().map(|&shard| (shard, vec![(asked.definition.clone(), booked.clone())]))
        });
        // In the order of their keys, a batch's sections lie side by side in every file.
        let small = small.into_iter().map(|(asked, booked)| (asked.definition, booked));
        let small = small.sorted_unstable_by_key(|(definition, _)| definition.key).chunks(FUNDS_PER_BATCH);
        Ok(small.into_iter().map(|batch| (TokenRange::ALL, batch.collect())).chain(shards).collect())
    }
}

/// The books of a fund, or of one of its wallets, against its balances and those that are [cancelled](Sheet::cancelled).
fn compare<'a>(
    tokens: &Tokens,
    (fund, wallet): (&str, Option<Address>),
    (owned, not_owned): (impl Iterator<Item = (Asset, Amount)>, impl Iterator<Item = (Address, &'a BookEntry)>),
    (chain, cancelled): (impl Iterator<Item = Holding>, &[Asset]),
    all_marked: &Marked,
    budget: &BreakBudget,
) -> Result<Compared, HoldingsError> {
    let (mut compared, mut marked, mut unheld) = (Compared::default(), Vec::new(), Vec::new());
    compared.warnings.negative_balances = cancelled.len() as u64;
    let mut note = |kind, wallet: Option<Address>, books: Amount, held: Holding| {
        marked.extend((held.label.marks != Marks::default()).then_some((held.token, held.label.marks)));
        compared.warnings.negative_balances += u64::from(held.label.negative && !held.amount.is_zero());
        if books == held.amount && kind != BreakKind::WalletNotOwned {
            compared.matched += 1;
        } else {
            budget.add(fund, &held.label)?;
            compared.breaks.push(Break::new(fund.to_owned(), kind, wallet, books, held));
        }
        Ok::<_, HoldingsError>(())
    };
    for pair in owned.merge_join_by(chain, |books, chain| place(books.0).cmp(&place(chain.asset()))) {
        match pair {
            EitherOrBoth::Both((_, books), chain) => note(BreakKind::Differs, wallet, books, chain)?,
            EitherOrBoth::Left((asset, books)) => unheld.push((asset, books, None)),
            EitherOrBoth::Right(chain) => note(BreakKind::OnlyOnChain, wallet, Amount::ZERO, chain)?,
        }
    }
    unheld.extend(not_owned.map(|(wallet, entry)| (entry.asset(), entry.amount, Some(wallet))));
    let labels = tokens.labels(unheld.iter().map(|it| it.0));
    for ((asset @ Asset { token, token_id }, books, foreign), mut label) in unheld.into_iter().zip(labels) {
        label.negative = foreign.is_none() && cancelled.binary_search(&asset).is_ok();
        let kind = if foreign.is_some() { BreakKind::WalletNotOwned } else { BreakKind::OnlyInBooks };
        note(kind, foreign.or(wallet), books, Holding { token, token_id, amount: Amount::ZERO, label })?;
    }
    compared.breaks.shrink_to_fit();
    // The parts are sorted side by side, so that only a fund with wallets is still out of order in the report.
    compared.breaks.sort_by_key(|it| (place(it.asset()), it.wallet.as_deref().copied()));
    marked.iter().for_each(|&(_, marks)| compared.warnings.count_token(marks));
    all_marked.add(&marked);
    Ok(compared)
}

fn place(asset: Asset) -> impl Ord {
    (rank(&asset.token), asset.token_id)
}

fn report(
    funds: u64,
    mut parts: Vec<((String, TokenRange), Compared)>,
    marked: &Marked,
    not_in_books: Vec<String>,
) -> Reconciliation {
    parts.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    let all = || parts.iter().map(|(_, compared)| compared);
    let mut warnings = Warnings::default();
    marked.0.iter().for_each(|part| part.lock().values().for_each(|&marks| warnings.count_token(marks)));
    all().for_each(|part| warnings.add_wallets(&part.warnings));
    warnings.negative_balances = all().map(|part| part.warnings.negative_balances).sum();
    let warned = parts.iter().filter(|(_, part)| part.warnings != Warnings::default());
    let warnings_by_fund = warned.map(|((fund, _), part)| (fund.clone(), part.warnings.clone())).collect();
    let matched = all().map(|part| part.matched).sum();
    let mut breaks = Vec::with_capacity(all().map(|part| part.breaks.len()).sum());
    parts.into_iter().for_each(|(_, compared)| breaks.extend(compared.breaks));
    for of_fund in breaks.chunk_by_mut(|a: &Break, b| a.fund == b.fund) {
        of_fund.sort_unstable_by_key(|it| (place(it.asset()), it.wallet.as_deref().copied()));
    }
    Reconciliation { funds, matched, warnings, warnings_by_fund, breaks, materiality: None, not_in_books }
}
