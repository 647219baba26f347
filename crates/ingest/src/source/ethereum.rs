//! An Ethereum JSON-RPC endpoint. Its checkpoints come from the finality signers.

use super::allowances::Crawls;
use super::reply::LONGEST_REPLY_SECONDS;
use super::{Endpoint, SourceError, chain_of};
use chain::{Frame, Tip};
use corvid::wire::{LONG_POLL, Request, density_part};
use corvid::{CHECKPOINT_INTERVAL, Checkpoint, Height, Network, Span, ends_on_checkpoint};
use ethereum_rpc::signer::{SignerError, Signers};
use ethereum_rpc::{Client, Error, Url};
use futures::future::{OptionFuture, ready, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, join};
use ledger::Ledger;
use parking_lot::Mutex;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use store::Priority;
use tokio::time::{Instant, sleep, timeout};

/// Batches of one reply that are under way at once, from this machine and from another.
const LOCAL_BATCHES: usize = 2;
const REMOTE_BATCHES: usize = 4;

/// How long backfill waits for the only endpoint while that answers no call. Other nodes may take all that it allows,
/// and giving up would only drop the blocks that have come.
const SOLE_PATIENCE: Duration = Duration::from_secs(600);

/// Headers from which the density of a span is guessed, and the gas that mainnet uses for each log.
const DENSITY_SAMPLES: u32 = 64;
const GAS_PER_LOG: u64 = 40_000;

/// How long the watcher waits for an old checkpoint. It reports no new one meanwhile.
const LONGEST_SIGNING: Duration = Duration::from_secs(25);

#[derive(Clone)]
pub struct EthereumEndpoint(Arc<Shared>);

struct Shared {
    client: Client,
    /// The same, for backfill.
    bulk: Client,
    signers: Arc<Signers>,
    ledger: Arc<dyn Ledger>,
    /// What it last said that its chain is. 0 until it has.
    chain_id: AtomicU64,
    crawls: Mutex<Crawls>,
}

impl EthereumEndpoint {
    /// One for each of `urls`.
    pub fn all(urls: &[Url], signers: &[Url], ledger: &Arc<dyn Ledger>) -> impl Iterator<Item = Self> {
        let signers = Arc::new(Signers::new(signers.iter().map(super::http::connect)));
        urls.iter().map(move |url| {
            let (client, signers) = (Client::new(super::http::connect(url)), signers.clone());
            Self(Arc::new(Shared {
                bulk: if urls.len() == 1 { client.bulk().with_patience(SOLE_PATIENCE) } else { client.bulk() },
                client,
                signers,
                ledger: ledger.clone(),
                chain_id: AtomicU64::new(0),
                crawls: Mutex::default(),
            }))
        })
    }

    /// The blocks or headers of `span`, batch by batch, up to the first that the endpoint lacks.
    fn batches(
        self,
        span: Span,
        is_whole: bool,
        priority: Priority,
    ) -> impl Stream<Item = Result<Vec<Frame>, SourceError>> {
        let (shared, this, mut start) = (self.0.clone(), self.0.clone(), span.start);
        let at_once = shared.batches_at_once();
        let parts = std::iter::from_fn(move || {
            let most = shared.batch_blocks(is_whole);
            let end = span.end.min(start + most).min((start + 1).next_multiple_of(CHECKPOINT_INTERVAL));
            (start < end).then(|| Span::new(std::mem::replace(&mut start, end), end))
        });
        let batches = stream::iter(parts).map(move |part| self.0.clone().batch(part, is_whole, priority));
        // The rest of a batch that ended early is asked for before the next. It may only have been too large.
        stream::unfold(Some((batches.buffered(at_once), None)), move |state| {
            let shared = this.clone();
            async move {
                let (mut batches, rest) = state?;
                let batch = match rest {
                    Some(rest) => shared.batch(rest, is_whole, priority).await,
                    None => batches.next().await?,
                };
                let next = match &batch {
                    Ok((_, rest)) if rest.is_empty() => Some((batches, None)),
                    Ok((frames, rest)) if is_whole && !frames.is_empty() => Some((batches, Some(*rest))),
                    _ => None,
                };
                Some((batch.map(|(frames, _)| frames), next))
            }
        })
    }
}

impl Endpoint for EthereumEndpoint {
    fn name(&self) -> &str {
        self.0.client.name()
    }

    fn is_local(&self) -> bool {
        self.0.client.is_local()
    }

    fn signers(&self) -> Option<&Signers> {
        Some(&self.0.signers)
    }

    fn is_narrow(&self) -> bool {
        self.0.crawls.lock().are_recent()
    }

    fn request(&self, request: Request, priority: Priority) -> BoxStream<'static, Result<Frame, SourceError>> {
        let this = self.clone();
        let batches = async move {
            let frames = match request {
                Request::Blocks { span, .. } => return Ok(this.batches(span, true, priority).boxed()),
                Request::Headers { mut span } => {
                    // The tip asks far past the head, and each absent header would cost a call.
                    if priority == Priority::Tip {
                        span.end =
                            span.end.min(this.0.client.head("latest").await?.number.to::<u64>().saturating_add(1));
                    }
                    return Ok(this.batches(span, false, priority).boxed());
                }
                Request::ChainId => vec![Frame::ChainId(this.0.chain_id().await?)],
                Request::Fingerprints { .. } => Vec::new(),
                Request::Density { span, samples } => Vec::from_iter(this.0.density(span, samples).await?),
                Request::Checkpoints { span } => {
                    let heights = span.heights().filter(|height| ends_on_checkpoint(height + 1));
                    let signing = try_join_all(heights.map(|height| this.0.checkpoint(height)));
                    let signed = timeout(LONGEST_SIGNING, signing).await.or(Err(SignerError::NoQuorum))??;
                    signed.into_iter().flatten().map(Frame::Checkpoint).collect()
                }
                Request::Tip { seen } => {
                    let (tip, above) = this.0.tip(seen).await?;
                    return Ok(stream::iter([Ok(vec![Frame::Tip(tip)])].into_iter().chain(above.map(Err))).boxed());
                }
            };
            Ok::<_, SourceError>(stream::once(ready(Ok(frames))).boxed())
        };
        batches.try_flatten_stream().map_ok(|frames| stream::iter(frames).map(Ok)).try_flatten().boxed()
    }
}

impl Shared {
    async fn chain_id(&self) -> Result<u64, Error> {
        self.client.chain_id().await.inspect(|&id| self.chain_id.store(id, Relaxed))
    }

    async fn checkpoint(&self, height: Height) -> Result<Option<Checkpoint>, SignerError> {
        self.signers.at_with_headers(&chain_of(&*self.ledger), height, &self.client).await
    }

    fn batches_at_once(&self) -> usize {
        if self.client.is_local() { LOCAL_BATCHES } else { REMOTE_BATCHES }
    }

    /// No more than one request takes, so that a reply shows its progress.
    fn batch_blocks(&self, is_whole: bool) -> u64 {
        let calls = self.client.batch_calls() as u64;
        if is_whole { calls.min(self.client.batch_blocks()) } else { calls }
    }

    /// The frames of `part`, which crosses no checkpoint, and those of its blocks that did not come.
    async fn batch(
        self: Arc<Self>,
        part: Span,
        is_whole: bool,
        priority: Priority,
    ) -> Result<(Vec<Frame>, Span), SourceError> {
        // The tip takes its checkpoints from the ledger.
        let signing = (ends_on_checkpoint(part.end) && priority != Priority::Tip).then(|| self.checkpoint(part.last()));
        let fetching = async {
            let (began, at_once) = (Instant::now(), self.batch_blocks(is_whole) * self.batches_at_once() as u64);
            let client = if priority == Priority::Tip { &self.client } else { &self.bulk };
            let frames = if is_whole { self.blocks(client, part).await } else { headers(client, part).await };
            let for_window = began.elapsed() * CHECKPOINT_INTERVAL.div_ceil(at_once) as u32;
            if frames.is_ok() && for_window.as_secs() >= LONGEST_REPLY_SECONDS.into() {
                self.crawls.lock().note();
            }
            frames
        };
        let (frames, checkpoint) = join!(fetching, OptionFuture::from(signing));
        let mut frames = frames?;
        let rest = Span::new(part.start + frames.len() as u64, part.end);
        frames.extend(checkpoint.filter(|_| rest.is_empty()).transpose()?.flatten().map(Frame::Checkpoint));
        Ok((frames, rest))
    }

    async fn blocks(&self, client: &Client, part: Span) -> Result<Vec<Frame>, Error> {
        let network = Network::of(self.ledger.view().chain.unwrap_or_default().id);
        let blocks = client.blocks(part, network).await?.into_iter();
        Ok(blocks.map(|block| block.map_or_else(Frame::Unreadable, Frame::Block)).collect())
    }

    async fn density(&self, span: Span, samples: u32) -> Result<Option<Frame>, Error> {
        let asked = samples.min(DENSITY_SAMPLES);
        let middles = (0..asked).map(|nth| density_part(span, asked, nth)).map(|part| part.start.midpoint(part.end));
        let headers = self.client.headers(&Vec::from_iter(middles)).await?;
        let estimate = |nth: u32| {
            let header = headers.get(nth as usize * asked as usize / samples as usize)?.as_ref().ok()?;
            Some(header.gas_used.saturating_mul(density_part(span, samples, nth).len()) / GAS_PER_LOG)
        };
        Ok((0..samples).map(estimate).collect::<Option<_>>().map(Frame::Density))
    }

    /// The tip, and why a higher checkpoint that is due is not signed.
    async fn tip(&self, seen: Option<u64>) -> Result<(Tip, Option<SourceError>), SourceError> {
        let (chain, deadline) = (&chain_of(&*self.ledger), Instant::now() + LONG_POLL);
        let chain_id = match self.chain_id.load(Relaxed) {
            known if known != 0 && seen.is_some() => known,
            _ => self.chain_id().await?,
        };
        loop {
            if seen.is_some() {
                sleep(self.client.poll_interval()).await;
            }
            let (head, newest) = join!(self.client.head("latest"), self.signers.newest(chain));
            let (head, (checkpoint, above)) = (head?, newest?.map(|it| (it.checkpoint, it.no_quorum_above)).unzip());
            let mark = BuildHasherDefault::<DefaultHasher>::new().hash_one((head.hash, checkpoint.map(|it| it.hash)));
            if seen != Some(mark) || Instant::now() >= deadline {
                // An endpoint that lags announces only what it can serve, so that no other block is taken for a gap.
                let end = head.number.to::<u64>().saturating_add(1);
                let above = match checkpoint.filter(|newest| newest.end() > end) {
                    // The signer may have looked later than the call above.
                    Some(newest) if self.client.head("latest").await?.number.to::<u64>() < newest.height => {
                        Some(SourceError::BelowFinalized)
                    }
                    _ => above.flatten().map(|_| SignerError::NoQuorum.into()),
                };
                let checkpoint = match (checkpoint, (end - end % CHECKPOINT_INTERVAL).checked_sub(1)) {
                    (Some(newest), Some(reached)) if reached < newest.height => self.signers.at(chain, reached).await?,
                    (newest, reached) => reached.and(newest),
                };
                return Ok((Tip { chain_id, mark, checkpoint }, above));
            }
        }
    }
}

async fn headers(client: &Client, part: Span) -> Result<Vec<Frame>, Error> {
    let headers = client.headers(&Vec::from_iter(part.heights())).await?;
    Ok(headers.into_iter().map(|it| it.map_or_else(Frame::Unreadable, |it| Frame::Header(it.into()))).collect())
}

impl From<Error> for SourceError {
    fn from(error: Error) -> Self {
        match error {
            Error::Unreachable => Self::Unreachable,
            Error::Untrusted => Self::Untrusted,
            Error::Silent => Self::Silent,
            Error::CutShort => Self::CutShort,
            Error::RateLimited => Self::RateLimited,
            Error::Status(status) => Self::Status(status),
            Error::Refused(code) => Self::Refused(code),
            Error::Malformed => Self::Malformed,
            Error::TooLarge => Self::TooLarge,
        }
    }
}
