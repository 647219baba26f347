//! `ledgerproof demo`: a real cluster, and the simulated chain or a finality signer, as child processes on loopback.

use crate::signer;
use anyhow::{Context, Result, bail, ensure};
use cli::{Call, Client, follow};
use corvid::{Chain, ChainKind};
use corvid_sim::Simulator;
use nix::sys::signal::{SigSet, SigmaskHow, Signal, raise};
use serde::{Deserialize, Serialize};
use setup::archiving::{self, Choice};
use setup::{ChainConsent, ClusterFile, Directory, Layout, NodeSpec, Registries, announce_demo, found};
use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;

/// Set for the demo's children, which then exit with it however it ends.
pub const TETHER_VARIABLE: &str = "LEDGERPROOF_TETHERED";

/// What the demo was first run with. It is written last, so a folder that has it can be resumed.
const SETTINGS: &str = "demo.json";

/// What a new demo writes under names that a user's own files may have.
const OWN_FILES: [&str; 4] = ["funds.csv", "tokens.csv", "abis", "ca.pem"];

const SIGNER_KEY: &str = "signer.key";

const DEFAULT_PORT: u16 = 7400;

/// Free ports are picked from blocks of this size. The harness claims its own in the same way.
const PORT_BLOCK: u16 = 100;

const START_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Demo {
    /// Where everything is kept. Run again on the same folder, the demo resumes
    #[arg(long, default_value = "ledgerproof-demo")]
    dir: PathBuf,
    /// `demo`, `brightmarsh`, or a TOML file [default: demo]
    #[arg(long)]
    profile: Option<String>,
    /// An Ethereum JSON-RPC endpoint to index, in place of the simulated chain. Give several if you have them
    #[arg(long = "rpc", value_name = "URL", conflicts_with = "profile")]
    rpcs: Vec<String>,
    /// An endpoint whose word on finality counts. More than half of them must agree [default: those last given, or else each --rpc]
    #[arg(long = "finality-rpc", value_name = "URL", requires = "rpcs")]
    finality_rpcs: Vec<String>,
    /// How many nodes to start [default: 5]
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..=500))]
    nodes: Option<u16>,
    /// The port of the chain, or of the signer. Each node takes three more after it. 0 picks free ones [default: 7400]
    #[arg(long)]
    port: Option<u16>,
    #[command(flatten)]
    archive: Choice,
    #[command(flatten)]
    consent: ChainConsent,
}

#[derive(Serialize, Deserialize)]
struct Settings {
    profile: String,
    port: u16,
    cluster: ClusterFile,
    /// The signer's endpoints. Empty for Corvid.
    #[serde(default)]
    finality_rpcs: Vec<String>,
    /// Whether `--finality-rpc` has ever been given. An endpoint of `--rpc` is then never trusted in their place.
    #[serde(default)]
    names_finality: bool,
}

pub fn exit_with_parent() -> Result<()> {
    // A thread inherits the mask. If this one took a signal that a server waits for, the process would end at once.
    let mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    std::thread::spawn(|| {
        std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).ok();
        raise(Signal::SIGKILL)
    });
    Ok(mask.thread_set_mask()?)
}

impl Demo {
    pub async fn run(self) -> Result<()> {
        let dir = Directory::new(&self.dir)?;
        fs::create_dir_all(dir.join("logs")).with_context(|| format!("cannot create {}", self.dir.display()))?;
        let lock = fs::File::open(&self.dir)?;
        lock.try_lock().ok().with_context(|| format!("a demo is running in {} already", self.dir.display()))?;
        let (settings, _claim) =
            if dir.join(SETTINGS).exists() { (self.resume(&dir).await?, None) } else { self.create(&dir).await? };
        fs::remove_file(dir.join("cluster.json")).ok();

        let mut children = Children::default();
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let result = tokio::select! {
            biased;
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
            result = run(&dir, settings, &mut children) => result,
        };
        children.stop().await;
        result
    }

    fn profile(&self) -> Result<Option<String>> {
        let absolute = |profile: &String| match Path::new(profile).is_file() {
            true => Ok(std::path::absolute(profile)?.display().to_string()),
            false => Ok(profile.clone()),
        };
        self.profile.as_ref().map(absolute).transpose()
    }

    fn finality_rpcs(&self) -> Vec<String> {
        if self.finality_rpcs.is_empty() { &self.rpcs } else { &self.finality_rpcs }.clone()
    }

    /// The chain, and what to register of it.
    async fn prepare(&self, dir: &Directory, profile: &str) -> Result<(Chain, ChainKind, Registries)> {
        if !self.rpcs.is_empty() {
            wait_for_own_node(&self.finality_rpcs()).await?;
            let key = signer::open_key(&dir.join(SIGNER_KEY), &self.finality_rpcs(), None, self.consent).await?;
            // An earlier run may have left the key.
            self.consent.admit(key.chain_id)?;
            return Ok((key.chain(), ChainKind::Ethereum(key.rule()), Registries::default()));
        }
        eprintln!("Preparing the chain...");
        let about = crate::chain::describe(&Simulator::load(profile, dir.join("corvid"))?, &self.dir)?;
        let (funds, tokens) = (Some(about.funds_csv), Some(about.tokens_csv));
        let registries = Registries { funds, tokens, abis: about.abis, ..Registries::default() };
        Ok((Chain { id: about.chain_id, key: about.chain_key }, ChainKind::Corvid, registries))
    }

    async fn resume(&self, dir: &Directory) -> Result<Settings> {
        let mut settings: Settings = serde_json::from_str(&dir.read_text(SETTINGS)?)?;
        let (nodes, port) = (settings.cluster.nodes.len(), settings.port);
        let is_same =
            self.nodes.is_none_or(|n| usize::from(n) == nodes) && self.port.is_none_or(|p| p == 0 || p == port);
        ensure!(
            is_same,
            "{} holds a demo of {nodes} nodes on port {port}: keep those, or use another --dir",
            self.dir.display()
        );
        settings.profile = self.profile()?.unwrap_or(settings.profile);
        let is_same_chain = match settings.finality_rpcs[..] {
            [] if !self.rpcs.is_empty() => false,
            [] => Simulator::load(&settings.profile, dir.join("corvid"))?.chain().key == settings.cluster.chain_key,
            _ => self.profile.is_none(),
        };
        ensure!(is_same_chain, "{} holds another chain: use another --dir", self.dir.display());
        if !self.rpcs.is_empty() {
            dir.set_sources(&settings.cluster, &self.rpcs)?;
            let names_finality = !self.finality_rpcs.is_empty();
            if names_finality || !settings.names_finality {
                (settings.finality_rpcs, settings.names_finality) = (self.finality_rpcs(), names_finality);
            }
            dir.write(SETTINGS, serde_json::to_vec_pretty(&settings)?)?;
        }
        let cluster = &mut settings.cluster;
        // The folder may have been moved.
        (cluster.ca, cluster.funds_csv) =
            (dir.join("ca.pem"), cluster.funds_csv.as_ref().map(|_| dir.join("funds.csv")));
        let configs = dir.configs(cluster)?;
        if configs.iter().any(|config| config.archive.is_none()) {
            archiving::set(dir, &self.archive, archiving::Consent::default()).await?;
        } else if self.archive.archive.is_some() {
            let (kept, named) = (configs[0].archive_location()?, self.archive.settle(dir, &configs)?);
            let is_same = *kept == named.seen_from(&dir.join(""));
            ensure!(is_same, "{} has the archive {kept}: keep it, or run `set-archive`", self.dir.display());
        }
        let entry = |config| dir.entry(config, &cluster.user, &cluster.token);
        cluster.nodes = dir.configs(cluster)?.iter().map(entry).collect::<Result<_>>()?;
        Ok(settings)
    }

    async fn create(&self, dir: &Directory) -> Result<(Settings, Option<TcpListener>)> {
        if let Some(name) = OWN_FILES.into_iter().find(|name| dir.join(name).exists()) {
            bail!("a new demo would overwrite {}: use another --dir", self.dir.join(name).display());
        }
        let (profile, nodes) = (self.profile()?.unwrap_or_else(|| "demo".into()), self.nodes.unwrap_or(5));
        let (port, claim) = match self.port.unwrap_or(DEFAULT_PORT) {
            0 => claim_ports(nodes).map(|(port, claim)| (port, Some(claim)))?,
            port => check_ports(port, nodes).map(|()| (port, None))?,
        };
        let (chain, kind, registries) = self.prepare(dir, &profile).await?;
        let node = |i: u16| NodeSpec {
            name: format!("n{i}"),
            host: Ipv4Addr::LOCALHOST.to_string(),
            port: port + 3 * i - 2,
            zone: None,
            roles: None,
            workers: Some(runtime::cores().div_ceil(nodes.into())),
        };
        let own = vec![format!("http://127.0.0.1:{port}")];
        let (sources, signers) = if kind.is_corvid() { (own, Vec::new()) } else { (Vec::new(), own) };
        let nodes = (1..=nodes).map(node).collect();
        let layout = Layout { dir: self.dir.clone(), sources, rpcs: self.rpcs.clone(), signers, nodes, emit: None };
        let (funds_csv, backup) = (registries.funds.clone(), registries.into_backup(chain, kind)?);
        let cluster = ClusterFile { funds_csv, ..found(&layout, &self.archive, backup, "admin").await? };
        let (finality_rpcs, names_finality) = (self.finality_rpcs(), !self.finality_rpcs.is_empty());
        let settings = Settings { profile, port, cluster, finality_rpcs, names_finality };
        dir.write(SETTINGS, serde_json::to_vec_pretty(&settings)?)?;
        Ok((settings, claim))
    }
}

/// Gives the first of some free ports, and a listener just before them. That keeps other demos off while they are unused.
fn claim_ports(nodes: u16) -> Result<(u16, TcpListener)> {
    let claim = |block: u16| {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, block)).ok()?;
        check_ports(block + 1, nodes).ok().map(|()| (block + 1, listener))
    };
    // Below the range that the system hands to outgoing connections.
    let draw = || rand::random_range(10_000..30_000) / PORT_BLOCK * PORT_BLOCK;
    std::iter::repeat_with(draw).take(100).find_map(claim).context("found no free ports")
}

fn check_ports(first: u16, nodes: u16) -> Result<()> {
    (first..=first.checked_add(3 * nodes).context("the ports run past 65535")?).try_for_each(|port| {
        let bound = TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        bound.map(drop).with_context(|| format!("cannot listen on port {port}: choose others with --port"))
    })
}

async fn run(dir: &Directory, settings: Settings, children: &mut Children) -> Result<()> {
    let Settings { profile, port, mut cluster, finality_rpcs, .. } = settings;
    let (program, path) = (cluster.nodes[0].command[0].clone(), |name| dir.join(name).display().to_string());
    let listen = format!("127.0.0.1:{port}");
    let source = if finality_rpcs.is_empty() {
        let corvid =
            [&program, "corvid", "serve", "--profile", &profile, "--dir", &path("corvid"), "--listen", &listen];
        children.spawn(dir, "corvid", &corvid.map(String::from), None)?;
        format!("Corvid is at {}", cluster.corvid)
    } else {
        let command = [&program, "signer", "--key", &path(SIGNER_KEY), "--listen", &listen].map(String::from);
        children.spawn(dir, "signer", &command, Some((signer::ENDPOINTS_VARIABLE, &finality_rpcs.join(" "))))?;
        format!("The chain is at {}, a signer signs what is finalized", cluster.corvid)
    };
    tokio::select! {
        ended = children.next_exit() => bail!(ended),
        () = wait_until(async || tokio::net::TcpStream::connect(&listen).await.is_ok()) => {}
    }
    for node in &mut cluster.nodes {
        node.pid = Some(children.spawn(dir, &node.name, &node.command, None)?);
    }
    for node in &cluster.nodes {
        let client = Client::new(vec![node.http.clone()], cluster.token.clone(), None)?;
        tokio::select! {
            ended = children.next_exit() => bail!(ended),
            () = wait_until(async || client.is_ready().await) => {}
            never = explain_wait(&client) => never,
        }
    }
    // Whoever waits for cluster.json may run a client command at once.
    announce_demo(dir);
    dir.write_cluster(&cluster)?;
    introduce(&cluster, &source)?;

    let client = Client::new(cluster.nodes.iter().map(|node| node.http.clone()).collect(), cluster.token, None)?;
    let mut progress = std::pin::pin!(follow(&client));
    loop {
        tokio::select! {
            ended = children.next_exit() => eprintln!("{ended}"),
            result = &mut progress => return result,
        }
    }
}

async fn wait_until(is_done: impl AsyncFn() -> bool) {
    while !is_done().await {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// A single endpoint on this machine may have been started a moment before the demo.
async fn wait_for_own_node(endpoints: &[String]) -> Result<()> {
    if let [url] = &setup::rpc_urls(endpoints)?[..]
        && ethereum_rpc::is_loopback(url)
    {
        let addresses = url.socket_addrs(|| None)?;
        let listens = async || tokio::net::TcpStream::connect(&addresses[..]).await.is_ok();
        if !listens().await {
            eprintln!("Waiting for {} to listen...", ethereum_rpc::origin(url));
            wait_until(listens).await;
        }
    }
    Ok(())
}

/// A start can wait for good, as for an archive that has been deleted.
async fn explain_wait(client: &Client) -> ! {
    loop {
        tokio::time::sleep(START_PATIENCE).await;
        if let Err(error) = client.bytes(&Call::get("status")).await {
            eprintln!("Still waiting, since {error}");
        }
    }
}

fn introduce(cluster: &ClusterFile, source: &str) -> Result<()> {
    let funds = cluster.funds_csv.as_deref().map(csv::Reader::from_path).transpose()?;
    let first = funds.and_then(|funds| funds.into_records().next()).transpose()?;
    let fund = first.as_ref().and_then(|row| row.get(0)).unwrap_or("--wallet ADDRESS");
    let (node, program) = (&cluster.nodes[0], std::env::args().next().unwrap_or_default());
    println!(
        "{source}, and {} nodes are indexing it. In another terminal, try:

  {program} status
  {program} holdings {fund}
  {program} sql \"select token, count(*), sum(amount) from transfers group by 1 order by 2 desc limit 5\"
  psql {}

The console is at {}/#token={}
Press Ctrl-C to stop.
",
        cluster.nodes.len(),
        node.pg,
        node.http,
        cluster.token
    );
    Ok(())
}

#[derive(Default)]
struct Children {
    /// Each child's standard input, whose closing ends it.
    tethers: Vec<tokio::process::ChildStdin>,
    stopping: tokio::sync::watch::Sender<()>,
    /// Each task reaps one child, and says how it ended.
    exits: JoinSet<String>,
}

impl Children {
    fn spawn(
        &mut self,
        dir: &Directory,
        name: &str,
        command: &[String],
        variable: Option<(&str, &str)>,
    ) -> Result<u32> {
        let (name, path) = (name.to_owned(), dir.join(format!("logs/{name}.log")));
        let log = fs::File::options().create(true).append(true).open(&path)?;
        let mut child = tokio::process::Command::new(&command[0])
            .args(&command[1..])
            .env(TETHER_VARIABLE, "true")
            .envs(variable)
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()?;
        let (pid, mut stopping) = (child.id().context("the child has no process ID")?, self.stopping.subscribe());
        self.tethers.extend(child.stdin.take());
        self.exits.spawn(async move {
            tokio::select! {
                _ = child.wait() => {}
                // Nodes are built to be killed, and this ends a paused one too.
                _ = stopping.changed() => drop(child.kill().await),
            }
            let status = child.wait().await.map_or_else(|error| error.to_string(), |status| status.to_string());
            format!("{name} has stopped ({status}). Its log is {}", path.display())
        });
        Ok(pid)
    }

    async fn next_exit(&mut self) -> String {
        match self.exits.join_next().await {
            Some(ended) => ended.unwrap_or_else(|error| error.to_string()),
            None => std::future::pending().await,
        }
    }

    async fn stop(self) {
        self.stopping.send_replace(());
        self.exits.join_all().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demos_that_start_together_pick_ports_apart() -> Result<()> {
        let claims = (0..40).map(|_| claim_ports(32)).collect::<Result<Vec<_>>>()?;
        let ports = std::collections::BTreeSet::from_iter(claims.iter().flat_map(|(first, _)| *first..=first + 96));
        assert_eq!(ports.len(), 40 * 97);
        Ok(())
    }
}
