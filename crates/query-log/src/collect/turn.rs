//! Nodes take turns to collect, so that no two read the same spools only for one result to be thrown away.
//!
//! This only saves work: the archive still picks between two that collect at once. So a node that does not answer, or
//! whose turn has run out, is passed over. So is one that has trouble with the archive, by those that have none.

use crate::QueryLog;
use crate::calls::AskPlace;
use crate::round::Head;
use anyhow::Result;
use futures::future::join_all;
use jiff::Timestamp;
use ledger::NodeName;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

/// A node that does not say its place within this part of a turn is taken for frozen.
const PATIENCE_DIVISOR: u32 = 15;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A node's place in the queue. The lesser goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Place {
    Collecting,
    WaitingSince(Timestamp),
}

pub(crate) struct Turns {
    length: Duration,
    /// Held by the one of this node's tasks that waits or collects.
    local: Mutex<()>,
    /// With the time at which it was taken.
    place: parking_lot::Mutex<Option<(Place, Instant)>>,
}

impl Turns {
    pub fn new(length: Duration) -> Self {
        Self { length, local: Mutex::default(), place: None.into() }
    }

    pub fn place(&self) -> Option<Place> {
        let (place, since) = (*self.place.lock())?;
        (place != Place::Collecting || since.elapsed() < self.length).then_some(place)
    }

    fn set(&self, place: Option<Place>) {
        *self.place.lock() = place.map(|place| (place, Instant::now()));
    }
}

/// The node leaves the queue when this is dropped.
pub(super) struct Turn<'a> {
    turns: &'a Turns,
    _local: MutexGuard<'a, ()>,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.set(None);
    }
}

impl QueryLog {
    /// Waits for the nodes that collect, or have waited longer.
    pub(super) async fn take_turn(&self) -> Result<Turn<'_>> {
        let turn = Turn { turns: &self.turns, _local: self.turns.local.lock().await };
        // A node that is cut off from the archive must not join the queue, where it would use up a whole turn.
        Head::last_slot(&self.links.archive).await?;
        let own = Place::WaitingSince(self.links.clock.now());
        self.turns.set(Some(own));
        loop {
            let others = self.links.others();
            let are_ahead = join_all(others.iter().map(|node| self.is_ahead(node, own))).await;
            let Some(nth) = are_ahead.iter().position(|&is_ahead| is_ahead) else { break };
            while self.is_ahead(&others[nth], own).await {
                sleep(POLL_INTERVAL).await;
            }
        }
        self.turns.set(Some(Place::Collecting));
        Ok(turn)
    }

    async fn is_ahead(&self, node: &NodeName, own: Place) -> bool {
        let place = self.links.call(node, &AskPlace, self.turns.length / PATIENCE_DIVISOR).await.ok().flatten();
        place.is_some_and(|(place, has_trouble)| {
            (place, node) < (own, self.links.name()) && (!has_trouble || self.has_archive_trouble())
        })
    }

    pub(crate) fn has_archive_trouble(&self) -> bool {
        self.links.archive.problem().is_some()
    }
}
