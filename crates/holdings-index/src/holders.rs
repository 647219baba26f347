//! Has the nodes that hold the index's files sum a question's sections.

use crate::HoldingsError;
use crate::cache::Sections;
use crate::definition::{Key, LIST_KEYS};
use crate::plan::Detail;
use crate::posting::Share;
use crate::section::{self, Excerpt};
use crate::shard::Shard;
use bytes::Bytes;
use corvid::Span;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use itertools::Itertools;
use ledger::{COPIES, File, State};
use serde::{Deserialize, Serialize};
use store::{Patience, Remote, RemoteTask};

/// Files that are read at once for one caller.
const READS_AT_ONCE: usize = 32;

/// So much of the lists of emitters is sent as it is. Few of their facts repeat, and a reader takes them in any order.
const UNMERGED_BYTES: usize = 8 << 20;

pub type Found<T> = Result<Vec<T>, HoldingsError>;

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
        let excerpts = filled.into_iter().filter(|(_, section)| !section.is_empty());
        let excerpts = excerpts.map(|((nth, sources), section)| (nth, Excerpt { section, sources })).into_group_map();
        let (numbers, excerpts): (Vec<usize>, _) = excerpts.into_iter().unzip();
        let sections =
            section::combine_each(excerpts, self.shard, move |excerpts| self.detail.combine(excerpts, self.span))
                .await?;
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

impl RemoteTask for Reading<'_> {
    type Item = (File, Share, Vec<Slot>);
    type Result = (Slot, Bytes);
    type Error = HoldingsError;
    type Call = Read;

    /// A look-up starts with the writer, whose caches then serve the file. Sweeps need the disks of all its holders.
    fn file<'a>(&'a self, (file, ..): &'a Self::Item) -> Option<(&'a File, usize)> {
        let first = match self.1.keys[..] {
            [key, _, ..] => key as usize % COPIES,
            _ => usize::from(self.1.extent.shard.first) % COPIES,
        };
        file.copy_on(self.0.remote.here()).is_none().then_some((file, first))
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
        store::on_holders(&self.remote, view, &Reading(self, read), files).try_concat().await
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
        let filled = self.read_here(read).await?;
        let bytes: usize = filled.iter().map(|(_, section)| section.len()).sum();
        if bytes <= UNMERGED_BYTES && read.keys.iter().all(|key| LIST_KEYS.contains(key)) {
            return Ok(filled);
        }
        read.extent.combine(filled).await
    }
}
