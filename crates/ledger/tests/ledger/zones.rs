//! No commit, drop or removal leaves a file in one zone.

use crate::fixture::{Fixture, assert_invalid, node};
use ledger::query_log::Change;
use ledger::{Command, File, FileId, Health, NodeInfo, Refusal, Task, Work};

/// The fixture's three nodes are in the zone `east`, and each of `others` is in one of its own.
pub fn in_zones(others: &[&str]) -> Fixture {
    let mut ledger = Fixture::new();
    for (name, zone) in ["a", "b", "c"].map(|name| (name, "east")).into_iter().chain(others.iter().map(|it| (*it, *it)))
    {
        ledger.run(Command::Register(NodeInfo { zone: Some(zone.into()), ..node(name) })).unwrap();
    }
    ledger
}

fn mark_down(ledger: &mut Fixture, name: &str) {
    let incarnation = ledger.state.nodes.get(&name.into()).unwrap().incarnation;
    ledger.run(Command::SetHealth { node: name.into(), incarnation, health: Health::DOWN }).unwrap();
}

fn store_on(ledger: &mut Fixture, stores: &[&str]) -> Result<FileId, Refusal> {
    let writer = ledger.acquire(Task::Archive);
    let id = writer.name();
    let copies = stores.iter().map(|store| ledger.receipt(store, id)).collect();
    let files = vec![File {
        id,
        hash: Default::default(),
        bytes: 1,
        copies,
        archived: None,
        is_original: false,
        is_lone: false,
    }];
    let work = Work::QueryLog(Change { piece: Some((id, Default::default())), ..Default::default() }.into());
    let committed = ledger.run(Command::Commit { epoch: writer.epoch, files, work });
    ledger.run(Command::Revoke(writer.epoch)).unwrap();
    committed.map(|_| id)
}

#[test]
fn a_commit_needs_copies_in_two_zones_even_while_two_copies_do() {
    let mut ledger = in_zones(&["west", "north"]);
    assert!(matches!(store_on(&mut ledger, &["a", "b", "c"]), Err(Refusal::InOneZone(_))));
    store_on(&mut ledger, &["a", "b", "west"]).unwrap();
    ["c", "west", "north"].into_iter().for_each(|name| mark_down(&mut ledger, name));
    assert!(!ledger.state.nodes.can_commit());
    assert!(matches!(store_on(&mut ledger, &["a", "b"]), Err(Refusal::InOneZone(_))));
}

#[test]
fn with_stores_in_two_zones_one_does_only_while_the_other_takes_no_writes() {
    let mut ledger = in_zones(&["west"]);
    assert!(matches!(store_on(&mut ledger, &["a", "b", "c"]), Err(Refusal::InOneZone(_))));
    mark_down(&mut ledger, "west");
    store_on(&mut ledger, &["a", "b", "c"]).unwrap();
}

#[test]
fn a_files_last_copy_outside_a_zone_is_neither_dropped_nor_removed() {
    let mut ledger = in_zones(&["west", "north"]);
    let file = store_on(&mut ledger, &["a", "b", "c", "west"]).unwrap();
    assert_invalid(ledger.run(Command::RemoveNode { node: "west".into(), force: false }), "in one zone");
    for (store, copies_left) in [("west", 4), ("c", 3)] {
        let repairer = ledger.acquire(Task::Copy);
        ledger.commit(&repairer, Work::Copy { added: Vec::new(), dropped: vec![(file, store.into())] }).unwrap();
        assert_eq!(ledger.state.files.get(file).unwrap().copies.len(), copies_left);
    }
}
