//! Keeping settled segments few, whole and decoded.
//!
//! A job is prepared before its lease is taken, so one that cannot be done writes nothing to the ledger.

pub(crate) mod audit;
mod handover;
mod plan;

use crate::backfill::is_busy;
use crate::fetch::{BLOCKS_AT_ONCE, Window, obtain, weight, window_of};
use crate::pack::{Packed, Run, Unpublished};
use crate::{Class, Ingest};
use accounts::format::Collector;
use bytes::Bytes;
use corvid::{Checkpoint, Span};
use futures::future::select;
use futures::{StreamExt, TryStreamExt, stream};
use handover::Queues;
use jobs::{Leases, Runner, Setback};
use ledger::{Contracts, DecoderVersion, FileId, LedgerError, LostSince, Refusal, Segment, State, Task, View, Work};
use plan::{Job, Progress, UpkeepPlanner, most_ranges};
use segment::{Decode, SealError, Sealed, Sealer};
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use store::{NewFiles, Priority, StoreError};
use tokio::time::{Instant, sleep, timeout};

/// The pause between plans for each [`SEGMENTS_PER_PAUSE`] segments that one looks at, which bounds their cost.
const PAUSE: Duration = Duration::from_secs(1);
const SEGMENTS_PER_PAUSE: usize = 4096;

/// A plan is left after this many pauses' time, so that urgent jobs do not wait for the end of a long one.
const PAUSES_PER_PLAN: u32 = 5;

/// How long backfill must have been over before its smallest segments are merged, so that the first answers go first.
const QUIET: Duration = Duration::from_secs(30);

/// Why a job was left undone.
#[derive(Debug, thiserror::Error)]
enum Undone {
    #[error("its segments have changed")]
    Overtaken,
    #[error("the source does not serve its blocks whole")]
    Unserved,
    #[error("its blocks are too large to share a segment")]
    TooLarge,
    #[error(transparent)]
    Unreadable(#[from] StoreError),
    #[error(transparent)]
    Unsound(#[from] SealError),
    #[error(transparent)]
    Mislocated(#[from] locator::AuditError),
    #[error(transparent)]
    Misindexed(#[from] accounts::AuditError),
    #[error(transparent)]
    Unpublished(#[from] Unpublished),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
}

/// A segment that has been read to be packed again.
struct Stored {
    segment: Arc<Segment>,
    records: Bytes,
    events: Bytes,
    checkpoint: Option<Checkpoint>,
}

impl Undone {
    fn is_unbalanced(&self) -> bool {
        matches!(self, Undone::Unpublished(Unpublished::Ledger(LedgerError::Refused(Refusal::Unbalanced(_)))))
    }
}

struct Upkeep(Arc<Ingest>);

impl jobs::Worker for Upkeep {
    type Job = Job;
    type Error = Undone;

    const LONGEST_PAUSE: Duration = Duration::from_secs(4);

    /// There is always room for one decoding. The tip never stops adding compactions, so a busy node may never end those.
    fn has_room(&self, job: &Job, running: &[Job]) -> bool {
        let decodes = |job: &Job| matches!(job, Job::Decode(..));
        running.len() < 2 * self.0.workers || (decodes(job) && !running.iter().any(decodes))
    }

    async fn perform(&self, job: Job, leases: &Leases) -> Result<(), Undone> {
        if !matches!(job, Job::Restore(_)) {
            self.0.until_indexes_have_room().await;
        }
        self.0.perform(job, leases).await
    }

    fn setback(error: &Undone) -> Setback {
        match error {
            Undone::Overtaken | Undone::Ledger(LedgerError::Refused(Refusal::Taken)) => Setback::Taken,
            Undone::TooLarge => Setback::Needless,
            Undone::Unsound(_) => Setback::Lasting,
            _ if error.is_unbalanced() => Setback::Lasting,
            _ => Setback::Passing,
        }
    }

    fn problem(job: &Job, error: &Undone) -> Option<String> {
        match error {
            Undone::Unsound(error) => Some(error.to_string()),
            _ if error.is_unbalanced() => Some(error.to_string()),
            Undone::Unserved => Some(format!("blocks {} cannot be restored: {error}", job.span())),
            _ => None,
        }
    }

    /// A slow restore is the source's doing, and so makes no node rest.
    fn is_done(&self, view: &State, job: &Job) -> bool {
        let mut segments = view.log.segments_in(job.span());
        match *job {
            Job::Restore(_) => false,
            Job::Compact(span) => segments.any(|it| it.span().covers(span)),
            Job::Convert(_) => segments.all(|it| !view.log.is_in_released_format(it)),
            Job::Decode(version, _) => {
                segments.all(|it| it.decodings.get(&version).is_some_and(|it| view.file_loss(it.outcomes).is_none()))
            }
        }
    }

    fn job_of(&self, _: &State, task: &Task) -> Option<Job> {
        if let &Task::Decode(version, span) = task { Some(Job::Decode(version, span)) } else { None }
    }
}

pub(crate) async fn run(ingest: Arc<Ingest>) {
    let upkeep = Upkeep(ingest);
    let runner = Runner::new(&upkeep, upkeep.0.ledger.clone(), "upkeep");
    runner.run(keep_planning(&upkeep.0, &runner)).await
}

async fn keep_planning(ingest: &Arc<Ingest>, runner: &Runner<'_, Upkeep>) {
    let (mut stranded, mut progress, mut queues) = (LostSince::default(), Progress::default(), Queues::default());
    let mut last_busy = Instant::now();
    loop {
        let view = ingest.view_where(|view| view.nodes.can_commit()).await;
        let is_backfilling = is_busy(&view);
        if is_backfilling {
            last_busy = Instant::now();
        } else if last_busy.elapsed() > QUIET {
            ingest.emitters.clear();
        }
        let (this, planned_view, now) = (ingest.clone(), view.clone(), Instant::now());
        let planning = move || {
            let (view, is_quiet) = (&*planned_view, now - last_busy > QUIET);
            let lost = stranded.given_up(view, now, ledger::STRANDED);
            let mut all = UpkeepPlanner { view, sizes: &this.sizes, lost: &lost, is_quiet }.owned_jobs(&mut progress);
            // Undisputed blocks are still asked about. The ledger refuses a rewrite from the rival history.
            all.retain(|(job, _)| !view.is_frozen() || matches!(job, Job::Restore(_) | Job::Decode(..)));
            (queues.share(view, this.name(), &all, now), all, stranded, progress, queues)
        };
        let (share, all);
        (share, all, stranded, progress, queues) = ingest.cpu.computed(Class::Urgent, planning).await;
        let pause = PAUSE * (1 + progress.examined / SEGMENTS_PER_PAUSE) as u32;
        // Backfill moves the frontier with most commits, and a plan then looks at all that is above W.
        let frontier = |view: &State| (!is_backfilling).then_some(view.log.frontier);
        let news = |view: &State| (frontier(view), view.decoders.active, view.decoders.next());
        let (seen, planned) = (news(&view), Instant::now());
        drop(view);

        runner.offer_share(share, |job| all.binary_search_by_key(job, |(job, _)| *job).is_ok());
        // A new version's next plan does not wait for merges, which may get no core.
        let decoding_is_due = async {
            ingest.view_where(|view| view.decoders.active != view.decoders.next()).await;
            sleep(PAUSES_PER_PLAN * pause).await;
        };
        select(pin!(runner.drain(PAUSES_PER_PLAN * pause)), pin!(decoding_is_due)).await;
        timeout(pause.saturating_sub(planned.elapsed()), ingest.view_where(|view| news(view) != seen)).await.ok();
    }
}

/// Seals the first `parts`, until they have `most_bytes` of raw blocks. Only one of them is unsealed at a time.
fn seal_stored(
    parts: &[Stored],
    contracts: &Contracts,
    most_bytes: usize,
    decoders: &[Arc<dyn Decode>],
) -> Result<Sealed, SealError> {
    let events = parts.iter().map(|part| part.segment.summary.stored_events as usize).sum();
    let (mut sealer, mut checkpoints, mut bytes) = (Sealer::new(decoders, events), Vec::new(), 0);
    sealer.use_contracts(contracts);
    for part in parts {
        let (blocks, within) = segment::unseal(&part.segment.summary, &part.records, &part.events, contracts)?;
        checkpoints.extend(within.into_iter().chain(part.checkpoint));
        for block in blocks {
            bytes += weight(&block);
            sealer.push(block)?;
        }
        if bytes >= most_bytes {
            break;
        }
    }
    sealer.finish(&checkpoints)
}

impl Ingest {
    async fn perform(self: &Arc<Self>, mut job: Job, leases: &Leases) -> Result<(), Undone> {
        let (view, span) = (self.ledger.view(), job.span());
        if !view.log.is_settled_run(span) {
            return Err(Undone::Overtaken);
        }
        if let Job::Decode(version, _) = job {
            match self.decode(view.clone(), version, span, leases).await {
                Err(Undone::Unsound(SealError::Damaged(_))) => job = Job::Restore(span),
                result => return result,
            }
        }
        let versions: BTreeSet<_> = view.log.segments_in(span).flat_map(|it| it.decodings.keys().copied()).collect();
        let versions: Arc<[DecoderVersion]> = versions.into_iter().collect();
        let class = if matches!(job, Job::Restore(_)) { Class::Urgent } else { Class::Upkeep };
        let packed = match (self.repack(class, &view, span, &versions).await, job) {
            (Err(Undone::Unsound(SealError::Damaged(_))), _) | (Err(_), Job::Restore(_)) => {
                self.refetch(span, &versions).await?
            }
            (result, _) => result?,
        };
        if matches!(job, Job::Compact(_)) && packed.len() >= view.log.segments_in(span).count() {
            return Err(Undone::TooLarge);
        }
        let rewrite = |files: &mut NewFiles<'_>| {
            let mut segments = Vec::from_iter(packed.iter().map(|it| it.name(files)));
            // They keep the ledger's, so that a wrong fingerprint cannot stand in the way of lost events.
            segments.iter_mut().filter(|_| matches!(job, Job::Restore(_))).for_each(Segment::forget_fingerprints);
            Work::Rewrite(segments)
        };
        self.replace(view, job, &packed, leases, rewrite).await
    }

    /// Commits `work`, if the job's segments still have the events files that they have in `before`.
    ///
    /// It was `packed` under no lease, so the ledger may have gone back since, and lost IDs that it uses.
    async fn replace(
        &self,
        before: View,
        job: Job,
        packed: &[Packed],
        leases: &Leases,
        work: impl Fn(&mut NewFiles<'_>) -> Work,
    ) -> Result<(), Undone> {
        let files = |view: &State| view.log.segments_in(job.span()).map(|it| it.events).collect::<Vec<_>>();
        let expected = files(&before);
        drop(before);
        let replacing = leases.hold(job.task(), async |grant| {
            let is_current = |view: &State| files(view) == expected && packed.iter().all(|it| it.is_readable_in(view));
            if !is_current(&self.ledger.view()) {
                return Err(Undone::Overtaken);
            }
            Ok(self.publish(grant, Priority::Bulk, &[], work).await?)
        });
        replacing.await
    }

    async fn read(&self, view: &State, file: FileId) -> Result<Bytes, StoreError> {
        self.store.read_all(view.files.get(file).expect("a view lists its segments' files")).await
    }

    /// Packs the stored blocks of `span` into as few segments as memory allows.
    async fn repack(
        self: &Arc<Self>,
        class: Class,
        view: &State,
        span: Span,
        versions: &Arc<[DecoderVersion]>,
    ) -> Result<Vec<Packed>, Undone> {
        let mut parts = Vec::new();
        for segment in view.log.segments_in(span).cloned().collect::<Vec<Arc<Segment>>>() {
            let (records, events) = (self.read(view, segment.records).await?, self.read(view, segment.events).await?);
            // The tip's blocks were sealed before their checkpoint was published.
            let checkpoint = view.log.checkpoints.get(&segment.span().last()).copied();
            parts.push(Stored { segment, records, events, checkpoint });
        }
        let (ingest, versions, contracts) = (self.clone(), versions.clone(), view.contracts.clone());
        let most_bytes = most_ranges(view, span.start) as usize * self.sizes.segment_bytes;
        let packing = move || {
            let (mut packed, mut rest) = (Vec::new(), &parts[..]);
            while !rest.is_empty() {
                let merged =
                    ingest.pack_with(&versions, |decoders| seal_stored(rest, &contracts, most_bytes, decoders))?;
                rest = &rest[rest.partition_point(|part| part.segment.span().start < merged.summary.span().end)..];
                packed.push(merged);
            }
            Ok(packed)
        };
        self.cpu.computed(class, packing).await
    }

    async fn refetch(
        self: &Arc<Self>,
        mut rest: Span,
        versions: &Arc<[DecoderVersion]>,
    ) -> Result<Vec<Packed>, Undone> {
        let mut packed = Vec::new();
        while !rest.is_empty() {
            let batch = self.fetch(rest).await;
            if !batch.gaps.is_empty() {
                packed.push(self.pack_again(self.fetch_by_hash(rest).await?, versions).await?);
                break;
            }
            rest.start = batch.through;
            for run in batch.runs {
                packed.push(self.pack_again(run, versions).await?);
            }
        }
        Ok(packed)
    }

    /// Blocks that settled under a later checkpoint, their own never having come. The ledger's hash of the last stands in
    /// for it. Other blocks wait for their checkpoints, which their records must keep.
    async fn fetch_by_hash(&self, span: Span) -> Result<Run, Undone> {
        let (log, window) = (self.ledger.view().log.clone(), window_of(span.start));
        if !window.covers(span) || log.checkpoints.contains_key(&window.last()) {
            return Err(Undone::Unserved);
        }
        let hash = log.hash_before(span.end).ok_or(Undone::Overtaken)?;
        let anchor = Checkpoint { height: span.last(), hash, signature: Default::default() };
        let mut headers = Window::new(span, Some(anchor));
        headers.find_headers(&self.source).await;
        let obtaining = stream::iter(headers.signed()).map(|block| obtain(&self.source, block, Priority::Bulk));
        let blocks: Vec<_> = obtaining.buffered(BLOCKS_AT_ONCE).try_collect().await.or(Err(Undone::Unserved))?;
        (blocks.len() as u64 == span.len()).then_some(Run { blocks, checkpoints: Vec::new() }).ok_or(Undone::Unserved)
    }

    /// Keeps every decoder version that the blocks had, so that answers which name one need not decode them again.
    async fn pack_again(self: &Arc<Self>, run: Run, versions: &Arc<[DecoderVersion]>) -> Result<Packed, SealError> {
        let (ingest, versions) = (self.clone(), versions.clone());
        self.cpu.computed(Class::Urgent, move || ingest.pack(&run.blocks, &run.checkpoints, &versions)).await
    }

    async fn decode(
        self: &Arc<Self>,
        view: View,
        version: DecoderVersion,
        span: Span,
        leases: &Leases,
    ) -> Result<(), Undone> {
        let mut decoded = Vec::new();
        for segment in view.log.segments_in(span).cloned().collect::<Vec<Arc<Segment>>>() {
            let (start, events) = (segment.span().start, self.read(&view, segment.events).await?);
            let (decoder, contracts) = (self.decoder(&view, version), view.contracts.clone());
            let ingest = self.clone();
            let decoding = move || {
                let (outcomes, file, transfers) = segment::redecode(&segment.summary, &events, &*decoder, &contracts)?;
                let undecoded = Collector::undecoded(&contracts, version, &transfers, segment.span());
                Ok::<_, SealError>((start, outcomes, file, ingest.offer_legs(&segment.summary, [undecoded])))
            };
            decoded.push(self.cpu.computed(Class::Urgent, decoding).await?);
        }
        self.replace(view, Job::Decode(version, span), &[], leases, |files| {
            Work::Decode(
                decoded.iter().map(|(start, it, file, legs)| (*start, legs.decoding(it, files.add(file)))).collect(),
            )
        })
        .await
    }
}
