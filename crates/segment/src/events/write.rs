//! Takes events apart into columns, a page at a time.

use super::dictionary::{Addresses, Shapes};
use super::{Shape, is_address};
use crate::Damage;
use crate::decode::types::{WORD, Word, address};
use crate::pages::{Chunks, Content, Cut, Scope, Values, Writer};
use bytes::Bytes;
use corvid::word::{self, padded};
use corvid::{Height, Span, body, token::TRANSFER};
use fearless_simd::{Level, Simd, dispatch};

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
    tx_count: Vec<u32>,
    tx_events: Vec<u32>,
    tx_hashes: Column<Word>,
    contracts: Column<[u8; 20]>,
    shapes: Shapes,
    addresses: Column<[u8; 20]>,
    forms: Column<u32>,
    trimmed: Column<u8>,
    /// For contracts, and for addresses.
    dictionaries: [Addresses; 2],
}

/// Values with room after them, so that one can be written before it is known whether it counts.
#[derive(Default)]
struct Column<T> {
    room: Vec<T>,
    len: usize,
}

impl<T: Copy + Default> Column<T> {
    /// Room for at least `more` further values.
    fn spare(&mut self, more: usize) -> &mut [T] {
        self.room.resize(self.room.len().max(self.len + more), T::default());
        &mut self.room[self.len..]
    }

    fn take(&mut self) -> &[T] {
        &self.room[..std::mem::take(&mut self.len)]
    }
}

/// Where a block's words go, and how much of each column they have filled.
struct Words<'a> {
    addresses: (&'a mut [[u8; 20]], usize),
    forms: (&'a mut [u32], usize),
    trimmed: (&'a mut [u8], usize),
}

impl Words<'_> {
    /// Gives the word's bit in the mask of addresses. It is written both ways, which is quicker than a branch.
    #[inline(always)]
    fn push(&mut self, simd: impl Simd, topics: usize, slot: usize, word: &Word) -> u32 {
        let is_address = is_address(topics, slot, word);
        self.push_address(word.last_chunk().expect("it fits a word"), is_address);
        self.push_number(simd, word, !is_address);
        u32::from(is_address).wrapping_shl(slot as u32)
    }

    #[inline(always)]
    fn push_address(&mut self, address: &[u8; 20], counts: bool) {
        let (addresses, len) = &mut self.addresses;
        addresses[*len] = *address;
        *len = len.wrapping_add(counts.into());
    }

    #[inline(always)]
    fn push_number(&mut self, simd: impl Simd, word: &Word, counts: bool) {
        let ((forms, len), (trimmed, bytes)) = (&mut self.forms, &mut self.trimmed);
        let (form, more) = word::trim(simd, word, trimmed[*bytes..].first_chunk_mut().expect("there is room"));
        forms[*len] = form.into();
        *len = len.wrapping_add(counts.into());
        *bytes = bytes.wrapping_add(std::hint::select_unpredictable(counts, more, 0));
    }
}

impl EventsWriter {
    /// Makes room for `events` typical events.
    pub fn new(events: usize) -> Self {
        Self {
            file: Writer::new(Content::Events, events * EVENT_BYTES + (16 << 10)),
            span: Span::new(0, 0),
            chain_bytes: 0,
            tx_count: Vec::new(),
            tx_events: Vec::new(),
            tx_hashes: Column::default(),
            contracts: Column::default(),
            shapes: Shapes::new(),
            addresses: Column::default(),
            forms: Column::default(),
            trimmed: Column::default(),
            dictionaries: [Addresses::new(), Addresses::new()],
        }
    }

    /// Adds the next block to the open page, if its events stand exactly where its counts say.
    pub fn push(&mut self, height: Height, counts: &[u32], body: &[u8]) -> Option<()> {
        self.span = Span::new(if self.span.is_empty() { height } else { self.span.start }, height.checked_add(1)?);
        self.chain_bytes += body.len() + size_of_val(counts);
        self.tx_count.push(counts.len() as u32);
        self.tx_events.extend_from_slice(counts);
        dispatch!(Level::new(), simd => self.split(simd, counts, body))
    }

    #[inline(always)]
    fn split(&mut self, simd: impl Simd, counts: &[u32], body: &[u8]) -> Option<()> {
        let sum: u64 = counts.iter().fold(0, |sum, &count| sum.wrapping_add(count.into()));
        let events = usize::try_from(sum).ok().filter(|&events| events <= body.len() / body::EVENT_HEAD_BYTES)?;
        // Each event may end in part of a word.
        let most_words = body.len() / WORD + events;
        let mut words = Words {
            addresses: (self.addresses.spare(most_words), 0),
            forms: (self.forms.spare(most_words), 0),
            trimmed: (self.trimmed.spare(most_words * WORD), 0),
        };
        let (tx_hashes, mut transactions) = (self.tx_hashes.spare(counts.len() + 1), 0usize);
        // Positions that rise strictly, stay within the counts and are as many, are exactly those of the counts.
        let (mut parsed, mut next) = (body::events(body), 0);
        for contract in &mut self.contracts.spare(events)[..events] {
            let event = parsed.next()?.ok()?;
            let position = u64::from(event.tx_index) << 32 | u64::from(event.event_index);
            if position < next || event.event_index >= *counts.get(event.tx_index as usize)? {
                return None;
            }
            next = position.wrapping_add(1);
            (*contract, tx_hashes[transactions]) = (*event.contract, *event.tx_hash);
            transactions = transactions.wrapping_add((event.event_index == 0).into());

            if let ([topic0, sender, recipient], Ok(amount)) = (event.topics, event.data.try_into())
                && *topic0 == TRANSFER
                && let (Some(sender), Some(recipient)) = (address(sender), address(recipient))
            {
                words.push_address(sender, true);
                words.push_address(recipient, true);
                words.push_number(simd, amount, true);
                self.shapes.push_transfer();
                continue;
            }
            let (topic0, topics) = event.topics.split_first().unwrap_or((&[0; WORD], &[]));
            let ((data, tail), count, mut addresses) = (event.data.as_chunks(), event.topics.len(), 0);
            for (slot, word) in topics.iter().enumerate() {
                addresses |= words.push(simd, count, slot, word);
            }
            for (nth, word) in data.iter().enumerate() {
                addresses |= words.push(simd, count, topics.len().wrapping_add(nth), word);
            }
            if !tail.is_empty() {
                addresses |= words.push(simd, count, topics.len() + data.len(), &padded(tail));
            }
            self.shapes.push(topic0, count as u8, event.data.len() as u32, addresses);
        }
        let filled = (words.addresses.1, words.forms.1, words.trimmed.1);
        self.addresses.len += filled.0;
        self.forms.len += filled.1;
        self.trimmed.len += filled.2;
        self.tx_hashes.len += transactions;
        self.contracts.len += events;
        parsed.next().is_none().then_some(())
    }

    /// Writes the open page if it is full, or with `is_last` if it has any block, and gives it as it stands in the file.
    pub fn close_page(&mut self, is_last: bool) -> Option<Chunks<'_>> {
        let is_full = self.shapes.len() >= PAGE_EVENTS || self.chain_bytes >= PAGE_BYTES;
        if self.span.is_empty() || !(is_full || is_last) {
            return None;
        }
        let [contracts, addresses] = &mut self.dictionaries;
        let page = self.file.page(
            Cut { span: self.span, events: self.shapes.len() as u32, time: 0 },
            &[
                Values::Fixed(WORD, self.tx_hashes.take().as_flattened()),
                Values::Small(&self.tx_count),
                Values::Small(&self.tx_events),
                contracts.encode(self.contracts.take()),
                self.shapes.values(),
                Values::Small(self.forms.take()),
                Values::Blob(self.trimmed.take()),
                addresses.encode(self.addresses.take()),
            ],
        );
        (self.span, self.chain_bytes) = (Span::new(0, 0), 0);
        self.tx_count.clear();
        self.tx_events.clear();
        self.shapes.clear();
        Some(page)
    }

    /// The last page must have been closed.
    pub fn finish(self, scope: Scope) -> Result<Bytes, Damage> {
        self.file.finish(scope)
    }
}
