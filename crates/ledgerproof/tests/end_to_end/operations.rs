//! What an admin does to a running cluster, through the command line.

use crate::world::{SMALL_CHAIN, THREE_NODES, World};
use anyhow::{Context, Result, ensure};
use harness::cluster::Manifest;
use harness::process::{Process, free_ports, run};
use harness::wait::{require, until};
use serde_json::{Value, json};
use std::{path::Path, time::Duration};

const HISTORY_END: u64 = 1279;

/// Runs the product as a user of the cluster in `manifest`. A failure is an error with what it printed.
pub async fn cli_as(manifest: &Manifest, token: &str, arguments: &[&str]) -> Result<Value> {
    let urls: Vec<_> = manifest.nodes.iter().map(|node| node.http.as_str()).collect();
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_ledgerproof"));
    let output = command.args(arguments).args(["--url", &urls.join(","), "--token", token, "--format=json"]).output();
    let output = output.await?;
    ensure!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout).unwrap_or_default())
}

pub async fn cli(manifest: &Manifest, arguments: &[&str]) -> Result<Value> {
    cli_as(manifest, &manifest.token, arguments).await
}

pub fn text(path: &Path) -> &str {
    path.to_str().expect("scratch paths are UTF-8")
}

pub fn assert_refused(result: Result<Value>, code: &str) {
    let error = result.expect_err("it should be refused").to_string();
    assert!(error.contains(code), "{error}");
}

/// Whether a command was told to ask again, or no node listens yet.
pub fn is_early(complaint: &str) -> bool {
    ["[unavailable]", "[not_ready]", "Connection refused"].iter().any(|code| complaint.contains(code))
}

/// Repeats a command for as long as it [is early](is_early).
pub async fn verdict(manifest: &Manifest, arguments: &[&str]) -> Result<Value> {
    // A try that is told to ask again may have added the user.
    let arguments = &[arguments, if arguments.starts_with(&["users", "add"]) { &["--replace"] } else { &[] }].concat();
    let ask = || async {
        match cli(manifest, arguments).await {
            Err(error) if is_early(&error.to_string()) => Err(error),
            verdict => Ok(verdict),
        }
    };
    until("an answer or a refusal", ask).await?
}

/// A user's entries in the query log, less the tries that were told to ask again, which a slow machine adds.
async fn answered(manifest: &Manifest, user: &str) -> Result<Vec<Value>> {
    let entries: Vec<Value> = serde_json::from_value(cli(manifest, &["log", "--user", user]).await?["entries"].take())?;
    let was_early = |entry: &Value| entry["error"].as_str().is_some_and(|error| error.contains("is not ready yet"));
    Ok(entries.into_iter().filter(|entry| !was_early(entry)).collect())
}

/// Runs the product with its output in `format`.
fn printed(world: &World, format: &str, arguments: &[&str]) -> Result<String> {
    let mut command = std::process::Command::new(&world.turn.site.binary);
    let options = ["--format", format, "--url", world.client().url(), "--token", &world.cluster.manifest.token];
    run(command.args(arguments).args(options))
}

pub fn start_nodes(site: &harness::chain::Site, manifest: &Manifest, from: usize) -> Result<Vec<Process>> {
    let start = |node: &harness::cluster::ManifestNode| {
        let process = Process::new(&site.family, node.command.clone(), site.log(&node.name));
        process.start().map(|()| process)
    };
    manifest.nodes[from..].iter().map(start).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_analyst_sees_only_their_funds_until_revoked_and_is_logged() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (admin, funds) = (&world.cluster.manifest, world.chain.funds()?.names());
    cli(admin, &["users", "add", "auditor", "--fund", &funds[0]]).await?;
    // A new token lifts no limit.
    let added = cli(admin, &["users", "add", "auditor", "--replace"]).await?;
    let token = added["token"].as_str().context("a token")?;
    let auditor = async |arguments: &[&str]| cli_as(admin, token, arguments).await;

    let own = ["holdings", &funds[0], "--at", "1000"];
    let (mut narrow, mut whole) = (auditor(&own).await?, cli(admin, &own).await?);
    assert_ne!(narrow["funds_digest"].take(), whole["funds_digest"].take(), "it covers funds that they may not see");
    assert_eq!(narrow, whole);
    assert_eq!(auditor(&["sql", "select distinct fund from funds"]).await?["rows"], json!([[funds[0]]]));
    assert_eq!(auditor(&["funds", "list"]).await?["funds"].as_array().map(Vec::len), Some(1));
    let books_of = |fund: &str| world.turn.site.write(fund, &format!("fund,token,amount\n{fund},0x{:040x},1\n", 1));
    let (own_books, books) = (books_of(&funds[0])?, books_of(&funds[1])?);
    let certificate = world.turn.site.dir.join("certificate.json");
    auditor(&["certify", "--books", text(&own_books), "--out", text(&certificate)]).await?;
    assert!(!std::fs::read_to_string(&certificate)?.contains(&funds[1]));
    let omitted = format!("not in the books: {}.", funds.len() - 1);
    assert_refused(cli(admin, &["reconcile", text(&own_books)]).await, &omitted);
    let of_one_fund = cli(admin, &["reconcile", text(&own_books), "--fund", &funds[0]]).await.unwrap_err().to_string();
    assert!(of_one_fund.contains("Breaks") && !of_one_fund.contains("not in the books"), "{of_one_fund}");
    for forbidden in [
        &["holdings", &funds[1]][..],
        &["statement", &funds[1]],
        &["statement", &funds[1], "--movements"],
        &["reconcile", text(&books)],
        &["reconcile", text(&own_books), "--fund", &funds[1]],
        &["certify", "--books", text(&books), "--out", text(&certificate)],
        &["certify", &funds[1], "--books", text(&own_books), "--out", text(&certificate)],
        &["funds", "import", text(&world.chain.description.funds_csv)],
        &["users", "add", "another"],
        &["log"],
    ] {
        assert_refused(auditor(forbidden).await, "[forbidden]");
    }

    cli(admin, &["users", "remove", "auditor"]).await?;
    assert_refused(auditor(&own).await, "[unauthorized]");
    assert_refused(cli(admin, &["users", "remove", "admin"]).await, "must keep an admin");
    let last = &cli(admin, &["log", "--limit", "1"]).await?["entries"][0];
    assert_eq!(last["request"], "remove the user admin");
    assert!(last["error"].as_str().is_some_and(|error| error.contains("must keep an admin")), "{last}");
    let first = &answered(admin, "auditor").await?[0];
    assert_eq!(first["request"], format!("/v1/holdings?fund={}&at=1000", funds[0]));
    assert_eq!((&first["block"], &first["certified"]), (&json!(1000), &json!(true)));

    cli(admin, &["users", "add", "promoted", "--fund", &funds[0]]).await?;
    let lifted = world.client().put("/v1/users/promoted", &json!({"role": "analyst", "funds": null})).await?.ok()?;
    let visible = cli_as(admin, lifted["token"].as_str().context("a token")?, &["funds", "list"]).await?;
    assert_eq!(visible["funds"].as_array().map(Vec::len), Some(funds.len()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrected_fund_and_a_new_abi_leave_earlier_answers_reproducible() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (admin, site) = (&world.cluster.manifest, &world.turn.site);
    let fund = world.chain.funds()?.names().remove(0);
    let before = cli(admin, &["holdings", &fund, "--at", "1200"]).await?;
    let busy = "select recipient from transfers where recipient not in (select wallet from funds) \
        and recipient <> '0x0000000000000000000000000000000000000000' group by 1 order by count(*) desc limit 1";
    let wallet = cli(admin, &["sql", busy]).await?["rows"][0][0].as_str().context("a wallet")?.to_owned();

    let listed =
        cli(admin, &["sql", &format!("select token, amount from holdings('{fund}') order by token"), "--at=1200"])
            .await?;
    let rows = before["holdings"].as_array().into_iter().flatten().map(|row| json!([row["token"], row["amount"]]));
    assert_eq!(listed["rows"], rows.collect::<Value>());

    let correction = site.write("fix.csv", &format!("\u{feff}Fund;Wallet\r\n\r\n{fund};{wallet}\r\n"))?;
    assert_eq!(cli(admin, &["funds", "import", text(&correction)]).await?["funds_version"], 2);
    let after = cli(admin, &["holdings", &fund, "--at", "1200"]).await?;
    assert_eq!(after["holdings"], cli(admin, &["holdings", "--wallet", &wallet, "--at", "1200"]).await?["holdings"]);
    assert_ne!(after["holdings"], before["holdings"]);
    let broken = site.write("broken.csv", &format!("fund,wallet\nnew,{wallet}\nnew,0x12\n"))?;
    assert_refused(cli(admin, &["funds", "import", text(&broken)]).await, "line 3");
    assert_refused(cli(admin, &["holdings", "new"]).await, "[unknown_fund]");

    let abi = r#"[{"type": "event", "name": "Ping", "inputs": [{"name": "n", "type": "uint256", "indexed": false}]}]"#;
    let added = cli(admin, &["abi", "add", text(&site.write("pinger.json", abi)?)]).await?;
    let count = format!("select count(*) from {}", added["tables"][0].as_str().context("a table")?);
    let answer = until("the new decoder to take over", || async { cli(admin, &["sql", &count]).await }).await?;
    assert_eq!((&answer["decoder_version"], &answer["rows"]), (&added["decoder_version"], &json!([[0]])));
    let respaced = cli(admin, &["abi", "add", text(&site.write("again.json", &abi.replace(' ', ""))?)]).await?;
    assert_eq!(respaced, json!({"decoder_version": added["decoder_version"], "tables": []}));
    assert_refused(cli(admin, &["abi", "add", text(&broken)]).await, "[invalid]");

    let decoder = before["decoder_version"].to_string();
    let again = ["holdings", &fund, "--at", "1200", "--funds-version", "1", "--decoder-version", &decoder];
    assert_eq!(cli(admin, &again).await?, before);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answered_question_is_in_the_log_though_its_node_loses_its_disk_at_once() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (cluster, question) = (&world.cluster, "SELECT 'the last question'");
    let all_up = || async { require(cluster.status().await?.nodes.iter().filter(|it| it.up).count() == 3, "not yet") };
    until("every node to be up", all_up).await?;
    world.client().rows(question).await?;
    cluster.nodes[0].process.kill();
    std::fs::remove_dir_all(&cluster.nodes[0].dir)?;

    let log =
        async |query: &[(&str, String)]| Ok(cluster.clients[1].get("/v1/log", query).await?.ok()?["entries"].take());
    let entries: Value = until("the log", || log(&[])).await?;
    assert_eq!(
        (&entries[0]["request"], &entries[0]["node"], &entries[1]),
        (&json!(question), &json!("n1"), &Value::Null)
    );
    let time = entries[0]["time"].as_str().context("a time")?;
    assert_eq!(log(&[("since", time.into())]).await?, entries);
    assert_eq!(log(&[("until", time.into())]).await?, json!([]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_outlives_the_whole_cluster() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (old, site) = (&world.cluster.manifest, &world.turn.site);
    let token = cli(old, &["users", "add", "auditor"]).await?["token"].as_str().context("a token")?.to_owned();
    let keys = cli(old, &["keys", "rotate"]).await?;
    assert_eq!(keys["cluster_keys"].as_array().map(Vec::len), Some(2));
    let question = ["holdings", &world.chain.funds()?.names()[0], "--at", "1100"];
    let answer = cli_as(old, &token, &question).await?;
    let issued = world.client().watermark().await?;
    let (backup, dir) = (site.dir.join("backup.json"), site.dir.join("restored"));
    cli(old, &["backup", "--out", text(&backup)]).await?;
    world.cluster.kill()?;
    old.nodes.iter().try_for_each(|node| std::fs::remove_dir_all(&node.dir))?;

    let nodes = ["r1", "r2", "r3"].map(|name| format!("--node={name}=127.0.0.1:{},workers=1", free_ports(3)));
    let source = world.chain.rpc().url();
    cli(old, &["restore", text(&backup), "--dir", text(&dir), "--source", source, &nodes[0], &nodes[1], &nodes[2]])
        .await?;
    let new = Manifest::read(&dir)?;
    let _running = start_nodes(&world.turn.site, &new, 0)?;
    let client = &new.clients()?[0];
    assert!(until("the first W shown", || client.watermark()).await? >= issued);
    assert_eq!(cli_as(&new, &token, &question).await?, answer);
    assert_eq!(cli(&new, &["keys", "list"]).await?, keys);
    assert_eq!(answered(&new, "auditor").await?.len(), 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_node_refuses_the_data_folder_of_its_predecessor() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (old, site) = (&world.cluster.manifest, &world.turn.site);
    let (backup, dir) = (site.dir.join("backup.json"), site.dir.join("restored"));
    cli(old, &["backup", "--out", text(&backup)]).await?;
    world.cluster.kill()?;
    let mut restore = vec!["restore", text(&backup), "--dir", text(&dir), "--source", world.chain.rpc().url()];
    let nodes: Vec<_> =
        old.nodes.iter().map(|node| format!("--node={}=127.0.0.1:{}", node.name, free_ports(3))).collect();
    restore.extend(nodes.iter().map(String::as_str));
    cli(old, &restore).await?;

    let new = Manifest::read(&dir)?;
    for (nth, (survivor, heir)) in old.nodes.iter().zip(&new.nodes).enumerate() {
        run(std::process::Command::new("cp").arg("-aT").args([&survivor.dir, &heir.dir]))?;
        if nth == 0 {
            // As version 0.1.0 leaves a folder.
            run(std::process::Command::new("find").arg(&heir.dir).args(["-name", "cluster-*", "-delete"]))?;
        }
        let mut node = tokio::process::Command::new(&heir.command[0]);
        let ended =
            tokio::time::timeout(Duration::from_secs(60), node.args(&heir.command[1..]).kill_on_drop(true).output());
        let output = ended.await.context("the node started")??;
        assert!(!output.status.success() && String::from_utf8(output.stderr)?.contains("another cluster's data"));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_is_replaced_and_credentials_are_rotated_under_load() -> Result<()> {
    let world = World::new(SMALL_CHAIN, THREE_NODES).await?;
    let load = world.start_under_load()?;
    world.cluster.certified(HISTORY_END).await?;
    let (admin, dir) = (&world.cluster.manifest, world.turn.site.dir.join("cluster"));
    let old_authority = std::fs::read_to_string(dir.join("ca.pem"))?;
    for _step in 1..=3 {
        cli(admin, &["rotate-credentials", "--dir", text(&dir)]).await?;
        for node in &world.cluster.nodes {
            node.process.kill();
            node.process.start()?;
            let client = node.client.as_ref().context("every node answers")?;
            until("the node to be ready", || async { client.get("/readyz", &[]).await?.ok() }).await?;
        }
    }
    assert!(!std::fs::read_to_string(dir.join("n1.keys/ca.pem"))?.contains(&old_authority));

    let spec = format!("n4=127.0.0.1:{},roles=ledger+worker+store+query,workers=1", free_ports(3));
    cli(admin, &["add-node", "--dir", text(&dir), &spec]).await?;
    let grown = Manifest::read(&dir)?;
    let _added = start_nodes(&world.turn.site, &grown, 3)?;
    grown.clients()?[3].certified(HISTORY_END).await?;
    let node = async |name: &str| {
        let nodes = cli(admin, &["status"]).await?["nodes"].take();
        nodes.as_array().into_iter().flatten().find(|node| node["name"] == name).cloned().context("it is not listed")
    };
    cli(admin, &["nodes", "drain", "n3"]).await?;
    until("n3 to be empty", || async { require(node("n3").await?["files"] == 0, "it has files") }).await?;
    cli(admin, &["nodes", "remove", "n3"]).await?;
    until("n4 to vote", || async { require(node("n4").await?["voter"] == true, "it has no vote") }).await?;
    let says_so = || async {
        let readiness = world.cluster.clients[2].get("/readyz", &[]).await?;
        require(readiness.status == 503 && readiness.body.to_string().contains("removed"), format!("{readiness:?}"))
    };
    until("n3 to say that it is removed", says_so).await?;
    world.cluster.nodes[2].process.kill();
    assert!(node("n3").await.is_err());
    assert_eq!(cli(admin, &["check"]).await?["clean"], true);
    world.judge(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn later_pages_are_certified_and_no_parameter_is_ignored() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (client, funds) = (world.client(), world.chain.funds()?.names());
    let first = client.get("/v1/movements", &[("fund", funds[0].clone()), ("limit", "1".into())]).await?.ok()?;
    let cursor = ("cursor", first["next"].as_str().context("a cursor")?.to_owned());
    let second = client.get("/v1/movements", &[cursor.clone(), ("fund", funds[0].clone())]).await?.ok()?;
    let repeated = [cursor.clone(), ("after", "1999-12-31Z".into())];
    assert_eq!(client.get("/v1/movements", &repeated).await?.ok()?["movements"][0], second["movements"][0]);
    assert_eq!((&second["certified"], &second["block"]), (&json!(true), &first["block"]));
    let later = [("fund", funds[0].clone()), ("after", "5".into()), ("limit", "1".into())];
    let later = client.get("/v1/movements", &later).await?.ok()?["next"].as_str().context("a cursor")?.to_owned();
    for (path, query) in [
        ("/v1/movements", [("cursor", later), ("after", "4".into())]),
        ("/v1/unexplained", [cursor.clone(), ("fund", funds[0].clone())]),
        ("/v1/movements", [cursor.clone(), ("fund", funds[1].clone())]),
        ("/v1/movements", [cursor.clone(), ("at", "5".into())]),
        ("/v1/movements", [cursor.clone(), ("token", format!("0x{:040x}", 1))]),
        ("/v1/movements", [cursor.clone(), ("after", "1278".into())]),
        ("/v1/holdings", [("fund", funds[0].clone()), ("after", "5".into())]),
        ("/v1/holdings", [("fund", funds[0].clone()), ("block", "5".into())]),
        ("/v1/funds", [("funds_version", "1".into()), ("at", "5".into())]),
        ("/v1/log", [("limit", "1".into()), ("usr", "admin".into())]),
    ] {
        assert_eq!(client.get(path, &query).await?.error_code(), "invalid", "{path} {query:?}");
    }
    let since_ever = [("fund", funds[0].clone()), ("after", "1999-12-31Z".into()), ("at", "900".into())];
    assert_eq!(client.get("/v1/statement", &since_ever).await?.ok()?["from_block"], 0);
    assert_eq!(client.post("/v1/sql?at=5", &json!({"sql": "SELECT 1"})).await?.error_code(), "invalid");
    let commented = ["sql", "--at", "5", "-- The last\nSELECT max(block) FROM blocks", "--funds-version", "1"];
    assert_eq!(cli(&world.cluster.manifest, &commented).await?["rows"], json!([[5]]));
    assert_eq!(client.get("/v1/sql", &[]).await?.error_code(), "invalid");
    let empty = [("fund", funds[0].clone()), ("kind", "statement".into()), ("after", "5".into()), ("at", "5".into())];
    assert_eq!(client.get("/v1/certificate", &empty).await?.error_code(), "invalid");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_line_joins_pages_of_movements() -> Result<()> {
    let world = World::certified(&SMALL_CHAIN.replace("60_000", "300_000")).await?;
    let (admin, client) = (&world.cluster.manifest, world.client());
    let busiest = "select recipient from transfers group by 1 order by count(*) desc limit 20";
    let wallets = client.rows(busiest).await?;
    let rows = wallets.as_array().into_iter().flatten().filter_map(|row| Some(format!("busy,{}\n", row[0].as_str()?)));
    client.upload("/v1/funds", &[], format!("fund,wallet\n{}", rows.collect::<String>()).into()).await?.ok()?;

    let question = ["statement", "busy", "--movements", "--at", "1279"];
    let whole = cli(admin, &question).await?;
    let movements = whole["movements"].as_array().context("movements")?;
    assert!(movements.len() > 10_000 && whole["next"].is_null(), "{} movements fit in one page", movements.len());
    let statement = cli(admin, &["statement", "busy", "--at", "1279"]).await?;
    let marked = movements.iter().filter(|row| row["undecoded"] == true).filter_map(|row| row["token"].as_str());
    assert_eq!(whole["undecoded"]["tokens"], marked.collect::<std::collections::BTreeSet<_>>().len());
    assert_eq!(whole["undecoded"]["wallet_events"], statement["undecoded"]["wallet_events"]);

    let csv = printed(&world, "csv", &question)?;
    let balances = csv.lines().skip(1).map(|line| line.split(',').nth(6));
    assert!(balances.eq(movements.iter().map(|row| row["balance"].as_str())), "the CSV file has other rows");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_format_loses_neither_a_digit_nor_a_new_token() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let table = printed(&world, "table", &["sql", "SELECT 1.0715660391465826e-75::double precision, 'a', NULL"])?;
    let cells: Vec<_> = table.lines().nth(2).context("a row")?.split('|').map(str::trim).collect();
    assert_eq!(cells, ["", "1.0715660391465826e-75", "a", "", ""]);
    assert!(printed(&world, "parquet", &["users", "add", "admin", "--role", "admin"]).is_err());
    world.client().watermark().await.context("the admin's token was replaced unseen").map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_whose_reader_has_gone_does_not_crash() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let mut command = tokio::process::Command::new(&world.turn.site.binary);
    command.args(["check", "--url", world.client().url(), "--token", &world.cluster.manifest.token]);
    let closed = std::io::pipe()?.1;
    let status = command.stdout(closed).status().await?;
    // Files may lack a copy still, if a node was slow to start.
    ensure!(matches!(status.code(), Some(0 | 1)), "it ended with {status}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_and_the_api_description_are_served() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let url = format!("{}/metrics", world.client().url());
    let request = reqwest::Client::builder().no_proxy().build()?.get(url).bearer_auth(&world.cluster.manifest.token);
    let knows_lag = || async { require(world.client().get("/v1/status", &[]).await?.ok()?["lag_blocks"].is_u64(), "") };
    until("a watcher to confirm the tip, without which there is no lag", knows_lag).await?;
    let metrics = request.send().await?.error_for_status()?.text().await?;
    let alerts = include_str!("../../../../deploy/alerts.yml");
    let names =
        alerts.split(|c: char| !c.is_ascii_lowercase() && c != '_').filter(|word| word.starts_with("ledgerproof_"));
    for name in names {
        assert!(metrics.lines().any(|line| line.starts_with(name)), "an alert uses {name}, which is not in\n{metrics}");
    }
    let description = world.client().get("/openapi.json", &[]).await?.ok()?;
    for path in ["/v1/watermark", "/v1/status", "/v1/gaps", "/v1/sql", "/v1/holdings", "/v1/reconcile"] {
        assert!(description["paths"][path].is_object(), "{path} is not described");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_call_refuses_a_parameter_that_it_does_not_know() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (client, http) = (world.client(), reqwest::Client::builder().no_proxy().build()?);
    let description = client.get("/openapi.json", &[]).await?.ok()?;
    let paths = description["paths"].as_object().context("paths")?.iter().filter(|(path, _)| path.starts_with("/v1/"));
    let calls = Vec::from_iter(paths.flat_map(|(path, it)| it.as_object().unwrap().keys().map(move |it| (it, path))));
    assert!(calls.len() > 25, "{calls:?}");
    for (method, path) in calls {
        let unknown = if method == "post" && path == "/v1/funds" { "dryrun" } else { "dry_run" };
        let url = format!("{}{}?{unknown}=true", client.url(), path.replace("{name}", "n3"));
        let request = http.request(method.to_uppercase().parse()?, url).bearer_auth(&world.cluster.manifest.token);
        let reply = request.send().await?.text().await?;
        assert!(reply.contains(&format!("unknown field `{unknown}`")), "{method} {path}: {reply:.200}");
    }
    Ok(())
}

/// The first process of a container gets only the signals that it has asked for, and exiting shows that it has.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_takes_the_signals_that_ask_it_to_stop() -> Result<()> {
    use nix::sys::signal::{Signal, kill};
    let world = World::new(SMALL_CHAIN, THREE_NODES).await?;
    let command = &world.cluster.manifest.nodes[0].command;
    for signal in [Signal::SIGTERM, Signal::SIGINT] {
        let mut node = tokio::process::Command::new(&command[0]);
        let mut node = node.args(&command[1..]).stderr(std::process::Stdio::null()).kill_on_drop(true).spawn()?;
        until("the node to run", || world.client().get("/healthz", &[])).await?;
        kill(nix::unistd::Pid::from_raw(node.id().context("it has ended")?.try_into()?), signal)?;
        assert_eq!(node.wait().await?.code(), Some(128 + signal as i32));
    }
    Ok(())
}
