//! One bad endpoint beside an honest one, where the outcome depends on timing or takes minutes to show.

use crate::chain::{Canon, Fork, Replica};
use crate::dice::Dice;
use crate::node::Node;
use crate::world::World;
use crate::{invariants, on_virtual_time};
use corvid::Span;
use ingest::SourceError;
use rayon::prelude::*;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const HISTORY: u64 = 1024;
const MINUTE: Duration = Duration::from_secs(60);

fn on_seeds(test: impl AsyncFn(u64) + Sync) {
    (0..12).into_par_iter().for_each(|seed| on_virtual_time(test(seed)));
}

/// Two endpoints of a chain that grows by two checkpoints.
fn world(seed: u64) -> (Arc<World>, Vec<Replica>) {
    let dice = Dice::new(seed);
    let world = World::start(dice.clone(), Canon::new(&dice, HISTORY + 30, 128));
    let replicas = world.replicas(2);
    (world, replicas)
}

#[test]
fn an_endpoint_whose_replies_go_on_for_hours_holds_no_worker() {
    on_seeds(async |seed| {
        let drip = [MINUTE / 4, 600 * MINUTE][seed as usize % 2];
        let (world, replicas) = world(seed);
        replicas[0].mood.lock().drip = drip;
        let _nodes = ["n0", "n1", "n2"].map(|name| Node::start(&world, name, &replicas, true));
        world.until("certified", 10 * MINUTE, |state| state.log.watermark_end() == HISTORY + 128).await;
    });
}

#[test]
fn endpoints_on_different_branches_do_not_make_the_tip_flap() {
    on_seeds(async |seed| {
        let (world, replicas) = world(seed);
        let _nodes = ["n0", "n1", "n2"].map(|name| Node::start(&world, name, &replicas, true));
        world.until("followed the tip", MINUTE, |state| state.log.segment_at(HISTORY + 40).is_some()).await;
        let start = world.canon.end();
        replicas[0].mood.lock().fork = Some(Fork::over(Span::new(start, start + 30), &world.dice, &world.canon));
        world.until("certified", MINUTE, |state| state.log.watermark_end() == HISTORY + 128).await;
        let rollbacks = world.state().forks.iter().count();
        assert!(rollbacks <= 2, "{rollbacks} rollbacks");
    });
}

#[test]
fn a_checkpoint_that_its_announcer_left_out_is_had_from_another_endpoint() {
    on_seeds(async |seed| {
        let (world, replicas) = world(seed);
        let _workers = ["n0", "n1"].map(|name| Node::start(&world, name, &replicas, false));
        let watcher = Node::start(&world, "n2", &replicas, true);
        world.until("settled", MINUTE, |state| state.log.frontier == HISTORY).await;
        watcher.kill();
        world.until("stored the tip", MINUTE, |state| state.log.linked_end() == HISTORY + 158).await;

        replicas[0].mood.lock().lists_no_checkpoints = true;
        replicas[1].mood.lock().failure = Some((SourceError::Unreachable, 100));
        let _watcher = Node::start(&world, "n2", &replicas, true);
        world.until("certified", MINUTE / 30, |state| state.log.watermark_end() == HISTORY + 128).await;
        // Long enough for every merge.
        sleep(MINUTE).await;
        replicas[1].mood.lock().failure = None;
        world.until("had it", MINUTE / 30, |state| state.log.checkpoints.contains_key(&(HISTORY + 63))).await;
        sleep(MINUTE).await;
        invariants::check_contents(&world);
    });
}
