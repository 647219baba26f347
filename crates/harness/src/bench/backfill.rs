//! The main number: certified events per CPU-second, from an empty cluster to right holdings for every fund.

use super::{Setup, history_oracle};
use crate::chain::Site;
use crate::client::{Client, Status, any_status};
use crate::cluster::Cluster;
use crate::oracle::Oracle;
use crate::process::Usage;
use crate::question::{Answer, Question, Subject};
use crate::record::Recorder;
use crate::wait::{require, within};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use std::time::{Duration, Instant};

/// Holdings questions in flight at once.
const CONCURRENT_QUESTIONS: usize = 16;

/// How long a backfill may take before it counts as stuck.
const BACKFILL_LIMIT: Duration = Duration::from_secs(3600);

/// Long enough to lose a lease.
const PAUSE: Duration = Duration::from_secs(20);

/// The share of history that is stored when workers are paused.
const PAUSE_AT_PROGRESS: f64 = 0.2;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// Stops a tenth of the --worker-nodes for 20 s, a fifth of the way through.
    #[arg(long)]
    pause: bool,
}

pub async fn run(options: &Options, site: &Site) -> Result<()> {
    let (chain, cluster) = options.setup.prepare(site)?;
    let oracle = history_oracle(&chain.profile, &chain.state_dir, chain.funds()?, 1)?;
    let block = chain.history_end();
    let events = oracle.events(block).context("the oracle knows the end of history")? as f64;
    chain.start().await?;

    let started = Instant::now();
    cluster.start()?;
    let timed = async {
        let marks = cluster.watching(finish(&cluster.clients, &oracle, started)).await?;
        let folded = || async {
            let status = cluster.status().await?;
            ensure!(status.index_backlog == 0, "the backlog is {}", status.index_backlog);
            Ok(status)
        };
        let status = within(BACKFILL_LIMIT, "the folding still owed", folded).await?;
        let usage = cluster.nodes.iter().map(|node| node.process.usage()).collect::<Result<Vec<_>>>()?;
        Ok((marks, started.elapsed().as_secs_f64(), status, usage))
    };
    let paused = if options.pause { options.setup.worker_nodes.div_ceil(10) } else { 0 };
    let pausing = pause_workers(&cluster, options.setup.nodes, paused, events * PAUSE_AT_PROGRESS);
    let (([certified, answered], folded, status, usage), ()) = tokio::try_join!(timed, pausing)?;

    check_totals(&cluster.clients[0], &oracle).await?;
    println!("{events} events in {} blocks, {} processes; every answer is right", block + 1, usage.len());
    println!(
        "W covered history after {certified:.2} s, all holdings after {answered:.2} s, folded after {folded:.2} s"
    );
    if paused > 0 {
        println!("{paused} workers were paused; {} commits were fenced", cluster.status().await?.fenced_commits);
    }
    print_costs(events, answered, &status, &usage);
    Ok(())
}

/// Waits for a running cluster to finish the oracle's history, and checks it.
pub async fn run_against(clients: &[Client], oracle: &Oracle) -> Result<()> {
    let [certified, answered] = finish(clients, oracle, Instant::now()).await?;
    println!("W covered history after {certified:.2} s, all holdings after {answered:.2} s");
    check_totals(&clients[0], oracle).await?;
    println!("every answer is right");
    Ok(())
}

/// Seconds from `started` until W covers history, and until every file has its copies and every fund is right.
async fn finish(clients: &[Client], oracle: &Oracle, started: Instant) -> Result<[f64; 2]> {
    let block = oracle.grid().through;
    let covered = || async {
        let watermark = clients[0].watermark().await?;
        require(watermark >= Some(block), format!("W is {watermark:?}"))
    };
    within(BACKFILL_LIMIT, "W to cover history", covered).await?;
    let certified = started.elapsed().as_secs_f64();
    let copied = || async { require(any_status(clients).await?.under_replicated == 0, "some files lack copies") };
    within(BACKFILL_LIMIT, "every file's copies", copied).await?;
    let questions = stream::iter(oracle.owners().into_iter().zip(clients.iter().cycle()));
    let answers =
        questions.map(|(owner, client)| tokio::spawn(answer(client.clone(), Subject::Holdings { owner }, block)));
    let answers: Vec<_> = answers.buffer_unordered(CONCURRENT_QUESTIONS).try_collect().await?;
    let answered = started.elapsed().as_secs_f64();
    answers.into_iter().try_for_each(|answer| verify(oracle, answer?))?;
    Ok([certified, answered])
}

async fn check_totals(client: &Client, oracle: &Oracle) -> Result<()> {
    for subject in [Subject::EventCount { from: 0 }, Subject::TransferSum { from: 0 }] {
        verify(oracle, answer(client.with_timeout(BACKFILL_LIMIT), subject, oracle.grid().through).await?)?;
    }
    Ok(())
}

async fn answer(client: Client, subject: Subject, block: u64) -> Result<(Subject, Answer)> {
    let answer = Recorder::default().insist(&client, Question::at(subject.clone(), block)).await?;
    Ok((subject, answer))
}

fn verify(oracle: &Oracle, (subject, answer): (Subject, Answer)) -> Result<()> {
    let expected = oracle.answer(&subject, oracle.grid().through);
    ensure!(Some(&answer) == expected.as_ref(), "the run is void: {subject:?} gave {answer:?}, not {expected:?}");
    Ok(())
}

/// Stops `count` of the worker-only processes, those that hold leases first.
async fn pause_workers(cluster: &Cluster, full_nodes: usize, count: usize, after_events: f64) -> Result<()> {
    if count == 0 {
        return Ok(());
    }
    let progress = || async {
        let status = cluster.status().await?;
        ensure!(status.stored_events as f64 >= after_events, "{} events are stored", status.stored_events);
        Ok(status.leases)
    };
    let leases = within(BACKFILL_LIMIT, "the moment to pause", progress).await?;
    let mut workers: Vec<_> = cluster.nodes[full_nodes..].iter().collect();
    workers.sort_by_key(|worker| !leases.iter().any(|lease| lease.holder == worker.name));
    workers[..count].iter().try_for_each(|worker| worker.process.signal("STOP"))?;
    tokio::time::sleep(PAUSE).await;
    workers[..count].iter().try_for_each(|worker| worker.process.signal("CONT"))?;
    // What the woken workers try to write must come before the totals are checked.
    tokio::time::sleep(PAUSE / 4).await;
    Ok(())
}

fn print_costs(events: f64, seconds: f64, status: &Status, usage: &[Usage]) {
    let cpu: f64 = usage.iter().map(|usage| usage.cpu_seconds).sum();
    let peaks = || usage.iter().map(|usage| usage.peak_memory_bytes >> 20);
    println!("CPU of all nodes: {cpu:.1} s");
    println!("peak memory: {} MiB on one node, {} MiB in all", peaks().max().unwrap_or(0), peaks().sum::<u64>());
    println!("bytes per event per copy: {:.1}", status.stored_bytes as f64 / status.stored_events as f64);
    println!("events per second: {:.0}", events / seconds);
    println!("certified events per CPU-second: {:.0}", events / cpu);
}
