//! Tries another node after a failure or a silence, without feeding an overload.

use futures::stream::{FuturesUnordered, StreamExt};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

/// Work of one kind that is being done twice.
pub struct Hedges {
    pub(crate) least_silence: Duration,
    under_way: AtomicU32,
}

/// Counts as under way until it is dropped.
struct Hedge<'a>(&'a Hedges);

impl Hedges {
    pub fn after(least_silence: Duration) -> Self {
        Self { least_silence, under_way: AtomicU32::new(0) }
    }

    /// Gives the first `wanted` results of `attempts`, or else every failure.
    ///
    /// So many start at once, and the next when one fails or after a silence. `silence` tells how long that has lasted,
    /// given the time since the last attempt began.
    ///
    /// Each hedge under way lengthens the first wait. Around a stalled node they end at once, so it stays short. In an
    /// overloaded cluster all nodes seem silent, and hedging every call would multiply the load. Later waits are not
    /// lengthened: around two stalled nodes, hedges would keep each other waiting.
    pub async fn race<T, E>(
        &self,
        attempts: Vec<impl Future<Output = Result<T, E>>>,
        wanted: usize,
        silence: impl Fn(Duration) -> Duration,
    ) -> Result<Vec<T>, Vec<E>> {
        let mut attempts = attempts.into_iter();
        let mut running: FuturesUnordered<_> = attempts.by_ref().take(wanted).collect();
        let (mut results, mut failures, mut hedge, mut began) = (Vec::new(), Vec::new(), None, Instant::now());
        while results.len() < wanted {
            let is_first = hedge.is_none();
            let falls_silent = async {
                let others = || if is_first { self.under_way.load(Relaxed) } else { 0 };
                while silence(began.elapsed()) <= self.least_silence * (1 + others()) {
                    // The other hedges may end at any moment.
                    let left = self.least_silence.checked_sub(silence(began.elapsed()));
                    tokio::time::sleep(left.unwrap_or(self.least_silence / 8).max(Duration::from_millis(1))).await;
                }
            };
            tokio::select! {
                biased;
                outcome = running.next() => match outcome {
                    Some(Ok(result)) => {
                        results.push(result);
                        continue;
                    }
                    Some(Err(failure)) => failures.push(failure),
                    None => return Err(failures),
                },
                () = falls_silent, if attempts.len() > 0 => {
                    hedge.get_or_insert_with(|| Hedge::begin(self));
                }
            }
            running.extend(attempts.next());
            began = Instant::now();
        }
        Ok(results)
    }
}

impl<'a> Hedge<'a> {
    fn begin(hedges: &'a Hedges) -> Self {
        hedges.under_way.fetch_add(1, Relaxed);
        Self(hedges)
    }
}

impl Drop for Hedge<'_> {
    fn drop(&mut self) {
        self.0.under_way.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;

    /// Each attempt takes so many seconds, and succeeds or not. Gives which succeeded, and when the race ended.
    async fn race(hedges: &Hedges, attempts: &[(u64, bool)], wanted: usize) -> (Result<Vec<usize>, Vec<usize>>, u64) {
        let attempt = async |nth: usize| {
            tokio::time::sleep(Duration::from_secs(attempts[nth].0)).await;
            if attempts[nth].1 { Ok(nth) } else { Err(nth) }
        };
        let began = Instant::now();
        (hedges.race((0..attempts.len()).map(attempt).collect(), wanted, |time| time).await, began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn the_next_is_tried_at_once_after_a_failure_and_later_after_silence() {
        let hedges = Hedges::after(Duration::from_secs(2));
        assert_eq!(race(&hedges, &[(0, false), (99, true), (1, true)], 1).await, (Ok(vec![2]), 3));
        assert_eq!(race(&hedges, &[(3, true), (0, true), (99, true)], 2).await, (Ok(vec![1, 0]), 3));
        assert_eq!(race(&hedges, &[(5, false), (0, false)], 1).await, (Err(vec![1, 0]), 5));
    }

    #[tokio::test(start_paused = true)]
    async fn a_hedge_that_ends_soon_holds_up_the_next_only_as_long() {
        let hedges = Hedges::after(Duration::from_secs(8));
        let ends = join_all((0..2).map(|_| race(&hedges, &[(99, true), (1, true)], 1))).await;
        assert!(ends.iter().all(|&(_, end)| end <= 11), "{ends:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn each_hedge_under_way_makes_the_next_wait_longer() {
        let hedges = Hedges::after(Duration::from_secs(1));
        let ends = join_all((0..3).map(|_| race(&hedges, &[(99, true), (10, true)], 1))).await;
        let mut ends: Vec<_> = ends.into_iter().map(|(_, end)| end).collect();
        ends.sort_unstable();
        assert_eq!(ends, [11, 12, 13]);
        assert_eq!(race(&hedges, &[(99, true), (10, true)], 1).await.1, 11);
    }
}
