//! The proof that decoding is complete: stored events and a decoder's rows pair off exactly, and each stored outcome is right.

use crate::decode::{Code, Right, first_fit};
use crate::error::bad;
use crate::events::Page;
use crate::samples::Samples;
use crate::{Decoder, Discrepancy, Outcome, Row, SealError, lanes, outcomes};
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
    /// For each shape that decides the outcome, its first event.
    firsts: Vec<u32>,
    /// Those and the events of all other shapes, in order. Each is checked by itself.
    samples: Vec<u32>,
}

impl<'a> Judge<'a> {
    pub fn new(decoder: &'a Decoder, page: &'a Page, Samples { firsts, numbers: samples }: Samples) -> Self {
        Self { decoder, page, firsts, samples }
    }

    /// Those of some events that [`Judge::check`] must see.
    pub fn samples(&self, numbers: Range<u32>) -> impl Iterator<Item = u32> {
        let [start, end] = [numbers.start, numbers.end].map(|border| self.samples.partition_point(|&it| it < border));
        self.samples[start..end].iter().copied()
    }

    #[inline]
    pub fn check(&self, number: u32, event: &Event<'_>, code: Code) -> Result<(), SealError> {
        let is_right = match code.outcome().ok_or_else(|| bad("outcomes"))? {
            Outcome::Decoded(table) => belongs(self.decoder, event, table),
            skip => skip == search(self.decoder, event),
        };
        if is_right { Ok(()) } else { Err(self.blame(number, code)) }
    }

    /// Checks that each other event has the outcome of its shape's first, as far as `codes` go.
    pub fn check_by_shape(&self, codes: &[Code]) -> Result<(), SealError> {
        let proven = outcomes::of_firsts(self.page, &self.firsts, codes);
        let differs = |(&proven, &code): (&u32, &Code)| (Code(proven) != Code::INVALID) & (Code(proven) != code);
        let wrong = lanes::places(proven.iter().zip(codes).map(differs));
        wrong.first().map_or(Ok(()), |&number| Err(self.blame(number, codes[number as usize])))
    }

    #[cold]
    fn blame(&self, number: u32, code: Code) -> SealError {
        let found = if code.is_skip() { Discrepancy::WronglySkipped } else { Discrepancy::WronglyDecoded };
        SealError::AntiJoin { version: self.decoder.version(), position: self.page.position(number), found }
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
