//! How a caller bounds the memory of its reads.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Says whether so many more bytes of legs may be fetched. Reads that are under way together share one.
///
/// A read asks once it knows its size, unless all of it came in the first round of calls. A scan asks as it finds legs.
pub type Quota<'a> = &'a (dyn Fn(u64) -> bool + Sync);

pub const UNLIMITED: Quota<'static> = &|_| true;

/// A quota of so many bytes in all.
pub fn up_to(bytes: u64) -> impl Fn(u64) -> bool + Send + Sync {
    let left = AtomicU64::new(bytes);
    move |more| left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(more)).is_ok()
}
