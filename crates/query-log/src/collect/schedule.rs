//! When a node collects: once its own spool has waited for a while, and soon after any node has stopped or started.
//!
//! Nodes wait longer the later they come by name, so one usually collects for all, and any other steps in.

use crate::QueryLog;
use crate::links::{has_spool, running};
use crate::spool::Spool;
use ledger::{Incarnation, NodeName};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long entries wait for the first node's round.
const INTERVAL: Duration = Duration::from_secs(20);

/// How much longer each further node waits. It is also the least pause between a node's rounds.
const TURN: Duration = Duration::from_secs(2);

/// The nodes after so many all wait equally long, which keeps the wait well under a minute.
const TURNS: usize = 8;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A node's problem while its spool has entries that a round has failed to archive.
pub const WAITS_FOR_ARCHIVE: &str = "its query log waits for the archive";

impl QueryLog {
    /// It never returns.
    pub(crate) async fn collect_when_due(&self) {
        let (mut known, mut due, mut earliest) = (Vec::new(), None::<Instant>, Instant::now());
        loop {
            sleep(POLL_INTERVAL).await;
            let Some((place, running)) = self.place_among_running() else { continue };
            let (now, stagger) = (Instant::now(), TURN * place.min(TURNS) as u32);
            if self.was_collected.swap(false, Relaxed) {
                (due, earliest) = (None, now + TURN);
                self.links.ledger.vitals().set_problem("query log's archive", None);
            }
            // After a node has stopped or started, some entries may have only one copy.
            let has_changed = std::mem::replace(&mut known, running) != known;
            let has_entries = self.has_entries().await;
            let wait = match has_changed || (has_entries && self.links.spool.was_full.swap(false, Relaxed)) {
                true => Some(stagger),
                false => has_entries.then_some(INTERVAL + stagger),
            };
            due = due.into_iter().chain(wait.map(|wait| now + wait)).min();
            if due.is_none_or(|due| now < due.max(earliest)) {
                continue;
            }
            match self.collect_if(|| !self.was_collected.load(Relaxed)).await {
                Ok(()) => due = None,
                Err(error) => {
                    tracing::warn!(error = format!("{error:#}"), "could not archive the query log yet");
                    self.links.ledger.vitals().set_problem("query log's archive", Some(WAITS_FOR_ARCHIVE.into()));
                }
            }
            earliest = Instant::now() + TURN + stagger;
        }
    }

    /// The round that it waits for may take this node's entries as well, so it asks then whether its own `is_needed`.
    pub(crate) async fn collect_if(&self, is_needed: impl Fn() -> bool) -> anyhow::Result<()> {
        let turn = self.take_turn().await?;
        if is_needed() { self.write_rounds(turn).await.map(drop) } else { Ok(()) }
    }

    /// `None` if this node has no spool, or has not joined. One that the ledger lists as down comes last.
    fn place_among_running(&self) -> Option<(usize, Vec<(NodeName, Incarnation)>)> {
        let view = self.links.ledger.view();
        view.nodes.get(self.links.name()).filter(|node| has_spool(node) && view.chain.is_some())?;
        let running = Vec::from_iter(running(&view).map(|node| (node.info.name.clone(), node.incarnation)));
        Some((running.iter().position(|(name, _)| name == self.links.name()).unwrap_or(TURNS), running))
    }

    async fn has_entries(&self) -> bool {
        // A witness that has missed a round would otherwise keep its mark, and call that stream overdue.
        let is_in_use = |spool: &Spool| Ok(!spool.streams()?.is_empty() || !spool.marks()?.is_empty());
        self.writers.iter().any(|writer| !writer.marks.is_empty()) || self.on_disk(is_in_use).await == Ok(true)
    }
}
