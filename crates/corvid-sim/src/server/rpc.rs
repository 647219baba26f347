//! Ethereum JSON-RPC, so that outside tools can read the chain. Faults do not apply here.

use super::Replica;
use crate::tip::Branch;
use alloy_primitives::{Bloom, hex, keccak256};
use axum::{
    extract::State,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use corvid::{Address, B256, Block, Height, body::Event};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::{collections::HashSet, hash::Hash, sync::Arc};

/// A reply is built in memory. This holds about 400,000 logs.
const MAX_REPLY_BYTES: usize = 256 << 20;
/// The events and blocks that one request may read, which keeps it from holding a core for more than seconds.
const MAX_EVENTS_READ: u64 = 50_000_000;
const MAX_BATCH_CALLS: usize = 1000;

const PARSE_ERROR: i32 = -32700;
const INVALID_REQUEST: i32 = -32600;
const NO_SUCH_METHOD: i32 = -32601;
const INVALID_PARAMS: i32 = -32602;
const LIMIT_EXCEEDED: i32 = -32005;

struct Failure(i32, String);

#[derive(Deserialize)]
#[serde(untagged)]
enum OneOrMany<T> {
    One(T),
    Many(Vec<T>),
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Filter {
    from_block: Option<String>,
    to_block: Option<String>,
    block_hash: Option<B256>,
    address: Option<OneOrMany<Address>>,
    topics: Option<Vec<Option<OneOrMany<B256>>>>,
}

/// The values that a filter allows in one place. None at all means any.
fn allowed<T: Eq + Hash>(choice: Option<OneOrMany<T>>) -> HashSet<T> {
    match choice {
        None => HashSet::new(),
        Some(OneOrMany::One(value)) => HashSet::from([value]),
        Some(OneOrMany::Many(values)) => values.into_iter().collect(),
    }
}

pub async fn answer(State(replica): State<Arc<Replica>>, body: Bytes) -> Response {
    let owner = replica.clone();
    let reply = replica.run(true, move || {
        let mut session = Session { replica: &owner, branch: owner.branch(), out: Vec::new(), events_read: 0 };
        session.request(&body);
        session.out
    });
    match reply.await {
        Ok(json) => ([(header::CONTENT_TYPE, "application/json")], json).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

/// One HTTP request, all of whose calls see one branch.
struct Session<'a> {
    replica: &'a Replica,
    branch: Arc<Branch>,
    out: Vec<u8>,
    events_read: u64,
}

fn param<T: DeserializeOwned>(call: &Value, index: usize) -> Result<T, Failure> {
    T::deserialize(&call["params"][index])
        .map_err(|error| Failure(INVALID_PARAMS, format!("parameter {index}: {error}")))
}

fn quantity(number: impl Into<u64>) -> String {
    format!("{:#x}", number.into())
}

impl Session<'_> {
    fn put(&mut self, text: &str) {
        self.out.extend_from_slice(text.as_bytes());
    }

    fn put_hex(&mut self, before: &str, bytes: &[u8]) {
        self.put(before);
        let start = self.out.len();
        self.out.resize(start + 2 * bytes.len(), 0);
        hex::encode_to_slice(bytes, &mut self.out[start..]).expect("room was just made");
    }

    fn put_quantity(&mut self, before: &str, number: u32) {
        self.put(before);
        let digits = (0..=number.max(1).ilog2() / 4).rev();
        self.out.extend(digits.map(|digit| b"0123456789abcdef"[(number >> (4 * digit) & 15) as usize]));
    }

    fn put_failure(&mut self, id: &Value, Failure(code, message): Failure) {
        self.put(&json!({"jsonrpc": "2.0", "id": id, "error": {"code": code, "message": message}}).to_string());
    }

    fn request(&mut self, body: &[u8]) {
        match serde_json::from_slice(body) {
            Err(error) => self.put_failure(&Value::Null, Failure(PARSE_ERROR, error.to_string())),
            Ok(Value::Array(calls)) if (1..=MAX_BATCH_CALLS).contains(&calls.len()) => {
                for (index, call) in calls.iter().enumerate() {
                    self.put(if index == 0 { "[" } else { "," });
                    self.call(call);
                }
                self.put("]");
            }
            Ok(call) => self.call(&call),
        }
    }

    fn call(&mut self, call: &Value) {
        let start = self.out.len();
        self.put(&format!(r#"{{"jsonrpc":"2.0","id":{},"result":"#, call["id"]));
        match self.result(call) {
            Ok(()) => self.put("}"),
            Err(failure) => {
                self.out.truncate(start);
                self.put_failure(&call["id"], failure);
            }
        }
    }

    fn result(&mut self, call: &Value) -> Result<(), Failure> {
        let chain_id = self.replica.canon.profile.chain_id;
        let result = match call["method"].as_str() {
            Some("eth_chainId") => quantity(chain_id).into(),
            Some("net_version") => chain_id.to_string().into(),
            Some("eth_blockNumber") => quantity(self.branch.head().height).into(),
            Some("eth_getLogs") => return self.logs(param(call, 0)?),
            Some("eth_getBlockByNumber") => {
                let height = self.height(Some(param(call, 0)?))?;
                self.block(Some(height).filter(|&height| height <= self.branch.head().height), param(call, 1)?)?
            }
            Some("eth_getBlockByHash") => self.block(self.find(param(call, 0)?), param(call, 1)?)?,
            Some(method) => return Err(Failure(NO_SUCH_METHOD, format!("{method} is not served"))),
            None => {
                let message = format!("send a call with a method, or a batch of 1 to {MAX_BATCH_CALLS}");
                return Err(Failure(INVALID_REQUEST, message));
            }
        };
        self.put(&result.to_string());
        Ok(())
    }

    fn height(&self, tag: Option<String>) -> Result<Height, Failure> {
        match tag.as_deref() {
            None | Some("latest" | "pending") => Ok(self.branch.head().height),
            Some("finalized" | "safe") => Ok(self.branch.settled.height),
            Some("earliest") => Ok(0),
            Some(tag) => (tag.strip_prefix("0x").and_then(|digits| u64::from_str_radix(digits, 16).ok()))
                .ok_or_else(|| Failure(INVALID_PARAMS, format!("{tag} is not a block number or tag"))),
        }
    }

    fn find(&self, hash: B256) -> Option<Height> {
        let recent = || self.branch.recent.iter().map(|block| block.header).find(|header| header.hash() == hash);
        let height = self.replica.heights.get(&hash).or_else(|| recent().map(|header| header.height))?;
        let is_on_branch = |&height: &Height| {
            height <= self.branch.head().height && self.branch.header(&self.replica.canon, height).hash() == hash
        };
        Some(height).filter(is_on_branch)
    }

    fn read(&mut self, height: Height, parent: Option<B256>) -> Result<(Block, B256), Failure> {
        if self.out.len() > MAX_REPLY_BYTES || self.events_read > MAX_EVENTS_READ {
            return Err(Failure(
                LIMIT_EXCEEDED,
                "query returned too many results: ask for a smaller block range".into(),
            ));
        }
        let block = self.branch.block(&self.replica.canon, height, parent);
        self.events_read += u64::from(block.header.event_count) + 1;
        let hash = block.header.hash();
        self.replica.heights.insert(hash, height);
        Ok((block, hash))
    }

    fn logs(&mut self, filter: Filter) -> Result<(), Failure> {
        let (from, to) = match filter.block_hash {
            Some(hash) => (self.find(hash).map(|height| (height, height)))
                .ok_or_else(|| Failure(INVALID_PARAMS, format!("unknown block {hash}")))?,
            None => (self.height(filter.from_block)?, self.height(filter.to_block)?),
        };
        if from > to || to > self.branch.head().height {
            return Err(Failure(INVALID_PARAMS, "the block range is reversed or passes the head".into()));
        }
        let contracts = allowed(filter.address);
        let topics: Vec<_> = filter.topics.into_iter().flatten().map(allowed).collect();
        let matches = |event: &Event| {
            let topic_fits = |(index, allowed): (usize, &HashSet<B256>)| {
                allowed.is_empty() || event.topics.get(index).is_some_and(|topic| allowed.contains(&B256::from(topic)))
            };
            (contracts.is_empty() || contracts.contains(&Address::from(event.contract)))
                && topics.iter().enumerate().all(topic_fits)
        };
        self.put("[");
        let mut parent = None;
        for height in from..=to {
            let (block, hash) = self.read(height, parent)?;
            parent = Some(hash);
            let seconds = block.header.time / 1000;
            let shared = format!(
                r#"{{"blockNumber":"{height:#x}","blockHash":"{hash}","blockTimestamp":"{seconds:#x}","removed":false"#
            );
            for (log_index, event) in (0..).zip(block.events().flatten()).filter(|(_, event)| matches(event)) {
                self.put_log(&shared, log_index, &event);
            }
        }
        self.out.pop_if(|last| *last == b',');
        self.put("]");
        Ok(())
    }

    /// Written by hand because a tree of values costs several times what generating the log did.
    fn put_log(&mut self, shared: &str, log_index: u32, event: &Event<'_>) {
        self.put(shared);
        self.put_quantity(r#","logIndex":"0x"#, log_index);
        self.put_quantity(r#"","transactionIndex":"0x"#, event.tx_index);
        self.put_hex(r#"","transactionHash":"0x"#, event.tx_hash);
        self.put_hex(r#"","address":"0x"#, event.contract);
        self.put_hex(r#"","data":"0x"#, event.data);
        self.put(r#"","topics":["#);
        for (index, topic) in event.topics.iter().enumerate() {
            self.put_hex(if index == 0 { r#""0x"# } else { r#","0x"# }, topic);
            self.put("\"");
        }
        self.put("]},");
    }

    fn block(&mut self, height: Option<Height>, full: Option<bool>) -> Result<Value, Failure> {
        let Some(height) = height else { return Ok(Value::Null) };
        let (block, hash) = self.read(height, None)?;
        Ok(block_json(&block, hash, full == Some(true)))
    }
}

/// Fields that Corvid lacks are zero, but present, since clients' parsers require them.
fn block_json(block: &Block, hash: B256, full: bool) -> Value {
    let header = &block.header;
    let mut events = block.events().flatten().filter(|event| event.event_index == 0).peekable();
    let transaction = |tx_index: u32| {
        // The chain commits to no hash for a silent transaction, so one is made up from the block's.
        let silent = || corvid::Header::hash_content(&[hash.as_slice(), &tx_index.to_le_bytes()].concat());
        let first = events.next_if(|event| event.tx_index == tx_index);
        let tx_hash = first.map_or_else(silent, |event| event.tx_hash.into());
        if !full {
            return json!(tx_hash);
        }
        json!({
            "hash": tx_hash, "transactionIndex": quantity(tx_index), "blockNumber": quantity(header.height),
            "blockHash": hash, "from": Address::from_word(tx_hash), "to": first.map(|event| Address::from(event.contract)),
            "chainId": quantity(header.chain_id), "type": "0x0", "nonce": "0x0", "value": "0x0", "gas": "0x0",
            "gasPrice": "0x0", "input": "0x", "v": "0x1b", "r": "0x1", "s": "0x1",
        })
    };
    // A bloom filter may claim too much, and a true one would cost a Keccak hash for each address and topic.
    let bloom = Bloom::repeat_byte(if header.event_count == 0 { 0 } else { 0xff });
    let mut json = json!({
        "number": quantity(header.height), "hash": hash, "parentHash": header.parent,
        "timestamp": quantity(header.time / 1000), "logsBloom": bloom, "receiptsRoot": header.content_hash,
        "transactionsRoot": header.counts_hash, "stateRoot": B256::ZERO, "mixHash": B256::ZERO,
        "sha3Uncles": keccak256([0xc0]), "uncles": [], "miner": Address::ZERO, "nonce": "0x0000000000000000",
        "difficulty": "0x0", "totalDifficulty": "0x0", "extraData": "0x", "size": quantity(block.body.len() as u64),
        "gasLimit": "0x0", "gasUsed": "0x0", "baseFeePerGas": "0x0",
    });
    json["transactions"] = (0..header.tx_count).map(transaction).collect();
    json
}
