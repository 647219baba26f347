//! Mends the archive's copies of the log from the stores', and those from the archive's.

use super::copies::List;
use super::{CONCURRENT_CALLS, COPIES, HISTORY, Objects, PIECES, stores};
use crate::links::{Links, running};
use crate::round::{Head, Round, RoundId};
use crate::scan::Scan;
use crate::{Loss, QueryLog};
use anyhow::Result;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{ArchiveReport, Command, NodeName};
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
    /// Objects that the archive lacked or had damaged, and has been given again.
    pub mended: u64,
    /// Objects that no store would take, so that the archive has the only copy.
    pub only_in_archive: u64,
    /// The periods of those that have no whole copy.
    pub unreadable: Vec<Loss>,
    /// Why the check did not end.
    pub error: Option<String>,
}

impl Audit {
    pub fn is_clean(&self) -> bool {
        self.mended == 0 && self.only_in_archive == 0 && self.unreadable.is_empty() && self.error.is_none()
    }
}

/// Who has one object.
#[derive(Default)]
struct Holders {
    archive: bool,
    stores: BTreeSet<NodeName>,
}

impl QueryLog {
    /// Reads every copy of the archived log, and replaces those that are absent or damaged.
    pub async fn check(&self) -> Audit {
        let failed = |error| Audit { error: Some(format!("{error:#}")), ..Audit::default() };
        self.audit(true).await.unwrap_or_else(failed)
    }

    async fn audit(&self, reads: bool) -> Result<Audit> {
        let mended = || self.links.copies.mended.load(Relaxed);
        let (before, round) = (mended(), self.archive_spools().await?.round);
        let scan = Scan::open_objects(&Objects::mending(&self.links), &round, if reads { usize::MAX } else { 0 }).await;
        // What the comparison puts back besides is in no round.
        let mended = mended() - before;
        Ok(Audit { mended, only_in_archive: self.mend(&round, reads).await?, unreadable: scan.losses, error: None })
    }

    /// `round` is the newest. Unless it `reads`, it only compares names. Returns how many objects no store takes.
    pub(crate) async fn mend(&self, round: &Round, reads: bool) -> Result<u64> {
        let (links, objects, mut only_in_archive) = (&*self.links, Objects::mending(&self.links), 0);
        let mut owed = links.ledger.view().record.query_log_owed;
        copy_released_rounds(&objects, round.released).await?;
        for top in [HISTORY, PIECES] {
            let (folders, silent) = list(links, top, false).await?;
            owed.take_if(|_| silent >= COPIES);
            for folder in folders.into_keys() {
                let (found, silent) = list(links, &folder, reads).await?;
                let lacking = found.iter().filter(|(_, holders)| !holders.archive).map(|(name, _)| objects.get(name));
                let put_back = stream::iter(Vec::from_iter(lacking)).buffer_unordered(CONCURRENT_CALLS);
                let is_all_back = put_back.try_fold(true, async |all, got| Ok(all && got.is_some())).await?;
                owed.take_if(|_| silent >= COPIES || !is_all_back);
                for (name, holders) in found {
                    // A store that is away may have the other copy, and no copy is ever taken back.
                    if silent == 0 || holders.stores.is_empty() {
                        match objects.top_up(links, &name, holders.stores).await {
                            Ok(holders) => only_in_archive += u64::from(holders == 0),
                            Err(error) if error.is::<archive::Error>() => return Err(error),
                            // Whoever reads it names the loss.
                            Err(_) => {}
                        }
                    }
                }
            }
        }
        if let Some(since) = owed {
            // The log is whole even if the record cannot say so yet. If the ledger has not heard, the first node tries again.
            links.ledger.submit(Command::ReportArchive(ArchiveReport::QueryLogPutBack(since))).await.ok();
        }
        let problem = (only_in_archive > 0).then(|| "no store takes a copy of part of the query log".to_owned());
        links.copies.are_in_doubt.store(problem.is_some(), Relaxed);
        links.ledger.vitals().set_problem("query log's copies", problem);
        Ok(only_in_archive)
    }

    /// The first node compares the copies after a store has come or gone, or the archive has lost slots. So does any
    /// node that has a doubt. It never returns.
    pub(crate) async fn mend_when_due(&self) {
        let (links, mut known) = (&self.links, Vec::new());
        let (mut compared, mut read, mut took) = (Instant::now(), Instant::now(), Duration::ZERO);
        let (mut looked, mut tried) = (Instant::now(), None);
        loop {
            sleep(PAUSE + std::mem::take(&mut took) * PAUSE_FACTOR).await;
            let view = links.ledger.view();
            let stores = Vec::from_iter(view.nodes.iter().filter(|it| it.info.roles.store).map(|it| it.incarnation));
            let is_first = running(&view).next().is_some_and(|node| node.info.name == *links.name());
            let down = view.nodes.iter().filter(|it| it.info.roles.store && !it.health.up).count();
            // While so many stores are down, a second reading would settle no more than the first.
            let owed = view.record.query_log_owed;
            let is_owed = owed.is_some() && (down < COPIES || owed != tried);
            let has_cause = is_owed || stores != known || compared.elapsed() >= COMPARE_INTERVAL;
            let mut is_due = is_first && view.chain.is_some() && has_cause;
            drop(view);
            if is_first && looked.elapsed() >= links.archive.rest(compared.elapsed(), LOOK_INTERVALS) {
                looked = Instant::now();
                is_due |= self.has_lost_slots().await.unwrap_or(false);
            }
            if !is_due && !links.copies.are_in_doubt.load(Relaxed) {
                continue;
            }
            // Only a reading tells a copy that is damaged, and will never be put back, from one that did not arrive.
            let (began, reads) = (Instant::now(), is_first && (is_owed || read.elapsed() >= READ_INTERVAL));
            match self.audit(reads).await {
                Ok(_) if reads && !is_owed => (known, compared, read) = (stores, began, began),
                Ok(_) => (known, compared, took, tried) = (stores, began, began.elapsed(), owed),
                Err(error) => tracing::warn!(error = format!("{error:#}"), "could not compare the query log's copies"),
            }
        }
    }

    async fn has_lost_slots(&self) -> Result<bool> {
        let listing = self.on_disk(|spool| spool.list(|_| false)).await.map_err(anyhow::Error::msg)?;
        Ok(listing.last_round.map(|round| round.slot) > Some(Head::last_slot(&self.links.archive).await?))
    }
}

/// Gives each round of 0.5.0 an object beside its slot, which stores can then copy.
async fn copy_released_rounds(objects: &Objects, last: u64) -> Result<()> {
    let mut listed = (String::new(), Vec::new());
    for id in (1..=last).map(RoundId::in_slot) {
        let (folder, name) = id.place();
        if listed.0 != folder {
            listed = (folder.clone(), objects.archive.list(&folder).await?);
        }
        if !listed.1.contains(&name) {
            Round::read(objects, id).await?;
        }
    }
    Ok(())
}

/// Everything that the archive or a store has in `folder`, and how many stores have not answered.
async fn list(links: &Links, folder: &str, verifies: bool) -> Result<(BTreeMap<String, Holders>, usize)> {
    let mut found = BTreeMap::<_, Holders>::new();
    for name in links.archive.list(folder).await? {
        found.entry(format!("{folder}/{name}")).or_default().archive = true;
    }
    let call = &List { folder: folder.into(), verifies };
    let lists = stores(links, folder).into_iter().map(|store| async move {
        Some((links.call(&store.name, call, links.timeouts.read).await.flatten().ok()?, store.name))
    });
    let lists = Vec::from_iter(join_all(lists).await.into_iter().flatten());
    let silent = links.ledger.view().nodes.iter().filter(|it| it.info.roles.store).count().saturating_sub(lists.len());
    for (names, store) in lists {
        for name in names {
            found.entry(format!("{folder}/{name}")).or_default().stores.insert(store.clone());
        }
    }
    // Others are partial files, or an operator's.
    found.retain(|name, _| name[folder.len() + 1..].chars().all(|it| it.is_ascii_hexdigit() || it == '-'));
    Ok((found, silent))
}
