//! A worker's part in the stored sums. The first worker plans, and all take the jobs that it opens.

use super::job::JobError;
use super::plan::{Plan, WAVE_EVENTS};
use super::{Config, Sums, legs};
use corvid::{Height, Span};
use jobs::{Leases, Pace, Runner, Setback, Stalls, Workers};
use ledger::sums::{JobId, Number, Region, SumsChange};
use ledger::{Command, FundsVersion, LostSince, State, Task, View};
use std::{sync::Arc, time::Duration};
use store::{blocking, in_background};
use tokio::time::{Instant, sleep};

const NAME: &str = "funds' sums";

const PACE: Pace = Pace { shortest: Duration::from_millis(20), longest: Duration::from_millis(500), factor: 30 };

/// While a job waits to be taken.
const QUICK_PACE: Pace = Pace { shortest: Duration::from_millis(10), ..PACE };

/// For how long a job is left to one worker, before the next may take it too.
const PATIENCE: Duration = Duration::from_secs(1);

/// A node runs so many more jobs than it has threads, since they also wait for stores and for the ledger.
const SPARE_JOBS: usize = 2;

/// A job over so many events is *long*: it is likely to need the memory of a large one.
const LONG_EVENTS: u64 = WAVE_EVENTS / 2;

impl Sums {
    pub(super) async fn keep_up(self: Arc<Self>) {
        while self.remote.ledger.vitals().incarnation().0 == 0 {
            sleep(PACE.longest / 10).await;
        }
        let (ledger, worker) = (&self.remote.ledger, Worker(self.clone()));
        let planner = Planner { sums: self.clone(), lost: LostSince::default(), last: None };
        let runner = Runner::new(&worker, ledger.clone(), NAME);
        tokio::join!(jobs::keep_planning(&**ledger, NAME, planner), runner.run(self.offer(&runner)));
    }

    /// What is due but for lost files, and how many jobs are postponed. Jobs are planned only once the members are up to date.
    /// Pure CPU.
    fn changes(&self, view: &State) -> (Vec<SumsChange>, usize) {
        if let Some(change) = self.wanted.lock().change(view, &self.config) {
            return (vec![change], 0);
        }
        let families = view.families();
        let regions = view.sums.files.values().map(|it| &it.region).chain(view.sums.jobs.values().map(Arc::as_ref));
        let retired = regions.map(|it| it.family).find(|family| !families.contains_key(family));
        let plans = Vec::from_iter(families.into_iter().map(|family| Plan::new(view, &self.config, family)));
        let postponed = plans.iter().map(|plan| plan.postponed).sum();
        let jobs = plans.into_iter().map(|plan| plan.jobs).filter(|regions| !regions.is_empty());
        let opened = jobs.map(|regions| SumsChange::Open { instead_of: None, regions });
        (opened.chain(retired.map(SumsChange::Retire)).collect(), postponed)
    }

    async fn offer(&self, runner: &Runner<'_, Worker>) {
        let (ledger, mut ages) = (&*self.remote.ledger, Stalls::default());
        loop {
            let (view, now) = (ledger.view(), Instant::now());
            ages.observe(view.sums.jobs.keys().map(|&id| (id, ())), now);
            // The newest first: those of the tip and of imports must not wait for a giant's.
            let free = view.sums.jobs.keys().rev().copied().filter(|&id| view.leases.is_free(&Task::Sums(id)));
            let (free, workers) = (Vec::from_iter(free), Workers::of(&view));
            let falls_here = |&&id: &&JobId| {
                let falls_to = |owner| workers.falls_to(self.remote.here(), owner, id, ages.of(&id, now), PATIENCE);
                workers.nth(id).is_some_and(falls_to)
            };
            let own = free.iter().filter(falls_here).filter_map(|&id| self.job(&view, id));
            runner.offer_share(own.collect(), |job| view.sums.jobs.contains_key(&job.id));
            if free.is_empty() { PACE } else { QUICK_PACE }.pause(ledger, view, Duration::ZERO).await;
        }
    }

    fn job(&self, view: &State, id: JobId) -> Option<Job> {
        let region = view.sums.jobs.get(&id)?;
        let (member, span) = view.sums.pieces(region).into_iter().next()?;
        let is_long = legs::events_in(view, span, LONG_EVENTS) >= LONG_EVENTS;
        Some(Job { id, member, bytes: self.room_for(view, region), is_long, is_beside_backfill: view.is_backfilling() })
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
            let ((changes, postponed), open) = (this.changes(&view), view.sums.jobs.values());
            lost + postponed + open.filter(|job| is_owed(job)).count() + changes.iter().map(of_change).sum::<usize>()
        };
        blocking(count).await as u64
    }

    /// Whether nothing at all can be done now.
    pub fn is_idle(&self) -> bool {
        let view = self.remote.ledger.view();
        view.sums.jobs.is_empty() && self.changes(&view).0.is_empty()
    }
}

struct Planner {
    sums: Arc<Sums>,
    lost: LostSince,
    /// What the last plan went by, and when it was made.
    last: Option<(Basis, Instant)>,
}

/// Most changes of the ledger are none of these. Whatever else a plan rests on can wait a moment.
type Basis = (ledger::sums::Sums, ledger::accounts::AccountRuns, Height, FundsVersion);

impl jobs::Planner for Planner {
    const PACE: Pace = PACE;

    async fn plan(&mut self, view: &View) -> Vec<Command> {
        let (basis, now) =
            ((view.sums.clone(), view.accounts.clone(), view.log.frontier, view.funds.version), Instant::now());
        let is_fresh = self.last.as_ref().is_some_and(|(last, at)| *last == basis && now - *at < PACE.longest);
        if is_fresh || view.funds.version.0 == 0 {
            return Vec::new();
        }
        self.last = Some((basis, now));
        let given_up = self.lost.given_up(view, now, self.sums.config.stranded);
        let given_up = Vec::from_iter(given_up.into_iter().filter(|id| view.sums.files.contains_key(id)));
        let (sums, view) = (self.sums.clone(), view.clone());
        let changes = match given_up.is_empty() {
            true => blocking(move || sums.changes(&view).0).await,
            false => vec![SumsChange::Drop(given_up)],
        };
        changes.into_iter().map(Command::Sums).collect()
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Job {
    id: JobId,
    /// Its first. If that leaves, the job may end without being done.
    member: Number,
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

    const LONGEST_PAUSE: Duration = Duration::from_secs(32);

    fn has_room(&self, job: &Job, running: &[Job]) -> bool {
        job.has_room(running, &self.0.config)
    }

    async fn perform(&self, Job { id, .. }: Job, leases: &Leases) -> Result<(), JobError> {
        leases.hold(Task::Sums(id), async |grant| in_background(self.0.write(id, grant)).await).await
    }

    fn setback(error: &JobError) -> Setback {
        match error {
            JobError::Taken => Setback::Taken,
            JobError::ReadBack => Setback::Lasting,
            JobError::Other(_) => Setback::Passing,
        }
    }

    fn is_done(&self, view: &State, job: &Job) -> bool {
        !view.sums.jobs.contains_key(&job.id) && view.sums.members.contains_key(&job.member)
    }

    fn job_of(&self, view: &State, task: &Task) -> Option<Job> {
        if let &Task::Sums(id) = task { self.0.job(view, id) } else { None }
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
                let job = Job { id: 0, member: 0, bytes: config.file_bytes, is_long, is_beside_backfill };
                running.extend(job.has_room(&running, &config).then_some(job));
            }
            Vec::from_iter(running.iter().map(|job| job.is_long))
        };
        assert_eq!([false, true].map(taken), [&[true, true, false][..], &[true, false]]);
    }
}
