//! Members are moved with copies of their folders, and their old processes live on, cut off from the news of that.

use crate::rig::{Cluster, eventually, has};
use archive::Fault;
use ledger::Ledger;
use net::Authority;
use std::time::Duration;

/// A network in two parts, each with its own authority.
struct Split {
    cluster: Cluster,
    old: Authority,
    new: Authority,
}

impl Split {
    fn new(voters: usize) -> Self {
        let [old, new] = [(); 2].map(|()| Authority::generate().unwrap());
        let mut cluster = Cluster::init(voters);
        (0..voters).for_each(|n| cluster.start_trusting(n, &old, [&old]));
        (0..voters).for_each(|n| cluster.await_own_vote(n));
        Self { cluster, old, new }
    }

    /// Starts copies of `moved` in the new part, and takes the members of `informed` there. Returns the copies.
    fn part(&mut self, moved: &[usize], informed: &[usize]) -> Vec<usize> {
        let cluster = &mut self.cluster;
        let twins = Vec::from_iter(moved.iter().map(|&n| cluster.add_twin(n, cluster.back_up_paused(n))));
        informed.iter().for_each(|&n| cluster.kill(n));
        let configured = cluster.founders.clone();
        cluster.founders.extend(twins.iter().map(|&n| (cluster.name(n), cluster.address(n))).collect::<Vec<_>>());
        informed.iter().chain(&twins).for_each(|&n| cluster.start_trusting(n, &self.new, [&self.new]));
        cluster.founders = configured;
        twins
    }

    #[track_caller]
    fn assert_nothing_from_before(&self, n: usize, mark: u64) {
        assert!(self.cluster.try_read(n).is_none_or(|view| has(&view, mark)), "node {n} answered from the past");
    }
}

#[test]
fn an_old_majority_that_is_cut_from_the_archive_too_confirms_no_read() {
    let mut split = Split::new(5);
    [0, 3, 4].into_iter().for_each(|n| split.cluster.archive_of(n).set(Fault::Gone));
    let twins = split.part(&[0], &[1, 2]);
    let mark = split.cluster.write(twins[0]);
    split.assert_nothing_from_before(3, mark);
    assert_eq!(split.cluster.try_write(3), None);

    // They cannot found a generation of their own either, once they reach the archive.
    [0, 3, 4].into_iter().for_each(|n| split.cluster.archive_of(n).set(Fault::None));
    let generation = split.cluster.read(1).record.generation;
    split.cluster.await_problem(3, "waiting for");
    assert_eq!(split.cluster.read(1).record.generation, generation);
}

/// The old processes have `fault` on their way to the archive. Also gives one of the new, and a mark that those have written.
fn move_all(are_frozen: bool, fault: Fault) -> (Split, usize, u64) {
    let mut split = Split::new(3);
    (0..3).for_each(|n| split.cluster.archive_of(n).set(fault));
    let copies = [0, 1, 2].map(|n| split.cluster.back_up_paused(n));
    let pauses = are_frozen.then(|| [0, 1, 2].map(|n| split.cluster.pause(n)));
    let cluster = &mut split.cluster;
    let twins = Vec::from_iter(copies.into_iter().enumerate().map(|(n, copy)| cluster.add_twin(n, copy)));
    cluster.founders = twins.iter().map(|&n| (cluster.name(n), cluster.address(n))).collect();
    twins.iter().for_each(|&n| cluster.start_trusting(n, &split.new, [&split.new]));
    let mark = eventually("a commit", || {
        // Members that are asked do not rest. The server wakes those that do.
        (!are_frozen).then(|| cluster.try_read(0));
        cluster.node(twins[0]).ledger.leader().and_then(|_| cluster.try_write(twins[0]))
    });
    drop(pauses);
    (split, twins[1], mark)
}

fn assert_old_processes_do_nothing(are_frozen: bool, fault: Fault) {
    let (split, twin, mark) = move_all(are_frozen, fault);
    (0..3).for_each(|n| split.assert_nothing_from_before(n, mark));
    assert_eq!(split.cluster.try_write(0), None);
    split.cluster.assert_holds(twin, &[mark]);
}

#[test]
fn the_old_processes_of_a_whole_cluster_that_has_moved_answer_nothing_and_record_nothing() {
    [false, true].into_iter().for_each(|are_frozen| assert_old_processes_do_nothing(are_frozen, Fault::None));
}

#[test]
fn old_processes_whose_archive_is_slow_answer_nothing_either() {
    assert_old_processes_do_nothing(false, Fault::Slow(Duration::from_secs(6)));
}

#[test]
fn old_processes_that_wake_beside_a_slow_archive_answer_nothing_either() {
    assert_old_processes_do_nothing(true, Fault::Slow(Duration::from_secs(6)));
}

/// To them it is an outage of the archive, in which questions are answered.
#[test]
fn outside_the_fault_model_old_processes_that_reach_nobody_answer_from_the_past() {
    let (split, _, mark) = move_all(false, Fault::Gone);
    let answer = eventually("an old process to answer", || (0..3).find_map(|n| split.cluster.try_read(n)));
    assert!(!has(&answer, mark));
}

/// Member 0 moves, and member 1 then comes back beside the old process, on a disk from before that.
fn forget_a_move(voters: usize, informed: &[usize]) {
    let mut split = Split::new(voters);
    let older = split.cluster.back_up_paused(1);
    let twins = split.part(&[0], informed);
    let mark = split.cluster.write(twins[0]);
    informed.iter().chain(&twins).for_each(|&n| split.cluster.kill(n));
    split.cluster.put_back(1, &older);
    split.cluster.start_trusting(1, &split.old, [&split.old]);
    split.assert_nothing_from_before(1, mark);
    split.cluster.kill(0);
    split.cluster.start_trusting(0, &split.old, [&split.old]);
    split.cluster.assert_holds(1, &[mark]);
}

#[test]
fn a_replaced_process_does_not_confirm_an_older_disk_of_two() {
    forget_a_move(2, &[1]);
}

#[test]
fn a_replaced_process_does_not_confirm_an_older_image_of_four() {
    forget_a_move(4, &[1, 2]);
}

#[test]
fn a_process_that_was_frozen_in_its_start_holds_up_a_later_copy_only_while_it_runs() {
    let mut cluster = Cluster::running(3);
    cluster.kill_all();
    let twin = cluster.add_twin(0, cluster.back_up(0));
    cluster.start(0);
    cluster.await_problem(0, "waiting for");
    let pause = cluster.pause(0);
    cluster.start_all([1, 2, twin]);
    cluster.await_voters(twin, &[0, 1, 2]);
    let mark = cluster.write(twin);
    drop(pause);
    let is_displaced = |&n: &usize| cluster.node(n).ledger.vitals().problem("process").is_some();
    eventually("one to stand aside", || [0, twin].into_iter().find(is_displaced));
    [0, twin].into_iter().for_each(|n| cluster.assert_holds(n, &[mark]));
    cluster.kill(0);
    let is_seated = || cluster.node(1).ledger.members()[0].address == cluster.address(twin);
    eventually("the copy to have the seat", || is_seated().then_some(()));
    cluster.await_voters(twin, &[0, 1, 2]);
}
