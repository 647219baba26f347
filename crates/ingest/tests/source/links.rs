//! Honest endpoints behind links that are slow or narrow, or that fail for some blocks.

use crate::rig::{HISTORY, Rig};
use corvid::wire::Request;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::sleep;

/// How a reply is passed on.
#[derive(Clone, Copy, Default)]
struct Passage {
    fails: bool,
    before_head: Duration,
    before_body: Duration,
    for_each_kib: Duration,
}

/// Puts a proxy before one of the endpoints.
async fn link(rig: &mut Rig, replica: usize, passage: impl Fn(Request) -> Option<Passage> + Copy + Send + 'static) {
    let (listener, address) = net::testing::listener().await;
    let upstream = std::mem::replace(&mut rig.urls[replica], format!("http://{address}"));
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let (client, upstream) = (client.clone(), upstream.clone());
            tokio::spawn(async move {
                let mut lines = BufReader::new(&mut socket).lines();
                let path = lines.next_line().await.ok()??.split(' ').nth(1)?.to_owned();
                while !lines.next_line().await.ok()??.is_empty() {}
                let passage = passage(Request::parse(&path)?).unwrap_or_default();
                let body = client.get(upstream + &path).send().await.ok()?.bytes().await.ok()?;
                let (status, length) = (if passage.fails { 500 } else { 200 }, body.len());
                let head = format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {length}\r\n\r\n");
                sleep(passage.before_head).await;
                socket.write_all(head.as_bytes()).await.ok()?;
                sleep(passage.before_body).await;
                for piece in body.chunks(if passage.for_each_kib.is_zero() { usize::MAX } else { 1024 }) {
                    socket.write_all(piece).await.ok()?;
                    sleep(passage.for_each_kib).await;
                }
                Some(())
            });
        }
    });
}

fn for_blocks(passage: Passage) -> impl Fn(Request) -> Option<Passage> + Copy {
    move |request| matches!(request, Request::Blocks { .. }).then_some(passage)
}

#[tokio::test]
async fn an_endpoint_that_is_slow_only_for_blocks_is_waited_for() {
    let (pause, prompt) = (Duration::from_millis(2500), Passage::default());
    let runs = [Passage { before_head: pause, ..prompt }, Passage { before_body: pause, ..prompt }].map(async |slow| {
        let mut rig = Rig::history(1).await;
        link(&mut rig, 0, for_blocks(slow)).await;
        rig.start();
        rig.certifies(HISTORY).await;
    });
    futures::future::join_all(runs).await;
}

/// Each reply that has the largest block brings it in about four seconds.
#[tokio::test]
async fn a_reply_that_crawls_is_read_to_its_end_if_no_endpoint_is_quicker() {
    let runs = [1, 2].map(async |replicas| {
        let profile = "block_time_ms = 3_600_000\nhistory_blocks = 64\nhistory_events = 6400";
        let mut rig = Rig::new(replicas, profile).await;
        rig.compress = Some(false);
        let largest = rig.sim.blocks(corvid::Span::new(0, 64)).max_by_key(|block| block.body.len()).unwrap();
        let (height, for_each_kib) = (largest.header.height, Duration::from_secs(4 << 10) / largest.body.len() as u32);
        let passage = move |request| match request {
            Request::Blocks { span, .. } if span.contains(height) => {
                Some(Passage { fails: span.len() > 1, for_each_kib, ..Passage::default() })
            }
            _ => None,
        };
        for replica in 0..replicas {
            link(&mut rig, replica as usize, passage).await;
        }
        rig.start();
        rig.certifies(64).await;
    });
    futures::future::join_all(runs).await;
}

#[tokio::test]
async fn an_endpoint_that_trickles_does_not_hold_w_while_another_has_the_blocks() {
    let mut rig = Rig::history(2).await;
    link(&mut rig, 0, for_blocks(Passage { for_each_kib: Duration::from_secs(1), ..Passage::default() })).await;
    rig.start();
    rig.certifies(HISTORY).await;
}

#[tokio::test]
async fn two_endpoints_that_fail_for_different_blocks_of_one_window_are_enough() {
    static IS_SECOND_UP: AtomicBool = AtomicBool::new(false);
    let mut rig = Rig::history(2).await;
    for (replica, block) in [(0, 270), (1, 306)] {
        let passage = move |request| match request {
            _ if replica == 1 && !IS_SECOND_UP.load(Relaxed) => Some(Passage { fails: true, ..Passage::default() }),
            Request::Blocks { span, .. } | Request::Headers { span } => {
                Some(Passage { fails: span.contains(block), ..Passage::default() })
            }
            _ => None,
        };
        link(&mut rig, replica, passage).await;
    }
    rig.start();
    rig.until("listed the gap", |view| !view.log.gaps.is_empty()).await;
    IS_SECOND_UP.store(true, Relaxed);
    rig.certifies(HISTORY).await;
}
