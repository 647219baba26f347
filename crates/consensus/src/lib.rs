//! Replicates the ledger with Raft, and mirrors it to every other node.
//!
//! A node with the ledger role runs a Raft member (`member`), which must first read its disk (`recovery`) and pass the
//! restart rule (`restart`). Any other node applies a member's feed of committed requests (`feed`, `mirror`, `saved`).
//! Either way the state lands in `replica`, and the node reaches the leader through `client` and `reads`. The leader's side
//! is in `leader` and `membership`. Nodes that find their `history` of commits in `conflict` stop the cluster.

mod answers;
mod client;
mod conflict;
mod disk;
mod feed;
mod finder;
mod folder;
mod history;
mod incoming;
mod leader;
mod local;
mod log;
mod log_file;
mod machine;
mod member;
mod membership;
mod mirror;
mod reads;
mod recovery;
mod relays;
mod replica;
mod restart;
mod saved;
mod transport;
mod types;

pub use client::MAX_COMMAND_BYTES;
pub use conflict::{Conflict, StoppedMember};
pub use folder::{StartError, holds_ledger, mark_founder, trust_disk};

use ledger::{NodeInfo, NodeName, Vitals};
use local::{LocalNode, Phase};
use rand::seq::SliceRandom;
use std::collections::BTreeSet;
use std::{path::PathBuf, sync::Arc};

#[derive(Clone, Debug)]
pub struct Config {
    pub dir: PathBuf,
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
    let Config { dir, node, founders } = config;
    if founders.is_empty() {
        return Err(StartError::NoFounders);
    }
    let local = Arc::new(LocalNode {
        vitals: Vitals::new(node.name.clone()),
        replica: Arc::new(replica::Replica::new(node.roles.ledger)),
        leader: finder::Finder::default(),
        phase: Phase::Closed.into(),
        alarm: Default::default(),
        witnessed: Default::default(),
        incoming: Default::default(),
        node,
        founders,
        peers,
    });
    if local.node.roles.ledger {
        local.start_member(folder::Folder::open(&dir)?, routes)?;
    }
    feed::serve(local.clone(), routes);
    let asked = local.clone();
    routes.handle(move |question: leader::Question| {
        let local = asked.clone();
        async move { local.answer(question).await }
    });
    let (readers, queue) = tokio::sync::mpsc::unbounded_channel();
    let consensus = Arc::new(Consensus { local, readers });
    tokio::spawn(consensus.clone().confirm_reads(queue));
    tokio::spawn(consensus.clone().find_leader());
    tokio::spawn(consensus.clone().send_heartbeats());
    tokio::spawn(consensus.clone().stay_registered());
    tokio::spawn(mirror::run(consensus.clone(), dir));
    Ok(consensus)
}

impl Consensus {
    /// The leader, if one has answered this node lately.
    pub fn leader(&self) -> Option<NodeName> {
        self.local.leader.current().map(|lead| lead.info.name)
    }

    /// Why this node confirms nothing, if nodes disagree on what was committed.
    pub fn conflict(&self) -> Option<&Conflict> {
        self.local.alarm.get()
    }

    /// The members according to this node's own log. Empty on a node without the ledger role.
    pub fn members(&self) -> Vec<Member> {
        let Some(member) = self.local.member() else { return Vec::new() };
        let membership = member.state().membership;
        let voters: BTreeSet<_> = membership.voter_ids().collect();
        let member = |(id, info): (_, &types::MemberInfo)| Member {
            name: info.name.clone(),
            address: info.address.clone(),
            voter: voters.contains(id),
        };
        let mut members: Vec<Member> = membership.nodes().map(member).collect();
        members.sort_by(|a, b| a.name.cmp(&b.name));
        members
    }

    /// The other members in a random order, and the leader last.
    fn members_to_follow(&self) -> Vec<String> {
        let leader = self.local.leader.newest().map(|lead| lead.info.address);
        let mut members = self.member_addresses();
        members.shuffle(&mut rand::rng());
        members.sort_by_key(|address| Some(address) == leader.as_ref());
        members
    }

    /// Where the other members may be found.
    fn member_addresses(&self) -> Vec<String> {
        let view = self.local.replica.view();
        let listed = view.nodes.iter().filter(|node| node.info.roles.ledger).map(|node| &node.info.address);
        let unlisted = |name| view.nodes.get(name).is_none() && !view.nodes.is_removed(name);
        let founders = self.local.founders.iter().filter(|(name, _)| unlisted(name)).map(|(_, address)| address);
        let leader = self.local.leader.newest();
        let all: BTreeSet<&String> =
            listed.chain(founders).chain(leader.iter().map(|lead| &lead.info.address)).collect();
        all.into_iter().filter(|&address| *address != self.local.node.address).cloned().collect()
    }
}
