//! Long reconciliations and packages end, and stop when nobody waits for them.

use crate::operations::{assert_refused, cli, text};
use crate::world::{SMALL_CHAIN, World};
use anyhow::{Context, Result};
use harness::wait::{require, until};
use std::time::Duration;

/// The first node's threads for long work. Only those that give way to large answers count.
#[derive(Default)]
struct LongWork {
    /// The clock ticks that they have run for.
    ticks: u64,
    /// True also while one only waits for a core.
    is_awake: bool,
}

fn long_work(world: &World) -> Result<LongWork> {
    let mut work = LongWork::default();
    for (task, _) in world.cluster.nodes[0].process.waits_for_cores() {
        let stat = std::fs::read_to_string(task.join("stat")).unwrap_or_default();
        let Some((_, fields)) = stat.split_once("(long-work) ") else { continue };
        let fields = Vec::from_iter(fields.split(' '));
        if fields[16].parse::<i32>()? > holdings::LARGE_NICENESS {
            work.ticks += fields[11].parse::<u64>()? + fields[12].parse::<u64>()?;
            work.is_awake |= fields[0] != "S";
        }
    }
    Ok(work)
}

#[tokio::test(flavor = "multi_thread")]
async fn matching_gives_way_to_other_answers_and_stops_when_its_client_has_gone() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let fund =
        until("the fund", || async { world.client().get("/v1/holdings?fund=fund-0001", &[]).await?.ok() }).await?;
    let token = fund["holdings"].as_array().into_iter().flatten().find(|it| it["token_id"].is_null());
    let token = token.and_then(|it| it["token"].as_str()).context("it holds a token")?;
    let rows = (0..500_000).map(|nth| format!("fund-0001,2001-01-{:02},{token},{}\n", 1 + nth % 28, 1000 + nth));
    let file = format!("fund,date,token,amount\n{}", String::from_iter(rows));
    let manifest = &world.cluster.manifest;
    let request =
        reqwest::Client::new().post(format!("{}/v1/reconcile/transactions?unit=base", manifest.nodes[0].http));
    let is_matching = || async { require(long_work(&world)?.ticks > 20, "no matching yet") };
    tokio::select! {
        reply = request.bearer_auth(&manifest.token).body(file).send() => panic!("no long work was seen: {reply:?}"),
        begun = until("the matching", is_matching) => begun?,
    }
    let mut last = long_work(&world)?;
    let before = last.ticks;
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let now = long_work(&world)?;
        assert!(now.ticks < before + 200, "it went on from {before} ticks to {}", now.ticks);
        if !last.is_awake && !now.is_awake && now.ticks <= last.ticks {
            return Ok(());
        }
        last = now;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_package_that_would_repeat_the_rules_without_end_is_refused() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (admin, site) = (&world.cluster.manifest, &world.turn.site);
    let tokens = String::from_iter((1..=50_000).map(|nth| format!("\n0x{nth:040},T{nth},0,wrapped")));
    cli(admin, &["tokens", "import", text(&site.write("tokens.csv", &format!("token,symbol,decimals,rule{tokens}"))?)])
        .await?;
    cli(admin, &["period", "close", "FY", "--at=100"]).await?;
    let wallets = Vec::from_iter((1..=1000).map(|nth| format!("0x{nth:040}")));
    let reply = world.client().post("/v1/package", &serde_json::json!({"period": "FY", "wallets": wallets})).await?;
    assert_refused(reply.ok(), "packages of up to 600");
    Ok(())
}
