//! A source that is slow for every worker costs no work, and a worker that alone is slow holds nothing up.

use crate::chain::Lie;
use crate::node::Node;
use crate::on_virtual_time;
use crate::standstills::{HISTORY, NODES, PATIENCE, Proxy, Reply, honest, start, world};
use crate::world::World;
use chain::Frame;
use corvid::wire::Request;
use futures::{FutureExt, StreamExt};
use ledger::{Command, Epoch, State, Task};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// An endpoint that serves one block of history in each `interval`, to all its clients together, and counts them.
fn rationed(world: &World, interval: Duration) -> (Proxy, Arc<tokio::sync::Mutex<u64>>) {
    let served = Arc::new(tokio::sync::Mutex::new(0));
    let counter = served.clone();
    let in_turn = move |frame| {
        let counter = counter.clone();
        async move {
            if matches!(&frame, Ok(Frame::Block(block)) if block.header.height < HISTORY) {
                let mut served = counter.lock().await;
                sleep(interval).await;
                *served += 1;
            }
            frame
        }
    };
    (Proxy::new(honest(world), move |_, reply| reply.then(in_turn.clone()).boxed()), served)
}

/// Waits until W is at `end`, and gives the leases that were granted meanwhile for the tasks that `count`.
async fn leases_until(world: &World, end: u64, within: Duration, counts: fn(&Task) -> bool) -> BTreeMap<Epoch, Task> {
    let seen = Mutex::new(BTreeMap::new());
    let is_done = |state: &State| {
        seen.lock()
            .extend(state.leases.iter().filter(|lease| counts(&lease.task)).map(|it| (it.epoch, it.task.clone())));
        state.log.watermark_end() >= end
    };
    world.until("certified", within, is_done).await;
    seen.into_inner()
}

fn is_range(task: &Task) -> bool {
    matches!(task, Task::Range(_))
}

#[test]
fn behind_a_rate_limit_each_range_stays_with_its_first_holder() {
    on_virtual_time(async {
        let world = world(0);
        start(&world, &[rationed(&world, Duration::from_millis(400)).0]);
        let leases = leases_until(&world, HISTORY, 30 * PATIENCE, is_range).await;
        let end = |task: &Task| if let Task::Range(span) = task { span.end } else { unreachable!() };
        assert_eq!(leases.len(), BTreeSet::from_iter(leases.values().map(end)).len());
    });
}

#[test]
fn known_issue_ranges_change_hands_while_a_minutes_quota_is_spent() {
    on_virtual_time(async {
        let (world, served, began) = (world(0), Arc::new(Mutex::new(0)), Instant::now());
        let counter = served.clone();
        let in_quota = move |frame| {
            let counter = counter.clone();
            async move {
                if matches!(&frame, Ok(Frame::Block(block)) if block.header.height < HISTORY) {
                    while *counter.lock() >= 150 * (1 + began.elapsed().as_secs() / 60) {
                        sleep(Duration::from_millis(100)).await;
                    }
                    *counter.lock() += 1;
                }
                frame
            }
        };
        start(&world, &[Proxy::new(honest(&world), move |_, reply| reply.then(in_quota.clone()).boxed())]);
        let leases = leases_until(&world, HISTORY, 30 * PATIENCE, is_range).await;
        let end = |task: &Task| if let Task::Range(span) = task { span.end } else { unreachable!() };
        assert!(leases.len() > BTreeSet::from_iter(leases.values().map(end)).len(), "{leases:?}");
    });
}

#[test]
fn a_worker_that_has_lost_its_range_fetches_no_further_than_the_next_checkpoint() {
    on_virtual_time(async {
        let world = world(0);
        let (endpoint, served) = rationed(&world, Duration::from_secs(1));
        Node::start(&world, "slow", &[endpoint], true);
        Node::start(&world, "store", &[] as &[Proxy], false);
        sleep(Duration::from_secs(5)).await;
        start(&world, &[honest(&world)]);
        let state = world.state();
        let ranges = state.leases.iter().filter(|lease| is_range(&lease.task)).count() as u64;
        state.leases.iter().for_each(|lease| _ = world.command(Command::Revoke(lease.epoch)));
        sleep(5 * PATIENCE).await;
        assert_eq!(*served.lock().await, 64 * ranges.max(1));
    });
}

#[test]
fn a_range_leaves_a_worker_that_crawls_through_it_while_others_are_quick() {
    on_virtual_time(async {
        let world = world(0);
        Node::start(&world, "slow", &[rationed(&world, Duration::from_secs(3)).0], true);
        world.until("cut history", PATIENCE, |state| !state.log.pending.is_empty()).await;
        world.command(Command::Split(Vec::from_iter((0..HISTORY).step_by(128)))).unwrap();
        Node::start(&world, "store", &[] as &[Proxy], false);
        world.until("leased a range", PATIENCE, |state| state.leases.iter().any(|it| is_range(&it.task))).await;
        start(&world, &[honest(&world)]);
        world.until("certified", PATIENCE / 2, |state| state.log.watermark_end() == HISTORY).await;
    });
}

#[test]
fn a_withheld_event_is_listed_before_the_rest_of_its_range_is_fetched_sealed_or_stored() {
    on_virtual_time(async {
        let (world, served) = (world(0), Arc::new(Mutex::new(BTreeMap::new())));
        let (replica, noted) = (honest(&world), served.clone());
        let has_events = |block: &u64| world.canon.blocks[*block as usize].header.event_count > 0;
        // The first is met by a streamed batch. The node then checks each block as it comes, and so meets the second.
        let withheld = [70, 200].map(|from| (from..).find(has_events).unwrap());
        replica.mood.lock().lies.extend(withheld.map(|block| (block, Lie::WithholdFirst)));
        replica.mood.lock().drip = Duration::from_millis(30);
        let note = move |frame: &Result<Frame, _>| {
            if let Ok(Frame::Block(block)) = frame {
                noted.lock().entry(block.header.height).or_insert_with(Instant::now);
            }
        };
        Node::start(
            &world,
            "worker",
            &[Proxy::new(replica, move |_, reply| reply.inspect(note.clone()).boxed())],
            true,
        );
        Node::start(&world, "store", &[] as &[Proxy], false);
        for block in withheld {
            world.until("listed", PATIENCE, |state| state.log.gaps.contains_key(&block)).await;
            let took = served.lock()[&block].elapsed();
            // Its window takes 2 s to come, and is needed to show that the block is signed.
            assert!(took < Duration::from_secs(4), "{block}: {took:?}");
        }
    });
}

#[test]
fn the_tip_soon_stays_with_one_owner_if_the_endpoint_is_slow_for_all() {
    // An Ethereum endpoint takes two calls over each of these replies.
    for (workers, seconds, most) in [(NODES.len(), 6, 4), (9, 6, 4), (NODES.len(), 16, 6), (9, 50, 7)] {
        on_virtual_time(async {
            let (world, latency) = (world(80), Duration::from_secs(seconds));
            let late = move |request, reply: Reply| match request {
                Request::Blocks { span, .. } if span.start < HISTORY => reply,
                Request::ChainId | Request::Density { .. } => reply,
                _ => sleep(latency).map(|()| reply).flatten_stream().boxed(),
            };
            let nodes = start(&world, &[honest(&world)]);
            world.until("settled", PATIENCE, |state| state.log.frontier == HISTORY).await;
            nodes.iter().for_each(|node| node.kill());
            let endpoints = [Proxy::new(honest(&world), late)];
            (0..workers).for_each(|nth| _ = Node::start(&world, &format!("n{nth}"), &endpoints, nth == 0));
            let owners = leases_until(&world, HISTORY + 64, 20 * latency, |task| *task == Task::Tip).await;
            assert!(owners.len() <= most, "{} owners at {seconds} s", owners.len());
        });
    }
}
