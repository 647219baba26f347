//! Limits how many events files of earlier releases are read whole and converted at once.
//!
//! A semaphore will not do. A scan whose client has stopped reading is not polled, and would keep its permit, or be given
//! one while it waits. So a turn is taken only by a reader that is running, and lapses unless its conversion begins.

use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// Each takes a few hundred megabytes, if its segment is full.
const AT_ONCE: usize = 2;

/// How long a turn counts while its file is being read.
const READING_TIME: Duration = Duration::from_secs(5);

/// Short beside a conversion.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// When each turn lapses, unless its conversion has begun.
type Lapse = Mutex<Option<Instant>>;
static TURNS: Mutex<Vec<Weak<Lapse>>> = Mutex::new(Vec::new());

pub struct Turn(Arc<Lapse>);

impl Turn {
    pub async fn take() -> Self {
        loop {
            if let Some(turn) = Self::try_take() {
                return turn;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn try_take() -> Option<Self> {
        let (mut turns, now) = (TURNS.lock(), Instant::now());
        turns.retain(|turn| turn.upgrade().is_some_and(|lapse| lapse.lock().is_none_or(|at| now < at)));
        let lapse = (turns.len() < AT_ONCE).then(|| Arc::new(Mutex::new(Some(now + READING_TIME))))?;
        turns.push(Arc::downgrade(&lapse));
        Some(Self(lapse))
    }

    /// From now on the turn lasts until it is dropped.
    pub fn keep(&self) {
        *self.0.lock() = None;
    }
}
