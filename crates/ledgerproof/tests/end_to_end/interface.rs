//! What HTTP and the command line refuse, and how.

use crate::operations::{cli, text};
use crate::world::World;
use anyhow::Result;
use harness::Oracle;
use harness::bench::queries::reconcile;
use harness::oracle::Grid;
use harness::wait::{require, until};
use serde_json::json;

/// The next checkpoint is minutes away, so W stays where the test expects it.
const STILL_CHAIN: &str = "
    history_blocks = 640
    history_events = 30_000
    block_time_ms = 60_000
    tip_events = [10, 50]
    funds = 40
    fork_rate = 0
";

const W: u64 = 639;

#[tokio::test(flavor = "multi_thread")]
async fn questions_past_w_are_refused_or_marked_provisional() -> Result<()> {
    let world = World::certified(STILL_CHAIN).await?;
    let (client, fund) = (world.client(), world.chain.funds()?.names().remove(0));
    let count = |filter: &str| format!("SELECT count(*) FROM events WHERE {filter}");
    for request in [
        json!({"sql": count("true"), "at": W + 1}),
        json!({"sql": count("true"), "at": "2999-01-01T00:00:00Z"}),
        json!({"sql": count("block <= 640")}),
        json!({"sql": count("block > 639")}),
        json!({"sql": count("block = 640")}),
        json!({"sql": count("640 >= block")}),
        json!({"sql": count("block <= 639 + 1")}),
        json!({"sql": count("block BETWEEN 1 AND 700")}),
        json!({"sql": count("block IN (5, 700)")}),
        json!({"sql": "WITH t AS (SELECT * FROM transfers) SELECT count(*) FROM t WHERE block < 1000"}),
        json!({"sql": "SELECT count(*) FROM blocks WHERE time < '2999-01-01T00:00:00Z'"}),
    ] {
        let reply = client.post("/v1/sql", &request).await?;
        assert_eq!((reply.status, reply.error_code()), (409, "past_watermark"), "{request}: {}", reply.body);
    }
    let reply = client.get("/v1/holdings", &[("fund", fund), ("at", (W + 1).to_string())]).await?;
    assert_eq!((reply.status, reply.error_code()), (409, "past_watermark"));

    for filter in ["block <= 639", "block < 640", "block >= 639"] {
        let answer = client.post("/v1/sql", &json!({"sql": count(filter)})).await?.ok()?;
        assert_eq!((&answer["certified"], &answer["block"]), (&json!(true), &json!(W)), "{filter}");
    }
    let request = json!({"sql": count("block > 639"), "at": W + 1, "provisional": true});
    let answer = until("a provisional answer", || async { client.post("/v1/sql", &request).await?.ok() }).await?;
    let rpc = world.chain.rpc();
    assert_eq!(answer["certified"], false);
    assert_eq!(answer["block_hash"], rpc.blocks(W + 1..=W + 1).await?[0].hash);
    assert_eq!(answer["rows"], json!([[rpc.logs(W + 1..=W + 1).await?.len()]]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_answer_says_whether_it_is_final() -> Result<()> {
    let world = World::certified(STILL_CHAIN).await?;
    let (client, admin, fund) = (world.client(), &world.cluster.manifest, world.chain.funds()?.names().remove(0));
    cli(admin, &["period", "close", "FY", "--at=600"]).await?;
    let books = world.turn.site.write("books.csv", &format!("fund,token,amount\n{fund},0x{:040},0\n", 1))?;
    let printed = async |question: &[&str], options: &[&str]| {
        let mut command = tokio::process::Command::new(&world.turn.site.binary);
        command.args(question).args(options).args(["--url", client.url(), "--token", &admin.token]);
        anyhow::Ok(String::from_utf8(command.output().await?.stdout)?)
    };
    let questions: [&[&str]; 7] = [
        &["holdings", &fund],
        &["holdings", &fund, "--by-wallet"],
        &["statement", &fund],
        &["statement", &fund, "--movements"],
        &["statement", &fund, "--every=month"],
        &["reconcile", text(&books), "--unit=base"],
        &["sql", &format!("select * from holdings('{fund}')")],
    ];
    let bounds = [(None, false), (Some("--at=600"), true), (Some("--period=FY"), true)];
    for (question, (bound, is_final)) in questions.into_iter().flat_map(|it| bounds.map(|bound| (it, bound))) {
        let words = if is_final { " final" } else { " so far, through block 639" };
        for (format, mark) in [("table", words), ("csv", words), ("json", &format!(r#""final":{is_final}"#))] {
            let printed = printed(question, &[bound.as_slice(), &["--format", format]].concat()).await?;
            assert!(printed.contains(mark), "{question:?} {bound:?} {format}: {printed:.2000}");
        }
    }

    // A row's movement is looked for after `at` too.
    let rows = format!("fund,date,token,amount\n{fund},2025-12-01,0x{:040},777\n", 1);
    let rows = world.turn.site.write("transactions.csv", &rows)?;
    let question = ["reconcile", "--transactions", text(&rows), "--unit=base", "--format=json"];
    let bounds: [(&[&str], _); 4] = [
        (&["--at=600"], false),
        (&["--until=639"], false),
        (&["--at=600", "--until=620"], true),
        (&["--period=FY"], true),
    ];
    for (bound, is_final) in bounds {
        let printed = printed(&question, bound).await?;
        assert!(printed.contains(&format!(r#""final":{is_final}"#)), "{bound:?}: {printed:.2000}");
    }

    for path in ["/v1/holdings", "/v1/holdings/wallets", "/v1/statement", "/v1/movements"] {
        for at in [None, Some(("at", W.to_string()))] {
            let question = [&[("fund", fund.clone()), ("limit", "1".into())], at.as_slice()].concat();
            let first = client.get(path, &question).await?.ok()?;
            let second = client.get(path, &[("cursor", first["next"].as_str().unwrap().into())]).await?.ok()?;
            assert_eq!([&first["final"], &second["final"]], [at.is_some(); 2], "{path}");
        }
    }

    let weighted = ["sql", "select sum(600 - block) from blocks"];
    assert!(cli(admin, &[&weighted[..], &["--at=600"]].concat()).await.is_err());
    for (option, is_final, total) in [("--period=FY", true, 180_300), ("--so-far", false, 179_520)] {
        let answer = cli(admin, &[&weighted[..], &[option]].concat()).await?;
        assert_eq!((&answer["final"], &answer["rows"]), (&json!(is_final), &json!([[total]])), "{option}");
        assert!(cli(admin, &["sql", "select count(*) from blocks where block <= 640", option]).await.is_err());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn strangers_writes_and_bad_requests_are_refused() -> Result<()> {
    let world = World::certified(STILL_CHAIN).await?;
    let client = world.client();
    let stranger = client.with_token("not-the-token");
    for path in ["/v1/watermark", "/v1/status", "/v1/gaps", "/v1/holdings"] {
        assert_eq!(stranger.get(path, &[]).await?.status, 401, "{path}");
    }
    assert_eq!(stranger.post("/v1/sql", &json!({"sql": "SELECT 1"})).await?.status, 401);
    assert_eq!(stranger.get("/healthz", &[]).await?.status, 200);

    let (readable, written) = (world.chain.description.funds_csv.display(), world.turn.site.dir.join("out.csv"));
    for sql in [
        "SELEC 1".to_owned(),
        "SELECT * FROM nowhere".to_owned(),
        "DELETE FROM events".to_owned(),
        "DROP TABLE events".to_owned(),
        "CREATE TABLE copy AS SELECT 1".to_owned(),
        format!("SELECT * FROM '{readable}'"),
        format!("CREATE EXTERNAL TABLE leak STORED AS CSV LOCATION '{readable}'"),
        format!("COPY (SELECT 1) TO '{}'", written.display()),
    ] {
        let reply = client.post("/v1/sql", &json!({"sql": sql})).await?;
        assert!(matches!(reply.status, 400 | 403) && !reply.error_code().is_empty(), "{sql}: {reply:?}");
    }
    assert!(!written.exists());
    for query in [vec![], vec![("fund", "no such fund".to_owned())], vec![("wallet", "0x12".to_owned())]] {
        let reply = client.get("/v1/holdings", &query).await?;
        assert!(matches!(reply.status, 400 | 404) && !reply.error_code().is_empty(), "{query:?}: {reply:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_a_quorum_says_so_and_does_not_answer_from_the_past() -> Result<()> {
    let world = World::certified(STILL_CHAIN).await?;
    let leader =
        until("a leader", || async { world.cluster.node(&world.cluster.status().await?.leader.unwrap_or_default()) });
    let leader = leader.await?;
    world.cluster.nodes.iter().filter(|node| node.name != leader.name).for_each(|node| node.process.kill());
    let client = leader.client.as_ref().expect("every node has every role");
    assert_eq!(client.get("/v1/watermark", &[]).await?.status, 503);
    assert_eq!(client.post("/v1/sql", &json!({"sql": "SELECT count(*) FROM events"})).await?.status, 503);
    assert_eq!(client.get("/readyz", &[]).await?.status, 503);
    // Its token may have been revoked meanwhile, and one that it does not know may have been made.
    let newer = client.with_token("a token that this node has not heard of");
    for (client, path) in
        [(client, "/v1/status"), (client, "/v1/console/chain"), (&newer, "/v1/status"), (&newer, "/metrics")]
    {
        let reply = client.get(path, &[]).await?;
        assert!(
            reply.status == 503 && reply.body.to_string().contains("cannot reach a quorum"),
            "{path}: {}",
            reply.body
        );
    }
    let metrics = String::from_utf8(client.get_unread("/metrics", &[]).await?.bytes)?;
    let metrics = metrics.replace(r#"{chain_id="7447"}"#, "");
    let gauges: Vec<_> = metrics.lines().filter_map(|line| line.strip_prefix("ledgerproof_")).collect();
    assert_eq!(gauges, ["stalled 1", "has_quorum 0", "ledger_conflict 0", "archive_problem 0"]);
    world.cluster.start()?;
    until("the node to answer again", || async { require(client.watermark().await? == Some(W), "W differs") }).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_gives_no_rows_while_its_token_cannot_be_confirmed() -> Result<()> {
    let world = World::new(STILL_CHAIN, &["workers=1"; 5]).await?;
    world.cluster.start()?;
    world.cluster.certified(W).await?;
    let (session, connection) =
        tokio_postgres::connect(&world.cluster.manifest.nodes[0].pg, tokio_postgres::NoTls).await?;
    tokio::spawn(connection);
    session.simple_query("DECLARE rows CURSOR WITH HOLD FOR SELECT * FROM funds; FETCH 1 FROM rows").await?;
    // Two nodes are left, which is enough for the query log. The other three could have revoked the token.
    world.cluster.nodes[2..].iter().for_each(|node| node.process.kill());
    let refusal = session.simple_query("FETCH 1 FROM rows").await.expect_err("it should be refused");
    assert!(refusal.as_db_error().is_some_and(|error| error.message().contains("ledger")), "{refusal:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn reconciliation_finds_exactly_the_planted_breaks() -> Result<()> {
    let world = World::certified(STILL_CHAIN).await?;
    let oracle = Oracle::from_rpc(world.chain.rpc(), world.chain.funds()?, Grid::every_block(W - 10)).await?;
    reconcile(world.client(), &oracle).await
}
