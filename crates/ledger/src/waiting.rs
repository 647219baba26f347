//! The first block that W waits for, and what that block waits on. Whenever W is behind a checkpoint there is one.

mod obstacles;

use crate::{GapReason, Lease, Segment, State, Task};
use corvid::{Height, Span};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A request's view may be a little behind the node's newest.
const WATERMARKS_KEPT: usize = 64;

/// When one process first saw each of the last few Ws behind a checkpoint.
#[derive(Debug, Default)]
pub struct Standstills(Mutex<BTreeMap<Height, Instant>>);

impl Standstills {
    /// Takes in a view, and tells for how long its W is known to have stood behind a checkpoint.
    pub fn note(&self, view: &State, now: Instant) -> Duration {
        let mut seen = self.0.lock();
        let since = if view.is_behind() { *seen.entry(view.log.watermark_end()).or_insert(now) } else { now };
        if seen.len() > WATERMARKS_KEPT {
            seen.pop_first();
        }
        now.saturating_duration_since(since)
    }
}

/// See [`State::awaited`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Awaited {
    pub block: Height,
    /// For people to read.
    pub cause: String,
}

impl State {
    /// Whether a checkpoint above W is known.
    fn is_behind(&self) -> bool {
        self.log.settled_tip().is_some_and(|newest| newest.end() > self.log.watermark_end())
    }

    /// The lowest block that is not ready to be certified, if W is behind a known checkpoint.
    pub fn awaited(&self) -> Option<Awaited> {
        let log = &self.log;
        let newest = log.settled_tip().filter(|_| self.is_behind())?;
        if self.is_frozen() {
            return Some(Awaited { block: log.watermark_end(), cause: "the conflict keeps W where it is".into() });
        }
        let mut block = log.watermark_end();
        if self.owes_archive() {
            let cause = match self.first_owed_block() {
                Some(owed) => format!("the archive lacks block {owed}, which is being uploaded"),
                None => "the archive may have lost files, and a store has yet to list it".into(),
            };
            return Some(Awaited { block, cause });
        }
        if self.next_watermark(self.decoders.active).is_some() {
            return Some(Awaited { block, cause: "it is stored, and waits to be recorded in the archive".into() });
        }
        for segment in log.chain_above_watermark().take_while(|segment| segment.span().start < newest.end()) {
            if let Some(cause) = self.hold_on(segment) {
                return Some(Awaited { block, cause });
            }
            block = segment.span().end;
        }
        Some(if block >= newest.end() {
            let cause = format!("it is stored on a branch that no checkpoint signs, and {}", self.hold_on_tip());
            Awaited { block: log.frontier.max(log.watermark_end()), cause }
        } else if block >= log.frontier {
            Awaited { block, cause: format!("it is not stored, and {}", self.hold_on_tip()) }
        } else {
            Awaited { block, cause: self.hold_on_range(block) }
        })
    }

    fn hold_on(&self, segment: &Segment) -> Option<String> {
        let version = self.decoders.active;
        if let Some(loss) = self.segment_loss(segment) {
            return Some(loss.to_string());
        }
        if self.log.time_falls_before(segment) {
            return Some(GapReason::TimeFalls.to_string());
        }
        if !segment.decodings.contains_key(&version) {
            return Some(format!("it is not decoded under version {version} yet"));
        }
        let is_due = segment.span().end <= self.log.frontier && !self.is_certifiable(segment);
        is_due.then(|| "it is stored, and waits to be uploaded to the archive".into())
    }

    fn hold_on_tip(&self) -> String {
        self.leases.tip().map_or("no worker has taken the tip".into(), |lease| self.describe(lease, "has the tip"))
    }

    fn hold_on_range(&self, block: Height) -> String {
        let has_it = |lease: &&Lease| matches!(lease.task, Task::Range(span) if span.contains(block));
        let pending = self.log.pending.get_prev(&block).map(|(_, it)| it).filter(|it| it.span.contains(block));
        match (self.leases.iter().find(has_it), pending) {
            (Some(lease), _) => format!("it is not stored, and {}", self.describe(lease, "has its range")),
            (None, Some(pending)) if pending.faulty => match self.first_gap_in(pending.span) {
                Some(gap) => format!("it is stored once the gap at block {gap} clears"),
                None => "its range has failed, and waits to be tried again".into(),
            },
            (None, Some(_)) => "it is not stored, and no worker has taken its range".into(),
            (None, None) => "it does not link to the block before it".into(),
        }
    }

    fn first_gap_in(&self, span: Span) -> Option<Height> {
        self.log.gaps.range(span.heights()).next().map(|(&block, _)| block)
    }

    /// The holder, with all that is known to be wrong with it.
    fn describe(&self, lease: &Lease, has: &str) -> String {
        let mut troubles = Vec::new();
        if let Some(health) = self.nodes.get(&lease.holder).map(|node| &node.health) {
            troubles.extend((!health.up).then_some("it is down"));
            troubles.extend(health.problems.iter().map(String::as_str));
        }
        let holder = format!("{} {has}", lease.holder);
        if troubles.is_empty() { holder } else { format!("{holder} ({})", troubles.join("; ")) }
    }
}
