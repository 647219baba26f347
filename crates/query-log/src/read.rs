//! Reads the log for a user, with all that it may lack.

use crate::entry::{Entry, Key, Order};
use crate::replicate::WRITE_TIMEOUT;
use crate::scan::{Filter, Scan};
use crate::writer::Writer;
use crate::{Loss, QueryLog};
use anyhow::{Result, ensure};
use jiff::Timestamp;
use ledger::FileId;
use std::collections::BTreeSet;
use std::sync::Arc;
use store::StoreError;

/// Entries, oldest first. It holds no view, or a reader that stalls would keep every node from deleting files.
pub struct Reading {
    log: Arc<QueryLog>,
    scan: Scan,
    left: usize,
    /// The whole answer, if finding its start has read it already.
    found: Option<Vec<Entry>>,
    losses: BTreeSet<Loss>,
    /// An entry with a later time may have been written too late for it.
    pub(crate) whole_until: Timestamp,
}

impl QueryLog {
    /// The entries that `filter` admits, or the newest `limit` of them. Those still in spools are collected first.
    pub async fn read(self: &Arc<Self>, filter: Filter, limit: Option<usize>) -> Result<Reading> {
        self.check_clock().await;
        let whole_until = self.clock.now() - WRITE_TIMEOUT;
        let (losses, Writer { inherited, held, has_overflowed, .. }) = self.collect_or_hold().await?;
        ensure!(!has_overflowed, "too much of the query log waits for room in the stores");
        let mut losses = BTreeSet::from_iter(losses);
        self.sort_old_pieces().await.or_else(|error| error.downcast::<StoreError>().map(drop))?;
        let view = self.ledger.view();
        let mut listed = view.query_log.clone();
        listed.inherit(inherited);
        let began = view.query_log.spools.began.unwrap_or_else(|| self.clock.now());
        // The old cluster may have gone on answering after `restore` had run.
        let until_began = |loss: Loss| match view.restored {
            Some(restored) if loss.until == restored => Loss { until: restored.max(began), ..loss },
            _ => loss,
        };
        losses.extend(listed.inherited.into_iter().map(until_began));
        let unsorted = view.query_log.pieces.iter().filter(|(_, piece)| piece.is_none());
        losses
            .extend(unsorted.map(|(&id, _)| loss(id, None, began, "it could not be read, or not be stored in order")));
        drop(view);
        let scan = Scan { filter, held: held.unwrap_or_default(), ..Scan::default() };
        let mut reading =
            Reading { log: self.clone(), scan, left: limit.unwrap_or(usize::MAX), found: None, losses, whole_until };
        if limit.is_some() {
            reading.find_start().await;
        }
        Ok(reading)
    }
}

impl Reading {
    /// Reads back from the newest entry, only as far as the limit.
    async fn find_start(&mut self) {
        let mut left = self.left;
        self.scan.order = Order::NewestFirst;
        while left > 0 && !self.scan.is_done {
            let mut page = self.page(left).await;
            if left == self.left && (self.scan.is_done || page.len() == left) {
                page.reverse();
                (self.found, self.left) = (Some(page), 0);
                return;
            }
            left -= page.len();
        }
        let just_before = |oldest: Key| Key { time: -oldest.time, tie: -oldest.tie - 1 };
        (self.scan.order, self.scan.is_done) = (Order::OldestFirst, false);
        (self.scan.after, self.left) = (self.scan.after.map(just_before), self.left - left);
    }

    async fn page(&mut self, max_entries: usize) -> Vec<Entry> {
        let view = self.log.ledger.view();
        let has_copy = |id| view.files.get(id).is_some_and(|file| !file.copies.is_empty());
        let lost =
            view.query_log.pieces.iter().filter_map(|(&id, piece)| Some(id).zip(piece.filter(|_| !has_copy(id))));
        self.losses.extend(lost.map(|(id, piece)| loss(id, Some(piece.first), piece.last, "it has lost every copy")));
        self.scan.next_page(&*self.log.store, &view, has_copy, max_entries).await
    }

    pub async fn next_page(&mut self) -> Option<Vec<Entry>> {
        if self.left == 0 || self.scan.is_done {
            return self.found.take();
        }
        let page = self.page(self.left).await;
        self.left -= page.len();
        Some(page)
    }

    /// The periods that were asked for, and in which entries may be missing. They are complete after the last page.
    pub fn losses(mut self) -> Vec<Loss> {
        self.losses.extend(
            self.scan.unreadable.iter().map(|(&id, (piece, why))| loss(id, Some(piece.first), piece.last, why)),
        );
        let is_asked = |loss: &Loss| self.scan.filter.overlaps(loss.since.unwrap_or(Timestamp::MIN), loss.until);
        self.losses.into_iter().filter(is_asked).collect()
    }
}

fn loss(id: FileId, since: Option<Timestamp>, until: Timestamp, why: &str) -> Loss {
    Loss { since, until, node: None, error: format!("piece {id} of the query log: {why}") }
}
