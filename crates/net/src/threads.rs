//! Threads that each run a runtime of their own.
//!
//! A job stays on one thread with its sockets and its memory. On a shared runtime each hand-over within a transfer would
//! wake another thread, which costs more than the bytes that it moves.

use std::io;
use std::sync::Arc;
use tokio::runtime::{Builder, Handle};
use tokio::{sync::oneshot, task::JoinSet};

/// They stop when this is dropped.
pub struct Threads(Vec<Thread>);

struct Thread {
    handle: Handle,
    /// Each job under way holds a clone.
    jobs: Arc<()>,
    _stop: oneshot::Sender<()>,
}

impl Threads {
    /// At least one. `on_start` also runs on the threads that these start for blocking work.
    pub fn new(name: &str, count: usize, on_start: impl Fn() + Copy + Send + Sync + 'static) -> io::Result<Self> {
        let start = |_| {
            let runtime =
                Builder::new_current_thread().thread_name(name).on_thread_start(on_start).enable_all().build()?;
            let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
            std::thread::Builder::new().name(name.into()).spawn(move || {
                on_start();
                runtime.block_on(stopped).ok();
                runtime.shutdown_background();
            })?;
            Ok(Thread { handle, jobs: Arc::new(()), _stop: stop })
        };
        (0..count.max(1)).map(start).collect::<io::Result<_>>().map(Self)
    }

    /// Starts `job` on the thread that has the fewest. Dropping the result cancels it.
    pub fn run<T: Send + 'static, F>(&self, job: F) -> impl Future<Output = T> + use<T, F>
    where
        F: Future<Output = T> + Send + 'static,
    {
        let thread = self.0.iter().min_by_key(|thread| Arc::strong_count(&thread.jobs)).expect("there is one");
        let (mut task, counted) = (JoinSet::new(), thread.jobs.clone());
        task.spawn_on(async move { (job.await, counted).0 }, &thread.handle);
        async move {
            match task.join_next().await.expect("it was spawned") {
                Ok(value) => value,
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The threads have been dropped, and so will whoever waits for them.
                Err(_) => std::future::pending().await,
            }
        }
    }

    pub(crate) fn handles(&self) -> Vec<Handle> {
        self.0.iter().map(|thread| thread.handle.clone()).collect()
    }
}
