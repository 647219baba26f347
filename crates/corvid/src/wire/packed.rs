//! The `packed` codec, which knows that a body consists of ABI words. `docs/internals/chain-format.md` specifies it.
//!
//! A general compressor spends its time searching for matches at every byte. Here only whole words can match, so each
//! word takes one look-up. Whether it matches is as good as random, so neither direction branches on that.

use super::{BLOCK_KIND, Frame};
use crate::body::{self, Event};
use crate::word::{self, FORMS, Lanes, WORD, Word, padded};
use crate::{Block, varint};
use fearless_simd::{Level, Simd, dispatch};
use std::hint::select_unpredictable;

/// The words that a reference can reach. They take 256 KiB, which fits a core's own cache.
pub(super) const RING_WORDS: usize = 1 << 13;
/// Two to this power is the number of slots in the packer's hash table.
const TABLE_BITS: u32 = 14;
/// The shapes that are remembered. A shape's byte is its slot, plus this if its definition follows.
pub(super) const SHAPE_SLOTS: u8 = 128;
/// A reference takes this many bytes, so a literal that is no longer is never referred to.
pub(super) const REFERENCE_BYTES: usize = 2;
/// The form and the bytes of the longest literal.
const LITERAL_BYTES: usize = 1 + WORD;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Shape {
    /// Zeros if there are no topics.
    topic0: Word,
    topics: u8,
    data_len: u32,
}

/// Notes a word that took `bytes` at `next` in the ring. It stays only if a reference to it would be shorter.
#[inline(always)]
fn note(ring: &mut [Lanes; RING_WORDS], next: &mut usize, word: Lanes, bytes: usize) {
    ring[*next % RING_WORDS] = word;
    *next = next.wrapping_add(usize::from(bytes > REFERENCE_BYTES)) % RING_WORDS;
}

pub(super) fn boxed<T: Clone + std::fmt::Debug, const N: usize>(value: T) -> Box<[T; N]> {
    vec![value; N].try_into().expect("the length is the array's")
}

/// The top `bits` of a hash. A collision costs only bytes, so it needs no secret.
#[inline(always)]
fn slot(word: &Word, salt: u64, bits: u32) -> usize {
    let sum = word.as_chunks().0.iter().fold(salt, |sum, lane| sum ^ u64::from_le_bytes(*lane));
    ((sum ^ sum >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - bits)) as usize
}

/// The packed frames and their plain length, unless a block's events do not stand where its counts say.
pub fn pack(frames: &[Frame]) -> Option<(Vec<u8>, usize)> {
    let bodies: usize = frames.iter().map(|frame| frame.body().len()).sum();
    let out = Vec::with_capacity(bodies / 3);
    let mut packer = Packer { ring: boxed([0; 4]), next: 0, shapes: [Shape::default(); _], table: boxed(0), out };
    let mut plain_len = bodies;
    for frame in frames {
        let plain = frame.start();
        plain_len += plain.len();
        match frame {
            Frame::Block(block) => dispatch!(Level::new(), simd => packer.block(simd, block))?,
            _ => packer.out.extend_from_slice(&plain),
        }
    }
    Some((packer.out, plain_len))
}

struct Packer {
    ring: Box<[Lanes; RING_WORDS]>,
    /// The place in `ring` that the next word is written to.
    next: usize,
    shapes: [Shape; SHAPE_SLOTS as usize],
    /// For each hash, the place in the ring of the last word that had it.
    table: Box<[u16; 1 << TABLE_BITS]>,
    out: Vec<u8>,
}

impl Packer {
    #[inline(always)]
    fn block(&mut self, simd: impl Simd, block: &Block) -> Option<()> {
        self.out.push(BLOCK_KIND);
        self.out.extend_from_slice(&block.header.to_bytes());
        varint::put(block.counts.len() as u64, &mut self.out);
        block.counts.iter().for_each(|&count| varint::put(count.into(), &mut self.out));
        let mut events = block.events();
        for (tx_index, &count) in (0..).zip(&block.counts) {
            for event_index in 0..count {
                let event = events.next()?.ok()?;
                let place = (event.tx_index, event.event_index, events.left_in_transaction());
                (place == (tx_index, event_index, count - event_index - 1)).then_some(())?;
                if event_index == 0 {
                    self.out.extend_from_slice(event.tx_hash);
                }
                self.event(simd, &event);
            }
        }
        events.next().is_none().then_some(())
    }

    #[inline(always)]
    fn event(&mut self, simd: impl Simd, event: &Event<'_>) {
        let (topic0, topics) = event.topics.split_first().unwrap_or((&[0; WORD], &[]));
        self.shape(
            simd,
            Shape { topic0: *topic0, topics: event.topics.len() as u8, data_len: event.data.len() as u32 },
        );
        let lane = |at: usize| u64::from_le_bytes(*event.contract[at..].first_chunk().expect("the lane is inside"));
        self.word(simd, &word::from_lanes([0, lane(0) << 32, lane(4), lane(12)]));
        let (data, tail) = event.data.as_chunks();
        for word in topics.iter().chain(data) {
            self.word(simd, word);
        }
        if !tail.is_empty() {
            self.word(simd, &padded(tail));
        }
    }

    #[inline(always)]
    fn shape(&mut self, simd: impl Simd, shape: Shape) {
        let slot = slot(&shape.topic0, u64::from(shape.data_len) << 8 | u64::from(shape.topics), SHAPE_SLOTS.ilog2());
        if self.shapes[slot] == shape {
            return self.out.push(slot as u8);
        }
        self.shapes[slot] = shape;
        self.out.extend_from_slice(&[slot as u8 + SHAPE_SLOTS, shape.topics]);
        varint::put(shape.data_len.into(), &mut self.out);
        self.word(simd, &shape.topic0);
    }

    #[inline(always)]
    fn word(&mut self, simd: impl Simd, word: &Word) {
        let start = self.out.len();
        let token = body::grow::<LITERAL_BYTES>(&mut self.out);
        let (form, len) = word::trim(simd, word, token.last_chunk_mut().expect("a word fits a literal"));
        let literal_bytes = len + 1;
        let known = &mut self.table[slot(word, 0, TABLE_BITS)];
        let old = self.ring[usize::from(*known) % RING_WORDS];
        let difference = old.into_iter().zip(word::lanes(word)).fold(0, |all, (old, new)| all | (old ^ new));
        let is_known = (difference == 0) & (literal_bytes > REFERENCE_BYTES);
        let reference = known.wrapping_add(u16::from(FORMS) << 8).to_be_bytes();
        [token[0], token[1]] = select_unpredictable(is_known, reference, [form, token[1]]);
        *known = select_unpredictable(is_known, *known, self.next as u16);
        let bytes = select_unpredictable(is_known, REFERENCE_BYTES, literal_bytes);
        self.out.truncate(start.wrapping_add(bytes));
        note(&mut self.ring, &mut self.next, word::lanes(word), bytes);
    }
}
