//! The first block at which each contract emitted each kind of event. There are millions, so each takes 16 bytes.

use crate::posting::{Kind, Posting};
use corvid::{Address, Height, token::Form};
use dashmap::DashMap;
use serde::{Deserialize, Serialize};

const BLOCK_BYTES: usize = 5;

/// That a contract has emitted a kind of event, as 88 bits of a hash.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fact([u8; 16 - BLOCK_BYTES]);

impl Fact {
    #[inline]
    pub fn new(contract: &Address, kind: Kind, form: Form) -> Self {
        let hash = xxhash_rust::xxh3::xxh3_128_with_seed(contract.as_slice(), (kind as u64) << 8 | form as u64);
        Self(*hash.to_le_bytes().first_chunk().expect("11 of 16 bytes"))
    }

    /// What a posting in the list of emitters says.
    pub fn of(contract: &Address, posting: &Posting) -> Self {
        Self::new(contract, posting.kind, posting.form)
    }
}

/// It takes only signed blocks, which never change. So it only grows, in any order and while it is read.
#[derive(Default)]
pub struct FirstBlocks(DashMap<Fact, [u8; BLOCK_BYTES], foldhash::fast::RandomState>);

impl FirstBlocks {
    /// Gives the first block that is known now.
    pub fn note(&self, fact: Fact, block: Height) -> Height {
        assert!(block >> (8 * BLOCK_BYTES) == 0, "no ledger holds 2^40 blocks");
        let short = *block.to_le_bytes().first_chunk().expect("5 of 8 bytes");
        let mut first = self.0.entry(fact).or_insert(short);
        if block < widen(*first) {
            *first = short;
        }
        widen(*first)
    }

    #[inline]
    pub fn get(&self, fact: Fact) -> Option<Height> {
        self.0.get(&fact).map(|first| widen(*first))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Fact, Height)> {
        self.0.iter().map(|entry| (*entry.key(), widen(*entry.value())))
    }

    /// Forgets everything, and frees the memory.
    pub fn clear(&self) {
        self.0.clear();
        self.0.shrink_to_fit();
    }
}

#[inline]
fn widen([a, b, c, d, e]: [u8; BLOCK_BYTES]) -> Height {
    Height::from_le_bytes([a, b, c, d, e, 0, 0, 0])
}
