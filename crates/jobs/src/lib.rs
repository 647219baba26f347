//! Maintenance jobs: work that nobody asks for, such as compaction, merges and repair.
//!
//! Nothing hands jobs out. Each node works out from its own view what is due, and keeps the jobs that `assignment` gives
//! it. A [`Runner`] does those a few at a time, each under a lease ([`leased`]). What a node leaves undone is still due in
//! the next view, so no queue has to survive a crash.

mod assignment;
mod runner;

pub use assignment::{Stalls, falls_to, head_start, in_order, place, rendezvous_hash, scatter, worker_order};
pub use runner::{Runner, Worker};

use ledger::{Grant, Ledger, LedgerError, Task};
use std::sync::Arc;

/// Does `work` under a new lease on `task`. If it does not commit, the lease is given up at once.
pub async fn leased<T, E: From<LedgerError>>(
    ledger: &Arc<dyn Ledger>,
    task: Task,
    work: impl AsyncFnOnce(&Grant) -> Result<T, E>,
) -> Result<T, E> {
    let grant = Grant::acquire(ledger, Some(task)).await?;
    let result = work(&grant).await;
    grant.release().await;
    result
}
