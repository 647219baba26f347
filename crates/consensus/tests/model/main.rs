//! Model-checks the restart rule together with leases and commits, and shows that each of its parts is needed.

mod protocol;

use protocol::{Part, Protocol, Step, World};
use stateright::{Checker, HasDiscoveries, Model, Property};

const NOTHING_LOST: &str = "no acknowledged entry is lost";
const HEIRS_COMPLETE: &str = "whoever could win the next election holds every acknowledged entry";
const EPOCHS_UNIQUE: &str = "no epoch is granted twice";
const STORED_ONCE: &str = "the range is committed at most once";
const CAN_ELECT: &str = "with any one of five dead, the others can elect a leader";
const FENCES: &str = "one worker's commit counts and another's is fenced";

impl Model for Protocol {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![self.start()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        self.steps(world, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        self.take(world, step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NOTHING_LOST, |_, world: &World| !world.lost_an_entry),
            Property::always(HEIRS_COMPLETE, |_, world: &World| world.electable_members_are_complete()),
            Property::always(EPOCHS_UNIQUE, |_, world: &World| !world.granted_an_epoch_twice),
            Property::always(STORED_ONCE, |_, world: &World| world.commits <= 1),
        ];
        if self.members == 5 {
            properties.push(Property::always(CAN_ELECT, Self::can_elect_without_any_one));
        }
        if self.proposals >= 2 {
            properties
                .push(Property::sometimes(FENCES, |_, world: &World| world.commits == 1 && world.fenced_a_commit));
        }
        properties
    }
}

const THREE_WITH_LEASES: Protocol =
    Protocol { members: 3, ballots: 2, restarts: 1, bad_disks: 1, proposals: 2, without: None };
const THREE_ALL_RESTARTING: Protocol = Protocol { ballots: 1, restarts: 3, proposals: 0, ..THREE_WITH_LEASES };
const FIVE: Protocol = Protocol { members: 5, ballots: 2, restarts: 1, bad_disks: 1, proposals: 0, without: None };
const FIVE_WITH_TWO_RESTARTS: Protocol = Protocol { ballots: 1, restarts: 2, bad_disks: 0, ..FIVE };

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4))
}

fn holds(protocol: Protocol) {
    let checker = protocol.checker().threads(threads()).spawn_bfs().join();
    println!("{protocol:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn breaks(protocol: Protocol, part: Part, property: &'static str) {
    let checker = Protocol { without: Some(part), ..protocol }.checker().threads(threads());
    let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    let steps = checker.assert_any_discovery(property).into_actions();
    println!("without {part:?}, after {} states: {steps:?}", checker.unique_state_count());
}

#[test]
fn three_members_count_a_range_once() {
    holds(THREE_WITH_LEASES);
}

#[test]
fn three_members_may_all_restart_with_one_bad_disk() {
    holds(THREE_ALL_RESTARTING);
}

#[test]
fn five_members_lose_nothing() {
    holds(FIVE);
}

#[test]
fn five_members_are_never_stuck_behind_a_floor() {
    holds(FIVE_WITH_TWO_RESTARTS);
}

#[test]
#[ignore = "takes many minutes: run it after any change to the rule"]
fn larger_bounds() {
    holds(Protocol { ballots: 2, ..THREE_ALL_RESTARTING });
    holds(Protocol { ballots: 3, ..THREE_WITH_LEASES });
    holds(Protocol { bad_disks: 1, ..FIVE_WITH_TWO_RESTARTS });
    holds(Protocol { ballots: 3, ..FIVE });
}

#[test]
fn two_bad_disks_are_too_many() {
    let checker = Protocol { bad_disks: 2, ..THREE_ALL_RESTARTING }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyOf([HEIRS_COMPLETE].into())).spawn_bfs().join();
    checker.assert_any_discovery(HEIRS_COMPLETE);
}

#[test]
fn answerers_must_refuse_the_unaware() {
    breaks(FIVE, Part::RefuseTheUnaware, NOTHING_LOST);
}

#[test]
fn a_leader_that_learns_of_a_restart_must_resign() {
    breaks(FIVE, Part::Resign, NOTHING_LOST);
}

#[test]
fn the_highest_vote_must_be_adopted() {
    breaks(FIVE, Part::AdoptTheVote, HEIRS_COMPLETE);
}

#[test]
fn without_the_floor_a_range_is_counted_twice() {
    breaks(THREE_WITH_LEASES, Part::Floor, STORED_ONCE);
}

#[test]
fn one_answer_fewer_is_not_enough() {
    breaks(THREE_WITH_LEASES, Part::LastAnswer, EPOCHS_UNIQUE);
    breaks(FIVE, Part::LastAnswer, NOTHING_LOST);
}

#[test]
fn a_floor_that_is_never_lowered_blocks_elections() {
    breaks(FIVE_WITH_TWO_RESTARTS, Part::AskAgain, CAN_ELECT);
}

#[test]
fn without_fencing_a_range_is_counted_twice() {
    breaks(THREE_WITH_LEASES, Part::Fencing, STORED_ONCE);
}
