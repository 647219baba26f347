//! The native endpoint, which answers [`corvid::wire`]'s requests.

use super::{Replica, lies::View};
use crate::{
    FaultKind,
    canon::Canon,
    fault::Active,
    tip::{self, Branch},
};
use axum::{
    body::Body,
    extract::State,
    http::{StatusCode, Uri, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use corvid::{
    B256, CHECKPOINT_INTERVAL, Header, Height, Span, fingerprint,
    wire::{self, Compression, Frame, Request},
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use std::{io, sync::Arc, time::Duration};

/// The work that goes into one chunk, in bytes generated: enough to compress well, and little enough to stay in cache.
const CHUNK_BYTES: usize = 512 << 10;
/// What a block or a signature counts toward [`CHUNK_BYTES`] besides its body.
const FRAME_COST_BYTES: usize = 1024;
/// Blocks looked at for each part of a density reply. A real node could afford no more.
const DENSITY_PROBES: u64 = 4;
/// A follower asks for the checkpoints of up to this many blocks, and must not wait behind backfill for them.
const QUICK_CHECKPOINT_BLOCKS: u64 = 4096;
/// Keeps a client that polls at once after a repeated notice from spinning.
const REPEAT_PAUSE: Duration = Duration::from_millis(10);

/// Each chunk of a reply, in its parts.
type Chunks = BoxStream<'static, io::Result<Vec<Bytes>>>;

pub async fn answer(State(replica): State<Arc<Replica>>, uri: Uri) -> Response {
    let Some(request) = Request::parse(uri.path()) else {
        return (StatusCode::NOT_FOUND, "no such request").into_response();
    };
    let active = replica.faults.active(tip::now());
    if let Some(refusal) = obstruct(&active).await {
        return refusal;
    }
    let chunks = match request {
        Request::Blocks { span, compression } => walk(replica, span, Detail::Blocks, compression),
        Request::Headers { span } => walk(replica, span, Detail::Headers, Compression::None),
        Request::Checkpoints { span } => walk(replica, span, Detail::Checkpoints, Compression::None),
        Request::ChainId => single(look(replica, false, |view| Some(Frame::ChainId(view.chain_id())))),
        Request::Fingerprints { block } => single(look(replica, false, move |view| fingerprints(view, block))),
        Request::Density { span, samples } => {
            single(look(replica, true, move |view| Some(density(view, span, samples))))
        }
        Request::Tip { seen } => single(poll_tip(replica, seen)),
    };
    respond(chunks, &active, "application/octet-stream")
}

pub fn respond(chunks: Chunks, active: &Active, content_type: &'static str) -> Response {
    let parts = interrupt(chunks, active).map_ok(|parts| stream::iter(parts).map(io::Result::Ok)).try_flatten();
    ([(header::CONTENT_TYPE, content_type)], Body::from_stream(parts)).into_response()
}

/// Faults that come before any reply.
pub async fn obstruct(active: &Active) -> Option<Response> {
    if let Some(delay) = active.on_request(FaultKind::Latency).and_then(|fault| fault.ms) {
        tokio::time::sleep(Duration::from_millis(delay)).await;
    }
    if active.on_request(FaultKind::Silent).is_some() {
        std::future::pending::<()>().await;
    }
    if active.on_request(FaultKind::RateLimit).is_some() {
        return Some((StatusCode::TOO_MANY_REQUESTS, [(header::RETRY_AFTER, "1")]).into_response());
    }
    [(FaultKind::Down, StatusCode::SERVICE_UNAVAILABLE), (FaultKind::Error, StatusCode::INTERNAL_SERVER_ERROR)]
        .into_iter()
        .find_map(|(kind, status)| active.on_request(kind).map(|_| status.into_response()))
}

/// Faults that stop a reply halfway through its first chunk.
fn interrupt(chunks: Chunks, active: &Active) -> Chunks {
    let stalls = active.on_request(FaultKind::Stall).is_some();
    if !stalls && active.on_request(FaultKind::Cut).is_none() {
        return chunks;
    }
    let half = chunks.take(1).map_ok(|parts| {
        let chunk = Bytes::from(parts.concat());
        vec![chunk.slice(..chunk.len() / 2)]
    });
    if stalls { half.chain(stream::pending()).boxed() } else { half.boxed() }
}

async fn look<T: Send + 'static>(
    replica: Arc<Replica>,
    is_bulk: bool,
    work: impl FnOnce(&View<'_>) -> T + Send + 'static,
) -> io::Result<T> {
    let owner = replica.clone();
    replica.run(is_bulk, move || work(&view(&owner, &owner.branch()))).await
}

fn view<'a>(replica: &'a Replica, branch: &'a Branch) -> View<'a> {
    View { canon: &replica.canon, branch, active: replica.faults.active(tip::now()) }
}

fn single(frame: impl Future<Output = io::Result<Option<Frame>>> + Send + 'static) -> Chunks {
    stream::once(frame).map_ok(|frame| wire::encode_parts(frame.as_slice(), Compression::None)).boxed()
}

async fn poll_tip(replica: Arc<Replica>, seen: Option<u64>) -> io::Result<Option<Frame>> {
    let repeats = replica.faults.active(tip::now()).on_request(FaultKind::RepeatHeads).is_some();
    let deadline = tokio::time::Instant::now() + if repeats { REPEAT_PAUSE } else { wire::LONG_POLL };
    let mut changes = replica.branch.subscribe();
    loop {
        let tip = look(replica.clone(), false, |view| view.tip()).await?;
        if seen != Some(tip.mark()) || tokio::time::timeout_at(deadline, changes.changed()).await.is_err() {
            return Ok(Some(Frame::Tip(tip)));
        }
    }
}

fn fingerprints(view: &View<'_>, height: Height) -> Option<Frame> {
    // The parent is no part of a fingerprint, so it is not worth finding.
    let block = view.served().contains(height).then(|| view.branch.block(view.canon, height, Some(B256::ZERO)))?;
    let mut prints = fingerprint::of_body(&block.body).ok()?;
    if view.active.strikes_block(FaultKind::WrongFingerprints, height) {
        prints.iter_mut().for_each(|print| *print ^= 1);
    }
    Some(Frame::Fingerprints(prints))
}

fn density(view: &View<'_>, span: Span, samples: u32) -> Frame {
    let end = view.served().end;
    let estimate = |index| {
        let part = wire::density_part(span, samples, index);
        let blocks = part.end.min(end).saturating_sub(part.start);
        let probes = blocks.min(DENSITY_PROBES);
        let probe = |probe| view.canon.generator.shape.events(part.start + (2 * probe + 1) * blocks / (2 * probes));
        (0..probes).map(probe).map(|events| events.end - events.start).sum::<u64>() * blocks / probes.max(1)
    };
    Frame::Density((0..samples).map(estimate).collect())
}

#[derive(Clone, Copy, PartialEq)]
enum Detail {
    Blocks,
    Headers,
    Checkpoints,
}

/// The rest of a reply. It stays on the branch that the request found.
struct Walk {
    branch: Arc<Branch>,
    left: Span,
    parent: Option<B256>,
    detail: Detail,
}

impl Walk {
    /// The header at `height`, if that is all that is wanted and no block must be generated for it.
    fn known_header(&self, canon: &Canon, height: Height) -> Option<Header> {
        (self.detail == Detail::Headers && self.branch.recent_block(height).is_none())
            .then(|| canon.known_header(height))?
    }

    fn pass(&mut self, header: &Header) {
        (self.left.start, self.parent) = (header.height + 1, Some(header.hash()));
    }

    fn next_frames(&mut self, replica: &Replica) -> Vec<Frame> {
        let branch = self.branch.clone();
        let view = view(replica, &branch);
        let (mut frames, mut work) = (Vec::new(), 0);
        while work < CHUNK_BYTES && !self.left.is_empty() {
            let height = self.left.start;
            work += FRAME_COST_BYTES;
            if self.detail == Detail::Checkpoints {
                self.left.start = (height + 2).next_multiple_of(CHECKPOINT_INTERVAL) - 1;
            } else if let Some(header) = self.known_header(view.canon, height) {
                self.pass(&header);
                frames.extend(view.header(header).map(Frame::Header));
            } else {
                let block = self.branch.block(view.canon, height, self.parent);
                self.pass(&block.header);
                work += block.body.len();
                frames.extend(match self.detail {
                    Detail::Blocks => view.block(block).map(Frame::Block),
                    _ => view.header(block.header).map(Frame::Header),
                });
            }
            frames.extend(view.checkpoint(height).map(Frame::Checkpoint));
        }
        frames
    }
}

/// Generates chunks in turn, and encodes each while it is still in the cache of the core that generated it.
fn walk(replica: Arc<Replica>, span: Span, detail: Detail, compression: Compression) -> Chunks {
    let branch = replica.branch();
    let view = view(&replica, &branch);
    let served = view.served();
    let mut left = Span::new(span.start.max(served.start), span.end.min(served.end));
    if view.active.on_request(FaultKind::ShortRange).is_some() {
        left.end = left.start + left.len() / 2;
    }
    let is_bulk = branch.recent_block(left.start).is_none()
        && (detail != Detail::Checkpoints || left.len() > QUICK_CHECKPOINT_BLOCKS);
    stream::try_unfold(Walk { branch, left, parent: None, detail }, move |mut walk| {
        let (replica, owner) = (replica.clone(), replica.clone());
        async move {
            if walk.left.is_empty() {
                return Ok(None);
            }
            replica.run(is_bulk, move || Some((wire::encode_parts(&walk.next_frames(&owner), compression), walk))).await
        }
    })
    .boxed()
}
