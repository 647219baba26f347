//! Every member's disk takes longer to sync than Raft's election timeout, and some hang.

#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "cluster/rig.rs"]
mod rig;
mod slow_syncs;

use corvid::{B256, Chain, Checkpoint};
use ed25519_dalek::SigningKey;
use ledger::{Command, Genesis, Ledger};
use slow_syncs::{HUNG, SLOWER, sync_time};
use std::path::PathBuf;

/// No sync ends in these folders until it is dropped.
struct Hanging(Vec<PathBuf>);

impl Hanging {
    fn on(folders: impl IntoIterator<Item = PathBuf>) -> Self {
        let folders = Vec::from_iter(folders.into_iter().map(|folder| folder.canonicalize().unwrap()));
        HUNG.lock().unwrap().extend(folders.clone());
        Self(folders)
    }
}

impl Drop for Hanging {
    fn drop(&mut self) {
        HUNG.lock().unwrap().retain(|folder| !self.0.contains(folder));
    }
}

#[test]
fn leaders_are_still_elected_and_commit() {
    let mut cluster = rig::Cluster::running(3);
    let leader = cluster.leader();
    let began = std::time::Instant::now();
    let first = cluster.write(leader);
    assert!(began.elapsed() >= sync_time(), "a write was acknowledged before it could have been synced");
    cluster.kill(leader);
    let survivor = (leader + 1) % 3;
    cluster.assert_holds(survivor, &[first, cluster.write(survivor)]);
}

#[test]
fn a_stream_of_requests_is_committed_although_each_sync_outlasts_a_calls_timeout() {
    let cluster = rig::Cluster::running(3);
    let leader = cluster.leader();
    let ledger = cluster.node(leader).ledger.clone();
    let stream = cluster.node(leader).runtime.spawn(async move {
        for nth in 0.. {
            let (ledger, funds) = (ledger.clone(), [(format!("stream {nth}"), Vec::new())].into());
            tokio::spawn(async move { ledger.submit(Command::ImportFunds(funds)).await });
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
    });
    SLOWER.lock().unwrap().extend((0..3).map(|n| cluster.dir(n).canonicalize().unwrap()));
    let marks = [cluster.write(leader), cluster.write(leader)];
    stream.abort();
    SLOWER.lock().unwrap().clear();
    cluster.assert_holds(leader, &marks);
}

#[test]
fn a_member_has_joined_only_once_it_has_saved_the_snapshot_that_lists_it() {
    let mut cluster = rig::Cluster::init(3);
    cluster.start_all(0..3);
    let mut joining = vec![0, 1, 2];
    rig::eventually("all to join", || {
        for n in joining.extract_if(.., |n| cluster.node(*n).ledger.has_joined()) {
            assert!(cluster.node(n).ledger.members().iter().any(|member| member.name == cluster.name(n)));
        }
        joining.is_empty().then_some(())
    });
}

#[test]
fn a_request_that_is_repeated_while_it_waits_for_a_sync_is_appended_once() {
    const REQUESTS: u32 = 400;
    let cluster = rig::Cluster::running(1);
    let node = cluster.node(0);
    let before = cluster.read(0).revision;
    let submit = async |nth| {
        tokio::time::sleep(2 * sync_time() * nth / REQUESTS).await;
        node.ledger.submit(Command::ImportFunds([(nth.to_string(), Vec::new())].into())).await
    };
    node.block_on(futures::future::join_all((0..REQUESTS).map(submit)));
    cluster.write(0);
    // The record's steps and the node's health count too.
    let appended = (cluster.read(0).revision.0 - before.0) as u32;
    assert!((REQUESTS..REQUESTS + 50).contains(&appended), "{appended}");
}

#[test]
fn a_ledger_that_can_commit_nothing_stops_confirming_reads() {
    let cluster = rig::Cluster::running(3);
    let leader = cluster.leader();
    let hanging = Hanging::on([1, 2].map(|nth| cluster.dir((leader + nth) % 3)));
    assert_eq!(cluster.try_write(leader), None);
    for n in 0..3 {
        rig::eventually("a read to be refused", || cluster.try_read(n).is_none().then_some(()));
    }
    drop(hanging);
    let mark = cluster.write(leader);
    (0..3).for_each(|n| cluster.assert_holds(n, &[mark]));
}

#[test]
fn no_read_is_confirmed_while_a_dispute_waits_for_its_commit_though_its_finder_dies() {
    let mut cluster = rig::Cluster::running(3);
    let finder = cluster.add(false);
    cluster.start(finder);
    let key = SigningKey::from_bytes(&[7; 32]);
    let chain = Chain { id: 1, key: key.verifying_key().to_bytes().into() };
    let report = |hash| {
        let checkpoints = vec![Checkpoint::sign(&key, chain.id, 63, B256::repeat_byte(hash))];
        Command::Settle { checkpoints, cuts: Vec::new() }
    };
    let (node, leader) = (cluster.node(finder), cluster.leader());
    for command in [Command::Found(Genesis { chain, ..Genesis::default() }.into()), report(1)] {
        rig::eventually("a commit", || node.block_on(node.ledger.submit(command.clone())).ok());
    }
    (0..3).for_each(|n| drop(cluster.read(n)));

    let hanging = Hanging::on([1, 2].map(|nth| cluster.dir((leader + nth) % 3)));
    let (ledger, rival) = (node.ledger.clone(), report(2));
    node.runtime.spawn(async move { ledger.submit(rival).await });
    let refusal = |n: usize| cluster.node(n).block_on(cluster.node(n).ledger.confirmed_view()).err();
    // A leader that can commit nothing stops confirming reads too, much later and for another reason.
    for n in [finder, 0, 1, 2] {
        let first = rig::eventually("a read to be refused", || refusal(n));
        assert!(first.to_string().contains("two signed checkpoints conflict"), "{first}");
    }
    cluster.kill(finder);
    assert!(cluster.try_read(leader).is_none());
    drop(hanging);
    (0..3).for_each(|n| assert!(cluster.read(n).log.conflict.is_some()));
}

#[test]
fn a_voter_may_restart_while_anothers_disk_hangs_and_that_one_is_named() {
    let mut cluster = rig::Cluster::running(3);
    let leader = cluster.leader();
    let [hung, restarted] = [1, 2].map(|nth| (leader + nth) % 3);
    let hanging = Hanging::on([cluster.dir(hung)]);
    let first = cluster.write(leader);
    cluster.kill(restarted);
    cluster.start(restarted);
    cluster.assert_holds(restarted, &[first, cluster.write(leader)]);
    let node = cluster.node(leader);
    let blame = [format!("{}: the disk of its ledger hangs", cluster.name(hung))];
    rig::eventually("the blame", || {
        (node.block_on(node.ledger.troubled_members(rig::DEADLINE)) == blame).then_some(())
    });
    drop(hanging);
    cluster.assert_holds(hung, &[first]);
}

#[test]
fn the_others_start_if_the_founders_disk_hangs() {
    let mut cluster = rig::Cluster::running(3);
    let mark = cluster.write(0);
    cluster.await_voters(0, &[0, 1, 2]);
    cluster.kill_all();
    (1..3).for_each(|n| cluster.wipe(n));
    cluster.start(0);
    cluster.await_problem(0, "waiting for");
    let _hanging = Hanging::on([cluster.dir(0)]);
    cluster.start_all(1..3);
    cluster.assert_holds(1, &[mark]);
}
