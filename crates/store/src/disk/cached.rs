//! Reading what the kernel has in memory, with no risk of waiting for a disk.

use std::path::Path;

/// `None` unless the file's name and all of these bytes are cached.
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
