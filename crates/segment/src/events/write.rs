//! Writes the events file, a page at a time.

use super::dictionary::Addresses;
use super::split::Columns;
use crate::Damage;
use crate::decode::types::WORD;
use crate::pages::{Buffers, Chunks, Content, Cut, Scope, Values, Writer};
use bytes::Bytes;
use corvid::{Height, Span};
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
    file: Writer,
    /// Of the open page, as is the rest.
    span: Span,
    chain_bytes: usize,
    tx_count: Vec<u32>,
    tx_events: Vec<u32>,
    events: usize,
    columns: Columns,
    dictionary: Addresses,
}

impl EventsWriter {
    /// Makes room for `events` typical events.
    pub fn new(events: usize, buffers: Option<&Arc<Buffers>>) -> Self {
        Self {
            file: Writer::new(Content::Events, events * EVENT_BYTES + (16 << 10), buffers),
            span: Span::new(0, 0),
            chain_bytes: 0,
            tx_count: Vec::new(),
            tx_events: Vec::new(),
            events: 0,
            columns: Columns::default(),
            dictionary: Addresses::new(),
        }
    }

    /// Adds the next block to the open page, if its events stand exactly where its counts say.
    pub fn push(&mut self, height: Height, counts: &[u32], body: &[u8]) -> Option<()> {
        self.span = Span::new(if self.span.is_empty() { height } else { self.span.start }, height.checked_add(1)?);
        self.chain_bytes += body.len() + size_of_val(counts);
        self.tx_count.push(counts.len() as u32);
        self.tx_events.extend_from_slice(counts);
        let events = counts.iter().fold(0, |sum, &count| usize::wrapping_add(sum, count as usize));
        self.events += events;
        self.columns.push(counts, events, body)
    }

    /// Writes the open page if it is full, or with `is_last` if it has any block, and gives it as it stands in the file.
    pub fn close_page(&mut self, is_last: bool) -> Option<Chunks<'_>> {
        let is_full = self.events >= PAGE_EVENTS || self.chain_bytes >= PAGE_BYTES || self.span.len() >= PAGE_BLOCKS;
        if self.span.is_empty() || !(is_full || is_last) {
            return None;
        }
        let (dictionary, columns) = (&mut self.dictionary, &mut self.columns);
        columns.flush();
        let (contracts, addresses) = (columns.contracts.take(), columns.words.addresses.take());
        let (contract_ids, address_ids) =
            columns.ids.spare(contracts.len() + addresses.len()).split_at_mut(contracts.len());
        let page = self.file.page(
            Cut { span: self.span, events: self.events as u32, time: 0 },
            &[
                Values::Fixed(WORD, columns.tx_hashes.take().as_flattened()),
                Values::Small(&self.tx_count),
                Values::Small(&self.tx_events),
                dictionary.encode(contracts, contract_ids),
                columns.shapes.values(columns.shape_ids.take()),
                Values::Small(columns.words.forms.take()),
                Values::Blob(columns.words.trimmed.take()),
                dictionary.encode(addresses, address_ids),
            ],
        );
        (self.span, self.chain_bytes, self.events) = (Span::new(0, 0), 0, 0);
        self.tx_count.clear();
        self.tx_events.clear();
        columns.shapes.clear();
        Some(page)
    }

    /// The last page must have been closed.
    pub fn finish(self, scope: Scope) -> Result<Bytes, Damage> {
        self.file.finish(scope)
    }
}
