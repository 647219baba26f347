//! When a range or the tip leaves a holder that is alive.
//!
//! That throws work away, and helps only if the next holder is quicker. Behind a source that is slow for all, none is.

use crate::{Epoch, Lease, NodeName, State, Task};
use corvid::{Height, Span};
use std::collections::BTreeMap;
use std::time::Duration;

/// The least time that a holder has. Each new holder of the same range has twice as much, and of the tip four times.
const PATIENCE: Duration = Duration::from_secs(20);

/// The most time without progress that a first holder has, however much its successor would have to do again.
const LONGEST_PATIENCE: Duration = Duration::from_secs(120);

/// A holder crawls if the rest of its range will take it this many times as long as the whole would take another.
const CRAWL: f64 = 4.0;

/// How long W waits for an owner of the tip that stores blocks too slowly, and has had its time to catch up.
const SLOW_OWNER_TIMEOUT: Duration = Duration::from_secs(2);

/// That time is [`PATIENCE`], and four times as much for each slow owner before it, up to this many.
const MOST_SLOW_OWNERS: u32 = 3;

/// What the leader has seen of one lease.
#[derive(Debug)]
pub(super) struct Watched {
    pub lease: Lease,
    pub granted: Duration,
    pub heard: Duration,
    /// Of its last commit, or else its grant.
    pub committed: Duration,
    /// What its holder last reported, and when that changed or it committed.
    pub reached: Option<Height>,
    pub progressed: Duration,
}

impl Watched {
    pub fn new(lease: &Lease, now: Duration) -> Self {
        Self { lease: lease.clone(), granted: now, heard: now, committed: now, reached: None, progressed: now }
    }

    fn range(&self) -> Option<Span> {
        if let Task::Range(span) = self.lease.task { Some(span) } else { None }
    }
}

#[derive(Debug, Default)]
pub(super) struct Stragglers {
    takeovers: BTreeMap<Height, u32>,
    /// The blocks of each worker's last commit of a range, and the time that they took.
    paces: BTreeMap<NodeName, (u64, Duration)>,
    /// For each worker that has ranges, the longest that one of them has gone without a commit.
    busy: BTreeMap<NodeName, Duration>,
    /// The tip's lease and the frontier, with the time since which a checkpoint above that has been known.
    tip_awaited: Option<((Epoch, Height), Duration)>,
    /// Those that lost the tip while W waited, since a checkpoint last found its blocks stored in time.
    slow_owners: u32,
    /// The tip's lease and the frontier at the last look.
    tip: Option<(Epoch, Height)>,
}

impl Stragglers {
    /// Notes that a lease has changed or ended.
    pub fn note_change(&mut self, before: &Watched, state: &State, now: Duration) {
        let Some(span) = before.range().filter(|span| state.log.segment_at(span.start).is_some()) else { return };
        let blocks = state.log.segments_in(span).map(|segment| segment.span().len()).sum();
        self.paces.insert(before.lease.holder.clone(), (blocks, now - before.committed));
    }

    /// Takes in a state, before its leases are judged.
    pub fn observe<'a>(&mut self, state: &State, leases: impl Iterator<Item = &'a Watched>, now: Duration) {
        let log = &state.log;
        self.takeovers.retain(|&start, _| start >= log.watermark_end());
        self.paces.retain(|name, _| state.nodes.is_up(name));
        self.busy.clear();
        for watched in leases.filter(|watched| watched.range().is_some()) {
            let longest = self.busy.entry(watched.lease.holder.clone()).or_default();
            *longest = (now - watched.committed).max(*longest);
        }

        let tip = state.leases.tip().map(|tip| (tip.epoch, log.frontier));
        let has_settled = self.tip.zip(tip).is_some_and(|(before, now)| before.0 == now.0 && before.1 < now.1);
        if has_settled && self.tip_awaited.is_none_or(|(_, since)| now - since <= SLOW_OWNER_TIMEOUT) {
            self.slow_owners = 0;
        }
        self.tip = tip;
        let is_awaited = log.settled_tip().is_some_and(|newest| newest.end() > log.frontier) && !state.is_frozen();
        let awaited = tip.filter(|_| is_awaited);
        self.tip_awaited = awaited.map(|it| self.tip_awaited.filter(|(before, _)| *before == it).unwrap_or((it, now)));
    }

    /// Whether the owner is to lose the tip: W waits for it, and it has stopped or is slow.
    pub fn loses_tip(&mut self, owner: &Watched, state: &State, now: Duration) -> bool {
        let Some(((_, frontier), since)) = self.tip_awaited else { return false };
        let is_slow = now - owner.granted > PATIENCE * 4u32.pow(self.slow_owners)
            && now - since > if owner.committed > since { SLOW_OWNER_TIMEOUT } else { PATIENCE }
            && owner.progressed > since
            && state.log.gaps.range(frontier..).next().is_none()
            && state.workers().any(|worker| *worker != owner.lease.holder);
        let standstill = now - since.max(owner.progressed);
        let is_over = is_slow || self.takes_over(frontier, |doubled| standstill > PATIENCE * doubled * doubled);
        self.slow_owners = (self.slow_owners + u32::from(is_over)).min(MOST_SLOW_OWNERS);
        is_over
    }

    /// Whether the holder is to lose `span`: it is wanted, and the holder has stopped or crawls.
    pub fn loses_range(&mut self, holder: &Watched, span: Span, state: &State, now: Duration) -> bool {
        let (log, taken) = (&state.log, now - holder.committed);
        let is_overtaken = || log.segments.range(span.end..log.frontier).next().is_some();
        let is_wanted = || log.fresh_ranges().next().is_none() || (span.start == log.watermark_end() && is_overtaken());
        if taken <= PATIENCE || !is_wanted() {
            return false;
        }
        let elsewhere = self.seconds_elsewhere(&holder.lease.holder, span);
        let at_stake = match elsewhere {
            // Every worker waits for its first blocks, so they share what the source can give.
            None if !is_overtaken() && state.workers().all(|it| self.busy.contains_key(it)) => f64::INFINITY,
            _ => elsewhere.unwrap_or(0.0).max((holder.progressed - holder.committed).as_secs_f64()),
        };
        let patience = Duration::from_secs_f64(at_stake.clamp(PATIENCE.as_secs_f64(), LONGEST_PATIENCE.as_secs_f64()));
        let done = holder.reached.unwrap_or(0).clamp(span.start, span.end) - span.start;
        let rest = taken.as_secs_f64() * (span.len() - done) as f64 / done.max(1) as f64;
        let crawls = elsewhere.is_some_and(|whole| rest > (CRAWL * whole).max(PATIENCE.as_secs_f64()))
            && elsewhere < Some(taken.as_secs_f64());
        self.takes_over(span.start, |doubled| {
            now - holder.progressed > patience * doubled || (crawls && taken > PATIENCE * doubled)
        })
    }

    /// What the quickest other worker would need for `span`, if any has stored a range. A shorter one is no less work,
    /// since ranges are cut by events.
    fn seconds_elsewhere(&self, holder: &NodeName, span: Span) -> Option<f64> {
        let others = self.paces.iter().filter(|(worker, _)| *worker != holder);
        let estimates = others.map(|(worker, &(blocks, took))| {
            let scaled = took.as_secs_f64() * (span.len() as f64 / blocks as f64).max(1.0);
            scaled.max(self.busy.get(worker).map_or(0.0, Duration::as_secs_f64))
        });
        estimates.min_by(f64::total_cmp)
    }

    /// Whether the blocks from `start` have had their time with one holder. If so, the next gets twice as much.
    fn takes_over(&mut self, start: Height, is_late: impl FnOnce(u32) -> bool) -> bool {
        let takeovers = self.takeovers.entry(start).or_default();
        let is_late = is_late(2u32.saturating_pow(*takeovers));
        *takeovers += u32::from(is_late);
        is_late
    }
}
