//! Disks that fail on every node at once, and then come back.

use crate::operations::cli;
use crate::world::{SMALL_CHAIN, World};
use anyhow::Result;
use harness::cluster::Node;
use harness::wait::{require, until};
use serde_json::Value;
use std::fs;

const QUESTION: &str = "SELECT 'only the log has this'";

#[tokio::test(flavor = "multi_thread")]
async fn the_log_outlasts_the_disks_and_the_chain_comes_back_with_them_though_no_source_answers() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (cluster, admin) = (&world.cluster, &world.cluster.manifest);
    let events = || cli(admin, &["sql", "SELECT count(*), sum(block) FROM events", "--at=1279", "--so-far"]);
    let before = events().await?["rows"].take();
    cli(admin, &["sql", QUESTION]).await?;
    let has_question = |log: &Value| log["entries"].to_string().contains(QUESTION);
    assert!(has_question(&cli(admin, &["log"]).await?));
    world.chain.replicas.iter().for_each(|replica| replica.process.kill());

    // Each node starts on a bare mount point, and reports all that it had as lost. The archive has lost its files too.
    let (mounted, aside) = (|node: &Node| node.dir.join("store"), |node: &Node| node.dir.join("unmounted"));
    cluster.kill()?;
    fs::remove_dir_all(world.turn.site.dir.join("cluster/archive/files"))?;
    for node in &cluster.nodes {
        fs::rename(mounted(node), aside(node))?;
        fs::remove_dir_all(node.dir.join("query-log"))?;
    }
    cluster.start()?;
    let log = until("the log", || cli(admin, &["log"])).await?;
    let losses = &log["losses"];
    assert!(losses[0]["error"].to_string().contains("most voters lost") && losses[1].is_null(), "{log}");
    assert!(has_question(&log), "{log}");
    assert!(events().await.is_err());

    cluster.kill()?;
    for node in &cluster.nodes {
        fs::remove_dir_all(mounted(node))?;
        fs::rename(aside(node), mounted(node))?;
    }
    cluster.start()?;
    assert_eq!(until("the events", events).await?["rows"], before);
    let is_whole = || async { require(cluster.status().await?.under_replicated == 0, "some files are short") };
    until("every file to have its copies", is_whole).await?;
    let is_archived =
        || async { require(cli(admin, &["status"]).await?["archive"]["missing_blocks"] == 0, "it lacks some") };
    until("the archive to have the blocks again", is_archived).await
}
