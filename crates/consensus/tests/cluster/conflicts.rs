//! The archive and the disks go back together. A node that remembers more stops the cluster, until an operator chooses.

use crate::older_disks::{put_all_back, take_images};
use crate::rig::{Cluster, eventually, has};
use archive::Fault;
use consensus::Halt;
use ledger::{Generation, Ledger, LedgerError, Mark};

fn await_all_stopped(cluster: &Cluster) {
    for node in cluster.up().into_iter().map(|n| cluster.node(n)) {
        let halt = eventually("the conflict to be known", || node.ledger.halt());
        assert!(matches!(halt, Halt::Conflict { .. }));
        assert_eq!(node.block_on(node.ledger.confirmed_view()).err(), Some(LedgerError::Unavailable(halt.to_string())));
    }
}

/// Member 2 alone has the first mark, and the others have gone on to the second. All are stopped.
fn two_histories() -> (Cluster, [u64; 2]) {
    let mut cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    cluster.kill_all();
    let (images, archive) = ([0, 1].map(|n| cluster.back_up(n)), cluster.archive.image());
    cluster.start_all(0..3);
    cluster.await_own_vote(2);
    let lost = cluster.write(2);
    cluster.await_own_vote(2);
    cluster.kill_all();
    put_all_back(&mut cluster, &images);
    cluster.archive.roll_back(&archive);
    cluster.start_all(0..2);
    let later = cluster.write(0);
    // A restart does not make it go away.
    for _ in 0..2 {
        cluster.start(2);
        await_all_stopped(&cluster);
        cluster.kill_all();
        cluster.start_all(0..2);
        cluster.write(0);
    }
    cluster.kill_all();
    (cluster, [lost, later])
}

#[test]
fn a_member_that_remembers_more_than_the_record_stops_every_node_until_either_ledger_is_kept() {
    for (kept, holds) in [(2, [true, false]), (0, [false, true])] {
        let (mut cluster, marks) = two_histories();
        let versions = [0, 2].map(|n| cluster.stopped(n, async |member| member.state.funds.version));
        cluster.stopped(kept, async |member| {
            assert_eq!((marks.map(|mark| has(&member.state, mark)), member.agrees_with_record), (holds, kept == 0));
            member.keep("first", false).await.unwrap();
        });
        cluster.start_all(0..3);
        (0..3).for_each(|n| cluster.await_voters(n, &[0, 1, 2]));
        let view = cluster.read(1);
        assert_eq!(marks.map(|mark| has(&view, mark)), holds);
        assert!(view.is_restoring(), "the other ledger may have shown a higher W");
        cluster.write(1);
        assert!(versions.iter().all(|&version| cluster.read(1).funds.version > version));
    }
}

#[test]
fn a_ledger_that_is_given_up_stays_on_its_disk() {
    let (mut cluster, [lost, _]) = two_histories();
    cluster.stopped(0, async |member| member.keep("first", false).await.unwrap());
    cluster.start_all(0..3);
    (0..3).for_each(|n| cluster.await_voters(n, &[0, 1, 2]));
    cluster.await_own_vote(2);
    cluster.kill_all();
    assert!(!cluster.stopped(2, async |member| has(&member.state, lost)));
    let dir = cluster.dir(2);
    std::fs::rename(dir.join("raft"), dir.join("chosen")).unwrap();
    std::fs::rename(dir.join("raft.discarded.1"), dir.join("raft")).unwrap();
    assert!(cluster.stopped(2, async |member| has(&member.state, lost)));
}

#[test]
fn a_member_that_remembers_entries_past_the_end_of_the_record_stops_every_node_too() {
    let mut cluster = Cluster::running(3);
    let (images, archive) = (take_images::<3>(&mut cluster), cluster.archive.image());
    (0..100).for_each(|_| _ = cluster.write(2));
    cluster.await_own_vote(2);
    cluster.kill_all();
    put_all_back(&mut cluster, &images[..2]);
    cluster.archive.roll_back(&archive);
    cluster.start_all(0..2);
    cluster.write(0);
    cluster.start(2);
    await_all_stopped(&cluster);
}

#[test]
fn a_member_that_remembers_more_keeps_its_log_until_it_reaches_the_archive() {
    let (mut cluster, [lost, _]) = two_histories();
    cluster.start_all(0..2);
    // This makes the other history the longer one.
    (0..20).for_each(|_| _ = cluster.write(0));
    cluster.archive_of(2).set(Fault::Gone);
    cluster.start(2);
    eventually("it to say why it waits", || {
        let member = &cluster.node(2).ledger;
        assert!(!member.has_joined(), "it has given up its log");
        member.vitals().problem("ledger").filter(|it| it.contains("cannot start: the archive"))
    });
    cluster.archive_of(2).set(Fault::None);
    await_all_stopped(&cluster);
    cluster.kill_all();
    assert!(cluster.stopped(2, async |member| has(&member.state, lost)));
}

#[test]
fn a_mirror_that_kept_running_notices_that_the_archive_and_every_member_went_back() {
    let mut cluster = Cluster::running(3);
    let images = take_images::<3>(&mut cluster);
    let (archive, mirror) = (cluster.archive.image(), cluster.add(false));
    cluster.start(mirror);
    cluster.write(mirror);
    put_all_back(&mut cluster, &images);
    cluster.archive.roll_back(&archive);
    cluster.start_all(0..3);
    await_all_stopped(&cluster);
}

/// Gives that mirror, the mark that the others have lost, and one that they have gone on to.
fn only_a_stopped_mirror_remembers() -> (Cluster, usize, [u64; 2]) {
    let mut cluster = Cluster::running(3);
    let images = take_images::<3>(&mut cluster);
    let (archive, mirror) = (cluster.archive.image(), cluster.add(false));
    cluster.start(mirror);
    let lost = cluster.write(mirror);
    let (note, seen) = (cluster.dir(mirror).join("remembered"), cluster.read(mirror).record.head.number);
    let noted = || postcard::from_bytes::<(String, Generation, Mark)>(&std::fs::read(&note).ok()?).ok();
    eventually("the mirror's note", || noted().filter(|(.., mark)| mark.number >= seen));
    cluster.kill_all();
    put_all_back(&mut cluster, &images);
    cluster.archive.roll_back(&archive);
    cluster.start_all(0..3);
    let later = cluster.write(0);
    cluster.await_own_vote(0);
    (cluster, mirror, [lost, later])
}

#[test]
fn a_mirror_that_has_restarted_notices_that_too_until_a_ledger_is_kept() {
    for fault in [Fault::None, Fault::Gone] {
        let (mut cluster, mirror, [lost, later]) = only_a_stopped_mirror_remembers();

        // Without the archive it goes on, and looks later.
        cluster.archive_of(mirror).set(fault);
        cluster.start(mirror);
        if matches!(fault, Fault::Gone) {
            cluster.assert_holds(mirror, &[later]);
            cluster.archive_of(mirror).set(Fault::None);
            await_all_stopped(&cluster);
        } else {
            await_all_stopped(&cluster);
            assert_eq!(cluster.node(mirror).ledger.view().revision.0, 0, "its store could delete files");
        }

        cluster.kill_all();
        cluster.stopped(0, async |member| member.keep("first", true).await).unwrap();
        cluster.start_all(0..4);
        cluster.assert_holds(mirror, &[later, cluster.write(mirror)]);
        assert!(!has(&cluster.read(mirror), lost));
    }
}

#[test]
fn keeping_a_member_that_is_only_behind_the_record_loses_nothing() {
    let mut cluster = Cluster::running(3);
    cluster.await_own_vote(2);
    cluster.kill(2);
    let mark = cluster.write(0);
    cluster.kill_all();
    cluster.stopped(2, async |member| member.keep("first", true).await).unwrap();
    cluster.start(2);
    cluster.assert_holds(2, &[mark]);
    assert!(!cluster.read(2).is_restoring());
}

#[test]
fn a_mirror_that_cannot_read_its_note_says_so_and_checks_it_once_it_can() {
    let (mut cluster, mirror, [_, later]) = only_a_stopped_mirror_remembers();
    let (note, aside) = (cluster.dir(mirror).join("remembered"), cluster.dir(mirror).join("aside"));
    std::fs::rename(&note, &aside).and_then(|()| std::os::unix::fs::symlink(&note, &note)).unwrap();
    cluster.start(mirror);
    cluster.assert_holds(mirror, &[later]);
    assert!(cluster.node(mirror).ledger.vitals().problem("remembered").is_some());
    std::fs::rename(aside, note).unwrap();
    await_all_stopped(&cluster);
}

#[test]
fn the_last_choice_of_a_ledger_is_the_one_that_is_kept() {
    for (choices, holds) in [(&[2, 0][..], [false, true]), (&[0, 2], [true, false]), (&[2, 0, 2, 2], [true, false])] {
        let (mut cluster, marks) = two_histories();
        choices.iter().for_each(|&n| cluster.stopped(n, async |member| member.keep("first", true).await).unwrap());
        cluster.start_all(0..3);
        (0..3).for_each(|n| cluster.await_voters(n, &[0, 1, 2]));
        assert_eq!(marks.map(|mark| has(&cluster.read(1), mark)), holds, "{choices:?}");
    }
}

#[test]
fn a_minority_that_is_trusted_without_the_record_reuses_no_version_and_shows_no_lower_w() {
    let mut cluster = Cluster::running(3);
    let archive = cluster.archive.image();
    cluster.await_own_vote(2);
    cluster.await_own_vote(2);
    cluster.kill(2);
    cluster.write(0);
    let shown = cluster.read(0).funds.version;
    cluster.kill_all();
    cluster.archive.roll_back(&archive);
    consensus::trust_disk(&cluster.dir(2)).unwrap();
    cluster.start(2);
    cluster.write(2);
    let view = cluster.read(2);
    assert!(view.funds.version > shown && view.is_restoring());
    cluster.start(0);
    await_all_stopped(&cluster);
}

#[test]
fn outside_the_fault_model_changes_are_lost_unnoticed_if_every_disk_goes_back_with_the_archive() {
    let (cluster, _, marks) = only_a_stopped_mirror_remembers();
    let view = cluster.read(0);
    assert_eq!(marks.map(|mark| has(&view, mark)), [false, true]);
}
