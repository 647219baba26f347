//! The unsettled blocks.

use crate::rig::{HISTORY, Rig, is_whole, reported};
use chain::Frame;
use corvid::wire::Request;
use corvid::{Height, Span};
use futures::stream::BoxStream;
use ingest::{Endpoint, SourceError};
use ledger::{Abi, Command, GapKind, Health, Ledger, State};
use serde_json::json;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use store::Priority;

/// The stored blocks above W that are not the canonical chain's.
fn orphans(rig: &Rig, view: &State) -> u64 {
    let above = view.log.segments.range(view.log.watermark_end()..).map(|(_, segment)| segment);
    above.filter(|it| rig.sim.checkpoint(it.span().last()).hash != it.summary.last_hash).map(|it| it.span().len()).sum()
}

async fn follows_past(rig: &Rig, blocks: u64) {
    let end = rig.ledger.view().log.linked_end();
    rig.certifies(end + blocks).await;
}

#[tokio::test]
async fn every_kind_of_deep_fork_is_rolled_back() {
    let runs = ["fresh", "same_counts", "returning", "comeback"].map(|kind| async move {
        let rig = Rig::new(1, "block_time_ms = 100").await;
        rig.start();
        rig.until("followed the tip", |view| view.log.linked_end() > HISTORY + 32).await;
        // A fork lasts three seconds by the clock. A node that is slow enough misses it, or leaves it to backfill.
        for forks in 0.. {
            assert!(forks < 16, "never stored an orphan and rolled it back");
            let end = rig.ledger.view().log.linked_end() + 64;
            rig.control_all("fork", json!({"depth": 30, "kind": kind})).await;
            let view = rig.until("met the fork", |view| orphans(&rig, view) > 0 || view.log.linked_end() > end).await;
            let after = rig.until("dropped the orphans", |view| orphans(&rig, view) == 0).await;
            if orphans(&rig, &view) > 0 && after.forks != view.forks {
                break;
            }
        }
        follows_past(&rig, 0).await;
    });
    futures::future::join_all(runs).await;
}

#[tokio::test]
async fn the_tip_moves_on_whatever_becomes_of_head_notices() {
    let rig = Rig::live(1).await;
    for call in ["phantom_head", "lose_heads", "repeat_heads", "reorder_heads"] {
        rig.control_all(call, json!({"rate": 0.4})).await;
    }
    rig.start();
    rig.certifies(HISTORY).await;
    follows_past(&rig, 64).await;
}

#[tokio::test]
async fn a_gap_at_the_tip_is_listed_while_no_block_can_be_stored() {
    let rig = Rig::history(1).await;
    let store = rig.ledger.view().nodes.get(&"store".into()).unwrap().clone();
    let set_writable = |writable| {
        let (node, health) = (store.info.name.clone(), Health { writable, ..store.health.clone() });
        rig.ledger.apply(Command::SetHealth { node, incarnation: store.incarnation, health }).unwrap();
    };
    let (block, tx, _) = rig.busy_transaction(HISTORY + 12);
    rig.control_all("withhold", json!({"block": block, "tx_index": tx, "event_index": 2})).await;
    set_writable(false);
    rig.start();
    let view = rig.until("listed it", |view| reported(view) == [(block, tx, 2, GapKind::Missing)]).await;
    assert!(view.log.segments.is_empty());
    set_writable(true);
    rig.release().await;
    rig.until("stored the tip", |view| view.log.linked_end() == HISTORY + 30 && view.log.gaps.is_empty()).await;
}

#[tokio::test]
async fn one_gap_at_the_tip_hides_no_other() {
    let rig = Rig::new(1, "block_time_ms = 3_600_000").await;
    let [low, high] = [HISTORY + 1, HISTORY + 12].map(|from| rig.busy_transaction(from));
    for (block, tx, _) in [low, high] {
        rig.control_all("withhold", json!({"block": block, "tx_index": tx, "event_index": 2})).await;
    }
    rig.start();
    let expected = [low, high].map(|(block, tx, _)| (block, tx, 2, GapKind::Missing));
    let view = rig.until("listed both", |view| reported(view) == expected && view.log.watermark_end() == HISTORY).await;
    let absent = (HISTORY..HISTORY + 30).filter(|&block| view.log.segment_at(block).is_none());
    assert_eq!((absent.collect::<Vec<Height>>(), view.log.linked_end()), (vec![low.0, high.0], low.0));
    rig.release().await;
    rig.until("filled the holes", |view| view.log.gaps.is_empty() && view.log.linked_end() == HISTORY + 30).await;
}

#[tokio::test]
async fn a_gap_that_outlasts_the_tip_goes_to_backfill_and_stays_listed() {
    let rig = Rig::live(1).await;
    let (block, tx, _) = rig.busy_transaction(HISTORY + 70);
    rig.control_all("withhold", json!({"block": block, "tx_index": tx, "event_index": 0})).await;
    rig.start();
    rig.until("listed it", |view| !reported(view).is_empty()).await;
    let is_handed_over = |view: &State| {
        assert_eq!(reported(view), [(block, tx, 0, GapKind::Missing)]);
        view.log.frontier > block && view.log.segment_at(HISTORY + 128).is_some()
    };
    let view = rig.until("handed over", is_handed_over).await;
    assert!(view.log.watermark_end() <= block);
    rig.release().await;
    rig.certifies(HISTORY + 256).await;
}

#[tokio::test]
async fn a_revoked_tip_is_taken_again_and_settled_blocks_are_compacted_with_their_checkpoints() {
    let rig = Rig::live(1).await;
    rig.start();
    let view =
        rig.until("followed the tip", |view| view.log.linked_end() > HISTORY + 40 && view.leases.tip().is_some()).await;
    rig.ledger.apply(Command::Revoke(view.leases.tip().unwrap().epoch)).unwrap();
    let window = Span::new(HISTORY, HISTORY + 64);
    rig.until("compacted", |view| view.log.watermark_end() >= window.end && view.log.segments_in(window).count() == 1)
        .await;
    let view = rig.certifies(window.end).await;
    let reader = segment::Reader::new(&*rig.store, &view, view.log.segment_at(window.last()).unwrap());
    assert_eq!(reader.record(window.last()).await.unwrap().checkpoint, Some(rig.sim.checkpoint(window.last())));
}

/// A tip that stands still and is stored, of which the endpoint then stops serving an event. Returns that event's block.
async fn with_a_saved_event_withheld(rig: &Rig) -> Height {
    rig.until("stored the tip", |view| view.log.linked_end() == HISTORY + 30).await;
    let (block, tx, _) = rig.busy_transaction(HISTORY + 5);
    rig.control_all("withhold", json!({"block": block, "tx_index": tx, "event_index": 0})).await;
    block
}

#[tokio::test]
async fn a_new_decoder_drops_no_saved_block() {
    let rig = Rig::history(1).await;
    rig.start();
    with_a_saved_event_withheld(&rig).await;
    let json = r#"[{"type": "event", "name": "Unheard", "inputs": []}]"#;
    rig.ledger.apply(Command::AddAbi(Abi { name: "unheard".into(), json: json.into() })).unwrap();
    let is_decoded = |view: &State| {
        assert_eq!(view.log.linked_end(), HISTORY + 30, "{:?}", view.log.gaps);
        view.decoders.active.0 == 1
            && view.log.segments.values().all(|it| it.decodings.contains_key(&view.decoders.active))
    };
    rig.until("decoded the tip", is_decoded).await;
}

#[tokio::test]
async fn an_unsettled_segment_that_cannot_be_read_goes_only_when_it_is_replaced() {
    let rig = Rig::history(1).await;
    let requests = Counting::start(&rig);
    let block = with_a_saved_event_withheld(&rig).await;
    let saved = rig.ledger.view().log.segment_at(block).unwrap().clone();
    let in_vain = requests.1.load(Relaxed) + 4 * saved.span().len() as usize;
    rig.lose(saved.events);
    let is_asked_for = |view: &State| {
        assert_eq!((view.log.segment_at(block), view.log.linked_end()), (Some(&saved), HISTORY + 30));
        requests.1.load(Relaxed) >= in_vain
    };
    rig.until("asked for it again and again", is_asked_for).await;

    rig.release().await;
    let is_whole = |view: &State| {
        assert_eq!(view.log.linked_end(), HISTORY + 30);
        is_whole(view)
    };
    rig.until("replaced it", is_whole).await;
}

/// Counts the requests for unsettled blocks.
struct Counting(Arc<dyn Endpoint>, AtomicUsize);

impl Counting {
    fn start(rig: &Rig) -> Arc<Self> {
        let mut parts = rig.parts(rig.ledger.clone());
        let counting = Arc::new(Self(parts.endpoints.remove(0), AtomicUsize::new(0)));
        parts.endpoints.push(counting.clone());
        Rig::run(parts);
        counting
    }
}

impl Endpoint for Counting {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn request(&self, request: Request, priority: Priority) -> BoxStream<'static, Result<Frame, SourceError>> {
        self.1.fetch_add(matches!(request, Request::Blocks { span, .. } if span.start >= HISTORY).into(), Relaxed);
        self.0.request(request, priority)
    }
}

#[tokio::test]
async fn an_owner_that_catches_up_in_many_commits_fetches_each_block_once() {
    let mut rig = Rig::new(1, "block_time_ms = 3_600_000\ntip_events = [200, 300]").await;
    rig.sizes.segment_bytes = 256 << 10;
    let counting = Counting::start(&rig);
    let view = rig.until("caught up", |view| view.log.linked_end() == HISTORY + 30).await;
    assert!(view.log.segments.range(HISTORY..).count() >= 10);
    // A busy machine may let a few requests time out.
    assert!((30..50).contains(&counting.1.load(Relaxed)), "{:?}", counting.1);
}
