//! Patches of the holdings index, and discarding the part of it that an audit has found wrong.

use crate::fixture::{Fixture, Holder, assert_invalid, span};
use corvid::Span;
use ledger::index::{Cohort, IndexTask, IndexWork, Part, SegmentIndex};
use ledger::patch::{Patch, Series, Tile};
use ledger::{Command, DecoderVersion, FundsVersion, IndexGeneration, Outcome, Refusal, State, Task, Work};

fn base(holder: &Holder) -> Work {
    let cohort = Cohort { at: FundsVersion(0), since: FundsVersion(0)..FundsVersion(1) };
    Work::Index(IndexWork::Rollup(Part { cohort, decoder: Some(DecoderVersion(0)), files: vec![(0, holder.name())] }))
}

fn lease_rollup(fixture: &mut Fixture, level: usize, span: Span) -> Holder {
    fixture.acquire(Task::Index(IndexTask::Rollup { level, span }))
}

/// Four segments, each with its own file, under two levels of rollups.
fn rolled_up() -> Fixture {
    let mut fixture = Fixture::with_ranges(&[64, 128, 192, 256]);
    for start in [0, 64, 128, 192] {
        fixture.store_next();
        let holder = fixture.acquire(Task::Index(IndexTask::Segment(span(start, start + 64))));
        let index = SegmentIndex { file: holder.name(), funds: FundsVersion(0), decoder: DecoderVersion(0) };
        fixture.commit(&holder, Work::Index(IndexWork::Segment(index))).unwrap();
    }
    for (level, blocks) in [(0, span(0, 128)), (0, span(128, 256)), (1, span(0, 256))] {
        let holder = lease_rollup(&mut fixture, level, blocks);
        fixture.commit(&holder, base(&holder)).unwrap();
    }
    fixture
}

fn discard_second_segment(state: &State) -> Command {
    Command::DiscardIndex { span: span(64, 128), file: state.log.segments[&64].index.as_ref().map(|index| index.file) }
}

fn rollups(state: &State) -> Vec<Span> {
    state.index.levels.iter().flat_map(|level| level.values().map(|rollup| rollup.span)).collect()
}

#[test]
fn a_discarded_file_takes_the_rollups_above_it_and_no_others() {
    let mut fixture = rolled_up();
    let before = fixture.state.clone();
    let (above, beside) = (lease_rollup(&mut fixture, 0, span(0, 128)), lease_rollup(&mut fixture, 0, span(128, 256)));
    assert_invalid(fixture.run(Command::DiscardIndex { span: span(64, 64), file: None }), "no blocks");
    fixture.run(discard_second_segment(&before)).unwrap();

    let after = &fixture.state;
    assert_eq!((rollups(after), after.index_generation), (vec![span(128, 256)], IndexGeneration(1)));
    assert!(after.log.segments.values().map(|it| it.index.is_some()).eq([true, false, true, true]));
    assert_eq!(after.files.all().len(), before.files.all().len() - 3);
    assert_eq!(fixture.commit(&above, base(&above)), Err(Refusal::Fenced(above.epoch)));
    fixture.commit(&beside, base(&beside)).unwrap();
}

#[test]
fn a_rewrite_keeps_the_rollups_and_does_not_save_them_from_a_later_discard() {
    let mut fixture = rolled_up();
    let (before, holder) = (fixture.state.clone(), fixture.acquire(Task::Rewrite(span(64, 192))));
    let mut merged = holder.segment(&fixture.branch, span(64, 192));
    merged.index = Some(SegmentIndex { file: holder.name(), funds: FundsVersion(0), decoder: DecoderVersion(0) });
    fixture.commit(&holder, Work::Rewrite(vec![merged.clone()])).unwrap();
    assert_eq!((&fixture.state.index, fixture.state.index_generation), (&before.index, IndexGeneration(0)));

    fixture.run(discard_second_segment(&before)).unwrap();
    assert_eq!((rollups(&fixture.state), &*fixture.state.log.segments[&64]), (vec![span(128, 256)], &merged));
}

pub fn patch(
    fixture: &mut Fixture,
    recount: Option<DecoderVersion>,
    since: [u64; 2],
    span: Span,
) -> Result<Outcome, Refusal> {
    let series = Series { recount, first: FundsVersion(since[0]), end: FundsVersion(since[1]) };
    let holder = fixture.acquire(Task::Index(IndexTask::Patch { series, span }));
    let (legs, decoder) = (vec![Tile { span, file: holder.name() }], recount.unwrap_or_default());
    let patch = Patch { series, at: series.end, decoder, legs, sums: Vec::new(), strips: None };
    let result = fixture.commit(&holder, Work::Index(IndexWork::Patch(Box::new(patch))));
    fixture.run(Command::Revoke(holder.epoch)).unwrap();
    result
}

#[test]
fn a_patch_replaces_whole_patches_or_none_and_goes_with_a_discarded_segment() {
    let mut fixture = rolled_up();
    let files = fixture.state.files.all().len();
    for (since, blocks) in [([1, 2], span(0, 128)), ([1, 2], span(128, 192)), ([2, 4], span(0, 256))] {
        patch(&mut fixture, None, since, blocks).unwrap();
    }
    let found =
        |state: &State, since, block| state.index.patches.at(None, FundsVersion(since), block).map(|it| it.span());
    let asked = [(0, 0), (1, 127), (1, 128), (1, 192), (3, 255), (4, 0)];
    let expected = [None, Some(span(0, 128)), Some(span(128, 192)), None, Some(span(0, 256)), None];
    assert_eq!(asked.map(|(since, block)| found(&fixture.state, since, block)), expected);
    for (since, blocks) in [([1, 2], span(64, 192)), ([1, 3], span(0, 256)), ([1, 4], span(0, 192))] {
        assert_eq!(patch(&mut fixture, None, since, blocks), Err(Refusal::Taken));
    }
    patch(&mut fixture, None, [1, 4], span(0, 256)).unwrap();
    assert_eq!((fixture.state.index.patches.iter().count(), fixture.state.files.all().len()), (1, files + 1));
    fixture.run(discard_second_segment(&fixture.state.clone())).unwrap();
    assert_eq!(fixture.state.index.patches.iter().count(), 0);
}
