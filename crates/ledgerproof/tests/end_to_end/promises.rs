//! The promises, each under the failure that threatens it.

use crate::world::{SMALL_CHAIN, THREE_NODES, World};
use anyhow::{Context, Result};
use harness::question::{Outcome, Question, Subject};
use harness::record::{Entry, now};
use harness::rpc::{Log, Position};
use harness::wait::{require, until};
use serde_json::json;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::sleep;

#[tokio::test(flavor = "multi_thread")]
async fn from_empty_w_reaches_the_settled_tip_and_follows_it() -> Result<()> {
    let shape = "empty_spans = [[0, 200], [700, 900]]\noutsized_blocks = [{ block = 1000, events = 20_000 }]";
    let world = World::new(&format!("{SMALL_CHAIN}{shape}"), THREE_NODES).await?;
    let load = world.start_under_load()?;
    let caught_up = world.cluster.certified(world.chain.rpc().settled().await?).await?;
    let block = world.cluster.certified(caught_up + 128).await?;
    for (subject, client) in
        [Subject::Events { from: 0 }, Subject::Transfers { from: 0 }].into_iter().zip(&world.cluster.clients)
    {
        world.recorder.insist(client, Question::at(subject, block)).await?;
    }
    world.judge(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_stopped_for_20_seconds_is_fenced() -> Result<()> {
    let (server, worker) = ("roles=ledger+store+query", "roles=worker,workers=1");
    let chain = "history_blocks = 3200\nhistory_events = 600_000\ntip_events = [10, 50]\nfunds = 40";
    let world = World::new(chain, &[server, server, server, worker, worker]).await?;
    let (cluster, sleeper) = (&world.cluster, &world.cluster.nodes[3]);
    // A slow source keeps the worker on its range for long enough to be caught at it.
    world.chain.control("latency", &json!({"ms": 1500})).await?;
    let load = world.start_under_load()?;
    let its_ranges = || async {
        let leases = cluster.status().await?.leases.into_iter();
        let held = leases.filter(|lease| lease.holder == sleeper.name && lease.task == "range");
        anyhow::Ok(held.map(|lease| lease.epoch).collect::<BTreeSet<_>>())
    };
    let stop_it_at_work = || async {
        sleeper.process.signal("CONT")?;
        let before = its_ranges().await?;
        sleep(Duration::from_millis(700)).await;
        sleeper.process.signal("STOP")?;
        require(!before.is_disjoint(&its_ranges().await?), "it holds no range")
    };
    until("the worker to be stopped with a lease", stop_it_at_work).await?;
    world.chain.control("release", &json!({})).await?;

    let successor_finishes = async {
        until("its lease to end", || async { require(its_ranges().await?.is_empty(), "it is still held") }).await?;
        cluster.certified(world.chain.history_end()).await
    };
    tokio::join!(successor_finishes, sleep(Duration::from_secs(20))).0?;
    let fenced = until("the status", || cluster.status()).await?.fenced_commits;
    sleeper.process.signal("CONT")?;
    let refused = || async { require(cluster.status().await?.fenced_commits > fenced, "no commit has been refused") };
    until("the woken worker's commit to be refused", refused).await?;
    world.judge(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_30_block_fork_while_ranges_complete_leaves_no_orphan() -> Result<()> {
    let chain = "history_blocks = 1280\nhistory_events = 100_000\nfunds = 40\nfork_rate = 0";
    let world = World::new(&format!("{chain}\nblock_time_ms = 250\ntip_events = [750, 750]"), THREE_NODES).await?;
    let (chain, rpc) = (&world.chain, world.chain.rpc());
    // Ranges with a hole cannot complete, so the test chooses the moment when they do.
    let holes: Vec<_> = rpc.logs(0..=chain.history_end()).await?.iter().step_by(20_000).map(Log::position).collect();
    chain.withhold(&holes).await?;
    let load = world.start_under_load()?;
    until("the holes to be listed", || lists_gaps(&world, &holes)).await?;
    let at_the_head = || async { require(!world.log_from(rpc.head().await?.number - 2).await?.is_empty(), "not yet") };
    until("the tip owner to reach the head", at_the_head).await?;

    let root = rpc.head().await?.number;
    chain.control("fork", &json!({"depth": 30})).await?;
    let mut stored = BTreeSet::new();
    let mut released = false;
    while rpc.head().await?.number < root + 40 {
        stored.extend(world.log_from(root).await.unwrap_or_default());
        if !released && rpc.head().await?.number >= root + 15 {
            assert!(world.client().watermark().await.unwrap_or(None) < Some(chain.history_end()));
            release(&world, &holes).await?;
            released = true;
        }
        sleep(Duration::from_millis(200)).await;
    }
    let watermark = world.cluster.certified(root + 40).await?;

    let canonical: BTreeSet<_> = rpc.blocks(root..=watermark).await?.into_iter().map(|b| (b.number, b.hash)).collect();
    let orphans = stored.iter().filter(|record| record.0 <= watermark && !canonical.contains(record)).count();
    assert!(orphans > 0, "the cluster never stored the doomed branch, so nothing was rolled back");
    for subject in [Subject::Events { from: root }, Subject::Transfers { from: root }] {
        world.recorder.insist(world.client(), Question::at(subject, root + 40)).await?;
    }
    world.judge(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn withheld_events_are_listed_by_position_and_clear_after_release() -> Result<()> {
    let world = World::new(SMALL_CHAIN, THREE_NODES).await?;
    let logs = world.chain.rpc().logs(700..=world.chain.history_end()).await?;
    let positions: Vec<_> = logs.iter().map(Log::position).collect();
    let long: Vec<_> = positions.chunk_by(|_, next| next.event_index > 0).filter(|tx| tx.len() >= 3).collect();
    let pick = |fifth: usize| long[(long.len() - 1) * fifth / 4];
    let (first, middle, last, whole) = (pick(0)[0], pick(1)[1], pick(2)[pick(2).len() - 1], pick(4));
    let withheld: Vec<Position> = [&[first, middle, last], whole].concat();
    world.chain.withhold(&withheld).await?;
    let load = world.start_under_load()?;

    until("exactly the withheld events to be listed", || lists_gaps(&world, &withheld)).await?;
    let below = first.block / 64 * 64 - 1;
    assert_eq!(world.cluster.certified(below).await?, below);
    let in_sql = world.client().rows("SELECT block, tx_index, event_index, kind FROM gaps ORDER BY 1, 2, 3").await?;
    assert_eq!(
        in_sql,
        withheld
            .iter()
            .map(|at| json!([at.block, at.tx_index, at.event_index, "missing"]))
            .collect::<serde_json::Value>()
    );
    world.cluster.status().await?.stalled.context("the status gives no reason for the stall")?;

    world.cluster.kill()?;
    world.cluster.start()?;
    until("the gaps to be listed after a restart", || lists_gaps(&world, &withheld)).await?;

    release(&world, &withheld).await?;
    until("the gaps to clear", || lists_gaps(&world, &[])).await?;
    world.judge(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_missing_event_is_listed_though_there_are_more_than_the_ledger_keeps() -> Result<()> {
    let chain = "history_blocks = 1280\nhistory_events = 120_000\nblock_time_ms = 3_600_000\nfunds = 4";
    let world = World::new(chain, &["roles=query", "workers=1", "workers=1", "workers=1"]).await?;
    let logs = world.chain.rpc().logs(0..=world.chain.rpc().head().await?.number).await?;
    let missing = Vec::from_iter(logs.iter().map(Log::position).filter(|event| event.tx_index < 50));
    for tx_index in 0..50 {
        world.chain.control("withhold", &json!({"tx_index": tx_index})).await?;
    }
    world.cluster.start()?;
    let lists_all = || async {
        let (mut listed, mut query) = (Vec::<Position>::new(), vec![("limit", "7001".to_owned())]);
        loop {
            let mut page = world.client().get("/v1/gaps", &query).await?.ok()?;
            listed.extend(serde_json::from_value::<Vec<Position>>(page["gaps"].take())?);
            let Some(next) = page["next"].as_str() else { break };
            query.splice(1.., [("after", next.to_owned())]);
        }
        require(listed == missing, format!("{} of {} are listed", listed.len(), missing.len()))
    };
    until("every event to be listed", lists_all).await?;
    assert!(world.cluster.status().await?.gaps < missing.len() as u64, "the ledger has kept them all");
    let counted = world.client().rows("select count(*), count(event_index) from gaps").await?;
    assert_eq!(counted, json!([[missing.len(), missing.len()]]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn killing_every_node_loses_no_record() -> Result<()> {
    let world = World::new(&format!("{SMALL_CHAIN}fork_rate = 0"), THREE_NODES).await?;
    let load = world.start_under_load()?;
    let watermark = world.cluster.certified(world.chain.history_end() + 64).await?;
    // A hole could be filled between this reading and the kill.
    let unbroken = || async {
        let (log, watermark) = (world.log_from(0).await?, world.client().watermark().await?);
        let last = log.last().map(|record| record.0);
        require(last == (log.len() as u64).checked_sub(1) && last > watermark, "it has a hole, or ends at W")
            .map(|()| log)
    };
    let log = until("the ingest log to reach past W", unbroken).await?;
    world.cluster.kill()?;
    // With no source, whatever the cluster shows afterwards came from its own disks.
    world.chain.replicas.iter().for_each(|replica| replica.process.kill());
    world.cluster.start()?;

    for client in &world.cluster.clients {
        assert!(until("a node to answer", || client.watermark()).await? >= Some(watermark));
        world.recorder.insist(client, Question::at(Subject::TransferSum { from: 0 }, watermark)).await?;
    }
    assert!(until("the ingest log", || world.log_from(0)).await?.starts_with(&log));
    world.chain.start().await?;
    world.judge(load).await.map(drop)
}

async fn lists_gaps(world: &World, expected: &[Position]) -> Result<()> {
    let gaps = world.recorder.ask(world.client(), Question::Gaps).await;
    require(gaps == Outcome::Gaps(expected.to_vec()), format!("{gaps:?}, not {expected:?}"))
}

async fn release(world: &World, withheld: &[Position]) -> Result<()> {
    world.recorder.push(Entry::Withheld { events: withheld.to_vec(), absent: Vec::new(), released: now() });
    world.chain.control("release", &json!({})).await
}
