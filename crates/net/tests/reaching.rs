//! Nodes that are well, and that their peers must reach in spite of a name server or a clock.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

mod name_server;

use name_server::{MOVING, RTLD_NEXT, dlsym};
use net::{Call, CallError, Peers, Routes, testing};
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::ffi::{c_int, c_long};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};
use tokio::net::{TcpSocket, TcpStream};

const CLOCK_REALTIME: c_int = 0;

thread_local! {
    static IS_1970: Cell<bool> = const { Cell::new(false) };
}

/// Takes the place of the C library's, in this test's program only.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut [c_long; 2]) -> c_int {
    // SAFETY: the C library's has this signature, and the caller vouches for the arguments.
    unsafe {
        if clock == CLOCK_REALTIME && IS_1970.get() {
            *time = [60, 0];
            return 0;
        }
        let read: unsafe extern "C" fn(c_int, *mut [c_long; 2]) -> c_int =
            std::mem::transmute(dlsym(RTLD_NEXT, c"clock_gettime".as_ptr()));
        read(clock, time)
    }
}

#[derive(Serialize, Deserialize)]
struct Ping;

impl Call for Ping {
    const NAME: &'static str = "ping";
    type Reply = ();
}

/// A caller, and the port of a node that it has reached under a plain name.
async fn reachable() -> (Peers, u16) {
    let mut routes = Routes::of("test");
    routes.handle(|Ping| async {});
    let (peers, address) = testing::pair(routes).await;
    let port = address.rsplit_once(':').unwrap().1.parse().unwrap();
    peers.call(&format!("plain.test:{port}"), &Ping, Duration::from_secs(60)).await.unwrap();
    (peers, port)
}

/// Calls again and again, each time for as long as Raft waits.
async fn reach(peers: &Peers, address: &str) {
    let started = Instant::now();
    while let Err(error) = peers.call(address, &Ping, Duration::from_secs(1)).await {
        assert!(started.elapsed() < Duration::from_secs(60), "no call gets through: {error}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_node_is_reached_although_its_name_takes_longer_to_look_up_than_a_call_may() {
    let (peers, port) = reachable().await;
    reach(&peers, &format!("slow.test:{port}")).await;
}

#[tokio::test]
async fn a_name_is_followed_when_it_moves_and_kept_when_its_server_fails() {
    let (peers, port) = reachable().await;
    let address = format!("moving.test:{port}");
    for wrong in [0, 3] {
        MOVING.store(wrong, Relaxed);
        let reply = peers.call(&address, &Ping, Duration::from_secs(60)).await;
        assert!(matches!(reply, Err(CallError::Unreachable { .. })), "{reply:?}");
    }
    MOVING.store(1, Relaxed);
    reach(&peers, &address).await;
    MOVING.store(0, Relaxed);
    // No connection is kept under this spelling.
    reach(&peers, &format!("test@{address}")).await;
}

#[tokio::test]
async fn a_node_is_reached_although_the_first_of_its_addresses_is_silent() {
    let (peers, port) = reachable().await;
    // A listener whose queue is full drops what is sent to it.
    let (socket, first) = (TcpSocket::new_v4().unwrap(), ([127, 0, 0, 2], port).into());
    socket.bind(first).unwrap();
    let _silent = socket.listen(0).unwrap();
    let _queued = TcpStream::connect(first).await.unwrap();
    reach(&peers, &format!("twofold.test:{port}")).await;
}

#[tokio::test]
async fn nodes_whose_clocks_say_1970_trust_each_other() {
    IS_1970.set(true);
    assert_eq!(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs(), 60);
    reachable().await;
}
