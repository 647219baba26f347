//! Native balances count only with their proofs, and tokens' only from an endpoint that has the state.

use crate::{endpoint, refusal, serve};
use alloy_primitives::{Address, Bytes, U256, keccak256};
use alloy_trie::{HashBuilder, Nibbles, TrieAccount, proof::ProofRetainer};
use axum::{Json, response::IntoResponse};
use ethereum_rpc::{Client, StateError};
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// The root of a state in which each of the wallets 1 to 200 has `times` its number, and a wallet's proof.
fn prove(wallet: u8, times: u64) -> (corvid::B256, Vec<Bytes>) {
    let key = |wallet| Nibbles::unpack(keccak256(Address::repeat_byte(wallet)));
    let mut builder = HashBuilder::default().with_proof_retainer(ProofRetainer::new(vec![key(wallet)]));
    for (key, wallet) in BTreeMap::from_iter((1..=200).map(|wallet| (key(wallet), wallet))) {
        let account = TrieAccount { balance: U256::from(times * u64::from(wallet)), ..TrieAccount::default() };
        builder.add_leaf(key, &alloy_rlp::encode(account));
    }
    (builder.root(), builder.take_proof_nodes().into_nodes_sorted().into_iter().map(|(_, node)| node).collect())
}

fn header() -> ethereum::Header {
    let header = alloy_consensus::Header { state_root: prove(0, 1).0, ..Default::default() };
    ethereum::Header::decode(&alloy_rlp::encode(header)).unwrap()
}

async fn balance(wallet: u8, proof: Vec<Bytes>) -> Result<u64, StateError> {
    let client = Client::new(endpoint(move |_, _| json!({"balance": "0xffff", "accountProof": proof})).await);
    Ok(client.native_balances(&header(), &[Address::repeat_byte(wallet)]).await?[0].to())
}

#[tokio::test]
async fn a_balance_is_read_from_its_proof_and_a_short_or_foreign_proof_shows_nothing() {
    let proof = prove(9, 1).1;
    assert_eq!(balance(9, proof.clone()).await, Ok(9));
    assert_eq!(balance(201, prove(201, 1).1).await, Ok(0));
    let shorter = (0..proof.len()).map(|nodes| proof[..nodes].to_vec());
    for false_proof in shorter.chain([prove(9, 2).1, prove(10, 1).1]) {
        assert_eq!(balance(9, false_proof).await, Err(StateError::FalseProof));
    }
}

#[tokio::test]
async fn a_call_on_state_that_is_gone_does_not_pass_for_one_that_the_contract_refused() {
    let error = |message| json!({"id": 0, "error": {"code": -32000, "message": message}});
    for (reply, expected) in [
        (error("execution reverted: pruned"), Some(vec![None])),
        (error("missing trie node"), None),
        (json!({"id": 0, "result": null}), None),
        (json!({"id": 0, "result": "0x"}), None),
    ] {
        let served = reply.clone();
        let client = Client::new(serve(move |_| Json(served.clone()).into_response()).await);
        assert_eq!(
            client.token_balances(&header(), &[(Address::ZERO.into(), Address::ZERO)]).await.ok(),
            expected,
            "{reply}"
        );
    }
}

#[tokio::test]
async fn a_token_that_gives_no_number_does_not_fail_the_others() {
    let failure = |code, message| refusal(&Value::Null, code, message);
    for odd in [
        failure(-32000, "stack underflow (0 <=> 1)"),
        failure(-32000, "stack limit reached 1024 (1023)"),
        failure(-32000, "return data out of bounds"),
        failure(-32000, "gas uint64 overflow"),
        failure(-32015, "VM execution error."),
        json!({"result": "0x"}),
    ] {
        let (served, sound) = (odd.clone(), Address::repeat_byte(1));
        let reply = move |call: &Value| {
            let mut reply = match &call["params"][0]["to"] {
                Value::Null => failure(-32602, "there are no proofs of old blocks"),
                token if *token == json!(sound) => json!({"result": corvid::B256::with_last_byte(7)}),
                _ => served.clone(),
            };
            reply["id"] = call["id"].clone();
            reply
        };
        let url = serve(move |request| {
            Json(request.as_array().map_or_else(|| reply(&request), |all| all.iter().map(&reply).collect()))
                .into_response()
        });
        let pairs = [(Address::ZERO.into(), Address::ZERO), (sound.into(), Address::ZERO)];
        let balances = Client::new(url.await).token_balances(&header(), &pairs).await;
        assert_eq!(balances, Ok(vec![None, Some(U256::from(7))]), "{odd}");
    }
}

#[tokio::test]
async fn a_proof_that_is_deeper_than_any_trie_is_not_kept() {
    assert_eq!(balance(9, vec![Bytes::new(); 1000]).await, Err(ethereum_rpc::Error::Malformed.into()));
}
