//! What a member does while it leads: take requests, confirm reads, hear heartbeats and act on them.

use crate::halt::Halt;
use crate::messages::{Answer, Ask, BASE_TIMEOUT, Lead, Position, SUBMIT_PATIENCE, timeout_for};
use crate::node::{Claims, LeaderState, LocalMember, LocalNode, Raft};
use crate::raft::membership::{self, DEAF_AFTER};
use crate::raft::progress::Progress;
use crate::types::{Ballot, LogId, MemberId, Metrics, NOBODY, Types, Vote, encode};
use ledger::{FailureDetector, Generation, HEARTBEAT_INTERVAL, NodeName};
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, ReadPolicy, errors::Fatal, raft::VoteRequest};
use std::collections::BTreeMap;
use std::sync::{Arc, atomic::Ordering};
use std::time::{Duration, SystemTime};
use tokio::time::{Instant, MissedTickBehavior, timeout};

/// A leader that no quorum has answered for this long resigns. If only the answers are lost, its calls would otherwise
/// go on holding off an election. It is longer than an election timeout, so that a stall which the followers
/// would sit out does not cost an election.
const UNANSWERED_AFTER: Duration = Duration::from_secs(2);

/// Such a leader confirms no reads, since a dispute that no node has recognised may be among what waits.
const STUCK: &str = "it leads the ledger and can commit nothing: too few voters save its entries";

const HUNG: &str = "the disk of its ledger hangs";

/// How long a member that has given up the lead leaves it to the others, beside the time of so many syncs.
const ABSTENTION: Duration = Duration::from_secs(5);
pub const SYNCS_TO_ELECT: u32 = 6;

/// Under which the member reports its problem.
pub const PROBLEM_KEY: &str = "ledger";

/// The longest that the leader waits for its own proposals before it looks again.
const PROPOSAL_TIMEOUT: Duration = Duration::from_millis(400);

impl LocalNode {
    pub async fn answer(&self, ask: Ask) -> Result<Answer, Halt> {
        self.alarm.check()?;
        let answer = match (ask, self.member()) {
            (Ask::Problem, member) => {
                let stuck = member.filter(|member| member.is_stuck()).map(|_| STUCK.into());
                let hung = self.watchdog.is_hung().then(|| HUNG.into());
                Some(Answer::Problem(hung.or(self.vitals.problem(PROBLEM_KEY)).or(stuck)))
            }
            (Ask::Forward(ballot, ask), _) => return self.forward(ballot, *ask).await,
            (Ask::Position | Ask::Read, _) if self.awaits_dispute() => None,
            (Ask::Position, Some(member)) => {
                member.wake().await;
                self.position(&member).map(|position| Answer::Position(position.into()))
            }
            (ask, Some(member)) => self.answer_as_leader(&member, ask).await,
            (_, None) => None,
        };
        Ok(answer.unwrap_or_else(|| Answer::Elsewhere(self.leader.newest())))
    }

    /// Whether a quorum answers a leader after this is called. A member stays in touch for a while after that has ended.
    pub async fn has_working_leader(&self) -> bool {
        let Some(leader) = self.leader.newest().map(|lead| lead.info.callee()) else { return false };
        let reply = if leader == self.node.callee() {
            timeout(BASE_TIMEOUT, self.answer(Ask::Read)).await.ok()
        } else {
            self.peers.call(&leader, &Ask::Read, BASE_TIMEOUT).await.ok()
        };
        matches!(reply, Some(Ok(Answer::Read(_))))
    }

    fn position(&self, member: &LocalMember) -> Option<Position> {
        member.raft.get()?;
        // The log first: a snapshot in between then only moves entries from the one to the other.
        let last = member.log.last().map(|id| id.index);
        let (applied, vouches) = (member.applied.lock().clone(), self.vouches(member));
        Some(Position {
            id: member.id,
            name: self.node.name.clone(),
            generation: member.generation,
            last,
            applied,
            vouches,
        })
    }

    /// Only a member that has the leader's own answers forwards. So there is one hop, and no more load on a leader
    /// that is slow for all.
    async fn forward(&self, ballot: Ballot, question: Ask) -> Result<Answer, Halt> {
        let (lead, is_direct) = (self.leader.newest(), self.leader.is_answering() && self.leader.detour().is_none());
        let bytes = if let Ask::Submit(request, _) = &question { request.0.len() } else { 0 };
        let (transfer, patience) = (net::Transfer::default(), SUBMIT_PATIENCE + timeout_for(bytes));
        if let Some(lead) = lead.as_ref().filter(|lead| is_direct && lead.ballot == ballot)
            && let Ok(reply) = self.peers.transfer(&lead.info.callee(), &question, &[], &transfer, patience).await
        {
            return reply;
        }
        Ok(Answer::Elsewhere(lead))
    }

    async fn answer_as_leader(&self, member: &LocalMember, ask: Ask) -> Option<Answer> {
        let raft = member.raft.get()?;
        let heard = |leading: &LeaderState| Answer::Heard(self.replica.revision(), leading.progress.commit_time());
        match ask {
            Ask::Submit(request, deadline) => {
                let missed = deadline.filter(|deadline| deadline.time <= SystemTime::now());
                member.proposals.propose(raft, missed.map_or(request, |it| it.refusal)).await.map(Answer::Applied)
            }
            Ask::Clock => member.leader_state.lock().is_some().then(|| Answer::Clock(SystemTime::now())),
            Ask::Read if member.is_stuck() => None,
            Ask::Read => {
                raft.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
                Some(Answer::Read(member.applied.lock().clone().into()))
            }
            Ask::Beat(heartbeat, id) => {
                let mut leading = member.leader_state.lock();
                let leading = leading.as_mut()?;
                leading.heard.insert(heartbeat.node.clone(), Instant::now());
                leading.claims.extend(id.map(|id| (heartbeat.node.clone(), (heartbeat.incarnation, id))));
                leading.detector.hear(heartbeat, leading.began.elapsed());
                member.is_in_touch().then(|| heard(leading))
            }
            Ask::ForwardedBeat(heartbeat) => {
                let mut leading = member.leader_state.lock();
                let leading = leading.as_mut()?;
                leading.detector.hear(heartbeat, leading.began.elapsed());
                member.is_in_touch().then(|| heard(leading))
            }
            Ask::WhoLeads | Ask::Position | Ask::Problem | Ask::Forward(..) => None,
        }
    }

    /// Follows Raft's changes of leader, and does the leader's work when it falls to this member, until Raft stops.
    pub async fn follow_leadership(&self, member: &Arc<LocalMember>, raft: &Raft) -> Fatal<Types> {
        loop {
            let lead = lead_in(&raft.metrics().borrow_watched(), member.generation);
            let is_mine = lead.as_ref().is_some_and(|lead| lead.ballot.node_id == member.id);
            if let Some(lead) = &lead {
                // Kept on re-election, or a member in a crash loop would keep resetting every timeout.
                let mut leading = member.leader_state.lock();
                *leading = is_mine.then(|| leading.take().unwrap_or_else(|| self.new_leader_state()));
                self.leader.note(lead.clone());
            }
            if is_mine {
                member.note_contact();
            }
            let ballot = lead.as_ref().map(|lead| lead.ballot);
            let watching = async { Some(self.watch_leader(member, raft, ballot.filter(|_| !is_mine)?).await) };
            tokio::select! {
                Some(never) = watching => match never {},
                changed = until_changed(raft, &lead, member.generation) => if let Err(fatal) = changed { return fatal },
                () = self.lead(member, raft, ballot), if is_mine => {}
                never = self.hand_over_without_intake(member, raft), if is_mine => match never {},
                never = self.keep_recording(member, raft), if is_mine => match never {},
            }
        }
    }

    fn new_leader_state(&self) -> LeaderState {
        let mut detector = FailureDetector::new(Duration::ZERO);
        if let Some(predecessor) = self.leader.newest() {
            detector.suspect(predecessor.info.name);
        }
        LeaderState {
            began: Instant::now(),
            detector,
            heard: BTreeMap::new(),
            claims: Claims::new(),
            progress: Progress::default(),
        }
    }

    async fn lead(&self, member: &LocalMember, raft: &Raft, ballot: Option<Ballot>) {
        tracing::info!(term = ballot.map(|ballot| ballot.term), "this node leads the ledger");
        let mut ticks = tokio::time::interval(HEARTBEAT_INTERVAL / 2);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut awake_since, mut last_tick) = (Instant::now(), Instant::now());
        let mut changes = tokio::task::JoinSet::new();
        loop {
            ticks.tick().await;
            if std::mem::replace(&mut last_tick, Instant::now()).elapsed() > DEAF_AFTER / 2 {
                awake_since = last_tick;
            }
            // Nothing is decided from a state that earlier leaders' entries have yet to reach, or without a quorum.
            let is_current =
                matches!(timeout(PROPOSAL_TIMEOUT, raft.ensure_linearizable(ReadPolicy::ReadIndex)).await, Ok(Ok(_)));
            let metrics = raft.metrics().borrow_watched().clone();
            let unanswered = metrics.last_quorum_acked.map_or(Duration::MAX, |at| at.into_inner().elapsed());
            if self.judge_progress(member, &metrics) {
                tracing::warn!("this leader's entries reach too few voters, though those answer it, so it resigns");
                self.missed_turns.fetch_add(1, Ordering::Relaxed);
                member.abstain();
                resign(raft, member.id).await;
            }
            // Raft notes no answers for an only voter, which is not current while it applies a large entry.
            let is_alone = metrics.membership_config.voter_ids().eq([member.id]);
            if is_current || is_alone || unanswered < HEARTBEAT_INTERVAL + member.slack() {
                member.note_contact();
            } else if unanswered.min(awake_since.elapsed()) > UNANSWERED_AFTER + member.slack() {
                tracing::warn!("most of the ledger's members do not answer this leader, so it resigns");
                resign(raft, member.id).await;
            }
            let (commands, change) = {
                let mut leading = member.leader_state.lock();
                let Some(leading) = leading.as_mut() else { return };
                if awake_since.elapsed() > DEAF_AFTER && !leading.hears_a_quorum(&metrics, member.slack()) {
                    awake_since = Instant::now();
                    changes.spawn(hand_over(
                        raft.clone(),
                        metrics,
                        "most of the ledger's members cannot reach this leader",
                    ));
                    continue;
                }
                if !is_current {
                    continue;
                }
                let state = self.replica.view();
                let (unheard, listening) = (|name: &_| leading.unheard(name), awake_since.elapsed());
                let change = membership::next_change(&metrics, &state, &leading.claims, unheard, listening);
                (leading.detector.decide(&state, leading.began.elapsed()), change)
            };
            while changes.try_join_next().is_some() {}
            if let Some(change) = change.filter(|_| changes.is_empty()) {
                tracing::info!(?change, "changing the ledger's members");
                let raft = raft.clone();
                changes.spawn(async move { drop(raft.change_membership(change, true).await) });
            }
            let proposals = commands.into_iter().map(|command| raft.client_write(encode(command)));
            timeout(PROPOSAL_TIMEOUT, futures::future::join_all(proposals)).await.ok();
        }
    }

    /// Notes how far the leader has got, and tells whether it is to resign for sending in vain.
    fn judge_progress(&self, member: &LocalMember, metrics: &Metrics) -> bool {
        let mut leading = member.leader_state.lock();
        let Some(leading) = leading.as_mut() else { return false };
        let next = metrics.last_applied.map_or(0, |id| id.index + 1);
        if leading.progress.note_applied(next, metrics.last_log_index, Instant::now()) {
            self.missed_turns.store(0, Ordering::Relaxed);
        }
        let is_in_vain = leading.sends_in_vain(metrics);
        leading.progress.excuse(|_| is_in_vain);
        is_in_vain
    }
}

impl LocalMember {
    fn is_stuck(&self) -> bool {
        self.leader_state.lock().as_ref().is_some_and(|leading| leading.progress.is_stuck(Instant::now()))
    }

    /// For one that gives up the lead. It has the longest log, and so might well be elected again.
    pub fn abstain(&self) {
        let election = SYNCS_TO_ELECT * self.log.disk().watchdog().sync_time();
        *self.abstains_until.lock() = Some(Instant::now() + ABSTENTION + election);
    }
}

impl LeaderState {
    /// Whether a quorum answers its heartbeats, and its entries reach none, as when only short packets pass.
    fn sends_in_vain(&mut self, metrics: &Metrics) -> bool {
        let answers = |id: &MemberId| membership::answers(metrics, id);
        self.progress.excuse(|id| !answers(id));
        is_quorum(metrics, answers) && !is_quorum(metrics, |id| answers(id) && !self.progress.is_out_of_reach(id))
    }

    fn unheard(&self, name: &NodeName) -> Duration {
        self.heard.get(name).map_or(DEAF_AFTER + self.began.elapsed(), Instant::elapsed)
    }

    fn hears_a_quorum(&self, metrics: &Metrics, slack: Duration) -> bool {
        let membership = metrics.membership_config.membership();
        let is_heard = |id: &MemberId| {
            *id == metrics.id
                || membership.get_node(id).is_some_and(|info| self.unheard(&info.name) < DEAF_AFTER + slack)
        };
        is_quorum(metrics, is_heard)
    }
}

pub fn is_quorum(metrics: &Metrics, counts: impl Fn(&MemberId) -> bool) -> bool {
    let configs = metrics.membership_config.membership().get_joint_config();
    configs.iter().all(|voters| membership::is_majority(voters, &counts))
}

/// Gives up the ballot of the member `id`, if it has one, by voting for nobody. Raft has no call for that.
async fn resign(raft: &Raft, id: MemberId) {
    if let Ok(vote) = raft.with_raft_state(|state| *state.vote_ref()).await
        && vote.leader_id.node_id == id
    {
        let nobody = Vote::new(vote.leader_id.term, NOBODY);
        let last_log_id = Some(LogId::new(nobody.leader_id, 0));
        raft.vote(VoteRequest { vote: nobody, last_log_id, leadership_transfer_from: Some(vote) }).await.ok();
    }
}

/// Passes the leadership to the voter that answered last, if any still does.
pub async fn hand_over(raft: Raft, metrics: Metrics, cause: &str) {
    let acks = metrics.heartbeat.unwrap_or_default();
    let others = metrics.membership_config.voter_ids().filter(|&id| id != metrics.id);
    let latest = others.filter_map(|id| Some(((*acks.get(&id)?)?.into_inner(), id))).max();
    if let Some((_, successor)) = latest.filter(|(at, _)| at.elapsed() < DEAF_AFTER / 2) {
        tracing::warn!("{cause}, so it hands over");
        raft.trigger().transfer_leader(successor).await.ok();
    }
}

fn lead_in(metrics: &Metrics, generation: Generation) -> Option<Lead> {
    let info = metrics.membership_config.get_node(&metrics.current_leader?)?.clone();
    Some(Lead { generation, ballot: metrics.vote.leader_id, info })
}

async fn until_changed(raft: &Raft, known: &Option<Lead>, generation: Generation) -> Result<(), Fatal<Types>> {
    let mut metrics = raft.metrics();
    loop {
        {
            let now = metrics.borrow_watched();
            now.running_state.clone()?;
            if lead_in(&now, generation) != *known {
                return Ok(());
            }
        }
        metrics.changed().await.or(Err(Fatal::Stopped))?;
    }
}
