//! Turns a column of byte strings into a sorted dictionary and IDs.

use foldhash::fast::RandomState;
use std::hash::{BuildHasher, Hasher};
use std::hint::{black_box, select_unpredictable};

/// Keys looked up together, so that their cache misses overlap.
const BATCH_KEYS: usize = 256;
/// Up to this many distinct keys stay in the cache by themselves.
const CACHED_KEYS: usize = 4096;
/// Bits of a key that one pass of the radix sort orders by.
const RADIX_BITS: usize = 12;

pub struct Interner<const N: usize> {
    /// Seeded, so that no chain can make keys collide. The result does not depend on it.
    hasher: RandomState,
    /// An open-addressed table, at most half full. A slot is 0, or else an index into `keys` plus 1 in the bits that
    /// number the slots, and some of the key's hash in the others.
    slots: Vec<u32>,
    keys: Vec<[u8; N]>,
    pending: Vec<[u8; N]>,
    ids: Vec<u32>,
}

impl<const N: usize> Interner<N> {
    /// Both numbers are guesses: of the column's length, and of its distinct keys.
    pub fn new(len: usize, distinct: usize) -> Self {
        Self {
            hasher: RandomState::default(),
            slots: vec![0; (2 * (distinct + BATCH_KEYS)).next_power_of_two()],
            keys: Vec::with_capacity(distinct),
            pending: Vec::with_capacity(BATCH_KEYS),
            ids: Vec::with_capacity(len),
        }
    }

    /// The column's length so far.
    pub fn len(&self) -> usize {
        self.ids.len() + self.pending.len()
    }

    #[inline]
    pub fn push(&mut self, key: &[u8; N]) {
        self.pending.push(*key);
        if self.pending.len() == BATCH_KEYS {
            self.flush();
        }
    }

    #[inline]
    fn hash(&self, key: &[u8; N]) -> u32 {
        let mut hasher = self.hasher.build_hasher();
        lanes(key).for_each(|lane| hasher.write_u128(lane));
        hasher.finish() as u32
    }

    fn flush(&mut self) {
        if 2 * (self.keys.len() + BATCH_KEYS) > self.slots.len() {
            self.grow();
        }
        let mask = self.slots.len() as u32 - 1;
        let mut hashes = [0; BATCH_KEYS];
        self.pending.iter().zip(&mut hashes).for_each(|(key, hash)| *hash = self.hash(key));
        let hashes = &hashes[..self.pending.len()];
        if self.keys.len() > CACHED_KEYS {
            self.prefetch(hashes);
        }
        for (key, &hash) in self.pending.iter().zip(hashes) {
            let mut at = hash & mask;
            let number = loop {
                let slot = &mut self.slots[at as usize];
                if *slot == 0 {
                    self.keys.push(*key);
                    *slot = hash & !mask | self.keys.len() as u32;
                    break *slot & mask;
                }
                if (*slot ^ hash) & !mask == 0 && is_same(&self.keys[(*slot & mask) as usize - 1], key) {
                    break *slot & mask;
                }
                at = (at + 1) & mask;
            };
            self.ids.push(number - 1);
        }
        self.pending.clear();
    }

    /// These loads depend on no branch, so they bring the slots and then the keys into the cache all at once.
    fn prefetch(&self, hashes: &[u32]) {
        let mask = self.slots.len() as u32 - 1;
        let slot = |hash: u32| self.slots[(hash & mask) as usize];
        let key = |hash: u32| {
            let number = select_unpredictable((slot(hash) ^ hash) & !mask == 0, slot(hash) & mask, 0);
            self.keys.get(number.saturating_sub(1) as usize).map_or(0, |key| key[0] ^ key[N - 1])
        };
        black_box(hashes.iter().fold(0, |all, &hash| all ^ slot(hash)));
        black_box(hashes.iter().fold(0, |all, &hash| all ^ key(hash)));
    }

    fn grow(&mut self) {
        let mut slots = vec![0; 2 * self.slots.len()];
        let mask = slots.len() as u32 - 1;
        for (number, key) in (1..).zip(&self.keys) {
            let hash = self.hash(key);
            let mut at = hash & mask;
            while slots[at as usize] != 0 {
                at = (at + 1) & mask;
            }
            slots[at as usize] = hash & !mask | number;
        }
        self.slots = slots;
    }

    /// The sorted distinct keys, and the column as indexes into them.
    pub fn finish(mut self) -> (Vec<[u8; N]>, Vec<u32>) {
        self.flush();
        let Self { keys, mut ids, slots: mut ranks, .. } = self;
        let order = order(&keys);
        (0..).zip(&order).for_each(|(rank, &entry)| ranks[entry as u32 as usize] = rank);
        ids.iter_mut().for_each(|id| *id = ranks[*id as usize]);
        (order.iter().map(|&entry| keys[entry as u32 as usize]).collect(), ids)
    }
}

/// All of a key of at least 16 bytes, in lanes that may overlap. Unlike a slice, they need no call to hash.
#[inline]
fn lanes<const N: usize>(key: &[u8; N]) -> impl Iterator<Item = u128> {
    key.as_chunks().0.iter().chain(key.last_chunk()).map(|lane| u128::from_le_bytes(*lane))
}

#[inline]
fn is_same<const N: usize>(a: &[u8; N], b: &[u8; N]) -> bool {
    let difference: [u8; N] = std::array::from_fn(|nth| a[nth] ^ b[nth]);
    difference.iter().fold(0, |all, byte| all | byte) == 0
}

/// Each key's first four bytes above its index, in the order of the keys.
///
/// Addresses are random, so two radix passes leave few ties for a comparison sort to settle.
fn order<const N: usize>(keys: &[[u8; N]]) -> Vec<u64> {
    let entry =
        |(index, key): (u64, &[u8; N])| u64::from(u32::from_be_bytes([key[0], key[1], key[2], key[3]])) << 32 | index;
    let mut entries: Vec<u64> = (0..).zip(keys).map(entry).collect();
    let mut spare = vec![0; entries.len()];
    for shift in [64 - 2 * RADIX_BITS, 64 - RADIX_BITS] {
        let digit = |entry: u64| (entry >> shift) as usize % (1 << RADIX_BITS);
        let mut starts = [0u32; 1 << RADIX_BITS];
        entries.iter().for_each(|&entry| starts[digit(entry)] += 1);
        starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for &entry in &entries {
            let start = &mut starts[digit(entry)];
            spare[*start as usize] = entry;
            *start += 1;
        }
        std::mem::swap(&mut entries, &mut spare);
    }
    for ties in entries.chunk_by_mut(|a, b| (a ^ b) >> (64 - 2 * RADIX_BITS) == 0).filter(|ties| ties.len() > 1) {
        ties.sort_unstable_by(|&a, &b| {
            (a >> 32).cmp(&(b >> 32)).then_with(|| keys[a as u32 as usize].cmp(&keys[b as u32 as usize]))
        });
    }
    entries
}
