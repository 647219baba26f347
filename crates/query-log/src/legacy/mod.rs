//! Moves the logs of 0.4.0 and earlier into the archive. Nothing outside this folder knows their forms.
//!
//! Each node moves its own `spools`, one node moves the `pieces` in the stores, and `restore` moves a `backup`. Every step
//! writes to the archive before it removes anything, and a step that is repeated only adds entries that readers join.

mod backup;
mod lapses;
mod pieces;
mod spools;

pub use backup::restore;
pub(crate) use spools::spool_files;

use crate::collect::Collected;
use crate::line::{Damaged, Splitter};
use crate::links::{Links, running};
use crate::piece::Packer;
use crate::{Entry, Loss, QueryLog};
use anyhow::Result;
use bytes::Bytes;
use futures::{Stream, StreamExt};
use jiff::Timestamp;
use ledger::{NodeName, State};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use store::Store;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The pause after steps that moved nothing, once the first minute is over.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// For so long after its start a node expects the others to move their parts, and then the next in line may take over.
const PATIENCE: Duration = Duration::from_secs(60);

/// How far the move has come.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Migration {
    /// The earlier version answered nothing after this.
    began: Option<Timestamp>,
    /// The nodes that have moved their spools, and whether each had all that the ledger expected.
    spools: BTreeMap<NodeName, bool>,
    /// What is not moved yet. A cluster that is restored meanwhile has only this word of it.
    waiting: Vec<Loss>,
}

/// It never returns.
pub(crate) async fn migrate(log: Arc<QueryLog>, store: Arc<dyn Store>) {
    let links = &log.links;
    let (mut progressed, mut left, mut has_moved_spool) = (Instant::now(), None, false);
    loop {
        let steps = async {
            has_moved_spool = has_moved_spool || spools::move_own(&log).await?;
            pieces::move_strays(&log, &*store).await?;
            let view = links.ledger.view();
            let remaining = view.query_log.pieces.len() + view.query_log.spools.by_node.len();
            if left.replace(remaining) != Some(remaining) {
                progressed = Instant::now();
            }
            let line = Vec::from_iter(running(&view).map(|node| &node.info.name));
            let is_ours = remaining > 0 && jobs::falls_to(links.name(), &line, progressed.elapsed(), PATIENCE);
            drop(view);
            if is_ours { pieces::move_some(&log, &*store).await } else { Ok(false) }
        };
        match steps.await {
            Ok(true) => continue,
            Ok(false) => {}
            Err(error) => tracing::warn!(error = format!("{error:#}"), "could not move the old query log yet"),
        }
        sleep(if progressed.elapsed() < PATIENCE { POLL_INTERVAL } else { RETRY_INTERVAL }).await;
    }
}

/// Whether a reader may soon find more of the old log in the archive.
pub(crate) fn is_under_way(links: &Links, collected: &Collected) -> bool {
    let (view, migration) = (links.ledger.view(), &collected.round.books.migration);
    let is_readable = |id| view.files.get(id).is_some_and(|file| file.copies_up(&view.nodes) > 0);
    let is_awaited = |node| view.nodes.is_up(node) && !migration.spools.contains_key(node);
    !collected.migrating.is_empty()
        || view.query_log.pieces.keys().copied().any(is_readable)
        || view.query_log.spools.by_node.keys().any(is_awaited)
}

/// What the archive lacks of the old log.
pub(crate) fn losses(view: &State, collected: &Collected, now: Timestamp) -> Vec<Loss> {
    let migration = &collected.round.books.migration;
    let unmoved = collected.migrating.iter().map(|node| Loss {
        since: None,
        until: now,
        node: Some(node.clone()),
        error: "the node has not moved the spool of its earlier version to the archive yet".into(),
    });
    let others = if is_listed(view) { waiting(view, migration, now) } else { migration.waiting.clone() };
    unmoved.chain(others).collect()
}

impl Migration {
    /// The first round of an upgraded cluster says what is yet to be moved, whichever node writes it and why.
    pub fn begin(&mut self, view: &State, now: Timestamp) {
        if self.began.is_none() && is_listed(view) {
            (self.began, self.waiting) = (Some(now), waiting(view, self, now));
        }
    }
}

fn is_listed(view: &State) -> bool {
    !view.query_log.pieces.is_empty() || !view.query_log.spools.by_node.is_empty()
}

/// The losses that the ledger's old state stands for.
fn waiting(view: &State, migration: &Migration, now: Timestamp) -> Vec<Loss> {
    let began = migration.began.unwrap_or(now);
    let mut losses = pieces::losses(view, began);
    losses.extend(lapses::losses(view, began, |node| migration.spools.get(node) == Some(&true)));
    losses
}

/// Entries and losses, from the lines of spools and pieces.
struct Import {
    packer: Packer,
    losses: Vec<Loss>,
}

impl Import {
    fn new(archive: &archive::Archive) -> Self {
        Self { packer: Packer::new(Some(archive)), losses: Vec::new() }
    }

    /// Takes the lines of one file. Returns whether none was damaged, or why the file could not be read to its end.
    async fn add_lines(&mut self, parts: impl Stream<Item = Result<Bytes>>) -> Result<Result<bool>> {
        let (mut parts, mut splitter, mut is_whole) = (std::pin::pin!(parts), Splitter::default(), true);
        loop {
            let part = match parts.next().await.transpose() {
                Ok(part) => part,
                Err(error) => return Ok(Err(error)),
            };
            block_in_place(|| {
                splitter.push(part.as_deref().unwrap_or_default(), part.is_none(), |text, _| {
                    is_whole &= text.and_then(|text| self.add_text(text, is_whole)).is_ok();
                });
            });
            self.packer.pack_if_full().await?;
            if part.is_none() {
                return Ok(Ok(is_whole));
            }
        }
    }

    /// A text that is no JSON was cut short before it counted.
    fn add_text(&mut self, text: &[u8], is_whole: bool) -> Result<(), Damaged> {
        if let Ok(entry) = serde_json::from_slice(text) {
            self.add(entry);
        } else if let Ok(loss) = serde_json::from_slice::<Loss>(text) {
            // A restore's gap would stand for a restored log that is whole.
            self.losses.extend((is_whole || !loss.is_restore_gap()).then_some(loss));
        } else if serde_json::from_slice::<serde::de::IgnoredAny>(text).is_ok() {
            return Err(Damaged);
        }
        Ok(())
    }

    fn add(&mut self, entry: Entry) {
        // The backups of 0.2.0 note a loss as an entry with no user.
        if entry.user.is_empty() {
            let error = format!("{}: {}", entry.request, entry.error.unwrap_or_default());
            self.losses.push(Loss { since: None, until: entry.time, node: None, error });
        } else {
            self.packer.add(entry);
        }
    }
}
