//! Group commit: one thread syncs a spool, and each sync serves all the lines that were written during the last.

use net::durable;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use tokio::sync::oneshot;

pub struct SpoolFile {
    pub file: File,
    /// Whether the folder has been synced since it was made.
    is_listed: AtomicBool,
    has_failed: AtomicBool,
}

impl SpoolFile {
    pub fn new(file: File) -> Arc<Self> {
        Arc::new(Self { file, is_listed: false.into(), has_failed: false.into() })
    }

    /// No more of its lines can count: after a failed sync, the next would succeed without what that one dropped.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    fn sync(&self, folder: &File) -> Result<(), String> {
        if self.has_failed() {
            return Err("an earlier sync failed".into());
        }
        let list = |()| if self.is_listed.swap(true, Relaxed) { Ok(()) } else { folder.sync_all() };
        self.file.sync_data().and_then(list).map_err(|error| {
            self.has_failed.store(true, Relaxed);
            tracing::warn!(%error, "could not sync the query log");
            durable::failed_sync(error).to_string()
        })
    }
}

type Waiter = (Arc<SpoolFile>, oneshot::Sender<Result<(), String>>);

/// Its thread ends when it is dropped.
pub struct Syncer(mpsc::Sender<Waiter>);

impl Syncer {
    /// It keeps the folder open, so that a sync needs no free file.
    pub fn start(dir: &Path) -> io::Result<Self> {
        let (folder, (sender, queue)) = (File::open(dir)?, mpsc::channel::<Waiter>());
        std::thread::Builder::new().name("query-log-sync".into()).spawn(move || {
            while let Ok(first) = queue.recv() {
                let mut group = Vec::from_iter([first].into_iter().chain(queue.try_iter()));
                while let Some(file) = group.first().map(|(file, _)| file.clone()) {
                    let synced = file.sync(&folder);
                    for (_, waiter) in group.extract_if(.., |(other, _)| Arc::ptr_eq(other, &file)) {
                        waiter.send(synced.clone()).ok();
                    }
                }
            }
        })?;
        Ok(Self(sender))
    }

    /// Syncs what `file` has now, even if nobody waits for it.
    pub fn sync(&self, file: Arc<SpoolFile>) -> impl Future<Output = Result<(), String>> + use<> {
        let (waiter, synced) = oneshot::channel();
        self.0.send((file, waiter)).ok();
        async { synced.await.unwrap_or_else(|_| Err("the spool is closed".into())) }
    }
}
