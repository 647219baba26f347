//! An orderly stop, which leaves no entry on the disks alone and no doubt of them at the next start.
//!
//! A restarted node may be on an image of its disk. So a process that stops leaves the same [`Handover`] in the archive and
//! in its spool, and every process deletes the archive's as it starts. One that finds both has the disk as the last process
//! left it, and no other that reached the archive has had it since.

use crate::QueryLog;
use crate::links::has_spool;
use crate::round::RETRY_INTERVAL;
use crate::spool::Spool;
use anyhow::{Error, Result};
use archive::Archive;
use futures::future::join_all;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// The archive's folder, with an object for each node that has stopped.
const HANDOVERS: &str = "stopped";

/// A round notes each process within seconds, so a handover needs only the last few.
const MOST_STARTS: usize = 8;

/// When each of the processes started that have handed a spool to one another, the last first.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Handover(Vec<Timestamp>);

impl Handover {
    pub fn after(&self, started: Timestamp) -> Self {
        Self([started].into_iter().chain(self.0.iter().copied()).take(MOST_STARTS).collect())
    }

    /// Whether the disk has not gone back since the process that `started` then.
    pub fn comes_from(&self, started: Timestamp) -> bool {
        self.0.contains(&started)
    }
}

/// For an archive that is an older copy. The disks may be from the same moment, and would then pass for the newest.
pub async fn forget_handovers(archive: &Archive) -> Result<()> {
    for node in archive.list(HANDOVERS).await? {
        archive.delete(&format!("{HANDOVERS}/{node}")).await?;
    }
    Ok(())
}

impl QueryLog {
    /// Archives this node's entries, and hands its spool over. It takes no more lines, so call it after the last answer.
    pub async fn close(&self) -> Result<()> {
        if !self.links.ledger.view().nodes.get(self.links.name()).is_some_and(has_spool) {
            return Ok(());
        }
        let archived = self.archive_own_entries().await;
        let handover = self.on_disk(Spool::close).await.map_err(Error::msg)?;
        self.links.archive.put(&self.handover_name(), serde_json::to_vec(&handover)?.into()).await?;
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
        let Some(text) = found else { return Ok(()) };
        archive.delete(&name).await?;
        let handover = serde_json::from_slice(&text).unwrap_or_default();
        self.on_disk(|spool| spool.resume(handover)).await.map_err(Error::msg)
    }

    fn handover_name(&self) -> String {
        format!("{HANDOVERS}/{}", self.links.name())
    }
}
