//! Disks that have room for some of a member's writes and not for others.

#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "cluster/rig.rs"]
mod rig;

use ledger::{Command, Ledger};
use parking_lot::Mutex;
use std::ffi::{c_int, c_void};
use std::path::{Path, PathBuf};

const EIO: c_int = 5;
const ENOSPC: c_int = 28;
const EDQUOT: c_int = 122;

/// The next write to a log in this folder finds no room.
static FULL: Mutex<Option<PathBuf>> = Mutex::new(None);

/// The next sync of a file in each of these folders fails, with this error number.
static UNSYNCABLE: Mutex<Vec<(PathBuf, c_int)>> = Mutex::new(Vec::new());

/// No snapshot finds room in this folder. With it, how many have tried.
static CRAMPED: Mutex<Option<(PathBuf, usize)>> = Mutex::new(None);

/// Only small writes find room in this folder. With it, how many others have tried.
static NEARLY_FULL: Mutex<Option<(PathBuf, usize)>> = Mutex::new(None);
const LARGE_BYTES: usize = 200_000;

fn refuses_snapshot(file: &Path) -> bool {
    let is_snapshot = file.file_name().is_some_and(|name| name.to_string_lossy().contains("snapshot"));
    let mut cramped = CRAMPED.lock();
    cramped
        .as_mut()
        .filter(|(folder, _)| is_snapshot && file.starts_with(folder))
        .map(|(_, tries)| *tries += 1)
        .is_some()
}

#[allow(unsafe_code)]
unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
    fn pwritev(descriptor: c_int, parts: *const [usize; 2], count: c_int, offset: i64) -> isize;
}

fn file_of(descriptor: c_int) -> PathBuf {
    std::fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default()
}

#[allow(unsafe_code)]
fn fail(number: c_int) -> c_int {
    // SAFETY: the C library gives each thread a valid place for its error number.
    unsafe { *__errno_location() = number };
    -1
}

/// Takes the place of the C library's, in this test's program only.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    let file = file_of(descriptor);
    let failure =
        UNSYNCABLE.lock().extract_if(.., |(folder, _)| file.starts_with(folder)).next().map(|(_, number)| number);
    failure.or_else(|| refuses_snapshot(&file).then_some(ENOSPC)).map_or(0, fail)
}

/// So does this.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize {
    if FULL.lock().take_if(|folder| file_of(descriptor).starts_with(folder)).is_some() {
        return fail(ENOSPC) as isize;
    }
    if let Some((folder, tries)) = &mut *NEARLY_FULL.lock()
        && length >= LARGE_BYTES
        && file_of(descriptor).starts_with(folder)
    {
        *tries += 1;
        return fail(ENOSPC) as isize;
    }
    // SAFETY: an `iovec` is an address and a length, and the caller vouches for these.
    unsafe { pwritev(descriptor, &[bytes as usize, length], 1, offset) }
}

fn fill_once(cluster: &rig::Cluster, n: usize) {
    *FULL.lock() = Some(cluster.dir(n).canonicalize().unwrap());
}

/// Raft knows nothing of that write.
#[test]
fn a_member_that_had_no_room_to_note_its_start_comes_back() {
    let mut cluster = rig::Cluster::running(3);
    let first = cluster.write(0);
    cluster.kill_all();
    fill_once(&cluster, 0);
    cluster.start_all(0..2);
    rig::eventually("its write", || FULL.lock().is_none().then_some(()));
    cluster.assert_holds(0, &[first, cluster.write(0)]);
}

#[test]
fn a_failed_sync_stops_a_member_until_it_is_restarted_even_if_it_says_that_there_is_no_room() {
    let mut cluster = rig::Cluster::running(3);
    for (number, at_start) in [(ENOSPC, false), (EDQUOT, false), (ENOSPC, true)] {
        (0..3).for_each(|n| cluster.await_own_vote(n));
        if at_start {
            cluster.kill(2);
        }
        UNSYNCABLE.lock().push((cluster.dir(2).canonicalize().unwrap(), number));
        if at_start {
            cluster.start(2);
        }
        let mark = cluster.write(0);
        let problems = || cluster.node(2).ledger.vitals().heartbeat(ledger::Revision(0)).problems;
        let has_stopped = || problems().iter().any(|problem| problem.contains("has stopped"));
        rig::eventually("the member to stop", || has_stopped().then_some(()));
        // A member that only lacked room would have tried again twice.
        std::thread::sleep(std::time::Duration::from_millis(2500));
        assert!(has_stopped() && cluster.node(2).ledger.members().is_empty(), "it went on with the same pages");
        cluster.assert_holds(2, &[mark]);
        cluster.kill(2);
        cluster.start(2);
    }
    cluster.await_own_vote(2);
}

#[test]
fn a_node_is_not_writable_after_a_sync_of_its_ledger_has_failed() {
    let cluster = rig::Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    let heartbeat = || cluster.node(2).ledger.vitals().heartbeat(ledger::Revision(0));
    assert!(heartbeat().writable);
    UNSYNCABLE.lock().push((cluster.dir(2).canonicalize().unwrap(), EIO));
    rig::eventually("the member to stop", || {
        cluster.write(0);
        heartbeat().problems.iter().any(|problem| problem.contains("has stopped")).then_some(())
    });
    cluster.assert_holds(2, &[cluster.write(0)]);
    rig::eventually("the node to withdraw its disk", || (!heartbeat().writable).then_some(()));
}

/// Waits for `tries` to pass `count`, and checks that the member `n` does not start again meanwhile.
fn assert_stays_stopped(cluster: &rig::Cluster, n: usize, tries: impl Fn() -> usize, count: usize) {
    cluster.await_problem(n, "has stopped");
    rig::eventually("more tries", || {
        let problem = cluster.node(n).ledger.vitals().problem("ledger").unwrap_or_default();
        assert!(problem.contains("has stopped"), "it started again without room");
        (tries() > count).then_some(())
    });
}

#[test]
fn a_member_with_no_room_for_a_snapshot_starts_again_only_once_it_is_saved() {
    let mut cluster = rig::Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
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
    assert_stays_stopped(&cluster, cramped, tries, 3);
    let mark = cluster.write(healthy);
    cluster.assert_holds(cramped, &[mark]);

    *CRAMPED.lock() = None;
    cluster.await_own_vote(cramped);
    assert!(cluster.dir(cramped).join("raft/snapshot").exists());
    cluster.kill(healthy);
    cluster.assert_holds(cramped, &[mark, cluster.write(cramped)]);
}

#[test]
fn a_member_with_no_room_for_an_entry_starts_again_only_once_it_would_fit() {
    let mut cluster = rig::Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    let healthy = cluster.leader();
    let cramped = (healthy + 1) % 3;
    *NEARLY_FULL.lock() = Some((cluster.dir(cramped).canonicalize().unwrap(), 0));
    let node = cluster.node(healthy);
    node.block_on(node.ledger.submit(Command::ImportFunds([("x".repeat(LARGE_BYTES), Vec::new())].into()))).ok();
    assert_stays_stopped(&cluster, cramped, || NEARLY_FULL.lock().as_ref().unwrap().1, 5);
    cluster.assert_holds(cramped, &[cluster.write(healthy)]);

    *NEARLY_FULL.lock() = None;
    cluster.await_own_vote(cramped);
    cluster.kill(healthy);
    cluster.write(cramped);
}
