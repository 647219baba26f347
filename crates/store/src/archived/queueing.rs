//! Whether questions' small reads wait in a queue at the archive, which shows as a delay beyond the least that they have.

use std::time::Duration;

/// A question makes several such reads in a row.
const TOLERATED: Duration = Duration::from_millis(80);

/// The average is of about so many replies, and each counts for at most so long, since any bucket has a few that are late by themselves.
const SMOOTHING: u32 = 8;
const LONGEST_DELAY: Duration = TOLERATED.saturating_mul(3);

/// A read is taken to need at most this long by itself. Those of a node that starts may all have waited.
const LONGEST_UNQUEUED: Duration = Duration::from_millis(100);

pub(super) struct Queueing {
    least: Duration,
    average: Duration,
}

impl Default for Queueing {
    fn default() -> Self {
        Self { least: LONGEST_UNQUEUED, average: Duration::ZERO }
    }
}

impl Queueing {
    /// Says whether they do, now that one `took` so long.
    pub fn note(&mut self, took: Duration) -> bool {
        self.least = self.least.min(took);
        let delay = (took - self.least).min(LONGEST_DELAY);
        self.average = (self.average * (SMOOTHING - 1) + delay) / SMOOTHING;
        self.average.min(delay) > TOLERATED
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archived::read::Windows;
    use futures::future::join_all;
    use std::cell::Cell;
    use tokio::time::{Instant, sleep, timeout};

    const MINUTE: Duration = Duration::from_secs(60);

    /// Ten nodes refill for a minute from a bucket that serves two requests at a time, a large one in 20 ms. Each node asks
    /// for a small read after every `pause`. It gives the median time of those, and the large ones that were served.
    async fn refill(pause: Duration) -> (Duration, u32) {
        let (bucket, served, times) =
            (tokio::sync::Semaphore::new(2), Cell::new(0), parking_lot::Mutex::new(Vec::new()));
        let request = async |millis| {
            let _turn = bucket.acquire().await;
            sleep(Duration::from_millis(millis)).await;
        };
        let node = async |_| {
            let windows = &Windows::default();
            let fetch = async |_| loop {
                let slot = windows.refill.slot().await;
                request(20).await;
                served.set(served.get() + 1);
                slot.note_reply().await;
            };
            let ask = async {
                loop {
                    sleep(pause).await;
                    let begun = Instant::now();
                    request(1).await;
                    windows.note_look_up(begun);
                    times.lock().push(begun.elapsed());
                }
            };
            timeout(MINUTE, async { tokio::join!(join_all((0..16).map(fetch)), ask) }).await.ok();
        };
        join_all((0..10).map(node)).await;
        let mut times = times.into_inner();
        times.sort();
        (times.get(times.len() / 2).copied().unwrap_or_default(), served.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_refill_leaves_no_long_queue_for_questions_and_still_keeps_the_bucket_busy() {
        let ((_, alone), (median, beside)) = (refill(2 * MINUTE).await, refill(Duration::from_millis(100)).await);
        assert!(median < Duration::from_millis(250), "{median:?}");
        assert!(beside > alone * 3 / 4, "{beside} of {alone}");
    }

    #[test]
    fn a_distant_bucket_with_some_late_replies_has_no_queue() {
        let mut queueing = Queueing::default();
        assert!((1..1000).all(|nth| !queueing.note(Duration::from_millis(if nth % 20 == 0 { 600 } else { 150 }))));
    }
}
