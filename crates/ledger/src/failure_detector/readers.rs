//! How long a node's old views keep every store from deleting files.
//!
//! Work that hangs keeps its view for good, while its node's heartbeats go on. So no view counts for ever. A reader that
//! outlives its files fails, and never gives a short answer.

use crate::health::Hearing;
use crate::{Command, Incarnation, Node, Revision, State, Task};
use std::collections::VecDeque;
use std::time::Duration;

/// How long a view counts once its node is silent. On a node whose disk takes no writes, it counts so long after a newer one was made.
const SHORT_HOLD: Duration = Duration::from_secs(30);

/// The same on a sound node. It outlasts the longest query. A job may need more, and shows that by its lease.
const LONG_HOLD: Duration = Duration::from_mins(15);

/// The least time between two raises of the reader floor, each of which costs a ledger entry.
const FLOOR_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct Readers {
    last_floor: Duration,
    /// The ledger's revision at times within the last [`LONG_HOLD`], and at one before that. The oldest is first.
    past: VecDeque<(Duration, Revision)>,
}

impl Readers {
    pub fn new(now: Duration) -> Self {
        Self { last_floor: now, past: VecDeque::new() }
    }

    pub fn raise_floor(&mut self, hearing: &Hearing, state: &State, now: Duration) -> Option<Command> {
        self.note_revision(state.revision, now);
        if now - self.last_floor < FLOOR_INTERVAL || state.files.reader_floor >= state.files.last_unlisted {
            return None;
        }
        // The ledger may have to go on from the record, so that holds files as a reader does.
        let mut floor = state.recorded_revision();
        for node in state.nodes.iter() {
            match hearing.last.get(&node.info.name) {
                // A process has an old view until it registers, and one follows another while a node is held down.
                Some((_, heartbeat)) if node.health.is_held_down() && heartbeat.incarnation == Incarnation(0) => {}
                Some((heard, heartbeat)) if now - *heard < SHORT_HOLD => {
                    let lapsed = self.revision_before(hold_of(node, heartbeat.writable, state), now);
                    floor = floor.min(heartbeat.oldest_view.max(lapsed));
                }
                None if now - hearing.started < SHORT_HOLD => return None,
                _ => {}
            }
        }
        self.last_floor = now;
        (floor > state.files.reader_floor).then_some(Command::RaiseReaderFloor(floor))
    }

    fn note_revision(&mut self, revision: Revision, now: Duration) {
        if self.past.back().is_none_or(|&(at, _)| now - at >= FLOOR_INTERVAL) {
            self.past.push_back((now, revision));
        }
        if self.past.get(1).is_some_and(|&(at, _)| now - at >= LONG_HOLD) {
            self.past.pop_front();
        }
    }

    /// One that the ledger had at least so long `ago`.
    fn revision_before(&self, ago: Duration, now: Duration) -> Revision {
        let later = self.past.partition_point(|&(at, _)| now - at >= ago);
        later.checked_sub(1).map_or(Revision(0), |nth| self.past[nth].1)
    }
}

fn hold_of(node: &Node, is_writable: bool, state: &State) -> Duration {
    let has_job = || state.leases.iter().any(|lease| lease.holder == node.info.name && lease.task != Task::Tip);
    match is_writable {
        false => SHORT_HOLD,
        true if has_job() => Duration::MAX,
        true => LONG_HOLD,
    }
}
