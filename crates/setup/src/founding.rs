//! Writing the files of a new cluster, which starts from nothing or takes over from another.

use super::archiving::{self, Choice};
use super::config::Role;
use super::init::{plan, write_node};
use super::wrapping::{self, WrappingKey};
use super::{Backup, ClusterFile, Config, Directory, Layout, new_token, systemd};
use anyhow::{Context, Result, ensure};
use archive::{Archive, Key, Location};
use corvid::{B256, Chain, ChainKind};
use ledger::User;
use net::{Authority, durable};
use query_log::Inheritance;
use std::path::PathBuf;

/// Holds the data folders while they are written, and a new archive's secret. It stays until `cluster.json` is written.
pub(crate) const UNFINISHED: &str = ".unfinished";

/// The two secrets that a cluster hands on to the one that takes over its archive.
pub struct Keys {
    pub wrapping: WrappingKey,
    pub archive: Key,
}

/// A cluster that is planned and checked, and has no files yet.
pub struct Founding {
    dir: Directory,
    configs: Vec<Config>,
    /// As seen from this process.
    location: Location,
    /// Their names and texts.
    units: Vec<(String, String)>,
}

/// A new cluster's first admin.
pub struct Admin {
    name: String,
    token: String,
}

/// Writes every file of a cluster that starts from `backup` on a new archive, with an admin named after `admin`.
pub async fn found(layout: &Layout, archive: &Choice, mut backup: Backup, admin: &str) -> Result<ClusterFile> {
    let founding = Founding::plan(layout, archive, (backup.genesis.chain, backup.genesis.chain_kind))?;
    let (archive, keys) = founding.new_archive().await?;
    if backup.genesis.restored.is_some() {
        query_log::restore(&archive, backup.file.as_deref()).await?;
        backup.unpack_papers(&archive).await?;
    }
    let admin = Admin::add(&mut backup, admin, &keys.wrapping)?;
    founding.write(backup, admin, &archive, &keys).await
}

impl Admin {
    /// Adds an admin to `backup`, with a number after `name` if that is taken, and puts its signing secret under `key`.
    pub fn add(backup: &mut Backup, name: &str, key: &WrappingKey) -> Result<Self> {
        let access = &mut backup.genesis.access;
        let mut names = (1..).map(|nth| if nth == 1 { name.into() } else { format!("{name}-{nth}") });
        let (name, token) =
            (names.find(|name| !access.users.contains_key(name)).expect("users are finite"), new_token());
        let token_hash = User::hash_token(&token);
        access
            .users
            .insert(name.clone(), User { name: name.clone(), role: ledger::Role::Admin, funds: None, token_hash });
        (access.signing_key, _) = key.wrap(&wrapping::of_backup(&access.signing_key)?);
        if std::mem::take(&mut backup.has_shared_secret) {
            let (secret, public) = key.wrap(&B256::new(rand::random()));
            access.rotate_key(secret, public);
        }
        Ok(Self { name, token })
    }
}

impl Founding {
    pub fn plan(layout: &Layout, archive: &Choice, chain: (Chain, ChainKind)) -> Result<Self> {
        let dir = Directory::new(&layout.dir)?;
        let has = |name| dir.join(name).exists();
        let is_used = has("cluster.json") || (!has(UNFINISHED) && (has("authority.pem") || has(wrapping::FILE)));
        ensure!(!is_used, "{} holds a cluster already", layout.dir.display());
        let mut configs = plan(layout, chain)?;
        for config in &configs {
            let data = dir.join(&config.data);
            ensure!(
                !data.exists() || (has(UNFINISHED) && is_unused(&dir, config)?),
                "{} exists already",
                data.display()
            );
        }
        let location = archive.settle(&dir, &configs)?;
        configs.iter_mut().for_each(|config| config.archive = Some(location.clone()));
        let unit = |config| Ok((systemd::file_name(config), systemd::unit(&dir, config)?));
        let units = configs.iter().filter(|_| layout.emit.is_some()).map(unit).collect::<Result<_>>()?;
        Ok(Self { location: location.seen_from(&dir.join("")), dir, configs, units })
    }

    pub fn cluster(&self) -> &str {
        &self.configs[0].cluster
    }

    /// Shows that the folder can be written, before anything is done that cannot be undone.
    pub fn begin(&self) -> Result<PathBuf> {
        let unfinished = self.dir.join(UNFINISHED);
        durable::create_dir(&unfinished).with_context(|| format!("cannot create {}", unfinished.display()))?;
        Ok(unfinished)
    }

    /// Its key is saved first, so that a run that is killed can be repeated on the same archive.
    pub async fn new_archive(&self) -> Result<(Archive, Keys)> {
        let is_repeat = WrappingKey::is_in(&self.dir.join(UNFINISHED));
        let wrapping = if is_repeat { WrappingKey::load(&self.dir.join(UNFINISHED))? } else { WrappingKey::generate() };
        let archive = Archive::open(&self.location, wrapping.archive_key())?;
        let is_taken = !is_repeat && archive.is_established().await?;
        ensure!(
            !is_taken,
            "the archive {} is another cluster's: name a new place, or `restore` from it with --wrapping-key",
            self.location
        );
        wrapping.save(&self.begin()?)?;
        archive.establish().await?;
        Ok((archive, Keys { archive: wrapping.archive_key(), wrapping }))
    }

    pub async fn write(mut self, backup: Backup, admin: Admin, archive: &Archive, keys: &Keys) -> Result<ClusterFile> {
        let (genesis, checksum) = backup.text();
        self.configs.iter_mut().for_each(|config| config.genesis = Some(checksum));
        let (dir, authority) = (&self.dir, Authority::generate()?);
        self.write_data(&genesis, Inheritance::of(archive).await?)?;
        dir.write("authority.pem", authority.to_pem())?;
        dir.write("ca.pem", authority.certificate())?;
        keys.wrapping.save(&dir.join(""))?;
        archiving::save_key(&keys.archive, &dir.join(""))?;
        self.configs.iter().try_for_each(|config| write_node(dir, &authority, config))?;
        self.units.iter().try_for_each(|(name, text)| dir.write(name, text))?;
        Ok(ClusterFile {
            corvid: match &self.configs[0] {
                config if config.signers.is_empty() => config.sources[0].clone(),
                config => ethereum_rpc::origin(&config.source_urls()?[0]),
            },
            nodes: self.configs.iter().map(|it| dir.entry(it, &admin.name, &admin.token)).collect::<Result<_>>()?,
            user: admin.name,
            token: admin.token,
            chain_key: backup.genesis.chain.key,
            cluster_key: *backup.genesis.access.cluster_keys.last().context("the backup has no signing key")?,
            ca: dir.join("ca.pem"),
            funds_csv: None,
        })
    }

    /// The folders get their names only once all are whole, so a run that is killed leaves no node that could start.
    fn write_data(&self, genesis: &[u8], log: Inheritance) -> Result<()> {
        let unfinished = self.begin()?;
        for config in &self.configs {
            if self.dir.join(&config.data).try_exists()? && is_unused(&self.dir, config)? {
                std::fs::remove_dir_all(self.dir.join(&config.data))?;
            }
            let config = Config { data: unfinished.join(&config.data), ..config.clone() };
            if config.data.try_exists()? {
                std::fs::remove_dir_all(&config.data)?;
            }
            durable::create_dir(&config.data)?;
            if config.has(Role::Ledger) {
                durable::write(&config.genesis_file(), genesis)?;
                consensus::mark_founder(&config.ledger_dir())?;
                log.write(&config.query_log_dir())?;
            }
        }
        let publish = |config: &Config| std::fs::rename(unfinished.join(&config.data), self.dir.join(&config.data));
        self.configs.iter().try_for_each(publish)?;
        Ok(durable::sync_dir(&self.dir.join(""))?)
    }
}

/// Whether a node's data folder has only what a founding writes.
fn is_unused(dir: &Directory, config: &Config) -> Result<bool> {
    let written = [config.genesis_file(), config.ledger_dir()].map(|path| dir.join(path));
    let spool = dir.join(config.query_log_dir());
    let is_written = |path: PathBuf| written.contains(&path) || (path == spool && Inheritance::is_all_of(&spool));
    let mut entries = std::fs::read_dir(dir.join(&config.data))?;
    Ok(entries.all(|entry| entry.is_ok_and(|it| is_written(it.path()))) && !consensus::holds_ledger(&written[1]))
}
