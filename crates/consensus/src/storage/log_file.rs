//! The file under the log's database, on which a failed sync or read is told apart from a failed write.

use crate::storage::read_errors::failed_read;
use crate::storage::watchdog::Watchdog;
use net::durable;
use redb::{BackendError, StorageBackend, backends::FileBackend};
use std::{fs::File, io, ops::Bound, path::Path, sync::Arc, time::Instant};

#[derive(Debug)]
pub struct LogFile(FileBackend, Arc<Watchdog>);

impl LogFile {
    pub fn open(path: &Path, watchdog: Arc<Watchdog>) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        // Pages whose sync failed in an earlier process stay in the cache, marked as written.
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(Self(FileBackend::new(file), watchdog))
    }
}

/// Passes methods on to the file.
macro_rules! delegate {
    ($($method:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {$(
        fn $method(&self, $($argument: $type),*) -> Result<$result, BackendError> {
            self.0.$method($($argument),*)
        }
    )*};
}

impl StorageBackend for LogFile {
    fn sync_data(&self) -> Result<(), BackendError> {
        let began = Instant::now();
        self.0.sync_data().map_err(|error| durable::failed_sync(error.into()))?;
        self.1.note_sync(began.elapsed());
        Ok(())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.0.read(offset, out).map_err(|error| failed_read(error.into()).into())
    }

    delegate! {
        len() -> u64;
        set_len(len: u64) -> ();
        write(offset: u64, data: &[u8]) -> ();
        close() -> ();
        try_lock_range(start: Bound<u64>, end: Bound<u64>) -> bool;
        try_lock_shared_range(start: Bound<u64>, end: Bound<u64>) -> bool;
        lock_range(start: Bound<u64>, end: Bound<u64>) -> ();
        lock_shared_range(start: Bound<u64>, end: Bound<u64>) -> ();
        unlock_range(start: Bound<u64>, end: Bound<u64>) -> ();
        query_lock_range(start: Bound<u64>, end: Bound<u64>) -> bool;
    }
}
