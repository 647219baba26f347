//! Certificates of books that name wallets, with negative balances and a threshold, worked out by hand.

use super::{merged, of_third_version};
use crate::replay::serve;
use crate::world::{BOUND, FUND, GOLD, LEAD, OVERDRAWN, WORLD, file, wallet};
use corvid::{Address, B256, ChainKind, Height, U256};
use evidence::{Draft, verify};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

fn policy(totals: Value) -> Value {
    let policy = json!({"threshold": "1000", "accept_threshold": true, "prices_sha256": B256::repeat_byte(0xe1)});
    json!({"policy": policy, "compared_value": "812.03", "totals": totals})
}

fn total(class: &str, count: u64, [net, gross]: [&str; 2]) -> Value {
    json!({"class": class, "count": count, "without_price": 0, "net_value": net, "gross_value": gross})
}

fn priced(class: &str, price: &str, value: &str) -> Value {
    json!({"class": class, "decimals": 2, "price": price, "value": value})
}

fn sides(token: Address, nth: u8, [books, chain, difference]: [&str; 3]) -> Value {
    json!({"fund": FUND, "token": token, "wallet": wallet(nth), "books": books, "chain": chain, "difference": difference})
}

/// Wallet 2's `GOLD` is booked in wallet 1, whose `LEAD` is overdrawn and worth nothing.
fn balances() -> Value {
    let kind = |kind: &str| json!({"kind": kind});
    let rows = [
        [sides(GOLD, 1, ["81203", "959", "80244"]), kind("differs"), priced("immaterial", "1", "802.44")],
        [sides(GOLD, 2, ["0", "80244", "-80244"]), kind("only_on_chain"), priced("immaterial", "1", "-802.44")],
        [
            sides(LEAD, 1, ["0", OVERDRAWN, &OVERDRAWN[1..]]),
            json!({"kind": "only_on_chain", "negative": true}),
            priced("material", "0", "0"),
        ],
    ];
    json!({"reconciliation": {
        "books_sha256": B256::repeat_byte(0xbc), "matched": 0, "named_wallets": {"funds": [FUND]}, "rows": rows.map(merged),
        "books": [{"fund": FUND, "token": GOLD, "wallet": wallet(1), "amount": "81203"}],
        "materiality": policy(json!([total("material", 1, ["0", "0"]), total("immaterial", 2, ["0", "1604.88"])])),
    }})
}

/// Right books that are named by their digest, and whose `LEAD` names no wallet.
fn by_digest() -> Value {
    let gold = |nth, amount: &str| json!({"fund": FUND, "token": GOLD, "wallet": wallet(nth), "amount": amount});
    let mut books = json!([gold(1, "959"), gold(2, "80244"), {"fund": FUND, "token": LEAD, "amount": OVERDRAWN}]);
    books.sort_all_objects();
    json!({"reconciliation": {
        "books_sha256": B256::repeat_byte(0xbc), "matched": 3, "named_wallets": {"funds": [FUND], "without_wallet": 1},
        "rows": [], "books": [books[2]], "books_hash": B256::new(Sha256::digest(books.to_string()).into()),
    }})
}

fn entry(line: u32, block: Height, token: Address, amount: &str, nth: u8) -> String {
    let time = WORLD.time(block);
    format!("{line} 2025-03-01 {time} {time} - {token:#x} - {amount} {:#x}", wallet(nth))
}

/// Each wallet's movements, and two small invented rows: of a stranger's wallet, and of the overdrawn balance.
fn transactions() -> Value {
    let most = format!("-{}", U256::MAX);
    let gold = [(100, "-4", 1), (119, "-50", 1), (120, "6", 1), (200, "7", 1), (120, "250", 2), (120, "-6", 2)];
    let gold = gold.into_iter().chain([(BOUND, "80000", 2), (200, "-30", 3), (130, "1", 4)]).map(|it| (GOLD, it));
    let lead = [(150, &*most, 1), (151, &most, 1), (130, "1", 1)].map(|it| (LEAD, it));
    let entries =
        gold.chain(lead).zip(2..).map(|((token, (block, amount, nth)), line)| entry(line, block, token, amount, nth));
    let row = |token, nth, line: u32, mark: &str| {
        let about = json!({"kind": "not_on_chain", "lines": [line], "date": "2025-03-01", mark: true});
        merged([sides(token, nth, ["1", "0", "1"]), about, priced("material", "1", "0.01")])
    };
    let zeros = ["opening", "unrecorded", "duplicate", "wrong_amount", "wrong_period", "rounding"].map(|it| (it, "0"));
    let steps = merged([
        zeros.into_iter().collect(),
        json!({"not_on_chain": "1", "first_divergent_block": 130, "decimals": 2}),
    ]);
    let overdrawn = sides(LEAD, 1, [&OVERDRAWN.replace("9870", "9869"), OVERDRAWN, "1"]);
    json!({
        "books_sha256": B256::repeat_byte(0xbc), "zone": "UTC", "decimals": [], "entries": [Vec::from_iter(entries)],
        "terms": {"from_block": 100, "to_block": BOUND, "after_ms": WORLD.time(99), "at_ms": WORLD.time(BOUND), "window_days": 0},
        "until_block": 260, "until_hash": WORLD.log.headers[260].hash(), "named_wallets": {"funds": [FUND]},
        "counts": {"matched": 10, "without_hash": 8, "outside_period": 0, "need_no_row": 0},
        "rows": [row(GOLD, 4, 10, "wallet_not_owned"), row(LEAD, 1, 13, "negative")],
        "bridges": [merged([sides(GOLD, 4, ["1", "0", "1"]), steps.clone()]), merged([overdrawn, steps, json!({"negative": true})])],
        "materiality": policy(json!([total("material", 2, ["0.02", "0.02"])])),
    })
}

pub fn drafts() -> [Draft; 3] {
    [balances(), by_digest(), transactions()].map(of_third_version)
}

async fn judge(url: &str, mut answer: Value, changes: &[(&str, Value)]) -> Result<Vec<String>, String> {
    changes.iter().for_each(|(path, value)| *answer.pointer_mut(path).unwrap() = value.clone());
    let signed =
        verify(&file(of_third_version(answer)), &WORLD.keys()).map_err(|reason| format!("offline: {reason}"))?;
    let evidence::Claim::Certificate(bound, report) = signed.claim() else { unreachable!() };
    evidence::replay(&[(bound, report)], (ChainKind::Corvid, 0, url), 3, drop).await.map_err(|it| it.to_string())?;
    let verdict = signed.verdict(None);
    Ok([verdict.warnings, verdict.attested].concat())
}

#[tokio::test]
async fn a_certificate_says_what_it_compared_and_is_replayed_wallet_by_wallet() {
    let url = serve(&WORLD.chain).await;
    let scale = "above a tenth of the value compared. At these prices, all that was compared is worth 812.03. The threshold is 1000.";
    for (answer, words) in [(balances(), scale), (by_digest(), "name no wallet"), (transactions(), scale)] {
        let said = judge(&url, answer, &[]).await.unwrap().concat();
        assert!(said.contains(words) && said.contains("compared wallet by wallet: 1."), "{said}");
    }
}

#[tokio::test]
async fn a_false_wallet_mark_or_consent_is_refuted() {
    let url = serve(&WORLD.chain).await;
    let (summed, all) = (json!({"funds": [FUND], "summed": true}), balances()["reconciliation"]["rows"].take());
    let agreeing = vec![
        ("/reconciliation/rows", json!([all[2]])),
        ("/reconciliation/matched", json!(1)),
        ("/reconciliation/materiality", policy(json!([total("material", 1, ["0", "0"])]))),
    ];
    for (answer, changes, reason) in [
        (balances(), agreeing, "and the chain gives Differs"),
        (balances(), vec![("/reconciliation/named_wallets", summed.clone())], "offline: a break's wallet"),
        (balances(), vec![("/reconciliation/books/0/wallet", json!(wallet(3)))], "offline: an entry names a wallet"),
        (balances(), vec![("/reconciliation/rows/2/class", json!("immaterial"))], "offline: the class"),
        (balances(), vec![("/reconciliation/materiality/policy/accept_threshold", json!(false))], "did not accept"),
        (balances(), vec![("/reconciliation/materiality/compared_value", Value::Null)], "value compared is missing"),
        (by_digest(), vec![("/reconciliation/named_wallets/without_wallet", json!(0))], "offline: named_wallets"),
        (transactions(), vec![("/entries/0/6", json!(entry(8, BOUND, GOLD, "80000", 3)))], "has the break"),
        (transactions(), vec![("/named_wallets", summed)], "offline: an entry's wallet"),
        (transactions(), vec![("/rows/0/wallet_not_owned", json!(false))], "offline: the marks"),
        (transactions(), vec![("/rows/1/negative", json!(false))], "offline: the marks"),
        (
            transactions(),
            vec![(
                "/counts",
                json!({"matched": 10, "without_hash": 8, "netted": 1, "outside_period": 0, "need_no_row": 0}),
            )],
            "did not allow",
        ),
    ] {
        let outcome = judge(&url, answer, &changes).await;
        assert!(outcome.as_ref().is_err_and(|it| it.contains(reason)), "{reason}: {outcome:?}");
    }
}
