//! Disks that are lost or go back before the archive has a mark, and what is left to show it.

use crate::rig::{BACK_TO_IMAGE, Cluster, HANGS, KEEP, USUAL_MARKS, WIPE, covers, eventually, of};
use anyhow::Result;
use archive::Fault;
use jiff::Timestamp;
use query_log::Timeouts;
use std::time::Duration;

/// Asks `n0`, and waits until another node has a mark that says how much the holders have.
async fn ask_and_witness(cluster: &Cluster, question: &str) -> Result<()> {
    cluster.ask(0, question).await?;
    let is_witnessed = async || {
        let Some(holder) = cluster.holders(question).pop() else { return false };
        let copy = cluster.copies(holder).into_iter().find(|(_, text)| text.contains(question));
        let synced = copy.map(|(_, text)| format!("[{0},{0},{0}]", text.len()));
        synced.is_some_and(|synced| (0..5).any(|nth| cluster.witnessed(nth).concat().contains(&synced)))
    };
    eventually("a witness", is_witnessed).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn other_nodes_show_that_all_holders_went_back_while_the_archive_was_out_of_reach() -> Result<()> {
    for (fault, has_stream_begun) in [(Fault::Gone, false), (Fault::Gone, true), (HANGS, false), (HANGS, true)] {
        let mut cluster = Cluster::with(USUAL_MARKS, "     ").await?;
        cluster.ask_and_mark(0, "earlier").await?;
        if !has_stream_begun {
            cluster.reader().collect().await?;
        }
        // The stopped writer stays cut off.
        cluster.nodes[&0].archive.set(fault);
        cluster.take_images(0..5)?;
        let asked = Timestamp::now();
        ask_and_witness(&cluster, "gone").await?;
        let holders = cluster.holders("gone");
        cluster.restart(holders, BACK_TO_IMAGE).await?;
        cluster.restart(0..5, KEEP).await?;
        assert_eq!(cluster.summary().await?, of(&["earlier"], &["n0"]));
        assert!(covers(&cluster.losses().await?[0], asked));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn witnesses_name_no_loss_after_a_restart_or_with_one_older_disk_and_then_forget() -> Result<()> {
    for fault in [KEEP, BACK_TO_IMAGE] {
        let mut cluster = Cluster::new().await?;
        cluster.nodes[&0].archive.set(Fault::Gone);
        cluster.take_images([0])?;
        ask_and_witness(&cluster, "kept").await?;
        cluster.restart([0], fault).await?;
        cluster.restart(0..5, KEEP).await?;
        assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
        let is_forgotten =
            async || cluster.reader().collect().await.is_ok() && (0..5).all(|nth| cluster.witnessed(nth).is_empty());
        eventually("no witnessed marks", is_forgotten).await;
        assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn witnesses_that_return_one_by_one_name_no_loss_of_a_stream_that_was_archived_meanwhile() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.ask(0, "kept").await?;
    eventually("two witnesses", async || (3..5).all(|nth| !cluster.witnessed(nth).is_empty())).await;
    for nth in 3..5 {
        cluster.stop(nth).await;
        cluster.mark_down(nth)?;
    }
    cluster.archive_all().await;
    cluster.ask_and_archive("later").await?;
    for nth in 3..5 {
        cluster.start(nth).await?;
        cluster.ask(0, "later").await?;
        cluster.reader().collect().await?;
    }
    assert_eq!(cluster.summary().await?, of(&["kept", "later", "later", "later"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_rests_on_a_stream_that_only_a_minority_knows_of() -> Result<()> {
    for fault in [Fault::Gone, HANGS] {
        let mut cluster = Cluster::new().await?;
        cluster.timeouts = Timeouts { write: Duration::from_secs(1), ..USUAL_MARKS };
        cluster.restart([0], KEEP).await?;
        cluster.nodes[&0].archive.set(fault);
        cluster.cut(0, &[2, 3, 4]);
        // If both holders stopped now, nothing would show the others that an entry is missing.
        assert!(cluster.ask(0, "on two").await.is_err());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_majority_that_may_hide_a_stream_is_named_until_one_of_its_disks_is_back() -> Result<()> {
    for (last, requests, named) in [(KEEP, &["on two"][..], &[][..]), (WIPE, &[], &["any"])] {
        let (mut cluster, asked) = (Cluster::of(3).await?, Timestamp::now());
        cluster.nodes[&0].archive.set(Fault::Gone);
        cluster.cut(0, &[2]);
        cluster.ask(0, "on two").await?;
        cluster.stop(0).await;
        cluster.stop(1).await;
        for (nth, fault) in [(0, WIPE), (1, last)] {
            assert_eq!(cluster.summary().await?, of(&[], &["any"]));
            fault(cluster.spool(nth))?;
            cluster.start(nth).await?;
        }
        assert_eq!(cluster.summary().await?, of(requests, named));
        assert!(cluster.losses().await?.iter().all(|loss| covers(loss, asked)));
    }
    Ok(())
}

/// The log names one period, which has both times, and which does not grow.
async fn assert_named(cluster: &Cluster, times: [Timestamp; 2]) -> Result<()> {
    let losses = cluster.read_all(Default::default(), None).await?.1;
    assert!(matches!(&losses[..], [loss] if times.iter().all(|&time| covers(loss, time))), "{losses:?}");
    cluster.ask(0, "later").await?;
    assert_eq!(cluster.read_all(Default::default(), None).await?.1, losses);
    Ok(())
}

/// Three nodes answer a question of which the archive learns nothing, and then `fault` befalls every disk.
async fn lose_all_while_cut_off(fault: crate::rig::Fault) -> Result<Cluster> {
    let mut cluster = Cluster::of(3).await?;
    cluster.ask(0, "archived").await?;
    cluster.reader().collect().await?;
    cluster.take_images(0..3)?;
    cluster.nodes.values().for_each(|node| node.archive.set(Fault::Gone));
    cluster.ask(0, "gone").await?;
    cluster.restart(0..3, fault).await?;
    Ok(cluster)
}

/// All that is left is what a loss of power at the time of the images would have left.
#[tokio::test(flavor = "multi_thread")]
async fn the_time_is_named_if_every_disk_goes_back_while_the_archive_is_out_of_reach() -> Result<()> {
    let asked = Timestamp::now();
    assert_named(&lose_all_while_cut_off(BACK_TO_IMAGE).await?, [asked, Timestamp::now()]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_time_is_named_while_the_archive_is_still_out_of_reach() -> Result<()> {
    let cluster = lose_all_while_cut_off(BACK_TO_IMAGE).await?;
    cluster.nodes.values().for_each(|node| node.archive.set(Fault::Gone));
    let restarted = Timestamp::now();
    let losses = cluster.read_all(Default::default(), None).await?.1;
    assert!(losses.iter().any(|loss| covers(loss, restarted)), "{losses:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_time_is_named_if_voters_come_back_on_images_in_two_groups() -> Result<()> {
    let mut cluster = Cluster::of(5).await?;
    cluster.ask_and_archive("archived").await?;
    cluster.take_images(0..4)?;
    cluster.nodes.values().for_each(|node| node.archive.set(Fault::Gone));
    cluster.cut(0, &[4]);
    let asked = Timestamp::now();
    cluster.ask(0, "gone").await?;
    for nth in 0..4 {
        cluster.stop(nth).await;
    }
    cluster.nodes[&4].archive.set(Fault::None);
    for group in [0..2, 2..4] {
        for nth in group {
            BACK_TO_IMAGE(cluster.spool(nth))?;
            cluster.start(nth).await?;
        }
        cluster.log(4).collect().await?;
    }
    let (entries, losses) = cluster.read_all(Default::default(), None).await?;
    assert!(entries.len() == 1 && losses.iter().any(|loss| covers(loss, asked)), "{losses:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_restart_one_by_one_name_nothing() -> Result<()> {
    let mut cluster = Cluster::of(3).await?;
    for nth in 0..3 {
        cluster.ask(nth, "kept").await?;
        cluster.restart([nth], KEEP).await?;
        let (entries, losses) = cluster.read_all(Default::default(), None).await?;
        assert_eq!((entries.len(), losses), (nth + 1, Vec::new()));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_disks_name_that_time_even_if_a_minority_of_them_starts_first() -> Result<()> {
    let (asked, mut cluster) = (Timestamp::now(), Cluster::new().await?);
    cluster.ask(0, "archived").await?;
    cluster.reader().collect().await?;
    cluster.nodes.values().for_each(|node| node.archive.set(Fault::Gone));
    cluster.ask(0, "gone").await?;
    for nth in 0..5 {
        cluster.stop(nth).await;
        WIPE(cluster.spool(nth))?;
    }
    for stage in [0..2, 2..5] {
        for nth in stage {
            cluster.start(nth).await?;
        }
        cluster.reader().collect().await?;
    }
    let losses = cluster.losses().await?;
    assert!(losses.iter().any(|loss| covers(loss, asked)), "{losses:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_time_since_the_last_round_is_named_once_if_every_disk_is_emptied() -> Result<()> {
    let asked = Timestamp::now();
    let mut cluster = lose_all_while_cut_off(WIPE).await?;
    let losses = cluster.losses().await?;
    assert!(matches!(&losses[..], [loss] if covers(loss, asked)), "{losses:?}");
    cluster.ask(0, "later").await?;
    cluster.restart(0..3, KEEP).await?;
    assert_eq!(cluster.losses().await?, losses);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_time_is_named_if_the_holders_go_back_to_images_from_after_the_last_mark() -> Result<()> {
    // They are no majority.
    let mut cluster = Cluster::of(7).await?;
    cluster.ask_and_mark(0, "marked").await?;
    cluster.take_images(0..3)?;
    // However soon the next mark is sent, it does not arrive, and no witness hears of it.
    cluster.nodes[&0].archive.set(Fault::Gone);
    cluster.cut(0, &[3, 4, 5, 6]);
    let asked = Timestamp::now();
    cluster.ask(0, "gone").await?;
    cluster.restart(0..3, BACK_TO_IMAGE).await?;
    assert_named(&cluster, [asked, Timestamp::now()]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_voters_name_a_stream_whose_holders_and_marks_are_all_lost() -> Result<()> {
    let mut cluster = Cluster::of(7).await?;
    let image = cluster.archive.image();
    cluster.ask(0, "gone").await?;
    eventually("a witness", async || !cluster.witnessed(6).is_empty()).await;
    cluster.restart(0..3, WIPE).await?;
    cluster.archive.roll_back(&image);
    assert_eq!(cluster.summary().await?, of(&[], &["n0"]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_mark_is_saved_by_the_first_node_and_shows_that_the_holders_went_back() -> Result<()> {
    let mut cluster = Cluster::of(3).await?;
    cluster.ask_and_mark(1, "marked").await?;
    cluster.take_images(0..3)?;
    let own_requests = cluster.nodes[&1].archive.requests();
    cluster.ask_and_mark(1, "gone").await?;
    assert_eq!(cluster.nodes[&1].archive.requests(), own_requests);
    cluster.restart(0..3, BACK_TO_IMAGE).await?;
    assert_eq!(cluster.summary().await?, of(&["marked"], &["n1"]));
    Ok(())
}
