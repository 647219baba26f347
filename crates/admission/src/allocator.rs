//! Counts what each thread allocates, so that a [`Meter`](crate::Meter) needs no estimate.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

thread_local!(static ALLOCATED: Cell<isize> = const { Cell::new(0) });

/// A program must have this as its global allocator, or its meters measure nothing.
pub struct CountingAllocator<A>(pub A);

/// What this thread has allocated, less what it has freed, since the last [`take_allocated`].
pub(crate) fn allocated() -> isize {
    ALLOCATED.get()
}

pub(crate) fn take_allocated() -> isize {
    ALLOCATED.take()
}

#[inline]
fn count(taken: usize, freed: usize) {
    ALLOCATED.set(ALLOCATED.get().wrapping_add_unsigned(taken).wrapping_sub_unsigned(freed));
}

// SAFETY: each call is passed on unchanged. The counter has a constant start and no destructor, so it never allocates or unwinds.
#[allow(unsafe_code)]
unsafe impl<A: GlobalAlloc> GlobalAlloc for CountingAllocator<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size(), 0);
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size(), 0);
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size, layout.size());
        unsafe { self.0.realloc(pointer, layout, size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(0, layout.size());
        unsafe { self.0.dealloc(pointer, layout) }
    }
}
