//! How full a disk is, and whether it should be written to: it may be full, slow or failing.

use super::Disk;
use super::space::{Claim, Space};
use crate::blocking;
use ledger::Vitals;
use parking_lot::Mutex;
use rustix::io::Errno;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, sync::Arc};
use tokio::time::sleep;

/// A write is slow if it takes longer than this, plus a second for every [`SLOW_BYTES_PER_SECOND`].
const SLOW_WRITE: Duration = Duration::from_secs(5);
const SLOW_BYTES_PER_SECOND: u64 = 5 << 20;

/// A disk has recovered once it writes and syncs this much within [`PROBE_TIME`].
const PROBE_BYTES: usize = 256 << 10;
const PROBE_TIME: Duration = Duration::from_secs(1);

/// Eviction always frees this part of a cache. One that waited for more would stay full for good.
const EVICTED_DIVISOR: u64 = 10;

const WATCH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
enum Fault {
    #[error("the disk is slow")]
    Slow,
    #[error("the disk is full")]
    Full,
    #[error("the disk fails to write: {0}")]
    Failing(String),
    /// The kernel may have dropped the unwritten pages and marked them clean, so a later success would prove nothing.
    #[error("the disk failed to sync, and takes no writes until the node restarts: {0}")]
    Broken(String),
}

pub(crate) struct Health {
    home: PathBuf,
    /// The worst since the last recovery.
    fault: Mutex<Option<Fault>>,
    /// The size of the last write that found no room. Recovering with less would only fail it again.
    wanted_bytes: AtomicU64,
    /// The size of the copies on disk, and that plus the room that was last seen.
    held_bytes: AtomicU64,
    capacity_bytes: AtomicU64,
    /// When each write in progress becomes slow.
    deadlines: Mutex<Vec<Instant>>,
}

impl Health {
    pub(super) fn new(home: PathBuf) -> Self {
        let (fault, wanted_bytes, held_bytes, capacity_bytes, deadlines) = Default::default();
        Self { home, fault, wanted_bytes, held_bytes, capacity_bytes, deadlines }
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Relaxed)
    }

    /// What the copies may grow to. It leaves out the reserve, and whatever else is on the disk.
    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes.load(Relaxed)
    }

    /// Notes how much the copies take up now.
    pub(super) fn hold(&self, change: impl Fn(u64) -> u64) {
        self.held_bytes.update(Relaxed, Relaxed, change);
    }

    pub fn is_slow(&self) -> bool {
        *self.fault.lock() == Some(Fault::Slow)
    }

    /// Claims room for `bytes` more. A slow disk still takes them: others just stop choosing it.
    pub fn admit(&self, bytes: u64) -> io::Result<Claim> {
        let claim = self.writing(0, || Claim::new(&self.home, bytes))?;
        if claim.is_none() {
            self.wanted_bytes.store(bytes, Relaxed);
            self.raise(Fault::Full);
        }
        match &*self.fault.lock() {
            None | Some(Fault::Slow) => claim.ok_or(io::ErrorKind::StorageFull.into()),
            Some(fault) => Err(io::Error::other(fault.to_string())),
        }
    }

    /// Runs a step of a write, and notes if it is slow or fails.
    pub(super) fn writing<T>(&self, bytes: u64, step: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.timed(bytes, step).inspect_err(|error| match error.kind() {
            io::ErrorKind::AlreadyExists => {}
            _ if matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE)) => {}
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => self.raise(Fault::Full),
            _ => self.raise(Fault::Failing(error.to_string())),
        })
    }

    /// Syncs a file or a folder, to which about `bytes` have been written.
    pub(super) fn sync(&self, bytes: u64, file: &fs::File) -> io::Result<()> {
        self.timed(bytes, || file.sync_all()).inspect_err(|error| self.raise(Fault::Broken(error.to_string())))?;
        match &*self.fault.lock() {
            Some(fault @ Fault::Broken(_)) => Err(io::Error::other(fault.to_string())),
            _ => Ok(()),
        }
    }

    fn timed<T>(&self, bytes: u64, step: impl FnOnce() -> T) -> T {
        let deadline = Instant::now() + SLOW_WRITE + Duration::from_secs(bytes / SLOW_BYTES_PER_SECOND);
        self.deadlines.lock().push(deadline);
        let result = step();
        let mut deadlines = self.deadlines.lock();
        let nth = deadlines.iter().position(|other| *other == deadline).expect("it was added above");
        deadlines.swap_remove(nth);
        result
    }

    fn raise(&self, fault: Fault) {
        let mut worst = self.fault.lock();
        *worst = worst.take().max(Some(fault));
    }

    pub(super) fn room(&self) -> io::Result<u64> {
        let room = Space::of(&self.home)?.room();
        self.capacity_bytes.store(self.held_bytes() + room, Relaxed);
        Ok(room)
    }

    /// Notices a disk that others have filled, and one that has recovered.
    fn examine(&self, is_cache: bool) {
        let before = self.fault.lock().clone();
        let most = if is_cache { self.capacity_bytes() / EVICTED_DIVISOR } else { u64::MAX };
        let wanted_bytes = if before == Some(Fault::Full) { self.wanted_bytes.load(Relaxed).min(most) } else { 0 };
        match (self.writing(0, || self.room()), &before) {
            (Ok(room), _) if room < wanted_bytes.max(PROBE_BYTES as u64) => self.raise(Fault::Full),
            (Err(_), _) | (_, None | Some(Fault::Broken(_))) => {}
            (Ok(_), Some(_)) => {
                if self.passes_probe() {
                    self.fault.lock().take_if(|fault| Some(&*fault) == before.as_ref());
                }
            }
        }
    }

    pub fn passes_probe(&self) -> bool {
        let started = Instant::now();
        self.probe().is_ok() && started.elapsed() < PROBE_TIME
    }

    fn probe(&self) -> io::Result<()> {
        let mut file = self.writing(0, || fs::File::create(self.home.join("probe")))?;
        self.writing(0, || file.write_all(&vec![0; PROBE_BYTES]))?;
        self.sync(0, &file)
    }

    fn current_fault(&self, slack: Duration) -> Option<Fault> {
        let now = Instant::now();
        if self.deadlines.lock().iter().any(|deadline| *deadline + slack < now) {
            self.raise(Fault::Slow);
        }
        self.fault.lock().clone()
    }
}

impl Disk {
    /// Keeps the node's heartbeat true to the disk's state, even while the disk hangs.
    pub async fn watch(self: Arc<Self>, vitals: &Vitals, slack: Duration, is_cache: bool) {
        let examine = async {
            loop {
                let disk = self.clone();
                blocking(move || disk.health.examine(is_cache)).await;
                sleep(WATCH_INTERVAL * 2).await;
            }
        };
        let report = async {
            let mut reported = None;
            loop {
                if vitals.has_failed_sync() {
                    self.health.raise(Fault::Broken("the ledger's files or the query log's".into()));
                }
                let fault = self.health.current_fault(slack);
                if fault != reported {
                    tracing::warn!(?fault, "the disk's state has changed");
                    crate::node::report_disk(vitals, fault.as_ref().map(Fault::to_string));
                    reported = fault;
                }
                sleep(WATCH_INTERVAL).await;
            }
        };
        tokio::join!(examine, report);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn health() -> (Health, tempfile::TempDir) {
        let dir = tempfile::tempdir().unwrap();
        (Health::new(dir.path().into()), dir)
    }

    #[test]
    fn a_failed_sync_is_never_recovered_from() {
        let (health, dir) = health();
        let unsyncable = fs::File::from(std::os::fd::OwnedFd::from(io::pipe().unwrap().1));
        assert!(health.sync(0, &unsyncable).is_err());
        health.examine(false);
        assert!(matches!(health.current_fault(Duration::ZERO), Some(Fault::Broken(_))));
        assert!(health.admit(1).is_err());
        assert!(health.sync(0, &fs::File::open(dir.path()).unwrap()).is_err(), "a write under way got its receipt");
    }

    #[test]
    fn a_lack_of_open_files_is_not_the_disks_fault() {
        let (health, _dir) = health();
        for (errno, is_blamed) in [(Errno::MFILE, false), (Errno::NFILE, false), (Errno::IO, true)] {
            assert!(health.writing(0, || Err::<(), _>(errno.into())).is_err());
            assert_eq!(health.current_fault(Duration::ZERO).is_some(), is_blamed);
        }
    }

    #[test]
    fn a_full_disk_stays_out_until_the_refused_write_would_fit() {
        let (health, _dir) = health();
        assert!(health.admit(u64::MAX).is_err());
        health.examine(false);
        assert_eq!(health.admit(1).unwrap_err().to_string(), "the disk is full");
    }

    #[test]
    fn a_cache_does_not_wait_for_more_room_than_eviction_makes() {
        let (health, _dir) = health();
        assert!(health.admit(u64::MAX).is_err());
        // A busy disk may fail a probe.
        assert!((0..100).map(|_| health.examine(true)).any(|()| health.admit(1).is_ok()));
    }

    #[test]
    fn writes_at_once_are_not_given_the_same_room() {
        let (health, dir) = health();
        let most = health.room().unwrap() / 5 * 3;
        let spill = || Space::taking(dir.path(), most as usize, || Ok(()));
        let mut first = health.admit(most).unwrap();
        assert!(spill().is_err());
        assert_eq!(health.admit(most).unwrap_err().to_string(), "the disk is full");
        first.spend(most);
        spill().unwrap();
    }

    #[test]
    fn a_disk_is_slow_while_a_write_hangs_and_still_takes_writes() {
        let (health, _dir) = health();
        health.deadlines.lock().push(Instant::now() - Duration::from_secs(1));
        health.examine(false);
        assert_eq!(health.current_fault(Duration::ZERO), Some(Fault::Slow));
        assert!(health.admit(1).is_ok());
    }
}
