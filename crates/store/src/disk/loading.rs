//! Waits for small reads that the kernel has begun.
//!
//! A read that misses the page cache starts the device even though it does not wait. So one thread can wait for all that
//! are under way, and wake their tasks together. A thread for each would cost more than the reads. See journal/cost-of-a-wallet.md.

use super::open::OpenCopy;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc};
use std::{io, ops::Range, time::Duration};
use tokio::{sync::oneshot, time::timeout};

/// A longer read is not waited for here, where it would hold up the small ones.
const MOST_BYTES: u64 = 128 << 10;

/// After this a read gets a thread of its own, in case it waits behind one that is stuck.
const PATIENCE: Duration = Duration::from_millis(20);

/// Bytes that are on their way into the page cache.
pub(super) struct Load {
    pub copy: Arc<OpenCopy>,
    pub range: Range<u64>,
}

/// Its thread ends when it is dropped.
pub(super) struct Loads(mpsc::Sender<(Load, oneshot::Sender<()>)>);

impl Loads {
    pub fn start() -> io::Result<Self> {
        let (queue, queued) = mpsc::channel::<(Load, oneshot::Sender<()>)>();
        std::thread::Builder::new().name("loads".into()).spawn(move || {
            while let Ok(first) = queued.recv() {
                let mut batch = vec![first];
                batch[0].0.wait();
                // The task that asked first has begun its other reads by now.
                batch.extend(queued.try_iter());
                batch[1..].iter().rev().for_each(|(load, _)| load.wait());
                batch.into_iter().for_each(|(_, task)| _ = task.send(()));
            }
        })?;
        Ok(Self(queue))
    }

    /// Whether the bytes are now likely to be cached.
    pub async fn wait(&self, load: Load) -> bool {
        let (task, loaded) = oneshot::channel();
        let is_small = load.range.end - load.range.start <= MOST_BYTES;
        is_small && self.0.send((load, task)).is_ok() && timeout(PATIENCE, loaded).await.is_ok()
    }
}

impl Load {
    /// An error is left to the read that follows.
    fn wait(&self) {
        self.copy.file.read_at(&mut [0], self.range.end - 1).ok();
        if self.range.end - self.range.start > crate::LEAF_BYTES as u64 {
            self.copy.file.read_at(&mut [0], self.range.start).ok();
        }
    }
}
