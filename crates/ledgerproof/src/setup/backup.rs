//! The file that holds what the chain cannot give again. A new cluster is founded from one too.

use super::checksum;
use anyhow::{Context, Result, bail};
use corvid::B256;
use ledger::Genesis;
use query_log::Loss;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

/// It is the second with a checksum.
const FORMAT: u32 = 3;

#[derive(Serialize, Deserialize)]
pub struct Backup {
    format: u32,
    pub genesis: Genesis,
    /// Whether its signing secret is from 0.2.0 or earlier, so that every node had it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_shared_secret: bool,
    /// What the query log in the archive lacked when it was taken.
    #[serde(default)]
    pub losses: Vec<Loss>,
    /// The file that it was read from. One of 0.4.0 or earlier also has the query log, which is never held in memory.
    #[serde(skip)]
    pub file: Option<PathBuf>,
}

/// As 0.1.0 and 0.2.0 wrote it.
#[derive(Deserialize)]
struct FirstFormat {
    #[serde(deserialize_with = "ledger::stored::released_genesis")]
    genesis: Genesis,
}

impl Backup {
    pub fn new(genesis: Genesis) -> Self {
        Self { format: FORMAT, genesis, has_shared_secret: false, losses: Vec::new(), file: None }
    }

    pub fn read(path: &Path) -> Result<Self> {
        let backup = read_checked(path).with_context(|| format!("cannot use {} as a backup", path.display()))?;
        Ok(Self { format: FORMAT, file: Some(path.to_owned()), ..backup })
    }

    /// The text of its file, and its checksum.
    pub fn text(&self) -> (Vec<u8>, B256) {
        checksum::add(serde_json::to_vec(self).expect("a backup is plain data"))
    }
}

fn read_checked(path: &Path) -> Result<Backup> {
    #[derive(Deserialize)]
    struct Head {
        format: u32,
    }
    let has_checksum = checksum::verify(&File::open(path)?)?.is_some();
    let unchecked = match parse::<Head>(path)?.format {
        FORMAT if has_checksum => return parse(path),
        FORMAT => bail!("it does not end in its checksum, so it has been changed"),
        2 => parse(path)?,
        1 => Backup { has_shared_secret: true, ..Backup::new(parse::<FirstFormat>(path)?.genesis) },
        other => bail!("it has format {other}, and this version reads formats up to {FORMAT}"),
    };
    match unchecked.genesis.damaged_part() {
        Some(part) => bail!("its {part} cannot be as the cluster had it, so it is damaged"),
        None => Ok(unchecked),
    }
}

fn parse<T: DeserializeOwned>(path: &Path) -> Result<T> {
    Ok(serde_json::from_reader(BufReader::new(File::open(path)?))?)
}
