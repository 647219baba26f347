//! Which stores get a copy of an object. New objects and repairs both go by this.

use super::calls::Keep;
use super::share::Verdict;
use super::{COPIES, Objects, stores};
use crate::links::Links;
use anyhow::Result;
use ledger::{NodeInfo, NodeName};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A store may be silent for a second longer for each of these, since it syncs its copy.
const SLOWEST_BYTES_A_SECOND: u64 = 256 << 10;

/// Places objects, the newest first. A store that fails, or has no room for older ones, is asked no more.
pub(super) struct Placer<'a> {
    links: &'a Links,
    objects: &'a Objects,
    /// Whether the spools wait for these objects.
    are_new: bool,
    /// The stores whose copies are about to go.
    leaving: BTreeSet<NodeName>,
    pub failed: Mutex<BTreeSet<NodeName>>,
    /// The newest object that each has found too old.
    pub full: Mutex<BTreeMap<NodeName, String>>,
}

/// How an object stands afterwards.
pub(super) struct Placed {
    /// The stores that have it, and stay.
    pub copies: usize,
    /// Whether it needed a further one, and got it.
    pub has_gained: bool,
    /// Those that lack it because it is past their share.
    pub declined: usize,
    /// Whether it lacks a copy that a store should have taken.
    pub is_short: bool,
}

impl<'a> Placer<'a> {
    pub fn new(links: &'a Links, objects: &'a Objects, are_new: bool, leaving: Option<&NodeName>) -> Self {
        let view = links.ledger.view();
        let draining = view.nodes.iter().filter(|node| node.draining && !are_new).map(|node| &node.info.name);
        let leaving = draining.chain(leaving).cloned().collect();
        Self { links, objects, are_new, leaving, failed: Default::default(), full: Default::default() }
    }

    /// The stores that stay: those among `holders`, and the others.
    fn split(&self, name: &str, holders: &BTreeSet<NodeName>) -> (Vec<NodeInfo>, Vec<NodeInfo>) {
        let staying = stores(self.links, name).into_iter().filter(|store| !self.leaving.contains(&store.name));
        staying.partition(|store| holders.contains(&store.name))
    }

    fn is_too_old(&self, name: &str, store: &NodeName) -> bool {
        self.full.lock().get(store).is_some_and(|refused| name < refused.as_str())
    }

    /// The store that would be asked first, if the object needs another copy.
    pub fn target(&self, name: &str, holders: &BTreeSet<NodeName>) -> Option<NodeName> {
        let (have, mut lack) = self.split(name, holders);
        lack.retain(|store| !self.is_too_old(name, &store.name));
        next(&have, &lack).map(|nth| lack[nth].name.clone())
    }

    /// Sends an object to stores until enough have it beside `holders`. `None` if it has no whole copy.
    pub async fn place(&self, name: &str, holders: &BTreeSet<NodeName>) -> Result<Option<Placed>> {
        let ((mut have, mut lack), mut keep, mut declined, mut has_failed) =
            (self.split(name, holders), None, 0, false);
        while let Some(store) = next(&have, &lack).map(|nth| lack.remove(nth)) {
            let verdict = if self.failed.lock().contains(&store.name) {
                None
            } else if self.is_too_old(name, &store.name) {
                Some(Verdict::TooOld)
            } else {
                if keep.is_none() {
                    let bytes = self.objects.get_from(holders, name).await?;
                    keep = bytes.map(|bytes| Keep { name: name.into(), bytes, is_new: self.are_new });
                }
                let Some(keep) = &keep else { return Ok(None) };
                self.send(&store.name, keep).await
            };
            match verdict {
                Some(Verdict::Kept) => have.push(store),
                Some(_) => declined += 1,
                None => has_failed = true,
            }
        }
        let has_gained = have.iter().any(|store| !holders.contains(&store.name));
        Ok(Some(Placed { copies: have.len(), has_gained, declined, is_short: has_failed && have.len() < COPIES }))
    }

    async fn send(&self, store: &NodeName, keep: &Keep) -> Option<Verdict> {
        // A store whose share is full reads the archive first. If none took the last round in time, all disks may be slow.
        let is_prompt = self.are_new && !super::Problem::Spooled.holds(self.links);
        let wait = if is_prompt { self.links.timeouts.collect } else { self.links.timeouts.read };
        let patience = wait + Duration::from_secs(keep.bytes.len() as u64 / SLOWEST_BYTES_A_SECOND);
        let reply = self.links.transfer(store, keep, patience).await.flatten();
        match &reply {
            Ok(Verdict::TooOld) if !self.is_too_old(&keep.name, store) => {
                self.full.lock().insert(store.clone(), keep.name.clone());
            }
            Err(error) if self.failed.lock().insert(store.clone()) => {
                tracing::warn!(%store, error, "a store does not take a copy of the query log");
            }
            _ => {}
        }
        reply.ok()
    }
}

/// The place in `lack` of the store that gets the next copy. Copies in one zone are enough only if there is no other.
fn next(have: &[NodeInfo], lack: &[NodeInfo]) -> Option<usize> {
    let is_apart = |store: &NodeInfo| !have.iter().any(|holder| holder.shares_zone_with(store));
    let apart = lack.iter().position(is_apart);
    match have {
        [first, rest @ ..] if have.len() >= COPIES => {
            apart.filter(|_| rest.iter().all(|it| it.shares_zone_with(first)))
        }
        _ => apart.or((!lack.is_empty()).then_some(0)),
    }
}
