//! What members take from their own disks at a restart of all.

use crate::replication::import_of;
use crate::rig::{Cluster, eventually};
use ledger::{Ledger, Revision, State, stored::Versioned};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{io, sync::Arc, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::{runtime::Runtime, time::timeout};

/// Passes connections on to `place`, and raises `most` to the bytes that any has carried in one direction.
async fn meter(listener: TcpListener, place: String, most: Arc<AtomicUsize>) {
    async fn pass(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, most: Arc<AtomicUsize>) -> io::Result<()> {
        let (mut buffer, mut carried) = (vec![0; 64 << 10], 0);
        while let bytes @ 1.. = from.read(&mut buffer).await? {
            carried += bytes;
            most.fetch_max(carried, Relaxed);
            to.write_all(&buffer[..bytes]).await?;
        }
        Ok(())
    }
    while let Ok((caller, _)) = listener.accept().await {
        let Ok(callee) = TcpStream::connect(&place).await else { continue };
        caller.set_nodelay(true).and(callee.set_nodelay(true)).ok();
        let (caller, callee) = (caller.into_split(), callee.into_split());
        tokio::spawn(pass(caller.0, callee.1, most.clone()));
        tokio::spawn(pass(callee.0, caller.1, most.clone()));
    }
}

#[test]
fn no_member_is_sent_the_whole_state_though_one_lacks_the_last_requests() {
    let (mut cluster, relays, most) = (Cluster::init(3), Runtime::new().unwrap(), Arc::<AtomicUsize>::default());
    for n in 0..3 {
        let (listener, address) = relays.block_on(net::testing::listener());
        relays.spawn(meter(listener, cluster.address(n), most.clone()));
        cluster.advertise(n, address);
    }
    cluster.start_all(0..3);
    let submit = || cluster.node(0).block_on(cluster.node(0).ledger.submit(import_of(100_000))).ok();
    eventually("an import of 2 MB", submit);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    // On a starved machine the founder may lose the lead too soon, and its successor sends the whole.
    eventually("a restart with no large message", || {
        cluster.kill(2);
        let mark = cluster.write(0);
        cluster.kill_all();
        most.store(0, Relaxed);
        cluster.start_all(0..3);
        (0..3).for_each(|n| cluster.await_own_vote(n));
        cluster.assert_holds(2, &[mark]);
        (most.load(Relaxed) < 1 << 20).then_some(())
    });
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
