//! One bad endpoint beside an honest one, where the outcome depends on timing or takes minutes to show.

use crate::chain::{Canon, Fork, Lie, Replica};
use crate::dice::Dice;
use crate::node::Node;
use crate::world::World;
use crate::{invariants, on_virtual_time};
use corvid::Span;
use ingest::SourceError;
use ledger::{Command, Health, Ledger, State};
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

/// Makes an endpoint serve every block with an event missing.
fn corrupt_every_block(world: &World, replica: &Replica) {
    replica.mood.lock().lies = (0..world.canon.blocks.len() as u64).map(|block| (block, Lie::WithholdFirst)).collect();
}

#[test]
fn no_block_is_listed_as_a_gap_while_an_unsteady_endpoint_has_it() {
    on_seeds(async |seed| {
        let (world, replicas) = world(seed);
        match seed % 3 {
            0 => replicas[0].mood.lock().pruned = HISTORY,
            _ => corrupt_every_block(&world, &replicas[0]),
        }
        let failure = [SourceError::Status(500), SourceError::Silent][seed as usize % 2];
        replicas[1].mood.lock().failure = Some((failure, 4));
        let _nodes = ["n0", "n1", "n2"].map(|name| Node::start(&world, name, &replicas, true));
        let is_done = |state: &State| {
            assert!(state.log.gaps.is_empty(), "seed {seed}: {:?}", state.log.gaps);
            state.log.watermark_end() == HISTORY + 128
        };
        world.until("certified", 5 * MINUTE, is_done).await;
    });
}

#[test]
fn an_endpoint_that_is_caught_lying_rests() {
    on_seeds(async |seed| {
        let (world, replicas) = world(seed);
        corrupt_every_block(&world, &replicas[0]);
        let _nodes = ["n0", "n1", "n2"].map(|name| Node::start(&world, name, &replicas, true));
        world.until("certified", MINUTE, |state| state.log.watermark_end() == HISTORY + 128).await;
        let [liar, honest] = [0, 1].map(|nth| replicas[nth].mood.lock().requests_for_blocks);
        assert!(4 * liar < honest, "seed {seed}: the liar had {liar} requests, and the honest one {honest}");
    });
}

#[test]
fn a_withheld_event_is_named_although_the_other_endpoint_never_answers() {
    on_seeds(async |seed| {
        let (world, replicas) = world(seed);
        let block = (100..).find(|&block| world.canon.blocks[block as usize].header.event_count > 0).unwrap();
        replicas[0].mood.lock().lies.insert(block, Lie::WithholdFirst);
        let failure = [SourceError::Unreachable, SourceError::Silent][seed as usize % 2];
        replicas[1].mood.lock().failure = Some((failure, 100));
        let _nodes = ["n0", "n1", "n2"].map(|name| Node::start(&world, name, &replicas, true));
        let is_named = |state: &State| state.log.gaps.get(&block).is_some_and(|gaps| gaps[0].events.is_some());
        world.until("named the event", MINUTE / 6, is_named).await;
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
fn a_fork_within_a_segment_is_listed_with_only_its_orphans() {
    on_seeds(async |seed| {
        let (world, replicas) = world(seed);
        let start = world.canon.end() - 10;
        let fork = Fork::over(Span::new(start, start + 30), &world.dice, &world.canon);
        replicas.iter().for_each(|replica| replica.mood.lock().fork = Some(fork.clone()));
        let _nodes = ["n0", "n1", "n2"].map(|name| Node::start(&world, name, &replicas, true));
        world.until("rolled back", MINUTE, |state| state.forks.iter().count() > 0).await;
        let listed = *world.state().forks.iter().next().unwrap();
        let events = fork.0.iter().take(listed.orphaned.len() as usize).map(|it| u64::from(it.header.event_count));
        assert_eq!((listed.orphaned.start, listed.events), (start, events.sum()));
    });
}

#[test]
fn saved_blocks_below_a_fork_within_their_segment_need_no_endpoint() {
    on_seeds(async |seed| {
        let (world, replicas) = world(seed);
        let orphans = Span::new(HISTORY + 20, HISTORY + 50);
        replicas[0].mood.lock().fork = Some(Fork::over(orphans, &world.dice, &world.canon));
        let _nodes = crate::standstills::start(&world, &replicas[..1]);
        world.until("stored the fork", MINUTE, |state| state.log.segment_at(orphans.start).is_some()).await;
        replicas[0].mood.lock().lies = (HISTORY..orphans.start).map(|block| (block, Lie::WithholdFirst)).collect();
        let is_done = |state: &State| {
            assert!(state.log.gaps.range(..orphans.start).next().is_none(), "seed {seed}: {:?}", state.log.gaps);
            state.log.watermark_end() > HISTORY
        };
        world.until("certified", MINUTE, is_done).await;
    });
}

/// The new owner has not seen the branch that it rolls back.
#[test]
fn a_fork_that_outlasts_the_tips_owner_is_listed_with_only_its_orphans() {
    on_seeds(async |seed| {
        let (world, replicas) = world(seed);
        let start = world.canon.end() - 10;
        let fork = Some(Fork::over(Span::new(start, start + 30), &world.dice, &world.canon));
        replicas.iter().for_each(|replica| replica.mood.lock().fork.clone_from(&fork));
        let start_all = || crate::standstills::start(&world, &replicas);
        let nodes = start_all();
        world.until("stored the fork", MINUTE, |state| state.log.segment_at(start).is_some()).await;
        nodes.iter().for_each(|node| node.kill());
        sleep(MINUTE / 12).await;
        start_all();
        world.until("certified", MINUTE, |state| state.log.watermark_end() > start).await;
        assert!(world.state().forks.iter().all(|it| it.orphaned.start >= start), "blocks below the fork are listed");
    });
}

#[test]
fn gaps_in_history_and_at_the_tip_are_listed_while_the_stores_that_take_writes_are_too_few_or_in_one_zone() {
    for full in [0..4, 2..4] {
        on_virtual_time(async {
            let (world, replicas) = world(0);
            let has_events = |&block: &u64| world.canon.blocks[block as usize].header.event_count > 0;
            let withheld = [100, 700, HISTORY].map(|from| (from..).find(has_events).unwrap());
            for replica in &replicas {
                replica.mood.lock().lies = withheld.map(|block| (block, Lie::WithholdFirst)).into();
            }
            let nodes = [("n0", "a"), ("n1", "a"), ("n2", "b"), ("n3", "c")]
                .map(|(name, zone)| Node::start_in(Some(zone), &world, name, &replicas, true));
            let set_full = |is_full: bool| {
                for vitals in nodes[full.clone()].iter().map(|node| node.vitals()) {
                    vitals.set_writable(!is_full);
                    let (node, incarnation) = (vitals.node().clone(), vitals.incarnation());
                    let health = Health { up: true, writable: !is_full, ..Health::DOWN };
                    world.command(Command::SetHealth { node, incarnation, health }).unwrap();
                }
            };
            set_full(true);
            for node in &nodes {
                node.confirmed_view().await.unwrap();
            }
            let is_named = |state: &State, block| state.log.gaps.get(block).is_some_and(|it| it[0].events.is_some());
            world.until("made the block", MINUTE, |_| world.canon.end() > withheld[2]).await;
            world.until("listed the tip's", MINUTE / 12, |state| is_named(state, &withheld[2])).await;
            world.until("listed them", MINUTE, |state| withheld.iter().all(|block| is_named(state, block))).await;
            assert_eq!(Vec::from_iter(world.state().log.gaps.keys().copied()), withheld);
            assert!(world.state().log.segments.is_empty());

            replicas.iter().for_each(|replica| replica.mood.lock().lies.clear());
            set_full(false);
            world.until("certified", MINUTE, |state| state.log.watermark_end() == HISTORY + 128).await;
        });
    }
}

#[test]
fn a_gap_in_history_is_listed_while_every_store_drains() {
    on_virtual_time(async {
        let (world, replicas) = world(0);
        replicas.iter().for_each(|replica| _ = replica.mood.lock().lies.insert(100, Lie::Skip));
        for node in crate::standstills::start(&world, &replicas) {
            world.command(Command::SetDraining { node: node.vitals().node().clone(), draining: true }).unwrap();
        }
        world.until("listed it", MINUTE, |state| !state.log.gaps.is_empty()).await;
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
