//! Seeded simulation of the real ledger, failure detector, watcher, workers, tip owner, upkeep and index by account, on
//! virtual time.
//!
//! `SIMULATION_SEEDS=5000` runs that many seeds, from `SIMULATION_FIRST` or 0. `SIMULATION_SEED=17` replays one and prints
//! every command.

mod chain;
mod decoders;
mod dice;
mod index;
mod invariants;
mod lag;
mod liars;
mod node;
mod sickness;
mod slowness;
mod standstills;
mod traffic;
mod world;

use chain::{BLOCK_TIME, Canon, Fork, Lie, Mood, Replica};
use dice::Dice;
use ingest::SourceError;
use ledger::{EventRun, FailureDetector, GapKind, State};
use node::Node;
use rayon::prelude::*;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, sleep};
use world::World;

const DEFAULT_SEEDS: u64 = 24;
const FAULTY_TIME: Duration = Duration::from_secs(40);
/// Virtual time in which a healed cluster must reach each goal. An endpoint may have been put to rest for 30 s.
const HEALING_TIME: Duration = Duration::from_secs(60);

struct Cluster {
    world: Arc<World>,
    dice: Dice,
    replicas: Vec<Replica>,
    nodes: Vec<Arc<Node>>,
    /// An event that every endpoint withholds until the very end: the first of this block.
    withheld: Option<u64>,
}

impl Cluster {
    fn new(seed: u64) -> Self {
        let dice = Dice::new(seed);
        let growth = (FAULTY_TIME.as_millis() / BLOCK_TIME.as_millis()) as u64 + dice.roll(0..64);
        let canon = Canon::new(&dice, 64 * dice.roll(1..24) + 30, growth);
        let world = World::start(dice.clone(), canon.clone());
        let replicas = world.replicas(dice.roll(1..4));
        let withheld = Some(dice.index(canon.blocks.len() - 1)).filter(|&at| canon.blocks[at].header.event_count > 0);
        let mut cluster = Self { world, dice, replicas, nodes: Vec::new(), withheld: withheld.map(|at| at as u64) };
        cluster.calm(&cluster.replicas);
        cluster.nodes = (0..cluster.dice.roll(3..6) as usize).map(|index| cluster.start(index)).collect();
        cluster
    }

    fn start(&self, index: usize) -> Arc<Node> {
        Node::start(&self.world, &format!("n{index}"), &self.replicas, index < 2)
    }

    fn calm(&self, replicas: &[Replica]) {
        let lies = self.withheld.iter().map(|&block| (block, Lie::WithholdFirst)).collect();
        let mood = Mood { lies, ..Mood::default() };
        replicas.iter().for_each(|replica| *replica.mood.lock() = mood.clone());
    }

    fn strike_cluster(&mut self) {
        let (dice, world) = (&self.dice, &self.world);
        let state = world.state();
        let tip_owner = state.leases.tip().and_then(|lease| lease.holder.as_str()[1..].parse().ok());
        let index = tip_owner.filter(|_| dice.percent(40)).unwrap_or_else(|| dice.index(self.nodes.len()));
        let node = self.nodes[index].clone();
        assert!(node.is_sound());
        match dice.roll(0..14) {
            0 => node.kill(),
            1..=3 => {
                node.kill();
                self.nodes[index] = self.start(index);
            }
            4 | 5 => {
                node.pause();
                let pause = sleep(dice.millis(100..20_000));
                tokio::spawn(futures::FutureExt::map(pause, move |()| node.resume()));
            }
            6 => node.cut_off_until(Instant::now() + dice.millis(100..10_000)),
            7 | 8 => world.loss.store([0, 0, 10, 40][dice.index(4)], Ordering::Relaxed),
            9 => *world.detector.lock() = FailureDetector::new(world.started.elapsed()),
            10 => self.lose_file(&state),
            11 => decoders::add_abi(world),
            _ => index::strike(world),
        }
    }

    /// Destroys every copy of one file.
    fn lose_file(&self, state: &State) {
        let Some(segment) = state.log.segments.values().nth(self.dice.index(state.log.segments.len() + 1)) else {
            return;
        };
        let files = Vec::from_iter(segment.files());
        self.world.destroy(files[self.dice.index(files.len())]);
    }

    fn strike_source(&self) {
        let (dice, canon) = (&self.dice, &self.world.canon);
        let one = dice.index(self.replicas.len());
        let struck = if dice.percent(50) { &self.replicas[..] } else { &self.replicas[one..=one] };
        let change = |change: &dyn Fn(&mut Mood)| struck.iter().for_each(|replica| change(&mut replica.mood.lock()));
        let amount = dice.roll(0..canon.end());
        match dice.roll(0..16) {
            0..=3 => self.calm(struck),
            4..=6 => {
                let fork = Fork::new(dice, canon);
                change(&|mood| mood.fork = Some(fork.clone()));
            }
            7 => {
                // Endpoints trade branches, so one that was abandoned returns.
                let first = self.replicas[0].mood.lock().fork.take();
                let other = std::mem::replace(&mut self.replicas[one].mood.lock().fork, first);
                self.replicas[0].mood.lock().fork = other;
            }
            8..=11 => {
                let block = if dice.percent(50) { amount } else { canon.end() + dice.roll(0..20) };
                let lie = Lie::ALL[dice.index(Lie::ALL.len())];
                change(&|mood| _ = mood.lies.entry(block).or_insert(lie));
            }
            12 if dice.percent(50) => change(&|mood| mood.behind = amount % 200),
            12 => change(&|mood| mood.pruned = amount),
            13 if dice.percent(50) => change(&|mood| mood.lists_no_checkpoints = true),
            13 => change(&|mood| mood.bad_signatures = true),
            _ => {
                let error = [SourceError::Silent, SourceError::CutShort, SourceError::OtherChain][dice.index(3)];
                let chance = [10, 50, 100][dice.index(3)];
                change(&|mood| mood.failure = Some((error, chance)));
            }
        }
    }

    fn heal(&mut self) {
        self.world.loss.store(0, Ordering::Relaxed);
        self.calm(&self.replicas);
        for index in 0..self.nodes.len() {
            self.nodes[index].resume();
            self.nodes[index].cut_off_until(Instant::now());
            if self.nodes[index].is_dead() {
                self.nodes[index] = self.start(index);
            }
        }
    }

    async fn until(&self, goal: &str, holds: impl Fn(&State) -> bool) {
        let holds = |state: &State| {
            assert!(self.nodes.iter().all(|node| node.is_sound()));
            holds(state)
        };
        self.world.until(goal, HEALING_TIME, holds).await;
    }

    /// With one event withheld for good, exactly that is reported, W stops below it, and all else is stored.
    async fn expect_exact_gap(&self, block: u64) {
        let canon = &self.world.canon;
        let tx_index = canon.blocks[block as usize].events().next().unwrap().unwrap().tx_index;
        let expected = (block, Some(EventRun { tx_index, event_index: 0, count: 1 }), GapKind::Missing);
        let is_exact = |state: &State| {
            let gaps = state.log.gaps.values().flatten().map(|gap| (gap.blocks.start, gap.events, gap.kind));
            let others = canon.blocks.iter().map(|it| it.header.height).filter(|height| height / 64 != block / 64);
            gaps.eq([expected]) && others.into_iter().all(|height| state.log.segment_at(height).is_some())
        };
        self.until("reported the withheld event alone", is_exact).await;
        assert!(self.world.state().log.watermark_end() <= block);
    }

    async fn run(mut self) -> Report {
        let (started, mean_gap) = (Instant::now(), self.dice.roll(200..3000));
        while started.elapsed() < FAULTY_TIME {
            if self.dice.percent(50) {
                self.strike_cluster()
            } else {
                self.strike_source()
            }
            self.dice.delay(0..2 * mean_gap).await;
        }
        self.heal();
        if let Some(block) = self.withheld {
            self.expect_exact_gap(block).await;
            self.withheld = None;
            self.calm(&self.replicas);
        }
        let canon = &self.world.canon;
        let end = canon.blocks.len() as u64;
        let is_done = |state: &State| {
            let (log, settled) = (&state.log, canon.settled(end).end());
            let is_whole = |segment: &Arc<ledger::Segment>| {
                let outcomes = segment.decodings.get(&state.decoders.active).map(|it| it.outcomes);
                let needed = [Some(segment.records), Some(segment.events), outcomes];
                needed.into_iter().all(|id| id.is_some_and(|id| !state.files.get(id).unwrap().copies.is_empty()))
            };
            (log.watermark_end(), log.linked_end(), log.hash_before(end))
                == (settled, end, Some(canon.hash_before(end)))
                && log.gaps.is_empty()
                && state.decoders.active == state.decoders.newest()
                && log.segments.values().all(is_whole)
                && log.segments.range(..settled).count() as u64 <= 3 * settled / 64
        };
        self.until("certified, restored and compacted everything", is_done).await;
        self.until("indexed every settled block", index::is_whole).await;
        invariants::check_contents(&self.world);
        assert!(self.nodes.iter().all(|node| node.is_sound()));
        self.nodes.iter().for_each(|node| node.kill());
        let state = self.world.state();
        Report { trace: self.world.trace(), commands: state.revision.0, fenced: state.leases.fenced_commits }
    }
}

#[derive(Debug, PartialEq)]
struct Report {
    trace: u64,
    commands: u64,
    fenced: u64,
}

fn on_virtual_time<T>(run: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap().block_on(run)
}

fn simulate(seed: u64) -> Report {
    on_virtual_time(async { Cluster::new(seed).run().await })
}

fn variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|value| value.parse().expect("a number"))
}

#[test]
fn every_seed_keeps_the_invariants_and_heals() {
    let first = variable("SIMULATION_FIRST").unwrap_or(0);
    let all = first..first + variable("SIMULATION_SEEDS").unwrap_or(DEFAULT_SEEDS);
    let seeds = variable("SIMULATION_SEED").map_or(all, |seed| seed..seed + 1);
    let runs: Vec<_> =
        seeds.into_par_iter().map(|seed| (seed, std::panic::catch_unwind(|| simulate(seed)).ok())).collect();
    let failed: Vec<u64> = runs.iter().filter(|(_, report)| report.is_none()).map(|&(seed, _)| seed).collect();
    assert!(failed.is_empty(), "replay with SIMULATION_SEED set to one of {failed:?}");
    let total = |field: fn(&Report) -> u64| runs.iter().flat_map(|(_, report)| report).map(field).sum::<u64>();
    println!("{} seeds, {} commands, {} fenced commits", runs.len(), total(|it| it.commands), total(|it| it.fenced));
}

#[test]
fn one_seed_gives_the_same_trace_twice() {
    (100..104).into_par_iter().for_each(|seed| assert_eq!(simulate(seed), simulate(seed), "seed {seed}"));
    assert_ne!(simulate(100).trace, simulate(101).trace);
}
