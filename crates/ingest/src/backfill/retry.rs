//! Watching faulty ranges. The source is probed first, and a lease is taken only if the ledger would learn something.

use super::Backfill;
use super::backoff::Backoff;
use crate::fetch::{BLOCKS_AT_ONCE, Saved, TRIES, window_of};
use crate::pack::Run;
use crate::reports::{self, Named};
use crate::{Class, Ingest};
use corvid::{CHECKPOINT_INTERVAL, Height, Span};
use futures::StreamExt;
use futures::stream::{self, FuturesUnordered};
use ledger::{Gap, GapReason, State, Task};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The pause between rounds of probes. The gap that W waits for clears about this long after the source is repaired.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);

/// The longest pause between two probes of a block in a higher gap.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// Blocks that a node probes in one round, so that a broken source is not flooded. The lowest range is always among them.
const PROBES_PER_ROUND: usize = 64;

/// Windows between the ends of a gap that one round probes.
const INNER_PROBES: usize = 4;

/// How long each other worker probes a range beside its owner, which may lack the endpoint that has the blocks.
const TURN: Duration = Duration::from_secs(3);

impl Backfill {
    pub(super) async fn retry_faulty(self: Arc<Self>) {
        let (mut cursor, mut has_changed, began) = (0, false, Instant::now());
        let mut backoff = Backoff::default();
        for round in 0.. {
            // After an outage, thousands of ranges may be waiting to be found retryable.
            sleep(if has_changed && cursor > 0 { PROBE_INTERVAL / 8 } else { PROBE_INTERVAL }).await;
            self.until_blocks_can_be_had().await;
            let due = self.due(&self.ingest.ledger.view(), began.elapsed(), &mut cursor, &mut backoff);
            let probes = stream::iter(due).map(|(span, reports)| {
                let ingest = self.ingest.clone();
                let probe = async move { ingest.has_changed(span, reports, round).await.then_some(span) };
                self.ingest.cpu.driven(Class::Backfill, probe)
            });
            let mut probes = probes.buffer_unordered(BLOCKS_AT_ONCE);
            has_changed = false;
            while let Some(changed) = probes.next().await {
                if let Some(span) = changed {
                    has_changed |= self.retryable.lock().insert(span);
                    self.news.notify_one();
                }
            }
        }
    }

    /// This round's faulty ranges, each with its reports by block. `cursor` moves on through those that do not fit.
    ///
    /// No listed gap is making progress, so the turns go round for as long as this node has been `running`.
    fn due(
        &self,
        view: &State,
        running: Duration,
        cursor: &mut Height,
        backoff: &mut Backoff,
    ) -> Vec<(Span, Vec<Vec<Gap>>)> {
        let mut findings = self.findings.lock();
        findings.prune(view);
        backoff.follow(&view.log, |span| view.leases.iter().any(|lease| lease.task == Task::Range(span)));
        let faulty = |from| view.log.pending.range(from..).map(|(_, it)| it).filter(|it| it.faulty).map(|it| it.span);
        let Some(lowest) = faulty(0).next().filter(|_| !view.is_frozen()) else { return Vec::new() };
        let (count, ring) = (view.workers().count(), Vec::from_iter(view.workers().chain(view.workers())));
        let order = |span: &Span| {
            let first = jobs::scatter(span.start).checked_rem(count as u64).unwrap_or(0) as usize;
            &ring[first..first + count]
        };
        let is_mine = |span: &Span| jobs::falls_to(self.ingest.name(), order(span), running, TURN);
        let retryable = self.retryable.lock();
        let spans = [lowest].into_iter().chain(faulty(std::mem::take(cursor).max(lowest.end)));
        let (mut due, mut probes) = (Vec::new(), 0);
        for span in spans.filter(|span| is_mine(span) && !retryable.contains(span)) {
            if probes >= PROBES_PER_ROUND && due.len() > 1 {
                *cursor = span.start;
                break;
            }
            let reports = findings.to_probe(&view.log, span);
            if !reports.is_empty() && reports.iter().all(|gaps| gaps[0].block_hash.is_some()) {
                let owns_lowest = span == lowest && order(&span)[0] == self.ingest.name();
                let longest = if span == lowest { TURN / 2 } else { LONGEST_PAUSE };
                if !owns_lowest && !backoff.is_due(span, longest) {
                    continue;
                }
                backoff.note_probe(span);
            }
            probes += reports.len();
            due.push((span, reports));
        }
        due
    }
}

impl Ingest {
    /// Whether fetching `span` now would store blocks or change its reports.
    async fn has_changed(self: &Arc<Self>, span: Span, reports: Vec<Vec<Gap>>, round: u64) -> bool {
        let reported_to = reports.iter().flatten().try_fold(span.start, |end, gap| {
            (gap.blocks.start < end + CHECKPOINT_INTERVAL).then(|| end.max(window_of(gap.blocks.last()).end))
        });
        if reported_to.is_none_or(|end| end < span.end) {
            return true;
        }
        let probes = stream::iter(reports).map(|listed| async move {
            match listed[0].block_hash {
                // Its hash and its parent's are signed, and cover their times.
                _ if listed[0].reason == Some(GapReason::TimeFalls) => false,
                Some(hash) => {
                    // One try on each endpoint shows that nothing has changed. A change may be a fault that is not repeated.
                    let block = Named { height: listed[0].blocks.start, hash };
                    self.block_has_changed(block, &listed, 1).await
                        && self.block_has_changed(block, &listed, TRIES).await
                }
                None => self.headers_have_changed(&listed[0], round).await,
            }
        });
        probes.buffer_unordered(BLOCKS_AT_ONCE).any(std::future::ready).await
    }

    async fn block_has_changed(self: &Arc<Self>, block: Named, listed: &[Gap], tries: u8) -> bool {
        let fresh = match Saved::new(self).obtain_in(block, tries).await {
            Ok(block) if matches!(listed[0].reason, Some(GapReason::Unsealed(_))) => {
                self.pack_runs(Class::Backfill, vec![Run { blocks: vec![block], checkpoints: Vec::new() }], 1).await.1
            }
            Ok(_) => Vec::new(),
            // An outage takes nothing from what is known.
            Err(gaps) if reports::is_unserved(&gaps) => return false,
            Err(gaps) => gaps,
        };
        !reports::is_unchanged(listed, &fresh)
    }

    /// It probes the gap's ends, and a few windows between them that are evenly spread and change with the `round`.
    async fn headers_have_changed(&self, gap: &Gap, round: u64) -> bool {
        if gap.reason == Some(GapReason::Unexamined) {
            return reports::has_room(&self.ledger.view().log, gap.blocks.start);
        }
        if gap.reason == Some(GapReason::NoAnswer) && self.recover_undisputed(gap.blocks).await.is_some() {
            return true;
        }
        let (first, last) = (window_of(gap.blocks.start), window_of(gap.blocks.last()));
        if self.window_has_changed(gap, first.start).await {
            return true;
        }
        let inner = (first.end..last.start).step_by(CHECKPOINT_INTERVAL as usize);
        let stride = inner.clone().count().div_ceil(INNER_PROBES).max(1);
        let inner = inner.skip(jobs::scatter(round) as usize % stride).step_by(stride);
        let probes = inner.chain((last != first).then_some(last.start)).map(|at| self.window_has_changed(gap, at));
        probes.collect::<FuturesUnordered<_>>().any(std::future::ready).await
    }

    async fn window_has_changed(&self, gap: &Gap, block: Height) -> bool {
        let mut window = self.window_at(block);
        let answered = Saved::new(self).find_headers(&mut window).await;
        let is_back = answered && gap.reason != Some(window.why_unsigned());
        let has_header = window.signed().iter().any(|block| gap.blocks.contains(block.height));
        is_back || has_header || window.checkpoints.len() > 1
    }
}
