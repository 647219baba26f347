//! The status claims nothing that it does not know, over HTTP, on the command line and in the metrics.

use crate::world::{SMALL_CHAIN, THREE_NODES, World};
use anyhow::Result;
use harness::process::run;
use harness::wait::{require, until};
use serde_json::{Value, json};
use std::process::Command;

async fn status_where(world: &World, what: &str, holds: impl Fn(&Value) -> bool) -> Result<Value> {
    let attempt = || async {
        let status = world.client().get("/v1/status", &[]).await?.ok()?;
        require(status["watermark"].is_object() && holds(&status), status.to_string()).map(|()| status)
    };
    until(what, attempt).await
}

fn printed(world: &World) -> Result<String> {
    let arguments = ["status", "--url", world.client().url(), "--token", &world.cluster.manifest.token];
    run(Command::new(&world.turn.site.binary).args(arguments))
}

async fn gauge(world: &World, name: &str) -> Result<Option<u64>> {
    let text = String::from_utf8(world.client().get_unread("/metrics", &[]).await?.bytes)?;
    let value = text.lines().find_map(|line| line.strip_prefix(&format!(r#"ledgerproof_{name}{{chain_id="7447"}} "#)));
    Ok(value.map(str::parse).transpose()?)
}

#[tokio::test(flavor = "multi_thread")]
async fn certified_blocks_with_no_copy_are_missing_until_the_source_has_them_again() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    world.chain.control("pruned", &json!({"block": 1280})).await?;
    world.cluster.kill()?;
    for node in &world.cluster.nodes {
        std::fs::remove_dir_all(node.dir.join("store"))?;
    }
    std::fs::remove_dir_all(world.turn.site.dir.join("cluster/archive/files"))?;
    world.cluster.start()?;

    let status = status_where(&world, "the loss of the history", |status| status["lost_blocks"] == 1280).await?;
    assert_eq!(status["first_lost_block"], 0);
    assert!(status["gaps"].as_u64() > Some(0) && status["stalled"].is_string(), "{status}");
    let words = printed(&world)?;
    assert!(words.contains("MISSING") && !words.contains("is here") && !words.contains("Gaps         0"), "{words}");
    for name in ["gaps", "stalled", "lost_blocks"] {
        assert!(gauge(&world, name).await? > Some(0), "{name}");
    }

    world.chain.control("release", &json!({})).await?;
    let is_whole = |status: &Value| status["lost_blocks"] == 0 && status["gaps"] == 0 && status["stalled"].is_null();
    status_where(&world, "the history to be back", is_whole).await?;
    assert!(printed(&world)?.starts_with("Everything through block"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_w_that_stands_names_the_block_that_it_waits_for() -> Result<()> {
    let world = World::new(SMALL_CHAIN, THREE_NODES).await?;
    world.chain.control("withhold", &json!({"block": 700})).await?;
    world.cluster.start()?;
    let words = "; W waits for block 640: it is stored once the gap at block 700 clears";
    let names_it = |status: &Value| status["stalled"].as_str().is_some_and(|reason| reason.ends_with(words));
    status_where(&world, "the block to be named", names_it).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_no_member_says_whom_the_members_wait_for() -> Result<()> {
    let nodes = ["workers=1", "workers=1", "workers=1", "roles=query"];
    let world = World::new(SMALL_CHAIN, &nodes).await?;
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    world.cluster.kill()?;
    let [first, .., asked] = &world.cluster.nodes[..] else { unreachable!() };
    [first, asked].iter().try_for_each(|node| node.process.start())?;
    let lines = ["n1: its ledger member is waiting for n2, n3", "n3 does not answer"];
    until("the wait to be explained", || async {
        let reply = asked.client.as_ref().expect("it has the query role").get("/v1/status", &[]).await?;
        let text = reply.body.to_string();
        require(reply.status == 503 && lines.iter().all(|line| text.contains(line)), text)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_age_of_w_shows_that_every_endpoint_is_late() -> Result<()> {
    // The simulated history ends as 2026 begins.
    let words = printed(&World::certified(SMALL_CHAIN).await?)?;
    let is_old = |line: &str| ["year", "week"].iter().any(|unit| line.contains(unit)) && line.ends_with(" old");
    assert!(words.lines().any(|line| line.starts_with("Lag") && is_old(line)), "{words}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lag_is_unknown_while_the_source_is_behind_or_down() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    for (fault, body, words) in [("behind", json!({"blocks": 1_000_000}), "behind"), ("down", json!({}), "fails")] {
        status_where(&world, "a known lag", |status| status["lag_blocks"].is_u64() && status["stalled"].is_null())
            .await?;
        assert!(gauge(&world, "lag_blocks").await?.is_some());
        world.chain.control(fault, &body).await?;
        let names_it = |status: &Value| status["stalled"].as_str().is_some_and(|reason| reason.contains(words));
        assert_eq!(status_where(&world, "the cause", names_it).await?["lag_blocks"], Value::Null);
        assert!(printed(&world)?.contains("Lag          unknown"));
        assert_eq!((gauge(&world, "lag_blocks").await?, gauge(&world, "stalled").await?), (None, Some(1)));
        for path in ["/v1/gaps", "/v1/wait?at=1000000&seconds=0"] {
            let gives_it = || async {
                let reply = world.client().get(path, &[]).await?.body.to_string();
                require(reply.contains("source: every endpoint"), reply)
            };
            until("the same cause", gives_it).await?;
        }
        world.chain.control("release", &json!({})).await?;
    }
    Ok(())
}
