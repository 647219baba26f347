//! The file that holds what the chain cannot give again. A new cluster is founded from one too.

use anyhow::{Context, Result, bail};
use ledger::Genesis;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

const FORMAT: u32 = 2;

#[derive(Serialize, Deserialize)]
pub struct Backup {
    format: u32,
    pub genesis: Genesis,
    /// The file that it was read from. The query log follows these fields there, and is never held in memory.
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
        Self { format: FORMAT, genesis, file: None }
    }

    pub fn read(path: &Path) -> Result<Self> {
        let genesis = read_genesis(path).with_context(|| format!("cannot use {} as a backup", path.display()))?;
        Ok(Self { file: Some(path.to_owned()), ..Self::new(genesis) })
    }
}

fn read_genesis(path: &Path) -> Result<Genesis> {
    #[derive(Deserialize)]
    struct Head {
        format: u32,
    }
    match parse::<Head>(path)?.format {
        FORMAT => Ok(parse::<Backup>(path)?.genesis),
        1 => Ok(parse::<FirstFormat>(path)?.genesis),
        other => bail!("it has format {other}, and this version reads formats up to {FORMAT}"),
    }
}

fn parse<T: DeserializeOwned>(path: &Path) -> Result<T> {
    Ok(serde_json::from_reader(BufReader::new(File::open(path)?))?)
}
