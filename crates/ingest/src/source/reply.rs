//! One request to one endpoint: what its reply may hold, and how long it may take.

use super::{HOLD_UP, Source, SourceError, Standing};
use crate::fetch::weight;
use chain::Frame;
use corvid::Span;
use corvid::wire::{Compression, Request};
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{Stream, StreamExt, TryStreamExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use store::Priority;
use tokio::time::{Instant, sleep};

/// The seconds after which a reply is left if another endpoint is ready, however much it is still bringing.
pub(super) const LONGEST_REPLY_SECONDS: u32 = 30;

/// Smaller frames cannot fill a node, however many replies it is reading.
pub(super) const LARGE_FRAME_BYTES: usize = 4 << 20;

/// It must not be read past an error.
pub(crate) type Reply<'a> = BoxStream<'a, Result<Frame, SourceError>>;

impl Source {
    /// The blocks of `span` and their checkpoints, as they arrive. A failure makes the endpoint rest.
    pub fn blocks(&self, endpoint: usize, span: Span, compression: Compression) -> Reply<'_> {
        let reply = self.reply(endpoint, Request::Blocks { span, compression }, Priority::Bulk);
        self.watched(endpoint, reply, LONGEST_REPLY_SECONDS)
    }

    /// A whole reply, cut to as many frames as the request can rightly have. Of blocks, ask only for one.
    pub async fn ask(&self, endpoint: usize, request: Request, priority: Priority) -> Result<Vec<Frame>, SourceError> {
        self.ask_within(endpoint, request, priority, LONGEST_REPLY_SECONDS).await
    }

    pub(super) async fn ask_within(
        &self,
        endpoint: usize,
        request: Request,
        priority: Priority,
        seconds: u32,
    ) -> Result<Vec<Frame>, SourceError> {
        let most = match request {
            Request::Blocks { span, .. } | Request::Headers { span } | Request::Checkpoints { span } => 2 * span.len(),
            _ => 1,
        } as usize;
        let mut reply = self.watched(endpoint, self.reply(endpoint, request, priority), seconds);
        // Reading one frame further finds the reply's end, which frees its connection for another request. That is not
        // worth holding a large frame for as long as the endpoint likes.
        let mut frames = Vec::new();
        while frames.len() <= most
            && !frames.last().is_some_and(is_large)
            && let Some(frame) = reply.try_next().await?
        {
            frames.push(frame);
        }
        frames.truncate(most);
        if matches!(request, Request::Blocks { .. }) {
            self.credit(endpoint);
        }
        Ok(frames)
    }

    /// Whether any endpoint, resting or not, answers `request` at the first attempt.
    pub async fn answers(&self, request: Request) -> bool {
        let replies = self.endpoints().map(|endpoint| self.ask(endpoint, request, Priority::Bulk));
        replies.collect::<FuturesUnordered<_>>().any(|reply| std::future::ready(reply.is_ok())).await
    }

    /// A refusal that has held up the caller leaves the endpoint owing the start of the request.
    fn reply(&self, endpoint: usize, request: Request, priority: Priority) -> Reply<'_> {
        let began = Instant::now();
        let note = move |error: &SourceError| {
            let is_refusal =
                matches!(error, SourceError::RateLimited | SourceError::Status(_) | SourceError::Refused(_));
            if let Some(owed) = start_of(request).filter(|_| is_refusal && began.elapsed() >= HOLD_UP) {
                self.change(endpoint, |it| Standing { owed: Some(owed), ..it });
            }
        };
        self.in_parts(endpoint, request, priority).inspect_err(note).boxed()
    }

    /// Ends a reply that takes over `seconds` while another endpoint is ready. A failure makes the endpoint rest.
    fn watched<'a>(&'a self, endpoint: usize, reply: Reply<'a>, seconds: u32) -> Reply<'a> {
        let has_moved = Arc::new(AtomicBool::new(false));
        let overdue = Box::pin(self.until_overdue(endpoint, seconds, has_moved.clone()));
        let mut reply = reply.inspect(move |_| has_moved.store(true, Relaxed)).take_until(overdue);
        let reply = stream::poll_fn(move |context| {
            reply.poll_next_unpin(context).map(|frame| frame.or_else(|| reply.take_result().map(Err)))
        });
        reply.inspect_err(move |&error| self.rest(endpoint, error)).boxed()
    }

    /// It counts second by second, so that a pause of this node is not held against the endpoint.
    ///
    /// Where the others crawl too, the link is to blame, and leaving would gain nothing. Each frame then begins the count anew.
    async fn until_overdue(&self, endpoint: usize, seconds: u32, has_moved: Arc<AtomicBool>) -> SourceError {
        let (mut left, mut quiet) = (seconds, 0);
        let is_better = |other| other != endpoint && self.is_ready(other) && !self.endpoints[other].is_narrow();
        while left > 0 || !(self.endpoints().any(is_better) || (quiet >= seconds && self.has_other_than(endpoint))) {
            sleep(Duration::from_secs(1)).await;
            (left, quiet) = (left.saturating_sub(1), if has_moved.swap(false, Relaxed) { 0 } else { quiet + 1 });
        }
        SourceError::Slow
    }

    /// The frames of a reply, with an error for one of another chain, or of a kind that was not asked for.
    pub(super) fn checked(
        &self,
        endpoint: usize,
        request: Request,
        priority: Priority,
    ) -> impl Stream<Item = Result<Frame, SourceError>> + use<> {
        let ours = self.chain().id;
        self.endpoints[endpoint].request(request, priority).map(move |frame| {
            let frame =
                frame.and_then(|it| if answers(&it, request) { Ok(it) } else { Err(SourceError::Malformed) })?;
            if frame.chain_id().is_none_or(|theirs| theirs == ours) { Ok(frame) } else { Err(SourceError::OtherChain) }
        })
    }
}

/// The request for the first block or header of `request`.
fn start_of(request: Request) -> Option<Request> {
    match request {
        Request::Blocks { span, compression } => Some(Request::Blocks { span: Span::single(span.start), compression }),
        Request::Headers { span } => Some(Request::Headers { span: Span::single(span.start) }),
        _ => None,
    }
}

fn answers(frame: &Frame, request: Request) -> bool {
    matches!(
        (request, frame),
        (Request::ChainId, Frame::ChainId(_))
            | (Request::Blocks { .. }, Frame::Block(_) | Frame::Unreadable(_) | Frame::Checkpoint(_))
            | (Request::Headers { .. }, Frame::Header(_) | Frame::Unreadable(_) | Frame::Checkpoint(_))
            | (Request::Checkpoints { .. }, Frame::Checkpoint(_))
            | (Request::Tip { .. }, Frame::Tip(_))
            | (Request::Fingerprints { .. }, Frame::Fingerprints(_))
            | (Request::Density { .. }, Frame::Density(_))
            | (Request::Blocks { compression: Compression::Packed, .. }, Frame::Packed(..))
    )
}

pub(super) fn is_large(frame: &Frame) -> bool {
    match frame {
        Frame::Block(block) => weight(block) > LARGE_FRAME_BYTES,
        Frame::Fingerprints(numbers) | Frame::Density(numbers) => size_of_val(&numbers[..]) > LARGE_FRAME_BYTES,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::source::Endpoint;
    use futures::FutureExt;
    use ledger::{LocalLedger, NodeInfo, Roles};

    struct Narrow(bool);

    impl Endpoint for Narrow {
        fn name(&self) -> &str {
            "endpoint"
        }

        fn is_narrow(&self) -> bool {
            self.0
        }

        fn request(&self, _: Request, _: Priority) -> Reply<'static> {
            stream::empty().boxed()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_reply_is_left_only_if_it_stands_still_or_another_endpoint_may_be_quicker() {
        for (is_other_narrow, pause, is_left) in [(true, 20, false), (true, 40, true), (false, 20, true)] {
            let node = NodeInfo { name: "a".into(), address: String::new(), zone: None, roles: Roles::ALL };
            let source =
                Source::new(vec![Arc::new(Narrow(true)), Arc::new(Narrow(is_other_narrow))], LocalLedger::new(node));
            source.endpoints().for_each(|endpoint| source.change(endpoint, |it| Standing { ready: true, ..it }));
            let frames =
                stream::iter(0..9).then(|id| sleep(Duration::from_secs(pause)).map(move |()| Ok(Frame::ChainId(id))));
            let read = source.watched(0, frames.boxed(), LONGEST_REPLY_SECONDS).try_collect::<Vec<_>>().await;
            assert_eq!(read.err(), is_left.then_some(SourceError::Slow), "{is_other_narrow}, {pause}");
        }
    }
}
