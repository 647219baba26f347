//! Sources that report success and are wrong.

use crate::world::{SMALL_CHAIN, THREE_NODES, World};
use anyhow::Result;
use harness::record::Entry;
use harness::rpc::Log;
use harness::wait::{require, until};
use serde_json::{Value, json};

#[tokio::test(flavor = "multi_thread")]
async fn one_honest_source_is_enough() -> Result<()> {
    let world = World::new(SMALL_CHAIN, THREE_NODES).await?;
    let lies = "withhold repeat reorder substitute renumber alter invent empty_block skip_block other_branch \
                mixed_branches orphan_block wrong_parent bad_signature short_range phantom_head lose_heads \
                repeat_heads reorder_heads cut rate_limit error";
    for lie in lies.split_whitespace() {
        world.chain.control(lie, &json!({"rate": 0.05, "endpoint": 0})).await?;
    }
    world.recorder.push(Entry::SourceLied);
    let load = world.start_under_load()?;
    world.cluster.certified(world.chain.history_end() + 128).await?;
    world.judge(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_altered_event_is_named_although_the_counts_match() -> Result<()> {
    let world = World::new(SMALL_CHAIN, THREE_NODES).await?;
    let logs = world.chain.rpc().logs(1000..=world.chain.history_end()).await?;
    let second_events: Vec<_> = logs.iter().filter(|log| log.event_index == 1).map(Log::position).collect();
    let (altered, substituted) = (second_events[0], second_events[second_events.len() - 1]);
    world.chain.control("alter", &altered).await?;
    world.chain.control("substitute", &substituted).await?;
    world.recorder.push(Entry::SourceLied);
    let load = world.start_under_load()?;

    let named = || async {
        let gaps = world.client().get("/v1/gaps", &[]).await?.ok()?["gaps"].take();
        let kind_at = |at| {
            let is_at = |gap: &&Value| serde_json::from_value((*gap).clone()).ok() == Some(at);
            gaps.as_array()?.iter().find(is_at)?["kind"].as_str()
        };
        require(kind_at(altered) == Some("altered") && kind_at(substituted).is_some(), gaps.to_string())
    };
    until("both events to be named", named).await?;
    assert!(world.client().watermark().await? < Some(altered.block));
    world.chain.control("release", &json!({})).await?;
    world.judge(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn with_every_source_down_the_status_says_so_and_answers_go_on() -> Result<()> {
    let world = World::new(SMALL_CHAIN, THREE_NODES).await?;
    let load = world.start_under_load()?;
    world.cluster.certified(world.chain.history_end()).await?;
    world.chain.replicas.iter().for_each(|replica| replica.process.kill());
    let blamed = || async {
        let stalled = world.cluster.status().await?.stalled.unwrap_or_default();
        require(stalled.contains("source"), format!("the reason given is {stalled:?}"))
    };
    until("the status to name the cause", blamed).await?;
    until("an answer", || world.client().rows("SELECT count(*) FROM events")).await?;
    world.chain.start().await?;
    world.judge(load).await.map(drop)
}
