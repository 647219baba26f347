//! Giving a cluster its archive, and each node the key to it.

pub use super::moving::Consent;

use super::wrapping::{self, WrappingKey};
use super::{Config, Directory, moving};
use anyhow::{Context, Result, bail, ensure};
use archive::{Archive, Key, Location};
use std::path::{Path, PathBuf};

/// Every node has it. It is derived from the wrapping key once, and stays if that is replaced.
pub const KEY_FILE: &str = "archive.key";

/// Beside the nodes' files, for a cluster that is all on loopback.
const DEFAULT_FOLDER: &str = "archive";

const HOW_TO_SET: &str = "stop every node, run `ledgerproof set-archive --dir DIR --archive ARCHIVE` on the folder that \
                          `init` wrote, and give each node its NAME.toml and NAME.keys again";

#[derive(clap::Args, Clone, Default)]
pub struct Choice {
    /// s3://BUCKET/PREFIX, or a folder that every node has mounted. With all nodes on loopback, DIR/archive by default
    #[arg(long)]
    pub archive: Option<Location>,
}

impl Choice {
    /// The location as the configurations in `dir` are to have it. One inside `dir` is relative, so `dir` can be moved.
    pub fn settle(&self, dir: &Directory, configs: &[Config]) -> Result<Location> {
        let is_loopback = configs.iter().all(Config::is_all_on_loopback);
        let path = match &self.archive {
            Some(Location::Folder(path)) => std::path::absolute(path)?,
            Some(bucket) => return Ok(bucket.clone()),
            None if is_loopback => dir.join(DEFAULT_FOLDER),
            None => bail!("nodes that are not all on loopback need --archive s3://BUCKET/PREFIX, or a shared folder"),
        };
        ensure!(path != dir.join(""), "the archive needs a folder of its own");
        for config in configs {
            let is_inside = [&config.data, &config.keys].into_iter().any(|own| path.starts_with(dir.join(own)));
            ensure!(!is_inside, "the archive must outlive {}'s disk, so it cannot be in its folders", config.name);
        }
        Ok(Location::Folder(path.strip_prefix(dir.join("")).ok().filter(|_| is_loopback).unwrap_or(&path).into()))
    }
}

pub fn read_key(file: &Path) -> Result<Key> {
    Ok(Key(wrapping::read_secret(file).with_context(|| format!("cannot use {}", file.display()))?.0))
}

pub fn save_key(key: &Key, dir: &Path) -> Result<()> {
    wrapping::write_secret(&dir.join(KEY_FILE), &key.0.into())
}

impl Config {
    /// As [`Config::load`]. A cluster on loopback that an earlier version wrote is first given the default archive.
    pub fn load_for_node(path: &Path) -> Result<Self> {
        let (config, dir) = (Self::load(path)?, Directory::new(std::path::absolute(path)?.parent().unwrap_or(path))?);
        if config.archive.is_some() || !config.is_all_on_loopback() || !dir.join("ca.pem").exists() {
            return Ok(config);
        }
        // Its other nodes are starting too.
        let _turn = dir.take_turn()?;
        if Self::load(path)?.archive.is_none() {
            runtime::block_on(1, set(&dir, &Choice::default(), Consent::default()))
                .context("cannot give this cluster an archive")?;
        }
        Self::load(path)
    }

    pub fn archive_location(&self) -> Result<&Location> {
        self.archive.as_ref().with_context(|| format!("{} has no archive: {HOW_TO_SET}", self.name))
    }

    pub fn open_archive(&self) -> Result<Archive> {
        let (location, file) = (self.archive_location()?, self.keys.join(KEY_FILE));
        ensure!(file.try_exists()?, "{} is missing: {HOW_TO_SET}", file.display());
        Ok(Archive::open(location, read_key(&file)?)?)
    }
}

/// Gives the nodes in `dir` the archive that is chosen, or else the one that they have, and makes it if it is not there.
/// Each step can be repeated.
pub async fn set(dir: &Directory, choice: &Choice, consent: Consent) -> Result<(Location, Vec<String>)> {
    let (files, configs): (Vec<PathBuf>, Vec<Config>) = nodes(dir)?.into_iter().unzip();
    let earlier = configs.iter().find_map(|config| config.archive.clone());
    let location = Choice { archive: choice.archive.clone().or(earlier.clone()) }.settle(dir, &configs)?;
    let key = cluster_key(dir, &configs)?;
    let place = location.seen_from(&dir.join(""));
    let new = Archive::open(&place, key.clone())?;
    moving::arrive(&new, &key, earlier, &configs[0].cluster, consent).await?;
    configs.iter().try_for_each(|config| dir.give_secrets(config))?;
    for file in files {
        let text = with_archive(&String::from_utf8(super::read(&file)?)?, &location);
        net::durable::write(&file, text.as_bytes()).with_context(|| format!("cannot write {}", file.display()))?;
    }
    Ok((place, configs.into_iter().map(|config| config.name).collect()))
}

/// Each NAME.toml that has a NAME.keys beside it. A demo has no cluster.json until it runs.
fn nodes(dir: &Directory) -> Result<Vec<(PathBuf, Config)>> {
    let (path, mut nodes) = (dir.join(""), Vec::new());
    for entry in std::fs::read_dir(&path).with_context(|| format!("cannot read {}", path.display()))? {
        let file = entry?.path();
        if file.extension().is_some_and(|it| it == "toml") && file.with_extension("keys").is_dir() {
            nodes.push((file.clone(), Config::load(&file)?));
        }
    }
    nodes.sort_by(|(one, _), (other, _)| one.cmp(other));
    ensure!(!nodes.is_empty(), "{} has no node's files: name the folder that `init` wrote", path.display());
    let is_one_cluster = nodes.iter().all(|(_, config)| config.cluster == nodes[0].1.cluster);
    ensure!(is_one_cluster, "{} has the files of more than one cluster", path.display());
    Ok(nodes)
}

/// Leaves the keys that it finds in `dir`. A cluster of 0.1.0 or 0.2.0 has none, and gets new ones. Any other's operator has
/// moved them away, and new ones would replace those that the nodes work with.
fn cluster_key(dir: &Directory, configs: &[Config]) -> Result<Key> {
    let top = dir.join("");
    let holder = |name| [&top].into_iter().chain(configs.iter().map(|it| &it.keys)).find(|dir| dir.join(name).exists());
    let has_had_keys = configs.iter().any(|config| config.genesis.is_some() || config.archive.is_some());
    let wrapping_key = holder(wrapping::FILE).map(|dir| WrappingKey::load(dir)).transpose()?;
    let wrapping_key = wrapping_key.or_else(|| (!has_had_keys).then(WrappingKey::generate));
    let key = holder(KEY_FILE).map(|dir| read_key(&dir.join(KEY_FILE))).transpose()?;
    let key = key.or(wrapping_key.as_ref().map(WrappingKey::archive_key));
    let key =
        key.with_context(|| format!("{} is missing: copy it from a query node", top.join(wrapping::FILE).display()))?;
    wrapping_key.iter().try_for_each(|key| key.save(&top))?;
    save_key(&key, &top).map(|()| key)
}

/// Keeps the operator's comments and layout. A key must stand above the first table.
fn with_archive(config: &str, location: &Location) -> String {
    let is_old = |line: &str| line.split_once('=').is_some_and(|(key, _)| key.trim() == "archive");
    let (top, tables) = config.split_at(config.find("\n[").unwrap_or(config.len()));
    let kept: Vec<&str> = top.lines().filter(|line| !is_old(line)).collect();
    format!("{}\narchive = {}\n{tables}", kept.join("\n").trim_end(), toml::Value::from(location.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_configuration_keeps_its_comments_and_has_one_archive() {
        let before = "# Ours.\nname = \"n1\"\n\n[ledger]\narchive = \"host:7403\"\n";
        let first = with_archive(before, &"first".parse().unwrap());
        let after = with_archive(&first, &"s3://b/p".parse().unwrap());
        assert_eq!(after, "# Ours.\nname = \"n1\"\narchive = \"s3://b/p\"\n\n[ledger]\narchive = \"host:7403\"\n");
    }
}
