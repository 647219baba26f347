//! How long a reply may be silent. A node reads a whole batch from its disk before it sends a byte, and may have to
//! execute a block again for its receipts, while it answers all else at once.

use crate::Call;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

pub const USUAL: Duration = Duration::from_secs(5);
pub const LONGEST: Duration = Duration::from_secs(40);

/// How long a method's allowance stands after a reply last needed it.
const STANDS: Duration = Duration::from_secs(60);

/// The calls of a few dozen requests.
const REMEMBERED_CALLS: usize = 2048;

#[derive(Default)]
pub struct Silences {
    /// These have the longest time when they are asked again. A request that was merely lost so costs no other any time.
    timed_out: VecDeque<Call>,
    /// The time for each method that has been slow, and when it last was.
    slow: BTreeMap<&'static str, (Duration, Instant)>,
    /// Nothing has been answered since the last time-out.
    is_outage: bool,
}

impl Silences {
    pub fn allowed(&self, calls: &[&Call]) -> Duration {
        let for_call = |call: &&Call| if self.timed_out.contains(call) { LONGEST } else { self.for_method(call.0) };
        calls.iter().map(for_call).max().unwrap_or(USUAL)
    }

    /// Whether a request that goes now may well be lost, and not slow.
    pub fn is_outage(&self) -> bool {
        self.is_outage
    }

    fn for_method(&self, method: &str) -> Duration {
        self.slow.get(method).filter(|(_, needed)| needed.elapsed() < STANDS).map_or(USUAL, |(allowed, _)| *allowed)
    }

    pub fn note_time_out(&mut self, calls: &[&Call]) {
        self.is_outage = true;
        self.timed_out.retain(|call| !calls.contains(&call));
        self.timed_out.extend(calls.iter().copied().cloned());
        self.timed_out.drain(..self.timed_out.len().saturating_sub(REMEMBERED_CALLS));
    }

    pub fn note_reply(&mut self, calls: &[&Call], took: Duration) {
        self.is_outage = false;
        self.timed_out.retain(|call| !calls.contains(&call));
        for (method, _) in calls.iter().filter(|_| 2 * took > USUAL) {
            self.slow.insert(method, (self.for_method(method).max(2 * took).min(LONGEST), Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[tokio::test(start_paused = true)]
    async fn prompt_replies_do_not_take_back_the_time_that_slow_receipts_need() {
        let receipts = |block: u32| ("eth_getBlockReceipts", json!([block]));
        let (mut silences, slow, poll) = (Silences::default(), receipts(0), ("eth_getBlockByNumber", json!([])));
        let reply_promptly = |silences: &mut Silences| {
            (1..100).for_each(|block| silences.note_reply(&[&poll, &receipts(block)], Duration::ZERO));
        };
        silences.note_time_out(&[&receipts(1), &slow]);
        reply_promptly(&mut silences);
        assert_eq!([&slow, &receipts(1), &poll].map(|call| silences.allowed(&[call])), [LONGEST, USUAL, USUAL]);

        silences.note_reply(&[&slow], Duration::from_secs(8));
        reply_promptly(&mut silences);
        assert_eq!([&receipts(100), &poll].map(|call| silences.allowed(&[call]).as_secs()), [16, 5]);
        tokio::time::advance(STANDS).await;
        assert_eq!(silences.allowed(&[&slow]), USUAL);
    }
}
