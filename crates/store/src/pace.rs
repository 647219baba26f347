//! Tells a write that is slow because all are from one that has stopped, or that another place would take far sooner.

use crate::Priority;
use net::Progress;
use parking_lot::Mutex;
use std::{collections::VecDeque, time::Duration};
use tokio::time::{Instant, timeout_at};

/// A write straggles if it takes so many times the usual time.
pub(crate) const SLOWER: f64 = 4.0;

/// The usual time is the median of the last writes, as far as they ended after a straggler began or just before.
/// If none did, it is the last one's.
const REMEMBERED: usize = 32;
const JUST_BEFORE: Duration = Duration::from_secs(5);

/// A write says nothing of one that is over so many times as large, unless it is long enough to show the link's width.
const MOST_RATIO: u64 = 4;
const LONG_BYTES: u64 = 8 << 20;

/// How long this node's latest writes of one kind took.
#[derive(Default)]
pub(crate) struct Paces(Mutex<VecDeque<Ended>>);

struct Ended {
    bytes: u64,
    took: Duration,
    at: Instant,
}

impl Paces {
    pub fn note(&self, bytes: u64, took: Duration) {
        let mut recent = self.0.lock();
        recent.push_front(Ended { bytes, took, at: Instant::now() });
        recent.truncate(REMEMBERED);
    }

    pub fn usual_time(&self, bytes: u64, began: Instant) -> Option<Duration> {
        let recent = self.0.lock();
        let is_alike = |it: &&Ended| it.bytes >= LONG_BYTES.min(bytes / MOST_RATIO);
        let alike = recent.iter().filter(is_alike).enumerate();
        let newest = alike.take_while(|(nth, it)| *nth == 0 || it.at + JUST_BEFORE >= began);
        let scaled = |it: &Ended| it.took.mul_f64((bytes as f64 / it.bytes.max(1) as f64).max(1.0));
        let mut times = Vec::from_iter(newest.map(|(_, it)| scaled(it)));
        times.sort_unstable();
        times.get(times.len() / 2).copied()
    }
}

/// What a write to a store or a folder is judged by.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub bytes: u64,
    pub priority: Priority,
    pub slack: Duration,
}

impl Terms {
    /// The time in which no write is passed over, if its store is alive. It allows 10 MB/s.
    pub fn allowance(self) -> Duration {
        self.longest_pause() + Duration::from_micros(self.bytes / 10)
    }

    fn longest_pause(self) -> Duration {
        self.slack + if self.priority == Priority::Tip { Duration::from_millis(350) } else { Duration::from_secs(5) }
    }

    /// When a write stands still, unless it gets further by then.
    fn deadline(self, began: Instant, progress: &Progress) -> Instant {
        (began + self.allowance()).max(progress.last_since(began) + self.longest_pause())
    }

    /// The result of `write`, or `None` once it stands still.
    pub async fn unless_stalled<T>(self, progress: &Progress, write: impl Future<Output = T>) -> Option<T> {
        let (mut write, began) = (std::pin::pin!(write), Instant::now());
        loop {
            match timeout_at(self.deadline(began, progress), &mut write).await {
                Err(_) if self.deadline(began, progress) > Instant::now() => {}
                result => return result.ok(),
            }
        }
    }

    /// Whether another store is worth trying beside a write: it stands still, or its rest would take far longer than a
    /// whole write usually does. The tip's is small and waited for, so it has only its allowance.
    pub fn is_lagging(self, began: Instant, progress: &Progress, paces: &Paces) -> bool {
        let straggles = || {
            let usual = paces.usual_time(self.bytes, began).unwrap_or(self.allowance());
            let (done, left) = (progress.bytes(), self.bytes.saturating_sub(progress.bytes()));
            began.elapsed().as_secs_f64() * left as f64 > SLOWER * usual.as_secs_f64() * done as f64
        };
        began.elapsed() >= self.allowance()
            && (self.priority == Priority::Tip || self.deadline(began, progress) <= Instant::now() || straggles())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::sleep;

    const MB: u64 = 1_000_000;
    const SECOND: Duration = Duration::from_secs(1);

    /// Its allowance is 10 s.
    const TERMS: Terms = Terms { bytes: 50 * MB, priority: Priority::Bulk, slack: Duration::ZERO };

    /// Moves so many MB a second, and stands still for good once it has moved `most`.
    async fn write(progress: &Progress, rate: u64, most: u64) {
        while progress.bytes() < TERMS.bytes {
            sleep(SECOND).await;
            progress.advance(if progress.bytes() < most * MB { (rate * MB) as usize } else { 0 });
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_is_given_up_only_once_it_stands_still() {
        for (rate, most, expected) in
            [(1, 50, (true, 50)), (1, 0, (false, 10)), (1, 3, (false, 10)), (1, 20, (false, 25))]
        {
            let (progress, began) = (Progress::default(), Instant::now());
            let ended = TERMS.unless_stalled(&progress, write(&progress, rate, most)).await;
            assert_eq!((ended.is_some(), began.elapsed().as_secs()), expected);
        }
    }

    /// The second in which a write is first found to lag, if the last one took so many.
    async fn lags_after(terms: Terms, rate: u64, most: u64, usual: Option<u32>) -> Option<u64> {
        let (progress, paces, began) = (Progress::default(), Paces::default(), Instant::now());
        usual.into_iter().for_each(|usual| paces.note(terms.bytes, SECOND * usual));
        let lag = async {
            while !terms.is_lagging(began, &progress, &paces) {
                sleep(SECOND / 4).await;
            }
        };
        tokio::select! {
            () = write(&progress, rate, most) => None,
            () = lag => Some(began.elapsed().as_secs()),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_advancing_write_lags_only_if_a_new_one_would_end_far_sooner() {
        assert_eq!(lags_after(TERMS, 2, 50, None).await, None);
        assert_eq!(lags_after(TERMS, 1, 50, Some(20)).await, None);
        assert_eq!(lags_after(TERMS, 4, 50, Some(2)).await, None);
        assert_eq!(lags_after(TERMS, 1, 50, Some(2)).await, Some(10));
        assert_eq!(lags_after(TERMS, 1, 0, Some(20)).await, Some(10));
        assert_eq!(lags_after(TERMS, 4, 48, Some(20)).await, Some(17));
        assert_eq!(lags_after(Terms { priority: Priority::Tip, ..TERMS }, 2, 50, None).await, Some(5));
    }
}
