//! Compares books with the chain.

use crate::keepers;
use crate::tokens::Tokens;
use crate::totals::Totals;
use crate::{Amount, AsOf, Break, BreakKind, Holdings, HoldingsError, Marks, Reconciliation, Subject, Warnings};
use corvid::Address;
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use holdings_index::definition::{Definition, Name};
use holdings_index::section::rank;
use holdings_index::shard::Shard;
use itertools::{EitherOrBoth, Itertools};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use store::blocking;

/// Funds whose pieces are read together. More would hold more in memory, and fewer would make more requests.
const FUNDS_PER_BATCH: usize = 24;

/// Batches under way at once: one for each keeper, within these limits on this node's memory.
const BATCHES_AT_ONCE: RangeInclusive<usize> = 8..=64;

/// Each break is held in memory, twice over by the time that it is sent.
const MAX_BREAKS: usize = 2_000_000;

/// A client's own record of what each fund holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Books {
    /// By fund. A fund's balances are in token order, and no token is there twice.
    pub funds: BTreeMap<String, Vec<(Address, Amount)>>,
}

/// A fund's name, and its balances in the books.
type Booked = Arc<(String, Vec<(Address, Amount)>)>;

/// Some small funds, or one shard of a large one.
type Batch = (Shard, Vec<(Arc<Definition>, Booked)>);

/// The comparison of one fund, or of a shard of it.
#[derive(Default)]
struct Compared {
    matched: u64,
    breaks: Vec<Break>,
    /// Of its wallets only, since funds share tokens.
    warnings: Warnings,
    marked: Vec<(Address, Marks)>,
}

impl Holdings {
    /// Compares every fund in the books with the chain.
    pub async fn reconcile(self: &Arc<Self>, as_of: &AsOf, books: Books) -> Result<Reconciliation, HoldingsError> {
        let registry = &as_of.view.funds;
        let unlisted = registry.iter(as_of.funds).filter(|(name, _)| !books.funds.contains_key(*name));
        let not_in_books = unlisted.map(|(name, _)| name.to_owned()).collect();
        let names = books.funds.keys().map(|name| Name::of(&Subject::Fund(name.clone()), registry, as_of.funds));
        let definitions = self.gatherer.define(&as_of.view, names.collect::<Result<_, _>>()?).await?;
        let tokens = self.tokens(as_of).await?;

        let funds = books.funds.len() as u64;
        let compare_batch = |(shard, batch): Batch| {
            let (block, tokens) = (as_of.block, tokens.clone());
            let (definitions, books): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            async move {
                let pieces = self.openings.pieces(as_of, &definitions, shard, block + 1).await?;
                let compare = move |(pieces, booked): (Vec<_>, Booked)| {
                    let (fund, books) = &*booked;
                    let books = &books[..books.partition_point(|it| !shard.is_below(&it.0))];
                    let books = &books[books.partition_point(|it| !shard.has(&it.0))..];
                    let compared = compare(&tokens, fund, books, Totals::at(&tokens, &pieces, block)?);
                    Ok::<_, HoldingsError>(((fund.clone(), shard), compared))
                };
                blocking(|| pieces.into_iter().zip(books).map(compare).collect::<Result<Vec<_>, _>>()).await
            }
            .boxed()
        };
        let batches: Vec<_> = self.batches(as_of, definitions, books).await?.into_iter().map(compare_batch).collect();
        let width = keepers::of_index(&as_of.view).len().clamp(*BATCHES_AT_ONCE.start(), *BATCHES_AT_ONCE.end());
        let (mut batches, mut compared, mut breaks) =
            (stream::iter(batches).buffer_unordered(width).boxed(), Vec::new(), 0);
        while let Some(batch) = batches.try_next().await? {
            breaks += batch.iter().map(|(_, part)| part.breaks.len()).sum::<usize>();
            if breaks > MAX_BREAKS {
                return Err(HoldingsError::Limit(format!(
                    "there are over {MAX_BREAKS} breaks: check that the books are of block {}, or compare fewer funds",
                    as_of.block
                )));
            }
            compared.extend(batch);
        }
        Ok(blocking(move || report(funds, compared, not_in_books)).await)
    }

    async fn batches(
        self: &Arc<Self>,
        as_of: &AsOf,
        definitions: Vec<Arc<Definition>>,
        books: Books,
    ) -> Result<Vec<Batch>, HoldingsError> {
        let asked =
            future::try_join_all(definitions.into_iter().map(|definition| self.asked_of(as_of, definition))).await?;
        let funds = asked.into_iter().zip(books.funds.into_iter().map(Arc::new));
        let (small, large): (Vec<_>, Vec<_>) = funds.partition(|(asked, _)| asked.shards.len() == 1);
        let shards = large.iter().flat_map(|(asked, booked)| {
            asked.shards.iter().map(|&shard| (shard, vec![(asked.definition.clone(), booked.clone())]))
        });
        // In the order of their keys, a batch's sections lie side by side in every file.
        let small = small.into_iter().map(|(asked, booked)| (asked.definition, booked));
        let small = small.sorted_unstable_by_key(|(definition, _)| definition.key).chunks(FUNDS_PER_BATCH);
        Ok(small.into_iter().map(|batch| (Shard::ALL, batch.collect())).chain(shards).collect())
    }
}

fn compare(tokens: &Tokens, fund: &str, books: &[(Address, Amount)], chain: Totals) -> Compared {
    let mut compared = Compared { warnings: chain.warnings, ..Compared::default() };
    for pair in books.iter().copied().merge_join_by(chain.balances, |books, chain| rank(&books.0).cmp(&rank(&chain.0)))
    {
        let (token, kind, books, chain) = match pair {
            EitherOrBoth::Both((token, books), (_, chain)) => (token, BreakKind::Differs, books, chain),
            EitherOrBoth::Left((token, books)) => (token, BreakKind::OnlyInBooks, books, Amount::ZERO),
            EitherOrBoth::Right((token, chain)) => (token, BreakKind::OnlyOnChain, Amount::ZERO, chain),
        };
        let marks = tokens.marks(&token);
        compared.marked.extend((marks != Marks::default()).then_some((token, marks)));
        if books == chain {
            compared.matched += 1;
        } else {
            let (fund, difference, label) = (fund.to_owned(), books - chain, tokens.label(&token));
            compared.breaks.push(Break { fund, token, kind, books, chain, difference, label });
        }
    }
    compared
}

fn report(funds: u64, mut parts: Vec<((String, Shard), Compared)>, not_in_books: Vec<String>) -> Reconciliation {
    parts.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    let all = || parts.iter().map(|(_, compared)| compared);
    let mut warnings = Warnings::default();
    let marked: foldhash::HashMap<Address, Marks> = all().flat_map(|fund| fund.marked.iter().copied()).collect();
    marked.into_values().for_each(|marks| warnings.count_token(marks));
    all().for_each(|part| warnings.add(&part.warnings));
    Reconciliation {
        funds,
        matched: all().map(|fund| fund.matched).sum(),
        warnings,
        breaks: parts.into_iter().flat_map(|(_, compared)| compared.breaks).collect(),
        not_in_books,
    }
}
