//! How long a survey waits for a member that neither answers nor refuses. It is pure.
//!
//! A member that is taken for absent may cost the others their generation. So it has several seconds, and longer while the
//! other members, or this one's own timers, show that the machines are slow. One late answer shows only that its sender
//! had stood still, and so may hang again.

use std::collections::{BTreeMap, BTreeSet};
use std::{ops::RangeInclusive, time::Duration};
use tokio::time::Instant;

const SILENCE: RangeInclusive<Duration> = Duration::from_secs(3)..=Duration::from_secs(20);

/// Within those bounds, a member may be silent for this many times the longest delay that has been seen.
const FACTOR: u32 = 20;

/// A timer of this process that is later shows a standstill, and not a slow machine.
const STANDSTILL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Patience {
    /// When each member was sent the first call that it has not answered.
    unanswered: BTreeMap<String, Instant>,
    /// Those whose machines have accepted no connection in time, and that have not answered since.
    unreachable: BTreeSet<String>,
    /// How long each member took over its last answer, and over the one before.
    answers: BTreeMap<String, (Duration, Option<Duration>)>,
    /// The longest delay of this process's timers, or of two answers in a row.
    longest_delay: Duration,
}

impl Patience {
    pub fn note_call(&mut self, member: &str, now: Instant) {
        self.unanswered.entry(member.into()).or_insert(now);
    }

    pub fn note_answer(&mut self, member: &str, took: Duration) {
        self.unanswered.remove(member);
        self.unreachable.remove(member);
        let before = self.answers.get(member).map(|&(last, _)| last);
        self.answers.insert(member.into(), (took, before));
        self.longest_delay = self.longest_delay.max(took.min(before.unwrap_or_default()));
    }

    /// A starved machine still accepts connections, so no later survey need wait for this one's to fail again.
    pub fn note_unreachable(&mut self, member: &str) {
        self.unreachable.insert(member.into());
    }

    pub fn is_unreachable(&self, member: &str) -> bool {
        self.unreachable.contains(member)
    }

    /// After a standstill, every silence begins anew.
    pub fn note_own_delay(&mut self, due: Instant, now: Instant) {
        match now.saturating_duration_since(due) {
            delay if delay < STANDSTILL => self.longest_delay = self.longest_delay.max(delay),
            _ => self.unanswered.values_mut().for_each(|since| *since = now),
        }
    }

    /// Another member's only answer counts too, since a first survey has nothing else to go by.
    pub fn limit(&self, member: &str) -> Duration {
        let only_answers = self.answers.iter().filter(|(other, (_, before))| *other != member && before.is_none());
        let delay = only_answers.map(|(_, &(took, _))| took).fold(self.longest_delay, Duration::max);
        (delay * FACTOR).clamp(*SILENCE.start(), *SILENCE.end())
    }

    pub fn has_run_out_for(&self, member: &str, now: Instant) -> bool {
        self.is_unreachable(member)
            || self.unanswered.get(member).is_some_and(|since| now - *since >= self.limit(member))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Whether it has run out for the member `silent`, after 2, 4, 11 and 21 s.
    fn run_out(patience: &Patience, began: Instant) -> [bool; 4] {
        [2, 4, 11, 21].map(|seconds| patience.has_run_out_for("silent", began + seconds * SECOND))
    }

    #[test]
    fn silence_counts_from_the_first_call_and_may_last_longer_among_slow_members() {
        let (mut patience, began) = (Patience::default(), Instant::now());
        (0..3).for_each(|second| patience.note_call("silent", began + second * SECOND));
        assert_eq!(run_out(&patience, began), [false, true, true, true]);
        patience.note_answer("slow", SECOND / 2);
        assert_eq!(run_out(&patience, began), [false, false, true, true]);
        (0..2).for_each(|_| patience.note_answer("slow", 60 * SECOND));
        assert_eq!(run_out(&patience, began), [false, false, false, true]);
        patience.note_answer("silent", Duration::ZERO);
        assert_eq!(run_out(&patience, began), [false; 4]);
        patience.note_unreachable("silent");
        assert_eq!(run_out(&patience, began), [true; 4]);
        patience.note_answer("silent", Duration::ZERO);
        assert_eq!(run_out(&patience, began), [false; 4]);
    }

    #[test]
    fn a_member_that_stood_still_before_is_not_awaited_for_longer_when_it_hangs_again() {
        let (late, prompt) = (2 * SECOND, Duration::ZERO);
        for answers in [&[late][..], &[prompt, late], &[late, prompt, late]] {
            let (mut patience, began) = (Patience::default(), Instant::now());
            answers.iter().for_each(|&took| patience.note_answer("silent", took));
            [prompt, late, prompt].into_iter().for_each(|took| patience.note_answer("paused once", took));
            patience.note_call("silent", began);
            assert_eq!(run_out(&patience, began), [false, true, true, true], "{answers:?}");
        }
    }

    #[test]
    fn late_timers_lengthen_the_wait_and_a_standstill_only_puts_it_off() {
        let (mut patience, began) = (Patience::default(), Instant::now());
        patience.note_call("silent", began);
        patience.note_own_delay(began, began + 2 * SECOND);
        assert_eq!(run_out(&patience, began), [false, false, true, true]);
        patience.note_own_delay(began, began + SECOND * 3 / 4);
        assert_eq!(run_out(&patience, began), [false, false, false, true]);
    }
}
