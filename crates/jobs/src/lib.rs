//! Maintenance jobs: work that nobody asks for, such as compaction, merges and repair.
//!
//! Nothing hands jobs out. Each node works out from its own view what is due, and keeps the jobs that `assignment` gives
//! it. A [`Runner`] does those a few at a time, each under a lease. What a node leaves undone is still due in the next view,
//! so no queue has to survive a crash.
//!
//! A node that is up and gets nothing done stalls nobody. Others take turns at a job that it does not begin (`assignment`),
//! race it for one that it holds too long (`leases`), and plan in its place (`planner`). It then comes last for a while (`rest`).

mod assignment;
mod leases;
mod planner;
mod rest;
mod runner;
mod setback;

pub use assignment::{
    Stalls, Workers, falls_to, head_start, in_growing_turns, in_order, place, rendezvous_hash, scatter, worker_order,
};
pub use leases::{Leases, leased};
pub use planner::{Pace, Planner, keep_planning};
pub use runner::{Runner, Worker};
pub use setback::{Panicked, Setback, caught};

use ledger::{Ledger, State};
use std::time::Duration;
use tokio::time::sleep;

/// How often a node looks at how jobs under way are getting on.
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// The least time that a node has for a job before it counts as holding that up.
const PATIENCE: Duration = Duration::from_secs(5);

/// Drops `work` soon after a view shows that it `is_vain`. Its own commit looks the same, so it has a moment more to end.
async fn unless<T>(ledger: &dyn Ledger, is_vain: impl Fn(&State) -> bool, work: impl Future<Output = T>) -> Option<T> {
    let vain = async {
        loop {
            let was_vain = is_vain(&ledger.view());
            sleep(WATCH_INTERVAL).await;
            if was_vain && is_vain(&ledger.view()) {
                return;
            }
        }
    };
    tokio::select! {
        biased;
        done = work => Some(done),
        () = vain => None,
    }
}
