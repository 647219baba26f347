//! A native endpoint over HTTP.

use super::reply::LARGE_FRAME_BYTES;
use super::{Endpoint, Resolver, SourceError};
use bytes::Bytes;
use chain::Frame;
use corvid::wire::{Compression, Decoder, MAX_CHUNK_BYTES, Request};
use ethereum_rpc::{Http, is_loopback, origin};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use reqwest::{Client, RequestBuilder, Response, StatusCode, Url};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use store::Priority;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

/// How long a reply may be silent. A long poll is silent for one second.
const SILENCE: Duration = Duration::from_secs(2);

/// The longest that an endpoint may take to begin its replies, when there is no better one.
const MOST_LATENCY: Duration = Duration::from_secs(30);

/// A time-out that is noticed this late shows that the node was paused or starved, and says nothing of the endpoint.
const LATE_TIMER: Duration = Duration::from_millis(200);

/// The slowest that a chunk may arrive, in bytes a second, so that a drip cannot hold a worker.
const LEAST_RATE: f64 = 64_000.0;

pub struct HttpEndpoint {
    base: String,
    name: String,
    is_local: bool,
    compression: Compression,
    http: Http,
    latency: Arc<Mutex<Latency>>,
    /// Bytes for the large frames that are arriving, in all its replies together. Nothing can check one until it is whole.
    room: Arc<Semaphore>,
}

/// What is known of the time until a reply begins.
#[derive(Default)]
struct Latency {
    /// It is added to [`SILENCE`], until a reply begins without need of it.
    allowance: Duration,
    has_timed_out: bool,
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
            latency: Arc::default(),
            room: Arc::new(Semaphore::new(MAX_CHUNK_BYTES)),
        }
    }

    fn get(&self, request: Request) -> RequestBuilder {
        self.http.client().get(format!("{}{}", self.base, request.path()))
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
        Box::pin(async {
            if !std::mem::take(&mut self.latency.lock().has_timed_out) {
                return;
            }
            let (asked, probe) = (Instant::now(), self.get(Request::ChainId));
            if probe.timeout(MOST_LATENCY).send().await.is_ok() {
                self.latency.lock().allowance = 2 * asked.elapsed();
            }
        })
    }

    fn is_tardy(&self) -> bool {
        self.latency.lock().allowance > SILENCE
    }

    fn request(&self, mut request: Request, _: Priority) -> BoxStream<'static, Result<Frame, SourceError>> {
        let stays_packed = matches!(request, Request::Blocks { compression: Compression::Packed, .. });
        if let Request::Blocks { compression, .. } = &mut request {
            *compression = self.compression;
        }
        let sending = self.get(request).send();
        let (latency, room) = (self.latency.clone(), self.room.clone());
        let opening = async move {
            let (asked, allowance) = (Instant::now(), latency.lock().allowance);
            let response = before(&mut (asked + SILENCE + allowance), sending).await;
            let response = response.inspect_err(|_| latency.lock().has_timed_out = true)?;
            if asked.elapsed() < SILENCE {
                *latency.lock() = Latency::default();
            }
            let response = response.map_err(|_| SourceError::Unreachable)?;
            match response.status() {
                StatusCode::OK => {
                    Ok(stream::try_unfold((response, Decoder::default(), Bytes::new(), room), move |reading| {
                        next_frame(reading, stays_packed)
                    }))
                }
                StatusCode::TOO_MANY_REQUESTS => Err(SourceError::RateLimited),
                status => Err(SourceError::Status(status.as_u16())),
            }
        };
        opening.try_flatten_stream().boxed()
    }
}

/// Waits for the endpoint until `deadline`, which moves on if this thread was not running to hear it.
async fn before<T>(deadline: &mut Instant, waiting: impl Future<Output = T>) -> Result<T, SourceError> {
    let mut waiting = pin!(waiting);
    loop {
        match timeout_at(*deadline, &mut waiting).await {
            Err(_) if deadline.elapsed() > LATE_TIMER => *deadline = Instant::now() + SILENCE,
            result => return result.map_err(|_| SourceError::Silent),
        }
    }
}

/// A reply, with the bytes of it that the decoder has not had yet, and its endpoint's room.
type Reading = (Response, Decoder, Bytes, Arc<Semaphore>);

async fn next_frame(reading: Reading, stays_packed: bool) -> Result<Option<(Frame, Reading)>, SourceError> {
    let (mut response, mut decoder, mut bytes, room) = reading;
    let (mut deadline, mut reserved) = (Instant::now() + SILENCE, None);
    loop {
        let read = match stays_packed {
            true => decoder.read_packed(&mut bytes),
            false => decoder.read(&mut bytes).map(|frame| frame.map(|frame| (frame, None))),
        };
        if let Some(read) = read.map_err(|_| SourceError::Malformed)? {
            let frame = match read {
                (corvid::wire::Frame::Block(block), Some(events)) => Frame::Packed(block.into(), events.into()),
                (frame, _) => frame.into(),
            };
            return Ok(Some((frame, (response, decoder, bytes, room))));
        }
        if reserved.is_none() && decoder.awaited_bytes() > LARGE_FRAME_BYTES {
            let reserving = room.clone().acquire_many_owned(decoder.awaited_bytes() as u32);
            reserved = Some(reserving.await.expect("the semaphore is never closed"));
            deadline = Instant::now() + SILENCE;
        }
        let more = before(&mut deadline, response.chunk()).await?;
        let Some(more) = more.map_err(|_| SourceError::CutShort)? else {
            return decoder.finish().map(|()| None).map_err(|_| SourceError::CutShort);
        };
        deadline = (deadline + Duration::from_secs_f64(more.len() as f64 / LEAST_RATE)).min(Instant::now() + SILENCE);
        bytes = more;
    }
}
