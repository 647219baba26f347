//! Nodes whose clocks are wrong.

use crate::rig::Cluster;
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
