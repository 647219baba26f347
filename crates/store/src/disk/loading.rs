//! Brings small reads into the page cache, and keeps the device's queue short. See journal/serving-under-load.md.
//!
//! A read that misses the page cache starts the device even though it does not wait. So one thread can wait for all that
//! are under way, and wake their tasks together. A thread for each would cost more than the reads.
//!
//! But once the device's queue is full, the kernel blocks whoever starts another, and every sync waits behind them all. So
//! tasks start only a few by themselves. The thread starts the rest in batches, in which tasks take turns.

use super::{cached, open::OpenCopy};
use crate::threads::is_background;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::collections::VecDeque;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, ops::Range};
use tokio::{sync::oneshot, task, time::timeout};

/// A longer read is not waited for here, where it would hold up the small ones.
pub(super) const MOST_BYTES: u64 = 128 << 10;

/// The reads that tasks may have started by themselves, and those of one batch.
const DEPTH: usize = 16;

/// In a batch, a read counts once more for each so many bytes.
const BYTES_PER_READ: u64 = 16 << 10;

/// If no batch ends in this time, a read gets a thread of its own, in case it waits behind one that is stuck.
const PATIENCE: Duration = Duration::from_millis(50);

/// For how long bulk work gives way after a look-up has needed the device.
const CONTESTED: Duration = Duration::from_millis(100);

/// What all bulk reads and writes together may then have under way. It is a whole number of direct blocks.
pub(super) const BULK_BYTES: u64 = 256 << 10;

/// How long one of those waits for the others, which may be stuck.
const BULK_PATIENCE: Duration = Duration::from_millis(200);

/// Bytes that are wanted in the page cache.
pub(super) struct Load {
    pub copy: Arc<OpenCopy>,
    pub range: Range<u64>,
    /// And those of its saved sums, if any.
    pub sums: Option<Range<u64>>,
    /// Whether the device has been asked for them.
    pub is_started: bool,
}

type Waiter = (Load, oneshot::Sender<()>);

/// The loads of each task in their order, and the tasks in theirs. All background work counts as one task.
struct Queue<K, T>(VecDeque<(K, VecDeque<T>)>);

impl<K: PartialEq, T> Queue<K, T> {
    fn push(&mut self, task: K, item: T) {
        match self.0.iter_mut().rfind(|(own, _)| *own == task) {
            Some((_, items)) => items.push_back(item),
            None => self.0.push_back((task, [item].into())),
        }
    }

    /// Takes one of each task in turn, until they weigh [`DEPTH`].
    fn next_batch(&mut self, weight: impl Fn(&T) -> usize) -> Vec<T> {
        let (mut batch, mut total) = (Vec::new(), 0);
        while total < DEPTH
            && let Some((task, mut items)) = self.0.pop_front()
        {
            total += weight(batch.push_mut(items.pop_front().expect("a task leaves with its last")));
            self.0.extend((!items.is_empty()).then_some((task, items)));
        }
        batch
    }
}

struct Shared {
    /// `None` once the thread is to end.
    queue: Mutex<Option<Queue<Option<task::Id>, Waiter>>>,
    changed: Condvar,
    batches: AtomicU64,
}

/// Its thread ends when it is dropped.
pub(super) struct Loads {
    shared: Arc<Shared>,
    /// The reads that have a [`Miss`].
    misses: AtomicUsize,
    /// When a look-up last needed the device.
    needed: Mutex<Option<Instant>>,
    bulk: Mutex<()>,
}

/// Counts as a read that waits for the device, until it is dropped.
pub(super) struct Miss<'a>(&'a Loads);

impl Loads {
    pub fn start() -> io::Result<Self> {
        let queue = Mutex::new(Some(Queue(VecDeque::new())));
        let shared = Arc::new(Shared { queue, changed: Condvar::new(), batches: 0.into() });
        let own = shared.clone();
        std::thread::Builder::new().name("loads".into()).spawn(move || own.run())?;
        Ok(Self { shared, misses: 0.into(), needed: Mutex::default(), bulk: Mutex::default() })
    }

    /// Whether look-ups are using the device.
    pub fn is_contested(&self) -> bool {
        self.needed.lock().is_some_and(|at| at.elapsed() < CONTESTED)
    }

    /// Whether the caller may try the page cache, which starts the device on a miss.
    pub fn may_start(&self) -> bool {
        !self.is_contested() || (!is_background() && self.misses.load(Relaxed) < DEPTH)
    }

    pub fn note_miss(&self, range: &Range<u64>) -> Miss<'_> {
        if range.end - range.start <= BYTES_PER_READ && !is_background() {
            *self.needed.lock() = Some(Instant::now());
        }
        self.misses.fetch_add(1, Relaxed);
        Miss(self)
    }

    /// Blocks until the caller may read or write [`BULK_BYTES`].
    pub fn bulk_turn(&self) -> Option<MutexGuard<'_, ()>> {
        self.is_contested().then(|| self.bulk.try_lock_for(BULK_PATIENCE)).flatten()
    }

    /// Whether the bytes are now likely to be cached.
    pub async fn wait(&self, load: Load) -> bool {
        if load.range.end - load.range.start > MOST_BYTES {
            return false;
        }
        let ((done, mut loaded), task) = (oneshot::channel(), task::try_id().filter(|_| !is_background()));
        self.shared.queue.lock().as_mut().expect("only dropping ends it").push(task, (load, done));
        self.shared.changed.notify_one();
        loop {
            let batches = self.shared.batches.load(Relaxed);
            match timeout(PATIENCE, &mut loaded).await {
                Err(_) if self.shared.batches.load(Relaxed) != batches => {}
                loaded => return loaded.is_ok(),
            }
        }
    }
}

impl Drop for Loads {
    fn drop(&mut self) {
        self.shared.queue.lock().take();
        self.shared.changed.notify_one();
    }
}

impl Drop for Miss<'_> {
    fn drop(&mut self) {
        self.0.misses.fetch_sub(1, Relaxed);
    }
}

impl Shared {
    fn run(&self) {
        while let Some(mut batch) = self.next_batch() {
            batch.retain(|(_, task)| !task.is_closed());
            let unstarted = batch.iter().filter(|(load, _)| !load.is_started);
            unstarted.for_each(|(load, _)| cached::start_loading(&load.copy.file, &load.range));
            batch.iter().rev().for_each(|(load, _)| load.wait());
            self.batches.fetch_add(1, Relaxed);
            batch.into_iter().for_each(|(_, task)| _ = task.send(()));
        }
    }

    fn next_batch(&self) -> Option<Vec<Waiter>> {
        let mut queue = self.queue.lock();
        self.changed.wait_while(&mut queue, |queue| queue.as_ref().is_some_and(|queue| queue.0.is_empty()));
        Some(
            queue.as_mut()?.next_batch(|(load, _)| 1 + ((load.range.end - load.range.start) / BYTES_PER_READ) as usize),
        )
    }
}

impl Load {
    /// An error is left to the read that follows.
    fn wait(&self) {
        let sums = self.copy.sums.as_ref().zip(self.sums.as_ref());
        for (file, range) in [(&self.copy.file, &self.range)].into_iter().chain(sums) {
            file.read_at(&mut [0], range.end - 1).ok();
            if range.end - range.start > crate::LEAF_BYTES as u64 {
                file.read_at(&mut [0], range.start).ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_with_few_reads_passes_one_with_many_and_large_reads_fill_a_batch_sooner() {
        let mut queue = Queue(VecDeque::new());
        (0..100).for_each(|nth| queue.push("page", nth));
        (100..102).for_each(|nth| queue.push("wallet", nth));
        assert_eq!(queue.next_batch(|_| 1), Vec::from_iter([0, 100, 1, 101].into_iter().chain(2..DEPTH - 2)));
        assert_eq!(queue.next_batch(|_| DEPTH / 2), [DEPTH - 2, DEPTH - 1]);
    }
}
