//! Receives a request's body. A handler sees its bytes only within a turn, and under a [`Meter`].
//!
//! So whatever is made of them is charged to their sender as it is made, and the work stops with the request.

use super::MAX_BODY_BYTES;
use super::admitting::{self, Pass};
use super::connections::IDLE_TIME;
use super::error::{ApiError, Result};
use super::request;
use crate::node::Node;
use admission::{Account, Halt, Held, Meter, Metered, Turns};
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use corvid::B256;
use futures::TryStreamExt;
use ledger::{Ledger, User};
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use std::{io::BufReader, sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};

/// How long the sender of a refused body may go on sending it.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(60);

/// JSON that is no longer takes too little to need a turn or a meter.
const SHORT_BYTES: usize = 64 << 10;

/// A handler copies what it was sent, into the log, the command and the reply.
const JSON_COPIES: usize = 4;

/// It is among a request's extensions, and closes when the client hangs up.
#[derive(Clone)]
pub struct HangUp(pub watch::Receiver<()>);

/// The terms on which one body, or one file in it, is read.
pub struct Reader {
    node: Arc<Node>,
    pub sender: User,
    pub meter: Meter,
    pass: Pass,
    memory: Account,
    /// `None` for a question, which has its turn by then.
    turns: Option<Turns>,
    hang_up: HangUp,
}

impl Reader {
    /// Refuses a stranger's body.
    pub async fn of(request: &Parts, node: &Arc<Node>) -> Result<Self> {
        let sender = request::sender(request, node).await?;
        let (pass, hang_up) =
            request.extensions.get::<Pass>().zip(request.extensions.get::<HangUp>()).expect("every route is admitted");
        let memory = pass.question_memory().unwrap_or_else(|| node.engine.memory(&sender.name).for_request());
        let (meter, turns) = (Meter::new(memory.clone()), admitting::turns_to_read(node, request, &sender));
        Ok(Self { node: node.clone(), sender, meter, pass: pass.clone(), memory, turns, hang_up: hang_up.clone() })
    }

    /// Runs `work`, which may block.
    pub async fn run<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let _turn = match &self.turns {
            Some(turns) => Some(turns.admit(&self.sender.name).await?),
            None => None,
        };
        // The handler's own task notices nothing while it blocks.
        let _watcher = JoinSet::from_iter([self.watch()]);
        block_in_place(|| self.meter.run(work)).map_err(|halt| match halt {
            Halt::Revoked => query::revocation(&self.node.ledger.view(), &self.sender).into(),
            other => ApiError::from(other),
        })?
    }

    fn watch(&self) -> impl Future<Output = ()> + use<> {
        let (node, sender, meter) = (self.node.clone(), self.sender.clone(), self.meter.clone());
        let (memory, HangUp(mut hang_up)) = (self.memory.clone(), self.hang_up.clone());
        let can_be_ended_already = self.pass.question_memory().is_some();
        async move {
            meter.halt(tokio::select! {
                _ = hang_up.changed() => Halt::Abandoned,
                () = sender.revocation(&*node.ledger) => Halt::Revoked,
                busy = memory.ended(), if !can_be_ended_already => busy.into(),
            });
        }
    }

    /// The whole body, in memory. What is read from it stays charged until the reply has been made, or streamed.
    pub async fn receive(self, chunks: &mut BodyDataStream) -> Result<Content> {
        self.pass.keep(self.meter.clone());
        Ok(Content { buffer: self.buffer(chunks).await?, reader: self })
    }

    pub async fn buffer(&self, chunks: &mut BodyDataStream) -> Result<Buffered> {
        Buffered::receive(chunks, &self.memory).await
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.meter.halt(Halt::Abandoned);
    }
}

/// Bytes that are charged to their sender for as long as they are kept.
#[derive(Debug)]
pub struct Buffered {
    pub bytes: Vec<u8>,
    held: Held,
}

impl Buffered {
    async fn receive(chunks: &mut BodyDataStream, memory: &Account) -> Result<Self> {
        let (declared, too_large) =
            (HttpBody::size_hint(chunks).lower(), || ApiError::too_large("a request", MAX_BODY_BYTES));
        if declared > MAX_BODY_BYTES as u64 {
            return Err(too_large());
        }
        let mut body = Self { bytes: Vec::new(), held: memory.hold(0) };
        while let Some(chunk) = next_chunk(chunks).await? {
            let length = body.bytes.len() + chunk.len();
            if length > MAX_BODY_BYTES {
                return Err(too_large());
            }
            body.held.try_grow_to(length)?;
            body.bytes.reserve((declared as usize).saturating_sub(body.bytes.len()));
            body.bytes.extend_from_slice(&chunk);
        }
        Ok(body)
    }
}

/// A body of any content type, or a file of a form.
pub struct Content {
    buffer: Buffered,
    reader: Reader,
}

impl Content {
    /// Runs `parse`, which may block.
    pub async fn read<T>(&self, parse: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
        self.reader.run(|| parse(&self.buffer.bytes)).await
    }

    /// The same for a parser that passes no checkpoint, and so is charged an `estimate` first.
    pub async fn read_estimated<T>(
        &self,
        estimate: fn(&[u8]) -> usize,
        parse: impl FnOnce(&[u8]) -> Result<T>,
    ) -> Result<T> {
        self.read(|bytes| self.reader.meter.reserve(estimate(bytes)).map(|()| parse(bytes))?).await
    }

    pub async fn json<T: DeserializeOwned>(&self) -> Result<T> {
        if let Some(parsed) = self.short_json() {
            return parsed;
        }
        let (parsed, meter) = (self.read(parse_json).await?, &self.reader.meter);
        meter.reserve(JSON_COPIES * meter.measured())?;
        Ok(parsed)
    }

    /// `None` if it is too long to be parsed at once.
    pub fn short_json<T: DeserializeOwned>(&self) -> Option<Result<T>> {
        (self.buffer.bytes.len() <= SHORT_BYTES).then(|| parse_json(&self.buffer.bytes))
    }

    pub fn length(&self) -> usize {
        self.buffer.bytes.len()
    }

    pub fn sha256(&self) -> B256 {
        sha256(&self.buffer.bytes)
    }
}

pub fn sha256(file: &[u8]) -> B256 {
    B256::new(block_in_place(|| Sha256::digest(file)).into())
}

/// Whom a body comes from.
pub trait Sender: FromRequestParts<Arc<Node>, Rejection = ApiError> {
    /// Tells it which body it has sent, if that matters.
    fn with_body(self, _sha256: impl FnOnce() -> B256) -> Self {
        self
    }
}

impl Sender for request::Caller {}

/// A body, and its sender: a [`request::Caller`] or an admin.
///
/// The sender is confirmed once the body is here. A view taken before would outlive a revocation, and keep replaced
/// files from being collected, for as long as the upload lasted.
pub struct Upload<S>(pub S, pub Content);

impl<S: Sender> FromRequest<Arc<Node>> for Upload<S> {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self> {
        let Received(mut parts, body) = Received::from_request(request, node).await?;
        Ok(Self(S::from_request_parts(&mut parts, node).await?.with_body(|| body.sha256()), body))
    }
}

/// An [`Upload`] whose sender is yet to be confirmed.
pub struct Received(pub Parts, pub Content);

impl FromRequest<Arc<Node>> for Received {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self> {
        let (parts, body) = request.into_parts();
        let mut chunks = body.into_data_stream();
        let received = async { Reader::of(&parts, node).await?.receive(&mut chunks).await };
        let body = received.await.inspect_err(|_| discard(Body::from_stream(chunks)))?;
        Ok(Self(parts, body))
    }
}

/// A sender that has vanished closes nothing, and would keep its user's memory for good.
pub async fn next_chunk(chunks: &mut BodyDataStream) -> Result<Option<bytes::Bytes>> {
    let silent = |_| ApiError::invalid(format!("no more of the body came for {} minutes", IDLE_TIME.as_secs() / 60));
    tokio::time::timeout(IDLE_TIME, chunks.try_next()).await.map_err(silent)?.map_err(ApiError::invalid)
}

/// Many clients read no reply until they have sent everything, and would see only a broken connection.
pub fn discard(body: Body) {
    if !body.is_end_stream() {
        let discarded = body.into_data_stream().try_for_each(async |_| Ok(()));
        #[expect(clippy::disallowed_methods, reason = "its connection and its time limit end it")]
        tokio::spawn(tokio::time::timeout(DISCARD_TIMEOUT, discarded));
    }
}

pub fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    let parsed = match body.len() {
        ..=SHORT_BYTES => serde_json::from_slice(body),
        _ => serde_json::from_reader(BufReader::new(Metered(body))),
    };
    parsed.map_err(|error| ApiError::invalid(format!("the JSON body is wrong: {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{StreamExt, stream};
    use tokio::time::{Instant, sleep, timeout};

    #[tokio::test(start_paused = true)]
    async fn an_upload_may_be_slow_but_one_that_falls_silent_gives_its_memory_back() {
        let (memory, began) = (admission::Budget::new("memory", 1000).account("ann"), Instant::now());
        let slow = stream::iter(0..4).then(async |_| (sleep(IDLE_TIME / 2).await, Ok::<_, String>("part")).1);
        let mut chunks = Body::from_stream(slow.chain(stream::pending())).into_data_stream();
        let outcome = timeout(IDLE_TIME * 100, Buffered::receive(&mut chunks, &memory)).await.expect("it is given up");
        assert!(outcome.unwrap_err().message.contains("11 minutes"));
        assert_eq!((began.elapsed(), memory.used()), (IDLE_TIME * 3, 0));
    }
}
