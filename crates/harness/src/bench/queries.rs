//! Holdings latency under an open-loop load, beside scans and ingest, and the reconciliation of all funds.

use super::{Setup, measure};
use crate::chain::Site;
use crate::check::Latency;
use crate::client::Client;
use crate::load::{Kind, Plan, Target};
use crate::oracle::Oracle;
use crate::question::{Question, Subject};
use crate::record::exchanges;
use anyhow::{Context, Result, ensure};
use dashu_int::IBig;
use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::Instant;

/// The limit on the 99th percentile, in seconds.
const LATENCY_LIMIT: f64 = 0.1;

/// Each step of the search for the highest rate is this much above the last.
const RATE_STEP: f64 = 1.5;

/// Questions a second about the largest fund, when it is measured alone.
const LARGEST_FUND_RATE: f64 = 10.0;

/// One line of the books in this many is made wrong by one unit.
const LINES_PER_BREAK: usize = 997;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// Holdings questions a second.
    #[arg(long, default_value_t = 300.0)]
    rate: f64,
    /// Scans of a long span a second, beside the holdings.
    #[arg(long, default_value_t = 0.5)]
    scans: f64,
    /// The length of each phase.
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Skips the search for the highest rate.
    #[arg(long)]
    no_search: bool,
}

/// Builds a cluster, and measures it first warm, then after a restart of every node.
pub async fn run(options: &Options, site: &Site) -> Result<()> {
    let (chain, cluster, oracle) = options.setup.indexed(site, u64::MAX).await?;
    run_against(options, &cluster.clients, &oracle).await?;
    super::features::run(&site.binary, &cluster, &oracle).await?;

    cluster.kill()?;
    for node in &cluster.nodes {
        // Reading nothing with `nocache` drops a whole file from the page cache.
        let evict = ["-type", "f", "-exec", "dd", "if={}", "iflag=nocache", "count=0", "status=none", ";"];
        crate::process::run(std::process::Command::new("find").arg(&node.dir).args(evict))?;
    }
    cluster.start()?;
    futures::future::try_join_all(cluster.clients.iter().map(|client| client.certified(chain.history_end()))).await?;
    let bench = Bench { options, clients: &cluster.clients, oracle: &oracle };
    bench.phase("cold, after a restart with the page cache dropped", options.rate, oracle.owners()).await.map(drop)
}

pub async fn run_against(options: &Options, clients: &[Client], oracle: &Oracle) -> Result<()> {
    let block = oracle.grid().through;
    clients[0].certified(block).await?;
    println!("{} events, {} funds", oracle.events(block).unwrap_or(0), oracle.owners().len());
    let bench = Bench { options, clients, oracle };
    bench.phase("first questions", options.rate, oracle.owners()).await?;
    let mut holds = bench.phase("warm", options.rate, oracle.owners()).await?;
    let largest = oracle.largest_owner().context("the chain has no funds")?;
    let tokens = oracle.holdings(largest, block).map_or(0, Iterator::count);
    bench
        .phase(&format!("the largest fund, {largest}, of {tokens} tokens"), LARGEST_FUND_RATE, vec![largest.into()])
        .await?;
    reconcile(&clients[0], oracle).await?;
    if !options.no_search {
        let (mut rate, mut highest) = (options.rate, None);
        while holds {
            highest = Some(rate);
            rate *= RATE_STEP;
            holds = bench.phase("search", rate, oracle.owners()).await?;
        }
        println!(
            "highest rate with p99 within 100 ms: {}",
            highest.map_or("none".into(), |rate| format!("{rate:.0}/s"))
        );
    }
    Ok(())
}

struct Bench<'a> {
    options: &'a Options,
    clients: &'a [Client],
    oracle: &'a Oracle,
}

impl Bench<'_> {
    /// Prints one phase's latencies, and returns whether the limit held. A wrong answer is an error.
    async fn phase(&self, name: &str, rate: f64, funds: Vec<String>) -> Result<bool> {
        let scans = self.options.scans;
        let mix = [(Kind::Holdings, rate), (Kind::Scan, scans)].into();
        // A new seed asks about new blocks, so no phase is served from an earlier one's cached answers.
        let plan = Plan { rate: rate + scans, mix, seed: rand::random(), ..Plan::default() };
        let target = Target { funds, ..Target::of_oracle(self.clients, self.oracle) };
        let entries = measure(&plan, &target, self.oracle, super::sleep(self.options.seconds)).await?;
        let latency = |of_holdings: bool| {
            Latency::of(exchanges(&entries).filter(|exchange| match &exchange.question {
                Question::Query { subject, .. } => matches!(subject, Subject::Holdings { .. }) == of_holdings,
                _ => false,
            }))
        };
        println!("{name}, {rate:.0}/s\n  holdings: {}\n  scans:    {}", latency(true), latency(false));
        Ok(latency(true).quantile(0.99) <= LATENCY_LIMIT)
    }
}

/// Reconciles every fund against books with known breaks, which must all be found, and no others.
pub async fn reconcile(client: &Client, oracle: &Oracle) -> Result<()> {
    let block = oracle.grid().through;
    let (mut books, mut planted, mut lines) = (String::from("fund,token,amount\n"), BTreeSet::new(), 0);
    for fund in oracle.owners() {
        for (token, balance) in oracle.holdings(&fund, block).into_iter().flatten() {
            let (token, is_break) = (const_hex::encode_prefixed(token), lines % LINES_PER_BREAK == 0);
            writeln!(books, "{fund},{token},{}", balance + IBig::from(u8::from(is_break)))?;
            planted.extend(is_break.then(|| (fund.clone(), token)));
            lines += 1;
        }
    }
    let started = Instant::now();
    let reply = client.upload("/v1/reconcile", &[("at", block.to_string())], books.into()).await?.ok()?;
    let seconds = started.elapsed().as_secs_f64();
    let breaks = reply["breaks"].as_array().context("the reconciliation has no `breaks`")?;
    let text = |value: &serde_json::Value| value.as_str().unwrap_or_default().to_owned();
    let found: BTreeSet<_> = breaks.iter().map(|each| (text(&each["fund"]), text(&each["token"]))).collect();
    ensure!(
        found == planted && breaks.len() == planted.len(),
        "{} breaks found, {} planted",
        breaks.len(),
        planted.len()
    );
    println!("all funds reconciled in {seconds:.2} s: {lines} lines, the {} planted breaks found", planted.len());
    Ok(())
}
