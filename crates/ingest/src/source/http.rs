//! A native endpoint over HTTP.

use super::allowances::{Allowances, LEAST_RATE, SILENCE, USUAL_RATE};
use super::reply::LARGE_FRAME_BYTES;
use super::{Endpoint, Resolver, SourceError};
use bytes::Bytes;
use chain::Frame;
use corvid::wire::{Compression, Decoder, MAX_CHUNK_BYTES, Request};
use ethereum_rpc::{Http, is_loopback, origin};
use futures::future::{BoxFuture, OptionFuture, join_all};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use reqwest::{Client, RequestBuilder, Response, StatusCode, Url};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use store::Priority;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

/// The longest pause for which an endpoint is waited for, when there is no better one.
const MOST_LATENCY: Duration = Duration::from_secs(30);

/// A time-out that is noticed this late shows that the node was paused or starved, and says nothing of the endpoint.
const LATE_TIMER: Duration = Duration::from_millis(200);

/// Backfill's replies that are read at once from an endpoint whose replies crawl. More would only slow each other.
const NARROW_REPLIES: usize = 2;

pub struct HttpEndpoint {
    base: String,
    name: String,
    is_local: bool,
    compression: Compression,
    http: Http,
    allowances: Arc<Mutex<Allowances>>,
    turns: Arc<Semaphore>,
    /// Bytes for the large frames that are arriving, in all its replies together. Nothing can check one until it is whole.
    room: Arc<Semaphore>,
}

pub(super) fn connect(url: &Url) -> Http {
    Http::new(url.clone(), || Client::builder().dns_resolver(Arc::new(Resolver)))
}

impl HttpEndpoint {
    /// Unless `compress` says otherwise, blocks are asked for packed. They then cost less to read and to seal.
    pub fn new(url: &Url, compress: Option<bool>) -> Self {
        let is_local = is_loopback(url);
        Self {
            base: url.as_str().trim_end_matches('/').to_owned(),
            name: origin(url),
            is_local,
            compression: if compress.unwrap_or(true) { Compression::Packed } else { Compression::None },
            http: connect(url),
            allowances: Arc::default(),
            turns: Arc::new(Semaphore::new(NARROW_REPLIES)),
            room: Arc::new(Semaphore::new(MAX_CHUNK_BYTES)),
        }
    }

    fn get(&self, request: Request) -> RequestBuilder {
        self.http.client().get(format!("{}{}", self.base, request.path()))
    }

    /// Asks again for what has timed out, and gives the first pause that the reply survives and would not be allowed.
    async fn measure_pause(&self, request: Request) -> Option<Duration> {
        let (allowed, asked) = (self.allowances.lock().silence(request), Instant::now());
        let mut response = timeout(MOST_LATENCY, self.get(request).send()).await.ok()?.ok()?.error_for_status().ok()?;
        let mut since = asked;
        while since.elapsed() < allowed {
            since = Some(Instant::now()).filter(|_| asked.elapsed() < MOST_LATENCY)?;
            timeout(MOST_LATENCY, response.chunk()).await.ok()?.ok()??;
        }
        Some(since.elapsed().min(MOST_LATENCY))
    }
}

impl Endpoint for HttpEndpoint {
    fn name(&self) -> &str {
        &self.name
    }

    fn is_local(&self) -> bool {
        self.is_local
    }

    fn allow_for_latency(&self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let timed_out = self.allowances.lock().take_timed_out();
            let (asked, probe) = (Instant::now(), self.get(Request::ChainId));
            if timed_out.is_empty() || probe.timeout(MOST_LATENCY).send().await.is_err() {
                return;
            }
            self.allowances.lock().note_latency(asked.elapsed());
            let measure = |request| async move {
                if let Some(pause) = self.measure_pause(request).await {
                    self.allowances.lock().note_pause(request, pause);
                }
            };
            join_all(timed_out.into_iter().filter(|&request| request != Request::ChainId).map(measure)).await;
        })
    }

    fn is_tardy(&self) -> bool {
        self.allowances.lock().is_tardy()
    }

    fn is_narrow(&self) -> bool {
        self.allowances.lock().crawls.are_recent()
    }

    fn request(&self, mut request: Request, priority: Priority) -> BoxStream<'static, Result<Frame, SourceError>> {
        let stays_packed = matches!(request, Request::Blocks { compression: Compression::Packed, .. });
        if let Request::Blocks { compression, .. } = &mut request {
            *compression = self.compression;
        }
        let sending = self.get(request).send();
        let is_narrow = self.is_narrow();
        let takes_turns = is_narrow && priority == Priority::Bulk && matches!(request, Request::Blocks { .. });
        let mut reading = Reading {
            request,
            stays_packed,
            may_crawl: is_narrow,
            allowances: self.allowances.clone(),
            room: self.room.clone(),
            turns: takes_turns.then(|| self.turns.clone()),
            turn: None,
            decoder: Decoder::default(),
            bytes: Bytes::new(),
        };
        let opening = async move {
            let response = reading.open(sending).await?;
            Ok(stream::try_unfold((reading, response), |(mut reading, mut response)| async move {
                let frame = reading.next_frame(&mut response).await?;
                // A reply may be put aside between two frames.
                reading.turn = None;
                Ok(frame.map(|frame| (frame, (reading, response))))
            }))
        };
        opening.try_flatten_stream().boxed()
    }
}

/// One reply.
struct Reading {
    request: Request,
    stays_packed: bool,
    /// Whether the endpoint was known to crawl when it was asked. It is then asked last, so there was no better one.
    may_crawl: bool,
    allowances: Arc<Mutex<Allowances>>,
    room: Arc<Semaphore>,
    /// Those of which it needs one to be read, if any.
    turns: Option<Arc<Semaphore>>,
    turn: Option<OwnedSemaphorePermit>,
    decoder: Decoder,
    /// What the decoder has not had yet.
    bytes: Bytes,
}

impl Reading {
    async fn open(
        &mut self,
        sending: impl Future<Output = reqwest::Result<Response>>,
    ) -> Result<Response, SourceError> {
        self.turn = OptionFuture::from(self.turns.as_ref().map(|turns| take(turns, 1))).await;
        let (asked, beginning) = (Instant::now(), self.allowances.lock().beginning(self.request));
        let response = self.before(&mut (asked + beginning), sending).await?;
        if asked.elapsed() < SILENCE {
            self.allowances.lock().note_latency(Duration::ZERO);
        }
        let response = response.map_err(|_| SourceError::Unreachable)?;
        match response.status() {
            StatusCode::OK => Ok(response),
            StatusCode::TOO_MANY_REQUESTS => Err(SourceError::RateLimited),
            status => Err(SourceError::Status(status.as_u16())),
        }
    }

    async fn next_frame(&mut self, response: &mut Response) -> Result<Option<Frame>, SourceError> {
        // By when more must come to keep the usual rate, and to make any progress.
        let (mut deadlines, mut reserved) = (None, None);
        loop {
            if let Some(frame) = self.decode()? {
                return Ok(Some(frame));
            }
            if let (None, Some(turns)) = (&self.turn, &self.turns) {
                self.turn = Some(take(turns, 1).await);
            }
            if reserved.is_none() && self.decoder.awaited_bytes() > LARGE_FRAME_BYTES {
                (reserved, deadlines) = (Some(take(&self.room, self.decoder.awaited_bytes()).await), None);
            }
            let (silence, since) = (self.allowances.lock().silence(self.request), Instant::now());
            let [usual, last] = deadlines.get_or_insert([since + silence; 2]);
            let Some(more) = self.before(last, response.chunk()).await?.map_err(|_| SourceError::CutShort)? else {
                return std::mem::take(&mut self.decoder).finish().map(|()| None).map_err(|_| SourceError::CutShort);
            };
            let now = Instant::now();
            // After a longer wait than is allowed, it was this thread that did not run.
            if now > *usual && now < since + silence {
                self.allowances.lock().crawls.note();
                self.may_crawl.then_some(()).ok_or(SourceError::Silent)?;
            }
            for (deadline, rate) in [(usual, USUAL_RATE), (last, LEAST_RATE)] {
                let earned = *deadline + Duration::from_secs_f64(more.len() as f64 / rate);
                *deadline = if now < since + silence { earned.min(now + silence) } else { now + silence };
            }
            self.bytes = more;
        }
    }

    fn decode(&mut self) -> Result<Option<Frame>, SourceError> {
        let read = match self.stays_packed {
            true => self.decoder.read_packed(&mut self.bytes),
            false => self.decoder.read(&mut self.bytes).map(|frame| frame.map(|frame| (frame, None))),
        };
        Ok(read.map_err(|_| SourceError::Malformed)?.map(|read| match read {
            (corvid::wire::Frame::Block(block), Some(events)) => Frame::Packed(block.into(), events.into()),
            (frame, _) => frame.into(),
        }))
    }

    /// Waits for the endpoint until `deadline`, which moves on if this thread was not running to hear it.
    async fn before<T>(&mut self, deadline: &mut Instant, waiting: impl Future<Output = T>) -> Result<T, SourceError> {
        let (mut waiting, since) = (pin!(waiting), Instant::now());
        loop {
            match timeout_at(*deadline, &mut waiting).await {
                Ok(result) => {
                    if since.elapsed() > SILENCE {
                        self.allowances.lock().note_need(self.request);
                    }
                    return Ok(result);
                }
                Err(_) if deadline.elapsed() > LATE_TIMER => *deadline = Instant::now() + SILENCE,
                Err(_) => {
                    self.allowances.lock().note_time_out(self.request);
                    return Err(SourceError::Silent);
                }
            }
        }
    }
}

async fn take(semaphore: &Arc<Semaphore>, permits: usize) -> OwnedSemaphorePermit {
    semaphore.clone().acquire_many_owned(permits as u32).await.expect("the semaphore is never closed")
}
