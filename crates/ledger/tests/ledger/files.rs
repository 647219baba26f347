//! Copies, receipts and the catalogue.

use crate::fixture::{Fixture, Holder, assert_invalid, node};
use ledger::{Command, File, FileId, Health, Outcome, Refusal, Task, Work};

fn commit_with(ledger: &mut Fixture, holder: &Holder, edit: impl Fn(&mut Vec<File>)) -> Result<Outcome, Refusal> {
    let work = holder.whole_range(&ledger.branch);
    let mut files = ledger.files_of(&work);
    edit(&mut files);
    ledger.run(Command::Commit { epoch: holder.epoch, files, work })
}

fn mark_down(ledger: &mut Fixture, name: &str) {
    let incarnation = ledger.state.nodes.get(&name.into()).unwrap().incarnation;
    let health = Health::DOWN;
    ledger.run(Command::SetHealth { node: name.into(), incarnation, health }).unwrap();
}

fn stored() -> (Fixture, FileId) {
    let mut ledger = Fixture::with_ranges(&[128]);
    ledger.store_next();
    let file = ledger.state.log.segment_at(0).unwrap().events;
    (ledger, file)
}

fn holders(ledger: &Fixture, file: FileId) -> Vec<&str> {
    ledger.state.files.get(file).unwrap().copies.iter().map(|copy| copy.node.as_str()).collect()
}

#[test]
fn two_copies_do_only_while_fewer_than_three_stores_take_writes_and_one_never() {
    let mut ledger = Fixture::with_ranges(&[128]);
    let holder = ledger.next_range();
    let result = commit_with(&mut ledger, &holder, |files| files[1].copies.truncate(2));
    assert!(matches!(result, Err(Refusal::TooFewCopies { copies: 2, required: 3, .. })));
    ["b", "c"].into_iter().for_each(|name| mark_down(&mut ledger, name));
    let result = commit_with(&mut ledger, &holder, |files| files[1].copies.truncate(1));
    assert!(matches!(result, Err(Refusal::TooFewCopies { copies: 1, required: 2, .. })));
    commit_with(&mut ledger, &holder, |files| files[1].copies.truncate(2)).unwrap();
}

#[test]
fn two_receipts_from_one_node_are_not_two_copies() {
    let mut ledger = Fixture::with_ranges(&[128]);
    let holder = ledger.next_range();
    assert_invalid(
        commit_with(&mut ledger, &holder, |files| files[0].copies[2] = files[0].copies[0].clone()),
        "distinct",
    );
}

#[test]
fn a_commit_lists_exactly_the_files_of_its_work() {
    let mut ledger = Fixture::with_ranges(&[128]);
    let holder = ledger.next_range();
    assert_invalid(commit_with(&mut ledger, &holder, |files| files.truncate(2)), "exactly");
    assert_invalid(commit_with(&mut ledger, &holder, |files| files.push(files[0].clone())), "exactly");
}

#[test]
fn a_receipt_from_before_a_store_restarted_is_refused() {
    let mut ledger = Fixture::with_ranges(&[128]);
    let holder = ledger.next_range();
    let work = holder.whole_range(&ledger.branch);
    let files = ledger.files_of(&work);
    ledger.run(Command::Register(node("c"))).unwrap();
    let result = ledger.run(Command::Commit { epoch: holder.epoch, files, work });
    assert_eq!(result, Err(Refusal::StaleIncarnation("c".into())));
    commit_with(&mut ledger, &holder, |_| {}).unwrap();
}

#[test]
fn only_a_stores_present_process_can_report_a_loss_and_only_of_the_copy_that_it_names() {
    let (mut ledger, file) = stored();
    let lose = |incarnation, name| Command::Lose { node: "c".into(), incarnation, copies: vec![(file, name)] };
    let old = ledger.receipt("c", file).incarnation;
    ledger.run(Command::Register(node("c"))).unwrap();
    let new = ledger.receipt("c", file).incarnation;
    assert_eq!(ledger.run(lose(old, file)), Err(Refusal::StaleIncarnation("c".into())));
    ledger.run(lose(new, file)).unwrap();
    assert_eq!(holders(&ledger, file), ["a", "b"]);

    let repairer = ledger.acquire(Task::Copy);
    let added = vec![(file, ledger.receipt("c", repairer.name()))];
    ledger.commit(&repairer, Work::Copy { added, dropped: Vec::new() }).unwrap();
    ledger.run(lose(new, file)).unwrap();
    assert_eq!(holders(&ledger, file), ["a", "b", "c"]);
}

#[test]
fn a_stores_present_process_can_take_back_a_loss_even_of_the_last_copy() {
    let (mut ledger, file) = stored();
    let old = ledger.receipt("c", file).incarnation;
    ledger.run(Command::Register(node("c"))).unwrap();
    for name in ["a", "b", "c"] {
        let incarnation = ledger.receipt(name, file).incarnation;
        ledger.run(Command::Lose { node: name.into(), incarnation, copies: vec![(file, file)] }).unwrap();
    }
    let new = ledger.receipt("c", file).incarnation;
    let regain = |incarnation, name| Command::Regain { node: "c".into(), incarnation, copies: vec![(file, name)] };
    assert_eq!(ledger.run(regain(old, file)), Err(Refusal::StaleIncarnation("c".into())));
    let unpublished = ledger.acquire(Task::Archive).name();
    assert_invalid(ledger.run(regain(new, unpublished)), "may yet be published");
    assert!(holders(&ledger, file).is_empty());
    for _ in 0..2 {
        ledger.run(regain(new, file)).unwrap();
        assert_eq!(holders(&ledger, file), ["c"]);
    }
}

#[test]
fn a_copy_is_dropped_only_if_three_others_are_up() {
    let (mut ledger, file) = stored();
    ledger.run(Command::Register(node("d"))).unwrap();
    let mover = ledger.acquire(Task::Copy);
    let work = Work::Copy { added: vec![(file, ledger.receipt("d", mover.name()))], dropped: vec![(file, "a".into())] };
    let mut with_one_down = ledger.clone();
    mark_down(&mut with_one_down, "b");
    with_one_down.commit(&mover, work.clone()).unwrap();
    assert_eq!(holders(&with_one_down, file), ["a", "b", "c", "d"]);
    ledger.commit(&mover, work).unwrap();
    assert_eq!(holders(&ledger, file), ["b", "c", "d"]);
}

#[test]
fn the_last_holder_of_a_file_is_removed_only_by_force_and_w_stays() {
    let (mut ledger, file) = stored();
    ["d", "e", "f"].into_iter().for_each(|name| _ = ledger.run(Command::Register(node(name))).unwrap());
    let remove = |name: &str, force| Command::RemoveNode { node: name.into(), force };
    ledger.run(remove("a", false)).unwrap();
    assert_invalid(ledger.run(remove("b", false)), "a single copy");
    ledger.run(remove("b", true)).unwrap();
    assert_invalid(ledger.run(remove("c", false)), "only copy");
    ledger.run(remove("c", true)).unwrap();
    assert!(holders(&ledger, file).is_empty());
    assert_eq!(ledger.watermark_end(), 128);
}

#[test]
fn copies_on_nodes_that_are_down_do_not_let_the_last_live_holder_go() {
    let (mut ledger, _) = stored();
    ["d", "e", "f"].into_iter().for_each(|name| _ = ledger.run(Command::Register(node(name))).unwrap());
    ["a", "b"].into_iter().for_each(|name| mark_down(&mut ledger, name));
    let remove = |name: &str| Command::RemoveNode { node: name.into(), force: false };
    assert_invalid(ledger.run(remove("c")), "only copy");
    ledger.run(remove("a")).unwrap();
}
