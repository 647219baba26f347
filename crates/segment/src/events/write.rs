//! Writes the events file, a page at a time.

use super::dictionary::Dictionary;
use super::fill::TX_CELL_BYTES;
use super::numbers::put_forms;
use super::split::{Column, Columns};
use super::*;
use crate::pages::nibbles::put_numbers;
use crate::pages::{Buffers, Content, Cut, Writer};
use corvid::{Address, Height, Span, wire::PackedEvents, word::padded};
use ledger::Contracts;
use std::sync::Arc;

/// A page ends at the first block that brings it to this many events. It is the least that a read decodes.
const PAGE_EVENTS: usize = 4096;
/// Or to this many bytes of bodies and counts, which bounds a reader's memory when events are huge.
const PAGE_BYTES: usize = 2 << 20;
/// Or to this many blocks, however empty.
const PAGE_BLOCKS: u64 = 16_384;
/// A little over what an event takes in the file, even in small blocks. Room that is not used is never touched.
const EVENT_BYTES: usize = 64;

pub struct EventsWriter {
    /// A page's outcomes follow its events, so whoever closes a page adds those.
    pub file: Writer,
    listed: Contracts,
    /// The contracts that were stored as addresses, once for each page.
    pub unlisted: Vec<Address>,
    numbering: numbering::Table,
    contracts: Dictionary,
    addresses: Dictionary,
    /// Of the open page, as is the rest.
    span: Span,
    chain_bytes: usize,
    tx_count: Vec<u32>,
    tx_events: Vec<u32>,
    events: usize,
    columns: Columns,
}

impl EventsWriter {
    /// Makes room for `events` typical events.
    pub fn new(events: usize, buffers: Option<&Arc<Buffers>>) -> Self {
        Self {
            file: Writer::new(Content::Events, events * EVENT_BYTES + (16 << 10), buffers),
            listed: Contracts::default(),
            unlisted: Vec::new(),
            numbering: numbering::Table::new(),
            contracts: Dictionary::default(),
            addresses: Dictionary::default(),
            span: Span::new(0, 0),
            chain_bytes: 0,
            tx_count: Vec::new(),
            tx_events: Vec::new(),
            events: 0,
            columns: Columns::default(),
        }
    }

    /// Takes the IDs of later pages from `contracts`, unless that would change the meaning of those so far.
    pub fn use_contracts(&mut self, contracts: &Contracts) {
        if contracts.includes(self.file.directory.contracts) {
            (self.listed, self.file.directory.contracts) = (contracts.clone(), contracts.version());
        }
    }

    pub fn contracts(&self) -> &Contracts {
        &self.listed
    }

    /// Adds the next block to the open page, if its events stand exactly where its counts say.
    pub fn push(&mut self, height: Height, counts: &[u32], body: &[u8]) -> Option<()> {
        let events = self.add_counts(height, counts, body.len())?;
        self.columns.push(counts, events, body)
    }

    /// The same for a block that came packed with these counts.
    pub fn push_packed(&mut self, height: Height, counts: &[u32], events: &PackedEvents) -> Option<()> {
        let count = self.add_counts(height, counts, events.body_bytes)?;
        (count == events.events().len()).then(|| self.columns.push_packed(events))
    }

    /// Gives their sum.
    fn add_counts(&mut self, height: Height, counts: &[u32], body_bytes: usize) -> Option<usize> {
        self.span = Span::new(if self.span.is_empty() { height } else { self.span.start }, height.checked_add(1)?);
        self.chain_bytes += body_bytes + size_of_val(counts);
        self.tx_count.push(counts.len() as u32);
        self.tx_events.extend_from_slice(counts);
        let events = counts.iter().fold(0, |sum, &count| usize::wrapping_add(sum, count as usize));
        self.events += events;
        Some(events)
    }

    /// Writes the open page if it is full, or with `is_last` if it has any block, and says whether it did.
    pub fn close_page(&mut self, is_last: bool) -> bool {
        let is_full = self.events >= PAGE_EVENTS || self.chain_bytes >= PAGE_BYTES || self.span.len() >= PAGE_BLOCKS;
        if self.span.is_empty() || !(is_full || is_last) {
            return false;
        }
        self.columns.flush();
        self.write_page();
        (self.span, self.chain_bytes, self.events) = (Span::new(0, 0), 0, 0);
        self.tx_count.clear();
        self.tx_events.clear();
        true
    }

    fn write_page(&mut self) {
        let Self { file, numbering, contracts, addresses, .. } = self;
        let Columns { tx_hashes, is_transfer, transfers, others, shapes, shape_ids, .. } = &mut self.columns;
        let (tx_hashes, shape_ids, amount_forms) = (tx_hashes.take(), shape_ids.take(), transfers.forms.take());
        let count = amount_forms.len();

        let emitters = contracts.start(numbering.number(joined(&mut transfers.contracts, &mut others.contracts)));
        let mut accounts = numbering.number(joined(&mut transfers.addresses, &mut others.addresses));
        let mut ids = Vec::new();
        self.listed.ids_of_while(emitters, &mut ids, || accounts.step(addresses.prefetcher()));
        let inline = contracts.list(&ids);
        self.unlisted.extend(inline.iter().map(|&entry| Address::from(emitters[entry as usize])));
        contracts.find_cells(emitters, &inline, file.bytes());
        let accounts = addresses.start(accounts);
        addresses.find_cells(accounts, &Vec::from_iter(0..accounts.len() as u32), file.bytes());

        file.start_page(Cut { span: self.span, events: self.events as u32, transfers: count as u32, time: 0 });
        shapes.update(&mut file.directory.signatures);
        file.chunk(TX_CELLS, |out| tx_hashes.iter().for_each(|hash| out.extend_from_slice(&hash[..TX_CELL_BYTES])));
        file.chunk(NUMBER_BYTES, |out| out.extend_from_slice(others.trimmed.take()));
        let len = file.bytes().len();
        file.chunk(ADDRESS_CELLS, |out| addresses.put_cells(accounts, len, out));
        file.chunk(ADDRESS_TAGS, |out| addresses.put_tags(out));
        file.chunk(PARTIES, |out| addresses.put_references(..2 * count, out));
        file.chunk(ADDRESSES, |out| addresses.put_references(2 * count.., out));
        file.chunk(NUMBER_FORMS, |out| put_forms(others.forms.take(), out));
        file.chunk(SHAPE_LIST, |out| shapes.put_list(shape_ids, out));
        file.chunk(SHAPES, |out| put_numbers(shape_ids, out));
        // The transfers' contracts are numbered first, but stored next to their amounts.
        let mut tokens = Vec::new();
        contracts.put_references(..count, &mut tokens);
        file.chunk(CONTRACTS, |out| contracts.put_references(count.., out));
        file.chunk(TX_TAGS, |out| out.extend(tx_hashes.iter().flat_map(|hash| tag(hash).to_le_bytes())));
        file.chunk(TX_COUNT, |out| put_numbers(&self.tx_count, out));
        file.chunk(TX_EVENTS, |out| put_numbers(&self.tx_events, out));
        file.chunk(IS_TRANSFER, |out| put_bits(is_transfer.take(), out));
        file.chunk(TOKENS, |out| out.extend(tokens));
        file.chunk(CONTRACT_TAGS, |out| contracts.put_tags(out));
        file.chunk(AMOUNT_FORMS, |out| put_forms(amount_forms, out));
        file.chunk(AMOUNT_BYTES, |out| out.extend_from_slice(transfers.trimmed.take()));
        let len = file.bytes().len();
        file.chunk(CONTRACT_CELLS, |out| contracts.put_cells(emitters, len, out));
    }
}

/// Takes the values of both columns.
fn joined<'a>(first: &'a mut Column<[u8; 20]>, second: &mut Column<[u8; 20]>) -> &'a mut [[u8; 20]] {
    let second = second.take();
    first.add(second.len()).copy_from_slice(second);
    first.take()
}

/// Appends flags of 0 or 1, eight to a byte, with the first in its lowest bit.
fn put_bits(flags: &[u8], out: &mut Vec<u8>) {
    let byte = |flags: &[u8; 8]| (u64::from_le_bytes(*flags).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    let (groups, rest) = flags.as_chunks();
    out.extend(groups.iter().map(byte));
    out.extend((!rest.is_empty()).then(|| byte(&padded(rest))));
}
