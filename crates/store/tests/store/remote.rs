//! Work that is sent to another node, and done here if that one stalls.

use crate::cluster::{PATIENCE, info};
use futures::FutureExt;
use ledger::{Command, Ledger, LocalLedger};
use serde::{Deserialize, Serialize};
use std::{cell::Cell, time::Duration};
use store::{Patience, Remote, RemoteError};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

#[derive(Serialize, Deserialize)]
struct Where;

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("it failed")]
struct Failed;

impl RemoteError for Failed {
    fn is_final(&self) -> bool {
        false
    }
}

impl net::Call for Where {
    const NAME: &'static str = "where";
    type Reply = Result<String, Failed>;
}

#[tokio::test]
async fn a_stalled_node_is_not_called_again_until_it_answers() {
    let ((wake, is_awake), mut routes) = (watch::channel(false), net::Routes::default());
    routes.handle(move |Where| {
        let mut is_awake = is_awake.clone();
        async move { is_awake.wait_for(|it| *it).await.map(|_| "there".to_owned()).or(Err(Failed)) }
    });
    let ((peers, address), ledger) = (net::testing::pair(routes).await, LocalLedger::new(info("w0", String::new())));
    ledger.apply(Command::Found(Box::default())).unwrap();
    ledger.join(info("n1", address));
    let (view, calls) = (ledger.view(), Cell::new(0));
    let remote = Remote::new(ledger, peers, [Duration::from_millis(200); 2]);
    let ask = async || {
        let call = || (calls.set(calls.get() + 1), Where).1;
        remote.call_or(view.nodes.get(&"n1".into()), call, Patience::LookUp, async { Ok("here".into()) }).await.unwrap()
    };
    assert_eq!([ask().await, ask().await, ask().await], ["here"; 3]);
    assert_eq!(calls.get(), 1);

    wake.send(true).unwrap();
    let back = async {
        while ask().await != "there" {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(PATIENCE, back).await.unwrap();

    // Its silence has it examined, and if it proves slow it is passed over although it answers.
    let (slow_peers, before) = (&remote.ledger.vitals().slow_peers, calls.get());
    assert_eq!(slow_peers.newly_doubted().now_or_never(), Some(vec!["n1".into()]));
    slow_peers.confirm(&"n1".into(), 3);
    assert_eq!((&*ask().await, calls.get()), ("here", before));
    slow_peers.confirm(&"n2".into(), 3);
    assert!(!slow_peers.includes(&"n1".into()), "most nodes cannot be the slow ones");
}

#[tokio::test]
async fn a_call_that_lost_its_race_is_stopped_once_its_node_is_heard() {
    let (credentials, (listener, address)) = (net::testing::credentials(), net::testing::listener().await);
    let ledger = LocalLedger::new(info("w0", String::new()));
    ledger.apply(Command::Found(Box::default())).unwrap();
    ledger.join(info("n1", address));
    let (view, peers) = (ledger.view(), net::Peers::new(&credentials).unwrap());
    let remote = Remote::new(ledger, peers, [Duration::from_millis(200); 2]);
    let winner = remote.call_or(view.nodes.get(&"n1".into()), || Where, Patience::Scan, async { Ok("here".into()) });
    assert_eq!(winner.await.unwrap(), "here");

    let (mut routes, (begun, mut handlers)) = (net::Routes::default(), mpsc::unbounded_channel());
    routes.handle_question(move |Where| {
        let (alive, dropped) = mpsc::channel::<()>(1);
        begun.send(dropped).unwrap();
        async move { (std::future::pending().await, alive).0 }
    });
    routes.serve(listener, &credentials).unwrap();
    let stopped = async { handlers.recv().await.unwrap().recv().await };
    tokio::time::timeout(PATIENCE, stopped).await.expect("the work that nobody needs is stopped");
}

#[tokio::test]
async fn a_scan_outlasts_the_limit_of_a_look_up() {
    let mut routes = net::Routes::default();
    routes.handle(|Where| async { (sleep(Duration::from_secs(24)).await, Ok("there".to_owned())).1 });
    let ((peers, address), ledger) = (net::testing::pair(routes).await, LocalLedger::new(info("w0", String::new())));
    ledger.apply(Command::Found(Box::default())).unwrap();
    ledger.join(info("n1", address));
    let (view, remote) = (ledger.view(), Remote::new(ledger, peers, [Duration::MAX / 8; 2]));
    let ask = |patience| remote.call_or(view.nodes.get(&"n1".into()), || Where, patience, async { Ok("here".into()) });
    let (look_up, scan) = tokio::join!(ask(Patience::LookUp), ask(Patience::Scan));
    assert_eq!([look_up.unwrap(), scan.unwrap()], ["here", "there"]);
}

#[tokio::test]
async fn a_node_that_is_starting_keeps_no_caller_waiting_for_its_view() {
    let ledger = LocalLedger::new(info("w0", String::new()));
    ledger.vitals().set_incarnation(Default::default());
    let remote = Remote::new(ledger, net::Peers::new(&net::testing::credentials()).unwrap(), [PATIENCE; 2]);
    assert!(tokio::time::timeout(PATIENCE, remote.view_with(2 * PATIENCE, |_| false)).await.unwrap().is_err());
}
