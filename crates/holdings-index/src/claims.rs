//! The way from a wallet to the definitions that ever own it.

use crate::definition::{Definition, end_of};
use crate::section::rank;
use corvid::{Address, Span};
use itertools::Itertools;
use std::sync::Arc;

/// The blocks over which one of a roster's definitions owns a wallet.
#[derive(Clone, Copy)]
pub struct Claim {
    pub definition: u32,
    pub blocks: Span,
}

/// Everything is in address order, as a segment's accounts are, so looking all of those up reads memory in sequence.
pub struct Claims {
    claims: Vec<Claim>,
    /// The wallet of each claim.
    wallets: Vec<Address>,
    /// For each value of an address's leading bits, the first claim at or above it.
    buckets: Vec<u32>,
    shift: u32,
}

impl Claims {
    pub fn of(definitions: &[Arc<Definition>]) -> Self {
        let mut all = Vec::new();
        for (definition, owner) in (0..).zip(definitions) {
            let blocks = |stake: &ledger::Ownership| Span::new(stake.from_block, end_of(stake));
            all.extend(owner.stakes.iter().map(|stake| (stake.wallet, Claim { definition, blocks: blocks(stake) })));
        }
        all.sort_by_key(|(wallet, _)| rank(wallet));
        // With four buckets to a claim, most addresses that nobody owns find an empty one.
        let count = (all.len() * 4).next_power_of_two().max(2);
        let shift = u64::BITS - count.ilog2();
        let mut buckets = vec![0; count + 1];
        all.iter().for_each(|(wallet, _)| buckets[(rank(wallet).0 >> shift) as usize + 1] += 1);
        (0..count).for_each(|nth| buckets[nth + 1] += buckets[nth]);
        let (wallets, claims) = all.into_iter().unzip();
        Self { claims, wallets, buckets, shift }
    }

    #[inline]
    pub fn on(&self, wallet: &Address) -> &[Claim] {
        let wanted = rank(wallet);
        let bucket = (wanted.0 >> self.shift) as usize;
        let (start, end) = (self.buckets[bucket] as usize, self.buckets[bucket + 1] as usize);
        if start == end {
            return &[];
        }
        let first = start + self.wallets[start..end].partition_point(|other| rank(other) < wanted);
        &self.claims[first..][..self.wallets[first..end].iter().take_while(|other| rank(other) == wanted).count()]
    }

    /// Sorted and distinct.
    pub fn wallets(&self) -> Vec<Address> {
        self.wallets.iter().copied().dedup().collect()
    }
}
