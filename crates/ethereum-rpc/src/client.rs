//! JSON-RPC calls to one endpoint, in batches as large and as frequent as it takes.

use crate::json::AtMost;
use crate::throttle::{MOST_CALLS, Throttle};
use crate::{Error, Head, Http, http};
use parking_lot::Mutex;
use reqwest::StatusCode;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};
use std::sync::atomic::AtomicU64;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// How long a limit on the rate is waited out while the endpoint answers no call, unless the client is given more.
const PATIENCE: Duration = Duration::from_secs(10);

/// How often a call is sent by itself before its failure counts, and the first pause between two tries, which doubles.
const TRIES: u32 = 6;
const FIRST_PAUSE: Duration = Duration::from_millis(10);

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

pub struct Client {
    http: Http,
    name: String,
    throttle: Mutex<Throttle>,
    patience: Duration,
    pub(crate) batch_blocks: AtomicU64,
    /// How many times in a row receipts could only be had one by one.
    pub(crate) single_receipts: AtomicU64,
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
        } else if code == 429
            || (code == -32005 && !says(&["size", "too big", "too large"]))
            || says(&["rate limit", "too many requests", "request limit", "per second"])
        {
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
        Self {
            name: http::origin(http.url()),
            http,
            throttle: Mutex::new(Throttle::new()),
            patience: PATIENCE,
            batch_blocks: AtomicU64::new(1),
            single_receipts: AtomicU64::new(0),
        }
    }

    /// For a caller that has no other endpoint to turn to while this one limits the rate.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// How many calls it takes in one request.
    pub fn batch_calls(&self) -> usize {
        self.throttle.lock().calls()
    }

    /// Its origin.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn is_local(&self) -> bool {
        http::is_loopback(self.http.url())
    }

    /// How often to ask it for news. A provider charges for each call.
    pub fn poll_interval(&self) -> Duration {
        Duration::from_millis(if self.is_local() { 100 } else { 1000 })
    }

    pub async fn call<T: DeserializeOwned>(&self, method: &'static str, params: Value) -> Result<Option<T>, Error> {
        Ok(self.call_all(&[(method, params)]).await?.pop().flatten())
    }

    /// The result of each call, if it has one.
    pub async fn call_all<T: DeserializeOwned>(&self, calls: &[Call]) -> Result<Vec<Option<T>>, Error> {
        Ok(self.answers(calls).await?.into_iter().map(Result::ok).collect())
    }

    /// The answer to each call. What a batch leaves unanswered is asked again in smaller ones, down to a call by itself,
    /// and that is repeated a few times.
    ///
    /// Any refusals slow the calls, since a limit on the rate can have any words. Those that are known only save time.
    pub(crate) async fn answers<T: DeserializeOwned>(&self, calls: &[Call]) -> Result<Vec<Result<T, NoResult>>, Error> {
        let mut results = Vec::from_iter(calls.iter().map(|_| Err(NoResult::Lacking)));
        let (mut open, mut deadline) = (Vec::from_iter(0..calls.len()), Instant::now() + self.patience);
        let (mut retry, mut room) = (Retry::default(), http::MOST_BYTES);
        while !open.is_empty() {
            let wanted = retry.smaller.unwrap_or(usize::MAX).min(open.len());
            let (count, start) = self.throttle.lock().reserve(wanted, self.patience).ok_or(Error::RateLimited)?;
            if start > Instant::now() {
                sleep_until(start).await;
            }
            let (ids, sent) = (Vec::from_iter(open.drain(..count)), Instant::now());
            let posted = self.post(calls, &ids).await;
            let (answers, bytes) = posted.unwrap_or_else(|error| (ids.iter().map(|_| Err(error)).collect(), 0));
            let answered = answers.iter().filter(|answer| answer.is_ok()).count();
            if answered > 0 {
                // The results of many replies may take no more memory than those of one.
                room = room.checked_sub(bytes).ok_or(Error::Malformed)?;
            }
            let mut failure = None;
            for (id, answer) in ids.into_iter().zip(answers) {
                match answer {
                    Ok(result) => (results[id], deadline) = (result, Instant::now() + self.patience),
                    Err(error) => {
                        failure = failure.filter(|_| error != Error::RateLimited).or(Some(error));
                        open.push(id);
                    }
                }
            }
            let Some(error) = failure else {
                let mut throttle = self.throttle.lock();
                throttle.note_answer(sent);
                std::mem::take(&mut retry).smaller.into_iter().for_each(|calls| throttle.limit_to(calls));
                continue;
            };
            if error.is_outage() || error.is_unknown_method() {
                return Err(error);
            }
            if error != Error::RateLimited {
                retry.slowdowns += u32::from(self.throttle.lock().note_refusal(sent, answered, count));
                match retry.pause_after(error, count) {
                    Some(pause) => sleep(pause).await,
                    None if Instant::now() < deadline && self.is_worth_waiting(&mut retry).await => {}
                    None => return Err(error),
                }
                continue;
            }
            let mut throttle = self.throttle.lock();
            throttle.note_too_fast(sent);
            retry.refusals += 1;
            // A limit on the rate may count each call, and refuse a batch for good.
            if retry.refusals > 2 && count > 1 {
                throttle.limit_to(count.div_ceil(2));
            } else if retry.refusals > 2 && Instant::now() > deadline {
                return Err(error);
            }
        }
        Ok(results)
    }

    /// Tells a call that is refused for the rate from one that always is, by whether a plain call is refused as well.
    async fn is_worth_waiting(&self, retry: &mut Retry) -> bool {
        if retry.has_control_passed {
            self.throttle.lock().excuse(retry.slowdowns);
            return false;
        }
        // One that has never answered is more likely to refuse the key.
        if !self.throttle.lock().has_answered() {
            return false;
        }
        let Some((_, start)) = self.throttle.lock().reserve(1, self.patience) else { return false };
        sleep_until(start).await;
        let control = self.post::<Head>(&[("eth_getBlockByNumber", json!(["latest", false]))], &[0]).await;
        // The limit may have ended just now, so the call has one more try.
        retry.has_control_passed = control.is_ok_and(|(answers, _)| answers[0].is_ok());
        true
    }

    /// Sends the calls with these `ids` in one request, and gives an answer for each, and the reply's size.
    async fn post<T: DeserializeOwned>(&self, calls: &[Call], ids: &[usize]) -> Result<(Vec<Answer<T>>, usize), Error> {
        let call = |&id: &usize| json!({"jsonrpc": "2.0", "id": id, "method": calls[id].0, "params": calls[id].1});
        // Some endpoints take no batch at all.
        let request = if let [id] = ids { call(id) } else { ids.iter().map(call).collect() };
        let silence = self.throttle.lock().silence();
        let text = self.exchange(&request, silence).await;
        if text == Err(Error::Silent) {
            self.throttle.lock().note_silence(silence, ids.len());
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

    async fn exchange(&self, request: &Value, silence: Duration) -> Result<String, Error> {
        let response = self.http.send(self.http.client().post(self.http.url().clone()).json(request), silence).await?;
        if let Some(pause) = http::retry_after(&response) {
            self.throttle.lock().pause(pause);
        }
        match response.status() {
            StatusCode::OK => self.http.read(response, silence).await,
            StatusCode::TOO_MANY_REQUESTS => Err(Error::RateLimited),
            // Some send every JSON-RPC error with this.
            status @ StatusCode::BAD_REQUEST => {
                let has_refusal =
                    |text: &String| parse::<IgnoredAny>(text).is_ok_and(|all| all.iter().any(|it| it.error.is_some()));
                self.http.read(response, silence).await.ok().filter(has_refusal).ok_or(Error::Status(status.as_u16()))
            }
            status => Err(Error::Status(status.as_u16())),
        }
    }
}

/// What has gone wrong since a request was last answered whole.
#[derive(Default)]
struct Retry {
    /// For the rate.
    refusals: u32,
    failed_batches: u32,
    failed_singles: u32,
    /// How often those two have slowed the calls.
    slowdowns: u32,
    has_control_passed: bool,
    /// The batches to try now. Other callers learn of it only if that helps, since an outage says nothing of their size.
    smaller: Option<usize>,
}

impl Retry {
    /// How long to wait after a request of `count` calls has failed, unless that is the end.
    fn pause_after(&mut self, error: Error, count: usize) -> Option<Duration> {
        if count > 1 {
            self.failed_batches += 1;
            self.smaller = (self.failed_batches > 1).then(|| count.div_ceil(2));
            return Some(Duration::ZERO);
        }
        self.failed_singles += 1;
        let goes_on = error.may_pass() && self.failed_singles < TRIES;
        goes_on.then(|| FIRST_PAUSE * (1 << (self.failed_singles - 1)))
    }
}

fn parse<T: DeserializeOwned>(text: &str) -> Result<Vec<Reply<T>>, Error> {
    let replies = match text.trim_start().starts_with('[') {
        true => serde_json::from_str(text).map(|AtMost::<_, MOST_CALLS>(replies)| replies),
        false => serde_json::from_str(text).map(|reply| vec![reply]),
    };
    replies.or(Err(Error::Malformed))
}
