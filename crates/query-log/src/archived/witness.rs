//! What can be told of the archive's copy of the log without comparing it with the stores'.

use super::Objects;
use crate::QueryLog;
use crate::links::Links;
use crate::round::Head;
use crate::scan::Scan;
use anyhow::{Result, ensure};
use archive::{Archive, Error};
use jiff::Timestamp;
use ledger::{ArchiveReport, Command};
use tokio::time::timeout;

impl QueryLog {
    /// Whether the archive has the last round that this node remembers.
    pub async fn has_archived_last_round(&self) -> Result<bool> {
        match self.on_disk(|spool| spool.last_round()).await.map_err(anyhow::Error::msg)? {
            Some(round) if round.nonce.is_some() => Ok(self.links.archive.has(&round.id().name()).await?),
            _ => Ok(true),
        }
    }
}

/// Tells the ledger that the archive lacks part of the log. That lasts until all copies have been compared.
pub(super) async fn report_damage(links: &Links) {
    if links.ledger.view().record.query_log_owed.is_none() {
        let report = links.ledger.submit(Command::ReportArchive(ArchiveReport::QueryLogDamaged));
        // The node's own doubt has them compared even if the ledger does not hear.
        timeout(links.timeouts.write, report).await.ok();
    }
}

/// The time of the newest round in `archive`, if one can be read.
pub async fn archived_until(archive: &Archive) -> Option<Timestamp> {
    let round = Head::load(&Objects::only_in(archive), Timestamp::now()).await.ok()?.round;
    (round.id.number > 0).then_some(round.time)
}

/// Whether `archive` has every object that a reader of its log comes to. It reads them all, and needs no cluster.
pub async fn is_whole_in(archive: &Archive) -> Result<bool> {
    let objects = &Objects::only_in(archive);
    let head = match Head::load(objects, Timestamp::now()).await {
        // No other copy of a round could be decoded either.
        Err(error) if !error.is::<Error>() => return Ok(true),
        head => head?,
    };
    let scan = Scan::open_objects(objects, &head.round).await;
    let cause = scan.losses.last().map_or("", |loss| &loss.error);
    ensure!(scan.is_complete(), "cannot read the query log: {cause}");
    Ok(!head.is_unsaved() && scan.losses.is_empty())
}
