//! Restarts with whole, older, empty and damaged disks.

use crate::rig::{Cluster, eventually};
use consensus::StartError;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::fs;

/// Of five members, only 0, 1 and 2 acknowledge a mark. Then all are stopped, and 2 gets a disk from before the mark.
fn mark_forgotten_by_member_2() -> (Cluster, u64) {
    let mut cluster = Cluster::running(5);
    cluster.kill(2);
    let older = cluster.back_up(2);
    cluster.start(2);
    cluster.await_own_vote(2);
    [3, 4].into_iter().for_each(|n| cluster.kill(n));
    let mark = cluster.write(2);
    (0..3).for_each(|n| cluster.kill(n));
    cluster.put_back(2, &older);
    (cluster, mark)
}

#[test]
fn a_majority_that_includes_an_older_disk_waits_for_one_more_and_loses_nothing() {
    let (mut cluster, mark) = mark_forgotten_by_member_2();
    (2..5).for_each(|n| cluster.start(n));
    assert!(cluster.try_read(3).is_none());
    cluster.start(1);
    (1..5).for_each(|n| cluster.assert_holds(n, &[mark]));
}

/// What the rule is there to prevent, and why only an operator may waive it.
#[test]
fn trusting_an_older_disk_does_lose_what_it_forgot() {
    let (mut cluster, mark) = mark_forgotten_by_member_2();
    (2..5).for_each(|n| cluster.start(n));
    (2..5).for_each(|n| consensus::trust_copy(&cluster.dir(n)).unwrap());
    let view = cluster.read(3);
    assert!(view.funds.get(&mark.to_string(), view.funds.version).is_none());
}

#[test]
fn an_older_disk_does_not_help_running_members_that_are_behind_to_elect_one_of_their_own() {
    let mut cluster = Cluster::running(3);
    cluster.kill(1);
    let older = cluster.back_up(1);
    cluster.start(1);
    cluster.await_own_vote(1);
    cluster.kill(2);
    let mark = cluster.write(1);
    (0..2).for_each(|n| cluster.kill(n));
    cluster.put_back(1, &older);
    (0..3).for_each(|n| cluster.start(n));
    // Member 0 may go at any point of the others' recovery. They then hold the mark, or must not serve.
    std::thread::sleep(std::time::Duration::from_millis(200));
    cluster.kill(0);
    if cluster.try_read(2).is_none() {
        cluster.start(0);
    }
    cluster.assert_holds(2, &[mark]);
}

#[test]
fn three_members_with_one_dead_restart_on_the_operators_word() {
    let mut cluster = Cluster::running(3);
    cluster.kill(2);
    let mark = cluster.write(0);
    cluster.kill(1);
    cluster.start(1);
    assert!(cluster.try_read(0).is_none());
    consensus::trust_disk(&cluster.dir(1)).unwrap();
    cluster.assert_holds(1, &[mark]);
}

#[test]
fn five_members_restart_one_by_one_and_all_at_once_with_one_dead() {
    let mut cluster = Cluster::running(5);
    let mut marks = vec![cluster.write(4)];
    cluster.kill(4);
    for n in 0..4 {
        cluster.kill(n);
        marks.push(cluster.write((n + 1) % 4));
        cluster.start(n);
        cluster.await_own_vote(n);
    }
    (0..4).for_each(|n| cluster.kill(n));
    (0..4).for_each(|n| cluster.start(n));
    (0..4).for_each(|n| cluster.assert_holds(n, &marks));
}

#[test]
fn every_member_in_turn_is_wiped_and_becomes_a_voter_again() {
    let mut cluster = Cluster::running(3);
    let mut marks = Vec::new();
    for n in 0..3 {
        marks.push(cluster.write(n));
        cluster.wipe(n);
        cluster.start(n);
        cluster.await_voters(n, &[0, 1, 2]);
    }
    (0..3).for_each(|n| cluster.assert_holds(n, &marks));
}

#[test]
fn a_total_restart_tolerates_one_empty_disk_of_three_and_not_two() {
    let mut cluster = Cluster::running(3);
    let mark = cluster.write(0);
    (0..3).for_each(|n| cluster.kill(n));
    cluster.wipe(0);
    (0..3).for_each(|n| cluster.start(n));
    cluster.await_voters(0, &[0, 1, 2]);
    cluster.assert_holds(0, &[mark, cluster.write(0)]);

    (0..3).for_each(|n| cluster.kill(n));
    (0..2).for_each(|n| cluster.wipe(n));
    (0..3).for_each(|n| cluster.start(n));
    assert!(cluster.try_read(0).is_none());
}

#[test]
fn a_disk_from_before_init_ran_or_before_a_wipe_rejoins() {
    let mut cluster = Cluster::init(3);
    let never_started = cluster.back_up(0);
    (0..3).for_each(|n| cluster.start(n));
    let mut marks = vec![cluster.write(0)];
    cluster.put_back(0, &never_started);
    cluster.start(0);
    marks.push(cluster.write(0));

    cluster.wipe(0);
    cluster.start(0);
    cluster.await_voters(0, &[0, 1, 2]);
    cluster.put_back(0, &never_started);
    cluster.start(0);
    marks.push(cluster.write(0));
    cluster.await_own_vote(0);
    cluster.kill(1);
    marks.push(cluster.write(0));
    cluster.assert_holds(2, &marks);
}

#[test]
fn a_damaged_log_is_set_aside_and_its_member_rejoins() {
    let mut cluster = Cluster::running(3);
    let mark = cluster.write(0);
    cluster.assert_holds(2, &[mark]);
    cluster.kill(2);
    let copy = cluster.back_up(2);
    let path = copy.join("raft/log.redb");
    let mut bytes = fs::read(&path).unwrap();
    bytes.iter_mut().skip(4096).step_by(61).for_each(|byte| *byte ^= 4);
    fs::write(path, bytes).unwrap();
    cluster.put_back(2, &copy);
    cluster.start(2);
    eventually("the files are set aside", || cluster.dir(2).join("raft.damaged.1").exists().then_some(()));
    cluster.await_voters(2, &[0, 1, 2]);
    cluster.assert_holds(2, &[mark]);
}

#[test]
fn a_folder_of_another_format_or_with_no_ledger_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    assert!(matches!(consensus::trust_disk(dir.path()), Err(StartError::Empty { .. })));
    fs::write(dir.path().join("format-99"), "").unwrap();
    assert!(matches!(consensus::mark_founder(dir.path()), Err(StartError::Format { found, .. }) if found == "99"));
}

#[test]
fn a_folder_of_the_first_format_is_marked_so_that_an_older_version_refuses_it() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("format-1"), "").unwrap();
    consensus::mark_founder(dir.path()).unwrap();
    assert_eq!(["format-1", "format-5"].map(|mark| dir.path().join(mark).exists()), [false, true]);
}

#[test]
fn random_crashes_with_one_bad_disk_at_a_time_lose_no_acknowledged_write() {
    let mut random = StdRng::seed_from_u64(7);
    let mut cluster = Cluster::running(5);
    let mut marks = Vec::new();
    for _ in 0..12 {
        let (victim, other) = (random.random_range(0..5), random.random_range(0..5));
        cluster.kill(victim);
        let older = cluster.back_up(victim);
        cluster.start(victim);
        cluster.await_own_vote(victim);
        cluster.kill(other);
        marks.push(cluster.write((other + 1) % 5));
        match random.random_range(0..3) {
            0 => cluster.wipe(victim),
            1 => cluster.put_back(victim, &older),
            _ => (0..5).for_each(|n| cluster.kill(n)),
        }
        let up = cluster.up();
        (0..5).filter(|n| !up.contains(n)).for_each(|n| cluster.start(n));
        marks.push(cluster.write(victim));
        (0..5).for_each(|n| cluster.await_own_vote(n));
        cluster.assert_holds(other, &marks);
    }
}
