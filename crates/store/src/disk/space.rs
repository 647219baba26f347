//! The room on a disk, of which the ledger has a reserve and each write that is under way a claim.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::{io, path::Path};

/// Space left for the ledger's log and snapshots: this much, or a tenth of a small disk.
const RESERVE_BYTES: u64 = 2 << 30;

/// The sum of this process's claims on each device.
static CLAIMED: Mutex<BTreeMap<u64, u64>> = Mutex::new(BTreeMap::new());

/// A disk's bytes.
pub struct Space {
    pub size: u64,
    pub free: u64,
    /// Those that no copy may take.
    pub reserve: u64,
}

impl Space {
    pub fn of(folder: &Path) -> io::Result<Self> {
        let disk = rustix::fs::statvfs(folder)?;
        let size = disk.f_blocks * disk.f_frsize;
        Ok(Self { size, free: disk.f_bavail * disk.f_frsize, reserve: RESERVE_BYTES.min(size / 10) })
    }

    /// The bytes that may be written before the reserve is reached.
    pub(super) fn room(&self) -> u64 {
        self.free.saturating_sub(self.reserve)
    }

    /// Runs `write` if the disk of `folder` has room for its `bytes` beside the reserve and the other writes' claims.
    pub fn taking<T>(folder: &Path, bytes: usize, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let _claim = Claim::new(folder, bytes as u64)?.ok_or(io::ErrorKind::StorageFull)?;
        write()
    }
}

/// Room that is kept for bytes which the disk does not count yet.
#[derive(Debug)]
pub(crate) struct Claim {
    device: u64,
    bytes: u64,
}

impl Claim {
    /// `None` if the disk of `folder` lacks the room.
    pub(super) fn new(folder: &Path, bytes: u64) -> io::Result<Option<Self>> {
        let (device, room) = (folder.metadata()?.dev(), Space::of(folder)?.room());
        let mut all = CLAIMED.lock();
        let claimed = all.entry(device).or_default();
        if room.saturating_sub(*claimed) < bytes {
            return Ok(None);
        }
        *claimed += bytes;
        Ok(Some(Self { device, bytes }))
    }

    /// Notes that `bytes` of it have been written.
    pub(super) fn spend(&mut self, bytes: u64) {
        self.bytes -= bytes;
        CLAIMED.lock().entry(self.device).and_modify(|claimed| *claimed -= bytes);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.spend(self.bytes);
    }
}
