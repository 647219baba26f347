//! Look-ups that no registry prepares for: any wallet's holdings and transfers, a transaction, and a page of movements.

use super::{Setup, breakdown, measure};
use crate::chain::Site;
use crate::check::{Latency, check};
use crate::client::Client;
use crate::cluster::Cluster;
use crate::load::{Kind, Plan, Target};
use crate::oracle::Oracle;
use crate::question::{Question, Subject};
use crate::record::{Recorder, exchanges};
use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use std::collections::BTreeMap;
use std::time::Instant;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// Wallets a second, in one phase after another. No wallet is asked for twice while the oracle has others.
    #[arg(long, value_delimiter = ',', default_values_t = [100.0, 300.0])]
    rates: Vec<f64>,
    /// Questions of each kind that are asked one at a time.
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
    wallets.shuffle(&mut rand::rng());
    transactions.shuffle(&mut rand::rng());
    ensure!(
        wallets.len() > 2 * options.singles,
        "the oracle has only {} wallets with 20 to 300 transfers",
        wallets.len()
    );
    clients[0].certified(oracle.grid().through).await?;
    let holdings = wallets.drain(..options.singles).map(|wallet| Subject::Wallet { wallet }).collect();
    let transfers = wallets.drain(..options.singles).map(|wallet| Subject::LastTransfers { wallet }).collect();
    let transactions =
        transactions.into_iter().take(options.singles).map(|hash| Subject::Transaction { hash }).collect();
    let singles: [(_, Vec<_>); 3] =
        [("a wallet's holdings", holdings), ("its last transfers", transfers), ("a transaction", transactions)];
    for (name, subjects) in singles {
        let (recorder, before, count) = (Recorder::default(), cost(cluster)?, subjects.len() as f64);
        for (subject, client) in subjects.into_iter().zip(clients.iter().cycle()) {
            recorder.ask(client, Question::at(subject, oracle.grid().through)).await;
        }
        let (entries, after) = (recorder.take(), cost(cluster)?);
        check(&entries, oracle).verdict()?;
        println!("{name}, one at a time: {}", Latency::of(exchanges(&entries)));
        breakdown::unanswered(exchanges(&entries));
        if let Some(((cpu, bytes), (cpu_before, bytes_before))) = after.zip(before) {
            println!(
                "  each: {:.2} CPU-ms, {:.2} MB read",
                (cpu - cpu_before) * 1e3 / count,
                (bytes - bytes_before) / 1e6 / count
            );
        }
    }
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

/// The CPU-seconds of all nodes, and the bytes that they have read from files, cached or not.
pub(super) fn cost(cluster: Option<&Cluster>) -> Result<Option<(f64, f64)>> {
    let Some(cluster) = cluster else { return Ok(None) };
    let usage = cluster.nodes.iter().map(|node| node.process.usage()).collect::<Result<Vec<_>>>()?;
    Ok(Some((usage.iter().map(|it| it.cpu_seconds).sum(), usage.iter().map(|it| it.bytes_read as f64).sum())))
}

/// Pages through the median fund's movements, whose last balances must be its holdings.
async fn movements(client: &Client, oracle: &Oracle) -> Result<()> {
    let (block, mut funds) = (oracle.grid().through, oracle.owners());
    funds.sort_by_cached_key(|fund| oracle.holdings(fund, block).map(Iterator::count));
    let fund = funds.get(funds.len() / 2).context("the chain has no funds")?;
    let mut query = vec![("fund", fund.clone()), ("at", block.to_string())];
    let (mut balances, mut pages) = (BTreeMap::new(), Vec::new());
    loop {
        let started = Instant::now();
        let page = client.get("/v1/movements", &query).await?.ok()?;
        let rows = page["movements"].as_array().context("a page has no `movements`")?;
        pages.push((started.elapsed(), rows.len()));
        let text = |value: &serde_json::Value| value.as_str().unwrap_or_default().to_owned();
        balances.extend(rows.iter().map(|row| (text(&row["token"]), text(&row["balance"]))));
        let Some(next) = page["next"].as_str() else { break };
        query = vec![("cursor", next.to_owned())];
    }
    balances.retain(|_, balance| balance != "0");
    let expected = oracle.holdings(fund, block).into_iter().flatten();
    let expected = expected.map(|(token, balance)| (const_hex::encode_prefixed(token), balance.to_string()));
    ensure!(balances.into_iter().eq(expected), "the run is void: the movements of {fund} do not end at its holdings");
    pages.sort_unstable();
    let ((median, rows), (worst, _)) = (pages[pages.len() / 2], pages[pages.len() - 1]);
    println!("movements of {fund}: {} pages, median {median:.1?} for {rows} rows, worst {worst:.1?}", pages.len());
    Ok(())
}
