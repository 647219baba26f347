//! Ethereum JSON-RPC, so that outside tools can read the chain. Faults apply only at `/ethereum`, which a cluster reads.

use super::{Replica, lies::View, native};
use crate::ethereum::{Twin, Twins};
use crate::{FaultKind, fault::Active, json::Json, tip};
use alloy_primitives::{Bloom, keccak256};
use axum::{
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use corvid::{Address, B256, Block, Height, body::Event};
use futures::{StreamExt, stream};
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
    let active = replica.faults.none();
    reply(replica, active, body).await
}

pub async fn answer_with_faults(State(replica): State<Arc<Replica>>, body: Bytes) -> Response {
    let active = replica.faults.active(tip::now());
    match native::obstruct(&active).await {
        Some(refusal) => refusal,
        None => reply(replica, active, body).await,
    }
}

async fn reply(replica: Arc<Replica>, active: Active, body: Bytes) -> Response {
    let (owner, is_bulk) = (replica.clone(), replica.twins.is_none());
    let reply = replica.run(is_bulk, move || {
        let view = View { canon: &owner.canon, branch: &owner.branch(), active };
        let mut session = Session { replica: &owner, view, out: Json::default(), events_read: 0 };
        session.request(&body);
        (session.out.0, session.view.active)
    });
    match reply.await {
        Ok((json, active)) => {
            native::respond(stream::iter([Ok(vec![json.into()])]).boxed(), &active, "application/json")
        }
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

/// One HTTP request, all of whose calls see one branch.
struct Session<'a> {
    replica: &'a Replica,
    view: View<'a>,
    out: Json,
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
    fn put_failure(&mut self, id: &Value, Failure(code, message): Failure) {
        self.out.put(&json!({"jsonrpc": "2.0", "id": id, "error": {"code": code, "message": message}}).to_string());
    }

    fn request(&mut self, body: &[u8]) {
        match serde_json::from_slice(body) {
            Err(error) => self.put_failure(&Value::Null, Failure(PARSE_ERROR, error.to_string())),
            Ok(Value::Array(calls)) if (1..=MAX_BATCH_CALLS).contains(&calls.len()) => {
                for (index, call) in calls.iter().enumerate() {
                    self.out.put(if index == 0 { "[" } else { "," });
                    self.call(call);
                }
                self.out.put("]");
            }
            Ok(call) => self.call(&call),
        }
    }

    fn call(&mut self, call: &Value) {
        let start = self.out.0.len();
        self.out.put(&format!(r#"{{"jsonrpc":"2.0","id":{},"result":"#, call["id"]));
        match self.result(call) {
            Ok(()) => self.out.put("}"),
            Err(failure) => {
                self.out.0.truncate(start);
                self.put_failure(&call["id"], failure);
            }
        }
    }

    fn result(&mut self, call: &Value) -> Result<(), Failure> {
        let chain_id = self.replica.canon.profile.chain_id;
        let result: Value = match call["method"].as_str() {
            Some("eth_chainId") => quantity(chain_id).into(),
            Some("net_version") => chain_id.to_string().into(),
            Some("eth_blockNumber") => quantity(self.view.served().last()).into(),
            Some("eth_getLogs") => return self.logs(param(call, 0)?),
            Some("eth_getBlockByNumber") => {
                let height = self.height(Some(param(call, 0)?))?;
                return self.block(Some(height), param(call, 1)?);
            }
            Some("eth_getBlockByHash") => return self.block(self.find(param(call, 0)?), param(call, 1)?),
            Some("eth_getBlockReceipts") if let Some(twins) = &self.replica.twins => {
                return self.receipts(twins, param(call, 0)?);
            }
            Some(method) => return Err(Failure(NO_SUCH_METHOD, format!("{method} is not served"))),
            None => {
                let message = format!("send a call with a method, or a batch of 1 to {MAX_BATCH_CALLS}");
                return Err(Failure(INVALID_REQUEST, message));
            }
        };
        self.out.put(&result.to_string());
        Ok(())
    }

    fn height(&self, tag: Option<String>) -> Result<Height, Failure> {
        match tag.as_deref() {
            None | Some("latest" | "pending") => Ok(self.view.served().last()),
            Some("finalized" | "safe") => Ok(self.view.settled()),
            Some("earliest") => Ok(0),
            Some(tag) => (tag.strip_prefix("0x").and_then(|digits| u64::from_str_radix(digits, 16).ok()))
                .ok_or_else(|| Failure(INVALID_PARAMS, format!("{tag} is not a block number or tag"))),
        }
    }

    fn find(&self, hash: B256) -> Option<Height> {
        if let Some(twins) = &self.replica.twins {
            return twins.find(self.view.canon, self.view.branch, hash);
        }
        let recent = || self.view.branch.recent.iter().map(|block| block.header).find(|header| header.hash() == hash);
        let height = self.replica.heights.get(&hash).or_else(|| recent().map(|header| header.height))?;
        let is_on_branch = |&height: &Height| {
            height <= self.view.branch.head().height
                && self.view.branch.header(&self.replica.canon, height).hash() == hash
        };
        Some(height).filter(is_on_branch)
    }

    fn has(&self, height: Height) -> bool {
        self.view.served().contains(height) && !self.view.active.strikes_block(FaultKind::SkipBlock, height)
    }

    fn charge(&mut self, block: &Block) -> Result<(), Failure> {
        if self.out.0.len() > MAX_REPLY_BYTES || self.events_read > MAX_EVENTS_READ {
            return Err(Failure(
                LIMIT_EXCEEDED,
                "query returned too many results: ask for a smaller block range".into(),
            ));
        }
        self.events_read += u64::from(block.header.event_count) + 1;
        Ok(())
    }

    fn twin(&mut self, twins: &Twins, height: Height) -> Result<Arc<Twin>, Failure> {
        let twin = twins.twin(self.view.canon, self.view.branch, height);
        self.charge(&twin.block).map(|()| twin)
    }

    fn read(&mut self, height: Height, parent: Option<B256>) -> Result<(Block, B256), Failure> {
        if let Some(twins) = &self.replica.twins {
            return self.twin(twins, height).map(|twin| (twin.block.clone(), twin.header.hash()));
        }
        let block = self.view.branch.block(&self.replica.canon, height, parent);
        self.charge(&block)?;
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
        if from > to || to > self.view.branch.head().height {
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
        self.out.put("[");
        let mut parent = None;
        for height in from..=to {
            let (block, hash) = self.read(height, parent)?;
            parent = Some(hash);
            let shared = Json::log_start(height, hash, block.header.time / 1000);
            for (log_index, event) in (0..).zip(block.events().flatten()).filter(|(_, event)| matches(event)) {
                self.out.put_log(&shared, log_index, &event);
            }
        }
        self.out.end_list();
        Ok(())
    }

    fn block(&mut self, height: Option<Height>, full: Option<bool>) -> Result<(), Failure> {
        match (height.filter(|&height| self.has(height)), &self.replica.twins) {
            (None, _) => self.out.put("null"),
            (Some(height), Some(twins)) => {
                let twin = self.twin(twins, height)?;
                let mut header = twin.header.inner().clone();
                header.parent_hash[0] ^= u8::from(self.view.active.strikes_block(FaultKind::WrongParent, height));
                twin.put_block(&mut self.out, &header, full == Some(true));
            }
            (Some(height), None) => {
                let (block, hash) = self.read(height, None)?;
                self.out.put(&block_json(&block, hash, full == Some(true)).to_string());
            }
        }
        Ok(())
    }

    fn receipts(&mut self, twins: &Twins, name: String) -> Result<(), Failure> {
        let height = name.parse().map_or_else(|_| self.height(Some(name)).map(Some), |hash| Ok(self.find(hash)))?;
        let twin = height.filter(|&height| self.has(height)).map(|height| self.twin(twins, height)).transpose()?;
        match twin.as_ref().and_then(|twin| Some((twin, self.view.block(twin.block.clone())?))) {
            Some((twin, served)) => twin.put_receipts(&mut self.out, &served),
            None => self.out.put("null"),
        }
        Ok(())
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
