//! Finds the frames of a packed chunk, and the words of each block.

use super::packed::{REFERENCE_BYTES, RING_WORDS, SHAPE_SLOTS, boxed, note};
use super::{BLOCK_KIND, FRAME_HEAD_BYTES, Frame, Literal, OtherEvent, PackedEvents};
use crate::body::{EVENT_HEAD_BYTES, MAX_TOPICS, TX_HEAD_BYTES};
use crate::token::TRANSFER;
use crate::word::{self, FORMS, WORD};
use crate::{Block, Header, varint};
use bytes::Bytes;
use std::hint::select_unpredictable;

/// The length of a literal or a reference, by its first byte.
static TOKEN_BYTES: [u8; 256] = {
    let (mut lengths, mut form) = ([REFERENCE_BYTES as u8; 256], 0);
    while form < FORMS {
        lengths[form as usize] = 1 + word::length(form) as u8;
        form += 1;
    }
    lengths
};

/// A shape, with what follows from it.
#[derive(Clone, Copy)]
struct Slot {
    /// Without its contract.
    event: OtherEvent,
    words: usize,
    bytes: usize,
    /// Whether it is that of an ERC-20 transfer, given two well-padded parties.
    is_transfer: bool,
}

impl Slot {
    fn new(topic0: Literal, topics: u8, data_len: u32, chunk: &[u8]) -> Self {
        let topic0 = if topics > 0 { topic0 } else { Literal::ZERO };
        let event = OtherEvent { contract: Literal::ZERO, topic0, topics, data_len };
        let is_transfer = (topics, data_len) == (3, WORD as u32) && topic0.word(chunk) == TRANSFER;
        Self { event, words: event.words(), bytes: event.bytes(), is_transfer }
    }
}

/// Opens a chunk a frame at a time, so that each block is still in the cache when it is used.
pub struct Unpacker {
    ring: Box<[Literal; RING_WORDS]>,
    /// The place in `ring` that the next word is written to.
    next: usize,
    slots: [Slot; SHAPE_SLOTS as usize],
    chunk: Bytes,
    /// Where the next frame starts.
    at: usize,
    /// The bytes that the remaining frames must take in a plain chunk.
    plain_left: usize,
}

impl Unpacker {
    pub fn new(chunk: Bytes, plain_len: usize) -> Self {
        let slots = [Slot::new(Literal::ZERO, 0, 0, &[]); _];
        Self { ring: boxed(Literal::ZERO), next: 0, slots, chunk, at: 0, plain_left: plain_len }
    }

    pub fn is_done(&self) -> bool {
        self.at == self.chunk.len() && self.plain_left == 0
    }

    /// The next frame, unless the chunk is malformed. A block has its events beside it, and an empty body.
    pub fn frame(&mut self) -> Option<(Frame, Option<PackedEvents>)> {
        if *self.chunk.get(self.at)? == BLOCK_KIND {
            return self.block().map(|(block, events)| (Frame::Block(block), Some(events)));
        }
        let mut rest = self.chunk.slice(self.at..);
        let (frame, end) = (Frame::take(&mut rest)?, self.chunk.len() - rest.len());
        (self.plain_left, self.at) = (self.plain_left.checked_sub(end - self.at)?, end);
        Some((frame, None))
    }

    fn block(&mut self) -> Option<(Block, PackedEvents)> {
        let (header, mut rest) = self.chunk[self.at + 1..].split_first_chunk()?;
        let (header, transactions) = (Header::from_bytes(header), varint::take::<u32>(&mut rest)? as usize);
        let before_body = FRAME_HEAD_BYTES + Header::BYTES + (1 + transactions) * size_of::<u32>();
        let room = self.plain_left.checked_sub(before_body)?;
        let counts: Vec<u32> = match rest.get(..transactions)?.is_ascii() {
            true => rest.split_off(..transactions)?.iter().map(|&count| count.into()).collect(),
            false => (0..transactions).map(|_| varint::take(&mut rest)).collect::<Option<_>>()?,
        };
        let (chunk, at) = (&self.chunk[..], self.chunk.len() - rest.len());
        let events;
        (events, self.at, self.next) =
            Reader { ring: &mut self.ring, next: self.next, chunk, at }.events(&counts, &mut self.slots, room)?;
        self.plain_left = room - events.body_bytes;
        Some((Block { header, counts, body: Bytes::new() }, PackedEvents { chunk: self.chunk.clone(), ..events }))
    }
}

/// Reads one block's events. Its fields are those of [`Unpacker`], and stay in registers.
struct Reader<'a> {
    ring: &'a mut [Literal; RING_WORDS],
    next: usize,
    chunk: &'a [u8],
    /// It may pass the chunk's end, which is noticed after the event.
    at: usize,
}

impl Reader<'_> {
    /// Gives events whose body has at most `room` bytes, and `at` and `next` after them.
    #[inline(always)]
    fn events(
        mut self,
        counts: &[u32],
        slots: &mut [Slot; SHAPE_SLOTS as usize],
        room: usize,
    ) -> Option<(PackedEvents, usize, usize)> {
        // Not the header's count: a block that opens has these events, so it cannot hold memory that it never fills.
        let count = counts.iter().fold(0, |sum, &count| usize::wrapping_add(sum, count as usize));
        (count <= room / EVENT_HEAD_BYTES).then_some(())?;
        // At first, the bytes of a transaction's hash before each event.
        let (mut flags, mut first, mut emitting) = (vec![0u8; count + 1], 0usize, 0usize);
        for &count in counts {
            flags[first] = WORD as u8;
            (first, emitting) = (first.wrapping_add(count as usize), emitting.wrapping_add((count > 0).into()));
        }
        flags.pop();
        let (mut hashes, mut begun, mut body_bytes) = (vec![0; emitting + 1], 0usize, emitting * TX_HEAD_BYTES);
        let (mut transfers, mut others, mut words) =
            (Vec::with_capacity(count), Vec::with_capacity(count), Vec::with_capacity(4 * count));
        for flag in &mut flags {
            (hashes[begun], begun) = (self.at, begun.wrapping_add(usize::from(*flag) / WORD));
            self.at = self.at.wrapping_add((*flag).into());
            let slot = self.slot(slots)?;
            body_bytes = Some(body_bytes.wrapping_add(slot.bytes)).filter(|&bytes| bytes <= room)?;
            let contract = self.word();
            if slot.is_transfer {
                let own = [contract, self.word(), self.word(), self.word()];
                if own[1].form(self.chunk).max(own[2].form(self.chunk)) <= 20 {
                    transfers.push(own);
                    *flag = 1;
                    continue;
                }
                words.extend_from_slice(&own[1..]);
            } else {
                words.extend((0..slot.words).map(|_| self.word()));
            }
            others.push(OtherEvent { contract, ..slot.event });
            *flag = 0;
        }
        (self.at <= self.chunk.len()).then_some(())?;
        let hash = |&at: &usize| *self.chunk[at..].first_chunk().expect("an event follows it");
        let (chunk, tx_hashes) = (Bytes::new(), hashes[..emitting].iter().map(hash).collect());
        let events = PackedEvents { chunk, tx_hashes, is_transfer: flags, transfers, others, words, body_bytes };
        Some((events, self.at, self.next))
    }

    #[inline(always)]
    fn slot<'a>(&mut self, slots: &'a mut [Slot; SHAPE_SLOTS as usize]) -> Option<&'a Slot> {
        let byte = *self.chunk.get(self.at)?;
        self.at += 1;
        let slot = &mut slots[usize::from(byte % SHAPE_SLOTS)];
        if byte >= SHAPE_SLOTS {
            let mut rest = &self.chunk[self.at..];
            let topics = *rest.split_off_first().filter(|&&topics| usize::from(topics) <= MAX_TOPICS)?;
            let data_len = varint::take(&mut rest)?;
            self.at = self.chunk.len() - rest.len();
            *slot = Slot::new(self.word(), topics, data_len, self.chunk);
        }
        Some(slot)
    }

    /// Whether it is a reference is as good as random, so no branch asks.
    #[inline(always)]
    fn word(&mut self) -> Literal {
        let [first, second] = match self.chunk.get(self.at..self.at.wrapping_add(2)) {
            Some(&[first, second]) => [first, second],
            _ => {
                std::hint::cold_path();
                [self.chunk.get(self.at).copied().unwrap_or(0), 0]
            }
        };
        let known = self.ring[usize::from(u16::from_be_bytes([first.wrapping_sub(FORMS), second])) % RING_WORDS];
        let word = select_unpredictable(first >= FORMS, known, Literal(self.at as u32));
        let bytes = usize::from(TOKEN_BYTES[usize::from(first)]);
        self.at = self.at.wrapping_add(bytes);
        note(self.ring, &mut self.next, word, bytes);
        word
    }
}
