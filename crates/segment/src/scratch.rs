//! Lists that live no longer than a page is worked on.
//!
//! The allocator keeps memory apart by size, so a list of a new length gets memory that has left the cache. These come in
//! few sizes, and so mostly get what another has just given back.

/// Lists of up to this many bytes are rounded up.
const MOST_BYTES: usize = 128 << 10;

pub fn with_room<T>(len: usize) -> Vec<T> {
    let sizes = [2 << 10, 8 << 10, 32 << 10, MOST_BYTES].map(|bytes| bytes / size_of::<T>());
    Vec::with_capacity(sizes.into_iter().find(|&size| size >= len && size / 8 < len).unwrap_or(len))
}

#[inline]
pub fn zeros<T: Clone + Default>(len: usize) -> Vec<T> {
    let mut list = with_room(len);
    list.resize(len, T::default());
    list
}

#[inline(always)]
pub fn collect<T>(values: impl ExactSizeIterator<Item = T>) -> Vec<T> {
    let mut list = with_room(values.len());
    list.extend(values);
    list
}
