//! The leader's judgement, on a clock that the test moves.

use crate::fixture::{Fixture, NODES, span};
use ledger::{Command, FailureDetector, HEARTBEAT_INTERVAL, Heartbeat, Revision, Task, Work};
use std::time::Duration;

struct Leader {
    ledger: Fixture,
    detector: FailureDetector,
    now: Duration,
    edit: fn(&mut Heartbeat),
}

impl Leader {
    fn new(ledger: Fixture) -> Self {
        Self { ledger, detector: FailureDetector::new(Duration::ZERO), now: Duration::ZERO, edit: |_| {} }
    }

    /// Lets time pass with heartbeats from `live`, and applies the decisions. Returns how many there were.
    fn pass(&mut self, seconds: f64, live: &[&str]) -> usize {
        let (until, mut decisions) = (self.now + Duration::from_secs_f64(seconds), 0);
        while self.now < until {
            self.now += HEARTBEAT_INTERVAL;
            let state = &self.ledger.state;
            for node in state.nodes.iter().filter(|node| live.contains(&node.info.name.as_str())) {
                let held = state.leases.iter().filter(|lease| lease.holder == node.info.name);
                let mut heartbeat = Heartbeat {
                    node: node.info.name.clone(),
                    incarnation: node.incarnation,
                    leases: held.map(|lease| lease.epoch).collect(),
                    progress: Vec::new(),
                    writable: true,
                    problems: Vec::new(),
                    source: Default::default(),
                    complaints: Vec::new(),
                    oldest_view: state.revision,
                };
                (self.edit)(&mut heartbeat);
                self.detector.hear(heartbeat, self.now);
            }
            for command in self.detector.decide(&self.ledger.state, self.now) {
                self.ledger.run(command).unwrap();
                decisions += 1;
            }
        }
        decisions
    }

    fn tasks(&self) -> Vec<Task> {
        self.ledger.state.leases.iter().map(|lease| lease.task.clone()).collect()
    }

    fn writable(&self) -> Vec<&str> {
        self.ledger.state.nodes.iter().filter(|node| node.takes_writes()).map(|node| node.info.name.as_str()).collect()
    }

    fn restart(&mut self, name: &str) {
        let info = self.ledger.state.nodes.get(&name.into()).unwrap().info.clone();
        self.ledger.run(Command::Register(info)).unwrap();
    }

    fn is_up(&self, name: &str) -> bool {
        self.ledger.state.nodes.is_up(&name.into())
    }
}

const RANGE: Task = Task::Range(corvid::Span::new(0, 64));

/// Node a holds the tip and a range, and another range is pending.
fn busy() -> Leader {
    let mut ledger = Fixture::with_ranges(&[64, 128]);
    [Task::Tip, RANGE].into_iter().for_each(|task| _ = ledger.acquire(task));
    Leader::new(ledger)
}

#[test]
fn a_healthy_cluster_costs_no_entries() {
    assert_eq!(busy().pass(120.0, &NODES), 0);
}

#[test]
fn a_silent_node_loses_the_tip_soon_and_its_range_later_and_is_up_when_heard_again() {
    let mut leader = busy();
    leader.pass(1.0, &NODES);
    assert_eq!(leader.pass(1.5, &["b", "c"]), 0);
    leader.pass(1.0, &["b", "c"]);
    assert_eq!((leader.is_up("a"), leader.tasks()), (false, vec![RANGE]));
    leader.pass(3.0, &["b", "c"]);
    assert_eq!(leader.tasks(), []);
    leader.pass(0.25, &NODES);
    assert!(leader.is_up("a"));
}

#[test]
fn leases_that_a_live_node_has_let_go_of_end() {
    let mut leader = Leader { edit: |heartbeat| heartbeat.leases.clear(), ..busy() };
    leader.pass(6.0, &NODES);
    assert_eq!((leader.is_up("a"), leader.tasks()), (true, Vec::new()));
}

#[test]
fn a_leader_that_stood_still_blames_nobody() {
    let mut leader = busy();
    leader.pass(1.0, &NODES);
    leader.now += Duration::from_secs(60);
    assert_eq!(leader.pass(1.0, &[]), 0);
}

#[test]
fn the_last_leader_gets_less_time_but_only_for_its_first_heartbeat() {
    let (mut silent, mut heard) = (busy(), busy());
    [&mut silent, &mut heard].into_iter().for_each(|leader| leader.detector.suspect("a".into()));
    silent.pass(1.0, &["b", "c"]);
    assert_eq!((silent.is_up("a"), silent.tasks()), (false, vec![RANGE]));
    assert_eq!(heard.pass(0.25, &NODES) + heard.pass(1.5, &["b", "c"]), 0);
}

#[test]
fn a_nodes_own_report_of_its_disk_is_listed_once() {
    let mut leader = Leader { edit: |heartbeat| heartbeat.writable = heartbeat.node.as_str() != "b", ..busy() };
    assert_eq!(leader.pass(10.0, &NODES), 1);
    assert_eq!(leader.ledger.state.nodes.copies_required(), 2);
}

fn complain(heartbeat: &mut Heartbeat, writer: &str, stores: &[&str]) {
    if heartbeat.node.as_str() == writer {
        heartbeat.complaints = stores.iter().map(|&store| store.into()).collect();
    }
}

#[test]
fn a_store_takes_no_writes_while_a_writer_complains_of_it_unless_it_is_one_of_the_last_two() {
    let mut leader = Leader { edit: |heartbeat| complain(heartbeat, "a", &["c"]), ..busy() };
    assert_eq!(leader.pass(10.0, &NODES), 1);
    assert_eq!((leader.writable(), leader.tasks()), (vec!["a", "b"], vec![Task::Tip, RANGE]));
    leader.pass(2.5, &["a", "c"]);
    assert_eq!(leader.writable(), ["a", "c"]);
    leader.edit = |_| {};
    leader.pass(0.25, &NODES);
    assert_eq!(leader.writable(), NODES);
}

#[test]
fn a_writer_that_alone_fails_at_several_stores_loses_the_tip_and_costs_no_copy() {
    let mut leader = Leader { edit: |heartbeat| complain(heartbeat, "a", &["b", "c"]), ..busy() };
    leader.pass(4.0, &NODES);
    assert_eq!((leader.writable(), leader.tasks()), (NODES.to_vec(), vec![RANGE]));
    assert_eq!(leader.ledger.state.nodes.get(&"a".into()).unwrap().health.problems, ["its writes to b, c fail"]);
}

#[test]
fn a_writer_that_was_cut_off_has_time_to_withdraw_its_complaints() {
    let mut leader = Leader { edit: |heartbeat| complain(heartbeat, "a", &["c"]), ..busy() };
    leader.pass(10.0, &["b", "c"]);
    leader.pass(4.0, &NODES);
    assert_eq!(leader.writable(), NODES);
    leader.pass(2.0, &NODES);
    assert_eq!(leader.writable(), ["a", "b"]);
}

#[test]
fn a_node_that_exits_at_every_start_stays_down_under_any_leader_until_a_process_lasts() {
    let mut leader = busy();
    leader.pass(5.0, &NODES);
    for _ in 0..3 {
        leader.restart("c");
        leader.pass(0.75, &NODES);
        assert!(leader.is_up("c"));
    }
    leader.restart("c");
    leader.pass(0.75, &NODES);
    leader.detector = FailureDetector::new(leader.now);
    for _ in 0..20 {
        leader.restart("c");
        assert!(!leader.is_up("c"));
        assert_eq!(leader.pass(0.75, &NODES), 0);
    }
    leader.pass(3.0, &NODES);
    assert_eq!(leader.writable(), NODES);
}

#[test]
fn the_tip_is_handed_on_if_w_waits_for_it_too_long() {
    let mut ledger = Fixture::with_ranges(&[64, 128]);
    (0..2).for_each(|_| ledger.store_next());
    ledger.acquire(Task::Tip);
    let mut leader = Leader::new(ledger);
    assert_eq!(leader.pass(60.0, &NODES), 0);
    leader.ledger.settle_with_cuts(&[192]);
    assert_eq!(leader.pass(15.0, &NODES), 0);
    leader.pass(10.0, &NODES);
    assert_eq!(leader.tasks(), []);
}

#[test]
fn the_tip_leaves_an_owner_that_stores_too_slowly_once_it_has_had_time_to_catch_up() {
    for (age, is_kept) in [(1.0, true), (60.0, false)] {
        let mut ledger = Fixture::with_ranges(&[64, 128]);
        (0..2).for_each(|_| ledger.store_next());
        let (owner, branch) = (ledger.acquire(Task::Tip), ledger.branch.clone());
        let mut leader = Leader::new(ledger);
        leader.pass(age, &NODES);
        leader.ledger.settle_with_cuts(&[192]);
        leader.pass(1.0, &NODES);
        leader.ledger.commit(&owner, owner.tip(&branch, None, &[corvid::Span::new(128, 140)])).unwrap();
        leader.pass(2.0, &NODES);
        assert_eq!(leader.tasks() == [Task::Tip], is_kept);
    }
}

#[test]
fn known_issue_an_owner_that_fetches_too_slowly_to_commit_keeps_the_tip_for_over_ten_seconds() {
    let mut ledger = Fixture::with_ranges(&[64, 128]);
    (0..2).for_each(|_| ledger.store_next());
    ledger.acquire(Task::Tip);
    let mut leader = Leader::new(ledger);
    leader.pass(60.0, &NODES);
    leader.ledger.settle_with_cuts(&[192]);
    leader.pass(1.0, &NODES);
    leader.edit = |heartbeat| heartbeat.progress = heartbeat.leases.iter().map(|&epoch| (epoch, 129)).collect();
    leader.pass(15.0, &NODES);
    assert_eq!(leader.tasks(), [Task::Tip]);
}

#[test]
fn a_straggler_is_relieved_when_no_other_range_waits_and_its_successor_gets_longer() {
    let mut leader = busy();
    leader.pass(60.0, &NODES);
    assert_eq!(leader.tasks(), [Task::Tip, RANGE]);
    leader.ledger.store_next();
    leader.pass(0.25, &NODES);
    assert_eq!(leader.tasks(), [Task::Tip]);

    leader.ledger.acquire(RANGE);
    leader.pass(35.0, &NODES);
    assert_eq!(leader.tasks(), [Task::Tip, RANGE]);
    leader.pass(10.0, &NODES);
    assert_eq!(leader.tasks(), [Task::Tip]);
}

#[test]
fn while_ranges_wait_only_the_straggler_that_holds_w_back_is_relieved() {
    let mut ledger = Fixture::with_ranges(&[64, 128, 192, 256, 320]);
    for _ in 0..2 {
        ledger.next_range();
        ledger.store_next();
    }
    let mut leader = Leader::new(ledger);
    assert_eq!(leader.pass(15.0, &NODES), 0);
    leader.pass(10.0, &NODES);
    assert_eq!(leader.tasks(), [Task::Range(span(128, 192))]);
}

#[test]
fn a_straggler_that_has_the_next_range_too_is_relieved_of_the_one_that_w_waits_for() {
    let mut ledger = Fixture::with_ranges(&[64, 128, 192, 256, 320]);
    (0..2).for_each(|_| _ = ledger.next_range());
    (0..2).for_each(|_| ledger.store_next());
    let mut leader = Leader::new(ledger);
    assert_eq!(leader.tasks(), [RANGE, Task::Range(span(64, 128))]);
    leader.pass(60.0, &NODES);
    assert!(!leader.tasks().contains(&RANGE), "the straggler keeps the range that W waits for");
}

/// Files have been unlisted, and node c keeps a view from before that.
fn with_an_old_view() -> Leader {
    let mut ledger = Fixture::with_ranges(&[128]);
    ledger.store_next();
    let holder = ledger.acquire(Task::Rewrite(span(0, 128)));
    ledger.commit(&holder, Work::Rewrite(vec![holder.segment(&ledger.branch, span(0, 128))])).unwrap();
    let edit = |heartbeat: &mut Heartbeat| {
        if heartbeat.node.as_str() == "c" {
            heartbeat.oldest_view = Revision(3);
        }
    };
    Leader { edit, ..Leader::new(ledger) }
}

fn has_let_go(leader: &Leader) -> bool {
    leader.ledger.state.files.reader_floor >= leader.ledger.state.files.last_unlisted
}

/// A collector keeps its view while its disk hangs, and its node's heartbeats go on.
#[test]
fn an_old_view_on_a_node_whose_disk_hangs_holds_files_back_no_longer_than_a_dead_nodes() {
    let edit = |heartbeat: &mut Heartbeat| {
        if heartbeat.node.as_str() == "c" {
            (heartbeat.oldest_view, heartbeat.writable) = (Revision(3), false);
        }
    };
    let mut leader = Leader { edit, ..with_an_old_view() };
    leader.pass(25.0, &NODES);
    assert!(!has_let_go(&leader));
    leader.pass(10.0, &NODES);
    assert!(has_let_go(&leader));
}

#[test]
fn an_old_view_on_a_sound_node_outlasts_the_longest_query_and_does_not_count_for_ever() {
    let mut leader = with_an_old_view();
    leader.pass(800.0, &NODES);
    assert!(!has_let_go(&leader));
    leader.pass(120.0, &NODES);
    assert!(has_let_go(&leader));
}

#[test]
fn the_reader_floor_waits_for_the_oldest_view_of_a_live_node_and_not_for_a_dead_one() {
    let mut leader = with_an_old_view();
    leader.pass(60.0, &NODES);
    leader.pass(20.0, &["a", "b"]);
    assert_eq!(leader.ledger.state.files.reader_floor, Revision(3));
    leader.pass(15.0, &["a", "b"]);
    assert!(leader.ledger.state.files.reader_floor >= leader.ledger.state.files.last_unlisted);
}

#[test]
fn the_reader_floor_waits_for_a_node_that_is_held_down_once_its_process_has_registered() {
    let mut ledger = Fixture::with_ranges(&[128]);
    ledger.store_next();
    let edit = |heartbeat: &mut Heartbeat| heartbeat.oldest_view = Revision(3);
    let mut leader = Leader { edit, ..Leader::new(ledger) };
    let crash_for = |leader: &mut Leader, starts| {
        for _ in 0..starts {
            leader.restart("c");
            leader.pass(0.75, &NODES);
        }
    };
    crash_for(&mut leader, 6);
    assert!(!leader.is_up("c"));
    let holder = leader.ledger.acquire(Task::Rewrite(span(0, 128)));
    leader.ledger.commit(&holder, Work::Rewrite(vec![holder.segment(&leader.ledger.branch, span(0, 128))])).unwrap();

    leader.edit =
        |heartbeat| heartbeat.oldest_view = Revision(if heartbeat.node.as_str() == "c" { 3 } else { u64::MAX });
    crash_for(&mut leader, 10);
    assert_eq!(leader.ledger.state.files.reader_floor, Revision(3));
    leader.edit = |heartbeat| {
        if heartbeat.node.as_str() == "c" {
            (heartbeat.incarnation, heartbeat.oldest_view) = Default::default();
        }
    };
    crash_for(&mut leader, 10);
    assert!(leader.ledger.state.files.reader_floor >= leader.ledger.state.files.last_unlisted);
}

#[test]
fn complaints_never_leave_the_stores_of_one_zone_as_the_last_that_take_writes() {
    let edit =
        |heartbeat: &mut Heartbeat| ["a", "b"].into_iter().for_each(|it| complain(heartbeat, it, &["west", "north"]));
    let mut leader = Leader { edit, ..Leader::new(crate::zones::in_zones(&["west", "north"])) };
    leader.pass(10.0, &["a", "b", "c", "west", "north"]);
    assert_eq!(leader.writable(), ["a", "b", "c", "west"]);
}

#[test]
fn a_node_with_any_hung_disk_says_that_it_takes_no_writes() {
    let vitals = ledger::Vitals::new("a".into());
    let is_writable = |is_hung| {
        vitals.set_disk_hung(is_hung);
        vitals.set_writable(true);
        vitals.heartbeat(ledger::Revision(0)).writable
    };
    assert_eq!([true, false].map(is_writable), [false, true]);
}
