//! A page's dictionaries, which give IDs in order of first use.

use super::Shape;
use crate::pages::Values;
use foldhash::HashMap;
use std::hint::select_unpredictable;

const MIX: u64 = 0x9e37_79b9_7f4a_7c15;

/// The size of a table of addresses, which must stay in the cache beside the page.
const SLOT_BITS: u32 = 15;

/// Remembers one address for each value of a short hash, so it neither probes nor branches. Two that collide only
/// repeat an entry.
pub struct Addresses {
    /// The latest entry with each hash, counted from `base`.
    slots: Box<[u16; 1 << SLOT_BITS]>,
    /// It moves on only in a page with more entries than a slot can tell apart.
    base: u32,
    /// Changes with each page, so that two busy addresses do not collide in all of them.
    salt: u64,
    /// The first `len` count.
    entries: Vec<[u8; 20]>,
    len: u32,
    ids: Vec<u32>,
    /// Addresses that have no ID yet. A loop that does nothing else has the most look-ups under way at once.
    pending: Vec<[u8; 20]>,
}

impl Addresses {
    pub fn new() -> Self {
        let slots = vec![0; 1 << SLOT_BITS].try_into().expect("it has that length");
        Self { slots, base: 0, salt: 0, entries: Vec::new(), len: 0, ids: Vec::new(), pending: Vec::new() }
    }

    #[inline(always)]
    pub fn push(&mut self, address: &[u8; 20]) {
        self.pending.push(*address);
    }

    /// Gives IDs to the addresses that were pushed.
    pub fn flush(&mut self) {
        let parts = |it: &[u8; 20]| {
            let (whole, rest) = it.as_chunks();
            let last = u32::from_le_bytes(rest.as_chunks().0[0]);
            (u64::from_le_bytes(whole[0]), u64::from_le_bytes(whole[1]), u64::from(last))
        };
        self.entries.resize(self.entries.len().max(self.len as usize + self.pending.len()), [0; 20]);
        for batch in self.pending.chunks(1 << 12) {
            if (self.len - self.base) as usize + batch.len() > u16::MAX.into() {
                self.base = self.len;
                self.slots.fill(0);
            }
            let (base, salt, slots, entries) =
                (self.base, self.salt, &mut *self.slots, &mut self.entries[self.base as usize..]);
            let (mut len, start) = ((self.len - base) as u16, self.ids.len());
            self.ids.resize(start + batch.len(), 0);
            for (address, out) in batch.iter().zip(&mut self.ids[start..]) {
                let (first, second, last) = parts(address);
                let hash = (first ^ second.rotate_left(29) ^ last ^ salt).wrapping_mul(MIX) >> (u64::BITS - SLOT_BITS);
                let slot = &mut slots[hash as usize];
                let known = parts(&entries[usize::from(*slot)]);
                let is_known = (*slot < len) & ((known.0 ^ first) | (known.1 ^ second) | (known.2 ^ last) == 0);
                let id = select_unpredictable(is_known, *slot, len);
                entries[usize::from(len)] = *address;
                (*slot, len, *out) = (id, len.wrapping_add((!is_known).into()), base.wrapping_add(id.into()));
            }
            self.len = base + u32::from(len);
        }
        self.pending.clear();
    }

    pub fn values(&self) -> Values<'_> {
        Values::Ids(&self.ids, 20, self.entries[..self.len as usize].as_flattened())
    }

    pub fn clear(&mut self) {
        (self.base, self.len, self.salt) = (0, 0, self.salt.wrapping_add(MIX));
        self.slots.fill(0);
        self.ids.clear();
    }
}

/// Exact, with a small cache in front.
pub struct Shapes {
    recent: [u32; 1 << 10],
    known: HashMap<Shape, u32>,
    shapes: Vec<Shape>,
    entries: Vec<u8>,
    ids: Vec<u32>,
}

impl Shapes {
    /// A page's first entry, whether or not it is used.
    const TRANSFER: u32 = 0;

    pub fn new() -> Self {
        let (known, shapes, entries, ids) = Default::default();
        let mut new = Self { recent: [0; _], known, shapes, entries, ids };
        new.clear();
        new
    }

    #[inline(always)]
    pub fn push_transfer(&mut self) {
        self.ids.push(Self::TRANSFER);
    }

    #[inline(always)]
    pub fn push(&mut self, shape: Shape) {
        let layout = u64::from(shape.data_len) << 32 | u64::from(shape.addresses) << 3 | u64::from(shape.topics);
        let hash = (u64::from_le_bytes(shape.topic0.as_chunks().0[3]) ^ layout).wrapping_mul(MIX);
        let slot = (hash >> (u64::BITS - self.recent.len().ilog2())) as usize;
        if self.shapes.get(self.recent[slot] as usize) != Some(&shape) {
            self.recent[slot] = self.look_up(shape);
        }
        self.ids.push(self.recent[slot]);
    }

    #[cold]
    fn look_up(&mut self, shape: Shape) -> u32 {
        *self.known.entry(shape).or_insert_with(|| {
            self.entries.extend_from_slice(&shape.to_bytes());
            self.shapes.push(shape);
            self.shapes.len() as u32 - 1
        })
    }

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    pub fn values(&self) -> Values<'_> {
        Values::Ids(&self.ids, Shape::BYTES, &self.entries)
    }

    pub fn clear(&mut self) {
        self.known.clear();
        self.shapes.clear();
        self.entries.clear();
        self.ids.clear();
        self.look_up(Shape::TRANSFER);
    }
}
