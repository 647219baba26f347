//! Mainnet's blocks and geth's replies, from the folder that `ETHEREUM_DATA` names.

use crate::endpoint;
use alloy_consensus::{BlockBody, Header, TxEnvelope};
use alloy_primitives::{Log, U64, hex};
use alloy_rlp::{PayloadView, decode_exact};
use chain::{Block, Flaw};
use corvid::body::{self, Event};
use corvid::{Network, Span};
use ethereum_rpc::Client;
use segment::{Decoder, SealError};
use serde_json::{Value, json};
use std::collections::BTreeMap;

fn files(folder: &str) -> Vec<String> {
    let folder = std::path::Path::new(&std::env::var("ETHEREUM_DATA").unwrap()).join(folder);
    folder.read_dir().unwrap().map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap()).collect()
}

fn items(mut rlp: &[u8]) -> Vec<&[u8]> {
    let Ok(PayloadView::List(items)) = alloy_rlp::Header::decode_raw(&mut rlp) else { panic!("it is no list") };
    items
}

/// By number, each block and its receipts as alloy writes them in JSON.
fn mainnet() -> BTreeMap<u64, (Value, Value)> {
    let convert = |file: &String| {
        let part = |name: &str| hex::decode(file.lines().find_map(|line| line.strip_prefix(name)).unwrap()).unwrap();
        let header: Header = decode_exact(part("header: ")).unwrap();
        let mut block = json!(header);
        block["hash"] = json!(header.hash_slow());
        block["transactions"] = json!(decode_exact::<BlockBody<TxEnvelope>>(part("body: ")).unwrap().transactions);
        let receipt = |fields: Vec<&[u8]>| {
            let [kind, status, gas] = [0, 1, 2].map(|nth| decode_exact::<U64>(fields[nth]).unwrap());
            json!({"type": kind, "status": status, "cumulativeGasUsed": gas, "logs": decode_exact::<Vec<Log>>(fields[3]).unwrap()})
        };
        (header.number, (block, items(&part("receipts: ")).into_iter().map(items).map(receipt).collect()))
    };
    files("mainnet").iter().map(convert).collect()
}

fn number(object: &Value) -> u64 {
    serde_json::from_value::<U64>(object["number"].clone()).unwrap().to()
}

async fn fetch(served: (Value, Value)) -> Result<Block, Flaw> {
    fetch_of(1, served).await
}

async fn fetch_of(chain_id: u64, (block, receipts): (Value, Value)) -> Result<Block, Flaw> {
    let span = Span::single(number(&block));
    let result = move |method: &str, _: &Value| match method {
        "eth_getBlockReceipts" => receipts.clone(),
        "eth_getBlockByNumber" => block.clone(),
        _ => Value::Null,
    };
    let url = endpoint(result).await;
    Client::new(url).blocks(span, Network::of(chain_id)).await.unwrap().remove(0).map_err(|unreadable| unreadable.flaw)
}

fn seal(block: &Block) -> Result<segment::Sealed, SealError> {
    segment::seal::<Decoder>(&[block], &[], &[])
}

#[tokio::test]
#[ignore = "needs ETHEREUM_DATA"]
async fn mainnets_blocks_pass_through_sealing_and_back() {
    let mut events = 0;
    for served in mainnet().into_values() {
        let block = fetch(served.clone()).await.unwrap();
        for event in block.events().flatten() {
            assert_eq!(served.0["transactions"][event.tx_index as usize]["hash"], hex::encode_prefixed(event.tx_hash));
        }
        let sealed = seal(&block).unwrap();
        events += sealed.summary.stored_events;
        assert!(
            segment::unseal(&sealed.summary, &sealed.records, &sealed.events, &Default::default()).unwrap().0
                == [block.verify().unwrap()]
        );
    }
    assert_eq!(events, 14_736);
}

#[tokio::test]
#[ignore = "needs ETHEREUM_DATA"]
async fn dropping_or_altering_any_one_log_fails() {
    for served in mainnet().into_values() {
        let block = fetch(served).await.unwrap();
        let events = Vec::from_iter(block.events().flatten());
        // Each trial hashes the whole block, so of one that has 10,041 logs only some are tried.
        for (nth, event) in events.iter().enumerate().step_by(if events.len() > 1000 { 97 } else { 1 }) {
            let (mut dropped, mut counts) = (events.clone(), block.counts.clone());
            dropped.remove(nth);
            dropped[nth..].iter_mut().filter(|it| it.tx_index == event.tx_index).for_each(|it| it.event_index -= 1);
            counts[event.tx_index as usize] -= 1;
            let mut bytes = [&event.contract[..], event.topics.as_flattened(), event.data].concat();
            let at = nth * 31 % bytes.len();
            bytes[at] ^= 1;
            let ((contract, rest), mut altered) = (bytes.split_first_chunk().unwrap(), events.clone());
            let (topics, data) = rest.split_at(size_of_val(event.topics));
            altered[nth] = Event { contract, topics: topics.as_chunks().0, data, ..*event };
            for (events, counts) in [(dropped, counts), (altered, block.counts.clone())] {
                let forged = Block { counts, body: body::encode(&events).into(), ..block.clone() };
                assert!(nth % 50 > 0 || seal(&forged).unwrap_err() == SealError::ReadBack(block.header.height));
                assert!(forged.verify().is_err());
            }
        }
    }
}

#[tokio::test]
#[ignore = "needs ETHEREUM_DATA"]
async fn a_false_transaction_or_an_unknown_format_is_refused_with_its_reason() {
    let served = &mainnet()[&14_764_013];
    let flaw = async |change: fn(&mut Value, &mut Value)| {
        let (mut block, mut receipts) = served.clone();
        change(&mut block, &mut receipts);
        fetch((block, receipts)).await.err()
    };
    let unknown = Some(Flaw::UnknownType { tx_index: 3, kind: 0x7e });
    assert_eq!(flaw(|block, _| block["transactions"][3]["type"] = json!("0x7e")).await, unknown);
    assert_eq!(flaw(|_, receipts| receipts[3]["type"] = json!("0x7e")).await, unknown);
    assert_eq!(flaw(|block, _| block["transactions"][3]["nonce"] = json!("0xabcdef")).await, Some(Flaw::Transactions));
    assert_eq!(flaw(|_, receipts| drop(receipts.as_array_mut().unwrap().pop())).await, Some(Flaw::Receipts));
    assert_eq!(flaw(|block, _| block["receiptsRoot"] = block["stateRoot"].clone()).await, Some(Flaw::Hash));
    let later_fork = |block: &mut Value, _: &mut Value| {
        (block["newRoot"], block["hash"]) = (json!("0x"), block["stateRoot"].clone())
    };
    assert_eq!(flaw(later_fork).await, Some(Flaw::UnknownFields));
    assert_eq!(flaw(|block, _| (block["author"], block["blobGasUsed"]) = (json!([]), json!("0x0"))).await, None);
}

#[tokio::test]
#[ignore = "needs ETHEREUM_DATA"]
async fn geths_replies_of_every_fork_are_read() {
    let results = |folder| {
        let reply =
            |file: &String| serde_json::from_str::<Value>(file.lines().find_map(|line| line.strip_prefix("<< "))?).ok();
        Vec::from_iter(
            files(folder).iter().filter_map(reply).map(|mut it| it["result"].take()).filter(|it| !it.is_null()),
        )
    };
    let mut read = (0, 0);
    for block in results("testchain/eth_getBlockByNumber") {
        let (height, hash) = (number(&block), block["hash"].clone());
        let headers = Client::new(endpoint(move |_, _| block.clone()).await).headers(&[height]).await.unwrap();
        assert_eq!(json!(headers[0].as_ref().unwrap().hash), hash);
        read.0 += 1;
    }
    let chain = std::fs::read(std::env::var("ETHEREUM_DATA").unwrap() + "/testchain/chain.rlp").unwrap();
    let (mut rest, replies) = (&chain[..], results("testchain/eth_getBlockReceipts"));
    while let Ok(whole) = <alloy_consensus::Block<TxEnvelope> as alloy_rlp::Decodable>::decode(&mut rest) {
        let mut block = json!(whole.header);
        (block["hash"], block["transactions"]) = (json!(whole.header.hash_slow()), json!(whole.body.transactions));
        for receipts in replies.iter().filter(|it| it[0]["blockHash"] == block["hash"]) {
            let sealed = seal(&fetch((block.clone(), receipts.clone())).await.unwrap()).unwrap();
            segment::unseal(&sealed.summary, &sealed.records, &sealed.events, &Default::default()).unwrap();
            read.1 += 1;
        }
    }
    assert_eq!(read, (9, 3));
}

#[tokio::test]
#[ignore = "needs ETHEREUM_DATA"]
async fn the_blocks_of_base_and_bnb_chain_pass_through_sealing_and_back() {
    for file in [files("other-chains/base"), files("other-chains/bnb")].concat() {
        let file: Value = serde_json::from_str(&file).unwrap();
        let served = (file["block"].clone(), file["receipts"].clone());
        let block = fetch_of(file["chain_id"].as_u64().unwrap(), served).await.unwrap();
        let logs = file["receipts"].as_array().unwrap().iter().map(|it| it["logs"].as_array().unwrap().len() as u64);
        let sealed = seal(&block).unwrap();
        assert_eq!(sealed.summary.stored_events, logs.sum::<u64>());
        let unsealed = segment::unseal(&sealed.summary, &sealed.records, &sealed.events, &Default::default());
        assert!(unsealed.unwrap().0 == [block.verify().unwrap()]);
    }
}
