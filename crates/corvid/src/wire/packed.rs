//! The `packed` codec, which knows that a body consists of ABI words. `docs/internals/chain-format.md` specifies it.
//!
//! A general compressor spends its time searching for matches at every byte. Here only whole words can match, so each
//! word takes one look-up. Whether it matches is as good as random, so neither direction branches on that.

use super::{BLOCK_KIND, FRAME_HEAD_BYTES, Frame};
use crate::body::{self, EVENT_HEAD_BYTES, Event, MAX_TOPICS, TX_HEAD_BYTES};
use crate::word::{self, FORMS, Lanes, WORD, Word, padded};
use crate::{Block, Header, varint};
use bytes::{Buf, Bytes};
use fearless_simd::{Level, Simd, dispatch};
use std::hint::select_unpredictable;

/// The words that a reference can reach. They take 256 KiB, which fits a core's own cache.
const RING_WORDS: usize = 1 << 13;
/// Two to this power is the number of slots in the packer's hash table.
const TABLE_BITS: u32 = 14;
/// The shapes that are remembered. A shape's byte is its slot, plus this if its definition follows.
const SHAPE_SLOTS: u8 = 128;
/// A reference takes this many bytes, so a literal that is no longer is never referred to.
const REFERENCE_BYTES: usize = 2;
/// The form and the bytes of the longest literal.
const LITERAL_BYTES: usize = 1 + WORD;
/// Enough for most events with their share of a transaction's head, so that a body is rarely moved.
const TYPICAL_EVENT_BYTES: usize = 220;
/// The bytes of a body that are cleared at once, before they are written.
const GROWTH_BYTES: usize = 8 << 10;

/// The length of a literal or a reference, by its first byte.
const TOKEN_BYTES: [u8; 256] = {
    let (mut lengths, mut form) = ([REFERENCE_BYTES as u8; 256], 0);
    while form < FORMS {
        lengths[form as usize] = 1 + word::length(form) as u8;
        form += 1;
    }
    lengths
};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Shape {
    /// Zeros if there are no topics.
    topic0: Word,
    topics: u8,
    data_len: u32,
}

/// What both ends remember of a chunk so far.
struct Memory {
    /// And one more place, through which the unpacker passes each literal.
    ring: Box<[Lanes; RING_WORDS + 1]>,
    /// The place in `ring` that the next word is written to.
    next: usize,
    shapes: [Shape; SHAPE_SLOTS as usize],
}

impl Memory {
    fn new() -> Self {
        let ring = vec![[0; 4]; RING_WORDS + 1].try_into().expect("the length is the array's");
        Self { ring, next: 0, shapes: [Shape::default(); SHAPE_SLOTS as usize] }
    }
}

/// Notes a word that took `bytes`. It stays only if a reference to it would be shorter.
#[inline(always)]
fn note(ring: &mut [Lanes; RING_WORDS + 1], next: &mut usize, word: Lanes, bytes: usize) {
    ring[*next % RING_WORDS] = word;
    *next = next.wrapping_add(usize::from(bytes > REFERENCE_BYTES)) % RING_WORDS;
}

/// The top `bits` of a hash. A collision costs only bytes, so it needs no secret.
#[inline(always)]
fn slot(word: &Word, salt: u64, bits: u32) -> usize {
    let sum = word.as_chunks().0.iter().fold(salt, |sum, lane| sum ^ u64::from_le_bytes(*lane));
    ((sum ^ sum >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - bits)) as usize
}

/// The packed frames and their plain length, unless a block's events do not stand where its counts say.
pub fn pack(frames: &[Frame]) -> Option<(Vec<u8>, usize)> {
    let table = vec![0; 1 << TABLE_BITS].try_into().expect("the length is the array's");
    let bodies: usize = frames.iter().map(|frame| frame.body().len()).sum();
    let mut packer = Packer { memory: Memory::new(), table, out: Vec::with_capacity(bodies / 3) };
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
    memory: Memory,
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
        if self.memory.shapes[slot] == shape {
            return self.out.push(slot as u8);
        }
        self.memory.shapes[slot] = shape;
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
        let old = self.memory.ring[usize::from(*known) % RING_WORDS];
        let difference = old.into_iter().zip(word::lanes(word)).fold(0, |all, (old, new)| all | (old ^ new));
        let is_known = (difference == 0) & (literal_bytes > REFERENCE_BYTES);
        let reference = known.wrapping_add(u16::from(FORMS) << 8).to_be_bytes();
        [token[0], token[1]] = select_unpredictable(is_known, reference, [form, token[1]]);
        *known = select_unpredictable(is_known, *known, self.memory.next as u16);
        let bytes = select_unpredictable(is_known, REFERENCE_BYTES, literal_bytes);
        self.out.truncate(start.wrapping_add(bytes));
        note(&mut self.memory.ring, &mut self.memory.next, word::lanes(word), bytes);
    }
}

/// Opens a chunk a frame at a time, so that each block is still in the cache when it is used.
pub struct Unpacker {
    memory: Memory,
    stored: Bytes,
    /// The bytes that the remaining frames must take in a plain chunk.
    plain_left: usize,
    /// Its buffer takes the next body, if the caller has done with it.
    last_body: Bytes,
}

impl Unpacker {
    pub fn new(stored: Bytes, plain_len: usize) -> Self {
        Self { memory: Memory::new(), stored, plain_left: plain_len, last_body: Bytes::new() }
    }

    pub fn is_done(&self) -> bool {
        self.stored.is_empty() && self.plain_left == 0
    }

    /// The next frame, unless the chunk is malformed.
    pub fn frame(&mut self) -> Option<Frame> {
        if *self.stored.first()? == BLOCK_KIND {
            return self.block().map(Frame::Block);
        }
        let before = self.stored.len();
        let frame = Frame::take(&mut self.stored)?;
        self.plain_left = self.plain_left.checked_sub(before - self.stored.len())?;
        Some(frame)
    }

    fn block(&mut self) -> Option<Block> {
        let (header, mut rest) = self.stored[1..].split_first_chunk()?;
        let (header, transactions) = (Header::from_bytes(header), varint::take::<u32>(&mut rest)? as usize);
        let before_body = FRAME_HEAD_BYTES + Header::BYTES + (1 + transactions) * size_of::<u32>();
        let room = self.plain_left.checked_sub(before_body)?;
        let counts: Vec<u32> = (0..transactions).map(|_| varint::take(&mut rest)).collect::<Option<_>>()?;
        let mut body = std::mem::take(&mut self.last_body).try_into_mut().map_or(Vec::new(), Vec::from);
        // Not the header's count: a block that opens has these events, so it cannot hold memory that it never fills.
        let events = counts.iter().fold(0, |sum, &count| usize::wrapping_add(sum, count as usize));
        body.reserve(room.min(events.saturating_mul(TYPICAL_EVENT_BYTES)).saturating_sub(body.len()));
        let Memory { ring, next, shapes } = &mut self.memory;
        // Made within the dispatch, the reader stays in registers.
        (*next, rest) = dispatch!(Level::new(), _ => {
            let mut reader = Reader { ring, next: *next, rest };
            reader.body(&counts, shapes, &mut body, room).map(|()| (reader.next, reader.rest))
        })?;
        let (taken, body) = (self.stored.len() - rest.len(), Bytes::from(body));
        self.stored.advance(taken);
        (self.plain_left, self.last_body) = (room - body.len(), body.clone());
        Some(Block { header, counts, body })
    }
}

/// Reads one block's events.
struct Reader<'a> {
    /// As in [`Memory`].
    ring: &'a mut [Lanes; RING_WORDS + 1],
    next: usize,
    rest: &'a [u8],
}

impl Reader<'_> {
    /// Replaces `body`, with at most `room` bytes.
    #[inline(always)]
    fn body(
        &mut self,
        counts: &[u32],
        shapes: &mut [Shape; SHAPE_SLOTS as usize],
        body: &mut Vec<u8>,
        room: usize,
    ) -> Option<()> {
        let mut at = 0usize;
        for (tx_index, &count) in counts.iter().enumerate().filter(|&(_, &count)| count > 0) {
            let hash = self.rest.split_off(..WORD)?.first_chunk()?;
            body::write_transaction_head(
                part(body, at, TX_HEAD_BYTES).first_chunk_mut()?,
                tx_index as u32,
                count,
                hash,
            );
            at += TX_HEAD_BYTES;
            for event_index in 0..count {
                let shape = self.shape(shapes)?;
                let len = usize::from(shape.topics) * WORD + shape.data_len as usize;
                let end = Some(at + EVENT_HEAD_BYTES + len).filter(|&end| end <= room)?;
                let (head, words) =
                    part(body, at, EVENT_HEAD_BYTES + len.next_multiple_of(WORD)).split_first_chunk_mut()?;
                body::write_event_head(head, event_index, self.word()?.last_chunk()?, shape.topics, shape.data_len);
                let mut words = words.as_chunks_mut().0;
                if shape.topics > 0 {
                    *words.split_off_first_mut()? = shape.topic0;
                }
                for word in words {
                    *word = self.word()?;
                }
                at = end;
            }
        }
        body.truncate(at);
        Some(())
    }

    #[inline(always)]
    fn shape<'a>(&mut self, shapes: &'a mut [Shape; SHAPE_SLOTS as usize]) -> Option<&'a Shape> {
        let byte = *self.rest.split_off_first()?;
        let shape = &mut shapes[usize::from(byte % SHAPE_SLOTS)];
        if byte >= SHAPE_SLOTS {
            let topics = *self.rest.split_off_first().filter(|&&topics| usize::from(topics) <= MAX_TOPICS)?;
            let mut rest = self.rest;
            let data_len = varint::take(&mut rest)?;
            self.rest = rest;
            *shape = Shape { topic0: self.word()?, topics, data_len };
        }
        Some(shape)
    }

    /// Every word is restored as if it were a literal, and then loaded from one place or the other.
    #[inline(always)]
    fn word(&mut self) -> Option<Word> {
        let (&form, after) = self.rest.split_first()?;
        let place = u16::from_be_bytes([form.wrapping_sub(FORMS), after.first().copied().unwrap_or(0)]);
        self.ring[RING_WORDS] = word::restore_lanes(form, after);
        let lanes = self.ring[select_unpredictable(form >= FORMS, usize::from(place) % RING_WORDS, RING_WORDS)];
        let bytes = usize::from(TOKEN_BYTES[usize::from(form)]);
        self.rest = self.rest.get(bytes..)?;
        note(self.ring, &mut self.next, lanes, bytes);
        Some(word::from_lanes(lanes))
    }
}

/// The `len` bytes of `body` from `at` on, for which it grows if need be.
#[inline(always)]
fn part(body: &mut Vec<u8>, at: usize, len: usize) -> &mut [u8] {
    let end = at.wrapping_add(len);
    if end > body.len() {
        std::hint::cold_path();
        body.resize(end.max(body.capacity().min(end + GROWTH_BYTES)), 0);
    }
    &mut body[at..end]
}
