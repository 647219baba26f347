//! A member's folder: its format, the marks that `init` and operators leave in it, and checksums for what it holds.

use crate::storage::watchdog::Watchdog;
use net::durable;
use serde::{Serialize, de::DeserializeOwned};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs, io, sync::Arc};

/// The layout of the folder and the encoding of everything in it, the ledger's state and requests included.
const FORMAT_VERSION: &str = "5";

/// Their snapshots and requests are read as they are (`ledger::stored`), so marking them anew is the whole migration.
const EARLIER_VERSIONS: [&str; 4] = ["1", "2", "3", "4"];

/// The version is in the name of an empty file, where no flipped bit can turn it into another.
const FORMAT_PREFIX: &str = "format-";
const FOUNDER: &str = "founder";
const TRUSTED: &str = "trusted";
const DATA: &str = "raft";
pub const LOG_FILE: &str = "log.redb";
/// 0.4.0 and earlier noted a conflict in the folder.
const CONFLICT: &str = "conflict";
const SUPERSEDED: &str = "raft.superseded";
const PROBE: &str = "probe";

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot use {}: {cause}", dir.display())]
    Io { dir: PathBuf, cause: io::Error },
    #[error("{} holds a ledger of format {found}, and this version reads formats up to {FORMAT_VERSION}", dir.display())]
    Format { dir: PathBuf, found: String },
    #[error("{} holds no ledger", dir.display())]
    Empty { dir: PathBuf },
    #[error("the member in {} has stopped at a conflict: resolve that with the version that it ran, and then upgrade", dir.display())]
    EarlierConflict { dir: PathBuf },
    #[error(transparent)]
    Archive(#[from] archive::Error),
    #[error("another cluster has been restored from this one's archive, and has taken it over")]
    TakenOver,
    #[error(
        "this member's ledger is empty, and the archive's record is not whole: put that back, or keep another member's"
    )]
    NothingToKeep,
    #[error("no ledger node is configured")]
    NoFounders,
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}

/// Marks `dir` as that of one of a new cluster's first members. An unmarked, empty folder never founds a cluster.
pub fn mark_founder(dir: &Path) -> Result<(), StartError> {
    Folder::open(dir)?.mark(FOUNDER)
}

/// Whether a member has ever started on `dir`.
pub fn holds_ledger(dir: &Path) -> bool {
    dir.join(DATA).exists()
}

/// A file that the member in `dir` has made itself.
pub fn log_file(dir: &Path) -> PathBuf {
    dir.join(DATA).join(LOG_FILE)
}

/// The operator's word that the voters which the member in `dir` waits for are gone. It holds for one start, present or next,
/// unless the member has a leader before that.
pub fn trust_disk(dir: &Path) -> Result<(), StartError> {
    Folder::open_used(dir)?.mark(TRUSTED)
}

#[derive(Clone)]
pub struct Folder {
    dir: PathBuf,
    watchdog: Arc<Watchdog>,
}

impl Folder {
    pub fn open(dir: &Path) -> Result<Self, StartError> {
        let failed = |cause| StartError::Io { dir: dir.into(), cause };
        durable::create_dir(dir).map_err(failed)?;
        let (folder, mark) =
            (Self { dir: dir.into(), watchdog: Arc::default() }, format!("{FORMAT_PREFIX}{FORMAT_VERSION}"));
        for entry in fs::read_dir(dir).map_err(failed)? {
            let entry = entry.map_err(failed)?;
            match entry.file_name().to_string_lossy().strip_prefix(FORMAT_PREFIX) {
                Some(FORMAT_VERSION) => return Ok(folder),
                Some(found) if EARLIER_VERSIONS.contains(&found) && dir.join(CONFLICT).exists() => {
                    return Err(StartError::EarlierConflict { dir: dir.into() });
                }
                Some(found) if EARLIER_VERSIONS.contains(&found) => {
                    fs::rename(entry.path(), dir.join(mark)).and_then(|()| durable::sync_dir(dir)).map_err(failed)?;
                    return Ok(folder);
                }
                Some(found) => return Err(StartError::Format { dir: dir.into(), found: found.into() }),
                None => {}
            }
        }
        folder.mark(&mark).map(|()| folder)
    }

    /// The same for one on which a member has started.
    pub fn open_used(dir: &Path) -> Result<Self, StartError> {
        if holds_ledger(dir) { Self::open(dir) } else { Err(StartError::Empty { dir: dir.into() }) }
    }

    pub fn watchdog(&self) -> Arc<Watchdog> {
        self.watchdog.clone()
    }

    /// For a short step of a task that has nothing else to do meanwhile.
    pub fn waiting<T>(&self, step: impl FnOnce(&Self) -> T) -> T {
        net::on_disk::waiting(|| self.watchdog.during(2, 0, || step(self)))
    }

    /// Where the log and the snapshot are.
    pub fn data(&self) -> PathBuf {
        self.dir.join(DATA)
    }

    pub fn is_founder(&self) -> bool {
        self.dir.join(FOUNDER).exists()
    }

    pub fn unmark_founder(&self) -> io::Result<()> {
        self.unmark(FOUNDER)
    }

    pub fn is_trusted(&self) -> bool {
        self.dir.join(TRUSTED).exists()
    }

    pub fn unmark_trusted(&self) -> io::Result<()> {
        self.unmark(TRUSTED)
    }

    /// It tries, since a quota does not show in the free space.
    pub fn has_room(&self, bytes: usize) -> bool {
        let path = self.dir.join(PROBE);
        let written = fs::File::create(&path).and_then(|file| file.write_all_at(&vec![0; bytes], 0));
        fs::remove_file(path).and(written).is_ok()
    }

    /// Leaves the folder as good as empty, and keeps its files under the name that is returned.
    pub fn set_aside(&self, why: &str) -> io::Result<PathBuf> {
        let mut names = (1..).map(|nth: u64| self.dir.join(format!("{DATA}.{why}.{nth}")));
        let name = names.find(|name| !name.exists()).expect("there is no end of names");
        fs::rename(self.data(), &name)?;
        durable::sync_dir(&self.dir).map(|()| name)
    }

    /// Removes the log and the snapshot in one step, once the record has all that counts of them.
    pub fn clear(&self) -> io::Result<()> {
        let superseded = self.dir.join(SUPERSEDED);
        if superseded.try_exists()? {
            fs::remove_dir_all(&superseded)?;
        }
        fs::rename(self.data(), &superseded)?;
        durable::create_dir(&self.data())?;
        fs::remove_dir_all(superseded)
    }

    fn mark(&self, name: &str) -> Result<(), StartError> {
        durable::write(&self.dir.join(name), &[]).map_err(|cause| StartError::Io { dir: self.dir.clone(), cause })
    }

    fn unmark(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.dir.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| durable::sync_dir(&self.dir)),
        }
    }
}

/// The error for stored bytes that are not what was written.
pub fn damage(what: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.to_string())
}

/// Encodes `value`, followed by its hash.
pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(value).expect("the ledger's types always encode");
    let hash = blake3::hash(&bytes);
    bytes.extend(hash.as_bytes());
    bytes
}

/// Checks what [`seal`] made and decodes it. `T` may also be the first part of a sealed tuple.
pub fn unseal<T: DeserializeOwned>(sealed: &[u8]) -> io::Result<T> {
    postcard::from_bytes(checked(sealed)?).map_err(io::Error::other)
}

/// The encoded value in what [`seal`] made.
pub fn checked(sealed: &[u8]) -> io::Result<&[u8]> {
    match sealed.split_last_chunk() {
        Some((bytes, hash)) if blake3::hash(bytes) == *hash => Ok(bytes),
        _ => Err(damage("a checksum does not match")),
    }
}
