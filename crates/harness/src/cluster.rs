//! A cluster of real node processes, set up by `ledgerproof init` as an operator would.

use crate::chain::{Chain, Site};
use crate::client::{Client, Status, any_status};
use crate::load::Target;
use crate::process::{Process, free_ports, run};
use anyhow::{Context, Result, anyhow};
use serde::Deserialize;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::Duration;

/// How soon a node that ends by itself is noticed.
const EXIT_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A slow node stands still and runs for these times, in turn.
const SLOW_CYCLE: [(&str, Duration); 2] = [("STOP", Duration::from_millis(90)), ("CONT", Duration::from_millis(10))];

const LOOPBACK: &str = "127.0.0.1";

/// `cluster.json`, as `init` and `demo` write it.
#[derive(Clone, Debug, Deserialize)]
pub struct Manifest {
    /// Only the demo has this and `funds_csv`.
    pub corvid: Option<String>,
    pub token: String,
    pub ca: Option<PathBuf>,
    pub funds_csv: Option<PathBuf>,
    pub nodes: Vec<ManifestNode>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct ManifestNode {
    pub name: String,
    pub pid: Option<u32>,
    pub dir: PathBuf,
    pub roles: Vec<String>,
    pub http: String,
    pub pg: String,
    pub command: Vec<String>,
}

impl ManifestNode {
    pub fn has_role(&self, role: &str) -> bool {
        self.roles.iter().any(|own| own == role)
    }
}

impl Manifest {
    pub fn read(dir: &Path) -> Result<Self> {
        Ok(serde_json::from_slice(&std::fs::read(dir.join("cluster.json"))?)?)
    }

    pub fn clients(&self) -> Result<Vec<Client>> {
        let urls: Vec<_> = self.nodes.iter().map(|node| node.http.clone()).collect();
        Client::for_nodes(&urls, &self.token, self.ca.as_deref())
    }
}

/// One node to be.
#[derive(Clone, Debug)]
pub struct NodeSpec {
    pub host: String,
    /// What follows the address in `init --node`, such as `roles=worker,workers=1`.
    pub options: String,
}

impl NodeSpec {
    pub fn on_loopback(options: &str) -> Self {
        Self { host: LOOPBACK.into(), options: options.into() }
    }
}

#[derive(Debug)]
pub struct Node {
    pub name: String,
    /// The node's disk.
    pub dir: PathBuf,
    /// Where the other nodes call it.
    pub peer_port: u16,
    pub process: Process,
    /// `None` without the query role.
    pub client: Option<Client>,
}

/// Kills nodes at one moment, so that none sees another go.
pub fn kill_together<'a>(nodes: impl Iterator<Item = &'a Node> + Clone) -> Result<()> {
    nodes.clone().try_for_each(|node| node.process.signal("STOP"))?;
    nodes.for_each(|node| node.process.kill());
    Ok(())
}

/// Lets nodes run a tenth of the time. It returns only if it fails, and they may be stopped when it is dropped.
pub async fn slow_down(nodes: &[&Node]) -> Result<()> {
    loop {
        for (signal, lasts) in SLOW_CYCLE {
            nodes.iter().try_for_each(|node| node.process.signal(signal))?;
            tokio::time::sleep(lasts).await;
        }
    }
}

#[derive(Debug)]
pub struct Cluster {
    pub manifest: Manifest,
    pub nodes: Vec<Node>,
    /// One for each node with the query role.
    pub clients: Vec<Client>,
    binary: PathBuf,
    dir: PathBuf,
    /// The options that name its nodes.
    layout: Vec<String>,
}

impl Cluster {
    /// Runs `init` for nodes named `n1`, `n2` and so on. Nothing runs until [`Cluster::start`].
    pub fn init(site: &Site, chain: &Chain, specs: &[NodeSpec]) -> Result<Self> {
        Self::init_with(site, chain, specs, |init| {
            // On loopback this folder is the default.
            if specs.iter().any(|spec| spec.host != LOOPBACK) {
                init.arg("--archive").arg(site.dir.join("cluster/archive"));
            }
        })
    }

    /// The same, where `name_archive` completes the command.
    pub fn init_with(
        site: &Site,
        chain: &Chain,
        specs: &[NodeSpec],
        name_archive: impl FnOnce(&mut Command),
    ) -> Result<Self> {
        let (dir, about) = (site.dir.join("cluster"), &chain.description);
        let ports: Vec<_> = specs.iter().map(|_| free_ports(3)).collect();
        let mut init = Command::new(&site.binary);
        init.args(["init", "--chain-id", &about.chain_id.to_string(), "--chain-key", &about.chain_key]);
        init.arg("--dir").arg(&dir).arg("--funds").arg(&about.funds_csv);
        init.args(about.abis.iter().flat_map(|abi| ["--abi".as_ref(), abi.as_os_str()]));
        init.args(chain.endpoint_options());
        let layout = Vec::from_iter(specs.iter().zip(&ports).enumerate().map(|(index, (spec, port))| {
            format!("--node=n{}={}:{port},{}", index + 1, spec.host, spec.options).trim_end_matches(',').to_owned()
        }));
        name_archive(init.args(&layout));
        run(&mut init)?;
        let manifest = Manifest::read(&dir)?;
        let listed = manifest.nodes.iter().zip(manifest.clients()?).zip(ports);
        let nodes: Vec<_> = listed
            .map(|((node, client), port)| Node {
                name: node.name.clone(),
                dir: node.dir.clone(),
                peer_port: port + 2,
                process: Process::new(&site.family, node.command.clone(), site.log(&node.name)),
                client: node.has_role("query").then_some(client),
            })
            .collect();
        let clients = nodes.iter().filter_map(|node| node.client.clone()).collect();
        Ok(Self { manifest, nodes, clients, binary: site.binary.clone(), dir, layout })
    }

    /// Adds these lines to each node's configuration.
    pub fn configure(&self, settings: &str) -> Result<()> {
        for config in self.nodes.iter().map(|node| node.dir.with_extension("toml")) {
            std::fs::write(&config, format!("{settings}\n{}", std::fs::read_to_string(&config)?))?;
        }
        Ok(())
    }

    /// Kills every node as soon as W has moved, and has the sources prune the blocks through it. Of the cluster's
    /// folder only the wrapping key is left.
    pub async fn lose_everything(&self, chain: &Chain) -> Result<()> {
        let shown = self.certified(self.certified(0).await? + 1).await?;
        self.kill()?;
        std::fs::rename(self.dir.join("wrapping.key"), self.dir.with_extension("key"))?;
        tokio::fs::remove_dir_all(&self.dir).await?;
        chain.control("pruned", &serde_json::json!({"block": shown + 1})).await
    }

    /// Then runs `restore` for the same names and addresses. Nothing runs until [`Cluster::start`].
    pub async fn restore(&self, chain: &Chain, name_archive: impl FnOnce(&mut Command)) -> Result<()> {
        let mut restore = Command::new(&self.binary);
        restore.arg("restore").arg("--dir").arg(&self.dir).arg("--wrapping-key").arg(self.dir.with_extension("key"));
        name_archive(restore.args(chain.endpoint_options()).args(&self.layout));
        tokio::task::spawn_blocking(move || run(&mut restore)).await??;
        self.clients[0].trust(self.manifest.ca.as_deref())
    }

    /// Starts the nodes that are not running.
    pub fn start(&self) -> Result<()> {
        self.nodes.iter().try_for_each(|node| node.process.start())
    }

    pub fn kill(&self) -> Result<()> {
        kill_together(self.nodes.iter())
    }

    pub fn node(&self, name: &str) -> Result<&Node> {
        self.nodes.iter().find(|node| node.name == name).with_context(|| format!("no node is called {name}"))
    }

    pub async fn status(&self) -> Result<Status> {
        any_status(&self.clients).await
    }

    /// Waits until W is at least `block`, and returns it.
    pub async fn certified(&self, block: u64) -> Result<u64> {
        self.watching(self.clients[0].certified(block)).await
    }

    /// Runs `work`, and fails early if a node ends by itself. A failure comes with the status and the logs.
    pub async fn watching<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let error = tokio::select! {
            outcome = work => match outcome {
                Ok(value) => return Ok(value),
                Err(error) => error,
            },
            (node, status) = self.next_exit() => anyhow!("{} ended: {status}\n{}", node.name, node.process.last_words(8)),
        };
        Err(error.context(self.diagnosis().await))
    }

    /// Waits until a node ends by itself.
    pub async fn next_exit(&self) -> (&Node, ExitStatus) {
        loop {
            tokio::time::sleep(EXIT_POLL_INTERVAL).await;
            if let Some(exit) = self.nodes.iter().find_map(|node| Some((node, node.process.take_exit()?))) {
                return exit;
            }
        }
    }

    /// Where to aim a load.
    pub fn target(&self, chain: &Chain) -> Result<Target> {
        let sources = chain.replicas.iter().map(|replica| replica.rpc.clone()).collect();
        Ok(Target {
            clients: self.clients.clone(),
            sources,
            funds: chain.funds()?.names(),
            sample: Default::default(),
            grid: None,
        })
    }

    async fn diagnosis(&self) -> String {
        let logs = self.nodes.iter().take(8).map(|node| format!("--- {}\n{}\n", node.name, node.process.last_words(8)));
        format!("{:?}\n{}", self.status().await, logs.collect::<String>())
    }
}
