//! Fetching settled blocks: as one stream while all is well, and block by block from every endpoint where it is not.

mod block;
mod diagnose;
mod examine;
mod salvage;
mod served;
mod window;

pub(crate) use block::{BLOCKS_AT_ONCE, Fault, TRIES, obtain};
pub(crate) use salvage::Saved;
pub(crate) use served::Served;
pub(crate) use window::{Window, window_of};

use crate::pack::Run;
use crate::source::{Reply, Source, SourceError};
use crate::{Class, Ingest, reports};
use chain::{Frame, VerifiedBlock};
use corvid::wire::{Compression, Request};
use corvid::{Checkpoint, Height, Span};
use futures::{FutureExt, StreamExt, stream};
use ledger::{Command, Epoch, Gap, GapReason, Work};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// How long one batch looks for the end of the blocks whose headers every endpoint refuses.
const SEARCH_TIME: Duration = Duration::from_secs(2);

/// The least time between two entries in which one batch lists its gaps ahead of its commit.
const LISTING_INTERVAL: Duration = Duration::from_secs(1);

/// What became of the first part of a span.
#[derive(Default)]
pub(crate) struct Batch {
    /// The end of that part. It is inside a window only where the span ends, or if this is a piece of a large window.
    pub through: Height,
    /// Blocks that a checkpoint signs. A window with a gap gives none.
    pub runs: Vec<Run>,
    pub gaps: Vec<Gap>,
    bytes: usize,
    conflict: Vec<Checkpoint>,
}

impl Batch {
    fn add(&mut self, blocks: Vec<VerifiedBlock>, checkpoint: Checkpoint) {
        self.bytes += blocks.iter().map(|block| weight(block)).sum::<usize>();
        if self.runs.last().is_none_or(|run| !run.is_parent_of(&blocks[0])) {
            self.runs.push(Run::default());
        }
        let run = self.runs.last_mut().expect("one was just added");
        run.blocks.extend(blocks);
        self.through = run.span().end;
        run.checkpoints.extend((checkpoint.end() == self.through).then_some(checkpoint));
    }

    /// Reports the blocks from here to `end` as unknown.
    fn skip(&mut self, end: Height, reason: GapReason) {
        let gap = reports::unknown(Span::new(self.through, end), reason);
        match self.gaps.last_mut() {
            Some(last) if last.blocks.end == self.through && last.reason == gap.reason => last.blocks.end = end,
            _ => self.gaps.push(gap),
        }
        self.through = end;
    }
}

/// The memory that a block takes, in bytes.
pub(crate) fn weight(block: &chain::Block) -> usize {
    size_of::<VerifiedBlock>() + 4 * block.counts.len() + block.body.len()
}

impl Ingest {
    /// Fetches as much of `span` as fits in memory, and at least one block.
    pub(crate) async fn fetch(self: &Arc<Self>, span: Span) -> Batch {
        self.fetch_after(None, span, VecDeque::new()).await
    }

    /// The same under a `lease`, if the first windows have been `served` already. They are checked like any other.
    pub(crate) async fn fetch_after(
        self: &Arc<Self>,
        lease: Option<Epoch>,
        span: Span,
        served: VecDeque<Served>,
    ) -> Batch {
        let ingest = self.clone();
        let job = async move { Fetch { ingest: &ingest, lease, span, served, reply: None, listed: None }.run().await };
        let mut batch = self.cpu.driven(Class::Backfill, job).await;
        if !batch.conflict.is_empty() {
            let checkpoints = std::mem::take(&mut batch.conflict);
            // If this is lost, the retry of the gap finds the conflict again.
            self.ledger.submit(Command::Settle { checkpoints, cuts: Vec::new() }).await.ok();
        }
        batch
    }

    /// An empty window around `block`, with the ledger's checkpoint if it has one.
    pub(crate) fn window_at(&self, block: Height) -> Window {
        let span = window_of(block);
        Window::new(span, self.ledger.view().log.checkpoints.get(&span.last()).copied())
    }
}

struct Fetch<'a> {
    ingest: &'a Ingest,
    lease: Option<Epoch>,
    span: Span,
    served: VecDeque<Served>,
    /// A reply that has been read exactly to the end of the last window, and its endpoint.
    reply: Option<(usize, Reply<'a>)>,
    /// When it last listed gaps.
    listed: Option<Instant>,
}

/// Why the reading of a window from a stream stopped.
enum Stop {
    AtCheckpoint,
    TooLarge,
    /// The reply ended, or went on with other blocks.
    Short,
}

impl Fetch<'_> {
    async fn run(mut self) -> Batch {
        let mut batch = Batch { through: self.span.start, ..Batch::default() };
        while batch.through < self.span.end && batch.bytes < self.ingest.sizes.segment_bytes {
            let (start, mut window) = (batch.through, self.ingest.window_at(batch.through));
            let is_whole = start == window.span.start;
            if is_whole {
                self.stream(&mut window).await;
            }
            self.complete(window, &mut batch).await;
            let is_unanswered = batch.gaps.last().is_some_and(|gap| gap.reason == Some(GapReason::NoAnswer));
            let ends = !is_whole || is_unanswered || batch.through == start || batch.gaps.len() >= reports::PER_COMMIT;
            let is_committed_next = batch.runs.is_empty() && (ends || batch.through >= self.span.end);
            if !is_committed_next && batch.conflict.is_empty() {
                self.list(&batch.gaps).await;
            }
            if ends {
                break;
            }
            if self.lease.is_some_and(|lease| self.ingest.has_lost(lease)) {
                break;
            }
        }
        if let Some((_, mut reply)) = self.reply.filter(|_| batch.through == self.span.end) {
            // Finding the reply's end frees its connection for another request.
            reply.next().await;
        }
        batch
    }

    /// Lists gaps now, since fetching, sealing and storing the rest of the batch can take many seconds.
    async fn list(&mut self, gaps: &[Gap]) {
        let (Some(epoch), ledger) = (self.lease, &self.ingest.ledger) else { return };
        let is_listed = |gap: &Gap| ledger.view().log.gaps.get(&gap.blocks.start).is_some_and(|all| all.contains(gap));
        if self.listed.is_none_or(|at| at.elapsed() >= LISTING_INTERVAL) && !gaps.iter().all(is_listed) {
            // If this is lost, the batch's commit has them too.
            ledger.submit(Command::Commit { epoch, files: Vec::new(), work: Work::Gaps(gaps.to_vec()) }).await.ok();
            self.listed = Some(Instant::now());
        }
    }

    fn note_progress(ingest: &Ingest, lease: Option<Epoch>, block: Height) {
        lease.inspect(|&lease| ingest.ledger.vitals().note_progress(lease, block + 1));
    }

    /// Reads a window from what was served or from the open reply, or else from a new one on each endpoint in turn.
    async fn stream(&mut self, window: &mut Window) {
        let source = &self.ingest.source;
        if let Some(served @ Served { endpoint, .. }) = self.served.pop_front() {
            served.into_frames().for_each(|frame| _ = window.add(source, endpoint, frame));
            window.lacks_headers_after(source, endpoint, window.span.len());
            return;
        }
        let span = Span::new(window.span.start, window_of(self.span.last()).end);
        let mut round = None;
        loop {
            let (endpoint, mut reply) = match self.reply.take() {
                Some(open) => open,
                None => {
                    let Some(endpoint) = round.get_or_insert_with(|| source.round(1)).next().await else { return };
                    let (ingest, lease) = (self.ingest, self.lease);
                    let note = move |frame: &Result<Frame, _>| {
                        if let Ok(Frame::Block(block)) = frame {
                            Self::note_progress(ingest, lease, block.header.height);
                        }
                    };
                    (endpoint, source.blocks(endpoint, span, Compression::None).inspect(note).boxed())
                }
            };
            match read_window(source, endpoint, &mut reply, window, self.ingest.sizes.segment_bytes).await {
                Ok(Stop::AtCheckpoint) => {
                    source.credit(endpoint);
                    // An endpoint whose headers are wrong is not heard further.
                    let is_wrong = window.lacks_headers_after(source, endpoint, window.span.len());
                    self.reply = (!is_wrong).then_some((endpoint, reply));
                    return;
                }
                Ok(Stop::TooLarge) => return,
                Ok(Stop::Short) => source.complain(endpoint, SourceError::Behind),
                Err(error) if error.is_passing() => round.iter_mut().for_each(|round| round.refund(endpoint)),
                Err(_) => {}
            }
        }
    }

    /// Gets what the stream left out or got wrong, and adds the window's blocks or its gaps to `batch`.
    async fn complete(&mut self, mut window: Window, batch: &mut Batch) {
        let saved = &Saved::new(self.ingest);
        let wanted = Span::new(batch.through, window.span.end.min(self.span.end));
        if window.lacks_headers() && !saved.find_headers(&mut window).await {
            let end = unanswered_end(&self.ingest.source, Span::new(wanted.end, self.span.end)).await;
            return batch.skip(end, GapReason::NoAnswer);
        }
        if window.checkpoints.len() > 1 {
            batch.conflict.extend(window.checkpoints);
            return batch.skip(wanted.end, GapReason::Disputed);
        }
        let signed: Vec<_> = window.signed().into_iter().filter(|block| wanted.contains(block.height)).collect();
        let unsigned = Span::new(wanted.start, signed.first().map_or(wanted.end, |block| block.height));
        let (checkpoint, why_unsigned) = (window.checkpoints.first().copied(), window.why_unsigned());
        let obtaining = stream::iter(signed).map(|named| {
            let (served, ingest, lease) = (window.take(named), self.ingest, self.lease);
            async move {
                match served {
                    Some(block) => Ok(block),
                    None => {
                        Box::pin(saved.obtain(named))
                            .inspect(|_| Self::note_progress(ingest, lease, named.height))
                            .await
                    }
                }
            }
        });
        let mut obtaining = obtaining.buffered(BLOCKS_AT_ONCE);
        let (mut blocks, mut bytes, mut gaps) = (Vec::new(), 0, Vec::new());
        while let Some(result) = obtaining.next().await {
            match result {
                Ok(block) if gaps.is_empty() && unsigned.is_empty() => {
                    bytes += weight(&block);
                    blocks.push(block);
                }
                Ok(_) => {}
                Err(_) if gaps.is_empty() && !reports::has_room(&self.ingest.ledger.view().log, wanted.start) => {
                    return batch.skip(self.span.end, GapReason::Unexamined);
                }
                Err(found) => gaps.extend(reports::abridge(found, gaps.len())),
            }
            if bytes >= self.ingest.sizes.segment_bytes && gaps.is_empty() && blocks.len() < wanted.len() as usize {
                // The pieces of a window that is too large make batches of their own.
                if wanted.start > self.span.start {
                    return;
                }
                break;
            }
        }
        match checkpoint {
            Some(checkpoint) if gaps.is_empty() && unsigned.is_empty() => batch.add(blocks, checkpoint),
            _ => {
                if !unsigned.is_empty() {
                    batch.skip(unsigned.end, why_unsigned);
                }
                batch.gaps.extend(gaps);
                batch.through = wanted.end;
            }
        }
    }
}

/// How far into `rest` the endpoints refuse headers, as they have those just below it. In an outage that is all the way.
async fn unanswered_end(source: &Source, rest: Span) -> Height {
    if rest.is_empty() || !source.answers(Request::ChainId).await {
        return rest.end;
    }
    let (mut end, began) = (rest.start, Instant::now());
    while end < rest.end
        && began.elapsed() < SEARCH_TIME
        && !source.answers(Request::Headers { span: window_of(end) }).await
    {
        end = window_of(end).end.min(rest.end);
    }
    end
}

async fn read_window(
    source: &Source,
    endpoint: usize,
    reply: &mut Reply<'_>,
    window: &mut Window,
    most_bytes: usize,
) -> Result<Stop, SourceError> {
    let mut bytes = 0;
    // Room for every block to be sent twice.
    for _ in 0..=2 * window.span.len() {
        let Some(frame) = reply.next().await.transpose()? else { break };
        let is_last = matches!(frame, Frame::Checkpoint(_));
        if let Frame::Block(block) = &frame {
            bytes += weight(block);
        }
        if !window.add(source, endpoint, frame) {
            break;
        } else if is_last {
            return Ok(Stop::AtCheckpoint);
        } else if bytes >= most_bytes {
            return Ok(Stop::TooLarge);
        }
    }
    Ok(Stop::Short)
}
