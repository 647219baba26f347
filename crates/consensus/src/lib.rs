//! Replicates the ledger with Raft, and mirrors it to every other node.
//!
//! A node with the ledger role runs a Raft member (`member`), which must first read its disk (`recovery`) and pass the
//! restart rule (`restart`). Any other node applies a member's feed of committed requests (`feed`, `mirror`, `saved`).
//! Either way the state lands in `replica`, and the node reaches the leader through `client` and `reads`. The leader's side
//! is in `leader` and `membership`. Nodes that find their `history` of commits in `conflict` stop the cluster,
//! and every node is a `witness` of the last one.

mod accepted_loss;
mod answers;
mod client;
mod conflict;
mod detour;
mod disk;
mod feed;
mod finder;
mod folder;
mod hail;
mod history;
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
mod origin;
mod reads;
mod recency;
mod recovery;
mod relays;
mod replica;
mod restart;
mod saved;
mod stall;
mod tally;
mod transport;
mod types;
mod unreadable;
mod whereabouts;
mod witness;

pub use client::MAX_COMMAND_BYTES;
pub use conflict::{Conflict, Keeping, StoppedMember};
pub use folder::{StartError, holds_ledger, log_file, mark_founder, trust_copy, trust_disk};

use futures::FutureExt;
use ledger::{NodeInfo, NodeName, Revision, Vitals};
use local::{LocalNode, Phase};
use net::supervisor::vital;
use rand::seq::SliceRandom;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::{path::PathBuf, sync::Arc};

#[derive(Clone, Debug)]
pub struct Config {
    pub dir: PathBuf,
    /// The file in which the node notes the last commit that it has heard of. It belongs on the store's disk.
    pub witness: PathBuf,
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
    let Config { dir, witness, node, founders } = config;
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
        remembered: witness::read(&witness),
        has_joined: (!node.roles.ledger).into(),
        incoming: Default::default(),
        owed_skip: Default::default(),
        node,
        founders,
        peers,
    });
    let folder = local.node.roles.ledger.then(|| folder::Folder::open(&dir)).transpose()?;
    match &folder {
        Some(folder) => local.start_member(folder.clone(), routes)?,
        None => local.alarm.publish(),
    }
    feed::serve(local.clone(), routes);
    hail::start(local.clone(), routes);
    recency::serve(local.clone(), routes);
    let asked = local.clone();
    routes.handle(move |question: leader::Question| {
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
    if let Some(folder) = folder {
        tokio::spawn(vital("accepted loss", consensus.clone().report_accepted_loss(folder)));
    }
    tokio::spawn(vital("witness", witness::keep_saving(consensus.local.clone(), witness)));
    tokio::spawn(vital("mirror", mirror::run(consensus.clone(), dir)));
    Ok(consensus)
}

impl Consensus {
    /// The leader, if one has answered this node lately.
    pub fn leader(&self) -> Option<NodeName> {
        self.local.leader.current().map(|lead| lead.info.name)
    }

    /// Why this node confirms nothing, if nodes disagree on what was committed.
    pub fn conflict(&self) -> Option<&Conflict> {
        self.local.alarm.published()
    }

    /// Whether its member has caught up and taken its place since the node started, or it has no ledger role.
    pub fn has_joined(&self) -> bool {
        self.local.has_joined.load(Ordering::Relaxed)
    }

    /// Waits until `name` is no member, by a change that is committed. `removed` is a revision that has its removal.
    pub async fn until_left(&self, name: &NodeName, removed: Revision) {
        let has_left = async |address: String| loop {
            if let Some(leader::Answer::Position(position)) = self.ask(&address, &leader::Ask::Position).await
                && position.applied.revision >= removed
                && position.applied.membership.nodes().all(|(_, info)| info.name != *name)
            {
                return;
            }
            tokio::time::sleep(ledger::HEARTBEAT_INTERVAL / 2).await;
        };
        let members = self.member_addresses().into_iter().chain([self.local.node.callee()]);
        futures::future::select_all(members.map(|address| Box::pin(has_left(address)))).await;
    }

    /// The members according to this node's own log. Empty on a node without the ledger role.
    pub fn members(&self) -> Vec<Member> {
        let Some(member) = self.local.member() else { return Vec::new() };
        let membership = member.state().membership;
        let voters: BTreeSet<_> = membership.voter_ids().collect();
        // A node with a new disk is listed twice for a while, and has no use of its earlier member's vote.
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
        let mut members = self.member_addresses();
        members.shuffle(&mut rand::rng());
        members.sort_by_key(|address| Some(address) == leader.as_ref());
        members
    }

    /// Where the other members may be found, each as `name@address`.
    fn member_addresses(&self) -> Vec<String> {
        let view = self.local.replica.view();
        let listed = view.nodes.iter().map(|node| &node.info).filter(|info| info.roles.ledger);
        let listed = listed.map(|info| (info.name.clone(), info.address.clone()));
        let unlisted = |name| view.nodes.get(name).is_none() && !view.nodes.is_removed(name);
        let founders = self.local.founders.iter().filter(|(name, _)| unlisted(name)).cloned();
        let leader = self.local.leader.newest().map(|lead| (lead.info.name, lead.info.address));
        // After a start, its own log may know of moves that the view does not show yet.
        let logged = if self.local.leader.is_answering() { Vec::new() } else { self.members() };
        let logged = logged.into_iter().map(|member| (member.name, member.address));
        let all = BTreeSet::from_iter(listed.chain(founders).chain(leader).chain(logged));
        all.iter().filter(|(name, _)| *name != self.local.node.name).map(|(name, address)| name.at(address)).collect()
    }
}
