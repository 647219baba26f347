//! A member is moved with a copy of its folder, and its old process lives on, cut off from the news of that.

use crate::older_disks::assert_waiting_for;
use crate::rig::{Cluster, eventually, make_image};
use ledger::Ledger;
use net::Authority;
use std::path::{Path, PathBuf};

const MOVED: usize = 0;

/// The member that comes back on an older disk.
const FORGETFUL: usize = 1;

/// A network in two parts, each with its own authority. The old process is in the old part, and its twin in the new.
struct Split {
    cluster: Cluster,
    old: Authority,
    new: Authority,
    twin: usize,
    /// The forgetful member's folder from before the move. It has missed no start of its own, so one round will do.
    older: PathBuf,
}

impl Split {
    /// The members of `informed` go to the new part, and the twin starts there.
    fn new(voters: usize, informed: &[usize], prepare_copy: fn(&Path)) -> Self {
        let [old, new] = [(); 2].map(|()| Authority::generate().unwrap());
        let mut cluster = Cluster::init(voters);
        (0..voters).for_each(|n| cluster.start_trusting(n, &old, [&old]));
        (0..voters).for_each(|n| cluster.await_own_vote(n));
        informed.iter().for_each(|&n| cluster.kill(n));
        informed.iter().for_each(|&n| cluster.start_trusting(n, &new, [&new]));
        cluster.await_problem(FORGETFUL, "waiting for");
        let [older, copy] = [FORGETFUL, MOVED].map(|n| cluster.back_up_paused(n));
        prepare_copy(&copy);
        let twin = cluster.add_twin(MOVED, copy);
        cluster.start_trusting(twin, &new, [&new]);
        Self { cluster, old, new, twin, older }
    }

    /// Commits a mark in the new part without the members of `behind`, and then stops that part.
    fn mark_and_stop(&mut self, informed: &[usize], behind: &[usize]) -> u64 {
        let cluster = &mut self.cluster;
        informed.iter().chain([&self.twin]).for_each(|&n| cluster.await_own_vote(n));
        behind.iter().for_each(|&n| cluster.kill(n));
        let mark = cluster.write(self.twin);
        informed.iter().chain([&self.twin]).for_each(|&n| cluster.kill(n));
        mark
    }

    /// Starts a node that reaches both parts.
    fn start_between(&mut self, n: usize) {
        self.cluster.start_trusting(n, &self.old, [&self.old, &self.new]);
    }

    /// Starts a node that reaches the new part, and those between.
    fn start_beyond(&mut self, n: usize) {
        self.cluster.start_trusting(n, &self.new, [&self.old, &self.new]);
    }

    /// The same for members whose own disks are left, which then run Raft without waiting for the others.
    fn resume(&mut self, members: &[usize]) {
        for &n in members {
            consensus::trust_disk(&self.cluster.dir(n)).unwrap();
            self.start_beyond(n);
        }
    }
}

/// The old process answers first, and then the members of `behind`, which know that it has ended.
fn an_ended_start_does_not_count(voters: usize, behind: &[usize]) {
    let informed = Vec::from_iter(1..voters);
    let mut split = Split::new(voters, &informed, |_| ());
    let mark = split.mark_and_stop(&informed, behind);
    split.cluster.roll_back_disk(FORGETFUL, &split.older);
    split.start_between(FORGETFUL);
    split.cluster.await_problem(FORGETFUL, "waiting for n2");
    split.resume(behind);
    assert_waiting_for(&split.cluster, FORGETFUL, MOVED);
    split.start_beyond(split.twin);
    split.cluster.assert_holds(FORGETFUL, &[mark]);
}

#[test]
fn a_replaced_process_does_not_confirm_an_older_disk_of_three() {
    an_ended_start_does_not_count(3, &[2]);
}

#[test]
fn a_replaced_process_does_not_confirm_an_older_disk_of_five() {
    an_ended_start_does_not_count(5, &[2, 3]);
}

#[test]
fn a_copy_of_one_of_four_voters_waits_until_all_the_others_have_heard_of_it() {
    let mut split = Split::new(4, &[1, 2], |_| ());
    assert_waiting_for(&split.cluster, split.twin, 3);
    split.cluster.kill(3);
    split.cluster.start_trusting(3, &split.new, [&split.new]);
    split.cluster.await_own_vote(split.twin);
}

/// The twin starts from an image, and only `informed` hear of it. Then the forgetful one of those is back in the old part.
fn forget_an_image(voters: usize, informed: &[usize], restore: fn(&mut Cluster, usize, &Path)) -> (Split, u64) {
    let mut split = Split::new(voters, informed, make_image);
    let mark = split.mark_and_stop(informed, &[]);
    restore(&mut split.cluster, FORGETFUL, &split.older);
    split.start_between(FORGETFUL);
    (split, mark)
}

#[test]
fn an_older_copy_of_one_of_four_voters_waits_for_the_one_that_knows_of_a_move() {
    let (split, _) = forget_an_image(4, &[1, 2], Cluster::put_back);
    assert_waiting_for(&split.cluster, FORGETFUL, 2);
}

/// To all three that are up, this is an ordinary restart while one voter is down.
#[test]
#[should_panic(expected = "lacks mark")]
fn known_issue_a_replaced_process_confirms_an_older_image_of_four_if_its_twin_is_an_image_too() {
    let (split, mark) = forget_an_image(4, &[1, 2], Cluster::roll_back_disk);
    split.cluster.assert_holds(FORGETFUL, &[mark]);
}

/// To both, this is one older disk, which must heal by itself.
#[test]
#[should_panic(expected = "lacks mark")]
fn known_issue_a_replaced_process_confirms_an_older_disk_of_two() {
    let (split, mark) = forget_an_image(2, &[1], Cluster::put_back);
    split.cluster.assert_holds(FORGETFUL, &[mark]);
}

/// Nobody has heard of the old process's start before it wakes, so it passes for a restart on the old folder.
#[test]
#[should_panic(expected = "the later process has stopped")]
fn known_issue_a_process_that_was_frozen_in_its_start_stops_a_later_copy_of_its_member() {
    let mut cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.kill(n));
    let twin = cluster.add_twin(MOVED, cluster.back_up(MOVED));
    cluster.start(MOVED);
    cluster.await_problem(MOVED, "waiting for");
    let pause = cluster.pause(MOVED);
    [1, 2, twin].into_iter().for_each(|n| cluster.start(n));
    cluster.await_voters(twin, &[0, 1, 2]);
    drop(pause);
    let problem = |n| cluster.node(n).ledger.vitals().problem("ledger").unwrap_or_default();
    let has_stopped = |&n: &usize| problem(n).contains("started elsewhere");
    let stopped = eventually("one to stop", || [MOVED, twin].into_iter().find(has_stopped));
    assert_eq!(stopped, MOVED, "the later process has stopped");
}
