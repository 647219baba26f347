//! An orderly stop, which leaves no entry on the disks alone and no doubt of them at the next start.
//!
//! A restarted node may be on an image of its disk. So a process that stops leaves the same [`Handover`] in the archive and
//! in its spool, and every process deletes the archive's as it starts. One that finds both has the disk as the last process
//! left it, and no other has had it since.

use crate::QueryLog;
use crate::links::has_spool;
use crate::round::RETRY_INTERVAL;
use anyhow::{Error, Result};
use futures::future::join_all;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// The archive's folder, with an object for each node that has stopped.
const HANDOVERS: &str = "stopped";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// When the first of the processes started that have handed the spool to one another.
    pub unbroken_since: Timestamp,
    pub nonce: u64,
}

impl QueryLog {
    /// Archives this node's entries, and hands its spool over. It takes no more lines, so call it after the last answer.
    pub async fn close(&self) -> Result<()> {
        let has_spool = self.links.ledger.view().nodes.get(self.links.name()).is_some_and(has_spool);
        if !has_spool || self.has_archive_trouble() {
            return Ok(());
        }
        let archived = self.archive_own_entries().await;
        let unbroken_since = self.on_disk(|spool| Ok(spool.close())).await.map_err(Error::msg)?;
        let handover = Handover { unbroken_since, nonce: rand::random() };
        // The archive is first, since a spool with a handover takes no lines until the archive can be reached.
        self.links.archive.put(&self.handover_name(), serde_json::to_vec(&handover)?.into()).await?;
        self.on_disk(move |spool| spool.leave(&handover)).await.map_err(Error::msg)?;
        archived
    }

    /// Nodes that stop together take turns, and the first one's round usually does for all.
    async fn archive_own_entries(&self) -> Result<()> {
        let reports = Vec::from_iter(join_all(self.writers.each_ref().map(|it| it.seal())).await.into_iter().flatten());
        let is_needed = || {
            let taken = self.taken_over.lock();
            let mut kept = self.writers.iter().flat_map(|writer| writer.marks.all());
            reports.iter().any(|report| !report.retractions.is_empty()) || kept.any(|(it, _)| !taken.0.contains(&it))
        };
        if is_needed() { self.collect_if(is_needed).await } else { Ok(()) }
    }

    /// Takes up the last process's handover, if there is one. It returns once the archive has none.
    pub async fn resume(&self) {
        while let Err(error) = self.take_handover().await {
            tracing::debug!(error = format!("{error:#}"), "could not look for the query log's handover yet");
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn take_handover(&self) -> Result<()> {
        let (archive, name) = (&self.links.archive, self.handover_name());
        let found = match archive.get(&name).await {
            Err(archive::Error::Damaged { .. }) => Some(Default::default()),
            found => found?,
        };
        if found.is_some() {
            archive.delete(&name).await?;
        }
        let handover = found.and_then(|text| serde_json::from_slice(&text).ok());
        self.on_disk(move |spool| spool.resume(handover)).await.map_err(Error::msg)
    }

    fn handover_name(&self) -> String {
        format!("{HANDOVERS}/{}", self.links.name())
    }
}
