//! The memory that all queries on a node share.

mod copying;
mod spill_folder;
pub(crate) mod spilling;
pub(crate) mod waits;

pub(crate) use copying::{Copying, Seen};

use admission::Account;
use datafusion::common::{Result, resources_datafusion_err, resources_err};
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation};
use std::fmt;

/// A step that can spill is not made to while it has less than this part of the pool. It would write too many files.
const LEAST_SHARE: usize = 64;
/// Nor while it has room for only a few batches. An aggregate needs that much to total what it spilled, and by then it
/// can spill no more, though it still says that it can.
const LEAST_BYTES: usize = 8 << 20;

/// One user's part of the node's memory budget, as DataFusion reserves it.
///
/// Large sorts and aggregates spill once half of what one user may have is taken, by anyone. Merging what they spilled
/// needs memory too, as do joins, and those cannot give way.
#[derive(Debug)]
pub(crate) struct Pool(pub Account);

impl fmt::Display for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {} bytes", self.0.used(), self.0.limit())
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "queries"
    }

    fn grow(&self, _: &MemoryReservation, bytes: usize) {
        self.0.take(bytes)
    }

    fn shrink(&self, _: &MemoryReservation, bytes: usize) {
        self.0.give_back(bytes)
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let is_large = reservation.size() + bytes > LEAST_BYTES.max(self.0.limit() / LEAST_SHARE);
        if reservation.consumer().can_spill() && is_large && self.0.used_by_all() + bytes > self.0.limit() / 2 {
            return resources_err!("half of the memory for queries is taken");
        }
        self.0.try_take(bytes).map_err(|busy| resources_datafusion_err!("{busy}"))
    }

    fn reserved(&self) -> usize {
        self.0.used()
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.0.limit())
    }
}
