//! The memory that a worker's jobs share.

use crate::{FairSemaphore, Permit};
use std::sync::Arc;

/// What docs/deployment.md allows for each worker core.
pub const WORKER_BYTES: usize = 1 << 30;

/// Jobs leave this much of it to sealing and to the legs that wait for a run, and that much in all to the node's caches.
const LEFT_BYTES_PER_CORE: usize = 256 << 20;
const LEFT_BYTES: usize = 192 << 20;

/// Less is not counted, so that the jobs of the tip never wait. Their number bounds them.
const FREE_BYTES: usize = 32 << 20;

/// A job sizes itself by this, and reserves its part before it reads or builds. Its clones are the same memory.
#[derive(Clone, Debug)]
pub struct JobMemory {
    bytes: usize,
    mib: Arc<FairSemaphore>,
}

impl JobMemory {
    /// That of a node which gives so many cores to ingest.
    pub fn of_workers(workers: usize) -> Self {
        let bytes = workers.max(1) * (WORKER_BYTES - LEFT_BYTES_PER_CORE) - LEFT_BYTES;
        Self { bytes, mib: Arc::new(FairSemaphore::new(bytes >> 20, bytes >> 20)) }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Jobs of different kinds take turns. One that needs more than there is runs alone. None may wait while it has a part.
    pub async fn reserve(&self, kind: &str, bytes: usize) -> Permit {
        self.mib.acquire(kind, counted_mib(bytes)).await
    }

    pub fn try_reserve(&self, kind: &str, bytes: usize) -> Option<Permit> {
        self.mib.try_acquire(kind, counted_mib(bytes))
    }
}

fn counted_mib(bytes: usize) -> usize {
    if bytes < FREE_BYTES { 0 } else { bytes >> 20 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn jobs_of_all_kinds_share_it_and_small_ones_never_wait() {
        let memory = JobMemory::of_workers(1);
        let _merge = memory.try_reserve("merges", memory.bytes() / 4 * 3).unwrap();
        let mut large = memory.reserve("sums", memory.bytes() / 2).boxed();
        assert!((&mut large).now_or_never().is_none());
        assert!(memory.reserve("sums", 1 << 20).now_or_never().is_some());
    }
}
