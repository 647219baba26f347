//! Every node as a client of the members.

mod detour;
mod disputes;
pub mod hail;
mod inquiry;
mod reads;
mod removed;
mod requests;
mod slow_peers;
mod stall;

pub use removed::REMOVAL_GRACE;
pub use requests::MAX_COMMAND_BYTES;

use crate::halt::Halt;
use crate::messages::{Answer, Ask};
use crate::node::LocalNode;
use crate::types::MemberInfo;
use ledger::{NodeName, Revision};
use openraft::async_runtime::WatchReceiver;
use rand::seq::SliceRandom;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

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
    pub(crate) local: Arc<LocalNode>,
    pub(crate) readers: reads::Readers,
    /// Whether a read is waiting to be confirmed.
    pub(crate) is_confirming: AtomicBool,
}

impl Consensus {
    /// The leader, if one has answered this node lately.
    pub fn leader(&self) -> Option<NodeName> {
        self.local.leader.current().map(|lead| lead.info.name)
    }

    /// The term of the newest leader that this node has heard of.
    pub fn term(&self) -> Option<u64> {
        self.local.leader.newest().map(|lead| lead.ballot.term)
    }

    /// Asks another voter to lead, if this node does.
    pub async fn give_up_leading(&self) {
        let Some(raft) = self.local.member().and_then(|member| member.raft.get().cloned()) else { return };
        let metrics = raft.metrics().borrow_watched().clone();
        if metrics.current_leader == Some(metrics.id) {
            crate::raft::leader::hand_over(raft, metrics, "this leader is stopping").await;
        }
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
            if let Some(Answer::Position(position)) = self.ask(&address, &Ask::Position).await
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
        let member = |(_, info): (_, &MemberInfo)| Member {
            name: info.name.clone(),
            address: info.address.clone(),
            voter: votes(info.name.clone()),
        };
        let mut members: Vec<Member> = membership.nodes().map(member).collect();
        members.sort_by(|a, b| a.name.cmp(&b.name));
        members
    }

    /// The other members in a random order, then those that are listed as down, and the leader last.
    pub(crate) fn members_to_follow(&self) -> Vec<String> {
        let leader = self.local.leader.newest().map(|lead| lead.info.callee());
        let mut members = self.local.member_addresses();
        members.shuffle(&mut rand::rng());
        let view = self.local.replica.view();
        let down = view.nodes.iter().filter(|node| node.info.roles.ledger && !node.health.up);
        let down = Vec::from_iter(down.map(|node| node.info.callee()));
        members.sort_by_key(|address| (Some(address) == leader.as_ref(), down.contains(address)));
        members
    }
}
