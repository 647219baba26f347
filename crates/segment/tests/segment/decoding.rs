//! ABIs to tables, and events to rows or reasons.

use crate::chain::{Log, TRANSFER, account, blocks, decoder, log, rows, word};
use crate::stored::{Stored, whole};
use alloy_dyn_abi::{DynSolType, DynSolValue};
use alloy_primitives::{U256, hex};
use proptest::prelude::*;
use segment::{Decoder, Outcome, seal};
use std::sync::Arc;

pub fn abi(declarations: &[&str]) -> String {
    let events: Vec<_> = declarations.iter().map(|it| alloy_json_abi::Event::parse(it).unwrap()).collect();
    serde_json::to_string(&events).unwrap()
}

/// A table's rows for some logs, without the five columns of provenance. The audit must agree with each outcome.
pub async fn table(decoder: &Arc<Decoder>, name: &str, logs: &[Log]) -> Vec<Vec<String>> {
    let sealed = seal(&blocks(&[vec![logs.to_vec()]]), &[], std::slice::from_ref(decoder)).unwrap();
    let (stored, outcomes) = (Stored::new(&sealed).await, [(decoder.clone(), None)]);
    segment::verify(&stored.segment, &sealed.records, &sealed.events, &outcomes, &stored.view.contracts).unwrap();
    rows(&stored, whole(decoder, name)).await.into_iter().map(|row| row[5..].to_vec()).collect()
}

pub fn outcome(decoder: &Decoder, log: &Log) -> Outcome {
    let (contract, topics, data) = (&log.contract, &log.topics[..], &log.data[..]);
    decoder.outcome(&corvid::body::Event { tx_index: 0, event_index: 0, tx_hash: &[0; 32], contract, topics, data })
}

fn text(bytes: &[u8]) -> [u8; 32] {
    corvid::B256::right_padding_from(bytes).0
}

#[tokio::test]
async fn tokens_and_their_look_alikes() {
    let (decoder, parties) = (decoder(&[]).unwrap(), [account(1), account(0)]);
    let logs = [
        log(TRANSFER, &parties, &[[0xff; 32]]),
        log(TRANSFER, &[account(1), account(2), word(9)], &[]),
        log(TRANSFER, &parties, &[]),
        Log { data: vec![0; 31], ..log(TRANSFER, &parties, &[]) },
        Log { data: vec![0; 33], ..log(TRANSFER, &parties, &[]) },
        log(TRANSFER, &[account(1), account(2), word(9)], &[word(1)]),
        log(TRANSFER, &[account(1), [1; 32]], &[word(1)]),
        log(TRANSFER, &[], &[account(1), account(2), word(1)]),
        Log::default(),
        Log { topics: vec![[9; 32]; 4], ..Log::default() },
    ];
    assert_eq!(table(&decoder, "transfers", &logs).await, [["01".repeat(20), "00".repeat(20), "ff".repeat(32)]]);
    assert_eq!(
        table(&decoder, "nft_transfers", &logs).await,
        [["01".repeat(20), "02".repeat(20), hex::encode(word(9))]]
    );
    let reasons: Vec<_> = table(&decoder, "undecoded", &logs).await.into_iter().map(|row| row[1].clone()).collect();
    let expected =
        "data_too_short data_too_short data_too_long data_too_long bad_address_padding wrong_topic_count no_abi no_abi";
    assert_eq!(reasons.join(" "), expected);
}

#[tokio::test]
async fn every_kind_of_field() {
    let fields = "string indexed tag, int8 indexed small, bool, bytes3, uint56, (address, (string, int72)) order, bytes, (uint8, string)[]";
    let decoder = decoder(&[&abi(&[&format!("Mixed({fields})")])]).unwrap();
    let kinds = "(bool,bytes3,uint56,(address,(string,int72)),bytes,(uint8,string)[])";
    let party = corvid::Address::repeat_byte(3);
    let values = format!(r#"(true, 0x010200, 72057594037927935, ({party}, ("né", -2)), 0x00ff, [(1, "a"), (2, "")])"#);
    let data = DynSolType::parse(kinds).unwrap().coerce_str(&values).unwrap().abi_encode_params();
    let event = Log { data, ..log(&format!("Mixed(string,int8,{}", &kinds[1..]), &[[7; 32], [0xff; 32]], &[]) };
    let names: Vec<_> = decoder.table("mixed").unwrap().columns[5..].iter().map(|it| it.name.as_str()).collect();
    assert_eq!(names.join(" "), "tag small arg2 arg3 arg4 order_0 order_1_0 order_1_1 arg6 arg7");
    let (tag, party, minus_two) = ("07".repeat(32), "03".repeat(20), "ff".repeat(31) + "fe");
    let expected =
        format!(r#"{tag} -1 true 010200 72057594037927935 {party} né {minus_two} 00ff [["1","a"],["2",""]]"#);
    assert_eq!(table(&decoder, "mixed", &[event]).await[0].join(" "), expected);
}

#[tokio::test]
async fn strings_lose_no_byte() {
    let decoder = decoder(&[&abi(&["Note(string text)"])]).unwrap();
    let strings: [&[u8]; 5] = [b"a\0b", b"\xff\xc3", br"a\x00b", br"C:\dir", b"\\\xff"];
    let logs = strings.map(|it| log("Note(string)", &[], &[word(32), word(it.len() as u64), text(it)]));
    assert_eq!(
        table(&decoder, "note", &logs).await.concat(),
        [r"a\x00b", r"\xff\xc3", r"a\x5cx00b", r"C:\dir", r"\\xff"]
    );
}

#[test]
fn only_canonical_encodings_decode() {
    let decoder = decoder(&[&abi(&["Note(string)", "Grid(uint8[][])", "Flag(bool)", "Tick(int8)"])]).unwrap();
    let reason = |signature, data: &[[u8; 32]]| outcome(&decoder, &log(signature, &[], data)).reason();
    assert_eq!(reason("Note(string)", &[word(32), word(0)]), None);
    assert_eq!(reason("Note(string)", &[word(32)]), Some("data_too_short"));
    assert_eq!(reason("Note(string)", &[word(0), word(0)]), Some("bad_offset"));
    assert_eq!(reason("Note(string)", &[[0xff; 32], word(0)]), Some("bad_offset"));
    assert_eq!(reason("Note(string)", &[word(32), word(33), text(b"a")]), Some("bad_length"));
    assert_eq!(reason("Note(string)", &[word(32), [0xff; 32]]), Some("bad_length"));
    assert_eq!(reason("Note(string)", &[word(32), word(1), text(b"ab")]), Some("bad_value_padding"));
    assert_eq!(reason("Grid(uint8[][])", &[word(32), word(u32::MAX.into())]), Some("bad_length"));
    // Rows that share their bytes would let a small event decode to a huge value.
    assert_eq!(reason("Grid(uint8[][])", &[word(32), word(2), word(64), word(64), word(0)]), Some("bad_offset"));
    assert_eq!(reason("Flag(bool)", &[word(2)]), Some("bad_value_padding"));
    assert_eq!(reason("Tick(int8)", &[word(0x80)]), Some("bad_value_padding"));
}

#[tokio::test]
async fn a_later_abi_takes_only_what_is_left() {
    let abis = [
        abi(&["Transfer(address indexed from, address indexed to, uint256 value)", "Swap(uint256 amount0In)"]),
        abi(&["Transfer(address indexed from, address to, uint256 indexed value)", "Swap(int256)", "Swap(bool)"]),
        abi(&[
            "Events(uint8 block, uint8 _block, uint8 txHash, uint8 blockTime)",
            "Funds()",
            "Hidden(uint256) anonymous",
        ]),
    ];
    let decoder = decoder(&abis.each_ref().map(String::as_str)).unwrap();
    let names: Vec<_> = decoder.tables()[9..].iter().map(|table| table.name.as_str()).collect();
    assert_eq!(names, ["swap", "transfer", "abi1_swap", "abi1_swap_2", "abi2_events", "abi2_funds"]);
    assert_eq!(decoder.table("swap").unwrap().column("amount0_in"), Some(5));
    let names: Vec<_> = decoder.table("abi2_events").unwrap().columns[5..].iter().map(|it| it.name.as_str()).collect();
    assert_eq!(names, ["block_2", "block_3", "tx_hash_2", "block_time_2"]);
    let fits_both = log(TRANSFER, &[account(1), word(5)], &[account(2)]);
    let fits_the_later = log(TRANSFER, &[account(1), [0xff; 32]], &[account(2)]);
    let logs = [fits_both, fits_the_later];
    assert_eq!(table(&decoder, "transfers", &logs).await.len(), 1);
    assert_eq!(table(&decoder, "transfer", &logs).await, [["01".repeat(20), "02".repeat(20), "ff".repeat(32)]]);
}

/// A false alarm would have the segment stored anew at every audit.
#[tokio::test]
async fn the_audit_and_the_decoder_agree_on_the_padding_of_every_scalar() {
    let edges = (0..256usize).flat_map(|bit| [U256::from(1) << bit, U256::MAX << bit, U256::MAX >> bit]);
    let words: Vec<[u8; 32]> = edges.map(|it| it.to_be_bytes()).collect();
    for kind in "address bool function uint8 uint248 uint256 int8 int72 int256 bytes1 bytes31 bytes32".split(' ') {
        let decoder = decoder(&[&abi(&[&format!("E({kind} indexed, {kind})")])]).unwrap();
        let (signature, zero) = (format!("E({kind},{kind})"), [word(0)]);
        let logs = words.iter().flat_map(|&it| [log(&signature, &[it], &zero), log(&signature, &zero, &[it])]);
        assert!(!table(&decoder, "e", &logs.collect::<Vec<_>>()).await.is_empty(), "{kind}");
    }
}

/// Users' queries hold these names, so no version may spell them otherwise.
#[test]
fn odd_names_keep_their_spelling() {
    let long = "aB".repeat(30);
    let spellings = [
        ("_tokenID", "token_id"),
        ("NFTSold", "nft_sold"),
        ("ERC20ID", "erc20_id"),
        ("A1B2c", "a1_b2c"),
        ("__a$$B_", "a_b"),
        ("_0x", "_0x"),
        ("$", "_"),
        (&long, &format!("a{}_", "_ba".repeat(18))),
    ];
    for (written, name) in spellings {
        let decoder = decoder(&[&abi(&[&format!("{written}(bool {written})")])]).unwrap();
        assert_eq!(decoder.table(name).and_then(|table| table.column(name)), Some(5), "{written}");
    }
}

#[test]
fn unusable_abis_are_refused_with_the_cause() {
    let with_type =
        |kind: &str| format!(r#"[{{"type": "event", "name": "E", "inputs": [{{"name": "a", "type": "{kind}"}}]}}]"#);
    assert!(decoder(&[&format!(r#"{{"abi": {}}}"#, with_type("uint"))]).is_ok());
    for (json, cause) in [
        ("{".into(), "not JSON"),
        ("{}".into(), "not a JSON array"),
        ("[1, null]".into(), "no event"),
        (abi(&["Hidden(uint256) anonymous"]), "anonymous"),
        (abi(&["E(bool indexed, bool indexed, bool indexed, bool indexed)"]), "more than 3 indexed"),
        (with_type("uint7"), "not supported"),
        (with_type("fixed128x18"), "not supported"),
        (with_type("tuple"), "not supported"),
        (with_type("uint8[0]"), ""),
        (with_type("uint8[9999][9999][9999]"), "larger than"),
        (with_type(&format!("bool{}", "[]".repeat(40))), "nested"),
    ] {
        let error = decoder(&[&json]).unwrap_err();
        assert!(error.abi == "abi0" && error.cause.contains(cause), "{json}: {error}");
    }
}

/// A type without strings, which the reference would alter, with a value of it.
fn any_value() -> impl Strategy<Value = DynSolValue> {
    let leaf = prop_oneof![
        any::<u64>().prop_map(|it| DynSolValue::Uint(U256::from(it), 256)),
        any::<[u8; 20]>().prop_map(|it| DynSolValue::Address(it.into())),
        any::<bool>().prop_map(DynSolValue::Bool),
        proptest::collection::vec(any::<u8>(), 0..70).prop_map(DynSolValue::Bytes),
    ];
    leaf.prop_recursive(4, 24, 3, |inner| {
        prop_oneof![
            (inner.clone(), 1..4usize).prop_map(|(it, len)| DynSolValue::Array(vec![it; len])),
            (inner.clone(), 1..4usize).prop_map(|(it, len)| DynSolValue::FixedArray(vec![it; len])),
            proptest::collection::vec(inner, 2..4).prop_map(DynSolValue::Tuple),
        ]
    })
}

proptest! {
    /// Data decodes exactly if another decoder reads it and then writes the same bytes.
    #[test]
    fn strictness_agrees_with_a_reference(first in any_value(), second in any_value(), edit in any::<(usize, u8, usize)>()) {
        let values = DynSolValue::Tuple(vec![first, second]);
        let kind = values.as_type().unwrap();
        let decoder = decoder(&[&abi(&[&format!("E{kind}")])]).unwrap();
        let sound = Log { data: values.abi_encode_params(), ..log(&format!("E{kind}"), &[], &[]) };
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        prop_assert_eq!(runtime.block_on(table(&decoder, "e", std::slice::from_ref(&sound))).len(), 1);
        let len = sound.data.len();
        let mut edited = [sound.clone(), sound.clone(), sound];
        edited[0].data[edit.0 % len] = edit.1;
        edited[1].data[(edit.0 % len) | 31] = edit.1 & 0xe1;
        edited[2].data.resize(edit.2 % (len + 64), 0);
        for log in edited {
            let is_canonical = kind.abi_decode_params(&log.data).is_ok_and(|it| it.abi_encode_params() == log.data);
            prop_assert_eq!(outcome(&decoder, &log).reason().is_none(), is_canonical);
            prop_assert_eq!(runtime.block_on(table(&decoder, "e", &[log])).len(), usize::from(is_canonical));
        }
    }
}
