//! Discarding the part of the holdings index that an audit has found wrong, or that 0.1.0 may have miscounted.

use crate::fixture::{Fixture, Holder, assert_invalid, chain, node, segments_of, span};
use corvid::Span;
use ledger::index::{Cohort, IndexTask, IndexWork, Part, SegmentIndex};
use ledger::{Abi, Command, DecoderVersion, FundsVersion, Genesis, IndexEdition, Refusal, State, Task, Work};

fn base(holder: &Holder) -> Work {
    let cohort = Cohort { at: FundsVersion(0), since: FundsVersion(0)..FundsVersion(1) };
    Work::Index(IndexWork::Base(Part { cohort, decoder: DecoderVersion(0), files: vec![(0, holder.name())] }))
}

fn lease_fold(fixture: &mut Fixture, level: usize, span: Span) -> Holder {
    fixture.acquire(Task::Index(IndexTask::Fold { level, span }))
}

/// Four segments, each with its own file, under two levels of folds.
fn folded() -> Fixture {
    let mut fixture = Fixture::with_ranges(&[64, 128, 192, 256]);
    for start in [0, 64, 128, 192] {
        fixture.store_next();
        let holder = fixture.acquire(Task::Index(IndexTask::Segment(span(start, start + 64))));
        let index = SegmentIndex { file: holder.name(), funds: FundsVersion(0), decoder: DecoderVersion(0) };
        fixture.commit(&holder, Work::Index(IndexWork::Segment(index))).unwrap();
    }
    for (level, blocks) in [(0, span(0, 128)), (0, span(128, 256)), (1, span(0, 256))] {
        let holder = lease_fold(&mut fixture, level, blocks);
        fixture.commit(&holder, base(&holder)).unwrap();
    }
    fixture
}

fn discard_second_segment(state: &State) -> Command {
    Command::DiscardIndex { span: span(64, 128), file: state.log.segments[&64].index.as_ref().map(|index| index.file) }
}

fn left_by_0_1_0(mut fixture: Fixture) -> Fixture {
    fixture.state.index_is_vetted = false;
    fixture
}

fn abi() -> Abi {
    Abi { name: "added".into(), json: "[]".into() }
}

/// [`folded`], with an added ABI that has decoded the blocks below `end`.
fn decoded_anew(end: u64) -> Fixture {
    let mut fixture = folded();
    fixture.run(Command::AddAbi(abi())).unwrap();
    let holder = fixture.acquire(Task::Decode(DecoderVersion(1), span(0, end)));
    let decodings = (0..end).step_by(64).map(|start| (start, holder.decoding(640))).collect();
    fixture.commit(&holder, Work::Decode(decodings)).unwrap();
    fixture
}

/// Whether a node's start leaves every file of the index, and its edition.
fn survives(fixture: &mut Fixture, start: Command) -> bool {
    let before = fixture.state.clone();
    fixture.run(start).unwrap();
    let after = &fixture.state;
    (&after.index, &after.log, &after.files, after.index_edition)
        == (&before.index, &before.log, &before.files, before.index_edition)
}

fn folds(state: &State) -> Vec<Span> {
    state.index.levels.iter().flat_map(|level| level.values().map(|fold| fold.span)).collect()
}

#[test]
fn a_discarded_file_takes_the_folds_above_it_and_no_others() {
    let mut fixture = folded();
    let before = fixture.state.clone();
    let (above, beside) = (lease_fold(&mut fixture, 0, span(0, 128)), lease_fold(&mut fixture, 0, span(128, 256)));
    assert_invalid(fixture.run(Command::DiscardIndex { span: span(64, 64), file: None }), "no blocks");
    fixture.run(discard_second_segment(&before)).unwrap();

    let after = &fixture.state;
    assert_eq!((folds(after), after.index_edition), (vec![span(128, 256)], IndexEdition(1)));
    assert!(after.log.segments.values().map(|it| it.index.is_some()).eq([true, false, true, true]));
    assert_eq!(after.files.all().len(), before.files.all().len() - 3);
    assert_eq!(fixture.commit(&above, base(&above)), Err(Refusal::Fenced(above.epoch)));
    fixture.commit(&beside, base(&beside)).unwrap();
}

#[test]
fn a_rewrite_keeps_the_folds_and_does_not_save_them_from_a_later_discard() {
    let mut fixture = folded();
    let (before, holder) = (fixture.state.clone(), fixture.acquire(Task::Rewrite(span(64, 192))));
    let mut merged = holder.segment(&fixture.branch, span(64, 192));
    merged.index = Some(SegmentIndex { file: holder.name(), funds: FundsVersion(0), decoder: DecoderVersion(0) });
    fixture.commit(&holder, Work::Rewrite(vec![merged.clone()])).unwrap();
    assert_eq!((&fixture.state.index, fixture.state.index_edition), (&before.index, IndexEdition(0)));

    fixture.run(discard_second_segment(&before)).unwrap();
    assert_eq!((folds(&fixture.state), &*fixture.state.log.segments[&64]), (vec![span(128, 256)], &merged));
}

#[test]
fn a_snapshot_keeps_its_edition_and_one_from_before_editions_is_of_the_first() {
    let mut fixture = folded();
    let bytes = postcard::to_stdvec(&fixture.state).unwrap();
    assert_eq!(postcard::from_bytes(bytes.strip_suffix(&[0, 1]).unwrap()), Ok(left_by_0_1_0(fixture.clone()).state));
    fixture.run(discard_second_segment(&fixture.state)).unwrap();
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&fixture.state).unwrap()), Ok(fixture.state));
}

#[test]
fn the_first_start_after_0_1_0_discards_the_index_if_a_decoder_has_taken_over() {
    let mut fixture = left_by_0_1_0(decoded_anew(256));
    assert!(survives(&mut fixture, Command::RegisterWithoutVetting(node("b"))) && !fixture.state.index_is_vetted);
    let (before, folding) = (fixture.state.clone(), lease_fold(&mut fixture, 0, span(0, 128)));
    fixture.run(Command::Register(node("b"))).unwrap();

    let after = &fixture.state;
    assert_eq!((folds(after), after.index_edition, after.index_is_vetted), (Vec::new(), IndexEdition(1), true));
    assert!(after.log.segments.values().all(|segment| segment.index.is_none()));
    assert_eq!(after.files.all().len(), before.files.all().len() - 7);
    assert_eq!(fixture.commit(&folding, base(&folding)), Err(Refusal::Fenced(folding.epoch)));

    let holder = lease_fold(&mut fixture, 0, span(0, 128));
    fixture.commit(&holder, base(&holder)).unwrap();
    fixture.state = postcard::from_bytes(&postcard::to_stdvec(&fixture.state).unwrap()).unwrap();
    assert!(survives(&mut fixture, Command::Register(node("c"))));
}

#[test]
fn a_start_keeps_an_index_that_0_1_0_cannot_have_miscounted() {
    let mut genesis = Genesis { chain: chain(), ..Genesis::default() };
    let version = genesis.decoders.add(abi());
    let mut founded_with_abi = Fixture::founded(genesis);
    founded_with_abi.settle_with_cuts(&[64, 128]);
    let holder = founded_with_abi.next_range();
    let mut work = holder.whole_range(&founded_with_abi.branch);
    segments_of(&mut work)[0].decodings = [(version, holder.decoding(640))].into();
    founded_with_abi.commit(&holder, work).unwrap();
    assert_eq!((founded_with_abi.state.decoders.active, founded_with_abi.watermark_end()), (version, 64));

    let before_takeover = left_by_0_1_0(decoded_anew(128));
    for mut fixture in [left_by_0_1_0(folded()), left_by_0_1_0(founded_with_abi), before_takeover, decoded_anew(256)] {
        assert!(survives(&mut fixture, Command::Register(node("b"))) && fixture.state.index_is_vetted);
    }
}
