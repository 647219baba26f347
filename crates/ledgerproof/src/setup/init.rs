//! Writing the files of a new cluster, or of one more node.

use super::archiving::{self, Choice};
use super::config::Role;
use super::wrapping::{self, WrappingKey};
use super::{Backup, ClusterFile, Config, Directory, NodeSpec, new_token, read};
use anyhow::{Context, Result, ensure};
use archive::Archive;
use corvid::{B256, Chain};
use jiff::Timestamp;
use ledger::{Genesis, SigningSecret, User};
use net::{Authority, durable};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// Holds the data folders while they are written.
const UNFINISHED: &str = ".unfinished";

#[derive(clap::Args)]
pub struct Layout {
    /// Where to write
    #[arg(long)]
    pub dir: PathBuf,
    /// A native endpoint of the chain. Give several if you have them
    #[arg(long = "source", value_name = "URL", required = true)]
    pub sources: Vec<String>,
    /// NAME=HOST:PORT[,zone=ZONE][,roles=ledger+worker+store+query][,workers=N]. A node uses PORT and the two after it.
    /// By default it has every role, the ledger's on only three to six nodes, taken from the zones in turn
    #[arg(long = "node", value_name = "NODE", required = true)]
    pub nodes: Vec<NodeSpec>,
    #[command(flatten)]
    pub archive: Choice,
}

/// What to register before the first block is fetched, which spares a second pass over history.
#[derive(clap::Args)]
pub struct Registries {
    /// A CSV or .xlsx file of funds and their wallets
    #[arg(long, value_name = "FILE")]
    pub funds: Option<PathBuf>,
    /// A CSV or .xlsx file of token symbols, decimals and rules
    #[arg(long, value_name = "FILE")]
    pub tokens: Option<PathBuf>,
    #[command(flatten)]
    pub files: import::Options,
    /// A JSON ABI, named after its file. Give any number
    #[arg(long = "abi", value_name = "JSON", num_args = 1..)]
    pub abis: Vec<PathBuf>,
}

impl Registries {
    pub fn into_backup(self, chain: Chain) -> Result<Backup> {
        let mut genesis = Genesis { chain, ..Genesis::default() };
        let secret = B256::new(rand::random());
        genesis.access.rotate_key(SigningSecret::Plain(secret), ledger::public_key(&secret));
        if let Some(path) = &self.funds {
            let funds = import::funds(&read(path)?, &self.files, &genesis.funds);
            let (funds, titles) = funds.with_context(|| path.display().to_string())?;
            super::note_titles(path.display(), titles.listed().as_deref());
            genesis.funds.import(funds);
        }
        if let Some(path) = &self.tokens {
            let tokens = import::tokens(&read(path)?, &self.files, &genesis.tokens);
            let (tokens, titles) = tokens.with_context(|| path.display().to_string())?;
            super::note_titles(path.display(), titles.listed().as_deref());
            genesis.tokens.import(tokens);
        }
        for path in &self.abis {
            let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
            let file = String::from_utf8(read(path)?)?;
            let admitted = segment::Decoder::admit(&genesis.decoders, &name, &file, &BTreeSet::new());
            if let Some((abi, _)) = admitted.with_context(|| path.display().to_string())? {
                genesis.decoders.add(abi);
            }
        }
        Ok(Backup::new(genesis))
    }
}

/// Writes every file of a cluster that starts from `backup`, with a new admin named `admin`.
pub async fn found(layout: &Layout, mut backup: Backup, admin: &str) -> Result<ClusterFile> {
    let dir = Directory::new(&layout.dir)?;
    let is_used = ["cluster.json", "authority.pem", wrapping::FILE].iter().any(|name| dir.join(name).exists());
    ensure!(!is_used, "{} holds a cluster already", layout.dir.display());
    if let Some(file) = &backup.file {
        let checked = query_log::json::read(std::fs::File::open(file)?, query_log::json::QUERY_LOG, |_| Ok(()));
        checked.with_context(|| format!("cannot use {} as a backup", file.display()))?;
    }
    let mut configs = plan(layout, backup.genesis.chain)?;
    for config in &configs {
        ensure!(!dir.join(&config.data).exists(), "{} exists already", dir.join(&config.data).display());
    }
    let location = layout.archive.settle(&dir, &configs)?;
    let (place, wrapping_key) = (location.seen_from(&dir.join("")), WrappingKey::generate());
    let archive = Archive::open(&place, wrapping_key.archive_key())?;
    ensure!(!archive.is_established().await?, "the archive {place} is another cluster's: name a new one");
    configs.iter_mut().for_each(|config| config.archive = Some(location.clone()));

    let token = new_token();
    let user =
        User { name: admin.into(), role: ledger::Role::Admin, funds: None, token_hash: User::hash_token(&token) };
    backup.genesis.access.users.insert(admin.into(), user);
    let secret = &mut backup.genesis.access.signing_key;
    (*secret, _) = wrapping_key.wrap(&wrapping::of_backup(secret)?);
    if std::mem::take(&mut backup.has_shared_secret) {
        let (secret, public) = wrapping_key.wrap(&B256::new(rand::random()));
        backup.genesis.access.rotate_key(secret, public);
    }
    backup.genesis.restored = backup.file.is_some().then(Timestamp::now);
    let (genesis, checksum) = backup.without_log();
    configs.iter_mut().for_each(|config| config.genesis = Some(checksum));

    let authority = Authority::generate()?;
    durable::create_dir(&layout.dir).with_context(|| format!("cannot create {}", layout.dir.display()))?;
    write_data(&dir, &configs, &genesis, backup.file.as_deref().zip(backup.genesis.restored))?;
    archive.establish().await?;
    publish_data(&dir, &configs)?;
    dir.write("authority.pem", authority.to_pem())?;
    dir.write("ca.pem", authority.certificate())?;
    wrapping_key.save(&layout.dir)?;
    archiving::save_key(&wrapping_key.archive_key(), &layout.dir)?;
    configs.iter().try_for_each(|config| write_node(&dir, &authority, config))?;
    let cluster = ClusterFile {
        corvid: layout.sources[0].clone(),
        nodes: configs.iter().map(|config| dir.entry(config, admin, &token)).collect::<Result<_>>()?,
        user: admin.into(),
        token,
        chain_key: backup.genesis.chain.key,
        cluster_key: *backup.genesis.access.cluster_keys.last().context("the backup has no signing key")?,
        ca: dir.join("ca.pem"),
        funds_csv: None,
    };
    Ok(cluster)
}

fn write_data(dir: &Directory, configs: &[Config], genesis: &[u8], backup: Option<(&Path, Timestamp)>) -> Result<()> {
    let unfinished = dir.join(UNFINISHED);
    if unfinished.try_exists()? {
        std::fs::remove_dir_all(&unfinished)?;
    }
    let mut spools = Vec::new();
    for config in configs {
        let config = Config { data: unfinished.join(&config.data), ..config.clone() };
        durable::create_dir(&config.data)?;
        if config.has(Role::Ledger) {
            durable::write(&config.genesis_file(), genesis)?;
            spools.push(config.query_log_dir());
            consensus::mark_founder(&config.ledger_dir())?;
        }
    }
    if let Some((backup, restored)) = backup {
        query_log::json::restore(backup, restored, &spools)?;
    }
    Ok(())
}

/// The folders get their names only once all are whole, so a run that is killed leaves no node that could start.
fn publish_data(dir: &Directory, configs: &[Config]) -> Result<()> {
    let unfinished = dir.join(UNFINISHED);
    configs.iter().try_for_each(|config| std::fs::rename(unfinished.join(&config.data), dir.join(&config.data)))?;
    std::fs::remove_dir(&unfinished)?;
    Ok(durable::sync_dir(&dir.join(""))?)
}

pub fn add_node(dir: &Directory, node: NodeSpec) -> Result<()> {
    let mut cluster = dir.read_cluster("cluster.json")?;
    let mut configs = dir.configs(&cluster)?;
    let mut config = node.config(&configs[0].cluster, false, configs[0].chain, &configs[0].sources);
    (config.ledger, config.genesis) = (ledger_addresses(&configs), configs[0].genesis);
    configs.push(config.clone());
    check(&configs)?;
    let archive = Choice { archive: Some(configs[0].archive_location()?.clone()) };
    config.archive = Some(archive.settle(dir, &configs)?);
    write_node(dir, &dir.authority("authority.pem")?, &config)?;
    cluster.nodes.push(dir.entry(&config, &cluster.user, &cluster.token)?);
    dir.write_cluster("cluster.json", &cluster)
}

fn plan(layout: &Layout, chain: Chain) -> Result<Vec<Config>> {
    let members = super::layout::default_members(&layout.nodes);
    let cluster = format!("{:016x}", rand::random::<u64>());
    let config = |node: &NodeSpec| node.clone().config(&cluster, members.contains(&*node.name), chain, &layout.sources);
    let mut configs: Vec<Config> = layout.nodes.iter().map(config).collect();
    let ledger = ledger_addresses(&configs);
    configs.iter_mut().for_each(|config| config.ledger = ledger.clone());
    check(&configs)?;
    Ok(configs)
}

fn ledger_addresses(configs: &[Config]) -> std::collections::BTreeMap<String, String> {
    let members = configs.iter().filter(|config| config.has(Role::Ledger));
    members.map(|config| (config.name.clone(), config.peer_address())).collect()
}

fn check(configs: &[Config]) -> Result<()> {
    let count = |role| configs.iter().filter(|config| config.has(role)).count();
    ensure!(count(Role::Ledger) >= 3 && count(Role::Store) >= 3, "a cluster needs three ledger nodes and three stores");
    ensure!(count(Role::Worker) > 0 && count(Role::Query) > 0, "a cluster needs a worker and a query node");
    let (mut names, mut ports) = (BTreeSet::new(), BTreeSet::new());
    for config in configs {
        config.check()?;
        ensure!(names.insert(&config.name), "two nodes are named {}", config.name);
        let is_alone = (config.port..=config.peer_port()).all(|port| ports.insert((&config.host, port)));
        ensure!(is_alone, "the three ports of {} overlap another node's", config.name);
    }
    for warning in crate::zones::warnings(&Vec::from_iter(configs.iter().map(Config::info))) {
        eprintln!("warning: {warning}");
    }
    Ok(())
}

fn write_node(dir: &Directory, authority: &Authority, config: &Config) -> Result<()> {
    dir.issue(authority, config)?;
    dir.write(&format!("{}.toml", config.name), toml::to_string(config)?)
}
