//! Nodes that are well, and that their peers cannot reach for a name server's or a clock's sake.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

use net::{Call, CallError, Peers, Routes, testing};
use rustls::pki_types::{CertificateDer, UnixTime, pem::PemObject};
use rustls::{RootCertStore, crypto::aws_lc_rs, server::WebPkiClientVerifier};
use serde::{Deserialize, Serialize};
use std::ffi::{CStr, c_char, c_int};
use std::time::Duration;
use tokio::net::{TcpSocket, TcpStream};

/// The C library's `addrinfo`.
#[repr(C)]
struct Found {
    _kind: [c_int; 5],
    _address_and_name: [usize; 2],
    next: *mut Found,
}

type LookUp = unsafe extern "C" fn(*const c_char, *const c_char, *const Found, *mut *mut Found) -> c_int;

#[allow(unsafe_code)]
unsafe extern "C" {
    fn dlsym(library: isize, name: *const c_char) -> Option<LookUp>;
}

const RTLD_NEXT: isize = -1;

/// Takes the place of the C library's, in this test's program only. Every name leads to loopback addresses.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    name: *const c_char,
    port: *const c_char,
    hints: *const Found,
    mut list: *mut *mut Found,
) -> c_int {
    // SAFETY: the caller vouches for the arguments, and the C library frees a list entry by entry.
    unsafe {
        let name = CStr::from_ptr(name);
        if name == c"slow.test" {
            std::thread::sleep(Duration::from_secs(4));
        }
        let look_up = dlsym(RTLD_NEXT, c"getaddrinfo".as_ptr()).unwrap();
        for address in (name == c"twofold.test").then_some(c"127.0.0.2").into_iter().chain([c"127.0.0.1"]) {
            assert_eq!(look_up(address.as_ptr(), port, hints, list), 0);
            list = &raw mut (**list).next;
        }
    }
    0
}

#[derive(Serialize, Deserialize)]
struct Ping;

impl Call for Ping {
    const NAME: &'static str = "ping";
    type Reply = ();
}

/// A caller, and the port of a node that it has reached under a plain name.
async fn reachable() -> (Peers, u16) {
    let mut routes = Routes::default();
    routes.handle(|Ping| async {});
    let (peers, address) = testing::pair(routes).await;
    let port = address.rsplit_once(':').unwrap().1.parse().unwrap();
    peers.call(&format!("plain.test:{port}"), &Ping, Duration::from_secs(60)).await.unwrap();
    (peers, port)
}

async fn answers(peers: &Peers, address: &str, seconds: u64) -> bool {
    let reply = peers.call(address, &Ping, Duration::from_secs(seconds)).await;
    assert!(!matches!(reply, Err(CallError::Invalid(_))), "{reply:?}");
    reply.is_ok()
}

#[tokio::test]
#[should_panic(expected = "no call gets through")]
async fn known_issue_a_node_is_never_reached_if_its_name_takes_longer_to_look_up_than_a_call_may() {
    let (peers, port) = reachable().await;
    let mut is_reached = false;
    for _ in 0..4 {
        is_reached = is_reached || answers(&peers, &format!("slow.test:{port}"), 2).await;
    }
    assert!(is_reached, "no call gets through");
}

#[tokio::test]
#[should_panic(expected = "the second address is not tried")]
async fn known_issue_a_node_is_never_reached_if_the_first_of_its_addresses_is_silent() {
    let (peers, port) = reachable().await;
    // A listener whose queue is full drops what is sent to it.
    let (socket, first) = (TcpSocket::new_v4().unwrap(), ([127, 0, 0, 2], port).into());
    socket.bind(first).unwrap();
    let _silent = socket.listen(0).unwrap();
    let _queued = TcpStream::connect(first).await.unwrap();
    assert!(answers(&peers, &format!("twofold.test:{port}"), 8).await, "the second address is not tried");
}

#[test]
#[should_panic(expected = "a clock that says 1970 refuses the certificate")]
fn known_issue_a_node_whose_clock_says_1970_trusts_no_peer() {
    let credentials = testing::credentials();
    let read = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(read(&credentials.authorities)).unwrap();
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), aws_lc_rs::default_provider().into());
    let (verifier, certificate) = (verifier.build().unwrap(), read(&credentials.certificate));
    let verify_on = |day: u64| {
        verifier.verify_client_cert(&certificate, &[], UnixTime::since_unix_epoch(Duration::from_secs(day * 86_400)))
    };
    verify_on(20 * 365).unwrap();
    assert!(verify_on(0).is_ok(), "a clock that says 1970 refuses the certificate");
}
