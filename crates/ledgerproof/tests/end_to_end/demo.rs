//! `ledgerproof demo`, used as its `cluster.json` says it can be.

use crate::world::{SMALL_CHAIN, Turn};
use anyhow::{Context, Result};
use harness::check::check_against_chain;
use harness::cluster::Manifest;
use harness::oracle::Funds;
use harness::process::{Process, free_ports, run, signal};
use harness::record::Recorder;
use harness::rpc::Rpc;
use harness::wait::{require, until};
use serde_json::Value;
use std::process::Command;

#[tokio::test(flavor = "multi_thread")]
async fn the_demo_certifies_its_chain_and_resumes() -> Result<()> {
    let turn = Turn::take().await?;
    let (profile, dir) = (turn.site.write("profile.toml", SMALL_CHAIN)?, turn.site.dir.join("demo"));
    let (profile, dir_text, port) = (profile.to_string_lossy(), dir.to_string_lossy(), free_ports(10).to_string());
    let mut demo = turn
        .site
        .process("demo", &["demo", "--dir", &dir_text, "--profile", &profile, "--nodes", "3", "--port", &port]);
    // A demo tells client commands of itself in the home folder, and this one must not displace the user's.
    let home = format!("HOME={}", turn.site.dir.display());
    demo.wrap(vec!["env".into(), home.clone()]);
    let client_command = |words: &[&str]| run(Command::new("env").arg(&home).arg(&turn.site.binary).args(words));
    let announced = async |earlier: Option<u32>| {
        let attempt = || async {
            let manifest = Manifest::read(&dir)?;
            require(manifest.nodes.iter().all(|node| node.pid.is_some() && node.pid != earlier), "no new pids")?;
            Ok(manifest)
        };
        until("cluster.json", attempt).await.with_context(|| demo.last_words(20))
    };
    demo.start()?;
    let manifest = announced(None).await?;
    assert_eq!(manifest.nodes.len(), 3);
    let (clients, rpc, recorder) =
        (manifest.clients()?, Rpc::new(manifest.corvid.as_ref().context("no corvid")?)?, Recorder::default());
    let funds = Funds::read(manifest.funds_csv.as_ref().context("no funds_csv")?)?;
    recorder.audit(&clients[0], &rpc, &funds.names()).await?;

    let sql = ["sql", "SELECT count(*) FROM blocks", "--at", "99", "--format", "json"];
    let answer: Value = serde_json::from_str(&client_command(&sql)?)?;
    assert_eq!((answer["certified"].as_bool(), answer["rows"][0][0].as_u64()), (Some(true), Some(100)));
    let dated = client_command(&["sql", "SELECT current_date"])?;
    assert!(dated.contains("NOT CERTIFIED, since the query reads the clock"), "{dated}");
    assert!(client_command(&["sql", "SELECT current_date", "--provisional"])?.contains("PROVISIONAL"));

    // A node is stopped in good order, and so finishes a transaction.
    let node = &manifest.nodes[2];
    let (busy, _) = crate::routine::postgres(&node.pg).await?;
    busy.batch_execute("BEGIN").await?;
    signal(node.pid.context("no pid")?, "TERM")?;
    until("its port to close", || async { require(clients[2].get("/healthz", &[]).await.is_err(), "it answers") })
        .await?;
    busy.batch_execute("SELECT count(*) FROM blocks WHERE block < 100; COMMIT").await?;
    // Its ports are free only once its last thread has ended, and then the demo reaps it.
    let process = std::path::PathBuf::from(format!("/proc/{}", node.pid.context("no pid")?));
    until("the node to end", || async { require(!process.exists(), "it runs") }).await?;

    // It loses its disk, and its command brings it back.
    std::fs::remove_dir_all(&node.dir)?;
    let again = Process::new(&turn.site.family, node.command.clone(), turn.site.log("again"));
    again.start()?;
    recorder.audit(&clients[2], &rpc, &funds.names()).await.with_context(|| again.last_words(20))?;
    let watermark = clients[0].certified(0).await?;
    again.kill();

    demo.signal("INT")?;
    until("the demo to end", || async { demo.take_exit().context("it is running") }).await?;
    assert!(clients[0].get("/healthz", &[]).await.is_err() && rpc.settled().await.is_err(), "its children live on");
    let complaint = format!("{:#}", client_command(&["status"]).expect_err("nothing runs"));
    assert!(complaint.contains("/demo` resumes it"), "{complaint}");
    demo.start()?;
    let resumed = announced(manifest.nodes[0].pid).await?;
    assert_eq!(resumed.token, manifest.token);
    assert!(until("an answer", || clients[0].watermark()).await? >= Some(watermark));
    recorder.audit(&clients[1], &rpc, &funds.names()).await?;
    check_against_chain(&recorder.take(), &rpc, funds).await?.verdict()
}
