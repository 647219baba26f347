//! Each part of the restart rule, in one real member. The test plays the others, because a real cluster needs some of
//! the parts only when a message is delayed across a restart.

use super::*;
use crate::answers::MemberState;
use crate::restart::{Announce, Starts};
use crate::types::Entry;
use crate::{Config, Consensus};
use futures::FutureExt;
use ledger::{NodeInfo, NodeName, Roles};
use openraft::EntryPayload;
use tokio::time::{sleep, timeout};

const DEADLINE: Duration = Duration::from_secs(120);

/// What the other members say that they have voted for and logged. The real one's disk shows neither.
const TERM: u64 = 9;
const LAST_INDEX: u64 = 100;

struct Scene {
    member: Arc<LocalMember>,
    consensus: Arc<Consensus>,
    /// The IDs of the members that the test plays.
    others: Vec<MemberId>,
    _dir: tempfile::TempDir,
}

async fn eventually<T>(mut poll: impl FnMut() -> Option<T>) -> T {
    let polling = async {
        loop {
            match poll() {
                Some(value) => return value,
                None => sleep(Duration::from_millis(10)).await,
            }
        }
    };
    timeout(DEADLINE, polling).await.expect("it never happened")
}

fn log_id(leader: MemberId, index: u64) -> LogId {
    LogId::new(Vote::new(TERM, leader).leader_id, index)
}

fn heartbeat(term: u64, leader: MemberId) -> AppendEntriesRequest<Types> {
    let vote = Vote::new_committed(term, leader);
    AppendEntriesRequest { vote, prev_log_id: None, entries: Vec::new(), leader_commit: None }
}

impl Scene {
    async fn with_members(count: usize) -> Self {
        Self::new(count, true).await
    }

    /// Starts the first of some founders, and waits until it runs Raft. The others say whether they have caught up.
    async fn new(count: usize, is_caught_up: bool) -> Self {
        let (credentials, dir) = (net::testing::credentials(), tempfile::tempdir().unwrap());
        let (mut listeners, mut founders) = (Vec::new(), Vec::new());
        for nth in 0..count {
            let (listener, address) = net::testing::listener().await;
            listeners.push(listener);
            founders.push((NodeName::from(format!("n{nth}").as_str()), address));
        }
        let (name, address) = founders[0].clone();
        let node = NodeInfo { name, address, zone: None, roles: Roles::ALL };
        crate::mark_founder(dir.path()).unwrap();
        let (mut routes, peers) = (net::Routes::default(), net::Peers::new(&credentials).unwrap());
        let config =
            Config { dir: dir.path().into(), witness: dir.path().join("witness"), node, founders: founders.clone() };
        let consensus = crate::start(config, peers, &mut routes).unwrap();
        routes.serve(listeners.remove(0), &credentials).unwrap();
        let member = eventually(|| consensus.local.member()).await;

        let membership = member.state().membership;
        let id_of = |name| *membership.nodes().find(|(_, info)| info.name == name).unwrap().0;
        let others: Vec<MemberId> = founders[1..].iter().map(|(name, _)| id_of(name.clone())).collect();
        for ((listener, (name, address)), &id) in listeners.into_iter().zip(&founders[1..]).zip(&others) {
            let (vote, last) = (Vote::new_committed(TERM, others[0]), Some(log_id(others[0], LAST_INDEX)));
            let (name, address) = (name.clone(), address.clone());
            let state = MemberState { id, name, address, vote, last, is_caught_up, ..member.state() };
            let mut routes = net::Routes::default();
            routes.handle(move |Announce(starts, _)| std::future::ready(Ok(Announce(starts, state.clone()))));
            routes.serve(listener, &credentials).unwrap();
        }
        eventually(|| member.raft.get().map(drop)).await;
        Self { member, consensus, others, _dir: dir }
    }

    fn starts(&self) -> Starts {
        self.member.log.header().starts
    }

    async fn call<C: net::Call>(&self, call: &C) -> C::Reply {
        let local = &self.consensus.local;
        local.peers.call(&local.node.address, call, DEADLINE).await.unwrap()
    }

    /// Sends a message from a member that knows of `starts`.
    async fn send<M: Message>(&self, starts: &Starts, message: M) -> Result<M::Reply, Declined> {
        self.call(&Envelope { to: self.member.id, starts: starts.digest(), message }).await
    }

    async fn announce_a_start(&self) -> (Starts, MemberState) {
        let mut starts = Starts::default();
        starts.insert(rand::random());
        let Announce(starts, state) = self.call(&Announce(starts, self.member.state())).await.unwrap();
        (starts, state)
    }
}

#[tokio::test]
async fn a_leader_that_has_not_heard_of_a_restart_is_refused() {
    let scene = Scene::with_members(3).await;
    let (before, beat) = (scene.starts(), || heartbeat(TERM, scene.others[0]));
    assert!(matches!(scene.send(&before, beat()).await, Ok(Ok(_))));
    let (after, _) = scene.announce_a_start().await;
    assert!(matches!(scene.send(&before, beat()).await, Err(Declined::Unaware)));
    assert!(matches!(scene.send(&after, beat()).await, Ok(Ok(_))));
}

#[tokio::test]
async fn a_leader_gives_up_its_ballot_before_it_answers_an_announcement() {
    let scene = Scene::with_members(1).await;
    let lead = eventually(|| scene.consensus.local.leader.newest()).await;
    let (_, state) = scene.announce_a_start().await;
    assert!(state.vote.leader_id > lead.ballot);
}

#[tokio::test]
async fn a_restarted_member_follows_no_leader_that_the_others_have_voted_out() {
    let scene = Scene::with_members(3).await;
    let reply = scene.send(&scene.starts(), heartbeat(TERM - 1, scene.others[1])).await;
    assert!(matches!(reply, Ok(Err(Rejection(AppendError::HigherVote(_))))));
}

#[tokio::test]
async fn a_restarted_member_backs_no_candidate_that_is_behind_the_others() {
    let scene = Scene::with_members(3).await;
    let poll = |index| {
        let request = VoteRequest::new(Vote::new(TERM + 1, scene.others[1]), Some(log_id(scene.others[0], index)));
        Poll { request, is_pre_vote: false }
    };
    assert!(matches!(scene.send(&scene.starts(), poll(LAST_INDEX - 1)).await, Err(Declined::BelowFloor)));
    assert!(scene.send(&scene.starts(), poll(LAST_INDEX)).await.unwrap().vote_granted);
    assert!(!scene.member.raft.get().unwrap().runtime_config().is_elect_enabled(), "it would back itself");
}

#[tokio::test]
async fn a_member_confirms_no_read_before_it_has_caught_up_and_then_tells_of_uncommitted_entries_too() {
    let scene = Scene::with_members(3).await;
    assert!(scene.member.position().is_none());
    let leader = scene.others[0];
    let entries = (1..=LAST_INDEX).map(|index| Entry { log_id: log_id(leader, index), payload: EntryPayload::Blank });
    let (prev_log_id, entries) = (scene.member.log.last(), entries.collect());
    let append = AppendEntriesRequest { prev_log_id, entries, ..heartbeat(TERM, leader) };
    assert!(matches!(scene.send(&scene.starts(), append).await, Ok(Ok(_))));
    let position = eventually(|| scene.member.position()).await;
    assert_eq!((position.last, position.applied.entry), (Some(LAST_INDEX), None));
    assert_eq!(position.starts, scene.starts().digest());
}

#[tokio::test]
async fn a_member_that_nobody_vouches_for_never_starts_in_the_same_term_twice() {
    let (one, other) = tokio::join!(Scene::new(3, false), Scene::new(3, false));
    let terms = [one, other].map(|scene| scene.member.state().vote.leader_id.term);
    assert!(terms[0] != terms[1] && terms.iter().all(|&term| term > TERM), "{terms:?}");
}

/// Has the member follow a leader through entry 3, of which the first `committed` are committed. Then the next leader
/// sends another entry 2.
async fn overrule_entry_2(committed: u64) -> (Scene, Result<Result<Option<LogId>, Rejection>, Declined>) {
    let scene = Scene::with_members(3).await;
    let (first, blank) = (scene.others[0], |log_id| Entry { log_id, payload: EntryPayload::Blank });
    let entries = (1..=3).map(|index| blank(log_id(first, index))).collect();
    let (prev_log_id, leader_commit) = (scene.member.log.last(), Some(log_id(first, committed)));
    let append = AppendEntriesRequest { prev_log_id, entries, leader_commit, ..heartbeat(TERM, first) };
    assert!(matches!(scene.send(&scene.starts(), append).await, Ok(Ok(_))));
    eventually(|| (scene.member.log.committed() == leader_commit).then_some(())).await;

    let next = heartbeat(TERM + 1, scene.others[1]);
    let entries = vec![blank(LogId::new(next.vote.leader_id, 2))];
    let append = AppendEntriesRequest { prev_log_id: Some(log_id(first, 1)), entries, ..next };
    let reply = scene.send(&scene.starts(), append).await;
    (scene, reply)
}

#[tokio::test]
async fn a_leader_may_overrule_uncommitted_entries_only() {
    let (scene, reply) = overrule_entry_2(1).await;
    assert!(matches!(reply, Ok(Ok(_))) && scene.member.alarm.check().is_ok());
    let (scene, reply) = overrule_entry_2(2).await;
    assert!(matches!(reply, Err(Declined::Conflict(_))) && scene.member.alarm.check().is_err());
    assert_eq!(scene.member.log.last(), Some(log_id(scene.others[0], 3)));
}

#[tokio::test]
async fn a_deposed_leader_s_entries_raise_no_alarm() {
    let (scene, _) = overrule_entry_2(1).await;
    let stale = heartbeat(TERM - 1, scene.others[1]);
    let stale = AppendEntriesRequest { prev_log_id: Some(LogId::new(stale.vote.leader_id, 1)), ..stale };
    assert!(matches!(scene.send(&scene.starts(), stale).await, Ok(Err(Rejection(AppendError::HigherVote(_))))));
}

/// A restarted member hangs up on the others once enough have answered.
#[tokio::test]
async fn a_leader_finishes_learning_of_a_start_after_its_announcer_hangs_up() {
    let scene = Scene::with_members(1).await;
    let lead = eventually(|| scene.consensus.local.leader.newest()).await;
    let mut starts = scene.starts();
    starts.insert(rand::random());
    assert!(scene.member.answer(Announce(starts.clone(), scene.member.state())).now_or_never().is_none());
    eventually(|| (scene.starts().digest() == starts.digest()).then_some(())).await;
    eventually(|| scene.consensus.local.leader.newest().filter(|next| next.ballot > lead.ballot)).await;
}
