//! Whether this node's view stays behind the leader's. Such a node sends heartbeats and so counts as up, but can confirm nothing.

use crate::messages::READ_PATIENCE;
use crate::node::LocalNode;
use futures::FutureExt;
use ledger::{HEARTBEAT_INTERVAL, Revision};

const PROBLEM_KEY: &str = "view";
const BEHIND: &str = "its view of the ledger stays behind, so it answers no question: look at its link and its load";

/// For how many answered heartbeats a revision of the leader's may be lacking: as long as a question waits. A pause has none.
const PATIENCE: u32 = (READ_PATIENCE.as_millis() / HEARTBEAT_INTERVAL.as_millis()) as u32;

#[derive(Default)]
pub struct Lag {
    awaited: Revision,
    answers: u32,
    is_behind: bool,
}

impl Lag {
    /// One that is behind stays so until it reaches a revision in time.
    fn note(&mut self, leaders: Revision, own: Revision) -> bool {
        self.answers = self.answers.saturating_add(1);
        // The leader's revision falls only if a lost history is given up.
        if own >= self.awaited.min(leaders) {
            *self = Self { awaited: leaders, answers: 0, is_behind: self.answers > PATIENCE && own < leaders };
        }
        self.is_behind |= self.answers > PATIENCE;
        self.is_behind
    }
}

impl LocalNode {
    /// Takes the revision that the leader had when it heard a heartbeat.
    pub fn note_heard(&self, leaders: Revision) {
        let mut lag = self.lag.lock();
        // So a mirror that has no readers leaves a member that is behind too.
        self.replica.demand(lag.awaited.min(leaders)).now_or_never();
        let is_behind = lag.note(leaders, self.replica.revision());
        self.vitals.set_problem(PROBLEM_KEY, is_behind.then(|| BEHIND.into()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each of 400 heartbeats, whether a view that is `own` of the leader's revision is called behind.
    fn verdicts(own: impl Fn(u64) -> u64) -> Vec<bool> {
        let mut lag = Lag::default();
        (1..=400).map(|leaders| lag.note(Revision(leaders), Revision(own(leaders)))).collect()
    }

    #[test]
    fn a_view_is_behind_only_while_it_lacks_old_revisions() {
        assert!(!verdicts(|leaders| leaders.saturating_sub(12)).contains(&true));
        // Five seconds behind, it refuses every question.
        assert!(!verdicts(|leaders| leaders.saturating_sub(20))[50..].contains(&false));
        assert!(!verdicts(|leaders| leaders / 4)[200..].contains(&false));
        let stuck = verdicts(|leaders| if leaders < 100 { 0 } else { leaders - 1 });
        assert_eq!([stuck[12], stuck[50], stuck[110]], [false, true, false]);
    }
}
