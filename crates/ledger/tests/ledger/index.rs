//! Discarding the part of the holdings index that an audit has found wrong.

use crate::fixture::{Fixture, Holder, assert_invalid, span};
use corvid::Span;
use ledger::index::{Cohort, IndexTask, IndexWork, Part, SegmentIndex};
use ledger::{Command, DecoderVersion, FundsVersion, IndexEdition, Refusal, State, Task, Work};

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
