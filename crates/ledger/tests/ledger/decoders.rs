//! A new decoder version catches up beside the old one, and then takes over.

use crate::accounts::{add_run, covers};
use crate::fixture::{Fixture, assert_invalid, legs, segments_of, span};
use corvid::Span;
use ledger::accounts::Family;
use ledger::{Abi, Command, DecoderVersion, Decoding, Outcome, Refusal, Task, Work};

pub const NEW: DecoderVersion = DecoderVersion(1);
const OLD_RUNS: Family = Family::Undecoded(DecoderVersion(0));

/// W is at 128, in two segments, and one more range is pending.
fn with_new_abi() -> Fixture {
    let mut ledger = Fixture::with_ranges(&[64, 128, 192]);
    (0..2).for_each(|_| ledger.store_next());
    for _ in 0..2 {
        let added = ledger.run(Command::AddAbi(Abi { name: "pool".into(), json: "[]".into() }));
        assert_eq!(added, Ok(Outcome::Decoder(NEW)));
    }
    ledger
}

pub fn decode(ledger: &mut Fixture, blocks: Span, events: u64) -> Result<Outcome, Refusal> {
    let holder = ledger.acquire(Task::Decode(NEW, blocks));
    ledger.commit(
        &holder,
        Work::Decode(vec![(blocks.start, Decoding { legs: Some(legs(blocks)), ..holder.decoding(events) })]),
    )
}

#[test]
fn the_old_version_serves_and_moves_w_until_the_new_one_has_caught_up() {
    let mut ledger = with_new_abi();
    decode(&mut ledger, span(64, 128), 640).unwrap();
    ledger.store_next();
    decode(&mut ledger, span(0, 64), 640).unwrap();
    let decoders = &ledger.state.decoders;
    assert_eq!((ledger.watermark_end(), decoders.active, decoders.newest_decoded_to), (192, DecoderVersion(0), 128));
    decode(&mut ledger, span(128, 192), 640).unwrap();
    assert_eq!(ledger.state.decoders.active, NEW);
}

#[test]
fn after_a_takeover_w_waits_for_the_new_versions_outcomes() {
    let mut ledger = with_new_abi();
    [span(0, 64), span(64, 128)].into_iter().for_each(|blocks| _ = decode(&mut ledger, blocks, 640).unwrap());
    ledger.store_next();
    assert_eq!((ledger.state.decoders.active, ledger.watermark_end()), (NEW, 128));
    assert_invalid(decode(&mut ledger.clone(), span(128, 192), 639), "miss some events");
    decode(&mut ledger, span(128, 192), 640).unwrap();
    assert_eq!(ledger.watermark_end(), 192);
}

#[test]
fn a_rewrite_cannot_undo_the_new_versions_progress() {
    let mut ledger = with_new_abi();
    decode(&mut ledger, span(0, 64), 640).unwrap();
    let holder = ledger.acquire(Task::Rewrite(span(0, 128)));
    assert_eq!(ledger.try_acquire("b", Some(Task::Decode(NEW, span(64, 128)))).unwrap_err(), Refusal::Taken);
    let mut work = Work::Rewrite(vec![holder.segment(&ledger.branch, span(0, 128))]);
    assert_eq!(ledger.commit(&holder, work.clone()), Err(Refusal::Taken));
    segments_of(&mut work)[0].decodings.insert(NEW, holder.decoding(1280));
    ledger.commit(&holder, work).unwrap();
    assert_eq!(ledger.state.decoders.active, NEW);
}

#[test]
fn a_takeover_waits_for_the_runs_of_a_long_history_and_then_collects_the_old_versions_files() {
    const EVENTS: u64 = 200_000;
    let mut ledger = with_new_abi();
    let blocks = [span(0, 64), span(64, 128)];
    let rewrite = |ledger: &mut Fixture, blocks: Span, has_new: bool| {
        let holder = ledger.acquire(Task::Rewrite(blocks));
        let mut segment = holder.segment(&ledger.branch, blocks);
        (segment.summary.committed_events, segment.summary.stored_events) = (EVENTS, EVENTS);
        segment.decodings = [(DecoderVersion(0), holder.decoding(EVENTS))].into();
        segment.decodings.extend(has_new.then(|| (NEW, holder.decoding(EVENTS))));
        ledger.commit(&holder, Work::Rewrite(vec![segment])).unwrap();
    };
    blocks.into_iter().for_each(|blocks| rewrite(&mut ledger, blocks, false));
    add_run(&mut ledger, OLD_RUNS, &[span(0, 128)]).unwrap();
    blocks.into_iter().for_each(|blocks| _ = decode(&mut ledger, blocks, EVENTS).unwrap());
    for blocks in blocks {
        assert_eq!(ledger.state.decoders.active, DecoderVersion(0));
        add_run(&mut ledger, Family::Undecoded(NEW), &[blocks]).unwrap();
    }
    assert_eq!(ledger.state.decoders.active, NEW);

    // A rewrite that began before the takeover brings the old version again.
    rewrite(&mut ledger, blocks[0], true);
    assert!(ledger.state.log.segments.values().all(|segment| segment.decodings.keys().eq([&NEW])));
    assert_eq!(ledger.state.files.all().len(), 2 * 3 + 2);
    assert_eq!(add_run(&mut ledger, OLD_RUNS, &[span(0, 128)]), Err(Refusal::Taken));
}

#[test]
fn an_earlier_versions_runs_stay_for_a_closed_period_that_pins_it() {
    let mut ledger = with_new_abi();
    add_run(&mut ledger, OLD_RUNS, &[span(0, 128)]).unwrap();
    let terms = ledger::PeriodTerms {
        after: None,
        at: "50".into(),
        from_block: 0,
        block: 50,
        block_hash: Default::default(),
        time: Default::default(),
        funds_version: Default::default(),
        tokens_version: Default::default(),
        decoder_version: DecoderVersion(0),
    };
    let (name, closed_by, closed_at) = ("q1".parse().unwrap(), "ann".into(), Default::default());
    let period = ledger::Period { name, terms, log_size: 64, closed_by, closed_at, pins: None };
    ledger.run(Command::ClosePeriod(period.into())).unwrap();
    [span(0, 64), span(64, 128)].into_iter().for_each(|blocks| _ = decode(&mut ledger, blocks, 640).unwrap());

    assert_eq!((ledger.state.decoders.active, covers(&ledger, OLD_RUNS)), (NEW, vec![vec![span(0, 128)]]));
    let ends = [(Family::Balances, 192), (OLD_RUNS, 64), (Family::Undecoded(NEW), 192)];
    assert_eq!(ledger.state.families(), ends.into());
}
