//! The log's lasting objects: rounds and pieces. Each has a name of its own, and a copy in the archive and on two stores.

mod copies;
mod mend;

pub(crate) use copies::Copies;
pub use mend::Audit;

use crate::links::Links;
use anyhow::{Context, Result};
use archive::{Archive, Error};
use bytes::Bytes;
use copies::{Fetch, Keep};
use futures::{StreamExt, stream};
use ledger::{NodeInfo, NodeName};
use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Both have folders, which have the objects.
pub(crate) const HISTORY: &str = "query-log/history";
pub(crate) const PIECES: &str = "query-log/pieces";

/// The stores that keep an object.
const COPIES: usize = 2;

const CONCURRENT_CALLS: usize = 8;

/// A store may be silent for a second longer for each of these, since it syncs its copy.
const SLOWEST_BYTES_A_SECOND: u64 = 256 << 10;

#[derive(Clone)]
pub(crate) struct Objects {
    pub archive: Archive,
    /// `None` for a command that runs without a cluster.
    links: Option<Arc<Links>>,
    must_mend: bool,
}

impl Objects {
    pub fn of(links: &Arc<Links>) -> Self {
        Self { links: Some(links.clone()), ..Self::only_in(&links.archive) }
    }

    /// For a caller who relies on the archive to have whatever it has read.
    pub fn mending(links: &Arc<Links>) -> Self {
        Self { must_mend: true, ..Self::of(links) }
    }

    pub fn only_in(archive: &Archive) -> Self {
        Self { archive: archive.clone(), links: None, must_mend: false }
    }

    /// `None` if no copy is whole. One that only a store has is put back in the archive, if that takes it.
    pub async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let links = match (self.archive.get(name).await, &self.links) {
            (Ok(None) | Err(Error::Damaged { .. }), Some(links)) => links,
            (Err(Error::Damaged { .. }), None) => return Ok(None),
            (found, _) => return Ok(found?),
        };
        let fetch = |store: NodeInfo| async move {
            links.transfer(&store.name, &Fetch(name.into()), links.timeouts.read).await.flatten().ok()?
        };
        let replies = stream::iter(stores(links, name)).map(fetch).buffer_unordered(CONCURRENT_CALLS);
        let Some(bytes) = replies.filter_map(ready).next().await else { return Ok(None) };
        // An archive seldom loses just one.
        links.copies.are_in_doubt.store(true, Relaxed);
        match self.archive.put(name, bytes.clone()).await {
            Ok(()) => {
                tracing::warn!(name, "put an object of the query log back in the archive");
                links.copies.mended.fetch_add(1, Relaxed);
            }
            Err(error) if self.must_mend => return Err(error.into()),
            Err(_) => {}
        }
        Ok(Some(bytes))
    }

    /// Gives new objects their copies on stores. What fails is made up for in the background.
    pub async fn replicate(&self, names: Vec<String>) {
        let Some(links) = &self.links else { return };
        for name in names {
            if !self.top_up(links, &name, BTreeSet::new()).await.is_ok_and(|holders| holders > 0) {
                links.copies.are_in_doubt.store(true, Relaxed);
            }
        }
    }

    /// Reads an object back, and sends it to stores until enough have it beside `holders`. Returns how many then do.
    async fn top_up(&self, links: &Links, name: &str, holders: BTreeSet<NodeName>) -> Result<usize> {
        let (mut have, mut lack): (Vec<_>, Vec<_>) =
            stores(links, name).into_iter().partition(|store| holders.contains(&store.name));
        if have.len() >= COPIES || lack.is_empty() {
            return Ok(have.len());
        }
        let keep = Keep(name.into(), self.get(name).await?.with_context(|| format!("{name} has no whole copy"))?);
        let timeout = links.timeouts.collect + Duration::from_secs(keep.1.len() as u64 / SLOWEST_BYTES_A_SECOND);
        while have.len() < COPIES && !lack.is_empty() {
            let is_apart = |store: &NodeInfo| !have.iter().any(|holder| holder.shares_zone_with(store));
            let store = lack.remove(lack.iter().position(is_apart).unwrap_or(0));
            if links.transfer(&store.name, &keep, timeout).await.flatten().is_ok() {
                have.push(store);
            }
        }
        Ok(have.len())
    }
}

/// The stores that are up, in the order in which they are given an object.
fn stores(links: &Links, name: &str) -> Vec<NodeInfo> {
    let view = links.ledger.view();
    store::stores_by_draw(&view.nodes, jobs::scatter(name)).into_iter().map(|store| store.info.clone()).collect()
}
