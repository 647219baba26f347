//! Certificates of transactions, and of a reconciliation under a policy.

pub mod by_wallet;

use crate::replay::serve;
use crate::world::{BOUND, FUND, GOLD, LEAD, WORLD, file, holdings, reconciliation};
use corvid::{B256, ChainKind, Height, Span, U256, body};
use evidence::{Answer, Bound, Draft, Transactions, verify};
use serde_json::{Value, from_value, json};

/// Where the block's transfer of `GOLD` is.
fn place(block: Height, movement: &str) -> Value {
    let found = WORLD.chain.blocks(Span::single(block)).next().unwrap();
    let event = body::events(&found.body).map(Result::unwrap).find(|event| *event.contract == GOLD.0.0).unwrap();
    let time = jiff::Timestamp::from_millisecond(WORLD.time(block) as i64).unwrap();
    let at = json!({"block": block, "time": time, "movement": movement});
    let within =
        json!({"tx_hash": B256::from(event.tx_hash), "tx_index": event.tx_index, "event_index": event.event_index});
    if movement == "left" { at } else { merged([at, within]) }
}

fn merged<const N: usize>(objects: [Value; N]) -> Value {
    objects.iter().flat_map(|object| object.as_object().unwrap().clone()).collect()
}

/// Books of blocks 100 through the bound with an error of each kind, worked out by hand.
fn by_hand() -> Value {
    let entry = |line: u32, block: Height, hash: &str, amount: &str| {
        let (time, token) = (WORLD.time(block), if line < 20 { GOLD } else { LEAD });
        format!("{line} 2025-03-01 {time} {time} {hash} {token:#x} - {amount}")
    };
    let (late, most) = (place(BOUND + 1, "in"), format!("-{}", U256::MAX));
    let entries = [
        entry(2, 100, "-", "-4"),
        entry(3, 119, "-", "-50"),
        entry(4, 119, "-", "-50"),
        entry(5, 120, "-", "250"),
        entry(6, 130, "-", "3000"),
        entry(7, 200, "-", "8"),
        entry(8, BOUND, "-", "80000"),
        entry(9, BOUND, late["tx_hash"].as_str().unwrap(), "900000"),
        entry(20, 150, "-", &most),
        entry(21, 151, "-", &most),
    ];
    let row = |kind: &str, lines: &[u32], [books, chain]: [i64; 2], more: Value| {
        let dated = if lines.is_empty() { json!({}) } else { json!({"date": "2025-03-01"}) };
        let [books, chain, difference] = [books, chain, books - chain].map(|it| it.to_string());
        let sides = json!({"fund": FUND, "token": GOLD, "books": books, "chain": chain, "difference": difference});
        merged([json!({"kind": kind, "lines": lines}), sides, dated, more])
    };
    json!({
        "books_sha256": B256::repeat_byte(0xbc), "zone": "UTC", "decimals": [], "entries": [entries],
        "terms": {"from_block": 100, "to_block": BOUND, "after_ms": WORLD.time(99), "at_ms": WORLD.time(BOUND), "window_days": 0},
        "until_block": 260, "until_hash": WORLD.log.headers[260].hash(),
        "counts": {"matched": 6, "without_hash": 5, "outside_period": 0, "need_no_row": 1},
        "rows": [
            row("duplicate", &[4], [-50, 0], json!({"duplicate_of": 3})),
            row("not_on_chain", &[6], [3000, 0], json!({})),
            row("unrecorded", &[], [0, -30], place(200, "left")),
            row("wrong_amount", &[7], [8, 7], merged([place(200, "in"), json!({"without_hash": true})])),
            row("wrong_period", &[9], [900_000, 0], late),
        ],
        "bridges": [{
            "fund": FUND, "token": GOLD, "first_divergent_block": 119, "opening": "1030", "chain": "81203", "unrecorded": "30",
            "not_on_chain": "3000", "duplicate": "-50", "wrong_amount": "1", "wrong_period": "900000", "rounding": "0",
            "books": "984184", "difference": "902981",
        }],
    })
}

fn draft(answer: Value) -> Draft {
    let opening = WORLD.dated(99, 0, 127).map(|bound| Bound { cut_off_ms: None, ..bound });
    Draft { opening, ..WORLD.certificate(Answer::Transactions(from_value::<Transactions>(answer).unwrap().into())) }
}

pub fn transactions() -> Draft {
    draft(by_hand())
}

/// Books that agree but for 5 units of rounding, and totals that give that this `value`.
pub fn rounded(value: &str) -> Draft {
    let mut answer = by_hand();
    let kinds = ["unrecorded", "not_on_chain", "duplicate", "wrong_amount", "wrong_period"];
    let rounding = json!({"rounding": "5", "books": "81208", "difference": "5", "decimals": 1, "price": "30"});
    answer["bridges"][0] =
        merged([answer["bridges"][0].take(), kinds.map(|it| (it, "0")).into_iter().collect(), rounding]);
    let total = json!({"class": "rounding", "count": 1, "without_price": 0, "net_value": value, "gross_value": value});
    let materiality = json!({"policy": {"places": 0, "threshold": "10"}, "totals": [total]});
    draft(merged([answer, json!({"rows": [], "materiality": materiality})]))
}

pub fn under_a_policy() -> Draft {
    WORLD.certificate(from_value(classed()).unwrap())
}

/// A wallet that is not owned matters whatever it is worth.
fn classed() -> Value {
    let mut answer = json!(reconciliation());
    let classes = [
        json!({"class": "material", "decimals": 2, "price": "1.5", "value": "1.35"}),
        json!({"class": "excluded"}),
        json!({"class": "immaterial", "decimals": 0, "price": "9.99", "value": "9.99"}),
        json!({"class": "unpriced"}),
    ];
    for (row, class) in answer["reconciliation"]["rows"].as_array_mut().unwrap().iter_mut().zip(classes) {
        *row = merged([row.take(), class]);
    }
    let total = |(class, value): (&str, &str)| json!({"class": class, "count": 1, "without_price": u8::from(value == "0"), "net_value": value, "gross_value": value});
    let totals = [("material", "1.35"), ("unpriced", "0"), ("immaterial", "9.99"), ("excluded", "0")].map(total);
    let [prices, exclude] = [0xe1, 0xe2].map(B256::repeat_byte);
    let policy = json!({"places": 8, "threshold": "10", "prices_sha256": prices, "exclude_sha256": exclude});
    answer["reconciliation"]["materiality"] = json!({"policy": policy, "totals": totals});
    answer
}

/// Under today's rules, which count the negative balance of `LEAD`.
fn of_third_version(answer: Value) -> Draft {
    let mut draft =
        if answer["terms"].is_null() { WORLD.certificate(from_value(answer).unwrap()) } else { draft(answer) };
    let report = draft.report.as_mut().unwrap();
    (report.comparison_version, report.negative_balances) = (report.comparison_version.and(Some(3)), Some(1));
    draft
}

/// [`transactions`] and [`under_a_policy`], under today's rules.
pub fn of_today() -> [Draft; 2] {
    let mut classed = classed();
    classed["reconciliation"]["rows"][1]["negative"] = true.into();
    classed["reconciliation"]["materiality"]["compared_value"] = "100".into();
    [by_hand(), classed].map(of_third_version)
}

/// The same as 0.5.0 would have signed it.
pub fn of_first_version(mut draft: Draft) -> Draft {
    draft.report.as_mut().unwrap().comparison_version = None;
    draft
}

/// Twenty truncated rows that have more than the chain, set aside as rounding.
pub fn overstated(more: Value) -> Draft {
    let row = json!({
        "fund": FUND, "token": GOLD, "kind": "differs", "books": "2270", "chain": "2251", "difference": "19", "decimals": 1,
        "class": "rounding", "summed_rows": 20,
    });
    let total = json!({"class": "rounding", "count": 1, "without_price": 1, "net_value": "0", "gross_value": "0"});
    let mut answer = json!(reconciliation());
    answer["reconciliation"]["rows"] = json!([merged([row, more])]);
    answer["reconciliation"]["materiality"] = json!({"policy": {"places": 0, "truncated": true}, "totals": [total]});
    WORLD.certificate(from_value(answer).unwrap())
}

/// Transactions whose wrong amount has no hash and is immaterial, as each version has them.
pub fn paired() -> [Draft; 2] {
    let classed = |gross: Option<&str>| {
        let mut answer = by_hand();
        answer["rows"].as_array_mut().unwrap().iter_mut().for_each(|row| {
            *row = merged([row.take(), json!({"class": "excluded", "decimals": 0})]);
        });
        answer["bridges"][0]["decimals"] = 0.into();
        let pair = json!({"class": "immaterial", "price": "1", "value": "1", "gross_value": gross, "without_hash": gross.is_some()});
        answer["rows"][3] = merged([answer["rows"][3].take(), pair]);
        answer["materiality"] = json!({"policy": {"threshold": "20"}, "totals": [
            {"class": "immaterial", "count": 1, "without_price": 0, "net_value": "1", "gross_value": gross.unwrap_or("1")},
            {"class": "excluded", "count": 4, "without_price": 4, "net_value": "0", "gross_value": "0"},
        ]});
        draft(answer)
    };
    [of_first_version(classed(None)), classed(Some("15"))]
}

/// How many of a verdict's warnings are of rules that have been corrected.
fn superseded(signed: &evidence::Signed) -> usize {
    signed.verdict(None).warnings.iter().filter(|it| it.contains("since corrected")).count()
}

#[test]
fn truncated_books_above_the_chain_verify_only_under_the_first_rules_and_with_a_warning() {
    let check = |draft| verify(&file(draft), &WORLD.keys()).ok().as_ref().map(superseded);
    assert_eq!(check(of_first_version(overstated(json!({})))), Some(2));
    assert_eq!(check(overstated(json!({}))), None);
    assert_eq!(check(overstated(json!({"negative_rows": 2}))), None);
    assert_eq!(check(overstated(json!({"negative_rows": 3}))), Some(1), "only that of summed rows");
    assert_eq!(check(of_first_version(overstated(json!({"negative_rows": 3})))), None);
}

#[tokio::test]
async fn each_version_is_replayed_under_its_own_rules() {
    let url = serve(&WORLD.chain).await;
    for (draft, warnings) in paired().into_iter().chain(of_today()).zip([4, 1, 0, 0]) {
        let signed = verify(&file(draft), &WORLD.keys()).unwrap();
        let evidence::Claim::Certificate(bound, report) = signed.claim() else { unreachable!() };
        evidence::replay(&[(bound, report)], (ChainKind::Corvid, 0, &url), 3, drop).await.unwrap();
        assert_eq!(superseded(&signed), warnings);
    }
}

#[tokio::test]
async fn false_matches_are_refuted_by_the_file_or_else_by_a_replay() {
    refute_false_matches(draft).await;
    refute_false_matches(of_third_version).await;
}

async fn refute_false_matches(draft: fn(Value) -> Draft) {
    let url = serve(&WORLD.chain).await;
    let judge = async |changes: &[(&str, Value)]| {
        let mut answer = by_hand();
        changes.iter().for_each(|(path, value)| *answer.pointer_mut(path).unwrap() = value.clone());
        let signed = verify(&file(draft(answer)), &WORLD.keys()).map_err(|reason| format!("offline: {reason}"))?;
        let evidence::Claim::Certificate(bound, report) = signed.claim() else { unreachable!() };
        let read = evidence::replay(&[(bound, report)], (ChainKind::Corvid, 0, &url), 3, drop).await;
        read.map(|read| read[0].blocks).map_err(|error| error.to_string())
    };
    assert_eq!(judge(&[]).await, Ok(261));
    let hidden = ("/rows", by_hand()["rows"].as_array().unwrap()[..4].into());
    let mended = [("/bridges/0/wrong_period", "0"), ("/bridges/0/books", "84184"), ("/bridges/0/difference", "2981")];
    let [step, books, difference] = mended.map(|(path, amount)| (path, json!(amount)));
    for (changes, reason) in [
        (vec![hidden.clone()], "offline: the bridge"),
        (vec![("/terms/at_ms", json!(WORLD.time(BOUND) - 1))], "offline: the period"),
        (vec![hidden, step, books, difference], "has the break none"),
        (vec![("/bridges/0/first_divergent_block", json!(120))], "has the bridge"),
        (vec![("/counts/matched", json!(7))], "has the counts"),
        (vec![("/until_hash", json!(B256::ZERO))], "did not serve the certified chain"),
    ] {
        let outcome = judge(&changes).await;
        assert!(outcome.as_ref().is_err_and(|it| it.contains(reason)), "{reason}: {outcome:?}");
    }
}

#[test]
fn a_verdict_counts_the_breaks_and_warns_of_what_is_set_aside() {
    let verdict = verify(&file(under_a_policy()), &WORLD.keys()).unwrap().verdict(None);
    assert!(verdict.title.contains("(breaks: 2)"), "{}", verdict.title);
    assert!(verdict.warnings[0].contains("immaterial: 1. The gross value of those with a price is 9.99"));
    assert!(
        verdict.attested.concat().contains(&format!("prices come from the file whose SHA-256 is {}", "e1".repeat(32)))
    );
}

#[test]
fn a_verdict_with_no_break_warns_of_what_rounding_is_worth_and_of_doubtful_matches() {
    let warnings = verify(&file(rounded("15")), &WORLD.keys()).unwrap().verdict(None).warnings.concat();
    let expected = ["with a price is 15.00", "reach the threshold", "date alone: 5."];
    assert!(expected.iter().all(|it| warnings.contains(it)) && !warnings.contains("Breaks"), "{warnings}");
    assert!(verify(&file(rounded("1")), &WORLD.keys()).unwrap_err().0.contains("totals"));
}

#[test]
fn a_package_s_verdict_says_that_one_of_its_reconciliations_has_breaks() {
    let drafts = [WORLD.certificate(holdings()), transactions(), rounded("15")];
    let verdicts = drafts.map(|it| verify(&file(it), &WORLD.keys()).unwrap().verdict(None));
    let warnings = verdicts[0].clone().of_package(&verdicts, false).warnings;
    assert!(warnings.contains(&"Breaks: in 1 of 3 certificates.".into()), "{warnings:?}");
}
