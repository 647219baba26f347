//! A worker's part in the stored sums. The first worker plans, and all take the jobs that it opens.

use super::job::JobError;
use super::plan::Plan;
use super::{Sums, legs};
use corvid::Span;
use jobs::{Runner, falls_to};
use ledger::sums::{JobId, Region, SumsChange};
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
            let own = free_since
                .iter()
                .rev()
                .filter(is_own)
                .map(|(&job, _)| (job, self.room_for(&view, &view.sums.jobs[&job])));
            runner.offer_share(own.collect(), |(job, _)| view.sums.jobs.contains_key(job));
            self.rest(view, if free_since.is_empty() { 2 * LEAST_REST } else { LEAST_REST }).await;
        }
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

struct Worker(Arc<Sums>);

impl jobs::Worker for Worker {
    /// With the bytes of legs that it may hold.
    type Job = (JobId, usize);
    type Error = JobError;

    fn has_room(&self, job: &Self::Job, running: &[Self::Job]) -> bool {
        let held: usize = running.iter().map(|it| it.1).sum();
        running.is_empty() || held + job.1 <= self.0.config.file_bytes * (self.0.config.threads + SPARE_JOBS)
    }

    async fn perform(&self, (job, _): Self::Job) -> Result<(), JobError> {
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
        a.0 == b.0
    }
}
