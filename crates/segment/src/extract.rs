//! Takes from each page what the indexes are made of, while it is in the cache.
//!
//! It goes by the page's dictionaries and shapes, and puts together only the few events of which those do not tell enough.

use crate::decode::{Code, types::address};
use crate::events::{Addresses, Layout, Page, Unpacked};
use crate::scratch;
use crate::transfers::{Emission, Emissions, Signs};
use crate::{Damage, Key, PageKeys, Shape, Transfers, Watch, lanes};
use corvid::body::{Event, MAX_TOPICS};
use corvid::token::{Form, TRANSFER_BATCH, TRANSFER_SINGLE, batch_len};
use corvid::{Address, Prefetches, prefetch, word};
use fearless_simd::{Level, dispatch};
use foldhash::HashMap;
use ledger::Contracts;
use std::sync::Arc;

/// Marks the events of which the shape does not tell enough.
const IS_SPECIAL: u32 = 1 << 8;

pub struct Extract {
    pub transfers: Transfers,
    /// One for each page.
    pub keys: Vec<PageKeys>,
    watching: Option<Watching>,
    /// Of the open page, first those of its addresses.
    fingerprints: Vec<u64>,
    traits: HashMap<Shape, Traits>,
    room: Unpacked,
}

struct Watching {
    watch: Arc<Watch>,
    /// By ID, the signs that earlier pages have shown.
    seen: Vec<Signs>,
}

/// What holds for all events of one shape.
#[derive(Clone, Copy, Default)]
struct Traits {
    signs: Signs,
    /// It is neither a transfer nor harmless.
    is_irregular: bool,
    is_wrapping: bool,
    /// Its last topic is stored as a number, and may yet be a small address.
    has_number_for_topic: bool,
    /// It is irregular, and only the whole event tells which addresses it names.
    hides_names: bool,
    /// It has a signature of ERC-1155. Its form, and so its signs, depend on its numbers.
    may_move_items: bool,
}

impl Traits {
    fn new(&Layout { shape, is_transfer, .. }: &Layout, event: &Event<'_>) -> Self {
        let form = event.form();
        let irregular = form.filter(|_| !is_transfer);
        Self {
            signs: Signs::new(form.is_some() && event.is_of_token(), irregular),
            is_irregular: irregular.is_some(),
            is_wrapping: form == Some(Form::Wrapping),
            has_number_for_topic: usize::from(shape.topics) == MAX_TOPICS && shape.addresses & 0b100 == 0,
            hides_names: irregular.is_some() && shape.may_hide_a_name(),
            may_move_items: [TRANSFER_SINGLE, TRANSFER_BATCH].contains(&shape.topic0),
        }
    }

    /// Its signs in the low byte, and [`IS_SPECIAL`].
    fn summary(&self) -> u32 {
        u32::from(self.signs.0)
            | (IS_SPECIAL * u32::from(self.has_number_for_topic | self.hides_names | self.may_move_items))
    }
}

impl Extract {
    /// Makes room for `events` typical events.
    pub fn new(events: usize) -> Self {
        let (keys, watching, fingerprints, traits, room) = Default::default();
        Self { transfers: Transfers::with_room(events), keys, watching, fingerprints, traits, room }
    }

    /// Keeps only the events that may name a watched address, and for all others what they show of their contracts.
    pub fn watching(watch: Arc<Watch>, events: usize) -> Self {
        let mut extract = Self::new(0);
        extract.transfers.emissions = Some(Emissions {
            listed: Vec::with_capacity(events / 4),
            unlisted: Vec::with_capacity(events / 8),
            contracts: Contracts::default(),
        });
        Self { watching: Some(Watching { watch, seen: Vec::new() }), ..extract }
    }

    /// The next pages have IDs of this dictionary, which includes that of the earlier ones.
    pub fn use_contracts(&mut self, contracts: &Contracts) {
        if let Some((watching, emissions)) = self.watching.as_mut().zip(self.transfers.emissions.as_mut())
            && emissions.contracts.len() < contracts.len()
        {
            watching.seen.resize(contracts.len() as usize, Signs::default());
            emissions.contracts = contracts.clone();
        }
    }

    /// Opens a page that was read whole, and lists what [`Extract::page`] will load from large tables.
    pub fn open(&mut self, page: &Page, prefetches: &mut Prefetches) {
        let (addresses, contracts) = (&page.addresses.entries, &page.contracts);
        self.fingerprints =
            Vec::with_capacity((addresses.len() + contracts.entries.len() + page.tx_hashes.len()) * 9 / 8);
        self.fingerprints.extend(addresses.iter().map(|it| Key::Address(it.into()).fingerprint()));
        prefetches.add(self.fingerprints.spare_capacity_mut().iter().step_by(8));
        if let Some(Watching { watch, seen }) = &self.watching {
            let watch = &**watch;
            prefetches.add(contracts.shared.iter().map(|&id| seen.get(id as usize).unwrap_or(&Signs(0))));
            prefetches.add(self.fingerprints.iter().map(|&it| watch.word_of(it)));
        }
    }

    /// Takes the open page. `outcomes` has a code for each event, or none.
    pub fn page(&mut self, page: &Page, outcomes: &[Code]) -> Result<(), Damage> {
        let is_skipped = |number: u32| outcomes.get(number as usize).is_some_and(|code| code.is_skip());
        let (traits, shapes) = (&self.traits(page)?[..], &page.shapes[..]);
        let traits_of = move |number: u32| &traits[shapes[number as usize] as usize];
        let summaries = lanes::look_up(&Vec::from_iter(traits.iter().map(Traits::summary)), shapes);
        let special = lanes::places(summaries.iter().map(|summary| summary & IS_SPECIAL != 0));
        let strays = self.strays(page, &special, traits_of)?;
        let mut fingerprints = std::mem::take(&mut self.fingerprints);

        let zero = Key::Address(Address::ZERO).fingerprint();
        let kept = match &mut self.watching {
            None => Vec::from_iter(0..page.cut.events),
            Some(Watching { watch, seen }) => {
                strays.iter().for_each(|&(name, _)| prefetch(watch.word_of(name)));
                let mut signs = Vec::from_iter(summaries.iter().map(|&summary| Signs(summary as u8)));
                let doubtful = page.pick(special.into_iter(), |number| traits_of(number).may_move_items);
                set_signs_of_items(page, doubtful, &mut signs, &mut self.room)?;
                signs.iter_mut().zip(outcomes).for_each(|(signs, code)| *signs = signs.with_undecoded(code.is_skip()));
                add_emissions(self.transfers.emissions.get_or_insert_default(), page, seen, signs);
                let mut is_watched = scratch::zeros(fingerprints.len());
                dispatch!(Level::new(), _ => watch.test_each(&fingerprints, &mut is_watched));
                let mut is_kept = events_with(page, &is_watched);
                let mut keep = |number: u32| is_kept[number as usize] = true;
                if watch.may_have(zero) {
                    page.others().iter().filter(|&&number| traits_of(number).is_wrapping).for_each(|&it| keep(it));
                }
                strays.iter().filter(|&&(name, _)| watch.may_have(name)).for_each(|&(_, number)| keep(number));
                lanes::places(is_kept.iter().copied())
            }
        };
        self.transfers.add_rows(page, kept.iter().copied());
        let others = page.pick(kept.into_iter(), |number| traits_of(number).is_irregular | is_skipped(number));
        let first = self.transfers.irregular.len();
        for (&number, event) in others.iter().zip(page.events(&others, &mut self.room)?) {
            self.transfers.add_other(page.position(number), &event, is_skipped(number));
        }
        self.transfers.mute_echoes(first);

        fingerprints.extend(page.contracts.entries.iter().map(|it| Key::Contract(it.into()).fingerprint()));
        fingerprints.extend(page.tx_hashes.iter().map(|it| Key::Transaction(it.into()).fingerprint()));
        let mut strays: Vec<u64> = strays.into_iter().map(|(name, _)| name).collect();
        // A wrapped token's mints and burns do not name the zero address.
        strays.extend(traits.iter().any(|it| it.is_wrapping).then_some(zero));
        strays.sort_unstable();
        strays.dedup();
        fingerprints.extend(strays);
        self.keys.push(PageKeys { span: page.cut.span, fingerprints });
        Ok(())
    }

    /// For each of the page's shapes. Those of a new one come from one of its events.
    fn traits(&mut self, page: &Page) -> Result<Vec<Traits>, Damage> {
        let mut traits = Vec::from_iter(page.layouts.iter().map(|layout| self.traits.get(&layout.shape).copied()));
        let mut is_new = Vec::from_iter(traits.iter().map(|it| u32::from(it.is_none())));
        if is_new.contains(&1) {
            let mut samples = lanes::places(lanes::look_up(&is_new, &page.shapes).iter().map(|&it| it == 1));
            samples.retain(|&number| std::mem::take(&mut is_new[page.shapes[number as usize] as usize]) == 1);
            for (&number, event) in samples.iter().zip(page.events(&samples, &mut self.room)?) {
                let own = Traits::new(page.layout(number), &event);
                traits[page.shapes[number as usize] as usize] = Some(own);
                self.traits.insert(page.layout(number).shape, own);
            }
        }
        Ok(traits.into_iter().map(Option::unwrap_or_default).collect())
    }

    /// The fingerprints of the addresses that are keys of the page though they may be in no dictionary, each with its event.
    ///
    /// `special` has at least the events with a number for a topic, or that hide names.
    fn strays<'a>(
        &mut self,
        page: &Page,
        special: &[u32],
        traits_of: impl Fn(u32) -> &'a Traits,
    ) -> Result<Vec<(u64, u32)>, Damage> {
        let mut strays = Vec::with_capacity(2 * special.len());
        let mut add = |name: &[u8; 20], number| strays.push((Key::Address(name.into()).fingerprint(), number));
        // Even a harmless event counts against the addresses in its topics while it is undecoded.
        for number in page.pick(special.iter().copied(), |number| traits_of(number).has_number_for_topic) {
            let before = (!page.layout(number).shape.addresses & 0b11).count_ones() as usize;
            address(&page.number(page.start(number).1 + before)).inspect(|name| add(name, number));
        }
        // Any other names each number that is as large as an address, a transfer's amount too.
        for nth in lanes::places(page.numbers.forms.iter().map(|&form| word::can_hold_name(form))) {
            if let Some(name) = address(&page.number(nth as usize)).filter(|name| name[..8] != [0; 8]) {
                let number = page.event_of_number(nth);
                if nth < page.cut.transfers || traits_of(number).is_irregular {
                    add(name, number);
                }
            }
        }
        let hiding = page.pick(special.iter().copied(), |number| traits_of(number).hides_names);
        for (&number, event) in hiding.iter().zip(page.events(&hiding, &mut self.room)?) {
            event.names().for_each(|name| add(name, number));
        }
        Ok(strays)
    }
}

/// Finds the form of each event with a signature of ERC-1155. A usual one is not unpacked for that.
fn set_signs_of_items(
    page: &Page,
    mut numbers: Vec<u32>,
    signs: &mut [Signs],
    room: &mut Unpacked,
) -> Result<(), Damage> {
    numbers.retain(|&number| {
        signs[number as usize] = Signs::new(true, Some(Form::MultiToken));
        let (shape, data) = (&page.layout(number).shape, page.numbers_of(number));
        let is_usual = (usize::from(shape.topics), shape.addresses, shape.data_len as usize)
            == (MAX_TOPICS, 0b111, word::WORD * data.len());
        let is_well_formed = || match shape.topic0 {
            TRANSFER_SINGLE => data.len() == 2,
            _ => batch_len(data.len(), |nth| page.number(data.start + nth)).is_some(),
        };
        !(is_usual && is_well_formed())
    });
    for (&number, event) in numbers.iter().zip(page.events(&numbers, room)?) {
        signs[number as usize] = Signs::new(true, event.form());
    }
    Ok(())
}

/// For each event, whether it has an address whose entry is flagged.
fn events_with(page: &Page, flags: &[bool]) -> Vec<bool> {
    let (transfers, mut found) = (page.transfers(), scratch::zeros(page.cut.events as usize));
    let (parties, later) = page.addresses.ids.split_at(2 * transfers.len());
    for (&number, &[sender, recipient]) in transfers.iter().zip(parties.as_chunks().0) {
        found[number as usize] = flags[sender as usize] | flags[recipient as usize];
    }
    // For each of the later addresses and then the end, how many before it are flagged.
    let before = lanes::sums_before(later.iter().map(|&id| flags[id as usize].into()));
    let mut through = before[later.len()];
    for &number in page.others().iter().rev() {
        let own = before[page.start(number).0.wrapping_sub(parties.len())];
        found[number as usize] = own != std::mem::replace(&mut through, own);
    }
    found
}

/// Adds each contract's first event with each sign, unless `by_id` has that from an earlier page.
fn add_emissions(emissions: &mut Emissions, page: &Page, by_id: &mut [Signs], mut signs: Vec<Signs>) {
    let Addresses { ids: places, entries, shared, .. } = &page.contracts;
    let mut seen = Vec::from_iter(shared.iter().map(|&id| *by_id.get(id as usize).unwrap_or(&Signs(0))));
    signs.iter_mut().zip(places).for_each(|(signs, &place)| *signs = seen[place as usize].add(*signs));
    for number in lanes::places(signs.iter().map(|&new| new != Signs::default())) {
        let (place, signs, block) =
            (places[number as usize] as usize, signs[number as usize], page.position(number).block);
        match by_id.get_mut(shared[place] as usize) {
            Some(known) => {
                // A page may have two entries for one contract.
                let signs = known.add(signs);
                if signs != Signs::default() {
                    emissions.listed.push(Emission { contract: shared[place], signs, block });
                }
            }
            None => emissions.unlisted.push(Emission { contract: entries[place].into(), signs, block }),
        }
    }
}
