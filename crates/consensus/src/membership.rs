//! Raft's membership follows the ledger's list of nodes. The leader makes one change at a time.

use crate::types::{MemberId, MemberInfo, Metrics};
use ledger::{Incarnation, NodeName, Nodes};
use openraft::ChangeMembers;
use std::collections::{BTreeMap, BTreeSet};

/// Five voters survive two failures. Further nodes with the ledger role stand by as learners.
pub const MAX_VOTERS: usize = 5;

/// Entries that a learner may be behind when it becomes a voter.
const PROMOTION_LAG: u64 = 500;

/// The member that each node's heartbeats say it runs.
pub type Claims = BTreeMap<NodeName, (Incarnation, MemberId)>;

pub fn is_majority(voters: &BTreeSet<MemberId>, counts: impl Fn(&MemberId) -> bool) -> bool {
    voters.iter().filter(|id| counts(id)).count() > voters.len() / 2
}

/// Whether this member has taken its place for good, at `address`, and any earlier member of its node has left.
pub fn has_joined(metrics: &Metrics, address: &str) -> bool {
    let membership = metrics.committed_membership_config.membership();
    let ([voters], Some(own)) = (membership.get_joint_config().as_slice(), membership.get_node(&metrics.id)) else {
        return false;
    };
    let is_only_one = membership.nodes().filter(|(_, info)| info.name == own.name).count() == 1;
    let is_newest = metrics.membership_config == metrics.committed_membership_config;
    is_newest && is_only_one && own.address == address && (voters.contains(&metrics.id) || voters.len() == MAX_VOTERS)
}

pub fn next_change(
    metrics: &Metrics,
    nodes: &Nodes,
    claims: &Claims,
    is_heard: impl Fn(&NodeName) -> bool,
) -> Option<ChangeMembers<MemberId, MemberInfo>> {
    let membership = metrics.membership_config.membership();
    let voters = match membership.get_joint_config().as_slice() {
        [voters] => voters,
        // An earlier leader got halfway.
        joint => return joint.last().cloned().map(ChangeMembers::ReplaceAllVoters),
    };
    let claim_of = |name: &NodeName| {
        let (node, &(incarnation, id)) = (nodes.get(name)?, claims.get(name)?);
        (node.incarnation == incarnation)
            .then(|| (id, MemberInfo { name: name.clone(), address: node.info.address.clone() }))
    };
    let is_unlisted = |(id, info): &(MemberId, MemberInfo)| membership.get_node(id) != Some(info);
    if let Some(claim) = claims.keys().filter_map(claim_of).find(is_unlisted) {
        return Some(ChangeMembers::SetNodes([claim].into()));
    }

    let is_vacated = |id: &MemberId, name: &NodeName| {
        nodes.is_removed(name)
            || nodes.get(name).is_some_and(|node| !node.info.roles.ledger)
            || claim_of(name).is_some_and(|(claimed, _)| claimed != *id)
    };
    let vacated: BTreeSet<MemberId> =
        membership.nodes().filter(|(id, info)| is_vacated(id, &info.name)).map(|(id, _)| *id).collect();
    let is_live = |id: &MemberId| membership.get_node(id).is_some_and(|info| is_heard(&info.name));
    let is_caught_up = |id: &MemberId| {
        let matched = metrics.replication.as_ref().and_then(|progress| *progress.get(id)?);
        matched.is_some_and(|matched| Some(matched.index + PROMOTION_LAG) >= metrics.last_log_index)
    };
    let ready = membership.non_write_voter_ids().filter(|id| is_live(id) && is_caught_up(id));
    let wanted: BTreeSet<MemberId> =
        voters.iter().copied().chain(ready).filter(|id| !vacated.contains(id)).take(MAX_VOTERS).collect();
    // A change to voters that could not commit it would stop the ledger, so a removed voter stays until it is spared.
    // Nor is the ledger left on one disk while another member could come to share it.
    let is_too_few = wanted.len() == 1 && membership.nodes().count() - vacated.len() > 1;
    if wanted != *voters && is_majority(&wanted, is_live) && !is_too_few {
        return Some(ChangeMembers::ReplaceAllVoters(wanted));
    }
    let leaving = &vacated - voters;
    (!leaving.is_empty()).then_some(ChangeMembers::RemoveNodes(leaving))
}
