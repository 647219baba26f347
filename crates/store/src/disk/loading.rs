//! Brings small reads into the page cache, and keeps the device's queue short. See journal/serving-under-load.md.
//!
//! Once a device's queue is full, the kernel blocks whoever starts another read, and every sync waits behind them all. So no
//! task starts one. A single thread does, in batches in which tasks take turns. It waits for a whole batch, and wakes its tasks
//! together. A thread for each would cost more than the reads.
//!
//! One read that is stuck must not hold up all others, and a slow device must not be given more to do. So while a batch is
//! late, a few loads at a time may pass it. They ask the device for nothing that their batch would not.

use super::{admitted, cached, open::OpenCopy};
use crate::{threads::is_background, turns::Turns};
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs::File, io, ops::Range};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::{task, time::sleep};

/// A longer read is not waited for here, where it would hold up the small ones.
const MOST_BYTES: u64 = 128 << 10;

/// The reads of one batch, and those that may pass it.
const DEPTH: usize = 16;

/// In a batch, a read counts once more for each so many bytes.
const BYTES_PER_READ: u64 = 16 << 10;

/// If no batch ends in this time, the one under way is late.
const PATIENCE: Duration = Duration::from_millis(50);

/// For how long bulk work gives way after a look-up has needed the device.
const CONTESTED: Duration = Duration::from_millis(100);

/// What all bulk reads and writes together may then have under way. It is a whole number of direct blocks.
pub(super) const BULK_BYTES: u64 = 256 << 10;

/// How long one of those waits for the others, which may be stuck.
const BULK_PATIENCE: Duration = Duration::from_millis(200);

/// What the queue asks of a device.
pub(super) trait Loadable: Clone + Send + 'static {
    fn bytes(&self) -> u64;
    /// Does not wait for the bytes.
    fn start(&self);
    /// An error is left to the read that follows.
    fn wait(&self);
}

/// Bytes that are wanted in the page cache.
#[derive(Clone)]
pub(super) struct Load {
    pub copy: Arc<OpenCopy>,
    pub range: Range<u64>,
    /// And those of its saved sums, if any.
    pub sums: Option<Range<u64>>,
}

type Waiter<L> = (L, oneshot::Sender<()>);

/// Takes one of each task in turn, until they weigh [`DEPTH`].
fn batch_of<K: PartialEq, T>(queue: &mut Turns<K, T>, weight: impl Fn(&T) -> usize) -> Vec<T> {
    let (mut batch, mut total) = (Vec::new(), 0);
    while total < DEPTH
        && let Some(item) = queue.pop()
    {
        total += weight(batch.push_mut(item));
    }
    batch
}

struct Shared<L> {
    /// All background work counts as one task. `None` once the thread is to end.
    queue: Mutex<Option<Turns<Option<task::Id>, Waiter<L>>>>,
    changed: Condvar,
    batches: AtomicU64,
}

/// Its thread ends when it is dropped.
pub(super) struct Loads<L = Load> {
    shared: Arc<Shared<L>>,
    passing: Arc<Semaphore>,
    /// When a look-up last needed the device.
    needed: Mutex<Option<Instant>>,
    bulk: Mutex<()>,
}

impl<L: Loadable> Loads<L> {
    pub fn start() -> io::Result<Self> {
        let queue = Mutex::new(Some(Turns::default()));
        let shared = Arc::new(Shared { queue, changed: Condvar::new(), batches: 0.into() });
        let own = shared.clone();
        std::thread::Builder::new().name("loads".into()).spawn(move || own.run())?;
        let passing = Semaphore::new(DEPTH).into();
        Ok(Self { shared, passing, needed: Mutex::default(), bulk: Mutex::default() })
    }

    /// Whether look-ups are using the device.
    pub fn is_contested(&self) -> bool {
        self.needed.lock().is_some_and(|at| at.elapsed() < CONTESTED)
    }

    pub fn note_miss(&self, range: &Range<u64>) {
        if range.end - range.start <= BYTES_PER_READ && !is_background() {
            *self.needed.lock() = Some(Instant::now());
        }
    }

    /// Blocks until the caller may read or write [`BULK_BYTES`].
    pub fn bulk_turn(&self) -> Option<MutexGuard<'_, ()>> {
        self.is_contested().then(|| self.bulk.try_lock_for(BULK_PATIENCE)).flatten()
    }

    /// Whether the bytes are now likely to be cached.
    pub async fn wait(&self, load: L) -> bool {
        if load.bytes() > MOST_BYTES {
            return false;
        }
        let ((done, loaded), task) = (oneshot::channel(), task::try_id().filter(|_| !is_background()));
        {
            let mut queue = self.shared.queue.lock();
            let queue = queue.as_mut().expect("only dropping ends it");
            // They would pile up for as long as the device hangs.
            while queue.first().is_some_and(|(_, task)| task.is_closed()) {
                queue.pop();
            }
            queue.push(task, (load.clone(), done));
        }
        self.shared.changed.notify_one();
        let place = tokio::select! {
            biased;
            _ = loaded => return true,
            place = self.place_beside_late_batch() => place,
        };
        // The thread keeps the place, since it goes on if this task is dropped.
        admitted(None, move || {
            let _place = place;
            load.start();
            load.wait();
        })
        .await;
        true
    }

    async fn place_beside_late_batch(&self) -> OwnedSemaphorePermit {
        loop {
            let batches = self.shared.batches.load(Relaxed);
            let is_late = || self.shared.batches.load(Relaxed) == batches;
            sleep(PATIENCE).await;
            if is_late() {
                let place = self.passing.clone().acquire_owned().await.expect("it is never closed");
                if is_late() {
                    return place;
                }
            }
        }
    }
}

impl<L> Drop for Loads<L> {
    fn drop(&mut self) {
        self.shared.queue.lock().take();
        self.shared.changed.notify_one();
    }
}

impl<L: Loadable> Shared<L> {
    fn run(&self) {
        while let Some(mut batch) = self.next_batch() {
            batch.retain(|(_, task)| !task.is_closed());
            batch.iter().for_each(|(load, _)| load.start());
            batch.iter().rev().for_each(|(load, _)| load.wait());
            self.batches.fetch_add(1, Relaxed);
            batch.into_iter().for_each(|(_, task)| _ = task.send(()));
        }
    }

    fn next_batch(&self) -> Option<Vec<Waiter<L>>> {
        let mut queue = self.queue.lock();
        self.changed.wait_while(&mut queue, |queue| queue.as_ref().is_some_and(|queue| queue.is_empty()));
        Some(batch_of(queue.as_mut()?, |(load, _)| 1 + (load.bytes() / BYTES_PER_READ) as usize))
    }
}

impl Load {
    fn parts(&self) -> impl Iterator<Item = (&File, &Range<u64>)> {
        [(&self.copy.file, &self.range)].into_iter().chain(self.copy.sums.as_ref().zip(self.sums.as_ref()))
    }
}

impl Loadable for Load {
    fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }

    fn start(&self) {
        self.parts().for_each(|(file, range)| cached::start_loading(file, range));
    }

    fn wait(&self) {
        for (file, range) in self.parts() {
            file.read_exact_at(&mut vec![0; (range.end - range.start) as usize], range.start).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use parking_lot::RwLock;
    use std::sync::atomic::AtomicUsize;
    use tokio::time::timeout;

    /// A read that takes as long as its gate is locked.
    #[derive(Clone, Default)]
    struct Gated {
        gate: Arc<RwLock<()>>,
        started: Arc<AtomicUsize>,
    }

    impl Loadable for Gated {
        fn bytes(&self) -> u64 {
            1
        }

        fn start(&self) {
            self.started.fetch_add(1, Relaxed);
        }

        fn wait(&self) {
            drop(self.gate.read());
        }
    }

    #[tokio::test]
    #[expect(clippy::await_holding_lock)]
    async fn a_slow_device_keeps_its_queue_and_is_given_only_a_few_reads_at_once() {
        let (loads, read) = (Loads::start().unwrap(), Gated::default());
        let slow = read.gate.write();
        let mut all = std::pin::pin!(join_all((0..20 * DEPTH).map(|_| loads.wait(read.clone()))));
        assert!(timeout(10 * PATIENCE, &mut all).await.is_err(), "the reads have left the queue");
        assert!(read.started.load(Relaxed) <= 2 * DEPTH);
        drop(slow);
        assert!(all.await.into_iter().all(|is_loaded| is_loaded));
    }

    #[tokio::test]
    #[expect(clippy::await_holding_lock)]
    async fn reads_pass_one_that_is_stuck() {
        let (loads, bad) = (Loads::start().unwrap(), Gated::default());
        let _stuck = bad.gate.write();
        tokio::select! {
            biased;
            _ = loads.wait(bad.clone()) => panic!("it cannot have ended"),
            all = join_all((0..20 * DEPTH).map(|_| loads.wait(Gated::default()))) => assert!(all.into_iter().all(|it| it)),
        }
    }

    #[test]
    fn a_task_with_few_reads_passes_one_with_many_and_large_reads_fill_a_batch_sooner() {
        let mut queue = Turns::default();
        (0..100).for_each(|nth| queue.push("page", nth));
        (100..102).for_each(|nth| queue.push("wallet", nth));
        assert_eq!(batch_of(&mut queue, |_| 1), Vec::from_iter([0, 100, 1, 101].into_iter().chain(2..DEPTH - 2)));
        assert_eq!(batch_of(&mut queue, |_| DEPTH / 2), [DEPTH - 2, DEPTH - 1]);
    }
}
