//! The query log leaves out nothing without saying so.

use crate::operations::cli;
use crate::world::{SMALL_CHAIN, World};
use anyhow::{Context, Result};
use futures::StreamExt;
use harness::wait::{require, until};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::NoTls;

const ENDLESS: &str = "SELECT count(*) FROM events a, events b, events c WHERE a.tx_index + b.tx_index <> c.tx_index";

/// Several MiB of rows come before its error.
const FAILS_MIDWAY: &str = "SELECT a.block, 1 / (a.block - 1200) FROM events a, (SELECT 1 UNION ALL SELECT 2) b WHERE a.block <= 1200 ORDER BY 1";

/// The one entry for `request`, once it has its end.
async fn only_entry(world: &World, request: &str) -> Result<Value> {
    let ended = || async {
        let log = world.client().get("/v1/log", &[]).await?.ok()?;
        let entries = log["entries"].as_array().into_iter().flatten().filter(|entry| entry["request"] == request);
        let entries = Vec::from_iter(entries.cloned());
        require(matches!(&entries[..], [entry] if entry["unfinished"] != true), format!("{entries:?}"))?;
        Ok(entries[0].clone())
    };
    until(request, ended).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_hangs_up_and_an_answer_that_fails_midway_leave_one_failed_entry() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let patience = Duration::from_secs(2);
    assert!(world.client().with_timeout(patience).rows(ENDLESS).await.is_err());
    let entry = only_entry(&world, ENDLESS).await?;
    assert_eq!(entry["error"], "the client left before the end of the answer");

    let (client, connection) = tokio_postgres::connect(&world.cluster.manifest.nodes[0].pg, NoTls).await?;
    let connection = tokio::spawn(connection);
    let failed = async |statement: &str, reason: &str| {
        let entry = only_entry(&world, &format!("postgres: {statement}")).await?;
        assert!(entry["error"].as_str().is_some_and(|error| error.contains(reason)), "{entry}");
        assert!(entry["certified"].is_null() && entry["block"].is_u64(), "{entry}");
        anyhow::Ok(())
    };
    let (copy, declare) =
        (format!("COPY ({FAILS_MIDWAY}) TO STDOUT"), format!("DECLARE c CURSOR WITH HOLD FOR {FAILS_MIDWAY}"));
    client.simple_query(&declare).await?;
    assert!(client.query(&format!("{FAILS_MIDWAY}, 2"), &[]).await.is_err());
    failed(&format!("{FAILS_MIDWAY}, 2"), "zero").await?;
    assert!(client.simple_query(FAILS_MIDWAY).await.is_err());
    failed(FAILS_MIDWAY, "zero").await?;
    assert!(client.simple_query("FETCH ALL FROM c").await.is_err());
    failed("FETCH ALL FROM c", "zero").await?;
    let copied = futures::TryStreamExt::try_collect::<Vec<_>>(client.copy_out(&copy).await?).await;
    assert!(copied.is_err());
    failed(&copy, "zero").await?;

    // A client that wants only the first row has its answer.
    let (mut client, first) = (client, "SELECT block FROM blocks");
    let transaction = client.transaction().await?;
    transaction.query_portal(&transaction.bind(first, &[]).await?, 1).await?;
    transaction.commit().await?;
    let entry = only_entry(&world, &format!("postgres: {first}")).await?;
    assert_eq!((&entry["certified"], &entry["error"]), (&json!(true), &Value::Null));

    assert!(tokio::time::timeout(patience, client.simple_query(ENDLESS)).await.is_err());
    connection.abort();
    failed(ENDLESS, "").await
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_that_come_together_are_logged_as_they_were_sent() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (client, connection) = tokio_postgres::connect(&world.cluster.manifest.nodes[0].pg, NoTls).await?;
    tokio::spawn(connection);
    let statements = ["select length('é;''''b')", "select - -1 /* ; */,\r\n\t';'", "-- last;\nselect 1 as \"a;\""];
    client.simple_query(&format!("{}; -- nothing", statements.join(" ;; "))).await?;
    for statement in statements {
        assert_eq!(only_entry(&world, &format!("postgres: {statement}")).await?["error"], Value::Null);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_by_any_check_leaves_one_entry_with_its_reason() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let added = cli(&world.cluster.manifest, &["users", "add", "ana"]).await?;
    let (admin, ana) = (&*world.cluster.manifest.token, added["token"].as_str().context("a token")?);
    for (token, request, body, user) in [
        (ana, "/v1/holdings?fund=fund-0001&block=5", "", "ana"),
        (ana, "/v1/holdings?fund=fund-0001&after=5", "", "ana"),
        (ana, "POST /v1/sql", r#"{"sql": "SELECT 1", "at": "yesterday"}"#, "ana"),
        (ana, "POST /v1/sql", r#"{"sql": "SELECT 2", "at": "#, "ana"),
        (ana, "/v1/backup", "", "ana"),
        (ana, "PUT /v1/users/ana", r#"{"role": "admin"}"#, "ana"),
        (admin, "POST /v1/funds", "fund,wallet\nclient,0x12\n", "admin"),
        (admin, "DELETE /v1/nodes/n9", "", "admin"),
    ] {
        // A statement that could be read names its entry.
        let fields = serde_json::from_str::<Value>(body).unwrap_or_default();
        let (name, mut reply) = (fields["sql"].as_str().unwrap_or(request), String::new());
        send(&world, token, request, body).await?.read_to_string(&mut reply).await?;
        let (head, body) = reply.split_once("\r\n\r\n").context("a reply")?;
        assert!(head.starts_with("HTTP/1.1 4"), "{reply}");
        let (entry, refusal) = (only_entry(&world, name).await?, serde_json::from_str::<Value>(body)?);
        assert_eq!((&entry["user"], &entry["error"]), (&json!(user), &refusal["error"]["message"]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_answer_counts_as_given_only_once_it_is_sent() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    for is_read in [false, true] {
        let sql = format!("SELECT {is_read}, '{}' FROM blocks WHERE block < 1000", "x".repeat(30_000));
        let (token, body) = (&world.cluster.manifest.token, json!({"sql": sql}).to_string());
        let mut reply = send(&world, token, "POST /v1/sql", &body).await?;
        let mut start = [0; 12];
        reply.read_exact(&mut start).await?;
        assert_eq!(&start, b"HTTP/1.1 200");
        if is_read {
            reply.read_to_end(&mut Vec::new()).await?;
        }
        drop(reply);
        let entry = only_entry(&world, &sql).await?;
        assert_eq!((entry["certified"] == true, entry["error"].is_null()), (is_read, is_read), "{entry}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_whose_client_leaves_is_not_logged_as_made() -> Result<()> {
    interrupt_refused_changes(|_| Ok(())).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_whose_node_stops_is_not_logged_as_made() -> Result<()> {
    interrupt_refused_changes(|world| {
        world.cluster.nodes[0].process.kill();
        world.cluster.nodes[0].process.start()
    })
    .await
}

/// Keeps several changes under way that the ledger refuses. `fault` comes in their midst, and then their clients hang up.
async fn interrupt_refused_changes(fault: impl Fn(&World) -> Result<()>) -> Result<()> {
    let world = &World::certified(SMALL_CHAIN).await?;
    let admin = &world.cluster.manifest;
    cli(admin, &["users", "add", "kim", "--role=analyst"]).await?;
    cli(admin, &["users", "remove", "kim"]).await?;
    assert_eq!(only_entry(world, "remove the user kim").await?["error"], Value::Null);

    let me =
        reqwest::Client::new().get(format!("{}/v1/me", world.client().url())).bearer_auth(&admin.token).send().await?;
    // It rides on the token's line, as a header of its own.
    let token = &format!("{}\r\nledger-revision: {}", admin.token, me.headers()["ledger-revision"].to_str()?);
    for round in 0..3 {
        let removals = futures::stream::iter(0..).map(|nth| async move {
            let mut reply = send(world, token, &format!("DELETE /v1/users/nobody-{round}-{nth}"), "").await?;
            anyhow::Ok(reply.read_to_end(&mut Vec::new()).await?)
        });
        let mut removals = removals.buffer_unordered(12);
        for _ in 0..20 {
            removals.next().await.context("they are endless")??;
        }
        fault(world)?;
        drop(removals);
        world.client().certified(0).await?;
    }
    let log = until("the log", || async { world.client().get("/v1/log", &[]).await?.ok() }).await?;
    let mut has_error = BTreeMap::<_, bool>::new();
    for entry in log["entries"].as_array().context("entries")? {
        if let Some(request) = entry["request"].as_str().filter(|request| request.contains("user nobody")) {
            *has_error.entry(request).or_default() |= entry["error"].is_string();
        }
    }
    assert!(!has_error.is_empty() && has_error.values().all(|&has| has), "{has_error:?}");
    Ok(())
}

/// Sends a request to the first node. Its method is GET unless it begins with another.
async fn send(world: &World, token: &str, request: &str, body: &str) -> Result<TcpStream> {
    let mut stream = TcpStream::connect(world.cluster.manifest.nodes[0].http.trim_start_matches("http://")).await?;
    let (method, length) = (if request.starts_with('/') { "GET " } else { "" }, body.len());
    let headers = format!("host: n1\r\nconnection: close\r\nauthorization: Bearer {token}\r\ncontent-length: {length}");
    stream.write_all(format!("{method}{request} HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).await?;
    Ok(stream)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_question_whose_node_is_killed_has_an_entry() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (client, asked) = (world.client().with_timeout(Duration::from_secs(600)), &world.cluster.nodes[0]);
    let (postgres, connection) = tokio_postgres::connect(&world.cluster.manifest.nodes[0].pg, NoTls).await?;
    tokio::spawn(connection);
    let requests = [ENDLESS.to_owned(), format!("postgres: {ENDLESS}")];
    let are_open = || async {
        let log = world.cluster.clients[1].get("/v1/log", &[]).await?.ok()?;
        let is_open = |entry: &&Value| entry["unfinished"] == true && entry["certified"].is_null();
        let open = log["entries"].as_array().into_iter().flatten().filter(is_open).map(|entry| &entry["request"]);
        let open = Vec::from_iter(open);
        require(
            open.len() == 2 && requests.iter().all(|it| open.contains(&&json!(it))) && log["losses"] == json!([]),
            log.to_string(),
        )
    };
    let kill = async {
        let are_sent = || async {
            let spooled = crate::query_log_faults::spooled(&world.cluster.nodes[1])?;
            // A round may have taken them already.
            if spooled.matches(ENDLESS).count() < 2 { are_open().await } else { Ok(()) }
        };
        let sent = until("the entries", are_sent).await;
        asked.process.kill();
        sent.and(Ok(std::fs::remove_dir_all(&asked.dir)?))
    };
    let (http, statement, killed) = tokio::join!(client.rows(ENDLESS), postgres.simple_query(ENDLESS), kill);
    assert!(http.is_err() && statement.is_err());
    killed?;
    until("the log", are_open).await
}

/// Only a reply that has waited for its entry can tell that none was written.
#[tokio::test(flavor = "multi_thread")]
async fn a_question_that_fails_for_a_lost_file_waits_for_its_entry() -> Result<()> {
    let (world, question) = (World::certified(SMALL_CHAIN).await?, "SELECT sum(event_index) FROM events");
    let fails_with = async |reason: &str| {
        let reply = world.client().post("/v1/sql", &json!({"sql": question})).await?;
        require(reply.status == 503 && reply.body.to_string().contains(reason), format!("{reply:?}"))
    };
    world.chain.replicas.iter().for_each(|replica| replica.process.kill());
    world.cluster.kill()?;
    world.cluster.nodes.iter().try_for_each(|node| std::fs::remove_dir_all(node.dir.join("store")))?;
    std::fs::remove_dir_all(world.turn.site.dir.join("cluster/archive/files"))?;
    world.cluster.start()?;
    until("a lost file", || fails_with("no copy")).await?;

    for spool in world.cluster.nodes[1..].iter().map(|node| node.dir.join("query-log")) {
        until("a file in place of the folder", || async {
            std::fs::remove_dir_all(&spool)?;
            Ok(std::fs::write(&spool, "")?)
        })
        .await?;
    }
    until("a refusal that names the log", || fails_with("query log")).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_names_no_loss() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let cluster = &world.cluster;
    let ready =
        |nth: usize| until("readiness", move || async move { cluster.clients[nth].get("/readyz", &[]).await?.ok() });
    let log =
        |nth: usize| until("the log", move || async move { cluster.clients[nth].get("/v1/log", &[]).await?.ok() });
    futures::future::try_join_all((0..3).map(ready)).await?;
    for nth in 0..3 {
        cluster.nodes[nth].process.kill();
        // Reading it makes a round.
        log((nth + 1) % 3).await?;
        cluster.nodes[nth].process.start()?;
        ready(nth).await?;
    }
    assert_eq!(log(0).await?["losses"], json!([]));
    Ok(())
}
