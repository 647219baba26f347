//! What an orderly stop leaves in the archive, and which restarts then name no loss.

use crate::rig::{BACK_TO_IMAGE, Cluster, covers};
use anyhow::Result;
use archive::Fault;
use futures::future::try_join_all;
use jiff::Timestamp;
use query_log::{Filter, Loss};

async fn stop_all_in_good_order(cluster: &mut Cluster) -> Result<()> {
    try_join_all((0..3).map(|nth| cluster.log(nth).close())).await?;
    for nth in 0..3 {
        cluster.stop(nth).await;
    }
    Ok(())
}

/// No node goes on to make rounds in the background.
async fn start_all(cluster: &mut Cluster) -> Result<()> {
    for nth in 0..3 {
        cluster.start(nth).await?;
        cluster.log(nth).resume().await;
    }
    Ok(())
}

async fn read(cluster: &Cluster) -> Result<(Vec<String>, Vec<Loss>)> {
    let (entries, losses) = cluster.read_all(Filter::default(), None).await?;
    Ok((entries.into_iter().map(|entry| entry.request).collect(), losses))
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_stop_in_good_order_leave_no_entry_for_a_restore_to_miss() -> Result<()> {
    for are_together in [true, false] {
        let mut old = Cluster::of(3).await?;
        for nth in 0..3 {
            old.ask_and_mark(nth, &format!("on n{nth}")).await?;
        }
        // A request that has just failed is no reason not to try.
        old.archive.set(Fault::Gone);
        assert!(try_join_all((0..3).map(|nth| old.log(nth).collect())).await.is_err());
        old.archive.set(Fault::None);
        if are_together {
            stop_all_in_good_order(&mut old).await?;
        } else {
            for nth in 0..3 {
                old.log(nth).close().await?;
                old.stop(nth).await;
            }
        }
        query_log::take_over(&old.archive.archive()).await?;
        let (requests, losses) = read(&Cluster::on(old.archive.clone(), "   ").await?).await?;
        assert_eq!(requests, ["on n0", "on n1", "on n2"]);
        assert!(losses.iter().all(Loss::is_routine), "{losses:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn orderly_restarts_of_all_nodes_name_no_loss_and_a_kill_still_does() -> Result<()> {
    let mut cluster = Cluster::of(3).await?;
    for count in 1..=3 {
        cluster.ask(count - 1, "kept").await?;
        stop_all_in_good_order(&mut cluster).await?;
        start_all(&mut cluster).await?;
        let (requests, losses) = read(&cluster).await?;
        assert!(requests.len() == count && losses.is_empty(), "{requests:?} {losses:?}");
    }
    for nth in 0..3 {
        cluster.stop(nth).await;
    }
    start_all(&mut cluster).await?;
    assert!(read(&cluster).await?.1.iter().any(Loss::is_restart_gap));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_that_go_back_to_an_orderly_stop_or_to_before_it_are_doubted() -> Result<()> {
    for is_image_of_the_stop in [true, false] {
        let mut cluster = Cluster::of(3).await?;
        if !is_image_of_the_stop {
            cluster.take_images(0..3)?;
        }
        stop_all_in_good_order(&mut cluster).await?;
        if is_image_of_the_stop {
            cluster.take_images(0..3)?;
        }
        start_all(&mut cluster).await?;
        cluster.archive.set(Fault::Gone);
        let asked = Timestamp::now();
        cluster.ask(0, "gone").await?;
        for nth in 0..3 {
            cluster.stop(nth).await;
            BACK_TO_IMAGE(cluster.spool(nth))?;
        }
        cluster.archive.set(Fault::None);
        start_all(&mut cluster).await?;
        let (requests, losses) = read(&cluster).await?;
        assert!(requests.is_empty() && losses.iter().any(|loss| covers(loss, asked)), "{requests:?} {losses:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_restarts_without_the_archive_holds_entries_and_its_image_is_doubted_with_anothers() -> Result<()> {
    let mut cluster = Cluster::of(3).await?;
    cluster.log(1).close().await?;
    cluster.stop(1).await;
    cluster.take_images(0..2)?;
    cluster.archive.set(Fault::Gone);
    cluster.start(1).await?;
    cluster.cut(0, &[2]);
    let asked = Timestamp::now();
    cluster.ask(0, "gone").await?;
    cluster.restart(0..2, BACK_TO_IMAGE).await?;
    cluster.archive.set(Fault::None);
    cluster.log(1).resume().await;
    let (requests, losses) = read(&cluster).await?;
    assert!(requests.is_empty() && losses.iter().any(|loss| covers(loss, asked)), "{requests:?} {losses:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_on_an_older_copy_of_the_archive_is_doubted_though_the_disks_are_as_old() -> Result<()> {
    let mut cluster = Cluster::of(3).await?;
    stop_all_in_good_order(&mut cluster).await?;
    query_log::forget_handovers(&cluster.archive.archive()).await?;
    start_all(&mut cluster).await?;
    assert!(read(&cluster).await?.1.iter().any(Loss::is_restart_gap));
    Ok(())
}
