//! The ledger's part of the locator, which says on which pages a key may be.
//!
//! Its runs name pages by their blocks, so no rewrite of a segment makes one wrong.

pub use crate::runs::Shape;
use crate::runs::Summed;
use serde::{Deserialize, Serialize};

pub type Run = crate::runs::Run<Checksum>;
pub type Runs = crate::runs::Runs<Checksum>;

/// An order-free sum over pairs of a hash and a page number, which can follow a renumbering of the pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    sum: u64,
    /// The sum of each hash times its page number.
    moment: u64,
}

impl Tally {
    #[inline]
    pub fn add(&mut self, hash: u64, page: u32) {
        self.count = self.count.wrapping_add(1);
        self.sum = self.sum.wrapping_add(hash);
        self.moment = self.moment.wrapping_add(hash.wrapping_mul(page.into()));
    }

    fn join(&mut self, other: Self, first_page: u64) {
        self.count = self.count.wrapping_add(other.count);
        self.sum = self.sum.wrapping_add(other.sum);
        self.moment = self.moment.wrapping_add(other.moment).wrapping_add(other.sum.wrapping_mul(first_page));
    }
}

/// Of a run's entries, and of its pages' spans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub entries: Tally,
    pub pages: Tally,
}

impl Checksum {
    fn join(&mut self, other: Self, first_page: u64) {
        self.entries.join(other.entries, first_page);
        self.pages.join(other.pages, first_page);
    }
}

impl Summed for Checksum {
    /// Its pages are numbered on from these.
    fn append(&mut self, input: Self) {
        self.join(input, self.pages.count);
    }

    fn add_shard(&mut self, shard: Self) {
        self.join(shard, 0);
    }

    fn entries(&self) -> u64 {
        self.entries.count
    }

    fn fits(shape: Shape, inputs: &[Shape]) -> bool {
        shape.pages > 0 && inputs.iter().map(|input| u64::from(input.pages)).sum::<u64>() == shape.pages.into()
    }
}
