//! What a starting member concludes from the answers to its announcement. `restart` states the rule.

use crate::history::History;
use crate::types::{Ballot, LogId, MemberId, Membership, Vote};
use ledger::NodeName;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// How long silent voters are awaited once enough others have answered: 5 s, and time for a process to start.
const GRACE: Duration = Duration::from_secs(7);

/// The same for a member that is up and still reading its disk, which may hang.
const OPENING_GRACE: Duration = Duration::from_secs(15);

/// What a member's disk says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberState {
    pub id: MemberId,
    pub name: NodeName,
    pub vote: Vote,
    pub last: Option<LogId>,
    pub committed: History,
    pub membership: Membership,
    /// Whether its log has reached its floor since it started, and so holds whatever it has acknowledged.
    pub is_caught_up: bool,
}

/// What came of asking one address.
pub enum Reply {
    Answer(Box<MemberState>),
    Opening,
    Silence,
}

/// The latest answer of each node.
pub struct Answers {
    own: MemberState,
    answers: BTreeMap<NodeName, MemberState>,
    /// The outcome of the latest call to each address that is up: who answered, or nobody if it is reading its disk.
    reached: BTreeMap<String, Option<NodeName>>,
    enough_since: Option<Instant>,
}

impl Answers {
    pub fn new(own: MemberState) -> Self {
        let mut answers = Self { own, answers: BTreeMap::new(), reached: BTreeMap::new(), enough_since: None };
        answers.enough_since = answers.floor().map(|_| Instant::now());
        answers
    }

    pub fn note(&mut self, address: &str, reply: Reply) {
        match reply {
            Reply::Answer(answer) if answer.name != self.own.name => {
                self.reached.insert(address.into(), Some(answer.name.clone()));
                self.answers.insert(answer.name.clone(), *answer);
            }
            Reply::Opening => drop(self.reached.insert(address.into(), None)),
            _ => drop(self.reached.remove(address)),
        }
        self.enough_since = self.floor().map(|_| self.enough_since.unwrap_or_else(Instant::now));
    }

    /// The members according to the best log, since this member's own idea of them may be as old as its disk.
    pub fn membership(&self) -> &Membership {
        &self.answers.values().fold(&self.own, |best, next| if next.last > best.last { next } else { best }).membership
    }

    pub fn highest_ballot(&self) -> Ballot {
        self.answers.values().map(|answer| answer.vote.leader_id).fold(self.own.vote.leader_id, Ballot::max)
    }

    /// Whether enough have answered, and no more are worth waiting for.
    pub fn is_complete(&self) -> bool {
        let grace = if self.reached.values().any(Option::is_none) { OPENING_GRACE } else { GRACE };
        self.enough_since
            .is_some_and(|since| self.is_vouched_for() || self.silent_voters().is_empty() || since.elapsed() > grace)
    }

    /// Whether every quorum has a member that still answers, with a disk that is known not to be old.
    pub fn is_vouched_for(&self) -> bool {
        let vouching = || self.answers.values().filter(|answer| answer.is_caught_up && self.still_answers(answer));
        let vouches = |id: &&MemberId| vouching().any(|answer| answer.id == **id);
        let configs = self.membership().get_joint_config();
        configs.iter().all(|voters| voters.iter().filter(vouches).count() >= voters.len().div_ceil(2))
    }

    /// The floor, once enough members have answered.
    pub fn floor(&self) -> Option<Option<LogId>> {
        let configs = self.membership().get_joint_config();
        let floors: Option<Vec<_>> = configs.iter().map(|voters| self.least_floor(voters)).collect();
        Some(floors?.into_iter().max()?.max(self.best_log().map(|(last, _)| last)))
    }

    /// The best log of a voter that still answers, or else the entries that a voter knew to be committed, with its name.
    ///
    /// The rest of a dead member's log may be an uncommitted tail, and waiting for that would block every election. So
    /// would waiting for a member that cannot campaign.
    pub fn best_log(&self) -> Option<(LogId, &NodeName)> {
        let votes_in = |membership: &Membership, id| membership.voter_ids().any(|voter| voter == id);
        let is_voter =
            |answer: &&MemberState| votes_in(self.membership(), answer.id) && votes_in(&answer.membership, answer.id);
        let voters = self.answers.values().filter(is_voter);
        voters
            .filter_map(|voter| {
                let last = if self.still_answers(voter) { voter.last } else { voter.committed.last() };
                Some((last?, &voter.name))
            })
            .max()
    }

    fn still_answers(&self, member: &MemberState) -> bool {
        self.reached.values().flatten().any(|name| *name == member.name)
    }

    /// With one bad disk, any large enough set of answers gives a safe floor. This takes the set with the shortest logs.
    fn least_floor(&self, voters: &BTreeSet<MemberId>) -> Option<Option<LogId>> {
        let (mut logs, mut emptied, mut silent) = (Vec::new(), 0, 0);
        for id in voters.iter().filter(|&&id| id != self.own.id) {
            let name = &self.membership().get_node(id)?.name;
            match self.answers.get(name) {
                Some(answer) if answer.id == *id => logs.push(answer.last),
                None if *name != self.own.name => silent += 1,
                _ => emptied += 1,
            }
        }
        logs.sort_unstable();
        match logs.get(voters.len().div_ceil(2).checked_sub(1)?) {
            Some(&floor) => Some(floor),
            // Waiting could bring nothing more. If one disk is empty, it is the one bad disk that is tolerated.
            None if silent == 0 && emptied <= 1 => Some(logs.last().copied().flatten()),
            None => None,
        }
    }

    pub fn silent_voters(&self) -> Vec<String> {
        let nodes = self.membership().voter_ids().filter_map(|id| self.membership().get_node(&id));
        let is_silent = |name: &&NodeName| **name != self.own.name && !self.answers.contains_key(name);
        nodes.map(|info| &info.name).filter(is_silent).map(NodeName::to_string).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::MemberInfo;
    use tokio::time::advance;

    const SECOND: Duration = Duration::from_secs(1);

    fn at(index: u64) -> LogId {
        LogId::new(Vote::new(1, 0).leader_id, index)
    }

    /// One of five voters, whose log ends at `last` and is committed through entry 5.
    fn voter(id: MemberId, last: u64) -> MemberState {
        let info = |id: MemberId| MemberInfo { name: id.to_string().as_str().into(), address: id.to_string() };
        let nodes: BTreeMap<_, _> = (0..5).map(|id| (id, info(id))).collect();
        let membership = Membership::new(vec![(0..5).collect()], nodes).unwrap();
        let (name, vote, committed) = (info(id).name, Vote::new(1, 0), History::from_iter([at(5)]));
        MemberState { id, name, vote, last: Some(at(last)), committed, membership, is_caught_up: false }
    }

    fn hear(answers: &mut Answers, answer: MemberState) {
        answers.note(&answer.id.to_string(), Reply::Answer(answer.into()));
    }

    fn four_of_five() -> Answers {
        let mut answers = Answers::new(voter(0, 10));
        (1..4).for_each(|id| hear(&mut answers, voter(id, 10)));
        answers
    }

    #[tokio::test(start_paused = true)]
    async fn the_grace_begins_when_enough_have_answered() {
        let mut answers = Answers::new(voter(0, 10));
        (1..3).for_each(|id| hear(&mut answers, voter(id, 10)));
        advance(60 * SECOND).await;
        assert!(!answers.is_complete());
        hear(&mut answers, voter(3, 10));
        advance(5 * SECOND).await;
        assert!(!answers.is_complete());
        advance(3 * SECOND).await;
        assert!(answers.is_complete());
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_that_is_reading_its_disk_is_awaited_for_longer_but_not_for_ever() {
        let mut answers = four_of_five();
        answers.note("4", Reply::Opening);
        advance(10 * SECOND).await;
        assert!(!answers.is_complete());
        advance(6 * SECOND).await;
        assert!(answers.is_complete());
    }

    #[tokio::test(start_paused = true)]
    async fn three_members_that_have_caught_up_leave_nobody_to_wait_for() {
        let mut answers = four_of_five();
        for id in 1..4 {
            assert!(!answers.is_complete());
            hear(&mut answers, MemberState { is_caught_up: true, ..voter(id, 10) });
        }
        assert!(answers.is_complete());
        answers.note("3", Reply::Silence);
        assert!(!answers.is_complete());
    }

    #[tokio::test(start_paused = true)]
    async fn the_floor_is_the_best_log_that_answers_and_never_below_what_was_committed() {
        let mut answers = four_of_five();
        hear(&mut answers, MemberState { committed: History::from_iter([at(15)]), ..voter(4, 20) });
        assert!(answers.is_complete());
        assert_eq!(answers.floor(), Some(Some(at(20))));
        answers.note("4", Reply::Silence);
        assert_eq!(answers.floor(), Some(Some(at(15))));
    }
}
