//! Telling the files that a member wrote from copies of them, which may be older.
//!
//! No program can set a file's time of birth or of last change, so restoring files alters them: that of the log if it is
//! made anew, and that of an otherwise unused *anchor* if files are overwritten. The times are only compared with a note
//! of themselves, never with a clock. An image of a whole disk keeps them, and so passes for the original.

use crate::disk::LOG_FILE;
use net::durable;
use std::os::unix::fs::MetadataExt;
use std::{fs, io, path::Path};

const ANCHOR: &str = "anchor";
const NOTE: &str = "origin";

/// `None` if `dir` has no note, as before its member's first start in this version.
pub fn is_copy(dir: &Path) -> Option<bool> {
    let note = fs::read(dir.join(NOTE)).ok()?;
    Some(!describe(dir).is_ok_and(|now| now.as_bytes() == note))
}

/// Makes the files in `dir` the originals.
pub fn adopt(dir: &Path) -> io::Result<()> {
    durable::write(&dir.join(ANCHOR), &[])?;
    durable::write(&dir.join(NOTE), describe(dir)?.as_bytes())
}

fn describe(dir: &Path) -> io::Result<String> {
    let (log, anchor) = (fs::metadata(dir.join(LOG_FILE))?, fs::metadata(dir.join(ANCHOR))?);
    let born = log.created().ok().and_then(|born| born.duration_since(std::time::UNIX_EPOCH).ok()).unwrap_or_default();
    Ok(format!("{} {} {}.{:09}\n", log.ino(), born.as_nanos(), anchor.ctime(), anchor.ctime_nsec()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_copies_once_they_are_replaced_or_overwritten_and_not_for_being_written_or_moved() {
        let root = tempfile::tempdir().unwrap();
        let (first, dir) = (root.path().join("first"), root.path().join("moved"));
        fs::create_dir(&first).unwrap();
        fs::write(first.join(LOG_FILE), "one").unwrap();
        assert_eq!(is_copy(&first), None);
        adopt(&first).unwrap();
        fs::write(first.join(LOG_FILE), "two").unwrap();
        fs::rename(first, &dir).unwrap();
        assert_eq!(is_copy(&dir), Some(false));

        fs::copy(dir.join(LOG_FILE), dir.join("restored")).unwrap();
        fs::rename(dir.join("restored"), dir.join(LOG_FILE)).unwrap();
        assert_eq!(is_copy(&dir), Some(true));
        adopt(&dir).unwrap();
        assert_eq!(is_copy(&dir), Some(false));

        // A file system's clock may tick only once a second.
        std::thread::sleep(std::time::Duration::from_millis(1100));
        fs::write(dir.join(ANCHOR), []).unwrap();
        assert_eq!(is_copy(&dir), Some(true));
    }
}
