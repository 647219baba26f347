//! The file that names a cluster's archive, and holds its registries and workpapers in case that is lost. A new cluster is founded from one too.

use super::wrapping::WrappingKey;
use super::{archiving, checksum};
use anyhow::{Context, Result, bail};
use archive::{Archive, Location};
use corvid::B256;
use jiff::Timestamp;
use ledger::{Conflict, Genesis, Revision, State, workpapers::Paper};
use query_log::Loss;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

/// Format 3 added the checksum, and 4 the archive.
const FORMAT: u32 = 4;

#[derive(Serialize, Deserialize)]
pub struct Backup {
    format: u32,
    pub genesis: Genesis,
    /// Whether its signing secret may be from 0.2.0 or earlier, so that every node had it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_shared_secret: bool,
    /// Absent from a founder's file, and from a backup of 0.4.0 or earlier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<NamedArchive>,
    /// What the query log in the archive lacked when it was taken.
    #[serde(default)]
    pub losses: Vec<Loss>,
    /// Why a restore from the archive would then have failed, or lacked blocks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archive_flaws: Vec<String>,
    /// The files of the workpapers that could not be read for it. [`Self::stream`] writes this last.
    #[serde(default, skip_serializing)]
    pub(crate) lacking_papers: BTreeSet<Paper>,
    /// The file that it was read from. One of 0.4.0 or earlier also has the query log, which is never held in memory.
    #[serde(skip)]
    pub file: Option<PathBuf>,
}

/// All that a restore needs to find an archive, to open it, and to see that it has not gone back.
#[derive(Serialize, Deserialize)]
pub struct NamedArchive {
    pub location: Location,
    pub key: B256,
    pub wrapping_key: WrappingKey,
    /// How far its record went.
    pub recorded: Revision,
    /// Whether the ledger had changes that still waited for the record. A dispute may be among them.
    #[serde(default)]
    pub was_behind: bool,
    /// How far its query log went. 0.7.0 did not say.
    #[serde(default)]
    pub logged_until: Option<Timestamp>,
}

impl NamedArchive {
    /// `keys` is the folder of a query node's credentials.
    pub fn new(archive: &Archive, keys: &Path, view: &State, logged_until: Option<Timestamp>) -> Result<Self> {
        let location = archive.location().parse::<Location>().map_err(anyhow::Error::msg)?;
        let key = archiving::read_key(&keys.join(archiving::KEY_FILE))?.0.into();
        let (recorded, was_behind) = (view.record.head.revision, view.record.waiting_changes() > 0);
        Ok(Self { location, key, wrapping_key: WrappingKey::load(keys)?, recorded, was_behind, logged_until })
    }
}

/// As 0.1.0 and 0.2.0 wrote it.
#[derive(Deserialize)]
struct FirstFormat {
    #[serde(deserialize_with = "ledger::stored::released_genesis")]
    genesis: Genesis,
}

impl Backup {
    pub fn new(genesis: Genesis) -> Self {
        let (has_shared_secret, archive, losses, archive_flaws, lacking_papers, file) = Default::default();
        Self { format: FORMAT, genesis, has_shared_secret, archive, losses, archive_flaws, lacking_papers, file }
    }

    pub fn read(path: &Path) -> Result<Self> {
        let backup = read_checked(path).with_context(|| format!("cannot use {} as a backup", path.display()))?;
        Ok(Self { format: FORMAT, file: Some(path.to_owned()), ..backup })
    }

    /// Its dispute, if the ledger that has `recorded` may never have got that, and has not resolved it since.
    pub fn unrecorded_dispute(&self, recorded: &State) -> Option<Conflict> {
        let seen = self.archive.as_ref().filter(|it| it.was_behind || recorded.revision < it.recorded)?.recorded;
        self.genesis.conflict.filter(|dispute| !recorded.has_resolved(dispute, seen))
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
        3..=FORMAT if has_checksum => return parse(path),
        3..=FORMAT => bail!("it does not end in its checksum, so it has been changed"),
        // 0.3.0 did not say where a secret came from.
        2 => Backup { has_shared_secret: true, ..parse(path)? },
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
