//! A new decoder version catches up beside the old one, and then takes over.

use crate::fixture::{Fixture, assert_invalid, segments_of, span};
use crate::index::patch;
use corvid::Span;
use ledger::index::SegmentIndex;
use ledger::{Abi, Command, DecoderVersion, FundsVersion, Outcome, Refusal, Task, Work};

const NEW: DecoderVersion = DecoderVersion(1);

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

fn decode(ledger: &mut Fixture, blocks: Span, events: u64) -> Result<Outcome, Refusal> {
    let holder = ledger.acquire(Task::Decode(NEW, blocks));
    ledger.commit(&holder, Work::Decode(vec![(blocks.start, holder.decoding(events))]))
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
fn a_takeover_waits_for_the_counts_of_a_long_history_and_then_collects_the_old_outcomes() {
    const EVENTS: u64 = 200_000;
    let mut ledger = with_new_abi();
    let blocks = [span(0, 64), span(64, 128)];
    let rewrite = |ledger: &mut Fixture, blocks: Span, has_new: bool| {
        let holder = ledger.acquire(Task::Rewrite(blocks));
        let mut segment = holder.segment(&ledger.branch, blocks);
        (segment.summary.committed_events, segment.summary.stored_events) = (EVENTS, EVENTS);
        segment.decodings = [(DecoderVersion(0), holder.decoding(EVENTS))].into();
        segment.decodings.extend(has_new.then(|| (NEW, holder.decoding(EVENTS))));
        segment.index = Some(SegmentIndex { file: holder.name(), funds: FundsVersion(0), decoder: DecoderVersion(0) });
        ledger.commit(&holder, Work::Rewrite(vec![segment])).unwrap();
    };
    blocks.into_iter().for_each(|blocks| rewrite(&mut ledger, blocks, false));
    blocks.into_iter().for_each(|blocks| _ = decode(&mut ledger, blocks, EVENTS).unwrap());
    for blocks in blocks {
        assert_eq!(ledger.state.decoders.active, DecoderVersion(0));
        patch(&mut ledger, Some(NEW), [0, 1], blocks).unwrap();
    }
    assert_eq!(ledger.state.decoders.active, NEW);

    // A rewrite that began before the takeover brings the old version again.
    rewrite(&mut ledger, blocks[0], true);
    assert!(ledger.state.log.segments.values().all(|segment| segment.decodings.keys().eq([&NEW])));
    assert_eq!(ledger.state.files.all().len(), 2 * 4 + 2);
}
