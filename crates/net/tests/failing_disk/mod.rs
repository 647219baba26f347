//! Takes the place of the C library's `pread64` and `fsync`, in the test's program that has this module.

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

const EIO: c_int = 5;

/// Tells whether a read of these bytes of a file fails.
pub static READ_FAILS: OnceLock<fn(&Path, Range<i64>) -> bool> = OnceLock::new();

/// Tells whether a sync of all of a file or folder fails.
pub static SYNC_FAILS: OnceLock<fn(&Path) -> bool> = OnceLock::new();

#[allow(unsafe_code)]
unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
    fn preadv(descriptor: c_int, parts: *const [usize; 2], count: c_int, offset: i64) -> isize;
    safe fn fdatasync(descriptor: c_int) -> c_int;
}

fn path_of(descriptor: c_int) -> PathBuf {
    std::fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default()
}

#[allow(unsafe_code)]
fn fail() -> c_int {
    // SAFETY: the C library gives each thread a valid place for its error number.
    unsafe { *__errno_location() = EIO };
    -1
}

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, bytes: *mut c_void, length: usize, offset: i64) -> isize {
    if READ_FAILS.get().is_some_and(|fails| fails(&path_of(descriptor), offset..offset + length as i64)) {
        return fail() as isize;
    }
    // SAFETY: an `iovec` is an address and a length, and the caller vouches for these.
    unsafe { preadv(descriptor, &[bytes as usize, length], 1, offset) }
}

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    if SYNC_FAILS.get().is_some_and(|fails| fails(&path_of(descriptor))) { fail() } else { fdatasync(descriptor) }
}
