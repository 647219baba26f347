//! When the archive counts as having the whole log.

use crate::handing_on::with_former_stores;
use crate::rig::{Cluster, ROUNDS, eventually, noise};
use anyhow::Result;
use archive::Fault;
use jiff::{SignedDuration, Timestamp};
use ledger::{Command, Ledger, RecordStep};
use query_log::is_whole_in;

/// Its nodes have just restarted, and two minutes ago `n0` answered a question that the archive did not hear of.
async fn with_an_old_entry(size: usize) -> Result<Cluster> {
    let mut cluster = Cluster::of(size).await?;
    cluster.archive.set(Fault::Gone);
    cluster.ask(0, "old").await?;
    let knows = |nth| !cluster.copies(nth).is_empty() || !cluster.witnessed(nth).is_empty();
    eventually("a copy or a mark on each node", async || (0..size).all(knows)).await;
    for nth in 0..size {
        cluster.stop(nth).await;
    }
    cluster.archive.set(Fault::None);
    for nth in 0..size {
        cluster.start_with_clock(nth, || Timestamp::now() + SignedDuration::from_mins(2)).await?;
    }
    Ok(cluster)
}

/// On a starved machine the nodes may be late to answer. That leaves a doubt, and is never good news.
async fn until_overdue(cluster: &Cluster) {
    let is_overdue = async || {
        let has_archived = cluster.reader().has_archived_newest().await;
        assert!(!matches!(has_archived, Ok(Some(_))), "{has_archived:?}");
        has_archived.is_ok()
    };
    eventually("an overdue entry", is_overdue).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_is_overdue_in_the_archive_is_seen_after_a_restart_and_a_new_one_is_no_fault() -> Result<()> {
    let cluster = with_an_old_entry(3).await?;
    until_overdue(&cluster).await;
    cluster.reader().collect().await?;
    cluster.ask(0, "new").await?;
    assert_eq!(cluster.reader().has_archived_newest().await?, Some(true));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_stays_overdue_while_all_of_its_holders_are_down() -> Result<()> {
    let mut cluster = with_an_old_entry(7).await?;
    let holders = cluster.holders("old");
    for &nth in &holders {
        cluster.stop(nth).await;
        cluster.mark_down(nth)?;
    }
    // First the witnesses know of it, and then only the round.
    for _ in 0..2 {
        until_overdue(&cluster).await;
        cluster.reader().collect().await?;
    }
    for &nth in &holders {
        cluster.start(nth).await?;
    }
    cluster.reader().collect().await?;
    assert_eq!(cluster.reader().has_archived_newest().await?, Some(true));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_vouched_for_while_most_voters_are_silent() -> Result<()> {
    let mut cluster = with_an_old_entry(3).await?;
    for nth in 0..3 {
        cluster.stop(nth).await;
    }
    cluster.add(' ').await?;
    cluster.stop(3).await;
    cluster.start_with_clock(3, || Timestamp::now() + SignedDuration::from_mins(2)).await?;
    let doubt = cluster.reader().has_archived_newest().await.unwrap_err().to_string();
    assert!(doubt.starts_with("n0, n1, n2"), "{doubt}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_is_overdue_if_only_its_silent_holders_and_the_archive_know_of_it() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.cut(0, &[2, 3, 4]);
    cluster.ask(0, "on two").await?;
    for nth in 0..5 {
        cluster.stop(nth).await;
    }
    for nth in 2..5 {
        cluster.start_with_clock(nth, || Timestamp::now() + SignedDuration::from_mins(2)).await?;
    }
    until_overdue(&cluster).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_has_lost_its_end_or_everything_is_not_whole() -> Result<()> {
    let cluster = Cluster::of(3).await?;
    let (archive, earlier) = (cluster.archive.archive(), cluster.archive.image());
    cluster.ask_and_archive("last").await?;
    let reached = cluster.reader().last_round_time().await;
    assert!(is_whole_in(&archive, reached, None).await?);
    cluster.archive.roll_back(&earlier);
    assert!(!is_whole_in(&archive, reached, None).await?);
    cluster.objects().await?.iter().filter(|it| it.starts_with(ROUNDS)).for_each(|it| cluster.archive.remove(it));
    assert!(!is_whole_in(&archive, Some(Timestamp::MIN), None).await?);

    cluster.reader().check().await;
    cluster.objects().await?.iter().filter(|it| it.starts_with(ROUNDS)).for_each(|it| cluster.archive.remove(it));
    assert_eq!(cluster.reader().has_archived_newest().await?, Some(false));
    cluster.reader().check().await;
    assert_eq!(cluster.reader().has_archived_newest().await?, Some(true));
    assert!(is_whole_in(&archive, reached, None).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn former_stores_that_are_off_are_waited_for_only_while_the_log_lacks_something() -> Result<()> {
    for has_handed_on in [true, false] {
        let (mut cluster, ..) = with_former_stores().await?;
        if has_handed_on {
            cluster.reader().check().await;
        }
        cluster.archive_all().await;
        for nth in 0..3 {
            cluster.stop(nth).await;
            cluster.mark_down(nth)?;
        }
        cluster.lose_archive().await?;
        cluster.ledger.apply(Command::Record(RecordStep::Mend))?;
        cluster.reader().check().await;
        assert_eq!(cluster.ledger.view().record.query_log_owed.is_none(), has_handed_on);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_with_no_copy_fails_every_check_that_does_not_accept_it_with_every_store_up() -> Result<()> {
    let mut cluster = Cluster::of_three_stores().await?;
    let (archive, mut known_until) = (cluster.archive.archive(), None);
    for _ in 0..2 {
        let earlier = cluster.objects().await?;
        cluster.ask_and_archive(&noise(128 << 10)).await?;
        let piece = cluster.objects().await?.into_iter().find(|it| it.contains("/pieces/") && !earlier.contains(it));
        cluster.archive.damage(&piece.expect("it has one"));
        cluster.lose_second_copies()?;
        cluster.stop(0).await;
        assert!(!cluster.reader().check().await.accepting_losses_until(Some(Timestamp::MAX)).is_clean());
        cluster.start(0).await?;
        // An earlier consent does not reach it, however often it has been found.
        for _ in 0..2 {
            let audit = cluster.reader().check().await.accepting_losses_until(known_until);
            assert!(audit.unreadable.len() == 1 && !audit.is_clean(), "{audit:?}");
            assert!(!is_whole_in(&archive, None, known_until).await?);
        }
        known_until = cluster.reader().check().await.unreadable.iter().map(|loss| loss.until).max();
        for _ in 0..10 {
            cluster.ask_and_archive("later").await?;
        }
        let (audit, named) = (cluster.reader().check().await, cluster.losses().await?);
        assert!(!audit.is_clean() && !is_whole_in(&archive, None, None).await?);
        let audit = audit.accepting_losses_until(known_until);
        assert!(audit.is_clean() && is_whole_in(&archive, None, known_until).await?, "{audit:?}");
        assert!(!named.is_empty() && named.iter().all(|loss| audit.known_losses.contains(loss)), "{named:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_has_lost_just_its_last_slot_or_its_last_round_too_is_not_whole() -> Result<()> {
    let cluster = Cluster::of(3).await?;
    let archive = cluster.archive.archive();
    cluster.ask_and_archive("first").await?;
    let earlier = cluster.objects().await?;
    cluster.ask_and_archive("last").await?;
    assert!(is_whole_in(&archive, None, None).await?);
    let added = Vec::from_iter(cluster.objects().await?.into_iter().filter(|it| !earlier.contains(it)));
    for folder in [ROUNDS, "query-log/"] {
        added.iter().filter(|it| it.starts_with(folder)).for_each(|it| cluster.archive.remove(it));
        assert!(!is_whole_in(&archive, None, Some(Timestamp::MAX)).await?, "{folder}");
    }
    cluster.reader().check().await;
    assert!(is_whole_in(&archive, None, None).await?);
    Ok(())
}
