//! A page's dictionaries, which give IDs in order of first use.

use super::Shape;
use crate::decode::types::Word;
use crate::pages::Values;
use foldhash::HashMap;
use std::hint::select_unpredictable;

const MIX: u64 = 0x9e37_79b9_7f4a_7c15;

/// The size of a table of addresses, which must stay in the cache beside them.
const SLOT_BITS: u32 = 15;

/// Remembers one address for each value of a short hash, so it neither probes nor branches. Two that collide only
/// repeat an entry.
pub struct Addresses {
    /// The latest entry with each hash.
    slots: Box<[u16; 1 << SLOT_BITS]>,
    /// Changes with each page, so that two busy addresses do not collide in all of them.
    salt: u64,
    entries: Vec<[u8; 20]>,
    ids: Vec<u32>,
}

impl Addresses {
    pub fn new() -> Self {
        let slots = vec![0; 1 << SLOT_BITS].try_into().expect("it has that length");
        Self { slots, salt: 0, entries: Vec::new(), ids: Vec::new() }
    }

    /// Takes a whole page's addresses, since the table would not stay in the cache between blocks.
    pub fn encode(&mut self, uses: &[[u8; 20]]) -> Values<'_> {
        self.entries.resize(self.entries.len().max(uses.len() + 1), [0; 20]);
        self.ids.resize(uses.len(), 0);
        let (salt, mut base) = (self.salt, 0u32);
        // A huge page starts afresh before it has more entries than a slot can tell apart.
        for (uses, ids) in uses.chunks(u16::MAX.into()).zip(self.ids.chunks_mut(u16::MAX.into())) {
            let len = number(&mut self.slots, salt, uses, &mut self.entries[base as usize..], ids);
            ids.iter_mut().for_each(|id| *id = id.wrapping_add(base));
            base += len;
        }
        self.salt = salt.wrapping_add(MIX);
        Values::Ids(&self.ids, 20, self.entries[..base as usize].as_flattened())
    }
}

/// Gives each use its ID, and says how many of `entries` that has filled.
#[inline(never)]
fn number(
    slots: &mut [u16; 1 << SLOT_BITS],
    salt: u64,
    uses: &[[u8; 20]],
    entries: &mut [[u8; 20]],
    ids: &mut [u32],
) -> u32 {
    let part = |it: &[u8; 20], at: usize| u64::from_le_bytes(*it[at..].first_chunk().expect("it is inside"));
    // A slot that is not set names the first entry, which is as good as any other that differs.
    slots.fill(0);
    entries[0] = uses[0];
    let mut len = 1u32;
    for (address, id) in uses.iter().zip(ids) {
        let (first, middle, last) = (part(address, 0), part(address, 8), part(address, 12));
        let slot =
            &mut slots[((first ^ last.rotate_left(29) ^ salt).wrapping_mul(MIX) >> (u64::BITS - SLOT_BITS)) as usize];
        let known = &entries[usize::from(*slot)];
        let is_known = (part(known, 0) ^ first) | (part(known, 8) ^ middle) | (part(known, 12) ^ last) == 0;
        *id = select_unpredictable(is_known, u32::from(*slot), len);
        entries[len as usize] = *address;
        (*slot, len) = (*id as u16, len.wrapping_add((!is_known).into()));
    }
    len
}

/// Exact, with a small cache in front.
pub struct Shapes {
    recent: Box<[Recent; 1 << 10]>,
    known: HashMap<Shape, u32>,
    entries: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Recent {
    topic0: Word,
    /// The length of the data and the mask of addresses.
    layout: u64,
    topics: u8,
    id: u32,
}

/// No event has so many topics.
const NOTHING: Recent = Recent { topic0: [0; _], layout: 0, topics: u8::MAX, id: 0 };

impl Default for Shapes {
    fn default() -> Self {
        Self { recent: [NOTHING; _].into(), known: HashMap::default(), entries: Vec::new() }
    }
}

impl Shapes {
    #[inline(always)]
    pub fn id(&mut self, topic0: &Word, topics: u8, data_len: u32, addresses: u32) -> u32 {
        let layout = u64::from(data_len) << 32 | u64::from(addresses);
        let hash = (u64::from_le_bytes(topic0.as_chunks().0[3]) ^ layout).wrapping_mul(MIX);
        let slot = (hash >> (u64::BITS - self.recent.len().ilog2())) as usize ^ usize::from(topics);
        match &self.recent[slot] {
            it if it.topic0 == *topic0 && it.layout == layout && it.topics == topics => it.id,
            _ => {
                let id = self.look_up(Shape { topic0: *topic0, topics, data_len, addresses });
                self.recent[slot] = Recent { topic0: *topic0, layout, topics, id };
                id
            }
        }
    }

    #[cold]
    fn look_up(&mut self, shape: Shape) -> u32 {
        let next = self.known.len() as u32;
        *self.known.entry(shape).or_insert_with(|| {
            self.entries.extend_from_slice(&shape.to_bytes());
            next
        })
    }

    pub fn values<'a>(&'a self, ids: &'a [u32]) -> Values<'a> {
        Values::Ids(ids, Shape::BYTES, &self.entries)
    }

    pub fn clear(&mut self) {
        self.known.clear();
        self.recent.iter_mut().for_each(|it| it.topics = NOTHING.topics);
        self.entries.clear();
    }
}
