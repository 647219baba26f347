//! What the finality signer signs.

use crate::{endpoint, listen};
use alloy_primitives::U64;
use corvid::B256;
use ethereum_rpc::signer::{Key, Signer, SignerError, Signers};
use serde_json::json;

const KEY: Key = Key { chain_id: 5, quorum: 1, secret: B256::repeat_byte(7) };

/// An endpoint's chain ID, its finalized block, and the byte that all its hashes are made of.
type Witness = (u64, u64, u8);

/// The height of the newest checkpoint, and the byte of its hash.
async fn newest(witnesses: &[Witness]) -> Result<Option<(u64, u8)>, SignerError> {
    let mut urls = Vec::new();
    for &(chain_id, finalized, byte) in witnesses {
        let serving = endpoint(move |method, params| match method {
            "eth_chainId" => json!(U64::from(chain_id)),
            _ if params[0] == "finalized" => json!({"number": U64::from(finalized), "hash": B256::repeat_byte(byte)}),
            _ => json!({"number": params[0], "hash": B256::repeat_byte(byte)}),
        });
        urls.push(serving.await);
    }
    let (listener, url) = listen().await;
    tokio::spawn(Signer::new(KEY, &urls).unwrap().serve(listener));
    let signers = Signers::new([url]);
    assert!(signers.rule().await?.is_signed_by(&KEY.chain()));
    assert_eq!([signers.at(100).await?, signers.at(6399).await?], [None, None]);
    let newest = signers.newest().await?;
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
