//! Reaching the leader through another member, while the link to it is cut.
//!
//! A node goes on asking the leader directly too, and its heartbeats find the detour. A question and its answer are
//! passed on unchanged, so whatever holds of a direct one holds of them.

use crate::client::Consensus;
use crate::messages::{Answer, Ask, Lead};
use ledger::Heartbeat;
use std::{collections::BTreeMap, sync::Arc};
use tokio::task::JoinHandle;

/// The heartbeats that a node has sent through members: one at a time to each.
pub struct ForwardedBeats {
    in_flight: BTreeMap<String, JoinHandle<Option<Answer>>>,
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
