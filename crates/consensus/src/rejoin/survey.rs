//! Gathering what `rule` decides by: every member's standing, and the record's end.

use crate::halt::Halt;
use crate::node::{LocalMember, LocalNode};
use crate::raft::leader::SYNCS_TO_ELECT;
use crate::record::{End, Header};
use crate::rejoin::patience::Patience;
use crate::rejoin::turns::Turns;
use crate::rule::{Activity, Decision, Obstacle, Reading, Standing, Survey};
use crate::types::{MemberId, MemberInfo, seats};
use futures::future::{OptionFuture, join_all};
use ledger::Mark;
use net::CallError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};
use tokio::{sync::mpsc, task::JoinHandle};

/// How long a survey waits for a member that it can do without. A call that takes longer runs on, so that its connection
/// is there for the next.
const ANSWER_PATIENCE: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// How often a survey looks whether it has waited long enough.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

const NO_FOUNDER: &str = "its ledger member cannot start: no member at hand has a ledger, and the archive's record is empty. \
    For a new cluster, stop a ledger node, replace its data folder with the folder NAME that `init` wrote beside NAME.toml, \
    and start it again. If the cluster has run before, never use that folder again: check `archive`, or restore a backup";

/// A member's standing, and the members that its log lists.
type Answer = (Standing, Vec<MemberInfo>);

/// Each call's address, with the answer if a member gave one.
type Replies = mpsc::UnboundedSender<(String, Option<Answer>)>;

/// Asks for a member's standing. It says where the caller is, and which generations it knows to be over. It may be alone in
/// knowing either.
#[derive(Serialize, Deserialize)]
struct Inquire(MemberInfo, u64);

impl net::Call for Inquire {
    const NAME: &'static str = "ledger.standing";
    type Reply = Result<Option<Answer>, Halt>;
}

pub fn serve(local: Arc<LocalNode>, routes: &mut net::Routes) {
    routes.handle(move |Inquire(caller, ended)| {
        local.ended.fetch_max(ended, Ordering::Relaxed);
        local.callers.lock().insert(caller.name.clone(), caller);
        let answer = |member: Arc<LocalMember>| (local.standing(&member), member.listed());
        std::future::ready(
            local.alarm.check().map(|()| local.member().filter(|_| !local.watchdog.is_hung()).map(answer)),
        )
    });
}

/// What one member has found so far.
#[derive(Default)]
pub struct Surveyor {
    /// Members that others, or the record, have told of.
    heard_of: BTreeSet<String>,
    calls: BTreeMap<String, JoinHandle<()>>,
    patience: Arc<Mutex<Patience>>,
    /// Each with where it answered.
    pub others: Vec<(Standing, String)>,
    /// When each member first answered.
    met: BTreeMap<MemberId, Instant>,
    turns: Turns,
    pub record: Option<archive::Result<(End, Reading)>>,
}

impl LocalNode {
    fn inquiry(&self) -> Inquire {
        let own = MemberInfo { name: self.node.name.clone(), address: self.node.address.clone() };
        Inquire(own, self.ended.load(Ordering::Relaxed))
    }

    pub fn standing(&self, member: &LocalMember) -> Standing {
        let activity = match member.raft.get() {
            Some(_) if member.is_in_touch() => Activity::Led,
            Some(_) => Activity::Leaderless,
            None => *member.fitness.lock(),
        };
        let record = &self.replica.view().record;
        Standing {
            name: self.node.name.clone(),
            id: member.id,
            generation: member.generation,
            last: member.log.last().map(|id| (id.leader_id.term, id.leader_id.node_id, id.index)),
            seats: seats(&member.membership()),
            remembered: member.remembered().number,
            follows: Vec::from_iter(record.follows.iter().copied().filter(|_| record.generation == member.generation)),
            ended: self.ended.load(Ordering::Relaxed),
            activity,
            missed_turns: self.missed_turns.load(Ordering::Relaxed),
        }
    }

    /// What the record says to a node that remembers `mark`. One that another cluster has taken over stops the node.
    pub async fn read_record(&self, mark: Mark) -> archive::Result<(End, Reading)> {
        let end = self.record.end().await?;
        end.entry.iter().try_for_each(|last| self.check_writer(&last.header, mark))?;
        self.record.reading(&end, mark).await.map(|reading| (end, reading))
    }
}

impl Surveyor {
    /// One that has called the members, and heeds no answer. So the wait for silent ones runs while the disk is read.
    pub fn knock(local: &Arc<LocalNode>) -> Self {
        let mut surveyor = Self::default();
        surveyor.call_members(local, &mpsc::unbounded_channel().0);
        surveyor
    }

    /// Asks every member that anyone has told of. Late ones are waited for only if the decision could depend on them.
    pub async fn ask_members(&mut self, local: &Arc<LocalNode>, member: &LocalMember) {
        while !self.gather(local, member).await {}
    }

    /// False if it has waited long in vain, so that the answers are old.
    async fn gather(&mut self, local: &Arc<LocalNode>, member: &LocalMember) -> bool {
        let (replied, mut replies) = mpsc::unbounded_channel();
        let (began, mut awaited) = (Instant::now(), self.call_members(local, &replied));
        self.others.clear();
        while !awaited.is_empty() {
            let due = Instant::now() + CHECK_INTERVAL;
            let reply = timeout_at(due, replies.recv()).await;
            // If this process stood still, the others' silence meanwhile says nothing.
            self.patience.lock().note_own_delay(due, Instant::now());
            if let Ok(Some((address, answer))) = reply {
                awaited.remove(&address);
                let Some((standing, listed)) = answer else { continue };
                self.heard_of.extend(listed.iter().map(MemberInfo::callee));
                if standing.name != local.node.name && self.others.iter().all(|(other, _)| other.id != standing.id) {
                    self.met.entry(standing.id).or_insert_with(Instant::now);
                    self.others.push((standing, address));
                }
            } else if due - began >= ANSWER_PATIENCE {
                if self.with_survey(&local.standing(member), false, |survey| survey.is_conclusive()) {
                    break;
                }
                awaited.retain(|address| !self.patience.lock().has_run_out_for(address, due));
                if awaited.is_empty() {
                    return due - began < 2 * ANSWER_PATIENCE;
                }
            }
        }
        true
    }

    /// Gives those whose answers are worth a wait. Each gets one call at a time, and an answer to an earlier survey is too old for this one.
    fn call_members(&mut self, local: &Arc<LocalNode>, replied: &Replies) -> BTreeSet<String> {
        self.heard_of.extend(local.callers.lock().values().map(MemberInfo::callee));
        self.heard_of.extend(local.member_addresses());
        self.heard_of.remove(&local.node.callee());
        self.calls.retain(|_, call| !call.is_finished());
        let is_given_up = |address: &String| {
            self.calls.contains_key(address) && self.patience.lock().has_run_out_for(address, Instant::now())
        };
        let mut called = BTreeSet::from_iter(self.heard_of.iter().filter(|address| !is_given_up(address)).cloned());
        for address in &called {
            let (earlier, replied) = (OptionFuture::from(self.calls.remove(address)), replied.clone());
            let call = inquire(local.clone(), address.clone(), self.patience.clone(), replied.clone());
            let in_turn = async move {
                if earlier.await.is_none() || !replied.is_closed() {
                    call.await;
                }
            };
            self.calls.insert(address.clone(), tokio::spawn(in_turn));
        }
        called.retain(|address| !self.patience.lock().is_unreachable(address));
        called
    }

    pub async fn read_record(&mut self, local: &LocalNode, member: &LocalMember) {
        let read = local.read_record(member.remembered()).await;
        let listed = read.iter().flat_map(|(end, _)| &end.entry).flat_map(|entry| &entry.header.members);
        self.heard_of.extend(listed.map(MemberInfo::callee));
        self.record = Some(read);
    }

    /// Since when all the others at hand have been there, if all of them could found a generation.
    pub fn assembled_since(&self) -> Option<Instant> {
        let since = |(other, _): &(Standing, _)| other.can_found().then(|| self.met[&other.id]);
        self.others.iter().map(since).collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// That of the record's last entry, if it has read one.
    pub fn last_header(&self) -> Option<&Header> {
        Some(&self.record.as_ref()?.as_ref().ok()?.0.entry.as_ref()?.header)
    }

    /// Follows each whole survey. A turn outlasts the awaited member's own wait for silent ones, and an election.
    pub fn note_turns(&mut self, local: &LocalNode, member: &LocalMember) {
        let awaited = self.with_survey(&local.standing(member), true, |survey| survey.awaited());
        let length = 2 * self.patience.lock().limit(&local.node.callee()) + SYNCS_TO_ELECT * local.watchdog.sync_time();
        self.turns.note(awaited, length, Instant::now());
    }

    pub fn decide(&self, own: &Standing, has_waited: bool) -> Decision {
        self.with_survey(own, has_waited, |survey| survey.decide())
    }

    fn with_survey<T>(&self, own: &Standing, has_waited: bool, judge: impl Fn(Survey) -> T) -> T {
        let judged =
            |it: &Standing| Standing { missed_turns: it.missed_turns + self.turns.missed_by(it.id), ..it.clone() };
        let others = Vec::from_iter(self.others.iter().map(|(standing, _)| judged(standing)));
        let record = self.record.iter().flatten().next().map(|(_, reading)| reading);
        judge(Survey { own, others: &others, record, has_waited })
    }

    /// What to tell an operator.
    pub fn describe(&self, obstacle: &Obstacle) -> Option<String> {
        let list = |names: &BTreeSet<_>| Vec::from_iter(names.iter().map(ToString::to_string)).join(", ");
        Some(match obstacle {
            Obstacle::Others => "its ledger member is waiting for the others to start the ledger".into(),
            Obstacle::Archive => cannot_start(self.record.as_ref()?.as_ref().err()?),
            Obstacle::Voters(absent) => format!("its ledger member is waiting for {}", list(absent)),
            Obstacle::EveryVoter(absent) => format!(
                "its ledger member is waiting for {}: the archive's record lacks part of the ledger, so every voter is needed",
                list(absent)
            ),
            Obstacle::Damage if matches!(&self.record, Some(Ok((end, _))) if end.last == 0) => NO_FOUNDER.into(),
            Obstacle::Damage => "its ledger member cannot start: the archive's record is damaged or cut short, and no \
                member at hand has all of it"
                .into(),
        })
    }
}

pub fn cannot_start(error: &archive::Error) -> String {
    format!("its ledger member cannot start: {error}")
}

/// Calls until the node answers or refuses, but only once if the survey has ended.
async fn inquire(local: Arc<LocalNode>, address: String, patience: Arc<Mutex<Patience>>, replied: Replies) {
    loop {
        let (sent, timeout) = (Instant::now(), CALL_TIMEOUT.max(patience.lock().limit(&address)));
        patience.lock().note_call(&address, sent);
        let answer = match local.peers.call(&address, &local.inquiry(), timeout).await {
            Ok(reply) => {
                patience.lock().note_answer(&address, sent.elapsed());
                reply.map_err(|halt| local.alarm.raise(halt)).unwrap_or_default()
            }
            Err(CallError::Timeout { .. }) if !replied.is_closed() => continue,
            Err(CallError::Unreachable { .. }) if sent.elapsed() >= net::CONNECT_TIMEOUT => {
                patience.lock().note_unreachable(&address);
                None
            }
            Err(_) => None,
        };
        return drop(replied.send((address, answer)));
    }
}

/// Whether the others have a leader, and so do without this node's member.
pub async fn is_led_without(local: &Arc<LocalNode>) -> bool {
    let own = local.inquiry();
    let addresses = local.member_addresses();
    let replies = join_all(addresses.iter().map(|at| local.peers.call(at, &own, CALL_TIMEOUT))).await;
    replies.into_iter().flatten().flatten().flatten().any(|(standing, _)| standing.activity == Activity::Led)
}
