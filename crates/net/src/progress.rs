//! Tells a transfer that is slow from one that has stopped.

use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// Bytes count in steps of this size. So a short message has a fixed time, and a trickle keeps no transfer alive.
pub(crate) const STEP_BYTES: u64 = 32 << 10;

/// How far a transfer has come. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Progress(Arc<Mutex<Moved>>);

#[derive(Debug, Default)]
struct Moved {
    bytes: u64,
    last_step: Option<Instant>,
}

impl Progress {
    pub fn advance(&self, bytes: usize) {
        let moved = &mut *self.0.lock();
        if moved.bytes % STEP_BYTES + bytes as u64 >= STEP_BYTES {
            moved.last_step = Some(Instant::now());
        }
        moved.bytes += bytes as u64;
    }

    /// The peer has got further with bytes that were counted when they were written.
    pub(crate) fn note_receipt(&self) {
        self.0.lock().last_step = Some(Instant::now());
    }

    pub fn bytes(&self) -> u64 {
        self.0.lock().bytes
    }

    /// When it last got further, or `start` if that is later.
    pub fn last_since(&self, start: Instant) -> Instant {
        self.0.lock().last_step.map_or(start, |step| step.max(start))
    }

    /// The result of `work`, or `None` once the transfer has got no further for `patience`.
    pub async fn unless_stalled<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, mut since) = (std::pin::pin!(work), Instant::now());
        loop {
            match timeout_at(since + patience, &mut work).await {
                Err(_) if self.last_since(since) > since => since = self.last_since(since),
                result => return result.ok(),
            }
        }
    }
}
