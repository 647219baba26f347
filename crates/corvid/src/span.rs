use crate::Height;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The blocks from `start` up to, and not including, `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    pub start: Height,
    pub end: Height,
}

impl Span {
    pub const fn new(start: Height, end: Height) -> Self {
        Self { start, end }
    }

    pub const fn single(block: Height) -> Self {
        Self::new(block, block + 1)
    }

    pub const fn len(self) -> u64 {
        self.end.saturating_sub(self.start)
    }

    pub const fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// The highest block of a span that is not empty.
    pub const fn last(self) -> Height {
        self.end - 1
    }

    pub const fn contains(self, block: Height) -> bool {
        self.start <= block && block < self.end
    }

    pub const fn covers(self, other: Span) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub const fn overlaps(self, other: Span) -> bool {
        self.start < other.end && other.start < self.end
    }

    pub const fn heights(self) -> std::ops::Range<Height> {
        self.start..self.end
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{}", self.start, self.end)
    }
}
