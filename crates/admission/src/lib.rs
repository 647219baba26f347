//! Shares a node among its users. `docs/limits.md` describes it as they see it.
//!
//! [`Turns`] decide whose work runs next, and a [`Budget`] how much memory or how many connections each may hold.
//! A [`Meter`] measures what blocking work takes, and stops it. A [`Backstop`] acts on the memory that the process really has.
//!
//! Every task has an owner: see [`spawn`] and [`outlive`]. Work that must wait for its turn takes a [`FairSemaphore`], and jobs reserve [`JobMemory`].

mod allocator;
mod backstop;
mod budget;
mod fair;
mod job_memory;
mod meter;
mod tasks;
mod turns;

pub use allocator::CountingAllocator;
pub use backstop::{Backstop, Gauge, Usage};
pub use budget::{Account, Budget, Held};
pub use fair::{FairSemaphore, Permit};
pub use job_memory::{JobMemory, WORKER_BYTES};
pub use meter::{Halt, Meter, Metered, checkpoint};
pub use tasks::{Task, current_user, outlive, spawn, spawn_on};
pub use turns::{Arrival, Congestion, Limits, Paused, Turn, Turns};

/// Nothing was done, and the same request may succeed a moment later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node is busy: {0}. Ask again, or ask another")]
pub struct Busy(String);
