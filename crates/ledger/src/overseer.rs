//! The leader's judgement of who has gone silent. Its clock decides when to reassign, never whether a write is valid.

use crate::{Command, Epoch, Health, Heartbeat, Lease, NodeName, State, Task};
use corvid::Height;
use std::collections::BTreeMap;
use std::time::Duration;

/// How often nodes send heartbeats, and the leader calls [`Overseer::decide`].
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// Silence after which a node is listed as down and loses the tip. It bounds the lag when the tip owner fails.
const NODE_TIMEOUT: Duration = Duration::from_millis(1750);

/// What a new leader allows the last one instead of [`NODE_TIMEOUT`]: the election has shown its silence already.
const SUSPECT_TIMEOUT: Duration = Duration::from_millis(600);

/// Silence after which any other lease ends. Longer, because ending one throws work away.
const LEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// Time without a commit after which a range goes to another worker, if one is idle or W waits for this range alone.
/// It doubles each time for the same range.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(20);

/// Silence after which a node's queries no longer hold files back. Those that outlive their files fail.
const READER_TIMEOUT: Duration = Duration::from_secs(30);

/// The least time between two raises of the reader floor, each of which costs a ledger entry.
const FLOOR_INTERVAL: Duration = Duration::from_secs(2);

/// Make a new one whenever the leader changes: it gives everyone a full timeout from then. `now` is monotonic.
#[derive(Debug)]
pub struct Overseer {
    started: Duration,
    last_decision: Duration,
    last_floor: Duration,
    nodes: BTreeMap<NodeName, (Duration, Heartbeat)>,
    leases: BTreeMap<Epoch, Watched>,
    takeovers: BTreeMap<Height, u32>,
    suspect: Option<NodeName>,
}

#[derive(Debug)]
struct Watched {
    lease: Lease,
    heard: Duration,
    progressed: Duration,
}

impl Overseer {
    pub fn new(now: Duration) -> Self {
        let (nodes, leases, takeovers) = Default::default();
        Self { started: now, last_decision: now, last_floor: now, nodes, leases, takeovers, suspect: None }
    }

    /// Gives `node`, the leader before this one, less time for its first heartbeat.
    pub fn suspect(&mut self, node: NodeName) {
        self.suspect = Some(node);
    }

    pub fn hear(&mut self, heartbeat: Heartbeat, now: Duration) {
        for epoch in &heartbeat.leases {
            self.leases.entry(*epoch).and_modify(|watched| watched.heard = now);
        }
        self.suspect.take_if(|suspect| *suspect == heartbeat.node);
        self.nodes.insert(heartbeat.node.clone(), (now, heartbeat));
    }

    /// The commands to propose now. It repeats one until `state` shows it applied.
    pub fn decide(&mut self, state: &State, now: Duration) -> Vec<Command> {
        if now - self.last_decision > NODE_TIMEOUT / 2 {
            // The leader was the one that stood still, so the silence says nothing about the others.
            *self = Self::new(now);
        }
        self.last_decision = now;
        let mut commands = self.judge_nodes(state, now);
        commands.extend(self.judge_leases(state, now));
        commands.extend(self.raise_reader_floor(state, now));
        commands
    }

    fn timeout_for(&self, node: &NodeName) -> Duration {
        if self.suspect.as_ref() == Some(node) { SUSPECT_TIMEOUT } else { NODE_TIMEOUT }
    }

    fn judge_nodes(&mut self, state: &State, now: Duration) -> Vec<Command> {
        let mut commands = Vec::new();
        for node in state.nodes.iter() {
            let name = &node.info.name;
            let (heard, heartbeat) = self.nodes.get(name).map_or((self.started, None), |(at, beat)| (*at, Some(beat)));
            let health = match heartbeat {
                _ if now - heard > self.timeout_for(name) => Health::DOWN,
                Some(beat) if beat.incarnation == node.incarnation => Health {
                    up: true,
                    writable: beat.writable,
                    problems: beat.problems.clone(),
                    source: beat.source.clone(),
                },
                _ => continue,
            };
            if health != node.health {
                commands.push(Command::SetHealth { node: name.clone(), incarnation: node.incarnation, health });
            }
        }
        commands
    }

    fn judge_leases(&mut self, state: &State, now: Duration) -> Vec<Command> {
        self.leases.retain(|&epoch, _| state.leases.get(epoch).is_some());
        self.takeovers.retain(|&start, _| start >= state.log.watermark_end());
        let workers_are_idle = state.log.fresh_ranges().next().is_none();
        let mut commands = Vec::new();
        for lease in state.leases.iter() {
            let timeout = if lease.task == Task::Tip { self.timeout_for(&lease.holder) } else { LEASE_TIMEOUT };
            let fresh = || Watched { lease: lease.clone(), heard: now, progressed: now };
            let watched = self.leases.entry(lease.epoch).or_insert_with(fresh);
            if watched.lease != *lease {
                *watched = fresh();
            }
            let mut is_over = now - watched.heard > timeout;
            if let Task::Range(span) = lease.task {
                let takeovers = self.takeovers.get(&span.start).copied().unwrap_or(0);
                let is_late = now - watched.progressed > STRAGGLER_TIMEOUT * 2u32.saturating_pow(takeovers);
                let holds_w = span.start == state.log.watermark_end() && state.log.segments.contains_key(&span.end);
                if (workers_are_idle || holds_w) && is_late {
                    self.takeovers.insert(span.start, takeovers + 1);
                    is_over = true;
                }
            }
            commands.extend(is_over.then_some(Command::Revoke(lease.epoch)));
        }
        commands
    }

    fn raise_reader_floor(&mut self, state: &State, now: Duration) -> Option<Command> {
        if now - self.last_floor < FLOOR_INTERVAL || state.files.reader_floor >= state.files.last_unlisted {
            return None;
        }
        let mut floor = state.revision;
        for node in state.nodes.iter() {
            match self.nodes.get(&node.info.name) {
                Some((heard, heartbeat)) if now - *heard < READER_TIMEOUT => floor = floor.min(heartbeat.oldest_view),
                None if now - self.started < READER_TIMEOUT => return None,
                _ => {}
            }
        }
        self.last_floor = now;
        (floor > state.files.reader_floor).then_some(Command::RaiseReaderFloor(floor))
    }
}
