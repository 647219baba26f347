//! Counts the bytes that are allocated. Resident memory would depend on what the allocator keeps and uses again.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, AtomicIsize, Ordering::Relaxed};

static IS_COUNTING: AtomicBool = AtomicBool::new(false);
static LIVE: AtomicIsize = AtomicIsize::new(0);
static PEAK: AtomicIsize = AtomicIsize::new(0);

#[global_allocator]
static ALLOCATOR: Counting = Counting;

pub(super) fn start_counting() {
    IS_COUNTING.store(true, Relaxed);
}

/// The most that all threads together have had since the last [`take_peak_mib`].
pub fn peak_mib() -> isize {
    assert!(IS_COUNTING.load(Relaxed), "only a test that runs alone can tell its memory");
    PEAK.load(Relaxed) >> 20
}

pub fn take_peak_mib() -> isize {
    let peak = peak_mib();
    PEAK.store(LIVE.load(Relaxed), Relaxed);
    peak
}

fn add(bytes: isize) {
    if IS_COUNTING.load(Relaxed) {
        PEAK.fetch_max(LIVE.fetch_add(bytes, Relaxed) + bytes, Relaxed);
    }
}

struct Counting;

// SAFETY: the system's allocator does all the work, and counting neither allocates nor unwinds.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add(layout.size().cast_signed());
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        add(-layout.size().cast_signed());
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        add(size.cast_signed() - layout.size().cast_signed());
        unsafe { System.realloc(block, layout, size) }
    }
}
