//! Raft's membership follows the ledger's list of nodes. The leader makes one change at a time.

mod votes;

use crate::node::Claims;
use crate::rule;
use crate::types::{MemberId, MemberInfo, Metrics, seats};
use ledger::{FailureDomain, NodeName, Nodes, State};
use openraft::{ChangeMembers, Instant as _};
use std::collections::BTreeSet;
use std::time::Duration;
use votes::{Candidate, Standing, most_voters, zone_proof_voters};

/// A member that has answered none of the leader's heartbeats for this long is not counted on for a change.
const SILENT_AFTER: Duration = Duration::from_secs(2);

/// Nor is one whose node has sent no heartbeat for this long. A leader that has heard none from most voters hands over.
/// Raft alone would keep one that can call the others but cannot be called.
pub const DEAF_AFTER: Duration = Duration::from_millis(1200);

/// After this long, a voter gives way to a standby. It outlasts a restart, and a change copies no data.
const GONE_AFTER: Duration = Duration::from_secs(15);

/// Entries that a learner may be behind when it becomes a voter.
const PROMOTION_LAG: u64 = 500;

pub fn is_majority(voters: &BTreeSet<MemberId>, counts: impl Fn(&MemberId) -> bool) -> bool {
    voters.iter().filter(|id| counts(id)).count() > voters.len() / 2
}

/// The time since a member last answered the leader that has these `metrics`.
fn silence(metrics: &Metrics, id: &MemberId) -> Duration {
    let answered = metrics.heartbeat.as_ref().and_then(|answers| *answers.get(id)?);
    if *id == metrics.id { Duration::ZERO } else { answered.map_or(Duration::MAX, |at| at.into_inner().elapsed()) }
}

pub fn answers(metrics: &Metrics, id: &MemberId) -> bool {
    silence(metrics, id) < DEAF_AFTER
}

/// Whether this member has taken its place for good, at `address`, and any earlier member of its node has left.
pub fn has_joined(metrics: &Metrics, nodes: &Nodes, address: &str) -> bool {
    let membership = metrics.committed_membership_config.membership();
    let ([voters], Some(own)) = (membership.get_joint_config().as_slice(), membership.get_node(&metrics.id)) else {
        return false;
    };
    let is_only_one = membership.nodes().filter(|(_, info)| info.name == own.name).count() == 1;
    // Raft shows a snapshot's members while it is still being saved.
    let is_applied = metrics.last_applied >= *metrics.membership_config.log_id();
    let is_newest = is_applied && metrics.membership_config == metrics.committed_membership_config;
    let is_owed_a_vote = || {
        let standing = |id| if voters.contains(id) { Standing::Voter } else { Standing::Standby };
        let members = membership.nodes().filter(|(id, _)| voters.contains(id) || **id == metrics.id);
        let candidates = Vec::from_iter(members.map(|(id, info)| candidate(nodes, *id, info, standing(id))));
        zone_proof_voters(&candidates).unwrap_or_else(|| most_voters(&candidates)).contains(&metrics.id)
    };
    is_newest && is_only_one && own.address == address && (voters.contains(&metrics.id) || !is_owed_a_vote())
}

fn candidate<'a>(nodes: &'a Nodes, id: MemberId, info: &'a MemberInfo, standing: Standing) -> Candidate<'a> {
    let domain = nodes.get(&info.name).map_or(FailureDomain::Node(&info.name), |node| node.info.failure_domain());
    Candidate { id, domain, standing }
}

/// The leader has been able to hear the others for `listening`. `unheard` is the time since a node's last heartbeat.
pub fn next_change(
    metrics: &Metrics,
    State { nodes, record, .. }: &State,
    claims: &Claims,
    unheard: impl Fn(&NodeName) -> Duration,
    listening: Duration,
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
    if let Some(claim) = claims.keys().filter(|name| unheard(name) < GONE_AFTER).filter_map(claim_of).find(is_unlisted)
    {
        return Some(ChangeMembers::SetNodes([claim].into()));
    }

    let silence = |id: &MemberId| silence(metrics, id);
    let is_live = |id: &MemberId| {
        silence(id) < SILENT_AFTER && membership.get_node(id).is_some_and(|info| unheard(&info.name) < DEAF_AFTER)
    };
    let is_caught_up = |id: &MemberId| {
        let matched = metrics.replication.as_ref().and_then(|progress| *progress.get(id)?);
        matched.is_some_and(|matched| Some(matched.index + PROMOTION_LAG) >= metrics.last_log_index)
    };
    let is_ready = |id: &MemberId| is_live(id) && is_caught_up(id);
    let name = |id: &MemberId| membership.get_node(id).map(|info| &info.name);
    // A node that stopped before its new member had the seat would be listed twice for as long as it is down.
    let is_abandoned = |id: &MemberId, node: &NodeName| {
        let is_second = !voters.contains(id) && voters.iter().any(|voter| name(voter) == Some(node));
        is_second && silence(id).min(unheard(node)) >= GONE_AFTER
    };
    // A voter that has restarted keeps its seat until its new member can take that, in one change.
    let is_vacated = |id: &MemberId, name: &NodeName| {
        nodes.is_removed(name)
            || is_abandoned(id, name)
            || nodes.get(name).is_some_and(|node| !node.info.roles.ledger)
            || claim_of(name).is_some_and(|(new, _)| new != *id && (!voters.contains(id) || is_ready(&new)))
    };
    let vacated: BTreeSet<MemberId> =
        membership.nodes().filter(|(id, info)| is_vacated(id, &info.name)).map(|(id, _)| *id).collect();
    let has_seat =
        |id: &MemberId| voters.iter().filter(|voter| name(voter) == name(id)).map(|it| vacated.contains(it)).min();
    let standing = |id: &MemberId| match voters.contains(id) {
        false if let Some(is_free) = has_seat(id) => (is_free && is_ready(id)).then_some(Standing::Voter),
        false => is_ready(id).then_some(Standing::Standby),
        true if *id == metrics.id => Some(Standing::Leader),
        true if is_live(id) => Some(Standing::Voter),
        true if silence(id).min(listening) < GONE_AFTER => Some(Standing::Silent),
        true => Some(Standing::Gone),
    };
    let staying = membership.nodes().filter(|(id, _)| !vacated.contains(id));
    let candidates = Vec::from_iter(staying.filter_map(|(id, info)| Some(candidate(nodes, *id, info, standing(id)?))));
    // A change to voters that could not commit it would stop the ledger, so a removed voter stays until it is spared.
    let mut choices = zone_proof_voters(&candidates).into_iter().chain([most_voters(&candidates)]);
    let wanted = choices.find(|wanted| wanted == voters || is_majority(wanted, is_live));
    // The voters' names stay within one change of the record's. So a reader knows whom the next generation's founders count.
    // Until the record has caught up, only restarted voters take their own seats again.
    let heir = |id: &MemberId| name(id).and_then(claim_of).map(|(new, _)| new).filter(is_ready).unwrap_or(*id);
    let wanted = match rule::names(&seats(membership)) == record.voters {
        true => wanted,
        false => Some(voters.iter().map(heir).collect()).filter(|reseated| is_majority(reseated, is_live)),
    };
    // Nor is the ledger left on one disk while another member could come to share it.
    let is_too_few = |wanted: &BTreeSet<_>| wanted.len() == 1 && membership.nodes().count() - vacated.len() > 1;
    if let Some(wanted) = wanted.filter(|wanted| wanted != voters && !is_too_few(wanted)) {
        return Some(ChangeMembers::ReplaceAllVoters(wanted));
    }
    let leaving = &vacated - voters;
    (!leaving.is_empty()).then_some(ChangeMembers::RemoveNodes(leaving))
}
