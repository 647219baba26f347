//! The `packed` codec, which knows that a body consists of ABI words. `docs/corvid.md` specifies it.
//!
//! A general compressor spends its time searching for matches at every byte. Here only whole words can match, so each
//! word takes one look-up. Whether it matches is as good as random, so neither direction branches on that.

use super::{BLOCK_KIND, FRAME_HEAD_BYTES, Frame};
use crate::body::{self, Event, MAX_TOPICS};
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

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Shape {
    /// Zeros if there are no topics.
    topic0: Word,
    topics: u8,
    data_len: u32,
}

/// What both ends remember of a chunk so far.
struct Memory {
    ring: Box<[Lanes; RING_WORDS]>,
    /// The place in `ring` that the next word is written to.
    next: usize,
    shapes: [Shape; SHAPE_SLOTS as usize],
}

impl Memory {
    fn new() -> Self {
        let ring = vec![[0; 4]; RING_WORDS].try_into().expect("the length is the array's");
        Self { ring, next: 0, shapes: [Shape::default(); SHAPE_SLOTS as usize] }
    }

    /// Notes a word that took `bytes`. It stays only if a reference to it would be shorter.
    #[inline(always)]
    fn note(&mut self, word: Lanes, bytes: usize) {
        self.ring[self.next % RING_WORDS] = word;
        self.next = self.next.wrapping_add(usize::from(bytes > REFERENCE_BYTES)) % RING_WORDS;
    }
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
        self.memory.note(word::lanes(word), bytes);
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
        body.clear();
        // Not the header's count: a block that opens has these events, so it cannot hold memory that it never fills.
        let events: usize = counts.iter().map(|&count| count as usize).sum();
        body.reserve(room.min(events.saturating_mul(TYPICAL_EVENT_BYTES)));
        let mut reader = Reader { memory: &mut self.memory, rest, body, room };
        for (tx_index, &count) in (0..).zip(&counts).filter(|&(_, &count)| count > 0) {
            body::put_transaction(&mut reader.body, tx_index, count, reader.rest.split_off(..WORD)?.first_chunk()?);
            (0..count).try_for_each(|event_index| reader.event(event_index))?;
        }
        let (taken, body) = (self.stored.len() - reader.rest.len(), Bytes::from(reader.body));
        self.stored.advance(taken);
        (self.plain_left, self.last_body) = (room - body.len(), body.clone());
        Some(Block { header, counts, body })
    }
}

/// Reads one block's events.
struct Reader<'a> {
    memory: &'a mut Memory,
    rest: &'a [u8],
    body: Vec<u8>,
    /// The most that `body` may take.
    room: usize,
}

impl Reader<'_> {
    #[inline(always)]
    fn event(&mut self, event_index: u32) -> Option<()> {
        let slot = self.shape()?;
        let Shape { topics, data_len, .. } = self.memory.shapes[slot];
        let contract = self.word()?;
        body::put_event_head(&mut self.body, event_index, word::from_lanes(contract).last_chunk()?, topics, data_len);
        let end =
            Some(self.body.len() + usize::from(topics) * WORD + data_len as usize).filter(|&end| end <= self.room)?;
        if topics > 0 {
            self.body.extend_from_slice(&self.memory.shapes[slot].topic0);
        }
        while self.body.len() < end {
            *body::grow(&mut self.body) = word::from_lanes(self.word()?);
        }
        self.body.truncate(end);
        Some(())
    }

    /// Reads a shape, and gives its slot.
    #[inline(always)]
    fn shape(&mut self) -> Option<usize> {
        let byte = *self.rest.split_off_first()?;
        let slot = usize::from(byte % SHAPE_SLOTS);
        if byte >= SHAPE_SLOTS {
            let topics = *self.rest.split_off_first().filter(|&&topics| usize::from(topics) <= MAX_TOPICS)?;
            let data_len = varint::take(&mut self.rest)?;
            let topic0 = self.word()?;
            self.memory.shapes[slot] = Shape { topic0: word::from_lanes(topic0), topics, data_len };
        }
        Some(slot)
    }

    /// In lanes, since bytes that were just stored in pieces stall the processor when they are loaded whole.
    #[inline(always)]
    fn word(&mut self) -> Option<Lanes> {
        let (&form, after) = self.rest.split_first()?;
        let is_reference = form >= FORMS;
        let place = u16::from_be_bytes([form.wrapping_sub(FORMS), after.first().copied().unwrap_or(0)]);
        let (known, literal) = (self.memory.ring[usize::from(place) % RING_WORDS], word::restore_lanes(form, after));
        let lanes = std::array::from_fn(|lane| select_unpredictable(is_reference, known[lane], literal[lane]));
        let bytes = select_unpredictable(is_reference, REFERENCE_BYTES, word::length(form) + 1);
        self.rest = self.rest.get(bytes..)?;
        self.memory.note(lanes, bytes);
        Some(lanes)
    }
}
