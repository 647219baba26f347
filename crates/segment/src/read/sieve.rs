//! Filters as sets of dictionary IDs, which rule out a segment, a page or an event before any value is read.

use super::fetch::Remote;
use crate::decode::types::{WORD, Word, address};
use crate::events::{ADDRESS, CONTRACT, Index, Needs, SHAPE, Shapes, TX_HASH, is_address};
use crate::pages::File;
use crate::table::Source;
use crate::{Damage, ReadError};
use corvid::body::MAX_TOPICS;
use foldhash::HashSet;
use std::collections::BTreeSet;
use std::sync::Arc;
use store::blocking;

/// One binary search of a dictionary costs about as much as testing this many entries in turn.
const SEARCH_COST: usize = 128;

/// Wants the events that have one of `values` in one of `sources`.
#[derive(Clone)]
pub(crate) struct Wanted {
    pub sources: Vec<Source>,
    pub values: Arc<HashSet<Word>>,
    /// Whether it also wants the events that name one of the values in any other way.
    pub is_by_name: bool,
}

/// Passes every event that a [`Wanted`] does, and those that have one of its addresses in some other word.
pub struct Sieve {
    /// Each column with a bit for each ID that passes. A column in which none does is left out.
    sets: Vec<(usize, Vec<u64>)>,
}

impl Wanted {
    /// Whether it can rule out pages by their transaction hashes, which have no dictionary.
    pub fn is_by_tx_hash(&self) -> bool {
        self.sources == [Source::TxHash]
    }

    pub fn has_tx_hash_in(&self, file: &File, page: usize) -> Result<bool, Damage> {
        Ok(file.fixed_list(page, TX_HASH)?.values.iter().any(|hash| self.values.contains(hash)))
    }

    /// The column that holds `source` as an ID whenever it has one of the values.
    fn column(&self, source: &Source) -> Option<usize> {
        let slot = match source {
            Source::Contract => return Some(CONTRACT),
            Source::Topic(0, _) => return Some(SHAPE),
            Source::Topic(nth, _) => nth - 1,
            // Counted as after three topics. With fewer, its slot is lower, which rules no address out.
            Source::Field { hops, at, .. } if hops.is_empty() => MAX_TOPICS - 1 + at / WORD,
            _ => return None,
        };
        self.values.iter().all(|value| is_address(MAX_TOPICS, slot, value)).then_some(ADDRESS)
    }

    /// Looks the values up, adding what it reads to `dictionaries`. Gives `None` if IDs cannot tell.
    pub async fn sieve(
        &self,
        events: &Remote<'_>,
        dictionaries: &mut File,
        shapes: &Shapes,
    ) -> Result<Option<Sieve>, ReadError> {
        let columns: Option<BTreeSet<_>> = self.sources.iter().map(|it| self.column(it)).collect();
        let Some(mut columns) = columns else { return Ok(None) };
        columns.extend(self.is_by_name.then_some(SHAPE));
        let mut sets = Vec::new();
        for column in columns {
            let ids: Vec<u32> = if column == SHAPE {
                (0..)
                    .zip(shapes.iter())
                    .filter(|(_, shape)| {
                        self.values.contains(&shape.topic0) || (self.is_by_name && shape.may_hide_a_name())
                    })
                    .map(|(id, _)| id)
                    .collect()
            } else {
                let dictionary = events.head.dictionary(column)?;
                let pieces: Vec<_> = match self.values.len() < 4 * dictionary.pieces() {
                    true => self.values.iter().filter_map(address).map(|it| dictionary.piece_of(it)).collect(),
                    false => (0..dictionary.pieces()).collect(),
                };
                events.pieces(dictionaries, column, pieces.into_iter()).await?;
                let (file, values) = (dictionaries.clone(), self.values.clone());
                blocking(move || look_up(&file, column, &values)).await?
            };
            if let Some(&last) = ids.iter().max() {
                let mut bits = vec![0; last as usize / 64 + 2];
                ids.iter().for_each(|&id| bits[id as usize / 64] |= 1 << (id % 64));
                sets.push((column, bits));
            }
        }
        Ok(Some(Sieve { sets }))
    }
}

/// The IDs of `values`, whose pieces of the dictionary are at hand.
fn look_up(file: &File, column: usize, values: &HashSet<Word>) -> Result<Vec<u32>, Damage> {
    let (dictionary, entries) = (file.dictionary(column)?, file.entries(column)?);
    let values = values.iter().filter_map(address);
    if values.clone().count() * SEARCH_COST < entries.len {
        return Ok(values.filter_map(|value| entries.find(dictionary.piece_of(value), value)).collect());
    }
    let values: HashSet<_> = values.copied().collect();
    Ok(entries.iter().filter(|(_, entry)| values.contains(*entry)).map(|(id, _)| id).collect())
}

/// The last word is zero, and stands for all higher IDs.
#[inline]
fn has(bits: &[u64], id: u32) -> bool {
    bits[(id as usize / 64).min(bits.len() - 1)] >> (id % 64) & 1 == 1
}

impl Sieve {
    /// The columns that it looks at. With none, no event of the segment passes.
    pub fn columns(&self) -> Vec<usize> {
        self.sets.iter().map(|&(column, _)| column).collect()
    }

    pub fn add_to(&self, needs: &mut Needs) {
        for column in self.columns() {
            needs.contract |= column == CONTRACT;
            needs.shape |= column == SHAPE;
            needs.topic_addresses |= column == ADDRESS;
        }
    }

    /// Whether any event of a page passes.
    pub fn passes_page(&self, file: &File, page: usize) -> Result<bool, Damage> {
        for (column, bits) in &self.sets {
            if file.number_list(page, *column)?.values.iter().any(|&id| has(bits, id)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Clears the flag of each of a page's events that does not pass.
    pub fn sift(&self, index: &Index, flags: &mut [bool]) {
        let mut passes = vec![false; flags.len()];
        for (column, bits) in &self.sets {
            match *column {
                ADDRESS => passes
                    .iter_mut()
                    .zip(index.have_address(|id| has(bits, id)))
                    .for_each(|(passes, has)| *passes |= has),
                _ => {
                    let ids = if *column == CONTRACT { &index.contracts } else { &index.shapes };
                    passes.iter_mut().zip(ids).for_each(|(passes, &id)| *passes |= has(bits, id));
                }
            }
        }
        flags.iter_mut().zip(passes).for_each(|(flag, passes)| *flag &= passes);
    }
}
