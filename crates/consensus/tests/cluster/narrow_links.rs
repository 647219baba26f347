//! Links on which a large message takes many times as long as is usual.

use crate::replication::import_of;
use crate::rig::{Cluster, eventually};
use ledger::Ledger;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, sync::Arc, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, tcp::ReadHalf, tcp::WriteHalf};
use tokio::runtime::Runtime;

/// So a connection carries 250 kB/s each way.
const BYTE_TIME: Duration = Duration::from_micros(4);

/// What else may be wrong with the way to a member.
#[derive(Default)]
struct Link {
    /// Short messages pass, but no connection gets more than 100 kB of long ones through.
    is_choked: AtomicBool,
    /// Each connection stands still for 2 s after each megabyte.
    has_outages: AtomicBool,
    /// No long call to the member gets through.
    loses_long_calls: AtomicBool,
}

async fn trickle(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, link: &Link, has_calls: bool) -> io::Result<()> {
    let (mut buffer, mut total, mut choked) = (vec![0; 16 << 10], 0, 0);
    while let bytes @ 1.. = from.read(&mut buffer).await? {
        let is_out = link.has_outages.load(Ordering::Relaxed) && (total + bytes) >> 20 > total >> 20;
        tokio::time::sleep(BYTE_TIME * bytes as u32 + Duration::from_secs(2) * u32::from(is_out)).await;
        total += bytes;
        if bytes > 4000 && link.is_choked.load(Ordering::Relaxed) {
            choked += bytes;
        }
        while choked > 100_000 && link.is_choked.load(Ordering::Relaxed) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        if has_calls && bytes > 4000 && link.loses_long_calls.load(Ordering::Relaxed) {
            return std::future::pending().await;
        }
        to.write_all(&buffer[..bytes]).await?;
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}

async fn relay(mut caller: TcpStream, place: String, link: Arc<Link>) -> io::Result<()> {
    let mut callee = TcpStream::connect(place).await?;
    caller.set_nodelay(true).and(callee.set_nodelay(true))?;
    let (caller, callee) = (caller.split(), callee.split());
    tokio::try_join!(trickle(caller.0, callee.1, &link, true), trickle(callee.0, caller.1, &link, false)).map(drop)
}

/// Members that are reached only through relays, which end with the runtime.
fn narrow(members: usize) -> (Cluster, Runtime, Vec<Arc<Link>>) {
    let (mut cluster, runtime) = (Cluster::init(members), Runtime::new().unwrap());
    let links = Vec::from_iter((0..members).map(|_| Arc::<Link>::default()));
    for (n, link) in links.iter().cloned().enumerate() {
        let (place, (listener, address)) = (cluster.address(n), runtime.block_on(net::testing::listener()));
        cluster.advertise(n, address);
        runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(relay(caller, place.clone(), link.clone()));
            }
        });
    }
    cluster.start_all(0..members);
    (0..members).for_each(|n| cluster.await_own_vote(n));
    (cluster, runtime, links)
}

fn has_import(cluster: &Cluster, n: usize) -> Option<()> {
    let view = cluster.node(n).ledger.view();
    view.funds.get("giant", view.funds.version).map(drop)
}

/// Submits through node `n` until the leader has the import, which it may get after the caller has given up.
fn import(cluster: &Cluster, n: usize, wallets: u64) {
    eventually("the import", || {
        cluster.node(n).block_on(cluster.node(n).ledger.submit(import_of(wallets))).ok();
        cluster.write(cluster.leader());
        // A second copy would share the link with the first.
        (0..400).find_map(|_| {
            std::thread::sleep(Duration::from_millis(100));
            has_import(cluster, cluster.leader())
        })
    });
}

#[test]
fn voters_behind_narrow_links_get_a_large_entry_and_a_large_snapshot() {
    let (mut cluster, _relays, _) = narrow(3);
    import(&cluster, cluster.leader(), 50_000);
    cluster.kill_all();
    // An empty member is sent the generation's first snapshot whole.
    (1..3).for_each(|n| cluster.wipe(n));
    cluster.start_all(0..3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    assert!((0..3).all(|n| has_import(&cluster, n).is_some()));
}

#[test]
fn a_mirror_behind_a_narrow_link_sends_and_gets_a_large_request() {
    let (mut cluster, _relays, _) = narrow(1);
    let mirror = cluster.add(false);
    cluster.start(mirror);
    cluster.await_registered();
    import(&cluster, mirror, 160_000);
    eventually("the mirror to have it", || has_import(&cluster, mirror));
}

/// A member that sends a whole state to a new mirror, node 1. That has not started.
fn with_a_state_of(wallets: u64) -> (Cluster, Runtime, Arc<Link>) {
    let (mut cluster, relays, mut links) = narrow(1);
    import(&cluster, 0, wallets);
    cluster.add(false);
    (cluster, relays, links.remove(0))
}

#[test]
fn a_mirror_gets_a_snapshot_that_takes_longer_than_the_time_between_outages() {
    let (mut cluster, _relays, link) = with_a_state_of(110_000);
    link.has_outages.store(true, Ordering::Relaxed);
    cluster.start(1);
    eventually("the mirror to have it", || has_import(&cluster, 1));
}

#[test]
fn a_mirror_that_gets_no_state_is_named_and_registers_once() {
    let (mut cluster, _relays, link) = with_a_state_of(20_000);
    link.is_choked.store(true, Ordering::Relaxed);
    cluster.start(1);
    let listed = |cluster: &Cluster| cluster.read(0).nodes.get(&cluster.name(1)).cloned();
    let first = eventually("its registration", || listed(&cluster)).incarnation;
    // That is longer than a request is waited for.
    std::thread::sleep(Duration::from_secs(12));
    let is_named = || listed(&cluster)?.health.problems.iter().find(|it| it.contains("stays behind")).map(drop);
    eventually("the problem", is_named);
    assert_eq!(listed(&cluster).unwrap().incarnation, first);
}

#[test]
fn mirrors_leave_a_member_that_hears_its_leader_and_is_behind() {
    // On a starved machine the choked member may be elected, and then nobody is behind.
    let (cluster, mirrors, behind, _relays) = eventually("a leader with the import, beside a choked member", || {
        let (mut cluster, relays, links) = narrow(3);
        let mirrors = Vec::from_iter((0..6).map(|_| cluster.add(false)));
        cluster.start_all(mirrors.iter().copied());
        cluster.await_registered();
        let leader = cluster.leader();
        let behind = (leader + 1) % 3;
        links[behind].is_choked.store(true, Ordering::Relaxed);
        cluster.node(leader).block_on(cluster.node(leader).ledger.submit(import_of(10_000))).ok();
        has_import(&cluster, leader).map(|()| (cluster, mirrors, behind, relays))
    });
    // Nobody reads through them.
    mirrors.iter().for_each(|&n| eventually("each mirror to have it", || has_import(&cluster, n)));
    assert!(has_import(&cluster, behind).is_none());
}

#[test]
fn a_leader_whose_short_messages_alone_arrive_gives_way() {
    let (cluster, _relays, links) = narrow(3);
    let leader = cluster.leader();
    links.iter().for_each(|link| link.is_choked.store(true, Ordering::Relaxed));
    cluster.node(leader).block_on(cluster.node(leader).ledger.submit(import_of(10_000))).ok();
    let other = (leader + 1) % 3;
    cluster.assert_holds(other, &[cluster.write(other)]);
}

#[test]
fn a_leader_that_gets_only_short_messages_hands_over() {
    let (cluster, _relays, links) = narrow(3);
    let leader = cluster.leader();
    links[leader].loses_long_calls.store(true, Ordering::Relaxed);
    eventually("another leader", || (cluster.leader() != leader).then_some(()));
    cluster.write((leader + 1) % 3);
}
