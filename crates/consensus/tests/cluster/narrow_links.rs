//! Links on which a large message takes many times as long as is usual.

use crate::replication::import_of;
use crate::rig::{Cluster, eventually};
use ledger::Ledger;
use std::{io, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, tcp::ReadHalf, tcp::WriteHalf};
use tokio::runtime::Runtime;

/// So a connection carries 250 kB/s each way.
const BYTE_TIME: Duration = Duration::from_micros(4);

async fn trickle(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    while let bytes @ 1.. = from.read(&mut buffer).await? {
        tokio::time::sleep(BYTE_TIME * bytes as u32).await;
        to.write_all(&buffer[..bytes]).await?;
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}

async fn relay(mut caller: TcpStream, place: String) -> io::Result<()> {
    let mut callee = TcpStream::connect(place).await?;
    caller.set_nodelay(true).and(callee.set_nodelay(true))?;
    let (caller, callee) = (caller.split(), callee.split());
    tokio::try_join!(trickle(caller.0, callee.1), trickle(callee.0, caller.1)).map(drop)
}

/// Members that are reached only through relays, which end with the runtime.
fn narrow(members: usize) -> (Cluster, Runtime) {
    let (mut cluster, runtime) = (Cluster::init(members), Runtime::new().unwrap());
    for n in 0..members {
        let (place, (listener, address)) = (cluster.address(n), runtime.block_on(net::testing::listener()));
        cluster.advertise(n, address);
        runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(relay(caller, place.clone()));
            }
        });
    }
    cluster.start_all(0..members);
    (0..members).for_each(|n| cluster.await_own_vote(n));
    (cluster, runtime)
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
    let (mut cluster, _relays) = narrow(3);
    import(&cluster, cluster.leader(), 50_000);
    cluster.kill_all();
    // A generation begins with a snapshot, which only its founder has.
    cluster.start_all(0..3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    assert!((0..3).all(|n| has_import(&cluster, n).is_some()));
}

#[test]
fn a_mirror_behind_a_narrow_link_sends_and_gets_a_large_request() {
    let (mut cluster, _relays) = narrow(1);
    let mirror = cluster.add(false);
    cluster.start(mirror);
    cluster.await_registered();
    import(&cluster, mirror, 160_000);
    eventually("the mirror to have it", || has_import(&cluster, mirror));
}
