//! Runs work on the nodes that hold its files.

use crate::remote::Attempts;
use crate::{Patience, Remote, RemoteError, holders};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture};
use itertools::Itertools;
use ledger::{File, FileId, Node, NodeName, State};
use std::cmp::Reverse;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The most calls that one task has under way. It bounds the replies that wait in memory.
const CALLS_AT_ONCE: usize = 256;

/// The most pages of events that one call reads: about 32 segments. It bounds a reply, and the work lost with a node.
pub const PAGES_PER_CALL: u64 = 4096;

/// Work that is done away from its files fetches them from the same holders, which costs those far more than the work. So it
/// begins only once each has failed or is gone, or has been silent for so long that the view may name the wrong ones.
const LAST_RESORT_SILENCE: Duration = Duration::from_secs(5);

type Results<T> = Result<Vec<<T as RemoteTask>::Result>, <T as RemoteTask>::Error>;

/// Work that comes in items, each best done on a node that has its file.
pub trait RemoteTask: Sync {
    type Item: Clone + Send + Sync;
    type Result: Send;
    type Error: RemoteError + Send;
    type Call: net::Call<Reply = Results<Self>>;

    /// The item's file, and which of its holders is asked first: 0 for its writer. `None` if it is to be done here.
    fn file<'a>(&'a self, item: &'a Self::Item) -> Option<(&'a File, usize)>;
    /// For items that cost less than a call: a seed by which the fewest nodes are asked, whichever holders are usual.
    fn fewest_calls(&self) -> Option<u64> {
        None
    }
    /// About how many pages of events it reads.
    fn pages(&self, _: &Self::Item) -> u64 {
        0
    }
    fn patience(&self) -> Patience;
    /// How long all holders must have been silent before their files are fetched.
    fn last_resort_silence(&self) -> Duration {
        LAST_RESORT_SILENCE
    }
    fn call(&self, items: Vec<Self::Item>) -> Self::Call;
    /// Does on this node what the call does, from any copy.
    fn here(&self, items: Vec<Self::Item>) -> BoxFuture<'_, Results<Self>>;
}

/// A file of events, and the holder that every node asks for it first.
pub fn usual_holder(view: &State, events: FileId) -> Option<(&File, usize)> {
    Some((view.files.get(events)?, xxh3_64_with_seed(&events.seq.to_le_bytes(), events.epoch.0) as u16 as usize))
}

/// The results, a call's worth at a time and in no order. Only the holders of the items' files are called.
pub fn on_holders<'a, T: RemoteTask>(
    remote: &'a Remote,
    view: &'a State,
    task: &'a T,
    items: Vec<T::Item>,
) -> BoxStream<'a, Results<T>> {
    on_untried(remote, view, task, items, Attempts::default())
}

/// Asks each file's next holder, leaving those that have stalled to the last. What none gives is done here.
fn on_untried<'a, T: RemoteTask>(
    remote: &'a Remote,
    view: &'a State,
    task: &'a T,
    items: Vec<T::Item>,
    attempts: Attempts<'a>,
) -> BoxStream<'a, Results<T>> {
    let seed = task.fewest_calls();
    let files = seed.iter().flat_map(|_| &items).filter_map(|item| task.file(item));
    let copies = files.flat_map(|(file, _)| &file.copies).map(|copy| copy.node.clone()).counts();
    let holder = |item: &T::Item| {
        let (file, first) = task.file(item)?;
        let holders = holders(&view.nodes, file);
        let in_turn = (0..holders.len()).map(|rank| holders[(first + rank) % holders.len()]);
        let untried = in_turn.filter(|holder| !attempts.have_tried(holder)).map(|holder| &holder.info.name);
        let merit = |holder: &NodeName| {
            let is_fit =
                |_: &u64| file.copy_on(holder).is_some() && view.nodes.get(holder).is_some_and(Node::takes_writes);
            let seed = seed.filter(is_fit)?;
            Some((holder == remote.here(), copies[holder], xxh3_64_with_seed(holder.as_str().as_bytes(), seed)))
        };
        untried.min_by_key(|holder| (remote.is_stalled(holder, task.patience()), Reverse(merit(holder))))
    };
    let shares = items.into_iter().into_group_map_by(holder);
    let (width, mut calls) = (shares.len().clamp(1, CALLS_AT_ONCE), Vec::new());
    for (holder, items) in shares {
        let mut pages = 0;
        let round_of = |item: &T::Item| {
            let round = pages / PAGES_PER_CALL;
            pages += task.pages(item);
            round
        };
        calls.extend(items.into_iter().chunk_by(round_of).into_iter().map(|(at, it)| (at, holder, it.collect_vec())));
    }
    calls.sort_by_key(|&(round, ..)| round);
    let call = move |(_, holder, items): (u64, Option<&'a _>, Vec<T::Item>)| {
        let attempts = attempts.clone();
        match holder.and_then(|holder| view.nodes.get(holder)) {
            Some(holder) if holder.info.name == *remote.here() => task.here(items),
            Some(holder) => async move {
                let pages = items.iter().map(|item| task.pages(item).max(1)).sum();
                let (attempts, call) = (attempts.and(holder), (task.call(items.clone()), pages));
                let has_other_copy = |item| {
                    let copies = task.file(item).into_iter().flat_map(|(file, _)| &file.copies);
                    let mut stores = copies.filter_map(|copy| view.nodes.get(&copy.node));
                    stores.any(|it| {
                        it.health.up && !attempts.have_tried(it) && !remote.is_stalled(&it.info.name, Patience::LookUp)
                    })
                };
                let may_be_outrun = matches!(task.patience(), Patience::LookUp) && items.iter().all(has_other_copy);
                let next = async { on_untried(remote, view, task, items, attempts.clone()).try_concat().await };
                remote.race(&attempts, call, task.patience(), may_be_outrun, next).await
            }
            .boxed(),
            None => async move {
                attempts.until_silent_for(task.last_resort_silence(), |it| remote.is_gone(it, task.patience())).await;
                task.here(items).await
            }
            .boxed(),
        }
    };
    stream::iter(calls.into_iter().map(call).collect_vec()).buffer_unordered(width).boxed()
}
