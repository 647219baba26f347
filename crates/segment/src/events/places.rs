//! Lists of where words stand in a body.
//!
//! Events of all kinds are mixed at random, so a loop over one event's words is mispredicted. Instead each event adds its
//! addresses to one list and its other words to another, and each list then gets a short loop of its own.

use crate::decode::types::WORD;
use fearless_simd::{prelude::*, u32x8};

/// The words of an event that are listed at once. Few events have more.
pub const GROUP: usize = 8;
/// A list is full at this length, when its words are still in the nearest cache.
const FULL: usize = 256;

#[repr(align(32))]
struct Offsets([[u32; GROUP]; 1 << GROUP]);

/// For each set of a group's words, where they start in it.
static OFFSETS: Offsets = {
    let (mut offsets, mut nth) = ([[0; GROUP]; 1 << GROUP], 0usize);
    while nth < GROUP << GROUP {
        let (set, slot) = (nth / GROUP, nth % GROUP);
        offsets[set][(set & ((1 << slot) - 1)).count_ones() as usize] = (slot * WORD) as u32;
        nth += 1;
    }
    Offsets(offsets)
};

/// Writes the members of a set, each plus `first`, to the start of `out`. It writes a whole group's worth.
#[inline(always)]
pub fn list(simd: impl Simd, set: u8, first: usize, out: &mut [u32]) {
    let members = u32x8::load_array_ref(simd, &OFFSETS.0[usize::from(set)]) >> WORD.ilog2();
    (members + first as u32).store_slice(&mut out[..GROUP]);
}

/// The set of a group's first `words`, or of all.
#[inline(always)]
pub fn first(words: usize) -> u8 {
    !(u32::MAX << words.min(GROUP)) as u8
}

/// The words of one kind.
pub struct Places {
    /// Where each stands in the body, and in its column.
    at: [u32; FULL + GROUP],
    nth: [u32; FULL + GROUP],
    len: usize,
}

impl Places {
    #[inline(always)]
    pub fn new() -> Self {
        Self { at: [0; _], nth: [0; _], len: 0 }
    }

    /// Adds a set of the words from `at` on, the first of which is its column's `nth`. The list must not be full.
    #[inline(always)]
    pub fn push(&mut self, simd: impl Simd, set: u8, at: usize, nth: usize) {
        let (len, places) = (self.len % FULL, u32x8::load_array_ref(simd, &OFFSETS.0[usize::from(set)]));
        (places + at as u32).store_slice(&mut self.at[len..][..GROUP]);
        (u32x8::load_array(simd, [0, 1, 2, 3, 4, 5, 6, 7]) + nth as u32).store_slice(&mut self.nth[len..][..GROUP]);
        self.len = len + set.count_ones() as usize;
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.len >= FULL
    }

    /// Gives each word's two places.
    #[inline(always)]
    pub fn take(&mut self) -> (&[u32], &[u32]) {
        let len = std::mem::take(&mut self.len);
        (&self.at[..len], &self.nth[..len])
    }
}
