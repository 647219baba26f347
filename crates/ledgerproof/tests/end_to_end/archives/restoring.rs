//! A restore is brought up to date from the archive, and never leaves two clusters that answer.

use super::keeping::{Archived, copy, files_in, in_both};
use super::setting_up::set_archive;
use crate::backups::restore_with;
use crate::operations::{assert_refused, cli, cli_as, text, verdict};
use crate::world::NoSource;
use anyhow::{Context, Result};
use harness::cluster::Manifest;
use harness::minio::Link;
use harness::process::run;
use harness::wait::{require, until};
use jiff::Timestamp;
use serde_json::json;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

in_both!(
    a_restored_cluster_and_a_rehearsal_answer_at_the_old_w_with_no_disk_and_no_source,
    a_restore_loses_nothing_that_came_after_the_backup,
    a_running_cluster_is_replaced_only_by_a_take_over_and_then_stops_for_good,
    a_rehearsal_leaves_the_running_cluster_alone,
    a_restore_refuses_an_archive_that_is_gone_older_than_the_backup_or_damaged,
    a_restore_refuses_an_old_copy_of_the_archive,
    a_restore_refuses_to_shut_out_the_only_disks_that_have_certified_blocks,
);

pub fn assert_not_restored(restored: Result<Manifest>, expected: &str) {
    let error = restored.expect_err("it should be refused");
    assert!(error.root_cause().to_string().contains(expected), "{error:#}");
}

async fn a_restore_loses_nothing_that_came_after_the_backup(it: Archived) -> Result<()> {
    let backup = it.back_up().await?;
    let acknowledged = it.make_changes().await?;
    it.world.cluster.kill()?;
    let key = it.dir().join("kept.key");
    fs::rename(it.dir().join("cluster/wrapping.key"), &key)?;
    fs::remove_dir_all(it.dir().join("cluster"))?;

    let alone = ["--archive", &it.location, "--wrapping-key", text(&key)];
    for (name, from) in [("from-backup", &[text(&backup)][..]), ("from-archive", &alone)] {
        let restored = it.restore(name, from)?;
        let _running = it.start(&restored)?;
        acknowledged.assert_kept(&restored).await?;
    }
    fs::write(&key, "12".repeat(32))?;
    assert_not_restored(it.restore("refused", &alone), "another key");
    Ok(())
}

async fn a_restored_cluster_and_a_rehearsal_answer_at_the_old_w_with_no_disk_and_no_source(it: Archived) -> Result<()> {
    let (backup, acknowledged) = (it.back_up().await?, it.make_changes().await?);
    let at = format!("--at={}", acknowledged.watermark);
    let question = ["sql", "select count(*), max(tx_hash), max(recipient) from transfers", &at];
    let answer = until("an answer", || cli(it.admin(), &question)).await?;
    it.world.cluster.certified(acknowledged.watermark + 1).await?;
    it.world.cluster.kill()?;
    fs::remove_dir_all(it.dir().join("cluster"))?;

    let source = NoSource::new()?;
    for (name, from) in [("copy", &[text(&backup), "--rehearse"][..]), ("heir", &[text(&backup)])] {
        let restored = restore_with(&it.world.turn.site, from, name, &source.url, 3)?;
        let _running = it.start(&restored)?;
        acknowledged.assert_kept(&restored).await?;
        assert_eq!(until("the answer", || cli(&restored, &question)).await?, answer);
        let newest = until("every event", || cli(&restored, &["sql", "select max(tx_hash) from events"])).await?;
        assert!(newest["block"].as_u64() > Some(acknowledged.watermark), "{newest}");
    }
    Ok(())
}

async fn assert_taken_over(it: &Archived) -> Result<()> {
    for client in &it.world.cluster.clients {
        let says_why = || async {
            let said = client.get("/v1/status", &[]).await?.body.to_string();
            require(said.contains("has taken it over"), said)
        };
        until("an old node to stop", says_why).await?;
        assert!(client.watermark().await.is_err());
    }
    Ok(())
}

async fn a_running_cluster_is_replaced_only_by_a_take_over_and_then_stops_for_good(it: Archived) -> Result<()> {
    let (backup, old) = (it.back_up().await?, &it.world.cluster);
    assert_not_restored(it.restore("heir", &[text(&backup)]), "the old cluster is alive");
    assert!(!it.dir().join("heir").exists());
    let acknowledged = it.make_changes().await?;

    it.restore("heir", &[text(&backup), "--take-over"])?;
    assert!(cli(it.admin(), &["users", "add", "too-late"]).await.is_err());
    for is_restarted in [false, true] {
        if is_restarted {
            old.kill().and_then(|()| old.start())?;
        }
        assert_taken_over(&it).await?;
    }
    // Nodes that have been taken over do not count as alive.
    let heir = it.restore("next", &[text(&backup)])?;
    let _running = it.start(&heir)?;
    acknowledged.assert_kept(&heir).await?;
    assert!(!cli(&heir, &["users", "list"]).await?.to_string().contains("too-late"));
    Ok(())
}

async fn a_rehearsal_leaves_the_running_cluster_alone(it: Archived) -> Result<()> {
    let backup = it.back_up().await?;
    let acknowledged = it.make_changes().await?;
    let copy = it.restore("copy", &[text(&backup), "--rehearse"])?;
    let running = it.start(&copy)?;
    acknowledged.assert_kept(&copy).await?;
    verdict(&copy, &["users", "add", "rehearsed"]).await?;
    verdict(it.admin(), &["users", "add", "real"]).await?;
    acknowledged.assert_kept(it.admin()).await?;
    drop(running);
    it.world.cluster.kill()?;

    let outside = || -> Result<Vec<_>> {
        let files =
            files_in(&it.stored())?.into_iter().filter(|file| !file.starts_with(it.stored().join("rehearsals")));
        files.map(|file| Ok((fs::read(&file)?, file))).collect()
    };
    // Writes that the killed nodes had sent are over once a restore has listened for them.
    let heir = it.restore("heir", &[text(&backup)])?;
    let before = outside()?;
    let second = it.restore("second", &[text(&backup), "--rehearse"])?;
    let _running = it.start(&second)?;
    let users = verdict(&second, &["users", "add", "another"]).await.and(cli(&second, &["users", "list"]).await)?;
    assert!(users.to_string().contains("\"real\"") && !users.to_string().contains("rehearsed"), "{users}");
    assert!(outside()? == before, "the rehearsal wrote outside its prefix");
    cli_as(&second, &heir.token, &["users", "list"]).await.map(drop)
}

async fn a_restore_refuses_an_archive_that_is_gone_older_than_the_backup_or_damaged(it: Archived) -> Result<()> {
    let (early, whole) = (it.dir().join("early"), it.dir().join("whole"));
    it.tamper(|stored| copy(stored, &early)).await?;
    let acknowledged = it.make_changes().await?;
    let backup = it.back_up().await?;
    it.world.cluster.kill()?;
    let restore = || it.restore("refused", &[text(&backup)]);

    it.set_gone(true)?;
    assert_not_restored(restore(), "cannot be reached");
    it.set_gone(false)?;
    it.tamper(|stored| copy(stored, &whole).and_then(|()| copy(&early, stored))).await?;
    assert_not_restored(restore(), "older than the backup");
    // Entries change places, since MinIO has checksums of its own.
    let swap_last_two = |stored: &std::path::Path| {
        copy(&whole, stored)?;
        let mut entries = Vec::from_iter(fs::read_dir(stored.join("record/000000/000"))?.flatten().map(|it| it.path()));
        entries.sort();
        let [.., one, other] = &entries[..] else { panic!("{entries:?}") };
        let aside = stored.join("aside");
        [(one, &aside), (other, one), (&aside, other)].into_iter().try_for_each(|(from, to)| Ok(fs::rename(from, to)?))
    };
    it.tamper(swap_last_two).await?;
    assert_not_restored(restore(), "damaged");
    assert!(!it.dir().join("refused").exists());

    let restored = it.restore("accepted", &[text(&backup), "--accept-loss"])?;
    let _running = it.start(&restored)?;
    acknowledged.assert_kept(&restored).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_is_older_than_the_backup_is_restored_with_consent_and_keeps_its_query_log() -> Result<()> {
    let it = Archived::new(false).await?;
    let early = it.dir().join("early");
    it.world.client().rows("SELECT 'early'").await?;
    it.back_up().await?;
    it.tamper(|stored| copy(stored, &early)).await?;
    it.make_changes().await?;
    let backup = it.back_up().await?;
    it.world.cluster.kill()?;
    copy(&early, &it.stored())?;
    assert_not_restored(it.restore("refused", &[text(&backup)]), "--accept-older-copy takes");

    let restored = it.restore("restored", &[text(&backup), "--accept-older-copy", "--accept-missing-blocks"])?;
    let issued = |file: PathBuf| setup::Backup::read(&file).map(|it| it.genesis.issued);
    assert_eq!(issued(restored.nodes[0].dir.join("genesis.json"))?, issued(backup)?, "W must return to the backup's");
    let _running = it.start(&restored)?;
    let log = until("the log", || cli(&restored, &["log"])).await?;
    assert!(log["entries"].to_string().contains("'early'"), "{log}");
    Ok(())
}

async fn a_restore_refuses_an_old_copy_of_the_archive(it: Archived) -> Result<()> {
    let (backup, second) = (it.back_up().await?, format!("{}.second", it.location));
    let take_copy = || it.tamper(|stored| copy(stored, &it.stored().with_extension("second")));
    take_copy().await?;
    verdict(it.admin(), &["users", "add", "late"]).await?;
    it.world.cluster.kill()?;
    assert_not_restored(it.restore("refused", &[text(&backup), "--archive", &second]), "is an old copy");

    // After a move, it is the backup that names the old copy.
    take_copy().await?;
    let set = ["set-archive", "--dir=cluster", "--archive", &second];
    run(Command::new(&it.world.turn.site.binary).args(set).current_dir(it.dir()))?;
    it.world.cluster.start()?;
    verdict(it.admin(), &["users", "remove", "late"]).await?;
    it.world.cluster.kill()?;
    assert_not_restored(it.restore("refused", &[text(&backup)]), "is an old copy");
    let (there, aside) = (it.stored().with_extension("second"), it.dir().join("aside"));
    it.tamper(|_| Ok(fs::rename(&there, &aside)?)).await?;
    assert_not_restored(it.restore("refused", &[text(&backup)]), "is an old copy");
    // The lost archive is made anew, and has no record.
    run(Command::new(&it.world.turn.site.binary).args(set).current_dir(it.dir()))?;
    assert_not_restored(it.restore("refused", &[text(&backup)]), "is an old copy");
    assert_not_restored(it.restore("refused", &[text(&backup), "--rehearse"]), "is an old copy");
    it.tamper(|_| copy(&aside, &there)).await?;

    it.restore("accepted", &[text(&backup), "--accept-older-copy"])?;
    let revive = ["set-archive", "--dir=cluster", "--archive=third", "--empty"];
    let revived = run(Command::new(&it.world.turn.site.binary).args(revive).current_dir(it.dir()));
    assert!(format!("{revived:?}").contains("has replaced this one"), "{revived:?}");
    assert!(!it.dir().join("third/made-for").exists());
    it.world.cluster.start()?;
    assert_taken_over(&it).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_roll_call_that_cannot_be_made_does_not_pass_for_silence() -> Result<()> {
    let it = Archived::new(false).await?;
    let (backup, second) = (it.back_up().await?, it.stored().with_extension("second"));
    it.world.cluster.kill()?;
    copy(&it.stored(), &second)?;
    fs::create_dir_all(it.stored().join("roll-call/in-the-way"))?;
    let from = [text(&backup), "--archive", text(&second), "--accept-older-copy"];
    assert_not_restored(it.restore("refused", &from[..3]), "may still be running there");
    it.restore("accepted", &from).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_cluster_cannot_move_an_archive_that_names_no_owner() -> Result<()> {
    let it = Archived::new(false).await?;
    let backup = it.back_up().await?;
    it.world.cluster.kill()?;
    it.restore("heir", &[text(&backup)])?;
    // As 0.5.0 left it.
    fs::remove_file(it.stored().join("owner"))?;
    copy(&it.stored(), &it.dir().join("moved"))?;
    let set = ["set-archive", "--dir=cluster", "--archive=moved"];
    let moved = run(Command::new(&it.world.turn.site.binary).args(set).current_dir(it.dir()));
    assert!(format!("{moved:?}").contains("has replaced this one"), "{moved:?}");
    Ok(())
}

fn flip_middle_byte(file: &PathBuf) -> Result<()> {
    let mut bytes = fs::read(file)?;
    let middle = bytes.len() / 2;
    bytes.iter_mut().skip(middle).take(1).for_each(|byte| *byte ^= 1);
    Ok(fs::write(file, bytes)?)
}

async fn a_restore_refuses_to_shut_out_the_only_disks_that_have_certified_blocks(it: Archived) -> Result<()> {
    let (backup, acknowledged) = (it.back_up().await?, it.make_changes().await?);
    it.world.cluster.kill()?;
    it.tamper(|stored| files_in(&stored.join("files"))?.iter().try_for_each(flip_middle_byte)).await?;
    // MinIO fails a read of what has rotted, and a failure does not show that an object is damaged.
    let refusal = if it.bucket.is_some() { "keeps failing to serve" } else { "that the old cluster's disks have" };
    assert_not_restored(it.restore("refused", &[text(&backup)]), refusal);
    it.tamper(|stored| Ok(fs::remove_dir_all(stored.join("files"))?)).await?;
    assert_not_restored(it.restore("refused", &[text(&backup)]), "that the old cluster's disks have");
    let restored = it.restore("accepted", &[text(&backup), "--accept-missing-blocks"])?;
    let _running = it.start(&restored)?;
    acknowledged.assert_kept(&restored).await
}

async fn dispute_without_the_archive(it: &Archived) -> Result<()> {
    it.set_gone(true)?;
    it.world.chain.control("conflicting_checkpoint", &json!({"block": 1215})).await?;
    for client in &it.world.cluster.clients {
        let is_disputed = || async {
            let watermark = client.get("/v1/watermark", &[]).await?.ok()?;
            require(watermark["disputed_from"] == 1152, watermark.to_string())
        };
        until("the dispute", is_disputed).await?;
    }
    it.world.chain.control("release", &json!({})).await?;
    Ok(())
}

/// The archive is back only after the cluster's end.
async fn back_up_and_lose(it: &Archived) -> Result<PathBuf> {
    let backup = it.dir().join("backup.json");
    let back_up = ["backup", "--out", text(&backup)];
    assert_refused(verdict(it.admin(), &back_up).await, "the backup is saved");
    it.world.cluster.kill()?;
    it.set_gone(false)?;
    Ok(backup)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dispute_that_only_a_backup_has_is_resolved_once_and_no_backup_brings_its_branch_back() -> Result<()> {
    let it = Archived::new(false).await?;
    let early = it.dir().join("early.json");
    fs::rename(it.back_up().await?, &early)?;
    dispute_without_the_archive(&it).await?;
    let late = back_up_and_lose(&it).await?;
    assert_not_restored(it.restore("refused", &[text(&early), "--dispute-resolved"]), "which blocks to give up");
    for (name, from) in [("a", &[text(&late), "--dispute-resolved"][..]), ("b", &[text(&early)]), ("c", &[text(&late)])]
    {
        let config = setup::Config::load(&it.restore(name, from)?.nodes[0].dir.with_extension("toml"))?;
        let state = consensus::Record::read(&config.open_archive()?).await?.context("a record")?.state;
        let highest = state.log.settled_tip().map_or(0, |it| it.end()).max(state.log.watermark_end());
        assert!(state.log.conflict.is_none() && highest <= 1152, "{name}: {:?}, {highest}", state.log.conflict);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_finds_the_last_undisputed_checkpoint_within_a_segment() -> Result<()> {
    let it = Archived::new(false).await?;
    let backup = it.back_up().await?;
    dispute_without_the_archive(&it).await?;
    it.set_gone(false)?;
    verdict(it.admin(), &["users", "add", "recorded"]).await?;
    let question = ["sql", "select count(*), max(tx_hash) from events", "--at=1151"];
    let (answer, source) = (until("an answer", || cli(it.admin(), &question)).await?, NoSource::new()?);
    it.world.cluster.kill()?;
    let from = [text(&backup), "--rehearse", "--dispute-resolved"];
    let restored = restore_with(&it.world.turn.site, &from, "copy", &source.url, 3)?;
    let config = setup::Config::load(&restored.nodes[0].dir.with_extension("toml"))?;
    let state = consensus::Record::read(&config.open_archive()?).await?.context("a record")?.state;
    assert_eq!(state.issued.map(|it| it.end()), Some(1152));
    let _running = it.start(&restored)?;
    assert_eq!(until("the answer with no source", || cli(&restored, &question)).await?, answer);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_lost_while_its_archive_is_gone_hands_on_its_dispute_and_names_the_gap_in_its_log()
-> Result<()> {
    let it = Archived::new(false).await?;
    let [undisputed, disputed] = ["--at=1151", "--at=1152"].map(|at| ["sql", "select count(*) from events", at]);
    dispute_without_the_archive(&it).await?;
    let (asked, answer) = (Timestamp::now(), until("an answer", || cli(it.admin(), &undisputed)).await?);
    let backup = back_up_and_lose(&it).await?;

    let heir = it.restore("heir", &[text(&backup)])?;
    let running = it.start(&heir)?;
    assert_eq!(until("an answer", || cli(&heir, &undisputed)).await?, answer);
    assert_refused(verdict(&heir, &disputed).await, "past_watermark");
    let log = verdict(&heir, &["log", &format!("--since={asked}")]).await?;
    let mut losses = log["losses"].as_array().context("losses")?.iter();
    assert!(losses.any(|loss| loss["node"].is_null() && loss["error"].to_string().contains("restored")), "{log}");
    drop(running);

    let resolved = it.restore("resolved", &[text(&backup), "--dispute-resolved"])?;
    let _running = it.start(&resolved)?;
    until("an answer", || cli(&resolved, &disputed)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs minio"]
async fn in_a_bucket_that_is_slow_answers_and_changes_go_on_and_a_restore_still_finds_the_cluster() -> Result<()> {
    let it = Archived::new(true).await?;
    let (backup, mut acknowledged) = (it.back_up().await?, it.make_changes().await?);
    let (_, proxy) = it.bucket.as_ref().context("a bucket")?;
    proxy.set(Link::Delayed(Duration::from_millis(2500)));
    let names_it = || async {
        let status = cli(it.admin(), &["status"]).await?;
        require(status["archive"]["wait"].as_str().is_some_and(|it| it.contains("slow")), status.to_string())
    };
    until("status to name the slow archive", names_it).await?;
    acknowledged.watermark = it.world.cluster.certified(it.world.chain.rpc().settled().await? + 1).await?;
    acknowledged.assert_kept(it.admin()).await?;
    assert_not_restored(it.restore("heir", &[text(&backup)]), "the old cluster is alive");
    proxy.set(Link::LosesReplies);
    assert_refused(cli(it.admin(), &["users", "add", "unsure"]).await, "archive");
    proxy.set(Link::SOUND);
    verdict(it.admin(), &["users", "add", "sure"]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_fails_at_its_last_files_can_be_run_again_and_one_that_has_ended_cannot() -> Result<()> {
    let it = Archived::new(false).await?;
    let (backup, dir) = (it.back_up().await?, it.dir().join("copy"));
    let restore = || it.restore("copy", &[text(&backup), "--rehearse"]);
    fs::create_dir_all(dir.join("r3.toml/in-the-way"))?;
    assert!(restore().is_err() && dir.join("r2.toml").exists());
    let packs = setup::Config::load(&it.dir().join("cluster/n1.toml"))?.open_archive()?.packs()?;
    assert!(packs.reserved().await?.is_empty(), "a rehearsal that failed keeps packs from being deleted");
    fs::remove_dir_all(dir.join("r3.toml"))?;
    fs::write(dir.join("r1/kept"), "")?;
    assert_not_restored(restore(), "exists already");
    fs::remove_file(dir.join("r1/kept"))?;
    let restored = restore()?;
    assert!(!packs.reserved().await?.is_empty());

    fs::rename(dir.join("cluster.json"), it.dir().join("aside.json"))?;
    assert_not_restored(restore(), "holds a cluster already");
    let _running = it.start(&restored)?;
    until("an answer", || cli(&restored, &["sql", "select count(*) from events"])).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_is_not_restored_while_the_archive_is_only_away() -> Result<()> {
    let it = Archived::new(false).await?;
    let (backup, second, aside) = (it.back_up().await?, it.stored().with_extension("second"), it.dir().join("aside"));
    it.tamper(|stored| copy(stored, &second)).await?;
    verdict(it.admin(), &["users", "add", "late"]).await?;
    it.world.cluster.kill()?;
    let restore = || it.restore("refused", &[text(&backup), "--archive", text(&second)]);
    fs::rename(it.stored(), &aside)?;
    // Every read of a link to itself fails, as on a broken mount.
    std::os::unix::fs::symlink(it.stored(), it.stored())?;
    assert_not_restored(restore(), "may have later changes");
    fs::remove_file(it.stored())?;
    // A folder that is not mounted is absent, or empty.
    assert_not_restored(restore(), "give --accept-older-copy");
    fs::create_dir(it.stored())?;
    assert_not_restored(restore(), "give --accept-older-copy");
    assert!(!it.dir().join("refused").exists() && !second.join("owner").exists());
    fs::rename(aside, it.stored())?;
    assert_not_restored(restore(), "is an old copy");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_was_made_anew_does_not_vouch_for_a_copy() -> Result<()> {
    let it = Archived::new(false).await?;
    let (backup, second) = (it.back_up().await?, it.dir().join("second"));
    it.world.cluster.kill()?;
    fs::rename(it.stored(), &second)?;
    run(&mut set_archive(&it.world.turn.site, &it.location))?;
    assert_not_restored(it.restore("refused", &[text(&backup), "--archive", text(&second)]), "has lost its record");
    let moved = run(&mut set_archive(&it.world.turn.site, "second"));
    assert!(format!("{moved:?}").contains("has lost its record"), "{moved:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_is_not_restored_if_the_archive_goes_on_after_its_roll_call() -> Result<()> {
    let it = Archived::new(false).await?;
    let (backup, second, later) = (it.back_up().await?, it.dir().join("second"), it.dir().join("later"));
    it.tamper(|stored| copy(stored, &second)).await?;
    verdict(it.admin(), &["users", "add", "late"]).await?;
    it.world.cluster.kill()?;
    fs::rename(it.stored(), &later)?;
    copy(&second, &it.stored())?;
    let (call, stored) = (second.join("roll-call"), it.stored());
    let go_on = tokio::spawn(async move {
        until("the roll call", || std::future::ready(require(call.exists(), "none yet"))).await?;
        copy(&later, &stored)
    });
    assert_not_restored(it.restore("refused", &[text(&backup), "--archive", text(&second)]), "is an old copy");
    go_on.await?
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_waits_until_a_lost_archive_has_the_query_log_again() -> Result<()> {
    let it = Archived::new(false).await?;
    let (backup, cluster) = (it.back_up().await?, &it.world.cluster);
    cluster.kill()?;
    fs::remove_dir_all(it.stored())?;
    run(Command::new(&it.world.turn.site.binary).args(["set-archive", "--dir=cluster"]).current_dir(it.dir()))?;
    let refill = async |lacks_log: bool| {
        cluster.start()?;
        verdict(it.admin(), &["users", "add", &format!("before-{lacks_log}")]).await?;
        let has_all_else = || async {
            let archive = cli(it.admin(), &["status"]).await?["archive"].take();
            require(
                archive["missing_blocks"] == 0 && (archive["lacks_query_log"] == true) == lacks_log,
                archive.to_string(),
            )
        };
        until("the archive to fill", has_all_else).await?;
        verdict(it.admin(), &["users", "add", &format!("after-{lacks_log}")]).await?;
        cluster.kill()
    };
    fs::write(it.stored().join("query-log"), "in the way")?;
    refill(true).await?;
    fs::remove_file(it.stored().join("query-log"))?;
    assert_not_restored(it.restore("heir", &[text(&backup)]), "parts of the query log");
    refill(false).await?;
    it.restore("heir", &[text(&backup)]).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_from_a_copy_gives_no_version_a_number_that_the_lost_archive_may_have_had() -> Result<()> {
    let it = Archived::new(false).await?;
    let backup = it.back_up().await?;
    it.world.cluster.kill()?;
    copy(&it.stored(), &it.dir().join("older"))?;
    fs::rename(it.stored(), it.dir().join("moved"))?;
    for (place, waiver) in [("older", &[][..]), ("moved", &["--allow-lower-watermark"])] {
        let archive = it.dir().join(place);
        let from = [&[text(&backup), "--archive", text(&archive), "--accept-older-copy"], waiver].concat();
        let config =
            setup::Config::load(&it.restore(&format!("of-{place}"), &from)?.nodes[0].dir.with_extension("toml"))?;
        let mut state = consensus::Record::read(&config.open_archive()?).await?.context("a record")?.state;
        assert_eq!(state.awaits_settled_tip(), waiver.is_empty());
        let next = state.decoders.add(ledger::Abi { name: "new".into(), json: "[]".into() });
        assert!(next.0 > 1 << 40, "{place}: {next}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_restore_skips_versions() -> Result<()> {
    let it = Archived::new(false).await?;
    let (backup, key) = (it.back_up().await?, it.dir().join("cluster/wrapping.key"));
    let older = it.dir().join("older");
    it.tamper(|stored| copy(stored, &older)).await?;
    it.make_changes().await?;
    it.world.cluster.kill()?;
    let alone = ["--archive", &it.location, "--wrapping-key", text(&key)];
    let rehearsal = [&alone[..], &["--rehearse"]].concat();
    let backed = [text(&backup), "--rehearse"];
    for (name, from) in [("drill", &backed[..]), ("heir", &backed[..1]), ("trial", &rehearsal), ("alone", &alone)] {
        // Nothing shows that the archive has gone back.
        copy(&older, &it.stored())?;
        let config = setup::Config::load(&it.restore(name, from)?.nodes[0].dir.with_extension("toml"))?;
        let mut state = consensus::Record::read(&config.open_archive()?).await?.context("a record")?.state;
        let next = state.decoders.add(ledger::Abi { name: "new".into(), json: "[]".into() });
        assert_eq!((next.0 > 1 << 40, state.awaits_settled_tip()), (true, false), "{name}: {next}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_went_back_past_a_copy_does_not_vouch_for_it() -> Result<()> {
    let it = Archived::new(false).await?;
    let (backup, early, second) = (it.back_up().await?, it.dir().join("early"), it.dir().join("second"));
    for (image, user) in [(&early, "one"), (&second, "other")] {
        it.tamper(|stored| copy(stored, image)).await?;
        verdict(it.admin(), &["users", "add", user]).await?;
    }
    it.world.cluster.kill()?;
    copy(&early, &it.stored())?;
    assert_not_restored(it.restore("refused", &[text(&backup), "--archive", text(&second)]), "has lost its record");
    // A take-over writes to the copy before it compares the two again.
    copy(&second, &it.stored())?;
    it.restore("heir", &[text(&backup), "--archive", text(&second), "--take-over"]).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_cannot_be_read_is_neither_damage_nor_absence() -> Result<()> {
    let it = Archived::new(false).await?;
    let backup = it.back_up().await?;
    it.world.cluster.kill()?;
    // Reading a folder fails, while every other object is served.
    let (last, aside) = (files_in(&it.stored().join("record"))?.pop().context("an entry")?, it.dir().join("aside"));
    fs::rename(&last, &aside)?;
    fs::create_dir(&last)?;
    let said = format!("{:#}", it.restore("refused", &[text(&backup)]).expect_err("it should be refused"));
    assert!(said.contains("keeps failing to serve record/") && !said.contains("--accept-loss"), "{said}");
    fs::remove_dir(&last)?;
    fs::rename(&aside, &last)?;

    copy(&it.stored(), &it.dir().join("second"))?;
    fs::create_dir(it.stored().join("owner"))?;
    let moved = run(&mut set_archive(&it.world.turn.site, "second"));
    assert!(format!("{moved:?}").contains("keeps failing to serve owner"), "{moved:?}");
    Ok(())
}
