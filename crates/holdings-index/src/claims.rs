//! The way from a wallet to the definitions that ever own it.

use crate::definition::{Definition, end_of};
use crate::section::rank;
use corvid::{Address, Span};
use itertools::Itertools;
use segment::{Key, Watch};
use std::sync::Arc;

/// The blocks over which one of a roster's definitions owns a wallet.
#[derive(Clone, Copy)]
pub struct Claim {
    wallet: Address,
    pub definition: u32,
    pub blocks: Span,
}

/// Few of the addresses looked up are claimed, and a filter that fits the processor's cache turns the others away.
pub struct Claims {
    pub watch: Arc<Watch>,
    /// The most claims that any wallet has.
    pub most_on_one: usize,
    /// By the hash of the wallet.
    claims: Vec<Claim>,
    /// For each equal part of the hashes' range, the first claim at or above it.
    buckets: Vec<u32>,
}

impl Claims {
    pub fn of(definitions: &[Arc<Definition>]) -> Self {
        let mut all = Vec::new();
        for (definition, owner) in (0..).zip(definitions) {
            all.extend(owner.stakes.iter().map(|stake| {
                let (wallet, blocks) = (stake.wallet, Span::new(stake.from_block, end_of(stake)));
                (Key::Address(wallet).fingerprint(), Claim { wallet, definition, blocks })
            }));
        }
        all.sort_unstable_by_key(|&(hash, claim)| (hash, rank(&claim.wallet), claim.definition, claim.blocks));
        let (watch, count) = (Arc::new(Watch::new(all.iter().map(|(_, claim)| claim.wallet))), all.len() + 1);
        let mut buckets = vec![0; count + 1];
        all.iter().for_each(|&(hash, _)| buckets[part(hash, count) + 1] += 1);
        (0..count).for_each(|nth| buckets[nth + 1] += buckets[nth]);
        let most_on_one = all.chunk_by(|a, b| a.1.wallet == b.1.wallet).map(<[_]>::len).max().unwrap_or(0);
        Self { watch, most_on_one, claims: all.into_iter().map(|(_, claim)| claim).collect(), buckets }
    }

    /// Gives `each` the claims on each of `wallets` that has any, in order, under its place among them.
    ///
    /// It goes in passes with no branch on what they load, so that the processor waits for many cache misses at once.
    pub fn on_each<'s, 'a>(
        &'s self,
        wallets: impl ExactSizeIterator<Item = &'a Address>,
        mut each: impl FnMut(usize, &'s [Claim]),
    ) {
        let mut wallets = wallets.enumerate();
        let mut passed = [(0, 0, &Address::ZERO); 256];
        while wallets.len() > 0 && !self.claims.is_empty() {
            let mut count = 0;
            for (nth, wallet) in wallets.by_ref().take(passed.len()) {
                let hash = Key::Address(*wallet).fingerprint();
                passed[count] = (nth, hash, wallet);
                count += usize::from(self.watch.may_have(hash));
            }
            let passed = &passed[..count];
            let ends = passed
                .iter()
                .map(|&(_, hash, _)| self.bucket(hash))
                .flat_map(|it| [it.start, it.end.saturating_sub(1)]);
            let touch = |claim: &Claim| u64::from(claim.wallet[0]) ^ claim.blocks.start;
            std::hint::black_box(ends.filter_map(|nth| self.claims.get(nth)).fold(0, |all, claim| all ^ touch(claim)));
            let claimed = passed.iter().map(|&(nth, hash, wallet)| (nth, self.find(hash, wallet)));
            claimed.filter(|(_, claims)| !claims.is_empty()).for_each(|(nth, claims)| each(nth, claims));
        }
    }

    #[inline]
    fn bucket(&self, hash: u64) -> std::ops::Range<usize> {
        let nth = part(hash, self.buckets.len() - 1);
        self.buckets[nth] as usize..self.buckets[nth + 1] as usize
    }

    #[inline]
    fn find(&self, hash: u64, wallet: &Address) -> &[Claim] {
        let mut by_wallet = self.claims[self.bucket(hash)].chunk_by(|a, b| a.wallet == b.wallet);
        by_wallet.find(|same| same[0].wallet == *wallet).unwrap_or_default()
    }

    /// Sorted and distinct.
    pub fn wallets(&self) -> Vec<Address> {
        self.claims.iter().map(|claim| claim.wallet).dedup().sorted_unstable().collect()
    }
}

/// Which of `count` equal parts of its range a hash is in.
#[inline]
pub fn part(hash: u64, count: usize) -> usize {
    ((u128::from(hash) * count as u128) >> 64) as usize
}
