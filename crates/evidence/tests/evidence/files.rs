//! What `verify` accepts and rejects, and the reasons that it gives.

use crate::forgeries::{changed, reformatted, signed_again};
use crate::log::{Log, headers};
use crate::world::{BLOCKS, SECRET, WORLD, file, holdings, reconciliation};
use alloy_primitives::b256;
use corvid::B256;
use evidence::{Answer, Bound, Document, Draft, Keys, MAX_FILE_BYTES, Signed, check_one_log, verify};
use proptest::{collection::vec, prelude::*};
use serde_json::{Value, json};
use std::sync::LazyLock;

static FILES: LazyLock<Vec<Vec<u8>>> =
    LazyLock::new(|| WORLD.files().into_iter().chain(crate::matched::by_wallet::drafts().map(file)).collect());

fn accepted(file: &[u8]) -> Signed {
    verify(file, &WORLD.keys()).unwrap()
}

fn reason(file: &[u8]) -> String {
    verify(file, &WORLD.keys()).unwrap_err().to_string()
}

#[test]
fn reformatting_keeps_a_file_valid_and_its_digest_the_same() {
    for file in &*FILES {
        for (what, same) in reformatted(file) {
            assert_eq!(accepted(&same).digest(), accepted(file).digest(), "{what}");
        }
    }
}

/// A cluster wrote this file. Every later version must accept it, so never write it again.
#[test]
fn a_certificate_of_the_first_format_stays_valid() {
    let chain = b256!("7fa56efe5ecc596c0d5cb9a91813e51b391957d8073055200711c6a592965da8");
    let cluster = vec![b256!("e0972c8bd96327ef5c5df598a3c66c79a244632c1b698ba9cf72e5d57e0bd7be")];
    let signed = verify(include_bytes!("statement-v1.json"), &Keys { chain, cluster }).unwrap();
    assert_eq!(signed.digest(), b256!("39a0de0611ee8640740245c1d341bad89e22c63258394b4b1712a56554876569"));
}

#[test]
fn any_change_to_any_field_is_rejected() {
    let forgeries: Vec<_> = FILES.iter().flat_map(|file| changed(file)).collect();
    assert!(forgeries.len() > 3000);
    for (what, forgery) in forgeries {
        assert!(verify(&forgery, &WORLD.keys()).is_err(), "{what}");
    }
}

#[test]
fn the_cluster_s_key_cannot_forge_what_is_proved() {
    for file in &*FILES {
        let genuine = accepted(file);
        for (what, forgery) in changed(file).iter().filter_map(signed_again) {
            let Ok(signed) = verify(&forgery, &WORLD.keys()) else { continue };
            // It may name any cut-off, so long as that is true.
            let undated = |bound: &Option<Bound>| {
                let mut bound = bound.clone()?;
                bound.cut_off_ms = None;
                Some(bound)
            };
            let Document { bound, opening, .. } = signed.document();
            for Bound { block, cut_off_ms, .. } in bound.iter().chain(opening) {
                assert!(
                    cut_off_ms.is_none_or(|it| (WORLD.time(*block)..WORLD.time(block + 1)).contains(&it)),
                    "{what}"
                );
            }
            assert!(opening.is_none() || undated(opening) == undated(&genuine.document().opening), "{what}");
            let [was, is] =
                [&genuine, &signed].map(Signed::document).map(|it| (undated(&it.bound), &it.event, it.log.root));
            assert_eq!(was, is, "{what}");
            assert!(
                signed.document().since.as_ref().is_none_or(|is| Some(is) == genuine.document().since.as_ref()),
                "{what}"
            );
        }
    }
}

#[test]
fn a_cut_off_is_accepted_and_stated_only_with_the_last_block_before_it() {
    for (nth, (file, is_proved)) in WORLD.cut_offs().into_iter().enumerate() {
        match verify(&file, &WORLD.keys()) {
            Ok(signed) => assert!(is_proved && signed.verdict(None).proved.concat().contains("cut-off, 20"), "{nth}"),
            Err(reason) => assert!(!is_proved && reason.0.contains("cut-off"), "{nth}: {reason}"),
        }
    }
}

#[test]
fn the_reason_says_what_happened() {
    let whole: Value = serde_json::from_slice(&FILES[0]).unwrap();
    let at = "/report/answer/holdings/rows";
    let rows = whole.pointer(at).unwrap();
    let cases = [
        (at, json!([rows[0]]), "a row was removed"),
        (at, json!([rows[0], rows[0], rows[1]]), "is repeated"),
        (at, json!([rows[1], rows[0]]), "out of order"),
        ("/report/answer/holdings/rows/0/amount", json!("81204"), "a row was altered"),
        ("/report/answer/holdings/rows/0/amount", json!("081203"), "[{\"amount\":\"081203\""),
        ("/report/funds/0/name", json!("another"), "signature does not match"),
        ("/bound/block", json!(249), "names block 249, but its proofs are of block 250"),
        ("/bound/checkpoint/signature", whole["signature"].clone(), "not signed with the chain key"),
        ("/log/root", json!(B256::ZERO), "not in the log"),
        ("/since/root", json!(B256::ZERO), "does not extend"),
        ("/format", json!("ledgerproof-evidence-v9"), "expected one of `ledgerproof-evidence-v1`"),
    ];
    for (pointer, value, expected) in cases {
        let mut forgery = whole.clone();
        *forgery.pointer_mut(pointer).unwrap() = value;
        let reason = reason(forgery.to_string().as_bytes());
        assert!(reason.contains(expected), "{pointer}: {reason}");
    }
}

#[test]
fn only_the_given_keys_count() {
    let (Keys { chain, cluster }, other) = (WORLD.keys(), B256::repeat_byte(1));
    let outcome = |chain, cluster: &[B256]| verify(&FILES[0], &Keys { chain, cluster: cluster.into() });
    assert!(outcome(other, &cluster).unwrap_err().0.contains("another chain key"));
    assert!(outcome(chain, &[other]).unwrap_err().0.contains("another cluster key"));
    assert!(outcome(chain, &[other, cluster[0]]).is_ok());
    let mut impostor = WORLD.certificate(holdings()).sign(&other).unwrap();
    impostor.cluster_key = cluster[0];
    assert!(reason(&serde_json::to_vec(&impostor).unwrap()).contains("signature does not match"));
}

#[test]
fn a_cluster_does_not_issue_what_would_be_rejected() {
    let sound = WORLD.certificate(holdings());
    assert!(Draft { log: WORLD.link(64, 256).log, ..sound.clone() }.issue(&SECRET).is_err());
    assert!(sound.issue(&SECRET).is_ok());
}

#[test]
fn a_file_that_is_no_longer_wanted_is_neither_issued_nor_checked_to_its_end() {
    let (draft, file) = (WORLD.certificate(crate::world::holdings()), &FILES[0]);
    let steps: [&dyn Fn(); 2] = [&|| drop(draft.clone().issue(&SECRET)), &|| drop(accepted(file))];
    for step in steps {
        let (wanted, kept) = (reconciliation::stop::Wanted::default(), std::cell::Cell::new(None));
        let work = wanted.guard(|| (drop(kept.take()), step()));
        kept.set(Some(wanted));
        assert_eq!(work(), None);
    }
}

#[test]
fn files_are_in_one_log_only_if_their_proofs_lead_to_the_longest() {
    let outcome = |drafts: &[&Draft]| {
        let files: Vec<_> = drafts.iter().map(|&draft| accepted(&file(draft.clone()))).collect();
        check_one_log(&files).map(|head| head.size).map_err(|reason| reason.0)
    };
    let (early, late) = (&WORLD.event(120, 128), &WORLD.certificate(holdings()));
    assert!(outcome(&[early, late]).unwrap_err().contains("nothing here links"));
    assert_eq!(outcome(&[early, &WORLD.link(128, BLOCKS), late]), Ok(BLOCKS));
    assert_eq!(outcome(&[&WORLD.link(128, 192), late, early, &WORLD.link(192, BLOCKS)]), Ok(BLOCKS));
    // Two logs that extend one earlier log may still have parted since.
    assert!(outcome(&[&WORLD.link(128, 192), &WORLD.link(128, BLOCKS)]).is_err());
    let (log, _, since) = Log::new(headers().take(BLOCKS as usize).collect(), &[64]).prove(127, BLOCKS);
    let rival = Draft { log, since: Some(since), ..WORLD.link(128, BLOCKS) };
    assert!(outcome(&[late, &rival]).unwrap_err().contains("two different roots"));
}

#[test]
fn the_page_shows_text_as_text_and_fetches_nothing() {
    for (nth, file) in FILES.iter().enumerate() {
        let signed = accepted(file);
        let page = signed.page(&signed.verdict(None), &Default::default());
        assert!(["<script", "<b>Ü", "src=", "href=", "url("].iter().all(|markup| !page.contains(markup)));
        assert!(page.contains(&signed.digest().to_string()) && page.contains("Only attested"));
        assert_eq!(
            page.contains("&lt;b&gt;Ü") && page.contains("-231584178474632390847"),
            nth < 5 || nth == 8 || nth == 11 || nth > 12
        );
    }
}

#[test]
fn a_verdict_never_says_that_the_books_omit_no_fund() {
    let attested = |answer| accepted(&file(WORLD.certificate(answer))).verdict(None).attested.concat();
    assert!(attested(reconciliation()).contains("omits: at least 1."));
    let mut of_one_fund = reconciliation();
    let Answer::Reconciliation { omitted_funds, .. } = &mut of_one_fund else { unreachable!() };
    *omitted_funds = None;
    let attested = attested(of_one_fund);
    assert!(attested.contains("Only the listed funds were compared") && !attested.contains("omits"));
}

#[test]
fn oversized_input_gets_a_short_refusal() {
    assert_eq!(reason(&vec![0; MAX_FILE_BYTES + 1]), "the file is larger than 256 MiB");
    let (text, long) = (String::from_utf8(FILES[0].clone()).unwrap(), "9".repeat(5_000_000));
    let deep = "[".repeat(1_000_000);
    let changes = [("81203", &long), ("block_hash", &long), ("ledgerproof-evidence-v1", &long), ("\"81203\"", &deep)];
    for (old, new) in changes {
        let reason = reason(text.replace(old, new).as_bytes());
        assert!(reason.starts_with("the file is malformed") && reason.len() < 500, "{old}");
    }
}

/// A certificate with so many more copies of a `fund`.
pub fn stuffed(fund: &str, copies: usize) -> Vec<u8> {
    let (text, more) = (std::str::from_utf8(&FILES[0]).unwrap(), format!("{fund},").repeat(copies));
    text.replacen("\"funds\": [", &format!("\"funds\": [{more}"), 1).into()
}

/// A valid certificate of 10 MB, with text that JSON may write in several ways.
pub fn large() -> Vec<u8> {
    let mut draft = WORLD.certificate(crate::world::holdings());
    let fund = &mut draft.report.as_mut().unwrap().funds[0];
    (fund.name, fund.wallets) = (Some("\"Ø\": [{\\/\n\u{7f}\u{1f332}".into()), vec![fund.wallets[0]; 70_000]);
    file(draft)
}

#[test]
fn nothing_is_built_from_a_large_file_before_its_shape_and_its_signature_are_checked() {
    let wide = format!("{{{}\"a\":0}}", String::from_iter((0..1 << 20).map(|nth| format!("\"{nth}\":0,"))));
    for (file, expected) in [
        (stuffed(r#"["",[]]"#, 2 << 20), "signature does not match"),
        (stuffed(r#"["",[]]"#, 6 << 20), "too many values"),
        (stuffed(&wide, 1), "too many members"),
        (stuffed("[[[[[[[[[[[[[[[[[]]]]]]]]]]]]]]]]]", 1 << 20), "nested too deeply"),
    ] {
        assert!(reason(&file).contains(expected), "{expected}: {}", reason(&file));
    }
    accepted(&large());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn damaged_bytes_are_rejected_or_mean_the_same(
        nth in 0..FILES.len(),
        edits in vec((any::<prop::sample::Index>(), 0..4usize, vec(any::<u8>(), 0..3)), 1..3),
    ) {
        let mut file = FILES[nth].clone();
        for (at, removed, inserted) in edits {
            let at = at.index(file.len());
            file.splice(at..file.len().min(at + removed), inserted);
        }
        match verify(&file, &WORLD.keys()) {
            Ok(signed) => prop_assert_eq!(signed.digest(), accepted(&FILES[nth]).digest()),
            Err(reason) => prop_assert!(reason.0.len() < 2000 && !reason.0.contains(char::is_control)),
        }
    }
}
