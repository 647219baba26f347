//! How long a request to the archive may take, and how many transfers may be under way.
//!
//! A request is given up only when it stands still. A short one shows no progress, so it has a fixed time, on which the roll
//! call relies.

use net::Progress;
use parking_lot::Mutex;
use std::io::{Error, ErrorKind, Result};
use std::time::Duration;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, timeout_at};

/// A request that stands still is called slow after the first of these, and given up after both. Each grows by a second for
/// every [`USUAL_BYTES_A_SECOND`] that it carries.
pub(crate) const SLOW: Duration = Duration::from_secs(2);
pub(crate) const PATIENCE: Duration = Duration::from_secs(8);
const USUAL_BYTES_A_SECOND: u64 = 2 << 20;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// Buffers on the way take about so much of a write at once, and pass it on unseen.
const BUFFERED_BYTES: u64 = 8 << 20;

/// After a write was given up, those bytes of the next count so many times more, up to a limit and for a while.
const LENIENCE_GROWTH: u64 = 4;
const MOST_LENIENCE: u64 = 64;
const LENIENCE_LASTS: Duration = Duration::from_secs(600);

/// The time of a smaller request goes in round trips, and says nothing of the link's width.
const LARGE_BYTES: u64 = 128 << 10;

/// A transfer waits only for those of about its size: each lane is for four times the size of the one before.
const LANES: usize = 5;
const FULL_WIDTH: usize = 128;

#[derive(Default)]
pub(crate) struct Link {
    /// When a large transfer last got further at less than the usual pace.
    crawled: Mutex<Option<Instant>>,
    /// With the time at which it was last needed.
    lenience: Mutex<Option<(u64, Instant)>>,
    lanes: [Lane; LANES],
}

/// The bytes that one request carries.
#[derive(Default)]
pub(crate) struct Load {
    pub bytes: u64,
    pub progress: Progress,
    pub is_write: bool,
}

impl Load {
    pub fn written(bytes: u64) -> Self {
        Self { bytes, progress: Progress::default(), is_write: true }
    }
}

impl Link {
    pub fn has_crawled_within(&self, time: Duration) -> bool {
        self.crawled.lock().is_some_and(|at| at.elapsed() < time)
    }

    /// Runs `request` until it ends or stands still. `on_slow` is told when it becomes slow, and when it moves again.
    pub async fn watch<T>(
        &self,
        load: &Load,
        request: impl Future<Output = Result<T>>,
        mut on_slow: impl FnMut(bool),
    ) -> Result<T> {
        let (mut request, began) = (std::pin::pin!(request), Instant::now());
        let mut watched = Watched { link: self, load, lenience: self.lenience_for(load), is_slow: false };
        let allowance = usual_time(load.bytes + load.bytes.min(BUFFERED_BYTES) * (watched.lenience - 1));
        let (mut look, mut moved) = (began + LOOK_INTERVAL, began);
        loop {
            if let Ok(result) = timeout_at(look, &mut request).await {
                watched.is_slow = false;
                return result.inspect(|_| watched.note_pace(load.bytes, began));
            }
            if std::mem::replace(&mut moved, load.progress.last_since(began)) < moved {
                watched.note_pace(load.progress.bytes(), began);
            }
            // Beginning again is worth it only after a longer wait than it took to come so far.
            let (allowance, standstill) = (allowance.max((moved - began) / 2), moved.elapsed());
            if standstill >= SLOW + PATIENCE + 2 * allowance {
                return Err(no_answer());
            } else if watched.is_slow != (standstill >= SLOW + allowance) {
                watched.is_slow = !watched.is_slow;
                on_slow(watched.is_slow);
            }
            look += LOOK_INTERVAL;
        }
    }

    /// Runs `transfer` once the link has room for it. It fails with one that is given up ahead of it.
    pub async fn in_turn<T>(&self, bytes: u64, transfer: impl Future<Output = Result<T>>) -> Result<T> {
        let Some(nth) = (bytes / LARGE_BYTES).checked_ilog(4) else { return transfer.await };
        self.lanes[(LANES - 1).min(nth as usize)].run(SLOW + PATIENCE + 2 * usual_time(bytes), transfer).await
    }

    fn lenience_for(&self, load: &Load) -> u64 {
        let lenience = self.lenience.lock().filter(|(_, needed)| load.is_write && needed.elapsed() < LENIENCE_LASTS);
        lenience.map_or(1, |(lenience, _)| lenience)
    }
}

fn usual_time(bytes: u64) -> Duration {
    Duration::from_secs(bytes / USUAL_BYTES_A_SECOND)
}

fn no_answer() -> Error {
    Error::new(ErrorKind::TimedOut, "it does not answer")
}

/// A request that is under way until this is dropped.
struct Watched<'a> {
    link: &'a Link,
    load: &'a Load,
    lenience: u64,
    is_slow: bool,
}

impl Watched<'_> {
    fn note_pace(&self, bytes: u64, began: Instant) {
        if self.load.bytes >= LARGE_BYTES && began.elapsed() > SLOW + usual_time(bytes) {
            *self.link.crawled.lock() = Some(Instant::now());
            self.need(self.lenience);
        }
    }

    fn need(&self, lenience: u64) {
        if self.load.is_write && self.load.bytes >= LARGE_BYTES {
            let lenience = lenience.clamp(self.link.lenience_for(self.load), MOST_LENIENCE);
            *self.link.lenience.lock() = Some((lenience, Instant::now()));
        }
    }
}

/// Its caller may be the one who gives it up, as a leader does when it hands over.
impl Drop for Watched<'_> {
    fn drop(&mut self) {
        if self.is_slow {
            self.need(self.lenience * LENIENCE_GROWTH);
        }
    }
}

/// Transfers that take turns. One that is late leaves a turn fewer than were in use, and one that is prompt adds a turn.
struct Lane {
    turns: Semaphore,
    /// The turns that are free or in use. There is always one.
    width: Mutex<usize>,
    given_up: Notify,
}

impl Default for Lane {
    fn default() -> Self {
        Self { turns: Semaphore::new(FULL_WIDTH), width: FULL_WIDTH.into(), given_up: Notify::new() }
    }
}

impl Lane {
    async fn run<T>(&self, late: Duration, transfer: impl Future<Output = Result<T>>) -> Result<T> {
        let turn = tokio::select! {
            biased;
            () = self.given_up.notified() => return Err(no_answer()),
            turn = self.turns.acquire() => turn.expect("it is never closed"),
        };
        let (began, result) = (Instant::now(), transfer.await);
        if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::TimedOut) {
            self.given_up.notify_waiters();
        }
        let mut width = self.width.lock();
        if began.elapsed() >= late {
            *width -= self.turns.forget_permits(FULL_WIDTH);
            if *width > 1 {
                turn.forget();
                *width -= 1;
            }
        } else if began.elapsed() < late / 2 && *width < FULL_WIDTH {
            self.turns.add_permits(1);
            *width += 1;
        }
        result
    }
}
