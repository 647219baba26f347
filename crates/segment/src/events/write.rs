//! Takes events apart into columns, a page at a time.

use super::dictionary::{Addresses, Shapes};
use super::{Shape, is_address};
use crate::Damage;
use crate::decode::types::{WORD, Word, address};
use crate::pages::{Chunks, Content, Cut, Scope, Values, Writer};
use bytes::Bytes;
use corvid::word::{self, padded};
use corvid::{Height, Span, body, body::Event, token::TRANSFER};

/// A page ends at the first block that brings it to this many events. It is the least that a read decodes.
const PAGE_EVENTS: usize = 4096;
/// Or to this many bytes of bodies and counts, which bounds a reader's memory when events are huge.
const PAGE_BYTES: usize = 2 << 20;
/// A little over what an event takes in the file, even in small blocks. Room that is not used is never touched.
const EVENT_BYTES: usize = 64;

pub struct EventsWriter {
    file: Writer,
    /// Of the open page, as is the rest.
    span: Span,
    chain_bytes: usize,
    tx_hashes: Vec<Word>,
    tx_count: Vec<u32>,
    tx_events: Vec<u32>,
    contracts: Addresses,
    shapes: Shapes,
    addresses: Addresses,
    forms: Vec<u32>,
    /// The first `trimmed_len` count.
    trimmed: Vec<u8>,
    trimmed_len: usize,
}

impl EventsWriter {
    /// Makes room for `events` typical events.
    pub fn new(events: usize) -> Self {
        Self {
            file: Writer::new(Content::Events, events * EVENT_BYTES + (16 << 10)),
            span: Span::new(0, 0),
            chain_bytes: 0,
            tx_hashes: Vec::new(),
            tx_count: Vec::new(),
            tx_events: Vec::new(),
            contracts: Addresses::new(),
            shapes: Shapes::new(),
            addresses: Addresses::new(),
            forms: Vec::new(),
            trimmed: Vec::new(),
            trimmed_len: 0,
        }
    }

    /// Adds the next block to the open page, if its events stand exactly where its counts say.
    pub fn push(&mut self, height: Height, counts: &[u32], body: &[u8]) -> Option<()> {
        self.span = Span::new(if self.span.is_empty() { height } else { self.span.start }, height.checked_add(1)?);
        self.chain_bytes += body.len() + size_of_val(counts);
        self.tx_count.push(counts.len() as u32);
        self.tx_events.extend_from_slice(counts);
        // No event's words are stored in more bytes than it has.
        let room = self.trimmed_len + body.len() + WORD;
        self.trimmed.resize(self.trimmed.len().max(room), 0);
        // Each event's place depends on the one before, so parsing from memory would wait for every cache line in turn.
        std::hint::black_box(body.iter().step_by(64).fold(0, |all, byte| all ^ byte));
        // Positions that rise strictly, stay within the counts and are as many, are exactly those of the counts.
        let (before, mut next, mut is_placed) = (self.shapes.len(), 0, true);
        for event in body::events(body) {
            let event = event.ok()?;
            let position = u64::from(event.tx_index) << 32 | u64::from(event.event_index);
            is_placed &= (next <= position) & (event.event_index < *counts.get(event.tx_index as usize)?);
            next = position.wrapping_add(1);
            if event.event_index == 0 {
                self.tx_hashes.push(*event.tx_hash);
            }
            self.push_event(&event);
        }
        let sum: u64 = counts.iter().map(|&count| u64::from(count)).sum();
        (is_placed && (self.shapes.len() - before) as u64 == sum).then_some(())
    }

    #[inline(always)]
    fn push_event(&mut self, event: &Event<'_>) {
        self.contracts.push(event.contract);
        if let ([topic0, sender, recipient], Ok(amount)) = (event.topics, event.data.try_into())
            && *topic0 == TRANSFER
            && let (Some(sender), Some(recipient)) = (address(sender), address(recipient))
        {
            self.addresses.push(sender);
            self.addresses.push(recipient);
            self.push_number(amount);
            return self.shapes.push_transfer();
        }
        let (topic0, topics) = event.topics.split_first().unwrap_or((&[0; WORD], &[]));
        let ((data, tail), count, mut addresses) = (event.data.as_chunks(), event.topics.len(), 0);
        for (slot, word) in topics.iter().enumerate() {
            addresses |= self.push_word(count, slot, word);
        }
        for (slot, word) in (topics.len()..).zip(data) {
            addresses |= self.push_word(count, slot, word);
        }
        if !tail.is_empty() {
            addresses |= self.push_word(count, topics.len() + data.len(), &padded(tail));
        }
        self.shapes.push(Shape { topic0: *topic0, topics: count as u8, data_len: event.data.len() as u32, addresses });
    }

    /// Gives the word's bit in the mask of addresses.
    #[inline(always)]
    fn push_word(&mut self, topics: usize, slot: usize, word: &Word) -> u32 {
        if is_address(topics, slot, word) {
            self.addresses.push(word.last_chunk().expect("it fits a word"));
            return 1u32.wrapping_shl(slot as u32);
        }
        self.push_number(word);
        0
    }

    #[inline(always)]
    fn push_number(&mut self, word: &Word) {
        let form = word::trim(word, self.trimmed[self.trimmed_len..].first_chunk_mut().expect("there is room"));
        self.trimmed_len = self.trimmed_len.wrapping_add(word::length(form));
        self.forms.push(form.into());
    }

    /// Writes the open page if it is full, or with `is_last` if it has any block, and gives it as it stands in the file.
    pub fn close_page(&mut self, is_last: bool) -> Option<Chunks<'_>> {
        let is_full = self.shapes.len() >= PAGE_EVENTS || self.chain_bytes >= PAGE_BYTES;
        if self.span.is_empty() || !(is_full || is_last) {
            return None;
        }
        let page = self.file.page(
            Cut { span: self.span, events: self.shapes.len() as u32, time: 0 },
            &[
                Values::Fixed(WORD, self.tx_hashes.as_flattened()),
                Values::Small(&self.tx_count),
                Values::Small(&self.tx_events),
                self.contracts.take(),
                self.shapes.values(),
                Values::Small(&self.forms),
                Values::Blob(&self.trimmed[..self.trimmed_len]),
                self.addresses.take(),
            ],
        );
        (self.span, self.chain_bytes, self.trimmed_len) = (Span::new(0, 0), 0, 0);
        [&mut self.tx_count, &mut self.tx_events, &mut self.forms].into_iter().for_each(Vec::clear);
        self.tx_hashes.clear();
        self.shapes.clear();
        Some(page)
    }

    /// The last page must have been closed.
    pub fn finish(self, scope: Scope) -> Result<Bytes, Damage> {
        self.file.finish(scope)
    }
}
