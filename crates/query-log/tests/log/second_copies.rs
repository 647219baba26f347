//! The stores' copies of the archived log, and archives whose objects go and come back.

use crate::rig::{BACK_TO_IMAGE, Cluster, KEEP, ROUNDS, covers, eventually, noise, of};
use anyhow::Result;
use archive::Memory;
use jiff::Timestamp;
use ledger::{Command, Ledger, RecordStep};
use std::fs;

/// Three rounds, of which the second has a piece in an object of its own.
async fn with_three_rounds() -> Result<(Cluster, Vec<String>)> {
    let (cluster, asked) = (Cluster::of(3).await?, vec!["first".into(), noise(128 << 10), "third".into()]);
    for question in &asked {
        cluster.ask_and_archive(question).await?;
    }
    Ok((cluster, asked))
}

/// What a cluster finds that has nothing but a copy of the archive.
async fn in_the_archive_alone(cluster: &Cluster) -> Result<Vec<String>> {
    let copy = Memory::with_key(crate::rig::KEY);
    copy.roll_back(&cluster.archive.image());
    Ok(Cluster::on(copy, "  ").await?.summary().await?.0)
}

#[tokio::test(flavor = "multi_thread")]
async fn any_object_may_be_deleted_or_damaged_and_a_backup_puts_it_back() -> Result<()> {
    let (cluster, mut asked) = with_three_rounds().await?;
    for name in cluster.objects().await? {
        for fault in [Memory::damage, Memory::remove] {
            fault(&cluster.archive, &name);
            assert_eq!(cluster.reader().back_up("admin").await?, [], "{name}");
            asked.push("take a backup".into());
            assert!(in_the_archive_alone(&cluster).await? == asked, "{name}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_archive_is_filled_again_unasked() -> Result<()> {
    let (mut cluster, asked) = with_three_rounds().await?;
    cluster.maintain(0);
    // Once as the node starts, and once while it is idle.
    for _ in 0..2 {
        cluster.objects().await?.iter().for_each(|name| cluster.archive.remove(name));
        eventually("the whole log", async || in_the_archive_alone(&cluster).await.unwrap() == asked).await;
    }
    assert!(cluster.summary().await? == (asked, Vec::new()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_the_archive_will_not_take_back_is_read_all_the_same_and_fails_a_check_and_a_backup() -> Result<()>
{
    let (cluster, asked) = with_three_rounds().await?;
    let pieces = cluster.objects().await?.into_iter().filter(|name| name.contains("/pieces/"));
    assert!(pieces.inspect(|name| cluster.archive.remove(name)).count() > 0);
    cluster.archive.set(archive::Fault::Full);
    assert!(cluster.summary().await? == (asked, Vec::new()));
    assert!(!cluster.reader().check().await.is_clean());
    assert_ne!(cluster.reader().back_up("admin").await?, []);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_stores_copies_are_mended_from_the_archive() -> Result<()> {
    let (cluster, asked) = with_three_rounds().await?;
    for (nth, copy) in cluster.second_copies().into_iter().enumerate() {
        if nth % 2 == 0 { fs::remove_file(copy)? } else { fs::write(copy, noise(64))? }
    }
    assert_eq!(cluster.reader().check().await.error, None);
    cluster.objects().await?.iter().for_each(|name| cluster.archive.remove(name));
    assert!(cluster.summary().await? == (asked, Vec::new()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_and_a_check_name_an_earlier_object_that_has_lost_every_copy() -> Result<()> {
    let (cluster, asked) = with_three_rounds().await?;
    let largest = cluster.objects().await?.into_iter().max_by_key(|name| cluster.archive.raw(name).len());
    let entries = cluster.read(Default::default(), None).await?.0;
    cluster.archive.remove(&largest.expect("there are some"));
    cluster.lose_second_copies()?;
    let losses = cluster.reader().back_up("admin").await?;
    assert!(entries[1].request == asked[1] && losses.iter().any(|loss| covers(loss, entries[1].time)), "{losses:?}");
    let audit = cluster.reader().check().await;
    assert!(!audit.is_clean() && audit.unreadable == losses, "{audit:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_that_come_back_after_later_rounds_end_their_loss_and_hide_nothing() -> Result<()> {
    for (gone, later, overwrites) in (0..12).map(|case| (1 + case % 3, 1 + case / 3 % 2 * 3, case >= 6)) {
        let cluster = Cluster::of(3).await?;
        cluster.ask_and_archive("kept").await?;
        let (kept, asked) = (cluster.objects().await?, Timestamp::now());
        for _ in 0..gone {
            cluster.ask_and_archive("gone").await?;
        }
        let newest = cluster.objects().await?.into_iter().filter(|name| !kept.contains(name));
        let saved = Vec::from_iter(newest.map(|name| (cluster.archive.raw(&name), name)));
        saved.iter().for_each(|(_, name)| cluster.archive.remove(name));
        cluster.lose_second_copies()?;
        for _ in 0..later {
            cluster.ask_and_archive("later").await?;
        }
        assert!(cluster.losses().await?.iter().any(|loss| covers(loss, asked)));

        cluster.lose_second_copies()?;
        for (bytes, name) in saved.into_iter().filter(|(_, name)| overwrites || !cluster.archive.contains(name)) {
            cluster.archive.replace(&name, bytes);
        }
        let all = [vec!["kept"], vec!["gone"; gone], vec!["later"; later]].concat();
        assert_eq!(cluster.summary().await?, of(&all, &[]), "overwritten: {overwrites}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newest_round_that_was_damaged_for_a_while_is_read_again_though_no_disk_remembers_it() -> Result<()> {
    for is_only_its_slot in [true, false] {
        let mut cluster = Cluster::of(3).await?;
        let earlier = cluster.objects().await?;
        cluster.take_images(0..3)?;
        cluster.ask_and_archive("newest").await?;
        cluster.restart(0..3, BACK_TO_IMAGE).await?;
        cluster.lose_second_copies()?;
        let is_struck = |name: &String| !earlier.contains(name) && name.starts_with(ROUNDS) == is_only_its_slot;
        let struck = cluster.objects().await?.into_iter().filter(is_struck);
        let saved = Vec::from_iter(struck.map(|name| (cluster.archive.raw(&name), name)));
        saved.iter().for_each(|(_, name)| cluster.archive.damage(name));
        assert_eq!(cluster.summary().await?, of(&[], &["any"]));
        saved.into_iter().for_each(|(bytes, name)| cluster.archive.replace(&name, bytes));
        assert_eq!(cluster.summary().await?, of(&["newest"], &[]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_goes_back_loses_nothing_and_names_nothing() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.ask_and_mark(0, "marked").await?;
    let image = cluster.archive.image();
    cluster.archive_all().await;
    cluster.ask(0, "newer").await?;
    cluster.archive_all().await;
    cluster.restart(0..5, KEEP).await?;
    cluster.archive.roll_back(&image);
    assert_eq!(cluster.summary().await?, of(&["marked", "newer"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_fails_once_for_any_round_that_it_has_put_back() -> Result<()> {
    let (cluster, _) = with_three_rounds().await?;
    for round in 1..=cluster.rounds().await {
        cluster.archive.damage(&cluster.round(round).await?);
        let are_clean = [cluster.reader().check().await.is_clean(), cluster.reader().check().await.is_clean()];
        assert_eq!(are_clean, [false, true], "{round}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_fails_once_for_damaged_copies_on_the_stores_and_names_those() -> Result<()> {
    let cluster = Cluster::of_three_stores().await?;
    for question in ["first".into(), noise(128 << 10)] {
        cluster.ask_and_archive(&question).await?;
    }
    let copies = cluster.second_copies();
    copies.iter().try_for_each(|copy| fs::write(copy, "rotten"))?;
    let audit = cluster.reader().check().await;
    assert!(!audit.is_clean() && audit.damaged.values().sum::<u64>() == copies.len() as u64, "{audit:?}");
    let audit = cluster.reader().check().await;
    assert!(audit.is_clean() && audit.copies >= copies.len() as u64, "{audit:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_mends_an_object_however_many_came_after_it() -> Result<()> {
    let (cluster, _) = with_three_rounds().await?;
    let old = cluster.objects().await?.into_iter().find(|name| name.contains("/pieces/")).expect("a piece");
    for second in 0..2100 {
        cluster.plant(&[crate::rig::entry(4_000_000_000 + second, "later".into())]).await?;
    }
    cluster.archive.damage(&old);
    assert!(!query_log::is_whole_in(&cluster.archive.archive(), None, None).await?);
    cluster.reader().back_up("admin").await?;
    assert!(query_log::is_whole_in(&cluster.archive.archive(), None, None).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_puts_one_object_back_has_the_ledger_doubt_the_rest() -> Result<()> {
    let (cluster, _) = with_three_rounds().await?;
    cluster.archive.remove(&cluster.round(cluster.rounds().await).await?);
    assert_eq!(cluster.reader().has_archived_newest().await?, Some(false));
    cluster.summary().await?;
    assert!(cluster.ledger.view().record.query_log_owed.is_some());
    cluster.reader().check().await;
    assert!(cluster.ledger.view().record.query_log_owed.is_none());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_slot_may_be_damaged() -> Result<()> {
    let cluster = Cluster::of(3).await?;
    for _ in 0..20 {
        cluster.ask_and_archive("kept").await?;
    }
    cluster.objects().await?.iter().filter(|it| it.starts_with(ROUNDS)).for_each(|slot| cluster.archive.damage(slot));
    assert_eq!(cluster.summary().await?, of(&["kept"; 20], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_whose_writer_failed_at_its_slot_gets_its_copies_before_the_spools_let_go() -> Result<()> {
    let mut cluster = Cluster::of(3).await?;
    cluster.ask(0, "asked").await?;
    cluster.take_images(0..3)?;
    cluster.reader().collect().await?;
    // Only the archive shows that there was a round.
    cluster.restart(0..3, BACK_TO_IMAGE).await?;
    cluster.lose_second_copies()?;
    cluster.archive_all().await;
    cluster.objects().await?.iter().for_each(|name| cluster.archive.remove(name));
    assert_eq!(cluster.summary().await?.0, ["asked"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mended_archive_is_owed_the_log_until_enough_stores_have_put_it_back() -> Result<()> {
    let (mut cluster, asked) = with_three_rounds().await?;
    cluster.objects().await?.iter().for_each(|name| cluster.archive.remove(name));
    cluster.ledger.apply(Command::Record(RecordStep::Mend))?;
    let is_owed = |cluster: &Cluster| cluster.ledger.view().record.query_log_owed.is_some();
    for nth in 1..3 {
        cluster.stop(nth).await;
    }
    cluster.log(0).check().await;
    assert!(is_owed(&cluster));
    assert!(cluster.log(0).depends_on(&crate::rig::name(1)).await?);
    for nth in 1..3 {
        cluster.start(nth).await?;
    }
    cluster.maintain(0);
    eventually("the log to be back", async || !is_owed(&cluster)).await;
    assert!(in_the_archive_alone(&cluster).await? == asked);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mark_that_outlives_a_lost_round_names_no_loss_once_that_is_back() -> Result<()> {
    let cluster = Cluster::of(3).await?;
    cluster.ask_and_mark(0, "asked").await?;
    let with_the_mark = cluster.archive.image();
    cluster.archive_all().await;
    let saved = Vec::from_iter(cluster.objects().await?.into_iter().map(|name| (cluster.archive.raw(&name), name)));
    cluster.archive.roll_back(&with_the_mark);
    cluster.lose_second_copies()?;
    assert_eq!(cluster.summary().await?, of(&[], &["any", "n0"]));
    for (bytes, name) in saved.into_iter().filter(|(_, name)| !cluster.archive.contains(name)) {
        cluster.archive.replace(&name, bytes);
    }
    assert_eq!(cluster.summary().await?, of(&["asked"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_and_a_round_that_the_archive_keeps_failing_to_serve_stop_no_reading() -> Result<()> {
    let (cluster, asked) = with_three_rounds().await?;
    let last = cluster.rounds().await;
    for name in [cluster.archive.archive().log(ROUNDS).name(last), cluster.round(last - 1).await?] {
        cluster.archive.withhold(&name, std::io::ErrorKind::Other);
    }
    assert!(cluster.summary().await? == (asked, Vec::new()));
    Ok(())
}
