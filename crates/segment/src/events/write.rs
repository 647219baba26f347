//! Takes events apart into columns.

use super::interner::Interner;
use super::{Shape, is_address};
use crate::decode::types::{WORD, Word};
use crate::pages::{Column, Content, Cut, Values, Writer};
use bytes::Bytes;
use corvid::word::{self, padded};
use corvid::{B256, Height, Span, body::Event};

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
    contracts: Interner<20>,
    shapes: Interner<{ Shape::BYTES }>,
    addresses: Interner<20>,
    forms: Vec<u8>,
    bytes: Vec<u8>,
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
            contracts: Interner::new(events, events / 5),
            shapes: Interner::new(events, events / 256),
            addresses: Interner::new(2 * events, events),
            forms: Vec::with_capacity(3 * events),
            bytes: Vec::with_capacity(24 * events),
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

    /// Adds the next block, whose body is `body_bytes` long. Each transaction's events must count up from 0.
    pub fn push(&mut self, block: Height, events: &[Event<'_>], body_bytes: usize) {
        for event in events {
            match self.tx_events.last_mut() {
                Some(count) if event.event_index > 0 => *count += 1,
                _ => {
                    self.tx_index.push(event.tx_index);
                    self.tx_events.push(1);
                    self.tx_hashes.push(*event.tx_hash);
                }
            }
            self.push_event(event);
        }
        self.blocks.push(block);
        self.borders.transactions.push(self.tx_index.len());
        self.borders.events.push(self.shapes.len());
        self.borders.addresses.push(self.addresses.len());
        self.borders.forms.push(self.forms.len());
        self.borders.bytes.push(self.bytes.len());
        match self.cuts.last_mut() {
            Some(cut) if cut.events < PAGE_EVENTS && self.page_bytes < PAGE_BYTES => {
                (cut.span.end, cut.events) = (block + 1, cut.events + events.len() as u32);
                self.page_bytes += body_bytes;
            }
            _ => {
                self.cuts.push(Cut { span: Span::single(block), events: events.len() as u32, time: 0 });
                self.page_bytes = body_bytes;
            }
        }
    }

    #[inline]
    fn push_event(&mut self, event: &Event<'_>) {
        let (topic0, topics) = event.topics.split_first().unwrap_or((&[0; WORD], &[]));
        let (data, tail) = event.data.as_chunks();
        let last = (!tail.is_empty()).then(|| padded(tail));
        let mut addresses = 0;
        for (slot, word) in topics.iter().chain(data).chain(&last).enumerate() {
            if is_address(event.topics.len(), slot, word) {
                addresses |= 1 << slot;
                self.addresses.push(word.last_chunk().expect("an address fits a word"));
            } else {
                let start = self.bytes.len();
                self.bytes.extend_from_slice(&[0; WORD]);
                let form = word::trim(word, self.bytes.last_chunk_mut().expect("it was just added"));
                self.bytes.truncate(start + word::length(form));
                self.forms.push(form);
            }
        }
        let shape =
            Shape { topic0: *topic0, topics: event.topics.len() as u8, data_len: event.data.len() as u32, addresses };
        self.shapes.push(&shape.to_bytes());
        self.contracts.push(event.contract);
    }

    /// The file of at least one block, and where its pages are cut.
    pub fn finish(self, last_hash: B256) -> (Bytes, Vec<Cut>) {
        let (contracts, contract_ids) = self.contracts.finish();
        let (shapes, shape_ids) = self.shapes.finish();
        let (addresses, address_ids) = self.addresses.finish();
        let (contracts, shapes, addresses) =
            (contracts.as_flattened(), shapes.as_flattened(), addresses.as_flattened());
        let (tx_hashes, borders) = (self.tx_hashes.as_flattened(), &self.borders);
        let plain: usize =
            [contracts, shapes, addresses, tx_hashes, &self.forms, &self.bytes].map(<[u8]>::len).iter().sum();
        let packed = 3 * (2 * self.tx_index.len() + 2 * shape_ids.len() + address_ids.len());
        let mut writer = Writer::new(Content::Events, last_hash, plain + packed + 100 * self.blocks.len() + 4096);
        writer.row_group(
            &self.cuts,
            &[
                Column::single("block", Values::Int64(&self.blocks)),
                Column::list("tx_index", Values::Small(&self.tx_index), &borders.transactions),
                Column::list("tx_events", Values::Small(&self.tx_events), &borders.transactions),
                Column::list("tx_hash", Values::Fixed(WORD, tx_hashes), &borders.transactions),
                Column::list("contract", Values::Ids(&contract_ids, 20, contracts), &borders.events),
                Column::list("shape", Values::Ids(&shape_ids, Shape::BYTES, shapes), &borders.events),
                Column::list("address", Values::Ids(&address_ids, 20, addresses), &borders.addresses),
                Column::list("word_form", Values::Tiny(&self.forms), &borders.forms),
                Column::list("word_bytes", Values::Blobs(&self.bytes), &borders.bytes),
            ],
        );
        (writer.finish(), self.cuts)
    }
}
