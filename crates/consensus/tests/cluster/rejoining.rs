//! Nodes that come back with no operator.

use crate::rig::{Cluster, eventually};
use ledger::{Ledger, Revision};
use std::fs;

#[test]
fn a_member_whose_log_is_cut_short_or_of_no_known_version_rejoins() {
    let mut cluster = Cluster::running(3);
    let damages: [fn(&mut Vec<u8>); 3] = [|log| log.truncate(8192), |log| log.truncate(100), |log| log[64] ^= 1];
    for (nth, damage) in (1..).zip(damages) {
        (0..3).for_each(|n| cluster.await_own_vote(n));
        let mark = cluster.write(2);
        // Read while it is open, as a killed process leaves it.
        let log = cluster.dir(2).join("raft/log.redb");
        let mut bytes = eventually("a still log", || fs::read(&log).ok().filter(|it| *it == fs::read(&log).unwrap()));
        cluster.kill(2);
        damage(&mut bytes);
        fs::write(log, bytes).unwrap();
        cluster.start(2);

        // Damaged files are set aside before the member says that it has stopped.
        let is_set_aside = || cluster.dir(2).join(format!("raft.damaged.{nth}")).exists();
        let problems = || cluster.node(2).ledger.vitals().heartbeat(Revision(0)).problems;
        let has_stopped = || problems().concat().contains("has stopped");
        eventually("the log is read", || (is_set_aside() || has_stopped()).then_some(()));
        assert!(is_set_aside(), "the log is not taken for damaged: {:?}", problems());
        cluster.await_voters(2, &[0, 1, 2]);
        cluster.assert_holds(2, &[mark]);
    }
}

#[test]
fn the_last_member_to_move_finds_the_others_where_its_own_log_has_them() {
    let mut cluster = Cluster::running(3);
    let configured = cluster.founders.clone();
    for n in 0..3 {
        (0..3).for_each(|n| cluster.await_own_vote(n));
        cluster.kill(n);
        // Its log is behind now, so it cannot get by through winning an election.
        let mark = cluster.write((n + 1) % 3);
        cluster.move_to_new_port(n);
        cluster.founders = configured.clone();
        cluster.start(n);
        cluster.await_voters(n, &[0, 1, 2]);
        cluster.assert_holds(n, &[mark]);
    }
}

#[test]
fn a_node_with_a_new_disk_is_found_although_it_is_configured_with_no_present_member() {
    let mut cluster = Cluster::running(3);
    let (mirror, gone) = (cluster.add(false), cluster.add(true));
    cluster.start(mirror);
    cluster.await_registered();
    cluster.founders = vec![(cluster.name(gone), cluster.address(gone))];
    for n in [mirror, 2] {
        (0..3).for_each(|n| cluster.await_own_vote(n));
        let mark = cluster.write(n);
        cluster.wipe(n);
        cluster.start(n);
        cluster.assert_holds(n, &[mark]);
    }
    cluster.await_voters(2, &[0, 1, 2]);
}
