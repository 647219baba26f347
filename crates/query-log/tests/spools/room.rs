//! Stores and spools that are full.

use crate::rig::{Cluster, Fault, HELD_BYTES, RESERVE_BYTES, back_to_image, eventually, of, undo_a_copy_unseen};
use anyhow::Result;
use jiff::Timestamp;
use ledger::Ledger;
use query_log::{Claim, Filter};
use std::fs;
use std::sync::atomic::Ordering;

#[tokio::test(flavor = "multi_thread")]
async fn the_log_is_read_whole_while_nothing_can_be_stored() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.ask(0, "stored").await?;
    cluster.log(4).collect().await?;
    cluster.store.is_full.store(true, Ordering::Relaxed);
    cluster.ask_n0_and_n1_alone("spooled").await?;
    assert_eq!(cluster.summary().await?, of(&["stored", "spooled"], &[]));
    assert_eq!(cluster.read(Filter::default(), Some(1)).await?.0[0].request, "spooled");

    cluster.stop(0).await;
    cluster.stop(1).await;
    cluster.ask(2, "late").await?;
    assert_eq!(cluster.summary().await?, of(&["stored", "late"], &["n0", "n1"]));
    cluster.start(0).await?;
    cluster.start(1).await?;
    cluster.store.is_full.store(false, Ordering::Relaxed);
    assert_eq!(cluster.summary().await?, of(&["stored", "spooled", "late"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_returns_beside_full_stores_takes_entries_again() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.take_down(1).await?;
    cluster.ask(3, "early").await?;
    cluster.store.is_full.store(true, Ordering::Relaxed);
    cluster.start(1).await?;
    let collecting = tokio::spawn(cluster.log(0).clone().maintain());
    let ready = async {
        while !cluster.log(1).is_ready(&cluster.ledger.view()).await {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), ready).await?;
    collecting.abort();
    cluster.ask_n0_and_n1_alone("late").await?;
    assert_eq!(cluster.summary().await?, of(&["early", "late"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn beside_full_stores_a_restart_and_later_lost_disks_lose_nothing_and_name_nothing() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.store.is_full.store(true, Ordering::Relaxed);
    undo_a_copy_unseen(&mut cluster, "kept").await?;
    for nth in [1, 0, 1, 0] {
        assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
        cluster.restart(nth, fs::remove_dir_all).await?;
    }
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));

    let asked = Timestamp::now();
    cluster.ask_n0_and_n1_alone("lost").await?;
    cluster.summary().await?;
    for nth in 0..2 {
        cluster.restart(nth, fs::remove_dir_all).await?;
    }
    cluster.store.is_full.store(false, Ordering::Relaxed);
    let (entries, losses) = cluster.read(Filter::default(), None).await?;
    assert!(entries.is_empty() && losses.len() == 2, "{entries:?} {losses:?}");
    assert!(losses.iter().all(|loss| loss.since < Some(asked) && asked < loss.until));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn beside_full_stores_a_lone_entry_is_copied_to_whichever_spool_has_room() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.take_down(3).await?;
    cluster.store.is_full.store(true, Ordering::Relaxed);
    [1, 2, 4].into_iter().try_for_each(|nth| cluster.set_full(nth, true))?;
    assert!(cluster.ask(0, "refused").await.is_err());
    cluster.start(3).await?;
    cluster.summary().await?;
    assert!(cluster.is_ready(3).await);
    cluster.ask(0, "answered").await?;
    cluster.restart(0, fs::remove_dir_all).await?;
    assert_eq!(cluster.summary().await?, of(&["refused", "answered"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_cannot_be_copied_keeps_no_node_out_and_its_loss_is_still_named() -> Result<()> {
    let (wipe, image): (Fault, Fault) = (fs::remove_dir_all, back_to_image);
    for (first, second, named) in [(wipe, wipe, &["n0", "n1"][..]), (wipe, image, &["n1"]), (image, wipe, &["n0"])] {
        let mut cluster = Cluster::of(2).await?;
        cluster.store.is_full.store(true, Ordering::Relaxed);
        (0..2).try_for_each(|nth| cluster.take_image(nth))?;
        cluster.ask(0, "lone").await?;
        cluster.restart(1, first).await?;
        cluster.set_full(1, true)?;
        for added in 2..4 {
            cluster.nodes.push(None);
            cluster.set_full(added, true)?;
            cluster.start(added).await?;
            assert_eq!(cluster.summary().await?, of(&["lone"], &[]));
            assert!(cluster.is_ready(1).await && cluster.is_ready(added).await);
        }
        cluster.restart(0, second).await?;
        for _ in 0..2 {
            assert_eq!(cluster.summary().await?, of(&[], named));
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn beside_full_stores_a_damaged_line_keeps_no_node_out() -> Result<()> {
    let mut cluster = Cluster::of(2).await?;
    cluster.store.is_full.store(true, Ordering::Relaxed);
    cluster.ask(0, "select 2").await?;
    cluster.alter(0, "select 2", |content| content.replace("select 2", "select 3"))?;
    cluster.nodes.push(None);
    cluster.start(2).await?;
    assert_eq!(cluster.summary().await?, of(&["select 2"], &[]));
    assert!(cluster.is_ready(2).await);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_lacks_room_just_while_fewer_than_two_spools_have_any() -> Result<()> {
    let cluster = Cluster::of(3).await?;
    let _upkeep = tokio::task::JoinSet::from_iter((0..3).map(|nth| cluster.log(nth).clone().maintain()));
    let lacks_room = async |nth| cluster.log(nth).lacks_room(&cluster.ledger.view()).await;
    (1..3).try_for_each(|nth| cluster.set_full(nth, true))?;
    assert!(cluster.ask(0, "refused").await.is_err());
    eventually("it seems to have room", async || lacks_room(0).await && lacks_room(1).await).await;
    cluster.set_full(2, false)?;
    eventually("it still lacks room", async || !lacks_room(0).await && !lacks_room(1).await).await;
    cluster.ask(1, "answered").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_logged_when_no_spool_has_room_for_a_question() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    cluster.store.is_full.store(true, Ordering::Relaxed);
    (0..2).try_for_each(|nth| cluster.set_full(nth, true))?;
    assert!(cluster.ask(0, "refused").await.is_err());
    cluster.log(0).request("ana", "take a backup".into()).claiming(Claim::Backup).record(Ok(None)).await?;
    assert_eq!(cluster.summary().await?, of(&["take a backup"], &[]));
    Ok(())
}

fn more_than_a_round_holds() -> String {
    (0..HELD_BYTES / 8).map(|_| format!("{:x}", rand::random::<u128>())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn more_waiting_entries_than_a_round_can_hold_keep_no_node_out_and_their_loss_is_named() -> Result<()> {
    let mut cluster = Cluster::of(2).await?;
    cluster.store.is_full.store(true, Ordering::Relaxed);
    cluster.take_image(0)?;
    cluster.ask(0, &more_than_a_round_holds()).await?;
    cluster.restart(1, fs::remove_dir_all).await?;
    assert!(cluster.summary().await.is_err(), "a part passed for the whole");
    assert!(cluster.is_ready(1).await);
    cluster.restart(0, back_to_image).await?;
    assert_eq!(cluster.summary().await?, of(&[], &["n1"]));
    Ok(())
}

/// `backup` is refused if its own entry is.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the rest of the disk is kept for the ledger")]
async fn known_issue_a_backup_is_refused_while_all_disks_but_one_have_under_a_sixteenth_of_their_reserve() {
    let cluster = Cluster::of(3).await.unwrap();
    (1..3).for_each(|nth| cluster.set_free(nth, RESERVE_BYTES / 17).unwrap());
    let backup = cluster.log(0).request("ana", "take a backup".into()).claiming(Claim::Backup);
    backup.record(Ok(None)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "too much of the query log waits for room")]
async fn known_issue_the_log_is_not_read_while_too_much_of_it_waits_for_room_in_the_stores() {
    let cluster = Cluster::of(2).await.unwrap();
    cluster.store.is_full.store(true, Ordering::Relaxed);
    cluster.ask(0, &more_than_a_round_holds()).await.unwrap();
    cluster.summary().await.unwrap();
}
