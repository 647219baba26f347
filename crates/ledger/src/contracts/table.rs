//! The hash table from an address to its ID, shared by the clones of a dictionary so that appending never copies it.
//!
//! It only gives candidates, which each dictionary checks against its own list. So it does no harm that it also has the
//! entries of later clones, or of clones that went another way.

use corvid::Address;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};

const ID_BITS: u32 = super::Contracts::MAX_LEN - 1;

/// Open addressing with linear probing. At most half of the slots are taken.
pub(super) struct Table {
    /// Zero, or an ID under a byte of its address's hash.
    slots: Box<[AtomicU32]>,
    reserved: AtomicUsize,
    /// Anyone can deploy contracts, and must not be able to make them collide. No ID depends on this.
    keys: [u64; 3],
}

impl Default for Table {
    fn default() -> Self {
        Self::of([].iter(), 0)
    }
}

impl Table {
    /// A table of `addresses`, in which `reserved` slots are taken or promised. It has room for a quarter more.
    pub fn of<'a>(addresses: impl Iterator<Item = &'a Address> + Clone, reserved: usize) -> Self {
        let (slots, random) = ((reserved * 5 / 2 + 1).next_power_of_two(), RandomState::new());
        let table = Self {
            slots: (0..slots).map(|_| AtomicU32::new(0)).collect(),
            reserved: AtomicUsize::new(reserved),
            keys: [0, 1, 2].map(|nth| random.hash_one(nth)),
        };
        let mut ahead = addresses.clone().skip(corvid::PREFETCH_DISTANCE);
        for (address, id) in addresses.zip(0..) {
            ahead.next().inspect(|later| table.prefetch(table.hash(later)));
            table.insert(address, id);
        }
        table
    }

    /// Whether `count` more entries may be inserted.
    pub fn reserve(&self, count: usize) -> bool {
        let more = |reserved| Some(reserved + count).filter(|&all| all <= self.slots.len() / 2);
        self.reserved.fetch_update(Relaxed, Relaxed, more).is_ok()
    }

    pub fn insert(&self, address: &Address, id: u32) {
        let hash = self.hash(address);
        let takes = |slot: &AtomicU32| {
            slot.load(Relaxed) == 0 && slot.compare_exchange(0, tag(hash) | id, Relaxed, Relaxed).is_ok()
        };
        (0..).any(|step| takes(self.slot(hash, step)));
    }

    #[inline]
    pub fn hash(&self, address: &Address) -> u64 {
        let word = |at: usize| u64::from_le_bytes(*address[at..].first_chunk().expect("an address has 20 bytes"));
        let mix = |a: u64, b: u64| {
            let product = u128::from(a) * u128::from(b);
            product as u64 ^ (product >> 64) as u64
        };
        mix(mix(word(0) ^ self.keys[0], word(8) ^ self.keys[1]), word(12) ^ self.keys[2])
    }

    /// Every ID that may be that of the address with this hash.
    #[inline]
    pub fn candidates(&self, hash: u64) -> impl Iterator<Item = u32> {
        let slots = (0..).map(move |step| self.slot(hash, step).load(Relaxed)).take_while(|&slot| slot != 0);
        slots.filter(move |slot| slot & !ID_BITS == tag(hash)).map(|slot| slot & ID_BITS)
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        corvid::prefetch(self.slot(hash, 0));
    }

    #[inline]
    fn slot(&self, hash: u64, step: usize) -> &AtomicU32 {
        &self.slots[(hash as usize).wrapping_add(step) & (self.slots.len() - 1)]
    }
}

/// It is never zero.
#[inline]
fn tag(hash: u64) -> u32 {
    ((hash >> 56) as u32).max(1) << 24
}
