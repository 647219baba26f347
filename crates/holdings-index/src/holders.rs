//! Reads a question's sections where their files are. Each holder gets one call, and replies with one sum for each key.

use crate::HoldingsError;
use crate::cache::Sections;
use crate::definition::Key;
use crate::plan::Detail;
use crate::section::{self, Piece};
use bytes::Bytes;
use corvid::Span;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use itertools::Itertools;
use ledger::{COPIES, File, State};
use serde::{Deserialize, Serialize};
use store::{Patience, Remote};

/// Files that are read at once for one caller.
const READS_AT_ONCE: usize = 32;

/// Holders that one question calls at once. Only while folding is far behind are there more.
const CALLS_AT_ONCE: usize = 128;

/// A place in a result that is still to be filled: the number of a key or definition, and the blocks wanted.
pub type Slot = (usize, Span);

/// The reply has a section for each key, with as much `detail` as is needed of `span`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Read {
    pub keys: Vec<Key>,
    pub files: Vec<(File, Vec<Slot>)>,
    pub span: Span,
    pub detail: Detail,
}

impl Read {
    async fn sum(&self, filled: Filled) -> Result<Vec<Bytes>, HoldingsError> {
        let mut pieces = vec![Vec::new(); self.keys.len()];
        for ((nth, sources), section) in filled {
            pieces[nth].push(Piece { section, sources });
        }
        let Read { span, detail, .. } = *self;
        Ok(section::combine_each(pieces, move |pieces| detail.combine(pieces, span)).await?)
    }
}

impl net::Call for Read {
    const NAME: &'static str = "holdings.read";
    type Reply = Result<Vec<Bytes>, HoldingsError>;
}

/// Sections, each with the slot that it fills.
pub type Filled = Vec<(Slot, Bytes)>;

pub struct Holders {
    pub remote: Remote,
    pub sections: Sections,
}

impl Holders {
    /// Reads this node's own files, and has the holders of the others sum theirs.
    pub async fn read(&self, view: &State, read: Read) -> Result<Filled, HoldingsError> {
        self.read_by_rank(view, read, 0).await
    }

    /// Asks each file's holder of this rank. What one fails to give is asked of the next, and at last of the store.
    fn read_by_rank<'a>(
        &'a self,
        view: &'a State,
        mut all: Read,
        rank: usize,
    ) -> BoxFuture<'a, Result<Filled, HoldingsError>> {
        // A look-up starts with the writer, whose caches then serve the file. Sweeps need the disks of all its holders.
        let first = if let [key, _, ..] = all.keys[..] { key as usize % COPIES } else { 0 };
        let holder = |(file, _): &(File, _)| match file.copy_on(self.remote.here()) {
            Some(_) => None,
            None => {
                let holders = store::holders(&view.nodes, file);
                (rank < holders.len()).then(|| &holders[(first + rank) % holders.len()].info.name)
            }
        };
        let shares = std::mem::take(&mut all.files).into_iter().into_group_map_by(holder);
        let read = move |holder, share: Read| async move {
            let Some(holder) = holder else { return self.read_here(&share).await };
            let next = async { share.sum(self.read_by_rank(view, share.clone(), rank + 1).await?).await };
            let sums = self.remote.call_or(view.nodes.get(holder), || share.clone(), Patience::LookUp, next).await?;
            Ok((0..).map(|nth| (nth, share.span)).zip(sums).collect())
        };
        let reads: Vec<_> =
            shares.into_iter().map(|(holder, files)| read(holder, Read { files, ..all.clone() }).boxed()).collect();
        stream::iter(reads).buffer_unordered(CALLS_AT_ONCE).try_concat().boxed()
    }

    /// Brings the sections here as they are, from any copy.
    pub async fn read_here(&self, read: &Read) -> Result<Filled, HoldingsError> {
        let read_file = async |file: &File, slots: &[Slot]| {
            let keys: Vec<Key> = slots.iter().map(|&(nth, _)| read.keys[nth]).collect();
            Ok(slots.iter().copied().zip(self.sections.read(file, &keys).await?).collect::<Filled>())
        };
        let reads: Vec<_> = read.files.iter().map(|(file, slots)| read_file(file, slots).boxed()).collect();
        stream::iter(reads).buffer_unordered(READS_AT_ONCE).try_concat().boxed().await
    }

    pub async fn serve(&self, read: &Read) -> Result<Vec<Bytes>, HoldingsError> {
        read.sum(self.read_here(read).await?).await
    }
}
