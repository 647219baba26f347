//! Keeps the descriptors of the copies that were read last. Opening a file costs as much as a small read.

use super::{Disk, cached, cached::Miss};
use bytes::Bytes;
use ledger::CopyName;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use std::{fs::File, ops::Range, os::unix::fs::MetadataExt, sync::Arc};

/// The most copies that are kept open, and the process's descriptors for each one that is. It takes two of them.
const MOST_COPIES: u64 = 4096;
const DESCRIPTORS_PER_COPY: u64 = 16;

/// Those of a process that has few are all needed for other things.
const RESERVED_DESCRIPTORS: u64 = 768;

/// The sums on each side of those wanted that are read with them: those of about a page of events.
const WINDOW_MARGIN: u64 = 2 << 10;

pub(super) type OpenCopies = quick_cache::sync::Cache<CopyName, Arc<OpenCopy>>;

pub(super) struct OpenCopy {
    pub file: File,
    /// A small copy has none.
    sums: Option<File>,
    /// The part of that which was read last, under its offset. The next read is mostly of the same page or the next.
    window: Mutex<(u64, Bytes)>,
}

pub(super) fn open_copies() -> OpenCopies {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    OpenCopies::new(
        (descriptors.saturating_sub(RESERVED_DESCRIPTORS) / DESCRIPTORS_PER_COPY).clamp(1, MOST_COPIES) as usize
    )
}

impl OpenCopy {
    /// Part of its saved sums, which end at `end`. It never waits for the disk.
    pub fn read_sums(&self, range: Range<u64>, end: u64) -> Result<Bytes, Miss> {
        let (mut start, mut bytes) = self.window.lock().clone();
        if range.start < start || range.end > start + bytes.len() as u64 {
            start = range.start.saturating_sub(WINDOW_MARGIN);
            bytes = cached::read(self.sums.as_ref().ok_or(Miss::Unable)?, start..end.min(range.end + WINDOW_MARGIN))?
                .into();
            *self.window.lock() = (start, bytes.clone());
        }
        Ok(bytes.slice((range.start - start) as usize..(range.end - start) as usize))
    }

    fn is_deleted(&self) -> bool {
        !self.file.metadata().is_ok_and(|file| file.nlink() > 0)
    }
}

impl Disk {
    /// Never waits for the disk. A copy that was deleted counts as absent, although it could still be read.
    pub(super) fn open_cached(&self, name: CopyName, has_sums: bool) -> Option<Arc<OpenCopy>> {
        let open = self.open_copies.get(&name).or_else(|| {
            let file = cached::open(&self.path(name))?;
            let sums = has_sums.then(|| cached::open(&self.sums_path(name))).flatten();
            let open = Arc::new(OpenCopy { file, sums, window: Mutex::default() });
            if open.sums.is_some() == has_sums {
                self.open_copies.insert(name, open.clone());
            }
            Some(open)
        })?;
        // Also after an insertion, which may have come just after the collector's removal and would hold the space.
        if open.is_deleted() {
            self.open_copies.remove(&name);
            return None;
        }
        Some(open)
    }
}
