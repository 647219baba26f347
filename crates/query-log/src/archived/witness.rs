//! What can be told of the archive's copy of the log without comparing it with the stores'.

use super::{Objects, Problem};
use crate::QueryLog;
use crate::links::Links;
use crate::round::{Head, Round, RoundId};
use crate::scan::Scan;
use crate::spool::LastRound;
use anyhow::{Result, ensure};
use archive::{Archive, Error};
use jiff::Timestamp;
use ledger::{ArchiveReport, Command};
use tokio::time::timeout;

/// It names the newest round. It is outside the log's folder, so that it shows if that has gone back. 0.7.0 wrote none.
const LAST_ROUND: &str = "last-round";

impl QueryLog {
    /// Whether the archive has the last round that this node remembers, and its slot. `None` if entries are overdue.
    pub async fn has_archived_newest(&self) -> Result<Option<bool>> {
        let mut last = None;
        if let Some(remembered) = self.last_round().await?.filter(|round| round.nonce.is_some()) {
            let objects = &Objects::only_in(&self.links.archive);
            let (round, has_slot) = tokio::try_join!(
                Round::read(objects, remembered.id()),
                Head::has_slot(&objects.archive, remembered.slot)
            )?;
            // While the stores take no copies, the slot that it remembers may be of an earlier archive.
            if round.is_none() || !(has_slot || Problem::Spooled.holds(&self.links)) {
                return Ok(Some(false));
            }
            last = round;
        }
        Ok((!self.has_overdue_entries(last.as_ref()).await?).then_some(true))
    }

    /// The time of a round that the archive has had, if this node remembers one.
    pub async fn last_round_time(&self) -> Option<Timestamp> {
        Some(self.last_round().await.ok()??.time)
    }

    pub(super) async fn last_round(&self) -> Result<Option<LastRound>> {
        self.on_disk(|spool| spool.last_round()).await.map_err(anyhow::Error::msg)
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

/// Every round must be noted before the spools forget its entries.
pub(crate) async fn note_last_round(archive: &Archive, round: RoundId) -> Result<()> {
    Ok(archive.put(LAST_ROUND, round.name().into()).await?)
}

/// Whether `archive` has every object that a reader of its log comes to, but for losses that end by `known_until`. It reads
/// them all, and needs no cluster.
///
/// A log that has lost its end looks whole. So it must also have the round that was last noted, and one of the time that it
/// is known to have `reached`.
pub async fn is_whole_in(
    archive: &Archive,
    reached: Option<Timestamp>,
    known_until: Option<Timestamp>,
) -> Result<bool> {
    let objects = &Objects::only_in(archive);
    // This is read first, since a cluster that runs writes it last.
    let noted = match archive.get(LAST_ROUND).await {
        Err(Error::Damaged { .. }) => return Ok(false),
        name => name?.and_then(|name| RoundId::parse(str::from_utf8(&name).ok()?)),
    };
    let head = match Head::load(objects, Timestamp::now()).await {
        // No other copy of a round could be decoded either.
        Err(error) if !error.is::<Error>() => return Ok(true),
        head => head?,
    };
    if let Some(noted) = noted
        && (head.round.id.number < noted.number || Round::read(objects, noted).await?.is_none())
    {
        return Ok(false);
    }
    let scan = Scan::open_objects(objects, &head.round).await;
    let cause = scan.losses.last().map_or("", |loss| &loss.error);
    ensure!(scan.is_complete(), "cannot read the query log: {cause}");
    let has_end = (head.round.id.number > 0).then_some(head.round.time) >= reached;
    Ok(has_end && !head.is_unsaved() && scan.losses.iter().all(|loss| Some(loss.until) <= known_until))
}
