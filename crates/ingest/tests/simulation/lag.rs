//! The limits on lag, on virtual time. It runs from a checkpoint's publication until W has reached it.

use crate::chain::{BLOCK_TIME, Canon, Fork, Replica};
use crate::dice::Dice;
use crate::node::Node;
use crate::on_virtual_time;
use crate::world::World;
use ledger::FailureDetector;
use rayon::prelude::*;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const HEALTHY_LIMIT: Duration = Duration::from_secs(1);
const ONE_FAULT_LIMIT: Duration = Duration::from_secs(10);

const SEEDS: u64 = 8;
const HISTORY: u64 = 256;
const CHECKPOINTS: u64 = 4;
const CHECKPOINT_TIME: Duration = BLOCK_TIME.saturating_mul(64);

/// How far the head passes a checkpoint before it is published.
const SETTLING_BLOCKS: u64 = 30;

/// Twice the limit, so that lag cannot be kept by waiting for the node.
const FAULT_TIME: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// Forks are part of normal life.
    Fork,
    Kill,
    Restart,
    Pause,
    CutOff,
    /// The node was the leader too, so a failure detector that knows nothing takes over.
    KillLeader,
}

/// Strikes the tip's owner at any moment between the first two checkpoints' publication.
async fn strike(fault: Fault, world: &Arc<World>, nodes: &[Arc<Node>], replicas: &[Replica]) {
    let (dice, canon) = (&world.dice, &world.canon);
    sleep(CHECKPOINT_TIME + dice.millis(0..CHECKPOINT_TIME.as_millis() as u64)).await;
    let owner = world.state().leases.tip().expect("a healthy cluster follows the tip").holder.clone();
    let node = &nodes[owner.as_str()[1..].parse::<usize>().unwrap()];
    match fault {
        Fault::Fork => {
            let fork = Fork::new(dice, canon);
            replicas.iter().for_each(|replica| replica.mood.lock().fork = Some(fork.clone()));
        }
        Fault::Kill => node.kill(),
        Fault::Restart => {
            node.kill();
            dice.delay(0..5000).await;
            Node::start(world, owner.as_str(), replicas, true);
        }
        Fault::Pause => {
            node.pause();
            sleep(FAULT_TIME).await;
            node.resume();
        }
        Fault::CutOff => node.cut_off_until(Instant::now() + FAULT_TIME),
        Fault::KillLeader => {
            node.kill();
            *world.detector.lock() = FailureDetector::new(world.started.elapsed());
        }
    }
}

/// The worst lag of the checkpoints that are published after backfill has had the time of one.
async fn worst_lag(seed: u64, fault: Fault) -> Duration {
    let dice = Dice::new(seed);
    let world = World::start(dice.clone(), Canon::new(&dice, HISTORY + SETTLING_BLOCKS, 64 * CHECKPOINTS));
    let replicas = world.replicas(dice.roll(1..4));
    let nodes: Vec<_> =
        (0..dice.roll(3..6)).map(|nth| Node::start(&world, &format!("n{nth}"), &replicas, true)).collect();
    let watch = async {
        let mut worst = Duration::ZERO;
        for nth in 2..=CHECKPOINTS {
            let published = world.started + CHECKPOINT_TIME * nth as u32;
            sleep_until(published).await;
            while world.state().log.watermark_end() < HISTORY + 64 * nth {
                assert!(published.elapsed() < 2 * FAULT_TIME, "seed {seed}, {fault:?}: W stands");
                sleep(Duration::from_millis(10)).await;
            }
            worst = worst.max(published.elapsed());
        }
        worst
    };
    futures::join!(watch, strike(fault, &world, &nodes, &replicas)).0
}

fn expect_within(limit: Duration, fault: Fault) {
    let lags = (0..SEEDS).into_par_iter().map(|seed| (on_virtual_time(worst_lag(seed, fault)), seed));
    let (worst, seed) = lags.max().unwrap();
    println!("{fault:?}: the worst lag is {worst:?}");
    assert!(Duration::ZERO < worst && worst <= limit, "seed {seed}, {fault:?}: W lagged by {worst:?}");
}

#[test]
fn w_is_within_1_s_of_the_settled_tip_of_a_forking_chain() {
    expect_within(HEALTHY_LIMIT, Fault::Fork);
}

#[test]
fn w_is_within_10_s_of_the_settled_tip_while_the_tips_owner_fails() {
    for fault in [Fault::Kill, Fault::Restart, Fault::Pause, Fault::CutOff, Fault::KillLeader] {
        expect_within(ONE_FAULT_LIMIT, fault);
    }
}
