//! Endpoints whose lies are large.

use crate::rig::Rig;
use chain::{Frame, Tip};
use corvid::wire::{MAX_CHUNK_BYTES, Request};
use corvid::{Block, Header, Span};
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use ingest::{Endpoint, HttpEndpoint, SourceError};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use store::Priority;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;

type Reply = BoxStream<'static, Result<Frame, SourceError>>;

/// Has a function choose each reply, given the request and the honest reply.
struct Liar<F>(Arc<dyn Endpoint>, F);

impl<F: Fn(Request, Reply) -> Reply + Send + Sync> Endpoint for Liar<F> {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn request(&self, request: Request, priority: Priority) -> Reply {
        self.1(request, self.0.request(request, priority))
    }
}

fn start_with_liar(rig: &Rig, lie: impl Fn(Request, Reply) -> Reply + Send + Sync + 'static) {
    let mut parts = rig.parts(rig.ledger.clone());
    parts.endpoints[0] = Arc::new(Liar(parts.endpoints[0].clone(), lie));
    Rig::run(parts);
}

/// How many frames are read of a reply that repeats a block with a body of `bytes`, to the requests that `is_meant` picks.
async fn frames_read(is_meant: fn(Request) -> bool, bytes: usize) -> usize {
    let (rig, (replies, mut begun)) = (Rig::live(1).await, mpsc::unbounded_channel());
    let block = Block { body: vec![0; bytes].into(), ..rig.sim.blocks(Span::single(1)).next().unwrap() };
    start_with_liar(&rig, move |request, honest| {
        if !is_meant(request) {
            return honest;
        }
        let (taken, frames) = mpsc::unbounded_channel();
        replies.send(frames).ok();
        stream::repeat(Ok(Frame::Block(block.clone().into()))).take(100).inspect(move |_| _ = taken.send(())).boxed()
    });
    let first_read = async {
        loop {
            let mut frames = begun.recv().await.unwrap();
            match stream::poll_fn(|context| frames.poll_recv(context)).count().await {
                0 => {}
                taken => return taken,
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(120), first_read).await.unwrap()
}

/// Each block may have 256 MiB, so those that are kept can fill a node.
#[tokio::test]
async fn a_reply_with_blocks_in_place_of_headers_is_dropped_at_the_first() {
    assert_eq!(frames_read(|request| matches!(request, Request::Headers { .. }), 0).await, 1);
}

#[tokio::test]
async fn a_reply_for_one_block_is_not_read_past_a_large_one() {
    let is_for_one = |request| matches!(request, Request::Blocks { span, .. } if span.len() == 1);
    assert_eq!(frames_read(is_for_one, 8 << 20).await, 1);
}

/// Each reply announces a frame of the largest size, and sends more of it than sockets buffer, until it is hung up on.
#[tokio::test]
async fn of_many_replies_with_the_largest_frames_one_is_taken_in_at_a_time() {
    let (listener, address) = net::testing::listener().await;
    let (begun, ended) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let (taking, mut taken) = mpsc::unbounded_channel();
    let counts = (begun, ended.clone());
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let (taking, (begun, ended)) = (taking.clone(), counts.clone());
            tokio::spawn(async move {
                _ = socket.read(&mut [0; 1024]).await?;
                let len = (MAX_CHUNK_BYTES as u32).to_le_bytes();
                socket.write_all(&[&b"HTTP/1.1 200 OK\r\n\r\n\x03"[..], &len, &len].concat()).await?;
                for _ in 0..96 {
                    socket.write_all(&vec![0; 1 << 20]).await?;
                }
                taking.send((begun.fetch_add(1, SeqCst) + 1).saturating_sub(ended.load(SeqCst))).ok();
                socket.read(&mut [0]).await
            });
        }
    });
    let endpoint = HttpEndpoint::new(&format!("http://{address}").parse().unwrap(), None);
    let replies = (0..3).map(|_| endpoint.request(Request::ChainId, Priority::Bulk));
    stream::select_all(replies).for_each(async |_| _ = ended.fetch_add(1, SeqCst)).await;
    let at_once = Vec::from_iter(std::iter::from_fn(|| taken.try_recv().ok()));
    assert!(at_once.iter().all(|&replies| replies <= 1), "{at_once:?}");
}

/// Each event that is reported is a row of `gaps`.
#[tokio::test]
async fn an_unsigned_header_that_claims_billions_of_events_makes_one_row() {
    let rig = Rig::history(1).await;
    let honest = rig.parts(rig.ledger.clone()).endpoints.remove(0);
    let ask = async |request| honest.request(request, Priority::Tip).try_collect::<Vec<_>>().await.unwrap();
    let [Frame::Tip(tip)] = ask(Request::Tip { seen: None }).await[..] else { panic!("there is no tip") };
    let span = tip.checkpoint.map(|newest| Span::new(newest.end(), newest.end() + 128)).unwrap();
    let Some(Frame::Header(head)) = ask(Request::Headers { span }).await.pop() else { panic!("there is no head") };
    let (counts, height) = (vec![u32::MAX], head.height + 1);
    let header = Header {
        height,
        parent: head.hash(),
        time: head.time + 1,
        tx_count: 1,
        event_count: u32::MAX,
        counts_hash: Header::hash_counts(&counts),
        ..*head.corvid().unwrap()
    };
    let block = Block { header, counts, body: Default::default() };
    start_with_liar(&rig, move |request, honest| {
        let invented = match request {
            Request::Tip { .. } => {
                let later = tokio::time::sleep(Duration::from_millis(100));
                return stream::once(later).map(move |()| Ok(Frame::Tip(Tip { mark: !tip.mark, ..tip }))).boxed();
            }
            Request::Headers { span } if span.contains(height) => Frame::Header(header.into()),
            Request::Blocks { span, .. } if span.contains(height) => Frame::Block(block.clone().into()),
            _ => return honest,
        };
        honest.chain(stream::iter([Ok(invented)])).boxed()
    });
    let view = rig.until("met the block", |view| view.log.gaps.contains_key(&height)).await;
    let reports = Vec::from_iter(view.log.gaps.values().flatten().map(|gap| (gap.blocks, gap.events)));
    assert_eq!(reports, [(Span::single(height), None)]);
}
