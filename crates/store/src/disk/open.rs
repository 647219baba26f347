//! Keeps the descriptors of the copies that were read last. Opening a file costs as much as a small read.

use super::{Disk, cached, cached::Miss};
use crate::chunks::pieces;
use bytes::Bytes;
use ledger::CopyName;
use rustix::process::{Resource, getrlimit};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs::File, ops::Range, os::unix::fs::MetadataExt, sync::Arc};

/// The most copies that are kept open, and the process's descriptors for each one that is. It takes two of them.
const MOST_COPIES: u64 = 4096;
const DESCRIPTORS_PER_COPY: u64 = 16;

/// Those of a process that has few are all needed for other things.
const RESERVED_DESCRIPTORS: u64 = 768;

/// Saved sums are read and kept in pages of this size. One has the leaves of 512 KiB.
const PAGE_BYTES: u64 = 4 << 10;

/// The memory for those. It covers the 8 GiB of files that are read most, where a small read then asks the device once and
/// not twice. Elsewhere that is up to the page cache. See journal/serving-under-load.md.
const SAVED_SUMS_BYTES: u64 = 64 << 20;

/// By the number of their open copy, and their offset. Sums that are saved anew are opened anew.
pub(super) type SavedSums = quick_cache::sync::Cache<(u64, u64), Bytes>;

pub(super) fn saved_sums() -> SavedSums {
    SavedSums::new((SAVED_SUMS_BYTES / PAGE_BYTES) as usize)
}

pub(super) type OpenCopies = quick_cache::sync::Cache<CopyName, Arc<OpenCopy>>;

pub(super) struct OpenCopy {
    pub file: File,
    /// A small copy has none.
    pub sums: Option<File>,
    /// No other has had it in this process.
    number: u64,
}

pub(super) fn open_copies() -> OpenCopies {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    OpenCopies::new(
        (descriptors.saturating_sub(RESERVED_DESCRIPTORS) / DESCRIPTORS_PER_COPY).clamp(1, MOST_COPIES) as usize
    )
}

impl OpenCopy {
    fn is_deleted(&self) -> bool {
        !self.file.metadata().is_ok_and(|file| file.nlink() > 0)
    }
}

impl Disk {
    /// Part of a copy's saved sums, which end at `end`. It never waits for the disk.
    pub(super) fn read_sums(&self, copy: &OpenCopy, range: Range<u64>, end: u64) -> Result<Bytes, Miss> {
        let whole = range.start / PAGE_BYTES * PAGE_BYTES..range.end.next_multiple_of(PAGE_BYTES).min(end);
        let keys = || pieces(whole.clone(), PAGE_BYTES).map(|page| (copy.number, page.start));
        let bytes = match keys().map(|key| self.saved_sums.get(&key)).collect::<Option<Vec<_>>>() {
            Some(mut pages) if pages.len() == 1 => pages.remove(0),
            Some(pages) => pages.concat().into(),
            None => {
                let bytes = cached::read(copy.sums.as_ref().ok_or(Miss::Unable)?, whole.clone())?;
                let pages = keys().zip(bytes.chunks(PAGE_BYTES as usize));
                pages.for_each(|(key, page)| self.saved_sums.insert(key, Bytes::copy_from_slice(page)));
                bytes.into()
            }
        };
        Ok(bytes.slice((range.start - whole.start) as usize..(range.end - whole.start) as usize))
    }

    /// Never waits for the disk. A copy that was deleted counts as absent, although it could still be read.
    pub(super) fn open_cached(&self, name: CopyName, has_sums: bool) -> Option<Arc<OpenCopy>> {
        static OPENED: AtomicU64 = AtomicU64::new(0);
        let open = self.open_copies.get(&name).or_else(|| {
            let file = cached::open(&self.path(name))?;
            let sums = has_sums.then(|| cached::open(&self.sums_path(name))).flatten();
            let open = Arc::new(OpenCopy { file, sums, number: OPENED.fetch_add(1, Relaxed) });
            if open.sums.is_some() == has_sums {
                self.open_copies.insert(name, open.clone());
            }
            Some(open)
        })?;
        // Also after an insertion, which may have come just after the collector's removal and would hold the space.
        if open.is_deleted() {
            // Its last descriptor frees its blocks.
            net::on_disk::waiting(|| drop((self.open_copies.remove(&name), open)));
            return None;
        }
        Some(open)
    }
}
