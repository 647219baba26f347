//! Reaching a member that has moved, before Raft's membership says so.
//!
//! That change is an entry, and may need the moved member's own vote to commit. So each announcement says where its member
//! is, and a moved one goes on announcing until the change is committed. An address decides only where a message is sent:
//! the message names its member, which takes it only under the restart rule, wherever it runs.

use crate::answers::MemberState;
use crate::finder::Lead;
use crate::local::{LocalMember, LocalNode};
use crate::types::{MemberId, MemberInfo, Raft};
use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

/// How long an announced address holds. It has to lapse, since its member may move again unheard.
const HOLDS_FOR: Duration = Duration::from_secs(10);

/// Where each member last said that it is, and when.
#[derive(Default)]
pub struct Whereabouts(Mutex<BTreeMap<MemberId, (MemberInfo, Instant)>>);

impl Whereabouts {
    pub fn note(&self, member: &MemberState) {
        let info = MemberInfo { name: member.name.clone(), address: member.address.clone() };
        self.0.lock().insert(member.id, (info, Instant::now()));
    }

    pub fn recent(&self) -> BTreeMap<MemberId, MemberInfo> {
        let mut all = self.0.lock();
        all.retain(|_, (_, at)| at.elapsed() < HOLDS_FOR);
        all.iter().map(|(id, (info, _))| (*id, info.clone())).collect()
    }
}

impl LocalMember {
    /// How to call the member `id`, of which a membership says `listed`.
    pub fn callee_of(&self, id: MemberId, listed: &MemberInfo) -> String {
        if id == self.id {
            return listed.name.at(&self.address);
        }
        self.whereabouts.recent().get(&id).unwrap_or(listed).callee()
    }

    /// Announces this member whenever the others may have it at another address.
    pub async fn keep_announcing_move(self: &Arc<Self>, local: &LocalNode, raft: &Raft) -> Infallible {
        loop {
            sleep(REPEAT_INTERVAL).await;
            let metrics = raft.metrics().borrow_watched().clone();
            let memberships = [&metrics.membership_config, &metrics.committed_membership_config];
            if memberships.iter().filter_map(|it| it.get_node(&self.id)).any(|own| own.address != self.address) {
                let members = metrics.membership_config.nodes().map(|(id, info)| self.callee_of(*id, info));
                let mut others = BTreeSet::from_iter(members.chain(local.contacts()));
                others.remove(&local.node.callee());
                join_all(others.iter().map(|other| self.exchange(&local.peers, other))).await;
            }
        }
    }
}

impl LocalNode {
    pub fn callee_of(&self, lead: &Lead) -> String {
        self.member().map_or_else(|| lead.info.callee(), |member| member.callee_of(lead.ballot.node_id, &lead.info))
    }
}
