//! An ingest log with chosen segment borders, and proofs from it that use only the pages at their edges.

use corvid::{B256, Checkpoint, Header, Height};
use evidence::{Head, Prover, Since};
use ledger::{Epoch, FileId, IngestLog, Segment, Summary, Watermark};
use std::sync::Arc;

/// Headers that link, and are otherwise empty.
pub fn headers() -> impl Iterator<Item = Header> {
    let next = |last: &Header| Some(Header { height: last.height + 1, parent: last.hash(), ..*last });
    std::iter::successors(Some(Header::default()), next)
}

pub fn add_segment(log: &mut IngestLog, headers: &[Header]) {
    let summary = Summary::of(headers.iter().map(|header| (header, header.event_count, header.content_hash))).unwrap();
    let mut tree = log.watermark.take().map(|watermark| watermark.tree).unwrap_or_default();
    tree.append(&summary.leaves);
    let checkpoint =
        Checkpoint { height: summary.span().last(), hash: summary.last_hash, signature: Default::default() };
    log.watermark = Some(Watermark { checkpoint, time: 0, events: 0, tree });
    let file = FileId { epoch: Epoch(0), seq: 0 };
    let segment =
        Segment { summary, records: file, events: file, decodings: Default::default(), index: None, legs: None };
    log.segments.insert(headers[0].height, Arc::new(segment));
}

pub struct Log {
    pub log: IngestLog,
    pub headers: Vec<Header>,
    prover: Prover,
}

impl Log {
    /// The segments take the `lengths` in turn, over and over.
    pub fn new(headers: Vec<Header>, lengths: &[usize]) -> Self {
        let (mut log, mut rest, mut lengths) = (IngestLog::default(), &headers[..], lengths.iter().cycle());
        while !rest.is_empty() {
            add_segment(&mut log, rest.split_off(..rest.len().min(*lengths.next().unwrap())).unwrap());
        }
        Self { log, headers, prover: Prover::default() }
    }

    /// The head at `size`, the inclusion of `block`, and consistency with the log that ends on `block`.
    pub fn prove(&self, block: Height, size: u64) -> (Head, Vec<B256>, Since) {
        let mut spans = [block, size - 1].map(|block| self.log.segment_at(block).unwrap().span()).to_vec();
        spans.dedup();
        let pages: Vec<_> =
            spans.iter().flat_map(|span| span.heights()).map(|nth| self.headers[nth as usize].into()).collect();
        let tree = self.prover.tree(&self.log, size, &pages).unwrap();
        (tree.head().unwrap(), tree.inclusion(block).unwrap(), tree.since(block + 1).unwrap())
    }
}
