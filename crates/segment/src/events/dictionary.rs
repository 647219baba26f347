//! A page's dictionaries, which give IDs in order of first use.

use super::Shape;
use crate::pages::Values;
use foldhash::HashMap;
use std::hint::select_unpredictable;

const MIX: u64 = 0x9e37_79b9_7f4a_7c15;

/// Remembers one address for each value of a short hash, so it neither probes nor branches. Another with the same hash
/// only gets an entry for each use.
pub struct Addresses {
    /// The page's, in order.
    uses: Vec<[u8; 20]>,
    /// The first use with each hash. Each is written before it is read, so they are never cleared.
    slots: Box<[u16; 1 << u16::BITS]>,
    /// Changes with each page, so that two busy addresses do not collide in all of them.
    salt: u64,
    entries: Vec<[u8; 20]>,
    ids: Vec<u32>,
}

impl Addresses {
    pub fn new() -> Self {
        let slots = vec![0; 1 << u16::BITS].try_into().expect("it has that length");
        Self { uses: Vec::new(), slots, salt: 0, entries: Vec::new(), ids: Vec::new() }
    }

    #[inline(always)]
    pub fn push(&mut self, address: &[u8; 20]) {
        self.uses.push(*address);
    }

    /// Takes the page's addresses. No loop here reads what it writes, which would make each step wait for the one before.
    pub fn take(&mut self) -> Values<'_> {
        let parts = |it: &[u8; 20]| {
            let (whole, rest) = it.as_chunks();
            let last = u32::from_le_bytes(rest.as_chunks().0[0]);
            (u64::from_le_bytes(whole[0]), u64::from_le_bytes(whole[1]), u64::from(last))
        };
        let salt = self.salt;
        let hash = |(first, second, last): (u64, u64, u64)| {
            ((first ^ second.rotate_left(29) ^ last ^ salt).wrapping_mul(MIX) >> (u64::BITS - u16::BITS)) as u16
        };
        self.entries.resize(self.entries.len().max(self.uses.len()), [0; 20]);
        self.ids.clear();
        let (slots, entries, mut len) = (&mut *self.slots, &mut self.entries[..], 0u32);
        for uses in self.uses.chunks(1 << u16::BITS) {
            // For each use: its hash, and then the first use of its address; and the ID that it has if it is that.
            let (mut firsts, mut ranks) = (vec![0; uses.len()], vec![0; uses.len()]);
            for (nth, (address, first)) in uses.iter().zip(&mut firsts).enumerate().rev() {
                *first = hash(parts(address));
                slots[usize::from(*first)] = nth as u16;
            }
            for (nth, ((address, first), rank)) in uses.iter().zip(&mut firsts).zip(&mut ranks).enumerate() {
                let earliest = slots[usize::from(*first)];
                let (own, other) = (parts(address), parts(&uses[usize::from(earliest)]));
                let is_same = (own.0 ^ other.0) | (own.1 ^ other.1) | (own.2 ^ other.2) == 0;
                (*first, *rank) = (select_unpredictable(is_same, earliest, nth as u16), len);
                entries[len as usize] = *address;
                len = len.wrapping_add((*first == nth as u16).into());
            }
            self.ids.extend(firsts.iter().map(|&first| ranks[usize::from(first)]));
        }
        self.uses.clear();
        self.salt = salt.wrapping_add(MIX);
        Values::Ids(&self.ids, 20, self.entries[..len as usize].as_flattened())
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
