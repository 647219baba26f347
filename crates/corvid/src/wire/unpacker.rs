//! Finds the frames of a packed chunk, and the words of each block.

use super::packed::{REFERENCE_BYTES, RING_WORDS, SHAPE_SLOTS, boxed};
use super::{BLOCK_KIND, FRAME_HEAD_BYTES, Frame, Literal, PackedEvents, PackedShape};
use crate::body::{EVENT_HEAD_BYTES, MAX_TOPICS, TX_HEAD_BYTES};
use crate::token::TRANSFER;
use crate::word::{self, FORMS, WORD};
use crate::{Block, Header, varint};
use bytes::Bytes;
use std::hint::select_unpredictable;

/// By a token's first byte: its length, the high bits of its [`Literal`], and 1 if it stays in the ring.
static TOKENS: [[u32; 256]; 3] = {
    let (mut tokens, mut form) = ([[REFERENCE_BYTES as u32; 256], [0; 256], [0; 256]], 0);
    while form < FORMS {
        let class = match form {
            0..=16 => 0,
            17..=20 => Literal::OVER_16_BYTES,
            _ => Literal::OVER_20_BYTES,
        };
        let (nth, bytes) = (form as usize, 1 + word::length(form));
        (tokens[0][nth], tokens[1][nth], tokens[2][nth]) = (bytes as u32, class, (bytes > REFERENCE_BYTES) as u32);
        form += 1;
    }
    tokens
};

/// The zeros that are put after a chunk. They make the literal of zero, which a ring starts with.
pub const PADDING_BYTES: usize = 1 + WORD;

/// What a shape's byte means, if the block has listed that shape.
#[derive(Clone, Copy)]
struct Listed {
    place: u32,
    words: u32,
    bytes: usize,
}

/// No list has room for its words. The byte of a definition always means this.
const UNLISTED: Listed = Listed { place: 0, words: u32::MAX, bytes: 0 };

/// What a chunk's earlier bytes have left for the later ones.
struct Memory {
    ring: Box<[Literal; RING_WORDS]>,
    slots: [PackedShape; SHAPE_SLOTS as usize],
    listed: [Listed; 256],
}

/// Opens a chunk a frame at a time, so that each block is still in the cache when it is used.
pub struct Unpacker {
    memory: Box<Memory>,
    /// The words that have stayed in the ring.
    next: u32,
    chunk: Bytes,
    /// Where its padding starts.
    end: usize,
    /// Where the next frame starts.
    at: usize,
    /// The bytes that the remaining frames must take in a plain chunk.
    plain_left: usize,
}

impl Unpacker {
    pub fn new(chunk: Bytes, plain_len: usize) -> Self {
        let (end, mut chunk) = (chunk.len(), Vec::from(chunk));
        chunk.reserve_exact(PADDING_BYTES);
        chunk.resize(end + PADDING_BYTES, 0);
        let zero = Literal(end as u32);
        let slots = [PackedShape { topic0: zero, ..PackedShape::default() }; _];
        let memory = Box::new(Memory { ring: boxed(zero), slots, listed: [UNLISTED; _] });
        Self { memory, next: 0, chunk: chunk.into(), end, at: 0, plain_left: plain_len }
    }

    pub fn is_done(&self) -> bool {
        self.at == self.end && self.plain_left == 0
    }

    /// The next frame, unless the chunk is malformed. A block has its events beside it, and an empty body.
    pub fn frame(&mut self) -> Option<(Frame, Option<PackedEvents>)> {
        if *self.chunk.get(self.at)? == BLOCK_KIND {
            return self.block().map(|(block, events)| (Frame::Block(block), Some(events)));
        }
        let mut rest = self.chunk.slice(self.at..self.end);
        let (frame, end) = (Frame::take(&mut rest)?, self.end - rest.len());
        (self.plain_left, self.at) = (self.plain_left.checked_sub(end - self.at)?, end);
        Some((frame, None))
    }

    fn block(&mut self) -> Option<(Block, PackedEvents)> {
        let (header, mut rest) = self.chunk[self.at + 1..self.end].split_first_chunk()?;
        let (header, transactions) = (Header::from_bytes(header), varint::take::<u32>(&mut rest)? as usize);
        let before_body = FRAME_HEAD_BYTES + Header::BYTES + (1 + transactions) * size_of::<u32>();
        let room = self.plain_left.checked_sub(before_body)?;
        let counts: Vec<u32> = match rest.get(..transactions)?.is_ascii() {
            true => rest.split_off(..transactions)?.iter().map(|&count| count.into()).collect(),
            false => (0..transactions).map(|_| varint::take(&mut rest)).collect::<Option<_>>()?,
        };
        self.at = self.end - rest.len();
        let events = self.events(&counts, room)?;
        self.plain_left = room.checked_sub(events.body_bytes)?;
        Some((Block { header, counts, body: Bytes::new() }, events))
    }

    /// Reads a block's events. It gives up once their body would have more than `room` bytes.
    fn events(&mut self, counts: &[u32], room: usize) -> Option<PackedEvents> {
        // Not the header's count: a block that opens has these events, so it cannot hold memory that it never fills.
        let count = counts.iter().fold(0, |sum, &count| usize::wrapping_add(sum, count as usize));
        (count <= (room / EVENT_HEAD_BYTES).min(self.chunk.len() / 2)).then_some(())?;
        let emitting = counts.iter().fold(0u32, |sum, &count| sum.wrapping_add((count > 0).into())) as usize;
        let words_at = count + emitting + 1;
        let mut lists = Vec::new();
        // Blocks of about one size then get the same memory, which is still in the cache.
        let guess = words_at + 5 * count + 2 * PackedEvents::SPARE_WORDS;
        lists.reserve_exact(guess.max(guess.next_power_of_two().min(1 << 12)));
        lists.resize(guess, 0);
        // At first, an event's place in the lists has the bytes of a transaction's hash before it.
        counts.iter().fold(0, |first, &count| {
            lists[first] = WORD as u32;
            first.wrapping_add(count as usize)
        });
        let (chunk, memory, body_bytes) = (&self.chunk[..], &mut *self.memory, emitting * TX_HEAD_BYTES);
        let mut walk = Walk { at: self.at as u32, next: self.next, event: 0, hash: count, word: words_at, body_bytes };
        let (mut shapes, mut used) = (Vec::with_capacity(count.min(SHAPE_SLOTS as usize / 2)), 0u128);
        while walk.event < count {
            let (hash_bytes, hash_at) = (lists[walk.event], walk.at);
            walk.at += hash_bytes;
            let slot = walk.slot(chunk, memory)?;
            let shape = memory.slots[slot];
            let listed = Listed { place: shapes.len() as u32, words: shape.words(), bytes: shape.bytes() };
            (memory.listed[slot], used) = (listed, used | 1 << slot);
            shapes.push(shape);
            (walk.body_bytes + listed.bytes <= room).then_some(())?;
            if lists.len() < walk.word + listed.words as usize {
                lists.resize((walk.word + listed.words as usize) * 3 / 2, 0);
            }
            walk.take_event(chunk, &mut memory.ring, listed, (hash_bytes, hash_at), &mut lists)?;
            walk = walk.take_listed(chunk, memory, count, &mut lists)?;
        }
        while used != 0 {
            memory.listed[used.trailing_zeros() as usize] = UNLISTED;
            used &= used - 1;
        }
        lists.resize(walk.word + PackedEvents::SPARE_WORDS, 0);
        (self.at, self.next) = (Some(walk.at as usize).filter(|&at| at <= self.end)?, walk.next);
        let chunk = self.chunk.clone();
        Some(PackedEvents { chunk, shapes, body_bytes: walk.body_bytes, lists, hashes_at: count, words_at })
    }
}

/// How far a block's events have been read.
#[derive(Clone, Copy)]
struct Walk {
    /// It may run into the padding, which is noticed after the block.
    at: u32,
    next: u32,
    /// Where the next of each goes in [`PackedEvents::lists`].
    event: usize,
    hash: usize,
    word: usize,
    body_bytes: usize,
}

impl Walk {
    /// Goes on up to the `count`th event, or one whose shape is not listed, or whose words do not fit.
    ///
    /// It calls nothing, so its state stays in registers. Only the number of an event's words is left to the branch predictor.
    #[inline(never)]
    fn take_listed(self, chunk: &[u8], memory: &mut Memory, count: usize, lists: &mut [u32]) -> Option<Self> {
        let (mut walk, ring) = (Self { ..self }, &mut *memory.ring);
        while walk.event < count {
            let hash @ (hash_bytes, _) = (*lists.get(walk.event)?, walk.at);
            let head = walk.at.wrapping_add(hash_bytes);
            let listed = memory.listed[usize::from(*chunk.get(head as usize)?)];
            if walk.word.wrapping_add(listed.words as usize) > lists.len() {
                break;
            }
            walk.at = head.wrapping_add(1);
            walk.take_event(chunk, ring, listed, hash, lists)?;
        }
        Some(walk)
    }

    /// Takes an event whose shape has been read. `hash` is the bytes of any transaction's hash before that, and their place.
    #[inline(always)]
    fn take_event(
        &mut self,
        chunk: &[u8],
        ring: &mut [Literal; RING_WORDS],
        shape: Listed,
        hash: (u32, u32),
        lists: &mut [u32],
    ) -> Option<()> {
        (*lists.get_mut(self.event)?, self.event) = (shape.place, self.event.wrapping_add(1));
        (*lists.get_mut(self.hash)?, self.hash) = (hash.1, self.hash.wrapping_add(hash.0 as usize / WORD));
        self.body_bytes = self.body_bytes.wrapping_add(shape.bytes);
        let words = self.word..self.word.wrapping_add(shape.words as usize);
        self.word = words.end;
        for word in lists.get_mut(words)? {
            *word = self.literal(chunk, ring)?.0;
        }
        Some(())
    }

    /// Reads a shape's byte, and any definition after it.
    #[inline(always)]
    fn slot(&mut self, chunk: &[u8], memory: &mut Memory) -> Option<usize> {
        let (&byte, mut rest) = chunk.get(self.at as usize..)?.split_first()?;
        self.at += 1;
        if byte >= SHAPE_SLOTS {
            let topics = *rest.split_off_first().filter(|&&topics| usize::from(topics) <= MAX_TOPICS)?;
            let data_len = varint::take(&mut rest)?;
            self.at = (chunk.len() - rest.len()) as u32;
            let (topic0, zero) =
                (self.literal(chunk, &mut memory.ring)?, Literal((chunk.len() - PADDING_BYTES) as u32));
            (self.at as usize + PADDING_BYTES <= chunk.len()).then_some(())?;
            let topic0 = if topics > 0 { topic0 } else { zero };
            let is_transfer = (topics, data_len) == (3, WORD as u32) && topic0.word(chunk) == TRANSFER;
            memory.slots[usize::from(byte % SHAPE_SLOTS)] = PackedShape { topic0, topics, data_len, is_transfer };
        }
        Some((byte % SHAPE_SLOTS).into())
    }

    /// Whether it is a reference is as good as random, so no branch asks.
    #[inline(always)]
    fn literal(&mut self, chunk: &[u8], ring: &mut [Literal; RING_WORDS]) -> Option<Literal> {
        let token: [u8; 2] = chunk.get(self.at as usize..self.at as usize + 2)?.try_into().ok()?;
        // The first byte of a reference counts from a multiple of the ring's size.
        const { assert!(((FORMS as usize) << 8).is_multiple_of(RING_WORDS)) };
        let (known, first) = (ring[usize::from(u16::from_be_bytes(token)) % RING_WORDS], usize::from(token[0]));
        let word = Literal(select_unpredictable(token[0] >= FORMS, known.0, self.at | TOKENS[1][first]));
        ring[self.next as usize % RING_WORDS] = word;
        (self.at, self.next) = (self.at.wrapping_add(TOKENS[0][first]), self.next.wrapping_add(TOKENS[2][first]));
        Some(word)
    }
}
