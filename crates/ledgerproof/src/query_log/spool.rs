//! The entries on one node's disk that the store does not have yet.

use net::durable;
use parking_lot::Mutex;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;

/// JSON lines. The number is the format's version, here and in the store, where they are compressed with zstd.
const SPOOL: &str = "spool-1.jsonl";

/// The spool while it is being archived.
const OUTGOING: &str = "outgoing-1.jsonl";

/// The pause after a sync. More of them would delay the ledger's.
const SYNC_PAUSE: Duration = Duration::from_millis(50);

/// Makes a spool that holds `lines`, for a node that is not running.
pub fn create(dir: &Path, lines: &[u8]) -> io::Result<()> {
    durable::create_dir(dir)?;
    durable::write(&dir.join(SPOOL), lines)
}

pub struct Spool {
    dir: PathBuf,
    /// Opened by the first line after a start or a setting aside.
    file: Mutex<Option<Arc<File>>>,
    unsynced: Notify,
}

impl Spool {
    pub fn open(dir: PathBuf) -> io::Result<Arc<Self>> {
        durable::create_dir(&dir)?;
        let spool = Arc::new(Self { dir, file: Mutex::default(), unsynced: Notify::new() });
        tokio::spawn(spool.clone().keep_synced());
        Ok(spool)
    }

    /// The line then survives the process. Its sync follows at once, unless there has just been one.
    pub fn append(&self, line: &[u8]) -> io::Result<()> {
        let mut slot = self.file.lock();
        let file = match &mut *slot {
            Some(file) => file,
            None => slot.insert(File::options().create(true).append(true).open(self.dir.join(SPOOL))?.into()),
        };
        file.write_all(line)?;
        self.unsynced.notify_one();
        Ok(())
    }

    /// A file of the oldest lines, if there are any. It is given again until it is removed. This blocks.
    pub fn outgoing(&self) -> io::Result<Option<PathBuf>> {
        let (spool, outgoing) = (self.dir.join(SPOOL), self.dir.join(OUTGOING));
        if !outgoing.exists() {
            if !spool.metadata().is_ok_and(|spool| spool.len() > 0) {
                return Ok(None);
            }
            fs::rename(spool, &outgoing)?;
            let set_aside = self.file.lock().take();
            set_aside.map_or(Ok(()), |file| self.sync(&file))?;
        }
        Ok(Some(outgoing))
    }

    async fn keep_synced(self: Arc<Self>) {
        loop {
            self.unsynced.notified().await;
            let (Some(file), spool) = (self.file.lock().clone(), self.clone()) else { continue };
            if let Err(error) = store::blocking(move || spool.sync(&file)).await {
                tracing::warn!(%error, "could not sync the query log");
            }
            tokio::time::sleep(SYNC_PAUSE).await;
        }
    }

    fn sync(&self, file: &File) -> io::Result<()> {
        file.sync_data()?;
        durable::sync_dir(&self.dir)
    }
}
