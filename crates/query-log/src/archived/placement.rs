//! Which stores get a copy of an object. New objects and repairs both go by this.

use super::calls::{Keep, TakeBack};
use super::share::{Need, Verdict};
use super::{COPIES, Objects, fetch, stores};
use crate::links::Links;
use anyhow::Result;
use futures::future::join_all;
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
    /// The stores whose copies are about to go.
    leaving: BTreeSet<NodeName>,
    pub failed: Mutex<BTreeSet<NodeName>>,
    /// The newest object that each has found too old.
    pub full: Mutex<BTreeMap<NodeName, String>>,
    /// Those that have no room for copies that stand in.
    pub crowded: Mutex<BTreeSet<NodeName>>,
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
        let (failed, full, crowded) = Default::default();
        Self { links, objects, leaving, failed, full, crowded }
    }

    /// The stores that stay: those among `holders`, and the others.
    fn split(&self, name: &str, holders: &BTreeSet<NodeName>) -> (Vec<NodeInfo>, Vec<NodeInfo>) {
        let staying = stores(self.links, name).into_iter().filter(|store| !self.leaving.contains(&store.name));
        staying.partition(|store| holders.contains(&store.name))
    }

    /// How many of `holders` are stores that stay.
    pub fn count_staying(&self, name: &str, holders: &BTreeSet<NodeName>) -> usize {
        self.split(name, holders).0.len()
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
    pub async fn place(&self, name: &str, holders: &BTreeSet<NodeName>, need: Need) -> Result<Option<Placed>> {
        let ((mut have, mut lack), mut keep, mut declined, mut has_failed) =
            (self.split(name, holders), None, 0, false);
        while let Some(store) = next(&have, &lack).map(|nth| lack.remove(nth)) {
            let verdict = if self.failed.lock().contains(&store.name) {
                None
            } else if self.is_too_old(name, &store.name) {
                Some(Verdict::TooOld)
            } else if need == Need::StandIn && self.crowded.lock().contains(&store.name) {
                Some(Verdict::NotNeeded)
            } else {
                if keep.is_none() {
                    let bytes = self.objects.get_from(holders, name).await?;
                    keep = bytes.map(|bytes| Keep { name: name.into(), bytes, need });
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

    /// Has the `holders` that are not needed remove their copies, once the others' have been read whole.
    ///
    /// Those that stay are the first in the draw, so two nodes that do this at once spare the same ones.
    pub async fn take_back_surplus(&self, name: &str, holders: &BTreeSet<NodeName>) {
        let (mut needed, mut surplus) = (Vec::new(), self.split(name, holders).0);
        while let Some(nth) = next(&needed, &surplus) {
            needed.push(surplus.remove(nth));
        }
        let reads = || join_all(needed.iter().map(|store| fetch(self.links, &store.name, name)));
        if !surplus.is_empty() && reads().await.iter().all(Option::is_some) {
            let call = &TakeBack(name.into());
            join_all(surplus.iter().map(|store| self.links.call(&store.name, call, self.links.timeouts.read))).await;
        }
    }

    async fn send(&self, store: &NodeName, keep: &Keep) -> Option<Verdict> {
        // A store whose share is full reads the archive first. If none took the last round in time, all disks may be slow.
        let is_prompt = keep.need == Need::New && !super::Problem::Spooled.holds(self.links);
        let wait = if is_prompt { self.links.timeouts.collect } else { self.links.timeouts.read };
        let patience = wait + Duration::from_secs(keep.bytes.len() as u64 / SLOWEST_BYTES_A_SECOND);
        let reply = self.links.transfer(store, keep, patience).await.flatten();
        match &reply {
            Ok(Verdict::TooOld) if !self.is_too_old(&keep.name, store) => {
                self.full.lock().insert(store.clone(), keep.name.clone());
            }
            Ok(Verdict::NotNeeded) => _ = self.crowded.lock().insert(store.clone()),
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
