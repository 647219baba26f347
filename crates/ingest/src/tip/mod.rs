//! The one fenced owner of the unsettled blocks.
//!
//! It remembers nothing that matters. Each step compares the ledger with the endpoints' branches and commits the
//! difference, so a new block, a fork of any depth, a filled hole and a takeover are all the same step.

mod branch;
mod faults;
mod holes;
mod mend;
mod step;
mod trace;

use crate::backfill::can_commit;
use crate::pack::Unpublished;
use crate::{Class, Ingest, PAUSE_AFTER_FAILURE, turns};
use branch::Branch;
use corvid::{Checkpoint, Height};
use faults::{Awaited, GRACE};
use futures::future::{Either, join_all, select};
use ledger::{Grant, IngestLog, State, Task};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use trace::Branches;

/// How often faulty blocks are asked for again.
const RETRY_INTERVAL: Duration = Duration::from_millis(400);

/// How long an owner with no endpoint to follow keeps the tip.
const PATIENCE: Duration = Duration::from_secs(2);

/// The same while some endpoint has yet to give its first branch, which takes two replies.
const FIRST_PATIENCE: Duration = Duration::from_secs(6);

/// The same for a fallback owner. It allows for the slowest endpoint that is used at all.
const FALLBACK_PATIENCE: Duration = Duration::from_secs(64);

/// How long an owner fails to get one block before it lets another worker try. By then the block is listed.
const STUCK: Duration = GRACE.saturating_add(Duration::from_secs(1));

/// For how long a node that has given the tip up is only a fallback: it takes the tip if nobody else does.
const FALLBACK_TIME: Duration = Duration::from_secs(30);

/// Takes the tip whenever it is free, and follows it for as long as it can.
pub(crate) async fn run(ingest: Arc<Ingest>) {
    let mut gave_up: Option<Instant> = None;
    loop {
        ingest.source.until_any_ready().await;
        let view = ingest.view_where(is_free).await;
        let is_fallback = ingest.source.is_tardy() || gave_up.is_some_and(|at| at.elapsed() < FALLBACK_TIME);
        let wait = turns::wait(turns::place(&view, ingest.name(), view.log.frontier));
        drop(view);
        sleep(wait + if is_fallback { PAUSE_AFTER_FAILURE } else { Duration::ZERO }).await;
        if !is_free(&ingest.ledger.view()) {
            continue;
        }
        let Some(grant) = ingest.acquire(Some(Task::Tip)).await else { continue };
        tracing::info!(epoch = %grant.lease().epoch, "this node owns the tip");
        let owner = Owner { ingest: ingest.clone(), grant, is_fallback, awaited: Awaited::default() };
        if ingest.cpu.driven(Class::Tip, owner.run()).await {
            gave_up = Some(Instant::now());
        }
    }
}

fn is_free(view: &State) -> bool {
    let is_needed = view.log.settled_tip().is_some_and(|newest| !view.leaves_tip_behind(newest));
    is_needed && view.leases.tip().is_none() && can_commit(view)
}

struct Owner {
    ingest: Arc<Ingest>,
    grant: Grant,
    /// Its endpoints are slow or it has lately given the tip up, and no other worker has taken it.
    is_fallback: bool,
    awaited: Awaited,
}

impl Owner {
    /// Tells whether it gave the tip up, as against having it taken away.
    async fn run(self) -> bool {
        let source = &self.ingest.source;
        let branches = watch::Sender::new(Branches::new());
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

    /// Steps whenever a branch changes, until the lease ends, there is no branch to follow, or it is stuck at a block.
    async fn follow(&self, mut branches: watch::Receiver<Branches>) -> Result<(), Unpublished> {
        let (mut last_followed, mut last_retry, mut has_mended) = (Instant::now(), Instant::now(), true);
        // The lowest block that is wanted, since when, and for how much of that time it has been asked for.
        let (mut lowest, mut since, mut tried) = (None, Instant::now(), Duration::ZERO);
        let mut signed: Option<Branch> = None;
        loop {
            let view = self.ingest.ledger.view();
            if view.leases.get(self.grant.lease().epoch).is_none() {
                break;
            }
            let (log, is_alone) = (view.log.clone(), view.workers().all(|it| it == self.ingest.name()));
            drop(view);
            signed.take_if(|signed| signed.span().end <= log.frontier);
            let patience = self.patience(&branches.borrow());
            let branch = branch::choose(&log, branches.borrow_and_update().values().flatten(), signed.as_ref());
            if let Some(branch) = branch {
                let (wanted, enough) =
                    (lowest_wanted(&log, &branch), if self.is_fallback { FALLBACK_TIME } else { STUCK });
                if wanted.is_none() || wanted != lowest {
                    (lowest, since, tried) = (wanted, Instant::now(), Duration::ZERO);
                } else if tried >= enough && !is_alone {
                    tracing::warn!(block = lowest, "this node cannot get a block, and leaves the tip to another");
                    break;
                }
                let retries = last_retry.elapsed() >= RETRY_INTERVAL;
                tried = if retries { since.elapsed() } else { tried };
                let has_stored = self.step(&log, &branch, retries).await?;
                if retries && tried >= GRACE && branch.span().end < settled_end(&log) {
                    signed = self.step_over_hole(branch.span().end).await?.or(signed);
                }
                has_mended = (retries || has_mended) && self.mend(&branch).await?;
                last_followed = Instant::now();
                last_retry = if retries { last_followed } else { last_retry };
                if has_stored || has_mended {
                    continue;
                }
            } else if last_followed.elapsed() >= patience {
                break;
            }
            timeout(RETRY_INTERVAL / 2, branches.changed()).await.ok();
        }
        Ok(())
    }

    fn patience(&self, branches: &Branches) -> Duration {
        match branches.len() == self.ingest.source.endpoints().len() {
            true => PATIENCE,
            false if self.is_fallback => FALLBACK_PATIENCE,
            false => FIRST_PATIENCE,
        }
    }
}

fn settled_end(log: &IngestLog) -> Height {
    log.settled_tip().map_or(0, Checkpoint::end)
}

/// The first block that is not stored, of those that `branch` has or a checkpoint signs.
fn lowest_wanted(log: &IngestLog, branch: &Branch) -> Option<Height> {
    (log.frontier..branch.span().end.max(settled_end(log))).find(|&height| log.segment_at(height).is_none())
}
