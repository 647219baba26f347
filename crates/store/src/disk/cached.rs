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
    /// These bytes are to be loaded from the device.
    Absent(Range<u64>),
    Unable,
}

/// Asks nothing of a disk. Even a read that is told not to wait may ask for what is absent, and then blocks while the device's
/// queue is full. So it is made only if nothing is. See journal/bugs/hung-disk-stops-its-node.md.
#[cfg(target_os = "linux")]
pub(super) fn read(file: &File, range: Range<u64>) -> Result<Vec<u8>, Miss> {
    use rustix::io::{Errno, IoSliceMut, ReadWriteFlags, preadv2};
    match is_resident(file, &range) {
        Some(false) => return Err(Miss::Absent(range)),
        None if *MISSES_START_THE_DEVICE => return Err(Miss::Unable),
        _ => {}
    }
    let mut bytes = vec![0; (range.end - range.start) as usize];
    match preadv2(file, &mut [IoSliceMut::new(&mut bytes)], range.start, ReadWriteFlags::NOWAIT) {
        Ok(read) if read == bytes.len() => Ok(bytes),
        Ok(_) | Err(Errno::AGAIN) => Err(Miss::Absent(range)),
        Err(_) => Err(Miss::Unable),
    }
}

/// Not on a kernel that is too old for `cachestat`, which came with Linux 6.5.
#[cfg(target_os = "linux")]
static MISSES_START_THE_DEVICE: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    let mut numbers = release.split(['.', '-']).map(|number| number.parse::<u32>().ok());
    numbers.next().flatten().zip(numbers.next().flatten()).is_none_or(|version| version >= (6, 5))
});

/// Whether the page cache has all of `range`, or is loading it. `None` if the kernel does not say.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn is_resident(file: &File, range: &Range<u64>) -> Option<bool> {
    use std::os::fd::AsRawFd;
    const CACHESTAT: libc::c_long = 451;
    let (span, mut counts) = ([range.start, range.end - range.start], [0u64; 5]);
    // SAFETY: the kernel reads the two words of `span`, and writes the five of `counts`. The first is the pages that it has.
    let (result, page) = unsafe {
        let result = libc::syscall(CACHESTAT, file.as_raw_fd(), span.as_ptr(), counts.as_mut_ptr(), 0);
        (result, libc::sysconf(libc::_SC_PAGESIZE) as u64)
    };
    (result == 0).then(|| counts[0] >= range.end.div_ceil(page) - range.start / page)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn open(_: &Path) -> Option<File> {
    None
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read(_: &File, _: Range<u64>) -> Result<Vec<u8>, Miss> {
    Err(Miss::Unable)
}

/// Has the device read these bytes. It waits for a place in the device's queue, but not for them.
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use std::{io::Write, os::unix::fs::FileExt};

    #[test]
    fn a_read_on_the_callers_thread_asks_nothing_of_the_device() {
        // The usual folder for such files may be in memory.
        let mut file = tempfile::tempfile_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        file.write_all(&[7; 1 << 20]).and_then(|()| file.sync_all()).unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        stop_reading_ahead(&file);
        let range = 4000..9000;
        let before = is_resident(&file, &range);
        assert!(read(&file, range.clone()).is_err() || before != Some(false));
        assert_eq!(is_resident(&file, &range), before, "the read has had the bytes loaded");

        file.read_exact_at(&mut [0; 5000], range.start).unwrap();
        if is_resident(&file, &range) == Some(true) {
            assert!(read(&file, range).map_or_else(|miss| matches!(miss, Miss::Unable), |bytes| bytes == [7; 5000]));
        }
    }
}
