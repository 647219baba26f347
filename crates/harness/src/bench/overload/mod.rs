//! Far more questions than the cluster can answer, and one analyst who takes all that the limits allow.

mod hogs;

pub use hogs::Hog;

use super::{Setup, measure, start_and_index};
use crate::chain::Site;
use crate::check::{Latency, check};
use crate::client::Client;
use crate::cluster::Cluster;
use crate::load::{Kind, Plan, Target};
use crate::oracle::Oracle;
use crate::question::{Outcome, Question, Subject};
use crate::record::{Entry, Exchange, Recorder, exchanges, now};
use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rand::seq::IndexedRandom;
use serde_json::Value;
use std::time::Duration;

/// Questions that each node is kept busy with while its capacity is measured.
const AT_ONCE: usize = 16;

/// A later answer is of little use to someone who waits for it.
const PROMPT_SECONDS: f64 = 2.0;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// The length of each phase.
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// The flood, as a multiple of the capacity. With 0 there is none.
    #[arg(long, default_value_t = 10.0)]
    times: f64,
    /// What the one analyst does, a phase for each [default: all].
    #[arg(long, value_delimiter = ',')]
    hogs: Option<Vec<Hog>>,
    /// The connections that a flood of them opens.
    #[arg(long, default_value_t = 4000)]
    connections: usize,
    /// The size of each of the fifty JSON answers.
    #[arg(long, default_value_t = 218)]
    json_mb: u64,
    /// Runs each node on so many cores of its own.
    #[arg(long)]
    cores: Option<usize>,
    /// Runs each node through this command, such as `systemd-run --scope -p MemoryMax=4G` or `prlimit --nofile=2000`.
    #[arg(long)]
    wrapper: Option<String>,
    /// Fails if a node's resident memory ever passes this.
    #[arg(long, default_value_t = 4.0)]
    memory_gib: f64,
}

pub async fn run(options: &Options, site: &Site) -> Result<()> {
    let (chain, mut cluster) = options.setup.prepare(site, super::PLAIN)?;
    for (nth, node) in cluster.nodes.iter_mut().enumerate() {
        let pinned = options.cores.map(|cores| format!("taskset -c {}-{}", nth * cores, (nth + 1) * cores - 1));
        let words = options.wrapper.iter().chain(&pinned).flat_map(|command| command.split_whitespace());
        node.process.wrap(words.map(String::from).collect());
    }
    let oracle = start_and_index(&chain, &cluster, 64).await?;

    let before = elections(&cluster);
    ensure!(before > 0, "the logs do not show the first election, so they would show no other");
    if options.times > 0.0 {
        for kind in [Kind::Holdings, Kind::Wallet] {
            cluster.watching(flood(options, &cluster, &oracle, kind)).await?;
        }
    }
    let hogs = options.hogs.as_deref().unwrap_or(<Hog as clap::ValueEnum>::value_variants());
    let mut failures = Vec::new();
    for &hog in hogs {
        if let Err(error) = cluster.watching(beside(hog, options, &cluster, &oracle)).await {
            println!("  FAILED: {}", error.root_cause());
            failures.push(hog);
        }
    }
    let (elections, peak) = (elections(&cluster) - before, peak_gib(&cluster)?);
    println!("{elections} elections; the largest node's peak memory was {peak:.2} GiB");
    ensure!(failures.is_empty(), "another analyst was hurt by {failures:?}");
    ensure!(elections == 0 && peak <= options.memory_gib, "there was an election, or a node took too much memory");
    Ok(())
}

/// A node logs the term that it begins to lead in.
fn elections(cluster: &Cluster) -> usize {
    let has_term = |line: &&str| serde_json::from_str::<Value>(line).is_ok_and(|line| line.get("term").is_some());
    cluster.nodes.iter().map(|node| node.process.last_words(usize::MAX).lines().filter(has_term).count()).sum()
}

fn peak_gib(cluster: &Cluster) -> Result<f64> {
    let peaks = cluster.nodes.iter().map(|node| Ok(node.process.usage()?.peak_memory_bytes));
    Ok(peaks.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or(0) as f64 / f64::from(1 << 30))
}

fn cpu_seconds(cluster: &Cluster) -> Result<f64> {
    cluster.nodes.iter().map(|node| Ok(node.process.usage()?.cpu_seconds)).sum()
}

fn is_answered(exchange: &&Exchange) -> bool {
    matches!(exchange.outcome, Outcome::Answer(_))
}

/// Keeps `at_once` questions open on each client until `end`, as analysts do who ask again when they have an answer.
async fn keep_asking(clients: &[Client], at_once: usize, questions: &[Question], end: f64) -> Vec<Entry> {
    let (recorder, questions) = (Recorder::default(), std::sync::Arc::<[Question]>::from(questions));
    let mut askers = tokio::task::JoinSet::new();
    for client in clients.iter().flat_map(|client| std::iter::repeat_n(client.clone(), at_once)) {
        let (recorder, questions) = (recorder.clone(), questions.clone());
        askers.spawn(async move {
            while now() < end {
                let Some(question) = questions.choose(&mut rand::rng()).cloned() else { return };
                if !matches!(recorder.ask(&client, question).await, Outcome::Answer(_)) {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            }
        });
    }
    askers.join_all().await;
    recorder.take()
}

fn questions(oracle: &Oracle, kind: Kind) -> Vec<Question> {
    let grid = oracle.grid();
    if kind == Kind::Wallet {
        let wallets = oracle.sampled_wallets().into_iter();
        return wallets.map(|wallet| Question::at(Subject::Wallet { wallet }, grid.through)).collect();
    }
    let marks: Vec<_> = (0..=64).filter_map(|nth| grid.mark_from(grid.through * nth / 64)).collect();
    let at_each =
        |owner: String| marks.iter().map(move |&at| Question::at(Subject::Holdings { owner: owner.clone() }, at));
    oracle.owners().into_iter().flat_map(at_each).collect()
}

/// Measures the capacity, and then the right answers a second under two floods, of which the second halves count. In one
/// the connections are limited, and in the other each question that finds none free opens another.
async fn flood(options: &Options, cluster: &Cluster, oracle: &Oracle, kind: Kind) -> Result<()> {
    let (seconds, clients) = (options.seconds as f64, &cluster.clients);
    let rate = |entries: &[Entry], start: f64, within: f64| {
        let is_counted = |exchange: &&Exchange| {
            (seconds / 2.0..seconds).contains(&(exchange.received - start))
                && exchange.received - exchange.due <= within
        };
        exchanges(entries).filter(is_answered).filter(is_counted).count() as f64 / (seconds / 2.0)
    };
    let (questions, start) = (questions(oracle, kind), now());
    let entries = keep_asking(clients, AT_ONCE, &questions, start + seconds).await;
    check(&entries, oracle).verdict()?;
    let capacity = rate(&entries, start, f64::MAX);
    ensure!(capacity > 0.0, "nothing was answered");

    for connections in [Some(options.connections), None] {
        let plan = Plan {
            rate: options.times * capacity,
            skew: 0.0,
            seed: rand::random(),
            mix: [(kind, 1.0)].into(),
            connections,
        };
        let (target, start) = (Target::of_oracle(clients, oracle), now());
        let entries = measure(&plan, &target, oracle, super::sleep(options.seconds)).await?;
        let is_settled = |it: &&Exchange| it.was_asked() && (seconds / 2.0..seconds).contains(&(it.sent - start));
        let settled = || exchanges(&entries).filter(is_settled);
        let (answered, offered) = (rate(&entries, start, f64::MAX), settled().count() as f64 / (seconds / 2.0));
        let refusals = settled().filter(|exchange| matches!(exchange.outcome, Outcome::Refused { .. }));
        let mut refusals: Vec<_> = refusals.map(|exchange| (exchange.received - exchange.sent) * 1e3).collect();
        refusals.sort_by(f64::total_cmp);
        let quantile = |part: f64| refusals.get((refusals.len() as f64 * part) as usize).copied().unwrap_or(f64::NAN);
        let on = connections.map_or("any number of".into(), |most| most.to_string());
        println!(
            "{kind:?} on {on} connections: capacity {capacity:.0}/s; offered {offered:.0}/s, right {answered:.0}/s, {:.0}% of the capacity, {:.0}% within {PROMPT_SECONDS} s\n  \
         answers: {}\n  {} refusals: median {:.1} ms, p99 {:.1} ms; {} had no reply",
            100.0 * answered / capacity,
            100.0 * rate(&entries, start, PROMPT_SECONDS) / capacity,
            Latency::of(settled().filter(is_answered)),
            refusals.len(),
            quantile(0.5),
            quantile(0.99),
            settled().filter(|exchange| matches!(exchange.outcome, Outcome::Unanswered(_))).count(),
        );
        ensure!(
            settled().any(|exchange| is_answered(&exchange)),
            "no question of the flood's second half was answered"
        );
    }
    Ok(())
}

/// One analyst does what `hog` does to the first node, and another must get every answer from it and from the last.
pub async fn beside(hog: Hog, options: &Options, cluster: &Cluster, oracle: &Oracle) -> Result<()> {
    let (token, end) = (&*cluster.clients[0].add_analyst("hog").await?, now() + options.seconds as f64);
    let (grid, recorder) = (oracle.grid(), Recorder::default());
    let owner = oracle.owners().into_iter().next().context("the chain has no funds")?;
    let ask = async |client: &Client| {
        let client = client.with_timeout(Duration::from_secs(60));
        loop {
            for subject in [Subject::Holdings { owner: owner.clone() }, Subject::TransferSum { from: 0 }] {
                recorder.ask(&client, Question::at(subject, grid.through)).await;
            }
            if now() >= end {
                return;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let held = hog.start(options, cluster, token, oracle).await?;
    let manifest = &cluster.manifest;
    // New connections, since those that were open before would show nothing of a flood of others.
    let clients = manifest.clients()?;
    let asked = join_all([clients.first(), clients.last()].into_iter().flatten().map(ask));
    let (_, signed_in) = tokio::join!(asked, hogs::select_one(&manifest.nodes[0], &manifest.token));
    held.hang_up()?;
    let entries = recorder.take();
    check(&entries, oracle).verdict()?;
    let of = |is_sql| {
        let is_holdings =
            |question: &Question| matches!(question, Question::Query { subject: Subject::Holdings { .. }, .. });
        Latency::of(exchanges(&entries).filter(|exchange| is_holdings(&exchange.question) != is_sql))
    };
    tokio::time::sleep(Duration::from_secs(1)).await;
    let before = cpu_seconds(cluster)?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    println!(
        "beside {hog:?}\n  holdings: {}\n  scans:    {}\n  a second after it left: {:.2} cores busy; peak so far {:.2} GiB",
        of(false),
        of(true),
        cpu_seconds(cluster)? - before,
        peak_gib(cluster)?
    );
    let failure = exchanges(&entries).find(|exchange| !is_answered(exchange));
    ensure!(failure.is_none(), "another analyst got {:?}", failure.map(|exchange| &exchange.outcome));
    signed_in
}
