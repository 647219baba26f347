//! Takes every route through the limits on what it is sent.

use crate::exhaustion::TINY_CHAIN;
use crate::uploads::Begun;
use crate::world::{THREE_NODES, World};
use anyhow::{Context, Result, bail, ensure};
use harness::wait::{require, until};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::{ffi::OsString, fs};
use tokio::io::AsyncWriteExt;

const MIB: usize = 1 << 20;

#[derive(Clone, Copy)]
enum Takes {
    Nothing,
    /// Up to 16 KiB, from anyone.
    Little,
    /// Up to so many MiB. Each of the bodies has under 50, and takes over 150 once it is read.
    Much(usize, &'static [fn() -> String]),
}
use Takes::*;

const ROUTES: &[(&str, Takes)] = &[
    ("POST /v1/sql", Much(128, &[|| values(r#"{"sql": "", "at": @}"#), own_tables, books_in_sql])),
    ("POST /v1/reconcile", Much(1024, &[|| books("token,amount", "TK1,1"), prices])),
    ("POST /v1/certificate", Much(1024, &[|| books("token,amount", "TK1,1")])),
    (
        "POST /v1/reconcile/transactions, POST /v1/certificate/transactions",
        Much(1024, &[|| books("date,token,amount", "2025-01-01,TK1,1")]),
    ),
    ("POST /v1/funds", Much(1024, &[|| rows("fund,wallet", 240_000, |nth| format!("f{nth:0150},0x{nth:040x}\n"))])),
    ("POST /v1/tokens", Much(128, &[|| rows("token,symbol,decimals", 1_000_000, |nth| format!("0x{nth:040x},T,0\n"))])),
    ("POST /v1/abis", Much(128, &[|| values("@"), || json!({"result": values("@")}).to_string()])),
    ("POST /v1/periods, POST /v1/console/period", Much(128, &[|| values(r#"{"name": "Q1", "at": @}"#)])),
    ("POST /v1/package", Much(128, &[|| names(r#"{"period": "Q1", "include": @}"#)])),
    ("POST /v1/breaks/{id}/explanation", Much(128, &[|| names(r#"{"note": "", "events": @}"#)])),
    ("PUT /v1/users/{name}", Much(128, &[|| names(r#"{"role": "analyst", "funds": @}"#)])),
    ("PUT /v1/users/{name}/funds", Much(128, &[|| names(r#"{"funds": @}"#)])),
    ("PUT /v1/sign-in", Much(128, &[|| names(r#"{"issuer": "", "client_id": "", "groups": {}, "scopes": @}"#)])),
    ("POST /v1/login, POST /v1/login/finish", Little),
    ("GET /healthz, GET /readyz, GET /metrics, GET /v1/status, GET /v1/watermark, GET /v1/gaps, GET /v1/wait", Nothing),
    ("GET /v1/holdings, GET /v1/holdings/wallets, GET /v1/statement, GET /v1/movements", Nothing),
    ("GET /v1/unexplained, GET /v1/unexplained/summary, GET /v1/balances/native, GET /v1/balances/tokens", Nothing),
    ("GET /v1/certificate, GET /v1/proof/event, GET /v1/proof/link, GET /v1/proof/dispute", Nothing),
    ("GET /v1/periods, GET /v1/restatements, GET /v1/funds, DELETE /v1/funds, GET /v1/abis", Nothing),
    ("GET /v1/registers, GET /v1/breaks, GET /v1/breaks/{id}, GET /v1/breaks/{id}/files/{name}", Nothing),
    ("POST /v1/breaks/{id}/approval, POST /v1/registers/losses", Nothing),
    ("GET /v1/console/chain, GET /v1/console/tables, GET /v1/console/balances", Nothing),
    ("GET /v1/console/movements.csv, GET /v1/console/wallets.csv", Nothing),
    ("GET /v1/me, GET /v1/users, DELETE /v1/users/{name}, GET /v1/keys, POST /v1/keys, GET /v1/changes/{id}", Nothing),
    ("GET /v1/login, POST /v1/logout, POST /v1/password, GET /v1/sessions, DELETE /v1/sessions/{name}", Nothing),
    ("GET /v1/sign-in, DELETE /v1/sign-in, GET /v1/log, GET /v1/backup, POST /v1/check", Nothing),
    ("PUT /v1/nodes/{name}/drain, DELETE /v1/nodes/{name}/drain, DELETE /v1/nodes/{name}", Nothing),
];

fn routes() -> impl Iterator<Item = (&'static str, Takes)> {
    ROUTES.iter().flat_map(|&(calls, takes)| calls.split(", ").map(move |call| (call, takes)))
}

/// Puts a list of small objects at the `@`. Each takes 80 times its text.
fn values(json: &str) -> String {
    json.replace('@', &format!("[{}0]", r#"{"a":0},"#.repeat(300_000)))
}

fn names(json: &str) -> String {
    json.replace('@', &format!("[{}\"\"]", String::from_iter((0..2_000_000).map(|nth| format!("\"{nth}\",")))))
}

fn rows(headings: &str, count: usize, row: impl Fn(usize) -> String) -> String {
    format!("{headings}\n") + &String::from_iter((0..count).map(row))
}

/// Each row is of another fund.
fn books(headings: &str, cells: &str) -> String {
    rows(&format!("fund,{headings}"), 500_000, |nth| format!("f{nth},{cells}\n"))
}

fn books_in_sql() -> String {
    json!({"sql": "SELECT 1", "books": books("token,amount", "TK1,1"), "books_options": {"unit": "base"}}).to_string()
}

fn prices() -> String {
    let file = |name, text| format!("--cut\r\nContent-Disposition: form-data; name=\"{name}\"\r\n\r\n{text}\r\n");
    file("books", "fund,token,amount\nfund-0001,TK1,1".to_owned())
        + &file("prices", rows("token,token_id,price", 1_000_000, |nth| format!("TK1,{nth},1\n")))
        + "--cut--\r\n"
}

/// Most of their cells are empty.
fn own_tables() -> String {
    let headings = Vec::from_iter((0..1000).map(|nth| format!("c{nth}::timestamp"))).join(",");
    let text = format!("n,{headings}\n") + &format!("a{}\n", ",".repeat(1000)).repeat(9900);
    let tables = serde_json::Map::from_iter((0..3).map(|nth| (format!("t{nth}"), json!({"text": text}))));
    json!({"sql": "SELECT 1", "tables": tables}).to_string()
}

/// A cluster whose first node has the least memory for its users, and that node's folder in `/proc`.
async fn smallest_node() -> Result<(World, String)> {
    let mut world = World::new(TINY_CHAIN, THREE_NODES).await?;
    let pin = r#"export LEDGERPROOF_CORES=1 && taskset -pc "$(cut -d' ' -f39 /proc/$$/stat)" $$ && printf $$ > "$0""#;
    let pid_file = crate::exhaustion::before_first_node(&mut world, pin);
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    Ok((world, format!("/proc/{}", fs::read_to_string(pid_file)?)))
}

/// Whether each of a process's threads wants a core, and the hundredths of a second that it has had.
fn threads(process: &str) -> Result<BTreeMap<OsString, (bool, u64)>> {
    let read = |thread: fs::DirEntry| {
        let stat = fs::read_to_string(thread.path().join("stat")).ok()?;
        let mut fields = stat.split_once(") ")?.1.split(' ');
        Some((thread.file_name(), (fields.next()? == "R", fields.nth(10)?.parse().ok()?)))
    };
    Ok(fs::read_dir(format!("{process}/task"))?.flatten().filter_map(read).collect())
}

fn filled_in(call: &str) -> String {
    let query = match call {
        "POST /v1/abis" => "?name=vault",
        _ if call.contains("/reconcile") || call.contains("/certificate") => "?unit=base",
        _ => "",
    };
    call.replace("{name}", "ann").replace("{id}", "B-1") + query
}

async fn send(world: &World, call: &str, token: &str, body: String) -> Result<(u16, String)> {
    let (method, path) = call.split_once(' ').context("a method and a path")?;
    let kind = if body.starts_with("--cut") { "multipart/form-data; boundary=cut" } else { "text/plain" };
    let request = reqwest::Client::new().request(method.parse()?, format!("{}{path}", world.client().url()));
    let reply = request.bearer_auth(token).header("Content-Type", kind).body(body).send().await?;
    Ok((reply.status().as_u16(), reply.text().await?))
}

#[tokio::test(flavor = "multi_thread")]
async fn every_route_has_a_row_and_refuses_a_body_that_is_too_long() -> Result<()> {
    let world = World::certified(TINY_CHAIN).await?;
    let (description, mut described) = (world.client().get("/openapi.json", &[]).await?.ok()?, BTreeSet::new());
    for (path, methods) in description["paths"].as_object().context("paths")? {
        for (method, operation) in methods.as_object().context("methods")? {
            described.insert((format!("{} {path}", method.to_uppercase()), operation.get("requestBody").is_some()));
        }
    }
    let listed = routes().map(|(call, takes)| (call.to_owned(), !matches!(takes, Nothing))).collect();
    assert_eq!(Vec::from_iter(described.symmetric_difference(&listed).cloned()), []);

    let token = &world.cluster.manifest.token;
    for (call, takes) in routes() {
        let call = filled_in(call);
        match takes {
            Nothing => {}
            Little => {
                let (status, reply) = send(&world, &call, token, " ".repeat(17 << 10)).await?;
                assert!(status == 400 && reply.contains("length limit"), "{call}: {reply}");
            }
            Much(mib, _) => {
                let mut request =
                    Begun::new(&world, &call, token, &format!("Content-Length: {}", mib * MIB + 1)).await?;
                assert_eq!(request.status().await?, 413, "{call}");
            }
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_route_makes_more_of_a_body_than_its_sender_may_hold() -> Result<()> {
    let (world, _) = smallest_node().await?;
    let tokens = format!("token,symbol,decimals\n0x{},TK1,0", "77".repeat(20));
    world.client().upload("/v1/tokens", &[], tokens.into()).await?.ok()?;
    let bystander = world.client().with_token(&world.client().add_analyst("ann").await?);
    let token = &world.cluster.manifest.token;
    let (status, reply) = send(&world, "POST /v1/sql", token, values(r#"{"at": [@,@,@,@,@,@,@,@]}"#)).await?;
    assert!(status == 422 && reply.contains("1024 MiB of memory"), "{status} {reply:.300}");

    let is_refused = async |call: &str, body| {
        let (status, reply) = send(&world, &filled_in(call), token, body).await?;
        ensure!(status == 503 && reply.contains("you hold all the"), "{call}: {status} {reply:.300}");
        Ok(())
    };
    let nearly_fitting = "{".repeat(135 * MIB / 640);
    // An upload that never ends is charged for its lines, and leaves its sender 130 MiB.
    // Of two requests that do not fit together, the one that asks last is refused. That may be the upload.
    let mut refusals = 0;
    let _unfinished = loop {
        let mut begun = Begun::new(&world, "POST /v1/funds", token, &format!("Content-Length: {}", 20 * MIB)).await?;
        begun.0.write_all(&vec![b'\n'; 9_000_000]).await?;
        let charged = until("the upload to be charged", || is_refused("POST /v1/abis", nearly_fitting.clone()));
        tokio::select! {
            status = begun.status() => assert_eq!(status?, 503, "the upload has ended"),
            charged = charged => break charged.map(|()| begun)?,
        }
        refusals += 1;
        assert!(refusals < 4, "the upload is refused every time");
    };
    for (call, takes) in routes() {
        let Much(_, bodies) = takes else { continue };
        for body in bodies {
            is_refused(call, body()).await?;
            assert_eq!(bystander.rows("SELECT 1").await?, json!([[1]]));
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn reading_a_file_stops_at_a_hang_up_and_at_a_revocation() -> Result<()> {
    let (world, process) = smallest_node().await?;
    // Each name to ignore is looked for among all the headings, which would take hours.
    let options = json!({"ignore_columns": "x,".repeat(1_000_000)});
    let body = json!({"sql": "SELECT 1", "books": "a,".repeat(60_000), "books_options": options}).to_string();
    for (user, hangs_up) in [("ann", true), ("bob", false)] {
        let (token, before) = (world.client().add_analyst(user).await?, threads(&process)?);
        let find_reader = || async {
            let has_run = |(id, (_, ticks)): &(_, (_, u64))| *ticks > before.get(id).map_or(0, |it| it.1) + 200;
            Ok(threads(&process)?.into_iter().find(has_run).context("no thread has run for 2 s")?.0)
        };
        let mut request = Box::pin(send(&world, "POST /v1/sql", &token, body.clone()));
        let reader = tokio::select! {
            reply = &mut request => bail!("the reading ended: {reply:?}"),
            reader = until("the reading", find_reader) => reader?,
        };
        if hangs_up {
            drop(request);
        } else {
            crate::operations::cli(&world.cluster.manifest, &["users", "remove", user]).await?;
            assert_eq!(tokio::time::timeout(std::time::Duration::from_mins(2), request).await??.0, 401);
        }
        let rests =
            || async { require(threads(&process)?.get(&reader).is_none_or(|it| !it.0), "it still wants a core") };
        until("the reading to stop", rests).await?;
    }
    Ok(())
}
