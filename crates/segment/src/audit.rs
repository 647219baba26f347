//! Reads a segment's pages back: the only source of stored counts, content hashes, outcome counts and indexes.

use crate::antijoin::Judge;
use crate::decode::Code;
use crate::events::{Page, Unpacked};
use crate::extract::Extract;
use crate::outcomes::Decoding;
use crate::samples::Samples;
use crate::{Decode, Outcome, SealError};
use corvid::{B256, Hashes, Span};

/// The events that are unpacked at once, whatever their blocks. They stay in the nearest cache.
const BATCH_EVENTS: u32 = 256;

/// What the pages so far were found to hold.
pub struct Audit {
    /// Each block's event count and content hash.
    pub measured: Vec<(u32, B256)>,
    /// For each decoder, the events that it decoded, had no ABI for, and failed on.
    pub tallies: Vec<[u64; 3]>,
    /// By the first decoder.
    pub extract: Extract,
    room: Unpacked,
    hashes: Hashes,
}

impl Audit {
    pub fn new(decoders: usize, extract: Extract) -> Self {
        let (measured, room, hashes) = Default::default();
        Self { measured, tallies: vec![[0; 3]; decoders], extract, room, hashes }
    }

    /// Hashes each block of a page that was read whole, and checks each decoder's outcomes against its events. Those that are
    /// not given are decoded while they are in the cache. It gives them all.
    pub fn page<D: Decode + ?Sized>(
        &mut self,
        page: &Page,
        given: Vec<(&D, Option<Vec<Code>>)>,
    ) -> Result<Vec<Vec<Code>>, SealError> {
        page.check_addresses()?;
        self.extract.open(page, self.hashes.prefetches());
        let (mut joins, mut outcomes) = (Vec::new(), Vec::new());
        for (decoder, codes) in given {
            let samples = Samples::of_all(decoder.rules(), page);
            let asked = || if decoder.goes_by_shape() { samples.clone() } else { Samples::each(page) };
            let decoding = codes.is_none().then(|| Decoding::new(decoder, page, asked()));
            joins.push((decoding, Judge::new(decoder.rules(), page, samples)));
            outcomes.push(codes.unwrap_or_else(|| vec![Code::default(); page.shapes.len()]));
        }
        let blocks = || page.cut.span.heights().map(|block| page.events_in(Span::single(block)));
        let mut ends = blocks().map(|numbers| numbers.end).peekable();
        for first in (0..page.cut.events.max(1)).step_by(BATCH_EVENTS as usize) {
            let (numbers, mut hashed) = (first..page.cut.events.min(first + BATCH_EVENTS), 0);
            page.unpack(numbers.clone(), &mut self.room)?;
            while let Some(end) = ends.next_if(|&end| end <= numbers.end) {
                let border = self.room.border((end - first) as usize);
                self.hashes.update(&self.room.body()[std::mem::replace(&mut hashed, border)..border]);
                self.hashes.end();
            }
            self.hashes.update(&self.room.body()[hashed..]);
            let event = |number: u32| page.event(&self.room, (number - numbers.start) as usize, number);
            for ((decoding, judge), codes) in joins.iter_mut().zip(&mut outcomes) {
                if let Some(decoding) = decoding {
                    decoding.ask(numbers.end, |_, number| event(number), codes)?;
                    decoding.spread(judge.samples(numbers.clone()), codes);
                }
                for number in judge.samples(numbers.clone()) {
                    if let Err(error) = judge.check(number, &event(number), codes[number as usize]) {
                        // An earlier event may differ from the first of its shape.
                        decoding.iter().for_each(|decoding| decoding.spread(0..number, codes));
                        return judge.check_by_shape(&codes[..number as usize]).and(Err(error));
                    }
                }
            }
        }
        for ((decoding, judge), codes) in joins.iter().zip(&mut outcomes) {
            decoding.iter().for_each(|decoding| decoding.spread_to_all(codes));
            judge.check_by_shape(codes)?;
        }
        self.measured.extend(blocks().map(|numbers| numbers.len() as u32).zip(self.hashes.take()));
        self.extract.page(page, outcomes.first().map_or(&[], Vec::as_slice))?;
        for (codes, [decoded, no_abi, failed]) in outcomes.iter().zip(&mut self.tallies) {
            let count = |is_counted: fn(Code) -> bool| {
                codes.iter().fold(0u32, |sum, &code| sum.wrapping_add(is_counted(code).into()))
            };
            let (skipped, unknown) = (count(Code::is_skip), count(|code| code == Outcome::NoAbi.code()));
            *decoded += codes.len() as u64 - u64::from(skipped);
            (*no_abi, *failed) = (*no_abi + u64::from(unknown), *failed + u64::from(skipped - unknown));
        }
        Ok(outcomes)
    }
}
