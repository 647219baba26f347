//! The durable log: a redb database, and the one thread that writes to it.

use crate::storage::folder::{LOG_FILE, damage, seal, unseal};
use crate::storage::log_file::LogFile;
use crate::storage::watchdog::Watchdog;
use crate::types::{Entry, LogId, MemberId, Vote};
use ledger::NodeName;
use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, ops::Range, path::Path};
use tokio::sync::SetOnce;

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const HEADER: TableDefinition<(), &[u8]> = TableDefinition::new("header");

/// The log is read once, at start, so redb needs to cache only the pages being written.
const CACHE_BYTES: usize = 8 << 20;

/// About how many syncs it takes to open the log, and to commit to it when its file grows.
const SYNCS_TO_OPEN: u32 = 8;
const SYNCS_TO_COMMIT: u32 = 2;

/// Everything that a member must remember besides its entries. That of 0.4.0 or earlier has more at its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub id: MemberId,
    pub name: NodeName,
    pub vote: Vote,
    pub purged: Option<LogId>,
}

pub enum Write {
    Header(Header),
    Append(Vec<Entry>),
    Remove(Range<u64>),
}

/// What a disk held when it was opened.
pub struct Stored {
    pub header: Option<Header>,
    pub entries: BTreeMap<u64, Entry>,
}

type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

/// Writes land in the order given. Those that queue up during one sync share the next.
pub struct Disk {
    queue: mpsc::Sender<(Vec<Write>, Done)>,
    status: Arc<Status>,
}

#[derive(Default)]
struct Status {
    watchdog: Arc<Watchdog>,
    failure: SetOnce<io::Error>,
    unwritten_bytes: Mutex<usize>,
    syncing_since: Mutex<Option<Instant>>,
    closed: Arc<SetOnce<()>>,
}

impl Disk {
    /// Returns what was stored too. Damage is an error of the kind `InvalidData`.
    pub fn open(dir: &Path, watchdog: Arc<Watchdog>) -> io::Result<(Self, Stored)> {
        let path = dir.join(LOG_FILE);
        let bytes = watchdog.during(0, 0, || path.metadata().map_or(0, |it| it.len() as usize));
        let (database, stored) = watchdog.during(SYNCS_TO_OPEN, bytes, || {
            net::durable::create_dir(dir)?;
            let database = open_database(LogFile::open(&path, watchdog.clone())?).map_err(to_io)?;
            net::durable::sync_dir(dir)?;
            commit(&database, &[]).map_err(to_io)?;
            let stored = read(&database).map_err(to_io)?;
            io::Result::Ok((database, stored))
        })?;

        let (queue, queued) = mpsc::channel();
        let status = Arc::new(Status { watchdog, ..Status::default() });
        let disk = Self { queue, status: status.clone() };
        net::supervisor::vital_thread("ledger-log", move || keep_writing(database, queued, &status))?;
        Ok((disk, stored))
    }

    /// Calls `done` once all of `writes` are synced, or with an error.
    pub fn write(&self, writes: Vec<Write>, done: impl FnOnce(io::Result<()>) + Send + 'static) {
        if let Err(mpsc::SendError((_, done))) = self.queue.send((writes, Box::new(done))) {
            done(Err(io::Error::other("the log's writer has stopped")));
        }
    }

    /// The error that ended all writing. A failed sync is never retried: it could then succeed with the data lost.
    pub fn failure(&self) -> Option<&io::Error> {
        self.status.failure.get()
    }

    /// The size of the entries in the write that failed.
    pub fn unwritten_bytes(&self) -> usize {
        *self.status.unwritten_bytes.lock()
    }

    /// Waits for [`Disk::failure`]. Raft learns only of those of its own writes.
    pub async fn failed(&self) -> io::Error {
        copy(self.status.failure.wait().await)
    }

    /// Set once the file is closed, after this has been dropped.
    pub fn closed(&self) -> Arc<SetOnce<()>> {
        self.status.closed.clone()
    }

    pub fn watchdog(&self) -> &Watchdog {
        &self.status.watchdog
    }

    /// How long the write in progress has taken so far.
    pub fn stall(&self) -> Duration {
        self.status.syncing_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }
}

fn keep_writing(database: Database, queued: mpsc::Receiver<(Vec<Write>, Done)>, status: &Status) {
    let Status { watchdog, failure, unwritten_bytes, syncing_since, closed } = status;
    while let Ok(first) = queued.recv() {
        let (writes, waiting): (Vec<_>, Vec<_>) = std::iter::once(first).chain(queued.try_iter()).unzip();
        let bytes = appended(&writes).map(crate::storage::log::size).sum();
        *syncing_since.lock() = Some(Instant::now());
        if failure.get().is_none()
            && let Err(error) = watchdog.during(SYNCS_TO_COMMIT, bytes, || commit(&database, &writes))
        {
            *unwritten_bytes.lock() = appended(&writes).map(|entry| seal(entry).len()).sum();
            failure.set(to_io(error)).ok();
        }
        *syncing_since.lock() = None;
        for done in waiting {
            done(failure.get().map_or(Ok(()), |error| Err(copy(error))));
        }
    }
    drop(database);
    closed.set(()).ok();
}

fn open_database(file: impl StorageBackend) -> Result<Database, redb::Error> {
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    Ok(builder.create_with_backend(file)?)
}

fn appended(writes: &[Vec<Write>]) -> impl Iterator<Item = &Entry> {
    writes.iter().flatten().flat_map(|write| if let Write::Append(it) = write { &it[..] } else { &[] })
}

fn commit(database: &Database, writes: &[Vec<Write>]) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let (mut headers, mut entries) = (transaction.open_table(HEADER)?, transaction.open_table(ENTRIES)?);
        for write in writes.iter().flatten() {
            match write {
                Write::Header(header) => drop(headers.insert((), seal(header).as_slice())?),
                Write::Append(appended) => {
                    for entry in appended {
                        entries.insert(entry.log_id.index, seal(entry).as_slice())?;
                    }
                }
                Write::Remove(range) => entries.retain_in(range.clone(), |_, _| false)?,
            }
        }
    }
    Ok(transaction.commit()?)
}

fn read(database: &Database) -> Result<Stored, redb::Error> {
    let transaction = database.begin_read()?;
    let header = transaction.open_table(HEADER)?.get(())?.map(|sealed| unseal(sealed.value())).transpose()?;
    let mut entries = BTreeMap::new();
    for row in transaction.open_table(ENTRIES)?.iter()? {
        let entry: Entry = unseal(row?.1.value())?;
        entries.insert(entry.log_id.index, entry);
    }
    Ok(Stored { header, entries })
}

fn copy(error: &io::Error) -> io::Error {
    if net::durable::is_failed_sync(error) {
        return net::durable::failed_sync(error.kind().into());
    }
    io::Error::new(error.kind(), error.to_string())
}

fn to_io(error: redb::Error) -> io::Error {
    match error {
        redb::Error::Io(error) if error.kind() == io::ErrorKind::UnexpectedEof => damage("the log is cut short"),
        redb::Error::Io(error) => error,
        // Every release has written the present version of redb's format.
        redb::Error::UpgradeRequired(version) => damage(format!("the log claims to be of version {version}")),
        redb::Error::Corrupted(what) => damage(what),
        redb::Error::DatabaseAlreadyOpen => io::Error::other("a running node has it open"),
        other => io::Error::other(other.to_string()),
    }
}
