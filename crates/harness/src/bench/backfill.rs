//! The main number: certified events per CPU-second, from an empty cluster to right holdings for every fund.

use super::{BACKFILL_LIMIT, Setup, history_oracle};
use crate::chain::Site;
use crate::client::{Client, Roaming, Status, Unread};
use crate::cluster::Cluster;
use crate::oracle::Oracle;
use crate::process::Usage;
use crate::question::{Outcome, Question, Subject};
use crate::record::{Recorder, now};
use crate::wait::{PATIENCE, POLL_INTERVAL, require, within};
use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// Holdings questions in flight at each node, as a pool of connections would have.
const QUESTIONS_PER_NODE: usize = 8;

/// Replies are checked after the clock has stopped, unless they take more room than this.
const MOST_UNCHECKED_BYTES: usize = 4 << 30;

/// Long enough to lose a lease.
const PAUSE: Duration = Duration::from_secs(20);

/// The share of history that is stored when workers are paused.
const PAUSE_AT_PROGRESS: f64 = 0.2;

/// The most that the blocks above history take. They may wait for the archive when the clock stops, and nothing else may.
const TIP_BYTES: u64 = 1 << 20;
const TIP_BYTES_PER_EVENT: u64 = 150;

/// A cluster that starts no job for so long owes none.
const QUIET: Duration = Duration::from_secs(1);

/// The leases that a cluster may hold although it owes nothing.
const STANDING_TASKS: [&str; 4] = ["tip", "archive", "copy", "rest"];

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// Stops a tenth of the --worker-nodes for 20 s, a fifth of the way through.
    #[arg(long)]
    pause: bool,
}

pub async fn run(options: &Options, site: &Site) -> Result<()> {
    let (chain, cluster) = options.setup.prepare(site, super::PLAIN)?;
    let oracle = history_oracle(&chain, 1, 0)?;
    let block = chain.history_end();
    let events = oracle.events(block).context("the oracle knows the end of history")? as f64;
    chain.start().await?;

    let started = Instant::now();
    cluster.start()?;
    let timed = async {
        let marks = cluster.watching(finish(&cluster.clients, &oracle, started)).await?;
        let signer = chain.signer.iter().map(|signer| &signer.process);
        let processes = Vec::from_iter(cluster.nodes.iter().map(|node| &node.process).chain(signer));
        let measure = || {
            Ok((started.elapsed().as_secs_f64(), processes.iter().map(|it| it.usage()).collect::<Result<Vec<_>>>()?))
        };
        let (status, (seconds, usage)) = until_nothing_is_owed(&cluster.clients, events as u64, measure).await?;
        Ok((marks, seconds, status, usage))
    };
    let paused = if options.pause { options.setup.worker_nodes.div_ceil(10) } else { 0 };
    let pausing = pause_workers(&cluster, options.setup.nodes, paused, events * PAUSE_AT_PROGRESS);
    let ((finish, seconds, status, usage), ()) = tokio::try_join!(timed, pausing)?;

    check_totals(&cluster.clients[0], &oracle).await?;
    println!("{events} events in {} blocks, {} processes; every answer is right", block + 1, usage.len());
    println!("{finish}, nothing owed after {seconds:.2} s");
    if paused > 0 {
        println!("{paused} workers were paused; {} commits were fenced", cluster.status().await?.fenced_commits);
    }
    print_room(&site.dir.join("cluster"), &status);
    print_costs(events, seconds, std::thread::available_parallelism()?.get(), &status, &usage);
    Ok(())
}

/// Waits for a running cluster to finish the oracle's history, and checks it.
pub async fn run_against(clients: &[Client], oracle: &Oracle) -> Result<()> {
    println!("the clock starts at Unix time {:.2}", now());
    let started = Instant::now();
    println!("{}", finish(clients, oracle, started).await?);
    let events = oracle.events(oracle.grid().through).context("the oracle knows the end of history")?;
    let (_, seconds) = until_nothing_is_owed(clients, events, || Ok(started.elapsed().as_secs_f64())).await?;
    println!("nothing owed after {seconds:.2} s: {:.0} events per second", events as f64 / seconds);
    let nodes = Roaming::new(clients)?;
    let working = || nodes.ask(async |client| client.watermark().await.map(|_| client));
    check_totals(within(PATIENCE, "a node that answers", working).await?, oracle).await?;
    println!("every answer is right");
    Ok(())
}

/// Waits until the cluster has had no work left on history's `events` for [`QUIET`], and gives what `measure` found when
/// that began. A backlog of 0 is not enough, since it leaves out small merges, and those that another one makes due.
async fn until_nothing_is_owed<T>(
    clients: &[Client],
    events: u64,
    measure: impl Fn() -> Result<T>,
) -> Result<(Status, T)> {
    let nodes = Roaming::new(clients)?;
    let idle = || async {
        let status = nodes.ask(Client::status).await?;
        ensure!(status.index_backlog == 0, "the backlog is {}", status.index_backlog);
        ensure!(status.under_replicated == 0, "{} files lack copies", status.under_replicated);
        let of_tip = TIP_BYTES + TIP_BYTES_PER_EVENT * status.stored_events.saturating_sub(events);
        ensure!(status.bytes_to_upload() <= of_tip, "the archive lacks {} bytes", status.bytes_to_upload());
        let work = status.leases.iter().find(|lease| !STANDING_TASKS.contains(&lease.task.as_str()));
        work.map_or(Ok(()), |lease| Err(anyhow!("{} has the task {}", lease.holder, lease.task)))?;
        Ok(status)
    };
    let quiet = || async {
        let (status, measured, began) = (idle().await?, measure()?, Instant::now());
        while began.elapsed() < QUIET {
            tokio::time::sleep(POLL_INTERVAL).await;
            idle().await?;
        }
        Ok((status, measured))
    };
    within(BACKFILL_LIMIT, "the work that is still owed", quiet).await
}

/// Seconds from the start.
struct Finish {
    certified: f64,
    copied: f64,
    answered: f64,
}

impl std::fmt::Display for Finish {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { certified, copied, answered } = self;
        write!(f, "W covered history after {certified:.2} s, all copies after {copied:.2} s, ")?;
        write!(f, "all holdings after {answered:.2} s")
    }
}

/// Waits until W covers history, every file has its copies and every fund is right.
async fn finish(clients: &[Client], oracle: &Oracle, started: Instant) -> Result<Finish> {
    let (nodes, block) = (Roaming::new(clients)?, oracle.grid().through);
    let seconds = || started.elapsed().as_secs_f64();
    let covered = || async {
        let watermark = nodes.ask(Client::watermark).await?;
        require(watermark >= Some(block), format!("W is {watermark:?}"))
    };
    let _connecting: JoinSet<_> = clients.iter().cloned().map(open_connections).collect();
    within(BACKFILL_LIMIT, "W to cover history", covered).await?;
    let certified = seconds();
    eprintln!("W covers history after {certified:.2} s");
    let copied = || async { require(nodes.ask(Client::status).await?.under_replicated == 0, "some lack copies") };
    let copied = async { within(BACKFILL_LIMIT, "every file's copies", copied).await.map(|()| seconds()) };
    let replies = async { ask_all(clients, oracle).await.map(|replies| (replies, seconds())) };
    let (copied, (replies, answered)) = tokio::try_join!(copied, replies)?;
    verify_all(oracle, replies)?;
    Ok(Finish { certified, copied, answered })
}

/// Fills the client's pool once its node is up, as one that waits for W would.
async fn open_connections(client: Client) -> Result<()> {
    let all = || futures::future::try_join_all((0..QUESTIONS_PER_NODE).map(|_| client.get("/healthz", &[])));
    within(BACKFILL_LIMIT, "a node to listen", all).await.map(drop)
}

/// Asks about each fund, at whichever node is free. One that a node cannot answer now goes to another.
/// Gives the replies that are still to be checked.
async fn ask_all(clients: &[Client], oracle: &Oracle) -> Result<Vec<(Subject, Unread)>> {
    let subjects = VecDeque::from_iter(oracle.owners().into_iter().map(|owner| Subject::Holdings { owner }));
    let block = oracle.grid().through;
    let (wanted, queue) = (subjects.len(), Arc::new(Mutex::new(subjects)));
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let mut lanes = JoinSet::new();
    for client in clients.iter().cycle().take(clients.len() * QUESTIONS_PER_NODE) {
        lanes.spawn(ask_in_turn(client.clone(), queue.clone(), block, sender.clone()));
    }
    let (mut replies, mut bytes) = (Vec::new(), 0);
    for answered in 0..wanted {
        let Ok(Some(reply)) = tokio::time::timeout(PATIENCE, receiver.recv()).await else {
            verify_all(oracle, replies)?;
            bail!("only {answered} of {wanted} funds were answered, and those were right");
        };
        bytes += reply.1.bytes.len();
        replies.push(reply);
        if bytes > MOST_UNCHECKED_BYTES {
            verify_all(oracle, std::mem::take(&mut replies))?;
            bytes = 0;
        }
    }
    Ok(replies)
}

fn verify_all(oracle: &Oracle, replies: Vec<(Subject, Unread)>) -> Result<()> {
    replies.into_par_iter().try_for_each(|(subject, reply)| {
        verify(oracle, &subject, Question::at(subject.clone(), oracle.grid().through).outcome(Ok(reply)))
    })
}

async fn ask_in_turn(
    client: Client,
    queue: Arc<Mutex<VecDeque<Subject>>>,
    block: u64,
    replies: mpsc::UnboundedSender<(Subject, Unread)>,
) {
    let next = || queue.lock().pop_front();
    // A node that is dead or stopped must take no question from the others.
    while client.get("/healthz", &[]).await.is_err() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    loop {
        while let Some(subject) = next() {
            match Question::at(subject.clone(), block).send(&client).await {
                Ok(reply) if reply.status != 503 => _ = replies.send((subject, reply)),
                _ => {
                    queue.lock().push_back(subject);
                    break;
                }
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn check_totals(client: &Client, oracle: &Oracle) -> Result<()> {
    for subject in [Subject::EventCount { from: 0 }, Subject::TransferSum { from: 0 }] {
        let question = Question::at(subject.clone(), oracle.grid().through);
        let answer = Recorder::default().insist(&client.with_timeout(BACKFILL_LIMIT), question).await?;
        verify(oracle, &subject, Outcome::Answer(answer))?;
    }
    Ok(())
}

fn verify(oracle: &Oracle, subject: &Subject, outcome: Outcome) -> Result<()> {
    let expected = oracle.answer(subject, oracle.grid().through).map(Outcome::Answer);
    ensure!(Some(&outcome) == expected.as_ref(), "the run is void: {subject:?} gave {outcome:?}, not {expected:?}");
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

/// Counts what the catalogue does not: every copy, the ledger with its contract dictionary, and the archive.
fn print_room(cluster: &Path, status: &Status) {
    let per_event = |bytes: u64| bytes as f64 / status.stored_events as f64;
    let [all, archived] = [cluster, &cluster.join("archive")].map(|folder| per_event(bytes_under(folder)));
    let waiting = per_event(status.bytes_to_upload());
    println!("on disk for each event: {all:.1} bytes, {archived:.1} of them in the archive, which lacks {waiting:.2}");
}

/// A file that is deleted meanwhile counts as empty.
fn bytes_under(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

fn print_costs(events: f64, seconds: f64, cores: usize, status: &Status, usage: &[Usage]) {
    let cpu: f64 = usage.iter().map(|usage| usage.cpu_seconds).sum();
    let peaks = || usage.iter().map(|usage| usage.peak_memory_bytes >> 20);
    println!("CPU of all nodes: {cpu:.1} s");
    println!("peak memory: {} MiB on one node, {} MiB in all", peaks().max().unwrap_or(0), peaks().sum::<u64>());
    println!("bytes per event per copy: {:.1}", status.stored_bytes as f64 / status.stored_events as f64);
    println!("events per second: {:.0}", events / seconds);
    println!("events per second and held core, of {cores}: {:.0}", events / seconds / cores as f64);
    println!("certified events per CPU-second: {:.0}", events / cpu);
}
