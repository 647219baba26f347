//! The outcomes file: what one decoder version made of each event, in order. Its pages are cut as the events file's are.

use crate::decode::Code;
use crate::error::bad;
use crate::events::{Page, Unpacked};
use crate::pages::{Chunks, Content, Cut, Field, File, Scope, Values, Writer};
use crate::{Damage, Decode, Decoder, Row, SealError, antijoin};
use bytes::Bytes;
use corvid::{Height, Span, body::Event};

pub const FIELDS: [Field; 1] = [Field::List("outcome", "int32")];
pub const OUTCOME: usize = 0;

const NONE: u32 = u32::MAX;

/// Decodes some of a page's events, block by block. Where a shape decides the outcome, the decoder gets only its first event.
pub struct Decoding<'a, D: ?Sized> {
    decoder: &'a D,
    page: &'a Page<'a>,
    /// For each shape, its first event if that stands for all.
    firsts: Vec<u32>,
    /// The events that the decoder gets, of which it has had `done`.
    asked: Vec<u32>,
    done: usize,
    /// The first block whose events it has not all had.
    block: Height,
    rows: Vec<Row>,
}

impl<'a, D: Decode + ?Sized> Decoding<'a, D> {
    /// `numbers` must rise.
    pub fn new(
        decoder: &'a D,
        page: &'a Page<'a>,
        numbers: impl DoubleEndedIterator<Item = u32> + ExactSizeIterator + Clone,
    ) -> Self {
        let mut firsts = vec![NONE; page.layouts.len()];
        numbers.clone().rev().for_each(|number| firsts[page.shapes[number as usize] as usize] = number);
        for (first, layout) in firsts.iter_mut().zip(&page.layouts) {
            if *first != NONE && !decoder.is_decided_by(&layout.shape) {
                *first = NONE;
            }
        }
        let asked = page.pick(numbers, |number| firsts[page.shapes[number as usize] as usize] >= number);
        Self { decoder, page, firsts, asked, done: 0, block: page.cut.span.start, rows: Vec::new() }
    }

    /// Decodes the next events, up to the number `end`, which `event` gives by their place in `asked` and their number. The
    /// decoder's rows must pair off with them.
    pub fn ask<'b>(
        &mut self,
        end: u32,
        event: impl Fn(usize, u32) -> Event<'b>,
        codes: &mut [Code],
    ) -> Result<(), SealError> {
        let mut events = Vec::with_capacity(64);
        while self.block < self.page.cut.span.end {
            let (block_end, rest) = (self.page.events_in(Span::single(self.block)).end, &self.asked[self.done..]);
            let numbers = &rest[..rest.iter().take_while(|&&number| number < block_end.min(end)).count()];
            events.clear();
            events.extend(numbers.iter().enumerate().map(|(nth, &number)| event(self.done + nth, number)));
            self.done += numbers.len();
            self.rows.clear();
            self.decoder.decode(self.block, &events, &mut self.rows);
            antijoin::pair(self.decoder.rules(), self.block, &events, &self.rows)?;
            numbers.iter().zip(&self.rows).for_each(|(&number, row)| codes[number as usize] = row.outcome.code());
            if block_end > end {
                break;
            }
            self.block += 1;
        }
        Ok(())
    }

    /// Gives events up to those that were asked for the outcomes of their shapes.
    pub fn spread(&self, numbers: impl Iterator<Item = u32>, codes: &mut [Code]) {
        for number in numbers {
            codes[number as usize] =
                codes[self.firsts[self.page.shapes[number as usize] as usize].min(number) as usize];
        }
    }
}

/// The outcomes of some of a page's events, by their numbers, which must rise. It needs all but transaction hashes.
pub fn decode(decoder: &Decoder, page: &Page<'_>, numbers: &[u32]) -> Result<Vec<Code>, Damage> {
    let (mut decoding, mut room) = (Decoding::new(decoder, page, numbers.iter().copied()), Unpacked::default());
    let mut codes = vec![Code::default(); page.shapes.len()];
    page.unpack(decoding.asked.iter().copied(), &mut room)?;
    let asked = decoding.ask(page.cut.events, |nth, number| page.event(&room, nth, number), &mut codes);
    asked.map_err(|error| Damage(error.to_string()))?;
    decoding.spread(numbers.iter().copied(), &mut codes);
    Ok(codes)
}

pub struct OutcomesWriter(Writer);

impl OutcomesWriter {
    pub fn new(events: usize) -> Self {
        Self(Writer::new(Content::Outcomes, events + 1024, None))
    }

    /// Writes the next page's outcomes, which must read back the same.
    pub fn push(&mut self, cut: Cut, codes: &[Code]) -> Result<(), Damage> {
        let stored = self.0.page(cut, &[Values::Small(&codes.iter().map(|code| code.0).collect::<Vec<_>>())]);
        let stored = read(&stored)?;
        stored
            .iter()
            .zip(codes)
            .fold(stored.len() == codes.len(), |all, (a, b)| all & (a == b))
            .then_some(())
            .ok_or_else(|| bad("outcomes"))
    }

    pub fn finish(self, scope: Scope) -> Result<Bytes, Damage> {
        self.0.finish(scope)
    }
}

/// Checks that the pages of an outcomes file and of an events file hold the same blocks and as many events.
pub fn check_cuts(outcomes: &File, events: &File) -> Result<(), Damage> {
    (outcomes.directory.cuts == events.directory.cuts).then_some(()).ok_or_else(|| bad("outcomes"))
}

/// The outcome of each of a page's events. There must be one for each, and no more.
pub fn read(page: &Chunks<'_>) -> Result<Vec<Code>, Damage> {
    let codes = page.numbers(OUTCOME)?;
    let is_sound = codes.iter().fold(true, |all, &code| all & Code(code).is_valid());
    if !is_sound || codes.len() != page.cut.events as usize {
        return Err(bad("outcomes"));
    }
    Ok(codes.into_iter().map(Code).collect())
}
