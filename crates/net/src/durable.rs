//! The one way in which a file is made to survive a power loss. After an error, nothing may be assumed on disk.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// Makes `path` hold `bytes`, readable by its owner only. After a crash it holds these or what it held before.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(parent(path))?;
    file.write_all(bytes)?;
    file.as_file().sync_data()?;
    file.persist(path)?;
    sync_dir(parent(path))
}

/// Makes a folder, and those above it that are absent.
pub fn create_dir(dir: &Path) -> io::Result<()> {
    if !parent(dir).try_exists()? {
        create_dir(parent(dir))?;
    }
    fs::create_dir_all(dir)?;
    sync_dir(parent(dir))
}

/// Makes the creations, renamings and removals in a folder durable.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
