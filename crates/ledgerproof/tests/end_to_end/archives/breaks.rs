//! An entry of a register that was acknowledged is there once, whatever is lost afterwards.

use super::keeping::{Archived, copy, files_in, in_both};
use crate::breaks::{Desk, address};
use crate::operations::{cli, text};
use anyhow::{Context, Result};
use harness::cluster::Manifest;
use harness::wait::{require, until};
use serde_json::{Value, json};
use std::fs;

in_both!(
    entries_are_made_once_each_while_a_node_is_lost,
    entries_outlive_images_of_all_disks,
    entries_outlive_the_archive_and_then_every_disk,
    entries_wait_for_an_archive_that_is_gone,
    a_restore_from_the_archive_alone_has_every_entry,
    a_backup_alone_has_every_entry_and_file,
);

pub const ADVICE: &str = "the custodian's advice";

/// What a cluster has said of a break that it has saved, and that two people have signed off.
pub async fn sign_off(it: &Archived) -> Result<Value> {
    let (admin, ann) = (Desk::of_admin(it.dir(), it.admin()), Desk::of_analyst(it.dir(), it.admin(), "ann").await?);
    let funds = it.world.turn.site.write("oak.csv", &format!("fund,wallet\nOak,{}", address(0xa << 40)))?;
    cli(it.admin(), &["funds", "import", text(&funds)]).await?;
    let rows = String::from_iter((1..=4).map(|nth| format!("Oak,{},5\n", address(nth << 40))));
    fs::write(it.dir().join("books.csv"), format!("fund,token,amount\n{rows}"))?;
    fs::write(it.dir().join("advice.txt"), ADVICE)?;
    ann.run(1, "reconcile books.csv --unit base --save fy25").await?;
    ann.run(0, "breaks explain B-1 --note Pending --attach advice.txt").await?;
    admin.run(0, "breaks approve B-1").await?;
    admin.json(0, "breaks show B-1").await
}

/// The first answer of each node is held to it. Then the cluster must take another entry.
pub async fn assert_kept(it: &Archived, cluster: &Manifest, shown: &Value) -> Result<()> {
    for client in cluster.clients()? {
        let answer = || async {
            let reply = client.get("/v1/breaks/B-1", &[]).await?;
            require(reply.error_code() != "unavailable", reply.body.to_string()).map(|()| reply.body)
        };
        assert_eq!(until("the break", answer).await?, *shown);
    }
    let (admin, out) = (Desk::of_admin(it.dir(), cluster), format!("{}.txt", rand::random::<u32>()));
    let fetch = format!("breaks fetch B-1 advice.txt --out {out}");
    until("the file", || admin.run(0, &fetch)).await?;
    assert_eq!(fs::read_to_string(it.dir().join(out))?, ADVICE);
    until("another entry", || admin.run(0, "breaks explain B-2 --note Later")).await.map(drop)
}

async fn entries_are_made_once_each_while_a_node_is_lost(it: Archived) -> Result<()> {
    const NOTES: usize = 12;
    let (shown, cluster) = (sign_off(&it).await?, &it.world.cluster);
    let admin = &Desk::of_admin(it.dir(), it.admin());
    let notes_of = async |id: usize| -> Result<Vec<String>> {
        let history = admin.json(0, &format!("breaks show B-{id}")).await?["history"].take();
        Ok(history.as_array().context("a history")?.iter().filter_map(|it| Some(it["note"].as_str()?.into())).collect())
    };
    // Each attempt goes to another node, so some are cut short and repeated elsewhere.
    let write = async |id: usize| {
        for note in 0..NOTES {
            let (path, mut node) = (&format!("breaks/B-{id}/explanation"), id + note);
            let attempt = || {
                node += 1;
                let body = json!({"note": note.to_string()}).to_string();
                async move {
                    let (status, reply) = admin.post(node, path, Some((id * NOTES + note) as u128), body).await?;
                    require(status == 200, reply.to_string())
                }
            };
            until("an acknowledgement", attempt).await?;
        }
        anyhow::Ok(())
    };
    let lose_the_leader = async {
        until("some notes", || async { require(notes_of(3).await?.len() >= 2, "too few") }).await?;
        let leader = cluster.node(&cluster.status().await?.leader.context("a leader")?)?;
        leader.process.kill();
        anyhow::Ok(fs::remove_dir_all(&leader.dir)?)
    };
    tokio::try_join!(write(2), write(3), write(4), lose_the_leader)?;
    for id in 2..=4 {
        assert_eq!(notes_of(id).await?, Vec::from_iter((0..NOTES).map(|note| note.to_string())));
    }
    cluster.start()?;
    assert_kept(&it, it.admin(), &shown).await
}

async fn entries_outlive_images_of_all_disks(it: Archived) -> Result<()> {
    let cluster = &it.world.cluster;
    cluster.kill()?;
    cluster.nodes.iter().try_for_each(|node| copy(&node.dir, &node.dir.with_extension("image")))?;
    cluster.start()?;
    let shown = sign_off(&it).await?;
    cluster.kill()?;
    cluster.nodes.iter().try_for_each(|node| copy(&node.dir.with_extension("image"), &node.dir))?;
    cluster.start()?;
    cluster.watching(assert_kept(&it, it.admin(), &shown)).await
}

/// Loses every disk, and restores from the archive and the wrapping key.
async fn assert_restored(it: &Archived, shown: &Value) -> Result<()> {
    it.world.cluster.kill()?;
    let key = it.dir().join("kept.key");
    fs::rename(it.dir().join("cluster/wrapping.key"), &key)?;
    fs::remove_dir_all(it.dir().join("cluster"))?;
    let restored = it.restore("restored", &["--archive", &it.location, "--wrapping-key", text(&key)])?;
    let _running = it.start(&restored)?;
    assert_kept(it, &restored, shown).await?;
    let has_copies = || async { require(cli(&restored, &["status"]).await?["under_replicated"] == 0, "too few") };
    until("the stores to have their copies", has_copies).await
}

async fn a_restore_from_the_archive_alone_has_every_entry(it: Archived) -> Result<()> {
    assert_restored(&it, &sign_off(&it).await?).await
}

async fn entries_outlive_the_archive_and_then_every_disk(it: Archived) -> Result<()> {
    let image = it.dir().join("image");
    it.tamper(|stored| copy(stored, &image)).await?;
    let shown = sign_off(&it).await?;
    it.tamper(|stored| copy(&image, stored)).await?;
    it.world.cluster.certified(it.world.chain.rpc().settled().await? + 1).await?;
    assert_kept(&it, it.admin(), &shown).await?;
    let is_mended = || async {
        require(cli(it.admin(), &["status"]).await?["archive"]["lacks_query_log"] == false, "it is being put back")
    };
    until("the archive to be mended", is_mended).await?;
    assert_restored(&it, &shown).await
}

async fn entries_wait_for_an_archive_that_is_gone(it: Archived) -> Result<()> {
    let (shown, admin) = (sign_off(&it).await?, Desk::of_admin(it.dir(), it.admin()));
    it.set_gone(true)?;
    let explain = |node| admin.post(node, "breaks/B-3/explanation", Some(1), json!({"note": "Early"}).to_string());
    assert_eq!(explain(0).await?.0, 503);
    assert_eq!(admin.json(0, "breaks show B-1").await?, shown);
    assert_eq!(admin.json(0, "breaks show B-3").await?["state"], "open");
    it.set_gone(false)?;
    until("the repeat", || async { require(explain(1).await?.0 == 200, "it waits") }).await?;
    assert_eq!(admin.json(0, "breaks show B-3").await?["version"], 2);
    assert_kept(&it, it.admin(), &shown).await
}

async fn a_backup_alone_has_every_entry_and_file(it: Archived) -> Result<()> {
    let (admin, save) = (Desk::of_admin(it.dir(), it.admin()), "reconcile more.csv --unit base --period Q1 --save q1");
    let book =
        |nth: u64| fs::write(it.dir().join("more.csv"), format!("fund,token,amount\nOak,{},5", address(nth << 40)));
    let shown = sign_off(&it).await?;
    until("the period", || admin.run(0, "period close Q1 --at 500")).await?;
    book(1)?;
    until("a run", || admin.run(1, save)).await?;
    let backup = it.back_up().await?;
    it.world.cluster.kill()?;
    let archive = format!("{}.new", it.location);
    let restored = it.restore("restored", &[text(&backup), "--accept-loss", "--archive", &archive])?;
    let _running = it.start(&restored)?;
    assert_kept(&it, &restored, &shown).await?;

    // Later entries may have been lost, with the numbers that they gave to breaks.
    let admin = Desk::of_admin(it.dir(), &restored);
    let is_warned = async || {
        let certify = format!("certify Oak --period Q1 --out {}/", rand::random::<u64>());
        admin.run(0, &certify).await.map(|said| said.contains("any later entries were lost"))
    };
    assert!(until("a package", is_warned).await?);
    book(2)?;
    until("a new run", || admin.run(1, save)).await?;
    assert!(!until("another package", is_warned).await?);
    let new = admin.json(0, "breaks list q1 --open").await?["breaks"][0]["id"].take();
    assert!(new.as_str().is_some_and(|id| id.len() > "B-1000000000".len()), "{new}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_file_of_entries_stops_only_the_packages_that_need_it_until_it_is_given_up() -> Result<()> {
    let it = Archived::new(false).await?;
    let (admin, site) = (Desk::of_admin(it.dir(), it.admin()), &it.world.turn.site);
    site.write("funds.csv", &format!("fund,wallet\nOak,{}\nElm,{}", address(0xa << 40), address(0xb << 40)))?;
    site.write("oak.csv", &format!("fund,token,amount\nOak,{},5", address(1 << 40)))?;
    site.write("elm.csv", &format!("fund,token,amount\nElm,{},6", address(1 << 40)))?;
    for line in ["funds import funds.csv", "period close Q1 --at 500", "period close Q2 --at 1000"] {
        until("the change", || admin.run(0, line)).await?;
    }
    let save = |fund| format!("reconcile {fund}.csv --unit base --period Q2 --save {fund}");
    admin.run(1, &save("oak")).await?;
    admin.is_refused("breaks give-up", "known to be lost").await?;
    it.world.cluster.kill()?;
    let (location, key) = (it.location.parse().map_err(anyhow::Error::msg)?, it.dir().join("cluster"));
    let archive = archive::Archive::open(&location, setup::wrapping::WrappingKey::load(&key)?.archive_key())?;
    let state = consensus::Record::read(&archive).await?.context("a record")?.state;
    let copy = state.workpapers.files().find_map(|id| state.files.get(id)?.archive_copy()).context("a copy")?;
    let is_its = |path: &std::path::PathBuf| path.ends_with(copy.pack.to_string());
    fs::remove_file(files_in(&it.stored().join("files"))?.into_iter().find(is_its).context("its pack")?)?;

    let key = key.join("wrapping.key");
    let from = ["--archive", &it.location, "--wrapping-key", text(&key), "--accept-missing-blocks"];
    // Breaks' numbers skip to the time of the restore, past any that a lost entry may have given.
    let skipped = jiff::Timestamp::now().as_microsecond();
    let restored = it.restore("restored", &from)?;
    let (_running, admin) = (it.start(&restored)?, Desk::of_admin(it.dir(), &restored));
    assert_eq!(until("another fund's package", || admin.package("Elm", "Q2")).await?, "none");
    assert_eq!(admin.package("Oak", "Q1").await?, "none");
    until("a run", || async { admin.run(1, &save("elm")).await }).await?;
    let is_refused = || async {
        let (status, reply) = admin.post(0, "package", None, json!({"period": "Q2"}).to_string()).await?;
        require(status == 503 && reply.to_string().contains("breaks give-up"), reply.to_string())
    };
    until("the refusal of Oak's package", is_refused).await?;

    until("the loss to be known", || admin.run(0, "breaks give-up")).await?;
    admin.run(1, &save("oak")).await?;
    let (oak, elm) = (admin.package("Oak", "Q2").await?, admin.package("Elm", "Q2").await?);
    let first: i64 = elm.strip_prefix("B-").and_then(|it| it.strip_suffix(" 6 open")).context(elm.clone())?.parse()?;
    assert!(first > skipped && oak == format!("B-{} 5 open", first + 1), "{oak}, {elm}");
    let said = admin.run(0, "certify Oak --period Q2 --out warned/").await?;
    let page = fs::read_to_string(it.dir().join("warned/index.html"))?;
    assert!([said, page].iter().all(|it| it.contains("WARNING: The entries 1 to 1")));
    Ok(())
}
