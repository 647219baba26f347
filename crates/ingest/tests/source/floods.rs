//! Endpoints whose lies are large.

use crate::rig::Rig;
use corvid::wire::{Frame, MAX_CHUNK_BYTES, Request, Tip};
use corvid::{Block, Header, Span};
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use ingest::{Endpoint, SourceError};
use std::sync::Arc;
use std::time::Duration;
use store::Priority;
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

/// Each block may have 256 MiB, so those that are kept can fill a node.
#[tokio::test]
#[should_panic(expected = "a reply is dropped at its first frame of the wrong kind")]
async fn known_issue_blocks_that_are_sent_in_place_of_headers_are_all_kept() {
    let (rig, (replies, mut begun)) = (Rig::live(1).await, mpsc::unbounded_channel());
    let block = rig.sim.blocks(Span::single(1)).next().unwrap();
    start_with_liar(&rig, move |request, honest| {
        let Request::Headers { .. } = request else { return honest };
        let (taken, frames) = mpsc::unbounded_channel();
        replies.send(frames).ok();
        stream::repeat(Ok(Frame::Block(block.clone()))).take(100).inspect(move |_| _ = taken.send(())).boxed()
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
    let taken = tokio::time::timeout(Duration::from_secs(120), first_read).await.unwrap();
    assert_eq!(taken, 1, "a reply is dropped at its first frame of the wrong kind");
}

/// Each event that is reported is a row of `gaps`.
#[tokio::test]
#[should_panic(expected = "no more events are reported than a block can hold")]
async fn known_issue_an_unsigned_header_can_claim_billions_of_missing_events() {
    let rig = Rig::history(1).await;
    let honest = rig.parts(rig.ledger.clone()).endpoints[0].request(Request::Tip { seen: None }, Priority::Tip);
    let [Frame::Tip(tip)] = honest.try_collect::<Vec<_>>().await.unwrap()[..] else { panic!("there is no tip") };
    let (counts, height) = (vec![u32::MAX], tip.head.height + 1);
    let header = Header {
        height,
        parent: tip.head.hash(),
        time: tip.head.time + 1,
        tx_count: 1,
        event_count: u32::MAX,
        counts_hash: Header::hash_counts(&counts),
        ..tip.head
    };
    let block = Block { header, counts, body: Default::default() };
    start_with_liar(&rig, move |request, honest| {
        let invented = match request {
            Request::Tip { .. } => {
                let later = tokio::time::sleep(Duration::from_millis(100));
                return stream::once(later).map(move |()| Ok(Frame::Tip(Tip { head: header, ..tip }))).boxed();
            }
            Request::Headers { span } if span.contains(height) => Frame::Header(header),
            Request::Blocks { span, .. } if span.contains(height) => Frame::Block(block.clone()),
            _ => return honest,
        };
        honest.chain(stream::iter([Ok(invented)])).boxed()
    });
    let is_blamed = || rig.problems().iter().any(|it| it.contains("malformed"));
    let view = rig.until("met the block", |view| view.log.gaps.contains_key(&height) || is_blamed()).await;
    let events: u64 =
        view.log.gaps.values().flatten().filter_map(|gap| gap.events).map(|run| u64::from(run.count)).sum();
    assert!(events <= MAX_CHUNK_BYTES as u64, "no more events are reported than a block can hold: {events}");
}
