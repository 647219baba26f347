//! A client of one node's HTTP interface.

use crate::wait::until;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Method, RequestBuilder, Response, header::CONTENT_LENGTH};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

/// How long a client waits for an answer, unless told otherwise.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);

/// How long a client waits for something that it polls, before it tries another node.
const POLL_TIMEOUT: Duration = Duration::from_secs(3);

const UPLOAD_PART_BYTES: usize = 1 << 20;

/// Anything but a GET under one of these is an admin's change.
const REGISTRIES: [&str; 6] = ["/v1/funds", "/v1/tokens", "/v1/abis", "/v1/users", "/v1/keys", "/v1/nodes"];

const LEDGER_REVISION: &str = "ledger-revision";

#[derive(Clone, Debug)]
pub struct Client {
    url: String,
    token: String,
    timeout: Duration,
    change_id: Option<u128>,
    /// Whether it asks for funds' holdings without their items.
    pub omits_items: bool,
    /// Shared by the clients of one cluster.
    http: Arc<Mutex<reqwest::Client>>,
}

/// A whole reply as it came. Reading a long one takes time that is not the node's.
#[derive(Clone, Debug)]
pub struct Unread {
    pub status: u16,
    pub bytes: Vec<u8>,
    /// Its `Server-Timing` header.
    pub timing: Option<String>,
}

impl Unread {
    pub fn read(self) -> Reply {
        let text = |_| String::from_utf8_lossy(&self.bytes).into();
        Reply { status: self.status, body: serde_json::from_slice(&self.bytes).unwrap_or_else(text) }
    }
}

/// A whole reply, of any status. A body that is not JSON is kept as a string.
#[derive(Clone, Debug)]
pub struct Reply {
    pub status: u16,
    pub body: Value,
}

impl Reply {
    /// The body of a successful reply.
    pub fn ok(self) -> Result<Value> {
        ensure!(self.status == 200, "HTTP {}: {}", self.status, self.body);
        Ok(self.body)
    }

    pub fn error_code(&self) -> &str {
        self.body["error"]["code"].as_str().unwrap_or_default()
    }
}

/// The parts of `/v1/status` that the harness uses.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub leader: Option<String>,
    pub tip_owner: Option<String>,
    pub stalled: Option<String>,
    pub watermark: Option<StatusWatermark>,
    pub under_replicated: u64,
    pub gaps: u64,
    pub leases: Vec<Lease>,
    pub fenced_commits: u64,
    pub segments: u64,
    pub stored_events: u64,
    pub stored_bytes: u64,
    pub index_backlog: u64,
    pub nodes: Vec<NodeStatus>,
    /// Releases through 0.4.0 have none.
    pub archive: Option<ArchiveStatus>,
}

impl Status {
    pub fn bytes_to_upload(&self) -> u64 {
        self.archive.as_ref().map_or(0, |archive| archive.waiting_bytes)
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct ArchiveStatus {
    pub waiting_bytes: u64,
    #[serde(default)]
    pub missing_blocks: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct StatusWatermark {
    pub block: Option<u64>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub up: bool,
    pub voter: Option<bool>,
    pub files: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Lease {
    pub epoch: u64,
    pub holder: String,
    pub task: String,
    pub to: Option<u64>,
}

/// Looks each name up once. A load opens thousands of connections a second when nodes restart, and a resolver that fails
/// for want of files then holds up the client for far longer than the nodes did.
#[derive(Default)]
struct Names(Arc<Mutex<HashMap<String, Vec<SocketAddr>>>>);

impl Resolve for Names {
    fn resolve(&self, name: Name) -> Resolving {
        let known = self.0.clone();
        Box::pin(async move {
            let addresses = known.lock().get(name.as_str()).cloned();
            let addresses = match addresses {
                Some(addresses) => addresses,
                None => tokio::net::lookup_host((name.as_str(), 0)).await?.collect(),
            };
            known.lock().insert(name.as_str().into(), addresses.clone());
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

fn trusting(ca: Option<&Path>) -> Result<reqwest::Client> {
    let mut builder = reqwest::Client::builder().no_proxy().http1_only().pool_idle_timeout(None);
    builder = builder.dns_resolver(Arc::new(Names::default()));
    if let Some(ca) = ca {
        let pem = std::fs::read(ca).with_context(|| format!("cannot read {}", ca.display()))?;
        for certificate in reqwest::Certificate::from_pem_bundle(&pem)? {
            builder = builder.add_root_certificate(certificate);
        }
    }
    Ok(builder.build()?)
}

impl Client {
    /// Clients of several nodes of one cluster. `ca` is the PEM file that their certificates chain to.
    pub fn for_nodes(urls: &[String], token: &str, ca: Option<&Path>) -> Result<Vec<Self>> {
        let http = Arc::new(Mutex::new(trusting(ca)?));
        let client = |url: &String| {
            let url = url.trim_end_matches('/').into();
            Self {
                url,
                token: token.into(),
                timeout: DEFAULT_TIMEOUT,
                change_id: None,
                omits_items: false,
                http: http.clone(),
            }
        };
        Ok(urls.iter().map(client).collect())
    }

    /// Gives every client of its cluster another authority, as after a restore.
    pub fn trust(&self, ca: Option<&Path>) -> Result<()> {
        trusting(ca).map(|http| *self.http.lock() = http)
    }

    fn http(&self) -> reqwest::Client {
        self.http.lock().clone()
    }

    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.into(), ..self.clone() }
    }

    /// For the attempts at one change.
    pub fn with_change_id(&self, id: u128) -> Self {
        Self { change_id: Some(id), ..self.clone() }
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub async fn get(&self, path: &str, query: &[(&str, String)]) -> Result<Reply> {
        self.get_unread(path, query).await.map(Unread::read)
    }

    pub async fn get_unread(&self, path: &str, query: &[(&str, String)]) -> Result<Unread> {
        self.send(self.http().get(format!("{}{path}", self.url)).query(query)).await
    }

    pub async fn post(&self, path: &str, body: &Value) -> Result<Reply> {
        self.post_unread(path, body).await.map(Unread::read)
    }

    pub async fn post_unread(&self, path: &str, body: &Value) -> Result<Unread> {
        self.send(self.http().post(format!("{}{path}", self.url)).json(body)).await
    }

    pub async fn put(&self, path: &str, body: &Value) -> Result<Reply> {
        self.send(self.http().put(format!("{}{path}", self.url)).json(body)).await.map(Unread::read)
    }

    pub async fn upload(&self, path: &str, query: &[(&str, String)], file: Vec<u8>) -> Result<Reply> {
        self.send(self.http().post(format!("{}{path}", self.url)).query(query).body(file)).await.map(Unread::read)
    }

    /// Also gives the moment at which the file's last part was handed to the connection.
    pub async fn upload_timed(&self, path: &str, query: &[(&str, String)], file: &[u8]) -> Result<(Unread, Instant)> {
        let (sender, last_part) = tokio::sync::watch::channel(Instant::now());
        let parts: Vec<_> = file.chunks(UPLOAD_PART_BYTES).map(<[u8]>::to_vec).collect();
        let parts = parts.into_iter().map(move |part| sender.send(Instant::now()).map(|()| part));
        let request = self.http().post(format!("{}{path}", self.url)).query(query).header(CONTENT_LENGTH, file.len());
        let reply = self.send(request.body(reqwest::Body::wrap_stream(futures::stream::iter(parts)))).await?;
        Ok((reply, *last_part.borrow()))
    }

    /// Gives the new user's token.
    pub async fn add_analyst(&self, name: &str) -> Result<String> {
        let added = self.put(&format!("/v1/users/{name}"), &json!({"role": "analyst"})).await?.ok()?;
        Ok(added["token"].as_str().context("no token")?.into())
    }

    /// The rows of a query that is bounded by W.
    pub async fn rows(&self, sql: &str) -> Result<Value> {
        Ok(self.post("/v1/sql", &json!({"sql": sql})).await?.ok().context(sql.to_owned())?["rows"].take())
    }

    /// The ledger's revision, as the node confirms it.
    pub async fn revision(&self) -> Result<u64> {
        let me = self.respond(self.http().get(format!("{}/v1/me", self.url))).await?;
        let (status, revision) = (me.status(), me.headers().get(LEDGER_REVISION).cloned());
        let body = me.text().await?;
        ensure!(status.is_success(), "HTTP {}: {body}", status.as_u16());
        Ok(revision.context("/v1/me names no revision")?.to_str()?.parse()?)
    }

    pub async fn watermark(&self) -> Result<Option<u64>> {
        Ok(self.get("/v1/watermark", &[]).await?.ok()?["block"].as_u64())
    }

    /// Waits until the node reports a W of at least `block`, and returns it.
    pub async fn certified(&self, block: u64) -> Result<u64> {
        let attempt = || async {
            let watermark = self.watermark().await?.context("there is no W yet")?;
            ensure!(watermark >= block, "W is {watermark}");
            Ok(watermark)
        };
        until(&format!("W to reach {block}"), attempt).await
    }

    pub async fn status(&self) -> Result<Status> {
        let status = self.with_timeout(POLL_TIMEOUT).get("/v1/status", &[]).await?.ok()?;
        serde_json::from_value(status).context("/v1/status lacks a documented field")
    }

    /// A change names the revision that `/v1/me` gives just before. If that is refused, the refusal is the reply.
    async fn respond(&self, request: RequestBuilder) -> Result<Response> {
        let signed = |request: RequestBuilder| request.bearer_auth(&self.token).timeout(self.timeout);
        let mut request = signed(request).build()?;
        if let Some(id) = self.change_id {
            request.headers_mut().insert("change-id", format!("{id:032x}").parse()?);
        }
        if request.method() != Method::GET && REGISTRIES.iter().any(|path| request.url().path().starts_with(path)) {
            let me = signed(self.http().get(format!("{}/v1/me", self.url))).send().await?;
            if !me.status().is_success() {
                return Ok(me);
            }
            if let Some(revision) = me.headers().get(LEDGER_REVISION) {
                request.headers_mut().insert(LEDGER_REVISION, revision.clone());
            }
            me.bytes().await?;
        }
        Ok(self.http().execute(request).await?)
    }

    async fn send(&self, request: RequestBuilder) -> Result<Unread> {
        let mut reply = self.respond(request).await?;
        // Joining a giant's parts at the end would hold up the other questions on this thread.
        let mut bytes = Vec::new();
        while let Some(part) = reply.chunk().await? {
            bytes.extend_from_slice(&part);
        }
        let timing = reply.headers().get("server-timing").and_then(|it| it.to_str().ok()).map(str::to_owned);
        Ok(Unread { status: reply.status().as_u16(), bytes, timing })
    }
}

/// Polls one node of many, and moves on to the next when that one fails. Polling them all would be a load of its own.
#[derive(Debug)]
pub struct Roaming {
    clients: Vec<Client>,
    current: AtomicUsize,
}

impl Roaming {
    pub fn new(clients: &[Client]) -> Result<Self> {
        ensure!(!clients.is_empty(), "no node has the query role");
        Ok(Self {
            clients: clients.iter().map(|client| client.with_timeout(POLL_TIMEOUT)).collect(),
            current: 0.into(),
        })
    }

    pub async fn ask<'a, T, F: Future<Output = Result<T>>>(&'a self, ask: impl FnOnce(&'a Client) -> F) -> Result<T> {
        let current = self.current.load(Ordering::Relaxed);
        let move_on = |_: &_| self.current.store((current + 1) % self.clients.len(), Ordering::Relaxed);
        ask(&self.clients[current]).await.inspect_err(move_on)
    }
}

/// The status from whichever node gives it first.
pub async fn any_status(clients: &[Client]) -> Result<Status> {
    ensure!(!clients.is_empty(), "no node has the query role");
    Ok(futures::future::select_ok(clients.iter().map(|client| Box::pin(client.status()))).await?.0)
}

/// The losses in a reply of `/v1/log`, but for the period that is named whenever most nodes have restarted together.
pub fn losses_beyond_restarts(log: &Value) -> Vec<&Value> {
    let losses = log["losses"].as_array().expect("a log lists its losses");
    losses.iter().filter(|loss| !loss["error"].to_string().contains("restarted together")).collect()
}
