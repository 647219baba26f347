//! The load that a large cluster is built for: many analysts, who ask about funds, other wallets and transactions.

use super::device::Device;
use super::faults::{Bench, Fault, Victim};
use super::{Setup, breakdown, caches::from_disk, measure, wallets};
use crate::chain::Site;
use crate::check::{Latency, Timing};
use crate::client::Client;
use crate::cluster::Cluster;
use crate::load::{Kind, Plan, Target};
use crate::oracle::Oracle;
use crate::question::{Question, Subject};
use crate::record::{Exchange, exchanges, now};
use crate::rpc::Rpc;
use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;

/// Each kind's share of the questions. Half are about wallets in no fund.
const MIX: [(Kind, f64); 7] = [
    (Kind::FirstHoldings, 0.4),
    (Kind::Wallet, 0.24),
    (Kind::PopularWallet, 0.15),
    (Kind::BusyWallet, 0.01),
    (Kind::Statement, 0.05),
    (Kind::Movements, 0.05),
    (Kind::Transaction, 0.1),
];

const USERS_ADDED_AT_ONCE: usize = 32;

/// With more open at once, as during a restart, a client that may have 20,000 files would run out of them.
const CONNECTIONS: usize = 12_000;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// Questions a second.
    #[arg(long, default_value_t = 2000.0)]
    rate: f64,
    /// Scans of a long span a second, beside them.
    #[arg(long, default_value_t = 0.5)]
    scans: f64,
    /// The analysts, who are added to the cluster and stay there.
    #[arg(long, default_value_t = 1000)]
    users: usize,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Leaves out these kinds of question. The others keep their rates.
    #[arg(long, value_delimiter = ',')]
    without: Vec<Kind>,
    /// Corvid replicas, whose checkpoints lag is measured from.
    #[arg(long, value_delimiter = ',')]
    source: Vec<String>,
    /// Prints each second's latency and each checkpoint's lag, and not only the worst.
    #[arg(long)]
    timeline: bool,
    /// Does each of these to each of the victims for --seconds, and times the other nodes.
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    #[arg(long, value_delimiter = ',', default_value = "leader,tip-owner,other", requires = "faults")]
    victims: Vec<Victim>,
}

impl Options {
    /// A brief oracle can judge only a fund's whole holdings, until it has learnt their first pages.
    fn plan(&self, oracle: &Oracle) -> Plan {
        let mix = MIX.map(|(kind, share)| (kind, share * self.rate)).into_iter().chain([(Kind::Scan, self.scans)]);
        let mut mix = BTreeMap::from_iter(mix.filter(|(kind, _)| !self.without.contains(kind)));
        if !oracle.judges_first_pages()
            && let Some(rate) = mix.remove(&Kind::FirstHoldings)
        {
            mix.insert(Kind::Holdings, rate);
        }
        Plan { rate: mix.values().sum(), mix, seed: rand::random(), connections: Some(CONNECTIONS), ..Plan::default() }
    }
}

/// The load begins as soon as the history is indexed.
pub async fn run(options: &Options, site: &Site) -> Result<()> {
    let (_chain, cluster, oracle) = options.setup.indexed(site, u64::MAX).await?;
    from_disk(&cluster, run_on(options, &cluster.clients, Some(&cluster), &oracle)).await?;
    if options.faults.is_empty() {
        return Ok(());
    }
    let bench = Bench {
        cluster: &cluster,
        oracle: &oracle,
        target: &Target::of_oracle(&analysts(&cluster.clients, options.users).await?, &oracle),
        zones: options.setup.zones.map_or(cluster.nodes.len(), usize::from),
        seconds: options.seconds,
        has_timeline: options.timeline,
        is_timed,
    };
    for &fault in &options.faults {
        for &victim in &options.victims {
            from_disk(&cluster, bench.run(&options.plan(&oracle), fault, victim)).await?;
        }
    }
    Ok(())
}

/// Given the `cluster`, it also reports what a question costs.
pub async fn run_on(options: &Options, clients: &[Client], cluster: Option<&Cluster>, oracle: &Oracle) -> Result<()> {
    ensure!(cluster.is_some() || options.faults.is_empty(), "--faults cannot be used with --url");
    clients[0].certified(oracle.grid().through).await?;
    let sources = options.source.iter().map(|url| Rpc::new(url)).collect::<Result<_>>()?;
    let target = Target { sources, ..Target::of_oracle(&analysts(clients, options.users).await?, oracle) };
    let device = || cluster.and_then(|cluster| Device::under(&cluster.nodes[0].dir));
    let (started, before, device_before) = (now(), wallets::cost(cluster)?, device());
    println!(
        "{} analysts ask {:.0} questions a second from {started:.3}, in Unix time",
        options.users,
        options.plan(oracle).rate
    );
    let (mut after, mut device_after) = (None, None);
    // A node that was killed meanwhile has no CPU time to read, and the latencies still count.
    let note_costs = |()| (after, device_after) = (wallets::cost(cluster).ok().flatten(), device());
    let ended = async { super::sleep(options.seconds).await.map(note_costs) };
    let entries = measure(&options.plan(oracle), &target, oracle, ended).await?;
    for (kind, group) in breakdown::grouped(exchanges(&entries), kind) {
        println!("  {kind:>13}: {}", Latency::of(group.iter().copied()));
        breakdown::time_spent(&group);
        breakdown::outage(&group, started);
        breakdown::unanswered(group.into_iter());
    }
    let questions = Vec::from_iter(exchanges(&entries).filter(|it| is_timed(it)));
    println!("  {:>13}: {}", "all but scans", Latency::of(questions.iter().copied()));
    breakdown::time_spent(&questions);
    breakdown::by_size(&questions, oracle);
    breakdown::worst_second(&questions, started);
    if options.timeline {
        breakdown::by_second(&questions, started);
        breakdown::lags(&entries, started);
    }
    print!("{}", Timing::of(&entries));
    if let Some(((cpu, _), (cpu_before, _))) = after.zip(before) {
        let each = (cpu - cpu_before) * 1e3 / questions.len() as f64;
        println!("  {each:.2} CPU-ms for each question, with the scans and the tip");
    }
    if let Some((after, before)) = device_after.zip(device_before) {
        println!("  {}", after.since(&before, questions.len()));
    }
    Ok(())
}

fn is_timed(exchange: &Exchange) -> bool {
    kind(exchange).is_some_and(|kind| kind != "scans")
}

fn kind(exchange: &Exchange) -> Option<&'static str> {
    let Question::Query { subject, at, .. } = &exchange.question else { return None };
    Some(match subject {
        // It only times lag.
        Subject::EventCount { from } if Some(*from) == *at => return None,
        Subject::Holdings { .. } | Subject::FirstHoldings { .. } => "funds",
        Subject::Wallet { .. } => "other wallets",
        Subject::Statement { .. } => "statements",
        Subject::Movements { .. } => "movements",
        Subject::Transaction { .. } => "transactions",
        _ => "scans",
    })
}

/// Adds so many analysts, and gives a client of every node for each.
pub async fn analysts(clients: &[Client], count: usize) -> Result<Vec<Client>> {
    let run: u32 = rand::random();
    let add = async |nth| clients[0].add_analyst(&format!("analyst-{run:08x}-{nth}")).await;
    let tokens: Vec<_> = stream::iter(0..count).map(add).buffer_unordered(USERS_ADDED_AT_ONCE).try_collect().await?;
    Ok(tokens.iter().flat_map(|token| clients.iter().map(|client| client.with_token(token))).collect())
}
