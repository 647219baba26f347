//! Calls whichever of several nodes can answer.

use anyhow::{Result, anyhow, bail, ensure};
use api::{CHANGE_ID, ChangeState, LEDGER_REVISION, MAX_BODY_BYTES, SKIPPED_FUNDS, SKIPPED_LINES, export::own_tables};
use bytes::Bytes;
use reqwest::header::{HeaderValue, LOCATION, RETRY_AFTER};
use reqwest::{Certificate, Method, Response, StatusCode, Url, redirect};
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

/// How long a node may be silent before the next is asked as well. A paused node accepts connections and says nothing.
const PROBE_STAGGER: Duration = Duration::from_millis(150);

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// How long to keep asking while the cluster elects a leader or reads a new fund's history.
const UNAVAILABLE_PATIENCE: Duration = Duration::from_secs(5);
/// And while other changes come first. One of them is made each time.
const CONTENTION_PATIENCE: Duration = Duration::from_secs(60);
const NOT_READY_PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

const IN_DOUBT: &str = "\nAn attempt whose reply was lost may have made the change: check before you repeat it.";
const WAITING: &str = "\nThe change is committed, but it is not safe until the archive has it, even if it shows. \
    Check again once `status` has no complaint of the archive.";

#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    urls: Vec<Url>,
    token: String,
    /// What to tell the user if no node can be reached.
    advice: Option<String>,
}

/// One request, which can be sent any number of times.
pub struct Call {
    method: Method,
    path: Vec<String>,
    query: Vec<(&'static str, String)>,
    body: Bytes,
    content_type: Option<String>,
    /// All attempts at a change have this ID.
    change_id: Option<String>,
    /// That of the reply which a change was made from. By default it is the newest.
    revision: Option<HeaderValue>,
}

impl Call {
    /// `path` is below `/v1`.
    pub fn new(method: Method, path: &[&str]) -> Self {
        let path = ["v1"].iter().chain(path).map(ToString::to_string).collect();
        Self {
            method,
            path,
            query: Vec::new(),
            body: Bytes::new(),
            content_type: None,
            change_id: None,
            revision: None,
        }
    }

    pub fn get(path: &str) -> Self {
        Self::new(Method::GET, &[path])
    }

    pub fn post(path: &str, body: impl Into<Bytes>) -> Self {
        Self::new(Method::POST, &[path]).body(body)
    }

    pub fn body(self, body: impl Into<Bytes>) -> Self {
        Self { body: body.into(), ..self }
    }

    pub fn below(mut self, segment: &str) -> Self {
        self.path.push(segment.into());
        self
    }

    /// If there are `others`, it sends them in a form, with its own body as the file `name`.
    pub fn with_files(self, name: &str, others: Vec<(&str, Vec<u8>)>) -> Self {
        if others.is_empty() {
            return self;
        }
        let (boundary, mut form) = (format!("{:032x}", rand::random::<u128>()), Vec::new());
        for (name, file) in others.iter().map(|(name, file)| (*name, &file[..])).chain([(name, &self.body[..])]) {
            let head = format!("--{boundary}\r\nContent-Disposition: form-data; name=\"{name}\"\r\n\r\n");
            form.reserve_exact(file.len() + 2 * head.len());
            [head.as_bytes(), file, b"\r\n"].into_iter().for_each(|part| form.extend_from_slice(part));
        }
        form.extend(format!("--{boundary}--\r\n").bytes());
        Self { content_type: Some(format!("multipart/form-data; boundary={boundary}")), ..self.body(form) }
    }

    /// Marks a change. An attempt that is given up then cannot undo a later change, whenever it arrives.
    pub fn fenced(self) -> Self {
        Self { change_id: Some(format!("{:032x}", rand::random::<u128>())), ..self }
    }

    /// Has the change refused if its subject has changed since the reply with this revision.
    pub fn since(self, revision: Option<HeaderValue>) -> Self {
        Self { revision, ..self }
    }

    pub fn with(mut self, name: &'static str, value: Option<impl ToString>) -> Self {
        self.query.extend(value.map(|value| (name, value.to_string())));
        self
    }
}

/// Reads a file to send, and no more of an oversized one than shows that it is.
pub fn read_upload(path: &Path) -> Result<Vec<u8>> {
    read_up_to(path, MAX_BODY_BYTES)
}

pub fn read_up_to(path: &Path, most: usize) -> Result<Vec<u8>> {
    let (file, mib) = (setup::read_start(path, most + 1)?, most >> 20);
    ensure!(file.len() <= most, "{} is too large: a request may have up to {mib} MiB [limit]", path.display());
    Ok(file)
}

/// Marks the error of a call that a node has answered for good.
#[derive(Debug)]
struct Refused(anyhow::Error);

impl std::fmt::Display for Refused {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(out)
    }
}

/// Marks the error of a change that the archive has, although no attempt brought its reply.
#[derive(Debug, thiserror::Error)]
#[error("{0}\nThe change itself was made, by an earlier attempt. Other changes may have followed it.")]
struct Made(anyhow::Error);

/// A node's own error.
#[derive(Debug, thiserror::Error)]
#[error("{message} [{code}]")]
struct Coded {
    code: String,
    message: String,
}

/// The code with which a call was refused for good. It is empty if a proxy refused it.
pub fn code_of(error: &anyhow::Error) -> Option<&str> {
    Some(error.downcast_ref::<Refused>()?.0.downcast_ref().map_or("", |error: &Coded| &error.code))
}

/// Whether a reply is read to its end before it counts. Only then can another node make up for one that stops halfway.
#[derive(Clone, Copy, PartialEq)]
enum Reading {
    Whole,
    Streamed,
}

/// A successful response, and the node that it comes from.
pub struct Reply<'a> {
    client: &'a Client,
    url: &'a Url,
    response: Response,
    /// Empty if it is streamed.
    body: Vec<u8>,
}

impl Reply<'_> {
    /// The next part of a streamed body.
    pub async fn chunk(&mut self) -> reqwest::Result<Option<Bytes>> {
        self.client.while_alive(self.url, self.response.chunk()).await
    }
}

enum Failure {
    /// Asking again will not help.
    Final(anyhow::Error),
    /// Another node may answer, and this one may within the time given.
    Passing(anyhow::Error, Duration),
    /// Another node may answer, and this one is not to be asked again before the time given.
    Busy(anyhow::Error, Duration),
}

impl Client {
    pub fn new(urls: Vec<String>, token: String, ca: Option<&Path>) -> Result<Self> {
        let parse = |text: &String| match Url::parse(text) {
            Ok(url) if ["http", "https"].contains(&url.scheme()) => Ok(url),
            _ => Err(anyhow!("{text} is not an http:// or https:// URL")),
        };
        let urls: Vec<Url> = urls.iter().map(parse).collect::<Result<_>>()?;
        ensure!(ca.is_some() || urls.iter().all(|url| url.scheme() == "http"), "https needs --ca, or LEDGERPROOF_CA");
        // Any other redirect turns a change into a GET, whose reply would pass for the change's.
        let redirects = redirect::Policy::custom(|attempt| match attempt.status() {
            StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT => {
                redirect::Policy::default().redirect(attempt)
            }
            _ => attempt.stop(),
        });
        let mut http = reqwest::Client::builder().no_proxy().redirect(redirects).connect_timeout(PROBE_TIMEOUT);
        http = http.dns_resolver(Arc::new(ingest::Resolver));
        for certificate in Certificate::from_pem_bundle(&ca.map(setup::read).transpose()?.unwrap_or_default())? {
            http = http.add_root_certificate(certificate);
        }
        Ok(Self { http: http.build()?, urls, token, advice: None })
    }

    pub fn advising(self, advice: String) -> Self {
        Self { advice: Some(advice), ..self }
    }

    /// Makes a change that gives a user `token`, and returns that user even if the reply is lost.
    pub async fn issue(&self, call: &Call, token: &str) -> Result<Value> {
        let holder = Self { token: token.into(), ..self.clone() };
        let user = match self.json::<Value>(call).await {
            Err(error) if error.is::<Refused>() => return Err(error),
            Err(error) if error.is::<Made>() => holder.json(&Call::get("me")).await.or(Err(error)),
            user => user,
        };
        let mut user = user
            .map_err(|error| anyhow!("{error:#}\nIf the change is made all the same, the user's token is {token}"))?;
        user["token"] = token.into();
        Ok(user)
    }

    /// Makes a change that can do without its reply. Gives `None` if that is lost, and the archive has the change.
    pub async fn make(&self, call: &Call) -> Result<Option<Vec<u8>>> {
        match self.bytes(call).await {
            Err(error) if error.is::<Made>() => Ok(None),
            reply => reply.map(Some),
        }
    }

    pub async fn is_ready(&self) -> bool {
        self.probe(&self.urls[0], "readyz").await.is_ok_and(|response| response.status().is_success())
    }

    pub async fn json<T: DeserializeOwned>(&self, call: &Call) -> Result<T> {
        Ok(serde_json::from_slice(&self.bytes(call).await?)?)
    }

    /// With the ledger's revision.
    pub async fn json_at_revision<T: DeserializeOwned>(&self, call: &Call) -> Result<(T, Option<HeaderValue>)> {
        let Reply { response, body, .. } = self.send(call, Reading::Whole).await?;
        Ok((serde_json::from_slice(&body)?, response.headers().get(LEDGER_REVISION).cloned()))
    }

    pub async fn bytes(&self, call: &Call) -> Result<Vec<u8>> {
        Ok(self.send(call, Reading::Whole).await?.body)
    }

    pub async fn stream(&self, call: &Call) -> Result<Reply<'_>> {
        self.send(call, Reading::Streamed).await
    }

    /// The first successful response. If a change gets none, the error says what became of it.
    async fn send(&self, call: &Call, reading: Reading) -> Result<Reply<'_>> {
        let mut in_doubt = None;
        let (error, id) = match (self.keep_trying(call, reading, &mut in_doubt).await, &call.change_id) {
            (Err(error), Some(id)) => (error, id),
            (result, _) => return result,
        };
        // Even a refusal may be that of a repeat, which a proxy has sent to another node.
        match self.state_of(id).await {
            ChangeState::Made => Err(Made(error).into()),
            ChangeState::Waiting => bail!("{error}{WAITING}"),
            ChangeState::Unknown if in_doubt.is_some() => bail!("{error}{IN_DOUBT}"),
            ChangeState::Unknown => Err(error),
        }
    }

    /// Gives a change that waits for the archive a little time.
    async fn state_of(&self, change_id: &str) -> ChangeState {
        let (started, call) = (Instant::now(), Call::get("changes").below(change_id));
        let state_in = |reply: Reply| {
            serde_json::from_value(serde_json::from_slice::<Value>(&reply.body).ok()?.get("state")?.clone()).ok()
        };
        loop {
            match self.keep_trying(&call, Reading::Whole, &mut None).await.ok().and_then(state_in) {
                Some(ChangeState::Waiting) if started.elapsed() < UNAVAILABLE_PATIENCE => {}
                state => return state.unwrap_or(ChangeState::Unknown),
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn keep_trying(
        &self,
        call: &Call,
        reading: Reading,
        in_doubt: &mut Option<HeaderValue>,
    ) -> Result<Reply<'_>> {
        let started = Instant::now();
        loop {
            let (mut errors, mut patience, mut pause) = (Vec::new(), Duration::ZERO, RETRY_PAUSE);
            // As tasks, so that none times out unattended while another node is being asked.
            let mut probes = JoinSet::new();
            for (nth, url) in self.urls.iter().enumerate() {
                let client = self.clone();
                let url = url.clone();
                probes.spawn(async move {
                    tokio::time::sleep(PROBE_STAGGER * nth as u32).await;
                    (nth, client.probe(&url, "healthz").await)
                });
            }
            while let Some((nth, alive)) = probes.join_next().await.transpose()? {
                let url = &self.urls[nth];
                let attempt = match alive {
                    Ok(_) => self.attempt(url, call, reading, in_doubt).await,
                    Err(error) => Err(unreachable(error)),
                };
                match attempt {
                    Ok(reply) => return Ok(reply),
                    Err(Failure::Final(error)) if in_doubt.is_some() => return Err(error),
                    Err(Failure::Final(error)) => bail!(Refused(error)),
                    Err(Failure::Passing(error, wait)) => {
                        errors.push(format!("{}: {error}", url.authority()));
                        patience = patience.max(wait);
                    }
                    Err(Failure::Busy(error, retry_after)) => {
                        errors.push(format!("{}: {error}", url.authority()));
                        let can_win = call.change_id.is_some()
                            && call.revision.is_none()
                            && in_doubt.is_none()
                            && retry_after < CONTENTION_PATIENCE;
                        patience = patience.max(if can_win { CONTENTION_PATIENCE } else { UNAVAILABLE_PATIENCE });
                        pause = pause.max(retry_after.min(UNAVAILABLE_PATIENCE).mul_f64(rand::random_range(1.0..2.0)));
                    }
                }
            }
            if started.elapsed() >= patience {
                let advice = self.advice.iter().filter(|_| patience.is_zero()).flat_map(|advice| ["\n", advice]);
                bail!("no node could answer\n  {}{}", errors.join("\n  "), advice.collect::<String>());
            }
            tokio::time::sleep(pause).await;
        }
    }

    async fn probe(&self, url: &Url, path: &str) -> reqwest::Result<Response> {
        ingest::Resolver::prepare(url).await;
        self.http.get(below(url, [path])).timeout(PROBE_TIMEOUT).send().await
    }

    /// Once an attempt at a change may have been made, all later ones name its revision, `in_doubt`. With a newer
    /// one they could make the change a second time, over another admin's correction.
    async fn attempt<'a>(
        &'a self,
        url: &'a Url,
        call: &Call,
        reading: Reading,
        in_doubt: &mut Option<HeaderValue>,
    ) -> Result<Reply<'a>, Failure> {
        if call.change_id.is_none() {
            return self.request(url, call, reading, None).await;
        }
        let me = self.request(url, &Call::get("me"), Reading::Whole, None).await?.response;
        let revision = in_doubt.as_ref().or(call.revision.as_ref()).or(me.headers().get(LEDGER_REVISION)).cloned();
        let result = self.request(url, call, reading, revision.as_ref()).await;
        if let Err(Failure::Passing(..)) = result {
            *in_doubt = revision;
        }
        result
    }

    async fn request<'a>(
        &'a self,
        url: &'a Url,
        call: &Call,
        reading: Reading,
        revision: Option<&HeaderValue>,
    ) -> Result<Reply<'a>, Failure> {
        let mut request = self.http.request(call.method.clone(), below(url, &call.path)).query(&call.query);
        if let Some(revision) = revision {
            request = request.header(LEDGER_REVISION, revision);
        }
        if let Some(id) = &call.change_id {
            request = request.header(CHANGE_ID, id);
        }
        if let Some(content_type) = &call.content_type {
            request = request.header(reqwest::header::CONTENT_TYPE, content_type);
        }
        let exchange = async {
            let mut response = request.bearer_auth(&self.token).body(call.body.clone()).send().await?;
            let (mut body, is_read) = (Vec::new(), reading == Reading::Whole || !response.status().is_success());
            while is_read && let Some(part) = response.chunk().await? {
                body.extend_from_slice(&part);
            }
            Ok((response, body))
        };
        let (response, body) = self.while_alive(url, exchange).await.map_err(|error| match error.is_builder() {
            true => Failure::Final(anyhow!("the arguments have over 64 KiB, or the token has a control character")),
            false => unreachable(error),
        })?;
        let status = response.status();
        if status.is_success() {
            setup::note_titles("the file", response.headers().get(SKIPPED_LINES).and_then(|it| it.to_str().ok()));
            response.headers().get(SKIPPED_FUNDS).inspect(|funds| note_skipped_funds(funds));
            response.headers().get(own_tables::HEADER).inspect(|tables| note_own_tables(tables));
            return Ok(Reply { client: self, url, response, body });
        }
        if let Some(place) = response.headers().get(LOCATION).filter(|_| status.is_redirection()) {
            return Err(Failure::Passing(
                anyhow!("{status}, to {place:?}: give the new address in --url"),
                Duration::ZERO,
            ));
        }
        let retry_after = response.headers().get(RETRY_AFTER).and_then(|seconds| seconds.to_str().ok()?.parse().ok());
        let body: Value = serde_json::from_slice(&body).unwrap_or_default();
        let [code, message] = ["code", "message"].map(|field| body["error"][field].as_str());
        let error = code.zip(message).map_or_else(
            || anyhow!("{status}"),
            |(code, message)| Coded { code: code.into(), message: message.into() }.into(),
        );
        Err(match (status, code) {
            (_, Some("not_ready")) => Failure::Passing(error, NOT_READY_PATIENCE),
            (StatusCode::SERVICE_UNAVAILABLE, Some(_)) if let Some(seconds) = retry_after => {
                Failure::Busy(error, Duration::from_secs(seconds))
            }
            (StatusCode::SERVICE_UNAVAILABLE, _) => Failure::Passing(error, UNAVAILABLE_PATIENCE),
            // With no code it is a proxy's, and leaves it open what its node did.
            (_, None) if status.is_server_error() || status == StatusCode::REQUEST_TIMEOUT => {
                Failure::Passing(error, UNAVAILABLE_PATIENCE)
            }
            _ => Failure::Final(error),
        })
    }

    /// Gives `work` up once the node stops showing signs of life. A slow query is no such thing, so it needs no time-out.
    async fn while_alive<T>(&self, url: &Url, work: impl Future<Output = reqwest::Result<T>>) -> reqwest::Result<T> {
        let watch = async {
            loop {
                tokio::time::sleep(PROBE_TIMEOUT).await;
                self.probe(url, "healthz").await?;
            }
        };
        tokio::select! {
            biased;
            done = work => done,
            failed = watch => failed,
        }
    }
}

fn unreachable(error: reqwest::Error) -> Failure {
    Failure::Passing(anyhow!("{}", anyhow::Error::from(error).root_cause()), Duration::ZERO)
}

fn below(base: &Url, path: impl IntoIterator<Item = impl AsRef<str>>) -> Url {
    let mut url = base.clone();
    url.path_segments_mut().expect("an http URL has a path").pop_if_empty().extend(path);
    url
}

fn note_own_tables(header: &HeaderValue) {
    let tables: Vec<own_tables::Summary> = serde_json::from_slice(header.as_bytes()).unwrap_or_default();
    tables.iter().for_each(|table| eprintln!("{table}"));
}

fn note_skipped_funds(header: &HeaderValue) {
    let (count, names): (Vec<_>, Vec<_>) =
        form_urlencoded::parse(header.as_bytes()).partition(|(key, _)| key == "count");
    let [count, names] = [count, names].map(|pairs| pairs.into_iter().map(|(_, value)| value).collect::<Vec<_>>());
    eprintln!(
        "note: other funds in the file were not compared ({}). The most like this one: {names:?}",
        count.concat()
    );
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
#[path = "../../net/tests/name_server/mod.rs"]
mod name_server;

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_node_is_asked_although_its_name_takes_longer_to_look_up_than_it_may_be_silent() {
        let (listener, address) = net::testing::listener().await;
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(async || "7")).into_future());
        let url = format!("http://{}", address.replace("127.0.0.1", "slow.test"));
        let client = Client::new(vec![url], "token".into(), None).unwrap();
        assert_eq!(client.json::<u8>(&Call::get("watermark")).await.unwrap(), 7);
    }
}
