//! How client commands find the demo that started last: a link in the home folder to its `cluster.json`.

use super::{ClusterFile, Directory};
use std::fs;
use std::path::PathBuf;

fn pointer() -> Option<PathBuf> {
    Some(std::env::home_dir()?.join(".ledgerproof-demo.json"))
}

/// If this fails, client commands need --url and --token, which cluster.json gives.
pub fn announce_demo(dir: &Directory) {
    if let Some(pointer) = pointer() {
        fs::remove_file(&pointer).ok();
        std::os::unix::fs::symlink(dir.join("cluster.json"), pointer).ok();
    }
}

/// Its folder and its cluster. It may have stopped since.
pub fn last_demo() -> Option<(PathBuf, ClusterFile)> {
    let file = fs::canonicalize(pointer()?).ok()?;
    Some((file.parent()?.into(), serde_json::from_slice(&fs::read(&file).ok()?).ok()?))
}
