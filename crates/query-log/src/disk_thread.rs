//! A thread that waits for the disk, so that its callers need not.

use crate::replicate::WRITE_TIMEOUT;
use parking_lot::Mutex;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

pub const HANGS: &str = "the disk hangs";

/// The thread ends when this is dropped.
pub struct DiskThread<T> {
    queue: mpsc::Sender<T>,
    busy_since: Arc<Mutex<Option<Instant>>>,
}

impl<T: Send + 'static> DiskThread<T> {
    /// Each call of `work` is given all the jobs that came during the last, in their order.
    pub fn start(name: &'static str, mut work: impl FnMut(Vec<T>) + Send + 'static) -> io::Result<Self> {
        let ((queue, queued), busy_since) = (mpsc::channel(), Arc::new(Mutex::new(None)));
        let since = busy_since.clone();
        net::supervisor::vital_thread(name, move || {
            while let Ok(first) = queued.recv() {
                *since.lock() = Some(Instant::now());
                work([first].into_iter().chain(queued.try_iter()).collect());
                *since.lock() = None;
            }
        })?;
        Ok(Self { queue, busy_since })
    }

    /// Drops the job if the disk hangs. Nobody would wait long enough for it, and jobs would pile up.
    pub fn send(&self, job: T) {
        if self.stall() < WRITE_TIMEOUT {
            self.queue.send(job).ok();
        }
    }

    /// How long the work in progress has taken so far.
    pub fn stall(&self) -> Duration {
        self.busy_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }
}
