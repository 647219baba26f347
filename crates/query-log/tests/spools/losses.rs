//! Which silences, lost disks and restarts are named as losses.

use crate::rig::{Cluster, back_to_image, entry, info, of, undo_a_copy_unseen};
use anyhow::Result;
use jiff::Timestamp;
use ledger::{Ledger, Roles};
use query_log::Filter;
use std::fs;
use std::path::PathBuf;

#[tokio::test(flavor = "multi_thread")]
async fn two_silent_nodes_are_named_with_the_period_until_they_return() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.ask(0, "early").await?;
    cluster.log(0).collect().await?;
    let asked = Timestamp::now();
    cluster.ask_n0_and_n1_alone("late").await?;
    cluster.stop(0).await;
    cluster.stop(1).await;
    assert_eq!(cluster.summary().await?, of(&["early"], &["n0", "n1"]));
    let (_, losses) = cluster.read(Filter::default(), Some(1)).await?;
    let since = losses[0].since.expect("it was collected once");
    assert!(losses.iter().all(|loss| loss.since < Some(asked) && asked < loss.until));
    assert_eq!(cluster.read(Filter { until: Some(since), ..Filter::default() }, None).await?.1, []);

    // For all that the log knows, `n1` is back on an image.
    cluster.start(1).await?;
    assert_eq!(cluster.summary().await?, of(&["early", "late"], &["n0"]));
    cluster.start(0).await?;
    assert_eq!(cluster.summary().await?, of(&["early", "late"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_way_to_lose_a_spool_is_noticed_but_only_two_at_once_are_a_loss() -> Result<()> {
    /// As 0.3.0 left it, which did not wait for syncs.
    fn power_loss(dir: PathBuf) -> std::io::Result<()> {
        fs::read_dir(&dir)?.try_for_each(|file| fs::write(file?.path(), ""))?;
        fs::write(dir.join("unsynced-an-earlier-boot"), "")
    }
    for fault in [fs::remove_dir_all, back_to_image, power_loss] {
        let mut cluster = Cluster::new().await?;
        (0..4).try_for_each(|nth| cluster.take_image(nth))?;
        for nth in [2, 3] {
            cluster.ask(nth, "kept").await?;
            cluster.restart(nth, fault).await?;
            assert_eq!(cluster.summary().await?.1, [""; 0]);
        }
        cluster.ask(0, "kept").await?;
        cluster.log(4).collect().await?;
        cluster.ask_n0_and_n1_alone("lost").await?;
        cluster.restart(0, fault).await?;
        cluster.restart(1, fault).await?;
        cluster.ask(0, "later").await?;
        for _ in 0..2 {
            assert_eq!(cluster.summary().await?, of(&["kept", "kept", "kept", "later"], &["n0", "n1"]));
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_node_or_a_lost_disk_is_a_loss_if_another_node_may_have_restarted_on_a_recent_image() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    undo_a_copy_unseen(&mut cluster, "lost").await?;
    cluster.stop(1).await;
    assert_eq!(cluster.summary().await?, of(&[], &["n1"]));
    fs::remove_dir_all(cluster.spool(1))?;
    cluster.start(1).await?;
    assert_eq!(cluster.summary().await?, of(&[], &["n1"]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_third_spool_keeps_what_two_recent_images_lack() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    (0..2).try_for_each(|nth| cluster.take_image(nth))?;
    cluster.ask(0, "kept").await?;
    let third_copy = async {
        while cluster.alter(2, "kept", |content| content).is_err() {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(30), third_copy).await?;
    for nth in 0..2 {
        cluster.restart(nth, back_to_image).await?;
    }
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    Ok(())
}

/// The disks are then the same as after a restart with no question asked, and no other node knew of one.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the loss is not named")]
async fn known_issue_an_entry_goes_unnoticed_if_every_node_that_has_it_returns_to_a_recent_image() {
    let mut cluster = Cluster::new().await.unwrap();
    cluster.take_image(1).unwrap();
    undo_a_copy_unseen(&mut cluster, "lost").await.unwrap();
    cluster.restart(1, back_to_image).await.unwrap();
    assert_ne!(cluster.summary().await.unwrap(), of(&[], &[]), "the loss is not named");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_long_after_a_node_fell_silent_is_no_loss_when_its_disk_is() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.stop(1).await;
    cluster.ask(3, "kept").await?;
    cluster.log(4).collect().await?;
    cluster.restart(0, |_| Ok(())).await?;
    fs::remove_dir_all(cluster.spool(1))?;
    cluster.start(1).await?;
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_after_a_node_went_down_is_no_loss_though_nothing_was_asked_in_between() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.take_down(1).await?;
    let revision = cluster.ledger.view().revision;
    cluster.log(4).collect().await?;
    assert_eq!(cluster.ledger.view().revision, revision, "an idle log commits nothing");
    cluster.restart(0, |_| Ok(())).await?;
    assert_eq!(cluster.summary().await?, of(&[], &[]));
    fs::remove_dir_all(cluster.spool(1))?;
    cluster.start(1).await?;
    assert_eq!(cluster.summary().await?, of(&[], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loss_is_named_after_a_node_was_out_of_reach_for_a_while() -> Result<()> {
    for (is_busy, is_collected_again) in [(true, true), (false, false)] {
        let mut cluster = Cluster::new().await?;
        let address = |name: &str| cluster.ledger.view().nodes.get(&name.into()).expect("joined").info.address.clone();
        let (wrong, right) = (address("n0"), address("n1"));
        cluster.ledger.join(info("n1", wrong, Roles::ALL));
        if is_busy {
            cluster.plant(3, &[entry(1, "kept".into())])?;
        }
        cluster.log(4).collect().await?;
        cluster.ledger.join(info("n1", right, Roles::ALL));
        if is_collected_again {
            cluster.log(4).collect().await?;
        }
        undo_a_copy_unseen(&mut cluster, "lost").await?;
        cluster.restart(1, fs::remove_dir_all).await?;
        assert_eq!(cluster.summary().await?, of(if is_busy { &["kept"] } else { &[] }, &["n1"]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_returns_is_given_no_entry_until_its_loss_would_be_named() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.take_down(1).await?;
    cluster.start(1).await?;
    assert!(!cluster.log(1).is_ready(&cluster.ledger.view()).await);
    cluster.take_image(0)?;
    assert!(cluster.ask_n0_and_n1_alone("refused").await.is_err(), "n1 took an entry");
    for nth in 2..5 {
        cluster.start(nth).await?;
    }
    cluster.ask(1, "kept").await?;
    cluster.restart(0, back_to_image).await?;
    cluster.restart(1, fs::remove_dir_all).await?;
    let (requests, losses) = cluster.summary().await?;
    assert!(requests.contains(&"kept".into()) && losses.is_empty(), "{requests:?} {losses:?}");

    undo_a_copy_unseen(&mut cluster, "lost").await?;
    cluster.restart(1, fs::remove_dir_all).await?;
    assert_eq!(cluster.summary().await?.1, ["n1"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restarting_every_node_loses_nothing_and_says_so() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.ask(0, "kept").await?;
    for nth in 0..5 {
        cluster.restart(nth, |_| Ok(())).await?;
    }
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "nothing was lost")]
async fn known_issue_a_disk_replaced_during_a_total_restart_is_named_as_a_loss() {
    let mut cluster = Cluster::of(2).await.unwrap();
    cluster.ask(0, "kept").await.unwrap();
    cluster.restart(0, fs::remove_dir_all).await.unwrap();
    cluster.restart(1, |_| Ok(())).await.unwrap();
    let (requests, losses) = cluster.summary().await.unwrap();
    assert_eq!(requests, ["kept"]);
    assert!(losses.is_empty(), "nothing was lost");
}
