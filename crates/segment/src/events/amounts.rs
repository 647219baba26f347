//! Finds the events of some blocks that may move a given amount, or an item with that ID, by their numbers alone.

use super::numbers::Numbers;
use super::{NUMBER_BYTES, Outline, is_address};
use crate::Damage;
use crate::decode::types::Word;
use crate::pages::Chunks;
use corvid::{Height, Span};
use std::ops::Range;

/// Some of a page's blocks, which rise, each with the amounts that are wanted in it, which rise too.
pub type Amounts<'a> = &'a [(Height, Word)];

/// A block's transfers, or its other events.
struct Run<'a> {
    ranks: Range<u32>,
    /// The places of their numbers among the page's.
    numbers: Range<usize>,
    wanted: Amounts<'a>,
}

pub struct AmountSearch<'a> {
    runs: Vec<Run<'a>>,
    /// Those of all runs.
    numbers: Numbers,
}

impl<'a> AmountSearch<'a> {
    /// The outline must have all parts of all events. It may be sparse.
    pub fn new(chunks: &Chunks<'_>, outline: &Outline, wanted: Amounts<'a>) -> Result<Self, Damage> {
        let (transfers, mut runs) = (outline.cut.transfers, Vec::new());
        for wanted in wanted.chunk_by(|a, b| a.0 == b.0) {
            let Range { start, end } = outline.events_in(Span::single(wanted[0].0));
            let own = outline.transfers_before(start)..outline.transfers_before(end);
            let others = transfers + (start - own.start)..transfers + (end - own.end);
            for ranks in [own, others].into_iter().filter(|ranks| !ranks.is_empty()) {
                let numbers = outline.words_of(ranks.start)[1].start..outline.words_of(ranks.end - 1)[1].end;
                runs.push(Run { ranks, numbers, wanted });
            }
        }
        runs.sort_unstable_by_key(|run| run.ranks.start);
        let places = Vec::from_iter(runs.iter().map(|run| run.numbers.clone()).filter(|it| !it.is_empty()));
        Ok(Self { numbers: outline.numbers_in(chunks, &places)?, runs })
    }

    /// The bytes of the file that [`AmountSearch::finish`] reads.
    pub fn ranges(&self) -> &[Range<u64>] {
        &self.numbers.ranges
    }

    /// The numbers of at least the events that have a wanted amount, rising.
    pub fn finish(mut self, chunks: &Chunks<'_>, outline: &Outline) -> Result<Vec<u32>, Damage> {
        self.numbers.fill(chunks).ok_or_else(|| chunks.damage(NUMBER_BYTES))?;
        let (numbers, mut first, mut ranks) = (self.numbers.view(), 0, Vec::new());
        for run in self.runs {
            let (mut left, mut is_last_byte) = (run.ranks.clone(), [false; 256]);
            run.wanted.iter().for_each(|(_, [.., last])| is_last_byte[usize::from(*last)] = true);
            let may_be_wanted =
                |&(nth, _): &_| numbers.last_byte(nth).is_none_or(|last| is_last_byte[usize::from(last)]);
            for (nth, place) in (first..).zip(run.numbers.clone()).filter(may_be_wanted) {
                let word = numbers.get(nth);
                if run.wanted.binary_search_by_key(&in_halves(&word), |it| in_halves(&it.1)).is_ok() {
                    ranks.extend(left.clone().find(|&rank| outline.words_of(rank)[1].end > place));
                    left.start = ranks[ranks.len() - 1];
                }
            }
            first += run.numbers.len();
            // Only a transfer's amount is never stored as an address.
            if run.ranks.start >= outline.cut.transfers && run.wanted.iter().any(|it| is_address(0, 0, &it.1)) {
                ranks.extend(run.ranks);
            }
        }
        let mut found = Vec::from_iter(ranks.into_iter().map(|rank| outline.number_of(rank)));
        found.sort_unstable();
        found.dedup();
        Ok(found)
    }
}

/// They order as the word does, and are compared with no call.
#[inline(always)]
fn in_halves(word: &Word) -> (u128, u128) {
    [0, 1].map(|half| u128::from_be_bytes(word.as_chunks().0[half])).into()
}
