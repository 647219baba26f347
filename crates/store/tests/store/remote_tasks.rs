//! Scans that are sent to the holders of their files.

use crate::cluster::info;
use futures::{FutureExt, TryStreamExt, future::BoxFuture};
use ledger::{Command, CopyName, Epoch, File, FileCopy, Ledger, LocalLedger};
use serde::{Deserialize, Serialize};
use std::future::{pending, ready};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use store::{Patience, Remote, RemoteError, RemoteTask};

#[derive(Serialize, Deserialize)]
struct Scan;

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("the scan failed")]
struct Failed;

impl RemoteError for Failed {
    fn is_final(&self) -> bool {
        true
    }
}

impl net::Call for Scan {
    const NAME: &'static str = "scan";
    type Reply = Result<Vec<String>, Failed>;
}

/// Its result says who scanned the file.
struct ScanOf(File, Option<u64>, Patience);

impl RemoteTask for ScanOf {
    type Item = usize;
    type Result = String;
    type Error = Failed;
    type Call = Scan;

    fn file<'a>(&'a self, &first: &'a usize) -> Option<(&'a File, usize)> {
        Some((&self.0, first))
    }

    fn fewest_calls(&self) -> Option<u64> {
        self.1
    }

    fn patience(&self) -> Patience {
        self.2
    }

    fn call(&self, _: Vec<usize>) -> Scan {
        Scan
    }

    fn here(&self, _: Vec<usize>) -> BoxFuture<'_, Result<Vec<String>, Failed>> {
        async { Ok(vec!["the asker".into()]) }.boxed()
    }
}

/// An asker, a file on three other nodes, and what makes those begin to answer.
async fn three_holders(silence: Duration) -> (Remote, File, impl FnOnce() -> Box<dyn std::any::Any>) {
    holders_with(silence, |routes| routes.handle(|Scan| async { Ok(vec!["a holder".to_owned()]) })).await
}

async fn holders_with(
    silence: Duration,
    add_route: impl Fn(&mut net::Routes),
) -> (Remote, File, impl FnOnce() -> Box<dyn std::any::Any>) {
    let (ledger, credentials) = (LocalLedger::new(info("w0", String::new())), net::testing::credentials());
    ledger.apply(Command::Found(Box::default())).unwrap();
    let mut listeners = Vec::new();
    for name in ["n1", "n2", "n3"] {
        let (listener, address) = net::testing::listener().await;
        ledger.join(info(name, address));
        listeners.push(listener);
    }
    let (view, name) = (ledger.view(), CopyName { epoch: Epoch(1), seq: 0 });
    let stores = view.nodes.iter().filter(|node| node.info.roles.store);
    let copies = stores.map(|node| FileCopy { node: node.info.name.clone(), incarnation: node.incarnation, name });
    let file = File {
        id: name,
        hash: Default::default(),
        bytes: 1,
        copies: copies.collect(),
        archived: None,
        is_original: false,
        is_lone: false,
    };
    assert_eq!(store::holders(&view.nodes, &file).len(), 3);
    let remote = Remote::new(ledger, net::Peers::new(&credentials).unwrap(), [silence; 2]);

    let serve = move || {
        let serve = |listener| {
            let mut routes = net::Routes::default();
            add_route(&mut routes);
            routes.serve(listener, &credentials).unwrap()
        };
        Box::new(Vec::from_iter(listeners.into_iter().map(serve))) as _
    };
    (remote, file, serve)
}

#[tokio::test]
async fn small_items_with_different_usual_holders_take_one_call() {
    let (remote, file, serve) = three_holders(Duration::from_secs(600)).await;
    let (_servers, view) = (serve(), remote.ledger.view());
    for (seed, calls) in [(None, 3), (Some(7), 1)] {
        let scan = ScanOf(file.clone(), seed, Patience::Scan);
        let replies: Vec<_> = store::on_holders(&remote, &view, &scan, vec![0, 1, 2]).try_concat().await.unwrap();
        assert_eq!(replies.len(), calls);
    }
}

/// To scan a file itself, the asker has to fetch its pages from those same holders, which makes them slower still.
#[tokio::test]
async fn a_scan_whose_holders_are_all_slow_stays_with_them() {
    let (remote, file, serve) = three_holders(Duration::from_millis(20)).await;
    let (view, scan) = (remote.ledger.view(), ScanOf(file, None, Patience::Scan));

    // In steps, so that a pause of this whole process does not change the silence that the asker sees.
    let wait = async |steps| {
        for _ in 0..steps {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let wake_late = async {
        wait(50).await;
        serve()
    };
    let scan_after = async |steps| {
        wait(steps).await;
        store::on_holders(&remote, &view, &scan, vec![0]).try_concat().await.unwrap()
    };
    // The second begins when every holder is known to have stalled.
    let (first, second, _servers) = tokio::join!(scan_after(0), scan_after(30), wake_late);
    assert_eq!([first, second], [["a holder"]; 2], "a scan stays with its holders while they are up");
}

#[tokio::test]
async fn a_look_up_does_not_wait_for_a_holder_that_is_at_work_and_slow() {
    let is_first = Arc::new(AtomicBool::new(true));
    let add_route = |routes: &mut net::Routes| {
        let is_first = is_first.clone();
        routes.handle_question(move |Scan| match is_first.swap(false, Relaxed) {
            true => pending().boxed(),
            false => ready(Ok(vec!["another holder".to_owned()])).boxed(),
        });
    };
    let (remote, file, serve) = holders_with(Duration::from_millis(200), add_route).await;
    let (_servers, look_up) = (serve(), ScanOf(file, None, Patience::LookUp));
    assert_eq!(found_within(&remote, &look_up, 750).await, ["another holder"]);
}

#[tokio::test]
async fn a_look_up_is_made_here_once_its_silent_holders_answer_no_probes() {
    let (remote, file, _unanswered) = three_holders(Duration::from_millis(20)).await;
    file.copies.iter().for_each(|copy| remote.ledger.vitals().slow_peers.confirm(&copy.node, 9));
    let look_up = ScanOf(file, None, Patience::LookUp);
    assert_eq!(found_within(&remote, &look_up, 200).await, ["the asker"]);
}

/// Steps of 20 ms leave out a pause of this process. The last resort begins after 5 s, and a call is given up after 20.
async fn found_within(remote: &Remote, task: &ScanOf, steps: u32) -> Vec<String> {
    let view = remote.ledger.view();
    let mut found = store::on_holders(remote, &view, task, vec![0]).try_concat();
    for _ in 0..steps {
        if let Ok(found) = tokio::time::timeout(Duration::from_millis(20), &mut found).await {
            return found.unwrap();
        }
    }
    panic!("it waits for a holder");
}
