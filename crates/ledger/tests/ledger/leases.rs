//! Fencing and retries.

use crate::fixture::{Fixture, Holder, assert_invalid, node, span};
use ledger::{Command, Health, Node, Outcome, Refusal, Request, SourceState, Task, Work};

#[test]
fn a_worker_that_lost_its_lease_is_fenced_before_and_after_its_successor_commits() {
    let mut ledger = Fixture::with_ranges(&[128]);
    let paused = ledger.next_range();
    ledger.run(Command::Revoke(paused.epoch)).unwrap();
    let successor = ledger.next_range();
    assert!(successor.epoch > paused.epoch && successor.task == paused.task);

    let late = paused.whole_range(&ledger.branch);
    assert_eq!(ledger.commit(&paused, late.clone()), Err(Refusal::Fenced(paused.epoch)));
    ledger.commit(&successor, successor.whole_range(&ledger.branch)).unwrap();
    assert_eq!(ledger.commit(&paused, late), Err(Refusal::Fenced(paused.epoch)));
    assert_eq!((ledger.state.log.stored_events, ledger.state.leases.fenced_commits), (1280, 2));
}

#[test]
fn a_retry_gets_the_recorded_outcome_although_its_lease_has_ended() {
    let mut ledger = Fixture::with_ranges(&[128]);
    let holder = ledger.next_range();
    let work = holder.whole_range(&ledger.branch);
    let command = Command::Commit { epoch: holder.epoch, files: ledger.files_of(&work), work };
    for _ in 0..2 {
        assert_eq!(ledger.state.apply(Request { id: u128::MAX, command: command.clone() }), Ok(Outcome::Done));
    }
    assert_eq!((ledger.state.log.stored_events, ledger.state.leases.fenced_commits), (1280, 0));
    assert_eq!(ledger.run(command), Err(Refusal::Fenced(holder.epoch)));
}

#[test]
fn a_repeated_request_for_a_lease_takes_only_one() {
    let mut ledger = Fixture::with_ranges(&[64, 128]);
    let request = Request { id: u128::MAX, command: Command::Acquire { node: "a".into(), task: None } };
    assert_eq!(ledger.state.apply(request.clone()), ledger.state.apply(request));
    assert_eq!(ledger.pending(), [(span(64, 128), false)]);
}

#[test]
fn a_node_that_registers_again_loses_its_leases_and_no_other_does() {
    let mut ledger = Fixture::with_ranges(&[64, 128]);
    let (lost, kept) = (ledger.next_range(), ledger.try_acquire("b", None).unwrap());
    ledger.run(Command::Register(node("a"))).unwrap();
    assert_eq!(ledger.commit(&lost, lost.whole_range(&ledger.branch)), Err(Refusal::Fenced(lost.epoch)));
    assert_eq!(ledger.pending(), [(span(0, 64), false)]);
    ledger.commit(&kept, kept.whole_range(&ledger.branch)).unwrap();
}

#[test]
fn a_removed_node_is_fenced_and_cannot_register() {
    let mut ledger = Fixture::with_ranges(&[128]);
    let holder = ledger.next_range();
    let work = holder.whole_range(&ledger.branch);
    let files = ledger.files_of(&work);
    ledger.run(Command::RemoveNode { node: "a".into(), force: true }).unwrap();
    assert_eq!(ledger.run(Command::Commit { epoch: holder.epoch, files, work }), Err(Refusal::Fenced(holder.epoch)));
    assert!(ledger.run(Command::Register(node("a"))).is_err());
}

#[test]
fn the_tip_and_each_range_have_one_holder() {
    let mut ledger = Fixture::with_ranges(&[128]);
    for task in [Task::Tip, Task::Range(span(0, 128))] {
        ledger.acquire(task.clone());
        assert_eq!(ledger.try_acquire("b", Some(task)).unwrap_err(), Refusal::Taken);
    }
    assert_eq!(ledger.try_acquire("b", None).unwrap_err(), Refusal::Taken);
}

#[test]
fn a_lease_covers_only_its_own_task_and_blocks() {
    let mut ledger = Fixture::with_ranges(&[64, 128]);
    let (holder, branch) = (ledger.next_range(), ledger.branch.clone());
    assert_invalid(ledger.commit(&holder, holder.range(&branch, &[span(0, 128)], 128)), "not leased");
    assert_invalid(ledger.commit(&holder, holder.range(&branch, &[span(64, 128)], 64)), "not leased");
    assert_invalid(ledger.commit(&holder, holder.tip(&branch, None, &[span(128, 129)])), "does not belong");
}

#[test]
fn a_name_that_cannot_be_published_never_can_again() {
    let mut ledger = Fixture::with_ranges(&[128]);
    let (holder, branch) = (ledger.next_range(), ledger.branch.clone());
    let abandoned = holder.range(&branch, &[span(64, 128)], 128);
    let first_name = ledger.files_of(&abandoned)[0].id;
    assert!(ledger.state.leases.can_publish(first_name));
    ledger.commit(&holder, holder.range(&branch, &[span(0, 64)], 64)).unwrap();
    assert!(!ledger.state.leases.can_publish(first_name));
    assert_invalid(ledger.commit(&holder, abandoned), "cannot be published");

    let later = holder.name();
    assert!(ledger.state.leases.can_publish(later));
    ledger.run(Command::Revoke(holder.epoch)).unwrap();
    assert!(!ledger.state.leases.can_publish(later));
}

#[test]
fn of_two_leases_in_a_race_only_the_first_to_commit_may() {
    for first in 0..2 {
        let mut ledger = Fixture::with_ranges(&[64, 128, 192]);
        ledger.next_range();
        (0..2).for_each(|_| ledger.store_next());
        let slow = ledger.acquire(Task::Rewrite(span(64, 128)));
        let holders = [ledger.race("b", Task::Rewrite(span(64, 192)), &slow).unwrap(), slow];
        let mut commit = |holder: &Holder| {
            let Task::Rewrite(blocks) = holder.task else { unreachable!() };
            ledger.commit(holder, Work::Rewrite(vec![holder.segment(&ledger.branch, blocks)]))
        };
        commit(&holders[first]).unwrap();
        assert_eq!(commit(&holders[1 - first]), Err(Refusal::Fenced(holders[1 - first].epoch)));
    }
}

#[test]
fn a_race_has_two_leases_at_most_and_is_never_for_the_tip_or_a_range() {
    let mut ledger = Fixture::with_ranges(&[64, 128]);
    ledger.store_next();
    let task = Task::Rewrite(span(0, 64));
    let first = ledger.acquire(task.clone());
    let second = ledger.race("b", task.clone(), &first).unwrap();
    assert_eq!(ledger.race("c", task.clone(), &first).unwrap_err(), Refusal::Taken);
    assert_eq!(ledger.try_acquire("c", Some(task.clone())).unwrap_err(), Refusal::Taken);
    let third = ledger.race("c", task.clone(), &second).unwrap();
    assert_eq!(Vec::from_iter(ledger.state.leases.rivals(&task).map(|it| it.epoch)), [second.epoch, third.epoch]);

    for task in [Task::Tip, Task::Range(span(64, 128)), Task::Workpapers] {
        let holder = ledger.acquire(task.clone());
        assert_invalid(ledger.race("b", task, &holder).map(|_| Outcome::Done), "one holder at a time");
    }
}

#[test]
fn no_range_is_expected_while_every_worker_finds_the_source_down() {
    let mut ledger = Fixture::with_ranges(&[128]);
    for Node { info, incarnation, health, .. } in Vec::from_iter(ledger.state.nodes.iter().cloned()) {
        assert!(ledger.state.is_backfilling());
        let health = Health { source: SourceState::Failing { example: String::new() }, ..health };
        ledger.run(Command::SetHealth { node: info.name, incarnation, health }).unwrap();
    }
    assert!(!ledger.state.is_backfilling());
}
