//! No command gives up the last copy of anything, or passes over a loss, unless a person has said so.

use super::breaks::sign_off;
use super::keeping::{Archived, copy, files_in};
use super::restoring::assert_not_restored;
use crate::breaks::Desk;
use crate::operations::text;
use anyhow::{Context, Result};
use harness::wait::until;
use jiff::Timestamp;
use std::fs;

const LEFT: &str = "is left as it was";

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_replaces_no_file_with_entries_that_an_older_archive_lacked_or_has_others_for() -> Result<()> {
    let it = Archived::new(false).await?;
    let (older, key) = (it.dir().join("older"), it.dir().join("cluster/wrapping.key"));
    sign_off(&it).await?;
    it.tamper(|stored| copy(stored, &older)).await?;
    let admin = Desk::of_admin(it.dir(), it.admin());
    until("a later entry", || admin.run(0, "breaks explain B-3 --note Lost")).await?;
    let backup = it.back_up().await?;
    let (good, beside) = (fs::read(&backup)?, it.dir().join("backup.json.incomplete"));
    it.world.cluster.kill()?;
    fs::remove_dir_all(it.stored())?;
    let from = ["--archive", text(&older), "--wrapping-key", text(&key), "--accept-missing-blocks"];
    let restored = it.restore("restored", &from)?;
    let (_running, admin) = (it.start(&restored)?, Desk::of_admin(it.dir(), &restored));
    // It has fewer entries, then as many, and then more.
    for id in 2..5 {
        until("a backup", || admin.is_refused("backup --out backup.json", LEFT)).await?;
        assert!(fs::read(&backup)? == good);
        setup::Backup::read(&beside)?;
        let explain = format!("breaks explain B-{id} --note Other");
        until("another entry", || admin.run(0, &explain)).await?;
    }
    fs::write(&beside, &good)?;
    fs::write(&backup, &good[1..])?;
    until("a backup", || admin.is_refused("backup --out backup.json", "backup.json.incomplete-2")).await?;
    assert!(fs::read(&backup)? == good[1..] && fs::read(&beside)? == good);

    fs::rename(it.dir().join("backup.json.incomplete-2"), &backup)?;
    until("another entry", || admin.run(0, "breaks explain B-2 --note Again")).await?;
    until("a backup", || admin.run(0, "backup --out backup.json --known-losses-until 2200-01-01T00:00:00Z")).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_refuses_a_query_log_that_has_gone_back_since_its_backup() -> Result<()> {
    let it = Archived::new(false).await?;
    let (log, earlier, admin) =
        (it.stored().join("query-log"), it.dir().join("earlier"), Desk::of_admin(it.dir(), it.admin()));
    let (backup, key) = (it.back_up().await?, it.dir().join("cluster/wrapping.key"));
    it.tamper(|stored| copy(&stored.join("query-log"), &earlier)).await?;
    until("a later round", || admin.run(0, "backup --out later.json")).await?;
    it.world.cluster.kill()?;
    copy(&earlier, &log)?;
    let known = [text(&backup), "--known-losses-until", "2200-01-01T00:00:00Z"];
    for from in [&known[..1], &known, &["--archive", &it.location, "--wrapping-key", text(&key)]] {
        assert_not_restored(it.restore("refused", from), "parts of the query log");
    }
    it.world.cluster.start()?;
    until("the repair", || admin.run(0, "backup --out later.json")).await?;
    it.world.cluster.kill()?;
    it.restore("restored", &[text(&backup)]).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_part_of_the_query_log_fails_each_check_and_restore_that_is_not_told_of_it() -> Result<()> {
    let it = Archived::new(false).await?;
    let (admin, before) = (Desk::of_admin(it.dir(), it.admin()), "2000-01-01T00:00:00Z");
    it.back_up().await?;
    let backup = it.back_up().await?;
    it.world.cluster.kill()?;
    let rounds = files_in(&it.stored().join("query-log/history"))?;
    let name = rounds.first().and_then(|it| it.file_name()?.to_str()).context("a round")?;
    files_in(it.dir())?.iter().filter(|path| text(path).contains(name)).try_for_each(fs::remove_file)?;
    it.world.cluster.start()?;
    let now = Timestamp::now().to_string();
    let accepting = format!("check --known-losses-until {now} --format json");
    let said = until("a check that accepts it", || admin.run(0, &accepting)).await?;
    assert!(said.contains("damaged or absent"), "{said}");
    for line in ["check", "check", &format!("check --known-losses-until {before}")] {
        let report = until("a failed check", || admin.json(1, line)).await?;
        assert!(report["query_log"]["unreadable"][0].is_object(), "{report}");
    }
    it.world.cluster.kill()?;
    for consent in [&[][..], &["--known-losses-until", before]] {
        assert_not_restored(it.restore("refused", &[&[text(&backup)], consent].concat()), "parts of the query log");
    }
    it.restore("restored", &[text(&backup), "--known-losses-until", &now]).map(drop)
}
