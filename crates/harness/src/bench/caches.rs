//! Puts the stores' files into the page cache, or out of it.

use crate::cluster::Cluster;
use anyhow::Result;
use std::{fs, io, path::Path, time::Duration};

/// Short enough that few questions find what another has read.
const BETWEEN_EVICTIONS: Duration = Duration::from_millis(250);

/// Keeps the stores' files out of the page cache while `work` runs.
pub async fn from_disk<T>(cluster: &Cluster, work: impl Future<Output = Result<T>>) -> Result<T> {
    let stores = Vec::from_iter(cluster.nodes.iter().map(|node| node.dir.join("store")));
    let evicting = async {
        loop {
            let stores = stores.clone();
            let evict = move || stores.iter().try_for_each(|store| Cached::Nothing.arrange_under(store));
            tokio::task::spawn_blocking(evict).await??;
            tokio::time::sleep(BETWEEN_EVICTIONS).await;
        }
    };
    tokio::select! {
        failed = evicting => failed,
        outcome = work => outcome,
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Cached {
    /// As in a history that is far larger than memory.
    Nothing,
    Everything,
}

impl Cached {
    pub fn name(self) -> &'static str {
        match self {
            Self::Nothing => "from disk",
            Self::Everything => "from memory",
        }
    }

    pub fn arrange(self, cluster: &Cluster) -> io::Result<()> {
        cluster.nodes.iter().try_for_each(|node| self.arrange_under(&node.dir.join("store")))
    }

    fn arrange_under(self, path: &Path) -> io::Result<()> {
        let outcome = match self {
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
