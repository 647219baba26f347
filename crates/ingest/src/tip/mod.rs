//! The one fenced owner of the unsettled blocks.
//!
//! It remembers nothing that matters. Each step compares the ledger with the endpoints' branches and commits the
//! difference, so a new block, a fork of any depth, a filled hole and a takeover are all the same step.
//!
//! While too few stores take writes, it only checks the blocks, so that their gaps are listed all the same.

mod branch;
mod faults;
mod holes;
mod mend;
mod merge;
mod step;
mod trace;

use crate::pack::Unpublished;
use crate::{Class, Ingest, PAUSE_AFTER_FAILURE};
use branch::Branch;
use corvid::{B256, CHECKPOINT_INTERVAL, Checkpoint, Height};
use faults::{Awaited, GRACE};
use futures::future::{Either, join_all, select};
use ledger::{Grant, IngestLog, State, Task};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use trace::Branches;

/// The most headers that are read at once, and the most blocks that are asked for from the first absent one on. It bounds
/// a commit, and the gaps that made-up blocks can have.
const STRIDE: u64 = 3 * CHECKPOINT_INTERVAL;

/// How often faulty blocks are asked for again.
const RETRY_INTERVAL: Duration = Duration::from_millis(400);

/// How long an owner with no endpoint to follow keeps the tip.
const PATIENCE: Duration = Duration::from_secs(2);

/// The same while some endpoint has yet to give its first branch, which takes up to four replies. It is four times as
/// long for each earlier owner since blocks last settled, as the source may be slow for all.
const FIRST_PATIENCE: Duration = Duration::from_secs(6);

/// How many such owners count at most, which allows for the slowest endpoint that is used at all. A fallback counts as many.
const MOST_EARLIER_OWNERS: u32 = 3;

/// How long an owner fails to get one block before it lets another worker try. By then a hole is listed.
const STUCK: Duration = GRACE.saturating_add(Duration::from_secs(1));

/// For how long a node that has given the tip up is only a fallback: it takes the tip if nobody else does.
const FALLBACK_TIME: Duration = Duration::from_secs(30);

/// Why an owner stopped following the tip.
#[derive(Clone, Copy, PartialEq)]
enum Exit {
    /// Another node's endpoints are ahead of its own.
    Behind,
    Other,
}

/// Takes the tip whenever it is free, and follows it for as long as it can.
pub(crate) async fn run(ingest: Arc<Ingest>) {
    let mut gave_up: Option<(Instant, Exit)> = None;
    let (mut last_frontier, mut earlier_owners) = (None, 0);
    loop {
        ingest.source.until_any_ready().await;
        let view = ingest.view_where(is_free).await;
        let exit = gave_up.filter(|(at, _)| at.elapsed() < FALLBACK_TIME).map(|(_, exit)| exit);
        let is_fallback = ingest.source.is_tardy() || exit.is_some();
        let is_same_window = last_frontier.replace(view.log.frontier) == last_frontier;
        earlier_owners = if is_same_window { MOST_EARLIER_OWNERS.min(earlier_owners + 1) } else { 0 };
        let wait = jobs::head_start(jobs::place(&view, ingest.name(), view.log.frontier));
        drop(view);
        // One that was behind lets even the other fallbacks go first, since it would not list a hole.
        let pauses = u32::from(is_fallback) + u32::from(exit == Some(Exit::Behind));
        sleep(wait + PAUSE_AFTER_FAILURE * pauses).await;
        if !is_free(&ingest.ledger.view()) {
            continue;
        }
        let Some(grant) = ingest.acquire(Some(Task::Tip)).await else { continue };
        tracing::info!(epoch = %grant.lease().epoch, "this node owns the tip");
        let can_store = ingest.ledger.view().nodes.can_commit();
        let owner = Owner {
            ingest: ingest.clone(),
            grant,
            is_fallback,
            first_patience: FIRST_PATIENCE * 4u32.pow(if is_fallback { MOST_EARLIER_OWNERS } else { earlier_owners }),
            can_store,
            checked: Mutex::default(),
            awaited: Awaited::default(),
            announced_end: AtomicU64::new(0),
        };
        if let Some(exit) = ingest.cpu.driven(Class::Tip, owner.run()).await {
            gave_up = Some((Instant::now(), exit));
        } else if can_store {
            // It may have lost the tip for being slow, so the others go first.
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}

fn is_free(view: &State) -> bool {
    let is_needed = view.log.settled_tip().is_some_and(|newest| !view.leaves_tip_behind(newest));
    is_needed && view.leases.tip().is_none()
}

struct Owner {
    ingest: Arc<Ingest>,
    grant: Grant,
    /// Its endpoints are slow or it has lately given the tip up, and no other worker has taken it.
    is_fallback: bool,
    /// See [`FIRST_PATIENCE`].
    first_patience: Duration,
    /// It gives the tip up when that changes.
    can_store: bool,
    /// The hashes of the blocks that it has found whole, and could not store.
    checked: Mutex<BTreeSet<B256>>,
    awaited: Awaited,
    /// The end of the newest checkpoint that any of this node's endpoints has announced.
    announced_end: AtomicU64,
}

impl Owner {
    /// Tells why it gave the tip up, unless it was taken away or the cause lay with the stores.
    async fn run(self) -> Option<Exit> {
        let source = &self.ingest.source;
        let branches = watch::Sender::new(Branches::new());
        let mut exit = Some(Exit::Other);
        {
            let tracing = join_all(source.endpoints().map(|endpoint| self.trace(endpoint, &branches)));
            // One that has lost the tip must not go on fetching, from the same allowance as its successor.
            let is_lost = |view: &State| view.leases.get(self.grant.lease().epoch).is_none();
            let ends = pin!(self.ingest.view_where(|view| view.nodes.can_commit() != self.can_store || is_lost(view)));
            match select(select(ends, tracing), pin!(self.follow(branches.subscribe()))).await {
                Either::Right((Ok(why), _)) => exit = Some(why),
                Either::Right((Err(error), _)) => tracing::warn!(%error, "the tip was not committed"),
                Either::Left((Either::Left(_), _)) => exit = None,
                Either::Left(_) => {}
            }
        }
        let gives_up = !self.ingest.has_lost(self.grant.lease().epoch);
        self.grant.release().await;
        exit.filter(|_| gives_up)
    }

    /// Steps whenever a branch changes, until there is no branch to follow, or it is stuck at a block.
    async fn follow(&self, mut branches: watch::Receiver<Branches>) -> Result<Exit, Unpublished> {
        let (mut last_followed, mut last_retry, mut has_mended) = (Instant::now(), Instant::now(), true);
        // The lowest block that is wanted, since when, and for how much of that time it has been asked for.
        let (mut lowest, mut since, mut tried) = (None, Instant::now(), Duration::ZERO);
        let mut signed: Option<Branch> = None;
        loop {
            let view = self.ingest.ledger.view();
            let (log, is_alone) = (view.log.clone(), view.workers().all(|it| it == self.ingest.name()));
            drop(view);
            signed.take_if(|signed| signed.span().end <= log.frontier);
            let has_heard_all = branches.borrow().len() == self.ingest.source.endpoints().len();
            let branch = branch::choose(&log, branches.borrow_and_update().values().flatten(), signed.as_ref());
            if let Some(branch) = branch {
                let (wanted, enough) =
                    (self.lowest_wanted(&log, &branch), if self.is_fallback { FALLBACK_TIME } else { STUCK });
                let is_behind = self.is_behind(&branch);
                if wanted.is_none() || wanted != lowest {
                    (lowest, since, tried) = (wanted, Instant::now(), Duration::ZERO);
                } else if is_behind && has_heard_all && tried >= RETRY_INTERVAL {
                    tracing::warn!(
                        block = lowest,
                        "this node's endpoints are behind, and it leaves the tip to another"
                    );
                    return Ok(Exit::Behind);
                } else if tried >= enough && !is_alone {
                    tracing::warn!(block = lowest, "this node cannot get a block, and leaves the tip to another");
                    break;
                }
                let retries = last_retry.elapsed() >= RETRY_INTERVAL;
                tried = if retries { since.elapsed() } else { tried };
                let has_stored = self.step(&log, &branch, retries).await?;
                let fall = self.new_fall_in_time(&log, &branch, &branches.borrow());
                self.list(Vec::from_iter(fall)).await?;
                if retries && tried >= GRACE && branch.span().end < settled_end(&log) && !is_behind {
                    signed = self.step_over_hole(branch.span().end).await?.or(signed);
                }
                has_mended =
                    self.can_store && (retries || has_mended) && (self.mend(&branch).await? || self.merge().await?);
                last_followed = Instant::now();
                last_retry = if retries { last_followed } else { last_retry };
                if has_stored || has_mended {
                    continue;
                }
            } else if last_followed.elapsed() >= if has_heard_all { PATIENCE } else { self.first_patience } {
                break;
            }
            timeout(RETRY_INTERVAL / 2, branches.changed()).await.ok();
        }
        Ok(Exit::Other)
    }

    /// The first block that is neither stored nor checked, of those that `branch` has or a checkpoint signs.
    fn lowest_wanted(&self, log: &IngestLog, branch: &Branch) -> Option<Height> {
        Some(self.first_absent(log, branch, log.frontier)).filter(|&it| it < branch.span().end.max(settled_end(log)))
    }

    /// The first block from `height` on that is neither stored nor, as a block of `branch`, checked.
    fn first_absent(&self, log: &IngestLog, branch: &Branch, mut height: Height) -> Height {
        let checked = self.checked.lock();
        loop {
            height = match log.segment_at(height) {
                Some(segment) => segment.span().end,
                None if branch.hash_before(height + 1).is_some_and(|hash| checked.contains(&hash)) => height + 1,
                None => return height,
            };
        }
    }

    fn note_progress(&self, reached: Height) {
        self.ingest.ledger.vitals().note_progress(self.grant.lease().epoch, reached);
    }
}

fn settled_end(log: &IngestLog) -> Height {
    log.settled_tip().map_or(0, Checkpoint::end)
}
