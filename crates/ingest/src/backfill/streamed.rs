//! The way of a faultless range: each block is encoded as it arrives.
//!
//! Its events are hashed only once, when sealing reads them back. Nothing here names or mends a fault: the first one
//! ends the batch, and what has arrived goes to `fetch`, which checks it block by block.

use super::SealedBatch;
use crate::fetch::{Served, weight};
use crate::source::SourceError;
use crate::{Class, Ingest};
use accounts::format::Collector;
use chain::{Block, Frame};
use corvid::wire::{Compression, PackedEvents};
use corvid::{CHECKPOINT_INTERVAL, Checkpoint, Height, Span, ends_on_checkpoint};
use futures::StreamExt;
use ledger::Epoch;
use segment::{Buffers, Decode, Sealer};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// The first blocks, from which the size of the segment is guessed.
const SAMPLE_BYTES: usize = 1 << 20;
/// How long they are waited for at most, since no fault shows until they are encoded.
const SAMPLE_TIME: Duration = Duration::from_secs(1);

/// How far a batch had got when it met a fault.
pub(super) struct Interrupted {
    /// The block that was to come next. The fault is no later than that.
    pub next: Height,
    pub served: VecDeque<Served>,
}

/// Fetches and seals the first windows of `span`, which consists of whole ones.
pub(super) async fn fetch_and_seal(
    ingest: &Arc<Ingest>,
    lease: Epoch,
    span: Span,
    buffers: &Arc<Buffers>,
) -> Result<SealedBatch, Interrupted> {
    let mut intake = Intake {
        ingest: ingest.clone(),
        buffers: buffers.clone(),
        lease,
        span,
        began: Instant::now(),
        next: span.start,
        held: Vec::new(),
        served: VecDeque::new(),
        sealer: None,
        signers: Vec::new(),
        bytes: 0,
        signed_bytes: 0,
    };
    let job = async move {
        let batch = intake.run().await.and_then(|()| intake.seal());
        batch.ok_or(Interrupted { next: intake.next, served: intake.served })
    };
    ingest.cpu.driven(Class::Backfill, job).await
}

/// A block, with its events beside it if they came packed.
struct Arrived(Block, Option<Box<PackedEvents>>);

impl Arrived {
    fn weight(&self) -> usize {
        weight(&self.0) + self.1.as_ref().map_or(0, |events| events.body_bytes)
    }
}

struct Intake {
    ingest: Arc<Ingest>,
    buffers: Arc<Buffers>,
    lease: Epoch,
    span: Span,
    began: Instant,
    /// The block that must come next.
    next: Height,
    /// Blocks that the sealer has not had: the sample, or one that waits for its checkpoint.
    held: Vec<Arrived>,
    /// The signed windows, as far as a buffered batch could hold them, so that a fault does not fetch them again.
    served: VecDeque<Served>,
    sealer: Option<(Sealer<dyn Decode>, Collector)>,
    /// A valid checkpoint for the last block of each window so far.
    signers: Vec<Checkpoint>,
    /// What the blocks so far weighed, and those under `signers`.
    bytes: usize,
    signed_bytes: usize,
}

impl Intake {
    /// Reads one reply after another, each from where the last broke off or was left for being slow.
    async fn run(&mut self) -> Option<()> {
        let ingest = self.ingest.clone();
        let source = &ingest.source;
        let mut round = source.round(1);
        loop {
            let endpoint = round.next().await?;
            let (span, windows) = (Span::new(self.next, self.span.end), self.signers.len());
            let (asked, bytes_before) = (Instant::now(), self.bytes);
            let mut reply = source.blocks(endpoint, span, Compression::Packed);
            let mut window = Some(Served::by(endpoint));
            loop {
                let frame = reply.next().await;
                window.take_if(|_| self.bytes - self.signed_bytes >= ingest.sizes.segment_bytes);
                if let (Some(window), Some(Ok(frame))) = (&mut window, &frame) {
                    window.keep(frame);
                }
                match frame {
                    Some(Ok(Frame::Block(block))) => self.add_block(Arrived(block, None))?,
                    Some(Ok(Frame::Packed(block, events))) => self.add_block(Arrived(block, Some(events)))?,
                    Some(Ok(Frame::Checkpoint(checkpoint))) => self.add_checkpoint(endpoint, checkpoint)?,
                    Some(Ok(_)) => return None,
                    Some(Err(error)) if error.is_passing() => break round.refund(endpoint),
                    Some(Err(_)) => break,
                    None => break source.complain(endpoint, SourceError::Behind),
                }
                if self.signed_end() < self.next {
                    continue;
                }
                let follows_on = self.served.len() + 1 == self.signers.len();
                self.served.extend(window.replace(Served::by(endpoint)).filter(|_| follows_on));
                let (bytes, took) = (self.bytes - bytes_before, asked.elapsed());
                let is_whole = self.next == self.span.end;
                if is_whole || self.signed_bytes >= ingest.sizes.segment_bytes || ingest.has_lost(self.lease) {
                    source.paces.note(bytes, took);
                    if is_whole {
                        // Finding the reply's end frees its connection for another request.
                        reply.next().await;
                    }
                    return Some(());
                }
                if source.paces.is_slow(bytes, took) && source.has_other_than(endpoint) {
                    tracing::debug!(endpoint, "left a slow reply");
                    source.paces.note(bytes, took);
                    break;
                }
            }
            if self.awaits_checkpoint() {
                self.bytes -= self.held.pop()?.weight();
                self.next -= 1;
            }
            if self.signers.len() > windows {
                round = source.round(1);
            }
        }
    }

    fn signed_end(&self) -> Height {
        self.signers.last().map_or(self.span.start, Checkpoint::end)
    }

    fn awaits_checkpoint(&self) -> bool {
        ends_on_checkpoint(self.next) && self.signed_end() < self.next
    }

    /// Whether it links to the block before is left to sealing.
    fn add_block(&mut self, block: Arrived) -> Option<()> {
        self.bytes += block.weight();
        let is_window_too_large = self.bytes - self.signed_bytes > self.ingest.sizes.window_bytes;
        if block.0.header.height != self.next || self.awaits_checkpoint() || is_window_too_large {
            return None;
        }
        self.next += 1;
        self.ingest.ledger.vitals().note_progress(self.lease, self.next);
        self.held.push(block);
        let is_sampling = self.sealer.is_none() && self.bytes < SAMPLE_BYTES && self.began.elapsed() < SAMPLE_TIME;
        if self.awaits_checkpoint() || is_sampling {
            return Some(());
        }
        self.encode()
    }

    fn add_checkpoint(&mut self, endpoint: usize, checkpoint: Checkpoint) -> Option<()> {
        let last = &self.held.last().filter(|_| self.awaits_checkpoint())?.0.header;
        let known = self.ingest.ledger.view().log.checkpoints.get(&last.height).copied();
        let is_right = (checkpoint.height, checkpoint.hash) == (last.height, last.hash())
            && known.is_none_or(|known| known.hash == checkpoint.hash)
            && self.ingest.source.is_signed(endpoint, &checkpoint);
        is_right.then(|| {
            self.ingest.source.credit(endpoint);
            self.signers.push(checkpoint);
            self.signed_bytes = self.bytes;
        })
    }

    /// Passes the held blocks, of which there is at least one, to the sealer.
    fn encode(&mut self) -> Option<()> {
        let view = self.ingest.ledger.view();
        let (sealer, collector) = self.sealer.get_or_insert_with(|| {
            let decoders: Vec<_> = view.decoders.wanted().iter().map(|&it| self.ingest.decoder(&view, it)).collect();
            let sampled: u64 = self.held.iter().map(|it| it.0.event_count()).sum();
            let guess = |blocks: u64| sampled.saturating_mul(blocks) / self.held.len() as u64;
            // A range has a whole window, however large.
            let usual = self.ingest.sizes.range_events;
            let events = guess(self.span.len()).min(guess(CHECKPOINT_INTERVAL).clamp(usual, 4 * usual));
            // Room that is not used costs little, and growing copies everything.
            let sealer = Sealer::with_buffers(&decoders, events as usize * 5 / 4, &self.buffers);
            (sealer, Collector::new(&view.contracts, view.decoders.active))
        });
        self.ingest.candidates.note(&view, &sealer.take_unlisted());
        sealer.use_contracts(&view.contracts);
        for Arrived(block, events) in self.held.drain(..) {
            sealer.push_packed(block, events.as_deref()).ok()?;
            sealer.drain_transfers(|transfers| collector.add(transfers));
        }
        Some(())
    }

    /// Pure CPU. It fails unless every block links to the last one, which is signed, and matches its header.
    fn seal(&mut self) -> Option<SealedBatch> {
        tracing::debug!(from = self.span.start, bytes = self.bytes, "fetched");
        self.encode()?;
        let (sealer, collector) = self.sealer.take()?;
        let sealed = sealer.finish(&self.signers).ok()?;
        let packed = vec![self.ingest.index(sealed, collector, Some(&self.ingest.emitters))];
        Some(SealedBatch { through: self.next, packed, signers: std::mem::take(&mut self.signers), gaps: Vec::new() })
    }
}
