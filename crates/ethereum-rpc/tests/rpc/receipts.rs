//! The forms in which honest endpoints give receipts.

use crate::{answer, endpoint, refusal, serve};
use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root};
use alloy_consensus::{Eip658Value, Header, Receipt, ReceiptEnvelope, SignableTransaction, TxEnvelope, TxLegacy};
use alloy_primitives::Signature;
use axum::{Json, http::StatusCode, response::IntoResponse};
use corvid::{B256, Network, Span};
use ethereum_rpc::{Client, Url};
use serde_json::{Value, json};

const STATE_ROOT: B256 = B256::repeat_byte(9);

/// Block 1 of a chain from before London, and its one receipt.
pub fn block(status: Eip658Value) -> (Value, Value) {
    block_of(1, status)
}

/// The same with so many equal transactions.
pub fn block_of(count: usize, status: Eip658Value) -> (Value, Value) {
    let transactions = vec![TxEnvelope::from(TxLegacy::default().into_signed(Signature::test_signature())); count];
    let receipts =
        vec![ReceiptEnvelope::Legacy(Receipt { status, cumulative_gas_used: 1, logs: Vec::new() }.with_bloom()); count];
    let (transactions_root, receipts_root) =
        (calculate_transaction_root(&transactions), calculate_receipt_root(&receipts));
    let header = Header { number: 1, transactions_root, receipts_root, ..Header::default() };
    let mut block = json!(header);
    (block["hash"], block["transactions"]) = (json!(header.hash_slow()), json!(transactions));
    (block, json!(receipts[0]))
}

pub fn result(method: &str, block: &Value, receipt: &Value) -> Value {
    match method {
        "eth_getBlockReceipts" => json!([receipt]),
        "eth_getTransactionReceipt" => receipt.clone(),
        _ => block.clone(),
    }
}

async fn verify(url: Url) -> Result<(), String> {
    let mut blocks =
        Client::new(url).blocks(Span::single(1), Network::of(1)).await.map_err(|error| error.to_string())?;
    let block = blocks.pop().ok_or("it is absent")?.map_err(|unreadable| unreadable.flaw.to_string())?;
    block.verify().map(drop).map_err(|(error, _)| error.to_string())
}

#[tokio::test]
async fn single_receipts_are_enough_if_only_a_blocks_meet_a_bare_limit() {
    let (block, receipt) = block(true.into());
    let url = serve(move |call| match call["method"] == "eth_getBlockReceipts" {
        true => Json(refusal(&call["id"], -32005, "limit exceeded")).into_response(),
        false => Json(answer(&call, &|method, _| result(method, &block, &receipt))).into_response(),
    });
    assert_eq!(verify(url.await).await, Ok(()));
}

#[tokio::test]
async fn single_receipts_are_enough_however_a_blocks_are_refused() {
    for (status, code, message) in [
        (StatusCode::FORBIDDEN, -32001, "that method is not on the list"),
        (StatusCode::OK, -32602, "invalid params"),
        (StatusCode::OK, -32008, "Response is too big"),
        (StatusCode::OK, -32005, "response size exceeded"),
        (StatusCode::OK, -32000, "block not found"),
        (StatusCode::BAD_GATEWAY, 0, ""),
    ] {
        let (block, receipt) = block(true.into());
        let url = serve(move |call| match call["method"] == "eth_getBlockReceipts" {
            true => (status, Json(refusal(&call["id"], code, message))).into_response(),
            false => Json(answer(&call, &|method, _| result(method, &block, &receipt))).into_response(),
        });
        assert_eq!(verify(url.await).await, Ok(()), "{code}");
    }
}

#[tokio::test]
async fn single_receipts_are_asked_for_if_a_blocks_list_is_short() {
    let (block, receipt) = block_of(2, true.into());
    assert_eq!(verify(endpoint(move |method, _| result(method, &block, &receipt)).await).await, Ok(()));
}

async fn verify_served_as(outcome: Eip658Value, status: Value, root: Value) -> Result<(), String> {
    let (block, mut receipt) = block(outcome);
    (receipt["status"], receipt["root"]) = (status, root);
    verify(endpoint(move |method, _| result(method, &block, &receipt)).await).await
}

#[tokio::test]
async fn the_header_decides_between_a_receipts_status_and_its_root() {
    for outcome in [STATE_ROOT.into(), true.into()] {
        assert_eq!(verify_served_as(outcome, json!("0x1"), json!(STATE_ROOT)).await, Ok(()), "{outcome:?}");
        assert!(verify_served_as(outcome, json!("0x0"), json!(B256::ZERO)).await.is_err());
    }
}

#[tokio::test]
async fn old_receipts_with_no_root_are_refused_with_the_cause() {
    let refusal = verify_served_as(STATE_ROOT.into(), json!("0x1"), Value::Null).await.unwrap_err();
    assert!(refusal.contains("Byzantium"), "{refusal}");
}
