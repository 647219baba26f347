//! The one way in which a file is made to survive a power loss. After an error, nothing may be assumed on disk.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

/// A file is written as `.<name>.<random>.partial`, and then renamed.
const RANDOM_BYTES: usize = 6;
const SUFFIX: &str = ".partial";

/// Makes `path` hold `bytes`, readable by its owner only. After a crash it holds these or what it held before.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = Partial::create(path)?;
    file.write_all(bytes)?;
    file.persist()
}

/// A [`write`] whose bytes come in parts. Dropping it leaves what was there.
pub struct Partial {
    file: BufWriter<NamedTempFile>,
    target: PathBuf,
}

impl Write for Partial {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Partial {
    /// It removes what a crash left of an earlier write to `path`. So of two such writes at once, one may fail.
    ///
    /// If `path` is a symbolic link, the file that it leads to is written.
    pub fn create(path: &Path) -> io::Result<Self> {
        let path = &plain_file(path)?;
        let prefix = format!(".{}.", path.file_name().unwrap_or_default().display());
        for entry in fs::read_dir(parent(path))? {
            let entry = entry?;
            let name = entry.file_name();
            let random = name.to_str().and_then(|name| name.strip_prefix(&prefix)?.strip_suffix(SUFFIX));
            if random.is_some_and(|random| random.len() == RANDOM_BYTES) {
                // One that cannot be removed, such as another user's, is not in the way.
                fs::remove_file(entry.path()).ok();
            }
        }
        let file = tempfile::Builder::new()
            .prefix(&prefix)
            .rand_bytes(RANDOM_BYTES)
            .suffix(SUFFIX)
            .tempfile_in(parent(path))?;
        Ok(Self { file: BufWriter::new(file), target: path.to_owned() })
    }

    /// Where what has been flushed can be read meanwhile.
    pub fn path(&self) -> &Path {
        self.file.get_ref().path()
    }

    pub fn persist(self) -> io::Result<()> {
        let file = self.file.into_inner()?;
        file.as_file().sync_data().map_err(failed_sync)?;
        file.persist(&self.target)?;
        sync_dir(parent(&self.target))
    }
}

/// Follows symbolic links. A rename would replace the link itself, and likewise a device or a pipe.
fn plain_file(path: &Path) -> io::Result<PathBuf> {
    match fs::metadata(path) {
        Ok(file) if !file.is_file() => Err(io::Error::new(io::ErrorKind::InvalidInput, "it is not a plain file")),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ if path.is_symlink() => plain_file(&parent(path).join(fs::read_link(path)?)),
        _ => Ok(path.to_owned()),
    }
}

/// Makes a folder, and those above it that are absent.
///
/// One that is there already is synced too, since its maker may have crashed first, unless that cannot be done: on a
/// read-only disk, or below a folder that this user may not list.
pub fn create_dir(dir: &Path) -> io::Result<()> {
    if dir.is_dir() {
        let is_barred = |kind| matches!(kind, io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem);
        return sync_dir(parent(dir)).or_else(|error| if is_barred(error.kind()) { Ok(()) } else { Err(error) });
    }
    if !parent(dir).try_exists()? {
        create_dir(parent(dir))?;
    }
    fs::create_dir_all(dir)?;
    sync_dir(parent(dir))
}

/// Makes the creations, renamings and removals in a folder durable.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all().map_err(failed_sync)
}

#[derive(Debug, thiserror::Error)]
#[error("a sync failed: {0}")]
struct FailedSync(io::Error);

/// Marks `error` as that of a sync, and keeps its kind.
pub fn failed_sync(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), FailedSync(error))
}

/// Whether writes may have been lost, which even a lack of room can mean. A second sync would succeed without them.
pub fn is_failed_sync(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<FailedSync>())
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_removes_what_a_crash_left_of_the_same_file_only() {
        let dir = tempfile::tempdir().unwrap();
        let others = [".snapshot.old.Ab12Cd.partial", ".vote.Ab12Cd.partial"];
        for name in others.iter().chain(&[".snapshot.Ab12Cd.partial"]) {
            fs::write(dir.path().join(name), "half").unwrap();
        }
        write(&dir.path().join("snapshot"), b"whole").unwrap();
        let mut names: Vec<_> = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().file_name()).collect();
        names.sort();
        assert_eq!(names, [others[0], others[1], "snapshot"]);
    }

    #[test]
    fn a_write_goes_through_a_link_and_replaces_only_a_plain_file() {
        let dir = tempfile::tempdir().unwrap();
        let [link, target, socket] = ["link", "target", "socket"].map(|name| dir.path().join(name));
        std::os::unix::fs::symlink("target", &link).unwrap();
        for text in ["first", "second"] {
            write(&link, text.as_bytes()).unwrap();
            assert!(link.is_symlink() && fs::read_to_string(&target).unwrap() == text);
        }
        std::os::unix::net::UnixListener::bind(&socket).unwrap();
        assert_eq!(write(&socket, b"").unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }
}
