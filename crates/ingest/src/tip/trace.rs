//! Reading each endpoint's branch from its headers.

use super::branch::Branch;
use super::{Owner, STRIDE};
use crate::source::SourceError;
use chain::Frame;
use corvid::wire::Request;
use corvid::{CHECKPOINT_INTERVAL, Height, Span};
use futures::StreamExt;
use std::collections::BTreeMap;
use std::iter::successors;
use std::sync::atomic::Ordering;
use store::Priority;
use tokio::sync::watch;

/// Blocks above the frontier that are followed in Ethereum's format, where finality can be hours behind. Their hashes
/// take 2 MiB. Corvid signs each checkpoint at once, so backfill takes over before it is a stride ahead.
const REACH: u64 = 1024 * CHECKPOINT_INTERVAL;

/// How far back a branch is read first, if the endpoint lacks its last block or has another. Most forks are shallow, and
/// a load balancer's nodes are only a few blocks apart.
const FIRST_DEPTH: u64 = STRIDE / 64;

/// How many of an endpoint's headers fit a branch, from the first on.
#[derive(PartialEq)]
enum Fit {
    All,
    Some,
    None,
    /// It has no header there.
    Absent,
}

/// By endpoint, once it has answered or failed.
pub(super) type Branches = BTreeMap<usize, Option<Branch>>;

impl Owner {
    /// Keeps one endpoint's branch current.
    pub(super) async fn trace(&self, endpoint: usize, branches: &watch::Sender<Branches>) {
        let mut notices = self.ingest.source.notices(endpoint);
        // What has been read outlasts a failure, or an endpoint that fails now and then would never be read to its head.
        let (mut known, mut is_partial) = (None::<Branch>, false);
        loop {
            let has_answered = is_partial || {
                let Some(notice) = notices.next().await else { return };
                if let Some(newest) = notice.as_ref().and_then(|notice| notice.signed) {
                    self.announced_end.fetch_max(newest.end(), Ordering::Relaxed);
                }
                notice.is_some()
            };
            let log = self.ingest.ledger.view().log.clone();
            let mut branch = None;
            if has_answered && self.ingest.source.is_ready(endpoint) {
                let above = known.as_ref().and_then(|known| known.above_frontier(&log));
                branch = self.read_branch(endpoint, above, Branch::on_frontier(&log)).await.ok();
            }
            let is_possible = branch.as_ref().is_none_or(|branch| branch.is_possible(&log));
            if !is_possible {
                self.ingest.source.complain(endpoint, SourceError::Unlinked);
            }
            if let Some(first) = branch.as_ref().filter(|_| branches.borrow().values().all(Option::is_none)) {
                self.note_progress(first.span().start);
            }
            branches.send_if_modified(|all| all.insert(endpoint, branch.clone()).as_ref() != Some(&branch));
            is_partial = is_possible && branch.as_ref().is_some_and(|branch| branch.is_partial);
            known = branch.or(known);
        }
    }

    /// Extends `known` if the endpoint is still on it. Else it goes back ever further, and at last to the frontier.
    async fn read_branch(
        &self,
        endpoint: usize,
        known: Option<Branch>,
        mut fresh: Branch,
    ) -> Result<Branch, SourceError> {
        if let Some(mut known) = known.filter(|known| !known.span().is_empty()) {
            if self.extend(endpoint, known.span().last(), &mut known).await? == Fit::All {
                return Ok(known);
            }
            for mut lower in
                successors(Some(FIRST_DEPTH), |depth| Some(4 * depth)).map_while(|it| known.without_last(it))
            {
                match self.extend(endpoint, lower.wanted(), &mut lower).await? {
                    Fit::All => return Ok(lower),
                    Fit::Some => {
                        self.ingest.source.complain(endpoint, SourceError::Unlinked);
                        return Ok(lower);
                    }
                    Fit::None | Fit::Absent => {}
                }
            }
        }
        if matches!(self.extend(endpoint, fresh.wanted(), &mut fresh).await?, Fit::Some | Fit::None) {
            self.ingest.source.complain(endpoint, SourceError::Unlinked);
        }
        Ok(fresh)
    }

    /// Adds up to a stride of the endpoint's headers, from `from` on.
    async fn extend(&self, endpoint: usize, from: Height, branch: &mut Branch) -> Result<Fit, SourceError> {
        let reach = if self.ingest.ledger.view().chain_kind.is_corvid() { STRIDE } else { REACH };
        let limit = branch.span().start + reach;
        let span = Span::new(from, limit.min(branch.span().end + STRIDE));
        let mut frames = self.ingest.source.ask(endpoint, Request::Headers { span }, Priority::Tip).await?;
        let readable = frames.iter().take_while(|frame| !matches!(frame, Frame::Unreadable(_))).count();
        if let Some(Frame::Unreadable(header)) = frames.drain(readable..).next() {
            self.ingest.source.note_flaw(endpoint, &header.flaw);
        }
        let fits = |frame: &&Frame| match frame {
            Frame::Header(header) => span.contains(header.height) && branch.accept(header),
            _ => true,
        };
        let fitting = frames.iter().take_while(fits).count();
        branch.is_partial = branch.span().end == span.end && span.end < limit;
        Ok(match fitting {
            _ if frames.is_empty() => Fit::Absent,
            0 => Fit::None,
            _ if fitting < frames.len() => Fit::Some,
            _ => Fit::All,
        })
    }
}
