//! What a node's kinds of brief question know of the disks that they all wait for.
//!
//! Time alone cannot tell work that is slow by itself from work that queues. If each kind took the others' load for its own
//! slowness, each would take more turns, and so slow the others further.

use super::SOON;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::time::Instant;

/// Its clones are the same.
#[derive(Clone)]
pub struct Congestion {
    are_disks_behind: Arc<dyn Fn() -> bool + Send + Sync>,
    /// When some kind last refused a crowd.
    crowd_seen: Arc<Mutex<Option<Instant>>>,
}

impl Congestion {
    pub fn new(are_disks_behind: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { are_disks_behind: Arc::new(are_disks_behind), crowd_seen: Arc::default() }
    }

    pub(super) fn are_disks_behind(&self) -> bool {
        (self.are_disks_behind)()
    }

    pub(super) fn note_crowd(&self) {
        *self.crowd_seen.lock() = Some(Instant::now());
    }

    /// Whether a crowd overloads the disks, and so every kind.
    pub(super) fn is_crowded(&self) -> bool {
        self.crowd_seen.lock().is_some_and(|seen| seen.elapsed() < SOON) && self.are_disks_behind()
    }
}

impl Default for Congestion {
    fn default() -> Self {
        Self::new(|| false)
    }
}
