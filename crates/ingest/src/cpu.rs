//! The threads that do ingest's heavy work, apart from those that run Raft and answer look-ups.

use futures::FutureExt;
use futures::future::BoxFuture;
use runtime::{Pool, lower_priority};
use std::io;
use tokio::sync::oneshot;

/// Whose work it is. When cores are short, an earlier class wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Tip,
    /// The upkeep that answers wait for, and its planning.
    Urgent,
    Backfill,
    Upkeep,
}

/// Where work runs. Each method's future ends when the job has.
pub trait Cpu: Send + Sync {
    /// Runs a job that waits for the network and computes in short slices.
    fn drive(&self, class: Class, job: BoxFuture<'static, ()>) -> BoxFuture<'static, ()>;

    /// Runs a job that only computes, after those of its class that came before it.
    fn compute(&self, class: Class, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()>;
}

impl dyn Cpu {
    pub(crate) async fn driven<T: Send + 'static>(
        &self,
        class: Class,
        job: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        self.drive(class, job.map(|value| drop(sender.send(value))).boxed()).await;
        result.await.expect("the job has run")
    }

    pub(crate) async fn computed<T: Send + 'static>(
        &self,
        class: Class,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        self.compute(class, Box::new(move || drop(sender.send(job())))).await;
        result.await.expect("the job has run")
    }
}

/// For each [`Class`], threads that drive jobs and threads that compute, of falling priority.
pub struct Threads(Vec<(net::Threads, Pool)>);

impl Threads {
    /// Each class computes on at most `workers` threads.
    pub fn new(workers: usize) -> io::Result<Self> {
        let classes = [("tip", 0, 1), ("urgent-upkeep", 5, 1), ("backfill", 10, workers), ("upkeep", 15, 1)];
        let threads = classes.into_iter().map(|(name, niceness, drivers)| {
            let drivers = net::Threads::new(name, drivers, move || lower_priority(niceness))?;
            Ok((drivers, Pool::new(name, niceness, workers.max(1))))
        });
        threads.collect::<io::Result<_>>().map(Self)
    }
}

impl Cpu for Threads {
    fn drive(&self, class: Class, job: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        self.0[class as usize].0.run(job).boxed()
    }

    fn compute(&self, class: Class, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        self.0[class as usize].1.spawn(job).map(|result| result.expect("ingest's jobs do not panic")).boxed()
    }
}
