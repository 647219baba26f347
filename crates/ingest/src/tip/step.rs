//! Committing the difference between the log and one branch.

use super::branch::Branch;
use super::faults::Step;
use super::{Owner, STRIDE};
use crate::Class;
use crate::fetch::{BLOCKS_AT_ONCE, Fault, Saved, obtain, weight};
use crate::pack::{Run, Unpublished};
use crate::reports::{self, Named};
use chain::VerifiedBlock;
use corvid::{Height, Span, ends_on_checkpoint};
use futures::future::{OptionFuture, try_join};
use futures::{FutureExt, Stream, StreamExt, stream};
use ledger::{IngestLog, Work};
use std::time::Duration;
use store::Priority;
use tokio::time::{Instant, timeout, timeout_at};

/// How long a block that has arrived waits for later ones, and the owner for blocks that are not served.
const LATE: Duration = Duration::from_secs(2);

/// How long a rollback waits to learn where its fork began, which only the list of forks needs.
const RECORDS_PATIENCE: Duration = Duration::from_secs(1);

/// The blocks of one commit.
struct Fetched {
    /// None crosses a checkpoint, or the place of a fork.
    runs: Vec<Run>,
    faults: Vec<Fault>,
}

impl Owner {
    /// Brings the log nearer to `branch`, and tells whether that stored any block.
    ///
    /// If the blocks take several commits, those of the next are fetched while one is sealed and stored.
    pub(super) async fn step(&self, log: &IngestLog, branch: &Branch, retries: bool) -> Result<bool, Unpublished> {
        let rollback_from = branch.rollback_from(log);
        let earlier = &Saved::new(&self.ingest);
        let fork = OptionFuture::from(rollback_from.map(|from| self.first_orphan(log, branch, from))).await;
        let step = Step { log, branch, rollback_from, began: Instant::now() };
        let is_wanted = |it: &Named| !step.is_stored(it.height) && (retries || step.listed(it.height).is_none());
        let first = self.first_absent(log, branch, branch.span().start).min(rollback_from.unwrap_or(Height::MAX));
        let stride = branch.blocks(Span::new(first, first + STRIDE));
        let wanted = Vec::from_iter(stride.filter(|it| is_wanted(it) && !self.checked.lock().contains(&it.hash)));
        let obtaining = stream::iter(wanted).map(|block| async move {
            match earlier.find(block).await {
                Some(saved) => Ok(saved),
                None => obtain(&self.ingest.source, block, Priority::Tip).await,
            }
        });
        let mut obtaining = obtaining.buffered(BLOCKS_AT_ONCE).fuse();
        let (mut next, mut rollback_from, mut has_stored) = (Some(self.fetch(&mut obtaining, fork).await), fork, false);
        while let Some(fetched) = next {
            let goes_on = fetched.faults.is_empty() && !obtaining.is_done();
            let fetching = OptionFuture::from(goes_on.then(|| self.fetch(&mut obtaining, fork)));
            let committing = self.commit(&step, fetched, rollback_from.take());
            let is_stored;
            (is_stored, next) = try_join(committing, fetching.map(Ok)).await?;
            has_stored |= is_stored;
        }
        Ok(has_stored)
    }

    /// The segment at `from` may begin with blocks of `branch`. If its records cannot be read, all count as orphans.
    async fn first_orphan(&self, log: &IngestLog, branch: &Branch, from: Height) -> Height {
        let Some(segment) = log.segment_at(from).filter(|it| it.span().len() > 1) else { return from };
        let view = self.ingest.ledger.view();
        let reading = segment::Reader::new(&*self.ingest.store, &view, segment).records(segment.span());
        let Ok(Ok(records)) = timeout(RECORDS_PATIENCE, reading).await else { return from };
        let orphan = records.iter().find(|record| branch.contradicts(record.header.height + 1, record.hash));
        orphan.map_or(from, |record| record.header.height)
    }

    /// Tells whether it stored any block.
    async fn commit(
        &self,
        step: &Step<'_>,
        Fetched { mut runs, mut faults }: Fetched,
        rollback_from: Option<Height>,
    ) -> Result<bool, Unpublished> {
        let mut checked_end = 0;
        for block in runs.extract_if(.., |_| !self.can_store).flat_map(|run| run.blocks) {
            self.checked.lock().insert(block.hash());
            checked_end = block.header.height + 1;
        }
        let (packed, unsealed) = self.ingest.pack_runs(Class::Tip, runs, 1).await;
        faults.extend(unsealed.into_iter().map(|gap| Fault { gaps: vec![gap], is_lacked: false }));
        let gaps = step.news(faults, packed.last().map_or(checked_end, |it| it.summary.span().end), &self.awaited);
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

    /// As many blocks as fit in memory. It ends sooner if the first has waited long enough, or if many in a row are slow to be refused:
    /// the rest may be made up, or this node's endpoints may serve no blocks at all.
    async fn fetch(
        &self,
        obtaining: &mut (impl Stream<Item = Result<VerifiedBlock, Fault>> + Unpin),
        fork: Option<Height>,
    ) -> Fetched {
        let (mut runs, mut faults, mut bytes) = (Vec::<Run>::new(), Vec::new(), 0);
        // Blocks that are not stored are lost with the tip, and a slow source makes that likely.
        let (mut unserved, mut last_served, mut deadline) = (0, Instant::now(), None);
        while bytes < self.ingest.sizes.segment_bytes / 4 && (unserved < BLOCKS_AT_ONCE || last_served.elapsed() < LATE)
        {
            let next = match deadline {
                None => obtaining.next().await,
                Some(deadline) => timeout_at(deadline, obtaining.next()).await.ok().flatten(),
            };
            let Some(result) = next else { break };
            if result.as_ref().is_err_and(|fault| reports::is_unserved(&fault.gaps)) {
                unserved += 1;
            } else {
                (unserved, last_served) = (0, Instant::now());
            }
            let Ok(block) = result.map_err(|fault| faults.push(fault)) else { continue };
            self.note_progress(block.header.height + 1);
            deadline.get_or_insert_with(|| Instant::now() + LATE);
            bytes += weight(&block);
            let is_border = ends_on_checkpoint(block.header.height) || fork == Some(block.header.height);
            if is_border || runs.last().is_none_or(|run| !run.is_parent_of(&block)) {
                runs.push(Run::default());
            }
            let run = runs.last_mut().expect("one was just added");
            let checkpoint = self.ingest.ledger.view().log.checkpoints.get(&block.header.height).copied();
            run.checkpoints.extend(checkpoint.filter(|checkpoint| checkpoint.hash == block.hash()));
            run.blocks.push(block);
        }
        Fetched { runs, faults }
    }
}
