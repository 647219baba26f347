//! The tip owner's own rollback. Without it, backfill would still replace the orphans, two checkpoints late.

use crate::world::{SMALL_CHAIN, THREE_NODES, World};
use anyhow::{Context, Result};
use harness::wait::{require, until};
use serde_json::json;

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
