//! Changing a node's folder as the user that runs the node, which could not read what root writes there.

use super::Config;
use anyhow::{Context, Result};
use nix::unistd::{geteuid, setegid, seteuid};
use std::os::unix::fs::MetadataExt;

/// If root runs this process, it goes on as the owner of the member's files.
pub fn act_as_owner(config: &Config) -> Result<()> {
    let log = consensus::log_file(&config.ledger_dir());
    let Some(file) = std::fs::metadata(&log).ok().filter(|file| geteuid().is_root() && file.uid() != 0) else {
        return Ok(());
    };
    let switched = setegid(file.gid().into()).and_then(|()| seteuid(file.uid().into()));
    let usable = switched.map_err(std::io::Error::from).and_then(|()| std::fs::metadata(&log).map(drop));
    usable.with_context(|| format!("cannot use {} as its owner, user {}", log.display(), file.uid()))
}
