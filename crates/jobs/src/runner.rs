//! One node's queue of one kind of job.

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// Does the jobs of one kind.
pub trait Worker: Sync {
    type Job: Clone + PartialEq + Send + Sync;
    type Error: Send;

    /// Whether `job` may start beside those that are `running`.
    fn has_room(&self, job: &Self::Job, running: &[Self::Job]) -> bool;

    /// Takes the job's lease, does it and commits it. The view that chose the job may be out of date by now.
    fn perform(&self, job: Self::Job) -> impl Future<Output = Result<(), Self::Error>> + Send;

    /// Logs a job's `count`th failure in a row, and says for how long it is not to be started again.
    fn back_off(&self, job: &Self::Job, error: &Self::Error, count: u32) -> Duration;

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
    queue: Mutex<Queue<W>>,
    offered: Notify,
    emptied: Notify,
}

struct Queue<W: Worker> {
    waiting: Vec<W::Job>,
    running: Vec<W::Job>,
    failed: Vec<Failure<W>>,
}

struct Failure<W: Worker> {
    job: W::Job,
    error: W::Error,
    count: u32,
    retry: Instant,
}

impl<'w, W: Worker> Runner<'w, W> {
    pub fn new(worker: &'w W) -> Self {
        let queue = Queue { waiting: Vec::new(), running: Vec::new(), failed: Vec::new() };
        Self { worker, queue: Mutex::new(queue), offered: Notify::new(), emptied: Notify::new() }
    }

    /// Runs the jobs that `planner` offers, for as long as it lasts.
    pub async fn run(&self, planner: impl Future<Output = ()>) {
        let (mut planner, mut running) = (std::pin::pin!(planner), FuturesUnordered::new());
        loop {
            for job in self.take_startable() {
                running.push(async move { (self.worker.perform(job.clone()).await, job) });
            }
            if running.is_empty() {
                self.emptied.notify_waiters();
            }
            tokio::select! {
                biased;
                () = self.offered.notified() => {}
                () = &mut planner => return,
                Some((result, job)) = running.next() => self.finish(job, result),
            }
        }
    }

    /// Replaces the jobs that wait. One that has failed is tried again only if a later plan has it.
    pub fn offer(&self, jobs: Vec<W::Job>) {
        let is_offered = |failed: &W::Job| jobs.iter().any(|job| W::is_same(job, failed));
        self.queue.lock().failed.retain(|failure| Instant::now() < failure.retry || is_offered(&failure.job));
        self.offer_share(jobs, |_| true);
    }

    /// The same for jobs that nodes take turns at. A failure is remembered for just as long as its job `is_due` anywhere.
    pub fn offer_share(&self, jobs: Vec<W::Job>, is_due: impl Fn(&W::Job) -> bool) {
        let mut queue = self.queue.lock();
        queue.failed.retain(|failure| is_due(&failure.job));
        queue.waiting = jobs;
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

    /// The first thing that `find` makes of a remembered failure.
    pub fn find_failure<T>(&self, find: impl Fn(&W::Job, &W::Error) -> Option<T>) -> Option<T> {
        self.queue.lock().failed.iter().find_map(|failure| find(&failure.job, &failure.error))
    }

    fn take_startable(&self) -> Vec<W::Job> {
        let Queue { waiting, running, failed } = &mut *self.queue.lock();
        let (before, now) = (running.len(), Instant::now());
        waiting.retain(|job| {
            let has_room = self.worker.has_room(job, running);
            let resting = failed.iter().filter(|failure| now < failure.retry).map(|failure| &failure.job);
            if has_room && !running.iter().chain(resting).any(|other| W::is_same(job, other)) {
                running.push(job.clone());
            }
            !has_room
        });
        running[before..].to_vec()
    }

    fn finish(&self, job: W::Job, result: Result<(), W::Error>) {
        let mut queue = self.queue.lock();
        queue.running.retain(|other| !W::is_same(&job, other));
        let earlier = queue.failed.extract_if(.., |failure| W::is_same(&job, &failure.job)).next();
        if let Err(error) = result {
            let count = earlier.map_or(0, |failure| failure.count) + 1;
            let retry = Instant::now() + self.worker.back_off(&job, &error, count);
            queue.failed.push(Failure { job, error, count, retry });
        }
    }
}

impl<W: Worker> Queue<W> {
    fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::sleep;

    /// Does two jobs at once, in 10 s each, and notes the second at which each began. Job 0 always fails.
    struct Timed(Instant, Mutex<Vec<(u8, u64)>>);

    impl Worker for Timed {
        type Job = u8;
        type Error = ();

        fn has_room(&self, _: &u8, running: &[u8]) -> bool {
            running.len() < 2
        }

        async fn perform(&self, job: u8) -> Result<(), ()> {
            self.1.lock().push((job, self.0.elapsed().as_secs()));
            sleep(Duration::from_secs(10)).await;
            if job == 0 { Err(()) } else { Ok(()) }
        }

        fn back_off(&self, _: &u8, (): &(), count: u32) -> Duration {
            Duration::from_secs(100) * count
        }
    }

    async fn starts(planner: impl AsyncFnOnce(&Runner<'_, Timed>)) -> Vec<(u8, u64)> {
        let worker = Timed(Instant::now(), Mutex::default());
        let runner = Runner::new(&worker);
        runner.run(planner(&runner)).await;
        worker.1.lock().clone()
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_plan_replaces_the_waiting_jobs_and_repeats_no_running_one() {
        let starts = starts(async |runner| {
            runner.offer(vec![1]);
            sleep(Duration::from_secs(1)).await;
            runner.offer(vec![1, 2, 3]);
            sleep(Duration::from_secs(1)).await;
            runner.offer(vec![4, 5, 6]);
            runner.drain(Duration::from_secs(15)).await;
        });
        assert_eq!(starts.await, [(1, 0), (2, 1), (4, 10), (5, 11)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_failing_job_rests_ever_longer_until_it_is_no_longer_due() {
        let starts = starts(async |runner| {
            for _ in 0..50 {
                runner.offer(vec![0]);
                sleep(Duration::from_secs(8)).await;
            }
            assert_eq!(runner.find_failure(|&job, ()| Some(job)), Some(0));
            runner.offer_share(Vec::new(), |_| false);
            runner.offer(vec![0]);
            runner.until_idle().await;
        });
        assert_eq!(starts.await, [(0, 0), (0, 112), (0, 328), (0, 400)]);
    }
}
