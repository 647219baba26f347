//! Names that end in `.test` lead to loopback addresses. Each look-up of `slow.test` takes 4 s.

use std::ffi::{CStr, c_char, c_int};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

/// The C library's `addrinfo`.
#[repr(C)]
struct Found {
    _kind: [c_int; 5],
    _address_and_name: [usize; 2],
    next: *mut Found,
}

type LookUp = unsafe extern "C" fn(*const c_char, *const c_char, *const Found, *mut *mut Found) -> c_int;

#[allow(unsafe_code)]
unsafe extern "C" {
    pub fn dlsym(library: isize, name: *const c_char) -> *const ();
}

pub const RTLD_NEXT: isize = -1;
const EAI_AGAIN: c_int = -3;

/// The last byte of the address of `moving.test`. While it is 0, the look-up fails.
pub static MOVING: AtomicU8 = AtomicU8::new(0);

/// Takes the place of the C library's, in the test's program only.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    name: *const c_char,
    port: *const c_char,
    hints: *const Found,
    mut list: *mut *mut Found,
) -> c_int {
    // SAFETY: the caller vouches for the arguments, and the C library frees a list entry by entry.
    unsafe {
        let look_up: LookUp = std::mem::transmute(dlsym(RTLD_NEXT, c"getaddrinfo".as_ptr()));
        let name = CStr::from_ptr(name);
        if name == c"slow.test" {
            std::thread::sleep(Duration::from_secs(4));
        }
        let addresses: &[&CStr] = match (name.to_bytes(), MOVING.load(Relaxed)) {
            (b"twofold.test", _) => &[c"127.0.0.2", c"127.0.0.1"],
            (b"moving.test", 0) => return EAI_AGAIN,
            (b"moving.test", 3) => &[c"127.0.0.3"],
            (other, _) if other.ends_with(b".test") => &[c"127.0.0.1"],
            _ => return look_up(name.as_ptr(), port, hints, list),
        };
        for address in addresses {
            assert_eq!(look_up(address.as_ptr(), port, hints, list), 0);
            list = &raw mut (**list).next;
        }
    }
    0
}
