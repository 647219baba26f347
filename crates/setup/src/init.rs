//! A new cluster's nodes and registries as the command line gives them, and one more node.

use super::archiving::Choice;
use super::config::Role;
use super::{Backup, Config, Directory, NodeSpec, read, systemd};
use anyhow::{Context, Result, ensure};
use corvid::{B256, Chain, ChainKind, Height, Network, Span};
use ethereum_rpc::signer::Signers;
use ledger::{Genesis, SigningSecret};
use net::Authority;
use std::collections::BTreeSet;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Layout {
    /// Where to write
    #[arg(long)]
    pub dir: PathBuf,
    /// A native endpoint of Corvid. Give several if you have them
    #[arg(long = "source", value_name = "URL", required_unless_present = "rpcs", conflicts_with_all = ["rpcs", "signers"])]
    pub sources: Vec<String>,
    /// An Ethereum JSON-RPC endpoint, in place of --source. It need not be trusted. Give several if you have them
    #[arg(long = "rpc", value_name = "URL", requires = "signers")]
    pub rpcs: Vec<String>,
    /// With --rpc, where `ledgerproof signer` listens. Give several if they share a key
    #[arg(long = "signer", value_name = "URL")]
    pub signers: Vec<String>,
    /// NAME=HOST:PORT[,zone=ZONE][,roles=ledger+worker+store+query][,workers=N]. A node uses PORT and the two after it.
    /// By default it has every role, the ledger's on only three to six nodes, taken from the zones in turn
    #[arg(long = "node", value_name = "NODE", required = true)]
    pub nodes: Vec<NodeSpec>,
    /// Also writes a file that runs each node as a service
    #[arg(long)]
    pub emit: Option<systemd::Emit>,
}

impl Layout {
    /// Asks the signers for their rule, if there are any.
    pub async fn chain_kind(&self, chain: &Chain) -> Result<ChainKind> {
        if self.signers.is_empty() {
            return Ok(ChainKind::Corvid);
        }
        let rule = Signers::new(super::rpc_urls(&self.signers)?).rule().await.context("start the signer first")?;
        ensure!(rule.is_signed_by(chain), "the signer has another --chain-id or --chain-key");
        Ok(ChainKind::Ethereum(rule))
    }
}

/// The operator's word on a chain in Ethereum's format, wherever one is chosen.
#[derive(Clone, Copy, clap::Args)]
pub struct ChainConsent {
    /// Takes a chain whose ID is not known. You vouch that every log of it is under its receipts roots. Its answers and certificates say that it is unknown
    #[arg(long)]
    accept_unknown_chain: bool,
}

impl ChainConsent {
    pub fn admit(self, chain_id: u64) -> Result<()> {
        Network::admit(chain_id, self.accept_unknown_chain)?;
        Ok(())
    }
}

/// What to register before the first block is fetched, which spares a second pass over history.
#[derive(Default, clap::Args)]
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
    pub fn into_backup(self, chain: Chain, chain_kind: ChainKind) -> Result<Backup> {
        let mut genesis = Genesis { chain, chain_kind, ..Genesis::default() };
        let secret = B256::new(rand::random());
        genesis.access.rotate_key(SigningSecret::Plain(secret), ledger::public_key(&secret));
        if let Some(path) = &self.funds {
            let funds = import::funds(&read(path)?, &self.files, &genesis.funds);
            let (funds, titles) = funds.with_context(|| path.display().to_string())?;
            super::note_titles(path.display(), titles.listed().as_deref());
            let (version, always) = (genesis.funds.import(funds), Span::new(0, Height::MAX));
            for shared in holdings::shared_wallets((&genesis.funds, version), always, |_| true, |_| true) {
                eprintln!("note: {:?} own {:#x} at once, and it counts in full in each", shared.funds, shared.wallet);
            }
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
        genesis.check_size()?;
        Ok(Backup::new(genesis))
    }
}

pub fn add_node(dir: &Directory, node: NodeSpec) -> Result<()> {
    let mut cluster = dir.read_cluster("cluster.json")?;
    let mut configs = dir.configs(&cluster)?;
    let mut config = node.config(&configs[0].cluster, false, configs[0].chain, &configs[0].sources);
    (config.ledger, config.genesis) = (ledger_addresses(&configs), configs[0].genesis);
    config.signers = configs[0].signers.clone();
    configs.push(config.clone());
    check(&configs)?;
    let archive = Choice { archive: Some(configs[0].archive_location()?.clone()) };
    config.archive = Some(archive.settle(dir, &configs)?);
    if configs.iter().any(|other| dir.join(systemd::file_name(other)).exists()) {
        dir.write(&systemd::file_name(&config), systemd::unit(dir, &config)?)?;
    }
    write_node(dir, &dir.authority("authority.pem")?, &config)?;
    cluster.nodes.push(dir.entry(&config, &cluster.user, &cluster.token)?);
    dir.write_cluster(&cluster)
}

pub fn plan(layout: &Layout, (chain, kind): (Chain, ChainKind)) -> Result<Vec<Config>> {
    let wanted = if kind.is_corvid() { "Corvid: give --source" } else { "Ethereum: give --rpc and --signer" };
    ensure!(kind.is_corvid() == layout.signers.is_empty(), "the cluster indexes {wanted}");
    let members = super::layout::default_members(&layout.nodes);
    let cluster = format!("{:016x}", rand::random::<u64>());
    let sources = [&layout.sources[..], &layout.rpcs].concat();
    let config = |node: &NodeSpec| Config {
        signers: layout.signers.clone(),
        ..node.clone().config(&cluster, members.contains(&*node.name), chain, &sources)
    };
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

pub fn write_node(dir: &Directory, authority: &Authority, config: &Config) -> Result<()> {
    dir.issue(authority, config)?;
    dir.write(&format!("{}.toml", config.name), toml::to_string(config)?)
}
