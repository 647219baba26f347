//! A lost file of the registers takes no more with it than it must, is told, and can be given up.

use super::breaks::{assert_kept, sign_off};
use super::keeping::{Archived, copy, files_in};
use crate::breaks::Desk;
use crate::operations::text;
use anyhow::{Context, Result};
use harness::cluster::Manifest;
use harness::wait::{require, until};
use ledger::workpapers::Paper;
use std::fs;

/// The first file of a break as it is `shown`.
fn advice(shown: &serde_json::Value) -> Result<Paper> {
    Ok(Paper::Attachment(shown["files"][0]["sha256"].as_str().context("a hash")?.parse()?))
}

/// Waits until `check`, `status --check` and `backup` all pass.
async fn assert_sound(admin: &Desk) -> Result<()> {
    let backup = format!("backup --out {}.json --known-losses-until 2200-01-01T00:00:00Z", rand::random::<u64>());
    for line in ["check", "status --check", &backup] {
        until(line, || admin.run(0, line)).await?;
    }
    Ok(())
}

fn restore_what_is_left(it: &Archived) -> Result<Manifest> {
    let key = it.dir().join("cluster/wrapping.key");
    it.restore("restored", &["--archive", &it.location, "--wrapping-key", text(&key), "--accept-missing-blocks"])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_archive_whose_packs_are_older_than_its_record_has_every_earlier_entry() -> Result<()> {
    let it = Archived::new(false).await?;
    let (shown, admin) = (sign_off(&it).await?, Desk::of_admin(it.dir(), it.admin()));
    let packs = it.dir().join("packs");
    it.tamper(|stored| copy(&stored.join("files"), &packs)).await?;
    for id in [3, 4] {
        let path = format!("breaks/B-{id}/explanation");
        let explain = || admin.post(0, &path, Some(id), r#"{"note": "Meanwhile"}"#.into());
        until("a later entry", || async { require(explain().await?.0 == 200, "it waits") }).await?;
    }
    it.world.cluster.kill()?;
    copy(&packs, &it.stored().join("files"))?;

    let restored = restore_what_is_left(&it)?;
    let (_running, admin) = (it.start(&restored)?, Desk::of_admin(it.dir(), &restored));
    let given_up = until("the loss to be given up", || admin.json(0, "breaks give-up")).await?;
    assert_eq!(given_up["given_up"], serde_json::json!([{"first_entry": 4, "last_entry": 5}]));
    assert_eq!(until("the break", || admin.json(0, "breaks show B-1")).await?["history"], shown["history"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_attachment_fails_checks_and_backups_and_its_package_only_until_it_is_given_up() -> Result<()> {
    let it = Archived::new(false).await?;
    let (shown, admin) = (sign_off(&it).await?, Desk::of_admin(it.dir(), it.admin()));
    until("the period", || admin.run(0, "period close Q1 --at 500")).await?;
    until("its run", || admin.run(1, "reconcile books.csv --unit base --period Q1 --save fy25")).await?;
    for line in ["B-2 --attach advice.txt", "B-3"] {
        admin.run(0, &format!("breaks explain {line} --note Late --period Q1")).await?;
    }
    it.world.cluster.kill()?;
    let (location, key) = (it.location.parse().map_err(anyhow::Error::msg)?, it.dir().join("cluster"));
    let archive = archive::Archive::open(&location, setup::wrapping::WrappingKey::load(&key)?.archive_key())?;
    let state = consensus::Record::read(&archive).await?.context("a record")?.state;
    let file = state.workpapers.papers[&advice(&shown)?].and_then(|id| state.files.get(id)).context("its file")?;
    let pack = file.archive_copy().context("a copy")?.pack.to_string();
    fs::remove_file(files_in(&it.stored().join("files"))?.iter().find(|it| it.ends_with(&pack)).context("its pack")?)?;

    let restored = restore_what_is_left(&it)?;
    let (_running, admin) = (it.start(&restored)?, Desk::of_admin(it.dir(), &restored));
    until("the loss to be found", || admin.run(1, "check")).await?;
    let given_up = until("it to be given up", || admin.json(0, "breaks give-up")).await?;
    assert_eq!(given_up["attachments"][0], String::from(advice(&shown)?));
    assert_sound(&admin).await?;
    let certify = || async { admin.run(0, &format!("certify Oak --period Q1 --out {}/", rand::random::<u64>())).await };
    let said = until("the package", certify).await?;
    require(said.contains("A file that explains B-2 was lost"), said)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_attachment_of_a_restored_backup_shuts_no_register_and_is_taken_if_it_comes_back() -> Result<()> {
    let it = Archived::new(false).await?;
    let (shown, backup) = (sign_off(&it).await?, it.back_up().await?);
    it.world.cluster.kill()?;
    for (name, comes_back) in [("mended", true), ("given-up", false)] {
        let archive = it.dir().join(format!("{name}-archive"));
        let restored = it.restore(name, &[text(&backup), "--accept-loss", "--archive", text(&archive)])?;
        let object = archive.join(advice(&shown)?.object());
        let whole = fs::read(&object)?;
        fs::write(&object, &whole[1..])?;
        let (_running, admin) = (it.start(&restored)?, Desk::of_admin(it.dir(), &restored));
        assert_eq!(until("the break", || admin.json(0, "breaks show B-1")).await?, shown);
        let said = until("the damage to be told", || admin.run(1, "check --format json")).await?;
        assert!(said.contains("that a restore left there"), "{said}");
        if comes_back {
            fs::write(&object, whole)?;
            assert_kept(&it, &restored, &shown).await?;
        } else {
            until("it to be given up", || admin.run(0, "breaks give-up")).await?;
            until("a backup", || admin.is_refused("backup --out backup.json", "it has 1 entries or attachments"))
                .await?;
        }
        assert_sound(&admin).await?;
    }
    Ok(())
}
