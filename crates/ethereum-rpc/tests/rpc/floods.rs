//! Replies whose parts would take far more memory than their text, and replies that are too large.

use crate::{answer, endpoint, serve};
use alloy_consensus::Header;
use axum::body::{Body, Bytes};
use axum::{Json, response::IntoResponse};
use corvid::{Network, Span};
use ethereum_rpc::{Client, Error, Url};
use serde_json::{Value, json};
use std::convert::Infallible;

fn many(item: Value) -> Value {
    vec![item; 1000].into()
}

#[tokio::test]
async fn more_replies_than_any_batch_has_are_not_kept() {
    let url = serve(|_| Json(many(json!({"id": 0, "result": "0x1"}))).into_response()).await;
    assert_eq!(Client::new(url).chain_id().await, Err(Error::Malformed));
}

#[tokio::test]
async fn no_list_in_a_block_is_kept_if_its_items_are_empty() {
    let floods: [fn(&mut Value, &mut Value); 7] = [
        |block, _| block["transactions"][0]["authorizationList"] = many(json!({})),
        |block, _| block["transactions"][0]["accessList"] = many(json!({})),
        |block, _| {
            block["transactions"][0]["accessList"] =
                json!([{"address": block["miner"], "storageKeys": many(json!(""))}])
        },
        |block, _| block["transactions"][0]["blobs"] = many(json!("")),
        |block, _| (0..1000).for_each(|nth| block[nth.to_string()] = json!(0)),
        |_, receipt| receipt["logs"] = many(json!({"topics": []})),
        |block, receipt| receipt["logs"] = json!([{"address": block["miner"], "topics": many(json!(""))}]),
    ];
    let trials = floods.map(async |flood| {
        let (mut block, mut receipt) = crate::receipts::block(true.into());
        flood(&mut block, &mut receipt);
        let url = endpoint(move |method, _| crate::receipts::result(method, &block, &receipt)).await;
        Client::new(url).blocks(Span::single(1), Network::of(1)).await.err()
    });
    assert_eq!(futures::future::join_all(trials).await, [Some(Error::Malformed); 7]);
}

/// Block 1 is small. Each receipt of any other block has so many `bytes` more. A block has so many `transactions`.
///
/// Replies are streamed, since a busy machine could take so long to join their parts that the endpoint counts as silent.
async fn with_large_receipts(transactions: usize, bytes: usize) -> Url {
    let (small, receipt) = crate::receipts::block_of(transactions, true.into());
    let padded = Bytes::from(format!(r#"{{"padding":"{}","#, "x".repeat(bytes)));
    let reply = move |call: &Value| {
        let mut block = small.clone();
        if call["method"] == "eth_getBlockByNumber" {
            block["number"] = call["params"][0].clone();
            block["hash"] = json!(serde_json::from_value::<Header>(block.clone()).unwrap().hash_slow());
        }
        let text = answer(call, &|method, _| crate::receipts::result(method, &block, &receipt)).to_string();
        if call["method"] == "eth_getBlockByNumber" || call["params"][0] == small["hash"] {
            return vec![text.into()];
        }
        let copies = if call["method"] == "eth_getBlockReceipts" { transactions } else { 1 };
        let (before, after) = text.split_once(&receipt.to_string()).unwrap();
        let large = vec![padded.clone(), Bytes::from(receipt.to_string()).slice(1..)];
        let receipts = vec![large; copies].join(&Bytes::from(","));
        [vec![before.to_owned().into()], receipts, vec![after.to_owned().into()]].concat()
    };
    serve(move |request| {
        let batch = |calls: &Vec<Value>| {
            let replies = Vec::from_iter(calls.iter().map(&reply)).join(&Bytes::from(","));
            [vec!["[".into()], replies, vec!["]".into()]].concat()
        };
        let parts = request.as_array().map_or_else(|| reply(&request), batch);
        Body::from_stream(futures::stream::iter(parts.into_iter().map(Ok::<_, Infallible>))).into_response()
    })
    .await
}

/// The heights of the blocks that it gives of `span`, which must all match their headers.
async fn verified(client: &Client, span: Span) -> Result<Vec<u64>, Error> {
    let blocks = client.blocks(span, Network::of(1)).await?.into_iter();
    Ok(blocks.map(|block| block.unwrap().verify().map_err(|(error, _)| error).unwrap().header.height).collect())
}

#[tokio::test]
async fn a_block_with_over_256_mib_of_receipts_is_fetched_in_parts() {
    let client = Client::new(with_large_receipts(9, 29 << 20).await);
    assert_eq!(verified(&client, Span::single(2)).await, Ok(vec![2]));
}

#[tokio::test]
async fn one_receipt_of_over_256_mib_is_not_kept() {
    let client = Client::new(with_large_receipts(1, 256 << 20).await);
    assert_eq!(verified(&client, Span::single(2)).await, Err(Error::TooLarge));
}

#[tokio::test]
async fn a_batch_that_large_blocks_overfill_gives_its_first_blocks() {
    let client = Client::new(with_large_receipts(1, 4200 << 10).await);
    assert_eq!(verified(&client, Span::new(2, 66)).await, Ok(Vec::from_iter(2..10)));
}
