//! The locator's runs: which blocks they may cover, and when a merge replaces them.

use crate::fixture::{Fixture, assert_invalid, span};
use corvid::Span;
use ledger::locator::{Checksum, Run};
use ledger::runs::{MergeId, RunChange, RunTask, RunWork, Shape};
use ledger::{Command, Outcome, Refusal, Task, Work};

/// Of a page, and one entry for it, under each of these hashes and page numbers.
fn checksum(pages: &[(u64, u32)]) -> Checksum {
    let mut checksum = Checksum::default();
    for &(hash, page) in pages {
        checksum.entries.add(hash, page);
        checksum.pages.add(hash + 100, page);
    }
    checksum
}

fn add_run(fixture: &mut Fixture, cover: &[Span], hash: u64) -> Result<Outcome, Refusal> {
    let holder = fixture.acquire(Task::Locate(RunTask::Build));
    let shape = Shape { pages: 1, shard_bits: 0, row_bits: 0 };
    let run = Run { cover: cover.into(), shape, shards: vec![holder.name()], checksum: checksum(&[(hash, 0)]) };
    fixture.commit(&holder, Work::Locate(RunWork::Run(run)))
}

fn add_shard(fixture: &mut Fixture, merge: MergeId, nth: u32, pages: &[(u64, u32)]) {
    let holder = fixture.acquire(Task::Locate(RunTask::Shard(merge, nth)));
    fixture.commit(&holder, Work::Locate(RunWork::Shard(holder.name(), checksum(pages)))).unwrap();
}

fn uncovered(fixture: &Fixture) -> Vec<Span> {
    fixture.state.locator.uncovered(span(10, 300)).collect()
}

/// Blocks 0 to 191 are stored, and two runs cover some of them.
fn indexed() -> Fixture {
    let mut fixture = Fixture::with_ranges(&[64, 128, 192, 256]);
    (0..3).for_each(|_| fixture.store_next());
    add_run(&mut fixture, &[span(0, 64), span(128, 150)], 3).unwrap();
    add_run(&mut fixture, &[span(64, 100)], 5).unwrap();
    fixture
}

fn begin_merge(fixture: &mut Fixture) -> Result<MergeId, Refusal> {
    let (inputs, shape) =
        (fixture.state.locator.by_id.keys().copied().collect(), Shape { pages: 2, shard_bits: 1, row_bits: 0 });
    fixture.run(Command::Locator(RunChange::Merge { inputs, shape }))?;
    Ok(fixture.state.revision)
}

#[test]
fn a_run_covers_only_settled_blocks_that_no_other_does() {
    let mut fixture = indexed();
    assert_eq!(add_run(&mut fixture, &[span(99, 128)], 7), Err(Refusal::Taken));
    assert_invalid(add_run(&mut fixture, &[span(150, 193)], 7), "not settled");
    let tip = fixture.acquire(Task::Tip);
    fixture.commit(&tip, tip.tip(&fixture.branch.clone(), None, &[span(256, 257)])).unwrap();
    assert_invalid(add_run(&mut fixture, &[span(256, 257)], 7), "not settled");
    assert_eq!(uncovered(&fixture), [span(100, 128), span(150, 300)]);
}

#[test]
fn a_merge_replaces_its_inputs_with_its_last_shard() {
    let mut fixture = indexed();
    let (before, merge) = (fixture.state.clone(), begin_merge(&mut fixture).unwrap());
    assert_eq!(begin_merge(&mut fixture), Err(Refusal::Taken));
    add_shard(&mut fixture, merge, 1, &[(3, 0)]);
    assert_eq!(fixture.state.locator.by_id, before.locator.by_id);
    assert_eq!(fixture.try_acquire("a", Some(Task::Locate(RunTask::Shard(merge, 1)))).err(), Some(Refusal::Taken));
    add_shard(&mut fixture, merge, 0, &[(5, 1)]);
    let runs: Vec<_> = fixture.state.locator.by_id.values().map(|run| (run.cover.clone(), run.shards.len())).collect();
    assert_eq!(runs, [(vec![span(0, 100), span(128, 150)], 2)]);
    assert!(before.locator.by_id.keys().all(|&input| fixture.state.files.get(input).is_none()));
}

#[test]
fn a_merge_that_loses_or_moves_an_entry_covers_nothing() {
    for second in [&[][..], &[(5, 0)], &[(7, 1)]] {
        let mut fixture = indexed();
        let (files, merge) = (fixture.state.files.all().len(), begin_merge(&mut fixture).unwrap());
        add_shard(&mut fixture, merge, 0, &[(3, 0)]);
        add_shard(&mut fixture, merge, 1, second);
        assert_eq!((uncovered(&fixture), fixture.state.files.all().len()), (vec![span(10, 300)], files - 2));
    }
}

#[test]
fn a_discarded_run_takes_its_merge_and_no_other_run() {
    let mut fixture = indexed();
    let (before, merge) = (fixture.state.clone(), begin_merge(&mut fixture).unwrap());
    add_shard(&mut fixture, merge, 0, &[(3, 0)]);
    let late = fixture.acquire(Task::Locate(RunTask::Shard(merge, 1)));
    fixture.run(Command::Locator(RunChange::Discard(span(130, 131)))).unwrap();
    let work = Work::Locate(RunWork::Shard(late.name(), checksum(&[(5, 1)])));
    assert_eq!(fixture.commit(&late, work), Err(Refusal::Taken));
    assert_eq!(uncovered(&fixture), [span(10, 64), span(100, 300)]);
    assert_eq!(fixture.state.files.all().len(), before.files.all().len() - 1);
    assert!(fixture.state.index_generation > before.index_generation);
}
