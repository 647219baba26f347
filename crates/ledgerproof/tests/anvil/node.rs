//! A real anvil with a token on it, and proxies that stand before it.

use anyhow::{Context, Result, ensure};
use axum::{Json, Router, http::StatusCode};
use harness::chain::Site;
use harness::process::Process;
use harness::wait::until;
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::sync::Arc;

/// anvil's first account.
pub const SENDER: &str = "0xf39fd6e51aad88f6f4ce6ab8827279cfffb92266";

/// A token with `balanceOf`. Any other call is four words: a sender, a recipient, an amount, and whether to emit nothing.
const TOKEN: [&str; 8] = [
    // Returns the rest as the contract's code.
    "606680600b6000396000f3",
    // Jumps to the last part if the call has 36 bytes.
    "36602414605957",
    // Debits the sender and credits the recipient.
    "604035600035540360003555",
    "604035602035540160203555",
    // Emits a Transfer, unless the fourth word is set.
    "6060356057576040356000526020356000357f",
    "ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef",
    "60206000a35b00",
    // Returns a balance.
    "5b6004355460005260206000f3",
];

pub fn wallet(number: u64) -> String {
    format!("{:#042x}", number << 32)
}

pub fn quantity(value: &Value) -> Result<u64> {
    Ok(u64::from_str_radix(value.as_str().context("no number")?.trim_start_matches("0x"), 16)?)
}

/// The transaction that moves an amount between two numbered wallets.
pub fn transfer(token: &str, [from, to]: [u64; 2], amount: u64, is_silent: bool) -> Value {
    let words = [from << 32, to << 32, amount, is_silent.into()].map(|word| format!("{word:064x}"));
    json!({"to": token, "data": format!("0x{}", words.concat())})
}

async fn post(url: &str, request: &Value) -> Result<Value> {
    Ok(reqwest::Client::builder().no_proxy().build()?.post(url).json(request).send().await?.json().await?)
}

/// The options of a chain whose last eight blocks are not finalized.
pub const ETHEREUM: &str = "--slots-in-an-epoch 4 --hardfork prague";

/// It mines only when told to.
pub struct Anvil {
    pub url: String,
    _process: Process,
}

impl Anvil {
    pub async fn start(site: &Site, port: u16, options: &str) -> Result<Self> {
        let line = format!("anvil --host 127.0.0.1 --port {port} --no-mining --silent {options}");
        let process = Process::new(&site.family, line.split(' ').map(String::from).collect(), site.log("anvil"));
        process.start()?;
        let anvil = Self { url: format!("http://127.0.0.1:{port}"), _process: process };
        until("anvil to listen", || anvil.call("eth_chainId", json!([]))).await?;
        Ok(anvil)
    }

    pub async fn call(&self, method: &str, params: Value) -> Result<Value> {
        let mut reply =
            post(&self.url, &json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})).await?;
        ensure!(reply["error"].is_null(), "{method}: {reply}");
        Ok(reply["result"].take())
    }

    pub async fn send(&self, mut transaction: Value) -> Result<Value> {
        (transaction["from"], transaction["gas"]) = (SENDER.into(), "0x40000".into());
        self.call("eth_sendTransaction", json!([transaction])).await
    }

    /// Mines until `head`, with this many seconds between blocks.
    pub async fn mine_to(&self, head: u64, seconds: u64) -> Result<()> {
        self.call("anvil_setBlockTimestampInterval", json!([seconds])).await?;
        let blocks = head - quantity(&self.call("eth_blockNumber", json!([])).await?)?;
        self.call("anvil_mine", json!([blocks])).await.map(drop)
    }

    /// Puts the token in block 1.
    pub async fn deploy(&self) -> Result<String> {
        let hash = self.send(json!({"data": format!("0x{}", TOKEN.concat())})).await?;
        self.mine_to(1, 1).await?;
        let receipt = self.call("eth_getTransactionReceipt", json!([hash])).await?;
        Ok(receipt["contractAddress"].as_str().context("no contract")?.into())
    }
}

/// What a proxy does to the result of each call.
pub type Lie = fn(&mut Value);

pub struct Proxy {
    /// It has a key in it, as a provider's does.
    pub url: String,
    pub lie: Arc<Mutex<Lie>>,
}

pub const SECRET: &str = "key0fTheProvider";

impl Proxy {
    /// It takes no batch of more than ten calls.
    pub async fn start(anvil: &Anvil, lie: Lie) -> Result<Self> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let proxy =
            Self { url: format!("http://{}/{SECRET}?key={SECRET}", listener.local_addr()?), lie: Arc::new(lie.into()) };
        let (url, lie) = (anvil.url.clone(), proxy.lie.clone());
        let relay = move |Json(request): Json<Value>| async move {
            if request.get(10).is_some() {
                return Err(StatusCode::PAYLOAD_TOO_LARGE);
            }
            let mut reply = post(&url, &request).await.or(Err(StatusCode::BAD_GATEWAY))?;
            let replies = match &mut reply {
                Value::Array(replies) => &mut replies[..],
                one => std::slice::from_mut(one),
            };
            replies.iter_mut().filter_map(|reply| reply.get_mut("result")).for_each(*lie.lock());
            Ok(Json(reply))
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(relay)).into_future());
        Ok(proxy)
    }
}
