//! The bloom filter in each receipt. It is never stored or taken from an endpoint, since the logs determine it.

use alloy_primitives::Bloom;
use corvid::body::Event;

/// The bloom of each of a block's `transactions`, to which all `events` must belong.
pub fn of_each(transactions: usize, events: &[Event<'_>]) -> Vec<Bloom> {
    let mut blooms = vec![Bloom::ZERO; transactions];
    for event in events {
        let bloom = &mut blooms[event.tx_index as usize];
        bloom.m3_2048(event.contract);
        event.topics.iter().for_each(|topic| bloom.m3_2048(topic));
    }
    blooms
}
