//! Which nodes hold an entry, while zones are up, frozen or lost.

use crate::rig::{Cluster, PATIENT, WIPE, eventually, name, of};
use anyhow::Result;
use query_log::Timeouts;

#[tokio::test(flavor = "multi_thread")]
async fn the_loss_of_any_zone_with_its_disks_loses_no_entry_and_names_none() -> Result<()> {
    let (mut cluster, mut asked) = (Cluster::in_zones("aaabbbccc").await?, Vec::new());
    for zone in [0..3, 3..6, 6..9] {
        for nth in 0..9 {
            asked.push(format!("{zone:?} {nth}"));
            cluster.ask(nth, &asked[asked.len() - 1]).await?;
        }
        cluster.restart(zone, WIPE).await?;
        assert_eq!(cluster.summary().await?, (asked.clone(), Vec::new()));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn all_nodes_of_a_lost_zone_can_be_removed() -> Result<()> {
    let mut cluster = Cluster::in_zones("aaabbc").await?;
    cluster.ask(0, "before").await?;
    for nth in 0..3 {
        cluster.stop(nth).await;
    }
    for nth in 0..3 {
        assert!(!cluster.reader().depends_on(&name(nth)).await?);
        cluster.remove(nth)?;
    }
    assert_eq!(cluster.summary().await?, of(&["before"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_go_on_in_two_zones_beside_a_frozen_one_that_the_ledger_has_not_noticed() -> Result<()> {
    let mut cluster = Cluster::in_zones("aabbcc").await?;
    let _frozen = (cluster.freeze(2).await, cluster.freeze(3).await);
    for nth in [0, 1, 4, 5] {
        let question = format!("to n{nth}");
        cluster.ask(nth, &question).await?;
        let holders = cluster.holders(&question);
        assert!(holders.iter().any(|nth| *nth < 2) && holders.iter().any(|nth| *nth > 3), "{holders:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_two_other_holders_are_frozen_finds_others() -> Result<()> {
    let mut cluster = Cluster::with(Timeouts { slow_holder: Timeouts::USUAL.slow_holder, ..PATIENT }, "     ").await?;
    let _frozen = (cluster.freeze(1).await, cluster.freeze(2).await);
    cluster.ask(0, "past them").await?;
    assert!(cluster.holders("past them").iter().any(|nth| *nth > 2));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn one_zone_suffices_just_while_no_other_is_up() -> Result<()> {
    let mut cluster = Cluster::in_zones("aaabc").await?;
    cluster.cut(0, &[3, 4]);
    assert!(cluster.ask(0, "cut off").await.is_err());
    cluster.cut(0, &[]);
    for nth in [3, 4] {
        cluster.stop(nth).await;
        cluster.mark_down(nth)?;
    }
    cluster.ask(1, "alone").await?;

    cluster.start(3).await?;
    cluster.start(4).await?;
    cluster.ask(1, "together").await?;
    assert!(cluster.holders("together").iter().any(|nth| *nth > 2));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn entries_that_only_one_zone_could_take_are_named_when_it_is_lost() -> Result<()> {
    let mut cluster = Cluster::in_zones("aab").await?;
    cluster.stop(2).await;
    cluster.mark_down(2)?;
    cluster.ask(0, "alone").await?;
    eventually("a mark", async || !cluster.marks().await.is_empty()).await;
    cluster.start(2).await?;
    cluster.restart(0..2, WIPE).await?;
    assert_eq!(cluster.summary().await?, of(&[], &["any", "n0"]));
    Ok(())
}
