//! The leader's judgement of who cannot do their work. Its clock decides when to reassign, never whether a write is valid.

use crate::health::{Hearing, NODE_TIMEOUT};
use crate::{Command, Epoch, Heartbeat, Incarnation, Lease, Node, NodeName, State, Task};
use corvid::Height;
use std::collections::BTreeMap;
use std::time::Duration;

/// How often nodes send heartbeats, and the leader calls [`FailureDetector::decide`].
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// Silence after which any lease but the tip's ends. It is longer than [`NODE_TIMEOUT`], because ending one throws work away.
const LEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// Time without a commit after which a range goes to another worker, if one is idle or later ranges have overtaken the one
/// that W waits for. Likewise the tip, if W has waited this long for it. It doubles each time for the same blocks.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(20);

/// How long W waits for an owner that stores blocks too slowly, and has had [`STRAGGLER_TIMEOUT`] to catch up.
const SLOW_OWNER_TIMEOUT: Duration = Duration::from_secs(2);

/// Time without a commit after which the tip leaves an owner whose writes fail, if another worker's do not.
const HINDERED_TIMEOUT: Duration = Duration::from_secs(3);

/// Silence after which a node's queries no longer hold files back. Those that outlive their files fail.
const READER_TIMEOUT: Duration = Duration::from_secs(30);

/// The least time between two raises of the reader floor, each of which costs a ledger entry.
const FLOOR_INTERVAL: Duration = Duration::from_secs(2);

/// Make a new one whenever the leader changes: it gives everyone a full timeout from then. `now` is monotonic.
#[derive(Debug)]
pub struct FailureDetector {
    hearing: Hearing,
    last_decision: Duration,
    last_floor: Duration,
    leases: BTreeMap<Epoch, Watched>,
    takeovers: BTreeMap<Height, u32>,
    /// The tip's lease and the frontier, with the time since which a checkpoint above that has been known.
    tip_awaited: Option<((Epoch, Height), Duration)>,
}

#[derive(Debug)]
struct Watched {
    lease: Lease,
    granted: Duration,
    heard: Duration,
    progressed: Duration,
}

impl FailureDetector {
    pub fn new(now: Duration) -> Self {
        let (leases, takeovers, tip_awaited) = Default::default();
        Self { hearing: Hearing::new(now), last_decision: now, last_floor: now, leases, takeovers, tip_awaited }
    }

    /// Gives `node`, the leader before this one, less time for its first heartbeat.
    pub fn suspect(&mut self, node: NodeName) {
        self.hearing.suspect = Some(node);
    }

    pub fn hear(&mut self, heartbeat: Heartbeat, now: Duration) {
        for epoch in &heartbeat.leases {
            self.leases.entry(*epoch).and_modify(|watched| watched.heard = now);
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
        commands.extend(self.raise_reader_floor(state, now));
        commands
    }

    fn judge_leases(&mut self, state: &State, nodes: &[Node], now: Duration) -> Vec<Command> {
        let log = &state.log;
        self.leases.retain(|&epoch, _| state.leases.get(epoch).is_some());
        self.takeovers.retain(|&start, _| start >= log.watermark_end());
        let is_awaited = log.settled_tip().is_some_and(|newest| newest.end() > log.frontier) && !state.is_frozen();
        let awaited = state.leases.tip().filter(|_| is_awaited).map(|tip| (tip.epoch, log.frontier));
        self.tip_awaited = awaited.map(|it| self.tip_awaited.filter(|(before, _)| *before == it).unwrap_or((it, now)));
        let workers_are_idle = log.fresh_ranges().next().is_none();
        let mut commands = Vec::new();
        for lease in state.leases.iter() {
            let fresh = || Watched { lease: lease.clone(), granted: now, heard: now, progressed: now };
            let watched = self.leases.entry(lease.epoch).or_insert_with(fresh);
            if watched.lease != *lease {
                *watched = Watched { granted: watched.granted, ..fresh() };
            }
            let (silence, standstill) = (now - watched.heard, now - watched.progressed);
            let is_over = match lease.task {
                Task::Tip => {
                    let is_late = |since| now - since > SLOW_OWNER_TIMEOUT && watched.progressed > since;
                    let is_slow = now - watched.granted > STRAGGLER_TIMEOUT
                        && self.tip_awaited.is_some_and(|(_, since)| is_late(since))
                        && log.gaps.range(log.frontier..).next().is_none()
                        && nodes.iter().any(|node| node.works() && node.info.name != lease.holder);
                    is_slow
                        || silence > self.hearing.timeout_for(&lease.holder)
                        || (standstill > HINDERED_TIMEOUT && self.is_worse_placed(&lease.holder, nodes))
                        || self.tip_awaited.is_some_and(|(_, since)| self.takes_over(log.frontier, now - since))
                }
                Task::Range(span) => {
                    let is_overtaken = || log.segments.range(span.end..log.frontier).next().is_some();
                    let is_wanted = workers_are_idle || (span.start == log.watermark_end() && is_overtaken());
                    (is_wanted && self.takes_over(span.start, standstill)) || silence > LEASE_TIMEOUT
                }
                _ => silence > LEASE_TIMEOUT,
            };
            commands.extend(is_over.then_some(Command::Revoke(lease.epoch)));
        }
        commands
    }

    /// Whether the blocks from `start` have had their time with one holder. If so, the next gets twice as much.
    fn takes_over(&mut self, start: Height, standstill: Duration) -> bool {
        let takeovers = self.takeovers.entry(start).or_default();
        let is_late = standstill > STRAGGLER_TIMEOUT * 2u32.saturating_pow(*takeovers);
        *takeovers += u32::from(is_late);
        is_late
    }

    /// Whether the writes of `holder` fail, and those of some worker do not.
    fn is_worse_placed(&self, holder: &NodeName, nodes: &[Node]) -> bool {
        let is_hindered = |node: &Node| self.hearing.complaints(node, nodes).next().is_some();
        nodes.iter().any(|node| node.info.name == *holder && is_hindered(node))
            && nodes.iter().any(|node| node.works() && !is_hindered(node))
    }

    fn raise_reader_floor(&mut self, state: &State, now: Duration) -> Option<Command> {
        if now - self.last_floor < FLOOR_INTERVAL || state.files.reader_floor >= state.files.last_unlisted {
            return None;
        }
        // The ledger may have to go on from the record, so that holds files as a reader does.
        let mut floor = state.recorded_revision();
        for node in state.nodes.iter() {
            match self.hearing.last.get(&node.info.name) {
                // A process has an old view until it registers, and one follows another while a node is held down.
                Some((_, heartbeat)) if node.health.is_held_down() && heartbeat.incarnation == Incarnation(0) => {}
                Some((heard, heartbeat)) if now - *heard < READER_TIMEOUT => floor = floor.min(heartbeat.oldest_view),
                None if now - self.hearing.started < READER_TIMEOUT => return None,
                _ => {}
            }
        }
        self.last_floor = now;
        (floor > state.files.reader_floor).then_some(Command::RaiseReaderFloor(floor))
    }
}
