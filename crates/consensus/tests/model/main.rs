//! Model-checks the restart rule together with leases and commits, and shows that each of its parts is needed.

mod protocol;

use protocol::{Answers, Part, Protocol, Step, World};
use stateright::{Checker, HasDiscoveries, Model, Property};

const NOTHING_LOST: &str = "no acknowledged entry is lost";
const LEADER_COMPLETENESS: &str = "whoever could win the next election holds every acknowledged entry";
const EPOCHS_UNIQUE: &str = "no epoch is granted twice";
const STORED_ONCE: &str = "the range is committed at most once";
const CAN_ELECT: &str = "with any one of five dead, the others can elect a leader";
const NO_FALSE_ALARM: &str = "the cluster does not stop";
const CONFLICTS_FOUND: &str =
    "no member goes on once it is shown entries other than those that it knew to be committed";
const READS_FRESH: &str = "a read that voters confirm sees all that was acknowledged before it began";
const STOPS: &str = "the cluster stops at a conflict";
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
        let found = Property::always(CONFLICTS_FOUND, |_, world: &World| !world.missed_a_conflict);
        if self.compares && (self.bad_disks > 1 || self.answers == Answers::Waived) {
            return vec![found, Property::sometimes(STOPS, |_, world: &World| world.has_stopped)];
        }
        let mut properties = vec![
            found,
            Property::always(NO_FALSE_ALARM, |_, world: &World| !world.has_stopped),
            Property::always(NOTHING_LOST, |_, world: &World| !world.lost_an_entry),
            Property::always(LEADER_COMPLETENESS, |_, world: &World| world.electable_members_are_complete()),
            Property::always(EPOCHS_UNIQUE, |_, world: &World| !world.granted_an_epoch_twice),
            Property::always(STORED_ONCE, |_, world: &World| world.commits <= 1),
        ];
        if self.members == 5 && self.bad_disks <= 1 {
            properties.push(Property::always(CAN_ELECT, Self::can_elect_without_any_one));
        }
        if self.reads {
            properties.push(Property::always(READS_FRESH, |_, world: &World| world.no_read_is_stale()));
        }
        if self.proposals >= 2 {
            properties
                .push(Property::sometimes(FENCES, |_, world: &World| world.commits == 1 && world.fenced_a_commit));
        }
        properties
    }
}

const THREE_WITH_LEASES: Protocol = Protocol {
    members: 3,
    ballots: 2,
    restarts: 1,
    bad_disks: 1,
    proposals: 2,
    answers: Answers::Late,
    compares: false,
    reads: false,
    without: None,
};
const THREE_ALL_RESTARTING: Protocol = Protocol { ballots: 1, restarts: 3, proposals: 0, ..THREE_WITH_LEASES };
const FIVE: Protocol = Protocol { members: 5, proposals: 0, ..THREE_WITH_LEASES };
const FIVE_WITH_TWO_RESTARTS: Protocol = Protocol { ballots: 1, restarts: 2, bad_disks: 0, ..FIVE };
const FOUR_WITH_TWO_BAD_DISKS: Protocol =
    Protocol { members: 4, bad_disks: 2, answers: Answers::InTime, ..FIVE_WITH_TWO_RESTARTS };
const FOUR_WITH_TWO_COPIES: Protocol = Protocol { answers: Answers::KnownCopies, ..FOUR_WITH_TWO_BAD_DISKS };
const THREE_COMPARING: Protocol = Protocol { compares: true, proposals: 1, ..THREE_WITH_LEASES };
const THREE_TRUSTED: Protocol = Protocol { answers: Answers::Waived, ..THREE_COMPARING };
const THREE_READING: Protocol = Protocol { reads: true, proposals: 1, ..THREE_WITH_LEASES };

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
fn bad_disks_lose_nothing_if_a_member_with_the_entries_answers_in_time() {
    holds(FOUR_WITH_TWO_BAD_DISKS);
    holds(Protocol { bad_disks: 3, answers: Answers::InTime, ..THREE_ALL_RESTARTING });
}

#[test]
fn disks_that_are_known_to_be_copies_lose_nothing_however_late_a_member_is() {
    holds(FOUR_WITH_TWO_COPIES);
    holds(Protocol { bad_disks: 3, answers: Answers::KnownCopies, ..THREE_ALL_RESTARTING });
    breaks(FOUR_WITH_TWO_COPIES, Part::WaitIfInDoubt, LEADER_COMPLETENESS);
}

#[test]
fn one_bad_disk_and_uncommitted_tails_raise_no_alarm() {
    holds(THREE_COMPARING);
}

#[test]
fn what_a_trusted_older_disk_loses_is_found() {
    holds(THREE_TRUSTED);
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
#[ignore = "takes minutes: run it after any change to the rule"]
fn larger_bounds_with_several_bad_disks() {
    holds(Protocol { members: 5, ..FOUR_WITH_TWO_BAD_DISKS });
    holds(Protocol { ballots: 2, ..FOUR_WITH_TWO_BAD_DISKS });
    holds(Protocol { members: 5, ..FOUR_WITH_TWO_COPIES });
    holds(Protocol { ballots: 3, ..THREE_COMPARING });
    holds(Protocol { compares: true, ..FIVE });
    holds(Protocol { ballots: 3, ..THREE_TRUSTED });
}

#[test]
fn two_bad_disks_are_too_many_if_members_may_be_late() {
    let checker = Protocol { bad_disks: 2, ..THREE_ALL_RESTARTING }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyOf([LEADER_COMPLETENESS].into())).spawn_bfs().join();
    checker.assert_any_discovery(LEADER_COMPLETENESS);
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
    breaks(FIVE, Part::AdoptTheVote, LEADER_COMPLETENESS);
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
fn with_two_bad_disks_the_last_voter_must_be_awaited_and_the_best_log_taken() {
    breaks(FOUR_WITH_TWO_BAD_DISKS, Part::Grace, LEADER_COMPLETENESS);
    breaks(FOUR_WITH_TWO_BAD_DISKS, Part::BestLog, LEADER_COMPLETENESS);
    breaks(FOUR_WITH_TWO_BAD_DISKS, Part::GraceBeforeLowering, LEADER_COMPLETENESS);
}

#[test]
fn a_conflict_is_missed_if_commits_are_not_compared_or_a_ballot_is_used_twice() {
    breaks(THREE_TRUSTED, Part::CompareCommits, CONFLICTS_FOUND);
    breaks(Protocol { proposals: 2, ..THREE_TRUSTED }, Part::SkipTerms, CONFLICTS_FOUND);
}

#[test]
fn voters_confirm_no_stale_read_with_one_bad_disk() {
    holds(THREE_READING);
    holds(Protocol { reads: true, ballots: 1, ..FIVE });
}

#[test]
#[ignore = "takes minutes: run it after any change to the rule"]
fn larger_bounds_with_a_read() {
    holds(Protocol { reads: true, ..THREE_ALL_RESTARTING });
    holds(Protocol { reads: true, ..FIVE });
    holds(Protocol { reads: true, ..FOUR_WITH_TWO_BAD_DISKS });
}

#[test]
fn a_voter_must_have_caught_up_and_tell_a_reader_of_its_whole_log() {
    breaks(THREE_READING, Part::CatchUpBeforeReads, READS_FRESH);
    breaks(Protocol { compares: true, ..THREE_READING }, Part::WholeLogInReads, READS_FRESH);
}

#[test]
fn without_fencing_a_range_is_counted_twice() {
    breaks(THREE_WITH_LEASES, Part::Fencing, STORED_ONCE);
}
