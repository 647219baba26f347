//! Calls over real sockets.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use net::{Authority, Call, CallError, Credentials, Peers, Pulse, Routes, Server, testing};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Double(u64);

impl Call for Double {
    const NAME: &'static str = "double";
    type Reply = u64;
}

#[derive(Serialize, Deserialize)]
struct Other;

impl Call for Other {
    const NAME: &'static str = "other";
    type Reply = u64;
}

fn doubler() -> Routes {
    let mut routes = Routes::default();
    routes.handle(|Double(n)| async move { n * 2 });
    routes
}

async fn serve(routes: Routes, credentials: &Credentials) -> (Server, String) {
    let (listener, address) = testing::listener().await;
    (routes.serve(listener, credentials).unwrap(), address)
}

#[tokio::test]
async fn an_unknown_call_is_refused_and_the_next_is_answered() {
    let (peers, address) = testing::pair(doubler()).await;
    let body = [Bytes::from(vec![0; 3 << 20])];
    let refused = peers.upload(&address, &Other, &body, &Pulse::default(), PATIENCE).await;
    assert_eq!(refused, Err(CallError::Invalid("this node does not answer other".into())));
    assert_eq!(peers.call(&address, &Double(21), PATIENCE).await, Ok(42));
}

#[tokio::test]
async fn no_kind_of_call_is_handled_by_another_node_than_it_names() {
    let mut routes = Routes::of("n1");
    routes.handle(|Double(n)| async move { n * 2 });
    routes.handle_stream(|Other| stream::iter([7]));
    let (peers, address) = testing::pair(routes).await;
    let (wrong, body) = (format!("n2@{address}"), [Bytes::from(vec![0; 3 << 20])]);
    let refused = Err(CallError::Unreachable { address: wrong.clone(), cause: "that address leads to n1".into() });
    assert_eq!(peers.call(&format!("n1@{address}"), &Double(1), PATIENCE).await, Ok(2));
    assert_eq!(peers.call(&wrong, &Double(1), PATIENCE).await, refused);
    assert_eq!(peers.upload(&wrong, &Double(1), &body, &Pulse::default(), PATIENCE).await, refused);
    assert_eq!(peers.stream(&wrong, &Other, PATIENCE).next().await, Some(refused));
}

#[tokio::test]
async fn each_side_needs_a_certificate_from_an_authority_that_the_other_trusts() {
    let (ours, theirs) = (testing::credentials(), testing::credentials());
    let both = ours.authorities.clone() + &theirs.authorities;
    let trusting = |credentials: &Credentials| Credentials { authorities: both.clone(), ..credentials.clone() };
    for (callee, caller, is_admitted) in [
        (ours.clone(), trusting(&theirs), false),
        (trusting(&ours), theirs.clone(), false),
        (trusting(&ours), trusting(&theirs), true),
    ] {
        let (_server, address) = serve(doubler(), &callee).await;
        let reply = Peers::new(&caller).unwrap().call(&address, &Double(1), PATIENCE).await;
        assert_eq!(reply.is_ok(), is_admitted, "{reply:?}");
    }
}

#[tokio::test]
async fn a_saved_authority_issues_credentials_that_work_with_earlier_ones() {
    let (authority, dir) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
    authority.issue("first", &["example.test".into()]).unwrap().save(&dir.path().join("keys")).unwrap();
    let later = Authority::from_pem(&authority.to_pem()).unwrap().issue("later", &[]).unwrap();
    let (_server, address) = serve(doubler(), &Credentials::load(&dir.path().join("keys")).unwrap()).await;
    assert_eq!(Peers::new(&later).unwrap().call(&address, &Double(2), PATIENCE).await, Ok(4));

    assert!(Authority::from_pem(authority.certificate()).is_err());
    assert!(Peers::new(&Credentials { key: "nonsense".into(), ..later }).is_err());
}

#[tokio::test]
async fn plain_text_gets_no_answer() {
    let (peers, address) = testing::pair(doubler()).await;
    let mut stranger = TcpStream::connect(&address).await.unwrap();
    stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let mut reply = Vec::new();
    stranger.read_to_end(&mut reply).await.ok();
    assert!(reply.len() <= 7, "more than a TLS alert: {reply:?}");
    assert_eq!(peers.call(&address, &Double(1), PATIENCE).await, Ok(2));
}

#[tokio::test]
async fn the_first_call_after_a_restart_is_answered() {
    let credentials = testing::credentials();
    let (peers, (server, address)) = (Peers::new(&credentials).unwrap(), serve(doubler(), &credentials).await);
    let calls = stream::iter(0..8).map(|n| {
        let (peers, address) = (&peers, &address);
        async move { peers.call(address, &Double(n), PATIENCE).await }
    });
    assert_eq!(calls.buffered(8).try_collect::<Vec<_>>().await.unwrap().iter().sum::<u64>(), 56);
    server.stop().await;
    doubler().serve(TcpListener::bind(&address).await.unwrap(), &credentials).unwrap();
    assert_eq!(peers.call(&address, &Double(4), PATIENCE).await, Ok(8));
}

#[tokio::test]
async fn a_call_passes_an_upload_that_is_held_up() {
    let (mut routes, release) = (doubler(), Arc::new(Notify::new()));
    let released = release.clone();
    routes.handle_upload(move |Other, mut upload| {
        let released = released.clone();
        async move {
            released.notified().await;
            let mut sum = 0;
            while upload.bytes_left() > 0 {
                let piece = upload.fill(Vec::new(), upload.bytes_left().min(1 << 20) as usize).await.unwrap();
                sum += piece.iter().map(|&byte| u64::from(byte)).sum::<u64>();
            }
            assert!(upload.fill(Vec::new(), 1).await.is_err());
            sum
        }
    });
    let (peers, address) = testing::pair(routes).await;
    let (body, pulse) = ([Bytes::from(vec![1; 32 << 20]), Bytes::new(), Bytes::from(vec![2; 5])], Pulse::default());
    let meanwhile = async {
        let started = tokio::time::Instant::now();
        while pulse.silence() + net::PULSE_INTERVAL > started.elapsed() {
            assert!(started.elapsed() < PATIENCE, "no pulse came");
            tokio::time::sleep(net::PULSE_INTERVAL).await;
        }
        assert_eq!(peers.call(&address, &Double(3), PATIENCE).await, Ok(6));
        release.notify_one();
    };
    let (sum, ()) = tokio::join!(peers.upload(&address, &Other, &body, &pulse, PATIENCE), meanwhile);
    assert_eq!(sum, Ok((32 << 20) + 10));
}

#[tokio::test]
async fn an_upload_route_pulses_for_an_empty_upload_too() {
    let mut routes = Routes::default();
    routes.handle_upload(|Other, _| std::future::pending());
    let (peers, address) = testing::pair(routes).await;
    let (pulse, started) = (Pulse::default(), tokio::time::Instant::now());
    let heard = async {
        while pulse.silence() + net::PULSE_INTERVAL > started.elapsed() {
            tokio::time::sleep(net::PULSE_INTERVAL).await;
        }
    };
    tokio::select! {
        reply = peers.upload(&address, &Other, &[], &pulse, PATIENCE) => panic!("no pulse came before {reply:?}"),
        () = heard => {}
    }
}

#[tokio::test]
async fn a_handler_runs_to_its_end_after_its_caller_gives_up() {
    let (mut routes, (events, mut seen), release) = (doubler(), mpsc::unbounded_channel(), Arc::new(Notify::new()));
    let released = release.clone();
    routes.handle(move |Other| {
        let (events, released) = (events.clone(), released.clone());
        async move {
            events.send("began").unwrap();
            released.notified().await;
            events.send("ended").map_or(0, |()| 1)
        }
    });
    let (peers, address) = testing::pair(routes).await;
    tokio::select! {
        reply = peers.call(&address, &Other, PATIENCE) => panic!("{reply:?} came too soon"),
        event = seen.recv() => assert_eq!(event, Some("began")),
    }
    assert_eq!(peers.call(&address, &Double(1), PATIENCE).await, Ok(2));
    release.notify_one();
    assert_eq!(seen.recv().await, Some("ended"));
}

#[tokio::test]
async fn a_stream_ends_whole_or_with_an_error_and_is_dropped_with_its_caller() {
    let (mut routes, (alive, mut streams)) = (Routes::default(), mpsc::unbounded_channel());
    routes.handle_stream(|Double(n)| stream::iter(0..n));
    routes.handle_stream(move |Other| {
        let (held, dropped) = tokio::sync::oneshot::channel::<()>();
        alive.send(dropped).unwrap();
        stream::iter([7]).chain(stream::pending()).inspect(move |_| _ = &held)
    });
    let credentials = testing::credentials();
    let (peers, (server, address)) = (Peers::new(&credentials).unwrap(), serve(routes, &credentials).await);
    assert_eq!(peers.stream(&address, &Double(3), PATIENCE).try_collect().await, Ok(vec![0, 1, 2]));

    assert_eq!(peers.stream(&address, &Other, PATIENCE).next().await, Some(Ok(7)));
    assert!(streams.recv().await.unwrap().await.is_err());

    let mut endless = peers.stream(&address, &Other, PATIENCE);
    assert_eq!(endless.next().await, Some(Ok(7)));
    server.stop().await;
    assert!(matches!(endless.next().await, Some(Err(CallError::Unreachable { .. }))));
}

#[tokio::test]
async fn a_call_is_answered_while_the_threads_of_another_route_are_held() {
    let (mut routes, threads) = (doubler(), net::Threads::new("held", 1, || {}).unwrap());
    let (barrier, (began, mut seen)) = (Arc::new(std::sync::Barrier::new(2)), mpsc::unbounded_channel());
    let held = barrier.clone();
    routes.on(&threads, |routes| {
        routes.handle(move |Other| {
            began.send(std::thread::current().name().map(String::from)).unwrap();
            held.wait();
            std::future::ready(7)
        });
    });
    let (peers, address) = testing::pair(routes).await;
    for _ in 0..3 {
        let meanwhile = async {
            assert_eq!(seen.recv().await, Some(Some("held".into())));
            assert_eq!(peers.call(&address, &Double(3), PATIENCE).await, Ok(6));
            barrier.wait();
        };
        assert_eq!(tokio::join!(peers.call(&address, &Other, PATIENCE), meanwhile).0, Ok(7));
        assert_eq!(peers.call(&address, &Double(4), PATIENCE).await, Ok(8));
    }
}

#[tokio::test]
async fn blocking_calls_hold_up_no_other_and_their_threads_end_when_their_connections_leave() {
    thread_local!(static ALIVE: std::cell::OnceCell<mpsc::UnboundedSender<()>> = Default::default());
    let (mut routes, barrier, (alive, mut ended)) = (doubler(), std::sync::Barrier::new(3), mpsc::unbounded_channel());
    let watched = alive.downgrade();
    routes.handle_blocking("held", move |Other| {
        ALIVE.with(|own| _ = own.set(watched.upgrade().unwrap()));
        barrier.wait().is_leader().into()
    });
    let (peers, address) = testing::pair(routes).await;
    for _ in 0..2 {
        let replies = futures::future::try_join_all([&Other; 3].map(|call| peers.call(&address, call, PATIENCE)));
        assert_eq!(replies.await.unwrap().iter().sum::<u64>(), 1);
        assert_eq!(alive.strong_count(), 4, "each connection keeps its thread");
    }
    let replies = futures::future::try_join_all([&Double(4); 3].map(|call| peers.call(&address, call, PATIENCE)));
    assert_eq!(replies.await, Ok(vec![8; 3]));
    drop(alive);
    assert_eq!(tokio::time::timeout(PATIENCE, ended.recv()).await, Ok(None));
}

#[tokio::test]
async fn a_silent_peer_times_out() {
    let (_listener, address) = testing::listener().await;
    let reply = Peers::new(&testing::credentials()).unwrap().call(&address, &Other, Duration::from_millis(50)).await;
    assert_eq!(reply, Err(CallError::Timeout { address }));
}

#[test]
fn a_certificate_is_for_its_host_with_or_without_a_final_dot() {
    let credentials = Authority::generate().unwrap().issue("first", &["example.test.".into()]).unwrap();
    let hosts = ["example.test.", "example.test", "other.test."];
    assert_eq!(hosts.map(|host| credentials.is_for(host).unwrap()), [true, true, false]);
}

#[tokio::test]
async fn a_revoked_certificate_neither_calls_nor_answers() {
    let authority = Authority::generate().unwrap();
    let [stayer, leaver] = ["n1", "zürich-2"].map(|name| authority.issue(name, &[]).unwrap());
    let mut routes = doubler();
    routes.handle_stream(|Other| stream::iter([7]).chain(stream::pending()));
    let revoked = routes.revoked();
    let ((_, of_stayer), (_, of_leaver)) = (serve(routes, &stayer).await, serve(doubler(), &leaver).await);
    let [stayer, leaver] = [stayer, leaver].map(|it| Peers::new(&it).unwrap());
    let mut feed = leaver.stream(&of_stayer, &Other, PATIENCE);
    assert_eq!((feed.next().await, leaver.call(&of_stayer, &Double(1), PATIENCE).await), (Some(Ok(7)), Ok(2)));

    revoked.set(["zürich-2".into()].into());
    assert!(matches!(feed.next().await, Some(Err(CallError::Unreachable { .. }))));
    assert_eq!(leaver.call(&of_stayer, &Double(1), PATIENCE).await, Err(CallError::Invalid(net::REVOKED.into())));
    let stayer = stayer.refusing(revoked);
    assert!(stayer.call(&of_leaver, &Double(1), PATIENCE).await.is_err_and(|it| it.to_string().contains("removed")));
    assert_eq!(stayer.call(&of_stayer, &Double(2), PATIENCE).await, Ok(4));
}
