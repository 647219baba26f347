//! No command calls a copy whole, or gives up a better one, on less than it has seen.

use super::breaks::{assert_kept, sign_off};
use super::keeping::{Archived, copy, files_in, in_both};
use super::restoring::assert_not_restored;
use super::setting_up::set_archive;
use crate::breaks::{Desk, address};
use crate::operations::{cli, text, verdict};
use anyhow::{Context, Result};
use harness::cluster::Manifest;
use harness::minio::Link;
use harness::process::run;
use harness::wait::{require, until};
use ledger::workpapers::Paper;
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

in_both!(
    the_disks_may_go_once_status_vouches_for_a_new_archive,
    the_disks_may_go_once_status_vouches_for_an_archive_that_went_back,
    the_disks_may_go_once_status_vouches_for_an_archive_that_lost_a_folder,
);

const QUESTION: &str = "SELECT 'only the log has this'";
const TRANSFERS: &[&str] = &["sql", "select count(*), max(tx_hash) from transfers", "--at=1000"];

/// Something of each kind of data.
struct Samples {
    token: String,
    transfers: Value,
    signed_off: Value,
}

impl Samples {
    /// The chain is down afterwards. So it can give nothing again, and no new block makes the cluster look at its archive.
    async fn make(it: &Archived) -> Result<Self> {
        let (signed_off, transfers) = (sign_off(it).await?, verdict(it.admin(), TRANSFERS).await?["rows"].take());
        let token = verdict(it.admin(), &["users", "add", "kept"]).await?["token"].as_str().context("a token")?.into();
        verdict(it.admin(), &["sql", QUESTION]).await?;
        it.world.chain.control("down", &json!({})).await?;
        it.back_up().await?;
        Ok(Self { token, transfers, signed_off })
    }

    /// Loses every disk, and restores from the archive with no consent to any loss.
    async fn assert_restored(&self, it: &Archived) -> Result<()> {
        it.world.cluster.kill()?;
        it.world.cluster.nodes.iter().try_for_each(|node| fs::remove_dir_all(&node.dir))?;
        let key = it.dir().join("cluster/wrapping.key");
        let restored = it.restore("restored", &["--archive", &it.location, "--wrapping-key", text(&key)])?;
        let _running = it.start(&restored)?;
        assert_kept(it, &restored, &self.signed_off).await?;
        let as_user = Manifest { token: self.token.clone(), ..restored.clone() };
        assert_eq!(verdict(&as_user, TRANSFERS).await?["rows"], self.transfers);
        assert!(verdict(&restored, &["log"]).await?["entries"].to_string().contains(QUESTION));
        Ok(())
    }
}

/// Asks without a pause, as a script would that is in a hurry.
async fn until_vouched_for(it: &Archived) -> Result<()> {
    let (admin, began) = (Desk::of_admin(it.dir(), it.admin()), std::time::Instant::now());
    loop {
        match admin.run(0, "status").await {
            Ok(said) if said.contains("archived through W") => return Ok(()),
            said => require(began.elapsed() < harness::wait::PATIENCE, format!("{said:?}"))?,
        }
    }
}

async fn the_disks_may_go_once_status_vouches_for_a_new_archive(it: Archived) -> Result<()> {
    let samples = Samples::make(&it).await?;
    it.tamper(|stored| Ok(fs::remove_dir_all(stored).and_then(|()| fs::create_dir(stored))?)).await?;
    let said = until("a status", || async { Desk::of_admin(it.dir(), it.admin()).run(0, "status").await }).await?;
    assert!(!said.contains("archived through W"), "{said}");
    run(&mut set_archive(&it.world.turn.site, &it.location))?;
    until_vouched_for(&it).await?;
    samples.assert_restored(&it).await
}

async fn the_disks_may_go_once_status_vouches_for_an_archive_that_went_back(it: Archived) -> Result<()> {
    let image = it.dir().join("image");
    it.tamper(|stored| copy(stored, &image)).await?;
    let samples = Samples::make(&it).await?;
    it.tamper(|stored| copy(&image, stored)).await?;
    until_vouched_for(&it).await?;
    samples.assert_restored(&it).await
}

/// A folder that is lost later mends none that was lost before, so each is also looked for at once.
async fn the_disks_may_go_once_status_vouches_for_an_archive_that_lost_a_folder(it: Archived) -> Result<()> {
    let samples = Samples::make(&it).await?;
    for folder in ["record", "snapshots", "files", "query-log"] {
        it.tamper(|stored| Ok(fs::remove_dir_all(stored.join(folder))?)).await?;
        until_vouched_for(&it).await?;
        assert!(it.stored().join(folder).exists(), "{folder}");
    }
    samples.assert_restored(&it).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_disks_may_go_once_status_vouches_for_an_archive_whose_deletion_was_interrupted() -> Result<()> {
    let it = Archived::new(false).await?;
    let samples = Samples::make(&it).await?;
    for _ in 0..3 {
        it.back_up().await?;
    }
    until_vouched_for(&it).await?;
    let oldest = files_in(&it.stored().join("query-log/history"))?.into_iter().min().context("a round")?;
    [&it.stored().join("ledgerproof-archive"), &oldest].into_iter().try_for_each(fs::remove_file)?;
    run(&mut set_archive(&it.world.turn.site, &it.location))?;
    until_vouched_for(&it).await?;
    assert!(oldest.exists());
    // As if a first run had got no further than the marker.
    fs::remove_file(&oldest)?;
    run(&mut set_archive(&it.world.turn.site, &it.location))?;
    until_vouched_for(&it).await?;
    assert!(oldest.exists());
    samples.assert_restored(&it).await
}

fn rot(object: &Path) -> Result<()> {
    Ok(fs::write(object, vec![0; fs::metadata(object)?.len() as usize])?)
}

/// The packs with the files of the registers, in a folder.
async fn packs_of_papers(it: &Archived) -> Result<Vec<(Paper, PathBuf)>> {
    let (location, key) = (it.location.parse().map_err(anyhow::Error::msg)?, it.dir().join("cluster"));
    let archive = archive::Archive::open(&location, setup::wrapping::WrappingKey::load(&key)?.archive_key())?;
    let (state, packs) =
        (consensus::Record::read(&archive).await?.context("a record")?.state, it.stored().join("files"));
    let pack_of = |(paper, id): (&Paper, &Option<ledger::FileId>)| {
        let pack = state.files.get((*id)?)?.archived?.pack;
        Some((*paper, packs.join(state.pack_folder(pack)?.name()).join(pack.to_string())))
    };
    state.workpapers.papers.iter().map(pack_of).collect::<Option<_>>().context("a paper has no pack")
}

async fn pack_of_entries(it: &Archived) -> Result<PathBuf> {
    Ok(packs_of_papers(it).await?.into_iter().find(|it| it.0 == Paper::Entries(0)).context("the entries")?.1)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_and_a_rehearsal_take_from_the_backup_what_has_rotted_in_the_archive() -> Result<()> {
    let it = Archived::new(false).await?;
    let (shown, backup) = (sign_off(&it).await?, it.back_up().await?);
    let acknowledged = it.make_changes().await?;
    it.world.cluster.kill()?;
    packs_of_papers(&it).await?.iter().try_for_each(|(_, pack)| rot(pack))?;
    for (name, options) in [("rehearsal", &["--rehearse"][..]), ("restored", &[])] {
        let restored = it.restore(name, &[&[text(&backup)], options].concat())?;
        let _running = it.start(&restored)?;
        assert_kept(&it, &restored, &shown).await?;
        acknowledged.assert_kept(&restored).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_of_entries_that_has_grown_since_the_backup_loses_only_its_later_entries() -> Result<()> {
    let it = Archived::new(false).await?;
    let (mut shown, backup) = (sign_off(&it).await?, it.back_up().await?);
    Desk::of_admin(it.dir(), it.admin()).run(0, "breaks explain B-3 --note Later").await?;
    it.world.cluster.kill()?;
    rot(&pack_of_entries(&it).await?)?;
    assert_not_restored(it.restore("refused", &[text(&backup)]), "1 files of the registers");

    let restored = it.restore("restored", &[text(&backup), "--accept-missing-blocks"])?;
    let (_running, admin) = (it.start(&restored)?, Desk::of_admin(it.dir(), &restored));
    until("the loss to be accepted", || admin.run(0, "breaks give-up")).await?;
    let warnings = until("the break", || admin.json(0, "breaks show B-1")).await?["warnings"].take();
    assert!(warnings[0].to_string().contains("The entries 4 to 4 were lost") && warnings[1].is_null(), "{warnings}");
    shown["warnings"] = warnings;
    assert_kept(&it, &restored, &shown).await?;
    assert_eq!(admin.json(0, "breaks show B-3").await?["state"], "open");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_of_entries_that_a_restore_has_split_counts_again_if_it_is_put_back() -> Result<()> {
    let it = Archived::new(false).await?;
    let (shown, key) = (sign_off(&it).await?, it.dir().join("cluster/wrapping.key"));
    it.world.cluster.kill()?;
    let (pack, version) = (pack_of_entries(&it).await?, it.dir().join("version"));
    fs::rename(&pack, &version)?;
    let restored =
        it.restore("split", &["--archive", &it.location, "--wrapping-key", text(&key), "--accept-missing-blocks"])?;
    let (running, admin) = (it.start(&restored)?, Desk::of_admin(it.dir(), &restored));
    until("the split file", || admin.is_refused("breaks list fy25", "the entries 3 to 3")).await?;
    fs::rename(&version, &pack)?;
    until("a check", || admin.run(0, "check")).await?;
    assert_kept(&it, &restored, &shown).await?;

    // Neither a longer file nor a backup has the first entries twice.
    until("another entry", || admin.run(0, "breaks explain B-3 --note Later")).await?;
    admin.run(0, "backup --out later.json --known-losses-until 2200-01-01T00:00:00Z").await?;
    drop(running);
    let (backup, archive) = (it.dir().join("later.json"), it.dir().join("new"));
    let again = it.restore("again", &[text(&backup), "--accept-loss", "--archive", text(&archive)])?;
    let (_running, admin) = (it.start(&again)?, Desk::of_admin(it.dir(), &again));
    assert_eq!(until("the break", || admin.json(0, "breaks show B-1")).await?["history"], shown["history"]);
    assert_eq!(admin.json(0, "breaks show B-3").await?["state"], "explained");
    Ok(())
}

/// The archive's own earlier file has rotted too.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_before_an_earlier_restore_still_gives_the_beginning_of_a_rotten_file() -> Result<()> {
    let it = Archived::new(false).await?;
    let (shown, backup) = (sign_off(&it).await?, it.back_up().await?);
    it.world.cluster.kill()?;
    let earlier_pack = pack_of_entries(&it).await?;
    let planned = it.restore("planned", &[text(&backup)])?;
    let (running, admin) = (it.start(&planned)?, Desk::of_admin(it.dir(), &planned));
    until("another entry", || admin.run(0, "breaks explain B-3 --note Later")).await?;
    drop(running);
    [earlier_pack, pack_of_entries(&it).await?].iter().try_for_each(|pack| rot(pack))?;

    let restored = it.restore("restored", &[text(&backup), "--accept-missing-blocks"])?;
    let (_running, admin) = (it.start(&restored)?, Desk::of_admin(it.dir(), &restored));
    let given_up = until("the loss to be accepted", || admin.json(0, "breaks give-up")).await?;
    assert_eq!(given_up["given_up"][0]["first_entry"], 4);
    assert_eq!(until("the break", || admin.json(0, "breaks show B-1")).await?["history"], shown["history"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_kept_and_used_for_the_rest_of_a_file_that_a_restore_has_split() -> Result<()> {
    let it = Archived::new(false).await?;
    let (shown, backup) = (sign_off(&it).await?, it.back_up().await?);
    let (good, key) = (fs::read(&backup)?, it.dir().join("cluster/wrapping.key"));
    it.world.cluster.kill()?;
    rot(&pack_of_entries(&it).await?)?;
    let split =
        it.restore("split", &["--archive", &it.location, "--wrapping-key", text(&key), "--accept-missing-blocks"])?;
    let (running, admin) = (it.start(&split)?, Desk::of_admin(it.dir(), &split));
    until("the split file", || admin.is_refused("breaks list fy25", "the entries 3 to 3")).await?;
    let has_saved = || async {
        // Until the beginning is in the stores, it lacks that too.
        admin.is_refused("backup --out backup.json", "1 files of the registers").await.ok();
        assert!(fs::read(&backup)? == good);
        let lacking = setup::Backup::read(&it.dir().join("backup.json.incomplete"))?.lacking_papers();
        require(lacking == [Paper::Entries(2)].into(), format!("{lacking:?}"))
    };
    until("a backup beside the good one", has_saved).await?;
    drop(running);

    let restored = it.restore("restored", &[text(&backup), "--accept-missing-blocks"])?;
    let _running = it.start(&restored)?;
    assert_kept(&it, &restored, &shown).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_refuses_to_shut_out_the_only_whole_copies_of_the_query_log() -> Result<()> {
    let it = Archived::new(false).await?;
    let backup = it.back_up().await?;
    it.back_up().await?;
    it.world.cluster.kill()?;
    rot(files_in(&it.stored().join("query-log/history"))?.first().context("a round")?)?;
    assert_not_restored(it.restore("refused", &[text(&backup)]), "parts of the query log");

    it.world.cluster.start()?;
    it.back_up().await?;
    it.world.cluster.kill()?;
    it.restore("restored", &[text(&backup)]).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_refuses_an_archive_that_lacks_the_end_of_the_query_log_or_all_of_it() -> Result<()> {
    let it = Archived::new(false).await?;
    let (log, earlier) = (it.stored().join("query-log"), it.dir().join("earlier"));
    it.back_up().await?;
    it.tamper(|stored| copy(&stored.join("query-log"), &earlier)).await?;
    let (backup, key) = (it.back_up().await?, it.dir().join("cluster/wrapping.key"));
    it.world.cluster.kill()?;
    copy(&earlier, &log)?;
    assert_not_restored(it.restore("refused", &[text(&backup)]), "parts of the query log");
    fs::remove_dir_all(log)?;
    let from_the_archive = ["--archive", &it.location, "--wrapping-key", text(&key)];
    assert_not_restored(it.restore("refused", &from_the_archive), "parts of the query log");
    Ok(())
}

/// Nothing tells the first copy from the newest archive. Of the second, the operator has told only `set-archive`.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_from_an_older_copy_says_how_new_that_is_uses_no_id_again_and_warns() -> Result<()> {
    let it = Archived::new(false).await?;
    let (site, admin) = (&it.world.turn.site, Desk::of_admin(it.dir(), it.admin()));
    let save = async |admin: &Desk, register: &str, token: u64| {
        site.write("more.csv", &format!("fund,token,amount\nOak,{},5", address(token << 40)))?;
        let line = format!("reconcile more.csv --unit base --period Q1 --save {register}");
        until("a run", || admin.run(1, &line)).await?;
        anyhow::Ok(admin.json(0, &format!("breaks list {register}")).await?["breaks"][0]["id"].take())
    };
    sign_off(&it).await?;
    until("the period", || admin.run(0, "period close Q1 --at 500")).await?;
    save(&admin, "kept", 5).await?;
    let [older, accepted] = ["older", "accepted"].map(|name| it.dir().join(name));
    it.tamper(|stored| copy(stored, &older).and_then(|()| copy(stored, &accepted))).await?;
    let mut given = vec![save(&admin, "lost", 6).await?];
    it.world.cluster.kill()?;
    fs::remove_dir_all(it.stored())?;
    run(set_archive(site, text(&accepted)).arg("--accept-older-copy"))?;

    for (name, place, is_routine) in [("first", &older, true), ("second", &accepted, false)] {
        let (dir, key) = (it.dir().join(name), it.dir().join("cluster/wrapping.key"));
        let mut restore = Command::new(&site.binary);
        restore.args(crate::backups::restoring(&dir, it.world.chain.rpc().url(), 3));
        let said = run(restore.args(["--archive", text(place), "--wrapping-key", text(&key)]))?;
        assert!(said.contains("The archive ends at block") && said.contains("4 entries of the registers"), "{said}");
        let key = setup::wrapping::WrappingKey::read(&key)?.archive_key();
        let record =
            consensus::Record::read(&archive::Archive::open(&archive::Location::Folder(place.into()), key)?).await?;
        let state = record.context("a record")?.state;
        assert_eq!(state.workpapers.went_back.map(|it| it.is_routine), Some(is_routine));
        assert_eq!(state.awaits_settled_tip(), !is_routine);

        let restored = Manifest::read(&dir)?;
        let (_running, admin) = (it.start(&restored)?, Desk::of_admin(it.dir(), &restored));
        let certify = format!("certify Oak --period Q1 --out {name}-package/");
        assert!(until("a package", || admin.run(0, &certify)).await?.contains("any later entries were lost"));
        let id = save(&admin, name, 7).await?;
        assert!(id.is_string() && !given.contains(&id), "{id} is among {given:?}");
        given.push(id);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_passes_its_check_only_once_the_registers_would_outlive_the_archive() -> Result<()> {
    let it = Archived::new(false).await?;
    let (shown, backup) = (sign_off(&it).await?, it.back_up().await?);
    it.world.cluster.kill()?;
    let restored = it.restore("restored", &[text(&backup)])?;
    // The stores cannot fetch the attachment while a folder stands in its pack's place.
    let packs = packs_of_papers(&it).await?;
    let (pack, aside) = (&packs.last().context("the attachment")?.1, it.dir().join("aside"));
    fs::rename(pack, &aside).and_then(|()| fs::create_dir(pack))?;
    let (_running, admin) = (it.start(&restored)?, Desk::of_admin(it.dir(), &restored));
    let has_only_that_fault = || async {
        let status = admin.json(1, "status --check").await?;
        let unstored = status["unstored"].as_array().context("a list")?;
        let is_named = unstored.len() == 1 && unstored[0].to_string().contains("files of the registers");
        require(is_named && status["stalled"].is_null() && status["archive"]["is_whole"] == true, status.to_string())
    };
    until("status to name the registers", has_only_that_fault).await?;
    fs::remove_dir(pack).and_then(|()| fs::rename(&aside, pack))?;
    until("the check to pass", || cli(&restored, &["status", "--check"])).await?;
    it.tamper(|stored| Ok(fs::remove_dir_all(stored.join("files"))?)).await?;
    assert_kept(&it, &restored, &shown).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_that_loses_its_archive_before_it_starts_says_that_its_registers_are_lost() -> Result<()> {
    let it = Archived::new(false).await?;
    let (shown, backup) = (sign_off(&it).await?, it.back_up().await?);
    let good = fs::read(&backup)?;
    it.world.cluster.kill()?;
    let restored = it.restore("restored", &[text(&backup)])?;
    fs::remove_dir_all(it.stored())?;
    run(Command::new(&it.world.turn.site.binary).args(["set-archive", "--dir=restored"]).current_dir(it.dir()))?;
    let (running, admin) = (it.start(&restored)?, Desk::of_admin(it.dir(), &restored));
    until("the register's refusal", || admin.is_refused("breaks list fy25", "breaks give-up")).await?;
    let status = until("a status", || admin.run(1, "status --check")).await?;
    assert!(status.contains("it lacks 1 files of the registers"), "{status}");
    until("a backup", || admin.is_refused("backup --out backup.json", "is left as it was")).await?;
    assert!(fs::read(&backup)? == good);

    drop(running);
    let again = it.restore("again", &[text(&backup), "--accept-loss", "--archive", text(&it.dir().join("new"))])?;
    let _running = it.start(&again)?;
    assert_kept(&it, &again, &shown).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_that_loses_its_archive_before_it_starts_says_that_its_query_log_is_lost() -> Result<()> {
    let it = Archived::new(false).await?;
    let backup = it.back_up().await?;
    it.world.cluster.kill()?;
    let restored = it.restore("restored", &[text(&backup)])?;
    fs::remove_dir_all(it.stored())?;
    run(Command::new(&it.world.turn.site.binary).args(["set-archive", "--dir=restored"]).current_dir(it.dir()))?;
    let _running = it.start(&restored)?;
    let log = until("the log", || cli(&restored, &["log"])).await?;
    let losses = log["losses"].as_array().context("losses")?;
    let is_all = |loss: &Value| loss["since"].is_null() && loss["error"].to_string().contains("that it once had");
    assert!(losses.iter().any(is_all), "{log}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_lacks_a_file_of_the_registers_replaces_none_that_has_it() -> Result<()> {
    let it = Archived::new(false).await?;
    let (admin, cluster) = (Desk::of_admin(it.dir(), it.admin()), &it.world.cluster);
    sign_off(&it).await?;
    let backup = it.back_up().await?;
    let good = fs::read(&backup)?;
    cluster.kill()?;
    rot(&packs_of_papers(&it).await?.last().context("the attachment")?.1)?;
    for node in &cluster.nodes {
        let is_attachment =
            |path: &PathBuf| fs::read(path).is_ok_and(|it| it.starts_with(super::breaks::ADVICE.as_bytes()));
        files_in(&node.dir)?.into_iter().filter(is_attachment).try_for_each(fs::remove_file)?;
    }
    cluster.start()?;
    until("a backup", || admin.is_refused("backup --out backup.json", "of the registers of breaks could not be read"))
        .await?;
    assert!(fs::read(&backup)? == good);
    setup::Backup::read(&it.dir().join("backup.json.incomplete")).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_stopped_right_after_a_failed_check_has_mended_its_record() -> Result<()> {
    let it = Archived::new(false).await?;
    let backup = it.back_up().await?;
    // So many that the leader's own reading is unlikely to come first.
    for nth in 0..150 {
        verdict(it.admin(), &["users", "add", &format!("user-{nth}")]).await?;
    }
    it.world.chain.control("down", &json!({})).await?;
    let entries = files_in(&it.stored().join("record"))?;
    rot(&entries[entries.len() - 20])?;
    until("a check", || async { it.world.client().post("/v1/check", &json!({})).await?.ok() }).await?;
    it.world.cluster.kill()?;
    it.restore("restored", &[text(&backup)]).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs minio"]
async fn a_check_in_a_bucket_that_is_too_slow_for_status_passes_on_its_own_reading() -> Result<()> {
    let it = Archived::new(true).await?;
    it.world.chain.control("down", &json!({})).await?;
    it.back_up().await?;
    it.bucket.as_ref().context("a bucket")?.1.set(Link::Delayed(std::time::Duration::from_millis(1600)));
    assert_eq!(verdict(it.admin(), &["status"]).await?["archive"]["is_whole"], false);
    assert_eq!(until("a clean check", || cli(it.admin(), &["check"])).await?["archive_flaws"], json!([]));
    Ok(())
}
