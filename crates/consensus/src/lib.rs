//! Replicates the ledger with Raft, and mirrors it to every other node.
//!
//! A node with the ledger role runs a Raft member (`member`), which reads its disk (`recovery`) and then joins or founds a
//! generation (`rule`, `survey`, `founding`). Any other node applies a member's feed of committed requests (`feed`, `mirror`,
//! `saved`, `witness`). Either way the state lands in `replica`, and the node reaches the leader through `client` and `reads`.
//! The leader's side is in `leader` and `membership`. It keeps the `record` in the archive, from which older disks catch up.

mod client;
mod conflict;
mod detour;
mod disk;
mod feed;
mod finder;
mod folder;
mod founding;
mod hail;
mod incoming;
mod inquiry;
mod leader;
mod local;
mod log;
mod log_file;
mod machine;
mod member;
mod membership;
mod mirror;
mod reads;
mod record;
mod recovery;
mod relays;
mod replica;
pub mod rule;
mod saved;
mod stall;
mod survey;
mod transport;
mod types;
mod unreadable;
mod witness;

pub use client::MAX_COMMAND_BYTES;
pub use conflict::{Halt, StoppedMember};
pub use folder::{StartError, holds_ledger, log_file, mark_founder, trust_disk};
pub use record::Record;

use futures::FutureExt;
use ledger::{NodeInfo, NodeName, Revision, Vitals};
use local::{LocalNode, Phase};
use net::supervisor::vital;
use rand::seq::SliceRandom;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::{path::PathBuf, sync::Arc};

#[derive(Clone)]
pub struct Config {
    pub dir: PathBuf,
    pub archive: archive::Archive,
    /// Tells this cluster's entries in the record from those of one that is restored from it.
    pub cluster: String,
    pub node: NodeInfo,
    /// The cluster's first members, by name and address: the same on each of them. On a node that is added later, any
    /// of the present members will do.
    pub founders: Vec<(NodeName, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Member {
    pub name: NodeName,
    pub address: String,
    /// False while it catches up, or stands by behind five others.
    pub voter: bool,
}

/// One node's handle on the replicated ledger.
///
/// Membership follows the ledger's own list of nodes: one that starts with the ledger role becomes a member, and
/// [`ledger::Command::RemoveNode`] ends that.
pub struct Consensus {
    local: Arc<LocalNode>,
    readers: reads::Readers,
}

/// Starts this node's part in the background, on the current runtime.
pub fn start(config: Config, peers: net::Peers, routes: &mut net::Routes) -> Result<Arc<Consensus>, StartError> {
    let Config { dir, archive, cluster, node, founders } = config;
    if founders.is_empty() {
        return Err(StartError::NoFounders);
    }
    let local = Arc::new(LocalNode {
        vitals: Vitals::new(node.name.clone()),
        replica: Arc::new(replica::Replica::new(node.roles.ledger)),
        leader: finder::Finder::default(),
        phase: Phase::Closed.into(),
        alarm: Default::default(),
        has_joined: (!node.roles.ledger).into(),
        is_displaced: Default::default(),
        incoming: Default::default(),
        callers: Default::default(),
        ended: Default::default(),
        follows: Default::default(),
        last_run: Default::default(),
        record: record::RecordLog::new(&archive),
        cluster,
        node,
        founders,
        peers,
    });
    if local.node.roles.ledger {
        local.start_member(folder::Folder::open(&dir)?, routes);
    }
    feed::serve(local.clone(), routes);
    hail::start(local.clone(), routes);
    conflict::start(local.clone(), routes);
    let asked = local.clone();
    routes.handle(move |question: leader::Ask| {
        let local = asked.clone();
        async move { local.answer(question).await }
    });
    let (readers, queue) = tokio::sync::mpsc::unbounded_channel();
    let consensus = Arc::new(Consensus { local, readers });
    tokio::spawn(vital("confirming reads", consensus.clone().confirm_reads(queue)));
    tokio::spawn(vital("finding the leader", consensus.clone().find_leader()));
    tokio::spawn(vital("heartbeats", consensus.clone().send_heartbeats()));
    // A node that the ledger refuses stays up, and takes no part.
    tokio::spawn(vital("registration", consensus.clone().stay_registered().then(|()| std::future::pending::<()>())));
    tokio::spawn(vital("mirror", mirror::run(consensus.clone(), dir)));
    Ok(consensus)
}

impl Consensus {
    /// The leader, if one has answered this node lately.
    pub fn leader(&self) -> Option<NodeName> {
        self.local.leader.current().map(|lead| lead.info.name)
    }

    /// Why this node will never confirm anything again, if that is so.
    pub fn halt(&self) -> Option<&Halt> {
        self.local.alarm.get()
    }

    /// Whether its member has caught up and taken its place since the node started, or it has no ledger role.
    pub fn has_joined(&self) -> bool {
        self.local.has_joined.load(Ordering::Relaxed)
    }

    /// Waits until `name` is no member, by a change that is recorded. `removed` is a revision that has its removal.
    pub async fn until_left(&self, name: &NodeName, removed: Revision) {
        let has_left = async |address: String| loop {
            if let Some(leader::Answer::Position(position)) = self.ask(&address, &leader::Ask::Position).await
                && position.applied.revision >= removed
                && position.applied.membership.nodes().all(|(_, info)| info.name != *name)
                && position.applied.recorded_voters.iter().all(|voters| !voters.contains(name))
            {
                return;
            }
            tokio::time::sleep(ledger::HEARTBEAT_INTERVAL / 2).await;
        };
        let members = self.local.member_addresses().into_iter().chain([self.local.node.callee()]);
        futures::future::select_all(members.map(|address| Box::pin(has_left(address)))).await;
    }

    /// The members according to this node's own log. Empty on a node without the ledger role.
    pub fn members(&self) -> Vec<Member> {
        let Some(member) = self.local.member() else { return Vec::new() };
        let membership = member.membership();
        let voters: BTreeSet<_> = membership.voter_ids().collect();
        // A node that has restarted is listed twice for a while, and has no use of its earlier member's vote.
        let votes = |name| membership.nodes().all(|(id, info)| info.name != name || voters.contains(id));
        let member = |(_, info): (_, &types::MemberInfo)| Member {
            name: info.name.clone(),
            address: info.address.clone(),
            voter: votes(info.name.clone()),
        };
        let mut members: Vec<Member> = membership.nodes().map(member).collect();
        members.sort_by(|a, b| a.name.cmp(&b.name));
        members
    }

    /// The other members in a random order, and the leader last.
    fn members_to_follow(&self) -> Vec<String> {
        let leader = self.local.leader.newest().map(|lead| lead.info.callee());
        let mut members = self.local.member_addresses();
        members.shuffle(&mut rand::rng());
        members.sort_by_key(|address| Some(address) == leader.as_ref());
        members
    }
}
