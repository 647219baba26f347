//! What released versions stored must open whole in this one.
//!
//! Each archive in `tests/stored` has three nodes' data folders, a backup, and the answers that they gave. From 0.3.0 on it
//! has the wrapping key and a certificate too, and from 0.5.0 on it is [`whole`]. Never replace one.
//! To add those of a new release: `cargo test -p ledgerproof --test end_to_end -- --ignored store_for_later_versions`.
//!
//! In `0.1.0-miscounted`, an ABI took over during backfill, and a rollup has counts that are too high, though its segments
//! pass `check`. Its answers are the right ones, which 0.1.0 gave after a restore from the backup.

mod indexed;
mod making;
mod registers;
mod whole;

use crate::archives::setting_up::remove_archive;
use crate::backups::{cluster_keys, restore_with};
use crate::operations::{assert_refused, cli, cli_as, start_nodes, text, verdict};
use crate::world::{NoSource, Turn};
use anyhow::{Context, Result, bail, ensure};
use harness::chain::Site;
use harness::cluster::{Manifest, ManifestNode};
use harness::process::run;
use harness::wait::{require, until};
use jiff::Timestamp;
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored");

const WHOLE_LOG: &[&str] = &["log", "--limit=100000"];

/// Members are known by their addresses, so these stay the same in every version.
fn layout(dir: &Path) -> Vec<String> {
    let nodes = (1..=3).map(|n| format!("--node=n{n}=127.0.77.{n}:7401,workers=1"));
    nodes.chain([format!("--dir={}", dir.display())]).collect()
}

/// Makes runs from other checkouts take turns at those addresses. The lock is an address too, since runs may share no folder.
fn lock_addresses() -> Result<std::net::TcpListener> {
    loop {
        match std::net::TcpListener::bind("127.0.77.100:7401") {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
                std::thread::sleep(harness::wait::POLL_INTERVAL)
            }
            bound => return Ok(bound?),
        }
    }
}

fn archives() -> Result<Vec<PathBuf>> {
    let archives: Vec<PathBuf> = fs::read_dir(ARCHIVES)?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
    let own = concat!(env!("CARGO_PKG_VERSION"), ".tar.xz");
    ensure!(archives.iter().any(|archive| archive.ends_with(own)), "{own} is not among the archives");
    Ok(archives)
}

fn is_of(archive: &Path, release: &str) -> bool {
    archive.file_name().unwrap_or_default().to_string_lossy().starts_with(release)
}

fn is_whole(archive: &Path) -> bool {
    !["0.1.", "0.2.", "0.3.", "0.4."].iter().any(|release| is_of(archive, release))
}

#[tokio::test(flavor = "multi_thread")]
async fn every_released_data_folder_opens_and_gives_the_same_answers() -> Result<()> {
    let _addresses = lock_addresses()?;
    for archive in archives()?.into_iter().filter(|it| !is_whole(it)) {
        let turn = Turn::take().await?;
        let (site, no_source) = (&turn.site, NoSource::new()?);
        let manifest = lay_out(site, &archive, &no_source)?;
        let is_first_format = is_of(&archive, "0.1.") || is_of(&archive, "0.2.");
        let started = Timestamp::now();
        let format = if is_first_format { b'1' } else { b'2' };
        ensure!(files_in_format(&manifest, format)? > 0, "no segment is in its release's format");
        // All nodes are killed as soon as one has begun to convert the segments.
        let running = start_nodes(site, &manifest, 0)?;
        let has_begun = || async {
            ensure!(files_in_format(&manifest, b'3')? > 0, "no segment is converted");
            Ok(())
        };
        until("a conversion", has_begun).await?;
        running.iter().for_each(|node| node.kill());
        drop(running);
        kill_while_indexing(site, &manifest).await?;
        let _running = start_nodes(site, &manifest, 0)?;

        let then: Value = serde_json::from_slice(&fs::read(site.dir.join("answers.json"))?)?;
        let token = then["token"].as_str().context("a token")?;
        manifest.clients()?[0].with_token(token).certified(1151).await?;
        let upgraded = cli_as(&manifest, token, &["holdings", "fund-0001"]).await?["tokens_version"].as_u64();
        let tokens_then = upgraded.and_then(|version| version.checked_sub(1)).context("no version counts items")?;
        let ask = async || {
            let mut counts = Vec::new();
            for pair in then["answers"].as_array().context("answers")? {
                let mut question: Vec<&str> =
                    pair[0].as_array().into_iter().flatten().filter_map(Value::as_str).collect();
                // The upgrade adds a version of the token list, which counts items.
                let pin = format!("--tokens-version={tokens_then}");
                question.extend((question[0] != "keys").then_some(&*pin));
                let (now, mut then) = (cli_as(&manifest, token, &question).await?, pair[1].clone());
                counts.push(now["unexplained"]["wallet_events"].as_u64());
                if let Some(earlier) = then.get_mut("unexplained").filter(|it| it["harmless_version"] == 1) {
                    // That version missed the contracts that show themselves to be tokens only by `TransferBatch`.
                    assert!(counts[counts.len() - 1] >= earlier["wallet_events"].as_u64(), "{now}");
                    *earlier = json!({"tokens": earlier["tokens"]});
                }
                assert_eq!(without_new_fields(now, &then), then, "{question:?} in {}", archive.display());
            }
            anyhow::Ok(counts)
        };
        let first_counts = ask().await?;
        let is_converted = || async {
            ensure!(files_in_format(&manifest, format)? == 0, "segments are left in the released format");
            Ok(())
        };
        until("the conversion's end", is_converted).await?;
        ask().await?;
        until_indexed(&manifest, token).await?;
        assert_eq!(cli_as(&manifest, token, &["check"]).await?["clean"], true);
        assert_eq!(ask().await?, first_counts, "the first answers differ from those of a checked index");
        let fresh = site.dir.join("fresh.json");
        let certify = ["certify", "fund-0001", "--at=1151", "--out", text(&fresh)];
        if is_first_format {
            assert_refused(cli_as(&manifest, token, &certify).await, "keys rotate");
            assert_restore_rotates(site, &manifest, token, &no_source).await?;
            cli_as(&manifest, token, &["keys", "rotate"]).await?;
        }
        cli_as(&manifest, token, &certify).await?;
        let keys = cli_as(&manifest, token, &["keys", "list"]).await?;
        for file in [fresh].into_iter().chain((!is_first_format).then(|| site.dir.join("certificate.json"))) {
            verify(site, &file, &keys, usize::from(is_first_format))?;
        }
        if !is_first_format {
            assert_certified_as_then(site, &manifest, token, &keys, tokens_then).await?;
        }
        let log = cli_as(&manifest, token, WHOLE_LOG).await?;
        crate::query_log_faults::assert_has_all(&log, &site.dir.join("backup.json"))?;
        // Two spools of 0.3.0 had lines that were not synced, and the machine has been booted since.
        let doubted = if is_of(&archive, "0.3.") { &["n1", "n2"][..] } else { &[] };
        let named =
            Vec::from_iter(harness::client::losses_beyond_restarts(&log).iter().map(|loss| loss["node"].clone()));
        assert_eq!(named, doubted, "{}", archive.display());
        let first = &then["first_log_entry"];
        assert_eq!(&without_new_fields(first_stored_entry(&log, started)?.clone(), first), first);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_archive_of_an_abandoned_upgrade_does_not_replace_a_later_ledger() -> Result<()> {
    undo_and_repeat_an_upgrade(3).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_kept_an_abandoned_upgrade_does_not_replace_the_others_later_ledger() -> Result<()> {
    undo_and_repeat_an_upgrade(2).await
}

/// So many machines go back to the earlier release, and run on. Another cluster's folders stand for what it then wrote.
async fn undo_and_repeat_an_upgrade(undone: usize) -> Result<()> {
    let _addresses = lock_addresses()?;
    let (turn, no_source) = (Turn::take().await?, NoSource::new()?);
    let (site, archives) = (&turn.site, Path::new(ARCHIVES));
    let stored_token = || {
        let then: Value = serde_json::from_slice(&fs::read(site.dir.join("answers.json"))?)?;
        then["token"].as_str().map(String::from).context("a token")
    };
    let mut manifest = lay_out(site, &archives.join("0.1.0.tar.gz"), &no_source)?;
    manifest.token = stored_token()?;
    let running = start_nodes(site, &manifest, 0)?;
    verdict(&manifest, &["users", "add", "abandoned"]).await?;
    drop(running);

    unpack(site, &archives.join("0.1.0-snapshot.tar.xz"))?;
    let (back, kept) = manifest.nodes.split_at(undone);
    move_data_folders(site, back)?;
    manifest.token = stored_token()?;
    let running = start_nodes(site, &manifest, 0)?;
    let has_decided = || async {
        match cli(&manifest, &["status"]).await {
            Err(error) if !["another upgrade", "[unauthorized]"].iter().any(|it| error.to_string().contains(it)) => {
                Err(error)
            }
            decided => Ok(decided),
        }
    };
    assert_refused(until("a start or a refusal", has_decided).await?, "another upgrade");
    drop(running);

    let way_on = match kept {
        [] => ["set-archive", "--dir=cluster", "--archive=new", "--empty"],
        _ => ["resolve-conflict", "--config=cluster/n1.toml", "--keep", "--allow-lower-watermark"],
    };
    run(Command::new(&site.binary).args(way_on).current_dir(&site.dir))?;
    let _running = start_nodes(site, &manifest, 0)?;
    assert!(!verdict(&manifest, &["users", "list"]).await?.to_string().contains("abandoned"));
    Ok(())
}

fn unpack(site: &Site, archive: &Path) -> Result<()> {
    run(Command::new("tar").arg("-xf").arg(archive).current_dir(&site.dir)).map(drop)
}

/// Sets a cluster up as its release left it. No source answers, so nothing can be fetched again.
fn lay_out(site: &Site, archive: &Path, no_source: &NoSource) -> Result<Manifest> {
    let (dir, wrapping_key) = (site.dir.join("cluster"), site.dir.join("wrapping.key"));
    unpack(site, archive)?;
    // This gives configuration and credentials.
    run(Command::new(&site.binary)
        .arg("restore")
        .arg(site.dir.join("backup.json"))
        .args(["--accept-loss", "--source", &no_source.url])
        .args(layout(&dir)))?;
    let manifest = Manifest::read(&dir)?;
    move_data_folders(site, &manifest.nodes)?;
    for node in manifest.nodes.iter().filter(|_| wrapping_key.exists()) {
        fs::copy(&wrapping_key, dir.join(format!("{}.keys/wrapping.key", node.name)))?;
    }
    // The nodes are on loopback, so they give themselves an archive.
    remove_archive(&dir)?;
    fs::remove_file(dir.join("wrapping.key"))?;
    Ok(manifest)
}

/// Gives the nodes the folders that were unpacked.
fn move_data_folders(site: &Site, nodes: &[ManifestNode]) -> Result<()> {
    for node in nodes {
        fs::remove_dir_all(&node.dir)?;
        fs::rename(site.dir.join(&node.name), &node.dir)?;
        keep_cluster_id(&node.dir.with_extension("toml"), &node.dir)?;
    }
    Ok(())
}

/// The release's certificate, when made again under its versions, has its format and all that it said.
async fn assert_certified_as_then(
    site: &Site,
    manifest: &Manifest,
    token: &str,
    keys: &Value,
    tokens_version: u64,
) -> Result<()> {
    let (again, pin) = (site.dir.join("again.json"), format!("--tokens-version={tokens_version}"));
    cli_as(manifest, token, &["certify", "fund-0001", "--at=2025-12-31T23:59:50Z", &pin, "--out", text(&again)])
        .await?;
    verify(site, &again, keys, 0)?;
    let read = |path: PathBuf| anyhow::Ok(serde_json::from_slice::<Value>(&fs::read(path)?)?);
    let (mut then, mut now) = (read(site.dir.join("certificate.json"))?, read(again)?);
    assert_format(&mut now, &then);
    without_new_marks(&mut now, &mut then);
    for member in ["/report/answer", "/report/tokens_version", "/report/tokens_digest"] {
        assert_eq!(now.pointer(member), then.pointer(member), "{member}");
    }
    Ok(())
}

/// With the `nth` of the cluster's `keys`.
fn verify(site: &Site, file: &Path, keys: &Value, nth: usize) -> Result<()> {
    let [chain, cluster] = [&keys["chain_key"], &keys["cluster_keys"][nth]].map(|key| key.as_str().unwrap_or(""));
    let words = ["verify", text(file), "--chain-key", chain, "--cluster-key", cluster];
    run(Command::new(&site.binary).args(words)).map(drop)
}

/// A certificate keeps its format, unless it has gained a member that needs a later one. It is then given the earlier, to be compared.
fn assert_format(now: &mut Value, then: &Value) {
    let has = |member: &str| !now["report"][member].is_null();
    let needed = if has("judges_wallets") || now["report"]["comparison_version"] == 4 {
        Some("ledgerproof-evidence-v5")
    } else if has("negative_balances") {
        Some("ledgerproof-evidence-v4")
    } else {
        has("omits_ether_logs").then_some("ledgerproof-evidence-v3")
    };
    assert_eq!(now["format"].as_str(), needed.max(then["format"].as_str()));
    now["format"] = then["format"].clone();
}

/// Up to 0.6.0 no certificate marked its negative balances, nor one of 0.7.0 those of single wallets. `verify` has checked the marks, the digest and the signature.
fn without_new_marks(now: &mut Value, then: &mut Value) {
    let is_new = |member: &str| !now["report"][member].is_null() && then["report"][member].is_null();
    if !is_new("negative_balances") && !is_new("judges_wallets") {
        return;
    }
    let [marked_now, marked_then] = [now, then].map(|file| {
        let answers = file["report"]["answer"].as_object_mut().into_iter().flat_map(|it| it.values_mut());
        let lists = answers.filter_map(Value::as_object_mut).flat_map(|answer| answer.values_mut());
        let rows = lists.filter_map(Value::as_array_mut).flatten().filter_map(Value::as_object_mut);
        let marked = Vec::from_iter(rows.map(|row| row.remove("negative").is_some()));
        (file["report"]["negative_balances"], file["report"]["rows_hash"]) = (Value::Null, Value::Null);
        (file["report"]["judges_wallets"], file["signature"]) = (Value::Null, Value::Null);
        marked
    });
    assert!(marked_now.iter().zip(marked_then).all(|(&now, then)| now || !then), "a row has lost its mark");
}

/// A backup from before the first rotation has the secret that every node had.
async fn assert_restore_rotates(site: &Site, manifest: &Manifest, token: &str, source: &NoSource) -> Result<()> {
    let backup = site.dir.join("unrotated.json");
    cli_as(manifest, token, &["backup", "--out", text(&backup), "--known-losses-until", &Timestamp::now().to_string()])
        .await?;
    let restored = restore_with(site, &[text(&backup), "--rehearse"], "unrotated", &source.url, 3)?;
    assert_eq!(cluster_keys(&restored.nodes[0].dir.join("genesis.json"))?.len(), cluster_keys(&backup)?.len() + 1);
    Ok(())
}

/// Gives a configuration the ID of the cluster that used `data`. For 0.1.0, which drew none, that is the upgrade's step.
fn keep_cluster_id(config: &Path, data: &Path) -> Result<()> {
    let names = fs::read_dir(data)?.flatten().map(|entry| entry.file_name().to_string_lossy().into_owned());
    let id = names.filter_map(|name| name.strip_prefix("cluster-").map(String::from)).next().unwrap_or("first".into());
    fs::write(data.join(format!("cluster-{id}")), "")?;
    let mut table: toml::Table = fs::read_to_string(config)?.parse()?;
    table.insert("cluster".into(), id.into());
    Ok(fs::write(config, table.to_string())?)
}

/// The copies of segments' files whose footer gives this version, as a digit.
///
/// Of earlier releases' it passes over small ones, such as those of the blocks above W,
/// which are converted only once a source settles them.
fn files_in_format(manifest: &Manifest, version: u8) -> Result<usize> {
    let (mark, least_bytes) = match version {
        b'3' => (b"\x03LPSG".to_vec(), 0),
        _ => ([&b"ledgerproof.format\x18\x01"[..], &[version]].concat(), 8 << 10),
    };
    Ok(files_with(manifest, &mark).filter(|bytes| bytes.len() > least_bytes).count())
}

/// The nodes' files that have `mark`.
fn files_with<'a>(manifest: &'a Manifest, mark: &'a [u8]) -> impl Iterator<Item = Vec<u8>> + 'a {
    // A file may be deleted meanwhile.
    let files = manifest.nodes.iter().flat_map(|node| files_under(&node.dir)).filter_map(|path| fs::read(path).ok());
    files.filter(move |bytes| memchr::memmem::find(bytes, mark).is_some())
}

/// A file counts as one.
fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_under(&entry.path())).collect(),
        Err(_) => Vec::from_iter(path.is_file().then(|| path.into())),
    }
}

/// Starts the nodes, and kills them all as soon as a store has a file of the index by account.
async fn kill_while_indexing(site: &Site, manifest: &Manifest) -> Result<()> {
    let running = start_nodes(site, manifest, 0)?;
    until("a run of legs", async || require(files_with(manifest, b"LPLEGS").next().is_some(), "none is written"))
        .await?;
    running.iter().for_each(|node| node.kill());
    Ok(())
}

/// The ledger's state, as the archive has it.
async fn recorded(site: &Site) -> Result<ledger::State> {
    let archive = setup::Config::load(&site.dir.join("cluster/n1.toml"))?.open_archive()?;
    Ok(consensus::Record::read(&archive).await?.context("a record")?.state)
}

/// An answer may have gained fields since `then`. It must have every earlier one unchanged, and no more rows.
fn without_new_fields(now: Value, then: &Value) -> Value {
    match (now, then) {
        (Value::Object(mut now), Value::Object(then)) => {
            let kept = |(key, then): (&String, _)| Some((key.clone(), without_new_fields(now.remove(key)?, then)));
            Value::Object(then.iter().filter_map(kept).collect())
        }
        (Value::Array(now), Value::Array(_)) => {
            now.into_iter().enumerate().map(|(nth, item)| without_new_fields(item, &then[nth])).collect()
        }
        (now, _) => now,
    }
}

/// Passes over the entries of this run, which come first if this machine's clock is behind the archive's.
fn first_stored_entry(log: &Value, started: Timestamp) -> Result<&Value> {
    let this_run = started..=Timestamp::now();
    for entry in log["entries"].as_array().context("entries")? {
        if !this_run.contains(&entry["time"].as_str().context("a time")?.parse::<Timestamp>()?) {
            return Ok(entry);
        }
    }
    bail!("the log has no stored entry")
}

async fn until_indexed(manifest: &Manifest, token: &str) -> Result<()> {
    let is_idle = || async {
        let status = cli_as(manifest, token, &["status"]).await?;
        ensure!(status["index_backlog"] == 0, "the index is busy");
        Ok(())
    };
    until("the index", is_idle).await
}
