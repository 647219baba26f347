//! How late a member's own timers are. On a machine that is starved of CPU, the others' silence says less.
//!
//! A member goes only by its own. So a leader that alone is starved is replaced as promptly as ever.

use crate::node::LocalMember;
use std::{collections::VecDeque, convert::Infallible, time::Duration};
use tokio::time::{Instant, sleep_until};

const INTERVAL: Duration = Duration::from_millis(100);
const SAMPLES: usize = 9;

/// A call and its answer wait for a core so many times, at the worst.
const FACTOR: u32 = 20;
const MOST_SLACK: Duration = Duration::from_secs(10);

/// The latest delays, the newest first.
#[derive(Default)]
pub struct Lateness(VecDeque<Duration>);

impl Lateness {
    fn note(&mut self, delay: Duration) {
        self.0.push_front(delay);
        self.0.truncate(SAMPLES);
    }

    /// It goes by a third of the delays, since a pause or two show nothing of the machine.
    fn slack(&self) -> Duration {
        let mut delays = Vec::from_iter(self.0.iter().copied());
        delays.sort();
        delays.iter().nth_back(SAMPLES / 3 - 1).map_or(Duration::ZERO, |&delay| MOST_SLACK.min(delay * FACTOR))
    }
}

impl LocalMember {
    /// What it adds to each wait for a sign of life from another member.
    pub fn slack(&self) -> Duration {
        self.lateness.lock().slack()
    }

    pub async fn keep_timing_itself(&self) -> Infallible {
        loop {
            let due = Instant::now() + INTERVAL;
            sleep_until(due).await;
            self.lateness.lock().note(due.elapsed());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_timers_that_are_late_again_and_again_lengthen_the_waits() {
        let slack_after = |delays: &[u64]| {
            let mut lateness = Lateness::default();
            delays.iter().for_each(|&ms| lateness.note(Duration::from_millis(ms)));
            lateness.slack().as_millis()
        };
        assert_eq!(slack_after(&[1, 20_000, 1, 20_000, 1]), 20);
        assert_eq!(slack_after(&[300, 1, 200, 1, 400]), 4000);
        assert_eq!(slack_after(&[5000; 9]), 10_000);
        assert_eq!(slack_after(&[[5000; 9], [1; 9]].concat()), 20);
    }
}
