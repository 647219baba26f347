//! Starting and stopping nodes as a supervisor does.

use crate::world::{SMALL_CHAIN, THREE_NODES, World};
use anyhow::{Context, Result};
use harness::process::run;
use harness::wait::{require, until};
use serde_json::json;
use std::process::Command;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub async fn postgres(
    url: &str,
) -> Result<(tokio_postgres::Client, tokio::task::JoinHandle<Result<(), tokio_postgres::Error>>)> {
    let (client, connection) =
        until("a connection", || async { Ok(tokio_postgres::connect(url, tokio_postgres::NoTls).await?) }).await?;
    Ok((client, tokio::spawn(connection)))
}

#[tokio::test(flavor = "multi_thread")]
async fn on_sigterm_a_node_hands_over_its_roles_and_finishes_its_questions() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (manifest, clients) = (&world.cluster.manifest, world.cluster.manifest.clients()?);
    for role in ["leader", "tip_owner"] {
        let holder = async |nth: usize| {
            let status = clients[nth].get("/v1/status", &[]).await?.ok()?;
            manifest.nodes.iter().position(|node| status[role] == node.name).context("nobody")
        };
        for client in &clients {
            until("readiness", || async { require(client.get_unread("/readyz", &[]).await?.status == 200, "not yet") })
                .await?;
        }
        let nth = until(role, || holder(0)).await?;
        let (address, process) = (clients[nth].url().trim_start_matches("http://"), &world.cluster.nodes[nth].process);

        // The node has taken this question once it asks for the body.
        let (mut question, mut reply) = (TcpStream::connect(address).await?, vec![0; 25]);
        let body = json!({"sql": "SELECT count(*) FROM blocks WHERE block < 1000"}).to_string();
        let head = format!(
            "POST /v1/sql HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {}\r\nExpect: 100-continue\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n",
            manifest.token,
            body.len()
        );
        question.write_all(head.as_bytes()).await?;
        question.read_exact(&mut reply).await?;
        assert_eq!(String::from_utf8(reply)?, "HTTP/1.1 100 Continue\r\n\r\n");
        let ((_idle, idling), (busy, _)) =
            (postgres(&manifest.nodes[nth].pg).await?, postgres(&manifest.nodes[nth].pg).await?);
        busy.batch_execute("BEGIN").await?;

        process.signal("TERM")?;
        // Only a test that is starved for seconds finds the port closed already.
        let is_unready = || async {
            let reply = clients[nth].get("/readyz", &[]).await;
            require(reply.ok().is_none_or(|it| it.status == 503 && it.body.to_string().contains("stopping")), "ready")
        };
        until("/readyz to fail", is_unready).await?;
        until("the handover", || async { require(holder((nth + 1) % 3).await? != nth, "it has the role") }).await?;
        let ended = idling.await?.err().context("the idle connection got no reason")?;
        assert_eq!(ended.code(), Some(&tokio_postgres::error::SqlState::ADMIN_SHUTDOWN), "{ended}");
        until("the port to close", || async { require(TcpStream::connect(address).await.is_err(), "open") }).await?;

        question.write_all(body.as_bytes()).await?;
        let mut reply = String::new();
        question.read_to_string(&mut reply).await?;
        assert!(reply.starts_with("HTTP/1.1 200") && reply.contains("1000"), "{reply}");
        let rows = busy.query_one("SELECT count(*) FROM blocks WHERE block < 1000", &[]).await?;
        assert_eq!(rows.get::<_, i64>(0), 1000);
        busy.batch_execute("COMMIT").await?;
        let status = until("its exit", || async { process.take_exit().context("it still runs") }).await?;
        assert_eq!(status.code(), Some(143), "{}", process.last_words(5));
        process.start()?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn new_nodes_on_empty_volumes_say_what_they_lack_and_then_give_their_versions() -> Result<()> {
    let world = World::new(SMALL_CHAIN, THREE_NODES).await?;
    let (last, aside) = (&world.cluster.nodes[2], world.turn.site.dir.join("aside"));
    std::fs::rename(&last.dir, &aside)?;
    world.cluster.nodes[..2].iter().try_for_each(|node| std::fs::remove_dir_all(&node.dir))?;
    world.cluster.start()?;
    let says_so = || async {
        let said = world.client().get("/v1/status", &[]).await?.body.to_string();
        require(said.contains("replace its data folder with the folder NAME that `init` wrote"), said)
    };
    until("the cause", says_so).await?;

    last.process.kill();
    std::fs::remove_dir_all(&last.dir)?;
    std::fs::rename(&aside, &last.dir)?;
    last.process.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    let version = env!("CARGO_PKG_VERSION");
    let has_versions = || async {
        let status = world.client().get("/v1/status", &[]).await?.ok()?;
        require((0..3).all(|nth| status["nodes"][nth]["version"] == version), status.to_string())?;
        let metrics = String::from_utf8(world.client().get_unread("/metrics", &[]).await?.bytes)?;
        require(metrics.contains(&format!(r#"node="n1",version="{version}"}} 1"#)), metrics)
    };
    until("the versions", has_versions).await
}

#[test]
#[ignore = "needs systemd-analyze"]
fn the_units_that_init_writes_pass_systemds_check() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let init = |name: &str| {
        let nodes = "--node a=127.0.0.1:7401 --node b=127.0.0.1:7404 --node c=127.0.0.1:7407";
        let line = format!(
            "init --emit systemd {nodes} --chain-id 1 --chain-key {:#066x} --source http://127.0.0.1:1 --dir",
            1
        );
        run(Command::new(env!("CARGO_BIN_EXE_ledgerproof")).args(line.split(' ')).arg(scratch.path().join(name)))
    };
    assert!(init("a\nExecStartPre=b").is_err_and(|error| format!("{error:#}").contains("a systemd unit cannot name")));
    init("100% of $HOME")?;
    let dir = scratch.path().join("100% of $HOME");
    run(Command::new(env!("CARGO_BIN_EXE_ledgerproof")).args(["add-node", "d=127.0.0.1:7410", "--dir"]).arg(&dir))?;
    let units = ["a", "b", "c", "d"].map(|name| dir.join(format!("ledgerproof-{name}.service")));
    assert!(std::fs::read_to_string(&units[3])?.contains(r#"/100%% of $$HOME/d.toml""#));
    let checked = Command::new("systemd-analyze").args(["verify", "--man=no"]).args(units).output()?;
    // It only warns of a setting that it ignores.
    let said = String::from_utf8(checked.stderr)?;
    require(checked.status.success() && !said.contains("ledgerproof-"), said)
}
