//! The leader's judgement of who cannot do their work. Its clock decides when to reassign, never whether a write is valid.

mod readers;
mod stragglers;

use crate::health::{Hearing, NODE_TIMEOUT};
use crate::{Command, Epoch, Heartbeat, Node, NodeName, State, Task};
use readers::Readers;
use std::collections::BTreeMap;
use std::time::Duration;
use stragglers::{Stragglers, Watched};

/// How often nodes send heartbeats, and the leader calls [`FailureDetector::decide`].
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// Silence after which any lease but the tip's ends. It is longer than [`NODE_TIMEOUT`], because ending one throws work away.
const LEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// Time without a commit after which the tip leaves an owner whose writes fail, if another worker's do not.
const HINDERED_TIMEOUT: Duration = Duration::from_secs(3);

/// Make a new one whenever the leader changes: it gives everyone a full timeout from then. `now` is monotonic.
#[derive(Debug)]
pub struct FailureDetector {
    hearing: Hearing,
    last_decision: Duration,
    readers: Readers,
    leases: BTreeMap<Epoch, Watched>,
    stragglers: Stragglers,
}

impl FailureDetector {
    pub fn new(now: Duration) -> Self {
        let (leases, stragglers) = Default::default();
        Self { hearing: Hearing::new(now), last_decision: now, readers: Readers::new(now), leases, stragglers }
    }

    /// Gives `node`, the leader before this one, less time for its first heartbeat.
    pub fn suspect(&mut self, node: NodeName) {
        self.hearing.suspect = Some(node);
    }

    pub fn hear(&mut self, heartbeat: Heartbeat, now: Duration) {
        for epoch in &heartbeat.leases {
            self.leases.entry(*epoch).and_modify(|watched| watched.heard = now);
        }
        for &(epoch, reached) in &heartbeat.progress {
            if let Some(watched) = self.leases.get_mut(&epoch).filter(|watched| watched.reached != Some(reached)) {
                (watched.reached, watched.progressed) = (Some(reached), now);
            }
        }
        self.hearing.hear(heartbeat, now);
    }

    /// The commands to propose now. It repeats one until `state` shows it applied.
    pub fn decide(&mut self, state: &State, now: Duration) -> Vec<Command> {
        if now - self.last_decision > NODE_TIMEOUT / 2 {
            // The leader was the one that stood still, so the silence says nothing about the others.
            *self = Self::new(now);
        }
        self.last_decision = now;
        let nodes = self.hearing.judge(&state.nodes, now);
        let changed = nodes.iter().zip(state.nodes.iter()).filter(|(judged, listed)| judged.health != listed.health);
        let mut commands = Vec::from_iter(changed.map(|(Node { info, incarnation, health, .. }, _)| {
            Command::SetHealth { node: info.name.clone(), incarnation: *incarnation, health: health.clone() }
        }));
        commands.extend(self.judge_leases(state, &nodes, now));
        commands.extend(self.readers.raise_floor(&self.hearing, state, now));
        commands
    }

    fn judge_leases(&mut self, state: &State, nodes: &[Node], now: Duration) -> Vec<Command> {
        self.watch_leases(state, now);
        let mut commands = Vec::new();
        for watched @ Watched { lease, .. } in self.leases.values() {
            let (silence, standstill) = (now - watched.heard, now - watched.committed);
            let is_over = match lease.task {
                Task::Tip => {
                    silence > self.hearing.timeout_for(&lease.holder)
                        || (standstill > HINDERED_TIMEOUT && self.is_worse_placed(&lease.holder, nodes))
                        || self.stragglers.loses_tip(watched, state, now)
                }
                Task::Range(span) => silence > LEASE_TIMEOUT || self.stragglers.loses_range(watched, span, state, now),
                _ => silence > LEASE_TIMEOUT,
            };
            commands.extend(is_over.then_some(Command::Revoke(lease.epoch)));
        }
        commands
    }

    fn watch_leases(&mut self, state: &State, now: Duration) {
        for (_, ended) in self.leases.extract_if(.., |&epoch, _| state.leases.get(epoch).is_none()) {
            self.stragglers.note_change(&ended, state, now);
        }
        for lease in state.leases.iter() {
            let watched = self.leases.entry(lease.epoch).or_insert_with(|| Watched::new(lease, now));
            if watched.lease != *lease {
                self.stragglers.note_change(watched, state, now);
                *watched = Watched { granted: watched.granted, reached: watched.reached, ..Watched::new(lease, now) };
            }
        }
        self.stragglers.observe(state, self.leases.values(), now);
    }

    /// Whether the writes of `holder` fail, and those of some worker do not.
    fn is_worse_placed(&self, holder: &NodeName, nodes: &[Node]) -> bool {
        let is_hindered = |node: &Node| self.hearing.complaints(node, nodes).next().is_some();
        nodes.iter().any(|node| node.info.name == *holder && is_hindered(node))
            && nodes.iter().any(|node| node.works() && !is_hindered(node))
    }
}
