//! Disks that go back, any number at once. The ledger catches up from the record.

use crate::rig::{Cluster, eventually};
use archive::Fault;
use ledger::{Command, Grant, Ledger, NodeInfo, Roles, Task};
use std::path::PathBuf;
use std::sync::Arc;

/// Stops the cluster, takes an image of each member and starts them again.
pub fn take_images<const N: usize>(cluster: &mut Cluster) -> [PathBuf; N] {
    (0..N).for_each(|n| cluster.await_own_vote(n));
    (0..N).for_each(|n| cluster.kill(n));
    let images = std::array::from_fn(|n| cluster.back_up(n));
    cluster.start_all(0..N);
    (0..N).for_each(|n| cluster.await_own_vote(n));
    images
}

pub fn put_all_back(cluster: &mut Cluster, images: &[PathBuf]) {
    images.iter().enumerate().for_each(|(n, image)| cluster.put_back(n, image));
}

#[test]
fn two_disk_images_lose_nothing_without_the_only_voter_that_has_the_entries() {
    let mut cluster = Cluster::running(5);
    let images = take_images::<2>(&mut cluster);
    (3..5).for_each(|n| cluster.kill(n));
    let mark = cluster.write(2);
    cluster.kill_all();
    put_all_back(&mut cluster, &images);
    cluster.start_all([0, 1, 3, 4]);
    cluster.assert_holds(0, &[mark]);
    let later = cluster.write(0);
    cluster.start(2);
    cluster.await_own_vote(2);
    (0..5).for_each(|n| cluster.assert_holds(n, &[mark, later]));
}

#[test]
fn nothing_is_lost_and_no_number_is_used_again_if_every_node_goes_back() {
    let mut cluster = Cluster::running(3);
    let images = take_images::<3>(&mut cluster);
    let acquire = |cluster: &Cluster| {
        let ledger: Arc<dyn Ledger> = cluster.node(0).ledger.clone();
        eventually("a lease", || cluster.node(0).block_on(Grant::acquire(&ledger, Some(Task::Copy))).ok()).lease().epoch
    };
    let mut marks = Vec::new();
    for _ in 0..2 {
        marks.push(cluster.write(0));
        let (before, epoch) = (cluster.read(0), acquire(&cluster));
        cluster.kill_all();
        put_all_back(&mut cluster, &images);
        cluster.start_all(0..3);
        let after = cluster.read(1);
        assert_eq!(after.funds, before.funds);
        assert!(after.revision > before.revision);
        cluster.await_registered();
        assert!(acquire(&cluster) > epoch);
    }
    cluster.assert_holds(2, &marks);
}

#[test]
fn a_mirror_that_kept_running_comes_along_when_every_member_goes_back() {
    let mut cluster = Cluster::running(3);
    let images = take_images::<3>(&mut cluster);
    let mirror = cluster.add(false);
    cluster.start(mirror);
    let mark = cluster.write(mirror);
    put_all_back(&mut cluster, &images);
    cluster.start_all(0..3);
    cluster.assert_holds(mirror, &[mark, cluster.write(0)]);
    eventually("equal states", || (cluster.read(mirror) == cluster.read(0)).then_some(()));
    assert!(cluster.node(mirror).ledger.halt().is_none());
}

#[test]
fn a_disk_from_when_there_was_one_voter_does_not_go_on_alone() {
    let mut cluster = Cluster::running(1);
    let [image] = take_images(&mut cluster);
    let added = [(); 2].map(|()| cluster.add(true));
    cluster.start_all(added);
    cluster.await_voters(2, &[0, 1, 2]);
    let mark = cluster.write(2);
    cluster.kill_all();
    cluster.put_back(0, &image);
    cluster.start(0);
    cluster.await_problem(0, "waiting for n1, n2");
    cluster.start(1);
    cluster.assert_holds(0, &[mark]);
}

#[test]
fn a_commit_that_is_not_recorded_yet_survives_a_crash_of_all_and_one_older_disk() {
    let mut cluster = Cluster::running(3);
    let [image] = take_images(&mut cluster);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    cluster.archive.set(Fault::Gone);
    let roles = Roles { ledger: false, ..Roles::ALL };
    let other = NodeInfo { name: "other".into(), address: String::new(), zone: None, roles };
    let node = cluster.node(0);
    eventually("a commit", || node.block_on(node.ledger.submit(Command::Register(other.clone()))).ok());
    (0..3).for_each(|n| assert!(cluster.read(n).nodes.get(&other.name).is_some()));
    cluster.kill_all();
    cluster.put_back(0, &image);
    cluster.archive.set(Fault::None);
    cluster.start_all(0..3);
    assert!(cluster.read(0).nodes.get(&other.name).is_some());
}

#[test]
fn an_uncommitted_tail_gives_way_to_what_the_others_have_recorded() {
    let mut cluster = Cluster::running(3);
    let first = cluster.write(0);
    let with_tail = cluster.stop_with_a_tail();
    let others = Vec::from_iter((0..3).filter(|&n| n != with_tail));
    cluster.start_all(others.clone());
    let second = cluster.write(others[0]);
    cluster.kill_all();
    others.iter().for_each(|&n| cluster.wipe(n));
    cluster.start_all(0..3);
    (0..3).for_each(|n| cluster.assert_holds(n, &[first, second]));
}
