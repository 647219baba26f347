//! A disk that hangs, without root: a library in the node's process holds every call that opens, reads, writes or syncs a file of its folder.
//!
//! The store's reads that never wait go on, as they do from the page cache.

use crate::process::run;
use anyhow::{Context, Result};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const SOURCE: &str = include_str!("../../preload/hung_disk.rs");

pub struct Library(PathBuf);

impl Library {
    pub fn build(dir: &Path) -> Result<Self> {
        let (source, library) = (dir.join("hung_disk.rs"), dir.join("hung_disk.so"));
        fs::write(&source, SOURCE)?;
        let mut rustc = Command::new("rustc");
        rustc.args(["--edition", "2024", "--crate-type", "cdylib", "-O", "-o"]).args([&library, &source]);
        run(&mut rustc).context("a hung disk needs rustc").map(|_| Self(library))
    }

    /// The command that runs another so that [`hang`] works on `disk`. Other preloaded libraries stay.
    pub fn wrapper(&self, disk: &Path) -> Vec<String> {
        let script = r#"export LD_PRELOAD="$0 $LD_PRELOAD" HANGING_DISK="$1"; shift; exec "$@""#;
        vec!["sh".into(), "-c".into(), script.into(), self.0.display().to_string(), disk.display().to_string()]
    }
}

fn switch(disk: &Path) -> PathBuf {
    disk.with_extension("hung")
}

pub fn hang(disk: &Path) -> Result<()> {
    Ok(fs::write(switch(disk), "")?)
}

/// How many calls it holds.
pub fn held(disk: &Path) -> Result<u64> {
    Ok(fs::metadata(switch(disk))?.len())
}

pub fn resume(disk: &Path) -> Result<()> {
    Ok(fs::remove_file(switch(disk))?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::process::{Family, Process};
    use crate::wait::{require, until};

    #[tokio::test]
    async fn a_hung_disk_holds_its_own_calls_until_it_resumes() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let dir = dir.path().canonicalize()?;
        let (disk, script) = (dir.join("disk"), r#"echo a > "$0/beside"; echo b > "$0/disk/file""#);
        fs::create_dir(&disk)?;
        let command = ["sh", "-c", script, &dir.to_string_lossy()].map(str::to_owned).into();
        let mut writer = Process::new(&Family::new()?, command, dir.join("log"));
        writer.wrap(Library::build(&dir)?.wrapper(&disk));
        hang(&disk)?;
        writer.start()?;
        until("a call to be held", || async { require(held(&disk)? == 1, "none is") }).await?;
        assert_eq!((fs::read(dir.join("beside"))?, disk.join("file").exists()), (b"a\n".into(), false));
        resume(&disk)?;
        until("the write", || async { require(fs::read(disk.join("file"))? == b"b\n", "it is empty") }).await
    }
}
