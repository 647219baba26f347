//! Reaching the leader through another member, while the link to it is cut.
//!
//! A node goes on asking the leader directly too, and its heartbeats find the detour. A question and its answer are
//! passed on unchanged, so whatever holds of a direct one holds of them.

use crate::client::SUBMIT_PATIENCE;
use crate::conflict::Halt;
use crate::leader::{Answer, Ask};
use crate::{Consensus, finder::Lead, local::LocalNode, transport::timeout_for, types::Ballot};
use ledger::Heartbeat;
use std::{collections::BTreeMap, sync::Arc};
use tokio::task::JoinHandle;

/// The heartbeats that a node has sent through members: one at a time to each.
pub struct ForwardedBeats {
    in_flight: BTreeMap<String, JoinHandle<()>>,
    turn: usize,
}

impl ForwardedBeats {
    pub fn new() -> Self {
        Self { in_flight: BTreeMap::new(), turn: rand::random::<u16>().into() }
    }

    /// Sends one by the detour while that works, and otherwise through the next member.
    pub fn send(&mut self, consensus: &Arc<Consensus>, lead: &Lead, heartbeat: Heartbeat) {
        self.in_flight.retain(|_, sent| !sent.is_finished());
        self.turn += 1;
        let (leader, mut members) = (&consensus.local.leader, consensus.local.member_addresses());
        members.retain(|member| *member != lead.info.callee() && !self.in_flight.contains_key(member));
        let detour = leader.detour().filter(|detour| leader.is_answering() && members.contains(detour));
        if let Some(member) = detour.as_ref().or(members.get(self.turn % members.len().max(1))) {
            let beat = Ask::Forward(lead.ballot, Ask::ForwardedBeat(heartbeat).into());
            self.in_flight.insert(member.clone(), consensus.ask_in_background(member, beat));
        }
    }
}

impl LocalNode {
    /// Only a member that has the leader's own answers forwards. So there is one hop, and no more load on a leader
    /// that is slow for all.
    pub async fn forward(&self, ballot: Ballot, question: Ask) -> Result<Answer, Halt> {
        let (lead, is_direct) = (self.leader.newest(), self.leader.is_answering() && self.leader.detour().is_none());
        let bytes = if let Ask::Submit(request) = &question { request.0.len() } else { 0 };
        if let Some(lead) = lead.as_ref().filter(|lead| is_direct && lead.ballot == ballot)
            && let Ok(reply) =
                self.peers.call(&lead.info.callee(), &question, SUBMIT_PATIENCE + timeout_for(bytes)).await
        {
            return reply;
        }
        Ok(Answer::Elsewhere(lead))
    }
}
