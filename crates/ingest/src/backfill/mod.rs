//! Workers that store leased ranges of settled blocks.
//!
//! A range is fetched, sealed and stored in turn, and only sealing needs a core. So a node runs more tasks than it has
//! workers, and the cores never wait for the network or the disks.

mod backoff;
pub(crate) mod cuts;
mod density;
mod findings;
mod retry;
mod streamed;
mod survey;
pub(crate) mod taper;

use crate::fetch::{Batch, window_of};
use crate::pack::{Packed, Unpublished};
use crate::{Class, Ingest, PAUSE_AFTER_FAILURE};
use corvid::{CHECKPOINT_INTERVAL, Checkpoint, Height, Span, ends_on_checkpoint};
use findings::Findings;
use futures::FutureExt;
use futures::future::{BoxFuture, select};
use ledger::{Epoch, File, Gap, Grant, Segment, State, Task, Work};
use parking_lot::Mutex;
use segment::Buffers;
use std::collections::{BTreeSet, VecDeque};
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use store::Priority;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

/// How long a node checks blocks before it seals them, after a fault. A source that lies all the time then has it seal
/// one round of batches twice in this time, which is about what streaming saves.
const BUFFERING_TIME: Duration = Duration::from_secs(30);

struct Backfill {
    ingest: Arc<Ingest>,
    batches: Semaphore,
    /// Held by the one idle task that watches the ledger.
    watching: tokio::sync::Mutex<()>,
    /// Requests for a lease that have no answer yet.
    asking: AtomicUsize,
    /// Faulty ranges that are worth another lease.
    retryable: Mutex<BTreeSet<Span>>,
    findings: Mutex<Findings>,
    /// Wakes the watching task when `asking` or `retryable` changes.
    news: Notify,
    /// When a streamed batch last had to be done again.
    last_fault: Mutex<Option<Instant>>,
    /// Held by each task that has a range, and so freed when none has.
    buffers: Mutex<Weak<Buffers>>,
}

pub(crate) fn tasks(ingest: &Arc<Ingest>) -> Vec<BoxFuture<'static, ()>> {
    let batches = ingest.workers * batches_per_worker(ingest);
    // On one machine there is no link to wait for, and more ranges would only queue for the disk. See journal/page-faults.md.
    let storing = if ingest.source.is_local() { ingest.workers.min(1) } else { ingest.workers };
    let backfill = Arc::new(Backfill {
        ingest: ingest.clone(),
        batches: Semaphore::new(batches),
        watching: tokio::sync::Mutex::default(),
        asking: AtomicUsize::new(0),
        retryable: Mutex::default(),
        findings: Mutex::default(),
        news: Notify::new(),
        last_fault: Mutex::default(),
        buffers: Mutex::default(),
    });
    let tasks = (0..batches + storing).map(|_| backfill.clone().store_ranges().boxed());
    tasks.chain([backfill.clone().retry_faulty().boxed(), backfill.clone().survey().boxed()]).collect()
}

/// The tasks for each worker that may be fetching or sealing, which bounds memory.
///
/// A second one uses the core while the first waits for the source, unless the source is using it.
fn batches_per_worker(ingest: &Ingest) -> usize {
    if ingest.source.is_local() { 1 } else { 2 }
}

/// Whether ranges are being stored or wait for a worker.
pub(crate) fn is_busy(view: &State) -> bool {
    view.log.fresh_ranges().next().is_some() || leased_ranges(view) > 0
}

fn leased_ranges(view: &State) -> usize {
    view.leases.iter().filter(|lease| matches!(lease.task, Task::Range(_))).count()
}

impl Backfill {
    async fn store_ranges(self: Arc<Self>) {
        loop {
            let (task, permit) = self.next_task().await;
            let asked = Instant::now();
            let grant = self.ingest.acquire(task).await;
            self.asking.fetch_sub(1, Ordering::Relaxed);
            self.news.notify_one();
            let Some(grant) = grant else { continue };
            tracing::debug!(lease = grant.lease().epoch.0, ms = asked.elapsed().as_millis() as u64, "leased");
            if let Err(error) = self.store_range(&grant, permit).await {
                tracing::warn!(lease = ?grant.lease(), %error, "a range was not committed");
                grant.release().await;
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    fn buffers(&self) -> Arc<Buffers> {
        let mut shared = self.buffers.lock();
        let buffers = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&buffers);
        buffers
    }

    async fn permit(&self) -> SemaphorePermit<'_> {
        self.batches.acquire().await.expect("the semaphore is never closed")
    }

    /// Waits for an endpoint, unless a restore has kept blocks to be stored again.
    async fn until_blocks_can_be_had(&self) {
        if self.ingest.ledger.view().salvage.partly_disputed.is_empty() {
            self.ingest.source.until_any_ready().await;
        }
    }

    /// Waits until this node's view shows a range that it is likely to get, and it has the memory for one.
    async fn next_task(&self) -> (Option<Task>, SemaphorePermit<'_>) {
        let _watching = self.watching.lock().await;
        let ledger = &self.ingest.ledger;
        let mut has_waited = false;
        let found = loop {
            self.until_blocks_can_be_had().await;
            self.ingest.until_indexes_have_room().await;
            let permit = self.permit().await;
            let view = ledger.view();
            let retryable = std::iter::from_fn(|| self.retryable.lock().pop_first());
            let is_pending = |span: &Span| view.log.pending.get(&span.start).is_some_and(|it| it.span == *span);
            if let Some(span) = retryable.filter(is_pending).find(|_| view.nodes.can_commit()) {
                break (Some(Task::Range(span)), permit);
            }
            let (seen, wait) = (view.revision, self.wait_for_turn(&view));
            if wait.is_some_and(|wait| has_waited || wait.is_zero()) {
                break (None, permit);
            }
            // An idle task must not keep memory from one that is in the middle of a range.
            drop((view, permit));
            match wait {
                Some(wait) => sleep(wait).await,
                None => drop(select(ledger.view_after(seen), pin!(self.news.notified())).await),
            }
            has_waited = wait.is_some();
        };
        self.asking.fetch_add(1, Ordering::Relaxed);
        found
    }

    /// How long to leave the fresh ranges to other nodes, unless there is none to ask for.
    fn wait_for_turn(&self, view: &State) -> Option<Duration> {
        let span = view.log.fresh_ranges().next().filter(|_| view.nodes.can_commit())?;
        let place = jobs::place(view, self.ingest.name(), span.start);
        let spare = view.log.fresh_ranges().skip(self.asking.load(Ordering::Relaxed)).take(place + 1).count();
        place.checked_div(spare).map(jobs::head_start)
    }

    /// Fetches and seals the first part of `span`: streamed while the source has been faultless, and else buffered.
    ///
    /// If the lease ends meanwhile, so does the batch at its next checkpoint, and the ledger then refuses it.
    async fn fetch_and_seal(&self, lease: Epoch, mut span: Span, buffers: &Arc<Buffers>) -> SealedBatch {
        let ingest = &self.ingest;
        if let Some(batch) = ingest.recover_undisputed(span).await {
            return self.seal(batch).await;
        }
        let must_buffer = self.last_fault.lock().is_some_and(|fault| fault.elapsed() < BUFFERING_TIME);
        let is_whole_windows = ends_on_checkpoint(span.start) && ends_on_checkpoint(span.end);
        let has_gaps = ingest.ledger.view().log.gaps.range(span.heights()).next().is_some();
        let mut served = VecDeque::new();
        if !must_buffer && is_whole_windows && !has_gaps {
            match streamed::fetch_and_seal(ingest, lease, span, buffers).await {
                Ok(batch) => return batch,
                // A gap is reported with its batch, which therefore ends soon after it.
                Err(fault) => (span.end, served) = (span.end.min(window_of(fault.next).end), fault.served),
            }
            *self.last_fault.lock() = Some(Instant::now());
        }
        self.seal(ingest.fetch_after(Some(lease), span, served).await).await
    }

    async fn seal(&self, Batch { through, runs, mut gaps, .. }: Batch) -> SealedBatch {
        let signers = runs.iter().flat_map(|run| run.checkpoints.iter().copied()).collect();
        let (packed, unsealed) = self.ingest.pack_runs(Class::Backfill, runs, CHECKPOINT_INTERVAL).await;
        gaps.extend(unsealed);
        SealedBatch { through, packed, signers, gaps }
    }

    /// Commits the leased blocks batch by batch.
    async fn store_range(&self, grant: &Grant, permit: SemaphorePermit<'_>) -> Result<(), Unpublished> {
        let Task::Range(mut rest) = grant.lease().task else { unreachable!("a range was asked for") };
        let (ingest, mut permit) = (&self.ingest, Some(permit));
        let (mut pieces, buffers, mut uncommitted) = (Pieces::default(), self.buffers(), rest.start);
        while !rest.is_empty() {
            let permit = match permit.take() {
                Some(permit) => permit,
                None => self.permit().await,
            };
            let batch = self.fetch_and_seal(grant.lease().epoch, rest, &buffers).await;
            tracing::debug!(lease = grant.lease().epoch.0, from = rest.start, "sealed");
            drop(permit);
            ingest.ledger.vitals().note_progress(grant.lease().epoch, batch.through);
            let (packed, gaps) = (batch.packed, batch.gaps);
            packed.iter().flat_map(|it| &it.legs.offers).for_each(|offer| offer.bind_to(grant.lease().epoch));
            if !ends_on_checkpoint(batch.through) && gaps.is_empty() {
                pieces.add(ingest, grant, packed).await?;
                rest.start = batch.through;
                continue;
            }
            // The pieces of a window stand or fall together.
            let pieces = Some(std::mem::take(&mut pieces)).filter(|_| gaps.is_empty()).unwrap_or_default();
            rest.start = window_of(batch.through - 1).end;
            let checkpoints = needed_checkpoints(&ingest.ledger.view(), batch.signers, &packed);
            let publishing = ingest.publish(grant, Priority::Bulk, &pieces.files, |files| Work::Range {
                through: rest.start,
                segments: pieces.segments.iter().cloned().chain(packed.iter().map(|it| it.name(files))).collect(),
                checkpoints: checkpoints.clone(),
                gaps: gaps.clone(),
            });
            publishing.await?;
            self.findings.lock().note(Span::new(uncommitted, rest.start), gaps);
            uncommitted = rest.start;
        }
        Ok(())
    }
}

/// A [`Batch`] whose runs have been sealed.
struct SealedBatch {
    through: Height,
    packed: Vec<Packed>,
    signers: Vec<Checkpoint>,
    gaps: Vec<Gap>,
}

/// The stored first parts of a window that is too large to hold in memory. They are committed with its last.
#[derive(Default)]
struct Pieces {
    segments: Vec<Segment>,
    files: Vec<File>,
    offers: Vec<runs::Offer>,
}

impl Pieces {
    async fn add(&mut self, ingest: &Ingest, grant: &Grant, packed: Vec<Packed>) -> Result<(), Unpublished> {
        let putting = ingest
            .store
            .put_named(grant, Priority::Bulk, |files| packed.iter().map(|it| it.name(files)).collect::<Vec<_>>());
        let (segments, files) = putting.await?;
        self.segments.extend(segments);
        self.files.extend(files);
        self.offers.extend(packed.into_iter().flat_map(|it| it.legs.offers));
        Ok(())
    }
}

/// Those that end a segment, and those that contradict the ledger. Every node checks the signature of each.
fn needed_checkpoints(view: &State, mut checkpoints: Vec<Checkpoint>, packed: &[Packed]) -> Vec<Checkpoint> {
    checkpoints.retain(|checkpoint| {
        packed.iter().any(|it| it.summary.span().end == checkpoint.end())
            || view.log.checkpoints.get(&checkpoint.height).is_some_and(|known| known.hash != checkpoint.hash)
    });
    checkpoints
}
