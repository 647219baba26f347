//! Reports each new checkpoint to the ledger, and looks for checkpoints that conflict.
//!
//! It runs on the ledger's nodes and needs no lease, so W moves even while the tip has no owner.

use crate::Ingest;
use crate::disputes::Witness;
use corvid::{CHECKPOINT_INTERVAL, Checkpoint, Height, Span, ends_on_checkpoint};
use futures::StreamExt;
use futures::future::join_all;
use ledger::{Command, IngestLog, State};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

/// Blocks up to which a step is short: every checkpoint in it is reported, and so ends a range.
const SHORT_STEP: u64 = 8 * CHECKPOINT_INTERVAL;

/// The longest time between two searches for all the checkpoints that are missing.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// The rest before an endpoint's history is compared again, if that showed no agreement and nothing has changed since.
const COMPARISON_REST: Duration = Duration::from_millis(900);

struct Watcher {
    ingest: Arc<Ingest>,
    /// Held while reporting, so that of many endpoints with the same news only one is heard.
    reporting: Mutex<()>,
}

pub(crate) async fn run(ingest: Arc<Ingest>) {
    let watcher = Watcher { ingest, reporting: Mutex::default() };
    let endpoints = join_all(watcher.ingest.source.endpoints().map(|endpoint| watcher.watch(endpoint)));
    futures::join!(endpoints, join_all(watcher.ingest.signers().map(|signer| watcher.watch_signer(signer))));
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
        // What was last compared, and when to do that again unless it was agreed.
        let (mut compared, mut retry_at, mut attempts) = (None, None, 0);
        // No checkpoint below this has been passed over.
        let mut signed_end = 0;
        let mut swept = Instant::now();
        while let Some(notice) = notices.next().await {
            let Some(newest) = notice.and_then(|notice| notice.signed) else {
                self.ingest.source.note_tip(endpoint, None);
                continue;
            };
            let log = self.ingest.ledger.view().log.clone();
            if self.vigilantly(endpoint, self.report(endpoint, newest)).await.is_none() {
                self.ingest.source.note_tip(endpoint, None);
                continue;
            }
            self.ingest.source.note_tip(endpoint, Some(newest));
            // Those of the last short step are asked for at each notice. Older ones wait for a new checkpoint, or for a
            // while if none comes.
            let is_sweep = compared.is_none_or(|(known, _)| known != newest) || swept.elapsed() >= SWEEP_INTERVAL;
            let missing =
                passed_over(&log, if is_sweep { signed_end } else { log.frontier.saturating_sub(SHORT_STEP) });
            if is_sweep {
                (signed_end, swept) = (missing.first().copied().unwrap_or(log.frontier), Instant::now());
            }
            self.vigilantly(endpoint, self.report_late(endpoint, missing)).await;
            let is_new = compared.replace((newest, log.conflict)) != compared;
            // W may have moved since an agreement. And behind a load balancer, another node may answer this time.
            if is_new || is_sweep || retry_at.is_some_and(|at| at <= Instant::now()) {
                attempts += 1;
                let is_agreed = self.ingest.is_agreed_with(Witness::Endpoint(endpoint), newest, &log, attempts).await;
                retry_at = (!is_agreed).then(|| Instant::now() + COMPARISON_REST);
            }
        }
    }

    /// Compares a signer's history with the stored one, whenever either has grown since they last agreed.
    async fn watch_signer(&self, nth: usize) {
        let (Some(signers), mut agreed) = (self.ingest.source.signers(), None) else { return };
        for attempt in 0.. {
            sleep(COMPARISON_REST).await;
            let Some(newest) = signers.newest_by(nth, &self.ingest.source.chain()).await else { continue };
            let log = self.ingest.ledger.view().log.clone();
            let ends = [log.settled_tip().map_or(0, Checkpoint::end), log.watermark_end()];
            let compared = Some((newest, ends.map(|end| end.min(newest.end())), log.conflict));
            if agreed != compared && self.ingest.is_agreed_with(Witness::Signer(nth), newest, &log, attempt).await {
                agreed = compared;
            }
        }
    }

    /// Awaits a `report`. If its commit is slow, the endpoint's history is compared meanwhile, so that no dispute waits for it.
    async fn vigilantly<T>(&self, endpoint: usize, report: impl Future<Output = T>) -> T {
        let comparing = async {
            for attempt in 0.. {
                sleep(COMPARISON_REST).await;
                let notice = self.ingest.source.notices(endpoint).next().await.flatten();
                if let Some(newest) = notice.and_then(|notice| notice.signed) {
                    let log = self.ingest.ledger.view().log.clone();
                    self.ingest.is_agreed_with(Witness::Endpoint(endpoint), newest, &log, attempt).await;
                }
            }
        };
        tokio::select! {
            biased;
            reported = report => reported,
            () = comparing => unreachable!("it has no end"),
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
            if let Some(late) = self.ingest.served_checkpoint(Witness::Endpoint(endpoint), height).await {
                // If this is lost, the next notice finds the checkpoint wanting again.
                self.ingest.ledger.submit(Command::Settle { checkpoints: vec![late], cuts: Vec::new() }).await.ok();
            }
        }
    }
}
