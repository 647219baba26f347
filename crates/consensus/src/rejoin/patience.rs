//! How long a survey waits for a member that neither answers nor refuses. It is pure.
//!
//! A member that is taken for absent may cost the others their generation. So it has several seconds, and longer while the
//! other members, or this one's own timers, show that the machines are slow.

use std::collections::{BTreeMap, BTreeSet};
use std::{ops::RangeInclusive, time::Duration};
use tokio::time::Instant;

const SILENCE: RangeInclusive<Duration> = Duration::from_secs(3)..=Duration::from_secs(20);

/// Within those bounds, a member may be silent for this many times the longest delay that has been seen.
const FACTOR: u32 = 20;

#[derive(Default)]
pub struct Patience {
    /// When each member was sent the first call that it has not answered.
    unanswered: BTreeMap<String, Instant>,
    /// Those whose machines have accepted no connection in time, and that have not answered since.
    unreachable: BTreeSet<String>,
    longest_delay: Duration,
}

impl Patience {
    pub fn note_call(&mut self, member: &str, now: Instant) {
        self.unanswered.entry(member.into()).or_insert(now);
    }

    pub fn note_answer(&mut self, member: &str, took: Duration) {
        self.unanswered.remove(member);
        self.unreachable.remove(member);
        self.note_delay(took);
    }

    /// A starved machine still accepts connections, so no later survey need wait for this one's to fail again.
    pub fn note_unreachable(&mut self, member: &str) {
        self.unreachable.insert(member.into());
    }

    pub fn note_delay(&mut self, delay: Duration) {
        self.longest_delay = self.longest_delay.max(delay);
    }

    pub fn limit(&self) -> Duration {
        (self.longest_delay * FACTOR).clamp(*SILENCE.start(), *SILENCE.end())
    }

    pub fn has_run_out_for(&self, member: &str, now: Instant) -> bool {
        self.unreachable.contains(member)
            || self.unanswered.get(member).is_some_and(|since| now - *since >= self.limit())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_counts_from_the_first_call_and_may_last_longer_among_slow_members() {
        let (mut patience, began) = (Patience::default(), Instant::now());
        let at = |seconds| began + Duration::from_secs(seconds);
        (0..3).for_each(|second| patience.note_call("silent", at(second)));
        let run_out = |patience: &Patience| [2, 4, 11, 21].map(|second| patience.has_run_out_for("silent", at(second)));
        assert_eq!(run_out(&patience), [false, true, true, true]);
        patience.note_answer("slow", Duration::from_millis(500));
        assert_eq!(run_out(&patience), [false, false, true, true]);
        patience.note_delay(Duration::from_secs(60));
        assert_eq!(run_out(&patience), [false, false, false, true]);
        patience.note_answer("silent", Duration::ZERO);
        assert_eq!(run_out(&patience), [false; 4]);
        patience.note_unreachable("silent");
        assert_eq!(run_out(&patience), [true; 4]);
        patience.note_answer("silent", Duration::ZERO);
        assert_eq!(run_out(&patience), [false; 4]);
    }
}
