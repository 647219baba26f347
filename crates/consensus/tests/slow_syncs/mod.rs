//! Takes the place of the C library's syncs, and makes each wait first.
//!
//! A test's program can have it as a module. `.ci/slow-syncs` builds it as a library, and preloads that into any program.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs, io, sync::Mutex};

/// No sync of a file's data ends while its folder is listed here.
pub static HUNG: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// Each sync of a file's data takes three seconds more in these folders.
pub static SLOWER: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// `SLOW_SYNC_MS`, or else longer than Raft's election timeout.
pub fn sync_time() -> Duration {
    Duration::from_millis(env::var("SLOW_SYNC_MS").map_or(800, |ms| ms.parse().expect("SLOW_SYNC_MS is a number")))
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    slowly(c"fsync", file)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    let (path, result) = (path_of(file).unwrap_or_default(), slowly(c"fdatasync", file));
    if SLOWER.lock().unwrap().iter().any(|folder| path.starts_with(folder)) {
        std::thread::sleep(Duration::from_secs(3));
    }
    while HUNG.lock().unwrap().iter().any(|folder| path.starts_with(folder)) {
        std::thread::sleep(sync_time());
    }
    result
}

fn path_of(file: c_int) -> io::Result<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{file}"))
}

fn slowly(function: &CStr, file: c_int) -> c_int {
    const RTLD_NEXT: isize = -1;
    unsafe extern "C" {
        fn dlsym(handle: isize, name: *const c_char) -> Option<extern "C" fn(c_int) -> c_int>;
    }
    std::thread::sleep(sync_time());
    // A process that has run out of descriptors must still sync.
    note(file).ok();
    // SAFETY: the name ends in a zero, and both functions have this signature.
    unsafe { dlsym(RTLD_NEXT, function.as_ptr()) }.expect("the C library has it")(file)
}

/// Adds the file's path to this process's list, in the folder `SLOW_SYNC_LISTS`.
fn note(file: c_int) -> io::Result<()> {
    let Some(folder) = env::var_os("SLOW_SYNC_LISTS") else { return Ok(()) };
    let line = format!("{}\n", path_of(file)?.display());
    let list = Path::new(&folder).join(std::process::id().to_string());
    fs::File::options().create(true).append(true).open(list)?.write_all(line.as_bytes())
}
