//! The index by account: every rewrite, run and merge must add up to what it is made from.

use crate::fixture::{Fixture, assert_invalid, legs, span};
use corvid::{Address, Span};
use ledger::accounts::{AccountsWork, EmitterTable, Family, Fingerprint, Measured, Run};
use ledger::runs::{RunChange, RunTask, RunWork, Shape};
use ledger::{Command, Contracts, DecoderVersion, IndexGeneration, Outcome, Refusal, Segment, Task, Work};

const BALANCES: Family = Family::Balances;
const UNDECODED: Family = Family::Undecoded(DecoderVersion(0));
const ONE_FILE: Shape = Shape { pages: 0, shard_bits: 0, row_bits: 0 };

/// The same count, with one leg changed.
fn altered(fingerprint: Fingerprint) -> Fingerprint {
    Fingerprint { sum: fingerprint.sum + 1, ..fingerprint }
}

fn work(runs: RunWork<Fingerprint>) -> AccountsWork {
    AccountsWork { runs, contracts: Default::default(), measured: Vec::new() }
}

pub fn run_of(name: ledger::FileId, cover: &[Span]) -> AccountsWork {
    let checksum = cover.iter().copied().map(legs).sum();
    work(RunWork::Run(Run { cover: cover.into(), shape: ONE_FILE, shards: vec![name], checksum }))
}

fn add_run_as(
    fixture: &mut Fixture,
    family: Family,
    cover: &[Span],
    edit: impl FnOnce(&mut AccountsWork),
) -> Result<Outcome, Refusal> {
    let holder = fixture.try_acquire("a", Some(Task::Accounts(family, RunTask::Build)))?;
    let mut work = run_of(holder.name(), cover);
    edit(&mut work);
    fixture.commit(&holder, Work::Accounts(work.into()))
}

pub fn add_run(fixture: &mut Fixture, family: Family, cover: &[Span]) -> Result<Outcome, Refusal> {
    add_run_as(fixture, family, cover, |_| {})
}

fn alter_run(work: &mut AccountsWork) {
    let RunWork::Run(run) = &mut work.runs else { unreachable!() };
    run.checksum = altered(run.checksum);
}

fn measured(segment: Span, part: Span) -> Measured {
    let outside = [span(segment.start, part.start), span(part.end, segment.end)].map(legs).into_iter().sum();
    Measured { segment, part, inside: legs(part), outside, generation: IndexGeneration(0) }
}

fn rewrite(fixture: &mut Fixture, parts: &[Span], edit: impl Fn(&mut Segment)) -> Result<Outcome, Refusal> {
    let holder = fixture.acquire(Task::Rewrite(span(parts[0].start, parts[parts.len() - 1].end)));
    let mut segments = Vec::from_iter(parts.iter().map(|&part| holder.segment(&fixture.branch, part)));
    edit(&mut segments[0]);
    let result = fixture.commit(&holder, Work::Rewrite(segments));
    fixture.run(Command::Revoke(holder.epoch)).unwrap();
    result
}

/// Blocks 0 to 255 in four segments, and one more range that is pending.
fn stored() -> Fixture {
    let mut fixture = Fixture::with_ranges(&[64, 128, 192, 256, 320]);
    (0..4).for_each(|_| fixture.store_next());
    fixture
}

pub fn covers(fixture: &Fixture, family: Family) -> Vec<Vec<Span>> {
    fixture.state.accounts.of(family).by_id.values().map(|run| run.cover.clone()).collect()
}

#[test]
fn a_run_is_listed_only_if_it_adds_up_to_its_settled_segments() {
    let (mut fixture, cover) = (stored(), [span(0, 128), span(192, 256)]);
    for family in [BALANCES, UNDECODED] {
        assert_eq!(add_run_as(&mut fixture, family, &cover, alter_run), Err(Refusal::Unbalanced(span(0, 256))));
        add_run(&mut fixture, family, &cover).unwrap();
        assert_eq!(add_run(&mut fixture, family, &[span(64, 192)]), Err(Refusal::Taken));
    }
    assert_invalid(add_run(&mut fixture, BALANCES, &[span(256, 320)]), "not settled");
    let unknown = Family::Undecoded(DecoderVersion(1));
    assert_eq!(add_run(&mut fixture, unknown, &[span(0, 64)]), Err(Refusal::Taken));
}

#[test]
fn a_run_may_use_only_contract_ids_that_the_ledger_has_given() {
    let (mut fixture, mut contracts) = (stored(), Contracts::default());
    contracts.extend([Address::repeat_byte(1)]);
    let add = |fixture: &mut _| add_run_as(fixture, BALANCES, &[span(0, 64)], |it| it.contracts = contracts.version());
    let mut rival = fixture.clone();
    assert_invalid(add(&mut fixture), "contract IDs");
    rival.run(Command::AddContracts(vec![Address::repeat_byte(2)])).unwrap();
    assert_invalid(add(&mut rival), "contract IDs");
    fixture.run(Command::AddContracts(vec![Address::repeat_byte(1), Address::repeat_byte(2)])).unwrap();
    add(&mut fixture).unwrap();
}

#[test]
fn a_rewrite_adds_up_to_what_it_replaces_and_keeps_the_runs() {
    let mut fixture = stored();
    add_run(&mut fixture, BALANCES, &[span(0, 64)]).unwrap();
    let before = fixture.state.clone();
    for family in [BALANCES, UNDECODED] {
        let alter = |it: &mut Segment| it.set_fingerprint(family, it.fingerprint(family).map(altered));
        for parts in [&[span(0, 128)][..], &[span(0, 100), span(100, 128)]] {
            assert_eq!(rewrite(&mut fixture, parts, alter), Err(Refusal::Unbalanced(span(0, 128))));
        }
    }
    rewrite(&mut fixture, &[span(0, 128)], |_| {}).unwrap();
    assert_eq!((&fixture.state.accounts, fixture.state.index_generation), (&before.accounts, IndexGeneration(0)));

    rewrite(&mut fixture, &[span(128, 256)], Segment::forget_fingerprints).unwrap();
    let kept = [BALANCES, UNDECODED].map(|family| fixture.state.log.segments[&128].fingerprint(family));
    assert_eq!(kept, [Some(legs(span(128, 256))); 2]);
}

#[test]
fn outcomes_that_are_stored_again_keep_their_fingerprint() {
    let mut fixture = stored();
    let holder = fixture.acquire(Task::Decode(DecoderVersion(0), span(0, 64)));
    let again = |legs| Work::Decode(vec![(0, ledger::Decoding { legs, ..holder.decoding(640) })]);
    assert_eq!(fixture.commit(&holder, again(Some(altered(legs(span(0, 64)))))), Err(Refusal::Unbalanced(span(0, 64))));
    fixture.commit(&holder, again(None)).unwrap();
    assert_eq!(fixture.state.log.segments[&0].fingerprint(UNDECODED), Some(legs(span(0, 64))));
}

#[test]
fn a_part_of_a_compacted_segment_is_covered_only_if_it_and_the_rest_add_up() {
    let (mut fixture, whole, part) = (stored(), span(0, 192), span(64, 128));
    rewrite(&mut fixture, &[whole], |_| {}).unwrap();
    let mut add = |measured: &[Measured], is_altered: bool| {
        add_run_as(&mut fixture, BALANCES, &[part, span(192, 256)], |work| {
            work.measured = measured.into();
            is_altered.then(|| alter_run(work));
        })
    };
    let right = measured(whole, part);
    for stale in [&[][..], &[measured(part, part)], &[measured(whole, span(64, 192))]] {
        assert_eq!(add(stale, false), Err(Refusal::Taken));
    }
    assert_eq!(add(&[Measured { inside: altered(right.inside), ..right }], true), Err(Refusal::Unbalanced(whole)));
    assert_eq!(add(&[right], true), Err(Refusal::Unbalanced(span(64, 256))));
    add(&[right], false).unwrap();
}

#[test]
fn a_segment_without_a_fingerprint_keeps_the_first_that_is_measured() {
    let (mut fixture, whole) = (Fixture::with_ranges(&[128]), span(0, 128));
    let holder = fixture.next_range();
    let mut range = holder.whole_range(&fixture.branch);
    crate::fixture::segments_of(&mut range)[0].forget_fingerprints();
    fixture.commit(&holder, range).unwrap();
    assert_eq!(add_run(&mut fixture, BALANCES, &[whole]), Err(Refusal::Taken));
    add_run_as(&mut fixture, BALANCES, &[span(0, 64)], |it| it.measured = vec![measured(whole, span(0, 64))]).unwrap();
    let kept = [BALANCES, UNDECODED].map(|family| fixture.state.log.segments[&0].fingerprint(family));
    assert_eq!(kept, [Some(legs(whole)), None]);
}

#[test]
fn a_merge_replaces_its_inputs_only_if_it_adds_up_to_them() {
    for is_right in [true, false] {
        let mut fixture = stored();
        [span(0, 64), span(64, 128)].into_iter().for_each(|it| _ = add_run(&mut fixture, BALANCES, &[it]).unwrap());
        let inputs = fixture.state.accounts.of(BALANCES).by_id.keys().copied().collect();
        let (files, shape) = (fixture.state.files.all().len(), Shape { shard_bits: 1, ..ONE_FILE });
        fixture.run(Command::Accounts(BALANCES, RunChange::Merge { inputs, shape })).unwrap();
        let (merge, rest) = (fixture.state.revision, legs(span(10, 128)));
        for (nth, read_back) in [(1, legs(span(0, 10))), (0, if is_right { rest } else { altered(rest) })] {
            let task = Task::Accounts(BALANCES, RunTask::Shard(merge, nth));
            let holder = fixture.acquire(task.clone());
            assert_eq!(fixture.try_acquire("b", Some(task)).err(), Some(Refusal::Taken));
            fixture.commit(&holder, Work::Accounts(work(RunWork::Shard(holder.name(), read_back)).into())).unwrap();
        }
        let after = (covers(&fixture, BALANCES), fixture.state.files.all().len(), fixture.state.index_generation.0);
        assert_eq!(after, if is_right { (vec![vec![span(0, 128)]], files, 0) } else { (vec![], files - 2, 1) });
    }
}

#[test]
fn a_lost_run_goes_alone_and_puts_nothing_else_in_doubt() {
    let mut fixture = stored();
    [BALANCES, UNDECODED].into_iter().for_each(|it| _ = add_run(&mut fixture, it, &[span(0, 128)]).unwrap());
    fixture.run(Command::Accounts(BALANCES, RunChange::Discard(span(0, 1)))).unwrap();
    let runs = [BALANCES, UNDECODED].map(|family| covers(&fixture, family).len());
    assert_eq!((runs, fixture.state.index_generation), ([0, 1], IndexGeneration(0)));
}

#[test]
fn a_failed_audit_takes_every_familys_runs_there_and_shuts_out_what_was_measured_before() {
    let (mut fixture, doubted) = (stored(), span(64, 128));
    for (family, cover) in [(BALANCES, span(0, 128)), (BALANCES, span(128, 256)), (UNDECODED, span(64, 192))] {
        add_run(&mut fixture, family, &[cover]).unwrap();
    }
    let (files, file) = (fixture.state.files.all().len(), Some(fixture.state.log.segments[&64].events));
    let paused = fixture.acquire(Task::Accounts(UNDECODED, RunTask::Build));
    assert_invalid(fixture.run(Command::DiscardIndex { span: span(64, 64), file }), "no blocks");
    fixture.run(Command::DiscardIndex { span: doubted, file }).unwrap();

    assert_eq!((covers(&fixture, BALANCES), covers(&fixture, UNDECODED)), (vec![vec![span(128, 256)]], vec![]));
    assert_eq!((fixture.state.files.all().len(), fixture.state.index_generation), (files - 2, IndexGeneration(1)));
    assert!(fixture.state.log.segments.values().map(|it| it.legs.is_some()).eq([true, false, true, true]));
    let late = Work::Accounts(run_of(paused.name(), &[span(0, 64)]).into());
    assert_eq!(fixture.commit(&paused, late), Err(Refusal::Fenced(paused.epoch)));
    for (generation, result) in [(0, Err(Refusal::Taken)), (1, Ok(Outcome::Done))] {
        let measured = vec![Measured { generation: IndexGeneration(generation), ..measured(doubted, doubted) }];
        assert_eq!(add_run_as(&mut fixture, BALANCES, &[doubted], |it| it.measured = measured), result);
    }
}

#[test]
fn a_table_of_emitters_replaces_the_last_and_outlasts_no_discard() {
    let mut fixture = stored();
    let write = |fixture: &mut Fixture, end, generation| {
        let (holder, generation) = (fixture.acquire(Task::Emitters(BALANCES)), IndexGeneration(generation));
        let table = EmitterTable { cover: vec![span(0, end)], facts: 1, files: vec![holder.name()], generation };
        fixture.commit(&holder, Work::Emitters(table))
    };
    let files = fixture.state.files.all().len();
    let listed =
        |it: &Fixture| (it.state.accounts.emitters(BALANCES).map(|it| it.cover[0].end), it.state.files.all().len());
    for end in [64, 128] {
        write(&mut fixture, end, 0).unwrap();
        assert_eq!(listed(&fixture), (Some(end), files + 1));
    }
    assert_invalid(write(&mut fixture, 1 << 20, 0), "not settled");
    fixture.run(Command::DiscardIndex { span: span(192, 256), file: None }).unwrap();
    assert_eq!((write(&mut fixture, 128, 0), listed(&fixture)), (Err(Refusal::Taken), (None, files)));
}
