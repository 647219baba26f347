//! Which ABI reads which contract's events, and the files that ABIs come in.

use crate::chain::{Log, TRANSFER, account, blocks, log, rows, word};
use crate::decoding::{abi, outcome, table};
use crate::stored::{Stored, whole};
use corvid::Address;
use ledger::{Abi, DecoderVersion, Decoders};
use segment::{Decoder, seal};
use serde_json::{Value, json};
use std::sync::Arc;

const POOL: &str = "Exited(address indexed who, uint256 slot, uint256 paid)";
const RENAMED: &str = "Exited(address indexed who, uint256 paid, uint256 supply)";
const REINDEXED: &str = "Exited(address who, uint256 indexed slot, uint256 paid)";

/// The tables that it adds, or `None` if it makes no version.
fn add_file(decoders: &mut Decoders, name: &str, file: &str, contracts: &[u8]) -> Result<Option<Vec<String>>, String> {
    let contracts = contracts.iter().copied().map(Address::repeat_byte).collect();
    let admitted = Decoder::admit(decoders, name, file, &contracts).map_err(|error| error.to_string())?;
    Ok(admitted.map(|(abi, tables)| (decoders.add(abi), tables).1))
}

fn add(decoders: &mut Decoders, name: &str, event: &str, contracts: &[u8]) -> Result<Option<Vec<String>>, String> {
    add_file(decoders, name, &abi(&[event]), contracts)
}

fn newest(decoders: &Decoders) -> Arc<Decoder> {
    Decoder::of(decoders, decoders.newest()).unwrap()
}

/// It fits all three declarations.
fn exit(contract: u8) -> Log {
    Log {
        contract: [contract; 20],
        ..log("Exited(address,uint256,uint256)", &[account(1)], &[word(700), word(90_000)])
    }
}

/// The values under `paid` in all tables.
async fn paid_by(decoder: &Arc<Decoder>, contract: u8) -> Vec<u64> {
    let mut paid = Vec::new();
    for (name, column) in decoder.tables().iter().filter_map(|table| Some((&table.name, table.column("paid")?))) {
        let rows = table(decoder, name, &[exit(contract)]).await;
        paid.extend(rows.iter().map(|row| u64::from_str_radix(&row[column - 5], 16).unwrap()));
    }
    paid
}

#[tokio::test]
async fn a_bound_abi_reads_its_own_contracts_in_any_order_of_registration() {
    for pool_contracts in [&[][..], &[2]] {
        let abis = [("pool", POOL, pool_contracts), ("meta", RENAMED, &[3])];
        for order in [[0, 1], [1, 0]] {
            let mut decoders = Decoders::default();
            for (name, event, contracts) in order.map(|nth| abis[nth]) {
                assert_eq!(add(&mut decoders, name, event, contracts).unwrap().unwrap().len(), 1);
            }
            let decoder = newest(&decoders);
            assert_eq!([paid_by(&decoder, 2).await, paid_by(&decoder, 3).await], [[90_000], [700]]);
            assert_eq!(outcome(&decoder, &exit(4)).reason(), (!pool_contracts.is_empty()).then_some("no_abi"));
        }
    }
}

#[test]
fn an_equal_claim_on_a_lookalike_is_refused_and_a_repeat_makes_no_version() {
    let mut decoders = Decoders::default();
    add(&mut decoders, "pool", POOL, &[]).unwrap();
    for rival in [RENAMED, REINDEXED] {
        assert!(add(&mut decoders, "rival", rival, &[]).unwrap_err().contains("bind it"));
    }
    assert!(add_file(&mut Decoders::default(), "both", &abi(&[POOL, RENAMED]), &[]).is_err());
    assert_eq!(add(&mut decoders, "again", &POOL.replace("who", "_who"), &[]), Ok(None));
    assert_eq!(add(&mut decoders, "meta", RENAMED, &[3]), Ok(Some(vec!["meta_exited".into()])));
    assert_eq!(add(&mut decoders, "meta", RENAMED, &[3]), Ok(None));
    assert_eq!(add(&mut decoders, "meta", RENAMED, &[3, 4]), Ok(Some(Vec::new())));
    assert!(add(&mut decoders, "rival", REINDEXED, &[4, 5]).unwrap_err().contains("meta_exited"));
    assert!(add(&mut decoders, "other", &POOL.replace("uint256 slot", "uint256 indexed slot"), &[]).is_ok());
}

#[test]
fn abis_that_raced_past_the_check_decode_nothing() {
    for contracts in [[].into(), [Address::repeat_byte(3)].into()] {
        let mut decoders = Decoders::default();
        for event in [POOL, RENAMED] {
            decoders.add(Decoder::admit(&Decoders::default(), "pool", &abi(&[event]), &contracts).unwrap().unwrap().0);
        }
        assert_eq!(outcome(&newest(&decoders), &exit(3)).reason(), Some("ambiguous_abi"));
    }
}

#[tokio::test]
async fn an_earlier_version_keeps_its_rows_when_only_a_later_one_has_stored_outcomes() {
    let mut decoders = Decoders::default();
    add(&mut decoders, "pool", POOL, &[]).unwrap();
    let earlier = newest(&decoders);
    add(&mut decoders, "meta", RENAMED, &[3]).unwrap();
    let sealed = seal(&blocks(&[vec![vec![exit(2), exit(3)]]]), &[], &[newest(&decoders)]).unwrap();
    let stored = Stored::new(&sealed).await;
    assert_eq!(rows(&stored, whole(&earlier, "exited")).await.len(), 2);
    assert_eq!(rows(&stored, whole(&newest(&decoders), "exited")).await.len(), 1);
}

#[tokio::test]
async fn a_clash_that_a_released_version_stored_is_undecoded_until_it_is_bound() {
    for rival in [RENAMED, REINDEXED] {
        let mut decoders = Decoders::default();
        decoders.add(Abi { name: "pool".into(), json: abi(&[POOL]).into() });
        assert_eq!(Decoder::repair(&decoders).unwrap(), None);
        decoders.add(Abi { name: "meta".into(), json: abi(&[rival, "Last()"]).into() });
        decoders.add(Decoder::repair(&decoders).unwrap().unwrap());
        assert_eq!(Decoder::repair(&decoders).unwrap(), None);

        let (released, repaired) = (Decoder::of(&decoders, DecoderVersion(2)).unwrap(), newest(&decoders));
        assert_eq!(paid_by(&released, 3).await, [90_000]);
        assert!(released.tables().iter().zip(repaired.tables()).all(|(then, now)| then.name == now.name));
        assert_eq!(outcome(&repaired, &exit(3)).reason(), Some("ambiguous_abi"));

        add(&mut decoders, "pool", POOL, &[2]).unwrap();
        add(&mut decoders, "meta", RENAMED, &[3]).unwrap();
        let bound = newest(&decoders);
        assert_eq!([paid_by(&bound, 2).await, paid_by(&bound, 3).await], [[90_000], [700]]);
        assert_eq!(outcome(&bound, &exit(4)).reason(), Some("ambiguous_abi"));
    }
}

#[test]
fn abis_are_found_as_compilers_and_explorers_give_them() {
    let (quoted, other) = (abi(&["Ping(uint256 n)"]), abi(&["Pong()"]));
    let items: Value = serde_json::from_str(&quoted).unwrap();
    let read = |file: &str| add_file(&mut Decoders::default(), "file", file, &[]);
    for file in [
        format!("\u{feff}{quoted}"),
        json!({"status": "1", "message": "OK", "result": quoted}).to_string(),
        json!({"status": "1", "result": [{"SourceCode": "contract A {}", "ABI": quoted}]}).to_string(),
        json!({"abi": items, "ast": "x".repeat(2 << 20)}).to_string(),
        format!(r#"{{"ast": {}{}, "abi": {quoted}}}"#, "[".repeat(500), "]".repeat(500)),
        json!({"compiler": {"version": "0.8"}, "output": {"abi": items}}).to_string(),
        json!({"contracts": {"a.sol": {"A": {"abi": items}, "Library": {"abi": []}}}}).to_string(),
    ] {
        assert_eq!(read(&file), Ok(Some(vec!["ping".into()])), "{file:.100}");
    }
    for (file, cause) in [
        (json!({"status": "0", "result": "Contract source code not verified"}).to_string(), "has none"),
        (json!({"contracts": {"a.sol:A": {"abi": quoted}, "a.sol:B": {"abi": other}}}).to_string(), "2 contracts"),
        (json!({"abi": [{"type": "function", "name": "f"}]}).to_string(), "no event"),
        ("[".repeat(100_000), "not JSON"),
    ] {
        assert!(read(&file).unwrap_err().contains(cause), "{file:.100}");
    }
}

const ODD_TRANSFERS: [&str; 2] = [
    "Transfer(address indexed from, address to, uint256 indexed value)",
    "Transfer(address from, address indexed to, uint256 indexed value)",
];

/// How many rows `transfers` and `undecoded` have of one such event from each of the contracts 3 and 4.
async fn transfers_and_undecoded(decoder: &Arc<Decoder>, stored_under: &Arc<Decoder>) -> [usize; 2] {
    let odd = |contract| Log { contract: [contract; 20], ..log(TRANSFER, &[account(1), word(5)], &[account(2)]) };
    let sealed = seal(&blocks(&[vec![vec![odd(3), odd(4)]]]), &[], std::slice::from_ref(stored_under)).unwrap();
    let stored = Stored::new(&sealed).await;
    [rows(&stored, whole(decoder, "transfers")).await.len(), rows(&stored, whole(decoder, "undecoded")).await.len()]
}

#[tokio::test]
async fn a_transfer_that_a_bound_abi_indexes_otherwise_is_not_read_as_erc_20s() {
    for event in ODD_TRANSFERS {
        let mut decoders = Decoders::default();
        add(&mut decoders, "odd", event, &[]).unwrap();
        let unbound = newest(&decoders);
        add(&mut decoders, "odd", event, &[3]).unwrap();
        let bound = newest(&decoders);
        assert_eq!(Decoder::repair(&decoders).unwrap(), None);
        assert_eq!(Vec::from_iter(bound.contested_tokens()), [Address::repeat_byte(3)]);
        for stored_under in [&unbound, &bound] {
            assert_eq!(transfers_and_undecoded(&unbound, stored_under).await, [2, 0]);
            assert_eq!(transfers_and_undecoded(&bound, stored_under).await, [1, 1]);
        }
    }
}

#[tokio::test]
async fn such_an_abi_that_0_3_stored_keeps_its_version_and_gets_another() {
    let (mut decoders, events) = (Decoders::default(), abi(&ODD_TRANSFERS[..1]));
    let json = format!(r#"{{"abi":{events},"ledgerproof_contracts":["{}"]}}"#, Address::repeat_byte(3));
    decoders.add(Abi { name: "odd".into(), json: json.into() });
    let released = newest(&decoders);
    decoders.add(Decoder::repair(&decoders).unwrap().unwrap());
    assert_eq!(Decoder::repair(&decoders).unwrap(), None);
    assert_eq!(released.contested_tokens().count(), 0);
    assert_eq!(transfers_and_undecoded(&released, &released).await, [2, 0]);
    assert_eq!(transfers_and_undecoded(&newest(&decoders), &released).await, [1, 1]);
}

#[test]
fn erc_20s_transfer_and_one_that_is_indexed_otherwise_cannot_both_be_bound_to_a_contract() {
    let true_abi = abi(&["Transfer(address indexed from, address indexed to, uint256 value)", "Paused()"]);
    let odd_abi = abi(&ODD_TRANSFERS[..1]);
    for [first, second] in [[&true_abi, &odd_abi], [&odd_abi, &true_abi]] {
        let mut decoders = Decoders::default();
        add_file(&mut decoders, "first", first, &[3]).unwrap();
        let refusal = add_file(&mut decoders, "second", second, &[3, 4]).unwrap_err();
        assert!(refusal.contains("both claim one of these contracts"), "{refusal}");
        add_file(&mut decoders, "second", second, &[4]).unwrap();
    }
}

#[test]
fn an_abi_that_only_affirms_a_built_in_event_keeps_a_clashing_one_from_its_contract_in_either_order() {
    let usual = "Transfer(address indexed from, address indexed to, uint256 value)";
    for (first, second) in [(usual, ODD_TRANSFERS[0]), (ODD_TRANSFERS[0], usual)] {
        let mut decoders = Decoders::default();
        assert!(add(&mut decoders, "first", first, &[3]).unwrap().is_some());
        assert_eq!(add(&mut decoders, "again", first, &[3]), Ok(None));
        let refusal = add(&mut decoders, "second", second, &[3]).unwrap_err();
        assert!(refusal.contains("both claim one of these contracts"), "{refusal}");
        add(&mut decoders, "second", second, &[4]).unwrap();
    }
}

#[test]
fn a_new_event_takes_the_name_of_no_built_in_table_and_a_stored_one_keeps_its_own() {
    for name in segment::OtherTable::ALL.map(segment::OtherTable::name) {
        let mut decoders = Decoders::default();
        let added = add(&mut decoders, "circuit", &format!("{name}(uint256 n)"), &[]);
        assert_eq!(added, Ok(Some(vec![format!("circuit_{name}")])));
        assert!(newest(&decoders).table(name).is_none());
    }
    let mut decoders = Decoders::default();
    let events: Value = serde_json::from_str(&abi(&["Breaks(uint256 n)"])).unwrap();
    let stored = json!({"abi": events, "ledgerproof_contracts": []}).to_string();
    decoders.add(Abi { name: "old".into(), json: stored.into() });
    assert_eq!(add(&mut decoders, "new", "Breaks(bool b)", &[]), Ok(Some(vec!["new_breaks".into()])));
    assert_eq!(newest(&decoders).table("breaks").unwrap().column("n"), Some(5));
}

#[test]
fn an_abi_is_refused_if_all_tables_or_bindings_would_take_too_much_memory() {
    let events = |name: &str, count: usize| {
        let inputs =
            Vec::from_iter((0..4).map(|nth| json!({"name": format!("a{nth}"), "type": "uint256", "indexed": false})));
        let event =
            |nth| json!({"type": "event", "name": format!("{name}{nth}"), "inputs": inputs, "anonymous": false});
        Value::from_iter((0..count).map(event)).to_string()
    };
    let many = (0..10_000_u32).map(|nth| Address::left_padding_from(&nth.to_be_bytes())).collect();
    let (mut decoders, none) = (Decoders::default(), Default::default());
    assert!(Decoder::admit(&decoders, "pools", &events("Pool", 20), &many).is_ok());
    assert!(Decoder::admit(&decoders, "pools", &events("Pool", 1500), &many).unwrap_err().is_too_large);

    let file = |nth| events(&format!("E{nth}x"), 3500);
    // Only the last needs to be admitted, since each admission reads them all.
    for nth in 0..8 {
        decoders.add(Abi { name: format!("a{nth}"), json: file(nth).into() });
    }
    assert_eq!(add_file(&mut decoders, "a8", &file(8), &[]).unwrap().unwrap().len(), 3500);
    assert!(Decoder::admit(&decoders, "a9", &file(9), &none).unwrap_err().is_too_large);
    assert_eq!(add_file(&mut decoders, "a8", &file(8), &[]), Ok(None));
}
