//! The query log against what clients saw, while nodes are killed, wiped and rolled back.

use crate::backups::restore;
use crate::operations::{cli, start_nodes, text};
use crate::world::{NoSource, SMALL_CHAIN, Turn, World};
use anyhow::{Context, Result};
use harness::client::Client;
use harness::cluster::Node;
use harness::process::run;
use harness::wait::{require, until};
use jiff::Timestamp;
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs;
use std::process::Command;
use std::time::Duration;

/// A member and a query node in each of three zones.
const ZONED: [&str; 6] = [
    "workers=1,zone=a",
    "roles=query,zone=a",
    "workers=1,zone=b",
    "roles=query,zone=b",
    "workers=1,zone=c",
    "roles=query,zone=c",
];

/// The text of all files in a node's spool.
pub fn spooled(node: &Node) -> Result<String> {
    let files = fs::read_dir(node.dir.join("query-log"))?.flatten();
    Ok(files.filter_map(|file| fs::read_to_string(file.path()).ok()).collect())
}

/// Files may go while it is taken.
fn take_image(node: &Node) {
    let image = node.dir.with_extension("image");
    fs::remove_dir_all(&image).ok();
    run(Command::new("cp").arg("-r").args([node.dir.join("query-log"), image])).ok();
}

fn roll_back(node: &Node) -> Result<()> {
    fs::remove_dir_all(node.dir.join("query-log"))?;
    Ok(fs::rename(node.dir.with_extension("image"), node.dir.join("query-log"))?)
}

async fn await_ready(clients: &[Client]) -> Result<()> {
    for client in clients {
        until("a node to be ready", || async {
            require(client.get_unread("/readyz", &[]).await?.status == 200, "not yet")
        })
        .await?;
    }
    Ok(())
}

fn time(value: &Value) -> Result<Timestamp> {
    Ok(value.as_str().context("a time")?.parse()?)
}

/// Each answered question, with its node and its block.
type Answers = Mutex<BTreeMap<String, (String, Value)>>;

async fn keep_asking(node: &Node, answers: &Answers) {
    let client = node.client.as_ref().expect("it has the query role").with_timeout(Duration::from_secs(10));
    for nth in 0.. {
        let sql = format!("SELECT count(*), '{} {nth}' FROM blocks WHERE block < 64", node.name);
        match client.post("/v1/sql", &json!({"sql": sql})).await.and_then(|reply| reply.ok()) {
            Ok(mut reply) => drop(answers.lock().insert(sql, (node.name.clone(), reply["block"].take()))),
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

/// Waits until each of `nodes` has answered some more.
async fn await_answers(answers: &Answers, nodes: impl IntoIterator<Item = &Node>) -> Result<()> {
    for node in nodes {
        let count = || answers.lock().values().filter(|(name, _)| *name == node.name).count();
        let goal = count() + 5;
        until("answers", || async { require(count() >= goal, format!("{} gives none", node.name)) }).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_answer_is_logged_and_no_loss_named_while_zones_are_frozen_wiped_and_rolled_back() -> Result<()> {
    let world = World::new(SMALL_CHAIN, &ZONED).await?;
    let (cluster, answers) = (&world.cluster, Answers::default());
    cluster.start()?;
    cluster.certified(world.chain.history_end()).await?;
    let faults = async {
        for (nth, zone) in cluster.nodes.chunks(2).cycle().take(6).enumerate() {
            let others = || cluster.nodes.iter().filter(|node| zone.iter().all(|it| it.name != node.name));
            await_ready(&cluster.clients).await?;
            zone.iter().for_each(take_image);
            await_answers(&answers, &cluster.nodes).await?;
            match nth {
                0 => zone.iter().try_for_each(|node| node.process.signal("STOP"))?,
                // The others lose power as well.
                4 | 5 => cluster.kill()?,
                _ => zone.iter().for_each(|node| node.process.kill()),
            }
            if nth < 4 {
                await_answers(&answers, others()).await?;
            }
            match nth {
                0 => zone.iter().try_for_each(|node| node.process.signal("CONT"))?,
                1 | 3 => zone.iter().try_for_each(|node| fs::remove_dir_all(&node.dir))?,
                4 => zone.iter().try_for_each(|node| fs::remove_dir_all(node.dir.join("query-log")))?,
                _ => zone.iter().try_for_each(roll_back)?,
            }
            match nth {
                0 => {}
                4 | 5 => cluster.start()?,
                _ => zone.iter().try_for_each(|node| node.process.start())?,
            }
            // Until a round has seen one fault, the next would count with it.
            await_ready(&cluster.clients).await?;
            let log = until("a round", || cli(&cluster.manifest, &["log", "--limit=1"])).await?;
            assert!(nth >= 4 || log["losses"] == json!([]), "{log}");
        }
        await_answers(&answers, &cluster.nodes).await
    };
    tokio::select! {
        done = faults => done?,
        _ = futures::future::join_all(cluster.nodes.iter().map(|node| keep_asking(node, &answers))) => unreachable!(),
    }

    let log = until("the log", || async { world.client().get("/v1/log", &[]).await?.ok() }).await?;
    assert!(harness::client::losses_beyond_restarts(&log).is_empty(), "{}", log["losses"]);
    let mut logged = BTreeMap::new();
    for entry in log["entries"].as_array().context("entries")? {
        let request = entry["request"].as_str().context("a request")?;
        assert!(logged.insert(request, entry).is_none() || request == "POST /v1/sql", "{entry} is there twice");
    }
    for (question, (node, block)) in answers.into_inner() {
        let entry = logged.get(&*question).with_context(|| format!("{question} is not in the log"))?;
        assert_eq!([&entry["node"], &entry["block"], &entry["certified"]], [&json!(node), &block, &json!(true)]);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn entries_that_every_disk_has_lost_are_named_and_fail_a_backup() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (cluster, admin, site) = (&world.cluster, &world.cluster.manifest, &world.turn.site);
    let file = site.dir.join("backup.json");
    let backup = ["backup", "--out", text(&file)];
    cli(admin, &["sql", "SELECT 'archived'"]).await?;
    cli(admin, &backup).await?;
    assert!(!fs::read_to_string(&file)?.contains("'archived'"));

    let marks = cluster.nodes[0].dir.with_file_name("archive").join("query-log/marks");
    let count_marks = || {
        fs::read_dir(&marks)
            .into_iter()
            .flatten()
            .flatten()
            .filter(|it| !it.file_name().to_string_lossy().starts_with('.'))
            .count()
    };
    // A round may come between the question and the fault, and then nothing is lost.
    let (asked, log) = loop {
        await_ready(&cluster.clients).await?;
        until("a round", || async { cli(admin, &["log"]).await.and(require(count_marks() == 0, "a mark is left")) })
            .await?;
        cluster.nodes.iter().for_each(take_image);
        let (asked, question) = (Timestamp::now(), format!("SELECT '{}'", Timestamp::now()));
        let is_marked = || async { world.client().rows(&question).await.and(require(count_marks() > 0, "no mark")) };
        until("a mark", is_marked).await?;
        cluster.kill()?;
        cluster.nodes.iter().try_for_each(roll_back)?;
        cluster.start()?;
        await_ready(&cluster.clients).await?;
        let log = cli(admin, &["log"]).await?;
        if !log["entries"].to_string().contains(&question) {
            break (asked, log);
        }
    };
    let [loss] = harness::client::losses_beyond_restarts(&log)[..] else { panic!("{log}") };
    assert!(loss["node"] == "n1" && time(&loss["since"])? <= asked && asked <= time(&loss["until"])?, "{log}");

    let refusal = cli(admin, &backup).await.expect_err("the log lacks entries").to_string();
    assert!(refusal.contains("Entries of n1 from"), "{refusal}");
    assert_eq!(serde_json::from_slice::<Value>(&fs::read(&file)?)?["losses"], log["losses"]);
    cli(admin, &[&backup[..], &[&format!("--known-losses-until={}", Timestamp::now())]].concat()).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_stops_in_good_order_archives_its_entries_and_names_no_loss_when_it_is_back() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let cluster = &world.cluster;
    await_ready(&cluster.clients).await?;
    let earlier = until("a round", || cli(&cluster.manifest, &["log"])).await?;
    world.client().rows("SELECT 'last'").await?;
    cluster.nodes.iter().try_for_each(|node| node.process.signal("TERM"))?;
    for node in &cluster.nodes {
        until("its exit", || async { node.process.take_exit().context("it still runs") }).await?;
    }
    // Only the archive can have the entry now.
    for node in &cluster.nodes {
        let files = fs::read_dir(node.dir.join("query-log"))?.flatten().map(|file| file.path());
        files.filter(|path| path.extension().is_some_and(|it| it == "stream")).try_for_each(fs::remove_file)?;
    }
    cluster.start()?;
    await_ready(&cluster.clients).await?;
    let log = until("the log", || cli(&cluster.manifest, &["log"])).await?;
    assert!(log["entries"].to_string().contains("'last'") && log["losses"] == earlier["losses"], "{log}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_in_a_released_backup_arrives_whole() -> Result<()> {
    for version in ["0.2.0", "0.3.0", "0.4.0"] {
        let (turn, source) = (Turn::take().await?, NoSource::new()?);
        let backup = crate::backups::released_backup(&turn.site, version)?;
        let restored = restore(&turn.site, &backup, "restored", &source.url, 3)?;
        let started = Timestamp::now();
        let _running = start_nodes(&turn.site, &restored, 0)?;
        let log = until("the log", || cli(&restored, &["log", "--limit=100000"])).await?;
        assert_has_all(&log, &backup)?;
        let [gap] = &log["losses"].as_array().context("losses")?[..] else { panic!("{log}") };
        assert!(gap["since"].is_string() && started < time(&gap["until"])?, "{gap}");
    }
    Ok(())
}

/// Each entry in a released `backup` must be in `log` once, with every field that it had.
pub fn assert_has_all(log: &Value, backup: &std::path::Path) -> Result<()> {
    let saved: Value = serde_json::from_slice(&fs::read(backup)?)?;
    let (saved, entries) =
        (saved["query_log"].as_array().context("a log")?, log["entries"].as_array().context("entries")?);
    assert!(!saved.is_empty());
    let key = |entry: &Value| format!("{} {}", entry["time"], entry["nonce"]);
    let logged = BTreeMap::from_iter(entries.iter().map(|entry| (key(entry), entry)));
    assert_eq!(logged.len(), entries.len());
    for old in saved {
        let entry = logged.get(&key(old)).with_context(|| format!("{old} of {} is missing", backup.display()))?;
        assert!(old.as_object().into_iter().flatten().all(|(name, value)| entry[name] == *value), "{old}: {entry}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_is_not_ready_and_status_fails_until_it_has_its_copies_of_the_log() -> Result<()> {
    let world = World::new(SMALL_CHAIN, &["workers=1"; 3]).await?;
    let (cluster, node) = (&world.cluster, &world.cluster.nodes[2]);
    cluster.start()?;
    cluster.certified(world.chain.history_end()).await?;
    await_ready(&cluster.clients).await?;
    let (copies, client) = (node.dir.join("query-log.copies"), &cluster.clients[2]);
    let count = || fs::read_dir(copies.join("history/000000")).map_or(0, Iterator::count);
    while count() < 3 {
        client.post("/v1/sql", &json!({"sql": "SELECT 1"})).await?.ok()?;
        client.get("/v1/log", &[]).await?.ok()?;
    }
    let passes = async || cli(&cluster.manifest, &["status", "--check"]).await.is_ok();
    node.process.kill();
    fs::remove_dir_all(&node.dir)?;
    fs::create_dir(&node.dir)?;
    fs::write(&copies, "in the way")?;
    fs::write(copies.with_extension("refill"), "")?;
    node.process.start()?;
    let waits_for_the_log = || async {
        let (reply, status) = (client.get("/readyz", &[]).await?, world.client().get("/v1/status", &[]).await?.ok()?);
        let is_named = format!("{reply:?}").contains("copies of the query log");
        require(is_named && status["query_log_under_replicated"] == true, format!("{reply:?}"))
    };
    until("all but the log", waits_for_the_log).await?;
    assert!(!passes().await);
    fs::remove_file(&copies)?;
    await_ready(&cluster.clients).await?;
    until("status to pass", || async { require(passes().await, "not yet") }).await
}
