//! How quickly each endpoint has lately served this node a range, so that a slow one does not collect them all.

use parking_lot::Mutex;
use std::time::Duration;

/// An endpoint loses its turn to one that is this many times quicker. Less than that is noise.
const MARGIN: f64 = 1.5;

/// What each lost turn leaves of an endpoint's pace, so that it is tried again.
const FORGIVENESS: f64 = 0.9;

/// A shorter reply's time says more about latency than about speed.
const LEAST_BYTES: usize = 1 << 20;

/// Seconds a byte, once known.
pub(super) struct Paces(Mutex<Vec<Option<f64>>>);

impl Paces {
    pub fn new(endpoints: usize) -> Self {
        Self(Mutex::new(vec![None; endpoints]))
    }

    pub fn note(&self, endpoint: usize, bytes: usize, took: Duration) {
        if bytes >= LEAST_BYTES {
            self.0.lock()[endpoint] = Some(took.as_secs_f64() / bytes as f64);
        }
    }

    /// The first endpoint from `turn` on that is not much slower than the median.
    pub fn choose(&self, turn: usize) -> usize {
        let mut paces = self.0.lock();
        let mut known: Vec<f64> = paces.iter().flatten().copied().collect();
        known.sort_by(f64::total_cmp);
        let limit = known.get(known.len().saturating_sub(1) / 2).map_or(f64::INFINITY, |median| median * MARGIN);
        let count = paces.len();
        let takes_turn = |&endpoint: &usize| match &mut paces[endpoint] {
            Some(pace) if *pace > limit => {
                *pace *= FORGIVENESS;
                false
            }
            _ => true,
        };
        (turn..turn + count).map(|turn| turn % count).find(takes_turn).unwrap_or(turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_endpoint_loses_its_turns_and_is_then_tried_again() {
        let paces = Paces::new(3);
        for (endpoint, seconds) in [(0, 1), (1, 6), (2, 1)] {
            paces.note(endpoint, LEAST_BYTES, Duration::from_secs(seconds));
        }
        assert_eq!([0, 1, 2].map(|turn| paces.choose(turn)), [0, 2, 2]);
        assert_eq!((0..100).position(|_| paces.choose(1) == 1), Some(13));
    }
}
