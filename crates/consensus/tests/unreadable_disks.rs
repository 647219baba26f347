//! Disks on which a member's files cannot be read.

#![cfg(target_os = "linux")]

#[path = "../../net/tests/failing_disk/mod.rs"]
mod failing_disk;
#[allow(dead_code)]
#[path = "cluster/rig.rs"]
mod rig;

use parking_lot::Mutex;
use rig::{Cluster, eventually};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// By a member's ledger folder: how many reads of its log have failed, and how many will. One that is set aside is mended.
static UNREADABLE: Mutex<BTreeMap<PathBuf, (usize, usize)>> = Mutex::new(BTreeMap::new());

fn read_fails(file: &Path, _: Range<i64>) -> bool {
    let mut folders = UNREADABLE.lock();
    let folder = folders.iter_mut().find(|(dir, _)| file.starts_with(dir) && !dir.join("raft.damaged.1").exists());
    folder.filter(|(_, (failed, most))| failed < most).map(|(_, (failed, _))| *failed += 1).is_some()
}

fn fail_reads(cluster: &Cluster, n: usize, count: usize) {
    failing_disk::READ_FAILS.get_or_init(|| read_fails);
    UNREADABLE.lock().insert(cluster.dir(n).canonicalize().unwrap(), (0, count));
}

fn failed_reads(cluster: &Cluster, n: usize) -> usize {
    UNREADABLE.lock()[&cluster.dir(n).canonicalize().unwrap()].0
}

fn is_set_aside(cluster: &Cluster, n: usize) -> bool {
    cluster.dir(n).join("raft.damaged.1/log.redb").exists()
}

#[test]
fn a_log_that_stays_unreadable_is_set_aside_and_one_that_fails_once_is_not() {
    let mut cluster = Cluster::running(3);
    for count in [1, usize::MAX] {
        (0..3).for_each(|n| cluster.await_own_vote(n));
        let mark = cluster.write(2);
        cluster.kill(2);
        fail_reads(&cluster, 2, count);
        cluster.start(2);
        cluster.await_voters(2, &[0, 1, 2]);
        cluster.assert_holds(2, &[mark]);
        assert!(failed_reads(&cluster, 2) > 0);
        assert_eq!(is_set_aside(&cluster, 2), count > 1);
    }
}

#[test]
fn unreadable_logs_are_kept_while_they_may_be_the_only_ones_with_an_entry() {
    let mut cluster = Cluster::running(3);
    let (mark, failing @ [mended, last]) = (cluster.write(0), [1, 2]);
    cluster.kill_all();
    failing.into_iter().for_each(|n| fail_reads(&cluster, n, usize::MAX));
    cluster.start_all(0..3);
    let set_aside = || Vec::from_iter((0..3).filter(|&n| is_set_aside(&cluster, n)));
    let has_tried = |n| failed_reads(&cluster, n) > 10 || is_set_aside(&cluster, n);
    eventually("many tries", || failing.into_iter().all(has_tried).then_some(()));
    assert_eq!(set_aside(), [0; 0]);

    fail_reads(&cluster, mended, 0);
    cluster.await_voters(last, &[0, 1, 2]);
    cluster.assert_holds(last, &[mark]);
    assert_eq!(set_aside(), [last]);
}

#[test]
fn a_majority_goes_on_beside_unreadable_logs_and_bears_a_restart() {
    let mut cluster = Cluster::running(5);
    let mark = cluster.write(0);
    cluster.kill_all();
    [3, 4].into_iter().for_each(|n| fail_reads(&cluster, n, usize::MAX));
    cluster.start_all(0..5);
    cluster.assert_holds(0, &[mark]);
    cluster.kill(2);
    cluster.start(2);
    (0..5).for_each(|n| cluster.await_voters(n, &[0, 1, 2, 3, 4]));
    cluster.assert_holds(4, &[mark]);
}
