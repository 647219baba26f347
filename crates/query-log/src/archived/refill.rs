//! A store's own part: it has its copies back before it is ready, and keeps them within its share.

use super::compare::{Scope, compare};
use super::copies::Copies;
use super::mend::copy_released_rounds;
use super::{Objects, PAST_SHARE, Problem, may_have_copies};
use crate::QueryLog;
use crate::round::Head;
use crate::spool::unless_absent;
use anyhow::{Result, ensure};
use net::durable;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, path::PathBuf};
use tokio::time::sleep;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The least pause between two counts of the copies. It is longer by so many times what the last one took.
const TRIM_INTERVAL: Duration = Duration::from_secs(5);
const TRIM_FACTOR: u32 = 1000;

/// What a store knows of its copies since it started.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Refill {
    /// The disk has never had them all.
    NewDisk,
    /// It may be an older image, which lacks the newest.
    Unchecked,
    Done,
}

impl Refill {
    pub fn at_start(copies: &Copies) -> Self {
        if copies.dir.exists() && !mark(copies).exists() {
            return Self::Unchecked;
        }
        if let Err(error) = durable::write(&mark(copies), &[]) {
            tracing::warn!(%error, "cannot note that this disk lacks its copies of the query log");
        }
        Self::NewDisk
    }
}

/// An empty file that carries the wait of a new disk over a restart.
fn mark(copies: &Copies) -> PathBuf {
    copies.dir.with_extension("refill")
}

impl QueryLog {
    /// Whether this node may lack copies, or has yet to hand them on, so that no other disk should be replaced yet.
    ///
    /// One that has only restarted does not wait for an archive that is in trouble.
    pub fn awaits_copies(&self) -> bool {
        let refill = *self.links.upkeep.refill.lock();
        refill == Refill::NewDisk || (refill == Refill::Unchecked && !self.has_archive_trouble())
    }

    /// It ends once this node has its copies. One that has given up the store role hands its own on.
    pub(crate) async fn refill(&self) {
        let (links, refill) = (&self.links, *self.links.upkeep.refill.lock());
        Problem::NewDisk.set(links, refill == Refill::NewDisk);
        let (is_store, has_been_store) = loop {
            let view = links.ledger.view();
            let own = view.nodes.get(links.name()).filter(|it| it.incarnation == links.ledger.vitals().incarnation());
            if let Some(own) = own.filter(|own| own.health.up && view.chain.is_some()) {
                break (own.info.roles.store, may_have_copies(own));
            }
            drop(view);
            sleep(POLL_INTERVAL).await;
        };
        let scopes: &[_] = match (is_store, refill) {
            // Its own come first, so that the new stores of a restored cluster share the work.
            (true, Refill::NewDisk) => &[Scope::Own, Scope::Stores { leaving: None }],
            (true, Refill::Unchecked) => &[Scope::Newest],
            (false, _) if has_been_store => &[Scope::Stores { leaving: None }],
            _ => &[],
        };
        while let Err(error) = self.compare_at_start(scopes).await {
            tracing::warn!(error = format!("{error:#}"), "could not compare this node's copies of the query log yet");
            if !is_store || refill != Refill::NewDisk {
                links.upkeep.is_in_doubt.store(true, Relaxed);
                break;
            }
            sleep(RETRY_INTERVAL).await;
        }
        *links.upkeep.refill.lock() = Refill::Done;
        Problem::NewDisk.set(links, false);
        let end = move |copies: &Copies| {
            is_store.then(|| durable::create_dir(&copies.dir)).transpose()?;
            unless_absent(fs::remove_file(mark(copies)))
        };
        // Otherwise the next start compares again.
        links.upkeep.share.copies.run(end).await.ok();
    }

    async fn compare_at_start(&self, scopes: &[Scope<'_>]) -> Result<()> {
        if scopes.contains(&Scope::Own) {
            let objects = &Objects::mending(&self.links);
            let copied = async {
                copy_released_rounds(objects, Head::load(objects, self.links.clock.now()).await?.round.released).await
            };
            // A round that cannot be decoded is named by whoever reads it.
            copied.await.or_else(|error| if error.is::<archive::Error>() { Err(error) } else { Ok(()) })?;
        }
        for &scope in scopes {
            ensure!(!compare(&self.links, scope).await?.has_failed_itself, "it cannot list or take them");
        }
        Ok(())
    }

    /// Keeps the copies within their share, and the node's problems true to that. It never returns.
    pub(crate) async fn watch_share(&self) {
        let share = &self.links.upkeep.share;
        let trim = async {
            loop {
                let warn =
                    |error: &anyhow::Error| tracing::warn!(%error, "could not drop the query log's oldest copies");
                let took = share.trim().await.inspect_err(warn).unwrap_or_default();
                sleep(TRIM_INTERVAL + took * TRIM_FACTOR).await;
            }
        };
        let report = async {
            loop {
                let problem = share.dropped_until().map(|time| format!("{PAST_SHARE} {time:.0}"));
                self.links.ledger.vitals().set_problem("query log's share", problem);
                sleep(RETRY_INTERVAL).await;
            }
        };
        tokio::join!(trim, report);
    }
}
