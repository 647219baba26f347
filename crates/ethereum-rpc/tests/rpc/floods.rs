//! Replies whose parts would take far more memory than their text.

use crate::{endpoint, serve};
use axum::{Json, response::IntoResponse};
use corvid::{Network, Span};
use ethereum_rpc::{Client, Error};
use serde_json::{Value, json};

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
