//! Filters as sets of a page's dictionary IDs, which rule out the page or an event before any value is read.

use crate::Damage;
use crate::decode::types::{WORD, Word, address};
use crate::events::{ADDRESS, CONTRACT, Needs, Page, SHAPE, Shape, TX_HASH};
use crate::keys::key_of;
use crate::pages::Chunks;
use crate::table::Source;
use foldhash::HashSet;
use std::sync::Arc;

/// A set of words, with a map of bits in front that turns most others away in a nanosecond.
pub(crate) struct Words {
    words: HashSet<Word>,
    bits: Vec<u64>,
    shift: u32,
    /// Whether one is an address below 2^128, which an event can name without its being stored as one.
    has_small_address: bool,
}

impl Words {
    pub fn new(words: impl Iterator<Item = Word>) -> Self {
        let words: HashSet<_> = words.collect();
        let len = words.len().next_power_of_two().clamp(64, 1 << 15);
        let has_small_address = words.iter().any(|word| word[..16] == [0; 16]);
        let mut new = Self { words, bits: Vec::new(), shift: u64::BITS - (64 * len).ilog2(), has_small_address };
        let mut bits = vec![0; len];
        new.words.iter().map(|word| new.bit(word)).for_each(|bit| bits[bit / 64] |= 1 << (bit % 64));
        new.bits = bits;
        new
    }

    #[inline(always)]
    fn bit<const N: usize>(&self, value: &[u8; N]) -> usize {
        let end = u64::from_le_bytes(*value.last_chunk().expect("a value has eight bytes"));
        (end.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> self.shift) as usize
    }

    /// Whether it has a word, or the word that pads an address.
    #[inline(always)]
    pub fn contains<const N: usize>(&self, value: &[u8; N]) -> bool {
        let bit = self.bit(value);
        self.bits[bit / 64] >> (bit % 64) & 1 == 1 && {
            let mut word = [0; WORD];
            word[WORD - N..].copy_from_slice(value);
            self.words.contains(&word)
        }
    }
}

/// Wants the events that have one of `values` in one of `sources`.
#[derive(Clone)]
pub(crate) struct Wanted {
    pub sources: Vec<Source>,
    pub values: Arc<Words>,
}

/// Passes every event that a filter does, and those that have one of its addresses in some other word.
#[derive(Clone)]
pub(crate) struct Sieve {
    values: Arc<Words>,
    /// Those that it looks at, in rising order.
    pub columns: Vec<usize>,
    /// Whether it passes the events that may name one of the values without its being stored as an address.
    is_by_name: bool,
}

/// Each of a sieve's columns in which some entries pass, with a flag for each entry.
pub struct Hits(Vec<(usize, Vec<bool>)>);

impl Wanted {
    /// Whether its sieve passes no other event, so that no value need be unpacked to check.
    pub fn is_exact_by_id(&self) -> bool {
        self.sources.iter().all(|source| matches!(source, Source::Contract | Source::TxHash))
    }
}

impl Sieve {
    /// Gives `None` if dictionaries cannot tell.
    pub fn of(Wanted { sources, values }: &Wanted) -> Option<Self> {
        let is_stored = |source, word| address(word).is_some() && key_of(source, word).is_some();
        let column = |source| match source {
            &Source::TxHash => Some(TX_HASH),
            Source::Contract => Some(CONTRACT),
            Source::Topic(0, _) => Some(SHAPE),
            _ => values.words.iter().all(|word| is_stored(source, word)).then_some(ADDRESS),
        };
        let mut columns: Vec<_> = sources.iter().map(column).collect::<Option<_>>()?;
        columns.sort_unstable();
        columns.dedup();
        Some(Self { values: values.clone(), columns, is_by_name: false })
    }

    pub fn of_names(addresses: &Arc<Words>) -> Option<Self> {
        let sieve = Self { values: addresses.clone(), columns: vec![SHAPE, ADDRESS], is_by_name: true };
        (!addresses.has_small_address).then_some(sieve)
    }

    pub fn add_to(&self, needs: &mut Needs) {
        for &column in &self.columns {
            needs.tx_hash |= column == TX_HASH;
            needs.contract |= column == CONTRACT;
            needs.shape |= column == SHAPE;
            needs.addresses |= column == ADDRESS;
        }
    }

    /// Gives `None` if no event of the page passes.
    pub fn hits(&self, page: &Chunks<'_>) -> Result<Option<Hits>, Damage> {
        fn flags<T>(entries: &[T], passes: impl Fn(&T) -> bool) -> Option<Vec<bool>> {
            let first = entries.iter().position(&passes)?;
            let mut flags = vec![false; first];
            flags.extend(entries[first..].iter().map(passes));
            Some(flags)
        }
        let shape_passes = |shape: Shape| match self.is_by_name {
            true => shape.may_hide_a_name(),
            false => self.values.contains(&shape.topic0),
        };
        let mut hits = Vec::new();
        for &column in &self.columns {
            let flags = match column {
                TX_HASH => flags(page.fixed::<WORD>(column)?, |hash| self.values.contains(hash)),
                SHAPE => flags(page.entries(column)?, |entry| Shape::from_bytes(entry).is_none_or(shape_passes)),
                _ => flags(page.entries::<20>(column)?, |entry| self.values.contains(entry)),
            };
            hits.extend(flags.map(|flags| (column, flags)));
        }
        Ok((!hits.is_empty()).then_some(Hits(hits)))
    }
}

impl Hits {
    /// For each of the page's events, whether it passes.
    pub fn events(&self, page: &Page<'_>) -> Vec<bool> {
        let mut passes = vec![false; page.cut.events as usize];
        for (column, flags) in &self.0 {
            let ids = match *column {
                TX_HASH => &page.tx_of,
                CONTRACT => &page.contracts.ids,
                SHAPE => &page.shapes,
                _ => {
                    let mut event = 0;
                    for (nth, _) in page.addresses.ids.iter().enumerate().filter(|&(_, &id)| flags[id as usize]) {
                        while page.start(event + 1).0 <= nth {
                            event += 1;
                        }
                        passes[event as usize] = true;
                    }
                    continue;
                }
            };
            passes.iter_mut().zip(ids).for_each(|(passes, &id)| *passes |= flags[id as usize]);
        }
        passes
    }
}
