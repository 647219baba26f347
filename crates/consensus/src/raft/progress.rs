//! Whether a leader's entries get anywhere. Its heartbeats are short and need no disk, so they do not show that. It is pure.

use crate::pace::Pace;
use crate::types::MemberId;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// A member is out of reach once the sending of entries to it has failed again and again for this long.
const OUT_OF_REACH_AFTER: Duration = Duration::from_secs(2);

/// A leader that has committed none of its entries for this long, beside the time of a usual commit, is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Progress {
    /// The index of the first entry that is yet to be applied.
    next: Option<u64>,
    /// Since when the log has had that.
    awaited: Option<Instant>,
    /// The index of an entry whose commit is being timed, and when it was the log's last.
    timed: Option<(u64, Instant)>,
    commits: Pace,
    /// For each member, the first and the last of the failures since it last took entries.
    failures: BTreeMap<MemberId, (Instant, Instant)>,
}

impl Progress {
    /// Takes in the `next` index to be applied, and the log's `last`. Tells whether the first has moved.
    pub fn note_applied(&mut self, next: u64, last: Option<u64>, now: Instant) -> bool {
        let has_moved = self.next.replace(next).is_some_and(|before| before != next);
        match self.timed.take_if(|(index, _)| *index < next) {
            Some((_, since)) => self.commits.note(now - since),
            None if has_moved && self.timed.is_none() => self.commits.note(Duration::ZERO),
            None => {}
        }
        let waiting = last.filter(|&last| last >= next);
        self.timed = waiting.map(|last| self.timed.unwrap_or((last, now)));
        self.awaited = waiting.map(|_| self.awaited.filter(|_| !has_moved).unwrap_or(now));
        has_moved
    }

    /// How long an entry usually takes from the log to the state.
    pub fn commit_time(&self) -> Duration {
        self.commits.usual()
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        self.awaited.is_some_and(|since| now - since > STUCK_AFTER + self.commit_time())
    }

    /// Takes in how the sending of entries or of a snapshot has ended.
    pub fn note_sent(&mut self, to: MemberId, has_arrived: bool, now: Instant) {
        if has_arrived {
            self.failures.remove(&to);
        } else {
            self.failures.entry(to).or_insert((now, now)).1 = now;
        }
    }

    /// Failures say nothing of the leader while their member is silent altogether.
    pub fn excuse(&mut self, is_silent: impl Fn(&MemberId) -> bool) {
        self.failures.retain(|id, _| !is_silent(id));
    }

    pub fn is_out_of_reach(&self, id: &MemberId) -> bool {
        self.failures.get(id).is_some_and(|&(first, last)| last - first >= OUT_OF_REACH_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_leader_is_stuck_later_if_its_commits_are_slow_and_not_after_one_standstill() {
        let is_stuck_after = |commits: &[u32], waited: u32| {
            let (mut progress, mut now) = (Progress::default(), Instant::now());
            for (next, &took) in (0..).zip(commits.iter().chain([&waited])) {
                progress.note_applied(next, Some(next), now);
                now += took * SECOND;
            }
            progress.is_stuck(now)
        };
        assert_eq!([9, 11].map(|waited| is_stuck_after(&[0, 60], waited)), [false, true]);
        assert_eq!([15, 17].map(|waited| is_stuck_after(&[6, 6], waited)), [false, true]);
    }

    /// Voters whose syncs end at different moments commit entries at short intervals, each of them late.
    #[test]
    fn a_commit_is_timed_from_when_its_entry_was_appended() {
        let (mut progress, began) = (Progress::default(), Instant::now());
        (0..20).for_each(|nth| _ = progress.note_applied(nth, Some(nth + 5), began + nth as u32 * SECOND));
        assert_eq!(progress.commit_time(), 6 * SECOND);
        (30..33).for_each(|nth| _ = progress.note_applied(nth, Some(nth - 1), began + nth as u32 * SECOND));
        assert_eq!(progress.commit_time(), Duration::ZERO);
    }

    #[test]
    fn one_failure_puts_no_member_out_of_reach_however_long_the_next_try_takes() {
        let (mut progress, began) = (Progress::default(), Instant::now());
        let mut after = |second: u32, has_arrived| {
            progress.note_sent(1, has_arrived, began + second * SECOND);
            progress.is_out_of_reach(&1)
        };
        let tries = [(0, false), (60, true), (61, false), (62, false), (63, false), (64, true)];
        assert_eq!(
            tries.map(|(second, has_arrived)| after(second, has_arrived)),
            [false, false, false, false, true, false]
        );
    }
}
