//! Keeps large reads out of the way of small ones, and one user's out of the way of another's.

use admission::FairSemaphore;
use serde::{Deserialize, Serialize};

/// Reads that a look-up has under way, and all look-ups' scans together. They wait mostly for the disk.
const LOOK_UPS_AT_ONCE: usize = 64;

/// Single pages that only the archive has. Each takes a hundred times as long, and must not hold up the others.
const ARCHIVED_AT_ONCE: usize = 256;

/// A piece of work that holds a whole segment or much of a shard in memory counts as so many small ones.
const HEAVY: usize = 4;

/// Each has turns of its own on every node, so none waits behind another. All but look-ups run at a low priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    /// A question that reads little, as most wallets' do.
    LookUp,
    /// One about thousands of accounts or pages.
    Large,
    /// A job, or a scan that keeps the whole cluster busy.
    Background,
}

impl Class {
    pub fn of_scan(is_long: bool) -> Self {
        if is_long { Self::Background } else { Self::Large }
    }

    pub fn patience(self) -> store::Patience {
        if self == Self::LookUp { store::Patience::LookUp } else { store::Patience::Scan }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Weight {
    Light,
    Heavy,
    /// Light, and waits for the archive.
    Archived,
}

pub struct Turns {
    /// For each class, its own and those for the archive.
    slots: [[FairSemaphore; 2]; 3],
    /// Of a class that is not look-ups.
    width: usize,
}

impl Turns {
    pub fn new() -> Self {
        let width = HEAVY * (runtime::cores() / 2).clamp(4, 8);
        let archived = ARCHIVED_AT_ONCE / HEAVY;
        let widths = [[LOOK_UPS_AT_ONCE, ARCHIVED_AT_ONCE], [width, archived], [width, archived]];
        Self { slots: widths.map(|pair| pair.map(|width| FairSemaphore::new(width, width))), width }
    }

    /// How many pieces one call should have under way or waiting. So calls take turns, and a long one holds up no other.
    pub fn width(&self, class: Class, weight: Weight) -> usize {
        match (class, weight) {
            (_, Weight::Archived) | (Class::LookUp, Weight::Light) => LOOK_UPS_AT_ONCE,
            (_, Weight::Light) => self.width,
            (_, Weight::Heavy) => self.width / HEAVY,
        }
    }

    pub async fn run<T: Send + 'static>(
        &self,
        (class, user): (Class, &str),
        weight: Weight,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let slots = &self.slots[class as usize][usize::from(weight == Weight::Archived)];
        let turn = slots.acquire(user, if weight == Weight::Heavy { HEAVY } else { 1 }).await;
        // A thread cannot be stopped, so the turn goes with the work, and outlasts a caller that gives up.
        let work = Box::pin(async move { (work.await, turn).0 });
        if class == Class::LookUp { work.await } else { store::on_background_thread(work).await }
    }
}
