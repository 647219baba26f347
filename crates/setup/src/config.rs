//! One node's configuration file.

use anyhow::{Context, Result, anyhow, bail, ensure};
use archive::Location;
use corvid::{B256, Chain};
use ledger::{NodeInfo, Roles};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};

/// A node's ports follow one another in this order.
const PORTS: u16 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Ledger,
    Worker,
    Store,
    Query,
}

/// Relative paths are from the file's own folder.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Drawn by `init` and `restore`, to tell this cluster's data folders from any other's.
    pub cluster: String,
    /// The checksum of the file that this cluster is founded with, to tell it from an earlier cluster's.
    pub genesis: Option<B256>,
    pub name: String,
    /// Where clients and other nodes reach it.
    pub host: String,
    /// The address that it listens on. Off loopback, clients must use TLS.
    #[serde(default = "loopback")]
    pub bind: IpAddr,
    /// For HTTP. PostgreSQL is on the next port, and other nodes call the one after that.
    pub port: u16,
    pub zone: Option<String>,
    pub roles: Vec<Role>,
    /// The cores that it gives to ingest. By default all, or an equal share if `ledger` has others on its host, and half of
    /// that if the source is there too.
    pub workers: Option<usize>,
    /// The most blocks in a segment. Only tests of scale lower it, to make a large catalogue of thin blocks.
    pub segment_blocks: Option<u64>,
    /// In place of `accounts::ReadConfig`'s. Only tests set it, so that a short chain gets a table of emitters.
    pub least_table_cost: Option<u64>,
    /// With a bucket, the room in MiB that its store's copies are fitted into. By default, all that the disk has.
    pub cache_mib: Option<u64>,
    pub data: PathBuf,
    pub keys: PathBuf,
    /// A folder with the `node.pem` and `node.key` to show clients, and their issuer's `ca.pem`. By default, `keys`.
    pub client_keys: Option<PathBuf>,
    /// Absent only from the files of 0.4.0 and earlier. No node runs without one.
    pub archive: Option<Location>,
    /// The chain's endpoints. A URL may hold a key.
    pub sources: Vec<String>,
    /// The finality signers, which share the chain's key. With any, the sources are Ethereum's JSON-RPC.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signers: Vec<String>,
    pub chain: Chain,
    /// Where to look for the ledger: the name and peer address of each node that had the role when this was written.
    pub ledger: BTreeMap<String, String>,
}

fn loopback() -> IpAddr {
    Ipv4Addr::LOCALHOST.into()
}

fn bind_for(host: &str) -> IpAddr {
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => loopback(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}

/// Parses the URLs of JSON-RPC endpoints or of signers. An error does not repeat one, since it may hold a key.
pub fn rpc_urls(urls: &[String]) -> Result<Vec<ingest::Url>> {
    let parse = |(nth, url): (usize, &String)| {
        let url = ingest::Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        url.with_context(|| format!("URL {nth} of {} is not an http:// or https:// URL", urls.len()))
    };
    (1..).zip(urls).map(parse).collect()
}

impl Config {
    /// The parser's error quotes the faulty line, and may quote its value. Neither is shown if it has a URL.
    pub(crate) fn parse(text: &[u8]) -> Result<Self> {
        toml::from_slice(text).map_err(|error| {
            let error = error.to_string();
            let hide = |line| if str::contains(line, "://") { "(not shown, since a URL may hold a key)" } else { line };
            anyhow!(Vec::from_iter(error.lines().map(hide)).join("\n"))
        })
    }

    pub fn load(path: &Path) -> Result<Self> {
        let context = || format!("cannot use {} as a node's configuration", path.display());
        let mut config = Self::parse(&super::read(path)?).with_context(context)?;
        config.check().with_context(context)?;
        let base = path.parent().unwrap_or(Path::new(""));
        for path in [&mut config.data, &mut config.keys].into_iter().chain(&mut config.client_keys) {
            *path = base.join(&path);
        }
        // A backup names it, and may be restored from anywhere.
        let base = std::env::current_dir().unwrap_or_default().join(base);
        config.archive = config.archive.map(|archive| archive.seen_from(&base));
        Ok(config)
    }

    /// Whether it and every node that it knows of are on this machine's loopback addresses.
    pub fn is_all_on_loopback(&self) -> bool {
        let hosts = self.ledger.values().filter_map(|address| Some(address.rsplit_once(':')?.0));
        hosts.chain([&*self.host]).all(|host| bind_for(host).is_loopback())
    }

    /// The nodes that are known to share its machine, itself included.
    pub fn nodes_on_host(&self) -> usize {
        let host = |address: &str| address.rsplit_once(':').map(|(host, _)| host.to_owned());
        let own = host(&self.info().address);
        1 + self.ledger.iter().filter(|(name, address)| **name != self.name && host(address) == own).count()
    }

    pub fn check(&self) -> Result<()> {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || c == '-' || c == '_';
        ensure!(
            !self.name.is_empty() && self.name.chars().all(is_plain),
            "a node's name has only letters, digits, - and _"
        );
        ensure!(
            !self.cluster.is_empty() && self.cluster.chars().all(is_plain),
            "`cluster` has only letters, digits, - and _"
        );
        ensure!(!self.host.is_empty(), "{} has no host", self.name);
        ensure!(self.port > 0 && self.port.checked_add(PORTS - 1).is_some(), "a node needs {PORTS} ports in a row");
        ensure!(self.workers != Some(0), "for no workers, leave out the worker role");
        ensure!(
            self.segment_blocks.is_none_or(|it| (64..=65_536).contains(&it)),
            "`segment_blocks` is from 64 to 65536"
        );
        ensure!(!self.ledger.is_empty(), "no node has the ledger role");
        // A key that is added at the end of the file lands in this table.
        for (name, address) in &self.ledger {
            let is_address = address.rsplit_once(':').is_some_and(|(host, port)| {
                let is_name = !host.is_empty() && !host.contains(':');
                port.parse::<u16>().is_ok() && (is_name || host.starts_with('[') || host.parse::<Ipv6Addr>().is_ok())
            });
            ensure!(is_address, "`{name}` under [ledger] is not HOST:PORT: put other keys above the first table");
        }
        self.source_urls().and(rpc_urls(&self.signers)).map(drop)
    }

    pub fn source_urls(&self) -> Result<Vec<ingest::Url>> {
        ensure!(!self.sources.is_empty(), "no source is given");
        if !self.signers.is_empty() {
            return rpc_urls(&self.sources);
        }
        let parse = |(nth, source): (usize, &String)| match ingest::Url::parse(source) {
            Ok(url) if url.scheme() == "http" => Ok(url),
            _ => Err(anyhow!("source {nth} is not an http:// URL. Ethereum's endpoints are given with a signer")),
        };
        (1..).zip(&self.sources).map(parse).collect()
    }

    pub fn has(&self, role: Role) -> bool {
        self.roles.contains(&role)
    }

    pub fn info(&self) -> NodeInfo {
        let [ledger, worker, store, query] =
            [Role::Ledger, Role::Worker, Role::Store, Role::Query].map(|r| self.has(r));
        let roles = Roles { ledger, worker, store, query };
        NodeInfo { name: self.name.as_str().into(), address: self.peer_address(), zone: self.zone.clone(), roles }
    }

    pub fn postgres_port(&self) -> u16 {
        self.port + 1
    }

    pub fn peer_port(&self) -> u16 {
        self.port + 2
    }

    pub fn peer_address(&self) -> String {
        format!("{}:{}", self.host, self.peer_port())
    }

    pub fn uses_tls(&self) -> bool {
        !self.bind.is_loopback()
    }

    pub fn http_url(&self) -> String {
        format!("{}://{}:{}", if self.uses_tls() { "https" } else { "http" }, self.host, self.port)
    }

    pub fn ledger_dir(&self) -> PathBuf {
        self.data.join("ledger")
    }

    pub fn store_dir(&self) -> PathBuf {
        self.data.join("store")
    }

    /// What a founder holds until the ledger has been founded with it.
    pub fn genesis_file(&self) -> PathBuf {
        self.data.join("genesis.json")
    }

    pub fn query_log_dir(&self) -> PathBuf {
        self.data.join("query-log")
    }
}

/// A node as the command line describes it.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeSpec {
    pub name: String,
    pub host: String,
    pub port: u16,
    pub zone: Option<String>,
    pub roles: Option<Vec<Role>>,
    pub workers: Option<usize>,
}

impl NodeSpec {
    /// Its configuration, without the ledger's addresses. `in_ledger` counts only if it names no roles.
    pub fn config(self, cluster: &str, in_ledger: bool, chain: Chain, sources: &[String]) -> Config {
        let bind = bind_for(&self.host);
        let usual = in_ledger.then_some(Role::Ledger).into_iter().chain([Role::Worker, Role::Store, Role::Query]);
        Config {
            cluster: cluster.into(),
            genesis: None,
            data: self.name.clone().into(),
            keys: format!("{}.keys", self.name).into(),
            client_keys: None,
            archive: None,
            name: self.name,
            host: self.host,
            bind,
            port: self.port,
            zone: self.zone,
            roles: self.roles.unwrap_or_else(|| usual.collect()),
            workers: self.workers,
            segment_blocks: None,
            least_table_cost: None,
            cache_mib: None,
            sources: sources.to_vec(),
            signers: Vec::new(),
            chain,
            ledger: BTreeMap::new(),
        }
    }
}

impl std::str::FromStr for NodeSpec {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut fields = text.split(',').map(|field| field.split_once('=').context("each part is KEY=VALUE"));
        let (name, address) = fields.next().context("it is empty")??;
        let (host, port) = address.rsplit_once(':').context("an address is HOST:PORT")?;
        let port = port.parse().ok().filter(|&port| port <= u16::MAX - PORTS).context("the port is out of range")?;
        let mut node = Self { name: name.into(), host: host.into(), port, zone: None, roles: None, workers: None };
        let role = |name| clap::ValueEnum::from_str(name, false).map_err(|_| anyhow!("there is no role named {name}"));
        for field in fields {
            match field? {
                ("zone", zone) => node.zone = Some(zone.into()),
                ("roles", roles) => node.roles = Some(roles.split('+').map(role).collect::<Result<_>>()?),
                ("workers", workers) => node.workers = Some(workers.parse().context("workers is a number")?),
                (key, _) => bail!("{key} is none of zone, roles and workers"),
            }
        }
        Ok(node)
    }
}
