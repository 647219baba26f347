//! Ranges of tokens. A large fund is summed one at a time, each on another node, and a page reads only its own.

use corvid::Address;
use serde::{Deserialize, Serialize};

/// The tokens are cut into this many ranges at most, by their first bits. Uneven addresses cost only time.
pub const FINEST: usize = 64;

/// Neighbours among the finest ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard {
    pub(crate) first: u8,
    pub(crate) last: u8,
}

impl Shard {
    pub const ALL: Shard = Shard { first: 0, last: FINEST as u8 - 1 };

    /// All tokens in order, in at least `count` shards if there can be so many.
    pub fn split(count: usize) -> Vec<Shard> {
        let width = FINEST / count.min(FINEST).next_power_of_two();
        (0..FINEST).step_by(width).map(|first| Shard { first: first as u8, last: (first + width - 1) as u8 }).collect()
    }

    pub fn has(self, token: &Address) -> bool {
        (self.first..=self.last).contains(&finest_of(token))
    }

    /// Whether all of its tokens are lower.
    pub fn is_below(self, token: &Address) -> bool {
        self.last < finest_of(token)
    }
}

#[inline]
pub(crate) fn finest_of(token: &Address) -> u8 {
    token[0] / (256 / FINEST) as u8
}
