//! A node that is up, and whose jobs of one kind hang, crawl, fail or panic, holds up nothing for long.

use crate::chain::Canon;
use crate::decoders::add_abi;
use crate::dice::Dice;
use crate::standstills::{HISTORY, PATIENCE, honest, start, world};
use crate::world::World;
use crate::{index, on_virtual_time};
use ledger::runs::RunTask;
use ledger::{DecoderVersion, Ledger, State, Task};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use store::StoreError;
use tokio::time::sleep;

/// The tip's segments are compacted after it.
const END: u64 = HISTORY + 128;

#[derive(Clone, Copy, Debug)]
enum Symptom {
    Hangs,
    Crawls,
    Fails,
    Panics,
}

pub struct Sickness {
    affects: Box<dyn Fn(&Task) -> bool + Send + Sync>,
    symptom: Symptom,
    has_struck: AtomicBool,
}

impl Sickness {
    fn new(symptom: Symptom, affects: impl Fn(&Task) -> bool + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { affects: Box::new(affects), symptom, has_struck: false.into() })
    }

    /// Comes before each write under a lease on `task`.
    pub async fn strike(&self, task: &Task) -> Result<(), StoreError> {
        if (self.affects)(task) {
            self.has_struck.store(true, Relaxed);
            match self.symptom {
                Symptom::Hangs => std::future::pending().await,
                Symptom::Crawls => sleep(5 * PATIENCE).await,
                Symptom::Fails => return Err(StoreError::TooFewStores("injected".into())),
                Symptom::Panics => std::panic::resume_unwind(Box::new("injected")),
            }
        }
        Ok(())
    }
}

fn is_shard(task: &Task) -> bool {
    matches!(task, Task::Accounts(_, RunTask::Shard(..)))
}

fn is_tended(state: &State) -> bool {
    let is_compacted = state.log.segments.range(HISTORY..END).count() <= 8;
    state.log.watermark_end() == END
        && is_compacted
        && index::is_whole(state)
        && runs::is_merged::<accounts::Upkeep>(state, &index::config().merges)
}

/// Each node is the sick one in turn, so one of them is the owner of each job.
fn the_rest_goes_on(affects: fn(&Task) -> bool) {
    for symptom in [Symptom::Hangs, Symptom::Crawls, Symptom::Fails, Symptom::Panics] {
        let sickness = Sickness::new(symptom, affects);
        for sick in 0..3 {
            on_virtual_time(async {
                let world = world(END - HISTORY);
                let nodes = start(&world, &[honest(&world)]);
                *nodes[sick].sickness.lock() = Some(sickness.clone());
                world.until("certified", PATIENCE, |state| state.log.watermark_end() >= HISTORY).await;
                add_abi(&world);
                let goal = format!("took the ABI beside node {sick}, which {symptom:?}");
                world.until(&goal, PATIENCE / 2, |state| state.decoders.active == DecoderVersion(1)).await;
                world
                    .until(&format!("tended all beside node {sick}, which {symptom:?}"), 2 * PATIENCE, is_tended)
                    .await;
                assert!(nodes.iter().all(|node| node.is_sound()));
            });
        }
        assert!(sickness.has_struck.load(Relaxed));
    }
}

#[test]
fn a_sick_node_holds_up_no_decoding() {
    the_rest_goes_on(|task| matches!(task, Task::Decode(..)));
}

#[test]
fn a_sick_node_holds_up_no_compaction() {
    the_rest_goes_on(|task| matches!(task, Task::Rewrite(_)));
}

#[test]
fn a_sick_node_holds_up_no_first_run() {
    the_rest_goes_on(|task| matches!(task, Task::Accounts(_, RunTask::Build)));
}

#[test]
fn idle_workers_soon_index_the_many_segments_that_a_hung_node_has_sealed() {
    on_virtual_time(async {
        let (dice, history) = (Dice::new(1), 8 * HISTORY);
        let world = World::start(dice.clone(), Canon::new(&dice, history + 30, 0));
        *world.upkeep.lock() = accounts::UpkeepConfig { computes_in_place: true, ..accounts::upkeep_config(1) };
        let nodes = start(&world, &[honest(&world)]);
        let is_first_run = |task: &Task| matches!(task, Task::Accounts(_, RunTask::Build));
        *nodes[0].sickness.lock() = Some(Sickness::new(Symptom::Hangs, is_first_run));
        world.until("certified", 5 * PATIENCE, |state| state.log.watermark_end() == history).await;
        sleep(PATIENCE / 40).await;
        assert!(runs::holes::<accounts::Upkeep>(&world.state()) > 2 * runs::schedule::MANY_UNINDEXED as u64);
        world.until("indexed", PATIENCE / 4, |state| runs::holes::<accounts::Upkeep>(state) == 0).await;
    });
}

#[test]
fn a_sick_node_holds_up_no_merge() {
    the_rest_goes_on(is_shard);
}

#[test]
fn a_merge_that_panics_everywhere_is_named_and_makes_no_node_rest_and_later_ones_end() {
    on_virtual_time(async {
        let (world, bad) = (world(END - HISTORY), Arc::new(Mutex::new(None)));
        let (nodes, first) = (start(&world, &[honest(&world)]), bad.clone());
        let is_bad = move |task: &Task| is_shard(task) && first.lock().get_or_insert(task.clone()) == task;
        let sickness = Sickness::new(Symptom::Panics, is_bad);
        nodes.iter().for_each(|node| *node.sickness.lock() = Some(sickness.clone()));
        world.until("certified", PATIENCE, |state| state.log.watermark_end() == END).await;
        sleep(PATIENCE).await;

        let (state, Some(Task::Accounts(_, RunTask::Shard(merge, _)))) = (world.state(), bad.lock().clone()) else {
            panic!()
        };
        assert_eq!(Vec::from_iter(state.accounts.iter().flat_map(|(_, runs)| runs.merges.keys())), [&merge]);
        assert!(state.leases.iter().all(|lease| lease.task != Task::Rest));
        for node in nodes {
            let problems = &state.nodes.get(node.vitals().node()).unwrap().health.problems;
            assert!(node.is_sound() && problems.iter().any(|it| it.contains("keeps failing")), "{problems:?}");
        }
    });
}

/// The write of one shard takes ten minutes, on any node.
#[test]
fn a_job_that_is_long_everywhere_ends_and_is_begun_only_a_few_times() {
    on_virtual_time(async {
        let (world, long) = (world(0), Arc::new(Mutex::new(None)));
        let (nodes, first) = (start(&world, &[honest(&world)]), long.clone());
        let is_long = move |task: &Task| is_shard(task) && first.lock().get_or_insert(task.clone()) == task;
        let sickness = Sickness::new(Symptom::Crawls, is_long);
        nodes.iter().for_each(|node| *node.sickness.lock() = Some(sickness.clone()));
        world.until("begun", PATIENCE, |_| long.lock().is_some()).await;
        let (task, attempts) = (long.lock().clone().unwrap(), Mutex::new(BTreeSet::new()));
        let has_ended = |state: &State| {
            let epochs = Vec::from_iter(state.leases.rivals(&task).map(|lease| lease.epoch));
            assert!(epochs.len() <= 2);
            attempts.lock().extend(epochs);
            runs::is_merged::<accounts::Upkeep>(state, &index::config().merges)
        };
        world.until("merged", 7 * PATIENCE, has_ended).await;
        assert!((2..=5).contains(&attempts.lock().len()), "{attempts:?}");
    });
}
