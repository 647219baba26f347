//! This process's part of the folder that queries spill to.
//!
//! An operator may have mounted another disk there, or made it a link to one. So the folder itself stays, and so does
//! whatever else is in it.

use datafusion::common::Result;
use datafusion::execution::disk_manager::{DiskManager, DiskManagerBuilder, DiskManagerMode};
use std::fs::{self, File, TryLockError};
use std::{io, path::Path, sync::Arc};

/// An empty folder in each part. DataFusion names the parts, so a name does not tell ours from another program's.
const MARK: &str = ".ledgerproof-spill";

pub(super) struct SpillFolder {
    /// It makes and deletes the files.
    pub files: Arc<DiskManager>,
    /// They keep the starts of other nodes that spill there from removing this part.
    _locks: Vec<File>,
}

impl SpillFolder {
    /// Removes the parts of processes that have ended.
    pub fn open(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir)?;
        // Another node's part is not locked the moment that it is made.
        let one_at_a_time = File::open(dir)?;
        if let Err(busy @ TryLockError::WouldBlock) = one_at_a_time.try_lock() {
            return Err(io::Error::from(busy).into());
        }
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            let is_part = entry.file_type()?.is_dir() && entry.path().join(MARK).exists();
            if is_part && File::open(entry.path()).is_ok_and(|part| part.try_lock().is_ok()) {
                // One that cannot be removed, such as another user's, is not in the way.
                fs::remove_dir_all(entry.path()).ok();
            }
        }
        let files = DiskManagerBuilder::default().with_mode(DiskManagerMode::Directories(vec![dir.into()])).build()?;
        // The part is made only with its first file. On a full disk it may be made though that file is not.
        let files = Arc::new(files);
        if let Err(error) = files.create_tmp_file("start")
            && files.temp_dir_paths().is_empty()
        {
            return Err(error);
        }
        for part in files.temp_dir_paths() {
            // A full disk must not stop the start.
            fs::create_dir(part.join(MARK)).ok();
        }
        let lock = |part| File::open(part).inspect(|part| drop(part.try_lock()));
        let _locks = files.temp_dir_paths().into_iter().map(lock).collect::<io::Result<_>>()?;
        Ok(Self { files, _locks })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_parts_that_nobody_uses_are_removed() {
        let dir = tempfile::tempdir().unwrap();
        let [abandoned, foreign] = ["datafusion-abcdef", "datafusion-source"].map(|name| dir.path().join(name));
        let running = SpillFolder::open(dir.path()).unwrap();
        assert!(matches!(&running.files.temp_dir_paths()[..], [part] if part.join(MARK).exists()));
        for folder in [&abandoned, &foreign] {
            fs::create_dir_all(folder.join("inside")).unwrap();
        }
        fs::create_dir(abandoned.join(MARK)).unwrap();
        SpillFolder::open(dir.path()).unwrap();
        assert!(!abandoned.exists() && foreign.join("inside").exists());
        running.files.create_tmp_file("a sort").unwrap();
    }
}
