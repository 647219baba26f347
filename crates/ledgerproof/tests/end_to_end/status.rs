//! The status claims nothing that it does not know, over HTTP, on the command line and in the metrics.

use crate::world::{SMALL_CHAIN, World};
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
    let value = text.lines().find_map(|line| line.strip_prefix(&format!("ledgerproof_{name} ")));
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
        world.chain.control("release", &json!({})).await?;
    }
    Ok(())
}
