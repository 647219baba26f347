//! Tells a disk that hangs from one that is slow.
//!
//! A member whose disk hangs falls silent to the other members until it goes on. They know how to do without a dead member,
//! and would wait for ever for one that answers and saves nothing.

use crate::messages::time_to_save;
use crate::pace::Pace;
use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// What any step may take, besides the time that its bytes and its syncs call for.
const PATIENCE: Duration = Duration::from_secs(10);

/// A sync may take so many times as long as is usual on this disk.
const SLACK: u32 = 3;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// All work on a member's folder goes through its watchdog.
#[derive(Debug, Default)]
pub struct Watchdog {
    steps: Mutex<Vec<Step>>,
    syncs: Mutex<Pace>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Step {
    /// When it would be overdue if syncs took no time.
    due: Instant,
    syncs: u32,
}

struct UnderWay<'a>(&'a Watchdog, Step);

impl Watchdog {
    /// Runs `work`, which makes about so many `syncs`, and reads or writes so many `bytes`.
    pub fn during<T>(&self, syncs: u32, bytes: usize, work: impl FnOnce() -> T) -> T {
        let step = Step { due: Instant::now() + PATIENCE + time_to_save(bytes), syncs };
        self.steps.lock().push(step);
        let _under_way = UnderWay(self, step);
        work()
    }

    pub fn note_sync(&self, took: Duration) {
        self.syncs.lock().note(took);
    }

    /// How long a sync of the log usually takes.
    pub fn sync_time(&self) -> Duration {
        self.syncs.lock().usual()
    }

    pub fn is_hung(&self) -> bool {
        let sync_time = self.sync_time();
        self.steps.lock().iter().any(|step| step.due.elapsed() > sync_time * step.syncs * SLACK)
    }

    pub async fn until_hung(&self) {
        while !self.is_hung() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        let mut steps = self.0.steps.lock();
        let own = steps.iter().position(|step| *step == self.1).expect("each has added one");
        steps.swap_remove(own);
    }
}
