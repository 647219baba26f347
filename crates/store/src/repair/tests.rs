//! The planners of a whole cluster against the real state machine, with no disks and a clock of our own.

use super::plan::{GRACE, RepairPlanner, Step};
use crate::owners::Owners;
use crate::placement::{copy_sets, includes};
use crate::refill::Refill;
use ledger::{
    Command, CopyName, File, FileCopy, Health, Lease, NodeInfo, NodeName, Outcome, Request, Roles, State, Task, Work,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const FILE_BYTES: u64 = 10 << 20;
const DISK_BYTES: u64 = 4 << 30;

struct Model {
    state: State,
    planners: BTreeMap<NodeName, RepairPlanner>,
    now: Instant,
    sent_by: BTreeMap<NodeName, usize>,
    /// Pairs of nodes that cannot call each other.
    cut: Vec<[NodeName; 2]>,
}

impl Model {
    /// Nodes in three zones, each of which has written `files_each` files.
    fn new(nodes: usize, files_each: usize) -> Self {
        let (state, planners, sent_by, cut) = Default::default();
        let mut model = Self { state, planners, now: Instant::now(), sent_by, cut };
        model.apply(Command::Found(Box::default()));
        (0..nodes).for_each(|nth| model.add_node(nth));
        for nth in 0..nodes * files_each {
            model.write(nth % nodes);
        }
        model
    }

    fn write(&mut self, writer: usize) {
        let mut sets = copy_sets(&self.state.nodes, &BTreeSet::new());
        sets.retain(|set| includes(set, &name(writer)));
        let set = &sets[self.state.files.all().len() % sets.len()];
        self.write_to(&set.iter().map(|store| store.info.name.clone()).collect::<Vec<_>>());
    }

    fn write_to(&mut self, stores: &[NodeName]) {
        let epoch = self.acquire(&stores[0], Task::Archive).epoch;
        let id = CopyName { epoch, seq: 0 };
        let copies = stores.iter().map(|store| self.receipt(store, id)).collect();
        let files = vec![File {
            id,
            hash: Default::default(),
            bytes: FILE_BYTES,
            copies,
            archived: None,
            is_original: false,
            is_lone: false,
        }];
        let change = ledger::query_log::Change { piece: Some((id, Default::default())), ..Default::default() };
        self.apply(Command::Commit { epoch, files, work: Work::QueryLog(change.into()) });
    }

    fn set_capacity(&mut self, nth: usize, bytes: u64) {
        self.apply(Command::SetCapacity { node: name(nth), bytes, cache_bytes: None });
    }

    fn apply(&mut self, command: Command) -> Outcome {
        self.state.apply(Request { id: self.state.revision.0.into(), command }).unwrap()
    }

    fn acquire(&mut self, node: &NodeName, task: Task) -> Lease {
        match self.apply(Command::Acquire { node: node.clone(), task: Some(task) }) {
            Outcome::Granted(lease) => lease,
            other => panic!("{other:?}"),
        }
    }

    fn receipt(&self, node: &NodeName, name: CopyName) -> FileCopy {
        FileCopy { node: node.clone(), incarnation: self.state.nodes.get(node).unwrap().incarnation, name }
    }

    fn add_node(&mut self, nth: usize) {
        let zone = Some(format!("zone{}", nth % 3));
        self.apply(Command::Register(NodeInfo { name: name(nth), address: String::new(), zone, roles: Roles::ALL }));
        self.planners.insert(name(nth), RepairPlanner::new(name(nth)));
        self.set_capacity(nth, DISK_BYTES);
    }

    fn kill(&mut self, nth: usize) {
        let incarnation = self.state.nodes.get(&name(nth)).unwrap().incarnation;
        let health = Health::DOWN;
        self.apply(Command::SetHealth { node: name(nth), incarnation, health });
        self.planners.remove(&name(nth));
    }

    /// Each second, all nodes plan from one state, and only then act. Returns the copies made, and the drops that are no moves.
    fn run(&mut self, seconds: u64) -> usize {
        let mut taken = 0;
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            let plan =
                |(node, planner): (&NodeName, &mut RepairPlanner)| (node.clone(), planner.plan(&self.state, self.now));
            let rounds: Vec<_> = self.planners.iter_mut().map(plan).filter(|(_, steps)| !steps.is_empty()).collect();
            for (node, mut steps) in rounds {
                steps.retain(|step| self.can_carry_out(&node, step));
                taken += steps.iter().map(|step| step.add.len().max(1)).sum::<usize>();
                self.carry_out(node, &steps);
            }
        }
        taken
    }

    /// A step calls its targets and, before a drop, the holders that stay.
    fn can_carry_out(&mut self, node: &NodeName, step: &Step) -> bool {
        let is_cut =
            |other: &&NodeName| *other != node && self.cut.iter().any(|it| it.contains(node) && it.contains(other));
        let failed = step.add.iter().filter(is_cut);
        failed.for_each(|store| self.planners.get_mut(node).unwrap().shun(store.clone(), self.now));
        let holders = step.file.copies.iter().map(|copy| &copy.node);
        let staying = holders.filter(|holder| !step.drop.is_empty() && !step.drop.contains(holder));
        !step.add.iter().chain(staying).any(|other| is_cut(&other))
    }

    fn carry_out(&mut self, node: NodeName, steps: &[Step]) {
        let epoch = self.acquire(&node, Task::Copy).epoch;
        let adds = steps.iter().flat_map(|step| step.add.iter().map(|store| (step.file.id, store)));
        let added: Vec<_> =
            (0..).zip(adds).map(|(seq, (id, store))| (id, self.receipt(store, CopyName { epoch, seq }))).collect();
        let dropped =
            steps.iter().flat_map(|step| step.drop.iter().map(|store| (step.file.id, store.clone()))).collect();
        *self.sent_by.entry(node).or_default() += added.len();
        self.apply(Command::Commit { epoch, files: Vec::new(), work: Work::Copy { added, dropped } });
    }

    fn files_on(&self, nth: usize) -> usize {
        self.state.files.all().values().filter(|file| file.copy_on(&name(nth)).is_some()).count()
    }

    fn sets_of_holders(&self) -> usize {
        let holders = |file| crate::holders(&self.state.nodes, file).iter().map(|node| &node.info.name).collect();
        self.state.files.all().values().map(holders).collect::<BTreeSet<BTreeSet<_>>>().len()
    }

    fn assert_three_zones(&self) {
        for file in self.state.files.all().values() {
            let up = crate::holders(&self.state.nodes, file);
            let zones: BTreeSet<_> = up.iter().map(|node| &node.info.zone).collect();
            assert_eq!((up.len(), zones.len()), (3, 3), "{file:?}");
        }
    }
}

fn name(nth: usize) -> NodeName {
    format!("n{nth:03}").as_str().into()
}

#[test]
fn the_shards_of_an_index_fill_all_stores_alike_and_lie_in_two_zones() {
    for (stores, shard_bits, most) in [(3, 3, 6), (9, 4, 4), (69, 5, 2), (69, 9, 16), (70, 9, 23), (190, 10, 17)] {
        let (model, mut loads) = (Model::new(stores, 0), BTreeMap::<_, usize>::new());
        let owners = Owners::among(&model.state.nodes);
        for shard in 0..1u64 << shard_bits {
            let pair = &owners.of(shard << (64 - shard_bits))[..2];
            assert_ne!(pair[0].info.zone, pair[1].info.zone);
            pair.iter().for_each(|store| *loads.entry(&store.info.name).or_default() += 1);
        }
        assert!(loads.values().all(|&load| load <= most), "{stores} stores: {loads:?}");
    }
}

#[test]
fn a_node_that_is_down_for_twenty_seconds_costs_no_repair() {
    let mut model = Model::new(9, 10);
    model.kill(4);
    assert_eq!(model.run(20), 0);
    model.add_node(4);
    assert_eq!(model.run(60), 0);
}

#[test]
fn the_copies_of_a_dead_node_are_made_once_each_and_spread_out() {
    let mut model = Model::new(30, 70);
    let (lost, sets) = (model.files_on(4), model.sets_of_holders());
    assert_eq!(sets, 10);
    model.kill(4);
    model.run(32);
    assert_eq!(model.sent_by.values().sum::<usize>(), lost);
    model.assert_three_zones();
    assert_eq!(model.sent_by.len(), 2, "both survivors send");
    assert_eq!(model.sets_of_holders(), sets - 1 + 4, "four stores stand in");
}

#[test]
fn balancing_waits_while_a_lost_node_is_repaired() {
    let mut model = Model::new(12, 40);
    (12..18).for_each(|nth| model.add_node(nth));
    let lost = model.files_on(4);
    model.kill(4);
    assert_eq!(model.run(45), lost);
    assert!(model.run(45) > 0);
}

#[test]
fn balancing_waits_while_many_runs_are_merged_and_not_for_their_number_alone() {
    let mut model = Model::new(3, 40);
    (3..6).for_each(|nth| model.add_node(nth));
    let shape = ledger::runs::Shape { pages: 1, shard_bits: 0, row_bits: 0 };
    let inputs = Vec::from_iter(model.state.files.all().keys().copied().take(40));
    for &id in &inputs {
        let run = ledger::runs::Run { cover: Vec::new(), shape, shards: vec![id], checksum: Default::default() };
        model.state.locator.by_id.insert(id, run.into());
    }
    let shape = ledger::runs::Shape { pages: 40, ..shape };
    model.apply(Command::Locator(ledger::runs::RunChange::Merge { inputs, shape }));
    assert_eq!(model.run(90), 0);
    model.state.locator.merges.clear();
    assert!(model.run(45) > 0);
}

#[test]
fn repair_spares_a_disk_that_is_nearly_full() {
    let mut model = Model::new(12, 40);
    let held = model.files_on(7);
    model.set_capacity(7, held as u64 * FILE_BYTES);
    model.kill(4);
    model.run(32);
    model.assert_three_zones();
    assert!(model.files_on(7) <= held);
}

#[test]
fn balance_goes_by_the_share_of_each_disk() {
    let mut model = Model::new(12, 40);
    (0..3).for_each(|nth| model.set_capacity(nth, 3 * DISK_BYTES));
    model.run(300);
    let loads: Vec<usize> = (0..12).map(|nth| model.files_on(nth)).collect();
    let (large, small) = loads.split_at(3);
    assert!(large.iter().all(|load| (192..=288).contains(load)), "240 is fair: {loads:?}");
    assert!(small.iter().all(|load| (64..=96).contains(load)), "80 is fair: {loads:?}");
    assert_eq!(model.run(100), 0);
}

#[test]
fn balance_moves_nothing_into_a_cache_that_would_evict_it() {
    for (others, most) in [(None, 1), (Some(50 * FILE_BYTES), 14)] {
        let mut model = Model::new(3, 20);
        model.add_node(3);
        for (nth, cache_bytes) in [others, others, others, Some(20 * FILE_BYTES)].into_iter().enumerate() {
            model.apply(Command::SetCapacity { node: name(nth), bytes: 10 * DISK_BYTES, cache_bytes });
        }
        model.run(300);
        assert!(model.files_on(3) <= most, "it has {}", model.files_on(3));
    }
}

#[test]
fn a_last_copy_is_doubled_at_once_and_the_surplus_goes_when_the_others_return() {
    let mut model = Model::new(12, 10);
    let fewest_up = |state: &State| state.files.all().values().map(|it| crate::holders(&state.nodes, it).len()).min();
    model.kill(4);
    model.kill(5);
    assert_eq!(fewest_up(&model.state), Some(1));
    model.run(2);
    assert_eq!(fewest_up(&model.state), Some(2));
    model.add_node(4);
    model.add_node(5);
    model.run(5);
    model.assert_three_zones();
}

#[test]
fn two_dead_neighbours_lose_nothing() {
    let mut model = Model::new(12, 10);
    model.kill(4);
    model.kill(5);
    model.run(60);
    model.assert_three_zones();
}

#[test]
fn new_nodes_fill_up_without_overshoot_and_then_everything_rests() {
    let mut model = Model::new(30, 40);
    (30..36).for_each(|nth| model.add_node(nth));
    let moves = model.run(300);
    let loads: Vec<usize> = (0..36).map(|nth| model.files_on(nth)).collect();
    assert!(loads.iter().all(|load| (80..=120).contains(load)), "the mean is 100: {loads:?}");
    assert!(moves <= 750, "{moves} steps, where 600 would do");
    model.assert_three_zones();
    assert_eq!(model.run(100), 0);
}

#[test]
fn one_new_node_among_many_gets_its_share_although_each_owes_it_less_than_a_file() {
    let mut model = Model::new(150, 10);
    model.add_node(150);
    model.run(600);
    assert!((24..=36).contains(&model.files_on(150)), "it has {} of about 30", model.files_on(150));
    model.assert_three_zones();
}

/// Ten of 100 nodes include a given three in 720 of 970,200 draws, so up to 67 sets keep the chance under 5%.
const MOST_SETS: usize = 67;

#[test]
fn a_hundred_stores_keep_few_sets_of_holders_while_they_join_and_die() {
    let mut model = Model::new(3, 0);
    for nth in 3..100 {
        model.add_node(nth);
        model.write(nth * 7 % (nth + 1));
    }
    (0..1000).for_each(|nth| model.write(nth % 100));
    assert!(model.sets_of_holders() <= MOST_SETS, "{} while joining", model.sets_of_holders());
    [4, 50, 77].into_iter().for_each(|nth| model.kill(nth));
    for _ in 0..20 {
        model.run(10);
        assert!(model.sets_of_holders() <= MOST_SETS, "{} during repair", model.sets_of_holders());
    }
    model.assert_three_zones();
    assert!(model.sets_of_holders() <= 37 + 3 * 3);
}

#[test]
fn files_that_lie_anywhere_are_gathered_into_sets_and_then_rest() {
    let mut model = Model::new(30, 0);
    for nth in 0..600 {
        model.write_to(&[nth % 10 * 3, nth / 10 % 10 * 3 + 1, nth % 7 * 3 + 2].map(name));
    }
    assert!(model.sets_of_holders() > 500);
    model.run(300);
    model.assert_three_zones();
    assert_eq!((model.sets_of_holders(), model.run(100)), (10, 0));
}

#[test]
fn a_new_store_takes_the_place_of_one_that_was_removed() {
    let mut model = Model::new(12, 20);
    model.kill(4);
    model.run(32);
    model.apply(Command::RemoveNode { node: name(4), force: false });
    model.add_node(13);
    model.run(120);
    assert_eq!(model.sets_of_holders(), 4);
    assert!((48..=72).contains(&model.files_on(13)), "it has {} of about 60", model.files_on(13));
}

#[test]
fn a_holder_that_is_cut_from_the_only_target_is_relieved_by_another() {
    let mut model = Model::new(4, 0);
    (0..20).for_each(|_| model.write_to(&[name(0), name(1), name(3)]));
    model.cut.push([name(0), name(2)]);
    model.kill(3);
    model.run(30);
    assert!((1..20).contains(&model.files_on(2)), "each holder looks after some");
    model.run(60);
    assert_eq!((model.files_on(2), model.sent_by[&name(1)]), (20, 20));
}

#[test]
fn a_drain_ends_although_a_link_between_two_stores_is_cut() {
    let mut model = Model::new(4, 0);
    (0..20).for_each(|_| model.write_to(&[name(0), name(1), name(3)]));
    model.cut.push([name(0), name(2)]);
    model.apply(Command::SetDraining { node: name(3), draining: true });
    model.run(300);
    assert_eq!([0, 1, 2, 3].map(|nth| model.files_on(nth)), [20, 20, 20, 0]);
}

#[test]
fn repair_after_a_zones_loss_leaves_room_for_the_tip_and_goes_on_when_there_is_more() {
    let mut model = Model::new(6, 25);
    let copies_up = |state: &State| Vec::from_iter(state.files.all().values().map(|it| it.copies_up(&state.nodes)));
    (0..6).for_each(|nth| model.set_capacity(nth, 100 * FILE_BYTES));
    [2, 5].into_iter().for_each(|nth| model.kill(nth));
    model.run(120);
    let loads = [0, 1, 3, 4].map(|nth| model.files_on(nth));
    assert!(loads.iter().all(|load| (76..=90).contains(load)), "each had 75, and has room for 100: {loads:?}");
    assert!(model.planners.values().all(|planner| !planner.space.waiting.is_empty()));

    (0..6).for_each(|nth| model.set_capacity(nth, 200 * FILE_BYTES));
    model.run(15);
    assert_eq!(copies_up(&model.state), [3; 150]);
    assert!(model.planners.values().all(|planner| planner.space.waiting.is_empty()));
}

#[test]
fn while_a_whole_zone_is_down_only_a_last_copy_is_repaired_in_a_hurry() {
    let mut model = Model::new(6, 0);
    model.write_to(&[0, 1, 2].map(name));
    let file = model.state.files.all().values().next().unwrap().clone();
    let steps = [Step { file, add: vec![name(3)], drop: Vec::new() }];
    let is_urgent_without = |nth| {
        model.kill(nth);
        super::is_urgent(&steps, &model.state.nodes)
    };
    assert_eq!([2, 5, 1].map(is_urgent_without), [true, false, true]);
}

#[test]
fn a_last_copy_is_doubled_where_a_third_finds_no_room() {
    let mut model = Model::new(6, 0);
    (0..5).for_each(|_| model.write_to(&[0, 1, 2].map(name)));
    (0..85).for_each(|_| model.write_to(&[3, 4, 5].map(name)));
    (0..6).for_each(|nth| model.set_capacity(nth, if nth < 3 { 5 } else { 100 } * FILE_BYTES));
    model.kill(1);
    assert_eq!(model.run(60), 0);
    model.kill(2);
    assert_eq!(model.run(60), 5);
    assert!(model.state.files.all().values().all(|file| file.copies_up(&model.state.nodes) >= 2));
}

#[test]
fn an_empty_disk_is_filled_as_far_as_the_others_are() {
    let mut model = Model::new(2, 0);
    (0..7).for_each(|_| model.write_to(&[0, 1].map(name)));
    model.add_node(2);
    (0..83).for_each(|_| model.write(0));
    (0..3).for_each(|nth| model.set_capacity(nth, 100 * FILE_BYTES));
    model.run(120);
    assert_eq!(model.files_on(2), 90);
}

#[test]
fn a_drain_never_leaves_a_file_in_one_zone() {
    let mut model = Model::new(8, 0);
    (0..10).for_each(|_| model.write_to(&[0, 3, 1].map(name)));
    [2, 4, 5, 7].into_iter().for_each(|nth| model.kill(nth));
    model.apply(Command::SetDraining { node: name(1), draining: true });
    model.run(60);
    assert_eq!(model.files_on(1), 10, "only the first zone takes writes");
    model.add_node(2);
    model.run(10);
    assert_eq!([1, 2].map(|nth| model.files_on(nth)), [0, 10]);
}

#[test]
fn a_new_disk_waits_only_a_while_for_a_file_that_no_store_which_is_up_has() {
    let (mut model, folder) = (Model::new(5, 0), tempfile::tempdir().unwrap());
    model.write_to(&[0, 1, 2].map(name));
    let mut refill = Refill::new(folder.path().join("mark"));
    refill.begin(true, true);
    let mut waits_after = |model: &mut Model, time| {
        model.now += time;
        refill.end_if_repaired(&name(4), &model.state, model.now);
        refill.is_waiting().unwrap()
    };
    let file = model.state.files.all().values().next().unwrap().clone();
    for FileCopy { node, incarnation, name } in file.copies.into_iter().take(2) {
        model.apply(Command::Lose { node, incarnation, copies: vec![(file.id, name)] });
    }
    assert!(waits_after(&mut model, GRACE) && waits_after(&mut model, GRACE));
    model.kill(2);
    assert!(waits_after(&mut model, GRACE) && !waits_after(&mut model, GRACE));
}
