//! One node's queue of one kind of job, and what becomes of a job that fails, panics or is done by another node.

use crate::rest::Rest;
use crate::{Leases, PATIENCE, Panicked, Setback, WATCH_INTERVAL, caught, unless};
use futures::{StreamExt, stream::FuturesUnordered};
use ledger::{Ledger, State, Task};
use parking_lot::Mutex;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// The pause before a job is tried again. It doubles with each failure, up to the worker's limit or that for a lasting one.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LASTING_PAUSE: Duration = Duration::from_secs(600);

/// The operator is told of a job that has failed here for so long, or has run for so long.
const LONG_FAILING: Duration = Duration::from_secs(15);
const LONG_RUNNING: Duration = Duration::from_secs(120);

/// Does the jobs of one kind.
pub trait Worker: Sync {
    type Job: Clone + PartialEq + Send + Sync;
    type Error: Display + Send;

    /// The longest pause after a failure that may pass.
    const LONGEST_PAUSE: Duration;

    /// Whether `job` may start beside those that are `running`.
    fn has_room(&self, job: &Self::Job, running: &[Self::Job]) -> bool;

    /// Takes the job's lease, does it and commits it. The view that chose the job may be out of date by now.
    fn perform(&self, job: Self::Job, leases: &Leases) -> impl Future<Output = Result<(), Self::Error>> + Send;

    fn setback(_: &Self::Error) -> Setback {
        Setback::Passing
    }

    /// What the operator should know at once.
    fn problem(_: &Self::Job, _: &Self::Error) -> Option<String> {
        None
    }

    /// Whether some node has done it. An attempt here is then dropped.
    fn is_done(&self, _: &State, _: &Self::Job) -> bool {
        false
    }

    /// The job that another node does under such a lease, if this worker could race it.
    fn job_of(&self, _: &State, _: &Task) -> Option<Self::Job> {
        None
    }

    /// For how long a job keeps its room after an attempt that `took` so long.
    fn pause_after(&self, _: &Self::Job, _took: Duration, _has_failed: bool) -> Duration {
        Duration::ZERO
    }

    /// Whether two plans mean the same job by these.
    fn is_same(a: &Self::Job, b: &Self::Job) -> bool {
        a == b
    }
}

/// Starts the jobs of the newest plan in order, as there is room. It passes over those that run or have just failed.
///
/// It spawns nothing and draws no random number, so it runs in the deterministic simulation.
pub struct Runner<'w, W: Worker> {
    worker: &'w W,
    ledger: Arc<dyn Ledger>,
    /// For the log and the status.
    name: &'w str,
    queue: Mutex<Queue<W>>,
    leases: Leases,
    rest: Rest,
    offered: Notify,
    emptied: Notify,
}

struct Queue<W: Worker> {
    waiting: Vec<W::Job>,
    /// Another node's, which this one is to race it for.
    raced: Option<W::Job>,
    running: Vec<W::Job>,
    /// When each attempt under way began.
    starts: Vec<Instant>,
    failed: Vec<Failure<W>>,
}

struct Failure<W: Worker> {
    job: W::Job,
    /// Of attempts in a row, without those that found it taken.
    count: u32,
    since: Instant,
    retry: Instant,
    problem: Option<String>,
}

enum End<E> {
    Done,
    Failed(E),
    Panicked,
    /// Another node has done it.
    Dropped,
}

struct Attempt<J> {
    job: J,
    began: Instant,
    is_race: bool,
}

impl<'w, W: Worker> Runner<'w, W> {
    pub fn new(worker: &'w W, ledger: Arc<dyn Ledger>, name: &'w str) -> Self {
        let (waiting, raced, running, starts, failed) = Default::default();
        let (queue, leases) =
            (Mutex::new(Queue { waiting, raced, running, starts, failed }), Leases::new(ledger.clone()));
        let (rest, offered, emptied) = Default::default();
        Self { worker, ledger, name, queue, leases, rest, offered, emptied }
    }

    /// Runs the jobs that `planner` offers, for as long as it lasts.
    pub async fn run(&self, planner: impl Future<Output = ()>) {
        let key = format!("rest from {}", self.name);
        let mut watch = std::pin::pin!(futures::future::join(self.watch(), self.rest.announce(&self.ledger, &key)));
        let (mut planner, mut running) = (std::pin::pin!(planner), FuturesUnordered::new());
        loop {
            running.extend(self.take_startable().into_iter().map(|attempt| self.attempt(attempt)));
            if running.is_empty() {
                self.emptied.notify_waiters();
            }
            tokio::select! {
                biased;
                () = self.offered.notified() => {}
                () = &mut planner => return,
                Some(()) = running.next() => {}
                _ = &mut watch => {}
            }
        }
    }

    /// Replaces the jobs that wait. One that has failed is tried again only if a later plan has it.
    pub fn offer(&self, jobs: Vec<W::Job>) {
        let is_offered = |failed: &W::Job| jobs.iter().any(|job| W::is_same(job, failed));
        self.forget_failures(|failure| Instant::now() < failure.retry || is_offered(&failure.job));
        self.offer_share(jobs, |_| true);
    }

    /// The same for jobs that nodes take turns at. A failure is remembered for just as long as its job `is_due` anywhere.
    pub fn offer_share(&self, jobs: Vec<W::Job>, is_due: impl Fn(&W::Job) -> bool) {
        self.forget_failures(|failure| is_due(&failure.job));
        self.queue.lock().waiting = jobs;
        self.offered.notify_one();
    }

    /// Waits until no job waits or runs.
    pub async fn until_idle(&self) {
        loop {
            let emptied = self.emptied.notified();
            if self.queue.lock().is_idle() {
                return;
            }
            emptied.await;
        }
    }

    /// The same, but the jobs that have not started after `limit` are dropped.
    pub async fn drain(&self, limit: Duration) {
        if timeout(limit, self.until_idle()).await.is_err() {
            self.queue.lock().waiting.clear();
            self.until_idle().await;
        }
    }

    fn forget_failures(&self, is_kept: impl Fn(&Failure<W>) -> bool) {
        let forgotten = Vec::from_iter(self.queue.lock().failed.extract_if(.., |it| !is_kept(it)));
        let has_held_up = |it: &Failure<W>| it.count > 1 || (it.count > 0 && it.since.elapsed() >= PATIENCE);
        if forgotten.iter().any(|it| has_held_up(it) && self.worker.is_done(&self.ledger.view(), &it.job)) {
            self.rest.begin();
        }
    }

    /// Finds holders to race, and tells the operator what stands still.
    async fn watch(&self) {
        loop {
            let view = self.ledger.view();
            self.leases.observe(&view);
            let is_idle = self.queue.lock().is_idle();
            let tasks = self.leases.to_race(&view, |task| self.worker.job_of(&view, task).is_some(), is_idle);
            let jobs = Vec::from_iter(tasks.into_iter().filter_map(|task| self.worker.job_of(&view, task)));
            drop(view);
            {
                let queue = &mut *self.queue.lock();
                queue.raced = jobs.into_iter().find(|job| queue.may_start(job));
                queue.raced.iter().for_each(|_| self.offered.notify_one());
                self.report(queue);
            }
            sleep(WATCH_INTERVAL).await;
        }
    }

    fn report(&self, queue: &Queue<W>) {
        let is_long = queue.starts.iter().any(|start| start.elapsed() >= LONG_RUNNING);
        let long = || is_long.then(|| format!("one of its jobs of {} has run for minutes", self.name));
        let problem = queue.failed.iter().find_map(|failure| failure.problem.clone());
        self.ledger.vitals().set_problem(self.name, problem.or_else(long));
    }

    fn take_startable(&self) -> Vec<Attempt<W::Job>> {
        let (queue, mut attempts) = (&mut *self.queue.lock(), Vec::new());
        let (waiting, raced) = (std::mem::take(&mut queue.waiting), queue.raced.take());
        for (job, is_race) in
            raced.map(|job| (job, true)).into_iter().chain(waiting.into_iter().map(|job| (job, false)))
        {
            if !self.worker.has_room(&job, &queue.running) {
                queue.waiting.extend((!is_race).then_some(job));
            } else if queue.may_start(&job) {
                let began = Instant::now();
                queue.running.push(job.clone());
                queue.starts.push(began);
                attempts.push(Attempt { job, began, is_race });
            }
        }
        attempts
    }

    async fn attempt(&self, Attempt { job, began, is_race }: Attempt<W::Job>) {
        let is_done = |view: &State| self.worker.is_done(view, &job);
        let end = match unless(&*self.ledger, is_done, caught(self.worker.perform(job.clone(), &self.leases))).await {
            Some(Ok(Ok(()))) => End::Done,
            Some(Ok(Err(error))) if W::setback(&error) != Setback::Lasting && is_done(&self.ledger.view()) => {
                End::Dropped
            }
            Some(Ok(Err(error))) => End::Failed(error),
            Some(Err(Panicked)) => End::Panicked,
            None => End::Dropped,
        };
        let (took, is_dropped) = (began.elapsed(), matches!(end, End::Dropped));
        if is_dropped {
            self.forget_failures(|failure| !W::is_same(&job, &failure.job));
        }
        if is_dropped && !is_race && took >= PATIENCE {
            self.rest.begin();
        }
        let pause =
            if is_dropped { Duration::ZERO } else { self.worker.pause_after(&job, took, !matches!(end, End::Done)) };
        self.note(&job, began, end);
        self.leases.release_abandoned().await;
        if !pause.is_zero() {
            sleep(pause).await;
        }
        self.queue.lock().running.retain(|other| *other != job);
    }

    fn note(&self, job: &W::Job, began: Instant, end: End<W::Error>) {
        let queue = &mut *self.queue.lock();
        _ = queue.starts.iter().position(|start| *start == began).map(|nth| queue.starts.swap_remove(nth));
        let earlier = queue.failed.extract_if(.., |failure| W::is_same(job, &failure.job)).next();
        let (setback, error, urgent) = match end {
            End::Done | End::Dropped => return,
            End::Failed(error) => (W::setback(&error), error.to_string(), W::problem(job, &error)),
            End::Panicked => (Setback::Lasting, Panicked.to_string(), None),
        };
        let (now, name) = (Instant::now(), self.name);
        let mut failure =
            earlier.unwrap_or(Failure { job: job.clone(), count: 0, since: began, retry: now, problem: None });
        if setback != Setback::Taken {
            let longest = if setback == Setback::Passing { W::LONGEST_PAUSE } else { LASTING_PAUSE };
            failure.retry = now + FIRST_PAUSE.saturating_mul(2u32.saturating_pow(failure.count)).min(longest);
            failure.since = if failure.count == 0 { began } else { failure.since };
            failure.count += 1;
            match setback {
                Setback::Lasting => tracing::error!(error, "a job of {name} has failed"),
                _ if failure.count.is_power_of_two() => tracing::info!(error, "a job of {name} will be tried again"),
                _ => {}
            }
            // Each new wording costs an entry of the ledger.
            let is_lasting = setback != Setback::Needless
                && failure.count > 2
                && (setback == Setback::Lasting || now - failure.since >= LONG_FAILING);
            let lasting = is_lasting.then(|| format!("one of its jobs of {name} keeps failing: {error}"));
            failure.problem = urgent.or(failure.problem).or(lasting);
        } else {
            failure.retry = now + FIRST_PAUSE;
        }
        queue.failed.push(Failure { job: job.clone(), ..failure });
        self.report(queue);
    }
}

impl<W: Worker> Queue<W> {
    fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }

    fn may_start(&self, job: &W::Job) -> bool {
        let pausing = self.failed.iter().filter(|failure| Instant::now() < failure.retry).map(|failure| &failure.job);
        !self.running.iter().chain(pausing).any(|other| W::is_same(job, other))
    }
}

#[cfg(test)]
mod tests;
