//! Takes over the papers that a restore has left as objects of the archive. One that cannot be read holds up no other.

use super::Workpapers;
use crate::Result;
use archive::Archive;
use bytes::Bytes;
use ledger::workpapers::{Change, Paper};
use ledger::{Grant, State, Work};
use std::collections::BTreeMap;
use std::time::Duration;
use store::Priority;
use tokio::time::Instant;

/// About the most that one commit takes over.
const BATCH_BYTES: usize = 32 << 20;
const BATCH_FILES: usize = 256;

/// An object that could not be read is left alone for this long.
const REST: Duration = Duration::from_secs(10);

/// When each object that could not be read is tried again.
#[derive(Default)]
pub(super) struct Unreadable(BTreeMap<Paper, Instant>);

/// Entries come first.
pub(super) fn waiting(view: &State) -> impl Iterator<Item = Paper> {
    view.workpapers.papers.iter().filter(|(_, id)| id.is_none()).map(|(paper, _)| *paper)
}

impl Workpapers {
    /// Makes files of the store from some of them. Tells whether any could be read.
    pub(super) async fn adopt(&self, archive: &Archive, unreadable: &mut Unreadable) -> Result<bool> {
        let is_due = |paper: &Paper| unreadable.0.get(paper).is_none_or(|due| *due <= Instant::now());
        let due = Vec::from_iter(waiting(&self.ledger.view()).filter(is_due));
        let (mut objects, mut bytes) = (Vec::new(), 0);
        for paper in due {
            if objects.len() == BATCH_FILES || bytes >= BATCH_BYTES {
                break;
            }
            match archive.get(&paper.object()).await {
                Ok(Some(object)) => {
                    bytes += object.len();
                    objects.push((paper, object));
                }
                // The first time, another node may just have taken it over.
                failure => {
                    if unreadable.0.insert(paper, Instant::now() + REST).is_some() {
                        let error = failure.err().map(|error| error.to_string());
                        tracing::warn!(
                            object = paper.object(),
                            error,
                            "a restored file of the registers cannot be read"
                        );
                    }
                }
            }
        }
        if objects.is_empty() {
            return Ok(false);
        }
        let (_turn, grant, view) = self.writers.lease(&self.ledger, &*self.store, "").await?;
        objects.retain(|(paper, _)| view.workpapers.is_object(*paper));
        drop(view);
        let outcome = self.commit_objects(&grant, &objects).await;
        grant.release().await;
        outcome?;
        for (paper, _) in objects {
            // One that stays only takes room.
            archive.delete(&paper.object()).await.ok();
        }
        Ok(true)
    }

    async fn commit_objects(&self, grant: &Grant, objects: &[(Paper, Bytes)]) -> Result<()> {
        let named = |(paper, object): &(Paper, Bytes)| {
            let name = grant.next_name();
            ((*paper, name), (name, object.clone()))
        };
        let (adopted, files): (Vec<_>, Vec<_>) = objects.iter().map(named).unzip();
        if !files.is_empty() {
            let files = self.store.put(files, Priority::Bulk).await?;
            grant.commit(files, Work::Workpapers(Change::Adopt(adopted))).await?;
        }
        Ok(())
    }

    /// The waiting papers whose objects are absent or damaged. It reads them all, and fails if the archive does not answer.
    pub async fn lost_objects(&self, archive: &Archive) -> Result<Vec<Paper>> {
        let (papers, mut lost) = (Vec::from_iter(waiting(&self.ledger.view())), Vec::new());
        for paper in papers {
            match archive.get(&paper.object()).await {
                Ok(Some(_)) => {}
                Ok(None) | Err(archive::Error::Damaged { .. }) => lost.push(paper),
                Err(error) => return Err(crate::loaded::damaged(error)),
            }
        }
        if !lost.is_empty() {
            // An object is deleted once it has been taken over.
            let view = self.ledger.confirmed_view().await?;
            lost.retain(|&paper| view.workpapers.is_object(paper));
        }
        Ok(lost)
    }
}
