//! Group commit: one thread syncs a spool, and each sync serves all the lines that were written during the last.

use crate::disk_thread::DiskThread;
use net::durable;
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::sync::oneshot;

/// Whether a sync of a spool has failed. The next would succeed without what that one dropped, so no later line counts.
#[derive(Default)]
pub struct Soundness {
    has_failed: AtomicBool,
}

impl Soundness {
    pub fn check(&self) -> io::Result<()> {
        match self.has_failed.load(Relaxed) {
            true => Err(durable::failed_sync(io::Error::other("the node must be restarted"))),
            false => Ok(()),
        }
    }

    /// Passes on the outcome of a step that syncs. Its other errors, such as a lack of open files, drop nothing.
    pub fn note(&self, outcome: io::Result<()>) -> io::Result<()> {
        if let Some(error) = outcome.as_ref().err().filter(|error| durable::is_failed_sync(error)) {
            self.has_failed.store(true, Relaxed);
            tracing::warn!(%error, "could not sync the query log");
        }
        outcome
    }
}

pub struct SpoolFile {
    pub file: File,
    /// It is kept open, so that a sync needs no free file.
    folder: File,
    /// Whether the folder has been synced since it was made.
    is_listed: AtomicBool,
    soundness: Arc<Soundness>,
}

impl SpoolFile {
    pub fn new(file: File, folder: File, soundness: Arc<Soundness>) -> Arc<Self> {
        Arc::new(Self { file, folder, is_listed: false.into(), soundness })
    }

    fn sync(&self) -> io::Result<()> {
        self.soundness.check()?;
        let list = |()| if self.is_listed.swap(true, Relaxed) { Ok(()) } else { self.folder.sync_all() };
        self.soundness.note(self.file.sync_data().and_then(list).map_err(durable::failed_sync))
    }
}

/// Told whether a line counts.
pub type Waiter = oneshot::Sender<Result<(), String>>;

/// Syncs what each file has when it is sent, even if nobody waits for it.
pub type Syncer = DiskThread<(Arc<SpoolFile>, Waiter)>;

pub fn start_syncer() -> io::Result<Syncer> {
    Syncer::start("query-log-sync", |mut group| {
        while let Some(file) = group.first().map(|(file, _)| file.clone()) {
            let synced = file.sync().map_err(|error| error.to_string());
            for (_, waiter) in group.extract_if(.., |(other, _)| Arc::ptr_eq(other, &file)) {
                waiter.send(synced.clone()).ok();
            }
        }
    })
}
