//! Runs work on the nodes that hold its files.

use crate::{Patience, Remote, RemoteError, holders};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture};
use itertools::Itertools;
use ledger::{File, State};

/// The most calls that one errand has under way. It bounds the replies that wait in memory.
const CALLS_AT_ONCE: usize = 256;

/// The most pages of events that one call reads: about 32 segments. It bounds a reply, and the work lost with a node.
const PAGES_PER_CALL: u64 = 4096;

type Results<E> = Result<Vec<<E as Errand>::Result>, <E as Errand>::Error>;

/// Work that comes in items, each best done on a node that has its file.
pub trait Errand: Sync {
    type Item: Clone + Send + Sync;
    type Result: Send;
    type Error: RemoteError + Send;
    type Call: net::Call<Reply = Results<Self>>;

    /// The item's file, and which of its holders is asked first: 0 for its writer. `None` if it is to be done here.
    fn file<'a>(&'a self, item: &'a Self::Item) -> Option<(&'a File, usize)>;
    /// About how many pages of events it reads.
    fn pages(&self, _: &Self::Item) -> u64 {
        0
    }
    fn patience(&self) -> Patience;
    fn call(&self, items: Vec<Self::Item>) -> Self::Call;
    /// Does on this node what the call does, from any copy.
    fn here(&self, items: Vec<Self::Item>) -> BoxFuture<'_, Results<Self>>;
}

/// The results, a call's worth at a time and in no order. Only the holders of the items' files are called.
pub fn on_holders<'a, E: Errand>(
    remote: &'a Remote,
    view: &'a State,
    errand: &'a E,
    items: Vec<E::Item>,
) -> BoxStream<'a, Results<E>> {
    by_rank(remote, view, errand, items, 0)
}

/// Asks each file's holder of this rank. What one fails to give is asked of the next, and at last done here.
fn by_rank<'a, E: Errand>(
    remote: &'a Remote,
    view: &'a State,
    errand: &'a E,
    items: Vec<E::Item>,
    rank: usize,
) -> BoxStream<'a, Results<E>> {
    let holder = |item: &E::Item| {
        let (file, first) = errand.file(item)?;
        let holders = holders(&view.nodes, file);
        let holder = (rank < holders.len()).then(|| &holders[(first + rank) % holders.len()].info.name);
        holder.filter(|&holder| holder != remote.here())
    };
    let shares = items.into_iter().into_group_map_by(holder);
    let (width, mut calls) = (shares.len().clamp(1, CALLS_AT_ONCE), Vec::new());
    for (holder, items) in shares {
        let mut pages = 0;
        let round_of = |item: &E::Item| {
            let round = pages / PAGES_PER_CALL;
            pages += errand.pages(item);
            round
        };
        calls.extend(items.into_iter().chunk_by(round_of).into_iter().map(|(at, it)| (at, holder, it.collect_vec())));
    }
    calls.sort_by_key(|&(round, ..)| round);
    let call = move |(_, holder, items): (u64, Option<&'a _>, Vec<E::Item>)| match holder {
        None => errand.here(items),
        Some(holder) => async move {
            let next = async { by_rank(remote, view, errand, items.clone(), rank + 1).try_concat().await };
            remote.call_or(view.nodes.get(holder), || errand.call(items.clone()), errand.patience(), next).await
        }
        .boxed(),
    };
    stream::iter(calls.into_iter().map(call).collect_vec()).buffer_unordered(width).boxed()
}
