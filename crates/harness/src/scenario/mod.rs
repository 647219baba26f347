//! Runs a real cluster through a scenario's faults under load, and checks the record. Linux only.

mod apart;
mod archive;
mod checker;
mod crowd;
mod file;
mod hung_disk;
mod jobs;
mod machine;
mod nemesis;
mod network;
mod newcomers;
mod node_faults;
mod service;
mod source_faults;
mod succession;
mod voters;

pub use apart::run_apart;
pub use file::Scenario;

use crate::chain::{Chain, Site};
use crate::check::check_against_chain;
use crate::client::Client;
use crate::cluster::{Cluster, NodeSpec};
use crate::load::Load;
use crate::question::{Outcome, Question, Subject};
use crate::record::{Entry, Recorder, now};
use crate::wait::{require, until};
use anyhow::{Context, Result, bail, ensure};
use archive::Archive;
use checker::Checker;
use file::{Action, Lane};
use futures::future::{OptionFuture, join_all, try_join_all};
use nemesis::Nemesis;
use newcomers::Newcomers;
use rand::prelude::*;
use std::cell::Cell;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;
use succession::Succession;
use tokio::time::sleep;

/// The record's name in a scenario's folder.
pub const RECORD_FILE: &str = "record.jsonl";

/// How many funds each node is asked about at the end.
const FUNDS_AUDITED: usize = 20;

/// About how many of the newest events each node may be asked for at the end. They fit in one JSON answer.
const EVENTS_AUDITED: u64 = 400_000;

/// The lanes are run again until every promise has been put to the test between the first fault and the last.
const MOST_PASSES: usize = 20;

const UNMINED_BLOCK: u64 = 900_000_000;

/// So many nodes of a crowd get the load and the audits. The others are only watched.
const CROWD_UNDER_LOAD: usize = 2;

/// Further members of the ledger have no vote.
const MAX_VOTERS: usize = 5;

/// Runs one scenario in this process, which [`run_apart`] must have started, and returns the judges' reports.
pub async fn run(scenario: &Scenario, site: &Site) -> Result<String> {
    let (steps, began) = (File::create(site.log("steps"))?, now());
    let begin = |step: &str| writeln!(&steps, "from {:.0} s: {step}", now() - began);
    begin("setting up")?;
    network::build(scenario.nodes.len())?;
    let mut profile = scenario.chain.clone();
    if scenario.analysts > 0 {
        checker::add_extreme_events(site, &mut profile, scenario.seed)?;
    }
    let profile = site.write("profile.toml", &profile.to_string())?;
    let chain = Chain::prepare(site, profile, network::ROUTER, scenario.sources)?;
    let archive = Archive::start(scenario, site).await?;
    let environment = [archive.wrapper(), checker::certify_provider(site)?].concat();
    let on_host = |index| [network::enter(index), environment.clone()].concat();
    let mut cluster = build_cluster(scenario, site, &chain, &archive, on_host)?;
    let recorder = Recorder::to_file(&site.dir.join(RECORD_FILE))?;
    chain.start().await?;
    let last = scenario.nodes.len() - 1;
    let founder = cluster.nodes.pop_if(|_| scenario.uses(Action::changes_members));
    let succession = founder.map(|it| Succession::start(site, it, &scenario.nodes[last], on_host(last))).transpose()?;
    cluster.start()?;
    let load = Load::start(&scenario.load, &cluster.target(&chain)?, &recorder)?;
    let manifest = site.dir.join("cluster/cluster.json");
    let start_checker = || Checker::start(site, &chain, &manifest, scenario.seed, scenario.analysts);
    let checker = (scenario.analysts > 0).then(start_checker).transpose()?;
    // The checker asks such questions itself, and accounts for every import. Endless imports would leave jobs owed.
    let newcomers =
        (checker.is_none() && !scenario.demands_jobs()).then(|| Newcomers::draw(&chain, &cluster.clients, &recorder));
    let newcomers = OptionFuture::from(newcomers).await.transpose()?;
    let trial = async {
        begin("the faults")?;
        let nemesis =
            Nemesis::new(scenario, &chain, &cluster, &archive, &recorder, checker.as_ref(), succession.as_ref());
        tokio::select! {
            inflicted = inflict_watched(scenario, &nemesis) => inflicted?,
            Some(failed) = OptionFuture::from(newcomers.as_ref().map(|it| it.ask_forever(scenario.seed))) => failed?,
        }
        begin("healing")?;
        heal(&chain, &cluster, &recorder).await?;
        OptionFuture::from(newcomers.as_ref().map(|it| it.insist(chain.history_end()))).await.transpose().map(drop)
    };
    let outcome = tokio::select! {
        outcome = trial => outcome,
        outcome = supervise(&cluster, &recorder) => outcome,
    };
    // A fault that failed was not undone, so the checker's last questions would only wait out their time.
    let checker = checker.filter(|_| outcome.is_ok());
    recorder.push(Entry::End { unhealed: outcome.err().map(|error| format!("{error:#}")).into_iter().collect() });
    begin("the last questions")?;
    load.finish().await?;
    chain.start().await?;
    let recorded = OptionFuture::from(checker.as_ref().map(Checker::finish)).await;
    begin("judging")?;
    cluster.kill()?;
    let successors = succession.map(Succession::end).transpose()?;
    let report = check_against_chain(&recorder.take(), chain.rpc(), chain.funds()?).await?;
    // The checker reads the headers that a total loss has had the sources prune.
    chain.control("release", &serde_json::json!({})).await?;
    let judged = checker.as_ref().map(|checker| checker.judge(&chain, scenario));
    let second = recorded.transpose().and(OptionFuture::from(judged).await.transpose());
    let second = match (report.full_verdict(), second) {
        (Err(first), Err(second)) => bail!("{first:#}\n{second:#}"),
        (first, second) => first.and(second)?,
    };
    // To a client, a panic in one request looks like any other 503.
    for name in cluster.nodes.iter().map(|node| &node.name).chain(successors.iter().flatten()) {
        let log = std::fs::read(site.log(name))?;
        ensure!(!String::from_utf8_lossy(&log).contains("panicked at"), "{name} panicked");
    }
    Ok(format!("{report}{}", second.map(|second| second + "\n").unwrap_or_default()))
}

fn clock_file(node_dir: &Path) -> PathBuf {
    node_dir.with_extension("clock")
}

fn build_cluster(
    scenario: &Scenario,
    site: &Site,
    chain: &Chain,
    archive: &Archive,
    on_host: impl Fn(usize) -> Vec<String>,
) -> Result<Cluster> {
    let spec = |(node, options): (usize, &String)| NodeSpec { host: network::address(node), options: options.clone() };
    let specs: Vec<_> = scenario.nodes.iter().enumerate().map(spec).collect();
    let mut cluster = Cluster::init_with(site, chain, &specs, |init| archive.name_in(init))?;
    let members = cluster.manifest.nodes.iter().filter(|node| node.has_role("ledger")).count();
    let do_all_vote = members <= MAX_VOTERS;
    ensure!(do_all_vote || !scenario.uses(|it| *it == Action::Withhold), "`withhold` needs every ledger node to vote");
    cluster.configure(&scenario.settings())?;
    cluster.clients.truncate(cluster.clients.len() - scenario.crowd_size().saturating_sub(CROWD_UNDER_LOAD));
    let hangs = scenario.uses(|action| *action == Action::HungDisk);
    let library = hangs.then(|| hung_disk::Library::build(&site.dir)).transpose()?;
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        if let Some(library) = &library {
            node.process.wrap(library.wrapper(&node.dir));
        }
        if scenario.uses(|action| matches!(action, Action::Clock(_))) {
            node.process.wrap(machine::with_fake_clock(&clock_file(&node.dir))?);
        }
        let crowd = scenario.crowd.as_ref().filter(|crowd| index >= scenario.nodes.len() - crowd.count);
        if let Some(share) = crowd.and_then(|crowd| crowd.cores) {
            node.process.wrap(machine::on_share_of_cores(share)?);
        }
        node.process.wrap(on_host(index));
        if scenario.uses(|action| *action == Action::FullDisk) {
            machine::mount_small_disk(&node.dir)?;
        }
    }
    Ok(cluster)
}

async fn inflict_watched(scenario: &Scenario, nemesis: &Nemesis<'_>) -> Result<()> {
    let inflicted = inflict(scenario, nemesis);
    let Some(watch) = &nemesis.watch else { return inflicted.await };
    // Otherwise the backfill would be over before the crowd has started and the state has grown.
    let is_in_backfill = scenario.lanes.iter().any(|lane| lane.at_progress.is_some());
    let held = nemesis.chain.replicas.iter().filter(|_| is_in_backfill);
    let signal_sources = |signal| held.clone().try_for_each(|source| source.process.signal(signal));
    signal_sources("STOP")?;
    let inflicted = async {
        signal_sources("CONT")?;
        inflicted.await
    };
    let watched = watch.during(inflicted).await;
    signal_sources("CONT")?;
    watched.inspect(|()| print!("{}", watch.summary())).with_context(|| watch.summary())
}

async fn inflict(scenario: &Scenario, nemesis: &Nemesis<'_>) -> Result<()> {
    let &Nemesis { chain, cluster, recorder, checker, .. } = nemesis;
    let history_events = corvid_sim::Profile::load(&chain.profile)?.history_events as f64;
    let calm = || async {
        cluster.clients[0].certified(chain.history_end()).await?;
        sleep(Duration::from_secs_f64(scenario.calm)).await;
        anyhow::Ok(())
    };
    let run_lane = async |lane: &Lane, rng| {
        if let Some(share) = lane.at_progress {
            let progress = || async {
                let stored = cluster.status().await?.stored_events as f64 / history_events;
                require(stored >= share, format!("it is at {stored:.2}"))
            };
            until("backfill's progress", progress).await?;
        } else {
            calm().await?;
        }
        nemesis.run(lane, None, rng).await
    };
    let mut rng = StdRng::seed_from_u64(scenario.seed);
    let is_examined = Cell::new(false);
    let examination = async {
        nemesis.has_struck.notified().await;
        cluster.clients[0].certified(chain.history_end()).await?;
        checker.map(Checker::summon).transpose()?;
        examine(chain, cluster, recorder).await?;
        is_examined.set(true);
        anyhow::Ok(())
    };
    let lanes = async {
        let mut lanes = Vec::from_iter(&scenario.lanes);
        for _ in 0..MOST_PASSES {
            try_join_all(lanes.iter().map(|lane| run_lane(lane, StdRng::from_rng(&mut rng)))).await?;
            // A source's fault may be aimed at blocks that are stored by now.
            lanes.retain(|lane| !lane.uses(&Action::hits_the_sources));
            if lanes.is_empty() || (is_examined.get() && !checker.is_some_and(Checker::is_examining)) {
                return Ok(());
            }
        }
        bail!("the promises were not all put to the test in {MOST_PASSES} passes of the faults")
    };
    let first_count = async {
        cluster.clients[0].certified(chain.history_end()).await?;
        count_records(chain, &cluster.clients[0], recorder).await
    };
    tokio::select! {
        done = async { tokio::try_join!(lanes, calm(), first_count) } => done.map(drop),
        Err(error) = examination => Err(error),
    }
}

/// Puts to the test, on every node, the promises that the load's chance may leave out.
async fn examine(chain: &Chain, cluster: &Cluster, recorder: &Recorder) -> Result<()> {
    let ask = async |client| {
        count_records(chain, client, recorder).await?;
        recorder.ask_until(client, Question::Watermark, |outcome| matches!(outcome, Outcome::Watermark(_))).await?;
        let past = Question::at(Subject::EventCount { from: 0 }, UNMINED_BLOCK);
        recorder.ask_until(client, past, |outcome| matches!(outcome, Outcome::Refused { status: 409, .. })).await
    };
    try_join_all(cluster.clients.iter().map(ask)).await.map(drop)
}

async fn count_records(chain: &Chain, client: &Client, recorder: &Recorder) -> Result<()> {
    let question = Question::Records { through: chain.history_end() };
    recorder.ask_until(client, question, |outcome| matches!(outcome, Outcome::Records(_))).await
}

/// Starts nodes again that end by themselves, as a service manager would.
async fn supervise(cluster: &Cluster, recorder: &Recorder) -> Result<()> {
    loop {
        let (node, status) = cluster.next_exit().await;
        let last_words = format!("{status}\n{}", node.process.last_words(3));
        recorder.push(Entry::Exited { node: node.name.clone(), at: now(), last_words });
        node.process.start()?;
    }
}

/// Succeeds if a node answers and every file has its copies.
async fn recovered(cluster: &Cluster, node: usize) -> Result<()> {
    let status = match &cluster.nodes[node].client {
        Some(client) => client.watermark().await.and(client.status().await)?,
        None => cluster.status().await?,
    };
    let name = &cluster.nodes[node].name;
    ensure!(status.nodes.iter().any(|node| node.name == *name && node.up), "{name} is listed as down");
    ensure!(status.under_replicated == 0, "{} files lack copies", status.under_replicated);
    Ok(())
}

/// With every fault undone, the cluster must come back to full health by itself.
async fn heal(chain: &Chain, cluster: &Cluster, recorder: &Recorder) -> Result<()> {
    let mut funds = chain.funds()?.names();
    funds.truncate(FUNDS_AUDITED);
    let (_, block_events) = corvid_sim::Profile::load(&chain.profile)?.tip_events;
    let blocks = (EVENTS_AUDITED / block_events.max(1)).min(corvid::CHECKPOINT_INTERVAL);
    let audits = cluster.clients.iter().map(|client| recorder.audit_listing(client, chain.rpc(), &funds, blocks));
    let audits = join_all(audits).await;
    audits.into_iter().collect::<Result<()>>()?;
    examine(chain, cluster, recorder).await?;
    for node in 0..cluster.nodes.len() {
        until("full health", || recovered(cluster, node)).await?;
    }
    let no_gaps = || async {
        let gaps = recorder.ask(&cluster.clients[0], Question::Gaps).await;
        require(gaps == Outcome::Gaps(Vec::new()), format!("{gaps:?}"))
    };
    until("the gaps to clear", no_gaps).await?;
    let is_indexed = || async {
        let owed = cluster.status().await?.index_backlog;
        require(owed == 0, format!("{owed} pieces of work are owed"))
    };
    until("the indexes to be whole", is_indexed).await
}
