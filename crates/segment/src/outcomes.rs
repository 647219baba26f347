//! What one decoder version made of each event of a page.
//!
//! The versions that a segment is sealed with have a column each in its events file. A later one gets a file of its own,
//! whose pages are cut alike.

use crate::decode::Code;
use crate::error::bad;
use crate::events::{Layout, Page, Unpacked};
use crate::pages::{Chunks, File, Writer, nibbles};
use crate::samples::Samples;
use crate::{Damage, Decode, Decoder, Row, SealError, antijoin, lanes};
use corvid::{Height, Span, body::Event};
use ledger::DecoderVersion;

/// For each event, the outcome of the first of its shape, or [`Code::INVALID`] if `firsts` has none.
pub fn of_firsts(page: &Page, firsts: &[u32], codes: &[Code]) -> Vec<u32> {
    let code = |&first: &u32| codes.get(first as usize).unwrap_or(&Code::INVALID).0;
    lanes::look_up(&Vec::from_iter(firsts.iter().map(code)), &page.shapes)
}

/// Decodes some of a page's events, block by block. Where a shape decides the outcome, the decoder gets only its first event.
pub struct Decoding<'a, D: ?Sized> {
    decoder: &'a D,
    page: &'a Page,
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
    pub fn new(decoder: &'a D, page: &'a Page, Samples { firsts, numbers: asked }: Samples) -> Self {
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

    /// Gives all events the outcomes of their shapes, once all were asked for.
    pub fn spread_to_all(&self, codes: &mut [Code]) {
        for (usual, code) in of_firsts(self.page, &self.firsts, codes).into_iter().zip(codes) {
            *code = if Code(usual) == Code::INVALID { *code } else { Code(usual) };
        }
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
pub fn decode(decoder: &Decoder, page: &Page, numbers: &[u32]) -> Result<Vec<Code>, Damage> {
    let (mut decoding, mut room) =
        (Decoding::new(decoder, page, Samples::of_some(decoder, page, numbers)), Unpacked::default());
    let mut codes = vec![Code::default(); page.shapes.len()];
    page.unpack(decoding.asked.iter().copied(), &mut room)?;
    let asked = decoding.ask(page.cut.events, |nth, number| page.event(&room, nth, number), &mut codes);
    asked.map_err(|error| Damage(error.to_string()))?;
    decoding.spread(numbers.iter().copied(), &mut codes);
    Ok(codes)
}

/// Adds a version's outcomes to the open page: one for each shape, and then the events that have another.
///
/// They must read back the same.
pub fn write(file: &mut Writer, version: DecoderVersion, page: &Page, codes: &[Code]) -> Result<(), Damage> {
    let mut usual = vec![Code::default().0; page.layouts.len()];
    page.shapes.iter().zip(codes).for_each(|(&shape, code)| usual[shape as usize] = code.0);
    let odd =
        lanes::places(lanes::look_up(&usual, &page.shapes).iter().zip(codes).map(|(&usual, code)| code.0 != usual));
    let steps: Vec<u32> = odd.iter().scan(0, |last, &number| Some(number - std::mem::replace(last, number))).collect();
    let own: Vec<u32> = odd.iter().map(|&number| codes[number as usize].0).collect();
    let column = column(&file.open_page(), version)?;
    file.chunk(column, |out| [usual, steps, own].iter().for_each(|numbers| nibbles::put_numbers(numbers, out)));
    let stored = read(&file.open_page(), version, &page.layouts, &page.shapes)?;
    let is_same = stored.iter().zip(codes).fold(stored.len() == codes.len(), |all, (a, b)| all & (a == b));
    is_same.then_some(()).ok_or_else(|| bad("outcomes"))
}

/// The outcome of each event of a page, from the places of their `shapes` among its `layouts`.
pub fn read(
    chunks: &Chunks<'_>,
    version: DecoderVersion,
    layouts: &[Layout],
    shapes: &[u32],
) -> Result<Vec<Code>, Damage> {
    chunks.read(column(chunks, version)?, |bytes| {
        let mut list = || nibbles::take_numbers(bytes);
        let (usual, steps, own) = (list()?, list()?, list()?);
        let is_sound = (usual.len(), steps.len()) == (layouts.len(), own.len());
        (is_sound && usual.iter().chain(&own).all(|&code| Code(code).is_valid())).then_some(())?;
        let (mut codes, mut number) = (Vec::from_iter(lanes::look_up(&usual, shapes).into_iter().map(Code)), 0);
        for (step, code) in steps.into_iter().zip(own) {
            number += step as usize;
            *codes.get_mut(number)? = Code(code);
        }
        Some(codes)
    })
}

pub fn column(chunks: &Chunks<'_>, version: DecoderVersion) -> Result<usize, Damage> {
    chunks.directory.outcomes_of(version).ok_or_else(|| bad("outcomes"))
}

/// Checks that the pages of an outcomes file and of an events file hold the same blocks and as many events.
pub fn check_cuts(outcomes: &File, events: &File) -> Result<(), Damage> {
    (outcomes.directory.cuts == events.directory.cuts).then_some(()).ok_or_else(|| bad("outcomes"))
}
