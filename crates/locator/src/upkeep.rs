//! A worker's background work on the locator.

use crate::batch::Batch;
use crate::schedule::{self, awaits_compaction, is_backfilling, unindexed};
use crate::{Error, Locator, intake};
use corvid::Span;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use jobs::Runner;
use ledger::locator::{LocatorChange, LocatorTask, MergeId, RunId};
use ledger::{Command, IngestLog, Loss, Segment, State, Task};
use segment::Reader;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// A node looks for work when the ledger has changed, but within these intervals.
const LEAST_REST: Duration = Duration::from_millis(50);
const LONGEST_REST: Duration = Duration::from_secs(1);

/// It also rests this many times as long as it took to find nothing.
const REST_FACTOR: u32 = 100;

/// The segments that a node takes up from one look.
const SEGMENTS_PER_LOOK: usize = 64;

/// So many segments without a run mean that more runs are coming, and merging waits for those.
const MANY_UNINDEXED: usize = 256;

/// So many runs are merged even during backfill. A look-up reads a row of each.
const MANY_RUNS: usize = 256;

/// After a shard of a large merge, a node rests this many times as long as that took. Questions need its link and disk.
const MERGE_REST_FACTOR: u32 = 2;

/// With so many runs, a look-up reads more of those than of its pages. So after backfill they are merged without a rest.
const URGENT_RUNS: usize = 128;

/// For how many quiet periods after backfill merging also waits for the holdings index to catch up.
const QUIET_PERIODS_FOR_HOLDINGS: u32 = 6;

impl Locator {
    pub(crate) async fn keep_up(self: Arc<Self>) {
        while self.ledger.vitals().incarnation().0 == 0 {
            sleep(LEAST_REST).await;
        }
        let writers = join_all((0..self.config.threads).map(|_| self.write_runs()).collect::<Vec<_>>());
        tokio::join!(writers, self.index_stored(), self.plan(), self.write_shards());
    }

    /// Whether the work was done.
    pub(crate) fn report(&self, work: &str, result: Result<(), Error>) -> bool {
        match &result {
            Ok(()) | Err(Error::Taken) => {}
            Err(error @ (Error::ReadBack | Error::Malformed)) => {
                tracing::error!(%error, "the locator could not {work}")
            }
            Err(error) => tracing::info!(%error, "the locator could not {work}, and will try again"),
        }
        result.is_ok()
    }

    async fn rest(&self, looked_for: Duration) {
        let seen = self.ledger.view().revision;
        sleep(LEAST_REST.max(looked_for * REST_FACTOR).min(LONGEST_REST)).await;
        timeout(LONGEST_REST, self.ledger.view_after(seen)).await.ok();
    }

    /// Feeds the intake with this node's share of the segments whose keys are in nobody's memory.
    async fn index_stored(&self) {
        // The log as it was at least one patience ago, and as it was when that was last moved on.
        let (mut old, mut recent) =
            (IngestLog::default(), (IngestLog::default(), Instant::now() - self.config.patience));
        let (mut last_busy, mut resume) = (Instant::now(), 0);
        loop {
            let (view, started) = (self.ledger.view(), Instant::now());
            if recent.1.elapsed() >= self.config.patience {
                old = std::mem::replace(&mut recent, (view.log.clone(), started)).0;
            }
            let is_busy = is_backfilling(&view);
            last_busy = if is_busy { started } else { last_busy };
            // A worker that is no store owns none of what it sealed, and needs a moment to write it.
            let is_sealed_here = view.nodes.iter().all(|node| node.info.roles.store || !node.info.roles.worker);
            let is_over = !is_busy && (is_sealed_here || last_busy.elapsed() > LONGEST_REST);
            let workers = Vec::from_iter(view.workers());
            let is_mine = |&(segment, span): &(&Arc<Segment>, Span)| {
                let is_overdue = || ledger::locator::is_settled(&old, span);
                span.start >= resume
                    && schedule::indexer(&view, &workers, segment) == Some(self.remote.here())
                    && !self.intake.has(span)
                    && view.file_loss(segment.events).is_none()
                    && ((is_over && !awaits_compaction(&view, segment)) || is_overdue())
            };
            let mine: Vec<_> = unindexed(&view).filter(is_mine).take(SEGMENTS_PER_LOOK).collect();
            let (looked_for, is_more) = (started.elapsed(), mine.len() == SEGMENTS_PER_LOOK);
            // Segments that cannot be read must not keep the later ones waiting.
            resume = mine.last().filter(|_| is_more).map_or(0, |(_, span)| span.end);
            self.intake.set_fed(!mine.is_empty());
            let reads: Vec<_> =
                mine.into_iter().map(|(segment, span)| self.feed(&view, segment, span).boxed()).collect();
            let fed: Vec<bool> = stream::iter(reads).buffer_unordered(2 * self.config.threads).collect().boxed().await;
            self.intake.set_fed(is_more);
            drop(view);
            if fed.contains(&false) {
                sleep(LONGEST_REST).await;
            } else if !is_more {
                self.rest(if is_busy { LONGEST_REST / 4 / REST_FACTOR } else { Duration::ZERO } + looked_for).await;
            }
        }
    }

    async fn feed(&self, view: &State, segment: &Segment, span: Span) -> bool {
        while self.intake.weight() >= self.config.run_entries * 2 {
            sleep(intake::POLL).await;
        }
        let feeding = async {
            let keys = Reader::new(&*self.files.store, view, segment).keys().await;
            let keys = keys.map_err(|error| Error::Unavailable(error.to_string()))?;
            self.intake.add(self.compute(move || Batch::new(span, &keys)).await, None);
            Ok(())
        };
        self.report("read a segment's keys", feeding.await)
    }

    /// The first worker begins merges, and discards the runs that are lost.
    async fn plan(&self) {
        let (mut last_busy, mut stranded) = (Instant::now(), BTreeMap::new());
        let (mut last_search, mut last_folding) = (last_busy, last_busy);
        loop {
            let (view, started) = (self.ledger.view(), Instant::now());
            let mut changes = Vec::new();
            if view.workers().next() != Some(self.remote.here()) {
                last_busy = started;
                stranded.clear();
            } else {
                if last_search.elapsed() >= LONGEST_REST {
                    changes.extend(self.lost(&view, &mut stranded).into_iter().map(LocatorChange::Discard));
                    last_search = started;
                }
                if is_backfilling(&view) || unindexed(&view).nth(MANY_UNINDEXED).is_some() {
                    last_busy = started;
                }
                let is_folding = view.leases.iter().any(|lease| matches!(lease.task, Task::Index(_)));
                if is_folding && last_busy.elapsed() < QUIET_PERIODS_FOR_HOLDINGS * self.config.quiet {
                    last_folding = started;
                }
                let is_quiet = last_busy.max(last_folding).elapsed() >= self.config.quiet;
                let least = if is_quiet { 0 } else { MANY_RUNS };
                if is_quiet || view.locator.by_id.len() >= MANY_RUNS {
                    let merge = schedule::next_merge(&view, least, &self.config);
                    changes.extend(merge.map(|(inputs, shape)| LocatorChange::Merge { inputs, shape }));
                }
            }
            let looked_for = started.elapsed();
            drop(view);
            for change in changes {
                let submitted = self.ledger.submit(Command::Locator(change)).await;
                self.report("change its runs", submitted.map(drop).map_err(Error::from));
            }
            self.rest(looked_for).await;
        }
    }

    /// A block of each run that has lost a file which is not expected back. `stranded` has since when each has had one.
    fn lost(&self, view: &State, stranded: &mut BTreeMap<RunId, Instant>) -> Vec<Span> {
        let (before, mut lost) = (std::mem::take(stranded), Vec::new());
        for (id, run) in &view.locator.by_id {
            let Some(loss) = run.shards.iter().filter_map(|&file| view.file_loss(file)).max() else { continue };
            let since = *stranded.entry(*id).or_insert(before.get(id).copied().unwrap_or_else(Instant::now));
            if loss == Loss::Destroyed || since.elapsed() >= 2 * self.config.patience {
                lost.extend(run.cover.first());
            }
        }
        lost
    }

    async fn write_shards(&self) {
        let runner = Runner::new(self);
        let planner = async {
            loop {
                runner.offer(self.own_shards(&self.ledger.view()));
                self.rest(Duration::ZERO).await;
            }
        };
        runner.run(planner).await
    }

    async fn abandon(&self, merge: MergeId) {
        let view = self.ledger.view();
        for input in view.locator.merges.get(&merge).iter().flat_map(|merge| merge.inputs.iter()) {
            for &span in view.locator.by_id[input].cover.iter().take(1) {
                self.ledger.submit(Command::Locator(LocatorChange::Discard(span))).await.ok();
            }
        }
    }

    /// The newest merges go first: they are small, and keep the tip's runs few.
    fn own_shards(&self, view: &State) -> Vec<(MergeId, u32)> {
        let workers = &Vec::from_iter(view.workers());
        let open = view.locator.merges.iter().rev().flat_map(|(&id, merge)| {
            let is_own = move |&shard: &u32| schedule::merger(view, workers, id, shard) == Some(self.remote.here());
            let open = (0..merge.shape.shards()).filter(|shard| !merge.shards.contains_key(shard));
            open.filter(is_own).map(move |shard| (id, shard))
        });
        open.filter(|&(id, shard)| view.leases.is_free(&Task::Locate(LocatorTask::Shard(id, shard)))).collect()
    }
}

/// A job writes one shard of a merge.
impl jobs::Worker for Locator {
    type Job = (MergeId, u32);
    type Error = Error;

    fn has_room(&self, _: &Self::Job, running: &[Self::Job]) -> bool {
        running.is_empty()
    }

    async fn perform(&self, (merge, shard): Self::Job) -> Result<(), Error> {
        let started = Instant::now();
        let result = store::in_background(self.write_shard(merge, shard)).await;
        if result == Err(Error::Malformed) {
            // An input would never be read. It is made again from the stored events.
            self.abandon(merge).await;
        }
        let is_leisurely = |view: &State| {
            view.locator.merges.contains_key(&merge) && (view.locator.by_id.len() < URGENT_RUNS || is_backfilling(view))
        };
        if result.is_err() {
            // The merge's other shards have the same inputs, and would fail too.
            sleep(LONGEST_REST).await;
        } else if is_leisurely(&self.ledger.view()) {
            sleep(started.elapsed() * MERGE_REST_FACTOR).await;
        }
        result
    }

    fn back_off(&self, _: &Self::Job, error: &Error, _: u32) -> Duration {
        self.report("merge runs", Err(error.clone()));
        LONGEST_REST
    }
}
