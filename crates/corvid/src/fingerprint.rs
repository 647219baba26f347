//! Short per-event fingerprints, which name the altered event once a block's content hash has failed.
//!
//! They only locate a fault. XXH3 does not resist a chosen collision, so nothing is accepted on a fingerprint's word.

use crate::body::{self, Event, Malformed};
use xxhash_rust::xxh3::xxh3_64;

/// The fingerprint of an event, which covers its position in the block and its transaction's hash.
pub fn of(event: &Event<'_>) -> u64 {
    with_scratch(event, &mut Vec::new())
}

fn with_scratch(event: &Event<'_>, encoded: &mut Vec<u8>) -> u64 {
    encoded.clear();
    body::put_event(encoded, event.event_index, event.contract, event.topics, event.data);
    Transaction::new(event.tx_index, event.tx_hash).event(encoded)
}

/// The fingerprints of a body's events, in the order that they stand.
pub fn of_body(body: &[u8]) -> Result<Vec<u64>, Malformed> {
    let mut scratch = Vec::new();
    body::events(body).map(|event| event.map(|event| with_scratch(&event, &mut scratch))).collect()
}

/// The part of a fingerprint that a transaction's events share.
#[derive(Clone, Copy, Debug)]
pub struct Transaction(u64);

impl Transaction {
    #[inline]
    pub fn new(tx_index: u32, tx_hash: &[u8; 32]) -> Self {
        let mut bytes = [0; 36];
        bytes[..4].copy_from_slice(&tx_index.to_le_bytes());
        bytes[4..].copy_from_slice(tx_hash);
        Self(xxh3_64(&bytes))
    }

    /// The fingerprint of the event that [`body::put_event`] wrote as `encoded`.
    #[inline]
    pub fn event(self, encoded: &[u8]) -> u64 {
        self.0 ^ xxh3_64(encoded)
    }
}
