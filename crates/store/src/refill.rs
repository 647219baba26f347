//! Whether a store that started without its copies has them back, so that the next disk can be replaced.
//!
//! The ledger forgets who had a lost copy, and repair may make it anywhere. So such a store waits until no file is left
//! that is short of copies on stores that are up, and has none here. A file that no such store has cannot be repaired, and
//! is waited for only as long as a restart may take. So is what the stores have yet to fetch of all that must be kept, since
//! there may be more of that than questions should wait for.

use crate::{durable, repair::GRACE};
use ledger::{COPIES, File, NodeName, State, keeping::Kind};
use std::{fs, path::PathBuf, time::Instant};

pub(crate) struct Refill {
    /// An empty file that carries the wait over a restart, after which nothing is found missing any more.
    mark: PathBuf,
    /// `None` until the folder has been compared with the ledger.
    is_waiting: Option<bool>,
    /// False for a store that is only new, as all are after a restore. It does not wait for what the archive has.
    has_lost: bool,
    /// Since when it has waited only for files that no store which is up has.
    stranded_since: Option<Instant>,
}

impl Refill {
    pub fn new(mark: PathBuf) -> Self {
        Self { mark, is_waiting: None, has_lost: false, stranded_since: None }
    }

    pub fn is_waiting(&self) -> Option<bool> {
        self.is_waiting
    }

    /// Takes the outcome of a sweep, before any loss is reported. Only the first one counts.
    pub fn begin(&mut self, is_empty: bool, has_lost: bool) {
        if self.is_waiting.is_none() {
            let lacks_copies = is_empty || has_lost;
            self.has_lost = has_lost || self.mark.exists();
            if lacks_copies && let Err(error) = durable::write(&self.mark, &[]) {
                tracing::warn!(%error, "cannot note that this store lacks copies");
            }
            self.is_waiting = Some(lacks_copies || self.mark.exists());
        }
    }

    /// `state` must show every loss that this node has found.
    pub fn end_if_repaired(&mut self, node: &NodeName, state: &State, now: Instant) {
        if self.is_waiting != Some(true) {
            return;
        }
        let stores = state.nodes.iter().filter(|node| node.info.roles.store && !node.draining);
        let wanted = stores.take(COPIES).count();
        let is_up = |holder: &NodeName| state.nodes.get(holder).is_some_and(|holder| holder.health.up);
        let is_awaited = |file: &File| {
            let counts = [file.copies.len(), file.copies.iter().filter(|copy| is_up(&copy.node)).count()];
            let short = 1..wanted.min(file.copies_wanted());
            let is_safe = if self.has_lost { file.is_in_bucket() } else { file.archive_copy().is_some() };
            file.copy_on(node).is_none() && !is_safe && counts.iter().any(|count| short.contains(count))
        };
        let mut awaited = state.files.all().values().filter(|file| is_awaited(file)).peekable();
        let is_repaired = awaited.peek().is_none() && Kind::all().all(|kind| state.lack(kind).unstored == 0);
        let is_stranded = awaited.all(|file| !file.copies.iter().any(|copy| is_up(&copy.node)));
        self.stranded_since = is_stranded.then(|| self.stranded_since.unwrap_or(now));
        if is_repaired || self.stranded_since.is_some_and(|since| now - since >= GRACE) {
            fs::remove_file(&self.mark).ok();
            self.is_waiting = Some(false);
        }
    }
}
