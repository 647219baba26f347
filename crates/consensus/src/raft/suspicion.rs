//! What one voter makes of its leader, from the round trips of its probes. It is pure.
//!
//! The leader is judged only against the other voters. So nobody is suspected because this node is the slow one, or because
//! the network or every machine is.

use crate::types::MemberId;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

/// The round trips that are kept for each voter.
const SAMPLES: usize = 20;

/// The leader's longest round trips are left out of its mean, so that a stall or two do not make it slow.
const EXCUSED: usize = 2;

/// The leader is suspected only if it takes this many times as long as the others.
const FACTOR: u32 = 10;

/// The least mean round trip of a slow leader.
const SLOW: Duration = Duration::from_millis(10);

/// The least wait for a silent leader, in time and in other voters' answers. This node may have been frozen for the time.
const SILENCE: (Duration, usize) = (Duration::from_millis(150), 8);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Suspicion {
    /// Its address refuses connections, or another process answers there.
    Gone,
    Silent,
    Slow,
}

#[derive(Default)]
pub struct RoundTrips {
    leader: VecDeque<Duration>,
    others: BTreeMap<MemberId, VecDeque<Duration>>,
    /// When the leader was sent the first probe that it has not answered, and how often others have answered since.
    unanswered: Option<(Instant, usize)>,
    is_gone: bool,
}

impl RoundTrips {
    pub fn leader_asked(&mut self, now: Instant) {
        self.unanswered.get_or_insert((now, 0));
    }

    pub fn leader_answered(&mut self, took: Duration) {
        (self.unanswered, self.is_gone) = (None, false);
        keep(&mut self.leader, took);
    }

    pub fn leader_refused(&mut self) {
        self.is_gone = true;
    }

    pub fn other_answered(&mut self, voter: MemberId, took: Duration) {
        self.unanswered.iter_mut().for_each(|(_, answers)| *answers += 1);
        keep(self.others.entry(voter).or_default(), took);
    }

    /// Whether the leader may be about to count as silent.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.unanswered.is_some_and(|(since, _)| now - since > SILENCE.0 / 4)
    }

    /// `quorum` other voters make a majority with this one.
    pub fn suspicion(&self, quorum: usize, now: Instant) -> Option<Suspicion> {
        if self.is_gone {
            return Some(Suspicion::Gone);
        }
        let of_quorum = |measure: fn(Vec<Duration>) -> Duration| {
            let measures = sorted(self.others.values().map(|trips| measure(sorted(trips.iter().copied()))));
            Some(*measures.get(quorum.checked_sub(1)?)? * FACTOR)
        };
        let patience = SILENCE.0.max(of_quorum(|trips| trips[trips.len() - 1])?);
        if self.unanswered.is_some_and(|(since, answers)| now - since >= patience && answers >= SILENCE.1) {
            return Some(Suspicion::Silent);
        }
        let trips = Some(sorted(self.leader.iter().copied())).filter(|trips| trips.len() == SAMPLES)?;
        (mean(&trips[..SAMPLES - EXCUSED]) >= SLOW.max(of_quorum(|trips| mean(&trips))?)).then_some(Suspicion::Slow)
    }
}

fn keep(trips: &mut VecDeque<Duration>, took: Duration) {
    trips.push_front(took);
    trips.truncate(SAMPLES);
}

fn sorted(times: impl Iterator<Item = Duration>) -> Vec<Duration> {
    let mut times = Vec::from_iter(times);
    times.sort();
    times
}

fn mean(times: &[Duration]) -> Duration {
    times.iter().sum::<Duration>() / times.len() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The leader's round trips repeat, and each other voter's are all alike. All are in milliseconds.
    fn after(leader: &[u32], others: [u32; 4]) -> RoundTrips {
        let mut trips = RoundTrips::default();
        for &took in leader.iter().cycle().take(SAMPLES) {
            trips.leader_answered(took * MS);
            (0..).zip(others).for_each(|(voter, took)| trips.other_answered(voter, took * MS));
        }
        trips
    }

    #[test]
    fn a_leader_is_slow_only_if_it_is_often_far_slower_than_a_quorum() {
        let judged = |leader: &[u32], others| after(leader, others).suspicion(2, Instant::now());
        assert_eq!(judged(&[1, 90, 40], [1, 1, 80, 80]), Some(Suspicion::Slow));
        assert_eq!(judged(&[1, 90, 40], [1, 30, 30, 30]), None);
        assert_eq!(judged(&[900, 1, 1, 1, 1, 1, 1, 1, 1, 1], [1; 4]), None);
    }

    #[test]
    fn a_leader_is_silent_only_while_the_others_answer_promptly() {
        let judged = |others, answers, waited: u32| {
            let (mut trips, asked) = (after(&[1], [others; 4]), Instant::now());
            trips.leader_asked(asked);
            (0..answers).for_each(|_| trips.other_answered(0, MS));
            trips.suspicion(2, asked + waited * MS)
        };
        assert_eq!(judged(1, 10, 200), Some(Suspicion::Silent));
        assert_eq!([judged(1, 10, 100), judged(1, 4, 5000), judged(50, 10, 200)], [None; 3]);
    }
}
