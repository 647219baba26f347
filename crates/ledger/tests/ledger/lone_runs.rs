//! First runs with a single copy: who may list them, and what becomes of them and of their merges when that copy is lost.

use crate::accounts::{add_run, covers, run_of};
use crate::fixture::{Fixture, Holder, assert_invalid, legs, node, span};
use corvid::Span;
use ledger::accounts::{AccountsWork, Family, Fingerprint, Runs};
use ledger::runs::{MergeId, RunChange, RunTask, RunWork, Shape};
use ledger::{Command, File, Health, NodeInfo, Outcome, Refusal, Task, Work};

const BALANCES: Family = Family::Balances;
const ALL: Span = Span::new(0, 256);

impl Fixture {
    /// Blocks 0 to 319 in five segments, and the stores `x`, `y` and `z` beside the usual ones.
    fn with_more_stores() -> Self {
        let mut fixture = Self::with_ranges(&[64, 128, 192, 256, 320]);
        (0..5).for_each(|_| fixture.store_next());
        fixture.add_stores();
        fixture
    }

    fn add_stores(&mut self) {
        for name in ["x", "y", "z"] {
            self.run(Command::Register(NodeInfo { zone: Some(name.into()), ..node(name) })).unwrap();
        }
    }

    fn commit_lone(&mut self, holder: &Holder, store: &str, work: Work) -> Result<Outcome, Refusal> {
        let lone = |it: File| File { is_lone: true, archived: None, copies: vec![self.receipt(store, it.id)], ..it };
        let files = self.files_of(&work).into_iter().map(lone).collect();
        self.run(Command::Commit { epoch: holder.epoch, files, work })
    }

    fn add_lone_run(&mut self, store: &str, cover: &[Span]) -> Result<Outcome, Refusal> {
        let holder = self.acquire(Task::Accounts(BALANCES, RunTask::Build));
        self.commit_lone(&holder, store, Work::Accounts(run_of(holder.name(), cover).into()))
    }

    fn list_as_down(&mut self, name: &str) {
        let incarnation = self.state.nodes.get(&name.into()).unwrap().incarnation;
        self.run(Command::SetHealth { node: name.into(), incarnation, health: Health::DOWN }).unwrap();
    }

    fn runs(&self) -> &Runs {
        self.state.accounts.of(BALANCES)
    }

    fn take_shard(&mut self, merge: MergeId, nth: u32) -> Result<Holder, Refusal> {
        self.try_acquire("a", Some(Task::Accounts(BALANCES, RunTask::Shard(merge, nth))))
    }

    fn finish_shard(&mut self, holder: &Holder, read_back: Fingerprint) {
        self.commit(holder, shard_of(holder, read_back)).unwrap();
    }

    /// Whether the catalogue has just the files of the five segments, of the runs and of the merges.
    fn lists_no_other_file(&self) -> bool {
        let of_runs = self.runs().by_id.values().map(|run| run.shards.len());
        let of_merges = self.runs().merges.values().map(|merge| merge.shards.len());
        self.state.files.all().len() == 5 * 3 + of_runs.chain(of_merges).sum::<usize>()
    }
}

fn shard_of(holder: &Holder, read_back: Fingerprint) -> Work {
    let runs = RunWork::Shard(holder.name(), read_back);
    Work::Accounts(AccountsWork { runs, contracts: Default::default(), measured: Vec::new() }.into())
}

/// A merge of [`ALL`] into two shards, of which the first is finished if so asked. `x` has blocks 0 to 63 and 128 to 191.
fn merging(has_a_shard: bool) -> (Fixture, MergeId) {
    let mut fixture = Fixture::with_more_stores();
    fixture.add_lone_run("x", &[span(0, 64), span(128, 192)]).unwrap();
    fixture.add_lone_run("y", &[span(64, 128), span(192, 256)]).unwrap();
    let (inputs, shape) =
        (fixture.runs().by_id.keys().copied().collect(), Shape { pages: 0, shard_bits: 1, row_bits: 0 });
    fixture.run(Command::Accounts(BALANCES, RunChange::Merge { inputs, shape })).unwrap();
    let merge = fixture.state.revision;
    if has_a_shard {
        let holder = fixture.take_shard(merge, 0).unwrap();
        fixture.finish_shard(&holder, legs(span(0, 10)));
    }
    (fixture, merge)
}

#[test]
fn only_a_first_run_of_the_index_by_account_may_be_lone_and_only_on_a_store_that_is_up() {
    let (mut fixture, merge) = merging(false);
    let shard = fixture.take_shard(merge, 0).unwrap();
    assert_invalid(fixture.commit_lone(&shard, "x", shard_of(&shard, legs(ALL))), "no first run");
    fixture.settle_with_cuts(&[640]);
    let range = fixture.next_range();
    assert_invalid(fixture.commit_lone(&range, "x", range.whole_range(&fixture.branch)), "no first run");
    fixture.list_as_down("z");
    assert!(fixture.add_lone_run("z", &[span(256, 320)]).unwrap_err().needs_new_copies());
}

#[test]
fn a_lone_run_is_no_shortage_and_goes_in_the_step_that_loses_it() {
    let mut fixture = Fixture::with_more_stores();
    let before = fixture.state.inventory();
    fixture.add_lone_run("x", &[span(0, 64)]).unwrap();
    fixture.add_lone_run("y", &[span(64, 128)]).unwrap();
    let inventory = fixture.state.inventory();
    assert_eq!((inventory.under_replicated, inventory.unarchived), (0, before.unarchived));

    let id = *fixture.runs().by_id.keys().next().unwrap();
    let ledger::FileCopy { node, incarnation, name } = fixture.receipt("x", id);
    let losses = [
        Command::SetHealth { node: node.clone(), incarnation, health: Health::DOWN },
        Command::Lose { node: node.clone(), incarnation, copies: vec![(id, name)] },
        Command::RemoveNode { node, force: false },
    ];
    for loss in losses {
        let mut fixture = fixture.clone();
        fixture.run(loss).unwrap();
        assert_eq!(covers(&fixture, BALANCES), [[span(64, 128)]]);
        assert!(fixture.runs().is_given_up(span(0, 64)) && !fixture.runs().is_given_up(span(128, 192)));
        assert!(fixture.state.inventory().lost.is_empty() && fixture.lists_no_other_file());
        assert_eq!(fixture.state.index_generation, Default::default(), "nothing is in doubt");
        add_run(&mut fixture, BALANCES, &[span(0, 64)]).unwrap();
        assert!(!fixture.runs().is_given_up(span(0, 64)));
    }
}

#[test]
fn a_merge_keeps_its_shards_and_goes_on_once_other_runs_have_the_lost_blocks() {
    let (mut fixture, merge) = merging(true);
    let finished = fixture.runs().merges[&merge].shards[&0];
    fixture.list_as_down("x");
    fixture.add_lone_run("z", &[span(0, 64)]).unwrap();
    fixture.list_as_down("z");
    for part in [span(128, 192), span(0, 64)] {
        assert_eq!(fixture.take_shard(merge, 1).err(), Some(Refusal::Taken));
        add_run(&mut fixture, BALANCES, &[part]).unwrap();
    }
    add_run(&mut fixture, BALANCES, &[span(256, 320)]).unwrap();
    let holder = fixture.take_shard(merge, 1).unwrap();
    fixture.finish_shard(&holder, legs(span(10, 256)));
    assert_eq!(covers(&fixture, BALANCES), [[ALL], [span(256, 320)]]);
    assert!(fixture.runs().by_id.contains_key(&finished) && fixture.lists_no_other_file());
}

#[test]
fn a_last_shard_that_has_read_the_lost_run_ends_the_merge_but_only_if_all_adds_up() {
    let without_the_lost = [span(74, 128), span(192, 256)].map(legs).into_iter().sum();
    for (read_back, is_right) in [(legs(span(10, 256)), true), (without_the_lost, false)] {
        let (mut fixture, merge) = merging(true);
        let holder = fixture.take_shard(merge, 1).unwrap();
        fixture.list_as_down("x");
        fixture.finish_shard(&holder, read_back);
        assert_eq!(covers(&fixture, BALANCES), if is_right { vec![vec![ALL]] } else { vec![] });
        assert_eq!(fixture.runs().uncovered(ALL).next(), (!is_right).then_some(ALL));
        assert_eq!(fixture.runs().is_given_up(span(0, 64)), !is_right);
        assert_eq!(fixture.state.index_generation.0, u64::from(!is_right));
        assert!(fixture.lists_no_other_file());
    }
}

#[test]
fn a_merge_goes_if_it_has_nothing_to_keep_or_its_lost_blocks_are_doubted_or_mixed_with_others() {
    type Ending = fn(&mut Fixture);
    let endings: [(bool, Ending); 4] = [
        (false, |_| {}),
        (true, |it| it.list_as_down("y")),
        (true, |it| _ = it.run(Command::DiscardIndex { span: span(130, 131), file: None }).unwrap()),
        (true, |it| _ = add_run(it, BALANCES, &[span(0, 64), span(256, 320)]).unwrap()),
    ];
    for (has_a_shard, end) in endings {
        let (mut fixture, _) = merging(has_a_shard);
        fixture.list_as_down("x");
        assert_eq!(fixture.runs().merges.len(), usize::from(has_a_shard));
        end(&mut fixture);
        assert!(fixture.runs().merges.is_empty() && fixture.lists_no_other_file());
    }
}

#[test]
fn a_restore_takes_a_lone_run_for_work_to_do() {
    let mut old = Fixture::recording();
    old.store_next();
    old.add_stores();
    old.add_lone_run("x", &[span(0, 64)]).unwrap();
    old.record();
    let new = old.successor(|_| {});
    assert!(covers(&new, BALANCES).is_empty() && new.state.inventory().lost.is_empty());
}
