//! Look-ups that no registry prepares for: any wallet's holdings and transfers, a transaction, and a page of movements.

use super::{Setup, breakdown, caches::Cached, measure};
use crate::chain::Site;
use crate::check::{Latency, check};
use crate::client::Client;
use crate::cluster::Cluster;
use crate::load::{Kind, Plan, Target};
use crate::oracle::{Asset, Detail, Oracle};
use crate::question::{Question, Subject};
use crate::record::{Recorder, exchanges};
use anyhow::{Context, Result, ensure};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::collections::BTreeMap;
use std::time::Instant;

/// How long the nodes are left to settle, and are watched to learn what they spend unasked: several blocks of the tip.
const IDLE_SECONDS: u64 = 6;

/// Questions from disk that are asked before the cache is emptied again.
const BETWEEN_EVICTIONS: usize = 4;

/// Transactions are cheap, and CPU time is counted in hundredths of a second, so there are this many times more of them.
const TRANSACTIONS_PER_WALLET: usize = 5;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// Wallets a second, in one phase after another. No wallet is asked for twice while the oracle has others.
    #[arg(long, value_delimiter = ',', default_values_t = [100.0, 300.0])]
    rates: Vec<f64>,
    /// Questions of each kind about wallets that are asked one at a time, for each state of the page cache.
    #[arg(long, default_value_t = 40)]
    singles: usize,
    /// The length of each phase.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

pub async fn run(options: &Options, site: &Site) -> Result<()> {
    let (_chain, cluster, oracle) = options.setup.indexed(site, 1).await?;
    run_on(options, &cluster.clients, Some(&cluster), &oracle).await
}

/// Given the `cluster`, it also reports what each look-up costs.
pub async fn run_on(options: &Options, clients: &[Client], cluster: Option<&Cluster>, oracle: &Oracle) -> Result<()> {
    let (mut wallets, mut transactions) = (oracle.sampled_wallets(), oracle.sampled_transactions());
    // The chain's seed alone chooses the subjects, so that two programs are asked the same.
    wallets.shuffle(&mut StdRng::seed_from_u64(0));
    transactions.shuffle(&mut StdRng::seed_from_u64(0));
    ensure!(
        wallets.len() > 2 * options.singles,
        "the oracle has only {} wallets with 20 to 300 transfers",
        wallets.len()
    );
    clients[0].certified(oracle.grid().through).await?;
    let (mut unasked, mut hashes) = (wallets.iter().cloned().cycle(), transactions.into_iter().cycle());
    let states = &[Cached::AsLeft, Cached::Nothing, Cached::Everything][..if cluster.is_some() { 3 } else { 1 }];
    let mut costs = Vec::new();
    for &cached in states {
        let singles = Singles { clients, cluster, oracle, cached };
        if let Some(cluster) = cluster.filter(|_| cached != Cached::AsLeft) {
            cached.arrange(cluster)?;
            super::sleep(IDLE_SECONDS).await?;
        }
        let holdings = unasked.by_ref().take(options.singles).map(|wallet| Subject::Wallet { wallet });
        costs.extend(singles.ask("a wallet's holdings", holdings.collect()).await?);
        let transfers = unasked.by_ref().take(options.singles).map(|wallet| Subject::LastTransfers { wallet });
        costs.extend(singles.ask("its last transfers", transfers.collect()).await?);
        let hashes = hashes.by_ref().take(options.singles * TRANSACTIONS_PER_WALLET);
        costs.extend(singles.ask("a transaction", hashes.map(|hash| Subject::Transaction { hash }).collect()).await?);
    }
    // Last, since what a backfill leaves to do would make it seem larger, and the questions cheaper.
    if let Some(idle_cores) = idle_cores(cluster).await? {
        for Each { name, cpu_ms, wall_ms, megabytes } in costs {
            let own = cpu_ms - idle_cores * wall_ms;
            println!("{name}: {cpu_ms:.2} CPU-ms ({own:.2} without the idle work), {megabytes:.2} MB read");
        }
    }
    let asked = 2 * states.len() * options.singles % wallets.len();
    wallets.rotate_left(asked);
    movements(&clients[0], oracle).await?;
    for &rate in &options.rates {
        let plan = Plan { rate, mix: [(Kind::Wallet, 1.0)].into(), seed: rand::random(), ..Plan::default() };
        let target = Target { wallets: wallets.clone(), ..Target::of_oracle(clients, oracle) };
        let entries = measure(&plan, &target, oracle, super::sleep(options.seconds)).await?;
        let latency = Latency::of(exchanges(&entries).filter(|it| matches!(it.question, Question::Query { .. })));
        println!("different wallets, {rate:.0}/s: {latency}");
        breakdown::unanswered(exchanges(&entries));
        let asked = entries.len() % wallets.len();
        wallets.rotate_left(asked);
    }
    Ok(())
}

/// Questions that are asked one at a time.
struct Singles<'a> {
    clients: &'a [Client],
    cluster: Option<&'a Cluster>,
    oracle: &'a Oracle,
    cached: Cached,
}

impl Singles<'_> {
    async fn ask(&self, name: &str, subjects: Vec<Subject>) -> Result<Option<Each>> {
        let (recorder, count) = (Recorder::default(), subjects.len() as f64);
        let (before, started) = (cost(self.cluster)?, Instant::now());
        for (nth, (subject, client)) in subjects.into_iter().zip(self.clients.iter().cycle()).enumerate() {
            if let (Some(cluster), Cached::Nothing, 0) = (self.cluster, self.cached, nth % BETWEEN_EVICTIONS) {
                self.cached.arrange(cluster)?;
            }
            recorder.ask(client, Question::at(subject, self.oracle.grid().through)).await;
        }
        let (entries, after, seconds) = (recorder.take(), cost(self.cluster)?, started.elapsed().as_secs_f64());
        check(&entries, self.oracle).verdict()?;
        let name = format!("{name}, {}", self.cached.name());
        println!("{name}: {}", Latency::of(exchanges(&entries)));
        breakdown::unanswered(exchanges(&entries));
        Ok(after.zip(before).map(|((cpu, bytes), (cpu_before, bytes_before))| Each {
            name,
            cpu_ms: (cpu - cpu_before) * 1e3 / count,
            wall_ms: seconds * 1e3 / count,
            megabytes: (bytes - bytes_before) / 1e6 / count,
        }))
    }
}

/// What one question of a kind costs on average.
struct Each {
    name: String,
    cpu_ms: f64,
    wall_ms: f64,
    megabytes: f64,
}

/// The cores that the nodes use unasked.
async fn idle_cores(cluster: Option<&Cluster>) -> Result<Option<f64>> {
    let Some((before, _)) = cost(cluster)? else { return Ok(None) };
    super::sleep(IDLE_SECONDS).await?;
    Ok(cost(cluster)?.map(|(after, _)| (after - before) / IDLE_SECONDS as f64))
}

/// The CPU-seconds of all nodes, and the bytes that they have read from files, cached or not.
pub(super) fn cost(cluster: Option<&Cluster>) -> Result<Option<(f64, f64)>> {
    let Some(cluster) = cluster else { return Ok(None) };
    let usage = cluster.nodes.iter().map(|node| node.process.usage()).collect::<Result<Vec<_>>>()?;
    Ok(Some((usage.iter().map(|it| it.cpu_seconds).sum(), usage.iter().map(|it| it.bytes_read as f64).sum())))
}

/// Pages through the median fund's movements, whose last balances must be its holdings.
async fn movements(client: &Client, oracle: &Oracle) -> Result<()> {
    if oracle.detail() == Detail::Brief {
        println!("movements are not asked for, since a brief oracle cannot judge them");
        return Ok(());
    }
    let (block, mut funds) = (oracle.grid().through, oracle.owners());
    funds.sort_by_cached_key(|fund| oracle.most_rows(fund, block));
    let fund = funds.get(funds.len() / 2).context("the chain has no funds")?;
    let mut query = vec![("fund", fund.clone()), ("at", block.to_string())];
    let (mut balances, mut pages) = (BTreeMap::new(), Vec::new());
    loop {
        let started = Instant::now();
        let page = client.get("/v1/movements", &query).await?.ok()?;
        let rows = page["movements"].as_array().context("a page has no `movements`")?;
        pages.push((started.elapsed(), rows.len()));
        let text = |value: &serde_json::Value| value.as_str().unwrap_or_default().to_owned();
        balances.extend(rows.iter().map(|row| (Asset::cells_of(row), text(&row["balance"]))));
        let Some(next) = page["next"].as_str() else { break };
        query = vec![("cursor", next.to_owned())];
    }
    balances.retain(|_, balance| balance != "0");
    let expected = oracle.holdings(fund, block).into_iter().flatten();
    let expected = expected.map(|(asset, balance)| (asset.to_string(), balance.to_string()));
    ensure!(balances == expected.collect(), "the run is void: the movements of {fund} do not end at its holdings");
    pages.sort_unstable();
    let ((median, rows), (worst, _)) = (pages[pages.len() / 2], pages[pages.len() - 1]);
    println!("movements of {fund}: {} pages, median {median:.1?} for {rows} rows, worst {worst:.1?}", pages.len());
    Ok(())
}
