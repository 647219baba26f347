//! An empty file beside the log, whose name says how many writes the log has synced.
//!
//! It is renamed after each sync, before anything is acknowledged, and never synced itself. So it is never ahead of its
//! log, unless an older log was written over that. The name also has the file's own inode and time of birth, so one that
//! is put back from a copy is known too. A change of mode or owner alters neither.
//!
//! A member keeps one file for good, so no crash leaves it without. A copy of a running member often misses it.

use crate::origin::birth;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

const PREFIX: &str = "tally-";

pub struct Tally {
    dir: PathBuf,
    /// The file and its [`identity`].
    file: Option<(PathBuf, String)>,
}

impl Tally {
    /// Goes on with a file that is in `dir`, and removes any others.
    pub fn start(dir: &Path, writes: u64) -> Self {
        let mut tally = Self { dir: dir.into(), file: None };
        for (entry, _) in tallies(dir).into_iter().flatten() {
            match entry.metadata() {
                Ok(file) if tally.file.is_none() => tally.file = Some((entry.path(), identity(&file))),
                _ => drop(fs::remove_file(entry.path())),
            }
        }
        tally.set(writes);
        tally
    }

    /// If this fails, the earlier name stands, which is still true.
    pub fn set(&mut self, writes: u64) {
        if self.rename(writes).is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
            self.file = None;
            self.rename(writes).ok();
        }
    }

    fn rename(&mut self, writes: u64) -> io::Result<()> {
        let (path, identity) = match &mut self.file {
            Some(file) => file,
            none => {
                let path = self.dir.join(format!("{PREFIX}new"));
                let identity = identity(&fs::File::create(&path)?.metadata()?);
                none.insert((path, identity))
            }
        };
        let next = self.dir.join(format!("{PREFIX}{writes}-{identity}"));
        fs::rename(&path, &next).map(|()| *path = next)
    }
}

/// Whether a tally in `dir` came from a copy, or counts more than the log's `writes`, if those are known.
pub fn shows_copy(dir: &Path, writes: Option<u64>) -> bool {
    let shows = |(entry, rest): (fs::DirEntry, String)| {
        let (count, named) = rest.split_once('-')?;
        let count: u64 = count.parse().ok()?;
        Some(writes.is_some_and(|writes| writes < count) || identity(&entry.metadata().ok()?) != named)
    };
    tallies(dir).into_iter().flatten().any(|tally| shows(tally) == Some(true))
}

/// The names of the tallies in `dir`, if it can be listed.
pub fn names(dir: &Path) -> Option<Vec<String>> {
    Some(tallies(dir).ok()?.map(|(_, rest)| rest).collect())
}

pub fn clear(dir: &Path) -> io::Result<()> {
    tallies(dir)?.try_for_each(|(entry, _)| crate::origin::remove(&entry.path()))
}

/// Each with the rest of its name.
fn tallies(dir: &Path) -> io::Result<impl Iterator<Item = (fs::DirEntry, String)>> {
    Ok(fs::read_dir(dir)?.flatten().filter_map(|entry| {
        let rest = entry.file_name().to_str()?.strip_prefix(PREFIX)?.to_owned();
        Some((entry, rest))
    }))
}

fn identity(file: &fs::Metadata) -> String {
    format!("{}-{}", file.ino(), birth(file).unwrap_or_default())
}
