//! Disks that have room for some of a member's writes and not for others.

#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "cluster/rig.rs"]
mod rig;

use ledger::{Command, Ledger};
use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use std::ffi::c_int;
use std::path::{Path, PathBuf};

const ENOSPC: c_int = 28;

/// The next sync of a file in this folder finds no room.
static FULL: Mutex<Option<PathBuf>> = Mutex::new(None);

/// No snapshot finds room in this folder. With it, how many have tried.
static CRAMPED: Mutex<Option<(PathBuf, usize)>> = Mutex::new(None);

fn refuses_snapshot(file: &Path) -> bool {
    let is_snapshot = file.file_name().is_some_and(|name| name.to_string_lossy().contains("snapshot"));
    let mut cramped = CRAMPED.lock();
    cramped
        .as_mut()
        .filter(|(folder, _)| is_snapshot && file.starts_with(folder))
        .map(|(_, tries)| *tries += 1)
        .is_some()
}

/// Takes the place of the C library's, in this test's program only.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    unsafe extern "C" {
        fn __errno_location() -> *mut c_int;
    }
    let file = std::fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    if FULL.lock().take_if(|folder| file.starts_with(folder)).is_none() && !refuses_snapshot(&file) {
        return 0;
    }
    // SAFETY: the C library gives each thread a valid place for its error number.
    unsafe { *__errno_location() = ENOSPC };
    -1
}

fn fill_once(cluster: &rig::Cluster, n: usize) {
    *FULL.lock() = Some(cluster.dir(n).canonicalize().unwrap());
}

/// Raft knows nothing of that write.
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

/// How many starts a stopped member has noted. Each costs the ledger a term.
fn starts_noted(cluster: &rig::Cluster, n: usize) -> usize {
    /// The ID, name, vote, last purged entry and starts.
    type Header = (u64, String, (u64, u64, bool), Option<(u64, u64, u64)>, Vec<u64>);
    let log = Database::open(cluster.dir(n).join("raft/log.redb")).unwrap();
    let table = log.begin_read().unwrap().open_table(TableDefinition::<(), &[u8]>::new("header")).unwrap();
    postcard::from_bytes::<Header>(table.get(()).unwrap().unwrap().value()).unwrap().4.len()
}

#[test]
fn a_member_with_no_room_for_a_snapshot_starts_again_only_once_it_is_saved() {
    let mut cluster = rig::Cluster::running(3);
    let healthy = cluster.leader();
    let cramped = (healthy + 1) % 3;
    *CRAMPED.lock() = Some((cluster.dir(cramped).canonicalize().unwrap(), 0));
    let tries = || CRAMPED.lock().as_ref().unwrap().1;
    let node = cluster.node(healthy);
    let import = || node.ledger.submit(Command::ImportFunds(Default::default()));
    rig::eventually("a snapshot to be due", || {
        node.block_on(futures::future::join_all((0..200).map(|_| import())));
        (tries() > 0).then_some(())
    });
    rig::eventually("more tries", || (tries() > 3).then_some(()));
    let mark = cluster.write(healthy);
    cluster.assert_holds(cramped, &[mark]);

    *CRAMPED.lock() = None;
    cluster.await_own_vote(cramped);
    assert!(cluster.dir(cramped).join("raft/snapshot").exists());
    cluster.kill(healthy);
    assert_eq!(starts_noted(&cluster, healthy), 3 + 1);
    cluster.assert_holds(cramped, &[mark, cluster.write(cramped)]);
}
