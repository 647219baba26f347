//! Holdings latency under an open-loop load, beside scans and ingest, and the reconciliation of all funds.

use super::{Setup, breakdown, caches::from_disk, measure};
use crate::chain::Site;
use crate::check::{Latency, check};
use crate::client::Client;
use crate::load::{Kind, Plan, Target};
use crate::oracle::{Asset, Oracle};
use crate::question::{Question, Subject};
use crate::record::{Exchange, Recorder, exchanges, now};
use anyhow::{Context, Result, ensure};
use dashu_int::IBig;
use rayon::prelude::*;
use serde_json::Value;
use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::Instant;

/// The limit on the 99th percentile, in seconds.
const LATENCY_LIMIT: f64 = 0.1;

/// Each step of the search for the highest rate is this much above the last.
const RATE_STEP: f64 = 1.5;

/// Questions a second about the largest fund, when it is measured alone.
const LARGEST_FUND_RATE: f64 = 10.0;

/// The largest fund is asked for at so many of the oracle's last blocks, one request at a time.
const LARGEST_FUND_BLOCKS: usize = 3;

/// The blocks at which one statement asks for all funds, as it would for a year's month ends.
const MONTH_ENDS: usize = 12;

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
    /// Runs only one phase, of this many seconds, and prints each second of it. It is for injecting faults from outside.
    #[arg(long, value_name = "SECONDS")]
    timeline: Option<u64>,
}

/// Builds a cluster, and measures it first from disk, then after a restart of every node.
pub async fn run(options: &Options, site: &Site) -> Result<()> {
    let (chain, cluster, oracle) = options.setup.indexed(site, u64::MAX).await?;
    from_disk(&cluster, run_against(options, &cluster.clients, &oracle)).await?;
    if options.timeline.is_some() {
        return Ok(());
    }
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
    if options.timeline.is_some() {
        println!("the load starts at {:.3}, in Unix time", now());
        return bench.phase("timeline", options.rate, oracle.owners()).await.map(drop);
    }
    bench.phase("first questions", options.rate, oracle.owners()).await?;
    let mut holds = bench.phase("warm", options.rate, oracle.owners()).await?;
    let largest = oracle.largest_owner().context("the chain has no funds")?;
    let tokens = oracle.holdings(largest, block).map_or(0, Iterator::count);
    one_at_a_time(clients, oracle, largest).await?;
    bench
        .phase(
            &format!("the largest fund, {largest}, of {tokens} tokens and items"),
            LARGEST_FUND_RATE,
            vec![largest.into()],
        )
        .await?;
    reconcile(&clients[0], oracle).await?;
    month_ends(&clients[clients.len() - 1], oracle).await?;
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
        let (started, seconds) = (now(), self.options.timeline.unwrap_or(self.options.seconds));
        let entries = measure(&plan, &target, self.oracle, super::sleep(seconds)).await?;
        let queries = exchanges(&entries).filter(|it| matches!(it.question, Question::Query { .. }));
        let (holdings, scans): (Vec<&Exchange>, Vec<_>) =
            queries.partition(|it| matches!(it.question, Question::Query { subject: Subject::Holdings { .. }, .. }));
        let latency = Latency::of(holdings.iter().copied());
        println!("{name}, {rate:.0}/s\n  holdings: {latency}");
        breakdown::by_size(&holdings, self.oracle);
        breakdown::unanswered(holdings.iter().copied());
        println!("  scans:    {}", Latency::of(scans.iter().copied()));
        breakdown::unanswered(scans.into_iter());
        if self.options.timeline.is_some() {
            breakdown::by_second(&holdings, started);
        }
        Ok(latency.quantile(0.99) <= LATENCY_LIMIT)
    }
}

/// The oracle's last blocks, from the end of history back.
fn last_marks(oracle: &Oracle, count: usize) -> Vec<u64> {
    let grid = oracle.grid();
    let before = |&mark: &u64| (mark / grid.every * grid.every).checked_sub(1);
    std::iter::successors(Some(grid.through), before).take(count).collect()
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().to_owned()
}

/// Times a fund's first page and its whole answer with nothing else asked, and the whole answer again on the same node.
async fn one_at_a_time(clients: &[Client], oracle: &Oracle, fund: &str) -> Result<()> {
    for (block, client) in last_marks(oracle, LARGEST_FUND_BLOCKS).into_iter().zip(clients.iter().cycle()) {
        let recorder = Recorder::default();
        recorder.ask(client, Question::at(Subject::FirstHoldings { owner: fund.into() }, block)).await;
        for _ in 0..2 {
            recorder.ask(client, Question::at(Subject::Holdings { owner: fund.into() }, block)).await;
        }
        let entries = recorder.take();
        check(&entries, oracle).verdict()?;
        let times: Vec<_> = exchanges(&entries).map(|it| Latency::of([it].into_iter()).quantile(1.0) * 1e3).collect();
        println!(
            "{fund} alone at block {block}: first page {:.1} ms, all {} rows {:.0} ms, and again {:.0} ms",
            times[0],
            oracle.most_rows(fund, block).unwrap_or(0),
            times[1],
            times[2]
        );
        breakdown::unanswered(exchanges(&entries));
    }
    Ok(())
}

/// Counts and sums all funds' balances at several blocks in one statement.
async fn month_ends(client: &Client, oracle: &Oracle) -> Result<()> {
    let (blocks, funds) = (last_marks(oracle, MONTH_ENDS), oracle.owners());
    let totals = |&block: &u64| {
        let balances = funds.iter().flat_map(|fund| oracle.holdings(fund, block).into_iter().flatten());
        let (rows, sum) = balances.fold((0u64, IBig::ZERO), |(rows, sum), (_, balance)| (rows + 1, sum + balance));
        (rows > 0).then(|| (Some(block), Some(rows), sum.to_string()))
    };
    let expected: Vec<_> = blocks.par_iter().filter_map(totals).collect();
    let moments = blocks.iter().map(u64::to_string).collect::<Vec<_>>().join(", ");
    let sql =
        format!("SELECT block, count(*), sum(amount) FROM fund_balances(NULL, {moments}) GROUP BY 1 ORDER BY 1 DESC");
    let (started, rows) = (Instant::now(), expected.iter().filter_map(|it| it.1).sum::<u64>());
    let answer = client.rows(&sql).await;
    let title = format!("all funds at {} blocks in one statement, {rows} rows", blocks.len());
    match answer {
        Ok(answer) => {
            let found =
                answer.as_array().into_iter().flatten().map(|it| (it[0].as_u64(), it[1].as_u64(), text(&it[2])));
            ensure!(found.eq(expected), "the run is void: {sql} gave {answer}");
            println!("{title}: {:.2?}", started.elapsed());
        }
        Err(error) => println!("{title}: no answer after {:.2?}: {error:#}", started.elapsed()),
    }
    Ok(())
}

/// Reconciles every fund against books with known breaks, which must all be found, and no others.
pub async fn reconcile(client: &Client, oracle: &Oracle) -> Result<()> {
    let block = oracle.grid().through;
    let (mut books, mut planted, mut lines) = (String::from("fund,token,token_id,amount\n"), BTreeSet::new(), 0);
    for fund in oracle.owners() {
        for (asset, balance) in oracle.holdings(&fund, block).into_iter().flatten() {
            let is_break = lines % LINES_PER_BREAK == 0;
            writeln!(books, "{fund},{asset},{}", balance + IBig::from(u8::from(is_break)))?;
            planted.extend(is_break.then(|| (fund.clone(), asset.to_string())));
            lines += 1;
        }
    }
    let started = Instant::now();
    let (reply, sent) = client.upload_timed("/v1/reconcile", &[("at", block.to_string())], books.as_bytes()).await?;
    let (in_all, after_upload, reply) = (started.elapsed(), sent.elapsed(), reply.read().ok()?);
    let breaks = reply["breaks"].as_array().context("the reconciliation has no `breaks`")?;
    let found: BTreeSet<_> = breaks.iter().map(|each| (text(&each["fund"]), Asset::cells_of(each))).collect();
    ensure!(
        found == planted && breaks.len() == planted.len(),
        "{} breaks found, {} planted",
        breaks.len(),
        planted.len()
    );
    println!(
        "all funds reconciled {after_upload:.2?} after the upload, {in_all:.2?} in all: {lines} lines in {} MB, the {} planted \
         breaks found",
        books.len() / 1_000_000,
        planted.len()
    );
    Ok(())
}
