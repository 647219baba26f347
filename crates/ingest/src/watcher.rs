//! Reports each new checkpoint to the ledger, and looks for checkpoints that conflict.
//!
//! It runs on the ledger's nodes and needs no lease, so W moves even while the tip has no owner.

use crate::{Class, Ingest};
use corvid::{CHECKPOINT_INTERVAL, Checkpoint, Height, Span, ends_on_checkpoint};
use futures::StreamExt;
use futures::future::join_all;
use ledger::{Command, IngestLog, State};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::Instant;

/// Blocks up to which a step is short: every checkpoint in it is reported, and so ends a range.
const SHORT_STEP: u64 = 8 * CHECKPOINT_INTERVAL;

/// The longest time between two searches for all the checkpoints that are missing.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

struct Watcher {
    ingest: Arc<Ingest>,
    /// Held while reporting, so that of many endpoints with the same news only one is heard.
    reporting: Mutex<()>,
}

pub(crate) async fn run(ingest: Arc<Ingest>) {
    let watcher = Watcher { ingest, reporting: Mutex::default() };
    join_all(watcher.ingest.source.endpoints().map(|endpoint| watcher.watch(endpoint))).await;
}

/// The blocks that reporting `newest` would settle, unless the ledger would learn nothing.
///
/// A restored ledger is founded with a checkpoint, and waits for any report to hand the blocks below it to backfill.
fn unsettled(view: &State, newest: Checkpoint) -> Option<Span> {
    let known = view.log.settled_tip().filter(|known| known.height >= newest.height);
    let is_news = known.is_none_or(|known| view.leaves_tip_behind(known));
    is_news.then(|| Span::new(view.log.frontier, known.unwrap_or(&newest).end()))
}

/// The undisputed heights from `start` on at which a settled segment ends a window, and the ledger has no checkpoint.
fn passed_over(log: &IngestLog, start: Height) -> Vec<Height> {
    let limit = log.frontier.min(log.undisputed_end());
    let ends = log.segments_in(Span::new(start.min(limit), limit)).map(|segment| segment.span().end);
    ends.filter(|&end| end <= limit && ends_on_checkpoint(end) && !log.checkpoints.contains_key(&(end - 1)))
        .map(|end| end - 1)
        .collect()
}

impl Watcher {
    async fn watch(&self, endpoint: usize) {
        let mut notices = self.ingest.source.notices(endpoint);
        let mut checked = None;
        // No checkpoint below this has been passed over.
        let mut signed_end = 0;
        let mut swept = Instant::now();
        while let Some(notice) = notices.next().await {
            let Some(newest) = notice.and_then(|notice| notice.signed) else {
                self.ingest.source.note_tip(endpoint, None);
                continue;
            };
            let log = self.ingest.ledger.view().log.clone();
            if self.report(endpoint, newest).await.is_none() {
                self.ingest.source.note_tip(endpoint, None);
                continue;
            }
            self.ingest.source.note_tip(endpoint, Some(newest));
            // Those of the last short step are asked for at each notice. Older ones wait for a new checkpoint, or for a
            // while if none comes.
            let is_sweep = checked.is_none_or(|(known, _)| known != newest) || swept.elapsed() >= SWEEP_INTERVAL;
            let missing =
                passed_over(&log, if is_sweep { signed_end } else { log.frontier.saturating_sub(SHORT_STEP) });
            if is_sweep {
                (signed_end, swept) = (missing.first().copied().unwrap_or(log.frontier), Instant::now());
            }
            self.report_late(endpoint, missing).await;
            if checked == Some((newest, log.conflict)) {
                continue;
            }
            // A checkpoint vouches for all below it, so the highest that both sides have is the one to compare.
            let known = log.settled_tip().map_or(newest.height, |known| known.height.min(newest.height));
            let height = log.conflict.map_or(known, |conflict| known.min(conflict.other.height));
            if self.compare(endpoint, newest, height).await.is_some() {
                checked = Some((newest, log.conflict));
            }
        }
    }

    /// Gives `None` if that is to be tried again.
    async fn report(&self, endpoint: usize, newest: Checkpoint) -> Option<()> {
        let ingest = &self.ingest;
        if unsettled(&ingest.ledger.view(), newest).is_none() {
            return Some(());
        }
        let known_end = ingest.ledger.view().log.settled_tip().map_or(0, Checkpoint::end);
        let skipped = Span::new(known_end, newest.end() - CHECKPOINT_INTERVAL);
        let mut checkpoints = Vec::new();
        if (1..SHORT_STEP).contains(&skipped.len()) {
            checkpoints = ingest.source.checkpoints(endpoint, skipped).await.ok()?;
        }
        checkpoints.push(newest);
        let _reporting = self.reporting.lock().await;
        let Some(step) = unsettled(&ingest.ledger.view(), newest) else { return Some(()) };
        let cuts = if step.len() > SHORT_STEP { ingest.cuts(step).await } else { Vec::new() };
        ingest.ledger.submit(Command::Settle { checkpoints, cuts }).await.ok().map(drop)
    }

    /// Asks for the checkpoints without which the tip's blocks have settled, under a later one.
    async fn report_late(&self, endpoint: usize, heights: Vec<Height>) {
        for height in heights {
            if let Some(late) = self.served(endpoint, height).await {
                // If this is lost, the next notice finds the checkpoint wanting again.
                self.ingest.ledger.submit(Command::Settle { checkpoints: vec![late], cuts: Vec::new() }).await.ok();
            }
        }
    }

    /// Holds the endpoint's checkpoint at `height` against the ledger's, and reports the lowest pair that conflicts.
    /// Gives `None` if that is to be tried again.
    async fn compare(&self, endpoint: usize, newest: Checkpoint, height: Height) -> Option<()> {
        let theirs = if height == newest.height { newest } else { self.served(endpoint, height).await? };
        let ours = self.stored(height).await?;
        if ours.hash == theirs.hash {
            return Some(());
        }
        // Two histories agree up to some checkpoint and never again.
        let (mut agreed_end, mut lowest) = (0, [ours, theirs]);
        while lowest[0].end() - agreed_end > CHECKPOINT_INTERVAL {
            let windows = (lowest[0].end() - agreed_end) / CHECKPOINT_INTERVAL;
            let middle = agreed_end + windows / 2 * CHECKPOINT_INTERVAL;
            match self.rivals(middle - 1).await {
                Some(pair) => lowest = pair,
                None => agreed_end = middle,
            }
        }
        let is_known = self.ingest.ledger.view().log.conflict.is_some_and(|it| it.lower.height <= lowest[0].height);
        if !is_known {
            tracing::error!(?lowest, "two signed checkpoints conflict");
            self.ingest.ledger.submit(Command::Settle { checkpoints: lowest.into(), cuts: Vec::new() }).await.ok()?;
        }
        Some(())
    }

    /// Two checkpoints at `height` that differ, from among the stored one and every endpoint's.
    async fn rivals(&self, height: Height) -> Option<[Checkpoint; 2]> {
        let served = join_all(self.ingest.source.endpoints().map(|endpoint| self.served(endpoint, height))).await;
        let mut all = self.stored(height).await.into_iter().chain(served.into_iter().flatten());
        let first = all.next()?;
        Some([first, all.find(|other| other.hash != first.hash)?])
    }

    async fn served(&self, endpoint: usize, height: Height) -> Option<Checkpoint> {
        self.ingest.source.checkpoints(endpoint, Span::single(height)).await.ok()?.pop()
    }

    /// The checkpoint at `height`, from the ledger or from a page of records.
    async fn stored(&self, height: Height) -> Option<Checkpoint> {
        let view = self.ingest.ledger.view();
        if let Some(&known) = view.log.checkpoints.get(&height) {
            return Some(known);
        }
        let segment = view.log.segment_at(height)?.clone();
        let records = self.ingest.store.read_all(view.files.get(segment.records)?).await.ok()?;
        let reading = self.ingest.cpu.computed(Class::Tip, move || segment::checkpoints(&segment.summary, &records));
        reading.await.ok()?.into_iter().find(|checkpoint| checkpoint.height == height)
    }
}
