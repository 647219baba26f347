//! What the finality signer signs.

use crate::{answer, endpoint, listen, serve};
use alloy_primitives::U64;
use axum::{Json, Router, body::Body, http::StatusCode, response::IntoResponse, routing::post};
use corvid::B256;
use ethereum_rpc::signer::{Key, Signer, SignerError, Signers};
use ethereum_rpc::{Client, Error, Url};
use futures::{FutureExt, StreamExt, stream};
use serde_json::{Value, json};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const KEY: Key = Key { chain_id: 5, quorum: 1, secret: B256::repeat_byte(7) };

/// An endpoint's chain ID, its finalized block, and the byte that all its hashes begin with.
type Witness = (u64, u64, u8);

/// A block of the history whose hashes begin with `byte`.
fn block(number: u64, byte: u8) -> Value {
    json!({"number": U64::from(number), "hash": hash(number, byte), "parentHash": hash(number.wrapping_sub(1), byte)})
}

fn hash(number: u64, byte: u8) -> B256 {
    B256::right_padding_from(&[&[byte][..], &number.to_be_bytes()].concat())
}

/// The block that a call names.
fn asked(params: &Value, finalized: u64) -> u64 {
    serde_json::from_value::<U64>(params[0].clone()).map_or(finalized, |number| number.to())
}

async fn signer(endpoints: &[Url]) -> Signers {
    let (listener, url) = listen().await;
    tokio::spawn(Signer::new(KEY, endpoints).unwrap().serve(listener));
    Signers::new([url])
}

async fn witness((chain_id, finalized, byte): Witness) -> Url {
    let result = move |method: &str, params: &Value| match method {
        "eth_chainId" => json!(U64::from(chain_id)),
        _ => block(asked(params, finalized), byte),
    };
    endpoint(result).await
}

/// The height of the newest checkpoint, and the byte of its hash.
async fn newest(witnesses: &[Witness]) -> Result<Option<(u64, u8)>, SignerError> {
    let mut urls = Vec::new();
    for &each in witnesses {
        urls.push(witness(each).await);
    }
    let signers = signer(&urls).await;
    assert!(signers.rule().await?.is_signed_by(&KEY.chain()));
    assert_eq!([signers.at(&KEY.chain(), 100).await?, signers.at(&KEY.chain(), 6399).await?], [None, None]);
    let newest = signers.newest(&KEY.chain()).await?.map(|it| it.checkpoint);
    Ok(newest.inspect(|it| assert!(it.is_signed_by(&KEY.chain()))).map(|it| (it.height, it.hash[0])))
}

#[tokio::test]
async fn only_what_most_endpoints_call_finalized_is_signed() {
    assert_eq!(newest(&[(5, 62, 1)]).await, Ok(None));
    assert_eq!(newest(&[(5, 190, 1)]).await, Ok(Some((127, 1))));
    assert_eq!(newest(&[(5, 9000, 1), (5, 130, 1)]).await, Ok(Some((127, 1))), "one runs ahead");
    assert_eq!(newest(&[(5, 9000, 2), (5, 191, 1), (5, 200, 1)]).await, Ok(Some((191, 1))), "a liar is outvoted");
    assert_eq!(newest(&[(5, 190, 1), (5, 190, 2)]).await, Err(SignerError::NoQuorum));
    assert_eq!(newest(&[(5, 190, 1), (6, 190, 1)]).await, Err(SignerError::NoQuorum), "one is of another chain");
}

#[tokio::test]
async fn an_endpoint_counts_once_and_a_key_keeps_its_quorum() {
    let (_listener, url) = listen().await;
    assert!(Signer::new(KEY, &[url.clone(), url.clone()]).is_err());
    assert!(Signer::new(Key { quorum: 2, ..KEY }, &[url]).is_err());
}

/// The calls of one batch may reach different nodes, of which one is stuck on a fork.
#[tokio::test]
async fn an_orphan_from_another_node_behind_one_endpoint_is_not_signed() {
    for finalized in [140, 1000, 20_000] {
        let calls = AtomicU64::new(0);
        let balancer = endpoint(move |method, params| match (method, asked(params, finalized)) {
            ("eth_chainId", _) => json!(U64::from(KEY.chain_id)),
            (_, number @ 126..=128) if calls.fetch_add(1, Relaxed) % 4 != 3 => block(number, 2),
            (_, number) => block(number, 1),
        });
        let signers = signer(&[balancer.await]).await;
        for _ in 0..4 {
            assert_eq!(signers.at(&KEY.chain(), 127).await.unwrap().unwrap().hash, hash(127, 1), "below {finalized}");
        }
    }
}

#[tokio::test]
async fn an_endpoint_that_names_no_finalized_block_is_not_taken_for_a_young_chain() {
    let url = endpoint(|method, _| if method == "eth_chainId" { json!(U64::from(KEY.chain_id)) } else { Value::Null });
    assert_eq!(signer(&[url.await]).await.newest(&KEY.chain()).await, Err(SignerError::NoQuorum));
}

#[tokio::test]
async fn a_lower_checkpoint_is_signed_if_only_a_liar_is_level_with_the_first_endpoint() {
    assert_eq!(newest(&[(5, 200, 1), (5, 130, 1), (5, 200, 2)]).await, Ok(Some((127, 1))));
}

#[tokio::test]
async fn a_vote_goes_on_after_its_caller_has_given_up() {
    let (listener, url) = listen().await;
    let slowly = async |Json(request): Json<Value>| {
        sleep(Duration::from_millis(300)).await;
        Json(answer(&request, &|method, params| match method {
            "eth_chainId" => json!(U64::from(KEY.chain_id)),
            _ => block(asked(params, 700), 1),
        }))
    };
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(slowly))).into_future());
    let signers = signer(&[url]).await;
    for _ in 0..300 {
        if let Ok(signed) = timeout(Duration::from_millis(200), signers.at(&KEY.chain(), 63)).await {
            return assert_eq!(signed.unwrap().unwrap().hash, hash(63, 1));
        }
    }
    panic!("it was never signed");
}

#[tokio::test]
async fn a_reply_that_only_drips_counts_as_silence() {
    let (listener, url) = listen().await;
    let space = |()| sleep(Duration::from_millis(500)).map(|()| Ok::<_, std::io::Error>(" "));
    let drip = move || async move { Body::from_stream(stream::repeat(()).then(space)) };
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(drip))).into_future());
    assert_eq!(timeout(Duration::from_secs(60), Client::new(url).chain_id()).await, Ok(Err(Error::Silent)));
}

#[tokio::test]
async fn an_endpoint_that_takes_no_batches_and_fails_now_and_then_is_enough() {
    let requests = AtomicU64::new(0);
    let url = serve(move |request| match request.is_array() || requests.fetch_add(1, Relaxed) % 10 == 9 {
        true => StatusCode::BAD_GATEWAY.into_response(),
        false => Json(answer(&request, &|method, params| match method {
            "eth_chainId" => json!(U64::from(KEY.chain_id)),
            _ => block(asked(params, 330), 1),
        }))
        .into_response(),
    });
    assert_eq!(signer(&[url.await]).await.at(&KEY.chain(), 63).await.unwrap().unwrap().hash, hash(63, 1));
}

#[tokio::test]
async fn an_old_block_of_a_long_fork_behind_one_endpoint_is_not_signed() {
    let calls = AtomicU64::new(0);
    let balancer = endpoint(move |method, params| match (method, asked(params, 20_000)) {
        ("eth_chainId", _) => json!(U64::from(KEY.chain_id)),
        (_, number @ 100..5000) if calls.fetch_add(1, Relaxed) % 4 != 3 => block(number, 2),
        (_, number) => block(number, 1),
    });
    assert_eq!(signed_in_the_end(balancer.await, 127).await, hash(127, 1));
}

/// A vote on thousands of headers may outlast its first callers.
async fn signed_in_the_end(endpoint: Url, height: u64) -> B256 {
    let signers = signer(&[endpoint]).await;
    for _ in 0..30 {
        if let Ok(signed) = signers.at(&KEY.chain(), height).await {
            return signed.unwrap().hash;
        }
    }
    panic!("it was never signed");
}

/// An endpoint with 200 finalized blocks, of which it serves those from `lowest` on. `nonce` tells histories apart.
async fn history(nonce: u64, lowest: u64) -> Url {
    let (mut blocks, mut parent_hash) = (Vec::new(), B256::ZERO);
    for number in 0..=200 {
        let header = alloy_consensus::Header { number, parent_hash, nonce: nonce.into(), ..Default::default() };
        parent_hash = header.hash_slow();
        blocks.push(json!(header));
        blocks[number as usize]["hash"] = json!(parent_hash);
    }
    let result = move |method: &str, params: &Value| match (method, asked(params, 200)) {
        ("eth_chainId", _) => json!(U64::from(KEY.chain_id)),
        (_, number) => json!(blocks.get(number as usize).filter(|_| number >= lowest)),
    };
    endpoint(result).await
}

#[tokio::test]
async fn headers_that_are_brought_count_only_if_they_lead_from_the_finalized_block() {
    let (signers, chain) = (signer(&[history(1, 150).await]).await, &KEY.chain());
    let (whole, other) = (Client::new(history(1, 0).await), Client::new(history(2, 0).await));
    assert_eq!(signers.at_with_headers(chain, 63, &other).await, Err(SignerError::NoHeaders));
    assert_eq!(signers.at(chain, 63).await, Err(SignerError::NoQuorum));
    let signed = signers.at_with_headers(chain, 63, &whole).await.unwrap().unwrap();
    assert_eq!(signed.hash, whole.headers(&[63]).await.unwrap().remove(0).unwrap().hash);
}

#[tokio::test]
async fn an_endpoint_that_is_stuck_does_not_hide_that_another_fails() {
    await_missed_quorum(&[witness((5, 300, 1)).await, witness((6, 300, 1)).await, witness((5, 70, 1)).await]).await;
}

#[tokio::test]
async fn one_of_two_endpoints_that_is_stuck_is_reported() {
    await_missed_quorum(&[witness((5, 300, 1)).await, witness((5, 70, 1)).await]).await;
}

async fn await_missed_quorum(endpoints: &[Url]) {
    let signers = signer(endpoints).await;
    let is_missed = || async { signers.newest(&KEY.chain()).await.unwrap().unwrap().no_quorum_above.is_some() };
    assert!(comes_true(is_missed).await, "block 63 passes for the newest that is finalized");
}

/// The balancer sends every call for an old block to a node that has followed an abandoned fork for 4,900 blocks.
#[tokio::test]
async fn outside_the_fault_model_a_long_fork_is_signed_if_the_endpoint_serves_nothing_else_there() {
    let balancer = endpoint(|method, params| match (method, asked(params, 20_000)) {
        ("eth_chainId", _) => json!(U64::from(KEY.chain_id)),
        (_, number @ 100..5000) => block(number, 2),
        (_, number) => block(number, 1),
    });
    assert_eq!(signed_in_the_end(balancer.await, 127).await, hash(127, 2));
}

#[tokio::test]
async fn outside_the_fault_model_most_endpoints_can_have_a_false_block_signed() {
    assert_eq!(newest(&[(5, 190, 1), (5, 190, 2), (5, 190, 2)]).await, Ok(Some((127, 2))));
}

#[tokio::test]
async fn a_signer_that_stopped_on_another_history_does_not_hide_the_endpoints() {
    let [stopped, live] = [witness((5, 300, 1)).await, witness((5, 300, 2)).await];
    let mut urls = Vec::new();
    for node in [stopped, live.clone()] {
        let (listener, url) = listen().await;
        tokio::spawn(Signer::new(KEY, &[node]).unwrap().serve(listener));
        urls.push(url);
    }
    let (signers, chain) = (Signers::new(urls), &KEY.chain());
    let mut histories = std::collections::BTreeSet::new();
    for _ in 0..64 {
        histories.extend(signers.newest(chain).await.ok().flatten().map(|it| it.checkpoint.hash[0]));
    }
    let signed = signers.at_with_headers(chain, 127, &Client::new(live)).await.unwrap().unwrap();
    assert_eq!((signed.hash, histories), (hash(127, 2), [1, 2].into()));
}

#[tokio::test]
async fn a_silent_spare_signer_is_only_probed() {
    check_only_probed(Duration::from_secs(3600)).await;
}

#[tokio::test]
async fn so_is_one_whose_proxy_gives_up_on_it() {
    check_only_probed(Duration::from_secs(2)).await;
}

async fn check_only_probed(silence: Duration) {
    let ([(listener, sound), (hanging, spare)], chain) = ([listen().await, listen().await], &KEY.chain());
    tokio::spawn(Signer::new(KEY, &[history(1, 150).await]).unwrap().serve(listener));
    let (note, paths) = std::sync::mpsc::channel();
    let hang = move |uri: axum::http::Uri| {
        note.send(uri.path().to_owned()).ok();
        sleep(silence).map(|()| StatusCode::GATEWAY_TIMEOUT)
    };
    tokio::spawn(axum::serve(hanging, Router::new().fallback(hang)).into_future());
    let (signers, whole) = (Signers::new([sound, spare]), Client::new(history(1, 0).await));
    signers.newest(chain).await.ok();
    let signed = || async { signers.at_with_headers(chain, 63, &whole).await.is_ok_and(|it| it.is_some()) };
    assert!(comes_true(signed).await, "block 63 is not signed");
    assert_eq!(paths.try_iter().find(|path| path != "/v1/checkpoints/newest"), None);
}

#[tokio::test]
async fn a_signer_that_was_silent_is_heard_again_beside_a_stale_one() {
    let ([(listener, stale), (paused, spare)], chain) = ([listen().await, listen().await], &KEY.chain());
    tokio::spawn(Signer::new(KEY, &[witness((5, 70, 1)).await]).unwrap().serve(listener));
    let signers = Signers::new([stale, spare]);
    let is_at = async |height| matches!(signers.newest(chain).await, Ok(Some(it)) if it.checkpoint.height == height);
    assert!(comes_true(|| is_at(63)).await);
    tokio::spawn(Signer::new(KEY, &[witness((5, 300, 1)).await]).unwrap().serve(paused));
    assert!(comes_true(|| is_at(255)).await);
}

async fn comes_true<F: Future<Output = bool>>(condition: impl Fn() -> F) -> bool {
    for _ in 0..600 {
        if condition().await {
            return true;
        }
        sleep(Duration::from_millis(100)).await;
    }
    false
}
