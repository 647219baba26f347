//! Ties a data folder to one cluster.
//!
//! A restored cluster may have its predecessor's names and addresses. A member that kept its old ledger would win the
//! first election there, and undo the restore. So would one that kept the file that was to found the old ledger.

use super::{Config, checksum};
use anyhow::{Context, Result, ensure};

/// The ID is in the name of an empty file, which copying other files into the folder cannot replace.
const MARK_PREFIX: &str = "cluster-";

/// Marks an unused folder as the configured cluster's, and refuses one that another cluster has used.
pub fn claim_data(config: &Config) -> Result<()> {
    check_genesis(config)?;
    let mark = config.data.join(format!("{MARK_PREFIX}{}", config.cluster));
    if mark.try_exists()? {
        return Ok(());
    }
    let data = config.data.display();
    for entry in std::fs::read_dir(&config.data)? {
        let is_mark = entry?.file_name().to_string_lossy().starts_with(MARK_PREFIX);
        ensure!(!is_mark, "{data} holds another cluster's data: move it away, and hand out this node's files again");
    }
    ensure!(
        !consensus::holds_ledger(&config.ledger_dir()) && !config.store_dir().try_exists()?,
        "{data} names no cluster, and may hold another cluster's data: move it away, and hand out this node's files \
         again. If version 0.1.0 wrote it for this cluster, create the empty file {} instead",
        mark.display()
    );
    // In place: a crash must not leave a temporary file that passes for another mark.
    let marked = std::fs::File::create(&mark).and_then(|file| file.sync_all());
    marked
        .and_then(|()| net::durable::sync_dir(&config.data))
        .with_context(|| format!("cannot write {}", mark.display()))
}

fn check_genesis(config: &Config) -> Result<()> {
    let path = config.genesis_file();
    if config.genesis.is_some() && path.try_exists()? {
        let (path, found) = (path.display(), checksum::verify(&std::fs::File::open(&path)?));
        let found = found.with_context(|| format!("cannot use {path}: hand out this node's files again"))?;
        ensure!(
            found == config.genesis,
            "{path} is another cluster's data: move its folder away, and hand out this node's files again"
        );
    }
    Ok(())
}
