//! Hundreds of imports and corrections, a giant fund and an ABI arrive while analysts ask, and a node is killed.
//!
//! Each import gives its fund a new choice of the oracle's sampled wallets, so no sum that the cluster has can answer for it.

use super::{Setup, breakdown, caches::from_disk, measure};
use crate::chain::Site;
use crate::check::Latency;
use crate::client::{Client, Roaming};
use crate::cluster::Cluster;
use crate::load::{Kind, Plan, Target};
use crate::oracle::Oracle;
use crate::question::{Answer, Outcome, Question, Subject};
use crate::record::{exchanges, now};
use crate::wait::within;
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use std::time::{Duration, Instant};

/// The share of the questions that are about wallets of no fund.
const WALLET_SHARE: f64 = 0.1;

/// The most wallets of an ordinary import. Each power of ten up to it is as likely.
const ORDINARY_WALLETS: f64 = 2000.0;

/// The targets: for the slowest ordinary import, for the giant, and for the p99 of the other funds' holdings.
const IMPORT_TARGET: Duration = Duration::from_secs(1);
const GIANT_TARGET: Duration = Duration::from_secs(5);
const P99_TARGET: Duration = Duration::from_millis(50);

const CALL_LIMIT: Duration = Duration::from_secs(30);
const ANSWER_LIMIT: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// New funds, each imported alone and then corrected once.
    #[arg(long, default_value_t = 150)]
    imports: u32,
    /// The wallets of the giant fund, if the oracle has so many. One that has a giant of its own gives that.
    #[arg(long, default_value_t = 40_000)]
    giant: usize,
    /// The time over which they arrive.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Analysts' questions a second.
    #[arg(long, default_value_t = 300.0)]
    rate: f64,
}

/// The last node is killed halfway, and takes no questions.
pub async fn run(options: &Options, site: &Site) -> Result<()> {
    let (_chain, cluster, oracle) = options.setup.indexed(site, u64::MAX).await?;
    let (_, clients) = cluster.clients.split_last().context("there is no node")?;
    from_disk(&cluster, run_on(options, clients, Some(&cluster), &oracle)).await
}

pub async fn run_on(options: &Options, clients: &[Client], cluster: Option<&Cluster>, oracle: &Oracle) -> Result<()> {
    clients[0].certified(oracle.grid().through).await?;
    let target = Target::of_oracle(clients, oracle);
    let importer = Importer { nodes: Roaming::new(clients)?, oracle, wallets: &target.sample.wallets };
    let giant_fund = oracle.giant().map_or_else(|| importer.choose(options.giant), Ok)?;
    let (run, giant_wallets) = (rand::random::<u32>(), giant_fund.0.len());
    let at = |share: f64| tokio::time::sleep(Duration::from_secs(options.seconds).mul_f64(share));
    let onboard = async |nth: u32| {
        at(f64::from(nth) / f64::from(options.imports)).await;
        let [first, second] = [(); 2].map(|()| importer.choose(ORDINARY_WALLETS.powf(rand::random()) as usize));
        let name = format!("new-{run:08x}-{nth}");
        anyhow::Ok([importer.import(first?, &name).await?, importer.import(second?, &name).await?])
    };
    let others = async {
        at(0.25).await;
        let abi = format!(r#"[{{"type": "event", "name": "Onboarded{run}", "inputs": []}}]"#);
        let add = async |client: &Client| {
            client.upload("/v1/abis", &[("name", format!("abi{run}"))], abi.clone().into()).await?.ok()
        };
        within(ANSWER_LIMIT, "the ABI to be taken", || importer.nodes.ask(add)).await?;
        let kill = async {
            at(0.25).await;
            cluster.and_then(|cluster| cluster.nodes.last()).inspect(|node| node.process.kill());
        };
        let name = format!("giant-{run:08x}");
        let waited = tokio::join!(importer.import(giant_fund, &name), kill).0?;
        println!("the giant of {giant_wallets} wallets answerable after {waited:.2?}");
        Ok(waited)
    };
    let funds = if oracle.judges_first_pages() { Kind::FirstHoldings } else { Kind::Holdings };
    let mix = [(funds, 1.0 - WALLET_SHARE), (Kind::Wallet, WALLET_SHARE)].into();
    let plan = Plan { rate: options.rate, mix, seed: rand::random(), ..Plan::default() };
    let (mut slowest, mut giant) = (Duration::ZERO, Duration::ZERO);
    let ordinary = async {
        let mut waits = try_join_all((0..options.imports).map(onboard)).await?.concat();
        waits.sort_unstable();
        let (median, worst) = (waits[waits.len() / 2], waits[waits.len() - 1]);
        println!("{} imports answerable after: median {median:.2?}, worst {worst:.2?}", waits.len());
        anyhow::Ok(worst)
    };
    let imports = async { tokio::try_join!(ordinary, others).map(|waits| (slowest, giant) = waits) };
    let started = now();
    let entries = measure(&plan, &target, oracle, imports).await?;
    let [funds, _] = [("other funds", true), ("wallets", false)].map(|(name, of_funds)| {
        let is_one = |subject: &Subject| matches!(subject, Subject::Wallet { .. }) != of_funds;
        let asked =
            exchanges(&entries).filter(|it| matches!(&it.question, Question::Query { subject, .. } if is_one(subject)));
        let asked: Vec<_> = asked.collect();
        let latency = Latency::of(asked.iter().copied());
        println!("{name} meanwhile: {latency}");
        breakdown::unanswered(asked.iter().copied());
        if of_funds && latency.quantile(0.99) > P99_TARGET.as_secs_f64() {
            breakdown::by_second(&asked, started);
        }
        latency
    });
    let verdict = |is_met| if is_met { "met" } else { "MISSED" };
    println!("each ordinary fund within {IMPORT_TARGET:?}: {}", verdict(slowest <= IMPORT_TARGET));
    println!("the giant within {GIANT_TARGET:?}: {}", verdict(giant <= GIANT_TARGET));
    println!("other funds' p99 within {P99_TARGET:?}: {}", verdict(funds.quantile(0.99) <= P99_TARGET.as_secs_f64()));
    Ok(())
}

struct Importer<'a> {
    nodes: Roaming,
    oracle: &'a Oracle,
    wallets: &'a [String],
}

impl Importer<'_> {
    /// Up to so many wallets, and the right answer about their holdings.
    fn choose(&self, wallets: usize) -> Result<(Vec<String>, Answer)> {
        let wallets = Vec::from_iter(self.wallets.choose_multiple(&mut rand::rng(), wallets).cloned());
        let answer = self.oracle.answer_for_new_fund(&wallets).context("the oracle knows its sample")?;
        Ok((wallets, answer))
    }

    /// Gives `name` the wallets, and times from then until its whole holdings come back.
    async fn import(&self, (wallets, expected): (Vec<String>, Answer), name: &str) -> Result<Duration> {
        let rows = wallets
            .iter()
            .fold("fund,wallet\n".to_owned(), |rows, wallet| rows + name + "," + wallet + "\n")
            .into_bytes();
        let (block, started) = (self.oracle.grid().through, Instant::now());
        let import =
            async |client: &Client| client.with_timeout(CALL_LIMIT).upload("/v1/funds", &[], rows.clone()).await?.ok();
        within(ANSWER_LIMIT, "an import", || self.nodes.ask(import)).await?;
        let question = Question::at(Subject::Holdings { owner: name.into() }, block);
        let ask = async |client: &Client| {
            let reply = question.send(&client.with_timeout(CALL_LIMIT)).await?;
            ensure!(reply.status == 200, "{:?}", reply.read());
            Ok(reply)
        };
        let reply = within(ANSWER_LIMIT, "a new fund's holdings", || self.nodes.ask(ask)).await?;
        let waited = started.elapsed();
        let outcome = tokio::task::spawn_blocking(move || question.outcome(Ok(reply))).await?;
        let expected = Outcome::Answer(expected);
        ensure!(outcome == expected, "the run is void: {name} gave {outcome:?}, not {expected:?}");
        Ok(waited)
    }
}
