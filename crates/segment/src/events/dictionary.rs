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
    /// Changes with each use, so that two busy addresses do not collide in every page.
    salt: u64,
}

impl Addresses {
    pub fn new() -> Self {
        Self { slots: vec![0; 1 << SLOT_BITS].try_into().expect("it has that length"), salt: 0 }
    }

    /// Turns a page's addresses into their dictionary where they are, which leaves more of the cache to the rest.
    pub fn encode<'a>(&mut self, uses: &'a mut [[u8; 20]], ids: &'a mut [u32]) -> Values<'a> {
        let mut len = 0;
        // A huge page starts afresh before it has more entries than a slot can tell apart.
        for (start, ids) in (0..).step_by(u16::MAX.into()).zip(ids.chunks_mut(u16::MAX.into())) {
            uses.copy_within(start..start + ids.len(), len);
            let entries = self.number(&mut uses[len..][..ids.len()], ids);
            ids.iter_mut().for_each(|id| *id = id.wrapping_add(len as u32));
            len += entries;
        }
        self.salt = self.salt.wrapping_add(MIX);
        Values::Ids(ids, 20, uses[..len].as_flattened())
    }

    /// Gives each address its ID, moves the entries to the start, and says how many they are.
    #[inline(never)]
    fn number(&mut self, uses: &mut [[u8; 20]], ids: &mut [u32]) -> usize {
        let part = |it: &[u8; 20], at: usize| u64::from_le_bytes(*it[at..].first_chunk().expect("it is inside"));
        let (slots, salt, mut len) = (&mut *self.slots, self.salt, 1u32);
        // A slot that is not set names the first entry, which is as good as any other that differs.
        slots.fill(0);
        ids[0] = 0;
        for (nth, id) in (1..uses.len()).zip(&mut ids[1..]) {
            let address = uses[nth];
            let (first, middle, last) = (part(&uses[nth], 0), part(&uses[nth], 8), part(&uses[nth], 12));
            let hash = (first ^ last.rotate_left(29) ^ salt).wrapping_mul(MIX);
            let slot = &mut slots[(hash >> (u64::BITS - SLOT_BITS)) as usize];
            let known = &uses[usize::from(*slot)];
            let is_known = (part(known, 0) ^ first) | (part(known, 8) ^ middle) | (part(known, 12) ^ last) == 0;
            *id = select_unpredictable(is_known, u32::from(*slot), len);
            uses[len as usize] = address;
            (*slot, len) = (*id as u16, len.wrapping_add((!is_known).into()));
        }
        len as usize
    }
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
