//! Disks and machines are replaced as the manual says, with no more care than it asks for.

use crate::operations::{assert_refused, cli};
use crate::query_log_faults::spooled;
use crate::world::{SMALL_CHAIN, THREE_NODES, World};
use anyhow::{Context, Result};
use harness::cluster::Cluster;
use harness::wait::{require, until};
use std::fs;

async fn await_ready(cluster: &Cluster) -> Result<()> {
    for client in &cluster.clients {
        until("a node to be ready", || async { client.get("/readyz", &[]).await?.ok() }).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_disk_is_replaced_as_soon_as_the_last_node_is_ready_and_nothing_is_lost() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (cluster, admin) = (&world.cluster, &world.cluster.manifest);
    await_ready(cluster).await?;
    let events = || cli(admin, &["sql", "SELECT count(*), sum(block) FROM events", "--at=1279", "--so-far"]);
    let before = events().await?["rows"].take();
    cli(admin, &["users", "add", "auditor"]).await?;
    // Only the stores have the blocks from here on.
    world.chain.replicas.iter().for_each(|replica| replica.process.kill());

    for node in &cluster.nodes {
        node.process.kill();
        fs::remove_dir_all(&node.dir)?;
        node.process.start()?;
        let client = node.client.as_ref().context("every node answers")?;
        until("the node to be ready", || async { client.get("/readyz", &[]).await?.ok() }).await?;
    }
    assert_eq!(until("the events", events).await?["rows"], before);
    assert!(cli(admin, &["users", "list"]).await?.to_string().contains("auditor"));
    let log = until("the log", || cli(admin, &["log"])).await?;
    assert!(
        log["entries"].to_string().contains("sum(block)") && log["entries"].to_string().contains("auditor"),
        "{log}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_of_three_goes_only_by_force_and_has_no_vote_once_that_is_acknowledged() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (cluster, admin) = (&world.cluster, &world.cluster.manifest);
    await_ready(cluster).await?;
    assert_refused(cli(admin, &["nodes", "remove", "n3"]).await, "ledger role");
    cli(admin, &["nodes", "remove", "n3", "--force"]).await?;
    assert_refused(cli(admin, &["nodes", "remove", "n2", "--force"]).await, "cannot do without n2");

    // A start of two members does not wait for a third.
    cluster.kill()?;
    cluster.nodes[..2].iter().try_for_each(|node| node.process.start())?;
    until("W", || world.client().watermark()).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn two_removals_in_a_row_lose_no_entry_of_the_query_log() -> Result<()> {
    let world = World::new(SMALL_CHAIN, &[THREE_NODES, &["roles=query"; 2]].concat()).await?;
    let cluster = &world.cluster;
    cluster.start()?;
    await_ready(cluster).await?;
    let admin = &cluster.manifest;
    // It is to be in the spools of n4 and n5, which both die before the next collection. But n4 passes over a holder
    // that is slow, and a round may come first, so the question is asked until the log waits for those two.
    let mut asked = String::new();
    for attempt in 1.. {
        asked = until("n5 to hold it", || async {
            cli(admin, &["log"]).await?;
            let sql = format!("SELECT 'only on two', {}", std::time::UNIX_EPOCH.elapsed()?.as_micros());
            cluster.clients[3].post("/v1/sql", &serde_json::json!({"sql": sql})).await?.ok()?;
            let holders = cluster.nodes.iter().map(|node| Ok(spooled(node)?.contains(&sql)));
            require(holders.skip(1).collect::<Result<Vec<_>>>()? == [false, false, true, true], "others do")?;
            Ok(sql)
        })
        .await?;
        cluster.nodes[3..].iter().for_each(|node| node.process.kill());
        let log = until("the log", || cli(admin, &["log"])).await?;
        if harness::client::losses_beyond_restarts(&log).iter().any(|loss| loss["node"] == "n4") {
            break;
        }
        assert!(attempt < 10, "the log never waits for n4 and n5");
        cluster.nodes[3..].iter().try_for_each(|node| node.process.start())?;
        await_ready(cluster).await?;
    }

    until("n4 to go", || cli(admin, &["nodes", "remove", "n4"])).await?;
    assert_refused(cli(admin, &["nodes", "remove", "n5"]).await, "last copies of entries");
    cluster.nodes[4].process.start()?;
    until("n5 to go", || cli(admin, &["nodes", "remove", "n5"])).await?;
    let log = cli(admin, &["log"]).await?;
    assert!(
        log["entries"].to_string().contains(&asked) && harness::client::losses_beyond_restarts(&log).is_empty(),
        "{log}"
    );
    Ok(())
}
