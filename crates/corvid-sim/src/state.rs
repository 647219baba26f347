//! The state folder, which replicas can share or copy: the checkpoint table, the headers and the start time.

use anyhow::{Context, Result, ensure};
use corvid::{B256, Header, Millis, Span};
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

const TABLE_FILE: &str = "checkpoints.bin";
/// Headers by height, with no version line: a reader takes only those that hash to the table, which has one.
const HEADERS_FILE: &str = "headers.bin";
const CLOCK_FILE: &str = "clock.json";
/// Its number changes with the table's layout and with anything that changes the generator's output.
const TABLE_MAGIC: &[u8; 32] = b"corvid checkpoint table v2\n\0\0\0\0\0";
const TABLE_HEAD_BYTES: u64 = 64;
const CLOCK_VERSION: u32 = 1;

/// When the tip started to grow.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    version: u32,
    pub start_ms: Millis,
    /// An operator chose the time, so it never moves.
    pub pinned: bool,
}

impl Clock {
    pub fn new(start_ms: Millis, pinned: bool) -> Self {
        Self { version: CLOCK_VERSION, start_ms, pinned }
    }
}

pub struct StateFolder {
    dir: PathBuf,
    /// A hash of all that decides the canonical blocks.
    identity: B256,
}

impl StateFolder {
    pub fn new(dir: &Path, identity: B256) -> Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        Ok(Self { dir: dir.to_owned(), identity })
    }

    /// Keeps other replicas waiting until the file is dropped, so that only one computes or decides.
    pub fn lock(&self) -> Result<File> {
        let path = self.dir.join("corvid.lock");
        let file = File::create(&path).with_context(|| format!("cannot write {}", path.display()))?;
        file.lock()?;
        Ok(file)
    }

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        match fs::read(self.dir.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => bytes.map(Some).with_context(|| format!("cannot read {name} in {}", self.dir.display())),
        }
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(self.dir.join(name))?;
        Ok(())
    }

    /// The checkpoint hashes on disk. A crash can lose those of the tip, which are then computed again.
    pub fn read_table(&self) -> Result<Vec<B256>> {
        let Some(bytes) = self.read(TABLE_FILE)? else { return Ok(Vec::new()) };
        let words = bytes.as_chunks::<32>().0;
        ensure!(
            words.starts_with(&[*TABLE_MAGIC, self.identity.0]),
            "{} holds the chain of another profile or version: use another folder",
            self.dir.display()
        );
        Ok(words[2..].iter().map(B256::from).take_while(|hash| !hash.is_zero()).collect())
    }

    pub fn write_table(&self, hashes: &[B256]) -> Result<()> {
        self.replace(TABLE_FILE, &[&TABLE_MAGIC[..], self.identity.as_slice(), &hashes.concat()].concat())
    }

    /// Replicas that share the folder write the same bytes to the same place, so they need no lock.
    pub fn extend_table(&self, first: usize, hashes: &[B256]) -> std::io::Result<()> {
        let file = File::options().write(true).open(self.dir.join(TABLE_FILE))?;
        file.write_all_at(&hashes.concat(), TABLE_HEAD_BYTES + 32 * first as u64)
    }

    /// Saves consecutive headers, unsynced, since readers check them.
    pub fn write_headers(&self, headers: &[Header]) -> std::io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(self.dir.join(HEADERS_FILE))?;
        let bytes: Vec<_> = headers.iter().map(Header::to_bytes).collect();
        let first = headers.first().map_or(0, |header| header.height);
        file.write_all_at(bytes.as_flattened(), first * Header::BYTES as u64)
    }

    /// Whatever stands where the headers of `span` belong, unchecked.
    pub fn read_headers(&self, span: Span) -> std::io::Result<Vec<Header>> {
        let mut bytes = vec![[0; Header::BYTES]; span.len() as usize];
        let file = File::open(self.dir.join(HEADERS_FILE))?;
        file.read_exact_at(bytes.as_flattened_mut(), span.start * Header::BYTES as u64)?;
        Ok(bytes.iter().map(Header::from_bytes).collect())
    }

    pub fn read_clock(&self) -> Result<Option<Clock>> {
        let Some(bytes) = self.read(CLOCK_FILE)? else { return Ok(None) };
        let clock = serde_json::from_slice::<Clock>(&bytes).ok().filter(|clock| clock.version == CLOCK_VERSION);
        clock.map(Some).with_context(|| format!("{CLOCK_FILE} in {} is damaged or too new", self.dir.display()))
    }

    pub fn write_clock(&self, clock: Clock) -> Result<()> {
        self.replace(CLOCK_FILE, &serde_json::to_vec(&clock)?)
    }
}
