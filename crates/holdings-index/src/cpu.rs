//! Where a question's computing runs, so that a large answer never holds up a small one.

use crate::shard::Shard;
use std::{num::NonZero, sync::LazyLock};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

/// Less than this is worked through on the async thread. It takes less time than changing threads.
const INLINE_BYTES: usize = 32 << 10;

/// An answer is large if all its shards together have about this much.
const LARGE_BYTES: usize = 4 << 20;

/// Large answers give way to small ones, and backfill and wide SQL give way to them.
pub const LARGE_NICENESS: i32 = 5;

/// Some cores are left free, since a thread that wakes may otherwise wait for another's time slice to end.
static LARGE: LazyLock<Runtime> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let mut pool = Builder::new_current_thread();
    pool.thread_name("large-answers").max_blocking_threads(cores - cores / 4);
    pool.on_thread_start(|| store::lower_priority(LARGE_NICENESS)).build().expect("it opens nothing")
});

/// Runs `work`, which goes through about `bytes`.
pub(crate) async fn blocking_unless_small<T: Send + 'static>(
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes < INLINE_BYTES { work() } else { store::blocking(work).await }
}

/// Runs `work`, which goes through `bytes` of one shard. If it is dropped before its turn, it never runs.
pub async fn compute<T: Send + 'static>(bytes: usize, shard: Shard, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes * shard.in_whole() < LARGE_BYTES {
        return blocking_unless_small(bytes, work).await;
    }
    let mut task = JoinSet::new();
    task.spawn_blocking_on(work, LARGE.handle());
    task.join_all().await.remove(0)
}
