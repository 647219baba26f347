//! Finds the frames of a packed chunk, and the words of each block.

use super::packed::{REFERENCE_BYTES, RING_WORDS, SHAPE_SLOTS, boxed, note};
use super::packed_events::GROUP;
use super::{BLOCK_KIND, FRAME_HEAD_BYTES, Frame, Literal, OtherEvent, PackedEvents};
use crate::body::{EVENT_HEAD_BYTES, MAX_TOPICS, TX_HEAD_BYTES};
use crate::token::TRANSFER;
use crate::word::{self, FORMS, WORD};
use crate::{Block, Header, varint};
use bytes::Bytes;
use std::hint::select_unpredictable;

/// By a token's first byte, its length and the high bits of its [`Literal`].
static TOKENS: [[u32; 2]; 256] = {
    let (mut tokens, mut form) = ([[REFERENCE_BYTES as u32, 0]; 256], 0);
    while form < FORMS {
        let class = match form {
            0..=16 => 0,
            17..=20 => Literal::OVER_16_BYTES,
            _ => Literal::OVER_20_BYTES,
        };
        tokens[form as usize] = [1 + word::length(form) as u32, class];
        form += 1;
    }
    tokens
};

/// The zeros that are put after a chunk. They make the literal of zero, which a ring starts with.
pub const PADDING_BYTES: usize = 1 + WORD;

/// A shape, with what follows from it.
#[derive(Clone, Copy)]
struct Slot {
    /// Without its contract.
    event: OtherEvent,
    /// With the contract.
    words: u32,
    bytes: usize,
    /// Whether it is that of an ERC-20 transfer, given two well-padded parties.
    is_transfer: bool,
}

impl Slot {
    fn new(topic0: Literal, topics: u8, data_len: u32, chunk: &[u8]) -> Self {
        let event = OtherEvent { contract: 0, topic0, topics, data_len };
        let is_transfer = (topics, data_len) == (3, WORD as u32) && topic0.word(chunk) == TRANSFER;
        Self { event, words: 1 + event.words() as u32, bytes: event.bytes(), is_transfer }
    }
}

/// Opens a chunk a frame at a time, so that each block is still in the cache when it is used.
pub struct Unpacker {
    ring: Box<[Literal; RING_WORDS]>,
    /// The place in `ring` that the next word is written to.
    next: usize,
    slots: [Slot; SHAPE_SLOTS as usize],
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
        let slots = [Slot::new(zero, 0, 0, &chunk); _];
        Self { ring: boxed(zero), next: 0, slots, chunk: chunk.into(), end, at: 0, plain_left: plain_len }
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
        let (chunk, at) = (&self.chunk[..], (self.end - rest.len()) as u32);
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
    /// It may run into the padding, which is noticed after the block.
    at: u32,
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
        (count <= (room / EVENT_HEAD_BYTES).min(self.chunk.len() / 2)).then_some(())?;
        // At first, the bytes of a transaction's hash before each event.
        let (mut flags, mut first, mut emitting) = (vec![0u8; count + 1], 0usize, 0usize);
        for &count in counts {
            flags[first] = WORD as u8;
            (first, emitting) = (first.wrapping_add(count as usize), emitting.wrapping_add((count > 0).into()));
        }
        flags.pop();
        let (mut hashes, mut begun, mut body_bytes) = (vec![0; emitting + 1], 0usize, emitting * TX_HEAD_BYTES);
        let (mut events, mut words, mut len) = (vec![OtherEvent::default(); count], vec![0; 6 * count + GROUP], 0u32);
        // Only the number of an event's words is left to the branch predictor.
        for (flag, event) in flags.iter_mut().zip(&mut events) {
            (hashes[begun], begun) = (self.at, begun.wrapping_add(usize::from(*flag) / WORD));
            self.at = self.at.wrapping_add((*flag).into());
            let slot = self.slot(slots)?;
            body_bytes = Some(body_bytes.wrapping_add(slot.bytes)).filter(|&bytes| bytes <= room)?;
            (*flag, *event) = (slot.is_transfer.into(), slot.event);
            (event.contract, len) = (len, len.wrapping_add(slot.words));
            if words.len() < len as usize + GROUP {
                std::hint::cold_path();
                words.resize(2 * len as usize + GROUP, 0);
            }
            for word in &mut words[event.contract as usize..len as usize] {
                *word = self.word()?.0;
            }
        }
        (self.at as usize + PADDING_BYTES <= self.chunk.len()).then_some(())?;
        words.truncate(len as usize + GROUP);
        let transfers = take_transfers(&mut events, &mut flags, &words);
        let (chunk, words) = (self.chunk, words.into_iter().map(Literal).collect());
        let hash = |&at: &u32| *chunk[at as usize..].first_chunk().expect("an event follows it");
        let (chunk, tx_hashes) = (Bytes::new(), hashes[..emitting].iter().map(hash).collect());
        let events =
            PackedEvents { chunk, tx_hashes, is_transfer: flags, transfers, others: events, words, body_bytes };
        Some((events, self.at as usize, self.next))
    }

    #[inline(always)]
    fn slot<'a>(&mut self, slots: &'a mut [Slot; SHAPE_SLOTS as usize]) -> Option<&'a Slot> {
        let byte = *self.chunk.get(self.at as usize)?;
        self.at = self.at.wrapping_add(1);
        let slot = &mut slots[usize::from(byte % SHAPE_SLOTS)];
        if byte >= SHAPE_SLOTS {
            std::hint::cold_path();
            let mut rest = &self.chunk[self.at as usize..];
            let topics = *rest.split_off_first().filter(|&&topics| usize::from(topics) <= MAX_TOPICS)?;
            let data_len = varint::take(&mut rest)?;
            self.at = (self.chunk.len() - rest.len()) as u32;
            let (topic0, zero) = (self.word()?, Literal((self.chunk.len() - PADDING_BYTES) as u32));
            *slot = Slot::new(if topics > 0 { topic0 } else { zero }, topics, data_len, self.chunk);
        }
        Some(slot)
    }

    /// Whether it is a reference is as good as random, so no branch asks.
    #[inline(always)]
    fn word(&mut self) -> Option<Literal> {
        let token: &[u8; 2] = self.chunk.get(self.at as usize..self.at as usize + 2)?.try_into().ok()?;
        // The first byte of a reference counts from a multiple of the ring's size.
        const { assert!(((FORMS as usize) << 8).is_multiple_of(RING_WORDS)) };
        let known = self.ring[usize::from(u16::from_be_bytes(*token)) % RING_WORDS];
        let [bytes, class] = TOKENS[usize::from(token[0])];
        let word = Literal(select_unpredictable(token[0] >= FORMS, known.0, self.at | class));
        self.at = self.at.wrapping_add(bytes);
        note(self.ring, &mut self.next, word, bytes as usize);
        Some(word)
    }
}

/// Takes the transfers out of `events`, and gives the places of their tokens. One with an ill-padded party loses its flag.
fn take_transfers(events: &mut Vec<OtherEvent>, flags: &mut [u8], words: &[u32]) -> Vec<u32> {
    let (mut transfers, mut count, all) = (vec![0; flags.len()], 0usize, &mut events[..flags.len()]);
    for (nth, flag) in flags.iter_mut().enumerate() {
        let (event, at) = (all[nth], all[nth].contract as usize);
        *flag &= u8::from(words[at + 2] | words[at + 1] < Literal::OVER_20_BYTES);
        (transfers[count], all[nth.wrapping_sub(count)]) = (event.contract, event);
        count = count.wrapping_add((*flag).into());
    }
    transfers.truncate(count);
    events.truncate(flags.len() - count);
    transfers
}
