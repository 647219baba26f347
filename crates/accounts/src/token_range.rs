//! Ranges of tokens. A large fund is summed one at a time, each on another node, and a page reads only its own.

use corvid::Address;
use serde::{Deserialize, Serialize};

/// The tokens are cut into this many ranges at most, by their first bits. Uneven addresses cost only time.
pub const FINEST: usize = 64;

/// Neighbours among the finest ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenRange {
    pub first: u8,
    pub last: u8,
    /// Whether the tokens come with their ERC-721 and ERC-1155 items.
    pub has_items: bool,
}

impl TokenRange {
    pub const ALL: TokenRange = TokenRange { first: 0, last: FINEST as u8 - 1, has_items: true };
    pub const WITHOUT_ITEMS: TokenRange = TokenRange { has_items: false, ..Self::ALL };

    /// All tokens in order, in at least `count` shards if there can be so many.
    pub fn split(count: usize) -> Vec<TokenRange> {
        let width = FINEST / count.min(FINEST).next_power_of_two();
        (0..FINEST)
            .step_by(width)
            .map(|first| TokenRange { first: first as u8, last: (first + width - 1) as u8, ..Self::ALL })
            .collect()
    }

    /// How many of its width have all tokens.
    pub fn in_whole(self) -> usize {
        FINEST / usize::from(self.last - self.first + 1)
    }

    /// The finest ranges that it is made of.
    pub fn finest(self) -> impl Iterator<Item = TokenRange> {
        (self.first..=self.last).map(move |nth| TokenRange { first: nth, last: nth, ..self })
    }

    #[inline]
    pub fn has(self, token: &Address) -> bool {
        (self.first..=self.last).contains(&finest_of(token))
    }

    /// Whether all of its tokens are lower.
    pub fn is_below(self, token: &Address) -> bool {
        self.last < finest_of(token)
    }
}

#[inline]
pub fn finest_of(token: &Address) -> u8 {
    token[0] / (256 / FINEST) as u8
}
