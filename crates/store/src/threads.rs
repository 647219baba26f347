//! Keeping heavy work out of the way of the threads that carry heartbeats, Raft and look-ups.

use runtime::Pool;
use std::sync::LazyLock;
use tokio::runtime::Handle;

/// As that of backfill. Such a thread gets a tenth of a core that another wants.
const BACKGROUND_NICENESS: i32 = 10;

static BACKGROUND: LazyLock<Pool> = LazyLock::new(|| Pool::new("background", BACKGROUND_NICENESS, Pool::MANY_THREADS));

tokio::task_local! {
    static IS_BACKGROUND: ();
}

/// What `work` gives to [`blocking`], its reads from this node's disk among it, gives way to all other work.
pub async fn in_background<T>(work: impl Future<Output = T>) -> T {
    IS_BACKGROUND.scope((), work).await
}

/// The same for work that also computes between its reads, and so gets a thread. The caller must bound how much of it runs at once.
pub async fn on_background_thread<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let home = Handle::current();
    in_background(blocking(move || home.block_on(in_background(work)))).await
}

/// Runs work that waits for the disk, or takes long, away from the async threads.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let task = match IS_BACKGROUND.try_get() {
        Ok(()) => BACKGROUND.spawn(work),
        Err(_) => tokio::task::spawn_blocking(work),
    };
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and will drop this task too.
        Err(_) => std::future::pending().await,
    }
}
