//! The threads that do ingest's heavy work, apart from those that run Raft and answer look-ups.

use futures::FutureExt;
use futures::future::BoxFuture;
use std::io;
use store::lower_priority;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// Whose work it is. When cores are short, an earlier class wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Tip,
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

/// A runtime for each [`Class`], on threads of falling priority.
pub struct Threads(Vec<Runtime>);

impl Threads {
    /// Each class computes on at most `workers` threads.
    pub fn new(workers: usize) -> io::Result<Self> {
        let workers = workers.max(1);
        let classes = [("tip", 0, 1), ("backfill", 10, workers), ("upkeep", 15, 1)];
        let runtimes = classes.into_iter().map(|(name, niceness, drivers)| {
            let mut builder = Builder::new_multi_thread();
            builder.thread_name(name).worker_threads(drivers).max_blocking_threads(workers);
            builder.on_thread_start(move || lower_priority(niceness)).enable_all().build()
        });
        runtimes.collect::<io::Result<_>>().map(Self)
    }

    fn handle(&self, class: Class) -> &Handle {
        self.0[class as usize].handle()
    }
}

impl Cpu for Threads {
    fn drive(&self, class: Class, job: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        finished(self.handle(class).spawn(job))
    }

    fn compute(&self, class: Class, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        finished(self.handle(class).spawn_blocking(job))
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}

fn finished(job: JoinHandle<()>) -> BoxFuture<'static, ()> {
    job.map(|result| result.expect("ingest's jobs do not panic")).boxed()
}
