//! Dealings with the kernel's page cache: reading only what it has, and keeping out what nobody asked for.

use std::{fs::File, path::Path};

/// Never waits for a disk: `None` unless the file's name and all of these bytes are cached.
#[cfg(target_os = "linux")]
pub(super) fn read(path: &Path, offset: u64, length: usize) -> Option<Vec<u8>> {
    use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
    use rustix::io::{IoSliceMut, ReadWriteFlags, preadv2};
    // Noting the time of access would be a write.
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
    let file = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED).ok()?;
    let mut bytes = vec![0; length];
    let read = preadv2(&file, &mut [IoSliceMut::new(&mut bytes)], offset, ReadWriteFlags::NOWAIT).ok()?;
    (read == length).then_some(bytes)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read(_: &Path, _: u64, _: usize) -> Option<Vec<u8>> {
    None
}

/// What follows a part of a file is mostly another column or fund. It is only advice, so a refusal is ignored.
#[cfg(target_os = "linux")]
pub(super) fn stop_reading_ahead(file: &File) {
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random).ok();
}

#[cfg(not(target_os = "linux"))]
pub(super) fn stop_reading_ahead(_: &File) {}
