//! Encodes a block as its events are drawn.

use corvid::{Block, Header, body, fingerprint};

/// Enough for a typical event with its share of a transaction's head, so that a body is rarely moved.
const BYTES_PER_EVENT: usize = 200;

/// Builds a body, its counts and its fingerprints together.
pub struct Writer {
    counts: Vec<u32>,
    body: Vec<u8>,
    /// Where each event lies in `body`. Hashing it just after the write would stall on the processor's store buffer.
    events: Vec<(fingerprint::Transaction, std::ops::Range<usize>)>,
    transaction: fingerprint::Transaction,
    event_index: u32,
}

impl Writer {
    pub fn new(events: usize) -> Self {
        Self {
            counts: Vec::with_capacity(events / 2),
            body: Vec::with_capacity(events * BYTES_PER_EVENT),
            events: Vec::with_capacity(events),
            transaction: fingerprint::Transaction::new(0, &[0; 32]),
            event_index: 0,
        }
    }

    pub fn silent_transaction(&mut self) {
        self.counts.push(0);
    }

    /// Starts a transaction, which `events` (at least one) calls of [`Writer::event`] must follow.
    #[inline]
    pub fn transaction(&mut self, events: u32, hash: &[u8; 32]) {
        let tx_index = self.counts.len() as u32;
        body::put_transaction(&mut self.body, tx_index, events, hash);
        self.counts.push(events);
        self.transaction = fingerprint::Transaction::new(tx_index, hash);
        self.event_index = 0;
    }

    #[inline]
    pub fn event(&mut self, contract: &[u8; 20], topics: &[[u8; 32]], data: &[u8]) {
        let start = self.body.len();
        body::put_event(&mut self.body, self.event_index, contract, topics, data);
        self.events.push((self.transaction, start..self.body.len()));
        self.event_index += 1;
    }

    /// Fills in the counts and commitments of `header`.
    pub fn finish(self, header: Header) -> Block {
        let Self { counts, body, events, .. } = self;
        let fingerprints: Vec<_> = events.into_iter().map(|(tx, bytes)| tx.event(&body[bytes])).collect();
        let header = Header {
            tx_count: counts.len() as u32,
            event_count: fingerprints.len() as u32,
            counts_hash: Header::hash_counts(&counts),
            content_hash: Header::hash_content(&body),
            fingerprints_hash: Header::hash_fingerprints(&fingerprints),
            ..header
        };
        Block { header, counts, body: body.into() }
    }
}
