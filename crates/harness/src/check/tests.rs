//! The checker must pass an honest record, and name the promise that each doctored one breaks.

use super::*;
use crate::oracle::tests::small_oracle;
use crate::question::{Answer, Progress, Question, Subject, Watermark};
use crate::record::{Fault, Reach, Time};
use crate::rpc::Position;
use std::sync::LazyLock;

static ORACLE: LazyLock<Oracle> = LazyLock::new(|| small_oracle(1));

const WITHHELD: Position = Position { block: 130, tx_index: 0, event_index: 2 };

/// An exchange that takes a tenth of a second.
fn exchange(sent: Time, question: Question, outcome: Outcome) -> Entry {
    Entry::Exchange(Exchange {
        url: "n1".into(),
        question,
        due: sent,
        sent,
        received: sent + 0.1,
        outcome,
        timing: None,
    })
}

fn watermark(sent: Time, block: u64, doctor: impl FnOnce(&mut Watermark)) -> Entry {
    let (block_hash, events) = (ORACLE.hash(block).unwrap(), ORACLE.events(block).unwrap());
    let mut watermark = Watermark { block, block_hash, events, root: format!("root {block}") };
    doctor(&mut watermark);
    exchange(sent, Question::Watermark, Outcome::Watermark(Some(watermark)))
}

fn events(sent: Time, at: Option<u64>, provisional: bool, block: u64, doctor: impl FnOnce(&mut Answer)) -> Entry {
    let subject = Subject::Events { from: 0 };
    let (block_hash, summary) = (ORACLE.hash(block).unwrap(), ORACLE.expect(&subject, block).unwrap());
    let mut answer = Answer { certified: !provisional, block, block_hash, summary };
    doctor(&mut answer);
    exchange(sent, Question::Query { subject, at, provisional }, Outcome::Answer(answer))
}

fn refusal(sent: Time, at: u64, status: u16, code: &str) -> Entry {
    let outcome = Outcome::Refused { status, code: code.into(), message: String::new() };
    exchange(sent, Question::at(Subject::EventCount { from: 0 }, at), outcome)
}

fn records(sent: Time, count: u64) -> Entry {
    exchange(sent, Question::Records { through: 255 }, Outcome::Records(count))
}

fn status(sent: Time, incarnation: u64, stalled: Option<&str>) -> Entry {
    let (watermark, settled_tip, stalled) = (Some(191), Some(255), stalled.map(str::to_owned));
    exchange(sent, Question::Status, Outcome::Progress(Progress { incarnation, watermark, settled_tip, stalled }))
}

fn honest() -> Vec<Entry> {
    vec![
        watermark(1.0, 63, |_| {}),
        watermark(2.0, 127, |_| {}),
        // Sent before the reply above arrived, so it may show the older W.
        watermark(2.05, 63, |_| {}),
        events(3.0, Some(100), false, 100, |_| {}),
        events(3.0, None, true, 129, |answer| (answer.block_hash, answer.summary) = ("orphan".into(), "any".into())),
        refusal(3.0, 128, 409, "past_watermark"),
        refusal(3.0, 100, 503, "unavailable"),
        records(3.0, 200),
        exchange(4.0, Question::Gaps, Outcome::Gaps(vec![WITHHELD])),
        Entry::Withheld { events: vec![WITHHELD], absent: Vec::new(), released: 5.0 },
        watermark(6.0, 191, |_| {}),
        status(7.0, 1, None),
        status(17.0, 1, None),
        status(18.0, 1, Some("W waits for block 200: it is not stored, and n1 has the tip")),
        // The node has restarted, and cannot know how long W has stood.
        status(30.0, 2, None),
        Entry::End { unhealed: Vec::new() },
    ]
}

#[test]
fn an_honest_record_passes_and_an_empty_one_does_not() {
    let report = check(&honest(), &ORACLE);
    report.verdict().unwrap();
    assert_eq!((report.judged, report.off_chain, report.unavailable), (1, 1, 1));
    assert!(check(&[], &ORACLE).verdict().is_err());
}

#[test]
fn a_right_watermark_does_not_pass_a_record_in_which_every_query_was_refused() {
    assert!(check(&[watermark(1.0, 63, |_| {}), refusal(2.0, 10, 503, "unavailable")], &ORACLE).verdict().is_err());
}

#[test]
fn a_record_that_leaves_a_promise_untested_does_not_pass_in_full() {
    let whole = [honest(), vec![records(3.5, 200)]].concat();
    check(&whole, &ORACLE).full_verdict().unwrap();
    let untested_without = |is_left_out: fn(&Exchange) -> bool| {
        let mut entries = whole.clone();
        entries.retain(|entry| !matches!(entry, Entry::Exchange(it) if is_left_out(it)));
        let report = check(&entries, &ORACLE);
        assert!(report.full_verdict().is_err());
        report.untested
    };
    assert_eq!(
        untested_without(|it| it.question == Question::Watermark && it.sent > 1.0),
        [Promise::WatermarkNeverFalls]
    );
    assert_eq!(untested_without(|it| matches!(it.outcome, Outcome::Refused { .. })), [Promise::RefusedPastWatermark]);
    assert_eq!(untested_without(|it| it.question == Question::Gaps), [Promise::ExactGaps]);
    assert_eq!(untested_without(|it| it.sent == 3.5), [Promise::NoLostRecords]);
}

#[test]
fn the_limits_on_time_are_not_kept_by_measuring_nothing() {
    let served = |block, at| [Entry::Published { block, at }, events(at, Some(block), false, block, |_| {})];
    // The first checkpoint counts as backfill, which has no limit.
    assert!(Timing::of(&served(63, 1.0)).verdict().is_err());
    Timing::of(&[served(63, 1.0), served(127, 9.0)].concat()).verdict().unwrap();
}

#[test]
fn each_doctored_record_breaks_its_promise() {
    use Promise::*;
    let one_block_more =
        |answer: &mut Answer| answer.summary = ORACLE.expect(&Subject::Events { from: 0 }, 101).unwrap();
    let stray = Position { event_index: 3, ..WITHHELD };
    let cases = [
        (RightAnswers, events(3.0, Some(100), false, 100, one_block_more)),
        (RightAnswers, events(3.0, Some(100), true, 100, one_block_more)),
        (RightAnswers, watermark(3.0, 127, |watermark| watermark.events += 1)),
        (RightAnswers, watermark(3.0, 127, |watermark| watermark.root = "another".into())),
        (RightAnswers, records(9.0, 257)),
        (NoOrphans, events(3.0, Some(100), false, 100, |answer| answer.block_hash = "orphan".into())),
        (NoOrphans, watermark(3.0, 127, |watermark| watermark.block_hash = "orphan".into())),
        (NoOrphans, watermark(7.0, 200, |_| {})),
        (WatermarkNeverFalls, watermark(2.2, 63, |_| {})),
        (WatermarkNeverFalls, exchange(2.2, Question::Watermark, Outcome::Watermark(None))),
        (WatermarkNeverFalls, events(2.2, None, false, 63, |_| {})),
        (WatermarkNeverFalls, refusal(2.2, 127, 409, "past_watermark")),
        (RefusedPastWatermark, events(3.0, Some(140), false, 127, |_| {})),
        (RefusedPastWatermark, events(3.0, Some(140), false, 140, |answer| answer.certified = false)),
        (ExactGaps, events(4.5, Some(130), false, 130, |_| {})),
        (ExactGaps, exchange(4.0, Question::Gaps, Outcome::Gaps(vec![WITHHELD, stray]))),
        (
            ExactGaps,
            Entry::Withheld { events: vec![Position { block: 250, ..WITHHELD }], absent: Vec::new(), released: 9.0 },
        ),
        (StallsExplained, status(18.0, 1, None)),
        (StallsExplained, status(18.0, 1, Some("no worker is up"))),
        (StallsExplained, status(18.0, 1, Some("W waits for block 191: it is not stored"))),
        (NoLostRecords, records(4.0, 199)),
        (CleanReplies, refusal(3.0, 100, 500, "internal")),
        (CleanReplies, exchange(3.0, Question::Gaps, Outcome::Malformed("cut short".into()))),
        (HealsUnaided, Entry::Exited { node: "n1".into(), at: 3.0, last_words: String::new() }),
        (HealsUnaided, Entry::End { unhealed: vec!["3 files lack copies".into()] }),
    ];
    for (promise, entry) in cases {
        let report = check(&[honest(), vec![entry.clone()]].concat(), &ORACLE);
        let broken: Vec<_> = report.violations.iter().map(|violation| violation.promise).collect();
        assert_eq!(broken, [promise], "{entry:?}");
    }
}

#[test]
fn lag_is_put_down_to_the_faults_around_it() {
    let fault = |reach, from, to| Entry::Fault(Fault { what: "fault".into(), reach, from, to });
    let mut entries = vec![fault(Reach::OneNode, 99.0, 110.0), fault(Reach::AllNodes, 200.0, 205.0)];
    for (block, at, lag) in [(63, 0.0, 30.0), (127, 50.0, 0.5), (191, 100.0, 12.0), (255, 201.0, 7.0)] {
        entries.extend([Entry::Published { block, at }, events(at + lag - 0.1, Some(block), false, block, |_| {})]);
    }
    let timing = Timing::of(&entries);
    let worst = [&timing.healthy_lag, &timing.one_fault_lag, &timing.other_lag, &timing.restart];
    assert_eq!(worst.map(|waits| format!("{:.1}", waits.worst().unwrap())), ["0.5", "12.0", "30.0", "3.0"]);
    assert!(!timing.within_limits());
}

#[test]
fn a_reply_with_a_repeated_or_missing_row_has_another_summary() {
    let question = Question::at(Subject::Blocks { from: 1 }, 2);
    let summary = |blocks: &[u64]| {
        let rows: Vec<_> = blocks.iter().map(|&block| serde_json::json!([block, ORACLE.hash(block), 5, 5])).collect();
        let body = serde_json::json!({"certified": true, "block": 2, "block_hash": "", "rows": rows});
        match question.outcome(Ok(crate::client::Unread { status: 200, bytes: body.to_string().into(), timing: None }))
        {
            Outcome::Answer(answer) => Some(answer.summary),
            other => panic!("{other:?}"),
        }
    };
    let expected = ORACLE.expect(&Subject::Blocks { from: 1 }, 2);
    assert_eq!(summary(&[2, 1]), expected);
    for wrong in [&[1][..], &[1, 1], &[1, 2, 2], &[0, 2]] {
        assert_ne!(summary(wrong), expected);
    }
}
