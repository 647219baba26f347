//! Checks `consensus::rule` itself against every order of restarts, older disks, moves and surveys within some bounds.

mod world;

use consensus::rule::{Standing, is_vouched_for};
use stateright::{Checker, HasDiscoveries, Model, Property};
use std::collections::BTreeSet;
use world::{Entry, Process, Set, World, has_name, members, subsets, voters};

const NOTHING_LOST: &str = "each generation begins with every acknowledged change";
const NO_COMMIT_LOST: &str = "the last generation has every commit";
const NO_STALE_READ: &str = "no read is confirmed without every acknowledged change";
const NO_CONFLICT: &str = "no conflict is raised";
const NOTHING_FORGOTTEN: &str = "no member gives up a change that it has shown";
const RESTARTS: &str = "any majority of the voters comes to a quorum";
const IDLER: &str = "it does so beside a member that answers and does nothing";

/// What may happen, and how often.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Budget {
    changes: u8,
    restarts: u8,
    /// Restarts after which the old process lives on.
    moves: u8,
    /// A restarted voter gets its seat back within a generation.
    swaps: u8,
    /// A standby takes a voter's seat.
    replacements: u8,
    archive_rollbacks: u8,
    /// The record's last entry is damaged.
    damages: u8,
    /// A member that runs leaves its generation.
    leavings: u8,
    /// The voters that no fault has come to yet.
    spared: u8,
}

#[derive(Clone, Copy)]
struct Cluster {
    voters: usize,
    budget: Budget,
    generations: u8,
    /// Whether each restart may be on an empty disk, or on any log that any member ever had.
    has_images: bool,
    /// Whether a survey may hold a missed turn against any members, rightly or not.
    has_missed_turns: bool,
    /// Whether a bare majority may vouch, in place of the rule's.
    trusts_bare_majority: bool,
    checked: &'static [&'static str],
}

type State = (World, Budget);

impl Cluster {
    /// What a quorum of a generation can do.
    fn steps(&self, (world, left): &State, generation: u8, next: &mut Vec<State>) {
        let Some((log, seated)) = world.quorum(generation, Set::MAX) else { return };
        let is_least = |quorum: &Set| quorum.count_ones() == log.voters().count_ones() / 2 + 1;
        let entry = Entry { generation, changes: log.changes, follows: log.follows, voters: log.voters() };
        let head = world.head().filter(|head| head.generation == generation);
        if world.record.len() == usize::from(log.remembered) && head.is_some_and(|head| head != entry) {
            next.push((World { record: [&world.record[..], &[Some(entry)]].concat(), ..world.clone() }, *left));
        }
        for quorum in subsets(seated).filter(is_least).filter(|&it| world.quorum(generation, it).is_some()) {
            let mut commit = |log, processes, left| {
                let mut world = world.clone();
                world.commit(log, processes);
                next.push((world, left));
            };
            if let Some(changes) = left.changes.checked_sub(1) {
                commit(world::Log { changes: log.changes | 1 << changes, ..log }, quorum, Budget { changes, ..*left });
            }
            if let Some(Some(appended)) = world.record.get(usize::from(log.remembered))
                && appended.generation == generation
            {
                let (shown, recorded_voters, remembered) = (appended.changes, appended.voters, log.remembered + 1);
                commit(world::Log { shown, recorded_voters, remembered, ..log }, quorum, *left);
            }
            for nth in members(world.running(generation) & !seated) {
                let (Process { node, id, .. }, mut seats) = (world.processes[nth], log.seats);
                let had_seat = seats[node].replace(id).is_some();
                if let Some(swaps) = left.swaps.checked_sub(1).filter(|_| had_seat) {
                    commit(world::Log { seats, ..log }, quorum | 1 << nth, Budget { swaps, ..*left });
                } else if let Some(replacements) = left.replacements.checked_sub(1)
                    && !had_seat
                    && log.voters() == log.recorded_voters
                {
                    for gone in members(log.voters() & !world.nodes_of(quorum)) {
                        let mut seats = seats;
                        seats[gone] = None;
                        commit(world::Log { seats, ..log }, quorum | 1 << nth, Budget { replacements, ..*left });
                    }
                }
            }
        }
    }

    fn faults(&self, (world, left): &State, next: &mut Vec<State>) {
        // The voters are alike, so faults may as well come to them in order.
        let is_due = |(_, old): &(usize, &Process)| old.node + usize::from(left.spared) <= self.voters;
        for (nth, old) in world.processes.iter().enumerate().filter(is_due) {
            let images = world.images.iter().filter(|_| self.has_images);
            for &log in images.chain([&old.log]) {
                let new = world.restarted(old.node, log);
                let left = &Budget { spared: left.spared.min(self.voters.saturating_sub(old.node + 1) as u8), ..*left };
                if let Some(restarts) = left.restarts.checked_sub(1) {
                    let mut world = world.clone();
                    world.processes[nth] = new;
                    next.push((world, Budget { restarts, ..*left }));
                }
                if let Some(moves) = left.moves.checked_sub(1) {
                    let mut world = world.clone();
                    world.processes.push(new);
                    next.push((world, Budget { moves, ..*left }));
                }
            }
        }
        if let Some(archive_rollbacks) = left.archive_rollbacks.checked_sub(1) {
            // An entry that nobody knows of yet is as if it had never been written.
            let known = world.processes.iter().map(|it| usize::from(it.log.remembered)).max().unwrap();
            for length in 0..known.min(world.record.len()) {
                let world = World { record: world.record[..length].into(), ..world.clone() };
                next.push((world, Budget { archive_rollbacks, ..*left }));
            }
        }
        if let Some((damages, (_, sound))) = left.damages.checked_sub(1).zip(world.record.split_last()) {
            next.push((World { record: [sound, &[None]].concat(), ..world.clone() }, Budget { damages, ..*left }));
        }
    }

    fn surveys(&self, (world, left): &State, next: &mut Vec<State>) {
        let mut outcomes = BTreeSet::new();
        let (led, leaderless) = (world.standings(|_| true), world.standings(|_| false));
        for own in members(world.everyone()) {
            let reading = world.reading(own);
            for heard in subsets(world.everyone() & !(1 << own)) {
                for (standings, record) in [(&led, Some(&reading)), (&leaderless, Some(&reading)), (&led, None)] {
                    outcomes.extend(world.after_survey(own, heard, standings, record));
                }
                for blamed in subsets(heard | 1 << own).skip(1).filter(|_| self.has_missed_turns) {
                    let mut standings = leaderless.clone();
                    members(blamed).for_each(|nth| standings[nth].missed_turns = 1);
                    outcomes.extend(world.after_survey(own, heard, &standings, Some(&reading)));
                }
            }
        }
        let running = |world: &World| world.processes.iter().filter(|it| it.is_running).count();
        next.extend(outcomes.into_iter().filter(|it| it.generations <= self.generations).filter_map(|after| {
            let leavings = left.leavings.checked_sub(u8::from(running(&after) < running(world)))?;
            Some((after, Budget { leavings, ..*left }))
        }));
    }

    fn confirms_stale_read(&self, world: &World, generation: u8) -> bool {
        let Some((log, _)) = world.quorum(generation, Set::MAX) else { return false };
        let (vouching, counted) =
            (world.nodes_of(world.running(generation)), voters(&[log.voters(), log.recorded_voters]));
        let is_current = self.trusts_bare_majority
            || is_vouched_for(&counted, |name| has_name(vouching, name))
            || world.head().is_some_and(|head| head.generation == generation);
        is_current && world.acknowledged & !log.shown != 0
    }
}

/// Whether the processes of `up` come to a quorum of the record's last generation, if each hears all the others.
///
/// They also hear the `idlers`. Those vote if they run, and neither survey nor lead.
fn comes_to_quorum(mut world: World, up: Set, idlers: Set) -> bool {
    // By the process that has waited, and the one that it has waited for.
    let mut missed = vec![vec![0; world.processes.len()]; world.processes.len()];
    for _ in 0..8 * up.count_ones() {
        let is_led = |generation| {
            let quorum = world.quorum(generation, up | idlers);
            quorum.is_some_and(|(log, seated)| members(seated & up).any(|nth| world.processes[nth].log == log))
        };
        if world.head().is_some_and(|head| is_led(head.generation)) {
            return true;
        }
        let standings = world.standings(is_led);
        let seen_by = |own: usize| {
            let judged = |(it, &missed_turns): (&Standing, _)| Standing { missed_turns, ..it.clone() };
            Vec::from_iter(standings.iter().zip(&missed[own]).map(judged))
        };
        let step = |own| world.after_survey(own, up | idlers, &seen_by(own), Some(&world.reading(own)));
        // An idler may make up a founder's majority, so it matters that the founder waits for those that are about to leave.
        let in_turn = |next: &World| if idlers == 0 { 0 } else { next.generations };
        if let Some(next) = members(up).filter_map(step).min_by_key(in_turn) {
            world = next;
        } else if idlers == 0 {
            return false;
        } else {
            let awaited = Vec::from_iter(members(up).map(|own| (own, world.awaited(own, up | idlers, &seen_by(own)))));
            awaited.into_iter().for_each(|(own, set)| members(set).for_each(|nth| missed[own][nth] += 1));
        }
    }
    false
}

impl Model for Cluster {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![(
            World::new(self.voters + usize::from(self.budget.replacements), self.voters),
            Budget { spared: self.voters as u8, ..self.budget },
        )]
    }

    fn actions(&self, state: &State, next: &mut Vec<State>) {
        if state.0.has_conflict {
            return;
        }
        (1..=state.0.generations).for_each(|generation| self.steps(state, generation, next));
        self.faults(state, next);
        self.surveys(state, next);
        // Which logs there have been matters only while a disk may yet go back.
        let is_spent = |left: &Budget| !self.has_images || left.restarts + left.moves == 0;
        next.iter_mut().filter(|(_, left)| is_spent(left)).for_each(|(world, _)| world.images.clear());
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let all = [
            Property::always(NOTHING_LOST, |_, (world, _): &State| !world.has_lost),
            Property::always(NO_COMMIT_LOST, |_, (world, _): &State| {
                world.quorum(world.generations, Set::MAX).is_none_or(|(log, _)| world.committed & !log.changes == 0)
            }),
            Property::always(NO_STALE_READ, |model: &Self, (world, _): &State| {
                !(1..=world.generations).any(|generation| model.confirms_stale_read(world, generation))
            }),
            Property::always(NO_CONFLICT, |_, (world, _): &State| !world.has_conflict),
            Property::always(NOTHING_FORGOTTEN, |_, (world, _): &State| !world.has_forgotten),
            Property::always(RESTARTS, |model: &Self, (world, _): &State| {
                let is_bare_majority = |up: &Set| up.count_ones() as usize == model.voters / 2 + 1;
                subsets(world.everyone()).filter(is_bare_majority).all(|up| comes_to_quorum(world.clone(), up, 0))
            }),
            Property::always(IDLER, |model: &Self, (world, _): &State| {
                let is_bare_majority = |up: &Set| up.count_ones() as usize == model.voters / 2 + 1;
                subsets(world.everyone()).filter(is_bare_majority).all(|up| {
                    members(world.everyone() & !up).all(|idler| comes_to_quorum(world.clone(), up, 1 << idler))
                })
            }),
        ];
        all.into_iter().filter(|property| self.checked.contains(&property.name)).collect()
    }
}

impl Cluster {
    fn of(voters: usize, generations: u8, budget: Budget, checked: &'static [&'static str]) -> Self {
        Self {
            voters,
            budget,
            generations,
            has_images: false,
            has_missed_turns: false,
            trusts_bare_majority: false,
            checked,
        }
    }

    fn with_images(self) -> Self {
        Self { has_images: true, ..self }
    }

    fn with_missed_turns(self) -> Self {
        Self { has_missed_turns: true, ..self }
    }

    /// The first property that fails, with the states that lead there.
    fn check(self) -> Option<(&'static str, Vec<State>)> {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let Self { voters, generations, has_images, budget, .. } = self;
        println!(
            "{voters} voters, {generations} generations, images: {has_images}, {budget:?}: {} states",
            checker.unique_state_count()
        );
        checker.discoveries().into_iter().next().map(|(name, path)| (name, path.into_states()))
    }

    #[track_caller]
    fn assert_holds(self) {
        if let Some((name, states)) = self.check() {
            states.iter().for_each(|(world, _)| println!("{:?}\n  {:?}", world.record, world.processes));
            panic!("this is not so: {name}");
        }
    }

    #[track_caller]
    fn assert_fails(self) {
        assert!(self.check().is_some());
    }
}

const SAFE: &[&str] = &[NOTHING_LOST, NO_STALE_READ, NO_CONFLICT];
const SAFE_AND_LIVE: &[&str] = &[NOTHING_LOST, NO_STALE_READ, NO_CONFLICT, RESTARTS];

fn budget(restarts: u8, swaps: u8, leavings: u8) -> Budget {
    Budget { changes: 1, restarts, swaps, leavings, ..Budget::default() }
}

fn with_a_move(restarts: u8, swaps: u8, leavings: u8) -> Budget {
    Budget { moves: 1, ..budget(restarts, swaps, leavings) }
}

#[test]
fn any_number_of_older_disks_lose_nothing_and_any_majority_restarts() {
    let clusters = [
        (1, 4, budget(3, 0, 0)),
        (2, 3, budget(3, 1, 2)),
        (3, 2, budget(3, 1, 1)),
        (4, 2, budget(2, 0, 1)),
        (5, 2, budget(3, 0, 0)),
    ];
    for (voters, generations, budget) in clusters {
        Cluster::of(voters, generations, budget, SAFE_AND_LIVE).with_images().assert_holds();
    }
}

#[test]
fn without_older_disks_no_commit_is_lost_though_it_is_not_recorded() {
    Cluster::of(3, 3, budget(3, 1, 1), &[NO_COMMIT_LOST]).assert_holds();
    Cluster::of(5, 2, budget(3, 0, 0), &[NO_COMMIT_LOST]).assert_holds();
}

#[test]
fn whoever_is_passed_over_nothing_is_lost_and_a_member_that_does_nothing_holds_up_no_majority() {
    let checked = &[NOTHING_LOST, NO_STALE_READ, NO_CONFLICT, IDLER];
    Cluster::of(3, 2, budget(2, 1, 1), checked).with_images().with_missed_turns().assert_holds();
    Cluster::of(5, 2, budget(3, 0, 0), &[NO_COMMIT_LOST, IDLER]).assert_holds();
    Cluster::of(5, 2, budget(3, 0, 0), &[NO_COMMIT_LOST]).with_missed_turns().assert_holds();
    Cluster::of(3, 3, budget(3, 1, 1), &[NO_COMMIT_LOST]).with_missed_turns().assert_holds();
    Cluster::of(3, 2, with_a_move(1, 0, 1), SAFE).with_missed_turns().assert_holds();
}

#[test]
fn passing_over_loses_nothing_if_the_record_is_harmed() {
    let rolled_back = Budget { archive_rollbacks: 1, ..budget(3, 0, 0) };
    Cluster::of(3, 2, rolled_back, &[NOTHING_LOST]).with_missed_turns().assert_holds();
    let damaged = Budget { damages: 1, ..budget(3, 0, 0) };
    Cluster::of(3, 2, damaged, &[NOTHING_LOST, NO_CONFLICT]).with_missed_turns().assert_holds();
}

#[test]
fn an_old_process_that_lives_on_confirms_no_stale_read_even_without_the_archive() {
    for (voters, budget) in [(2, with_a_move(2, 1, 2)), (3, with_a_move(1, 1, 1)), (4, with_a_move(0, 0, 2))] {
        Cluster::of(voters, 2, budget, SAFE).assert_holds();
    }
}

#[test]
fn any_old_processes_and_older_disks_lose_nothing() {
    Cluster::of(3, 3, Budget { moves: 2, ..budget(0, 0, 0) }, &[NOTHING_LOST, NO_CONFLICT])
        .with_images()
        .assert_holds();
}

#[test]
fn a_standby_may_take_a_seat_before_that_is_recorded() {
    Cluster::of(3, 2, Budget { replacements: 1, ..budget(1, 0, 1) }, SAFE).with_images().assert_holds();
    Cluster::of(3, 2, Budget { replacements: 1, ..with_a_move(0, 0, 1) }, SAFE).assert_holds();
}

#[test]
fn an_archive_that_goes_back_alone_loses_nothing() {
    // With three generations, it can go back to before the one that the disks are of.
    for (voters, generations, restarts) in [(1, 3, 2), (2, 3, 4), (3, 2, 3)] {
        let budget = Budget { archive_rollbacks: 1, ..budget(restarts, 0, 0) };
        Cluster::of(voters, generations, budget, &[NOTHING_LOST]).assert_holds();
    }
}

#[test]
fn a_damaged_end_of_the_record_loses_nothing_on_any_disks() {
    for (voters, generations, restarts) in [(1, 3, 3), (2, 3, 3), (3, 2, 3)] {
        let budget = Budget { damages: 1, ..budget(restarts, 0, 0) };
        Cluster::of(voters, generations, budget, &[NOTHING_LOST, NO_CONFLICT]).with_images().assert_holds();
    }
}

#[test]
fn a_member_raises_a_conflict_and_keeps_its_log_if_the_archive_and_the_others_go_back() {
    let budget = Budget { changes: 2, archive_rollbacks: 1, ..budget(1, 0, 2) };
    Cluster::of(3, 2, budget, &[NOTHING_FORGOTTEN]).with_images().assert_holds();
    Cluster::of(3, 2, Budget { changes: 1, ..budget }, &[NO_CONFLICT]).with_images().assert_fails();
}

#[test]
fn a_bare_majority_must_not_vouch() {
    Cluster { trusts_bare_majority: true, ..Cluster::of(3, 2, with_a_move(0, 0, 1), &[NO_STALE_READ]) }.assert_fails();
}

/// To the old part of the cluster, each is a restart while the archive is gone. Only a look at the record tells.
#[test]
fn an_old_process_with_an_older_disk_or_a_second_old_process_needs_the_archive() {
    Cluster::of(3, 2, with_a_move(1, 0, 1), &[NO_STALE_READ]).with_images().assert_fails();
    Cluster::of(3, 2, Budget { moves: 2, ..budget(0, 0, 0) }, &[NO_STALE_READ]).assert_fails();
}

#[test]
fn an_older_disk_may_lose_a_commit_that_is_not_recorded() {
    Cluster::of(3, 2, budget(1, 0, 1), &[NO_COMMIT_LOST]).with_images().assert_fails();
}

#[test]
#[ignore = "takes many minutes"]
fn larger_bounds() {
    Cluster::of(3, 3, budget(3, 1, 1), SAFE_AND_LIVE).with_images().assert_holds();
    Cluster::of(3, 2, Budget { changes: 2, ..budget(3, 1, 1) }, SAFE).with_images().assert_holds();
    Cluster::of(5, 2, budget(2, 0, 1), SAFE_AND_LIVE).with_images().assert_holds();
    Cluster::of(5, 2, with_a_move(0, 0, 2), SAFE).assert_holds();
}
