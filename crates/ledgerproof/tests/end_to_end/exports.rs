//! An export that is cut never passes for a whole one, and its client and the query log learn why.

use crate::operations::cli;
use crate::world::{SMALL_CHAIN, World};
use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use harness::wait::{require, until};
use serde_json::{Value, json};
use std::process::{Output, Stdio};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;

const ROWS: usize = 400_000;
const REASON: &str = "division by zero";
const MARK: &str = "\"INCOMPLETE_EXPORT: ";

/// Megabytes in either format. It fails at row `bad_row`, if there is one, and `name` finds it in the log.
fn query(name: &str, bad_row: usize) -> String {
    let noise = "n * n * 40503 % 4294967291";
    format!("SELECT n * n AS {name}, {noise}, 1 / (n - {bad_row}) FROM generate_series(1::bigint, {ROWS}) AS series(n)")
}

fn export(world: &World, sql: &str, format: &str) -> Command {
    let mut command = Command::new(&world.turn.site.binary);
    command.args(["sql", sql, "--at=1279", "--format", format, "--url", world.client().url()]);
    command.args(["--token", &world.cluster.manifest.token]).kill_on_drop(true);
    command
}

/// Asks as a default nginx does, and returns the reply's head and body.
async fn over_http_1_0(world: &World, request: Value) -> Result<(String, Vec<u8>)> {
    let (token, request) = (&world.cluster.manifest.token, request.to_string());
    let head = format!("POST /v1/sql HTTP/1.0\r\nAuthorization: Bearer {token}\r\nContent-Length: {}", request.len());
    let (mut socket, mut reply) = (TcpStream::connect(&world.client().url()["http://".len()..]).await?, Vec::new());
    socket.write_all(format!("{head}\r\n\r\n{request}").as_bytes()).await?;
    socket.read_to_end(&mut reply).await?;
    let body = reply.split_off(reply.windows(4).position(|end| end == b"\r\n\r\n").context("no head")? + 4);
    Ok((String::from_utf8(reply)?, body))
}

/// Waits until the log has one finished entry for `sql`, and gives its error.
async fn logged_error(world: &World, sql: &str) -> Result<String> {
    let entry = || async {
        let log = cli(&world.cluster.manifest, &["log"]).await?;
        let entries: Vec<_> =
            log["entries"].as_array().into_iter().flatten().filter(|it| it["request"] == sql).collect();
        require(entries.len() == 1 && entries[0]["unfinished"] != true, format!("{entries:?}"))?;
        Ok(entries[0]["error"].as_str().unwrap_or_default().to_owned())
    };
    until("the query's entry", entry).await
}

fn assert_cut(Output { status, stdout, stderr }: Output, reason: &str) {
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.code() == Some(2) && stderr.contains(reason), "{status}: {stderr}");
    let last_line = stdout.rsplit_once(MARK).map(|(_, line)| line);
    assert!(last_line.is_some_and(|line| line.contains(reason) && line.lines().count() == 1), "{last_line:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failure_midway_reaches_the_client_and_the_log_on_every_path() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    for format in ["csv", "parquet"] {
        let failing = |path: &str| query(&format!("{path}_{format}"), ROWS - 1);
        let (head, body) = over_http_1_0(&world, json!({"sql": failing("old"), "format": format})).await?;
        assert!(head.starts_with("HTTP/1.0 400") && String::from_utf8(body)?.contains(REASON), "{head}");

        let request = json!({"sql": failing("unstreamed"), "format": format, "stream": false});
        assert_eq!(world.client().post("/v1/sql", &request).await?.error_code(), "invalid");

        let request = json!({"sql": failing("streamed"), "format": format});
        assert!(world.client().post_unread("/v1/sql", &request).await.is_err(), "the transfer seemed whole");

        assert_cut(export(&world, &failing("command"), format).output().await?, REASON);
        for path in ["old", "unstreamed", "streamed", "command"] {
            assert!(logged_error(&world, &failing(path)).await?.contains(REASON), "{path} {format}");
        }

        let early = export(&world, &query("early", 1), format).output().await?;
        assert!(early.stdout.is_empty() && String::from_utf8(early.stderr)?.contains(REASON));

        // Only a length lets an HTTP/1.0 client tell a whole file from one whose node died.
        let whole = query(&format!("whole_{format}"), 0);
        let (head, body) = over_http_1_0(&world, json!({"sql": whole, "at": 1279, "format": format})).await?;
        assert!(head.contains(&format!("content-length: {}\r\n", body.len())), "{head}");
        assert_eq!(logged_error(&world, &whole).await?, "");
        let streamed = export(&world, &whole, format).output().await?;
        assert!(streamed.status.success() && streamed.stdout == body);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_output_of_an_export_whose_node_dies_says_that_it_is_incomplete() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let endless = "SELECT n, 'a \"quoted\", long cell' FROM generate_series(1, 1000000000) AS series(n)";
    let mut command = export(&world, endless, "csv").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let first_byte = command.stdout.as_mut().context("it is piped")?.read_u8().await?;
    world.cluster.kill()?;
    let output = command.wait_with_output().await?;
    let quotes = output.stdout.iter().chain([&first_byte]).filter(|&&byte| byte == b'"').count();
    assert_eq!(quotes % 2, 1, "a CSV reader would take the file");
    assert_cut(output, "the connection broke");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_admin_gets_no_more_of_a_reply_that_has_begun() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (admin, url) = (&world.cluster.manifest, world.client().url());
    // Each reply is more than the sockets' buffers hold.
    for _ in 0..12 {
        world.client().rows(&format!("SELECT 1 -- {}", "x".repeat(3 << 20))).await?;
    }
    let added = cli(admin, &["users", "add", "leaver", "--role=admin"]).await?;
    let (http, mut replies) = (reqwest::Client::builder().no_proxy().build()?, Vec::new());
    let wide = "SELECT lpad(n::text, 4000, ',') FROM generate_series(1, 9000) AS series(n)";
    let noise = "SELECT md5(n::text) AS a, md5((-n)::text) AS b FROM generate_series(1, 900000) AS series(n)";
    let parquet = json!({"format": "parquet", "stream": false});
    let mut requests = vec![("the log".to_owned(), http.get(format!("{url}/v1/log")))];
    let forms = [json!({}), json!({"format": "csv"}), json!({"format": "csv", "stream": false})];
    for (form, sql) in forms.into_iter().map(|it| (it, wide)).chain([(parquet, noise)]) {
        let mut body = form.clone();
        body["sql"] = sql.into();
        requests.push((form.to_string(), http.post(format!("{url}/v1/sql")).body(body.to_string())));
    }
    for (name, request) in requests {
        let request = request.bearer_auth(added["token"].as_str().context("a token")?);
        replies.push((name, request.send().await?.error_for_status()?));
    }
    assert_eq!(world.client().put("/v1/users/leaver", &json!({"role": "analyst"})).await?.status, 200);
    for (name, mut reply) in replies {
        let mut got = Vec::new();
        let broken = loop {
            match reply.chunk().await {
                Ok(Some(part)) => got.extend(part),
                end => break end.err(),
            }
        };
        assert!(broken.is_some(), "{name} came whole");
        if name == r#"{"format":"csv"}"# {
            let text = String::from_utf8(got)?;
            assert!(text.rsplit_once(MARK).is_some_and(|(_, why)| why.ends_with("[unauthorized]\n")), "no reason");
            assert_eq!(text.matches('"').count() % 2, 1, "a CSV reader would take the file");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_user_gets_no_more_of_a_large_batch_over_postgres() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (admin, token) = (&world.cluster.manifest, world.client().add_analyst("ann").await?);
    let mut config: tokio_postgres::Config = admin.nodes[0].pg.parse()?;
    let (client, connection) = config.user("ann").password(token).connect(tokio_postgres::NoTls).await?;
    tokio::spawn(connection);
    let wide = "SELECT lpad(n::text, 4000, 'x') AS a, rpad(n::text, 4000, 'x') AS b FROM generate_series(1, 8000) AS series(n)";
    let mut rows = std::pin::pin!(client.simple_query_raw(wide).await?);
    // The description, and the first row.
    for _ in 0..2 {
        rows.try_next().await?;
    }
    cli(admin, &["users", "remove", "ann"]).await?;
    // That node has then seen it.
    admin.clients()?[0].get("/v1/me", &[]).await?.ok()?;
    let rest: Vec<_> = rows.collect().await;
    assert!(rest.len() < 4000 && rest.iter().any(Result::is_err), "{} more rows came", rest.len());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_is_an_error_whatever_a_check_has_found_and_a_closed_pipe_is_none() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (manifest, site) = (&world.cluster.manifest, &world.turn.site);
    let [wallet, token] = ["22", "11"].map(|it| it.repeat(20));
    world.client().upload("/v1/funds", &[], format!("fund,wallet\nOak,0x{wallet}\n").into()).await?.ok()?;
    let books = site.write("books.csv", &format!("fund,token,amount\nOak,0x{token},5\n"))?;
    let reconcile = ["reconcile", books.to_str().context("a path")?, "--unit=base", "--at=1279", "--format=csv"];
    for words in [&[&reconcile[..], &["--save=year"]].concat()[..], &["breaks", "list", "year", "--new"]] {
        let run = async |out: Stdio| {
            let mut command = Command::new(&site.binary);
            command.args(words).args(["--url", world.client().url(), "--token", &manifest.token]);
            let Output { status, stderr, .. } =
                command.stdout(out).stderr(Stdio::piped()).spawn()?.wait_with_output().await?;
            anyhow::Ok((status.code(), String::from_utf8(stderr)?))
        };
        let (status, said) = run(std::fs::File::options().write(true).open("/dev/full")?.into()).await?;
        assert!(status == Some(2) && said.contains("No space left"), "{words:?} gave {status:?}: {said}");
        if words[0] == "breaks" {
            let (_, unread) = std::io::pipe()?;
            assert_eq!(run(unread.into()).await?.0, Some(1));
        }
    }
    Ok(())
}
