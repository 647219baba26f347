//! Removals that would strand something, and W over lost blocks.

use crate::fixture::{Fixture, NODES, assert_invalid, node};
use ledger::query_log::Change;
use ledger::{Command, File, FileId, Health, NodeInfo, Outcome, Refusal, Roles, Task, Work};

fn remove(ledger: &mut Fixture, name: &str, force: bool) -> Result<Outcome, Refusal> {
    ledger.run(Command::RemoveNode { node: name.into(), force })
}

fn add(ledger: &mut Fixture, names: &[&str], roles: Roles) {
    names.iter().for_each(|name| drop(ledger.run(Command::Register(NodeInfo { roles, ..node(name) })).unwrap()));
}

fn set_up(ledger: &mut Fixture, name: &str, up: bool) {
    let incarnation = ledger.state.nodes.get(&name.into()).unwrap().incarnation;
    let health = Health { up, writable: up, ..Health::DOWN };
    ledger.run(Command::SetHealth { node: name.into(), incarnation, health }).unwrap();
}

fn lose_everywhere(ledger: &mut Fixture, file: FileId) {
    for copy in NODES.map(|name| ledger.receipt(name, file)) {
        let (node, incarnation) = (copy.node, copy.incarnation);
        ledger.run(Command::Lose { node, incarnation, copies: vec![(file, file)] }).unwrap();
    }
}

fn archive_a_piece(ledger: &mut Fixture) -> FileId {
    let archiver = ledger.acquire(Task::Archive);
    let id = archiver.name();
    let file = File {
        id,
        hash: Default::default(),
        bytes: 1,
        copies: NODES.map(|on| ledger.receipt(on, id)).into(),
        archived: None,
        is_original: false,
        is_lone: false,
    };
    let work = Work::QueryLog(Change { piece: Some((id, Default::default())), ..Default::default() }.into());
    ledger.run(Command::Commit { epoch: archiver.epoch, files: vec![file], work }).unwrap();
    id
}

fn regain(ledger: &mut Fixture, name: &str, file: FileId) {
    let copy = ledger.receipt(name, file);
    ledger.run(Command::Regain { node: copy.node, incarnation: copy.incarnation, copies: vec![(file, file)] }).unwrap();
}

#[test]
fn three_members_stay_and_two_even_by_force() {
    let mut ledger = Fixture::new();
    add(&mut ledger, &["d", "e", "f"], Roles { ledger: false, ..Roles::ALL });
    assert_invalid(remove(&mut ledger, "a", false), "needs 3 with the ledger role");
    remove(&mut ledger, "d", false).unwrap();
    remove(&mut ledger, "a", true).unwrap();
    assert_invalid(remove(&mut ledger, "b", true), "cannot do without b");
}

#[test]
fn a_live_member_stays_while_the_others_would_have_no_majority() {
    let mut ledger = Fixture::new();
    add(&mut ledger, &["d", "e"], Roles::ALL);
    ["d", "e"].into_iter().for_each(|name| set_up(&mut ledger, name, false));
    assert_invalid(remove(&mut ledger, "a", false), "too few of the ledger's members are up");
    remove(&mut ledger, "d", false).unwrap();
    remove(&mut ledger, "a", false).unwrap();
}

#[test]
fn the_last_nodes_of_the_other_roles_stay() {
    let mut ledger = Fixture::new();
    add(&mut ledger, &["d", "e", "f"], Roles { ledger: true, worker: false, store: false, query: false });
    remove(&mut ledger, "a", false).unwrap();
    assert_invalid(remove(&mut ledger, "b", false), "store role");
    remove(&mut ledger, "b", true).unwrap();
    ["worker role", "query role"].into_iter().for_each(|role| assert_invalid(remove(&mut ledger, "c", false), role));
}

#[test]
fn a_node_that_may_have_the_last_bytes_of_the_query_log_stays_and_others_may_go() {
    let mut ledger = Fixture::new();
    add(&mut ledger, &["d", "e"], Roles::ALL);
    let id = archive_a_piece(&mut ledger);
    lose_everywhere(&mut ledger, id);
    assert_invalid(remove(&mut ledger, "a", false), "last bytes");
    remove(&mut ledger, "d", false).unwrap();
    regain(&mut ledger, "b", id);
    remove(&mut ledger, "a", false).unwrap();
}

#[test]
fn a_piece_that_was_given_up_by_force_holds_up_no_later_removal() {
    let mut ledger = Fixture::new();
    add(&mut ledger, &["d", "e", "f", "g"], Roles::ALL);
    archive_a_piece(&mut ledger);
    NODES.into_iter().for_each(|name| set_up(&mut ledger, name, false));
    assert_invalid(remove(&mut ledger, "a", false), "start it");
    NODES.into_iter().for_each(|name| drop(remove(&mut ledger, name, true).unwrap()));
    remove(&mut ledger, "d", false).unwrap();
}

#[test]
fn a_piece_that_0_3_lost_holds_up_the_removal_of_no_store_that_joined_later() {
    let (mut old, mut upgraded) = (Fixture::new(), Fixture::new());
    let id = archive_a_piece(&mut old);
    lose_everywhere(&mut old, id);
    // 0.3.0 listed the same, and noted no former holders.
    (upgraded.state.files, upgraded.state.query_log) = (old.state.files, old.state.query_log);
    add(&mut upgraded, &["d"], Roles::ALL);
    assert_invalid(remove(&mut upgraded, "a", false), "may have the last bytes");
    remove(&mut upgraded, "d", false).unwrap();
}

#[test]
fn no_store_goes_while_blocks_have_no_copy() {
    let mut ledger = Fixture::with_ranges(&[128]);
    ledger.store_next();
    add(&mut ledger, &["d"], Roles::ALL);
    let events = ledger.state.log.segment_at(0).unwrap().events;
    lose_everywhere(&mut ledger, events);
    assert_invalid(remove(&mut ledger, "a", false), "blocks 0 to 127");
    remove(&mut ledger, "a", true).unwrap();
}

#[test]
fn w_stops_below_blocks_that_cannot_be_read_and_goes_on_when_they_can() {
    let mut ledger = Fixture::with_ranges(&[64, 128, 192, 256]);
    let lowest = ledger.next_range();
    (0..3).for_each(|_| ledger.store_next());
    let events = ledger.state.log.segment_at(128).unwrap().events;
    lose_everywhere(&mut ledger, events);
    ledger.commit(&lowest, lowest.whole_range(&ledger.branch)).unwrap();
    assert_eq!(ledger.watermark_end(), 128);

    set_up(&mut ledger, "c", false);
    regain(&mut ledger, "c", events);
    assert_eq!(ledger.watermark_end(), 128);
    set_up(&mut ledger, "c", true);
    assert_eq!(ledger.watermark_end(), 256);
}

#[test]
fn an_archive_that_may_have_gone_back_does_not_stand_in_for_a_node_that_is_down() {
    let mut ledger = Fixture::recording();
    ledger.store_next();
    add(&mut ledger, &["d", "e"], Roles::ALL);
    NODES.iter().for_each(|name| set_up(&mut ledger, name, false));
    ledger.run(Command::Record(ledger::RecordStep::Mend)).unwrap();
    assert_invalid(remove(&mut ledger, "a", false), "holds the only copy");
    ledger.run(Command::ReportArchive(ledger::ArchiveReport::Listed(ledger.state.revision))).unwrap();
    remove(&mut ledger, "a", false).unwrap();
}
