//! Memory for what was read or worked out from files. Those never change, so nothing in it is ever stale.

use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter, sync::DefaultLifecycle};
use std::hash::Hash;

/// What an entry costs beyond what it points to.
const ENTRY_BYTES: u64 = 200;

/// It only sizes the memory of evicted keys.
const USUAL_BYTES: u64 = 16 << 10;

pub type Cache<K, V> = quick_cache::sync::Cache<K, V, BySize<K, V>>;

pub struct BySize<K, V>(fn(&K, &V) -> usize);

impl<K, V> Clone for BySize<K, V> {
    fn clone(&self) -> Self {
        Self(self.0)
    }
}

impl<K, V> Weighter<K, V> for BySize<K, V> {
    fn weight(&self, key: &K, value: &V) -> u64 {
        ENTRY_BYTES + self.0(key, value) as u64
    }
}

/// Half of `bytes` is for the newest entries, and half for those that were used again. One entry may take a whole half.
///
/// By default the newest get a thirtieth, and a question that was told to come back would find its scan forgotten.
pub fn cache<K: Eq + Hash, V: Clone>(bytes: u64, size: fn(&K, &V) -> usize) -> Cache<K, V> {
    let mut options = OptionsBuilder::new();
    options
        .shards(1)
        .hot_allocation(0.5)
        .weight_capacity(bytes)
        .estimated_items_capacity(1 + (bytes / USUAL_BYTES) as usize);
    let options = options.build().expect("all that it needs is set");
    Cache::with_options(options, BySize(size), DefaultHashBuilder::default(), DefaultLifecycle::default())
}
