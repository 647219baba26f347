//! Filters that go by a page's narrow columns, and so rule out the page or an event before any value is read.

use crate::Damage;
use crate::decode::types::{WORD, Word, address};
use crate::events::{ADDRESS_TAGS, CONTRACT_TAGS, CONTRACTS, SHAPE_LIST, TOKENS, TX_TAGS};
use crate::events::{Addresses, Layout, Needs, Page, Shape, tag};
use crate::keys::key_of;
use crate::pages::Chunks;
use crate::table::Source;
use foldhash::HashSet;
use ledger::Contracts;
use std::sync::Arc;

/// The most uses of addresses whose events are looked up one by one.
const FEW_USES: usize = 256;

/// A set of [tags](tag).
#[derive(Clone)]
struct Tags(Box<[u64; 1 << 10]>);

impl Tags {
    fn insert(&mut self, tag: u16) {
        self.0[usize::from(tag / 64)] |= 1 << (tag % 64);
    }

    #[inline(always)]
    fn has(&self, tag: u16) -> bool {
        self.0[usize::from(tag / 64)] >> (tag % 64) & 1 == 1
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
        let mut tags = Tags(Box::new([0; _]));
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
    /// Whether it passes the events that may name one of the values without its being stored as an address.
    is_by_name: bool,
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
        Some(Self { values: values.clone(), places, contract_tags: None, is_by_name: false })
    }

    pub fn of_names(addresses: &Arc<Words>) -> Option<Self> {
        let places = vec![Place::Address, Place::Shape];
        let sieve = Self { values: addresses.clone(), places, contract_tags: None, is_by_name: true };
        (!addresses.has_small_address).then_some(sieve)
    }

    /// Makes it ready for a segment whose IDs are those of `contracts`, and adds what it looks at to `needs`.
    pub fn prepare(&mut self, contracts: &Contracts, needs: &mut Needs) {
        for place in &self.places {
            match place {
                Place::TxHash => needs.tx_hash = true,
                Place::Address => needs.addresses = true,
                Place::Shape => needs.shape = true,
                Place::Contract => {
                    (needs.contract, needs.skips_shared) = (true, false);
                    let tags = self.contract_tags.insert(self.values.tags.clone());
                    let ids = self.values.words.iter().filter_map(|word| contracts.id_of(address(word)?.into()));
                    ids.for_each(|id| tags.insert(id as u16));
                }
            }
        }
    }

    fn may_want_contract(&self, tag: u16) -> bool {
        self.contract_tags.as_ref().is_none_or(|tags| tags.has(tag))
    }

    fn wants(&self, shape: &Shape) -> bool {
        if self.is_by_name { shape.may_hide_a_name() } else { self.values.contains(&shape.topic0) }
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
        let has_tag = |tags: &[[u8; 2]]| tags.iter().any(|&tag| self.values.tags.has(u16::from_le_bytes(tag)));
        for place in &self.places {
            if match place {
                Place::TxHash => has_tag(page.fixed(TX_TAGS)?),
                Place::Address => has_tag(page.fixed(ADDRESS_TAGS)?),
                Place::Contract => {
                    Addresses::of_contracts(page, only_transfers)?.tags.iter().any(|&tag| self.may_want_contract(tag))
                }
                Place::Shape if only_transfers => self.wants(&Shape::TRANSFER),
                Place::Shape => Layout::all(page)?.iter().any(|layout| self.wants(&layout.shape)),
            } {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For each event of a page in outline, whether it may pass.
    pub fn candidates(&self, page: &Page) -> Vec<bool> {
        fn add(passes: &mut [bool], ids: &[u32], flags: impl Iterator<Item = bool>) {
            let flags: Vec<bool> = flags.collect();
            passes.iter_mut().zip(ids).for_each(|(passes, &id)| *passes |= flags[id as usize]);
        }
        let (mut passes, has) = (vec![false; page.cut.events as usize], |&tag: &u16| self.values.tags.has(tag));
        let Page { contracts, addresses, .. } = page;
        for place in &self.places {
            match place {
                Place::TxHash => add(&mut passes, &page.tx_of, page.tx_tags.iter().map(has)),
                Place::Contract => {
                    add(&mut passes, &contracts.ids, contracts.tags.iter().map(|&it| self.may_want_contract(it)))
                }
                Place::Shape => add(&mut passes, &page.shapes, page.layouts.iter().map(|it| self.wants(&it.shape))),
                Place::Address => {
                    let flags: Vec<bool> = addresses.tags.iter().map(has).collect();
                    let uses =
                        page.pick(0..addresses.ids.len() as u32, |nth| flags[addresses.ids[nth as usize] as usize]);
                    if uses.len() <= FEW_USES {
                        uses.into_iter().for_each(|nth| passes[page.event_of_address(nth) as usize] = true);
                        continue;
                    }
                    for (number, passes) in (0..).zip(&mut passes) {
                        *passes |= addresses.ids[page.addresses_of(number)].iter().any(|&id| flags[id as usize]);
                    }
                }
            }
        }
        passes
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
