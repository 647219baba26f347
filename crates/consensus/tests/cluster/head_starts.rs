//! What members take from their own disks at a restart of all.

use crate::replication::import_of;
use crate::rig::{Cluster, eventually};
use ledger::{Ledger, Revision, State, stored::Versioned};
use std::time::Duration;
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::{runtime::Runtime, time::timeout};

/// Each connection through it ends once it has carried so many `bytes` in either direction.
async fn ration(listener: TcpListener, place: String, bytes: u64) {
    while let Ok((caller, _)) = listener.accept().await {
        let Ok(callee) = TcpStream::connect(&place).await else { continue };
        caller.set_nodelay(true).and(callee.set_nodelay(true)).ok();
        let (caller, callee) = (caller.into_split(), callee.into_split());
        for (from, mut to) in [(caller.0, callee.1), (callee.0, caller.1)] {
            tokio::spawn(async move { copy(&mut from.take(bytes), &mut to).await });
        }
    }
}

#[test]
fn no_member_is_sent_the_whole_state_though_one_lacks_the_last_requests() {
    let (mut cluster, relays) = (Cluster::running(3), Runtime::new().unwrap());
    let submit = || cluster.node(0).block_on(cluster.node(0).ledger.submit(import_of(100_000))).ok();
    eventually("an import of 2 MB", submit);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    cluster.kill(2);
    let mark = cluster.write(0);
    cluster.kill_all();
    for n in 0..3 {
        let (listener, address) = relays.block_on(net::testing::listener());
        relays.spawn(ration(listener, cluster.address(n), 1 << 20));
        cluster.advertise(n, address);
    }
    cluster.start_all(0..3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    cluster.assert_holds(2, &[mark]);
}

#[test]
fn a_state_that_has_the_founders_lineage_and_other_contents_is_not_taken() {
    let mut cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    cluster.kill(2);
    cluster.write(0);
    cluster.kill_all();

    type Meta = openraft::type_config::alias::SnapshotMetaOf<Types>;
    openraft::declare_raft_types!(Types: NodeId = u64, Node = (String, String));
    let path = cluster.dir(2).join("raft/snapshot");
    let sealed = std::fs::read(&path).unwrap();
    let (meta, state): (Meta, _) = postcard::take_from_bytes(&sealed).unwrap();
    let mut state = State::clone(Versioned::decode(state).unwrap().current().unwrap());
    state.leases.fenced_commits = 77;
    let mut sealed = postcard::to_stdvec(&(meta, Versioned::from(state))).unwrap();
    sealed.extend(blake3::hash(&sealed).as_bytes());
    std::fs::write(&path, sealed).unwrap();

    cluster.start_all(0..3);
    cluster.await_own_vote(2);
    assert_eq!(cluster.read(2).leases.fenced_commits, 0);
}

#[test]
fn a_member_shows_nothing_of_its_disk_until_it_has_caught_up() {
    let mut cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    let mark = cluster.write(0);
    cluster.kill_all();
    cluster.start(0);
    cluster.await_problem(0, "waiting for n1, n2");
    let ledger = cluster.node(0).ledger.clone();
    assert!(ledger.last_known_view().revision > Revision(0));
    assert_eq!(ledger.view().revision, Revision(0));
    let soon = async { timeout(Duration::ZERO, ledger.view_after(Revision(0))).await };
    assert!(cluster.node(0).block_on(soon).is_err());

    cluster.start(1);
    let first = eventually("a view", || Some(ledger.view()).filter(|view| view.revision > Revision(0)));
    assert!(crate::rig::has(&first, mark));
}
