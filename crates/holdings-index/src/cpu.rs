//! Where a question's computing runs, so that a large answer never holds up a small one.

use accounts::token_range::TokenRange;
use runtime::Pool;
use std::sync::LazyLock;

/// Less than this is worked through on the async thread. It takes less time than changing threads.
const INLINE_BYTES: usize = 32 << 10;

/// An answer is large if all its shards together have about this much.
const LARGE_BYTES: usize = 4 << 20;

/// Large answers give way to small ones, and backfill and wide SQL give way to them.
pub const LARGE_NICENESS: i32 = 5;

static LARGE: LazyLock<Pool> = LazyLock::new(|| Pool::new("large-answers", LARGE_NICENESS, runtime::most_cores()));

/// Runs `work`, which goes through about `bytes`.
pub(crate) async fn blocking_unless_small<T: Send + 'static>(
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes < INLINE_BYTES { work() } else { store::blocking(work).await }
}

/// Runs `work`, which goes through `bytes` of one shard. If it is dropped before its turn, it never runs.
pub async fn compute<T: Send + 'static>(
    bytes: usize,
    shard: TokenRange,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes * shard.in_whole() < LARGE_BYTES {
        return blocking_unless_small(bytes, work).await;
    }
    LARGE.run(work).await
}
