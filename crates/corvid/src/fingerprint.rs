//! Short per-event fingerprints, which name the altered event once a block's content hash has failed.
//!
//! They only locate a fault. XXH3 does not resist a chosen collision, so nothing is accepted on a fingerprint's word.

use crate::body::{self, Event, Malformed};
use xxhash_rust::xxh3::xxh3_64;

/// The fingerprint of an event, which covers its position in the block and its transaction's hash.
pub fn of(event: &Event<'_>) -> u64 {
    let mut encoded = Vec::new();
    body::put_event(&mut encoded, event.event_index, event.contract, event.topics, event.data);
    of_transaction(event) ^ xxh3_64(&encoded)
}

/// The fingerprints of a body's events, in the order that they stand.
pub fn of_body(body: &[u8]) -> Result<Vec<u64>, Malformed> {
    let offset = |part: &[u8]| part.as_ptr().addr() - body.as_ptr().addr();
    let mut prints = Vec::new();
    // Where the last transaction's hash lay, and its part of the fingerprint.
    let mut transaction = (usize::MAX, 0);
    for event in body::events(body) {
        let event = event?;
        if transaction.0 != offset(event.tx_hash) {
            transaction = (offset(event.tx_hash), of_transaction(&event));
        }
        // An event's bytes run from its index, which precedes its contract, to the end of its data.
        let encoded = &body[offset(event.contract) - size_of::<u32>()..offset(event.data) + event.data.len()];
        prints.push(transaction.1 ^ xxh3_64(encoded));
    }
    Ok(prints)
}

fn of_transaction(event: &Event<'_>) -> u64 {
    let mut bytes = [0; 36];
    bytes[..4].copy_from_slice(&event.tx_index.to_le_bytes());
    bytes[4..].copy_from_slice(event.tx_hash);
    xxh3_64(&bytes)
}
