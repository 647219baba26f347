//! Nodes whose clocks are wrong, or show that much time has passed.

use crate::rig::{Cluster, covers, eventually};
use anyhow::Result;
use jiff::{SignedDuration, Timestamp};
use query_log::Filter;
use std::sync::atomic::{AtomicI64, Ordering};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_clock_is_wrong_or_is_set_logs_by_the_others() -> Result<()> {
    static HOURS_AHEAD: AtomicI64 = AtomicI64::new(0);
    let clock = || Timestamp::now() + SignedDuration::from_hours(HOURS_AHEAD.load(Ordering::Relaxed));
    let (mut cluster, began) = (Cluster::of(3).await?, Timestamp::now());
    cluster.stop(0).await;
    cluster.start_with_clock(0, clock).await?;
    for hours in [24, -24, 0] {
        HOURS_AHEAD.store(hours, Ordering::Relaxed);
        // A node is not ready before it has compared its clock.
        cluster.log(0).check_ready().await.expect("it is ready");
        cluster.ask(0, "by a wrong clock").await?;
        cluster.ask(1, "beside it").await?;
    }
    let margin = SignedDuration::from_mins(1);
    let meanwhile = Filter { since: Some(began - margin), until: Some(Timestamp::now() + margin), user: None };
    assert_eq!(cluster.read(meanwhile, None).await?.0.len(), 6);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loss_after_a_slow_round_is_named_from_that_rounds_beginning() -> Result<()> {
    static HOURS_PASSED: AtomicI64 = AtomicI64::new(0);
    let clock = || Timestamp::now() + SignedDuration::from_hours(HOURS_PASSED.load(Ordering::Relaxed));
    let mut old = Cluster::new().await?;
    old.stop(3).await;
    old.start_with_clock(3, clock).await?;
    old.ask_and_mark(0, "kept").await?;
    let silent = old.freeze(4).await;
    let meanwhile = async {
        let is_left_out = async || old.ask(0, "meanwhile").await.is_ok() && old.copies(0).len() > 1;
        eventually("a stream that is too late for the round", is_left_out).await;
        HOURS_PASSED.store(1, Ordering::Relaxed);
        drop(silent);
        Timestamp::now()
    };
    let (collected, asked) = tokio::join!(old.log(3).collect(), meanwhile);
    collected?;
    query_log::take_over(&old.archive.archive()).await?;
    let losses = Cluster::on(old.archive, "   ").await?.losses().await?;
    // A writer that was cut off from the archive has left no mark, and so has no loss of its own.
    assert!(losses.iter().any(|loss| loss.node.is_none() && covers(loss, asked)), "{losses:?}");
    Ok(())
}
