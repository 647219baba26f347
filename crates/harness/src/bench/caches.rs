//! Puts the stores' files into the page cache, or out of it.

use crate::cluster::Cluster;
use std::{fs, io, path::Path};

#[derive(Clone, Copy, PartialEq)]
pub enum Cached {
    /// Backfill writes past the cache, and each question then adds its own pages.
    AsLeft,
    /// As in a history that is far larger than memory.
    Nothing,
    Everything,
}

impl Cached {
    pub fn name(self) -> &'static str {
        match self {
            Self::AsLeft => "the first questions",
            Self::Nothing => "from disk",
            Self::Everything => "from memory",
        }
    }

    pub fn arrange(self, cluster: &Cluster) -> io::Result<()> {
        cluster.nodes.iter().try_for_each(|node| self.arrange_under(&node.dir.join("store")))
    }

    fn arrange_under(self, path: &Path) -> io::Result<()> {
        let outcome = match self {
            Self::AsLeft => Ok(()),
            _ if path.is_dir() => fs::read_dir(path)?.try_for_each(|entry| self.arrange_under(&entry?.path())),
            Self::Everything => fs::File::open(path).and_then(|mut it| io::copy(&mut it, &mut io::sink())).map(drop),
            Self::Nothing => fs::File::open(path).and_then(evict),
        };
        // The nodes delete files meanwhile.
        outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }
}

#[cfg(target_os = "linux")]
fn evict(file: fs::File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

#[cfg(not(target_os = "linux"))]
fn evict(_: fs::File) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
