//! A set of addresses that is tried against every address of a backfill.

use crate::Key;
use corvid::Address;

/// A Bloom filter of about 16 bits an address. It passes one in a hundred of the others.
#[derive(Clone)]
pub struct Watch {
    words: Vec<u64>,
    len: usize,
}

impl Default for Watch {
    fn default() -> Self {
        Self::with_room(0)
    }
}

impl Extend<Address> for Watch {
    fn extend<I: IntoIterator<Item = Address>>(&mut self, addresses: I) {
        addresses.into_iter().for_each(|address| {
            let (word, bits) = self.place(Key::Address(address).fingerprint());
            self.words[word] |= bits;
            self.len += 1;
        });
    }
}

impl Watch {
    pub fn new(addresses: impl ExactSizeIterator<Item = Address>) -> Self {
        let mut watch = Self::with_room(addresses.len());
        watch.extend(addresses);
        watch
    }

    pub fn with_room(addresses: usize) -> Self {
        Self { words: vec![0; addresses / 4 + 1], len: 0 }
    }

    /// Whether it would still pass few others.
    pub fn has_room_for(&self, more: usize) -> bool {
        self.len + more <= 5 * self.words.len()
    }

    /// Takes the fingerprint of a [`Key::Address`].
    #[inline]
    pub fn may_have(&self, fingerprint: u64) -> bool {
        let (word, bits) = self.place(fingerprint);
        self.words[word] & bits == bits
    }

    #[inline(always)]
    pub(crate) fn test_each(&self, fingerprints: &[u64], passes: &mut [bool]) {
        for (passes, &fingerprint) in passes.iter_mut().zip(fingerprints) {
            *passes = self.may_have(fingerprint);
        }
    }

    /// What [`Watch::may_have`] loads, for prefetching. The filter is seldom in the cache.
    #[inline]
    pub fn word_of(&self, fingerprint: u64) -> &u64 {
        &self.words[self.place(fingerprint).0]
    }

    /// An address's three bits are in one word.
    #[inline]
    fn place(&self, hash: u64) -> (usize, u64) {
        let word = (u128::from(hash).wrapping_mul(self.words.len() as u128) >> 64) as usize;
        (word, 1 << (hash & 63) | 1 << (hash >> 6 & 63) | 1 << (hash >> 12 & 63))
    }
}
