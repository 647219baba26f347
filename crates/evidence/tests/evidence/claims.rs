//! Each signed field is proved, or is shown to the reader as only attested.

use crate::log::{Log, headers};
use crate::world::{LEAD, SECRET, WORLD, file, holdings, reconciliation, wallet};
use corvid::{Address, Chain, Checkpoint, Header};
use ed25519_dalek::SigningKey;
use evidence::{Answer, Bound, Document, Draft, Replayed, Report, RuledToken, verify};
use ledger::TokenRule;

/// What is left as the cluster's word once a replay has agreed.
fn attested(draft: Draft) -> String {
    verify(&file(draft), &WORLD.keys()).unwrap().verdict(Some(&Replayed::default())).attested.join("\n")
}

fn changed(change: impl FnOnce(&mut Report)) -> Draft {
    let mut draft = WORLD.certificate(holdings());
    change(draft.report.as_mut().unwrap());
    draft
}

#[test]
fn a_wallet_that_is_named_by_its_address_counts_at_every_block() {
    for (nth, (file, is_sound)) in WORLD.lone_wallets().into_iter().enumerate() {
        match verify(&file, &WORLD.keys()) {
            Ok(_) => assert!(is_sound, "{nth}"),
            Err(reason) => assert!(!is_sound && reason.0.contains("one wallet"), "{nth}: {reason}"),
        }
    }
}

#[test]
fn a_break_of_a_wallet_is_checked_against_the_listed_holds() {
    for (nth, is_owned) in [(1, true), (2, true), (3, false), (4, false)] {
        let mut answer = reconciliation();
        let Answer::Reconciliation { rows, .. } = &mut answer else { unreachable!() };
        rows[0].wallet = Some(wallet(nth));
        assert_eq!(verify(&file(WORLD.certificate(answer)), &WORLD.keys()).is_err(), is_owned, "{nth}");
    }
}

#[test]
fn the_rules_are_called_attested_whatever_the_file_leaves_out() {
    let unversioned = attested(changed(|report| (report.tokens_version, report.tokens_digest) = (None, None)));
    assert!(unversioned.contains(&format!("{LEAD:#x} is wrapped")), "{unversioned}");
    let unruled = attested(changed(|report| (report.tokens_version, report.token_rules) = (None, None)));
    assert!([unversioned, unruled].iter().all(|lines| lines.contains("No chain shows which rule is right")));
    assert!(attested(changed(|report| report.unexplained = None)).contains("with no event"));
}

#[test]
fn a_token_that_is_left_out_is_named_where_the_rows_are_called_complete() {
    let ruled = |nth, rule| RuledToken { token: Address::repeat_byte(nth), rule };
    let rules = (1..=30).map(|nth| ruled(nth, TokenRule::NonFungible)).chain([ruled(0xee, TokenRule::Unread)]);
    let draft = changed(|report| report.token_rules = Some(rules.collect()));
    let verdict = verify(&file(draft), &WORLD.keys()).unwrap().verdict(Some(&Replayed::default()));
    let claim = verdict.proved.iter().find(|line| line.contains("leave out no")).unwrap();
    assert!(claim.contains(&format!("{:#x}", Address::repeat_byte(0xee))), "{claim}");
    assert!(
        verdict.attested.iter().any(|line| line.contains("the token list") && line.contains(": 30.")),
        "{verdict:?}"
    );
}

/// A rebase names no wallet, and a reconciliation has no row to mark for a balance that agrees.
#[test]
fn a_held_token_with_events_that_no_rule_counts_is_warned_of() {
    // The other warning is of the negative balance.
    for (tokens, warnings) in [(0, 1), (1, 2)] {
        let unexplained = Some(evidence::Unexplained { wallet_events: 0, tokens, harmless_version: 2 });
        let draft = changed(|report| (report.unexplained, report.shared_wallets) = (unexplained, None));
        assert_eq!(verify(&file(draft), &WORLD.keys()).unwrap().verdict(None).warnings.len(), warnings);
    }
}

/// A replay reads none of these.
#[test]
fn a_field_that_nothing_proves_is_shown_as_attested() {
    let changes: [fn(&mut Report); 12] = [
        |report| report.funds_version += 1,
        |report| report.decoder_version += 1,
        |report| report.shared_wallets = Some(Vec::new()),
        |report| report.tokens_version = Some(77),
        |report| report.funds_digest = None,
        |report| report.tokens_digest = None,
        |report| report.decoder_digest = None,
        |report| report.undecoded.wallet_events += 1,
        |report| report.undecoded.tokens += 1,
        |report| report.unexplained.as_mut().unwrap().wallet_events += 1,
        |report| report.unexplained.as_mut().unwrap().tokens += 1,
        |report| report.unexplained.as_mut().unwrap().harmless_version += 1,
    ];
    let lone_wallet = Document::parse(&WORLD.lone_wallets()[0].0).unwrap().report.unwrap();
    let unversioned = Report { tokens_version: None, ..lone_wallet.clone() };
    for report in [changed(|_| {}).report.unwrap(), lone_wallet, unversioned] {
        let before = attested(changed(|it| *it = report.clone()));
        for (nth, change) in changes.iter().enumerate() {
            let mut other = report.clone();
            change(&mut other);
            assert_ne!(attested(changed(|it| *it = other)), before, "change {nth}");
        }
    }
    let lines = attested(WORLD.certificate(reconciliation()));
    assert!(["the blocks over which", "marks", "second history"].iter().all(|words| lines.contains(words)), "{lines}");
    assert!(attested(WORLD.link(64, 128)).contains(&format!("chain {}", WORLD.chain.chain().id)));
}

/// The file is the same whether or not the chain's key goes on to sign the other history.
#[test]
fn known_issue_a_certificate_of_a_block_that_is_disputed_later_still_verifies() {
    let key = SigningKey::from_bytes(&SECRET.0);
    let chain = Chain { id: 0, key: key.verifying_key().to_bytes().into() };
    let verifies = |body: &[u8]| {
        let mut headers: Vec<Header> = headers().take(64).collect();
        headers[63].content_hash = Header::hash_content(body);
        let (log, inclusion, _) = Log::new(headers.clone(), &[64]).prove(63, 64);
        let bound = Some(Bound::new(&headers[63..], Checkpoint::sign(&key, 0, 63, headers[63].hash()), inclusion));
        Draft { chain, log, bound, ..WORLD.certificate(holdings()) }.issue(&SECRET).is_ok()
    };
    assert!(verifies(b"one") && verifies(b"another"));
}

/// A proof leads to the same root for several sizes, so only the signature binds the size.
#[test]
fn the_size_of_a_log_is_only_attested() {
    for draft in [WORLD.certificate(holdings()), WORLD.link(64, 128)] {
        let sizes = [Some(draft.log.size), draft.since.as_ref().map(|since| since.size)];
        let verdict = verify(&file(draft), &WORLD.keys()).unwrap().verdict(None);
        for words in sizes.into_iter().flatten().map(|size| format!("{size} blocks")) {
            assert!(
                !verdict.proved.concat().contains(&words) && verdict.attested.concat().contains(&words),
                "{verdict:?}"
            );
        }
    }
}
