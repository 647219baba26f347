//! Members that should come back with no operator, and do not.

use crate::rig::{Cluster, eventually};
use ledger::{Ledger, Revision};
use std::fs;

#[test]
#[should_panic(expected = "the log is not taken for damaged")]
fn known_issue_a_member_whose_log_is_cut_short_never_rejoins() {
    let mut cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    let mark = cluster.write(2);
    // Read while it is open, as a killed process leaves it. One that was closed and then cut is taken for damaged.
    let log = cluster.dir(2).join("raft/log.redb");
    let bytes = eventually("a still log", || fs::read(&log).ok().filter(|bytes| *bytes == fs::read(&log).unwrap()));
    cluster.kill(2);
    fs::write(log, &bytes[..8192]).unwrap();
    cluster.start(2);

    // Damaged files are set aside before the member says that it has stopped.
    let is_set_aside = || cluster.dir(2).join("raft.damaged.1").exists();
    let problems = || cluster.node(2).ledger.vitals().heartbeat(Revision(0)).problems;
    let has_joined = || cluster.node(2).ledger.has_joined();
    eventually("the log is read", || (has_joined() || problems().concat().contains("has stopped")).then_some(()));
    assert!(is_set_aside() || has_joined(), "the log is not taken for damaged: {:?}", problems());
    cluster.await_voters(2, &[0, 1, 2]);
    cluster.assert_holds(2, &[mark]);
}
