//! Reading each endpoint's branch from its headers.

use super::Owner;
use super::branch::Branch;
use crate::source::SourceError;
use chain::Frame;
use corvid::wire::Request;
use corvid::{CHECKPOINT_INTERVAL, Height, Span};
use futures::StreamExt;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use store::Priority;
use tokio::sync::watch;

/// Blocks above the frontier that are followed. Before an honest chain is this far ahead, backfill takes over.
const REACH: u64 = 3 * CHECKPOINT_INTERVAL;

/// By endpoint, once it has answered or failed.
pub(super) type Branches = BTreeMap<usize, Option<Branch>>;

impl Owner {
    /// Keeps one endpoint's branch current.
    pub(super) async fn trace(&self, endpoint: usize, branches: &watch::Sender<Branches>) {
        let mut notices = self.ingest.source.notices(endpoint);
        let mut branch: Option<Branch> = None;
        while let Some(notice) = notices.next().await {
            if let Some(newest) = notice.as_ref().and_then(|notice| notice.signed) {
                self.announced_end.fetch_max(newest.end(), Ordering::Relaxed);
            }
            let log = self.ingest.ledger.view().log.clone();
            let known = branch.take().and_then(|branch| branch.above_frontier(&log));
            if notice.is_some() && self.ingest.source.is_ready(endpoint) {
                branch = self.read_branch(endpoint, known, Branch::on_frontier(&log)).await.ok();
            }
            if branch.as_ref().is_some_and(|branch| !branch.is_possible(&log)) {
                self.ingest.source.complain(endpoint, SourceError::Unlinked);
            }
            if let Some(first) = branch.as_ref().filter(|_| branches.borrow().values().all(Option::is_none)) {
                self.note_progress(first.span().start);
            }
            branches.send_if_modified(|all| all.insert(endpoint, branch.clone()).as_ref() != Some(&branch));
        }
    }

    /// Extends `known` if the endpoint is still on it, and else reads its headers from the frontier up.
    async fn read_branch(
        &self,
        endpoint: usize,
        known: Option<Branch>,
        mut fresh: Branch,
    ) -> Result<Branch, SourceError> {
        if let Some(mut known) = known.filter(|known| !known.span().is_empty())
            && self.extend(endpoint, known.span().last(), &mut known).await? == Some(true)
        {
            return Ok(known);
        }
        if self.extend(endpoint, fresh.wanted(), &mut fresh).await? == Some(false) {
            self.ingest.source.complain(endpoint, SourceError::Unlinked);
        }
        Ok(fresh)
    }

    /// Tells whether the endpoint's headers from `from` all fit the branch, unless it has none.
    async fn extend(&self, endpoint: usize, from: Height, branch: &mut Branch) -> Result<Option<bool>, SourceError> {
        let span = Span::new(from, branch.span().start + REACH);
        let mut frames = self.ingest.source.ask(endpoint, Request::Headers { span }, Priority::Tip).await?;
        let readable = frames.iter().take_while(|frame| !matches!(frame, Frame::Unreadable(_))).count();
        if let Some(Frame::Unreadable(header)) = frames.drain(readable..).next() {
            self.ingest.source.note_flaw(endpoint, &header.flaw);
        }
        let fits = |frame: &Frame| match frame {
            Frame::Header(header) => span.contains(header.height) && branch.accept(header),
            _ => true,
        };
        Ok((!frames.is_empty()).then(|| frames.iter().all(fits)))
    }
}
