//! Holds what a segment's files were found to contain against what its chain committed to.

use crate::error::bad;
use crate::pages::{Content, File, Scope};
use crate::seal::each_body;
use crate::{Record, SealError, records};
use bytes::Bytes;
use corvid::{B256, Header};
use ledger::{BlockSummary, Contracts, Summary, merkle};

/// Reads a records file, checks it against the events, and summarises both.
///
/// `measured` has each block's event count and the hash of its body, as they were read from `events`.
pub fn summarise(
    claimed: Scope,
    records: &Bytes,
    events: &Bytes,
    contracts: &Contracts,
    measured: &[(u32, B256)],
) -> Result<Summary, SealError> {
    let file = File::whole(records, Content::Records, claimed)?;
    // A page of records stays in the cache. Ethereum's receipts roots take one pass over all the events.
    let pages = file.directory.cuts.len();
    let at_once = if file.directory.content == Content::Records { 1 } else { pages.max(1) };
    let mut failure = None;
    let batches = (0..pages).step_by(at_once).map(|first| {
        let before = (file.directory.cuts[first].span.start - claimed.span.start) as usize;
        let records = records::read(&file, first..first + at_once)?;
        check(claimed, &records, events, contracts, measured.get(before..).unwrap_or_default())
    });
    let summary = Summary::of(batches.map_while(|batch| batch.map_err(|error| failure = Some(error)).ok()).flatten());
    match failure {
        Some(error) => Err(error),
        None => Ok(summary.ok_or_else(|| bad("links"))?),
    }
}

/// Holds some records against what was `measured` of their blocks.
fn check(
    claimed: Scope,
    records: &[Record],
    events: &Bytes,
    contracts: &Contracts,
    measured: &[(u32, B256)],
) -> Result<Vec<BlockSummary>, SealError> {
    if let Some([_, later]) =
        records.array_windows().find(|[a, b]| b.header.time < a.header.time && b.header.ethereum().is_some())
    {
        return Err(SealError::TimeFalls(later.header.height));
    }
    let mut blocks = Vec::with_capacity(records.len());
    for ((record, &stored), found) in records.iter().zip(measured).zip(recompute(claimed, records, events, contracts)?)
    {
        let (header, committed) = (&record.header, (record.event_count(), record.body_hash));
        let due = header.corvid().map_or(*header.commitment(), |it| it.counts_hash);
        if (stored, record.stored_events, found) != (committed, committed.0, due) {
            return Err(SealError::ReadBack(header.height));
        }
        // The hash of the body is the commitment on Corvid. On Ethereum it only adds the transactions' hashes to the root.
        let content = |(events, body_hash): (u32, B256), root: B256| match header.corvid() {
            Some(_) => (events, body_hash),
            None => (events, Header::hash_content(&[root.0, body_hash.0].concat())),
        };
        blocks.push(BlockSummary {
            height: header.height,
            parent: header.parent,
            hash: record.hash,
            time: header.time,
            leaf: header.with_bytes(merkle::hash_leaf),
            committed: content(committed, due),
            stored: content(stored, found),
        });
    }
    Ok(blocks)
}

/// For each block, the commitment that the hash of its body does not give: Corvid's counts hash, or the receipts root.
fn recompute(scope: Scope, records: &[Record], events: &Bytes, contracts: &Contracts) -> Result<Vec<B256>, SealError> {
    if records.iter().all(|record| record.header.corvid().is_some()) {
        return Ok(records::hash_counts(records.iter().map(|record| &record.counts[..])));
    }
    let mut roots = Vec::with_capacity(records.len());
    each_body(scope, events, contracts, records, |record, body| {
        let receipts = ethereum::encode_receipts(&record.receipts, &record.counts, body);
        receipts.map(|list| roots.push(list.root()))
    })?;
    Ok(roots)
}
