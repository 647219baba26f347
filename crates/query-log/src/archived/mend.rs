//! When the log's copies are compared and read, and what a check reports.

use super::compare::{Findings, Scope, compare};
use super::{CONCURRENT_ROUNDS, COPIES, Objects, may_have_copies};
use crate::links::running;
use crate::round::{self, Head, Round, RoundId};
use crate::scan::Scan;
use crate::{Loss, QueryLog};
use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use ledger::{ArchiveReport, Command, Node, NodeName, State};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How often the first node compares the names of all copies, and how often it reads them all.
const COMPARE_INTERVAL: Duration = Duration::from_hours(6);
const READ_INTERVAL: Duration = Duration::from_hours(7 * 24);

/// How often it looks whether the archive still has the last slot.
const LOOK_INTERVALS: std::ops::RangeInclusive<Duration> = PAUSE..=Duration::from_mins(1);

/// The least pause between two comparisons. It is longer by so many times what the last one took.
const PAUSE: Duration = Duration::from_secs(5);
const PAUSE_FACTOR: u32 = 4;

/// What a check of the archived log has found.
#[derive(Debug, Default, Serialize)]
pub struct Audit {
    /// The stores' copies that were read.
    pub copies: u64,
    /// How many of those were damaged, on each store that had any. They have been made again.
    pub damaged: BTreeMap<NodeName, u64>,
    /// Objects that were short of copies on the stores, for any cause, and have been given more.
    pub recopied: u64,
    /// Objects that the archive lacked or had damaged, and has been given again.
    pub mended: u64,
    /// Objects that no store would take, so that the archive has the only copy.
    pub only_in_archive: u64,
    /// Old objects that only the archive has, since they are past the log's share of the disks. They are no fault.
    pub past_share: u64,
    /// The periods of those that have no whole copy.
    pub unreadable: Vec<Loss>,
    /// The same for those whose loss the admin has accepted. They are no fault.
    pub known_losses: Vec<Loss>,
    /// Whether it has read everything, and asked every node that may have what is unreadable.
    #[serde(skip)]
    is_final: bool,
    /// Why the check did not end.
    pub error: Option<String>,
}

impl Audit {
    /// Sets apart the losses that end by `time`, unless a copy may still turn up. Nothing remembers that for a later check.
    pub fn accepting_losses_until(mut self, time: Option<Timestamp>) -> Self {
        let is_known = |loss: &mut Loss| self.is_final && Some(loss.until) <= time;
        self.known_losses.extend(self.unreadable.extract_if(.., is_known));
        self
    }

    pub fn is_clean(&self) -> bool {
        let is_whole = self.damaged.is_empty() && self.mended == 0 && self.unreadable.is_empty();
        is_whole && self.only_in_archive == 0 && self.error.is_none()
    }
}

impl QueryLog {
    /// Reads every copy of the archived log, and replaces those that are absent or damaged.
    pub async fn check(&self) -> Audit {
        let failed = |error| Audit { error: Some(format!("{error:#}")), ..Audit::default() };
        self.audit(true).await.unwrap_or_else(failed)
    }

    async fn audit(&self, reads: bool) -> Result<Audit> {
        let (objects, mended) = (&Objects::mending(&self.links), || self.links.upkeep.mended.load(Relaxed));
        let owed_at_first = self.links.ledger.view().record.query_log_owed;
        let (before, round) = (mended(), self.archive_spools().await?.round);
        let mut scan = if reads { Some(Scan::open_objects(objects, &round).await) } else { None };
        // What the comparison puts back besides is in no round.
        let mut mended = mended() - before;
        let owed = self.links.ledger.view().record.query_log_owed;
        let findings = self.compare_all(&round, reads).await?;
        if let Some(scan) = scan.as_mut().filter(|scan| scan.is_complete()) {
            mended += self.adopt_strays(&findings.rounds, scan).await?;
        }
        let complete = scan.as_ref().filter(|scan| scan.is_complete());
        let is_whole = owed == owed_at_first && complete.is_some_and(|scan| scan.losses.is_empty());
        let is_final = complete.is_some() && findings.silent.is_empty() && !findings.is_archive_owed;
        self.report_put_back(owed, &findings, is_whole).await;
        let Findings { copies, damaged, recopied, only_in_archive, past_share, .. } = findings;
        let unreadable = scan.map(|scan| scan.losses).unwrap_or_default();
        let (known_losses, error) = Default::default();
        Ok(Audit {
            copies,
            damaged,
            recopied,
            mended,
            only_in_archive,
            past_share,
            unreadable,
            known_losses,
            is_final,
            error,
        })
    }

    /// `round` is the newest. Unless it `reads`, it only compares names.
    pub(crate) async fn mend(&self, round: &Round, reads: bool) -> Result<()> {
        let owed = self.links.ledger.view().record.query_log_owed;
        self.report_put_back(owed, &self.compare_all(round, reads).await?, false).await;
        Ok(())
    }

    async fn compare_all(&self, round: &Round, reads: bool) -> Result<Findings> {
        copy_released_rounds(&Objects::mending(&self.links), round.released).await?;
        compare(&self.links, Scope::Everything { reads }).await
    }

    /// `owed` is from before the comparison. If a reading since then has found that the log `is_whole`, no former store
    /// is waited for.
    async fn report_put_back(&self, owed: Option<ledger::Revision>, findings: &Findings, is_whole: bool) {
        let is_store = |name| self.links.ledger.view().nodes.get(name).is_some_and(|node| node.info.roles.store);
        let awaited = findings.silent.iter().filter(|name| !is_whole || is_store(name)).count();
        if let Some(since) = owed.filter(|_| !findings.is_archive_owed && awaited < COPIES) {
            // The log is whole even if the record cannot say so yet. If the ledger has not heard, the first node tries again.
            self.links.ledger.submit(Command::ReportArchive(ArchiveReport::QueryLogPutBack(since))).await.ok();
        }
    }

    /// Joins the `listed` rounds that a whole `scan` did not come to, and reads them too. Returns how many branches it made.
    async fn adopt_strays(&self, listed: &BTreeSet<RoundId>, scan: &mut Scan) -> Result<u64> {
        let (objects, mut adopted) = (&Objects::mending(&self.links), 0);
        for &id in listed.iter().rev().filter(|id| id.nonce.is_some()) {
            if !scan.reached.contains(&id)
                && let Some(stray) = Round::read(objects, id).await?
                && let Some(head) = round::adopt(&self.links, &stray, &scan.reached).await?
            {
                tracing::warn!(name = id.name(), "found rounds of the query log that nothing led to");
                objects.replicate(head.objects()).await?;
                let mut branch = Scan::open_objects(objects, &stray).await;
                scan.reached.append(&mut branch.reached);
                scan.losses.append(&mut branch.losses);
                adopted += 1;
            }
        }
        Ok(adopted)
    }

    /// Copies what `node` holds to other stores, and says whether some of that would still be lost with it.
    pub(crate) async fn needs_copies_on(&self, node: &NodeName, round: &Round) -> Result<bool> {
        let is_owed = || self.links.ledger.view().record.query_log_owed.is_some();
        if !self.links.ledger.view().nodes.get(node).is_some_and(may_have_copies) {
            return Ok(false);
        } else if is_owed() {
            self.mend(round, true).await?;
        }
        Ok(is_owed() || compare(&self.links, Scope::Stores { leaving: Some(node) }).await?.needs_leaver)
    }

    /// The first node compares the copies after a store has come, gone, stayed down or begun to drain, or the archive has lost slots. So does any
    /// node that has a doubt. It never returns.
    pub(crate) async fn mend_when_due(&self) {
        let (links, mut known) = (&self.links, Vec::new());
        let (mut compared, mut read, mut took) = (Instant::now(), Instant::now(), Duration::ZERO);
        let (mut looked, mut tried) = (Instant::now(), (None, 0));
        let mut down_since = BTreeMap::new();
        loop {
            sleep(PAUSE + std::mem::take(&mut took) * PAUSE_FACTOR).await;
            let view = links.ledger.view();
            let gone = self.note_gone(&view, &mut down_since);
            let standing = |it: &Node| (it.incarnation, it.draining, gone.contains(&it.info.name));
            let stores = Vec::from_iter(view.nodes.iter().filter(|it| may_have_copies(it)).map(standing));
            let is_first = running(&view).next().is_some_and(|node| node.info.name == *links.name());
            let down = view.nodes.iter().filter(|it| may_have_copies(it) && !it.health.up).count();
            // While so many stores are down, a second reading would settle no more than the first.
            let owed = view.record.query_log_owed;
            let is_owed = owed.is_some() && (down < COPIES || (owed, down) != tried);
            let has_cause = is_owed || stores != known || compared.elapsed() >= COMPARE_INTERVAL;
            let mut is_due = is_first && view.chain.is_some() && has_cause;
            // The first node may have been the one that was gone, and know nothing of the copies that stand in for its own.
            is_due |= stores != known && known.iter().any(|&(_, _, was_gone)| was_gone);
            drop(view);
            if is_first && looked.elapsed() >= links.archive.rest(compared.elapsed(), LOOK_INTERVALS) {
                looked = Instant::now();
                is_due |= self.has_lost_slots().await.unwrap_or(false);
            }
            if !is_due && !links.upkeep.is_in_doubt.load(Relaxed) {
                continue;
            }
            // Only a reading tells a copy that is damaged, and will never be put back, from one that did not arrive.
            let (began, reads) = (Instant::now(), is_first && (is_owed || read.elapsed() >= READ_INTERVAL));
            match self.audit(reads).await {
                Ok(_) if reads && !is_owed => (known, compared, read) = (stores, began, began),
                Ok(_) => (known, compared, took, tried) = (stores, began, began.elapsed(), (owed, down)),
                Err(error) => tracing::warn!(error = format!("{error:#}"), "could not compare the query log's copies"),
            }
        }
    }

    /// Returns the stores that have been down for longer than a restart takes.
    fn note_gone(&self, view: &State, down_since: &mut BTreeMap<NodeName, Instant>) -> BTreeSet<NodeName> {
        let down = view.nodes.iter().filter(|it| it.info.roles.store && !it.health.up).map(|it| &it.info.name);
        *down_since = down.map(|it| (it.clone(), down_since.get(it).copied().unwrap_or_else(Instant::now))).collect();
        let gone = down_since.iter().filter(|(_, since)| since.elapsed() >= self.links.timeouts.down);
        let gone = BTreeSet::from_iter(gone.map(|(store, _)| store.clone()));
        self.links.upkeep.gone.lock().clone_from(&gone);
        gone
    }

    async fn has_lost_slots(&self) -> Result<bool> {
        Ok(self.last_round().await?.map(|round| round.slot) > Some(Head::last_slot(&self.links.archive).await?))
    }
}

/// Gives each round of 0.5.0 an object beside its slot, which stores can then copy.
pub(super) async fn copy_released_rounds(objects: &Objects, last: u64) -> Result<()> {
    let ids = Vec::from_iter((1..=last).map(RoundId::in_slot));
    for some in ids.chunk_by(|a, b| a.place().0 == b.place().0) {
        let listed = objects.archive.list(&some[0].place().0).await?;
        let lacking = Vec::from_iter(some.iter().copied().filter(|id| !listed.contains(&id.place().1)));
        let reads = stream::iter(lacking).map(|id| Round::read(objects, id)).buffer_unordered(CONCURRENT_ROUNDS);
        reads.map_ok(drop).try_collect::<()>().await?;
    }
    Ok(())
}
