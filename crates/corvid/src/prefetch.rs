//! Asks for memory before it is needed. A load that misses the cache holds up all that follows it, and a prefetch does not.
//!
//! Only x86-64 has the instruction in stable Rust. Elsewhere this does nothing.

/// How many items ahead a loop prefetches.
pub const PREFETCH_DISTANCE: usize = 16;

/// Starts to bring a value of up to 64 bytes into the cache.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    let start = std::ptr::from_ref(value).addr();
    line(start);
    if size_of::<T>() > align_of::<T>() {
        line(start.wrapping_add(size_of::<T>() - 1));
    }
}

/// Values for a loop that only computes to prefetch, a few in each turn. Only about ten misses can be under way at once.
#[derive(Default)]
pub struct Prefetches(Vec<usize>);

impl Prefetches {
    /// Adds the cache line that each starts in.
    #[inline(always)]
    pub fn add<'a, T: 'a>(&mut self, values: impl Iterator<Item = &'a T>) {
        self.0.extend(values.map(|value| std::ptr::from_ref(value).addr()));
    }

    #[inline(always)]
    pub(crate) fn start_some(&mut self) {
        if let Some((rest, some)) = self.0.split_last_chunk::<8>() {
            some.iter().for_each(|&address| line(address));
            self.0.truncate(rest.len());
        }
    }

    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn line(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    fearless_simd::kernel!(
        #[inline(always)]
        fn with(sse2: Sse2, address: usize) {
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address));
        }
    );
    if let Some(sse2) = const { fearless_simd::Level::baseline() }.as_sse2() {
        with(sse2, address);
    }
}

#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn line(_: usize) {}
