//! A store whose disk hangs costs a wide query only time.

use crate::fixture::*;
use crate::process::{alone, in_time};
use query::{Config, DiskWaits};
use std::time::Duration;

#[tokio::test]
async fn the_parts_of_a_store_that_is_stuck_in_its_disk_go_to_the_others() {
    alone(async {
        let waits = DiskWaits::new(Duration::ZERO);
        let watched = |config: &mut Config| {
            all_wide(config);
            if config.dir.ends_with("n3") {
                config.spill_waits = waits.clone();
            }
        };
        let cluster = Cluster::empty(None, watched).await.filled().await;
        let events = events_in(corvid::Span::new(0, W + 1));

        // Its parts get no further, and one of its threads sleeps in a spill.
        let _parts = cluster.nodes[2].disk.stall.write().await;
        let (_thaw, thawed) = std::sync::mpsc::channel::<()>();
        std::thread::spawn(move || (waits.begin(0), thawed.recv()).1);

        let shuffled = "select count(*), max(n) from (select count(*) n from events group by tx_hash, event_index) e";
        let gathered = "select count(tx_hash) from events";
        let cases = [(shuffled, format!("{events} 1")), (gathered, events.to_string())];
        in_time("the store is given up", cluster.expect(&cases)).await;
    })
    .await
}
