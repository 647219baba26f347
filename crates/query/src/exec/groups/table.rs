//! A hash table that numbers short keys in the order in which they first come.
//!
//! Keys are new or known at random, and a library's table takes a branch on that. Here both take the same steps.

use datafusion::common::{Result, internal_err};
use foldhash::fast::RandomState;
use std::hash::{BuildHasher, Hasher};
use std::hint::{black_box, select_unpredictable};

/// The buckets of so many rows are fetched from memory side by side, before any is searched.
const ROWS_AT_ONCE: usize = 256;
const SLOTS: usize = 6;
/// The most on average. One bucket in sixty is then full.
const KEYS_PER_BUCKET: usize = 2;
/// So many fit in a core's own cache. A smaller table grows in larger steps.
const CACHED_BUCKETS: usize = 8192;

/// The lowest and the highest bit of each byte.
const LOW_BITS: u64 = u64::MAX / 0xff;
const HIGH_BITS: u64 = LOW_BITS << 7;

pub(super) type Words<const N: usize> = [u32; N];

/// Its slots fill up in order. A key whose bucket is full goes to the next.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Bucket {
    /// A byte for each slot: its key's [`tag`], or zero if it is free.
    tags: u64,
    numbers: [u32; SLOTS],
}

impl Bucket {
    /// The first slot that is free or has `tag`, or else [`SLOTS`].
    #[inline(always)]
    fn first(&self, tag: u8) -> usize {
        let differences = self.tags ^ LOW_BITS.wrapping_mul(tag.into());
        ((differences.wrapping_sub(LOW_BITS) & !differences | !self.tags) & HIGH_BITS).trailing_zeros() as usize / 8
    }

    #[inline(always)]
    fn tag(&self, slot: usize) -> u8 {
        (self.tags >> (8 * (slot % 8))) as u8
    }

    #[inline(always)]
    fn set(&mut self, slot: usize, tag: u8, number: u32) {
        self.numbers[slot] = number;
        self.tags |= u64::from(tag) << (8 * slot);
    }
}

#[inline(always)]
fn tag(hash: u64) -> u8 {
    (hash >> 24) as u8 | 0x80
}

#[inline(always)]
fn home(hash: u64, buckets: usize) -> usize {
    ((hash >> u32::BITS).wrapping_mul(buckets as u64) >> u32::BITS) as usize
}

#[inline(always)]
fn are_equal<const N: usize>(a: &Words<N>, b: &Words<N>) -> bool {
    a.iter().zip(b).fold(0, |all, (a, b)| all | (a ^ b)) == 0
}

/// The number of the key with this hash that `is_it`. If there is none, it is listed under `next`.
#[inline(never)]
fn search(buckets: &mut [Bucket], hash: u64, next: u32, is_it: impl Fn(u32) -> bool) -> u32 {
    let (tag, mut at) = (tag(hash), home(hash, buckets.len()));
    loop {
        let bucket = &mut buckets[at];
        for slot in bucket.first(tag)..SLOTS {
            if bucket.tag(slot) == 0 {
                bucket.set(slot, tag, next);
                return next;
            } else if bucket.tag(slot) == tag && is_it(bucket.numbers[slot]) {
                return bucket.numbers[slot];
            }
        }
        at = (at + 1) & (buckets.len() - 1);
    }
}

#[derive(Default)]
pub(super) struct Table<const N: usize> {
    buckets: Vec<Bucket>,
    /// By their numbers.
    keys: Vec<Words<N>>,
    /// How many keys there were when they were last taken, as far as those fit in the cache.
    expected: usize,
    seed: RandomState,
}

impl<const N: usize> Table<N> {
    /// Sets each of `numbers` to that of its key.
    pub fn number(&mut self, keys: &[Words<N>], numbers: &mut [usize]) -> Result<()> {
        for (keys, numbers) in keys.chunks(ROWS_AT_ONCE).zip(numbers.chunks_mut(ROWS_AT_ONCE)) {
            let most = self.expected.max(self.len() + keys.len());
            if i32::try_from(most).is_err() {
                return internal_err!("too many groups");
            } else if most > self.buckets.len() * KEYS_PER_BUCKET {
                self.grow(most);
            }
            self.number_some(keys, numbers);
        }
        Ok(())
    }

    #[inline(always)]
    fn hash(&self, key: &Words<N>) -> u64 {
        let mut hasher = self.seed.build_hasher();
        for words in key.chunks(4) {
            hasher.write_u128(words.iter().rev().fold(0, |all, &word| all << u32::BITS | u128::from(word)));
        }
        hasher.finish().wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    /// The hashes of up to [`ROWS_AT_ONCE`] keys, whose buckets are then in the cache.
    #[inline(always)]
    fn hashes(&self, keys: &[Words<N>]) -> [u64; ROWS_AT_ONCE] {
        let (mut hashes, buckets) = ([0; ROWS_AT_ONCE], &self.buckets[..]);
        hashes.iter_mut().zip(keys).for_each(|(hash, key)| *hash = self.hash(key));
        black_box(hashes[..keys.len()].iter().fold(0, |all, &hash| all ^ buckets[home(hash, buckets.len())].tags));
        hashes
    }

    fn grow(&mut self, keys: usize) {
        let len = keys.div_ceil(KEYS_PER_BUCKET).next_power_of_two().max(CACHED_BUCKETS.min(8 * self.buckets.len()));
        self.buckets = Vec::new();
        self.buckets.resize(len, Bucket::default());
        self.keys.reserve_exact(len * KEYS_PER_BUCKET - self.len());
        for first in (0..self.len()).step_by(ROWS_AT_ONCE) {
            let numbers = first..self.len().min(first + ROWS_AT_ONCE);
            for (&hash, number) in self.hashes(&self.keys[numbers.clone()]).iter().zip(numbers) {
                let bucket = &mut self.buckets[home(hash, len)];
                match bucket.first(0) {
                    free @ ..SLOTS => bucket.set(free, tag(hash), number as u32),
                    _ => _ = search(&mut self.buckets, hash, number as u32, |_| false),
                }
            }
        }
    }

    fn number_some(&mut self, keys: &[Words<N>], numbers: &mut [usize]) {
        let (hashes, mut next) = (self.hashes(keys), self.len() as u32);
        self.keys.extend_from_slice(keys);
        let (buckets, known) = (&mut self.buckets[..], &mut self.keys[..]);
        if buckets.len() > CACHED_BUCKETS {
            // The keys that will be compared are fetched side by side too.
            let likely = |&hash: &u64| {
                let bucket = &buckets[home(hash, buckets.len())];
                &known[bucket.numbers[bucket.first(tag(hash)).min(SLOTS - 1)] as usize]
            };
            black_box(hashes[..keys.len()].iter().map(likely).fold(0, |all, key| all ^ key[0] ^ key[N - 1]));
        }
        for ((key, &hash), out) in keys.iter().zip(&hashes).zip(numbers) {
            known[next as usize] = *key;
            let bucket = &mut buckets[home(hash, buckets.len())];
            let slot = bucket.first(tag(hash));
            let guess = bucket.numbers.get(slot).map(|&old| select_unpredictable(bucket.tag(slot) == 0, next, old));
            let number = match guess.filter(|&number| are_equal(&known[number as usize], key)) {
                Some(number) => {
                    bucket.set(slot, tag(hash), number);
                    number
                }
                None => search(buckets, hash, next, |number| are_equal(&known[number as usize], key)),
            };
            (*out, next) = (number as usize, next.wrapping_add((number == next).into()));
        }
        self.keys.truncate(next as usize);
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.buckets[..]) + self.keys.capacity() * size_of::<Words<N>>()
    }

    /// The keys in the order of their numbers, which it then forgets.
    pub fn take(&mut self) -> Vec<Words<N>> {
        (self.buckets, self.expected) = (Vec::new(), self.len().min(CACHED_BUCKETS * KEYS_PER_BUCKET));
        std::mem::take(&mut self.keys)
    }
}
