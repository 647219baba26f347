//! A checksum of changes to balances, by which written sections are held against the transfers that they came from.

use crate::Amount;
use crate::section::{Excerpt, Malformed, rank};
use corvid::{Address, Height, U256, token::Form};
use foldhash::fast::FixedState;
use std::hash::BuildHasher;

/// The sum of a hash of every change, so their order does not matter.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Changes(u64);

impl Changes {
    /// Those that the postings of each definition's section make.
    pub fn of(sections: &[Excerpt]) -> Result<Self, Malformed> {
        let mut changes = Self::default();
        for (definition, excerpt) in (0..).zip(sections) {
            excerpt.each_posting(
                #[inline(always)]
                |token, item, posting| {
                    if !posting.kind.is_count() {
                        let asset = asset(token, item, posting.form);
                        changes.add(definition, asset, posting.source, posting.effective, size(posting.change()));
                    }
                },
            )?;
        }
        Ok(changes)
    }

    #[inline(always)]
    pub fn add(&mut self, definition: u32, asset: u64, source: Height, effective: Height, size: u64) {
        let hash = FixedState::default().hash_one((u64::from(definition), asset, source, effective));
        self.0 = self.0.wrapping_add(hash.wrapping_mul(size));
    }
}

#[inline(always)]
pub fn asset(token: &Address, item: Option<&U256>, form: Form) -> u64 {
    // Tuples are hashed in registers.
    let of_item = |id: &U256| FixedState::default().hash_one(<(_, _, _, _)>::from(id.into_limbs()));
    FixedState::default().hash_one((rank(token), form as u8)) ^ item.map_or(0, of_item)
}

/// An event of no amount still changes the count.
#[inline(always)]
pub fn size((amount, count): (Amount, i64)) -> u64 {
    amount.digest().wrapping_add((count as u64).wrapping_mul(2))
}
