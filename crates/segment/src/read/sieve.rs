//! Filters that go by a page's narrow columns, and so rule out the page or an event before any value is read.

use crate::decode::types::{WORD, Word, address};
use crate::events::{ADDRESS_TAGS, CONTRACT_TAGS, CONTRACTS, SHAPE_LIST, TOKENS, TX_TAGS};
use crate::events::{Addresses, Layout, Needs, Outline, Page, Shape, tag};
use crate::keys::key_of;
use crate::pages::{Chunks, File};
use crate::released::pages as old;
use crate::table::Source;
use crate::{Damage, Decoder, lanes};
use corvid::token::is_harmless;
use foldhash::HashSet;
use ledger::Contracts;
use std::sync::Arc;

/// So few values are sought in a page's references, and for more all those are unpacked.
const FEW_VALUES: usize = 64;
/// With more, so many tags match by chance that every page is needed whole.
const MANY_VALUES: usize = 4096;

/// A set of [tags](tag).
#[derive(Clone)]
struct Tags {
    bits: Box<[u64; 1 << 10]>,
    /// The least and the greatest. Most sets have one, which a vector finds sooner than a table does.
    bounds: [u16; 2],
}

impl Tags {
    fn insert(&mut self, tag: u16) {
        self.bits[usize::from(tag / 64)] |= 1 << (tag % 64);
        self.bounds = [self.bounds[0].min(tag), self.bounds[1].max(tag)];
    }

    fn places_in(&self, tags: &[u16]) -> Vec<u32> {
        match (self.bounds, &*self.bits) {
            ([only, last], _) if only == last => lanes::places(tags.iter().map(move |&tag| tag == only)),
            (_, bits) => lanes::places(tags.iter().map(move |&tag| bits[usize::from(tag / 64)] >> (tag % 64) & 1 == 1)),
        }
    }

    fn places_in_stored(&self, tags: &[[u8; 2]]) -> Vec<u32> {
        match self.bounds {
            [only, last] if only == last => lanes::places_of_rare(tags, only.to_le_bytes()),
            _ => self.places_in(&Vec::from_iter(tags.iter().copied().map(u16::from_le_bytes))),
        }
    }

    /// The uses of the entries that have one of these tags.
    fn uses_in(&self, Addresses { ids, tags, .. }: &Addresses) -> Vec<u32> {
        match self.places_in(tags)[..] {
            [] => Vec::new(),
            [only] => lanes::places(ids.iter().map(move |&id| id == only)),
            ref entries => {
                let mut flags = vec![false; tags.len()];
                entries.iter().for_each(|&entry| flags[entry as usize] = true);
                lanes::places(ids.iter().map(|&id| flags[id as usize]))
            }
        }
    }
}

/// A set of words, with a map of bits in front that turns most others away in a nanosecond.
pub(crate) struct Words {
    words: HashSet<Word>,
    bits: Vec<u64>,
    shift: u32,
    tags: Tags,
    /// Whether one is an address below 2^128, which an event can name without its being stored as one.
    has_small_address: bool,
}

impl Words {
    pub fn new(words: impl Iterator<Item = Word>) -> Self {
        let words: HashSet<_> = words.collect();
        let len = words.len().next_power_of_two().clamp(64, 1 << 15);
        let has_small_address = words.iter().any(|word| word[..16] == [0; 16]);
        let mut tags = Tags { bits: Box::new([0; _]), bounds: [u16::MAX, 0] };
        words.iter().for_each(|word| tags.insert(tag(word)));
        let mut new = Self { words, tags, bits: Vec::new(), shift: u64::BITS - (64 * len).ilog2(), has_small_address };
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
    places: Vec<Place>,
    /// If it looks at contracts: the values' tags, and those that stand for their IDs.
    contract_tags: Option<Tags>,
    /// If set, it passes the events that may name one of the values without its being stored as an address. It need not
    /// pass the harmless ones that this decodes.
    by_name: Option<Arc<Decoder>>,
}

/// What a sieve looks at.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    TxHash,
    Contract,
    Address,
    Shape,
}

impl Wanted {
    /// Whether its sieve passes no other event, so that no value need be unpacked to check.
    pub fn is_exact_by_id(&self) -> bool {
        self.sources.iter().all(|source| matches!(source, Source::Contract | Source::TxHash))
    }
}

impl Sieve {
    /// Gives `None` if the narrow columns cannot tell.
    pub fn of(Wanted { sources, values }: &Wanted) -> Option<Self> {
        let is_stored = |source, word| address(word).is_some() && key_of(source, word).is_some();
        let place = |source| match source {
            &Source::TxHash => Some(Place::TxHash),
            Source::Contract => Some(Place::Contract),
            Source::Topic(0, _) => Some(Place::Shape),
            _ => values.words.iter().all(|word| is_stored(source, word)).then_some(Place::Address),
        };
        let mut places: Vec<_> = sources.iter().map(place).collect::<Option<_>>()?;
        places.sort_unstable();
        places.dedup();
        Some(Self { values: values.clone(), places, contract_tags: None, by_name: None })
    }

    pub fn of_names(addresses: &Arc<Words>, decoder: &Arc<Decoder>) -> Option<Self> {
        let places = vec![Place::Address, Place::Shape];
        let sieve = Self { values: addresses.clone(), places, contract_tags: None, by_name: Some(decoder.clone()) };
        (!addresses.has_small_address).then_some(sieve)
    }

    /// Makes it ready for a segment whose IDs are those of `contracts`, and adds what it looks at to `needs`.
    pub fn prepare(&mut self, contracts: &Contracts, needs: &mut Needs) {
        for place in &self.places {
            match place {
                Place::TxHash => needs.tx_hash = true,
                Place::Address => needs.addresses = true,
                Place::Shape => (needs.shape, needs.numbers) = (true, needs.numbers || self.by_name.is_some()),
                Place::Contract => {
                    (needs.contract, needs.skips_shared) = (true, false);
                    let tags = self.contract_tags.insert(self.values.tags.clone());
                    let ids = self.values.words.iter().filter_map(|word| contracts.id_of(address(word)?.into()));
                    ids.for_each(|id| tags.insert(id as u16));
                }
            }
        }
    }

    /// Whether few events are likely to pass, and a [sparse outline](Outline::read_sparse) can tell which.
    pub fn is_fine(&self) -> bool {
        self.values.words.len() <= FEW_VALUES && !self.places.contains(&Place::Contract)
    }

    fn contract_tags(&self) -> &Tags {
        self.contract_tags.as_ref().expect("a sieve is prepared before it is used")
    }

    fn wants(&self, shape: &Shape) -> bool {
        if self.by_name.is_some() { shape.may_hide_a_name() } else { self.values.contains(&shape.topic0) }
    }

    /// Those that [`Sieve::may_pass`] reads.
    pub fn columns(&self, only_transfers: bool) -> Vec<usize> {
        let columns = |place: &Place| match (place, only_transfers) {
            (Place::TxHash, _) => &[TX_TAGS][..],
            (Place::Address, _) => &[ADDRESS_TAGS],
            (Place::Contract, true) => &[TOKENS, CONTRACT_TAGS],
            (Place::Contract, false) => &[CONTRACTS, TOKENS, CONTRACT_TAGS],
            (Place::Shape, true) => &[],
            (Place::Shape, false) => &[SHAPE_LIST],
        };
        self.places.iter().flat_map(columns).copied().collect()
    }

    /// Whether any event of a page may pass.
    pub fn may_pass(&self, page: &Chunks<'_>, only_transfers: bool) -> Result<bool, Damage> {
        let has_tag = |tags| !self.values.tags.places_in_stored(tags).is_empty();
        for place in &self.places {
            if match place {
                Place::TxHash => has_tag(page.fixed(TX_TAGS)?),
                Place::Address => has_tag(page.fixed(ADDRESS_TAGS)?),
                Place::Contract => {
                    !self.contract_tags().places_in(&Addresses::of_contracts(page, only_transfers)?.tags).is_empty()
                }
                Place::Shape if only_transfers => self.wants(&Shape::TRANSFER),
                Place::Shape => Layout::all(page)?.iter().any(|layout| self.wants(&layout.shape)),
            } {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Those of format 2 that [`Sieve::may_pass_old`] reads.
    pub fn old_columns(&self) -> Vec<usize> {
        let columns = |place: &Place| match place {
            Place::TxHash => &[old::TX_HASH][..],
            Place::Address => &[old::ADDRESS],
            Place::Contract => &[old::CONTRACT],
            Place::Shape if self.by_name.is_some() => &[old::SHAPE, old::WORD_FORM, old::WORD_BYTES],
            Place::Shape => &[old::SHAPE],
        };
        self.places.iter().flat_map(columns).copied().collect()
    }

    /// Whether any event of a page in format 2 may be wanted.
    pub fn may_pass_old(&self, pages: &old::Pages, file: &File, page: usize) -> Result<bool, Damage> {
        let values = &*self.values;
        let has_address = |column| Ok(pages.values::<20>(file, page, column)?.iter().any(|it| values.contains(it)));
        let is_name = |word: &Word| word.last_chunk::<20>().is_some_and(|it| values.contains(it));
        for place in &self.places {
            if match place {
                Place::TxHash => pages.values::<WORD>(file, page, old::TX_HASH)?.iter().any(|it| values.contains(it)),
                Place::Address => has_address(old::ADDRESS)?,
                Place::Contract => has_address(old::CONTRACT)?,
                Place::Shape => {
                    let shapes = pages.values::<{ old::SHAPE_BYTES }>(file, page, old::SHAPE)?;
                    shapes.iter().filter_map(|shape| shape.first_chunk::<WORD>()).any(|topic0| values.contains(topic0))
                        || (self.by_name.is_some() && pages.has_long_word(file, page, is_name)?)
                }
            } {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The numbers of a page's events that may pass, in rising order, given their [`Sieve::ranks`].
    pub fn candidates(&self, page: &Outline, ranks: &[u32]) -> Vec<u32> {
        let mut numbers = Vec::from_iter(ranks.iter().map(|&rank| page.number_of(rank)));
        if self.is_by_transaction() {
            let transactions = self.values.tags.places_in(&page.tx_tags);
            numbers.extend(transactions.into_iter().flat_map(|nth| page.events_of_transaction(nth)));
        }
        numbers.sort();
        numbers.dedup();
        numbers
    }

    pub fn is_by_transaction(&self) -> bool {
        self.places.contains(&Place::TxHash)
    }

    /// The ranks of the events that may pass by anything but their transaction. `None` if the page is damaged.
    pub fn ranks(&self, chunks: &Chunks<'_>, page: &Outline) -> Option<Vec<u32>> {
        let mut ranks = Vec::new();
        for place in &self.places {
            ranks.extend(match place {
                Place::TxHash => continue,
                Place::Contract => self.contract_tags().uses_in(&page.contracts),
                Place::Address => self.ranks_by_address(chunks, page)?,
                Place::Shape => self.ranks_by_shape(chunks, page)?,
            });
        }
        Some(ranks)
    }

    fn ranks_by_address(&self, chunks: &Chunks<'_>, page: &Outline) -> Option<Vec<u32>> {
        if self.values.words.len() > MANY_VALUES {
            return Some(Vec::from_iter(0..page.cut.events));
        }
        let uses = match &page.sparse {
            Some(all) => all.uses_of(&self.values.tags.places_in_stored(chunks.fixed(ADDRESS_TAGS).ok()?))?,
            None => self.values.tags.uses_in(&page.addresses),
        };
        let is_idle = |rank: u32| {
            let (decoder, nth) = self.by_name.as_ref().zip(rank.checked_sub(page.cut.transfers))?;
            let shape = &page.layouts[page.other_shapes[nth as usize] as usize].shape;
            decoder.decodes_all(shape).filter(|_| shape.topics > 0 && is_harmless(&shape.topic0))
        };
        Some(
            uses.into_iter().map(|nth| page.rank_of_address(nth)).filter(|&rank| is_idle(rank) != Some(true)).collect(),
        )
    }

    fn ranks_by_shape(&self, chunks: &Chunks<'_>, page: &Outline) -> Option<Vec<u32>> {
        let wanted = Vec::from_iter(page.layouts.iter().map(|layout| u32::from(self.wants(&layout.shape))));
        if !wanted.contains(&1) {
            return Some(Vec::new());
        }
        let mut others = lanes::places(lanes::look_up(&wanted, &page.other_shapes).iter().map(|&it| it == 1));
        if self.by_name.is_some() {
            let runs = Vec::from_iter(others.iter().map(|&nth| page.words_of(page.cut.transfers + nth)[1].clone()));
            let numbers = page.numbers_in(chunks, &runs).ok()?;
            let mut forms = &numbers.forms[..];
            others.retain(|&nth| {
                let shape = &page.layouts[page.other_shapes[nth as usize] as usize].shape;
                let own =
                    forms.split_off(..page.words_of(page.cut.transfers + nth)[1].len()).expect("each run is there");
                self.values.contains(&shape.topic0) || shape.may_hide_a_name_in(own)
            });
        }
        let others = others.into_iter().map(|nth| page.cut.transfers + nth);
        Some((0..page.cut.transfers * wanted[0]).chain(others).collect())
    }

    /// Whether an event passes, once the page has its values.
    pub fn passes(&self, page: &Page, number: u32) -> bool {
        self.places.iter().any(|place| match place {
            Place::TxHash => self.values.contains(&page.tx_hashes[page.tx_of[number as usize] as usize]),
            Place::Contract => self.values.contains(page.contracts.get(number as usize)),
            Place::Address => page.addresses_of(number).any(|nth| self.values.contains(page.addresses.get(nth))),
            Place::Shape => self.wants(&page.layout(number).shape),
        })
    }
}
