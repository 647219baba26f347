//! A worker's part in the stored sums. The first worker plans, and all take the jobs that it opens.

use super::job::JobError;
use super::plan::{Plan, WAVE_EVENTS};
use super::{Config, Sums, legs};
use corvid::Span;
use jobs::{Runner, falls_to};
use ledger::sums::{JobId, Piece, Region, SumsChange};
use ledger::{Command, LostSince, State, Task, View};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};
use store::{blocking, in_background};
use tokio::time::{Instant, sleep, timeout};

/// A node looks for work when the ledger has changed, but within these intervals.
const LEAST_REST: Duration = Duration::from_millis(10);
const LONGEST_REST: Duration = Duration::from_millis(500);

/// The planner also rests this many times as long as it took.
const REST_FACTOR: u32 = 30;

/// For how long a job is left to one worker, before the next may take it too.
const PATIENCE: Duration = Duration::from_secs(1);

/// A node runs so many more jobs than it has threads, since they also wait for stores and for the ledger.
const SPARE_JOBS: usize = 2;

/// A job over so many events is *long*: it is likely to need the memory of a large one.
const LONG_EVENTS: u64 = WAVE_EVENTS / 2;

impl Sums {
    pub(super) async fn keep_up(self: Arc<Self>) {
        while self.remote.ledger.vitals().incarnation().0 == 0 {
            sleep(LONGEST_REST / 10).await;
        }
        let worker = Worker(self.clone());
        let runner = Runner::new(&worker);
        tokio::join!(self.plan(), runner.run(self.offer(&runner)));
    }

    async fn rest(&self, view: View, least: Duration) {
        let seen = view.revision;
        drop(view);
        sleep(least).await;
        timeout(LONGEST_REST, self.remote.ledger.view_after(seen)).await.ok();
    }

    /// What is due but for lost files. Jobs are planned only once the members are up to date. Pure CPU.
    fn changes(&self, view: &State) -> Vec<SumsChange> {
        if let Some(change) = self.wanted.lock().change(view, &self.config) {
            return vec![change];
        }
        let families = view.families();
        let regions = view.sums.files.values().map(|it| &it.region).chain(view.sums.jobs.values().map(Arc::as_ref));
        let retired = regions.map(|it| it.family).find(|family| !families.contains_key(family));
        let of_family = |family| Plan::new(view, &self.config, family).jobs;
        let jobs = families.into_iter().map(of_family).filter(|regions| !regions.is_empty());
        jobs.map(|regions| SumsChange::Open { instead_of: None, regions })
            .chain(retired.map(SumsChange::Retire))
            .collect()
    }

    async fn plan(self: &Arc<Self>) {
        let (ledger, mut lost) = (&self.remote.ledger, LostSince::default());
        let mut last_plan = (None, Instant::now());
        loop {
            let (view, started, mut changes) = (ledger.view(), Instant::now(), Vec::new());
            // Most changes of the ledger are none of these. Whatever else a plan rests on can wait a moment.
            let basis = Some((view.sums.clone(), view.accounts.clone(), view.log.frontier, view.funds.version));
            let is_due = basis != last_plan.0 || started - last_plan.1 >= LONGEST_REST;
            if is_due && view.workers().next() == Some(self.remote.here()) && view.funds.version.0 > 0 {
                last_plan = (basis, started);
                let given_up = lost.given_up(&view, started, self.config.stranded);
                let given_up = Vec::from_iter(given_up.into_iter().filter(|id| view.sums.files.contains_key(id)));
                let (this, view) = (self.clone(), view.clone());
                changes = match given_up.is_empty() {
                    true => blocking(move || this.changes(&view)).await,
                    false => vec![SumsChange::Drop(given_up)],
                };
            }
            let mut least = (started.elapsed() * REST_FACTOR).clamp(2 * LEAST_REST, LONGEST_REST);
            for change in changes {
                if let Err(error) = ledger.submit(Command::Sums(change)).await {
                    tracing::debug!(%error, "a plan for funds' sums was not taken");
                    least = LONGEST_REST;
                }
            }
            self.rest(view, least).await;
        }
    }

    async fn offer(&self, runner: &Runner<'_, Worker>) {
        let mut free_since = BTreeMap::new();
        loop {
            let (view, now) = (self.remote.ledger.view(), Instant::now());
            // The newest first: those of the tip and of imports must not wait for a giant's.
            let free = view.sums.jobs.keys().copied().filter(|&job| view.leases.is_free(&Task::Sums(job)));
            free_since = free.map(|job| (job, free_since.get(&job).copied().unwrap_or(now))).collect();
            let workers = Vec::from_iter(view.workers());
            let is_own = |&(&job, &since): &(&JobId, &Instant)| {
                let (before, after) = workers.split_at((job as usize).checked_rem(workers.len()).unwrap_or(0));
                falls_to(self.remote.here(), &[after, before].concat(), now - since, PATIENCE)
            };
            let own = free_since.iter().rev().filter(is_own).map(|(&id, _)| self.job(&view, id));
            runner.offer_share(own.collect(), |job| view.sums.jobs.contains_key(&job.id));
            self.rest(view, if free_since.is_empty() { 2 * LEAST_REST } else { LEAST_REST }).await;
        }
    }

    fn job(&self, view: &State, id: JobId) -> Job {
        let region = &view.sums.jobs[&id];
        let is_long = |&(_, span): &Piece| legs::events_in(view, span, LONG_EVENTS) >= LONG_EVENTS;
        let is_long = view.sums.pieces(region).first().is_some_and(is_long);
        Job { id, bytes: self.room_for(view, region), is_long, is_beside_backfill: view.is_backfilling() }
    }

    /// How many jobs are owed. Following the tip never ends, and does not count.
    pub async fn backlog(self: &Arc<Self>) -> u64 {
        let (this, view) = (self.clone(), self.remote.ledger.view());
        let count = move || {
            let short = this.config.scanned_events;
            let is_owed = |job: &Region| {
                let pieces = view.sums.pieces(job);
                let start = pieces.iter().map(|(_, span)| span.start).min().unwrap_or(0);
                start == 0 || legs::events_in(&view, Span::new(start, view.log.frontier), short) >= short
            };
            let of_change = |change: &SumsChange| match change {
                SumsChange::Open { regions, .. } => regions.iter().filter(|job| is_owed(job)).count(),
                _ => 1,
            };
            let lost = view.sums.files.keys().filter(|&&id| view.file_loss(id).is_some()).count();
            lost + view.sums.jobs.values().filter(|job| is_owed(job)).count()
                + this.changes(&view).iter().map(of_change).sum::<usize>()
        };
        blocking(count).await as u64
    }

    /// Whether nothing at all is left to do.
    pub fn is_idle(&self) -> bool {
        let view = self.remote.ledger.view();
        view.sums.jobs.is_empty() && self.changes(&view).is_empty()
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Job {
    id: JobId,
    /// Of the legs that one of its files may hold.
    bytes: usize,
    is_long: bool,
    is_beside_backfill: bool,
}

impl Job {
    /// A long job that waited here for memory would be kept from idle workers. A backfill's merges need some of it too.
    fn has_room(&self, running: &[Self], config: &Config) -> bool {
        let most_long = match self.is_beside_backfill {
            true => 1,
            false => (config.memory.bytes() / config.large_job_bytes(config.legs_bytes(0), 0)).max(1),
        };
        let is_crowded = self.is_long && running.iter().filter(|it| it.is_long).count() >= most_long;
        let bytes: usize = running.iter().chain([self]).map(|it| it.bytes).sum();
        running.is_empty() || (!is_crowded && bytes <= config.file_bytes * (config.threads + SPARE_JOBS))
    }
}

struct Worker(Arc<Sums>);

impl jobs::Worker for Worker {
    type Job = Job;
    type Error = JobError;

    fn has_room(&self, job: &Job, running: &[Job]) -> bool {
        job.has_room(running, &self.0.config)
    }

    async fn perform(&self, Job { id: job, .. }: Job) -> Result<(), JobError> {
        jobs::leased(&self.0.remote.ledger, Task::Sums(job), async |grant| {
            in_background(self.0.write(job, grant)).await
        })
        .await
    }

    fn back_off(&self, _: &Self::Job, error: &JobError, count: u32) -> Duration {
        match error {
            JobError::Taken => return LEAST_REST,
            JobError::ReadBack => tracing::error!(%error, "funds' sums could not be stored"),
            JobError::Other(_) => tracing::info!(%error, "funds' sums could not be stored, and will be tried again"),
        }
        LONGEST_REST * (1 << count.min(6))
    }

    fn is_same(a: &Self::Job, b: &Self::Job) -> bool {
        a.id == b.id
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_takes_no_more_long_jobs_than_its_memory_holds_and_still_takes_the_tips() {
        let config = Config::of_workers(3);
        let taken = |is_beside_backfill| {
            let mut running = Vec::new();
            for is_long in [true, true, true, false] {
                let job = Job { id: 0, bytes: config.file_bytes, is_long, is_beside_backfill };
                running.extend(job.has_room(&running, &config).then_some(job));
            }
            Vec::from_iter(running.iter().map(|job| job.is_long))
        };
        assert_eq!([false, true].map(taken), [&[true, true, false][..], &[true, false]]);
    }
}
