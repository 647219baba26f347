//! The balances that a list of movements has come to. A node keeps them for the list's next page, which may never come.

use super::direct;
use crate::legs::merging;
use crate::parts::Asked;
use crate::tokens::Tokens;
use crate::{Amount, HoldingsError, Movement};
use accounts::TokenRange;
use corvid::{Address, Asset, Height};
use foldhash::{HashMap, HashSet};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use holdings_index::order::Kinds;
use holdings_index::section::Excerpt;
use itertools::Itertools;
use ledger::IndexGeneration;
use std::sync::Arc;

/// The shards whose opening balances are read at once.
const OPENINGS_AT_ONCE: usize = 8;

/// By the next page's cursor, which names all that the rows depend on.
pub struct Kept(store::Cache<(String, IndexGeneration), Arc<Running>>);

impl Kept {
    pub fn new(bytes: u64) -> Self {
        Self(store::cache(bytes, |(cursor, _), running| cursor.len() + running.bytes()))
    }

    pub(super) fn take(&self, cursor: String, asked: &Asked) -> Option<Running> {
        self.0.remove(&(cursor, asked.as_of.view.index_generation)).map(|(_, it)| Arc::unwrap_or_clone(it))
    }

    pub(super) fn put(&self, cursor: String, asked: &Asked, running: Running) {
        self.0.insert((cursor, asked.as_of.view.index_generation), running.into());
    }
}

/// What the rows have shown from block `since` up to the block that a page starts in.
#[derive(Clone)]
pub(super) struct Running {
    since: Height,
    /// Any other asset has the balance that it had before `since`.
    balances: HashMap<Asset, Amount>,
    /// The marked tokens that have had a row.
    marked: HashSet<Address>,
}

impl Running {
    pub fn new(since: Height) -> Self {
        Self { since, balances: HashMap::default(), marked: HashSet::default() }
    }

    fn bytes(&self) -> usize {
        self.balances.capacity() * size_of::<(Asset, Amount)>() + self.marked.capacity() * size_of::<Address>()
    }

    /// The marked tokens that have had a row from `start` on, if it goes back so far.
    pub fn marked_since(&self, start: Height) -> Option<&HashSet<Address>> {
        (self.since == start).then_some(&self.marked)
    }

    /// Goes on to the end of `rows`, which are all those of the next blocks.
    pub fn pass(&mut self, rows: &[Movement]) {
        for row in rows {
            match self.since == 0 && row.balance.is_zero() {
                true => self.balances.remove(&row.asset()),
                false => self.balances.insert(row.asset(), row.balance),
            };
            self.marked.extend(row.label.marks.any().then_some(row.token));
        }
    }

    /// The balances of some assets at the start of the page.
    pub async fn opening(
        &self,
        (asked, tokens): (&Asked, &Tokens),
        assets: HashSet<Asset>,
    ) -> Result<HashMap<Asset, Amount>, HoldingsError> {
        let (mut opening, mut unknown) = (HashMap::default(), Vec::new());
        opening.reserve(assets.len());
        for asset in assets {
            match self.balances.get(&asset) {
                Some(&balance) => _ = opening.insert(asset, balance),
                None if self.since > 0 => unknown.push(asset),
                None => {}
            }
        }
        if !unknown.is_empty() {
            opening.extend(match direct::suits(&asked.definition) {
                true => direct::balances((asked, tokens), unknown, self.since).boxed().await?,
                false => from_postings((asked, tokens), unknown, self.since).boxed().await?,
            });
        }
        Ok(opening)
    }
}

/// The balances of `assets` before block `end`, which is above 0.
async fn from_postings(
    (asked, tokens): (&Asked, &Tokens),
    assets: Vec<Asset>,
    end: Height,
) -> Result<Vec<(Asset, Amount)>, HoldingsError> {
    let (before, moved) = (asked.at(end - 1), assets.iter().map(|it| it.token).sorted_unstable().dedup().collect_vec());
    let with_items = HashSet::from_iter(assets.iter().filter(|it| it.token_id.is_some()).map(|it| it.token));
    let assets = Arc::new(HashSet::from_iter(assets));
    let of_shard = |(shard, some): (TokenRange, Vec<Address>)| {
        let shard = TokenRange { has_items: some.iter().any(|token| with_items.contains(token)), ..shard };
        let mut order = before.below(shard, end).narrowed_to(Some(some));
        order.focus.kinds = Kinds::TRANSFERS;
        let (tokens, assets, excerpts) = (tokens.clone(), assets.clone(), before.gather(order));
        let add_up = move |excerpts: &[Excerpt]| {
            let mut balances = Vec::new();
            tokens.merge(excerpts, |asset, rule, postings| {
                let changes = postings.iter().filter(|it| it.effective < end).map(|it| it.change_under(rule));
                balances.extend(assets.contains(&asset).then(|| (asset, changes.fold(Amount::ZERO, |a, b| a + b))));
            })?;
            Ok::<_, HoldingsError>(balances)
        };
        async move { merging(excerpts.await?, add_up).await }.boxed()
    };
    let reads = before.shards_of(&moved).into_iter().map(of_shard).collect_vec();
    stream::iter(reads).buffer_unordered(OPENINGS_AT_ONCE).try_concat().await
}
