//! A file names no fund but those that it certifies, and has nothing that its page does not show.

use crate::forgeries::{changed, signed_again};
use crate::matched::rounded;
use crate::world::{SECRET, WORLD, file, holdings, reconciliation, reconciliation_with_other_names};
use corvid::Address;
use evidence::{Answer, Draft, Report, Signed, Wallet, verify};
use serde_json::Value;

fn page(signed: &Signed) -> String {
    signed.page(&signed.verdict(None), &Default::default())
}

/// Every string and number, with the name of the member that holds it.
fn values<'a>(name: &'a str, value: &'a Value) -> Vec<(&'a str, String)> {
    match value {
        Value::Object(members) => members.iter().flat_map(|(name, member)| values(name, member)).collect(),
        Value::Array(items) => items.iter().flat_map(|item| values(name, item)).collect(),
        Value::String(text) => vec![(name, text.clone())],
        Value::Number(number) => vec![(name, number.to_string())],
        Value::Null | Value::Bool(_) => Vec::new(),
    }
}

#[test]
fn the_page_has_every_value_of_the_file_however_long_its_lists() {
    let mut giant = WORLD.certificate(holdings());
    let hold =
        |nth: u64| Wallet { wallet: Address::left_padding_from(&nth.to_be_bytes()), from_block: 0, to_block: None };
    giant.report.as_mut().unwrap().funds[0].wallets.extend((1..=3000).map(hold));
    for file in WORLD.files().into_iter().chain([file(giant)]) {
        let page = page(&verify(&file, &WORLD.keys()).unwrap());
        for (name, value) in values("", &serde_json::from_slice(&file).unwrap()) {
            let shown = match name {
                "kind" => value.replace('_', " "),
                "rule" => value.replace("non_", "not "),
                // A control character is shown by its code.
                _ => maud::html! { (api::inert(&value)) }.into_string(),
            };
            assert!(page.contains(&shown), "the page lacks {name}: {value}");
        }
    }
}

/// A small number or a mark may stand on a page by chance, so each member is also changed in turn.
#[test]
fn no_two_files_have_the_same_page() {
    let content = |signed: &Signed| {
        let Report { rows_hash, .. } = signed.document().report.as_ref()?;
        let derived = [signed.digest().to_string(), signed.document().signature.to_string(), rows_hash.to_string()];
        Some(derived.iter().fold(page(signed), |page, hash| page.replace(hash, "")))
    };
    let mut compared = 0;
    for file in WORLD.files().into_iter().chain([file(rounded("15"))]) {
        let genuine = verify(&file, &WORLD.keys()).unwrap();
        let Some(shown) = content(&genuine) else { continue };
        for (what, other) in changed(&file).iter().filter_map(signed_again) {
            if let Some(other) = verify(&other, &WORLD.keys()).ok().filter(|it| it.digest() != genuine.digest()) {
                assert!(content(&other).as_ref() != Some(&shown), "{what}");
                compared += 1;
            }
        }
    }
    assert!(compared > 500, "{compared}");
}

#[test]
fn no_file_is_issued_that_names_a_fund_which_it_does_not_certify() {
    let changed = |change: fn(&mut Answer)| {
        let mut answer = reconciliation();
        change(&mut answer);
        WORLD.certificate(answer)
    };
    let mut sharing = WORLD.certificate(holdings());
    sharing.report.as_mut().unwrap().shared_wallets.as_mut().unwrap()[0].funds.push("other".into());
    let drafts: [Draft; 4] = [
        WORLD.certificate(reconciliation_with_other_names()),
        sharing,
        changed(|answer| {
            let Answer::Reconciliation { books, .. } = answer else { unreachable!() };
            books[1].fund = "other".into();
        }),
        changed(|answer| {
            let Answer::Reconciliation { rows, .. } = answer else { unreachable!() };
            rows[3].fund = "other".into();
        }),
    ];
    for draft in drafts {
        assert!(draft.clone().issue(&SECRET).unwrap_err().to_string().contains("does not certify"));
        // Those of earlier releases stay valid, and say what they give away.
        let warnings = verify(&file(draft), &WORLD.keys()).unwrap().verdict(None).warnings.concat();
        assert!(warnings.contains("names and does not certify: 1."), "{warnings}");
    }
    assert!(changed(|_| {}).issue(&SECRET).is_ok());
}
