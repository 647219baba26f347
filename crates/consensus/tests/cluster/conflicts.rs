//! Several older disks at once: nothing is lost, or else the cluster stops until an operator chooses a log.

use crate::replication::outrun_the_log;
use crate::rig::{Cluster, DEADLINE, eventually};
use consensus::{Keeping, StartError};
use ledger::{Command, Ledger, LedgerError, View};
use std::{path::Path, time::Duration};

/// Of five members, only 0, 1 and 2 acknowledge a mark. Then all are stopped, and 0 and 1 get disks from before it.
pub fn mark_left_on_member_2_alone(restore: fn(&mut Cluster, usize, &Path)) -> (Cluster, u64) {
    let mut cluster = Cluster::running(5);
    (0..2).for_each(|n| cluster.kill(n));
    let older = [0, 1].map(|n| cluster.back_up(n));
    (0..2).for_each(|n| cluster.start(n));
    (0..2).for_each(|n| cluster.await_own_vote(n));
    (3..5).for_each(|n| cluster.kill(n));
    let mark = cluster.write(2);
    // The next entry carries the commit index to the disk.
    cluster.write(2);
    (0..3).for_each(|n| cluster.kill(n));
    (0..2).for_each(|n| restore(&mut cluster, n, &older[n]));
    (cluster, mark)
}

pub fn has(view: &View, mark: u64) -> bool {
    view.funds.get(&mark.to_string(), view.funds.version).is_some()
}

pub fn await_all_stopped(cluster: &Cluster) {
    for node in cluster.up().into_iter().map(|n| cluster.node(n)) {
        let reason = eventually("the conflict to be known", || node.ledger.conflict()).to_string();
        assert_eq!(node.block_on(node.ledger.confirmed_view()).err(), Some(LedgerError::Unavailable(reason)));
    }
}

/// Stops every node, keeps one member's log, and starts them all.
fn resolve(cluster: &mut Cluster, kept: usize) {
    let nodes = cluster.up();
    nodes.iter().for_each(|&n| cluster.kill(n));
    for n in (0..5).filter(|&n| n != kept) {
        let moved = cluster.stopped(n, async |member| member.discard()).unwrap();
        assert!(moved.join("log.redb").exists());
    }
    cluster.stopped(kept, async |member| member.keep(Keeping::default()).await).unwrap();
    nodes.iter().for_each(|&n| cluster.start(n));
    (0..5).for_each(|n| cluster.await_voters(n, &[0, 1, 2, 3, 4]));
}

#[test]
fn two_older_disks_lose_nothing_if_the_member_with_the_entries_comes_seconds_later() {
    let (mut cluster, mark) = mark_left_on_member_2_alone(Cluster::roll_back_disk);
    [0, 1, 3, 4].into_iter().for_each(|n| cluster.start(n));
    std::thread::sleep(Duration::from_secs(4));
    cluster.start(2);
    (0..5).for_each(|n| cluster.assert_holds(n, &[mark]));
}

#[test]
fn a_member_that_brings_lost_entries_too_late_stops_every_node_until_its_log_is_kept() {
    let (mut cluster, lost) = mark_left_on_member_2_alone(Cluster::roll_back_disk);
    let mirror = cluster.add(false);
    [0, 1, 3, 4, mirror].into_iter().for_each(|n| cluster.start(n));
    let later = cluster.write(mirror);
    cluster.await_own_vote(0);
    cluster.start(2);
    await_all_stopped(&cluster);

    // A restart does not make it go away, even without the member that found it.
    (0..6).for_each(|n| cluster.kill(n));
    for (n, holds) in [(2, [true, false]), (0, [false, true])] {
        let state = cluster.stopped(n, async |mut member| member.state().await).unwrap();
        assert_eq!([lost, later].map(|mark| has(&state, mark)), holds);
    }
    [0, 1, 3, 4, mirror].into_iter().for_each(|n| cluster.start(n));
    await_all_stopped(&cluster);
    cluster.start(2);

    resolve(&mut cluster, 2);
    let next = cluster.write(mirror);
    (0..6).for_each(|n| cluster.assert_holds(n, &[lost, next]));
    assert!(cluster.read(mirror).is_restoring(), "the other ledger may have shown a higher W");
}

#[test]
fn the_one_member_whose_disk_is_left_goes_on_if_the_operator_accepts_the_loss() {
    let mut cluster = Cluster::running(3);
    let mirror = cluster.add(false);
    cluster.start(mirror);
    let kept = cluster.write(2);
    cluster.await_own_vote(2);
    cluster.kill(2);
    let lost = cluster.write(mirror);
    [0, 1, mirror].into_iter().for_each(|n| cluster.kill(n));
    (0..2).for_each(|n| cluster.wipe(n));

    let keeping = Keeping { accept_loss: true, allow_lower_watermark: true };
    cluster.stopped(2, async |member| member.keep(keeping).await).unwrap();
    (0..4).for_each(|n| cluster.start(n));
    (0..3).for_each(|n| cluster.await_voters(n, &[0, 1, 2]));
    let next = cluster.write(mirror);
    (0..4).for_each(|n| cluster.assert_holds(n, &[kept, next]));
    assert!(!has(&cluster.read(0), lost) && !cluster.read(0).is_restoring());
}

#[test]
fn a_conflict_is_found_after_the_entries_were_purged_and_the_majority_s_log_can_be_kept() {
    let (mut cluster, lost) = mark_left_on_member_2_alone(Cluster::roll_back_disk);
    [0, 1, 3, 4].into_iter().for_each(|n| cluster.start(n));
    let later = cluster.write(0);
    cluster.await_own_vote(0);
    outrun_the_log(&cluster);
    cluster.start(2);
    await_all_stopped(&cluster);
    assert!(!cluster.dir(2).join("raft/snapshot").exists(), "a snapshot replaced the only copy of the lost entries");

    resolve(&mut cluster, 0);
    cluster.assert_holds(2, &[later]);
    assert!(!has(&cluster.read(2), lost));
}

#[test]
fn a_mirror_that_kept_running_notices_that_every_member_went_back() {
    let mut cluster = Cluster::running(3);
    let mirror = cluster.add(false);
    cluster.start(mirror);
    (0..3).for_each(|n| cluster.kill(n));
    let older = [0, 1, 2].map(|n| cluster.back_up(n));
    (0..3).for_each(|n| cluster.start(n));
    cluster.write(mirror);
    (0..3).for_each(|n| cluster.kill(n));
    (0..3).for_each(|n| cluster.put_back(n, &older[n]));
    (0..3).for_each(|n| cluster.start(n));
    await_all_stopped(&cluster);
}

#[test]
fn an_uncommitted_tail_is_overwritten_without_an_alarm_and_blocks_no_election() {
    let mut cluster = Cluster::running(5);
    let (first, leader) = (cluster.write(0), cluster.leader());
    let others: Vec<usize> = (0..5).filter(|&n| n != leader).collect();
    others.iter().for_each(|&n| cluster.kill(n));
    let node = cluster.node(leader);
    let tail = node.ledger.submit(Command::ImportFunds([("7".into(), Vec::new())].into()));
    node.block_on(async { tokio::time::timeout(Duration::from_millis(500), tail).await }).unwrap_err();
    cluster.kill(leader);
    assert!(matches!(
        cluster.stopped(leader, async |member| member.keep(Keeping::default()).await),
        Err(StartError::NoConflict { .. })
    ));

    others.iter().for_each(|&n| cluster.start(n));
    let second = cluster.write(others[0]);
    cluster.start(leader);
    cluster.await_own_vote(leader);
    (0..5).for_each(|n| cluster.assert_holds(n, &[first, second]));
    assert!(!has(&cluster.read(leader), 7));
}

#[test]
fn a_member_tells_of_a_conflict_only_once_that_would_outlive_a_crash() {
    let mut cluster = Cluster::running(1);
    let mirror = cluster.add(false);
    cluster.kill(0);
    let older = cluster.back_up(0);
    [0, mirror].into_iter().for_each(|n| cluster.start(n));
    cluster.write(mirror);
    cluster.put_back(0, &older);
    cluster.start(0);
    let (node, mark) = (cluster.node(0), cluster.dir(0).join("conflict"));
    // On the node's own thread, so that it has no time to catch up.
    let ledger = node.ledger.clone();
    let watch = async move {
        while ledger.conflict().is_none() {
            tokio::task::yield_now().await;
        }
        mark.exists()
    };
    let is_marked = node.block_on(async { tokio::time::timeout(DEADLINE, tokio::spawn(watch)).await });
    assert!(is_marked.unwrap().unwrap(), "its folder has no mark");
}

#[test]
fn a_ledger_that_is_kept_by_mistake_and_then_discarded_names_no_loss() {
    let mut cluster = Cluster::running(3);
    cluster.kill(2);
    let keeping = Keeping { accept_loss: true, ..Keeping::default() };
    cluster.stopped(2, async |member| member.keep(keeping).await).unwrap();
    cluster.stopped(2, async |member| member.discard()).unwrap();
    cluster.start(2);
    cluster.await_own_vote(2);
    eventually("any report", || (!cluster.dir(2).join("accepted-loss").exists()).then_some(()));
    assert_eq!(cluster.read(2).accepted_losses.last_epoch.0, 0);
}
