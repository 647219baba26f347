//! What a starting member concludes from the answers to its announcement. `restart` states the rule.

use crate::history::History;
use crate::types::{Ballot, LogId, MemberId, Membership, Vote};
use crate::witness::Testimony;
use ledger::NodeName;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// How long further voters are awaited once enough have answered: 5 s, and time for a process to start.
const GRACE: Duration = Duration::from_secs(7);

/// The same for a member that is up and still reading its disk, which may hang.
const OPENING_GRACE: Duration = Duration::from_secs(15);

/// What a member's disk says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberState {
    pub id: MemberId,
    /// The random number of its present start.
    pub start: u64,
    pub name: NodeName,
    /// Where it runs, which `membership` may not say yet.
    pub address: String,
    pub vote: Vote,
    pub last: Option<LogId>,
    pub committed: History,
    pub membership: Membership,
    /// Whether its log has reached its floor since it started, and so holds whatever it has acknowledged.
    pub is_caught_up: bool,
    /// Whether it started on a copy of its files, and has not caught up since.
    pub is_copy: bool,
    /// The last commit that it was told of while it started.
    pub heard: Option<Testimony>,
}

/// What a member learns without asking.
#[derive(Default)]
pub struct Hearsay {
    /// Those that have announced themselves. An older disk may not know of them.
    pub callers: BTreeMap<NodeName, MemberState>,
    /// The last entry that any node knows to be committed.
    pub committed: Option<LogId>,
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
    hearsay: Hearsay,
    /// Those whose last answer was from a start that has ended since.
    restarted: BTreeSet<NodeName>,
    enough_since: Option<Instant>,
}

impl Answers {
    pub fn new(own: MemberState) -> Self {
        let (answers, reached, hearsay, restarted, enough_since) = Default::default();
        let mut answers = Self { own, answers, reached, hearsay, restarted, enough_since };
        answers.time_grace();
        answers
    }

    pub fn overhear(&mut self, Hearsay { callers, committed }: Hearsay) {
        self.hearsay.callers.extend(callers);
        self.hearsay.committed = committed.max(self.hearsay.committed);
        self.time_grace();
    }

    pub fn note(&mut self, address: &str, reply: Reply) {
        match reply {
            Reply::Answer(answer) if answer.name != self.own.name => {
                self.reached.insert(address.into(), Some(answer.name.clone()));
                self.restarted.remove(&answer.name);
                self.answers.insert(answer.name.clone(), *answer);
            }
            Reply::Opening => drop(self.reached.insert(address.into(), None)),
            _ => drop(self.reached.remove(address)),
        }
        self.time_grace();
    }

    /// Takes the answers of starts that have ended for mere calls: a later start may have promised more.
    pub fn discount(&mut self, has_ended: impl Fn(u64) -> bool) {
        for (name, answer) in self.answers.extract_if(.., |_, answer| has_ended(answer.start)) {
            self.reached.retain(|_, reached| reached.as_ref() != Some(&name));
            self.hearsay.callers.entry(name.clone()).or_insert(answer);
            self.restarted.insert(name);
        }
    }

    /// Counts every node as silent until it answers again.
    pub fn ask_anew(&mut self) {
        self.reached.clear();
    }

    /// Whether no quorum is left in which none of the others still answers.
    pub fn is_heard(&self) -> bool {
        self.awaited().is_empty() || self.meets_every_quorum(|member| member.id != self.own.id)
    }

    /// It runs on while a member restarts, or one that does so every few seconds would hold up the others for ever.
    fn time_grace(&mut self) {
        if self.floor().is_some() {
            self.enough_since.get_or_insert_with(Instant::now);
        } else if self.restarted.is_empty() {
            self.enough_since = None;
        }
    }

    /// What each other node has said. A call stands in for an answer, but is none: it may be older than this start.
    fn others(&self) -> impl Iterator<Item = &MemberState> {
        let is_unanswered =
            |caller: &&MemberState| caller.name != self.own.name && !self.answers.contains_key(&caller.name);
        self.answers.values().chain(self.hearsay.callers.values().filter(is_unanswered))
    }

    fn longest(&self) -> &MemberState {
        self.others().fold(&self.own, |best, next| if next.last > best.last { next } else { best })
    }

    /// The members according to the best log, since this member's own idea of them may be as old as its disk.
    pub fn membership(&self) -> &Membership {
        &self.longest().membership
    }

    /// The ID under which this node is one of two voters, if it is not this member's.
    pub fn own_seat_of_two(&self) -> Option<MemberId> {
        let membership = self.membership();
        let pairs = membership.get_joint_config().iter().filter(|voters| voters.len() == 2);
        let is_own = |id: &MemberId| membership.get_node(id).is_some_and(|info| info.name == self.own.name);
        pairs.flatten().copied().find(is_own).filter(|id| *id != self.own.id)
    }

    pub fn highest_ballot(&self) -> Ballot {
        self.answers.values().map(|answer| answer.vote.leader_id).fold(self.own.vote.leader_id, Ballot::max)
    }

    /// Whether enough have answered, and no more are worth waiting for.
    pub fn is_complete(&self) -> bool {
        let grace = if self.reached.values().any(Option::is_none) { OPENING_GRACE } else { GRACE };
        let Some(since) = self.enough_since.filter(|_| self.floor().is_some()) else { return false };
        let is_founding = self.longest().last.is_some_and(|last| last.index == 0);
        let has_waited = since.elapsed() > grace || (is_founding && self.awaited().is_empty());
        self.is_vouched_for() || (has_waited && (self.awaited().is_empty() || !self.is_in_doubt()))
    }

    /// Whether Raft may start. Those that have answered by then know of this start, so they may go silent afterwards.
    pub fn allows_start(&self) -> bool {
        self.is_complete() && (self.awaited().is_empty() || !self.is_copy_among_four())
    }

    /// Of four voters, two answers are too few for a copy. If it is a moved member's, one of those two may forget the move,
    /// and start again with the other two. If it is that forgetful one's, the two may be a replaced process and one unaware.
    fn is_copy_among_four(&self) -> bool {
        let is_among_four = |voters: &BTreeSet<MemberId>| voters.len() == 4 && voters.contains(&self.own.id);
        self.own.is_copy && self.membership().get_joint_config().iter().any(is_among_four)
    }

    /// Whether every quorum has a member that still answers, with a disk that is known not to be old.
    pub fn is_vouched_for(&self) -> bool {
        self.meets_every_quorum(|member| member.is_caught_up)
    }

    /// Whether the others can do without this node's earlier log: they have every commit, and every other voter answers
    /// with its own log. With two logs gone, a member that starts would wait for ever.
    pub fn can_spare_own(&self) -> bool {
        let membership = self.membership();
        let has_log = |id: &MemberId| self.answers.values().any(|answer| answer.id == *id);
        let is_own = |id: &MemberId| membership.get_node(id).is_some_and(|info| info.name == self.own.name);
        let is_only_loss = membership.voter_ids().all(|id| is_own(&id) || has_log(&id));
        self.longest().last.is_some() && !self.may_lack_a_commit() && is_only_loss
    }

    /// Whether there is a sign that entries were committed which no member at hand has.
    fn may_lack_a_commit(&self) -> bool {
        !self.meets_every_quorum(|member| !member.is_copy) || self.hearsay.committed > self.longest().last
    }

    /// A sole voter has nobody to contradict its disk, so that counts as a sign too.
    fn is_in_doubt(&self) -> bool {
        self.may_lack_a_commit() || self.membership().voter_ids().count() == 1
    }

    fn meets_every_quorum(&self, counts: impl Fn(&MemberState) -> bool) -> bool {
        let at_hand = || self.answers.values().filter(|answer| self.still_answers(&answer.name)).chain([&self.own]);
        let is_met = |id: &&MemberId| at_hand().any(|member| member.id == **id && counts(member));
        let configs = self.membership().get_joint_config();
        configs.iter().all(|voters| voters.iter().filter(is_met).count() >= voters.len().div_ceil(2))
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
        let voters = self.others().filter(is_voter);
        voters
            .filter_map(|voter| {
                let last = if self.still_answers(&voter.name) { voter.last } else { voter.committed.last() };
                Some((last?, &voter.name))
            })
            .max()
    }

    fn still_answers(&self, member: &NodeName) -> bool {
        self.reached.values().flatten().any(|name| name == member)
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

    /// The voters that do not answer and, if in doubt, the other members too: they may have become voters since.
    pub fn awaited(&self) -> Vec<String> {
        let (membership, is_in_doubt) = (self.membership(), self.is_in_doubt());
        let matters = |id: MemberId| is_in_doubt || membership.voter_ids().any(|voter| voter == id);
        let names: BTreeSet<_> =
            membership.nodes().filter(|(id, _)| matters(**id)).map(|(_, info)| &info.name).collect();
        let is_silent = |name: &&NodeName| **name != self.own.name && !self.still_answers(name);
        names.into_iter().filter(is_silent).map(NodeName::to_string).collect()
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
        MemberState {
            id,
            start: 0,
            name,
            address: id.to_string(),
            vote,
            last: Some(at(last)),
            committed,
            membership,
            is_caught_up: false,
            is_copy: false,
            heard: None,
        }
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
        assert_eq!(answers.floor(), Some(Some(at(20))));
        assert!(!answers.is_complete());
        advance(GRACE + SECOND).await;
        assert!(answers.is_complete());
        answers.note("4", Reply::Silence);
        assert_eq!(answers.floor(), Some(Some(at(15))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_that_restarts_must_answer_again_but_does_not_prolong_the_grace() {
        let mut answers = four_of_five();
        hear(&mut answers, MemberState { start: 1, committed: History::from_iter([at(15)]), ..voter(3, 20) });
        advance(GRACE + SECOND).await;
        answers.discount(|start| start == 1);
        answers.note("4", Reply::Silence);
        assert!(!answers.is_complete());
        assert_eq!(answers.awaited(), ["3", "4"]);
        hear(&mut answers, voter(4, 10));
        assert!(answers.is_complete());
        assert_eq!(answers.floor(), Some(Some(at(15))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_sole_voter_waits_for_every_member_that_may_have_become_one() {
        let nodes: BTreeMap<_, _> = voter(0, 10).membership.nodes().map(|(id, info)| (*id, info.clone())).collect();
        let membership = Membership::new(vec![[0].into()], nodes).unwrap();
        let mut answers = Answers::new(MemberState { membership, ..voter(0, 10) });
        (1..4).for_each(|id| hear(&mut answers, voter(id, 9)));
        advance(60 * SECOND).await;
        assert!(!answers.is_complete());
        assert_eq!(answers.awaited(), ["4"]);
        hear(&mut answers, voter(4, 9));
        assert!(answers.is_complete());
    }
}
