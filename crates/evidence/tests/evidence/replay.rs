//! Replay catches what a signature cannot: a cluster that signs a false report.

use crate::world::{
    BOUND, GOLD, LEAD, UNEXPLAINED, WORLD, amount, file, holdings, reconciliation, reconciliation_by_digest, statement,
};
use corvid::ChainKind;
use corvid_sim::{Profile, Simulator};
use evidence::{Answer, Claim, Draft, Holding, ReplayError, Replayed, RuledToken, Unexplained, verify};
use ledger::TokenRule;
use serde_json::json;

pub async fn serve(chain: &Simulator) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(chain.serve(listener));
    url
}

async fn replay(answer: Answer, url: &str) -> Result<Replayed, ReplayError> {
    let signed = verify(&file(WORLD.certificate(answer)), &WORLD.keys()).expect("it passes the offline checks");
    let Claim::Certificate(bound, report) = signed.claim() else { unreachable!() };
    Ok(evidence::replay(&[(bound, report)], (ChainKind::Corvid, 0, url), 3, drop).await?[0])
}

#[tokio::test]
async fn true_reports_are_proved_from_every_event() {
    let url = serve(&WORLD.chain).await;
    let events = WORLD.log.headers[..=BOUND as usize].iter().map(|header| u64::from(header.event_count)).sum();
    let answers = [holdings(), statement(), reconciliation(), reconciliation_by_digest()];
    for answer in answers {
        assert_eq!(
            replay(answer, &url).await.unwrap(),
            Replayed { blocks: BOUND + 1, events, unexplained: UNEXPLAINED, negative_balances: 1, is_finalized: false }
        );
    }
}

#[tokio::test]
async fn items_are_replayed_just_if_the_report_counts_them_and_no_rule_says_otherwise() {
    let url = serve(&WORLD.chain).await;
    let replay = async |draft: &Draft| {
        let certificate = (draft.bound.as_ref().unwrap(), draft.report.as_ref().unwrap());
        let read = evidence::replay(&[certificate], (ChainKind::Corvid, 0, &url), 3, drop).await;
        read.map(|read| read[0].unexplained).map_err(|error| error.to_string())
    };
    for answer in [holdings(), statement(), reconciliation()] {
        let (mut counted, mut omitted) = (WORLD.with_items(answer.clone()), WORLD.certificate(answer));
        assert_eq!(replay(&counted).await, Ok(1));
        omitted.report.as_mut().unwrap().counts_items = true;
        let rules = counted.report.as_mut().unwrap().token_rules.as_mut().unwrap();
        rules.push(RuledToken { token: crate::world::ITEMS, rule: TokenRule::NonFungible });
        for draft in [omitted, counted] {
            assert!(replay(&draft).await.is_err_and(|reason| reason.contains("item 7 of token 0xa5")));
        }
    }
}

/// Wallet 1 has sent wallet 2 an item that it never had, and the fund's sum of it is not negative.
#[tokio::test]
async fn a_replay_finds_the_negative_balance_that_a_sum_hides_and_refutes_a_false_mark_or_count() {
    let url = serve(&WORLD.chain).await;
    let replay = async |judged: Option<(&[usize], u64)>| {
        let mut draft = WORLD.with_items(holdings());
        let report = draft.report.as_mut().unwrap();
        let Answer::Holdings { rows } = &mut report.answer else { unreachable!() };
        judged.iter().flat_map(|it| it.0).for_each(|&nth| rows[nth].negative = true);
        (report.judges_wallets, report.negative_balances) = (judged.is_some(), judged.map(|it| it.1));
        let read =
            evidence::replay(&[(draft.bound.as_ref().unwrap(), report)], (ChainKind::Corvid, 0, &url), 3, drop).await;
        read.map(|read| read[0].negative_balances).map_err(|error| error.to_string())
    };
    assert_eq!([replay(None).await, replay(Some((&[1, 2], 2))).await], [Ok(2), Ok(2)]);
    for (marked, count, reason) in
        [(&[1][..], 2, "the mark of item 7"), (&[0, 1, 2], 3, "the mark of"), (&[1, 2], 3, "counts 3")]
    {
        assert!(replay(Some((marked, count))).await.is_err_and(|it| it.contains(reason)), "{reason}");
    }
}

#[tokio::test]
async fn one_reading_of_the_chain_serves_every_bound_and_names_the_false_report() {
    let (url, last) = (serve(&WORLD.chain).await, BOUND + 1);
    let held =
        |gold| Answer::Holdings { rows: vec![Holding { token: GOLD, amount: amount(gold), ..Holding::default() }] };
    let at =
        |block, answer| Draft { bound: WORLD.dated(block, WORLD.time(block), block | 63), ..WORLD.certificate(answer) };
    let drafts = [at(BOUND, statement()), at(99, held("1030")), at(BOUND, reconciliation()), at(last, holdings())];
    let certificates = drafts.each_ref().map(|draft| (draft.bound.as_ref().unwrap(), draft.report.as_ref().unwrap()));
    let mut read = Vec::new();
    let replayed = evidence::replay(&certificates[..3], (ChainKind::Corvid, 0, &url), 3, |done| read.push(done.blocks))
        .await
        .unwrap();
    assert!(replayed.iter().map(|it| it.blocks).eq([BOUND + 1, 100, BOUND + 1]));
    assert!(read.is_sorted_by(|a, b| a < b) && read.last() == Some(&(BOUND + 1)));
    assert!(matches!(
        evidence::replay(&certificates, (ChainKind::Corvid, 0, &url), 3, drop).await,
        Err(ReplayError::Rejected(3, _))
    ));
}

#[tokio::test]
async fn false_reports_are_refuted() {
    let url = serve(&WORLD.chain).await;
    let lie = |mut answer: Answer, change: fn(&mut Answer)| {
        change(&mut answer);
        answer
    };
    let omitted = Answer::Holdings { rows: Vec::new() };
    let invented = Answer::Holdings { rows: vec![Holding { amount: amount("1"), ..Holding::default() }] };
    let one_off =
        Answer::Holdings { rows: vec![Holding { token: GOLD, amount: amount("81204"), ..Holding::default() }] };
    let netted = lie(statement(), |answer| {
        let Answer::Statement { rows, .. } = answer else { unreachable!() };
        (rows[0].inflow, rows[0].outflow) = (amount("79953"), amount("0"));
    });
    let hidden = lie(reconciliation(), |answer| {
        let Answer::Reconciliation { rows, .. } = answer else { unreachable!() };
        rows.remove(2);
    });
    let padded = lie(reconciliation(), |answer| {
        let Answer::Reconciliation { matched, .. } = answer else { unreachable!() };
        *matched += 1;
    });
    let hidden_by_digest = lie(reconciliation_by_digest(), |answer| {
        let Answer::Reconciliation { rows, .. } = answer else { unreachable!() };
        rows.remove(2);
    });
    let cases = [
        (hidden_by_digest, "differ from the chain in more than the listed breaks"),
        (omitted, "has no row, and the chain gives 81203"),
        (invented, "has 1, and the chain gives no row"),
        (one_off, "has 81204, and the chain gives 81203"),
        (netted, "the chain gives [1030, 80007, 54,"),
        (hidden, "has no row, and the chain gives OnlyInBooks"),
        (padded, "2 balances agree, and the chain gives 1"),
    ];
    for (answer, expected) in cases {
        let outcome = replay(answer, &url).await;
        assert!(
            matches!(&outcome, Err(ReplayError::Rejected(0, reason)) if reason.0.contains(expected)),
            "{outcome:?}"
        );
    }
}

#[tokio::test]
async fn a_replay_warns_of_standard_events_in_no_balance_and_refutes_a_count_that_hides_one() {
    let url = serve(&WORLD.chain).await;
    let counted = |wallet_events, harmless_version| Some(Unexplained { wallet_events, tokens: 1, harmless_version });
    for (unexplained, is_sound) in [(counted(UNEXPLAINED - 1, 2), false), (counted(0, 1), true), (None, true)] {
        let mut draft = WORLD.certificate(holdings());
        draft.report.as_mut().unwrap().unexplained = unexplained;
        let signed = verify(&file(draft), &WORLD.keys()).unwrap();
        let Claim::Certificate(bound, report) = signed.claim() else { unreachable!() };
        match evidence::replay(&[(bound, report)], (ChainKind::Corvid, 0, &url), 3, drop).await {
            Ok(read) => {
                let warnings = signed.verdict(Some(&read[0])).warnings.concat();
                assert!(is_sound && warnings.contains(&format!("in no balance: {UNEXPLAINED}.")), "{warnings}");
            }
            Err(error) => assert!(!is_sound && error.to_string().contains("at least 4"), "{error}"),
        }
    }
}

#[tokio::test]
async fn the_transfers_of_an_unread_token_are_warned_of_and_counted_by_a_replay() {
    let Answer::Holdings { rows } = holdings() else { unreachable!() };
    let mut draft = WORLD.certificate(Answer::Holdings { rows: rows[..1].into() });
    draft.report.as_mut().unwrap().token_rules = Some(vec![RuledToken { token: LEAD, rule: TokenRule::Unread }]);
    let signed = verify(&file(draft), &WORLD.keys()).unwrap();
    let Claim::Certificate(bound, report) = signed.claim() else { unreachable!() };
    let read = evidence::replay(&[(bound, report)], (ChainKind::Corvid, 0, &serve(&WORLD.chain).await), 3, drop)
        .await
        .unwrap();
    assert_eq!(read[0].unexplained, UNEXPLAINED + 2);
    let warnings = signed.verdict(None).warnings.concat();
    assert!(warnings.contains("may be transfers of an unread token: 1."), "{warnings}");
}

#[tokio::test]
async fn an_endpoint_that_withholds_an_event_neither_proves_nor_refutes() {
    let url = serve(&WORLD.chain).await;
    let event = json!({"block": BOUND, "tx_index": WORLD.log.headers[BOUND as usize].tx_count - 1, "event_index": 0});
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.post(format!("{url}/control/withhold")).json(&event).send().await.unwrap().error_for_status().unwrap();
    assert!(matches!(replay(holdings(), &url).await, Err(ReplayError::Source(span, _)) if span.contains(BOUND)));
}

#[tokio::test]
async fn neither_does_an_endpoint_of_another_chain() {
    let dir = tempfile::tempdir().unwrap();
    let profile = Profile::parse("seed = 8\nhistory_blocks = 320\nhistory_events = 3000\nfunds = 5").unwrap();
    let url = serve(&Simulator::open(profile, dir.path()).unwrap()).await;
    assert!(matches!(replay(holdings(), &url).await, Err(ReplayError::Source(..))));
}
