//! Compares what the archive and the stores have of the log, newest first, and copies what any of them lacks.

use super::calls::{AllFit, List};
use super::copies::is_ours;
use super::placement::Placer;
use super::share::Need;
use super::{CONCURRENT_CALLS, CONCURRENT_ROUNDS, COPIES, HISTORY, KINDS, Objects, Problem, may_have_copies, sources};
use crate::links::Links;
use crate::round::RoundId;
use anyhow::Result;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::NodeName;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

/// So many objects without their copies may be those of a round that is under way, and are no problem yet.
const FEW: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scope<'a> {
    /// Every object. The archive gets back what it lacks. If it `reads`, a store's copy counts only if it is whole.
    Everything { reads: bool },
    /// The stores' copies, as they will be without one that is `leaving`.
    Stores { leaving: Option<&'a NodeName> },
    /// The copies that fall to this store.
    Own,
    /// The stores' copies, back to a folder that lacks none. An older disk lacks only the newest.
    Newest,
}

#[derive(Default)]
pub(super) struct Findings {
    /// The stores' copies that were read, and how many of each store's were damaged.
    pub copies: u64,
    pub damaged: BTreeMap<NodeName, u64>,
    /// Objects that have been given a further copy.
    pub recopied: u64,
    /// Objects that lack a copy which a store should have taken.
    pub short: u64,
    /// Those of them that no store has.
    pub only_in_archive: u64,
    /// Objects that no store has, since they are past the stores' shares.
    pub past_share: u64,
    /// Whether a store that is leaving has a copy that no other store has, or may have one.
    pub needs_leaver: bool,
    /// Whether the archive still lacks something that a store has listed.
    pub is_archive_owed: bool,
    /// The nodes that may have copies, and have not said which.
    pub silent: BTreeSet<NodeName>,
    /// Whether this store has failed to list or to take a copy.
    pub has_failed_itself: bool,
    pub rounds: BTreeSet<RoundId>,
}

/// Who has one object.
#[derive(Default)]
struct Holders {
    archive: bool,
    stores: BTreeSet<NodeName>,
}

type Listing = BTreeMap<String, Holders>;

struct Comparison<'a> {
    links: &'a Links,
    objects: &'a Objects,
    scope: Scope<'a>,
    placer: Placer<'a>,
    /// The stores that are down, or have not given a listing. They are asked no more.
    silent: Mutex<BTreeSet<NodeName>>,
    /// The nodes that are not waited for while they are silent: former stores, and those that stay down.
    written_off: BTreeSet<NodeName>,
    /// How many objects it has had to copy.
    lacking: Mutex<usize>,
    findings: Mutex<Findings>,
}

pub(super) async fn compare(links: &Arc<Links>, scope: Scope<'_>) -> Result<Findings> {
    let began = Instant::now();
    let (objects, leaving) = match scope {
        Scope::Everything { .. } => (Objects::mending(links), None),
        Scope::Stores { leaving } => (Objects::of(links), leaving),
        Scope::Own | Scope::Newest => (Objects::of(links), None),
    };
    let comparison = Comparison::new(links, &objects, scope, leaving);
    for kind in KINDS {
        comparison.mend_kind(kind).await?;
    }
    let (silent, failed) = (comparison.silent.into_inner(), comparison.placer.failed.into_inner());
    let mut findings = comparison.findings.into_inner();
    findings.has_failed_itself = silent.contains(links.name()) || (findings.short > 0 && failed.contains(links.name()));
    let is_complete = matches!(scope, Scope::Everything { .. });
    if is_complete || findings.short > 0 {
        links.upkeep.is_in_doubt.store(findings.short > 0, Relaxed);
        Problem::Short.set(links, findings.short > 0);
    }
    if is_complete && findings.past_share == 0 && findings.only_in_archive == 0 {
        let (stores, call) = (answering(links, &silent), &AllFit(began.elapsed()));
        join_all(stores.iter().map(|store| links.call(store, call, links.timeouts.collect))).await;
    }
    Ok(Findings { silent, ..findings })
}

/// The round with the highest number that a store has.
pub(crate) async fn newest_on_stores(links: &Arc<Links>) -> Option<RoundId> {
    let objects = Objects::of(links);
    let comparison = Comparison::new(links, &objects, Scope::Newest, None);
    for folder in comparison.list_stores(HISTORY, false).await.into_keys().rev() {
        let rounds = comparison.list_stores(&folder, false).await;
        if let Some(newest) = rounds.keys().filter_map(|name| RoundId::parse(name)).max() {
            return Some(newest);
        }
    }
    None
}

impl<'a> Comparison<'a> {
    fn new(links: &'a Links, objects: &'a Objects, scope: Scope<'a>, leaving: Option<&NodeName>) -> Self {
        let view = links.ledger.view();
        let down = view.nodes.iter().filter(|it| may_have_copies(it) && !it.health.up).map(|it| it.info.name.clone());
        let former = view.nodes.iter().filter(|it| !it.info.roles.store).map(|it| it.info.name.clone());
        let written_off =
            former.chain(links.upkeep.gone.lock().iter().filter(|it| !view.nodes.is_up(it)).cloned()).collect();
        let (placer, silent) = (Placer::new(links, objects, false, leaving), Mutex::new(down.collect()));
        Self {
            links,
            objects,
            scope,
            placer,
            silent,
            written_off,
            lacking: Mutex::default(),
            findings: Mutex::default(),
        }
    }

    async fn mend_kind(&self, kind: &str) -> Result<()> {
        self.placer.full.lock().clear();
        self.placer.crowded.lock().clear();
        let width = if kind == HISTORY { CONCURRENT_ROUNDS } else { CONCURRENT_CALLS };
        let reads = self.scope == Scope::Everything { reads: true };
        let folders = Vec::from_iter(self.list(kind, false).await?.into_keys().rev());
        // A listing that is not being awaited would run out of time.
        for some in folders.chunks(if reads || self.scope == Scope::Newest { 1 } else { CONCURRENT_CALLS }) {
            let listings = futures::future::try_join_all(some.iter().map(|folder| self.list(folder, reads))).await?;
            let found = Vec::from_iter(listings.into_iter().flat_map(|listing| listing.into_iter().rev()));
            let (had_own, before) =
                (found.iter().any(|(_, holders)| holders.stores.contains(self.links.name())), *self.lacking.lock());
            let mended = stream::iter(found).map(|(name, holders)| self.mend(name, holders));
            mended.buffer_unordered(width).try_collect::<()>().await?;
            if self.scope == Scope::Newest && had_own && *self.lacking.lock() == before {
                break;
            }
        }
        Ok(())
    }

    async fn mend(&self, name: String, holders: Holders) -> Result<()> {
        if let Scope::Everything { reads } = self.scope {
            let is_archived = holders.archive || self.objects.get(&name).await?.is_some();
            let mut findings = self.findings.lock();
            findings.is_archive_owed |= !is_archived;
            findings.rounds.extend(RoundId::parse(&name).filter(|_| reads));
        }
        if matches!(self.scope, Scope::Everything { .. }) && holders.stores.len() > COPIES {
            self.placer.take_back_surplus(&name, &holders.stores).await;
        }
        let Some(need) = self.need(&name, &holders.stores) else { return Ok(()) };
        // Whoever reads one that has no whole copy names the loss.
        let Some(placed) = self.placer.place(&name, &holders.stores, need).await? else { return Ok(()) };
        if placed.has_gained || placed.is_short {
            self.note_lacking();
        }
        let mut findings = self.findings.lock();
        findings.recopied += u64::from(placed.has_gained);
        findings.short += u64::from(placed.is_short);
        if placed.copies == 0 && placed.is_short {
            findings.only_in_archive += u64::from(holders.stores.is_empty());
            findings.needs_leaver |= matches!(self.scope, Scope::Stores { leaving: Some(leaver) }
                if holders.stores.contains(leaver) || self.silent.lock().contains(leaver));
        } else if placed.copies == 0 && holders.stores.is_empty() {
            findings.past_share += 1;
        }
        Ok(())
    }

    /// `None` if the object is to get no copy now. A silent store may have one, and may be about to come back.
    fn need(&self, name: &str, holders: &BTreeSet<NodeName>) -> Option<Need> {
        let awaited = self.silent.lock().difference(&self.written_off).count();
        let staying = || self.placer.count_staying(name, holders);
        let is_due = match self.scope {
            Scope::Own => self.placer.target(name, holders).as_ref() == Some(self.links.name()),
            Scope::Newest => staying() + awaited < COPIES,
            Scope::Stores { leaving: Some(_) } => true,
            _ if awaited == 0 && !self.links.upkeep.gone.lock().is_empty() && staying() > 0 => {
                return Some(Need::StandIn);
            }
            _ => awaited == 0 || staying() == 0,
        };
        is_due.then_some(Need::Repair)
    }

    fn note_lacking(&self) {
        let mut lacking = self.lacking.lock();
        *lacking += 1;
        // The doubt has it finished, and the problem withdrawn, even if this comparison is given up.
        if *lacking == FEW + 1 && matches!(self.scope, Scope::Everything { .. }) {
            self.links.upkeep.is_in_doubt.store(true, Relaxed);
            Problem::Short.set(self.links, true);
        }
    }

    /// Everything that the archive or a store has in `folder`.
    async fn list(&self, folder: &str, verifies: bool) -> Result<Listing> {
        // The archive gets an object first, so this order shows none as lacking there that is only new.
        let mut found = self.list_stores(folder, verifies).await;
        for name in self.links.archive.list(folder).await?.iter().filter(|name| is_ours(name)) {
            found.entry(format!("{folder}/{name}")).or_default().archive = true;
        }
        Ok(found)
    }

    async fn list_stores(&self, folder: &str, verifies: bool) -> Listing {
        let (links, call, mut found) = (self.links, &List { folder: folder.into(), verifies }, Listing::new());
        let timeout = if self.scope == Scope::Newest { links.timeouts.collect } else { links.timeouts.read };
        let stores = answering(links, &self.silent.lock());
        let replies = join_all(stores.iter().map(|store| links.call(store, call, timeout))).await;
        for (store, reply) in stores.into_iter().zip(replies) {
            match reply.flatten() {
                Ok(names) => {
                    let findings = &mut *self.findings.lock();
                    findings.copies += if verifies { names.len() as u64 } else { 0 };
                    for (name, is_whole) in names {
                        if is_whole {
                            found.entry(name).or_default().stores.insert(store.clone());
                        } else {
                            tracing::warn!(%store, name, "a store's copy of the query log is damaged");
                            *findings.damaged.entry(store.clone()).or_default() += 1;
                        }
                    }
                }
                Err(_) => {
                    self.placer.failed.lock().insert(store.clone());
                    self.silent.lock().insert(store);
                }
            }
        }
        found
    }
}

/// The nodes that may have copies, are up, and are not `silent`.
fn answering(links: &Links, silent: &BTreeSet<NodeName>) -> Vec<NodeName> {
    sources(links, HISTORY).into_iter().filter(|store| !silent.contains(store)).collect()
}
