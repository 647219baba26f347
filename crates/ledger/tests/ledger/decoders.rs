//! A new decoder version catches up beside the old one, and then takes over.

use crate::fixture::{Fixture, assert_invalid, segments_of, span};
use corvid::Span;
use ledger::{Abi, Command, DecoderVersion, Outcome, Refusal, Task, Work};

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
