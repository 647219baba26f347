//! Which faults lose entries, and that the log names just those.

use crate::rig::{BACK_TO_IMAGE, Cluster, HANGS, KEEP, KEY, PATIENT, USUAL_MARKS, WIPE, covers, eventually, name, of};
use anyhow::Result;
use archive::{Fault, Memory};
use jiff::Timestamp;
use query_log::Timeouts;

#[tokio::test(flavor = "multi_thread")]
async fn any_one_disk_may_be_lost_or_go_back_while_every_node_restarts() -> Result<()> {
    for (victim, fault) in [(0, WIPE), (1, WIPE), (0, BACK_TO_IMAGE), (2, BACK_TO_IMAGE)] {
        let mut cluster = Cluster::new().await?;
        cluster.take_images([victim])?;
        cluster.ask(0, "kept").await?;
        for nth in 0..5 {
            cluster.stop(nth).await;
        }
        fault(cluster.spool(victim))?;
        for nth in 0..5 {
            cluster.start(nth).await?;
        }
        assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_is_named_as_lost_for_good_if_all_its_holders_are_wiped_or_go_back() -> Result<()> {
    let cases: [(_, _, _, &[_]); _] = [
        (WIPE, 3, false, &["any", "n0"]),
        (WIPE, 5, false, &["any", "n0"]),
        (BACK_TO_IMAGE, 5, false, &["n0"]),
        (BACK_TO_IMAGE, 5, true, &["n0"]),
    ];
    for (fault, nodes, has_stream_begun, named) in cases {
        let mut cluster = Cluster::new().await?;
        cluster.ask_and_mark(0, "earlier").await?;
        if !has_stream_begun {
            cluster.archive_all().await;
        }
        cluster.take_images(0..5)?;
        let asked = Timestamp::now();
        cluster.ask_and_mark(0, "gone").await?;
        cluster.restart(0..nodes, fault).await?;
        assert_eq!(cluster.summary().await?, of(&["earlier"], named));
        let losses = cluster.losses().await?;
        let own = losses.iter().find(|loss| loss.node.is_some()).expect("the summary has it");
        assert!(covers(own, asked) && own.error.contains("lost their disks"), "{losses:?}");

        cluster.ask(0, "later").await?;
        cluster.restart(0..5, KEEP).await?;
        assert_eq!(cluster.losses().await?, losses);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_answer_after_a_quiet_spell_waits_for_its_mark() -> Result<()> {
    let cluster = Cluster::with(USUAL_MARKS, "     ").await?;
    cluster.archive.set(HANGS);
    let asked = std::time::Instant::now();
    cluster.ask(0, "lone").await?;
    assert!(asked.elapsed().as_millis() >= 250);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_replaces_another_waits_for_its_mark_too() -> Result<()> {
    for follows_round in [false, true] {
        // From the start, since a busy machine may make an earlier mark late, and then nothing waits again.
        let (cluster, began) = (Cluster::with(USUAL_MARKS, "     ").await?, std::time::Instant::now());
        if follows_round {
            cluster.ask(0, "earlier").await?;
            cluster.reader().collect().await?;
        } else {
            cluster.cut(0, &[1, 2]);
        }
        cluster.archive.set(HANGS);
        cluster.ask(0, "in another stream").await?;
        assert!(began.elapsed().as_millis() >= 250);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn two_lost_disks_are_no_loss_if_the_writer_or_its_last_mark_shows_that_the_third_has_all() -> Result<()> {
    let mut cluster = Cluster::with(Timeouts { quiet: Timeouts::USUAL.quiet, ..PATIENT }, "     ").await?;
    cluster.ask_and_mark(0, "its writer runs").await?;
    cluster.restart(1..3, WIPE).await?;
    assert_eq!(cluster.summary().await?, of(&["its writer runs"], &[]));

    cluster.archive_all().await;
    cluster.ask_and_mark(0, "its stream has ended").await?;
    eventually("a last mark", async || cluster.marks().await.iter().any(|mark| mark["is_final"] == true)).await;
    cluster.restart(0..2, WIPE).await?;
    assert_eq!(cluster.summary().await?, of(&["its writer runs", "its stream has ended"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_that_held_nothing_new_may_all_go_back_and_a_minority_be_lost() -> Result<()> {
    for (fault, nodes) in [(WIPE, 2), (BACK_TO_IMAGE, 5)] {
        let mut cluster = Cluster::new().await?;
        cluster.ask(0, "first").await?;
        cluster.take_images(0..5)?;
        cluster.ask(0, "second").await?;
        cluster.archive_all().await;
        cluster.reader().collect().await?;
        cluster.restart(0..nodes, fault).await?;
        assert_eq!(cluster.summary().await?, of(&["first", "second"], &[]));
        assert!(cluster.holders("first").is_empty());
    }
    Ok(())
}

/// `n0` and `n1` alone have a question, and both stop. No round has listed the other spools, yet they are not new.
async fn with_two_silent_holders() -> Result<(Cluster, Timestamp)> {
    let (mut cluster, asked) = (Cluster::on(Memory::new(), "     ").await?, Timestamp::now());
    cluster.cut(0, &[2, 3, 4]);
    cluster.ask(0, "on two").await?;
    cluster.stop(0).await;
    cluster.stop(1).await;
    Ok((cluster, asked))
}

#[tokio::test(flavor = "multi_thread")]
async fn two_silent_holders_are_named_until_one_returns() -> Result<()> {
    let (mut cluster, asked) = with_two_silent_holders().await?;
    assert_eq!(cluster.summary().await?, of(&[], &["n0"]));
    assert!(cluster.losses().await?.iter().all(|loss| covers(loss, asked) && loss.error.contains("do not answer")));
    cluster.start(1).await?;
    assert_eq!(cluster.summary().await?, of(&["on two"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_depends_on_the_last_of_them_and_its_removal_is_a_loss() -> Result<()> {
    let (cluster, _) = with_two_silent_holders().await?;
    assert!(!cluster.reader().depends_on(&name(0)).await?);
    cluster.remove(0)?;
    assert!(cluster.reader().depends_on(&name(1)).await? && !cluster.reader().depends_on(&name(2)).await?);
    cluster.remove(1)?;
    assert!(cluster.losses().await?.iter().any(|loss| loss.error.contains("were removed")));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loss_is_withdrawn_when_a_disk_that_seemed_lost_comes_back() -> Result<()> {
    let mut cluster = Cluster::of(7).await?;
    cluster.ask_and_mark(0, "found again").await?;
    cluster.take_images(0..3)?;
    cluster.restart(0..3, WIPE).await?;
    assert_eq!(cluster.summary().await?, of(&[], &["n0"]));
    cluster.restart(1..3, BACK_TO_IMAGE).await?;
    assert_eq!(cluster.summary().await?, of(&["found again"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_collector_that_misses_a_writer_stops_neither_it_nor_its_entries() -> Result<()> {
    let cluster = Cluster::new().await?;
    cluster.ask(0, "before").await?;
    cluster.cut(3, &[0]);
    cluster.log(3).collect().await?;
    cluster.ask(0, "after").await?;
    assert_eq!(cluster.summary().await?, of(&["before", "after"], &[]));
    cluster.archive_all().await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_cluster_on_the_archive_has_the_whole_log_and_names_what_had_not_reached_it() -> Result<()> {
    let old = Cluster::new().await?;
    old.ask(0, "archived").await?;
    assert_eq!(old.reader().back_up("admin").await?, []);
    query_log::restore(&old.archive.archive(), None).await?;
    let new = Cluster::on(old.archive.clone(), "  ").await?;
    assert_eq!(new.summary().await?, of(&["archived", "take a backup"], &["any"]));

    old.ask_and_mark(1, "too late").await?;
    assert_eq!(new.summary().await?, of(&["archived", "take a backup"], &["any", "n1"]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_lost_while_the_archive_is_gone_leaves_a_named_loss_however_often_it_is_restored()
-> Result<()> {
    for has_round in [false, true] {
        let old = Cluster::on(Memory::with_key(KEY), "   ").await?;
        if has_round {
            old.ask(0, "archived").await?;
            old.archive_all().await;
        }
        let (archive, image, asked) = (old.archive.clone(), old.archive.image(), Timestamp::now());
        archive.set(Fault::Gone);
        old.ask(0, "unmarked").await?;
        drop(old);
        assert!(query_log::take_over(&archive.archive()).await.is_err());

        // A copy, which the old nodes' last tasks cannot write to.
        let archive = Memory::with_key(KEY);
        archive.roll_back(&image);
        for _ in 0..2 {
            query_log::take_over(&archive.archive()).await?;
        }
        let (started, new) = (Timestamp::now(), Cluster::on(archive, "  ").await?);
        let losses = new.losses().await?;
        let [gap] = &losses[..] else { panic!("{losses:?}") };
        assert!(covers(gap, asked) && covers(gap, started) && gap.since.is_some() == has_round, "{gap:?}");
        new.ask(0, "later").await?;
        assert_eq!(new.losses().await?, losses);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_mark_of_a_writer_that_is_gone_is_a_named_loss() -> Result<()> {
    let (mut cluster, asked) = (Cluster::of(7).await?, Timestamp::now());
    cluster.ask_and_mark(0, "gone").await?;
    cluster.restart(0..3, WIPE).await?;
    for mark in cluster.archive.archive().list("query-log/marks").await? {
        cluster.archive.damage(&format!("query-log/marks/{mark}"));
    }
    let losses = cluster.losses().await?;
    assert!(losses.iter().any(|loss| covers(loss, asked)), "{losses:?}");
    Ok(())
}

async fn assert_false_alarm(cluster: Result<Cluster>) {
    let (requests, losses) = cluster.unwrap().summary().await.unwrap();
    assert_eq!(requests, ["kept"]);
    assert!(!losses.is_empty(), "no loss is named any more");
}

/// Voters that had answered while they were cut off from the archive would have left the same.
#[tokio::test(flavor = "multi_thread")]
async fn known_issue_most_voters_lose_their_disks_while_idle() {
    let wiped = async {
        let mut cluster = Cluster::of(3).await?;
        cluster.ask_and_archive("kept").await?;
        cluster.restart(0..2, WIPE).await.map(|()| cluster)
    };
    assert_false_alarm(wiped.await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn known_issue_a_restore_names_a_loss_though_all_was_archived() {
    let restored = async {
        let old = Cluster::of(3).await?;
        old.ask_and_archive("kept").await?;
        query_log::take_over(&old.archive.archive()).await?;
        Cluster::on(old.archive, "   ").await
    };
    assert_false_alarm(restored.await).await;
}

/// Those two could have answered once more without the third.
#[tokio::test(flavor = "multi_thread")]
async fn known_issue_a_writer_and_one_holder_are_lost_and_the_third_has_all() {
    let wiped = async {
        let mut cluster = Cluster::new().await?;
        cluster.ask_and_mark(0, "kept").await?;
        cluster.restart(0..2, WIPE).await.map(|()| cluster)
    };
    assert_false_alarm(wiped.await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_cluster_archives_its_last_entries_and_gives_its_successor_no_false_loss() -> Result<()> {
    let old = Cluster::of(3).await?;
    old.ask(0, "kept").await?;
    query_log::take_over(&old.archive.archive()).await?;
    old.nodes.values().for_each(|node| node.ledger.is_replaced.store(true, std::sync::atomic::Ordering::SeqCst));
    old.archive_all().await;
    let new = Cluster::on(old.archive.clone(), "   ").await?;
    assert_eq!(new.summary_of(|loss| !loss.is_routine()).await?, of(&["kept"], &[]));
    assert!(old.log(0).request("ana", "too late".into()).record(Err("refused".into())).await.is_err());
    assert!(old.log(0).collect().await.is_err_and(|error| error.to_string().contains("taken over")));
    assert_eq!(new.summary_of(|loss| !loss.is_routine()).await?, of(&["kept"], &[]));
    Ok(())
}
