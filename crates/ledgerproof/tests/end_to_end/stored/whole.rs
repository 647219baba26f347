//! From 0.5.0 on, a stored cluster is whole: it has its configuration, keys and archive beside its data folders.

use super::{WHOLE_LOG, archives, files_under, is_of, is_whole, kill_while_indexing, layout, lock_addresses};
use super::{recorded, until_indexed, without_new_fields};
use crate::operations::{assert_refused, cli, start_nodes, text, verdict};
use crate::query_log_faults::assert_has_all;
use crate::world::{NoSource, Turn};
use anyhow::{Context, Result};
use harness::chain::Site;
use harness::cluster::{Manifest, ManifestNode};
use harness::process::run;
use harness::wait::{require, until};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::path::{Path, PathBuf};
use std::{fs, process::Command};

/// `answers.json`: what the release said.
#[derive(Default, Serialize, Deserialize)]
pub struct Stored {
    pub token: String,
    pub revoked_token: String,
    /// Each command, with its reply.
    pub answers: Vec<(Vec<String>, Value)>,
    /// Each name in the folder `evidence`, with the command that made it.
    pub evidence: Vec<(String, Vec<String>)>,
    pub query_log: Value,
    /// The possible losses that the query log named, beyond those of restarts. A restore leaves one.
    #[serde(default)]
    pub losses: Vec<Value>,
    /// Whether the release certified by rules that have been corrected since.
    #[serde(skip)]
    pub has_former_rules: bool,
    /// It was asked after the log was last archived.
    pub last_query: String,
}

/// Runs a command in which `DIR` stands for the site's folder.
pub async fn ask(site: &Site, manifest: &Manifest, command: &[String]) -> Result<Value> {
    let command = Vec::from_iter(command.iter().map(|word| word.replace("DIR", text(&site.dir))));
    verdict(manifest, &Vec::from_iter(command.iter().map(String::as_str))).await
}

fn unpack(site: &Site, archive: &Path) -> Result<Stored> {
    println!("{}", archive.display());
    super::unpack(site, archive)?;
    let mut stored: Stored = serde_json::from_slice(&fs::read(site.dir.join("answers.json"))?)?;
    if is_of(archive, "0.7.") {
        stored.answers.iter_mut().for_each(|(_, answer)| set_cleared_aside(answer));
    }
    Ok(Stored { has_former_rules: is_of(archive, "0.5."), ..stored })
}

/// 0.7.0 kept no witness, so what it called cleared is now set aside.
fn set_cleared_aside(answer: &mut Value) {
    match answer {
        Value::String(state) if state == "cleared" => *state = "set_aside".into(),
        Value::Array(all) => all.iter_mut().for_each(set_cleared_aside),
        Value::Object(all) => {
            if let [Some(cleared), Some(set_aside)] = ["cleared", "set_aside"].map(|it| all.get(it)?.as_u64()) {
                (all["cleared"], all["set_aside"]) = (0.into(), (cleared + set_aside).into());
            }
            all.values_mut().for_each(set_cleared_aside);
        }
        _ => {}
    }
}

/// A new disk has this file until it has its copies of the query log.
pub fn refill_mark(node: &ManifestNode) -> PathBuf {
    node.dir.join("query-log.refill")
}

fn is_attachment(name: &str) -> bool {
    name.ends_with(".txt")
}

/// Those have an index by account and registers of breaks.
fn is_since_0_7(archive: &Path) -> bool {
    !is_of(archive, "0.5.") && !is_of(archive, "0.6.")
}

#[tokio::test(flavor = "multi_thread")]
async fn every_released_cluster_starts_on_its_archive_and_gives_the_same_answers() -> Result<()> {
    let _addresses = lock_addresses()?;
    for archive in archives()?.iter().filter(|it| is_whole(it)) {
        let (turn, no_source) = (Turn::take().await?, NoSource::new()?);
        let (site, then) = (&turn.site, unpack(&turn.site, archive)?);
        assert_starts_whole(site, &stored_cluster(site, &then, &no_source)?, &then).await?;
        // Whatever `check` finds wrong in the runs, the table or the sums is discarded and built again.
        // The low half of the index's generation counts the discards since the start.
        if is_since_0_7(archive) {
            assert_eq!(recorded(site).await?.index_generation.0 as u32, 0, "the index was discarded");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_stores_have_each_round_of_the_log_of_0_5_0_once_status_passes() -> Result<()> {
    let (_addresses, turn, no_source) = (lock_addresses()?, Turn::take().await?, NoSource::new()?);
    let (site, then) = (&turn.site, unpack(&turn.site, &Path::new(super::ARCHIVES).join("0.5.0.tar.xz"))?);
    let (manifest, rounds) = (
        stored_cluster(site, &then, &no_source)?,
        files_under(&site.dir.join("cluster/archive/query-log/rounds")).len(),
    );
    let _running = start_nodes(site, &manifest, 0)?;
    let has_copies = || async {
        let status = cli(&manifest, &["status"]).await?;
        let is_refilled =
            manifest.nodes.iter().all(|node| node.dir.join("query-log.copies").exists() && !refill_mark(node).exists());
        require(is_refilled && status["query_log_under_replicated"] == false, status.to_string())
    };
    until("the log's copies", has_copies).await?;
    let copies = |number: usize| {
        let name = format!("query-log.copies/history/000000/{number:03}");
        manifest.nodes.iter().filter(|node| node.dir.join(&name).exists()).count()
    };
    let counts = Vec::from_iter((1..=rounds).map(copies));
    assert!(rounds > 1 && counts.iter().all(|&count| count >= 2), "{counts:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_earlier_cluster_loses_nothing_if_it_is_killed_at_each_step_of_its_upgrade() -> Result<()> {
    let _addresses = lock_addresses()?;
    for archive in archives()?.iter().filter(|it| is_whole(it) && !is_of(it, env!("CARGO_PKG_VERSION"))) {
        let (turn, no_source) = (Turn::take().await?, NoSource::new()?);
        let (site, then) = (&turn.site, unpack(&turn.site, archive)?);
        let manifest = stored_cluster(site, &then, &no_source)?;
        let count = |path: &str| files_under(&site.dir.join("cluster/archive").join(path)).len();
        for (path, stored) in ["record", "query-log/history", "query-log/rounds"].map(|path| (path, count(path))) {
            let running = start_nodes(site, &manifest, 0)?;
            until(path, async || require(count(path) > stored, "nothing is written")).await?;
            running.iter().for_each(|node| node.kill());
        }
        assert_starts_whole(site, &manifest, &then).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_cluster_without_an_index_by_account_loses_nothing_if_it_is_killed_while_it_builds_one() -> Result<()> {
    let _addresses = lock_addresses()?;
    for archive in archives()?.iter().filter(|it| is_whole(it) && !is_since_0_7(it)) {
        let (turn, no_source) = (Turn::take().await?, NoSource::new()?);
        let (site, then) = (&turn.site, unpack(&turn.site, archive)?);
        let manifest = stored_cluster(site, &then, &no_source)?;
        kill_while_indexing(site, &manifest).await?;
        assert_starts_whole(site, &manifest, &then).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_released_query_log_is_mended_from_its_copies_on_the_stores() -> Result<()> {
    let _addresses = lock_addresses()?;
    for archive in archives()?.iter().filter(|it| is_whole(it) && !is_of(it, "0.5.")) {
        let (turn, no_source) = (Turn::take().await?, NoSource::new()?);
        let (site, then) = (&turn.site, unpack(&turn.site, archive)?);
        for folder in ["history", "pieces"] {
            fs::remove_dir_all(site.dir.join("cluster/archive/query-log").join(folder))?;
        }
        assert_starts_whole(site, &stored_cluster(site, &then, &no_source)?, &then).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_released_archive_restores_its_cluster_with_no_disk_and_no_source() -> Result<()> {
    let _addresses = lock_addresses()?;
    for archive in archives()?.iter().filter(|it| is_whole(it)) {
        let (turn, no_source) = (Turn::take().await?, NoSource::new()?);
        let (site, then) = (&turn.site, unpack(&turn.site, archive)?);
        // It is unpacked away from the place that its backup names.
        let options = ["--archive=cluster/archive", "--accept-older-copy", "--allow-lower-watermark"];
        let manifest = restored(site, &then, &no_source, &options)?;
        let _running = start_nodes(site, &manifest, 0)?;
        assert_as_then(site, &manifest, &then).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_released_backup_brings_back_its_registers_of_breaks_with_no_archive() -> Result<()> {
    let _addresses = lock_addresses()?;
    for archive in archives()?.iter().filter(|it| is_whole(it) && is_since_0_7(it)) {
        let (turn, no_source) = (Turn::take().await?, NoSource::new()?);
        let (site, then) = (&turn.site, unpack(&turn.site, archive)?);
        let manifest = restored(site, &then, &no_source, &["--accept-loss", "--archive=new-archive"])?;
        let _running = start_nodes(site, &manifest, 0)?;
        let listing = then.answers.iter().find(|(question, _)| *question == ["breaks", "list", "nightly"]);
        let (question, answer) = listing.context("a list of breaks")?;
        assert_eq!(&without_new_fields(ask(site, &manifest, question).await?, answer), answer);
        let (name, fetch) = then.evidence.iter().find(|(name, _)| is_attachment(name)).context("an attachment")?;
        ask(site, &manifest, &[fetch.clone(), vec!["--out=DIR/fetched".into()]].concat()).await?;
        assert_eq!(fs::read(site.dir.join("fetched"))?, fs::read(site.dir.join("evidence").join(name))?);
    }
    Ok(())
}

fn restored(site: &Site, then: &Stored, no_source: &NoSource, options: &[&str]) -> Result<Manifest> {
    let is_ethereum = !setup::Config::load(&site.dir.join("cluster/n1.toml"))?.signers.is_empty();
    let endpoints = if is_ethereum { &["--rpc", "--signer"][..] } else { &["--source"] };
    let dir = site.dir.join("restored");
    run(Command::new(&site.binary)
        .args(["restore", "backup.json"])
        .args(options)
        .args(layout(&dir))
        .args(endpoints.iter().flat_map(|&option| [option, &no_source.url]))
        .current_dir(&site.dir))?;
    Ok(Manifest { token: then.token.clone(), ..Manifest::read(&dir)? })
}

fn stored_cluster(site: &Site, then: &Stored, no_source: &NoSource) -> Result<Manifest> {
    let nodes = ["n1", "n2", "n3"].into_iter().map(|name| without_source(site, name, no_source));
    Ok(Manifest {
        corvid: None,
        token: then.token.clone(),
        ca: None,
        funds_csv: None,
        nodes: nodes.collect::<Result<_>>()?,
    })
}

/// A stored node, whose endpoints are replaced since another test may be using their ports.
fn without_source(site: &Site, name: &str, no_source: &NoSource) -> Result<ManifestNode> {
    let file = site.dir.join(format!("cluster/{name}.toml"));
    let mut config: toml::Table = fs::read_to_string(&file)?.parse()?;
    for (_, urls) in config.iter_mut().filter(|(key, _)| ["sources", "signers"].contains(&key.as_str())) {
        *urls = vec![no_source.url.as_str()].into();
    }
    fs::write(&file, config.to_string())?;
    Ok(ManifestNode {
        name: name.into(),
        pid: None,
        dir: file.with_extension(""),
        roles: Vec::new(),
        http: format!("http://{}:{}", config["host"].as_str().context("a host")?, config["port"]),
        pg: String::new(),
        command: [text(&site.binary), "node", "--config", text(&file)].map(String::from).into(),
    })
}

/// A certificate of a policy or of transactions also names the version of its rules, which is now a later one. That also marks
/// the pairs that have no hash. One of Ethereum says that it omits ether's logs. The digest and the signature have been verified.
fn under_any_rules(mut file: Value) -> Value {
    if file["finality"].is_object() && file["report"].is_object() {
        file["report"]["omits_ether_logs"] = Value::Null;
        file["signature"] = Value::Null;
    }
    let answer = &file["report"]["answer"];
    if answer["transactions"].is_object() || answer["reconciliation"]["materiality"].is_object() {
        let rows = file.pointer_mut("/report/answer/transactions/rows").and_then(Value::as_array_mut);
        rows.into_iter().flatten().for_each(|row| row["without_hash"] = Value::Null);
        (file["report"]["comparison_version"], file["report"]["rows_hash"]) = (Value::Null, Value::Null);
        file["signature"] = Value::Null;
    }
    file
}

/// Up to 0.6.0 no certificate had the value compared, or needed a threshold to be accepted. Its rows are as they were.
fn under_earlier_rules(now: &mut Value, then: &mut Value) {
    let version = then["report"]["comparison_version"].clone();
    if now["report"]["comparison_version"] != 4 || version == 4 {
        return;
    }
    if let Some(materiality) = now.pointer_mut("/report/answer/reconciliation/materiality").filter(|_| version != 3) {
        materiality.as_object_mut().and_then(|it| it.remove("compared_value"));
        materiality["policy"].as_object_mut().and_then(|it| it.remove("accept_threshold"));
    }
    now["report"]["comparison_version"] = version;
    [now, then].into_iter().for_each(|file| file["signature"] = Value::Null);
}

async fn assert_starts_whole(site: &Site, manifest: &Manifest, then: &Stored) -> Result<()> {
    let _running = start_nodes(site, manifest, 0)?;
    assert_as_then(site, manifest, then).await?;
    let has_lost_nothing = || async {
        let log = cli(manifest, WHOLE_LOG).await?;
        let has_last = log["entries"].to_string().contains(&then.last_query);
        let are_known = harness::client::losses_beyond_restarts(&log).iter().all(|loss| then.losses.contains(*loss));
        require(has_last && are_known, log["losses"].to_string())
    };
    until("the whole query log", has_lost_nothing).await?;
    let is_refilled = async || require(!manifest.nodes.iter().any(|it| refill_mark(it).exists()), "a store waits");
    until("the query log's copies", is_refilled).await
}

/// Packages of one cluster have the same breaks and attachments, whenever they are made.
fn assert_same_breaks(stored: &Path, again: &Path) -> Result<()> {
    for file in files_under(stored) {
        let name = file.strip_prefix(stored)?;
        if name.ends_with("breaks.csv") {
            let read = |path: &Path| -> csv::Result<Vec<Vec<String>>> {
                let rows = csv::ReaderBuilder::new().has_headers(false).from_path(path)?.into_deserialize();
                rows.collect()
            };
            // Columns are only added, just before the one that names the bound.
            let (then, mut now) = (read(&file)?, read(&again.join(name))?);
            let added = then[0].len() - 1..now[0].len() - 1;
            now.iter_mut().for_each(|row| drop(row.drain(added.clone())));
            assert_eq!(now, then, "{}", file.display());
        } else if name.to_string_lossy().contains("advice") {
            assert_eq!(fs::read_to_string(again.join(name))?, fs::read_to_string(&file)?, "{}", file.display());
        }
    }
    Ok(())
}

async fn assert_same_answers(site: &Site, manifest: &Manifest, then: &Stored) -> Result<()> {
    for (question, answer) in &then.answers {
        assert_eq!(&without_new_fields(ask(site, manifest, question).await?, answer), answer, "{question:?}");
    }
    Ok(())
}

async fn assert_as_then(site: &Site, manifest: &Manifest, then: &Stored) -> Result<()> {
    assert_same_answers(site, manifest, then).await?;
    let revoked = Manifest { token: then.revoked_token.clone(), ..manifest.clone() };
    assert_refused(verdict(&revoked, &["whoami"]).await, "[unauthorized]");

    let keys = verdict(manifest, &["keys", "list"]).await?;
    fs::create_dir(site.dir.join("again"))?;
    for (name, command) in &then.evidence {
        let has = |option: &str| command.iter().any(|word| word.starts_with(option));
        let consent = (has("--threshold") && !has("--accept-threshold")).then(|| "--accept-threshold".into());
        let more = Vec::from_iter(consent.into_iter().chain([format!("--out=DIR/again/{name}")]));
        ask(site, manifest, &[command.clone(), more].concat()).await?;
        let [stored, again] = ["evidence", "again"].map(|folder| site.dir.join(folder).join(name));
        if is_attachment(name) {
            assert_eq!(fs::read_to_string(again)?, fs::read_to_string(stored)?);
            continue;
        }
        for path in [&stored, &again] {
            super::verify(site, path, &keys, 1)?;
        }
        // A package's page has the day on which it was drawn.
        if stored.is_file() {
            let [stored, again] = [fs::read(stored)?, fs::read(again)?].map(|it| serde_json::from_slice::<Value>(&it));
            let (mut stored, mut again) = (stored?, again?);
            super::assert_format(&mut again, &stored);
            super::without_new_marks(&mut again, &mut stored);
            under_earlier_rules(&mut again, &mut stored);
            let compared = |file| if then.has_former_rules { under_any_rules(file) } else { file };
            assert_eq!(compared(again), compared(stored), "{name}");
        } else {
            assert_same_breaks(&stored, &again)?;
        }
    }

    let has_all = || async { assert_has_all(&cli(manifest, WHOLE_LOG).await?, &site.dir.join("answers.json")) };
    until("the stored entries of the query log", has_all).await?;
    until_indexed(manifest, &manifest.token).await?;
    until("a clean check", || cli(manifest, &["check"])).await?;
    assert_same_answers(site, manifest, then).await.context("from the checked index")?;
    verdict(manifest, &["users", "set", "analyst", "--all-funds"]).await.context("the record should go on").map(drop)
}
