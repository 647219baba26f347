//! How many connections a burst of calls takes.

use futures::future::join_all;
use net::{Call, Peers, Routes, Threads, testing};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::sync::watch;

const PATIENCE: Duration = Duration::from_secs(120);
const LIMIT: u32 = 8;
const CALLS: u32 = 200;

#[derive(Serialize, Deserialize)]
struct Echo(u32);

impl Call for Echo {
    const NAME: &'static str = "echo";
    type Reply = u32;
}

/// A caller, and an address at which the connections that were made, and those that have ended, are counted.
async fn counted() -> (Peers, String, Arc<watch::Sender<(u32, u32)>>) {
    let mut routes = Routes::default();
    routes.handle(|Echo(n)| async move { n });
    let ((peers, callee), (listener, address)) = (testing::pair(routes).await, testing::listener().await);
    let counts = Arc::new(watch::Sender::new((0, 0)));
    let counting = counts.clone();
    tokio::spawn(async move {
        while let Ok((mut from, _)) = listener.accept().await {
            counting.send_modify(|(made, _)| *made += 1);
            let (mut to, counting) = (TcpStream::connect(&callee).await.unwrap(), counting.clone());
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut from, &mut to).await.ok();
                counting.send_modify(|(_, ended)| *ended += 1);
            });
        }
    });
    (peers.limited_to(LIMIT), address, counts)
}

/// All begin before any is answered.
async fn burst(peers: Peers, address: String) {
    let replies = join_all((0..CALLS).map(async |n| peers.call(&address, &Echo(n), PATIENCE).await)).await;
    assert_eq!(replies, Vec::from_iter((0..CALLS).map(Ok)));
}

#[tokio::test]
async fn calls_beyond_the_limit_wait_for_a_connection() {
    let (peers, address, counts) = counted().await;
    burst(peers, address).await;
    assert_eq!(counts.borrow().0, LIMIT + 1);
}

#[tokio::test]
async fn connections_that_one_runtime_leaves_idle_give_way_to_those_of_another() {
    let ((peers, address, counts), threads) = (counted().await, Threads::new("other", 1, || {}).unwrap());
    burst(peers.clone(), address.clone()).await;
    threads.run(burst(peers.clone(), address)).await;
    let mut counts = counts.subscribe();
    let few_are_open = counts.wait_for(|(made, ended)| made - ended <= LIMIT + 2);
    // Sooner than they would be closed for being idle.
    tokio::time::timeout(Duration::from_secs(45), few_are_open).await.expect("idle connections stay open").unwrap();
}
