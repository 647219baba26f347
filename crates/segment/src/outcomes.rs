//! The outcomes file: what one decoder version made of each event, in order. Its pages are cut as the events file's are.

use crate::decode::Code;
use crate::error::bad;
use crate::events::{Page, Unpacked};
use crate::pages::{Chunks, Content, Field, File, Scope, Values, Writer};
use crate::{Damage, Decode, SealError, antijoin};
use bytes::Bytes;
use corvid::Span;

pub const FIELDS: [Field; 1] = [Field::List("outcome", "int32")];
pub const OUTCOME: usize = 0;

/// The outcome of each of a page's events that is among `numbers`, which rise. It needs all but transaction hashes.
///
/// Where a shape decides the outcome, only its first event is unpacked and decoded. The decoder's rows must pair off with
/// the events that it was given.
pub fn decode(
    decoder: &(impl Decode + ?Sized),
    page: &Page<'_>,
    numbers: &[u32],
    room: &mut Unpacked,
) -> Result<Vec<Code>, SealError> {
    const NONE: u32 = u32::MAX;
    let (mut firsts, mut asked, mut len) = (vec![NONE; page.layouts.len()], vec![0; numbers.len()], 0usize);
    let mut is_met = vec![false; firsts.len()];
    for &number in numbers {
        let shape = page.shapes[number as usize] as usize;
        asked[len] = number;
        len = len.wrapping_add((firsts[shape] == NONE).into());
        if !std::mem::replace(&mut is_met[shape], true) && decoder.is_decided_by(&page.layouts[shape].shape) {
            firsts[shape] = number;
        }
    }
    let (asked, mut codes, mut rows) = (&asked[..len], vec![Code::default(); page.shapes.len()], Vec::new());
    let (events, mut done) = (page.events(asked, room)?, 0);
    for block in page.cut.span.heights() {
        let end = page.events_in(Span::single(block)).end;
        let own = done..done + asked[done..].iter().take_while(|&&number| number < end).count();
        rows.clear();
        decoder.decode(block, &events[own.clone()], &mut rows);
        antijoin::pair(decoder.rules(), block, &events[own.clone()], &rows)?;
        done = own.end;
        asked[own].iter().zip(&rows).for_each(|(&number, row)| codes[number as usize] = row.outcome.code());
    }
    for &number in numbers {
        codes[number as usize] = codes[firsts[page.shapes[number as usize] as usize].min(number) as usize];
    }
    Ok(codes)
}

pub struct OutcomesWriter(Writer);

impl OutcomesWriter {
    pub fn new(events: usize) -> Self {
        Self(Writer::new(Content::Outcomes, events + 1024))
    }

    /// Decodes and writes the next page, and gives it as it stands in the file.
    pub fn push(
        &mut self,
        decoder: &(impl Decode + ?Sized),
        page: &Page<'_>,
        room: &mut Unpacked,
    ) -> Result<Chunks<'_>, SealError> {
        let codes = decode(decoder, page, &Vec::from_iter(0..page.cut.events), room)?;
        Ok(self.0.page(page.cut, &[Values::Small(&codes.into_iter().map(|code| code.0).collect::<Vec<_>>())]))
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
