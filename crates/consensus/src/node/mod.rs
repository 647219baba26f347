//! What the parts of this crate share: one [`LocalNode`] for the node, and a [`LocalMember`] for each start of its member.

pub mod dispute;
pub mod finder;
pub mod incoming;
pub mod lag;
mod lateness;
pub mod one_archive;
pub mod owner;
pub mod relays;
pub mod watch;

use crate::halt::Alarm;
use crate::node::finder::Finder;
use crate::node::incoming::Incoming;
use crate::node::watch::{Looks, Moment};
use crate::raft::progress::Progress;
use crate::raft::proposals::Proposals;
use crate::record::RecordLog;
use crate::replica::Replica;
use crate::rule::Activity;
use crate::storage::head_start::HeadStart;
use crate::storage::log::Log;
use crate::storage::machine::{Machine, SnapshotFile};
use crate::storage::watchdog::Watchdog;
use crate::types::{AppliedState, Ballot, MemberId, MemberInfo, Membership, Types};
use ledger::{FailureDetector, Generation, Incarnation, Mark, NodeInfo, NodeName, Vitals};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::Instant;

/// Silence of the leader after which a member may be behind, and stops feeding mirrors.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(600);

pub type Raft = openraft::Raft<Types, Machine>;

pub struct LocalNode {
    pub node: NodeInfo,
    pub cluster: String,
    pub founders: Vec<(NodeName, String)>,
    pub peers: net::Peers,
    pub record: RecordLog,
    pub vitals: Vitals,
    pub replica: Arc<Replica>,
    pub leader: Finder,
    pub phase: Mutex<Phase>,
    pub alarm: Alarm,
    /// That of its member's folder.
    pub watchdog: Arc<Watchdog>,
    /// How long the ledger's commits usually take, by the leader's last word.
    pub commit_time: Mutex<Duration>,
    pub has_joined: AtomicBool,
    /// Set once its view has been level with the ledger. Until then a member's is whatever its disk had.
    pub has_caught_up: tokio::sync::SetOnce<()>,
    /// Whether a later process has registered under its name, and is up.
    pub is_displaced: AtomicBool,
    /// The incarnation that the leader last gave it. Its view may not have that yet.
    pub registered: Mutex<Incarnation>,
    pub lag: Mutex<lag::Lag>,
    pub incoming: Incoming,
    /// Set while its mirror waits for a relay.
    pub ticket: Mutex<Option<relays::Ticket>>,
    /// The members that have asked for its standing, and where they said that they are.
    pub callers: Mutex<BTreeMap<NodeName, MemberInfo>>,
    /// It knows that the generations up to this number are over.
    pub ended: AtomicU64,
    /// The number of the last generation in which this process has run a member.
    pub last_run: AtomicU64,
    /// How often it has failed to found a generation or to get its entries out, since it last joined or led with success.
    pub missed_turns: AtomicU32,
    pub comparisons: one_archive::Comparisons,
    /// When it began the last reading that showed no later cluster to own the archive.
    pub owned: Mutex<Option<Moment>>,
    /// The number of the last roll call that it has answered.
    pub answered: Mutex<bytes::Bytes>,
    /// The lowest that it knows of, until that is committed.
    pub dispute: tokio::sync::watch::Sender<Option<dispute::Dispute>>,
    /// Whether a member has refused its keys, and no leader has answered it since.
    pub is_refused: AtomicBool,
}

pub enum Phase {
    /// The disk is being read, or the node lacks the ledger role.
    Closed,
    Open(Arc<LocalMember>),
    Stopped,
}

/// One start of this node's member.
pub struct LocalMember {
    pub id: MemberId,
    /// That of its log.
    pub generation: Generation,
    pub log: Log,
    pub snapshot: Arc<SnapshotFile>,
    pub replica: Arc<Replica>,
    pub applied: Arc<Mutex<AppliedState>>,
    /// What it made of the log that it gave up for this generation, until it has a snapshot of that.
    pub head_start: Mutex<Option<Arc<HeadStart>>>,
    /// How it stands until it runs Raft.
    pub fitness: Mutex<Activity>,
    pub raft: OnceLock<Raft>,
    pub leader_state: Mutex<Option<LeaderState>>,
    pub proposals: Proposals,
    pub looks: Mutex<Looks>,
    pub doubts: Mutex<Doubts>,
    /// It has given up the lead, and stands for no election until then.
    pub abstains_until: Mutex<Option<Instant>>,
    /// While it leads: whether a write of the record has failed, and none has succeeded since.
    pub fails_to_record: AtomicBool,
    lateness: Mutex<lateness::Lateness>,
    /// When it last heard from a leader, or else was opened or began to run, and whether it was the first.
    contact: Mutex<(Instant, bool)>,
}

/// What a following voter holds against its leaders.
#[derive(Default)]
pub struct Doubts {
    pub suspected: Option<Ballot>,
    /// The last that it found slow, and when.
    pub last_slow: Option<(Ballot, Instant)>,
    /// The leader may be busy with a large entry until then.
    pub excused_until: Option<Instant>,
}

/// What a leader has heard since it took over from another.
pub struct LeaderState {
    pub began: Instant,
    pub detector: FailureDetector,
    /// When each node was last heard.
    pub heard: BTreeMap<NodeName, Instant>,
    pub claims: Claims,
    pub progress: Progress,
}

/// The member that each node's heartbeats say it runs.
pub type Claims = BTreeMap<NodeName, (Incarnation, MemberId)>;

impl LocalMember {
    pub fn new(log: Log, machine: &Machine, generation: Generation) -> Self {
        Self {
            id: log.header().id,
            generation,
            log,
            snapshot: machine.snapshot.clone(),
            replica: machine.replica.clone(),
            applied: machine.shown.clone(),
            head_start: Mutex::default(),
            fitness: Activity::Unfit.into(),
            raft: OnceLock::new(),
            leader_state: Mutex::default(),
            proposals: Proposals::default(),
            looks: Mutex::default(),
            doubts: Mutex::default(),
            abstains_until: Mutex::default(),
            fails_to_record: AtomicBool::default(),
            lateness: Mutex::default(),
            contact: Mutex::new((Instant::now(), false)),
        }
    }

    pub fn start(&self, raft: Raft) -> &Raft {
        *self.contact.lock() = (Instant::now(), false);
        self.raft.get_or_init(|| raft)
    }

    /// The latest in its log, committed or not.
    pub fn membership(&self) -> Membership {
        // The log before the snapshot: a purge in between then only moves entries from the one to the other.
        let (in_log, snapshot) = (self.log.last_membership(), self.snapshot.meta());
        match in_log {
            Some((at, membership)) if Some(at) > snapshot.last_log_id => membership,
            _ => snapshot.last_membership.membership().clone(),
        }
    }

    pub fn listed(&self) -> Vec<MemberInfo> {
        self.membership().nodes().map(|(_, info)| info.clone()).collect()
    }

    /// The last entry that its files show to have been in the record.
    pub fn remembered(&self) -> Mark {
        let (in_log, applied) = (self.log.last_recorded(), self.applied.lock().recorded);
        in_log.filter(|mark| mark.number > applied.number).unwrap_or(applied)
    }

    pub fn note_contact(&self) {
        *self.contact.lock() = (Instant::now(), true);
    }

    pub fn is_in_touch(&self) -> bool {
        let (at, has_heard) = *self.contact.lock();
        has_heard && at.elapsed() < CONTACT_TIMEOUT
    }

    /// Whether it may stand for election, once Raft's own timer has run out.
    pub fn may_campaign(&self) -> bool {
        let (at, has_heard) = *self.contact.lock();
        let may_be_starved = has_heard && at.elapsed() < self.slack();
        // Raft's election timeout is fixed. On slow disks each campaign would otherwise cut the last one short.
        !(may_be_starved || self.log.awaits_election() || *self.abstains_until.lock() > Some(Instant::now()))
    }

    /// Whether it should have heard from a leader by now, and has not.
    pub fn is_left_out(&self) -> bool {
        self.contact.lock().0.elapsed() >= CONTACT_TIMEOUT
    }
}

impl LocalNode {
    pub fn member(&self) -> Option<Arc<LocalMember>> {
        if let Phase::Open(member) = &*self.phase.lock() { Some(member.clone()) } else { None }
    }

    /// Whether Raft is keeping this node's view fresh.
    pub fn is_in_touch(&self) -> bool {
        self.member().is_some_and(|member| member.is_in_touch())
    }

    /// Whether Raft should be keeping this node's view fresh by now, and is not.
    pub fn is_left_out(&self) -> bool {
        match &*self.phase.lock() {
            Phase::Closed => false,
            Phase::Open(member) => member.is_left_out(),
            Phase::Stopped => true,
        }
    }

    /// Where the other members may be found, each as `name@address`.
    pub fn member_addresses(&self) -> Vec<String> {
        let view = self.replica.view();
        let listed = view.nodes.iter().map(|node| &node.info).filter(|info| info.roles.ledger);
        let listed = listed.map(|info| (info.name.clone(), info.address.clone()));
        // After a start, its configuration and its own log may know of moves that the view does not show yet.
        let is_in_doubt = !self.leader.is_answering();
        let is_unknown = |name| (is_in_doubt || view.nodes.get(name).is_none()) && !view.nodes.is_removed(name);
        let founders = self.founders.iter().filter(|(name, _)| is_unknown(name)).cloned();
        let logged = self.member().filter(|_| is_in_doubt).map_or(Vec::new(), |member| member.listed());
        let others = logged.into_iter().chain(self.leader.newest().map(|lead| lead.info));
        let all = BTreeSet::from_iter(listed.chain(founders).chain(others.map(|info| (info.name, info.address))));
        all.iter().filter(|(name, _)| *name != self.node.name).map(|(name, address)| name.at(address)).collect()
    }
}
