//! Requests, reads, mirrors and fail-over.

use crate::rig::{Cluster, eventually};
use futures::stream::{self, StreamExt};
use ledger::{Command, Grant, Ledger, LedgerError, Ownership, Refusal, Revision, Task};
use redb::{ReadableDatabase, ReadableTable};
use std::sync::{Arc, RwLock};
use std::task::Poll;
use std::time::{Duration, SystemTime};

/// Commits enough entries for the log's start and the feed's to be dropped.
pub fn outrun_the_log(cluster: &Cluster) {
    commit_until(cluster, 32_000);
}

/// Commits until the generation has had so many requests.
pub fn commit_until(cluster: &Cluster, revision: u64) {
    let node = cluster.node(cluster.leader());
    let filler = |_| async { node.ledger.submit(Command::RaiseReaderFloor(Revision(0))).await.ok() };
    while node.ledger.view().revision.0 % ledger::COUNTS_PER_GENERATION < revision {
        node.block_on(stream::iter(0..1024).map(filler).buffer_unordered(256).count());
    }
}

pub fn import_of(wallets: u64) -> Command {
    let wallet = |from_block| Ownership { wallet: [7; 20].into(), from_block, to_block: None };
    Command::ImportFunds([("giant".into(), (0..wallets).map(wallet).collect())].into())
}

#[test]
fn a_write_through_any_node_is_seen_by_a_confirmed_read_on_every_other() {
    let mut cluster = Cluster::running(5);
    let mirror = cluster.add(false);
    cluster.start(mirror);
    for round in 0..108 {
        let mark = cluster.write(round % 6);
        cluster.assert_holds((round / 6) % 6, &[mark]);
    }
}

#[test]
fn founders_may_start_in_any_order_and_one_never() {
    let mut cluster = Cluster::init(5);
    let mirror = cluster.add(false);
    for n in [mirror, 4, 1] {
        cluster.start(n);
    }
    assert!(cluster.try_read(mirror).is_none());
    cluster.start(2);
    cluster.assert_holds(4, &[cluster.write(mirror)]);
}

#[test]
fn a_single_member_runs_and_restarts() {
    let mut cluster = Cluster::running(1);
    let mark = cluster.write(0);
    cluster.kill(0);
    cluster.start(0);
    cluster.assert_holds(0, &[mark]);
}

#[test]
fn a_killed_leader_is_replaced_and_rejoins() {
    let mut cluster = Cluster::running(5);
    let leader = cluster.leader();
    let mut marks = vec![cluster.write(leader)];
    cluster.kill(leader);
    marks.push(cluster.write((leader + 1) % 5));
    cluster.start(leader);
    marks.push(cluster.write(leader));
    (0..5).for_each(|n| cluster.assert_holds(n, &marks));
}

/// On a busy machine an election can outlast a call's patience, so the fail-over is repeated, and never the call.
#[test]
fn a_single_write_or_read_waits_out_a_fail_over() {
    let write: fn(&Cluster, usize) -> Option<()> = |cluster, n| cluster.try_write(n).map(drop);
    for (what, call) in [("a write", write), ("a read", |cluster, n| cluster.try_read(n).map(drop))] {
        eventually(what, || {
            let mut cluster = Cluster::running(3);
            let leader = cluster.leader();
            cluster.kill(leader);
            call(&cluster, (leader + 1) % 3)
        });
    }
}

#[test]
fn a_paused_leader_wakes_and_answers_nothing_from_the_past() {
    let cluster = Cluster::running(3);
    for _ in 0..3 {
        let leader = cluster.leader();
        let mark = cluster.while_paused(leader, || cluster.write((leader + 1) % 3));
        cluster.assert_holds(leader, &[mark]);
    }
}

/// Nothing is timed: the read is over before any member has heard of a leader other than the paused one.
#[test]
fn most_voters_confirm_a_read_without_waiting_for_an_election() {
    let mut cluster = Cluster::running(5);
    let mirror = cluster.add(false);
    cluster.start(mirror);
    // On a busy machine an election can come first, or the leader can be paused with an entry under way.
    eventually("a read before the election", || {
        let mark = cluster.write(mirror);
        (0..6).for_each(|n| cluster.assert_holds(n, &[mark]));
        let leader = cluster.leader();
        cluster.while_paused(leader, || {
            [mirror, (leader + 1) % 5].into_iter().for_each(|n| cluster.assert_holds(n, &[mark]));
            let named = (0..6).filter(|&n| n != leader).map(|n| cluster.node(n).ledger.leader());
            named.into_iter().all(|named| named == Some(cluster.name(leader))).then_some(())
        })
    });
}

#[test]
fn a_leader_that_cannot_be_called_hands_over_and_keeps_a_fresh_view() {
    let mut cluster = Cluster::running(5);
    let leader = cluster.leader();
    cluster.deafen(leader);
    let mark = cluster.write((leader + 1) % 5);
    cluster.assert_holds(leader, &[mark, cluster.write(leader)]);
}

#[test]
fn without_a_quorum_nothing_is_confirmed_or_acknowledged() {
    let mut cluster = Cluster::running(3);
    let leader = cluster.leader();
    (1..3).for_each(|n| cluster.kill((leader + n) % 3));
    assert!(cluster.try_read(leader).is_none());
    assert!(cluster.try_write(leader).is_none());
    assert_eq!(cluster.node(leader).ledger.leader(), None);
}

#[test]
fn a_mirror_outlives_each_member_that_may_feed_it() {
    let mut cluster = Cluster::running(3);
    let mirror = cluster.add(false);
    cluster.start(mirror);
    for n in 0..3 {
        cluster.while_paused(n, || cluster.assert_holds(mirror, &[cluster.write((n + 1) % 3)]));
    }
}

#[test]
fn snapshots_serve_a_late_member_a_new_mirror_and_a_total_restart_even_after_rot() {
    let mut cluster = Cluster::running(3);
    let mut marks = vec![cluster.write(0)];
    cluster.kill(2);
    outrun_the_log(&cluster);
    marks.push(cluster.write(0));
    for n in 0..2 {
        let path = cluster.dir(n).join("raft/snapshot");
        eventually("a snapshot", || path.exists().then_some(()));
        std::fs::write(path, "rot").unwrap();
    }
    let mirror = cluster.add(false);
    [2, mirror].into_iter().for_each(|n| cluster.start(n));
    [2, mirror].into_iter().for_each(|n| cluster.assert_holds(n, &marks));
    eventually("the late member has a snapshot", || cluster.dir(2).join("raft/snapshot").exists().then_some(()));

    (0..3).for_each(|n| cluster.kill(n));
    (0..3).for_each(|n| cluster.start(n));
    marks.push(cluster.write(mirror));
    (0..4).for_each(|n| cluster.assert_holds(n, &marks));
    eventually("equal states", || (cluster.read(2) == cluster.read(mirror)).then_some(()));
}

#[test]
fn a_large_request_is_applied_everywhere_and_an_oversized_one_is_refused() {
    let mut cluster = Cluster::running(3);
    let mirror = cluster.add(false);
    cluster.start(mirror);
    let node = cluster.node(mirror);
    eventually("the import", || node.block_on(node.ledger.submit(import_of(800_000))).ok());
    for view in (0..4).map(|n| cluster.read(n)) {
        assert_eq!(view.funds.get("giant", view.funds.version).unwrap().1.len(), 800_000);
    }
    let refused = node.block_on(node.ledger.submit(import_of(3_000_000)));
    assert!(matches!(refused, Err(LedgerError::Refused(Refusal::TooLarge { bytes, most })) if bytes > most));
}

#[test]
fn a_silent_node_is_listed_as_down_and_loses_its_lease_while_a_live_one_keeps_its_own() {
    let mut cluster = Cluster::running(3);
    let mirror = cluster.add(false);
    cluster.start(mirror);
    cluster.await_registered();
    let acquire = |n| {
        let ledger: Arc<dyn Ledger> = cluster.node(n).ledger.clone();
        cluster.node(n).block_on(Grant::acquire(&ledger, Some(Task::Copy))).unwrap()
    };
    let (kept, lost) = (acquire(0), acquire(mirror));
    cluster.while_paused(mirror, || {
        let view = eventually("revocation", || {
            Some(cluster.read(0)).filter(|view| view.leases.get(lost.lease().epoch).is_none())
        });
        assert!(!view.nodes.is_up(&cluster.name(mirror)));
        assert!(view.leases.get(kept.lease().epoch).is_some());
    });
    eventually("it is listed as up again", || cluster.read(0).nodes.is_up(&cluster.name(mirror)).then_some(()));
}

#[test]
fn a_member_in_a_crash_loop_does_not_keep_a_dead_node_listed_as_up() {
    let mut cluster = Cluster::running(5);
    let leader = cluster.leader();
    let (dead, looping) = ((leader + 1) % 5, (leader + 2) % 5);
    cluster.kill(dead);
    eventually("it is listed as down", || {
        cluster.kill(looping);
        std::thread::sleep(std::time::Duration::from_millis(100));
        cluster.start(looping);
        (!cluster.read(looping).nodes.is_up(&cluster.name(dead))).then_some(())
    });
}

#[test]
fn a_process_displaced_by_a_late_registration_registers_again() {
    let cluster = Cluster::running(1);
    let (node, name) = (cluster.node(0), cluster.name(0));
    let before = node.ledger.view().nodes.get(&name).unwrap().clone();
    node.block_on(node.ledger.submit(Command::Register(before.info))).unwrap();
    let third = before.incarnation.next().next();
    eventually("a new incarnation", || (node.ledger.vitals().incarnation() == third).then_some(()));
}

#[test]
fn mirrors_pass_a_large_request_on_and_get_past_one_that_is_gone() {
    let mut cluster = Cluster::running(1);
    let mirrors: Vec<usize> = (0..8).map(|_| cluster.add(false)).collect();
    let import = |cluster: &Cluster, wallets| {
        let node = cluster.node(0);
        eventually("the import", || node.block_on(node.ledger.submit(import_of(wallets))).ok());
    };
    let assert_has = |cluster: &Cluster, n, wallets| {
        let view = cluster.read(n);
        assert_eq!(view.funds.get("giant", view.funds.version).unwrap().1.len(), wallets);
    };
    import(&cluster, 50_000);
    // The member offers the first mirror to the next ones, not knowing that it has died.
    cluster.start(mirrors[0]);
    assert_has(&cluster, mirrors[0], 50_000);
    cluster.kill(mirrors[0]);
    mirrors[1..].iter().for_each(|&n| cluster.start(n));
    mirrors[1..].iter().for_each(|&n| assert_has(&cluster, n, 50_000));
    cluster.while_paused(mirrors[1], || {
        import(&cluster, 60_000);
        mirrors[2..].iter().for_each(|&n| assert_has(&cluster, n, 60_000));
    });
    mirrors[1..]
        .iter()
        .for_each(|&n| eventually("equal states", || (cluster.read(n) == cluster.read(0)).then_some(())));
}

#[test]
fn a_leader_that_runs_only_now_and_then_is_replaced() {
    let cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    let (slow, mark) = (cluster.leader(), cluster.write(0));
    let other = (slow + 1) % 3;
    // No pause is near Raft's own timeout.
    eventually("another leader", || {
        cluster.while_paused(slow, || std::thread::sleep(std::time::Duration::from_millis(90)));
        cluster.node(other).ledger.leader().filter(|leader| *leader != cluster.name(slow))
    });
    cluster.assert_holds(slow, &[mark, cluster.write(other)]);
}

#[test]
fn a_log_of_few_but_large_requests_is_cut_short() {
    let mut cluster = Cluster::running(1);
    let (mark, node) = (cluster.write(0), cluster.node(0));
    let large = Command::ImportFunds([("x".repeat(16 << 20), Vec::new())].into());
    for _ in 0..20 {
        let is_applied = |result| !matches!(result, Err(LedgerError::Unavailable(_)));
        eventually("a large request", || is_applied(node.block_on(node.ledger.submit(large.clone()))).then_some(()));
    }
    eventually("a shorter log", || {
        cluster.write(0);
        // A restart would found a generation, with a new log.
        let copy = cluster.back_up_paused(0);
        let log = redb::Database::open(copy.join("raft/log.redb")).unwrap();
        let bytes = log.begin_write().unwrap().stats().unwrap().stored_bytes();
        std::fs::remove_dir_all(copy).unwrap();
        (bytes <= 256 << 20).then_some(())
    });
    cluster.kill(0);
    cluster.start(0);
    cluster.assert_holds(0, &[mark]);
}

#[test]
fn an_only_voter_does_not_resign_while_an_entry_is_slow_to_apply() {
    const BLOCKING_THREADS: usize = 512;
    let cluster = Cluster::running(1);
    let header_with_vote = || {
        cluster.write(0);
        let log = redb::Database::open(cluster.back_up_paused(0).join("raft/log.redb")).unwrap();
        let table = log.begin_read().unwrap().open_table(redb::TableDefinition::<(), &[u8]>::new("header")).unwrap();
        table.get(()).unwrap().unwrap().value().to_vec()
    };
    let before = header_with_vote();
    // Entries are applied on the runtime's blocking threads, so none is until the gate opens.
    let gate = Arc::new(RwLock::new(()));
    let closed = gate.write().unwrap();
    for gate in std::iter::repeat_n(gate.clone(), BLOCKING_THREADS) {
        cluster.node(0).runtime.spawn_blocking(move || drop(gate.read()));
    }
    assert_eq!(cluster.try_write(0), None);
    drop(closed);
    assert_eq!(header_with_vote(), before);
}

#[test]
fn a_request_that_reaches_the_leader_after_its_deadline_is_refused() {
    let mut cluster = Cluster::running(1);
    let sender = cluster.add(false);
    cluster.start(sender);
    cluster.await_registered();
    let (node, late) = (cluster.node(sender), ledger::Refusal::Invalid("too late".into()));
    let submit = |mark: u64, deadline| {
        let command = ledger::Command::ImportFunds([(mark.to_string(), Vec::new())].into());
        Box::pin(node.ledger.submit_before(deadline, command, late.clone()))
    };
    assert!(node.block_on(submit(1, SystemTime::now() + crate::rig::DEADLINE)).is_ok());

    let deadline = SystemTime::now() + Duration::from_secs(2);
    let mut sending = submit(2, deadline);
    let mut step = || node.block_on(async { futures::poll!(&mut sending) });
    // The first step asks for the leader's time. The second sends the request, which then waits in its connection.
    let first = step();
    cluster.write(sender);
    let second = cluster.while_paused(0, || {
        let second = if first.is_ready() { first } else { step() };
        std::thread::sleep(deadline.duration_since(SystemTime::now()).unwrap_or_default());
        second
    });
    let outcome = if let Poll::Ready(outcome) = second { outcome } else { node.block_on(sending) };
    assert_eq!(outcome, Err(late.clone().into()));
    assert!(!crate::rig::has(&cluster.read(sender), 2));
}
