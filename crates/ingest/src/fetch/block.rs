//! Getting one block, known by its hash, from whichever endpoint has it right.

use super::diagnose::{self, Finding};
use crate::reports::Named;
use crate::source::{Source, SourceError};
use chain::{Block, BlockError, Frame, VerifiedBlock};
use corvid::Span;
use corvid::wire::{Compression, Request};
use ledger::{Gap, GapKind, GapReason};
use store::Priority;

/// Tries on each endpoint before a fault is reported. The second passes over one that is not repeated.
pub(crate) const TRIES: u8 = 2;

/// Blocks that are asked for at once when they are fetched one by one.
pub(crate) const BLOCKS_AT_ONCE: usize = 8;

/// Why a block could not be had.
pub(crate) struct Fault {
    /// The reports on the least faulty form in which any endpoint served it.
    pub gaps: Vec<Gap>,
    /// Some endpoint did not have it, or had another at its height, and may yet get it.
    pub is_lacked: bool,
}

pub(crate) async fn obtain(source: &Source, wanted: Named, priority: Priority) -> Result<VerifiedBlock, Fault> {
    obtain_in(source, wanted, priority, TRIES).await
}

/// The same with so many `tries` on each endpoint.
pub(super) async fn obtain_in(
    source: &Source,
    wanted: Named,
    priority: Priority,
    tries: u8,
) -> Result<VerifiedBlock, Fault> {
    let request = Request::Blocks { span: Span::single(wanted.height), compression: Compression::None };
    let mut round = source.round(tries);
    let mut fallback = (GapKind::Missing, GapReason::NotServed);
    let mut fingerprints = None;
    let mut least: Option<(u64, Vec<Finding>)> = None;
    let (mut liars, mut flaws, mut is_lacked) = (Vec::new(), Vec::new(), false);
    // A fault that is overcome shows in the status. One that is not shows as a gap.
    let blame = |liars: &[usize], block| {
        liars.iter().for_each(|&liar| source.caught_lying(liar, SourceError::BadEvents));
        Ok(block)
    };
    while let Some((endpoint, frames)) = round.ask(request, priority).await {
        let block = match frames.into_iter().next() {
            Some(Frame::Block(block)) if block.header.hash() == wanted.hash => block,
            Some(Frame::Unreadable(served)) if served.hash == wanted.hash => {
                source.note_flaw(endpoint, &served.flaw);
                flaws.push(served.flaw);
                continue;
            }
            _ => {
                is_lacked = true;
                continue;
            }
        };
        let (error, block) = match source.verify(endpoint, block) {
            Ok(block) => return blame(&liars, block),
            Err(fault) => fault,
        };
        liars.push(endpoint);
        if error != BlockError::Corvid(corvid::BlockError::Content) {
            if fallback.1 == GapReason::NotServed {
                fallback.1 = if error == BlockError::Receipts { GapReason::NoReceipts } else { GapReason::NoCounts };
            }
            continue;
        }
        if let Some(block) = diagnose::put_right(&block) {
            return blame(&liars, block);
        }
        if fingerprints.is_none() {
            fingerprints = Some(fingerprints_of(source, &block, priority).await);
        }
        fallback = (GapKind::Altered, GapReason::NoFingerprints);
        let found = diagnose::findings(&block, fingerprints.as_ref().and_then(Option::as_deref));
        let events: u64 = found.iter().map(|(run, _)| u64::from(run.count)).sum();
        // A total order, so that the report does not depend on which endpoint was asked first.
        least = least.into_iter().chain((events > 0).then_some((events, found))).min();
    }
    if let Some(flaw) = flaws.into_iter().min() {
        fallback.1 = GapReason::Unreadable(flaw.to_string());
    }
    let gaps = match least {
        Some((_, found)) => found.into_iter().map(|(run, kind)| wanted.gap(kind, Some(run), None)).collect(),
        None => vec![wanted.gap(fallback.0, None, Some(fallback.1))],
    };
    Err(Fault { gaps, is_lacked })
}

/// The fingerprints that the block's header commits to.
async fn fingerprints_of(source: &Source, block: &Block, priority: Priority) -> Option<Vec<u64>> {
    let mut round = source.round(TRIES);
    loop {
        let (_, mut frames) = round.ask(Request::Fingerprints { block: block.header.height }, priority).await?;
        if let Some(Frame::Fingerprints(list)) = frames.pop()
            && corvid::Header::hash_fingerprints(&list) == block.header.corvid()?.fingerprints_hash
        {
            return Some(list);
        }
    }
}
