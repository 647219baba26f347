//! Takes events apart into columns.

use super::interner::{Addresses, Shapes};
use super::{Shape, is_address};
use crate::decode::types::{WORD, Word};
use crate::pages::{Column, Content, Cut, Values, Writer};
use bytes::Bytes;
use corvid::word::{self, padded};
use corvid::{B256, Block, Height, Span, body::Event};

/// A page ends at the first block that brings it to this many events. It is the least that a read decodes.
const PAGE_EVENTS: u32 = 8192;
/// Or to this many bytes in the chain's form, which bounds a reader's memory when events are huge.
const PAGE_BYTES: usize = 4 << 20;

/// Where each block's values start in the lists that have one for each transaction, event and so on.
struct Borders {
    transactions: Vec<usize>,
    events: Vec<usize>,
    addresses: Vec<usize>,
    forms: Vec<usize>,
    bytes: Vec<usize>,
}

pub struct EventsWriter {
    blocks: Vec<Height>,
    tx_index: Vec<u32>,
    tx_events: Vec<u32>,
    tx_hashes: Vec<Word>,
    contracts: Addresses,
    shapes: Shapes,
    addresses: Addresses,
    forms: Vec<u8>,
    bytes: Vec<u8>,
    /// Room for one block's part of `bytes`.
    trimmed: Vec<u8>,
    borders: Borders,
    cuts: Vec<Cut>,
    page_bytes: usize,
}

impl EventsWriter {
    /// Makes room for `events` typical events.
    pub fn new(events: usize) -> Self {
        Self {
            blocks: Vec::new(),
            tx_index: Vec::with_capacity(events / 2),
            tx_events: Vec::with_capacity(events / 2),
            tx_hashes: Vec::with_capacity(events / 2),
            contracts: Addresses::new(events),
            shapes: Shapes::new(events),
            addresses: Addresses::new(2 * events),
            forms: Vec::with_capacity(3 * events),
            bytes: Vec::with_capacity(24 * events),
            trimmed: Vec::new(),
            borders: Borders {
                transactions: vec![0],
                events: vec![0],
                addresses: vec![0],
                forms: vec![0],
                bytes: vec![0],
            },
            cuts: Vec::new(),
            page_bytes: 0,
        }
    }

    /// Adds the next block, whose `events` must stand where its counts say.
    pub fn push(&mut self, block: &Block, events: &[Event<'_>]) {
        let (body_bytes, mut first) = (block.body.len(), 0);
        for (tx_index, &count) in (0..).zip(&block.counts).filter(|&(_, &count)| count > 0) {
            self.tx_index.push(tx_index);
            self.tx_events.push(count);
            self.tx_hashes.push(*events[first].tx_hash);
            first += count as usize;
        }
        self.contracts.extend(events.iter().map(|event| *event.contract));
        self.push_words(events, body_bytes / WORD + events.len());
        self.end_block(block.header.height, events.len() as u32, body_bytes);
    }

    fn end_block(&mut self, block: Height, events: u32, body_bytes: usize) {
        self.blocks.push(block);
        self.borders.transactions.push(self.tx_index.len());
        self.borders.events.push(self.shapes.len());
        self.borders.addresses.push(self.addresses.len());
        self.borders.forms.push(self.forms.len());
        self.borders.bytes.push(self.bytes.len());
        match self.cuts.last_mut() {
            Some(cut) if cut.events < PAGE_EVENTS && self.page_bytes < PAGE_BYTES => {
                (cut.span.end, cut.events) = (block + 1, cut.events + events);
                self.page_bytes += body_bytes;
            }
            _ => {
                self.cuts.push(Cut { span: Span::single(block), events, time: 0 });
                self.page_bytes = body_bytes;
            }
        }
    }

    /// Sorts the words into addresses and others with no branch, which would be mispredicted, and then stores each
    /// kind in a loop of its own.
    fn push_words(&mut self, events: &[Event<'_>], most_words: usize) {
        let tails = events.iter().map(|event| event.data.as_chunks::<WORD>().1).filter(|tail| !tail.is_empty());
        let tails: Vec<Word> = tails.map(padded).collect();
        let (mut tails, mut room) = (tails.iter(), vec![&[0; WORD]; 2 * most_words]);
        let (addresses, others) = room.split_at_mut(most_words);
        let (mut address_count, mut other_count) = (0usize, 0usize);
        for event in events {
            let (mut mask, mut slot) = (0, 0usize);
            let mut sort = |word| {
                let is_address = is_address(event.topics.len(), slot, word);
                (addresses[address_count], others[other_count]) = (word, word);
                address_count = address_count.wrapping_add(is_address.into());
                other_count = other_count.wrapping_add((!is_address).into());
                mask |= u32::from(is_address).wrapping_shl(slot as u32);
                slot = slot.wrapping_add(1);
            };
            let (topic0, topics) = event.topics.split_first().unwrap_or((&[0; WORD], &[]));
            let (data, tail) = event.data.as_chunks();
            topics.iter().for_each(&mut sort);
            data.iter().for_each(&mut sort);
            if !tail.is_empty() {
                sort(tails.next().expect("each tail was padded"));
            }
            let (topics, data_len) = (event.topics.len() as u8, event.data.len() as u32);
            self.shapes.push(Shape { topic0: *topic0, topics, data_len, addresses: mask });
        }
        self.addresses
            .extend(addresses[..address_count].iter().map(|word| *word.last_chunk::<20>().expect("it fits a word")));
        self.push_numbers(&others[..other_count]);
    }

    fn push_numbers(&mut self, words: &[&Word]) {
        let (room, mut len) = (&mut self.trimmed, 0usize);
        room.resize(room.len().max(words.len() * WORD), 0);
        let room = &mut room[..];
        self.forms.extend(words.iter().map(|word| {
            let form = word::trim(word, room[len..].first_chunk_mut().expect("there is room for every word"));
            len = len.wrapping_add(word::length(form));
            form
        }));
        self.bytes.extend_from_slice(&room[..len]);
    }

    /// The file of at least one block, and where its pages are cut.
    pub fn finish(self, last_hash: B256) -> (Bytes, Vec<Cut>) {
        let (contracts, shapes, addresses) = (self.contracts.finish(), self.shapes.finish(), self.addresses.finish());
        let (tx_hashes, borders) = (self.tx_hashes.as_flattened(), &self.borders);
        let plain: usize =
            [&contracts.entries, &shapes.entries, &addresses.entries, tx_hashes, &self.forms, &self.bytes]
                .map(<[u8]>::len)
                .iter()
                .sum();
        let packed = 3 * (2 * self.tx_index.len() + 2 * shapes.ids.len() + addresses.ids.len());
        let mut writer = Writer::new(Content::Events, last_hash, plain + packed + 100 * self.blocks.len() + 4096);
        writer.row_group(
            &self.cuts,
            &[
                Column::single("block", Values::Int64(&self.blocks)),
                Column::list("tx_index", Values::Small(&self.tx_index), &borders.transactions),
                Column::list("tx_events", Values::Small(&self.tx_events), &borders.transactions),
                Column::list("tx_hash", Values::Fixed(WORD, tx_hashes), &borders.transactions),
                Column::list("contract", Values::Ids(&contracts.ids, 20, &contracts.entries), &borders.events),
                Column::list("shape", Values::Ids(&shapes.ids, Shape::BYTES, &shapes.entries), &borders.events),
                Column::list("address", Values::Ids(&addresses.ids, 20, &addresses.entries), &borders.addresses),
                Column::list("word_form", Values::Tiny(&self.forms), &borders.forms),
                Column::list("word_bytes", Values::Blobs(&self.bytes), &borders.bytes),
            ],
        );
        (writer.finish(), self.cuts)
    }
}
