//! Where matching and the making of reports run. One such step may take a minute, so none has a thread that others wait for.

use reconciliation::stop::Wanted;
use std::sync::LazyLock;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

/// Work on fewer rows is over too soon to matter to others.
pub const LONG_WORK_ROWS: usize = 2048;

/// It gives way to large answers, and shares the cores with backfill.
const NICENESS: i32 = 10;

/// The requests' turns and memory bound its threads.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut pool = Builder::new_current_thread();
    pool.thread_name("long-work").on_thread_start(|| store::lower_priority(NICENESS));
    pool.build().expect("it opens nothing")
});

/// Runs `work`, which goes through about `rows`. If this is dropped, the work ends at its next
/// [checkpoint](reconciliation::stop::checkpoint).
pub async fn long_work<T: Send + 'static>(rows: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    let (wanted, mut task) = (Wanted::default(), JoinSet::new());
    let outcome = if rows < LONG_WORK_ROWS {
        store::blocking(wanted.guard(work)).await
    } else {
        task.spawn_blocking_on(wanted.guard(work), THREADS.handle());
        task.join_all().await.remove(0)
    };
    outcome.expect("it is still wanted")
}
