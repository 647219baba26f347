//! The query log leaves out nothing without saying so.

use crate::operations::{cli, text};
use crate::world::{SMALL_CHAIN, World};
use anyhow::{Context, Result};
use harness::wait::{require, until};
use jiff::Timestamp;
use serde_json::{Value, json};
use std::time::Duration;
use tokio_postgres::NoTls;

const ENDLESS: &str = "SELECT count(*) FROM events a, events b, events c WHERE a.block + b.block <> c.block";

/// Several MiB of rows come before its error.
const FAILS_MIDWAY: &str =
    "SELECT a.block, 1 / (a.block - 1200) FROM events a, (SELECT 1 UNION ALL SELECT 2) b ORDER BY 1";

fn time(value: &Value) -> Result<Timestamp> {
    Ok(value.as_str().context("a time")?.parse()?)
}

/// The one entry for `request`, once it has its end.
async fn only_entry(world: &World, request: &str) -> Result<Value> {
    let ended = || async {
        let log = world.client().get("/v1/log", &[]).await?.ok()?;
        let entries = log["entries"].as_array().into_iter().flatten().filter(|entry| entry["request"] == request);
        let entries = Vec::from_iter(entries.cloned());
        require(matches!(&entries[..], [entry] if entry["unfinished"] != true), format!("{entries:?}"))?;
        Ok(entries[0].clone())
    };
    until(request, ended).await
}

#[tokio::test(flavor = "multi_thread")]
async fn two_dead_nodes_and_two_wiped_disks_are_named_and_fail_a_backup() -> Result<()> {
    let world = World::new(SMALL_CHAIN, &["workers=1"; 5]).await?;
    let (cluster, admin) = (&world.cluster, &world.cluster.manifest);
    cluster.start()?;
    cluster.certified(world.chain.history_end()).await?;
    let file = world.turn.site.dir.join("backup.json");
    let backup = ["backup", "--out", text(&file)];
    let all_up = || async { require(cluster.status().await?.nodes.iter().filter(|it| it.up).count() == 5, "not yet") };
    until("every node to be up", all_up).await?;
    until("a whole backup", || cli(admin, &backup)).await?;

    for wipe in [false, true] {
        let mut asked = Vec::new();
        for nth in 0..20 {
            let question = format!("SELECT {nth}, {wipe}");
            asked.push((Timestamp::now(), question.clone()));
            until("an answer", || world.client().rows(&question)).await?;
        }
        let victims = &cluster.nodes[..2];
        victims.iter().for_each(|node| node.process.kill());
        // Two members' disks at once are beyond what the ledger restarts from unaided, so only their spools go.
        for node in victims.iter().filter(|_| wipe) {
            std::fs::remove_dir_all(node.dir.join("query-log"))?;
            node.process.start()?;
        }
        if wipe {
            cluster.clients[1].certified(0).await?;
            cluster.clients[0].certified(0).await?;
        }

        let log = until("the log", || cli(admin, &["log"])).await?;
        let losses = log["losses"].as_array().context("losses")?;
        let mut named = Vec::from_iter(losses.iter().map(|loss| loss["node"].to_string()));
        named.sort();
        assert_eq!(named, ["\"n1\"", "\"n2\""], "{log}");
        for (at, question) in asked.iter().filter(|(_, question)| !log["entries"].to_string().contains(question)) {
            assert!(time(&losses[0]["since"])? <= *at && *at <= time(&losses[0]["until"])?, "{question}: {log}");
        }
        std::fs::remove_file(&file)?;
        let refusal = cli(admin, &backup).await.expect_err("the backup may lack entries").to_string();
        assert!(refusal.contains("Entries of n1 from") && refusal.contains("Entries of n2 from"), "{refusal}");
        assert_eq!(
            serde_json::from_slice::<Value>(&std::fs::read(&file)?)?["losses"].as_array().map(Vec::len),
            Some(2)
        );

        if wipe {
            let known = format!("--known-losses-until={}", Timestamp::now());
            cli(admin, &[&backup[..], &[&known]].concat()).await?;
        } else {
            victims.iter().try_for_each(|node| node.process.start())?;
            until("a whole backup", || cli(admin, &backup)).await?;
            let saved = std::fs::read_to_string(&file)?;
            assert!(asked.iter().all(|(_, question)| saved.contains(question)));
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_hangs_up_and_an_answer_that_fails_midway_leave_one_failed_entry() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let patience = Duration::from_secs(2);
    assert!(world.client().with_timeout(patience).rows(ENDLESS).await.is_err());
    let entry = only_entry(&world, ENDLESS).await?;
    assert_eq!(entry["error"], "the client left before the end of the answer");

    let (client, connection) = tokio_postgres::connect(&world.cluster.manifest.nodes[0].pg, NoTls).await?;
    let connection = tokio::spawn(connection);
    let failed = async |statement: &str, reason: &str| {
        let entry = only_entry(&world, &format!("postgres: {statement}")).await?;
        assert!(entry["error"].as_str().is_some_and(|error| error.contains(reason)), "{entry}");
        assert!(entry["certified"].is_null() && entry["block"].is_u64(), "{entry}");
        anyhow::Ok(())
    };
    let (copy, declare) =
        (format!("COPY ({FAILS_MIDWAY}) TO STDOUT"), format!("DECLARE c CURSOR WITH HOLD FOR {FAILS_MIDWAY}"));
    client.simple_query(&declare).await?;
    assert!(client.query(&format!("{FAILS_MIDWAY}, 2"), &[]).await.is_err());
    failed(&format!("{FAILS_MIDWAY}, 2"), "zero").await?;
    assert!(client.simple_query(FAILS_MIDWAY).await.is_err());
    failed(FAILS_MIDWAY, "zero").await?;
    assert!(client.simple_query("FETCH ALL FROM c").await.is_err());
    failed("FETCH ALL FROM c", "zero").await?;
    let copied = futures::TryStreamExt::try_collect::<Vec<_>>(client.copy_out(&copy).await?).await;
    assert!(copied.is_err());
    failed(&copy, "zero").await?;

    // A client that wants only the first row has its answer.
    let (mut client, first) = (client, "SELECT block FROM blocks");
    let transaction = client.transaction().await?;
    transaction.query_portal(&transaction.bind(first, &[]).await?, 1).await?;
    transaction.commit().await?;
    let entry = only_entry(&world, &format!("postgres: {first}")).await?;
    assert_eq!((&entry["certified"], &entry["error"]), (&json!(true), &Value::Null));

    assert!(tokio::time::timeout(patience, client.simple_query(ENDLESS)).await.is_err());
    connection.abort();
    failed(ENDLESS, "").await
}
