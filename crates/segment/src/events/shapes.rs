//! A page's list of shapes. The commonest come first, so that most events name theirs in four bits.

use super::Shape;
use super::dictionary::MIX;
use crate::decode::types::Word;
use corvid::varint;
use foldhash::HashMap;
use std::cmp::Reverse;

/// The most signatures in a directory, which every read of the segment needs. Pages spell out any others.
const MAX_SIGNATURES: usize = 512;

/// Numbers the shapes of a segment as it is written, with a small cache in front.
pub struct Shapes {
    recent: Box<[Recent; 1 << 10]>,
    known: HashMap<Shape, u32>,
    /// Each with the number of its signature: 1 for the directory's first, and 0 if it is not there.
    entries: Vec<(Shape, u32)>,
    signatures: HashMap<Word, u32>,
    /// For each entry, room to count its events in a page. It is 0 between pages.
    counts: Vec<u32>,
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
        let (known, entries, signatures, counts) = Default::default();
        Self { recent: [NOTHING; _].into(), known, entries, signatures, counts }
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
        *self.known.entry(shape).or_insert_with(|| {
            if self.signatures.len() < MAX_SIGNATURES {
                let next = self.signatures.len() as u32 + 1;
                self.signatures.entry(shape.topic0).or_insert(next);
            }
            self.entries.push((shape, self.signatures.get(&shape.topic0).copied().unwrap_or(0)));
            self.counts.push(0);
            self.entries.len() as u32 - 1
        })
    }

    /// Appends the list of a page whose events have these `ids`, and replaces each by its place in the list.
    pub fn put_list(&mut self, ids: &mut [u32], out: &mut Vec<u8>) {
        let (counts, mut used, mut len) = (&mut self.counts[..], vec![0; ids.len()], 0usize);
        for &id in &*ids {
            let count = &mut counts[id as usize];
            (used[len], len, *count) = (id, len.wrapping_add((*count == 0).into()), count.wrapping_add(1));
        }
        let mut used: Vec<_> = used[..len].iter().map(|&id| (Reverse(counts[id as usize]), id)).collect();
        used.sort_unstable();
        for (place, &(_, id)) in (0..).zip(&used) {
            let (shape, signature) = &self.entries[id as usize];
            for number in [signature << 3 | u32::from(shape.topics), shape.data_len, shape.addresses] {
                varint::put(number.into(), out);
            }
            if *signature == 0 {
                out.extend_from_slice(&shape.topic0);
            }
            counts[id as usize] = place;
        }
        ids.iter_mut().for_each(|id| *id = counts[*id as usize]);
        used.iter().for_each(|&(_, id)| counts[id as usize] = 0);
    }

    /// Adds the signatures that a directory's list lacks.
    pub fn update(&self, listed: &mut Vec<Word>) {
        if listed.len() < self.signatures.len() {
            listed.resize(self.signatures.len(), [0; _]);
            self.signatures.iter().for_each(|(signature, &number)| listed[number as usize - 1] = *signature);
        }
    }
}

/// Takes the next shape of a page's list.
pub fn take(bytes: &mut &[u8], signatures: &[Word]) -> Option<Shape> {
    let (first, data_len, addresses): (u32, _, _) = (varint::take(bytes)?, varint::take(bytes)?, varint::take(bytes)?);
    let topic0 = match (first as usize >> 3).checked_sub(1) {
        Some(nth) => *signatures.get(nth)?,
        None => *bytes.split_off(..size_of::<Word>())?.first_chunk()?,
    };
    Some(Shape { topic0, topics: first as u8 % 8, data_len, addresses }).filter(Shape::can_be_listed)
}
