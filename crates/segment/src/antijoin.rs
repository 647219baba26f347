//! The proof that decoding is complete: stored events and a decoder's rows pair off exactly, and each stored outcome is right.

use crate::decode::{Code, Right, first_fit};
use crate::error::bad;
use crate::events::{Page, Unpacked};
use crate::{Decoder, Discrepancy, Outcome, Row, SealError};
use corvid::{Height, Position, body::Event};
use std::ops::Range;

/// Joins events of one block, as read back, with the rows made of them, and names the first that has no partner.
pub fn pair(decoder: &Decoder, block: Height, events: &[Event<'_>], rows: &[Row]) -> Result<(), SealError> {
    let fail = |position, found| Err(SealError::AntiJoin { version: decoder.version(), position, found });
    let position = |event: &Event<'_>| Position { block, tx_index: event.tx_index, event_index: event.event_index };
    let paired = events.iter().zip(rows).take_while(|(event, row)| position(event) == row.position).count();
    match (events.get(paired).map(position), rows.get(paired).map(|row| row.position)) {
        (None, None) => Ok(()),
        (_, Some(row)) if events.binary_search_by_key(&row, position).is_err() => fail(row, Discrepancy::Invented),
        (event, Some(row)) if event.is_none_or(|event| row < event) => fail(row, Discrepancy::Repeated),
        (event, _) => fail(event.expect("a row alone is invented or repeated"), Discrepancy::Dropped),
    }
}

/// Checks the outcomes of one page against the rules.
pub struct Judge<'a> {
    decoder: &'a Decoder,
    page: &'a Page,
    /// For each shape that decides the outcome, the one that its first event was found to have.
    proven: Vec<Code>,
    is_decided: Vec<bool>,
}

impl<'a> Judge<'a> {
    pub fn new(decoder: &'a Decoder, page: &'a Page) -> Self {
        let is_decided = page.layouts.iter().map(|layout| decoder.goes_by(&layout.shape)).collect();
        Self { decoder, page, proven: vec![Code::INVALID; page.layouts.len()], is_decided }
    }

    /// Checks the events that are in `room`. `codes` has a valid one for each of the page's.
    pub fn check(&mut self, numbers: Range<u32>, room: &Unpacked, codes: &[Code]) -> Result<(), SealError> {
        let (decoder, page) = (self.decoder, self.page);
        let is_open =
            |proven: &[Code], number: u32| proven[page.shapes[number as usize] as usize] != codes[number as usize];
        for number in page.pick(numbers.clone(), |number| is_open(&self.proven, number)) {
            if !is_open(&self.proven, number) {
                continue;
            }
            let (event, code) = (page.event(room, (number - numbers.start) as usize, number), codes[number as usize]);
            let found = match code.outcome().ok_or_else(|| bad("outcomes"))? {
                Outcome::Decoded(table) => (!belongs(decoder, &event, table)).then_some(Discrepancy::WronglyDecoded),
                skip => (skip != search(decoder, &event)).then_some(Discrepancy::WronglySkipped),
            };
            if let Some(found) = found {
                return Err(SealError::AntiJoin { version: decoder.version(), position: page.position(number), found });
            }
            let shape = page.shapes[number as usize] as usize;
            self.proven[shape] = if self.is_decided[shape] { code } else { Code::INVALID };
        }
        Ok(())
    }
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
