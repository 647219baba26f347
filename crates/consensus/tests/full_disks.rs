//! A member's disk is full just when it must note another's start, a write that Raft knows nothing of.

#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "cluster/rig.rs"]
mod rig;

use ledger::Ledger;
use parking_lot::Mutex;
use std::ffi::c_int;
use std::path::PathBuf;

const ENOSPC: c_int = 28;

/// The next sync of a file in this folder finds no room.
static FULL: Mutex<Option<PathBuf>> = Mutex::new(None);

/// Takes the place of the C library's, in this test's program only.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    unsafe extern "C" {
        fn __errno_location() -> *mut c_int;
    }
    let file = std::fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    if FULL.lock().take_if(|folder| file.starts_with(folder)).is_none() {
        return 0;
    }
    // SAFETY: the C library gives each thread a valid place for its error number.
    unsafe { *__errno_location() = ENOSPC };
    -1
}

fn fill_once(cluster: &rig::Cluster, n: usize) {
    *FULL.lock() = Some(cluster.dir(n).canonicalize().unwrap());
}

#[test]
fn a_member_that_had_no_room_to_note_a_start_comes_back() {
    let mut cluster = rig::Cluster::running(3);
    let leader = cluster.leader();
    let (survivor, other) = ((leader + 1) % 3, (leader + 2) % 3);
    let first = cluster.write(leader);
    rig::eventually("the write to reach every member", || cluster.try_read(survivor));
    cluster.kill(leader);
    cluster.kill(other);

    // It runs Raft, with no leader and so nothing to write.
    fill_once(&cluster, survivor);
    cluster.start(other);
    rig::eventually("the running member's write", || FULL.lock().is_none().then_some(()));

    // It waits for answers, and does not run Raft yet.
    let is_waiting = |problem: &String| problem.contains("waiting for");
    let problems = || cluster.node(other).ledger.vitals().heartbeat(ledger::Revision(0)).problems;
    rig::eventually("the restarted member to wait", || problems().iter().any(is_waiting).then_some(()));
    fill_once(&cluster, other);
    cluster.start(leader);
    rig::eventually("the waiting member's write", || FULL.lock().is_none().then_some(()));

    cluster.assert_holds(other, &[first, cluster.write(other)]);
}
