//! One analyst takes all that the limits allow, and the others still get right answers.

use crate::world::{SMALL_CHAIN, THREE_NODES, World};
use anyhow::Result;
use clap::{Parser, ValueEnum};
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use harness::bench::{SAMPLED_WALLETS, history_oracle, overload};
use harness::process::run;
use harness::wait::{require, until};
use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
use serde_json::{Value, json};
use std::{process::Command, time::Duration};

#[derive(Parser)]
struct Parsed {
    #[command(flatten)]
    options: overload::Options,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_lists_is_refused_and_leaves_the_others_their_answers() -> Result<()> {
    let (_, most_files) = getrlimit(RLIMIT_NOFILE)?;
    setrlimit(RLIMIT_NOFILE, most_files, most_files)?;
    let world = World::certified(SMALL_CHAIN).await?;
    let rows: String = (1..=20_000).map(|nth| format!("fund {nth},0x{nth:040x}\n")).collect();
    world.client().upload("/v1/funds", &[], format!("fund,wallet\n{rows}").into()).await?.ok()?;
    let (ann, bob) = (world.client().add_analyst("ann").await?, world.client().add_analyst("bob").await?);
    let (http, url) = (reqwest::Client::builder().no_proxy().build()?, format!("{}/v1/funds", world.client().url()));
    let ask = async |_| http.get(&url).bearer_auth(&ann).send().await?.text().await;
    let mut replies = futures::stream::iter(0..3000).map(ask).buffer_unordered(400);
    while !replies.next().await.expect("none was refused")?.contains("this node is busy") {}
    let bob = world.client().with_token(&bob);
    let (list, _) = tokio::join!(bob.get("/v1/funds", &[]), replies.take(400).count());
    assert!(list?.ok()?["funds"].as_array().unwrap().len() >= 20_000);
    Ok(())
}

/// The last node is alone in its zone, so each entry of the query log waits for its disk.
#[tokio::test(flavor = "multi_thread")]
async fn questions_that_only_wait_for_slow_syncs_are_all_answered() -> Result<()> {
    let nodes = ["workers=1,zone=a", "workers=1,zone=a", "workers=1,zone=a", "roles=query,zone=b"];
    let mut world = World::new(SMALL_CHAIN, &nodes).await?;
    let (library, source) = (world.turn.site.dir.join("slow_syncs.so"), "../consensus/tests/slow_syncs/mod.rs");
    run(Command::new("rustc").args(["--edition=2024", "--crate-type=cdylib", source, "-o"]).arg(&library))?;
    let slowed = ["env", &format!("LD_PRELOAD={}", library.display()), "SLOW_SYNC_MS=2000", "LEDGERPROOF_CORES=2"];
    world.cluster.nodes[3].process.wrap(slowed.map(String::from).into());
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    let slow = world.cluster.clients.last().unwrap().with_timeout(Duration::from_secs(120));
    let question = [("wallet", format!("0x{:040x}", 7)), ("at", "0".into())];
    let ask = async || slow.get("/v1/holdings", &question).await?.ok();
    until("a first answer", ask).await?;
    try_join_all((0..100).map(|_| ask())).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_analyst_can_take_a_node_with_few_descriptors_from_the_others() -> Result<()> {
    let (_, most_files) = getrlimit(RLIMIT_NOFILE)?;
    setrlimit(RLIMIT_NOFILE, most_files, most_files)?;
    let mut world = World::new(&format!("{SMALL_CHAIN}accounts = 2000"), THREE_NODES).await?;
    world.cluster.nodes[0].process.wrap(["prlimit", "--nofile=1000"].map(String::from).into());
    world.cluster.start()?;
    let (chain, cluster) = (&world.chain, &world.cluster);
    cluster.certified(chain.history_end()).await?;
    until("the index", || async { require(cluster.status().await?.index_backlog == 0, "there is a backlog") }).await?;
    let oracle = history_oracle(chain, 1, SAMPLED_WALLETS)?;
    let Parsed { options } = Parsed::parse_from("overload --seconds 1 --connections 1100 --json-mb 2".split(' '));
    for &hog in overload::Hog::value_variants() {
        cluster.watching(overload::beside(hog, &options, cluster, &oracle)).await?;
    }

    // Statements that never end fill the user's share of open requests, and then all others are refused.
    let added = world.client().put("/v1/users/ann", &json!({"role": "analyst"})).await?.ok()?;
    let (http, token) = (reqwest::Client::builder().no_proxy().build()?, added["token"].as_str().unwrap());
    let endless = json!({"sql": "select max(n) from generate_series(1, 9000000000000000000) n"});
    let ask = |_| http.post(format!("{}/v1/sql", world.client().url())).bearer_auth(token).json(&endless).send();
    let mut asked: FuturesUnordered<_> = (0..180).map(ask).collect();
    let refusal = asked.next().await.unwrap()?;
    assert_eq!((refusal.status().as_u16(), refusal.headers()["retry-after"].to_str()?), (503, "1"));
    let refusal: Value = refusal.json().await?;
    assert!(refusal["error"]["message"].as_str().unwrap().starts_with("this node is busy"), "{refusal}");
    assert_eq!(world.client().rows("select 1").await?, json!([[1]]));
    let tallied = || async {
        ask(0).await?;
        let log = world.client().get("/v1/log", &[("user", "ann".into())]).await?.ok()?;
        require(log["entries"].to_string().contains("refused on arrival"), "no entry counts them")
    };
    until("the refusals to be logged", tallied).await?;
    world.client().get("/readyz", &[]).await?.ok().map(drop)
}
