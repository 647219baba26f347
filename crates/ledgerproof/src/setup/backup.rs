//! The file that holds what the chain cannot give again. A new cluster is founded from one too.

use crate::query_log::Entry;
use anyhow::{Context, Result, ensure};
use ledger::Genesis;
use serde::{Deserialize, Serialize};
use std::path::Path;

const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct Backup {
    format: u32,
    pub genesis: Genesis,
    pub query_log: Vec<Entry>,
}

impl Backup {
    pub fn new(genesis: Genesis, query_log: Vec<Entry>) -> Self {
        Self { format: FORMAT, genesis, query_log }
    }

    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let backup: Self = serde_json::from_slice(bytes)?;
        ensure!(backup.format == FORMAT, "it has format {}, and this version reads format {FORMAT}", backup.format);
        Ok(backup)
    }

    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(&super::read(path)?).with_context(|| format!("cannot use {} as a backup", path.display()))
    }
}
