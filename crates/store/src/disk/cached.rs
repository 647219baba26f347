//! Dealings with the kernel's page cache: reading only what it has, and keeping out what nobody asked for.

use std::{fs::File, ops::Range, path::Path};

/// Never waits for a disk: `None` unless the file's name is cached.
#[cfg(target_os = "linux")]
pub(super) fn open(path: &Path) -> Option<File> {
    use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
    // Noting the time of access would be a write.
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
    openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED).ok().map(File::from).inspect(stop_reading_ahead)
}

pub(super) enum Miss {
    /// The kernel has begun to read these bytes from the device.
    Loading(Range<u64>),
    Unable,
}

/// Never waits for a disk.
#[cfg(target_os = "linux")]
pub(super) fn read(file: &File, range: Range<u64>) -> Result<Vec<u8>, Miss> {
    use rustix::io::{Errno, IoSliceMut, ReadWriteFlags, preadv2};
    let mut bytes = vec![0; (range.end - range.start) as usize];
    match preadv2(file, &mut [IoSliceMut::new(&mut bytes)], range.start, ReadWriteFlags::NOWAIT) {
        Ok(read) if read == bytes.len() => Ok(bytes),
        Ok(read) => Err(Miss::Loading(range.start + read as u64..range.end)),
        Err(Errno::AGAIN) => Err(Miss::Loading(range)),
        Err(_) => Err(Miss::Unable),
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn open(_: &Path) -> Option<File> {
    None
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read(_: &File, _: Range<u64>) -> Result<Vec<u8>, Miss> {
    Err(Miss::Unable)
}

/// Has the device read these bytes, and does not wait for them.
#[cfg(target_os = "linux")]
pub(super) fn start_loading(file: &File, range: &Range<u64>) {
    rustix::fs::fadvise(file, range.start, (range.end - range.start).try_into().ok(), rustix::fs::Advice::WillNeed)
        .ok();
}

#[cfg(not(target_os = "linux"))]
pub(super) fn start_loading(_: &File, _: &Range<u64>) {}

/// What follows a part of a file is mostly another column or fund. It is only advice, so a refusal is ignored.
#[cfg(target_os = "linux")]
pub(super) fn stop_reading_ahead(file: &File) {
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random).ok();
}

#[cfg(not(target_os = "linux"))]
pub(super) fn stop_reading_ahead(_: &File) {}
