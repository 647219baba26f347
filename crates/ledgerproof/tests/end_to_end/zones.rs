//! An operator mends a layout that status warns of, loses a zone, and removes its nodes.

use crate::operations::verdict;
use crate::world::{SMALL_CHAIN, World};
use anyhow::Result;
use harness::wait::{require, until};

const VOTES_IN_TWO_ZONES: &[&str] = &[
    "zone=east,workers=1",
    "zone=east,workers=1",
    "zone=west,workers=1",
    "zone=west,workers=1",
    "zone=north,workers=1,roles=worker+store+query",
];

/// Waits until status warns of exactly these zones, and `voters` nodes that are up have a vote.
async fn await_layout(world: &World, zones: &[&str], voters: usize) -> Result<()> {
    let is_so = || async {
        let status = world.client().get("/v1/status", &[]).await?.ok()?;
        let list = |name: &str| status[name].as_array().cloned().unwrap_or_default();
        let (problems, nodes) = (list("problems"), list("nodes"));
        let warned = problems.iter().filter_map(|it| it.as_str()?.strip_prefix("the loss of zone ")?.split(' ').next());
        let voting = nodes.iter().filter(|node| node["voter"] == true && node["up"] == true);
        require(warned.eq(zones.iter().copied()) && voting.count() == voters, status.to_string())
    };
    until("the expected warnings and votes", is_so).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_third_zone_is_given_a_vote_and_then_the_nodes_of_a_lost_one_are_removed() -> Result<()> {
    let world = World::new(SMALL_CHAIN, VOTES_IN_TWO_ZONES).await?;
    let (admin, nodes) = (&world.cluster.manifest, &world.cluster.nodes);
    let load = world.start_under_load()?;
    world.cluster.certified(world.chain.history_end()).await?;
    await_layout(&world, &["east", "west"], 4).await?;

    let config = nodes[4].dir.with_extension("toml");
    nodes[4].process.kill();
    std::fs::write(&config, std::fs::read_to_string(&config)?.replace("roles = [", "roles = [\"ledger\", "))?;
    nodes[4].process.start()?;
    await_layout(&world, &[], 5).await?;

    harness::cluster::kill_together(nodes[2..4].iter())?;
    await_layout(&world, &[], 3).await?;
    for name in ["n3", "n4"] {
        verdict(admin, &["nodes", "remove", name]).await?;
    }
    await_layout(&world, &["east", "north"], 3).await?;
    world.judge(load).await.map(drop)
}
