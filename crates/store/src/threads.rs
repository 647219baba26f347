//! Keeping heavy work out of the way of the threads that carry heartbeats, Raft and look-ups.

use runtime::Pool;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::LazyLock;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

/// As that of backfill. Such a thread gets a tenth of a core that another wants.
pub(crate) const BACKGROUND_NICENESS: i32 = 10;

/// For work that waits, and whose callers bound it.
static BACKGROUND: LazyLock<Pool> = LazyLock::new(|| Pool::new("background", BACKGROUND_NICENESS, Pool::MANY_THREADS));

/// For computing, by [`Background`]. On busy cores a pool starts a thread for nearly every task until it has all that it may,
/// and each thread's heap takes some MiB. There are enough that a short task seldom waits for long ones.
static COMPUTING: LazyLock<[Pool; 2]> =
    LazyLock::new(|| [(); 2].map(|()| Pool::new("background", BACKGROUND_NICENESS, computing_threads())));

fn computing_threads() -> usize {
    runtime::cores().max(8)
}

/// Many scans wait at once, but only one for each core computes. Dozens of nice threads would together outweigh a look-up's.
static SCAN_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(runtime::cores()));

#[derive(Clone, Copy, PartialEq)]
enum Background {
    Upkeep,
    Scan,
}

tokio::task_local! {
    static KIND: Background;
    static CAN_WAIT: bool;
}

/// What `work` gives to [`blocking`], its reads from this node's disk among it, gives way to all other work.
pub async fn in_background<T>(work: impl Future<Output = T>) -> T {
    KIND.scope(KIND.try_get().unwrap_or(Background::Upkeep), work).await
}

/// Whether this task runs [`in_background`], and is no scan.
pub(crate) fn is_upkeep() -> bool {
    KIND.try_get().is_ok_and(|kind| kind == Background::Upkeep)
}

/// Like [`in_background`] for a scan, which also computes between its reads, and so gets a thread. The caller must bound how many are under way.
pub async fn on_background_thread<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let home = Handle::current();
    let scan = move || {
        let mut work = pin!(KIND.scope(Background::Scan, work));
        home.block_on(poll_fn(|context| with_scan_permit(|| work.as_mut().poll(context))))
    };
    in_background(uncounted(scan)).await
}

/// Whether the caller gives way to look-ups, by [`in_background`] or by the priority of its thread.
pub(crate) fn is_background() -> bool {
    KIND.try_get().is_ok() || runtime::niceness() >= crate::node::BULK_NICENESS
}

/// Whether look-ups go before the caller at the archive.
pub(crate) fn can_wait() -> bool {
    CAN_WAIT.try_get().unwrap_or_else(|_| is_background())
}

/// Gives `work` the caller's rank at the archive, on whichever thread it then runs.
pub fn with_callers_rank<T>(work: impl Future<Output = T>) -> impl Future<Output = T> {
    CAN_WAIT.scope(can_wait(), work)
}

/// The thread itself waits. A future could be given the last permit while its scan waits for one to poll it.
fn with_scan_permit<T>(work: impl FnOnce() -> T) -> T {
    let _permit = futures::executor::block_on(tokio::task::unconstrained(SCAN_PERMITS.acquire()));
    work()
}

/// Runs work that takes long away from the async threads.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let kind = KIND.try_get().ok();
    let work = move || if kind == Some(Background::Scan) { with_scan_permit(work) } else { work() };
    run_in(kind.map(|kind| &COMPUTING[kind as usize]), work).await
}

/// As [`blocking`], for work that mostly waits. It takes no permit, so a slow disk holds up no scan that computes.
pub(crate) async fn uncounted<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    run_in(KIND.try_get().ok().map(|_| &*BACKGROUND), work).await
}

/// Without a pool, it runs in that of the caller's runtime.
async fn run_in<T: Send + 'static>(pool: Option<&Pool>, work: impl FnOnce() -> T + Send + 'static) -> T {
    let _waiting = runtime::Activity::Pool.begin();
    let task = match pool {
        Some(pool) => pool.spawn(work),
        None => tokio::task::spawn_blocking(work),
    };
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and will drop this task too.
        Err(_) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::sync::{Arc, Barrier};
    use std::time::Duration;

    #[tokio::test]
    async fn a_burst_of_upkeep_computes_on_few_threads() {
        let compute = || {
            std::thread::sleep(Duration::from_millis(10));
            std::thread::current().id()
        };
        let burst = (0..4 * computing_threads()).map(|_| in_background(blocking(compute)));
        let threads = std::collections::HashSet::<_>::from_iter(futures::future::join_all(burst).await);
        assert!(threads.len() <= computing_threads(), "{} threads", threads.len());
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn all_scans_may_wait_at_once_but_only_one_for_each_core_computes() {
        static COMPUTING: AtomicUsize = AtomicUsize::new(0);
        static MOST: AtomicUsize = AtomicUsize::new(0);
        let compute = || {
            MOST.fetch_max(COMPUTING.fetch_add(1, SeqCst) + 1, SeqCst);
            std::thread::sleep(Duration::from_millis(20));
            COMPUTING.fetch_sub(1, SeqCst);
        };
        let count = runtime::cores() + 16;
        let all_reading = Arc::new(Barrier::new(count));
        let scan = |_| {
            let all_reading = all_reading.clone();
            on_background_thread(async move {
                uncounted(move || all_reading.wait()).await;
                compute();
                futures::future::join(blocking(compute), in_background(blocking(compute))).await;
            })
        };
        let scans = futures::future::join_all((0..count).map(scan));
        tokio::time::timeout(Duration::from_secs(120), scans).await.expect("no scan waits for another's read");
        assert!((1..=runtime::cores()).contains(&MOST.load(SeqCst)), "{MOST:?} computed at once");
    }
}
