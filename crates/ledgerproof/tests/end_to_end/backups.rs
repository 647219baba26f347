//! A restore gives all that the backup had, or nothing.

use crate::operations::{assert_refused, cli, cli_as, start_nodes, text, verdict};
use crate::world::{NoSource, SMALL_CHAIN, Turn, World};
use anyhow::{Context, Result};
use harness::chain::Site;
use harness::cluster::Manifest;
use harness::process::{free_ports, run};
use harness::wait::{require, until};
use serde_json::{Value, json};
use std::fs;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

/// The arguments that restore to the nodes `r1` and so on, but for what they restore from.
pub fn restoring(dir: &Path, source: &str, nodes: usize) -> Vec<String> {
    let nodes = (1..=nodes).map(|nth| format!("--node=r{nth}=127.0.0.1:{},workers=1", free_ports(3)));
    ["restore", "--dir", text(dir), "--source", source].map(String::from).into_iter().chain(nodes).collect()
}

/// From the backup alone.
pub fn restore(site: &Site, backup: &Path, name: &str, source: &str, nodes: usize) -> Result<Manifest> {
    restore_with(site, &[text(backup), "--accept-loss"], name, source, nodes)
}

/// `options` name what to restore from.
pub fn restore_with(site: &Site, options: &[&str], name: &str, source: &str, nodes: usize) -> Result<Manifest> {
    let dir = site.dir.join(name);
    run(Command::new(&site.binary).args(restoring(&dir, source, nodes)).args(options))?;
    Manifest::read(&dir)
}

/// Those of a backup, or of a founder's file.
pub fn cluster_keys(file: &Path) -> Result<Vec<String>> {
    let mut backup: Value = serde_json::from_slice(&fs::read(file)?)?;
    Ok(serde_json::from_value(backup["genesis"]["access"]["cluster_keys"].take())?)
}

fn assert_not_restored(site: &Site, bytes: &[u8], what: &str) -> Result<()> {
    let file = site.dir.join("damaged.json");
    fs::write(&file, bytes)?;
    let refusal =
        restore(site, &file, "refused", &NoSource::new()?.url, 3).err().with_context(|| format!("{what} passed"))?;
    assert!(format!("{refusal:#}").contains("as a backup"), "{what}: {refusal:#}");
    assert!(!site.dir.join("refused").exists());
    Ok(())
}

pub fn released_backup(site: &Site, version: &str) -> Result<PathBuf> {
    let archive = format!("{}/tests/stored/{version}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    run(Command::new("tar").args(["-xf", &archive, "backup.json"]).current_dir(&site.dir))?;
    Ok(site.dir.join("backup.json"))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_with_one_flipped_bit_is_refused() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (site, backup) = (&world.turn.site, world.turn.site.dir.join("backup.json"));
    cli(&world.cluster.manifest, &["backup", "--out", text(&backup)]).await?;
    world.cluster.kill()?;
    let sound = fs::read_to_string(&backup)?;
    let within = |field: &str| sound.find(field).map(|at| at + field.len()).context(field.to_owned());
    let fields = [within("\"format\":")?, within("\"name\":\"")?, within("\"token_hash\":\"")?];
    let (spread, end) = ((0..sound.len()).step_by(sound.len() / 20), (sound.len() - 82..sound.len()).step_by(3));
    for at in fields.into_iter().chain(spread).chain(end) {
        let mut bytes = sound.clone().into_bytes();
        bytes[at] ^= 1;
        assert_not_restored(site, &bytes, &format!("byte {at}"))?;
    }
    restore_with(site, &[text(&backup)], "restored", &NoSource::new()?.url, 3).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_without_a_checksum_is_held_to_its_digests_and_signatures() -> Result<()> {
    let turn = Turn::take().await?;
    let sound: Value = serde_json::from_slice(&fs::read(released_backup(&turn.site, "0.3.0")?)?)?;
    let genesis = &sound["genesis"];
    let token = genesis["tokens"]["by_address"].as_object().and_then(|all| all.keys().next()).context("a token")?;
    let (hash, address) = (format!("0x{}", "12".repeat(32)), format!("0x{}", "00".repeat(20)));
    for (field, value) in [
        ("funds/by_name/fund-0001/wallets/0/wallet", json!(address)),
        ("funds/digests/0", json!(hash)),
        ("funds/version", json!(77)),
        (&format!("tokens/by_address/{token}/0/1/decimals"), json!(33)),
        ("decoders/abis/0/name", json!("another")),
        ("decoders/active", json!(77)),
        ("access/signing_key/plain", json!(hash)),
        ("chain/key", json!(hash)),
        ("issued/hash", json!(hash)),
    ] {
        let mut damaged = sound.clone();
        *damaged["genesis"].pointer_mut(&format!("/{field}")).context(field.to_owned())? = value;
        assert_not_restored(&turn.site, damaged.to_string().as_bytes(), field)?;
    }
    restore(&turn.site, &turn.site.write("sound.json", &sound.to_string())?, "restored", &NoSource::new()?.url, 3)
        .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_replaces_a_signing_key_only_if_every_node_may_have_had_its_secret() -> Result<()> {
    let turn = Turn::take().await?;
    for (version, new_keys) in [("0.2.0", 1), ("0.3.0", 1), ("0.4.0", 0)] {
        let backup = released_backup(&turn.site, version)?;
        let restored = restore(&turn.site, &backup, version, &NoSource::new()?.url, 3)?;
        let [before, after] = [backup, restored.nodes[0].dir.join("genesis.json")].map(|file| cluster_keys(&file));
        let (before, after) = (before?, after?);
        assert!(after.starts_with(&before) && after.len() == before.len() + new_keys, "{version}: {after:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_names_no_archive_cannot_take_over_and_needs_consent() -> Result<()> {
    let turn = Turn::take().await?;
    let backup = released_backup(&turn.site, "0.4.0")?;
    let options = [text(&backup), "--take-over"];
    for (options, expected) in [(&options[..], "cannot stop its cluster"), (&options[..1], "give --accept-loss")] {
        let restored = restore_with(&turn.site, options, "new", &NoSource::new()?.url, 3);
        let refusal = restored.err().context("it should be refused")?;
        assert!(format!("{refusal:#}").contains(expected), "{refusal:#}");
    }
    assert!(!turn.site.dir.join("new").exists());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_is_killed_in_the_query_log_leaves_no_node_and_can_be_run_again() -> Result<()> {
    let turn = Turn::take().await?;
    let (site, dir) = (&turn.site, turn.site.dir.join("restored"));
    let mut backup: Value = serde_json::from_slice(&fs::read(released_backup(site, "0.3.0")?)?)?;
    let blocks = backup.to_string().len() / 512 + 100;
    backup["query_log"][0]["request"] =
        String::from_iter((0..blocks * 128).map(|_| format!("{:032x}", rand::random::<u128>()))).into();
    let backup = site.write("long.json", &backup.to_string())?;
    // The kernel kills it when a file outgrows the limit.
    let limited = format!("ulimit -c 0; ulimit -f {blocks}; exec \"$@\"");
    let mut command = Command::new("sh");
    command.args(["-c", &limited, "sh"]).arg(&site.binary).args(restoring(&dir, &NoSource::new()?.url, 3));
    command.args([text(&backup), "--accept-loss"]);
    assert_eq!(command.output()?.status.code(), None);
    assert!((1..=3).all(|nth| !dir.join(format!("r{nth}.toml")).exists()));
    restore(site, &backup, "restored", &NoSource::new()?.url, 3).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_node_refuses_a_folder_that_was_written_to_found_another_cluster() -> Result<()> {
    let turn = Turn::take().await?;
    let (site, backup) = (&turn.site, released_backup(&turn.site, "0.3.0")?);
    let (old, new) = (
        restore(site, &backup, "old", &NoSource::new()?.url, 3)?,
        restore(site, &backup, "new", &NoSource::new()?.url, 3)?,
    );
    // As 0.3.0 wrote it, which named no cluster.
    fs::copy(&backup, old.nodes[1].dir.join("genesis.json"))?;
    for (stale, heir) in old.nodes.iter().zip(&new.nodes).take(2) {
        fs::remove_dir_all(&heir.dir)?;
        fs::rename(&stale.dir, &heir.dir)?;
        let mut node = tokio::process::Command::new(&heir.command[0]);
        let ended = node.args(&heir.command[1..]).kill_on_drop(true).output();
        let output = tokio::time::timeout(Duration::from_secs(60), ended).await.context("the node started")??;
        let refusal = String::from_utf8(output.stderr)?;
        assert!(!output.status.success() && refusal.contains("another cluster's data"), "{refusal}");
    }
    Ok(())
}

async fn back_up(site: &Site, manifest: &Manifest) -> Result<PathBuf> {
    let backup = site.dir.join("backup.json");
    let arguments = ["backup", "--out", text(&backup)];
    until("a whole backup", || cli(manifest, &arguments)).await?;
    Ok(backup)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_restore_keeps_the_admin_of_the_first() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (site, source) = (&world.turn.site, world.chain.rpc().url());
    let backup = back_up(site, &world.cluster.manifest).await?;
    world.cluster.kill()?;
    let first = restore_with(site, &[text(&backup)], "first", source, 3)?;
    let running = start_nodes(site, &first, 0)?;
    let backup = back_up(site, &first).await?;
    drop(running);

    let second = restore_with(site, &[text(&backup)], "second", source, 3)?;
    let _running = start_nodes(site, &second, 0)?;
    until("the new admin to be known", || cli(&second, &["users", "list"])).await?;
    let users = cli_as(&second, &first.token, &["users", "list"]).await?.to_string();
    assert!(users.contains("\"recovery\"") && users.contains("\"recovery-2\""), "{users}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_shows_no_lower_w_than_the_old_one_whatever_its_source_says() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (site, source) = (&world.turn.site, world.chain.rpc().url());
    let backup = back_up(site, &world.cluster.manifest).await?;
    let shown = world.cluster.certified(world.chain.rpc().settled().await? + 1).await?;
    world.cluster.kill()?;
    world.chain.control("behind", &json!({"blocks": 1024})).await?;

    let new = restore_with(site, &[text(&backup), "--allow-lower-watermark"], "new", source, 3)?;
    let (_running, client) = (start_nodes(site, &new, 0)?, &new.clients()?[0]);
    let has_all_that_is_served = || async {
        let status: Value = client.get("/v1/status", &[]).await?.ok()?;
        require(status["ranges_left"] == 0 && status["stored_events"].as_u64() > Some(0), status.to_string())
    };
    until("the backfill to end", has_all_that_is_served).await?;
    let first = client.watermark().await;
    assert!(first.as_ref().is_ok_and(|&first| first >= Some(shown)) || first.is_err(), "{first:?} after {shown}");
    world.chain.control("release", &json!({})).await?;
    assert!(until("the first W", || client.watermark()).await? >= Some(shown));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_alone_waits_for_the_chains_newest_checkpoint_unless_a_lower_w_is_allowed() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (site, source) = (&world.turn.site, world.chain.rpc().url());
    let backup = back_up(site, &world.cluster.manifest).await?;
    let saved: Value = serde_json::from_slice(&fs::read(&backup)?)?;
    let saved = saved["genesis"]["issued"]["height"].as_u64().context("the backup's W")?;
    let shown = world.cluster.certified(saved + 1).await?;
    world.cluster.kill()?;
    let event = world.chain.rpc().logs(saved + 1..=shown).await?[0].position();
    world.chain.withhold(&[event]).await?;

    let alone = [text(&backup), "--accept-loss", "--allow-lower-watermark"];
    let hasty = restore_with(site, &alone, "hasty", source, 3)?;
    let patient = restore_with(site, &alone[..2], "patient", source, 3)?;
    let running = start_nodes(site, &hasty, 0)?;
    let client = &hasty.clients()?[0];
    assert_eq!(until("the first W", || client.watermark()).await?, Some(saved));
    drop(running);

    let (_running, client) = (start_nodes(site, &patient, 0)?, &patient.clients()?[0]);
    let is_at_gap = || async {
        let status: Value = client.get("/v1/status", &[]).await?.ok()?;
        require(
            status["gaps"].as_u64() > Some(0) && status["provisional_tip"].as_u64() >= Some(saved),
            status.to_string(),
        )
    };
    until("the backfill to reach the gap", is_at_gap).await?;
    assert!(client.watermark().await.is_err());
    let names_the_way_on = || async {
        let said = client.get("/v1/watermark", &[]).await?.body.to_string();
        let goal = said.split_once("to block ").and_then(|(_, rest)| rest.split('.').next()?.parse::<u64>().ok());
        require(goal >= Some(shown) && said.contains("--allow-lower-watermark"), said)
    };
    until("the refusal to name the block that is awaited", names_the_way_on).await?;
    let status = run(Command::new(&site.binary).args(["status", "--url", client.url(), "--token", &patient.token]))?;
    assert!(status.contains("restored to block ") && status.contains("--allow-lower-watermark"), "{status}");
    world.chain.control("release", &json!({})).await?;
    assert!(until("the first W", || client.watermark()).await? >= Some(shown));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_goes_where_a_link_leads_and_replaces_only_a_plain_file() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (site, admin) = (&world.turn.site, &world.cluster.manifest);
    std::os::unix::fs::symlink("volume/kept.json", site.dir.join("backup.json"))?;
    fs::create_dir(site.dir.join("volume"))?;
    for _ in ["a new file", "an old one"] {
        assert!(back_up(site, admin).await?.is_symlink());
        assert!(fs::read_to_string(site.dir.join("volume/kept.json"))?.contains("genesis"));
        site.write("volume/kept.json", "old")?;
    }
    let pipe = site.dir.join("pipe");
    run(Command::new("mkfifo").arg(&pipe))?;
    assert_refused(cli(admin, &["backup", "--out", text(&pipe)]).await, "not a plain file");
    assert!(pipe.metadata()?.file_type().is_fifo());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_refuses_the_numbers_of_lost_versions_and_answers_under_its_own() -> Result<()> {
    const PINS: [&str; 3] = ["funds_version", "tokens_version", "decoder_version"];
    let world = World::certified(SMALL_CHAIN).await?;
    let (site, old) = (&world.turn.site, &world.cluster.manifest);
    let rows = cli(old, &["sql", "select recipient from transfers where block >= 100 order by block limit 1"]).await?;
    let wallet = rows["rows"][0][0].as_str().context("a recipient")?;
    let change_all = async |manifest: &Manifest, name: &str| {
        let token = format!("token,symbol,decimals\n0x{},{name},0\n", "34".repeat(20));
        let files = [
            (["funds", "import"], site.write("fund.csv", &format!("fund,wallet\n{name},{wallet}\n"))?),
            (["tokens", "import"], site.write("token.csv", &token)?),
            (
                ["abi", "add"],
                site.write("a.json", &json!([{"type": "event", "name": name, "inputs": []}]).to_string())?,
            ),
        ];
        let mut numbers = Vec::new();
        for (([noun, verb], file), pin) in files.iter().zip(PINS) {
            let arguments = [noun, verb, text(file)];
            numbers.push(until("a change", || cli(manifest, &arguments)).await?[pin].to_string());
        }
        anyhow::Ok(numbers)
    };
    let backup = back_up(site, old).await?;
    let lost = change_all(old, "oak").await?;
    let of_oak = until("the holdings", || cli(old, &["holdings", "oak", "--at", "1000"])).await?;
    world.cluster.kill()?;

    let new = restore_with(site, &[text(&backup), "--accept-loss"], "new", world.chain.rpc().url(), 3)?;
    let _running = start_nodes(site, &new, 0)?;
    until("the first answer", || cli(&new, &["sql", "select count(*) from blocks"])).await?;
    let given = change_all(&new, "ash").await?;
    let options = PINS.map(|pin| format!("--{}", pin.replace('_', "-")));
    let mut pinned = vec!["holdings", "ash", "--at", "1000"];
    pinned.extend(options.iter().zip(&given).flat_map(|(option, number)| [option.as_str(), number]));
    let of_ash = until("the ABI to take over", || cli(&new, &pinned)).await?;
    let amounts =
        |answer: &Value| Vec::from_iter(answer["holdings"].as_array().unwrap().iter().map(|it| it["amount"].clone()));
    assert_eq!(amounts(&of_ash), amounts(&of_oak));
    assert_eq!(PINS.map(|pin| of_ash[pin].to_string())[..], given);
    for (option, number) in options.iter().zip(&lost) {
        assert_refused(
            verdict(&new, &["sql", "select count(*) from funds", option, number]).await,
            "skipped that number",
        );
    }
    let client = &new.clients()?[0];
    let certificate = || async { client.get("/v1/certificate", &[("fund", "ash".into())]).await?.ok() };
    let certificate: Value = until("a certificate", certificate).await?;
    assert_eq!(PINS.map(|pin| certificate["report"][pin].to_string())[..], given);
    Ok(())
}
