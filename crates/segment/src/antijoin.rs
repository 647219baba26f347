//! The proof that decoding is complete: stored events and stored rows pair off exactly, and each row is right.

use crate::decode::{Right, first_fit};
use crate::{Decoder, Discrepancy, Outcome, Row, SealError};
use corvid::{Height, Position, body::Event};
use std::cmp::Ordering;

/// Joins one block's events, as read back, with the rows stored for it, and names the first that has no partner.
pub fn check(decoder: &Decoder, block: Height, events: &[Event<'_>], rows: &[Row]) -> Result<(), SealError> {
    let fail = |position, found| Err(SealError::AntiJoin { version: decoder.version(), position, found });
    let position = |event: &Event<'_>| Position { block, tx_index: event.tx_index, event_index: event.event_index };
    let unmatched = |row: &Row| {
        let has_event = events.binary_search_by_key(&row.position, position).is_ok();
        fail(row.position, if has_event { Discrepancy::Repeated } else { Discrepancy::Invented })
    };
    for (nth, event) in events.iter().enumerate() {
        let Some(row) = rows.get(nth) else { return fail(position(event), Discrepancy::Dropped) };
        match (row.position.cmp(&position(event)), row.outcome) {
            (Ordering::Less, _) => return unmatched(row),
            (Ordering::Greater, _) if events.binary_search_by_key(&row.position, position).is_err() => {
                return unmatched(row);
            }
            (Ordering::Greater, _) => return fail(position(event), Discrepancy::Dropped),
            (Ordering::Equal, Outcome::Decoded(table)) if !belongs(decoder, event, table) => {
                return fail(row.position, Discrepancy::WronglyDecoded);
            }
            (Ordering::Equal, Outcome::NoAbi | Outcome::Failed(_)) if row.outcome != search(decoder, event) => {
                return fail(row.position, Discrepancy::WronglySkipped);
            }
            (Ordering::Equal, _) => {}
        }
    }
    rows.get(events.len()).map_or(Ok(()), unmatched)
}

/// Whether `table`'s rule takes the event, and no earlier one does.
#[inline]
fn belongs(decoder: &Decoder, event: &Event<'_>, table: u32) -> bool {
    decoder.all_rules().get(table as usize).is_some_and(|rule| {
        rule.is_signature_of(event)
            && rule.scope.right_to(event.contract) == Right::Sole
            && rule.check(event).is_ok()
            && (!rule.is_shadowed || search(decoder, event) == Outcome::Decoded(table))
    })
}

/// An event's outcome, found by trying every rule instead of through the index that decoding uses.
fn search(decoder: &Decoder, event: &Event<'_>) -> Outcome {
    let rules = (0..).zip(decoder.all_rules());
    first_fit(rules.filter(|(_, rule)| rule.is_signature_of(event)), event)
}
