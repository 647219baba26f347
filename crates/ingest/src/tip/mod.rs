//! The one fenced owner of the unsettled blocks.
//!
//! It remembers nothing that matters. Each step compares the ledger with the endpoints' branches and commits the
//! difference, so a new block, a fork of any depth, a filled hole and a takeover are all the same step.

mod branch;
mod mend;

use crate::backfill::can_commit;
use crate::fetch::{BLOCKS_AT_ONCE, obtain, weight};
use crate::pack::{Run, Unpublished};
use crate::reports::{self, Named};
use crate::source::SourceError;
use crate::{Class, Ingest, PAUSE_AFTER_FAILURE, turns};
use branch::Branch;
use corvid::wire::{Frame, Request};
use corvid::{CHECKPOINT_INTERVAL, Height, Span, VerifiedBlock, ends_on_checkpoint};
use futures::future::{Either, OptionFuture, join_all, select, try_join};
use futures::{FutureExt, Stream, StreamExt, stream};
use ledger::{Gap, Grant, IngestLog, State, Task, Work};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use store::Priority;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// Blocks above the frontier that are followed. Before an honest chain is this far ahead, backfill takes over.
const REACH: u64 = 3 * CHECKPOINT_INTERVAL;

/// How often faulty blocks are asked for again.
const RETRY_INTERVAL: Duration = Duration::from_millis(400);

/// How long an owner with no endpoint to follow keeps the tip.
const PATIENCE: Duration = Duration::from_secs(2);

type Branches = Vec<Option<Branch>>;

/// Takes the tip whenever it is free, and follows it for as long as it can.
pub(crate) async fn run(ingest: Arc<Ingest>) {
    loop {
        ingest.source.until_any_ready().await;
        let view = ingest.view_where(is_free).await;
        let wait = turns::wait(turns::place(&view, ingest.name(), view.log.frontier));
        drop(view);
        sleep(wait).await;
        if !is_free(&ingest.ledger.view()) {
            continue;
        }
        let Some(grant) = ingest.acquire(Some(Task::Tip)).await else { continue };
        tracing::info!(epoch = %grant.lease().epoch, "this node owns the tip");
        let owner = Owner { ingest: ingest.clone(), grant };
        if ingest.cpu.driven(Class::Tip, owner.run()).await {
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}

fn is_free(view: &State) -> bool {
    let is_needed = view.log.settled_tip().is_some_and(|newest| !view.leaves_tip_behind(newest));
    is_needed && view.leases.tip().is_none() && can_commit(view)
}

/// The blocks of one commit.
struct Fetched {
    /// None crosses a checkpoint.
    runs: Vec<Run>,
    /// The reports on each faulty block.
    faulty: Vec<Vec<Gap>>,
}

struct Owner {
    ingest: Arc<Ingest>,
    grant: Grant,
}

impl Owner {
    /// Tells whether it gave the tip up, as against having it taken away.
    async fn run(self) -> bool {
        let source = &self.ingest.source;
        let branches = watch::Sender::new(vec![None; source.endpoints().len()]);
        {
            let tracing = join_all(source.endpoints().map(|endpoint| self.trace(endpoint, &branches)));
            if let Either::Right((Err(error), _)) = select(tracing, pin!(self.follow(branches.subscribe()))).await {
                tracing::warn!(%error, "the tip was not committed");
            }
        }
        let gives_up = self.ingest.ledger.view().leases.get(self.grant.lease().epoch).is_some();
        self.grant.release().await;
        gives_up
    }

    /// Keeps one endpoint's branch current.
    async fn trace(&self, endpoint: usize, branches: &watch::Sender<Branches>) {
        let mut notices = self.ingest.source.notices(endpoint);
        let mut branch: Option<Branch> = None;
        while let Some(notice) = notices.next().await {
            let log = self.ingest.ledger.view().log.clone();
            let known = branch.take().and_then(|branch| branch.above_frontier(&log));
            if notice.is_some() && self.ingest.source.is_ready(endpoint) {
                branch = self.read_branch(endpoint, known, Branch::on_frontier(&log)).await.ok();
            }
            if branch.as_ref().is_some_and(|branch| !branch.is_possible(&log)) {
                self.ingest.source.complain(endpoint, SourceError::Unlinked);
            }
            branches.send_if_modified(|all| std::mem::replace(&mut all[endpoint], branch.clone()) != branch);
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
        let frames = self.ingest.source.ask(endpoint, Request::Headers { span }, Priority::Tip).await?;
        let fits = |frame: &Frame| match frame {
            Frame::Header(header) => span.contains(header.height) && branch.accept(header),
            _ => true,
        };
        Ok((!frames.is_empty()).then(|| frames.iter().all(fits)))
    }

    /// Steps whenever a branch changes, until the lease ends or there is no branch to follow.
    async fn follow(&self, mut branches: watch::Receiver<Branches>) -> Result<(), Unpublished> {
        let (mut last_followed, mut last_retry, mut has_mended) = (Instant::now(), Instant::now(), true);
        while last_followed.elapsed() < PATIENCE {
            let view = self.ingest.ledger.view();
            if view.leases.get(self.grant.lease().epoch).is_none() {
                break;
            }
            let log = view.log.clone();
            drop(view);
            let branch = branch::choose(&log, branches.borrow_and_update().iter().flatten());
            if let Some(branch) = branch {
                let retries = last_retry.elapsed() >= RETRY_INTERVAL;
                let has_stored = self.step(&log, &branch, retries).await?;
                has_mended = (retries || has_mended) && self.mend(&branch).await?;
                last_followed = Instant::now();
                last_retry = if retries { last_followed } else { last_retry };
                if has_stored || has_mended {
                    continue;
                }
            }
            timeout(RETRY_INTERVAL / 2, branches.changed()).await.ok();
        }
        Ok(())
    }

    /// Brings the log nearer to `branch`, and tells whether that stored any block.
    ///
    /// If the blocks take several commits, those of the next are fetched while one is sealed and stored.
    async fn step(&self, log: &IngestLog, branch: &Branch, retries: bool) -> Result<bool, Unpublished> {
        let rollback_from = branch.rollback_from(log);
        let stays = |height| rollback_from.is_none_or(|from| height < from);
        let listed = |height| log.gaps.get(&height).filter(|_| stays(height));
        let is_stored = |height| stays(height) && log.segment_at(height).is_some();
        let is_wanted = |block: &Named| !is_stored(block.height) && (retries || listed(block.height).is_none());
        let wanted: Vec<Named> = branch.blocks().filter(is_wanted).collect();
        let obtaining = stream::iter(wanted).map(|block| obtain(&self.ingest.source, block, Priority::Tip));
        let mut obtaining = obtaining.buffered(BLOCKS_AT_ONCE).fuse();
        let stored = branch.span().heights().rfind(|&height| is_stored(height));
        let (mut next, mut rollback_from, mut has_stored) =
            (Some(self.fetch(&mut obtaining).await), rollback_from, false);
        while let Some(fetched) = next {
            let goes_on = fetched.faulty.is_empty() && !obtaining.is_done();
            let fetching = OptionFuture::from(goes_on.then(|| self.fetch(&mut obtaining)));
            let committing = self.commit(fetched, rollback_from.take(), stored, listed);
            let is_stored;
            (is_stored, next) = try_join(committing, fetching.map(Ok)).await?;
            has_stored |= is_stored;
        }
        Ok(has_stored)
    }

    /// Tells whether it stored any block. `stored` is the highest that stays, and `listed` gives the reports that do.
    async fn commit<'a>(
        &self,
        Fetched { runs, mut faulty }: Fetched,
        rollback_from: Option<Height>,
        stored: Option<Height>,
        listed: impl Fn(Height) -> Option<&'a Vec<Gap>>,
    ) -> Result<bool, Unpublished> {
        let (packed, unsealed) = self.ingest.pack_runs(Class::Tip, runs, 1).await;
        faulty.extend(unsealed.into_iter().map(|gap| vec![gap]));

        // A block that nobody serves has most likely been orphaned, unless a later one stands on it.
        let highest = stored.max(packed.last().map(|it| it.summary.span().last()));
        let mut gaps = Vec::new();
        for found in faulty {
            let (height, is_unserved) = (found[0].blocks.start, reports::is_unserved(&found));
            let is_news = match listed(height) {
                Some(listed) => !is_unserved && !reports::is_unchanged(listed, &found),
                None => !is_unserved || Some(height) < highest,
            };
            if is_news {
                gaps.extend(reports::abridge(found, gaps.len()));
            }
        }
        if rollback_from.is_some() || !packed.is_empty() || !gaps.is_empty() {
            let publishing = self.ingest.publish(&self.grant, Priority::Tip, &[], |files| Work::Tip {
                rollback_from,
                segments: packed.iter().map(|it| it.name(files)).collect(),
                gaps: gaps.clone(),
            });
            publishing.await?;
            rollback_from.inspect(|from| tracing::info!(from, "unsettled blocks were rolled back"));
        }
        Ok(!packed.is_empty())
    }

    /// As many blocks as fit in memory.
    async fn fetch(&self, obtaining: &mut (impl Stream<Item = Result<VerifiedBlock, Vec<Gap>>> + Unpin)) -> Fetched {
        let (mut runs, mut faulty, mut bytes) = (Vec::<Run>::new(), Vec::new(), 0);
        while bytes < self.ingest.sizes.segment_bytes / 4
            && let Some(result) = obtaining.next().await
        {
            let Ok(block) = result.map_err(|gaps| faulty.push(gaps)) else { continue };
            bytes += weight(&block);
            if ends_on_checkpoint(block.header.height) || runs.last().is_none_or(|run| !run.is_parent_of(&block)) {
                runs.push(Run::default());
            }
            let run = runs.last_mut().expect("one was just added");
            let checkpoint = self.ingest.ledger.view().log.checkpoints.get(&block.header.height).copied();
            run.checkpoints.extend(checkpoint.filter(|checkpoint| checkpoint.hash == block.hash()));
            run.blocks.push(block);
        }
        Fetched { runs, faulty }
    }
}
