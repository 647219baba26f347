//! Which leader wrote each entry that a member knows to be committed.
//!
//! No ballot is used twice, even by a member that has forgotten its votes (see `restart`). So a log ID names one entry
//! and all before it, and the first and last ID of each leader stand for a log of any length, purged or not.

use crate::types::LogId;
use serde::{Deserialize, Serialize};

/// Committed log IDs in order, two for each leader at most. Nothing is known of entries before the first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History(Vec<LogId>);

impl History {
    pub fn ids(&self) -> &[LogId] {
        &self.0
    }

    /// The commit index, with its ballot.
    pub fn last(&self) -> Option<LogId> {
        self.0.last().copied()
    }

    /// Notes that `id` is committed. One that is not past the last is ignored.
    pub fn push(&mut self, id: LogId) {
        match self.0.as_mut_slice() {
            [.., last] if last.index >= id.index => {}
            [.., first, last] if first.leader_id == id.leader_id => *last = id,
            _ => self.0.push(id),
        }
    }

    /// Adds what `other`, which agrees with this, knows of the entries through `end`.
    pub fn merge(&mut self, other: &Self, end: LogId) {
        let known = other.0.iter().copied().filter(|id| id.index < end.index);
        let mut ids: Vec<LogId> = known.chain([end]).chain(self.0.drain(..)).collect();
        ids.sort_unstable();
        *self = ids.into_iter().collect();
    }

    /// Whether no log can hold both `id` and these. Along one log, ballots never fall.
    pub fn contradicts(&self, id: &LogId) -> bool {
        let (before, rest) = self.0.split_at(self.0.partition_point(|known| known.index < id.index));
        before.last().is_some_and(|known| known.leader_id > id.leader_id)
            || rest.first().is_some_and(|known| known.leader_id < id.leader_id)
            || rest.first().is_some_and(|known| known.index == id.index && known != id)
    }

    /// The first of `ids` that contradicts these.
    pub fn first_contradiction(&self, ids: impl IntoIterator<Item = LogId>) -> Option<LogId> {
        ids.into_iter().find(|id| self.contradicts(id))
    }
}

impl FromIterator<LogId> for History {
    fn from_iter<I: IntoIterator<Item = LogId>>(ids: I) -> Self {
        let mut history = Self::default();
        ids.into_iter().for_each(|id| history.push(id));
        history
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Vote;

    fn ids(terms: &[u64]) -> impl Iterator<Item = LogId> {
        (0..).zip(terms).map(|(index, &term)| LogId::new(Vote::new(term, 1).leader_id, index))
    }

    /// The terms of every log of up to five entries and three leaders.
    fn logs() -> Vec<Vec<u64>> {
        let runs = (0..6).flat_map(|a| (0..6 - a).flat_map(move |b| (0..6 - a - b).map(move |c| [a, b, c])));
        runs.map(|runs| (1..).zip(runs).flat_map(|(term, length)| vec![term; length]).collect()).collect()
    }

    #[test]
    fn two_histories_conflict_exactly_when_neither_log_begins_with_the_other() {
        for (one, other) in logs().iter().flat_map(|one| logs().into_iter().map(move |other| (one, other))) {
            let (own, theirs): (History, History) = (ids(one).collect(), ids(&other).collect());
            let agree = one.starts_with(&other) || other.starts_with(one);
            assert_eq!(own.first_contradiction(theirs.0).is_none(), agree, "{one:?} and {other:?}");
        }
    }

    #[test]
    fn a_history_grows_with_leaders_and_not_with_entries() {
        assert_eq!(ids(&[[1; 500], [2; 500]].concat()).collect::<History>().ids().len(), 4);
    }

    #[test]
    fn a_snapshot_brings_the_history_of_its_own_entries_and_no_more() {
        let log = [1, 1, 1, 2, 2, 2, 3, 3, 3, 4];
        let mut own: History = ids(&log[..2]).collect();
        own.merge(&ids(&log).collect(), ids(&log).nth(7).unwrap());
        assert_eq!(own, ids(&log[..8]).collect());
    }
}
