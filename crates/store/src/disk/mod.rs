//! One node's copies, in `v<format>-<chain>-<cluster>-<node>/{files,sums}/<epoch>-<sequence>`.
//!
//! A copy is written straight under its final name. A torn one was never acknowledged, so no commit lists it, and it
//! is collected like any other unlisted file. Whose data a folder holds is in its name, where it cannot rot.

mod cached;
mod direct;
mod health;
mod loading;
mod open;
mod reading;
mod space;
mod writing;

pub use direct::block_buffer;
pub(crate) use reading::{ReadError, blames_the_disk, is_short};
pub use space::Space;
pub(crate) use writing::Batch;

use crate::threads::{BACKGROUND_NICENESS, uncounted};
use crate::{Strays, chunks::Sums, durable};
use corvid::B256;
use health::Health;
use ledger::{CopyName, Epoch, File, FileId, NodeName, State};
use parking_lot::Mutex;
use runtime::Pool;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::{fs, sync::Arc};
use tokio::sync::Semaphore;

/// How the name of a cluster's folder starts, in the format that this code reads and writes.
const FORMAT: &str = "v1-";

/// Memory for chunk hashes. It covers 128 GiB of files.
const SUMS_CACHE_BYTES: u64 = 64 << 20;

/// What the cache spends on an entry beside the hashes.
const SUMS_ENTRY_BYTES: u64 = 128;

/// Threads that may be reading for each kind of work, and threads that may be writing bulk. A stuck disk can hold no more.
const READERS: usize = 64;
const BULK_WRITERS: usize = 8;

/// All that a store needs to know of one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stored {
    pub file: FileId,
    pub name: CopyName,
    pub hash: B256,
    pub bytes: u64,
}

impl Stored {
    pub fn named(name: CopyName, file: &File) -> Self {
        Self { file: file.id, name, hash: file.hash, bytes: file.bytes }
    }

    pub fn on(node: &NodeName, file: &File) -> Option<Self> {
        file.copy_on(node).map(|replica| Self::named(replica.name, file))
    }
}

#[derive(Clone)]
struct BySize;

impl quick_cache::Weighter<B256, Sums> for BySize {
    fn weight(&self, _: &B256, sums: &Sums) -> u64 {
        SUMS_ENTRY_BYTES + (sums.chunks.len() + sums.leaves.len()) as u64
    }
}

pub(crate) struct Disk {
    files: PathBuf,
    sums: PathBuf,
    pub health: Health,
    /// Set once the folder has been listed. Until then, only the copies that the ledger lists count as held.
    pub counted: tokio::sync::SetOnce<()>,
    pub strays: Strays,
    cached_sums: quick_cache::sync::Cache<B256, Sums, BySize>,
    open_copies: open::OpenCopies,
    saved_sums: open::SavedSums,
    loads: loading::Loads,
    /// For look-ups, and for background work.
    readers: [Pool; 2],
    bulk_writers: Arc<Semaphore>,
    created: Mutex<Vec<CopyName>>,
    damaged: Mutex<BTreeMap<(FileId, CopyName), String>>,
}

impl Disk {
    /// Makes `dir` if it is absent, and refuses it if it holds another format.
    pub fn prepare(dir: &Path) -> io::Result<()> {
        durable::create_dir(dir)?;
        refuse_others(dir, |folder| folder.starts_with(FORMAT), "in a format that this version does not know")
    }

    /// Refuses `dir` if it holds any files but those of `node` in this cluster, which must be founded.
    pub fn open(dir: &Path, node: &NodeName, state: &State) -> io::Result<Self> {
        let own = format!("{FORMAT}{}-{:032x}-{node}", state.chain.map_or(0, |chain| chain.id), state.cluster);
        if dir.try_exists()? {
            refuse_others(dir, |folder| folder == own, "of another chain, cluster or node")?;
        }
        let home = dir.join(own);
        let (files, sums) = (home.join("files"), home.join("sums"));
        durable::create_dir(&files)?;
        durable::create_dir(&sums)?;
        let disk = Self {
            files,
            sums,
            health: Health::new(home),
            counted: Default::default(),
            strays: Strays::default(),
            cached_sums: quick_cache::sync::Cache::with_weighter(4096, SUMS_CACHE_BYTES, BySize),
            open_copies: open::open_copies(),
            saved_sums: open::saved_sums(),
            loads: loading::Loads::start()?,
            readers: [0, BACKGROUND_NICENESS].map(|niceness| Pool::new("readers", niceness, READERS)),
            bulk_writers: Arc::new(Semaphore::new(BULK_WRITERS)),
            created: Mutex::default(),
            damaged: Mutex::default(),
        };
        fs::read_dir(&disk.files)?;
        // Until collection has listed the folder.
        disk.health.hold(|_| state.inventory().usage.get(node).map_or(0, |usage| usage.bytes));
        disk.health.room()?;
        Ok(disk)
    }

    /// Every name on disk, with the size of its copy, if there is more to it than a list of chunk hashes.
    ///
    /// A copy whose size cannot be read is left out, so that it neither stops the others nor is taken for rubbish.
    /// No size is read that `assumed` gives.
    pub fn inventory(&self, assumed: impl Fn(CopyName) -> Option<u64>) -> io::Result<BTreeMap<CopyName, Option<u64>>> {
        let sums = names_in(&self.sums).unwrap_or_default();
        let mut inventory: BTreeMap<_, _> = sums.into_iter().map(|name| (name, None)).collect();
        for name in names_in(&self.files)? {
            match assumed(name).or_else(|| self.size(name)) {
                Some(bytes) => inventory.insert(name, Some(bytes)),
                None => inventory.remove(&name),
            };
        }
        self.health.hold(|_| inventory.values().flatten().sum());
        self.counted.set(()).ok();
        Ok(inventory)
    }

    pub fn refill_mark(&self) -> PathBuf {
        self.files.with_file_name("refilling")
    }

    pub fn size(&self, name: CopyName) -> Option<u64> {
        fs::metadata(self.path(name)).ok().map(|file| file.len())
    }

    pub fn remove(&self, name: CopyName) -> io::Result<()> {
        let bytes = self.size(name).unwrap_or(0);
        [self.sums_path(name), self.path(name)].into_iter().try_for_each(|path| match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        })?;
        self.open_copies.remove(&name);
        self.health.hold(|held| held.saturating_sub(bytes));
        Ok(())
    }

    /// The names that writes have begun since the last call.
    pub fn take_created(&self) -> Vec<CopyName> {
        std::mem::take(&mut self.created.lock())
    }

    /// The copies that reads have found absent or damaged since the last call, each with the cause.
    pub fn take_damaged(&self) -> BTreeMap<(FileId, CopyName), String> {
        std::mem::take(&mut self.damaged.lock())
    }

    pub fn path(&self, name: CopyName) -> PathBuf {
        self.files.join(name.to_string())
    }

    fn sums_path(&self, name: CopyName) -> PathBuf {
        self.sums.join(name.to_string())
    }
}

fn refuse_others(dir: &Path, is_own: impl Fn(&str) -> bool, what: &str) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let folder = entry?.file_name().to_string_lossy().into_owned();
        let is_a_store = folder.strip_prefix('v').is_some_and(|rest| rest.starts_with(|c: char| c.is_ascii_digit()));
        if is_a_store && !is_own(&folder) {
            let problem = format!("{} holds files {what}", dir.join(folder).display());
            return Err(io::Error::new(ErrorKind::InvalidData, problem));
        }
    }
    Ok(())
}

fn names_in(folder: &Path) -> io::Result<Vec<CopyName>> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_str().and_then(parse_name)));
    names.filter_map(Result::transpose).collect()
}

pub(crate) fn parse_name(text: &str) -> Option<CopyName> {
    let (epoch, seq) = text.split_once('-')?;
    Some(CopyName { epoch: Epoch(epoch.parse().ok()?), seq: seq.parse().ok()? })
}

/// Like [`uncounted`], under a permit that is held until the work ends, even if its caller has given up.
async fn admitted<T: Send + 'static>(limit: Option<&Arc<Semaphore>>, work: impl FnOnce() -> T + Send + 'static) -> T {
    let permit = match limit {
        Some(limit) => limit.clone().acquire_owned().await.ok(),
        None => None,
    };
    uncounted(move || (work(), permit).0).await
}
