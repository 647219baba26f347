//! JSON-RPC calls to one endpoint, in batches as large and as frequent as it takes.

use crate::batching::MOST_CALLS;
use crate::dispatch::{Calls, Dispatcher, LONG_PATIENCE, Manner, SHORT_PATIENCE};
use crate::json::AtMost;
use crate::pace::Lane;
use crate::silence::{self, Silences};
use crate::{Error, Head, Http, http};
use futures::future::{Either, pending, select};
use parking_lot::Mutex;
use reqwest::StatusCode;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};
use std::marker::PhantomData;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Behind a limit, which polls could use up.
const LONGEST_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// How geth, reth, Erigon, Nethermind, Besu and anvil say that a contract failed.
const CONTRACT_FAILURES: &[&str] = &[
    "revert",
    "evm error",
    "vm execution error",
    "out of gas",
    "invalid opcode",
    "bad instruction",
    "invalid jump",
    "bad jump",
    "stack underflow",
    "stack overflow",
    "stack limit",
    "out of stack",
    "call depth",
    "return data out of bounds",
    "gas uint64 overflow",
    "write protection",
];

/// A method and its parameters.
pub type Call = (&'static str, Value);

/// Why an endpoint that is sound gives no result.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum NoResult {
    /// It lacks what was asked for.
    Lacking,
    /// The contract that was called failed.
    Reverted,
}

type Answer<T> = Result<Result<T, NoResult>, Error>;

/// Its clones share all that has been learnt of the endpoint.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    manner: Manner,
}

pub(crate) struct Shared {
    http: Http,
    name: String,
    dispatcher: Dispatcher,
    silences: Mutex<Silences>,
    pub batch_blocks: AtomicU64,
    /// How many times in a row receipts could only be had one by one.
    pub single_receipts: AtomicU64,
}

#[derive(Deserialize)]
struct Reply<T> {
    id: Option<usize>,
    result: Option<T>,
    error: Option<Refusal>,
}

#[derive(Deserialize)]
struct Refusal {
    code: i64,
    #[serde(default)]
    message: String,
}

impl<T> Reply<T> {
    fn answer(self) -> Answer<T> {
        let Some(Refusal { code, mut message }) = self.error else { return Ok(self.result.ok_or(NoResult::Lacking)) };
        message.make_ascii_lowercase();
        let says = |phrases: &[&str]| phrases.iter().any(|phrase| message.contains(phrase));
        if code == 3 || says(CONTRACT_FAILURES) {
            // This comes first, since the rest of the message is the contract's to choose.
            Ok(Err(NoResult::Reverted))
        } else if matches!(code, 429 | -32005) {
            // HTTP's code and EIP-1474's. A limit with any other is met in the same way, and only named differently.
            Err(Error::RateLimited)
        } else if code == 4444
            || says(&["pruned", "missing trie node", "header not found", "unknown block", "block not found"])
        {
            Ok(Err(NoResult::Lacking))
        } else {
            Err(Error::Refused(code))
        }
    }
}

impl Client {
    pub fn new(http: impl Into<Http>) -> Self {
        let http = http.into();
        let shared = Shared {
            name: http::origin(http.url()),
            http,
            dispatcher: Dispatcher::new(),
            silences: Mutex::default(),
            batch_blocks: AtomicU64::new(1),
            single_receipts: AtomicU64::new(0),
        };
        Self { shared: shared.into(), manner: Manner { lane: Lane::Prompt, patience: SHORT_PATIENCE } }
    }

    /// For a caller that has no other endpoint to turn to while this one limits the rate.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { manner: Manner { patience, ..self.manner }, ..self }
    }

    /// For a caller that would lose what it has fetched if it gave up. It waits for a quota's next period.
    pub(crate) fn patient(&self) -> Self {
        self.clone().with_patience(self.manner.patience.max(LONG_PATIENCE))
    }

    /// For a long stream of calls, behind which the other calls do not queue.
    pub fn bulk(&self) -> Self {
        Self { shared: self.shared.clone(), manner: Manner { lane: Lane::Bulk, ..self.manner } }
    }

    /// How many calls it takes in one request.
    pub fn batch_calls(&self) -> usize {
        self.shared.dispatcher.batching.lock().most()
    }

    /// Its origin.
    pub fn name(&self) -> &str {
        &self.shared.name
    }

    pub fn is_local(&self) -> bool {
        http::is_loopback(self.shared.http.url())
    }

    /// How often to ask it for news. A provider charges for each call.
    pub fn poll_interval(&self) -> Duration {
        let usual = Duration::from_millis(if self.is_local() { 100 } else { 1000 });
        usual.mul_f64(1.0 + self.shared.dispatcher.pace.lock().strain()).min(LONGEST_POLL_INTERVAL)
    }

    pub async fn call<T: DeserializeOwned>(&self, method: &'static str, params: Value) -> Result<Option<T>, Error> {
        Ok(self.call_all(&[(method, params)]).await?.pop().flatten())
    }

    /// The result of each call, if it has one.
    pub async fn call_all<T: DeserializeOwned>(&self, calls: &[Call]) -> Result<Vec<Option<T>>, Error> {
        Ok(self.answers(calls).await?.into_iter().map(Result::ok).collect())
    }

    pub(crate) async fn answers<T: DeserializeOwned>(&self, calls: &[Call]) -> Result<Vec<Result<T, NoResult>>, Error> {
        let mut posts = Posts { endpoint: &self.shared, calls, room: http::MOST_BYTES, answer: PhantomData };
        self.shared.dispatcher.run(&mut posts, calls.len(), self.manner).await
    }
}

struct Posts<'a, T> {
    endpoint: &'a Shared,
    calls: &'a [Call],
    /// The results of many replies may take no more memory than those of one.
    room: usize,
    answer: PhantomData<T>,
}

impl<T: DeserializeOwned> Calls for Posts<'_, T> {
    type Answer = Result<T, NoResult>;

    async fn send(&mut self, ids: &[usize]) -> Vec<Answer<T>> {
        let answers = self.endpoint.post(self.calls, ids).await.and_then(|(answers, bytes)| {
            if answers.iter().any(Result::is_ok) {
                self.room = self.room.checked_sub(bytes).ok_or(Error::TooLarge)?;
            }
            Ok(answers)
        });
        answers.unwrap_or_else(|error| ids.iter().map(|_| Err(error)).collect())
    }

    fn are_free(&self) -> bool {
        self.calls.iter().all(|(method, _)| *method == "eth_chainId")
    }

    async fn send_control(&mut self) -> Result<(), Error> {
        self.endpoint.post::<Head>(&[control()], &[0]).await?.0.remove(0).map(drop)
    }
}

/// `eth_chainId` would be cheaper, but gateways answer it for free.
fn control() -> Call {
    ("eth_getBlockByNumber", json!(["latest", false]))
}

fn request_of((method, params): &Call, id: usize) -> Value {
    json!({"jsonrpc": "2.0", "id": id, "method": method, "params": params})
}

impl Shared {
    /// Sends the calls with these `ids` in one request, and gives an answer for each, and the reply's size.
    async fn post<T: DeserializeOwned>(&self, calls: &[Call], ids: &[usize]) -> Result<(Vec<Answer<T>>, usize), Error> {
        let call = |&id: &usize| request_of(&calls[id], id);
        // Some endpoints take no batch at all.
        let request = if let [id] = ids { call(id) } else { ids.iter().map(call).collect() };
        let asked = Vec::from_iter(ids.iter().map(|&id| &calls[id]));
        let silence = self.silences.lock().allowed(&asked);
        let (began, text) = self.exchange_across_outage(&request, silence).await;
        match text {
            Ok(_) => self.silences.lock().note_reply(&asked, began.elapsed()),
            Err(Error::Silent) => self.silences.lock().note_time_out(&asked),
            Err(_) => {}
        }
        if text == Err(Error::Silent) && silence == silence::LONGEST && ids.len() > 1 {
            self.dispatcher.batching.lock().limit_to(ids.len().div_ceil(2));
        }
        let (text, mut answers, mut unaddressed) = (text?, Vec::from_iter(ids.iter().map(|_| None)), Error::Malformed);
        for reply in parse::<T>(&text)? {
            match ids.iter().position(|&id| Some(id) == reply.id) {
                Some(nth) => answers[nth] = Some(reply.answer()),
                None => unaddressed = reply.answer().err().unwrap_or(unaddressed),
            }
        }
        Ok((answers.into_iter().map(|answer| answer.unwrap_or(Err(unaddressed))).collect(), text.len()))
    }

    /// The reply, and when its request was sent. A request that an outage may have swallowed is sent once more as soon
    /// as a control shows that the endpoint is back, so that the time for a slow reply does not prolong the outage.
    async fn exchange_across_outage(&self, request: &Value, allowed: Duration) -> (Instant, Result<String, Error>) {
        let may_be_lost = allowed > silence::USUAL && self.silences.lock().is_outage();
        let attempt = || async { (Instant::now(), self.exchange(request, allowed).await) };
        let again = async {
            if may_be_lost {
                sleep(silence::USUAL).await;
                while self.exchange(&request_of(&control(), 0), silence::USUAL).await == Err(Error::Silent) {}
                if let reply @ (_, Ok(_)) = attempt().await {
                    return reply;
                }
            }
            pending().await
        };
        let (Either::Left((reply, _)) | Either::Right((reply, _))) = select(pin!(attempt()), Box::pin(again)).await;
        reply
    }

    async fn exchange(&self, request: &Value, silence: Duration) -> Result<String, Error> {
        let response = self.http.send(self.http.client().post(self.http.url().clone()).json(request), silence).await?;
        if let Some(pause) = http::retry_after(&response) {
            self.dispatcher.pace.lock().hold(pause);
        }
        match response.status() {
            StatusCode::OK => self.http.read(response, silence).await,
            StatusCode::TOO_MANY_REQUESTS => Err(Error::RateLimited),
            // Some send every JSON-RPC error with status 400, and some that for an unknown method with a status of its own.
            status if status.is_client_error() => {
                let counts =
                    |it: &Refusal| status == StatusCode::BAD_REQUEST || Error::Refused(it.code).is_unknown_method();
                let has_refusal = |text: &String| {
                    parse::<IgnoredAny>(text)
                        .is_ok_and(|all| all.iter().any(|it| it.error.as_ref().is_some_and(counts)))
                };
                self.http.read(response, silence).await.ok().filter(has_refusal).ok_or(Error::Status(status.as_u16()))
            }
            status => Err(Error::Status(status.as_u16())),
        }
    }
}

fn parse<T: DeserializeOwned>(text: &str) -> Result<Vec<Reply<T>>, Error> {
    let replies = match text.trim_start().starts_with('[') {
        true => serde_json::from_str(text).map(|AtMost::<_, MOST_CALLS>(replies)| replies),
        false => serde_json::from_str(text).map(|reply| vec![reply]),
    };
    replies.or(Err(Error::Malformed))
}
