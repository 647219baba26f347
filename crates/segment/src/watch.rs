//! A set of addresses that is tried against every address of a backfill.

use crate::Key;
use corvid::Address;

/// A Bloom filter of about 16 bits an address, which fits the processor's cache. It passes one in a hundred of the others.
pub struct Watch(Vec<u64>);

impl Watch {
    pub fn new(addresses: impl ExactSizeIterator<Item = Address>) -> Self {
        let mut watch = Self(vec![0; addresses.len() / 4 + 1]);
        for address in addresses {
            let (word, bits) = watch.place(Key::Address(address).fingerprint());
            watch.0[word] |= bits;
        }
        watch
    }

    /// Takes the fingerprint of a [`Key::Address`].
    #[inline]
    pub fn may_have(&self, fingerprint: u64) -> bool {
        let (word, bits) = self.place(fingerprint);
        self.0[word] & bits == bits
    }

    /// The same for many. The filter has left the cache since the last page, and a loop that only loads waits for most at once.
    pub(crate) fn may_have_each(&self, fingerprints: &[u64]) -> Vec<bool> {
        let places: Vec<usize> = fingerprints.iter().map(|&it| self.place(it).0).collect();
        let words: Vec<u64> = places.into_iter().map(|word| self.0[word]).collect();
        words.iter().zip(fingerprints).map(|(word, &it)| !word & self.place(it).1 == 0).collect()
    }

    /// An address's three bits are in one word.
    #[inline]
    fn place(&self, hash: u64) -> (usize, u64) {
        let word = (u128::from(hash).wrapping_mul(self.0.len() as u128) >> 64) as usize;
        (word, 1 << (hash & 63) | 1 << (hash >> 6 & 63) | 1 << (hash >> 12 & 63))
    }
}
