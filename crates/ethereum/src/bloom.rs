//! The bloom filter in each receipt. It is never stored or taken from an endpoint, since the logs determine it.

use crate::keccak::hash_all;
use alloy_primitives::Bloom;
use corvid::body::Event;

/// The bloom of each of a block's `transactions`, to which all `events` must belong.
pub fn of_each(transactions: usize, events: &[Event<'_>]) -> Vec<Bloom> {
    let mut blooms = vec![Bloom::ZERO; transactions];
    let mut inputs: Vec<&[u8]> = Vec::with_capacity(4 * events.len());
    for event in events {
        inputs.push(event.contract);
        inputs.extend(event.topics.iter().map(|topic| &topic[..]));
    }
    let mut hashes = hash_all(&inputs).into_iter();
    for event in events {
        let bloom = &mut blooms[event.tx_index as usize];
        hashes.by_ref().take(1 + event.topics.len()).for_each(|hash| bloom.m3_2048_hashed(&hash));
    }
    blooms
}
