//! The OP Stack's deposits, encoded here by hand from its specification.

use crate::{endpoint, receipts::result};
use alloy_consensus::Header;
use alloy_primitives::{Address, Bloom, Log, keccak256, logs_bloom};
use alloy_rlp::{Encodable, encode_list};
use alloy_trie::root::ordered_trie_root_encoded;
use chain::{Flaw, VerifiedBlock};
use corvid::{B256, Network, Span};
use ethereum_rpc::Client;
use serde_json::{Value, json};

const BASE: u64 = 8453;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fork {
    Bedrock,
    Regolith,
    Canyon,
}

fn envelope(fields: &[&dyn Encodable]) -> Vec<u8> {
    let mut out = vec![0x7e];
    encode_list::<_, dyn Encodable>(fields, &mut out);
    out
}

/// A block with one deposit, its receipt, and its hash. Bedrock's is a system transaction that makes a contract.
fn block(fork: Fork, succeeded: bool) -> (Value, Value, B256) {
    let (source, from, is_system) = (B256::repeat_byte(1), Address::with_last_byte(2), fork == Fork::Bedrock);
    let (to, input) = (if is_system { &[][..] } else { &from[..] }, &[0u8, 7][..]);
    let transaction = envelope(&[&source, &from, &to, &300u64, &5u64, &90_000u64, &is_system, &input]);
    let logs = vec![Log::new_unchecked(from, vec![source], input.into())];
    let bloom: Bloom = logs_bloom(&logs);
    let fields: [&dyn Encodable; 6] = [&succeeded, &40_000u64, &bloom, &logs, &0x1234u64, &1u64];
    let header = Header {
        number: 1,
        transactions_root: ordered_trie_root_encoded(&[&transaction]),
        receipts_root: ordered_trie_root_encoded(&[envelope(&fields[..if fork == Fork::Canyon { 6 } else { 4 }])]),
        base_fee_per_gas: Some(1),
        withdrawals_root: (fork == Fork::Canyon).then_some(B256::ZERO),
        ..Header::default()
    };
    let mut block = json!(header);
    block["hash"] = json!(header.hash_slow());
    block["transactions"] = json!([{"type": "0x7e", "sourceHash": source, "from": from, "to": (!is_system).then_some(from),
        "mint": "0x12c", "value": "0x5", "gas": "0x15f90", "isSystemTx": is_system, "input": "0x0007", "nonce": "0x1234"}]);
    let receipt = json!({"type": "0x7e", "status": format!("0x{}", u8::from(succeeded)), "cumulativeGasUsed": "0x9c40",
        "logs": logs, "depositNonce": (!is_system).then_some("0x1234"),
        "depositReceiptVersion": (fork == Fork::Canyon).then_some("0x1")});
    (block, receipt, keccak256(transaction))
}

/// `None` if its receipts do not give its root.
async fn read(chain_id: u64, block: Value, receipt: Value) -> Result<Option<VerifiedBlock>, Flaw> {
    let client = Client::new(endpoint(move |method, _| result(method, &block, &receipt)).await);
    let read = client.blocks(Span::single(1), Network::of(chain_id)).await.unwrap().remove(0);
    read.map(|block| block.verify().ok()).map_err(|unreadable| unreadable.flaw)
}

#[tokio::test]
async fn each_form_of_a_deposit_passes_through_sealing_and_back() {
    for fork in [Fork::Bedrock, Fork::Regolith, Fork::Canyon] {
        for succeeded in [false, true] {
            let (block, receipt, hash) = block(fork, succeeded);
            let block = read(BASE, block, receipt).await.unwrap().expect("it has its root");
            assert_eq!(block.events().next().unwrap().unwrap().tx_hash, &hash.0);
            let sealed = segment::seal::<segment::Decoder>(&[&*block], &[], &[]).unwrap();
            let unsealed = segment::unseal(&sealed.summary, &sealed.records, &sealed.events, &Default::default());
            assert!(unsealed.unwrap().0 == [block], "{fork:?}");
        }
    }
}

#[tokio::test]
async fn only_what_a_root_covers_of_a_deposit_counts() {
    type Change = fn(&mut Value, &mut Value);
    let cases: [(Fork, Change, Result<bool, Flaw>); 9] = [
        (Fork::Bedrock, |it, _| it["isSystemTx"] = json!("0x1"), Ok(true)),
        (Fork::Bedrock, |it, _| it["isSystemTx"] = Value::Null, Err(Flaw::Transactions)),
        (Fork::Regolith, |it, _| it["mint"] = Value::Null, Err(Flaw::Transactions)),
        (Fork::Regolith, |_, it| it["depositNonce"] = json!("0x1"), Ok(true)),
        (Fork::Regolith, |_, it| it["logs"] = json!([]), Ok(false)),
        (Fork::Canyon, |_, it| it["depositReceiptVersion"] = Value::Null, Ok(true)),
        (Fork::Canyon, |_, it| it["depositReceiptVersion"] = json!("0x2"), Ok(false)),
        (Fork::Canyon, |_, it| it["depositNonce"] = json!("0x1"), Ok(false)),
        (Fork::Canyon, |_, it| it["logs"] = json!([]), Ok(false)),
    ];
    for (nth, (fork, change, expected)) in cases.into_iter().enumerate() {
        let (mut block, mut receipt, _) = block(fork, true);
        change(&mut block["transactions"][0], &mut receipt);
        assert_eq!(read(BASE, block, receipt).await.map(|it| it.is_some()), expected, "{nth}");
    }
}

#[tokio::test]
async fn on_another_chain_the_type_is_unknown_whatever_its_fields() {
    for (chain_id, source) in
        [(1, json!(B256::repeat_byte(1))), (56, json!(B256::repeat_byte(1))), (534_352, Value::Null)]
    {
        let (mut block, receipt, _) = block(Fork::Canyon, true);
        block["transactions"][0]["sourceHash"] = source;
        assert_eq!(read(chain_id, block, receipt).await, Err(Flaw::UnknownType { tx_index: 0, kind: 0x7e }));
    }
}
