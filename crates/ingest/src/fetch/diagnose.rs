//! What is wrong with a block whose events do not match its header, position by position.

use chain::{Block, VerifiedBlock};
use corvid::body::{self, Event};
use corvid::fingerprint;
use ledger::{EventRun, GapKind};

/// Neighbouring events with the same fault.
pub(crate) type Finding = (EventRun, GapKind);

fn position(event: &Event<'_>) -> (u32, u32) {
    (event.tx_index, event.event_index)
}

/// The events in chain order. Those after a break in the body count as absent.
fn in_order(block: &Block) -> Vec<Event<'_>> {
    let mut events: Vec<Event> = block.events().map_while(Result::ok).collect();
    events.sort_by_key(position);
    events
}

/// The block, if sorting its events and dropping exact repeats gives what the header commits to.
///
/// Two identical events of one transaction have different positions, so both stay.
pub(crate) fn put_right(block: &Block) -> Option<VerifiedBlock> {
    let mut events = in_order(block);
    events.dedup();
    Block { body: body::encode(&events).into(), ..block.clone() }.verify().ok()
}

/// Holds a block's events against its counts, and against its fingerprints if they could be had.
///
/// The header must commit to both lists. The findings are in chain order.
pub(crate) fn findings(block: &Block, fingerprints: Option<&[u64]>) -> Vec<Finding> {
    let events = in_order(block);
    let mut served = events.chunk_by(|a, b| position(a) == position(b)).peekable();
    let mut fingerprints = fingerprints.unwrap_or_default().iter();
    let mut found = Vec::new();
    for (tx_index, &count) in (0..).zip(&block.counts) {
        let mut next = 0;
        while let Some(twins) = served.next_if(|twins| twins[0].tx_index == tx_index) {
            let at = twins[0].event_index;
            let absent = at.min(count).saturating_sub(next);
            note(&mut found, (tx_index, next), absent, GapKind::Missing);
            fingerprints.by_ref().take(absent as usize).for_each(drop);
            next = at.saturating_add(1).min(count);
            let kind = if at >= count {
                GapKind::Unexpected
            } else if fingerprints.next().is_some_and(|&right| twins.iter().all(|it| fingerprint::of(it) != right)) {
                GapKind::Altered
            } else if twins.len() > 1 {
                GapKind::Duplicate
            } else {
                continue;
            };
            note(&mut found, (tx_index, at), 1, kind);
        }
        note(&mut found, (tx_index, next), count - next, GapKind::Missing);
        fingerprints.by_ref().take((count - next) as usize).for_each(drop);
    }
    served.for_each(|twins| note(&mut found, position(&twins[0]), 1, GapKind::Unexpected));
    found
}

fn note(found: &mut Vec<Finding>, (tx_index, event_index): (u32, u32), count: u32, kind: GapKind) {
    match found.last_mut() {
        _ if count == 0 => {}
        Some((run, last))
            if *last == kind && run.tx_index == tx_index && event_index - run.event_index == run.count =>
        {
            run.count += count;
        }
        _ => found.push((EventRun { tx_index, event_index, count }, kind)),
    }
}
