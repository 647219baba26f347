//! The memory that all queries on a node share.

mod copying;
pub(crate) mod values;

pub(crate) use copying::{Copying, Seen};

use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryLimit, MemoryPool, MemoryReservation};
use std::fmt;

/// A step that can spill is not made to while it has less than this part of the pool. It would write too many files.
const LEAST_SHARE: usize = 64;
/// Nor while it has room for only a few batches. An aggregate needs that much to total what it spilled, and by then it
/// can spill no more, though it still says that it can.
const LEAST_BYTES: usize = 8 << 20;
/// The spilled files that one step merges at once. With no limit, a sort's merge takes all that is free.
pub(crate) const MERGED_FILES: usize = 16;

/// First come, first served, but large sorts and aggregates spill once half is taken. Merging what they spilled needs
/// memory too, as do joins, and those cannot give way.
#[derive(Debug)]
pub(crate) struct Pool {
    all: GreedyMemoryPool,
    bytes: usize,
}

impl Pool {
    pub fn new(bytes: usize) -> Self {
        Self { all: GreedyMemoryPool::new(bytes), bytes }
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.all.fmt(f)
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "queries"
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.all.grow(reservation, bytes)
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.all.shrink(reservation, bytes)
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let is_large = reservation.size() + bytes > LEAST_BYTES.max(self.bytes / LEAST_SHARE);
        if reservation.consumer().can_spill() && is_large && self.reserved() + bytes > self.bytes / 2 {
            return resources_err!("half of the memory for queries is taken");
        }
        self.all.try_grow(reservation, bytes)
    }

    fn reserved(&self) -> usize {
        self.all.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.all.memory_limit()
    }
}
