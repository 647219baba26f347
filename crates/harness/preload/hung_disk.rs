//! Takes the place of the C library's calls that wait for a disk. `src/scenario/hung_disk.rs` builds and preloads it.
//!
//! A call on the folder `HANGING_DISK` waits while a file of that name with the extension `hung` exists. It first adds a byte to that file.

use std::ffi::{CStr, OsStr, c_char, c_int, c_uint, c_void};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;
use std::{env, fs};

const RTLD_NEXT: isize = -1;

static DISK: LazyLock<PathBuf> = LazyLock::new(|| env::var_os("HANGING_DISK").expect("the wrapper sets it").into());
static SWITCH: LazyLock<PathBuf> = LazyLock::new(|| DISK.with_extension("hung"));

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> *const c_void;
}

fn hold(target: impl FnOnce() -> Option<PathBuf>) {
    if SWITCH.exists() && target().is_some_and(|path| path.starts_with(&*DISK)) {
        _ = fs::File::options().append(true).open(&*SWITCH).and_then(|mut switch| switch.write(b"."));
        while SWITCH.exists() {
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

fn opened(file: c_int) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{file}")).ok()
}

fn named(path: *const c_char) -> Option<PathBuf> {
    // SAFETY: the C library asks the same of its callers.
    std::path::absolute(Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes()))).ok()
}

macro_rules! held {
    ($(fn $name:ident($($argument:ident: $kind:ty),*) -> $result:ty, on $target:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $kind),*) -> $result {
            type Call = unsafe extern "C" fn($($kind),*) -> $result;
            // SAFETY: the name ends in a zero, and the C library's function has this signature.
            static NEXT: LazyLock<Call> = LazyLock::new(|| unsafe {
                std::mem::transmute(dlsym(RTLD_NEXT, concat!(stringify!($name), "\0").as_ptr().cast()))
            });
            hold(|| $target);
            // SAFETY: the arguments are the caller's own.
            unsafe { NEXT($($argument),*) }
        }
    )*};
}

held! {
    fn open64(path: *const c_char, flags: c_int, mode: c_uint) -> c_int, on named(path);
    fn mkdir(path: *const c_char, mode: c_uint) -> c_int, on named(path);
    fn rename(from: *const c_char, to: *const c_char) -> c_int, on named(to);
    fn unlink(path: *const c_char) -> c_int, on named(path);
    fn read(file: c_int, bytes: *mut c_void, count: usize) -> isize, on opened(file);
    fn pread64(file: c_int, bytes: *mut c_void, count: usize, offset: i64) -> isize, on opened(file);
    fn write(file: c_int, bytes: *const c_void, count: usize) -> isize, on opened(file);
    fn writev(file: c_int, parts: *const c_void, count: c_int) -> isize, on opened(file);
    fn pwrite64(file: c_int, bytes: *const c_void, count: usize, offset: i64) -> isize, on opened(file);
    fn ftruncate64(file: c_int, length: i64) -> c_int, on opened(file);
    fn fsync(file: c_int) -> c_int, on opened(file);
    fn fdatasync(file: c_int) -> c_int, on opened(file);
}
