//! Hundreds of imports and corrections, a giant fund and an ABI arrive while analysts ask, and a node is killed.
//!
//! Each new fund is a known one under another name, and a correction gives it the rows of a second, so the oracle judges all.

use super::new_fund::FundsFile;
use super::{Setup, breakdown, measure};
use crate::chain::Site;
use crate::check::Latency;
use crate::client::{Client, Roaming};
use crate::cluster::Cluster;
use crate::load::{Kind, Plan, Target};
use crate::oracle::Oracle;
use crate::question::{Outcome, Question, Subject};
use crate::record::{exchanges, now};
use crate::wait::within;
use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use std::path::Path;
use std::time::{Duration, Instant};

/// The share of the questions that are about wallets of no fund.
const WALLET_SHARE: f64 = 0.1;

/// The funds above this share of all, by tokens held, are not ordinary ones.
const ORDINARY_SHARE: f64 = 0.9;

/// The targets: for the slowest ordinary import, and for the p99 of the other funds' holdings.
const IMPORT_TARGET: Duration = Duration::from_secs(10);
const P99_TARGET: Duration = Duration::from_millis(100);

const CALL_LIMIT: Duration = Duration::from_secs(30);
const ANSWER_LIMIT: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// New funds, each imported alone and then corrected once.
    #[arg(long, default_value_t = 150)]
    imports: u32,
    /// The time over which they arrive.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Analysts' questions a second.
    #[arg(long, default_value_t = 300.0)]
    rate: f64,
}

/// The last node is killed halfway, and takes no questions.
pub async fn run(options: &Options, site: &Site) -> Result<()> {
    let (chain, cluster, oracle) = options.setup.indexed(site, 64).await?;
    let (_, clients) = cluster.clients.split_last().context("there is no node")?;
    run_on(options, clients, Some(&cluster), &oracle, &chain.description.funds_csv).await
}

pub async fn run_on(
    options: &Options,
    clients: &[Client],
    cluster: Option<&Cluster>,
    oracle: &Oracle,
    funds_file: &Path,
) -> Result<()> {
    let (block, mut funds) = (oracle.grid().through, oracle.owners());
    clients[0].certified(block).await?;
    funds.sort_by_cached_key(|fund| oracle.most_rows(fund, block));
    let giant = funds.last().context("the chain has no funds")?.clone();
    let ordinary = &funds[..(funds.len() as f64 * ORDINARY_SHARE).ceil() as usize];
    let (importer, run) =
        (Importer { nodes: Roaming::new(clients)?, oracle, file: FundsFile::read(funds_file)? }, rand::random::<u32>());
    let at = |share: f64| tokio::time::sleep(Duration::from_secs(options.seconds).mul_f64(share));
    let onboard = async |nth: u32| {
        at(f64::from(nth) / f64::from(options.imports)).await;
        let [first, second] = [(); 2].map(|()| ordinary.choose(&mut rand::rng()).expect("there is a fund"));
        let name = format!("new-{run:08x}-{nth}");
        anyhow::Ok([importer.import(first, &name).await?, importer.import(second, &name).await?])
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
        tokio::join!(importer.import(&giant, &name), kill).0
    };
    let mix = [(Kind::Holdings, 1.0 - WALLET_SHARE), (Kind::Wallet, WALLET_SHARE)].into();
    let plan = Plan { rate: options.rate, mix, seed: rand::random(), ..Plan::default() };
    let target = Target { funds: ordinary.to_vec(), ..Target::of_oracle(clients, oracle) };
    let mut slowest = Duration::ZERO;
    let imports = async {
        let (waits, giant) = tokio::try_join!(try_join_all((0..options.imports).map(onboard)), others)?;
        let mut waits = waits.concat();
        waits.sort_unstable();
        let (median, worst) = (waits[waits.len() / 2], waits[waits.len() - 1]);
        println!(
            "{} imports answerable after: median {median:.2?}, worst {worst:.2?}; the giant {giant:.2?}",
            waits.len()
        );
        slowest = worst;
        Ok(())
    };
    let started = now();
    let entries = measure(&plan, &target, oracle, imports).await?;
    let [funds, _] = [("other funds", true), ("wallets", false)].map(|(name, of_funds)| {
        let is_one = |subject: &Subject| matches!(subject, Subject::Holdings { .. }) == of_funds;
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
    println!("other funds' p99 within {P99_TARGET:?}: {}", verdict(funds.quantile(0.99) <= P99_TARGET.as_secs_f64()));
    Ok(())
}

struct Importer<'a> {
    nodes: Roaming,
    oracle: &'a Oracle,
    file: FundsFile,
}

impl Importer<'_> {
    /// Gives `name` the rows of `fund`, and times from then until its holdings come back.
    async fn import(&self, fund: &str, name: &str) -> Result<Duration> {
        let (block, rows, started) = (self.oracle.grid().through, self.file.copy(fund, name)?, Instant::now());
        let import =
            async |client: &Client| client.with_timeout(CALL_LIMIT).upload("/v1/funds", &[], rows.clone()).await?.ok();
        within(ANSWER_LIMIT, "an import", || self.nodes.ask(import)).await?;
        let question = Question::at(Subject::Holdings { owner: name.into() }, block);
        let ask = async |client: &Client| match question.ask(&client.with_timeout(CALL_LIMIT)).await {
            Outcome::Answer(answer) => Ok(answer),
            other => bail!("{other:?}"),
        };
        let answer = within(ANSWER_LIMIT, "a new fund's holdings", || self.nodes.ask(ask)).await?;
        let expected = self.oracle.answer(&Subject::Holdings { owner: fund.into() }, block);
        ensure!(Some(&answer) == expected.as_ref(), "the run is void: {name} gave {answer:?}, not {expected:?}");
        Ok(started.elapsed())
    }
}
