//! A chain with two branches: above its last checkpoint, or both signed.

use crate::operations::{assert_refused, cli, start_nodes, text, verdict};
use crate::tokens::key_options;
use crate::world::{SMALL_CHAIN, THREE_NODES, World};
use anyhow::{Context, Result};
use harness::cluster::Manifest;
use harness::process::free_ports;
use harness::wait::{require, until};
use serde_json::json;

/// Without the tip owner's own rollback, backfill would still replace the orphans, two checkpoints late.
#[tokio::test(flavor = "multi_thread")]
async fn an_orphan_is_replaced_before_its_height_settles() -> Result<()> {
    let world = World::new(&format!("{SMALL_CHAIN}fork_rate = 0"), THREE_NODES).await?;
    let (chain, rpc) = (&world.chain, world.chain.rpc());
    let load = world.start_under_load()?;
    world.cluster.certified(rpc.settled().await?).await?;
    // A busy machine may miss a fork's blocks, or be late for one, so each attempt makes another.
    let attempt = || async {
        let doomed = rpc.head().await?.number + 10;
        chain.control("fork", &json!({"depth": 20})).await?;
        let mut first = None;
        loop {
            let listed = world.log_from(doomed).await?.into_iter().find(|record| record.0 == doomed);
            require(rpc.settled().await? < doomed, "the block settled before it was replaced")?;
            match (&first, listed) {
                (None, listed) => first = listed,
                (Some(orphan), Some(listed)) if *orphan != listed => return Ok(listed),
                _ => {}
            }
        }
    };
    let (height, hash) = until("an orphan to be replaced", attempt).await?;
    // The cluster may have had the new branch from the other source first.
    until("the block to settle", || async { require(rpc.settled().await? >= height, "it has not") }).await?;
    assert_eq!(hash, rpc.blocks(height..=height).await?.pop().context("the source lacks the block")?.hash);
    world.judge(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dispute_of_checkpoints_outlives_a_restore() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (old, site) = (&world.cluster.manifest, &world.turn.site);
    let [undisputed, disputed] = ["--at=1151", "--at=1152"].map(|at| ["sql", "select count(*) from events", at]);
    let [before, within, dispute] = ["before", "within", "dispute"].map(|name| site.dir.join(name));
    for (at, file) in [("--at=1151", &before), ("--at=1152", &within)] {
        verdict(old, &["certify", "fund-0001", at, "--out", text(file)]).await?;
    }
    assert_refused(cli(old, &["prove", "dispute", "--out", text(&dispute)]).await, "knows of no dispute");
    world.chain.control("conflicting_checkpoint", &json!({"block": 1215})).await?;
    let is_disputed = async |cluster: &Manifest| {
        let watermark = cluster.clients()?[0].get("/v1/watermark", &[]).await?.ok()?;
        require(watermark["disputed_from"] == 1152, watermark.to_string())
    };
    until("the dispute", || is_disputed(old)).await?;
    world.chain.control("release", &json!({})).await?;
    let (answer, backup) = (cli(old, &undisputed).await?, site.dir.join("backup.json"));
    cli(old, &["prove", "dispute", "--out", text(&dispute)]).await?;
    let keys = key_options(old).await?;
    let verify = async |file| cli(old, &["verify", text(file), text(&dispute), &keys[0], &keys[1]]).await;
    assert_eq!(verify(&before).await?["files"][1]["title"], "Dispute of the blocks from 1152 on");
    assert_refused(verify(&within).await, "from 1152 on, which are disputed");
    cli(old, &["backup", "--out", text(&backup)]).await?;
    world.cluster.kill()?;

    let restored = async |name: &str, options: &[&str]| {
        let (dir, source) = (site.dir.join(name), world.chain.rpc().url());
        let nodes = [1, 2, 3].map(|nth| format!("--node={name}{nth}=127.0.0.1:{},workers=1", free_ports(3)));
        let restore =
            ["restore", text(&backup), "--dir", text(&dir), "--source", source, &nodes[0], &nodes[1], &nodes[2]];
        cli(old, &[&restore, options].concat()).await?;
        let cluster = Manifest::read(&dir)?;
        anyhow::Ok((start_nodes(site, &cluster, 0)?, cluster))
    };
    let (running, same) = restored("same", &[]).await?;
    until("the dispute, in the restored cluster", || is_disputed(&same)).await?;
    assert_eq!(cli(&same, &undisputed).await?, answer);
    assert_refused(cli(&same, &disputed).await, "past_watermark");
    drop(running);

    let (_running, resolved) = restored("resolved", &["--dispute-resolved"]).await?;
    resolved.clients()?[0].certified(1279).await?;
    assert_eq!(cli(&resolved, &undisputed).await?, answer);
    cli(&resolved, &disputed).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dispute_ends_the_cursors_of_its_blocks() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (mut session, connection) =
        tokio_postgres::connect(&world.cluster.manifest.nodes[0].pg, tokio_postgres::NoTls).await?;
    tokio::spawn(connection);
    let (client, mut cursors) = (world.client(), Vec::new());
    for block in [1151, 1152] {
        let path = format!("/v1/movements?fund=fund-0001&limit=1&at={block}");
        let page = until("the first page", || async { client.get(&path, &[]).await?.ok() }).await?;
        cursors.push([("cursor", serde_json::from_value::<String>(page["next"].clone())?)]);
        let declare =
            format!("SET ledgerproof.at = {block}; DECLARE at_{block} CURSOR WITH HOLD FOR SELECT block FROM blocks");
        session.batch_execute(&declare).await?;
    }
    let transaction = session.transaction().await?;
    let portal = transaction.bind("SELECT block FROM blocks", &[]).await?;
    transaction.query_portal(&portal, 1).await?;
    world.chain.control("conflicting_checkpoint", &json!({"block": 1215})).await?;
    let is_disputed = || async {
        let watermark = client.get("/v1/watermark", &[]).await?.ok()?;
        require(watermark["disputed_from"] == 1152, watermark.to_string())
    };
    until("the dispute", is_disputed).await?;

    let resumed = transaction.query_portal(&portal, 1).await.err();
    transaction.rollback().await?;
    let fetched = session.batch_execute("FETCH 1 FROM at_1152").await.err();
    let codes = [resumed, fetched].map(|error| Some(error?.code()?.code().to_owned()));
    let page = client.get("/v1/movements", &cursors[1]).await?;
    assert_eq!(json!([codes, page.error_code()]), json!([["40001", "40001"], "past_watermark"]));
    session.batch_execute("FETCH 1 FROM at_1151").await?;
    assert_eq!(client.get("/v1/movements", &cursors[0]).await?.ok()?["certified"], true);
    Ok(())
}
