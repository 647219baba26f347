//! Benchmarks on real node processes. Each checks every answer that it counts.

pub mod ageing;
pub mod backfill;
mod breakdown;
mod caches;
pub mod cold;
mod device;
mod faults;
mod features;
pub mod gap;
pub mod mixed;
pub mod new_fund;
pub mod onboarding;
pub mod overload;
pub mod queries;
pub mod wallets;

use crate::chain::{Chain, Site};
use crate::check::check;
use crate::cluster::{Cluster, NodeSpec};
use crate::load::{Load, Plan, Target};
use crate::oracle::{Detail, Grid, Oracle};
use crate::record::{Entry, Recorder};
use crate::wait::{PATIENCE, require, within};
use anyhow::{Context, Result};
use corvid_sim::Simulator;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

/// How long a backfill may take before it counts as stuck.
const BACKFILL_LIMIT: Duration = Duration::from_secs(3600);

/// The full chain's average, which `--events` keeps to.
const EVENTS_PER_BLOCK: u64 = 244;

/// The default chain of the benchmarks that time questions, and that of the others.
const DENSE: &str = include_str!("../../../../benchmarks/profiles/dense.toml");
const PLAIN: &str = "item_flows = true";

/// An oracle follows so many wallets of no fund. That is enough for a fund of 40,000.
pub const SAMPLED_WALLETS: usize = 50_000;

/// The chain and the cluster that a benchmark runs on.
#[derive(Clone, Debug, clap::Args)]
pub struct Setup {
    /// A Corvid profile's name or file. With --seed or --events it must be a file [default for `wallets`, `mixed`,
    /// `queries` and `onboarding`: benchmarks/profiles/dense.toml].
    #[arg(long)]
    profile: Option<PathBuf>,
    /// Replaces the profile's seed.
    #[arg(long)]
    seed: Option<u32>,
    /// Replaces the size of the profile's history, at 244 events a block.
    #[arg(long)]
    events: Option<u64>,
    /// Nodes with every role.
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// Zones, which those nodes take in turn.
    #[arg(long)]
    zones: Option<NonZeroUsize>,
    /// Workers on each of those nodes [default: the product's].
    #[arg(long)]
    workers: Option<usize>,
    /// Further processes that have one worker and no other role.
    #[arg(long, default_value_t = 0)]
    worker_nodes: usize,
    /// Corvid replicas.
    #[arg(long, default_value_t = 1)]
    sources: usize,
}

impl Setup {
    fn profile(&self, site: &Site, default: &str) -> Result<PathBuf> {
        let mut profile: toml::Table = match &self.profile {
            Some(profile) if self.seed.is_none() && self.events.is_none() => return Ok(profile.clone()),
            Some(file) => std::fs::read_to_string(file).context("--profile is not a readable file")?.parse()?,
            None => default.parse()?,
        };
        if let Some(seed) = self.seed {
            profile.insert("seed".into(), seed.into());
        }
        if let Some(events) = self.events {
            profile.insert("history_events".into(), i64::try_from(events)?.into());
            profile.insert("history_blocks".into(), i64::try_from(events.div_ceil(EVENTS_PER_BLOCK))?.into());
        }
        site.write("profile.toml", &profile.to_string())
    }

    fn chain(&self, site: &Site, default_profile: &str) -> Result<Chain> {
        Chain::prepare(site, self.profile(site, default_profile)?, "127.0.0.1", self.sources)
    }

    /// A chain and a cluster, neither of them started.
    fn prepare(&self, site: &Site, default_profile: &str) -> Result<(Chain, Cluster)> {
        let chain = self.chain(site, default_profile)?;
        let spec = |nth: usize| {
            let workers = self.workers.map(|workers| format!("workers={workers}"));
            let zone = self.zones.map(|zones| format!("zone=z{}", nth % zones));
            NodeSpec::on_loopback(&Vec::from_iter(workers.into_iter().chain(zone)).join(","))
        };
        let mut specs = Vec::from_iter((0..self.nodes).map(spec));
        specs.extend(vec![NodeSpec::on_loopback("roles=worker,workers=1"); self.worker_nodes]);
        let cluster = Cluster::init(site, &chain, &specs)?;
        Ok((chain, cluster))
    }

    /// A running cluster that has certified and indexed the history, and an oracle of about `marks` blocks.
    async fn indexed(&self, site: &Site, marks: u64) -> Result<(Chain, Cluster, Oracle)> {
        let (chain, cluster) = self.prepare(site, DENSE)?;
        let oracle = start_and_index(&chain, &cluster, marks).await?;
        Ok((chain, cluster, oracle))
    }
}

/// Starts both, and waits until the history is certified and indexed. Gives an oracle of about `marks` blocks.
async fn start_and_index(chain: &Chain, cluster: &Cluster, marks: u64) -> Result<Oracle> {
    let oracle = history_oracle(chain, marks, SAMPLED_WALLETS)?;
    chain.start().await?;
    cluster.start()?;
    until_indexed(chain, cluster).await?;
    Ok(oracle)
}

async fn until_indexed(chain: &Chain, cluster: &Cluster) -> Result<()> {
    let indexed = || async {
        cluster.certified(chain.history_end()).await?;
        require(cluster.status().await?.index_backlog == 0, "there is a backlog")
    };
    within(BACKFILL_LIMIT, "history to be indexed", indexed).await
}

/// Runs a load until `until` is done and some query has been answered, and gives its record. A wrong answer is an error.
async fn measure(
    plan: &Plan,
    target: &Target,
    oracle: &Oracle,
    until: impl Future<Output = Result<()>>,
) -> Result<Vec<Entry>> {
    let recorder = Recorder::default();
    let load = Load::start(plan, target, &recorder)?;
    until.await?;
    within(PATIENCE, "an answer", || async { require(recorder.has_an_answer(), "there is none") }).await?;
    load.finish().await?;
    let entries = recorder.take();
    check(&entries, oracle).verdict()?;
    Ok(entries)
}

async fn sleep(seconds: u64) -> Result<()> {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
    Ok(())
}

/// An oracle of a chain's history, from the generator, that knows about `marks` blocks and up to so many `wallets`.
pub fn history_oracle(chain: &Chain, marks: u64, wallets: usize) -> Result<Oracle> {
    let simulator = Simulator::load(&chain.profile, &chain.state_dir)?;
    let grid = Grid::spread(simulator.history_blocks(), marks);
    Oracle::from_generator(&simulator, chain.funds()?, grid, Detail::Full, wallets)
}
