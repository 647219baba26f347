//! What one look-up costs that no registry prepares for: any wallet's holdings, statement and movements, and a transaction.

use super::caches::{Cached, from_disk};
use super::{Setup, breakdown, measure};
use crate::chain::Site;
use crate::check::{Latency, check};
use crate::client::Client;
use crate::cluster::Cluster;
use crate::load::{Kind, Plan, Target};
use crate::oracle::{Asset, Detail, Oracle};
use crate::question::{Question, Subject};
use crate::record::{Exchange, Recorder, exchanges};
use anyhow::{Context, Result, ensure};
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

/// How long the nodes are left to settle, and are watched to learn what they spend unasked: several blocks of the tip.
const IDLE_SECONDS: u64 = 6;

/// Questions from disk that are asked before the cache is emptied again.
const BETWEEN_EVICTIONS: usize = 4;

/// The wallets that are asked about one at a time, by their places among all, from the quietest.
const SIZES: [(&str, Range<f64>); 2] = [("the median wallet", 0.45..0.55), ("the 99th percentile", 0.985..0.995)];

/// Those questions are about blocks that have over this share of history's events, so that little of a wallet's lies beyond.
const LEAST_HISTORY: f64 = 0.9;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// Wallets a second, in one phase after another.
    #[arg(long, value_delimiter = ',', default_values_t = [100.0, 300.0])]
    rates: Vec<f64>,
    /// The most questions of each kind that are asked one at a time. Fewer are, if they take longer than a phase.
    #[arg(long, default_value_t = 200)]
    singles: usize,
    /// Also asks those with all of the stores' files in the page cache.
    #[arg(long)]
    from_memory: bool,
    /// The length of each phase.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

pub async fn run(options: &Options, site: &Site) -> Result<()> {
    let (_chain, cluster, oracle) = options.setup.indexed(site, u64::MAX).await?;
    run_on(options, &cluster.clients, Some(&cluster), &oracle).await
}

/// Given the `cluster`, it also reports what each look-up costs.
pub async fn run_on(options: &Options, clients: &[Client], cluster: Option<&Cluster>, oracle: &Oracle) -> Result<()> {
    clients[0].certified(oracle.grid().through).await?;
    // The chain's seed alone chooses the subjects, so that two programs are asked the same.
    let (mut rng, mut costs) = (StdRng::seed_from_u64(0), Vec::new());
    for cached in [Cached::Nothing].into_iter().chain(options.from_memory.then_some(Cached::Everything)) {
        if let Some(cluster) = cluster {
            cached.arrange(cluster)?;
            super::sleep(IDLE_SECONDS).await?;
        }
        let singles = Singles { clients, cluster, oracle, cached, seconds: options.seconds };
        for (name, questions) in single_questions(oracle, options.singles, &mut rng)? {
            costs.extend(singles.ask(&name, questions).await?);
        }
    }
    // Last, since what a backfill leaves to do would make it seem larger, and the questions cheaper.
    if let Some(idle_cores) = idle_cores(cluster).await? {
        for Each { name, cpu_ms, wall_ms, megabytes } in costs {
            let own = cpu_ms - idle_cores * wall_ms;
            println!("{name}: {cpu_ms:.2} CPU-ms ({own:.2} without the idle work), {megabytes:.2} MB read");
        }
    }
    movements(&clients[0], oracle).await?;
    for &rate in &options.rates {
        let plan = Plan { rate, mix: [(Kind::Wallet, 1.0)].into(), seed: rand::random(), ..Plan::default() };
        let target = Target::of_oracle(clients, oracle);
        let phase = measure(&plan, &target, oracle, super::sleep(options.seconds));
        let entries = match cluster {
            Some(cluster) => from_disk(cluster, phase).await?,
            None => phase.await?,
        };
        let latency = Latency::of(exchanges(&entries).filter(|it| matches!(it.question, Question::Query { .. })));
        println!("different wallets, {rate:.0}/s: {latency}");
        breakdown::unanswered(exchanges(&entries));
    }
    Ok(())
}

/// Up to `count` questions of each kind, with its name. No two about an ordinary wallet are about the same, if it has enough.
fn single_questions(oracle: &Oracle, count: usize, rng: &mut StdRng) -> Result<Vec<(String, Vec<Question>)>> {
    let (wallets, blocks, end) = (oracle.sampled_wallets(), oracle.marks_by_events(1000), oracle.grid().through);
    let busiest = wallets.last().context("the oracle has no wallets")?;
    let (early, late) = blocks.split_at((blocks.len() as f64 * LEAST_HISTORY) as usize);
    let mut between = |subject: &dyn Fn(u64) -> Subject| {
        let [after, at] = [early, late].map(|blocks| *blocks.choose(rng).expect("there are blocks"));
        Question::at(subject(if after < at { after + 1 } else { 0 }), at)
    };
    let place = |share: f64| (wallets.len() - 1) as f64 * share;
    let sizes = SIZES.map(|(name, shares)| (name, &wallets[place(shares.start) as usize..=place(shares.end) as usize]));
    let mut kinds = Vec::new();
    for (size, group) in sizes.into_iter().chain([("the busiest wallet", std::slice::from_ref(busiest))]) {
        let size = format!("{size} ({} legs)", oracle.legs(&group[group.len() / 2]).unwrap_or(0));
        let mut group = group.to_vec();
        group.sort_unstable();
        let mut unasked = group.iter().cycle();
        let mut ask = |name: &str, question: &mut dyn FnMut(&String) -> Question| {
            kinds.push((format!("{size}, {name}"), unasked.by_ref().take(count).map(question).collect()));
        };
        ask("holdings", &mut |it| between(&|_| Subject::Wallet { wallet: it.clone() }));
        ask("statement", &mut |it| between(&|from| Subject::Statement { wallet: it.clone(), from }));
        ask("100 movements", &mut |it| between(&|from| Subject::Movements { wallet: it.clone(), from }));
        ask("last transfers in SQL", &mut |it| Question::at(Subject::LastTransfers { wallet: it.clone() }, end));
    }
    if let Some(owner) = oracle.largest_owner().filter(|_| oracle.detail() == Detail::Full) {
        let first_page = |_| between(&|_| Subject::FirstHoldings { owner: owner.into() });
        kinds.push(("the largest fund, first page".into(), (0..count).map(first_page).collect()));
        let name = format!("the largest fund, all of about {} rows", oracle.most_rows(owner, end).unwrap_or(0));
        kinds.push((name, (0..count).map(|_| between(&|_| Subject::Holdings { owner: owner.into() })).collect()));
    }
    let transaction = |hash: &String| Question::at(Subject::Transaction { hash: hash.clone() }, end);
    kinds.push((
        "a transaction".into(),
        oracle.sampled_transactions().choose_multiple(rng, count).map(transaction).collect(),
    ));
    Ok(kinds)
}

/// Questions that are asked one at a time.
struct Singles<'a> {
    clients: &'a [Client],
    cluster: Option<&'a Cluster>,
    oracle: &'a Oracle,
    cached: Cached,
    seconds: u64,
}

impl Singles<'_> {
    /// A question that is not ready is asked again, and costs all that it took.
    async fn ask(&self, name: &str, questions: Vec<Question>) -> Result<Option<Each>> {
        let (recorder, mut entries, mut waits) = (Recorder::default(), Vec::new(), Vec::new());
        let (before, started) = (cost(self.cluster)?, Instant::now());
        for (nth, (question, client)) in questions.into_iter().zip(self.clients.iter().cycle()).enumerate() {
            if let (Some(cluster), Cached::Nothing, 0) = (self.cluster, self.cached, nth % BETWEEN_EVICTIONS) {
                self.cached.arrange(cluster)?;
            }
            recorder.insist(client, question).await?;
            let attempts = recorder.take();
            let (first, last) = exchanges(&attempts).next().zip(exchanges(&attempts).last()).context("it was asked")?;
            waits.push(Exchange { due: first.due, ..last.clone() });
            entries.extend(attempts);
            if started.elapsed().as_secs() >= self.seconds {
                break;
            }
        }
        let count = waits.len() as f64;
        let (after, seconds) = (cost(self.cluster)?, started.elapsed().as_secs_f64());
        check(&entries, self.oracle).verdict()?;
        let name = format!("{name}, {}", self.cached.name());
        println!("{name}: {}", Latency::of(waits.iter()));
        breakdown::time_spent(&Vec::from_iter(&waits));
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
