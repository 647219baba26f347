//! Settled blocks whose events are wrong.

use crate::rig::{HISTORY, Rig, holes, reported};
use corvid::Span;
use ledger::GapKind::{Altered, Duplicate, Missing, Unexpected};
use ledger::{Ledger, State};
use serde_json::json;
use std::time::Duration;

#[tokio::test]
async fn absent_events_are_listed_by_position_and_clear_by_themselves() {
    let rig = Rig::history(2).await;
    let [first, middle, last, whole] = [70, 100, 300, 500].map(|from| rig.busy_transaction(from));
    let mut expected = Vec::new();
    for ((block, tx, _), index) in [(first, 0), (middle, 1), (last, last.2 - 1)] {
        rig.control_all("withhold", json!({"block": block, "tx_index": tx, "event_index": index})).await;
        expected.push((block, tx, index, Missing));
    }
    rig.control_all("withhold", json!({"block": whole.0, "tx_index": whole.1})).await;
    expected.extend((0..whole.2).map(|index| (whole.0, whole.1, index, Missing)));
    rig.start();

    let view = rig.until_stalled().await;
    assert_eq!(reported(&view), expected);
    assert_eq!(holes(&view), [Span::new(64, 128), Span::new(256, 320), Span::new(448, 512)]);
    assert_eq!(view.log.watermark_end(), 64);
    let block = rig.sim.blocks(Span::single(first.0)).next().unwrap();
    assert_eq!(view.log.gaps[&first.0][0].block_hash, Some(block.header.hash()));

    let has_tip = |view: &State| (HISTORY..HISTORY + 30).all(|block| view.log.segment_at(block).is_some());
    let mut before = rig.until("stored the tip", has_tip).await;
    loop {
        tokio::time::sleep(Duration::from_millis(1500)).await;
        let after = rig.ledger.view();
        // The last contracts may still be on their way to the dictionary.
        if after.contracts == before.contracts {
            assert_eq!(after.revision, before.revision, "retries that find nothing new must not write");
            break;
        }
        before = after;
    }

    // One repaired endpoint is enough.
    rig.control(1, "release", json!({})).await;
    rig.certifies(HISTORY).await;
}

#[tokio::test]
async fn faults_that_keep_the_count_are_named() {
    let rig = Rig::history(1).await;
    let at = [70, 140, 200, 270].map(|from| rig.busy_transaction(from));
    for (call, (block, tx, _)) in ["substitute", "renumber", "alter", "invent"].into_iter().zip(at) {
        rig.control_all(call, json!({"block": block, "tx_index": tx, "event_index": 0})).await;
    }
    rig.start();
    let expected = [(0, 0, Missing), (0, 1, Duplicate), (1, 0, Altered), (2, 0, Altered), (3, at[3].2, Unexpected)];
    assert_eq!(
        reported(&*rig.until_stalled().await),
        expected.map(|(nth, index, kind)| (at[nth].0, at[nth].1, index, kind))
    );
    rig.release().await;
    rig.certifies(HISTORY).await;
}

#[tokio::test]
async fn false_fingerprints_blame_no_event() {
    let rig = Rig::history(1).await;
    let (block, ..) = rig.busy_transaction(70);
    rig.control_all("alter", json!({"block": block})).await;
    rig.control_all("wrong_fingerprints", json!({})).await;
    rig.start();
    let view = rig.until_stalled().await;
    let [gap] = &view.log.gaps[&block][..] else { panic!("{:?}", view.log.gaps) };
    assert_eq!((gap.kind, gap.events), (Altered, None));
    assert_eq!(gap.reason, Some(ledger::GapReason::NoFingerprints));

    rig.control_all("release", json!({"kind": "wrong_fingerprints"})).await;
    rig.until("named the event", |view| reported(view).len() == 1).await;
}

#[tokio::test]
async fn repeated_and_reordered_events_are_stored_once_and_in_order() {
    let rig = Rig::history(1).await;
    rig.control_all("repeat", json!({"rate": 0.2, "sticky": true})).await;
    rig.control_all("reorder", json!({"rate": 0.2, "sticky": true})).await;
    rig.start();
    rig.certifies(HISTORY).await;
}

#[tokio::test]
async fn two_identical_events_of_one_transaction_both_count() {
    let rig = Rig::new(1, "block_time_ms = 3_600_000\n[mix]\nawkward = 500.0").await;
    let has_twins = |block: corvid::Block| {
        let events: Vec<_> = block.events().flatten().map(|it| corvid::body::Event { event_index: 0, ..it }).collect();
        events.array_windows().any(|[a, b]| a == b)
    };
    assert!(rig.sim.blocks(Span::new(0, HISTORY)).any(has_twins));
    rig.control_all("repeat", json!({})).await;
    rig.start();
    rig.certifies(HISTORY).await;
}

#[tokio::test]
async fn events_of_another_branch_or_of_none_are_never_stored() {
    let rig = Rig::history(1).await;
    let blocks = [70, 140, 200].map(|from| rig.busy_transaction(from).0);
    for (call, block) in ["other_branch", "mixed_branches", "empty_block"].into_iter().zip(blocks) {
        rig.control_all(call, json!({"block": block})).await;
    }
    rig.start();
    let view = rig.until_stalled().await;
    assert!(view.log.gaps.keys().eq(&blocks));
    assert_eq!(holes(&view), [Span::new(64, 256)]);
    rig.release().await;
    rig.certifies(HISTORY).await;
}

#[tokio::test]
async fn a_wholly_broken_source_makes_a_bounded_report() {
    let rig = Rig::new(1, "block_time_ms = 3_600_000\nhistory_blocks = 3200\nhistory_events = 250_000").await;
    rig.control_all("other_branch", json!({})).await;
    rig.start();
    let view = rig.until_stalled().await;
    assert_eq!(holes(&view), [Span::new(0, 3200)]);
    assert_eq!(reported(&view)[0].0, 0, "the lowest fault is exact");
    // The limit of 20,000, and one commit of each task that passed it at the same time.
    assert!(view.log.gaps.values().flatten().count() < 30_000);
    let last = &view.log.gaps.get_prev(&3199).unwrap().1[0];
    assert!(last.blocks.end == 3200 && last.reason == Some(ledger::GapReason::Unexamined), "{last:?}");
    rig.release().await;
    rig.certifies(3200).await;
}

#[tokio::test]
async fn every_fault_of_a_block_with_hundreds_is_named_on_examination() {
    const WITHHELD: usize = 300;
    let rig = Rig::new(1, "block_time_ms = 3_600_000\nhistory_blocks = 64\nhistory_events = 150_000").await;
    let block = rig.sim.blocks(Span::new(0, 64)).max_by_key(|block| block.counts.len()).unwrap();
    let transactions = Vec::from_iter((0..).zip(&block.counts).filter(|&(_, &count)| count > 0).take(WITHHELD));
    assert_eq!(transactions.len(), WITHHELD);
    for (tx, _) in &transactions {
        rig.control_all("withhold", json!({"block": block.header.height, "tx_index": tx, "event_index": 0})).await;
    }
    let ingest = rig.start();
    rig.until("listed the block", |view| !view.log.gaps.is_empty()).await;
    for (blocks, hash) in [(Span::single(block.header.height), Some(block.header.hash())), (Span::new(0, 64), None)] {
        let named = ingest.examine(blocks, hash).await.unwrap().into_iter().map(|gap| gap.events.unwrap().tx_index);
        assert!(named.eq(transactions.iter().map(|&(tx, _)| tx)));
    }
}

#[tokio::test]
async fn a_window_too_large_to_hold_is_stored_in_pieces_that_stand_or_fall_together() {
    let mut rig = Rig::history(1).await;
    (rig.sizes.segment_bytes, rig.sizes.window_bytes, rig.compress) = (64 << 10, 64 << 10, Some(false));
    let (block, tx, _) = rig.busy_transaction(170);
    rig.control_all("withhold", json!({"block": block, "tx_index": tx, "event_index": 1})).await;
    rig.start();
    let view = rig.until_stalled().await;
    assert_eq!((reported(&view), holes(&view)), (vec![(block, tx, 1, Missing)], vec![Span::new(128, 192)]));
    rig.release().await;
    let view = rig.certifies(HISTORY).await;
    assert!(view.log.segments.values().all(|segment| segment.span().len() < 48));
}

#[tokio::test]
async fn a_faultless_window_too_large_to_hold_is_sealed_whole_as_it_arrives() {
    let mut rig = Rig::history(1).await;
    rig.sizes.segment_bytes = 64 << 10;
    rig.start();
    let view = rig.certifies(HISTORY).await;
    assert!(view.log.segments.range(..HISTORY).all(|(_, segment)| segment.span().len() == 64));
}
