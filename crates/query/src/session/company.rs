//! One user's wide queries share that user's memory. One that lacks room beside another is run again by itself.
//!
//! A query counts only until its first rows. Its stages have run by then, and its reader may take any time over the rest.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};

/// The wide queries that this node leads for one user.
#[derive(Default)]
pub(crate) struct Company {
    /// How many have joined.
    joined: Arc<RwLock<AtomicU64>>,
    left: Arc<AtomicU64>,
}

/// A query's place among them.
pub(super) struct Member {
    joined: OwnedRwLockReadGuard<AtomicU64>,
    left: Arc<AtomicU64>,
    left_before: u64,
}

/// No query joins while it is held.
pub(super) type Alone = OwnedRwLockWriteGuard<AtomicU64>;

impl Company {
    pub(super) async fn join(&self) -> Member {
        let (joined, left) = (self.joined.clone().read_owned().await, self.left.clone());
        joined.fetch_add(1, SeqCst);
        Member { left_before: left.load(SeqCst), joined, left }
    }

    /// Waits until all members have left.
    pub(super) async fn alone(&self) -> Alone {
        self.joined.clone().write_owned().await
    }
}

impl Member {
    /// Whether there has been another at any time since it joined.
    pub fn has_met_others(&self) -> bool {
        self.joined.load(SeqCst) > self.left_before + 1
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.left.fetch_add(1, SeqCst);
    }
}
