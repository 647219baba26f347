//! Listing the gaps of history while no range can be stored.
//!
//! What is fetched here is thrown away, so one worker does it, one batch at a time and each block once.

use super::Backfill;
use crate::PAUSE_AFTER_FAILURE;
use crate::fetch::window_of;
use corvid::{Height, Span};
use ledger::{Command, Gap, LedgerError, State, Task, Work};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Stores that are starting or restarting take writes again within this time.
const BRIEF: Duration = Duration::from_secs(3);

impl Backfill {
    pub(super) async fn survey(self: Arc<Self>) {
        let (ingest, mut surveyed_end) = (&self.ingest, 0);
        loop {
            ingest.view_where(|view| self.unsurveyed(view, surveyed_end).is_some()).await;
            timeout(BRIEF, ingest.view_where(|view| view.nodes.can_commit())).await.ok();
            loop {
                ingest.source.until_any_ready().await;
                let Some(span) = self.unsurveyed(&ingest.ledger.view(), surveyed_end) else { break };
                let batch = ingest.fetch(span).await;
                drop(batch.runs);
                match self.list(batch.gaps).await {
                    Ok(()) => surveyed_end = batch.through,
                    Err(_) => sleep(PAUSE_AFTER_FAILURE).await,
                }
            }
        }
    }

    /// The next blocks from `start` on that no worker has looked at, if it falls to this one to do so.
    fn unsurveyed(&self, view: &State, start: Height) -> Option<Span> {
        let surveyor = view.nodes.iter().find(|node| node.works() && node.health.source.complaint().is_none())?;
        if surveyor.info.name != *self.ingest.name() || view.nodes.can_commit() || view.is_frozen() {
            return None;
        }
        view.log
            .fresh_ranges()
            .find(|range| range.end > start)
            .map(|range| Span::new(range.start.max(start), range.end))
    }

    /// Only the faulty windows are leased, so the others stay fresh.
    async fn list(&self, gaps: Vec<Gap>) -> Result<(), LedgerError> {
        let ledger = &self.ingest.ledger;
        for gaps in gaps.chunk_by(|below, above| window_of(below.blocks.last()).end > above.blocks.start) {
            let (first, last) = (gaps[0].blocks.start, gaps[gaps.len() - 1].blocks.last());
            let span = Span::new(window_of(first).start, window_of(last).end);
            ledger.submit(Command::Split(vec![span.start, span.end])).await?;
            let work =
                Work::Range { through: span.end, segments: Vec::new(), checkpoints: Vec::new(), gaps: gaps.to_vec() };
            jobs::leased(ledger, Task::Range(span), async |grant| grant.commit(Vec::new(), work).await).await?;
        }
        Ok(())
    }
}
