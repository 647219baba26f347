//! What the parts of this crate share: one [`LocalNode`] for the node, and a [`LocalMember`] for each start of its member.

use crate::answers::MemberState;
use crate::conflict::Alarm;
use crate::machine::{Machine, SnapshotFile};
use crate::types::{LogId, MemberId, Raft};
use crate::whereabouts::Whereabouts;
use crate::witness::Testimony;
use crate::{finder::Finder, incoming::Incoming, leader::LeaderState, log::Log, reads::AppliedState, replica::Replica};
use ledger::{NodeInfo, NodeName, Vitals};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, atomic::AtomicBool};
use std::time::Duration;
use tokio::{sync::SetOnce, time::Instant};

/// Silence of the leader after which a member may be behind, and stops feeding mirrors.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(600);

pub struct LocalNode {
    pub node: NodeInfo,
    pub founders: Vec<(NodeName, String)>,
    pub peers: net::Peers,
    pub vitals: Vitals,
    pub replica: Arc<Replica>,
    pub leader: Finder,
    pub phase: Mutex<Phase>,
    pub alarm: Alarm,
    /// The last entry that any member has told this node is committed.
    pub witnessed: Mutex<Option<LogId>>,
    /// The same from before this start: see `witness`.
    pub remembered: Option<LogId>,
    pub has_joined: AtomicBool,
    pub incoming: Incoming,
    /// The number that the ledger's versions have yet to skip to: see `accepted_loss`.
    pub owed_skip: tokio::sync::watch::Sender<Option<u64>>,
}

pub enum Phase {
    /// The disk is being read, or the node lacks the ledger role.
    Closed,
    Open(Arc<LocalMember>),
    Failed,
    /// The member has started elsewhere, so this process never runs it again.
    Replaced,
}

/// One start of this node's member.
pub struct LocalMember {
    pub id: MemberId,
    /// The random number of this start.
    pub start: u64,
    /// Set once it hears that a later start has ended this one: see `restart`.
    pub replaced: SetOnce<()>,
    pub address: String,
    pub whereabouts: Whereabouts,
    pub log: Log,
    pub snapshot: Arc<SnapshotFile>,
    pub applied: Arc<Mutex<AppliedState>>,
    /// Whether it started on a copy of its files: see `origin`.
    pub is_copy: bool,
    /// Those that have announced themselves since its start last looked.
    pub callers: Mutex<BTreeMap<NodeName, MemberState>>,
    /// The last commit that it was told of before it had caught up. The witness may be gone when a leader can check it.
    heard: Mutex<Option<Testimony>>,
    /// Set once enough members have answered.
    pub raft: OnceLock<Raft>,
    pub floor: Mutex<Option<LogId>>,
    pub learning: tokio::sync::Mutex<()>,
    pub leader_state: Mutex<Option<LeaderState>>,
    pub alarm: Alarm,
    contact: Mutex<Instant>,
}

impl LocalMember {
    pub fn new(log: Log, machine: &Machine, node: &NodeInfo, alarm: Alarm, is_copy: bool, start: u64) -> Self {
        Self {
            id: log.header().id,
            start,
            replaced: SetOnce::new(),
            address: node.address.clone(),
            whereabouts: Whereabouts::default(),
            log,
            snapshot: machine.snapshot.clone(),
            applied: machine.shown.clone(),
            is_copy,
            callers: Mutex::default(),
            heard: Mutex::default(),
            raft: OnceLock::new(),
            floor: Mutex::default(),
            learning: Default::default(),
            leader_state: Mutex::default(),
            alarm,
            contact: Mutex::new(Instant::now()),
        }
    }

    /// Whether its log has reached its floor since it started, and so holds whatever it has acknowledged.
    pub fn is_caught_up(&self) -> bool {
        self.raft.get().is_some_and(|raft| raft.runtime_config().is_elect_enabled())
    }

    pub fn hear_of(&self, testimony: Option<Testimony>) {
        if !self.is_caught_up() {
            let mut heard = self.heard.lock();
            *heard = testimony.max(heard.take());
        }
    }

    pub fn heard(&self) -> Option<Testimony> {
        let heard = self.heard.lock().clone();
        heard.filter(|heard| !self.has_overruled(&heard.committed))
    }

    pub fn note_contact(&self) {
        *self.contact.lock() = Instant::now();
    }

    pub fn is_in_touch(&self) -> bool {
        self.raft.get().is_some() && self.contact.lock().elapsed() < CONTACT_TIMEOUT
    }
}

impl LocalNode {
    pub fn member(&self) -> Option<Arc<LocalMember>> {
        if let Phase::Open(member) = &*self.phase.lock() { Some(member.clone()) } else { None }
    }

    pub fn witness(&self, committed: Option<LogId>) {
        let mut witnessed = self.witnessed.lock();
        *witnessed = committed.max(*witnessed);
    }

    /// Where a member that knows of no other may ask.
    pub fn contacts(&self) -> Vec<String> {
        let leader = self.leader.newest().map(|lead| lead.info.callee());
        self.founders.iter().map(|(name, address)| name.at(address)).chain(leader).collect()
    }

    /// Whether Raft is keeping this node's view fresh.
    pub fn is_in_touch(&self) -> bool {
        self.member().is_some_and(|member| member.is_in_touch())
    }

    /// Whether Raft should be keeping this node's view fresh by now, and is not.
    pub fn is_left_out(&self) -> bool {
        match &*self.phase.lock() {
            Phase::Closed => false,
            Phase::Open(member) => member.contact.lock().elapsed() >= CONTACT_TIMEOUT,
            Phase::Failed | Phase::Replaced => true,
        }
    }
}
