//! Turns a column of addresses or shapes into a sorted dictionary and IDs.
//!
//! A segment's addresses are far too many for a core's cache, so a hash table would miss it twice for each. Here no
//! step reaches into memory at random. Each batch of keys is dealt into buckets by its first byte while it is in the
//! cache, and in the end each bucket is collected from all batches and sorted there.

use super::Shape;
use bytes::Bytes;
use foldhash::HashMap;

type Key = [u8; 20];

const BUCKETS: usize = 256;
/// Keys that are dealt together. They take 160 KiB, before and after.
const BATCH_KEYS: usize = 8192;
/// The bytes after the first that the radix sort orders by. Few random keys in a bucket share as many.
const RADIX_BYTES: usize = 3;
/// Fewer keys are not worth the radix sort's counters.
const LEAST_RADIX_KEYS: usize = 128;
/// Two to this power is some times the number of shapes that are common.
const RECENT_BITS: u32 = 10;

/// A sorted dictionary's entries end to end, and a column as indexes into them.
pub struct Interned {
    pub entries: Bytes,
    pub ids: Vec<u32>,
}

pub struct Addresses {
    pending: Vec<Key>,
    /// The batches so far, each in the order of its buckets.
    dealt: Vec<Key>,
    /// For each batch, where in `dealt` each bucket starts, and then where the last one ends.
    borders: Vec<[u32; BUCKETS + 1]>,
    /// For each key of the column, its place in `dealt`.
    places: Vec<u32>,
}

impl Addresses {
    /// `len` is a guess of the column's length.
    pub fn new(len: usize) -> Self {
        Self {
            pending: Vec::new(),
            dealt: Vec::with_capacity(len),
            borders: Vec::new(),
            places: Vec::with_capacity(len),
        }
    }

    pub fn len(&self) -> usize {
        self.dealt.len() + self.pending.len()
    }

    pub fn extend(&mut self, keys: impl Iterator<Item = Key>) {
        self.pending.extend(keys);
        if self.pending.len() >= BATCH_KEYS {
            self.deal();
        }
    }

    fn deal(&mut self) {
        let (first, end) = (self.dealt.len() as u32, u32::try_from(self.len()).expect("a segment is under 80 GiB"));
        let mut starts = [0u32; BUCKETS + 1];
        self.pending.iter().for_each(|key| _ = count(&mut starts[usize::from(key[0])]));
        accumulate(first, &mut starts);
        self.borders.push(starts);
        self.dealt.resize(end as usize, [0; 20]);
        let dealt = &mut self.dealt[..];
        self.places.extend(self.pending.iter().map(|key| {
            let place = count(&mut starts[usize::from(key[0])]);
            dealt[place as usize] = *key;
            place
        }));
        self.pending.clear();
    }

    pub fn finish(mut self) -> Interned {
        self.deal();
        let (mut entries, mut dealt_ids) = (Vec::with_capacity(self.len() + 1), vec![0; self.len()]);
        let mut bucket = Bucket::default();
        for nth in 0..BUCKETS {
            let pieces = self.borders.iter().map(|borders| borders[nth] as usize..borders[nth + 1] as usize);
            bucket.keys.clear();
            pieces.clone().for_each(|piece| bucket.keys.extend_from_slice(&self.dealt[piece]));
            let mut ids = bucket.intern(&mut entries);
            for piece in pieces {
                dealt_ids[piece.clone()].copy_from_slice(ids.split_off(..piece.len()).expect("each key has an ID"));
            }
        }
        self.places.iter_mut().for_each(|place| *place = dealt_ids[*place as usize]);
        Interned { entries: entries.into_flattened().into(), ids: self.places }
    }
}

/// Adds one, and gives the count before.
#[inline(always)]
fn count(counter: &mut u32) -> u32 {
    std::mem::replace(counter, counter.wrapping_add(1))
}

/// Turns counts into the places where each one's items start.
fn accumulate(first: u32, counts: &mut [u32]) {
    counts.iter_mut().fold(first, |start, count| start.wrapping_add(std::mem::replace(count, start)));
}

/// Keys with one first byte, and the room to sort them.
#[derive(Default)]
struct Bucket {
    keys: Vec<Key>,
    /// Each key's next four bytes above its index.
    order: Vec<u64>,
    spare: Vec<u64>,
    ids: Vec<u32>,
}

impl Bucket {
    /// Appends the distinct keys to `entries` in order, and gives each key's index there.
    fn intern(&mut self, entries: &mut Vec<Key>) -> &[u32] {
        let prefix = |key: &Key| u64::from(u32::from_be_bytes([key[1], key[2], key[3], key[4]]));
        self.order.clear();
        self.order.extend(self.keys.iter().enumerate().map(|(index, key)| prefix(key) << 32 | index as u64));
        if self.keys.len() < LEAST_RADIX_KEYS {
            self.order.sort_unstable();
        } else {
            self.radix_sort();
        }
        self.ids.resize(self.keys.len(), 0);
        let start = entries.len();
        while !self.append_distinct(entries) {
            entries.truncate(start);
            // Unlike the unstable sort, this one makes use of the order that there is.
            self.order.sort_by_key(|&entry| number(&self.keys[entry as u32 as usize]));
        }
        &self.ids
    }

    fn radix_sort(&mut self) {
        let digit =
            |entry: u64, pass: usize| usize::from((entry >> (8 * (size_of::<u64>() - RADIX_BYTES + pass))) as u8);
        let mut starts = [[0u32; 256]; RADIX_BYTES];
        for &entry in &self.order {
            starts.iter_mut().enumerate().for_each(|(pass, counts)| _ = count(&mut counts[digit(entry, pass)]));
        }
        self.spare.resize(self.order.len(), 0);
        for (pass, starts) in starts.iter_mut().enumerate() {
            accumulate(0, starts);
            let sorted = &mut self.spare[..];
            self.order.iter().for_each(|&entry| sorted[count(&mut starts[digit(entry, pass)]) as usize] = entry);
            std::mem::swap(&mut self.order, &mut self.spare);
        }
    }

    /// Appends the distinct keys and fills in `ids`. Both are wrong unless `order` is right, which it tells.
    fn append_distinct(&mut self, entries: &mut Vec<Key>) -> bool {
        let Some(&first) = self.order.first() else { return true };
        let mut id = entries.len();
        entries.resize(id + self.keys.len(), [0; 20]);
        let (keys, ids, room) = (&self.keys[..], &mut self.ids[..], &mut entries[..]);
        let (mut last, mut is_sorted) = (number(&keys[first as u32 as usize]), true);
        // A key is new about half of the time, so the loop has no branch on that.
        for index in self.order.iter().map(|&entry| entry as u32 as usize) {
            let this = number(&keys[index]);
            is_sorted &= (last.0 < this.0) | ((last.0 == this.0) & (last.1 <= this.1));
            id = id.wrapping_add(usize::from((last.0 != this.0) | (last.1 != this.1)));
            (room[id], ids[index], last) = (keys[index], id as u32, this);
        }
        entries.truncate(id + 1);
        is_sorted
    }
}

/// A key as numbers that order as it does.
#[inline(always)]
fn number(key: &Key) -> (u128, u32) {
    (u128::from_be_bytes(key.as_chunks().0[0]), u32::from_be_bytes(key.as_chunks().0[4]))
}

/// Shapes are few, so a hash table of them stays in the cache.
pub struct Shapes {
    /// Each under its number in order of arrival. The hash is seeded, so that no chain can make shapes collide.
    numbers: HashMap<[u8; Shape::BYTES], u32>,
    /// In each slot, the last shape that fell there and its number. Nearly all look-ups end here.
    recent: Box<[Option<(Shape, u32)>; 1 << RECENT_BITS]>,
    ids: Vec<u32>,
}

impl Shapes {
    /// `len` is a guess of the column's length.
    pub fn new(len: usize) -> Self {
        Self { numbers: HashMap::default(), recent: Box::new([None; _]), ids: Vec::with_capacity(len) }
    }

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    #[inline(always)]
    pub fn push(&mut self, shape: Shape) {
        let sizes = u64::from(shape.data_len) << 32 | u64::from(shape.addresses << 3) | u64::from(shape.topics);
        let hash = (u64::from_le_bytes(shape.topic0.as_chunks().0[0]) ^ sizes).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let recent = &mut self.recent[(hash >> (u64::BITS - RECENT_BITS)) as usize];
        self.ids.push(match recent {
            Some((known, number)) if *known == shape => *number,
            _ => {
                let next = self.numbers.len() as u32;
                recent.insert((shape, *self.numbers.entry(shape.to_bytes()).or_insert(next))).1
            }
        });
    }

    pub fn finish(mut self) -> Interned {
        let mut sorted: Vec<_> = self.numbers.into_iter().collect();
        sorted.sort_unstable();
        let mut ranks = vec![0; sorted.len()];
        (0..).zip(&sorted).for_each(|(rank, &(_, number))| ranks[number as usize] = rank);
        self.ids.iter_mut().for_each(|id| *id = ranks[*id as usize]);
        Interned { entries: sorted.into_iter().flat_map(|(bytes, _)| bytes).collect(), ids: self.ids }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        /// The keys differ only in two bytes, so many are equal, and many more tie in the radix sort.
        #[test]
        fn a_column_is_its_sorted_distinct_keys_by_id(
            places in [0..20usize, 0..20usize],
            bytes in vec((0..40u8, any::<u8>()), 0..3 * BATCH_KEYS),
            block in 1..2 * BATCH_KEYS,
        ) {
            let key = |&(a, b): &(u8, u8)| std::array::from_fn(|at| if at == places[0] { a } else { u8::from(at == places[1]) * b });
            let mut keys: Vec<Key> = bytes.iter().map(key).collect();
            let mut column = Addresses::new(0);
            keys.chunks(block).for_each(|keys| column.extend(keys.iter().copied()));
            let Interned { entries, ids } = column.finish();
            let entries = entries.as_chunks::<20>().0;
            prop_assert!(ids.iter().map(|&id| &entries[id as usize]).eq(&keys));
            keys.sort_unstable();
            keys.dedup();
            prop_assert!(entries == keys);
        }
    }
}
