//! A client of Corvid's JSON-RPC and control calls.

use anyhow::{Context, Result, bail, ensure};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Value, json};
use std::ops::RangeInclusive;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(120);

/// Where an event stands in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub block: u64,
    pub tx_index: u64,
    pub event_index: u64,
}

impl Position {
    /// What a failed receipts root names.
    pub fn whole_block(block: u64) -> Self {
        Self { block, tx_index: u64::MAX, event_index: u64::MAX }
    }
}

/// Bytes, written as `0x` hex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hex(pub Vec<u8>);

impl<'de> Deserialize<'de> for Hex {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        const_hex::decode(<&str>::deserialize(input)?).map(Hex).map_err(D::Error::custom)
    }
}

fn quantity<'de, D: Deserializer<'de>>(input: D) -> Result<u64, D::Error> {
    u64::from_str_radix(<&str>::deserialize(input)?.trim_start_matches("0x"), 16).map_err(D::Error::custom)
}

#[derive(Clone, Debug, Deserialize)]
pub struct Block {
    #[serde(deserialize_with = "quantity")]
    pub number: u64,
    pub hash: String,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Log {
    #[serde(deserialize_with = "quantity")]
    pub block_number: u64,
    #[serde(deserialize_with = "quantity")]
    pub transaction_index: u64,
    /// Counts through the transaction. JSON-RPC does not give it, so [`Rpc::logs`] works it out.
    #[serde(skip)]
    pub event_index: u64,
    pub transaction_hash: Hex,
    pub address: Hex,
    pub topics: Vec<Hex>,
    pub data: Hex,
}

impl Log {
    pub fn position(&self) -> Position {
        Position { block: self.block_number, tx_index: self.transaction_index, event_index: self.event_index }
    }
}

/// The error of a reply that would be too large.
const LIMIT_EXCEEDED: i64 = -32005;

#[derive(Deserialize)]
struct Reply<T> {
    result: Option<T>,
    error: Option<Value>,
}

impl<T> Reply<T> {
    fn into_result(self) -> Result<T> {
        match self.error {
            Some(error) => bail!("Corvid refused: {error}"),
            None => self.result.context("Corvid has no such block"),
        }
    }
}

/// One Corvid replica.
#[derive(Clone, Debug)]
pub struct Rpc {
    url: String,
    http: reqwest::Client,
}

impl Rpc {
    pub fn new(url: &str) -> Result<Self> {
        Ok(Self { url: url.trim_end_matches('/').into(), http: reqwest::Client::builder().no_proxy().build()? })
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// The settled tip.
    pub async fn settled(&self) -> Result<u64> {
        Ok(self.block("finalized").await?.number)
    }

    pub async fn head(&self) -> Result<Block> {
        self.block("latest").await
    }

    pub async fn blocks(&self, heights: RangeInclusive<u64>) -> Result<Vec<Block>> {
        let calls = heights.map(|height| call("eth_getBlockByNumber", json!([format!("{height:#x}"), false])));
        let replies: Vec<Reply<Block>> = parse(&self.post("rpc", &calls.collect()).await?)?;
        replies.into_iter().map(Reply::into_result).collect()
    }

    /// The events of these blocks, in chain order.
    pub async fn logs(&self, heights: RangeInclusive<u64>) -> Result<Vec<Log>> {
        let filter =
            json!({"fromBlock": format!("{:#x}", heights.start()), "toBlock": format!("{:#x}", heights.end())});
        let reply = self.post("rpc", &call("eth_getLogs", json!([filter]))).await?;
        let reply = tokio::task::spawn_blocking(move || parse::<Reply<Vec<Log>>>(&reply)).await??;
        let (first, last) = heights.into_inner();
        if first < last && reply.error.as_ref().is_some_and(|error| error["code"] == LIMIT_EXCEEDED) {
            let mut logs = Box::pin(self.logs(first..=first.midpoint(last))).await?;
            logs.extend(Box::pin(self.logs(first.midpoint(last) + 1..=last)).await?);
            return Ok(logs);
        }
        let mut logs = reply.into_result()?;
        let same_tx = |a: &Log, b: &Log| (a.block_number, a.transaction_index) == (b.block_number, b.transaction_index);
        for transaction in logs.chunk_by_mut(same_tx) {
            transaction.iter_mut().zip(0..).for_each(|(log, index)| log.event_index = index);
        }
        Ok(logs)
    }

    /// Seconds since a recent checkpoint was published, by the source's own clock.
    pub async fn age_of_checkpoint(&self, block: u64) -> Result<f64> {
        let state = self.state().await?;
        let checkpoint = state["checkpoints"].as_array().into_iter().flatten().find(|each| each["block"] == block);
        let times = state["now_ms"].as_f64().zip(checkpoint.and_then(|checkpoint| checkpoint["published_ms"].as_f64()));
        times.map(|(now, published)| (now - published) / 1e3).context("Corvid does not list that checkpoint")
    }

    pub async fn has_faults(&self) -> Result<bool> {
        Ok(!self.state().await?["faults"][0].is_null())
    }

    pub async fn control(&self, name: &str, body: &impl Serialize) -> Result<()> {
        self.post(&format!("control/{name}"), &serde_json::to_value(body)?).await.map(drop)
    }

    async fn state(&self) -> Result<Value> {
        let reply = self.http.get(format!("{}/control/state", self.url)).timeout(TIMEOUT).send().await?;
        Ok(reply.error_for_status()?.json().await?)
    }

    async fn block(&self, tag: &str) -> Result<Block> {
        parse::<Reply<Block>>(&self.post("rpc", &call("eth_getBlockByNumber", json!([tag, false]))).await?)?
            .into_result()
    }

    async fn post(&self, path: &str, body: &Value) -> Result<Vec<u8>> {
        let reply = self.http.post(format!("{}/{path}", self.url)).json(body).timeout(TIMEOUT).send().await?;
        let (status, bytes) = (reply.status(), reply.bytes().await?);
        ensure!(status.is_success(), "Corvid's /{path} replied {status}: {}", String::from_utf8_lossy(&bytes));
        Ok(bytes.into())
    }
}

fn call(method: &str, params: Value) -> Value {
    json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
}

fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    serde_json::from_slice(bytes).context("Corvid's reply is not the JSON-RPC that was expected")
}
