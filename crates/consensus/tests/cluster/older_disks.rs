//! Older disks wait for the members that may have what they lack, wherever there is a sign of that.

use crate::conflicts::{await_all_stopped, has, mark_left_on_member_2_alone};
use crate::rig::{Cluster, eventually};
use consensus::{Keeping, StartError};
use ledger::{Ledger, Revision};
use net::Authority;
use std::time::Duration;

/// Longer than a start waits for silent members when nothing is in doubt.
const PAST_THE_GRACE: Duration = Duration::from_secs(9);

pub fn assert_waiting_for(cluster: &Cluster, n: usize, awaited: usize) {
    let problems = || cluster.node(n).ledger.vitals().heartbeat(Revision(0)).problems.concat();
    std::thread::sleep(PAST_THE_GRACE);
    assert!(cluster.try_read(n).is_none(), "it went on");
    eventually("it to say why", || problems().contains(cluster.name(awaited).as_str()).then_some(()));
}

#[test]
fn copied_folders_wait_for_the_last_voter_however_late_it_comes() {
    let (mut cluster, mark) = mark_left_on_member_2_alone(Cluster::put_back);
    [0, 1, 3, 4].into_iter().for_each(|n| cluster.start(n));
    assert_waiting_for(&cluster, 3, 2);
    cluster.start(2);
    (0..5).for_each(|n| cluster.assert_holds(n, &[mark]));

    // Once they have caught up they are copies no more, and four members are enough again.
    (0..2).for_each(|n| cluster.await_own_vote(n));
    (0..5).for_each(|n| cluster.kill(n));
    [0, 1, 3, 4].into_iter().for_each(|n| cluster.start(n));
    cluster.assert_holds(0, &[mark]);
}

#[test]
fn a_copy_is_trusted_only_if_the_operator_accepts_the_loss() {
    let (mut cluster, mark) = mark_left_on_member_2_alone(Cluster::put_back);
    [0, 1, 3, 4].into_iter().for_each(|n| cluster.start(n));
    assert!(matches!(consensus::trust_disk(&cluster.dir(0)), Err(StartError::Copy { .. })));
    [0, 1, 3, 4].into_iter().for_each(|n| consensus::trust_copy(&cluster.dir(n)).unwrap());
    assert!(!has(&cluster.read(0), mark));
}

#[test]
fn one_copied_folder_needs_no_fifth_voter() {
    let mut cluster = Cluster::running(5);
    cluster.kill(0);
    let (older, mark) = (cluster.back_up(0), cluster.write(1));
    (1..5).for_each(|n| cluster.kill(n));
    cluster.put_back(0, &older);
    (0..4).for_each(|n| cluster.start(n));
    cluster.assert_holds(0, &[mark]);
}

#[test]
fn a_copy_of_one_of_four_voters_gives_up_the_uncommitted_tail_of_one_that_answers_and_dies() {
    let mut cluster = Cluster::running(4);
    let mark = cluster.write(0);
    (0..4).for_each(|n| cluster.await_own_vote(n));
    let holder = cluster.stop_with_a_tail();
    let [copy, second, third] = [1, 2, 3].map(|step| (holder + step) % 4);
    cluster.put_back(copy, &cluster.back_up(copy));

    // The holder reaches only the copy, so it never gets past its own start to send its tail.
    let [common, apart] = [(); 2].map(|()| Authority::generate().unwrap());
    cluster.start_trusting(holder, &apart, [&common, &apart]);
    cluster.start_trusting(copy, &common, [&common, &apart]);
    [second, third].into_iter().for_each(|n| cluster.start_trusting(n, &common, [&common]));
    cluster.await_problem(copy, &format!("waiting for entries that {} has", cluster.name(holder)));
    cluster.kill(holder);
    cluster.assert_holds(copy, &[mark, cluster.write(copy)]);
}

/// Nothing tells these four disks from those of a cluster that lost its fifth voter in a power cut.
#[test]
#[should_panic(expected = "lacks mark")]
fn known_issue_two_disk_images_go_on_without_a_late_voter_if_no_node_remembers_more() {
    let (mut cluster, mark) = mark_left_on_member_2_alone(Cluster::roll_back_disk);
    [0, 1, 3, 4].into_iter().for_each(|n| cluster.start(n));
    cluster.assert_holds(0, &[mark]);
}

#[test]
#[should_panic(expected = "lacks mark")]
fn known_issue_a_loss_goes_unnoticed_if_every_node_goes_back() {
    let mut cluster = Cluster::running(1);
    cluster.kill(0);
    let older = cluster.back_up(0);
    cluster.start(0);
    let mark = cluster.write(0);
    cluster.roll_back_disk(0, &older);
    cluster.start(0);
    cluster.assert_holds(0, &[mark]);
}

/// Stops the cluster, and gives its members the disks that they had before a mark, which only a mirror remembers.
fn mark_remembered_by_a_stopped_mirror(cluster: &mut Cluster, older: std::ops::Range<usize>) -> (usize, u64) {
    let mirror = cluster.add(false);
    older.clone().for_each(|n| cluster.kill(n));
    let images: Vec<_> = older.clone().map(|n| cluster.back_up(n)).collect();
    older.clone().chain([mirror]).for_each(|n| cluster.start(n));
    let mark = cluster.write(mirror);
    cluster.await_noted(mirror);
    cluster.up().into_iter().for_each(|n| cluster.kill(n));
    older.zip(images).for_each(|(n, image)| cluster.roll_back_disk(n, &image));
    (mirror, mark)
}

#[test]
fn disk_images_wait_for_the_last_voter_if_a_restarted_node_remembers_more_than_they_have() {
    let mut cluster = Cluster::running(5);
    let (mirror, mark) = mark_remembered_by_a_stopped_mirror(&mut cluster, 0..4);
    [mirror, 0, 1, 2, 3].into_iter().for_each(|n| cluster.start(n));
    assert_waiting_for(&cluster, 0, 4);
    cluster.start(4);
    // Member 4 need not have been among the three that acknowledged the mark.
    let ledger = &cluster.node(mirror).ledger;
    let view =
        eventually("an outcome", || ledger.conflict().map(|_| None).or_else(|| cluster.try_read(mirror).map(Some)));
    assert!(view.is_none_or(|view| has(&view, mark)));
}

#[test]
fn a_restarted_node_stops_a_ledger_that_has_gone_back_until_an_operator_keeps_that() {
    let mut cluster = Cluster::running(3);
    let (mirror, lost) = mark_remembered_by_a_stopped_mirror(&mut cluster, 0..3);
    (0..3).for_each(|n| cluster.start(n));
    let later = cluster.write(0);
    // The others alone may have acknowledged it, and their logs will be discarded.
    cluster.await_own_vote(0);
    cluster.start(mirror);
    await_all_stopped(&cluster);
    // A store neither writes nor deletes before its node has registered.
    assert_eq!(cluster.node(mirror).ledger.vitals().incarnation().0, 0);

    (0..4).for_each(|n| cluster.kill(n));
    (1..3).for_each(|n| drop(cluster.stopped(n, async |member| member.discard()).unwrap()));
    cluster.stopped(0, async |member| member.keep(Keeping::default()).await).unwrap();
    (0..4).for_each(|n| cluster.start(n));
    cluster.assert_holds(mirror, &[later, cluster.write(mirror)]);
    assert!(!has(&cluster.read(mirror), lost));
}

/// Grows a cluster to `total` voters, commits a mark, and gives the founders the disks that they had before.
fn founders_that_know_no_newer_voter(founders: usize, total: usize) -> (Cluster, u64) {
    let mut cluster = Cluster::running(founders);
    (0..founders).for_each(|n| cluster.kill(n));
    let images: Vec<_> = (0..founders).map(|n| cluster.back_up(n)).collect();
    (founders..total).for_each(|_| _ = cluster.add(true));
    (0..total).for_each(|n| cluster.start(n));
    (0..total).for_each(|n| cluster.await_voters(n, &Vec::from_iter(0..total)));
    let mark = cluster.write(0);
    (founders..total).for_each(|n| cluster.await_own_vote(n));
    (0..founders).for_each(|n| cluster.kill(n));
    (0..founders).for_each(|n| cluster.roll_back_disk(n, &images[n]));
    (cluster, mark)
}

#[test]
fn older_disks_heed_voters_that_joined_after_them_and_start_seconds_later() {
    let (mut cluster, mark) = founders_that_know_no_newer_voter(3, 5);
    (3..5).for_each(|n| cluster.kill(n));
    (0..3).for_each(|n| cluster.start(n));
    std::thread::sleep(Duration::from_secs(2));
    (3..5).for_each(|n| cluster.start(n));
    eventually("an outcome", || cluster.try_read(0).map(drop).or(cluster.node(0).ledger.conflict().map(drop)));
    assert_eq!(cluster.node(0).ledger.conflict(), None);
    (0..5).for_each(|n| cluster.assert_holds(n, &[mark]));
}

#[test]
fn a_disk_from_when_there_was_one_voter_heeds_the_running_voters() {
    let (mut cluster, mark) = founders_that_know_no_newer_voter(1, 3);
    cluster.start(0);
    eventually("an outcome", || cluster.try_read(0).map(drop).or(cluster.node(0).ledger.conflict().map(drop)));
    assert_eq!(cluster.node(0).ledger.conflict(), None);
    cluster.assert_holds(0, &[mark]);
}

#[test]
fn a_loss_that_starting_members_were_told_of_stops_them_before_any_read_though_the_witness_is_gone() {
    let mut cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.kill(n));
    let older = [0, 1, 2].map(|n| cluster.back_up(n));
    (0..3).for_each(|n| cluster.start(n));
    cluster.await_noted(0);
    (0..3).for_each(|n| cluster.kill(n));
    let note = std::fs::read(cluster.witness(0)).unwrap();
    (0..3).for_each(|n| cluster.put_back(n, &older[n]));
    std::fs::write(cluster.witness(0), note).unwrap();

    (0..2).for_each(|n| cluster.start(n));
    let problems = || cluster.node(1).ledger.vitals().heartbeat(Revision(0)).problems.concat();
    eventually("member 0 to have answered", || problems().contains("waiting for n2").then_some(()));
    cluster.put_back(0, &older[0]);
    [0, 2].into_iter().for_each(|n| cluster.start(n));
    eventually("the conflict", || {
        assert!(cluster.try_read(2).is_none(), "it answered");
        cluster.node(2).ledger.conflict().map(drop)
    });
}

#[test]
fn a_ledger_from_before_an_earlier_choice_can_be_kept_too() {
    let mut cluster = Cluster::running(1);
    let (first, mirror) = (cluster.write(0), cluster.add(false));
    cluster.kill(0);
    let older = cluster.back_up(0);
    (0..2).for_each(|n| cluster.start(n));
    for _ in 0..2 {
        cluster.await_noted(mirror);
        (0..2).for_each(|n| cluster.kill(n));
        cluster.put_back(0, &older);
        (0..2).for_each(|n| cluster.start(n));
        await_all_stopped(&cluster);
        (0..2).for_each(|n| cluster.kill(n));
        cluster.stopped(0, async |member| member.keep(Keeping::default()).await).unwrap();
        (0..2).for_each(|n| cluster.start(n));
        eventually("a read", || {
            assert_eq!(cluster.node(mirror).ledger.conflict(), None);
            cluster.try_read(mirror)
        });
        cluster.assert_holds(mirror, &[first]);
    }
}
