//! Encodes a block as its events are drawn.

use corvid::{Block, Header, body, fingerprint};

/// Enough for a typical event with its share of a transaction's head, so that a body is rarely moved.
const BYTES_PER_EVENT: usize = 220;

/// Builds a body and its counts together.
pub struct Writer {
    counts: Vec<u32>,
    body: Vec<u8>,
    event_index: u32,
}

impl Writer {
    pub fn new(events: usize) -> Self {
        Self {
            counts: Vec::with_capacity(events / 2),
            body: Vec::with_capacity(events * BYTES_PER_EVENT),
            event_index: 0,
        }
    }

    pub fn silent_transaction(&mut self) {
        self.counts.push(0);
    }

    /// Starts a transaction, which `events` (at least one) calls of [`Writer::event`] must follow.
    #[inline(always)]
    pub fn transaction(&mut self, events: u32, hash: &[u8; 32]) {
        body::put_transaction(&mut self.body, self.counts.len() as u32, events, hash);
        self.counts.push(events);
        self.event_index = 0;
    }

    /// Inlined so that each kind of event is copied at its own fixed size.
    #[inline(always)]
    pub fn event(&mut self, contract: &[u8; 20], topics: &[[u8; 32]], data: &[u8]) {
        body::put_event(&mut self.body, self.event_index, contract, topics, data);
        self.event_index += 1;
    }

    /// Fills in the counts and commitments of `header`.
    pub fn commit(self, header: Header) -> Block {
        let fingerprints = fingerprint::of_body(&self.body).expect("a writer's body is well formed");
        let header = Header {
            tx_count: self.counts.len() as u32,
            event_count: fingerprints.len() as u32,
            counts_hash: Header::hash_counts(&self.counts),
            content_hash: Header::hash_content(&self.body),
            fingerprints_hash: Header::hash_fingerprints(&fingerprints),
            ..header
        };
        self.under(header)
    }

    /// The block, under a header that commits to it already.
    pub fn under(self, header: Header) -> Block {
        Block { header, counts: self.counts, body: self.body.into() }
    }
}
