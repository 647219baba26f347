//! What W waits for, in each state that a block can be in.

use crate::fixture::{Fixture, NODES, segments_of, span};
use ledger::{Command, Health, Task};

#[track_caller]
fn assert_awaits(ledger: &Fixture, block: u64, words: &str) {
    let awaited = ledger.state.awaited().unwrap();
    assert!(awaited.block == block && awaited.cause.contains(words), "{awaited:?}");
}

fn list(ledger: &mut Fixture, name: &str, health: Health) {
    let incarnation = ledger.state.nodes.get(&name.into()).unwrap().incarnation;
    ledger.run(Command::SetHealth { node: name.into(), incarnation, health }).unwrap();
}

#[test]
fn a_block_of_history_waits_for_a_worker_then_for_its_holder_then_for_a_copy() {
    let mut ledger = Fixture::with_ranges(&[64, 128, 192]);
    ledger.store_next();
    assert_awaits(&ledger, 64, "no worker has taken its range");
    let holder = ledger.next_range();
    ledger.store_next();
    assert_awaits(&ledger, 64, "a has its range");
    list(&mut ledger, "a", Health { up: true, problems: vec!["its writes to b, c fail".into()], ..Health::DOWN });
    assert_awaits(&ledger, 64, "a has its range (its writes to b, c fail)");
    NODES.into_iter().for_each(|name| list(&mut ledger, name, Health::DOWN));
    ledger.commit(&holder, holder.whole_range(&ledger.branch)).unwrap();
    assert_awaits(&ledger, 64, "on a node that is down");
    list(&mut ledger, "a", Health { up: true, ..Health::DOWN });
    assert_eq!(ledger.state.awaited(), None);
}

#[test]
fn at_the_tip_it_is_the_first_block_not_stored_or_else_the_first_that_may_be_an_orphan() {
    let mut ledger = Fixture::with_ranges(&[128]);
    ledger.store_next();
    ledger.settle_with_cuts(&[192]);
    assert_awaits(&ledger, 128, "no worker has taken the tip");
    let (holder, fork) = (ledger.acquire(Task::Tip), ledger.branch.fork_at(180));
    ledger.commit(&holder, holder.tip(&fork, None, &[span(128, 150)])).unwrap();
    assert_awaits(&ledger, 150, "it is not stored, and a has the tip");
    ledger.commit(&holder, holder.tip(&fork, None, &[span(150, 192)])).unwrap();
    assert_awaits(&ledger, 128, "a branch that no checkpoint signs");
}

#[test]
fn a_fall_in_time_between_stored_segments_is_in_the_way_of_the_blocks_from_there_on() {
    let mut ledger = Fixture::with_ranges(&[64, 192]);
    let (lowest, holder) = (ledger.next_range(), ledger.next_range());
    let mut work = holder.range(&ledger.branch, &[span(64, 128), span(128, 192)], 192);
    segments_of(&mut work)[1].summary.first_time = ledger.branch.0[127].time - 1;
    ledger.commit(&holder, work).unwrap();
    let fall = Some("block 128 is unexpected: it has an earlier time than its parent".to_owned());
    assert_eq!([ledger.state.obstacle(Some(127)), ledger.state.obstacle(Some(128))], [None, fall.clone()]);
    ledger.commit(&lowest, lowest.whole_range(&ledger.branch)).unwrap();
    assert_eq!(ledger.state.obstacle(None), fall);
}

#[test]
fn the_times_of_two_histories_make_no_fall() {
    let mut ledger = Fixture::with_ranges(&[64, 128]);
    let (lowest, holder) = (ledger.next_range(), ledger.next_range());
    let mut work = holder.whole_range(&ledger.branch);
    let summary = &mut segments_of(&mut work)[0].summary;
    (summary.parent, summary.first_time) = ([9; 32].into(), ledger.branch.0[63].time - 1);
    ledger.commit(&holder, work).unwrap();
    ledger.commit(&lowest, lowest.whole_range(&ledger.branch)).unwrap();
    ledger.state.log.conflict.take().expect("they do not link");
    assert_eq!(ledger.state.obstacle(Some(127)), None);
}
