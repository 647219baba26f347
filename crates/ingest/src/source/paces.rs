//! How quickly this node has lately been served blocks, so that it can tell a slow reply and leave it.
//!
//! Ranges go to the endpoints in turn, so the slowest would collect them all. Which that is changes faster than one node
//! among hundreds could learn it, so nothing is remembered about any one endpoint.

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::time::Duration;

/// A reply is slow if it takes this many times as long as is usual. Less than that is noise.
const MARGIN: f64 = 1.5;

/// It is also slow if it takes this many times as long as the quickest. Half of the endpoints may be slow, and then so
/// is what is usual.
const MARGIN_TO_BEST: f64 = 8.0;

/// No reply is slow before this time, which is worth several new connections.
const GRACE: Duration = Duration::from_millis(400);

/// The replies that count as lately.
const REMEMBERED: usize = 16;

/// A shorter reply's time says more about latency than about speed.
const LEAST_BYTES: usize = 1 << 20;

/// Seconds a byte, oldest first.
#[derive(Default)]
pub(crate) struct Paces(Mutex<VecDeque<f64>>);

impl Paces {
    pub fn note(&self, bytes: usize, took: Duration) {
        let mut paces = self.0.lock();
        paces.extend((bytes >= LEAST_BYTES).then(|| took.as_secs_f64() / bytes as f64));
        if paces.len() > REMEMBERED {
            paces.pop_front();
        }
    }

    /// Whether a reply that has brought `bytes` so far is slower than the median, or far slower than the best.
    pub fn is_slow(&self, bytes: usize, took: Duration) -> bool {
        let paces = self.0.lock();
        let ahead_by =
            |margin: f64| paces.iter().filter(|&pace| pace * margin * (bytes as f64) < took.as_secs_f64()).count();
        took > GRACE && (2 * ahead_by(MARGIN) > paces.len() || ahead_by(MARGIN_TO_BEST) > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_is_slow_beside_most_of_the_latest() {
        let (paces, seconds) = (Paces::default(), Duration::from_secs);
        assert!(!paces.is_slow(LEAST_BYTES, seconds(9)));
        [2, 12, 2].into_iter().for_each(|took| paces.note(LEAST_BYTES, seconds(took)));
        assert_eq!([3, 4].map(|took| paces.is_slow(LEAST_BYTES, seconds(took))), [false, true]);
        assert!(!paces.is_slow(0, GRACE));
        (0..REMEMBERED).for_each(|_| paces.note(LEAST_BYTES, seconds(12)));
        assert!(!paces.is_slow(LEAST_BYTES, seconds(12)));
    }

    #[test]
    fn a_crawling_reply_is_slow_even_if_most_have_crawled() {
        let (paces, seconds) = (Paces::default(), Duration::from_secs);
        [9, 9, 1, 9].into_iter().for_each(|took| paces.note(LEAST_BYTES, seconds(took)));
        assert_eq!([7, 9].map(|took| paces.is_slow(LEAST_BYTES, seconds(took))), [false, true]);
    }
}
