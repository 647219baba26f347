//! One store's copies of the log's objects: a file for each, with a checksum at its end.

use crate::spool::{file_names, unless_absent};
use bytes::Bytes;
use net::durable;
use parking_lot::{Mutex, MutexGuard};
use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

/// A file takes whole blocks of its disk.
const BLOCK_BYTES: u64 = 4 << 10;

const CHECKSUM_BYTES: usize = 16;

const LOCKS: usize = 256;

/// Its methods block, but for [`Self::run`].
pub(crate) struct Copies {
    pub dir: PathBuf,
    /// The spool's folder, which is on the same disk.
    pub beside: PathBuf,
    /// Of two writes of one file at once, one might fail.
    writing: [Mutex<()>; LOCKS],
}

/// The room that a copy of so many bytes takes.
pub(super) fn room_for(bytes: usize) -> u64 {
    ((bytes + CHECKSUM_BYTES) as u64).next_multiple_of(BLOCK_BYTES)
}

/// Whether that is the last part of an object's name or folder. Others are partial files, or an operator's.
pub(super) fn is_ours(name: &str) -> bool {
    name.chars().all(|it| it.is_ascii_hexdigit() || it == '-')
}

impl Copies {
    pub fn new(beside: PathBuf) -> Arc<Self> {
        let writing = std::array::from_fn(|_| Mutex::default());
        Arc::new(Self { dir: beside.with_extension("copies"), beside, writing })
    }

    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let copies = self.clone();
        store::blocking(move || job(&copies)).await
    }

    /// Returns the room that an earlier copy of that name took.
    pub fn write(&self, name: &str, bytes: &[u8]) -> io::Result<u64> {
        let (path, _writing) = (self.path(name), self.lock(name));
        path.parent().map(durable::create_dir).transpose()?;
        let replaced = room_of(&path)?;
        durable::write(&path, &[bytes, &checksum(name, bytes)].concat()).map(|()| replaced)
    }

    /// `None` if it is absent or damaged.
    pub fn read(&self, name: &str) -> io::Result<Option<Bytes>> {
        let file = Bytes::from(unless_absent(fs::read(self.path(name)))?.unwrap_or_default());
        let whole = file.split_last_chunk().filter(|(bytes, sum)| **sum == checksum(name, bytes));
        Ok(whole.map(|(bytes, _)| file.slice_ref(bytes)))
    }

    /// Whether a copy can be read whole, or `None` if it has gone meanwhile. One that was read and is not whole is removed.
    pub fn verify(&self, name: &str) -> Option<bool> {
        let _writing = self.lock(name);
        match self.read(name) {
            Ok(None) => (fs::remove_file(self.path(name)).map_err(|it| it.kind()) != Err(NotFound)).then_some(false),
            read => Some(read.is_ok()),
        }
    }

    fn lock(&self, name: &str) -> MutexGuard<'_, ()> {
        self.writing[xxh3_64(name.as_bytes()) as usize % LOCKS].lock()
    }

    /// Returns the room that it took.
    pub fn remove(&self, name: &str) -> io::Result<u64> {
        let room = self.room(name)?;
        unless_absent(fs::remove_file(self.path(name))).map(|_| room)
    }

    pub fn room(&self, name: &str) -> io::Result<u64> {
        room_of(&self.path(name))
    }

    /// The whole names of what is in a folder, in order.
    pub fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let mut names = unless_absent(file_names(&self.path(folder)))?.unwrap_or_default();
        names.sort();
        Ok(names.iter().filter(|name| is_ours(name)).map(|name| format!("{folder}/{name}")).collect())
    }

    /// All names begin with the same part.
    fn path(&self, name: &str) -> PathBuf {
        name.split('/').skip(1).fold(self.dir.clone(), |path, part| path.join(part))
    }
}

fn room_of(path: &Path) -> io::Result<u64> {
    Ok(unless_absent(path.metadata())?.map_or(0, |file| file.len().next_multiple_of(BLOCK_BYTES)))
}

fn checksum(name: &str, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_128_with_seed(bytes, xxh3_64(name.as_bytes())).to_le_bytes()
}
