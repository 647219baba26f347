//! Runs work on the nodes that hold its files, and has them sum a question's sections.

use crate::HoldingsError;
use crate::cache::Sections;
use crate::definition::Key;
use crate::plan::Detail;
use crate::posting::Share;
use crate::section::{self, Piece};
use crate::shard::Shard;
use bytes::Bytes;
use corvid::Span;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture};
use itertools::Itertools;
use ledger::{COPIES, File, State};
use serde::{Deserialize, Serialize};
use store::{Patience, Remote};

/// Files that are read at once for one caller.
const READS_AT_ONCE: usize = 32;

/// The most calls that one errand has under way. It bounds the replies that wait in memory.
const CALLS_AT_ONCE: usize = 128;

/// The most pages of events that one call reads: about 32 segments. It bounds a reply, and the work lost with a node.
const PAGES_PER_CALL: u64 = 4096;

pub type Found<T> = Result<Vec<T>, HoldingsError>;

/// Work that comes in items, each best done on a node that has its file.
pub trait Errand: Sync {
    type Item: Clone + Send + Sync;
    type Result: Send;
    type Call: net::Call<Reply = Found<Self::Result>>;

    /// The item's file, and which of its holders is asked first. `None` if it is to be done here.
    fn file<'a>(&'a self, item: &'a Self::Item) -> Option<(&'a File, usize)>;
    /// About how many pages of events it reads.
    fn pages(&self, item: &Self::Item) -> u64;
    fn patience(&self) -> Patience;
    fn call(&self, items: Vec<Self::Item>) -> Self::Call;
    /// Does on this node what the call does, from any copy.
    fn here(&self, items: Vec<Self::Item>) -> BoxFuture<'_, Found<Self::Result>>;
}

/// The results, a call's worth at a time and in no order. Only the holders of the items' files are called.
pub fn run<'a, E: Errand>(
    remote: &'a Remote,
    view: &'a State,
    errand: &'a E,
    items: Vec<E::Item>,
) -> BoxStream<'a, Found<E::Result>> {
    run_by_rank(remote, view, errand, items, 0)
}

/// Asks each file's holder of this rank. What one fails to give is asked of the next, and at last done here.
fn run_by_rank<'a, E: Errand>(
    remote: &'a Remote,
    view: &'a State,
    errand: &'a E,
    items: Vec<E::Item>,
    rank: usize,
) -> BoxStream<'a, Found<E::Result>> {
    let holder = |item: &E::Item| {
        let (file, first) = errand.file(item)?;
        let holders = store::holders(&view.nodes, file);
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
            let next = async { run_by_rank(remote, view, errand, items.clone(), rank + 1).try_concat().await };
            remote.call_or(view.nodes.get(holder), || errand.call(items.clone()), errand.patience(), next).await
        }
        .boxed(),
    };
    stream::iter(calls.into_iter().map(call).collect_vec()).buffer_unordered(width).boxed()
}

/// A place in a result that is still to be filled: the number of a key or definition, and the blocks wanted.
pub type Slot = (usize, Span);

/// Sections, each with the slot that it fills.
pub type Filled = Vec<(Slot, Bytes)>;

/// What is wanted of each definition's postings.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub span: Span,
    pub detail: Detail,
    pub shard: Shard,
}

impl Extent {
    /// One section for each definition that has any, so that a holder's reply is no larger than it must be.
    pub async fn combine(self, filled: Filled) -> Result<Filled, HoldingsError> {
        let pieces = filled.into_iter().filter(|(_, section)| !section.is_empty());
        let pieces = pieces.map(|((nth, sources), section)| (nth, Piece { section, sources })).into_group_map();
        let (numbers, pieces): (Vec<usize>, _) = pieces.into_iter().unzip();
        let sections = section::combine_each(pieces, move |pieces| self.detail.combine(pieces, self.span)).await?;
        Ok(numbers.into_iter().map(|nth| (nth, self.span)).zip(sections).collect())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Read {
    pub keys: Vec<Key>,
    pub files: Vec<(File, Share, Vec<Slot>)>,
    pub extent: Extent,
}

impl net::Call for Read {
    const NAME: &'static str = "holdings.read";
    type Reply = Result<Filled, HoldingsError>;
}

pub struct Holders {
    pub remote: Remote,
    pub sections: Sections,
}

/// A [`Read`] whose files are being dealt out.
struct Reading<'a>(&'a Holders, Read);

impl Errand for Reading<'_> {
    type Item = (File, Share, Vec<Slot>);
    type Result = (Slot, Bytes);
    type Call = Read;

    /// A look-up starts with the writer, whose caches then serve the file. Sweeps need the disks of all its holders.
    fn file<'a>(&'a self, (file, ..): &'a Self::Item) -> Option<(&'a File, usize)> {
        let first = match self.1.keys[..] {
            [key, _, ..] => key as usize % COPIES,
            _ => usize::from(self.1.extent.shard.first) % COPIES,
        };
        file.copy_on(self.0.remote.here()).is_none().then_some((file, first))
    }

    fn pages(&self, _: &Self::Item) -> u64 {
        0
    }

    fn patience(&self) -> Patience {
        Patience::LookUp
    }

    fn call(&self, files: Vec<Self::Item>) -> Read {
        Read { files, ..self.1.clone() }
    }

    fn here(&self, files: Vec<Self::Item>) -> BoxFuture<'_, Found<Self::Result>> {
        async move { self.0.read_here(&self.call(files)).await }.boxed()
    }
}

impl Holders {
    /// Reads this node's own files, and has the holders of the others sum theirs.
    pub async fn read(&self, view: &State, mut read: Read) -> Result<Filled, HoldingsError> {
        let files = std::mem::take(&mut read.files);
        run(&self.remote, view, &Reading(self, read), files).try_concat().await
    }

    /// Brings the sections here as they are, from any copy.
    pub async fn read_here(&self, read: &Read) -> Result<Filled, HoldingsError> {
        let read_file = async |file: &File, share: Share, slots: &[Slot]| {
            let keys: Vec<Key> = slots.iter().map(|&(nth, _)| read.keys[nth]).collect();
            let sections = slots.iter().zip(self.sections.read(file, &keys, read.extent.shard).await?);
            sections.map(|(&slot, section)| Ok((slot, section::select(section, share)?))).collect::<Found<_>>()
        };
        let reads: Vec<_> =
            read.files.iter().map(|(file, share, slots)| read_file(file, *share, slots).boxed()).collect();
        stream::iter(reads).buffer_unordered(READS_AT_ONCE).try_concat().boxed().await
    }

    pub async fn serve(&self, read: &Read) -> Result<Filled, HoldingsError> {
        read.extent.combine(self.read_here(read).await?).await
    }
}
