//! Reads from the stored events what is in nobody's memory: after a crash, a loss, a discard or an upgrade.

use crate::schedule::{self, MANY_UNINDEXED, awaits_compaction};
use crate::{Error, Index, LONGEST_REST, PACE, Upkeep};
use corvid::{Height, Span};
use futures::{FutureExt, StreamExt, stream};
use jobs::{Stalls, Workers};
use ledger::runs::{RunTask, is_settled};
use ledger::{IngestLog, NodeName, Segment, State};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The segments of each family that a node takes up from one look, for each of its threads.
const SEGMENTS_PER_LOOK: usize = 64;

/// The first segments without a run, among which it looks for another node's that are not being done.
const WATCHED_SEGMENTS: usize = 1024;

/// After backfill, its last runs count as written once none has been for so long.
const LAST_RUNS_GRACE: Duration = Duration::from_secs(5);

/// Some blocks of a segment, with the families that lack just those.
type Reads<'a, Family> = BTreeMap<Span, (&'a Segment, Vec<Family>)>;

/// What one look leaves for the next.
struct Feed<Family> {
    /// The log as it was at least one patience ago.
    old: IngestLog,
    /// The log as it was when `old` was last moved on.
    recent: (IngestLog, Instant),
    /// The log as this process first saw it, for as long as the same backfill lasts.
    first: IngestLog,
    last_busy: Instant,
    /// Where to go on, so that segments which cannot be read do not keep the later ones waiting.
    resume: Height,
    /// For how long each worker has had the same first segment to read.
    stalls: Stalls<(Family, NodeName), Span>,
    /// For how long each node has been down.
    absences: Stalls<NodeName, ()>,
}

impl<I: Index> Upkeep<I> {
    /// Feeds the intake with this node's share.
    pub(crate) async fn index_stored(&self, index: &I) {
        let now = Instant::now();
        let recent = (self.ledger.view().log.clone(), now);
        let (old, stalls, absences) = Default::default();
        let mut feed = Feed { old, first: recent.0.clone(), recent, last_busy: now, resume: 0, stalls, absences };
        loop {
            let (view, started) = (self.ledger.view(), Instant::now());
            let mine = self.look(&mut feed, &view, started);
            let (looked_for, is_more, is_busy) = (started.elapsed(), feed.resume > 0, view.is_backfilling());
            self.intake.set_fed(!mine.is_empty());
            let read = |(span, (segment, families))| self.feed(index, &view, segment, span, families).boxed();
            let reads = Vec::from_iter(mine.into_iter().map(read));
            let results: Vec<_> = stream::iter(reads).buffer_unordered(self.config.threads + 1).collect().boxed().await;
            self.intake.set_fed(is_more);
            drop(view);
            let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
            let lasting = errors.iter().find(|error| matches!(error, Error::Unbalanced(_)));
            self.ledger.vitals().set_problem(I::NAME, lasting.map(|error| format!("{error}: run `ledgerproof check`")));
            if let Some(error) = lasting.or(errors.first()) {
                self.report("read a segment", error);
                sleep(LONGEST_REST).await;
            } else if !is_more {
                let least = if is_busy { LONGEST_REST / 4 / PACE.factor } else { Duration::ZERO };
                PACE.pause(&*self.ledger, self.ledger.view(), least + looked_for).await;
            }
        }
    }

    /// The next blocks that this node should read.
    fn look<'a>(&self, feed: &mut Feed<I::Family>, view: &'a State, now: Instant) -> Reads<'a, I::Family> {
        let (is_busy, families) = (view.is_backfilling(), I::families(view));
        // Whoever sealed a segment keeps its entries for a while, and need not be the node that would read it. That must
        // wait, since the ledger would refuse the whole of the second run over the segment.
        let is_sealed_here = view.nodes.iter().all(|node| node.info.roles.store || !node.info.roles.worker);
        let grace = match is_sealed_here && store::owner_bits(view) == 0 {
            true => Duration::ZERO,
            false => LAST_RUNS_GRACE.min(self.config.patience),
        };
        let builds = Vec::from_iter(families.iter().map(|&(family, _)| I::task(family, RunTask::Build)));
        if is_busy || (now - feed.last_busy < grace && view.leases.iter().any(|lease| builds.contains(&lease.task))) {
            feed.last_busy = now;
        }
        let is_over = !is_busy && now - feed.last_busy >= grace;
        let held_for = if is_over { Duration::ZERO } else { self.config.longest_wait };
        if now - feed.recent.1 >= self.config.patience + held_for {
            feed.old = std::mem::replace(&mut feed.recent, (view.log.clone(), now)).0;
        }
        feed.absences.observe(view.nodes.iter().filter(|it| !it.health.up).map(|it| (it.info.name.clone(), ())), now);
        if is_over {
            feed.first = IngestLog::default();
        }
        let (workers, old, first, absences) = (&Vec::from_iter(view.workers()), &feed.old, &feed.first, &feed.absences);
        // A sealer that is back soon still has its entries. Once backfill has ended, everything else would wait for it.
        let longest_absence = if is_busy { self.config.patience } else { Duration::ZERO };
        let sealed = &self.intake.sealed();
        let due = |family, blocks| {
            schedule::unindexed::<I>(view, family, blocks).filter_map(move |(segment, span)| {
                let is_given_up = I::runs(view, family).is_given_up(span);
                let sealer = view.files.get(segment.events).and_then(|file| file.copies.first()).map(|it| &it.node);
                // No other node has its entries, and this one reads it unless it has them. Funds' sums wait for each hole.
                let is_own = sealed.contains(&(family, segment.events.epoch))
                    || (is_sealed_here && sealer == Some(self.here()) && is_settled(first, span));
                if is_own && !awaits_compaction(view, segment) {
                    return Some((self.here(), segment, span));
                }
                let absence = sealer.filter(|it| !view.nodes.is_up(it)).map(|it| absences.of(it, now));
                let is_unheld = is_over || !I::was_offered(family, segment) || absence >= Some(longest_absence);
                let is_overdue = || self.config.patience.is_zero() || is_settled(old, span);
                let is_due = is_given_up || (is_unheld && !awaits_compaction(view, segment)) || is_overdue();
                let indexer = || schedule::indexer(view, workers, segment, is_given_up || absence.is_some());
                Some((is_due.then(indexer)??, segment, span))
            })
        };
        let heads = families.iter().flat_map(|&(family, end)| {
            let first = due(family, Span::new(0, end)).take(WATCHED_SEGMENTS);
            first.map(move |(owner, _, span)| ((family, owner.clone()), span))
        });
        feed.stalls.observe(heads, now);
        let line = Workers::of(view);

        let (most, mut mine, mut end) = (SEGMENTS_PER_LOOK * self.config.threads, Reads::new(), None::<Height>);
        for &(family, family_end) in &families {
            // A node's own batches may wait for more, and must then be written. The last ones wait for nothing.
            let all = || due(family, Span::new(0, family_end));
            let is_ending = || all().nth(MANY_UNINDEXED).is_none() || all().all(|(owner, ..)| owner != self.here());
            let patience = match is_over && is_ending() {
                true => self.config.short_patience(),
                false => self.config.longest_wait + self.config.patience.max(LONGEST_REST),
            };
            let is_mine = |&(owner, _, span): &(&NodeName, _, Span)| {
                let stall = feed.stalls.of(&(family, owner.clone()), now);
                let is_awaited = I::runs(view, family).is_given_up(span);
                let patience = if is_awaited { self.config.short_patience() } else { patience };
                line.falls_to(self.here(), owner, span.start, stall, patience) && !self.intake.has(family, span)
            };
            let own = due(family, Span::new(feed.resume, family_end)).filter(is_mine).take(most);
            for (count, (_, segment, span)) in (1..).zip(own) {
                mine.entry(span).or_insert((&**segment, Vec::new())).1.push(family);
                end = if count == most { Some(end.map_or(span.end, |end| end.min(span.end))) } else { end };
            }
        }
        mine.retain(|span, _| end.is_none_or(|end| span.start < end));
        feed.resume = end.unwrap_or(0);
        mine
    }

    async fn feed(
        &self,
        index: &I,
        view: &State,
        segment: &Segment,
        span: Span,
        mut families: Vec<I::Family>,
    ) -> Result<(), Error> {
        self.until_room().await;
        // A run may have been written since `view`.
        families.retain(|&family| I::runs(&self.ledger.view(), family).uncovered(span).next().is_some());
        if families.is_empty() {
            return Ok(());
        }
        let batches = jobs::caught(store::in_background(index.read(view, segment, span, &families))).await??;
        batches.into_iter().for_each(|batch| self.intake.add(batch, None));
        Ok(())
    }
}
