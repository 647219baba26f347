//! Blocks that the tip has saved outlive their handover to backfill.

use crate::rig::{HISTORY, Rig, reported};
use corvid::{Height, Span};
use ingest::Parts;
use ledger::{Command, GapKind};
use serde_json::json;

#[tokio::test]
async fn blocks_saved_beside_a_hole_need_no_endpoint_after_the_tip_has_fallen_behind() {
    const TIP: Height = HISTORY - 128;
    let rig = Rig::history(1).await;
    let settle = |end: Height| {
        let checkpoints = vec![rig.sim.checkpoint(end - 1)];
        rig.ledger.apply(Command::Settle { checkpoints, cuts: Vec::new() }).unwrap();
    };
    let [hole, saved] = [TIP + 1, TIP + 30].map(|from| rig.busy_transaction(from));
    let event_of = |(block, tx, _)| json!({"block": block, "tx_index": tx, "event_index": 2});
    rig.control_all("withhold", event_of(hole)).await;
    settle(TIP);
    Rig::run(Parts { watch_checkpoints: false, ..rig.parts(rig.ledger.clone()) });
    rig.until("saved the blocks beside the hole", |view| view.log.segment_at(saved.0).is_some()).await;

    // From here on, no endpoint has the true block.
    rig.control_all("alter", event_of(saved)).await;
    settle(HISTORY);
    assert_eq!(reported(&*rig.until_stalled().await), [(hole.0, hole.1, 2, GapKind::Missing)]);
    rig.control_all("release", json!({"kind": "withhold"})).await;
    let view = rig.certifies(HISTORY).await;
    assert_eq!(view.salvage.segments_in(Span::new(0, HISTORY)).count(), 0);
}
