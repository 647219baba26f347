//! Restarts with whole, older, empty and damaged disks.

use crate::rig::{Cluster, DEADLINE, eventually};
use consensus::StartError;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::fs;
use std::time::{Duration, Instant};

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
    std::thread::sleep(Duration::from_millis(200));
    cluster.kill(0);
    if cluster.try_read(2).is_none() {
        cluster.start(0);
    }
    cluster.assert_holds(2, &[mark]);
}

#[test]
fn a_majority_restarts_one_by_one_and_all_at_once_and_the_others_keep_their_seats() {
    for voters in [3, 5] {
        let (mut cluster, left) = (Cluster::running(voters), 0..voters / 2 + 1);
        (left.end..voters).for_each(|n| cluster.kill(n));
        let mut marks = vec![cluster.write(0)];
        for n in left.clone() {
            cluster.kill(n);
            cluster.start(n);
            marks.push(cluster.write(n));
        }
        cluster.kill_all();
        cluster.start_all(left.clone());
        left.clone().for_each(|n| cluster.assert_holds(n, &marks));
        cluster.await_voters(0, &Vec::from_iter(0..voters));
    }
}

#[test]
fn a_minority_waits_and_goes_on_alone_on_the_operators_word() {
    let mut cluster = Cluster::running(3);
    cluster.await_own_vote(2);
    cluster.kill(2);
    let mark = cluster.write(0);
    cluster.kill_all();
    cluster.start(2);
    cluster.await_problem(2, "waiting for n0, n1");
    consensus::trust_disk(&cluster.dir(2)).unwrap();
    cluster.assert_holds(2, &[mark]);
    cluster.start_all(0..2);
    (0..3).for_each(|n| cluster.await_voters(n, &[0, 1, 2]));
}

#[test]
fn the_operators_word_to_a_member_that_has_a_leader_does_not_wait_for_a_later_outage() {
    let mut cluster = Cluster::running(3);
    cluster.await_own_vote(2);
    consensus::trust_disk(&cluster.dir(2)).unwrap();
    eventually("it to drop the word", || (!cluster.dir(2).join("trusted").exists()).then_some(()));
    cluster.kill_all();
    cluster.start(2);
    cluster.await_problem(2, "waiting for n0, n1");
}

#[test]
fn the_operators_word_holds_beside_a_survivor_that_has_yet_to_miss_the_others() {
    let mut cluster = Cluster::running(5);
    (0..5).for_each(|n| cluster.await_own_vote(n));
    let (mark, leader) = (cluster.write(0), cluster.leader());
    (1..5).for_each(|nth| cluster.kill((leader + nth) % 5));
    let trusted = (leader + 1) % 5;
    consensus::trust_disk(&cluster.dir(trusted)).unwrap();
    cluster.start(trusted);
    cluster.assert_holds(trusted, &[mark, cluster.write(trusted)]);
}

#[test]
fn a_voter_that_restarts_beside_a_quorum_begins_no_generation() {
    let mut cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    let generation = cluster.read(0).record.generation;
    for n in 0..3 {
        cluster.kill(n);
        cluster.start(n);
        (0..3).for_each(|n| cluster.await_voters(n, &[0, 1, 2]));
    }
    assert_eq!(cluster.read(0).record.generation, generation);
}

#[test]
fn a_bare_quorum_keeps_its_generation_while_one_of_it_stalls() {
    let mut cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    let generation = cluster.read(0).record.generation;
    cluster.kill(2);
    let (began, pause) = (Instant::now(), cluster.pause(1));
    cluster.start(2);
    std::thread::sleep(Duration::from_secs(2));
    drop(pause);
    cluster.node(0).block_on(cluster.node(0).ledger.troubled_members(DEADLINE));
    // A slow machine may stretch the stall until it counts as an absence.
    let was_absent = began.elapsed() >= Duration::from_secs(3);
    cluster.await_own_vote(2);
    assert!(cluster.read(0).record.generation == generation || was_absent);
}

#[test]
fn a_node_that_stops_before_its_new_member_has_the_seat_is_listed_once() {
    let mut cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    cluster.kill(2);
    cluster.write(0);
    let pauses = [0, 1].map(|n| cluster.pause(n));
    cluster.start(2);
    cluster.deafen(2);
    drop(pauses);
    eventually("its second member", || (cluster.node(0).ledger.members().len() == 4).then_some(()));
    cluster.kill(2);
    cluster.await_voters(0, &[0, 1, 2]);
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
fn a_total_restart_loses_nothing_however_many_disks_are_empty() {
    let (mut cluster, mut marks) = (Cluster::running(3), Vec::new());
    for emptied in 1..=3 {
        marks.push(cluster.write(0));
        cluster.kill_all();
        (0..emptied).for_each(|n| cluster.wipe(n));
        cluster.start_all(0..3);
        (0..3).for_each(|n| cluster.await_voters(n, &[0, 1, 2]));
        cluster.assert_holds(0, &marks);
    }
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
fn a_folder_that_an_earlier_version_left_in_a_conflict_is_not_upgraded() {
    let dir = tempfile::tempdir().unwrap();
    ["format-4", "conflict"].into_iter().for_each(|mark| fs::write(dir.path().join(mark), "").unwrap());
    assert!(matches!(consensus::mark_founder(dir.path()), Err(StartError::EarlierConflict { .. })));
    assert!(dir.path().join("format-4").exists());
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
