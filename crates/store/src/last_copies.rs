//! The one rule for giving up a copy of a listed file: another has just been read to its end, and has the file's hash.
//!
//! The ledger's list, a listing and a size are not enough, since rot and deletions show only when they are read. Repair,
//! eviction, the collection of spares and the removal of a node all ask here. What is found damaged is reported by its reader.

use crate::disk::Stored;
use crate::node::Local;
use crate::placement::stores_with;
use futures::{Stream, StreamExt, future::join_all, stream};
use ledger::{File, FileId, NodeName, State};
use net::Call;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

/// How long a store may take over a copy, plus a microsecond for every [`SLOWEST_BYTES_PER_MICROSECOND`].
const PATIENCE: Duration = Duration::from_secs(5);
const SLOWEST_BYTES_PER_MICROSECOND: u64 = 5;

const COPIES_PER_CALL: usize = 512;
const READS_AT_ONCE: usize = 2;

/// A file, and the holders that are to give it up.
pub(crate) type Leaving<'a> = (&'a File, &'a [NodeName]);

/// Has a store read these copies from its device. It says of each, in order, whether it is whole.
#[derive(Serialize, Deserialize)]
pub(crate) struct Verify(Vec<Stored>);

impl Call for Verify {
    const NAME: &'static str = "store.verify";
    type Reply = bool;
}

pub(crate) fn verify_here(node: Arc<Local>, Verify(copies): Verify) -> impl Stream<Item = bool> {
    let verify = move |copy| {
        let node = node.clone();
        async move {
            let Ok(disk) = node.disk().await else { return false };
            disk.verify(copy).await.is_ok()
        }
    };
    stream::iter(copies).map(verify).buffered(READS_AT_ONCE)
}

impl Local {
    /// The files that are whole on the other stores, or else in the archive.
    pub async fn whole_elsewhere(&self, files: &[Leaving<'_>]) -> BTreeSet<FileId> {
        let mut whole = self.whole_on_other_stores(files).await;
        if let Some(archived) = &self.archived {
            let rest = Vec::from_iter(files.iter().map(|it| it.0).filter(|file| !whole.contains(&file.id)).cloned());
            whole.extend(archived.read_back(&rest, Duration::MAX).await.0.into_iter().map(|(id, _)| id));
        }
        whole
    }

    /// The files that other stores have, and that are whole on each of those that is up.
    ///
    /// One is not enough, since it may be giving the file up at the same time, and the ledger may keep any of them.
    pub async fn whole_on_other_stores(&self, files: &[Leaving<'_>]) -> BTreeSet<FileId> {
        let (nodes, mut by_holder) = (self.ledger.view().nodes.clone(), BTreeMap::<String, Vec<Stored>>::new());
        for (file, leavers) in files {
            for holder in stores_with(&nodes, file).into_iter().filter(|it| !leavers.contains(&it.info.name)) {
                by_holder.entry(holder.info.callee()).or_default().extend(Stored::on(&holder.info.name, file));
            }
        }
        let doubted = join_all(by_holder.iter().map(|(holder, copies)| self.doubted_at(holder, copies))).await;
        let doubted = BTreeSet::from_iter(doubted.into_iter().flatten());
        by_holder.values().flatten().map(|copy| copy.file).filter(|id| !doubted.contains(id)).collect()
    }

    /// See [`crate::Store::last_copies_on`].
    pub async fn last_copies_on(&self, holder: &NodeName) -> Vec<FileId> {
        let state = State::clone(&self.ledger.view());
        let held = state.kept_files().filter(|file| file.copy_on(holder).is_some());
        let held = Vec::from_iter(held.map(|file| (file, std::slice::from_ref(holder))));
        let whole = self.whole_elsewhere(&held).await;
        let view = self.ledger.view();
        let is_still_held = |id: &FileId| view.files.get(*id).is_some_and(|file| file.copy_on(holder).is_some());
        held.iter().map(|(file, _)| file.id).filter(|id| !whole.contains(id) && is_still_held(id)).collect()
    }

    /// The files of those `copies` that the store at `address` does not show to be whole.
    async fn doubted_at(&self, address: &str, copies: &[Stored]) -> Vec<FileId> {
        let largest = copies.iter().map(|copy| copy.bytes).max().unwrap_or(0);
        let patience = PATIENCE + self.config.slack + Duration::from_micros(largest / SLOWEST_BYTES_PER_MICROSECOND);
        let mut verdicts = Vec::new();
        for copies in copies.chunks(COPIES_PER_CALL) {
            let expected = verdicts.len() + copies.len();
            let mut replies = self.peers.stream(address, &Verify(copies.to_vec()), patience);
            while let Some(Ok(is_whole)) = replies.next().await {
                verdicts.push(is_whole);
            }
            if verdicts.len() != expected {
                break;
            }
        }
        verdicts.resize(copies.len(), false);
        copies.iter().zip(verdicts).filter(|(_, is_whole)| !is_whole).map(|(copy, _)| copy.file).collect()
    }
}
