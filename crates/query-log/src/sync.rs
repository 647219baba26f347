//! Group commit: one thread syncs a spool, and each sync serves all the lines that were written during the last.

use crate::disk_thread::DiskThread;
use net::durable;
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::sync::oneshot;

pub struct SpoolFile {
    pub file: File,
    /// It is kept open, so that a sync needs no free file.
    folder: File,
    /// Whether the folder has been synced since it was made.
    is_listed: AtomicBool,
    has_failed: AtomicBool,
}

impl SpoolFile {
    pub fn new(file: File, folder: File) -> Arc<Self> {
        Arc::new(Self { file, folder, is_listed: false.into(), has_failed: false.into() })
    }

    /// No more of its lines can count: after a failed sync, the next would succeed without what that one dropped.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    fn sync(&self) -> Result<(), String> {
        if self.has_failed() {
            return Err("an earlier sync failed".into());
        }
        let list = |()| if self.is_listed.swap(true, Relaxed) { Ok(()) } else { self.folder.sync_all() };
        self.file.sync_data().and_then(list).map_err(|error| {
            self.has_failed.store(true, Relaxed);
            tracing::warn!(%error, "could not sync the query log");
            durable::failed_sync(error).to_string()
        })
    }
}

/// Told whether a line counts.
pub type Waiter = oneshot::Sender<Result<(), String>>;

/// Syncs what each file has when it is sent, even if nobody waits for it.
pub type Syncer = DiskThread<(Arc<SpoolFile>, Waiter)>;

pub fn start_syncer() -> io::Result<Syncer> {
    Syncer::start("query-log-sync", |mut group| {
        while let Some(file) = group.first().map(|(file, _)| file.clone()) {
            let synced = file.sync();
            for (_, waiter) in group.extract_if(.., |(other, _)| Arc::ptr_eq(other, &file)) {
                waiter.send(synced.clone()).ok();
            }
        }
    })
}
