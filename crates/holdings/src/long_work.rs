//! Where matching and the making of reports run. One such step may take a minute, so none has a thread that others wait for.

use reconciliation::stop::Wanted;
use runtime::Pool;
use std::sync::LazyLock;

/// Work on fewer rows is over too soon to matter to others.
pub const LONG_WORK_ROWS: usize = 2048;

/// It gives way to large answers, and shares the cores with backfill.
const NICENESS: i32 = 10;

/// The requests' turns and memory bound its threads.
static THREADS: LazyLock<Pool> = LazyLock::new(|| Pool::new("long-work", NICENESS, Pool::MANY_THREADS));

/// Runs `work`, which goes through about `rows`. If this is dropped, the work ends at its next
/// [checkpoint](reconciliation::stop::checkpoint).
pub async fn long_work<T: Send + 'static>(rows: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    let wanted = Wanted::default();
    let work = wanted.guard(work);
    let outcome = if rows < LONG_WORK_ROWS { store::blocking(work).await } else { THREADS.run(work).await };
    outcome.expect("it is still wanted")
}
