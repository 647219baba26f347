//! How many threads a process may keep busy, and the pools that have a lower priority than the rest.

use anyhow::{Context, Result};
use std::cell::Cell;
use std::env;
use std::num::NonZero;
use tokio::runtime::{Builder, Runtime};
use tokio::task::{JoinHandle, JoinSet};

/// Makes a process behave as on a machine with so many cores.
const CORES_VARIABLE: &str = "LEDGERPROOF_CORES";

/// Every pool of threads, and every limit on what computes at once, is sized from this.
pub fn cores() -> usize {
    checked_cores().expect("the program checks it at its start")
}

pub fn checked_cores() -> Result<usize> {
    let Some(text) = env::var_os(CORES_VARIABLE) else {
        return Ok(std::thread::available_parallelism().map_or(1, NonZero::get));
    };
    let cores = text.to_str().and_then(|text| text.parse().ok()).filter(|cores| (1..=4096).contains(cores));
    cores.with_context(|| format!("{CORES_VARIABLE} is {text:?}, but must be a whole number from 1 to 4096"))
}

/// For work that should leave some cores free, since a thread that wakes may otherwise wait for another's time slice to end.
pub fn most_cores() -> usize {
    let cores = cores();
    cores - cores / 4
}

thread_local! {
    static NICENESS: Cell<i32> = const { Cell::new(0) };
}

/// What [`lower_priority`] was given on the calling thread.
pub fn niceness() -> i32 {
    NICENESS.get()
}

/// Makes the calling thread nicer. Only Linux gives each thread a niceness of its own.
pub fn lower_priority(niceness: i32) {
    NICENESS.set(niceness);
    if cfg!(target_os = "linux") {
        // It is refused only if the process is nicer already.
        rustix::process::setpriority_process(None, niceness).ok();
    }
}

/// Threads of one niceness for work that blocks, started as they are needed. Dropping the pool does not wait for them.
pub struct Pool(Option<Runtime>);

impl Pool {
    /// For callers that bound their own work. It is tokio's default.
    pub const MANY_THREADS: usize = 512;

    pub fn new(name: &str, niceness: i32, most_threads: usize) -> Self {
        let mut builder = Builder::new_current_thread();
        builder.thread_name(name).max_blocking_threads(most_threads).on_thread_start(move || lower_priority(niceness));
        Self(Some(builder.build().expect("it opens nothing")))
    }

    /// Queues `work`, which runs even if the result is dropped.
    pub fn spawn<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
        self.runtime().spawn_blocking(work)
    }

    /// If this is dropped before `work` has a thread, that never runs.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (mut task, _waiting) = (JoinSet::new(), crate::Activity::Pool.begin());
        task.spawn_blocking_on(work, self.runtime().handle());
        task.join_all().await.remove(0)
    }

    fn runtime(&self) -> &Runtime {
        self.0.as_ref().expect("only dropping takes it")
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
