//! Takes from each page what the indexes are made of, while it is in the cache.
//!
//! It goes by the page's dictionaries and shapes, and puts together only the few events of which those do not tell enough.

use crate::decode::{Code, types::address};
use crate::events::{Addresses, Layout, Page, Unpacked};
use crate::transfers::{Emission, Emissions, Signs};
use crate::{Damage, Key, PageKeys, Transfers, Watch};
use corvid::Address;
use corvid::body::{Event, MAX_TOPICS};
use corvid::token::{Form, TRANSFER_BATCH, TRANSFER_SINGLE};
use ledger::Contracts;
use std::sync::Arc;

pub struct Extract {
    pub transfers: Transfers,
    /// One for each page.
    pub keys: Vec<PageKeys>,
    watching: Option<Watching>,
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
    is_transfer: bool,
    /// It is neither a transfer nor harmless.
    is_irregular: bool,
    /// It may name an address that is not stored as one, whatever its numbers.
    hides_names: bool,
    is_wrapping: bool,
    /// It has a signature of ERC-1155. Its form, and so its signs, depend on its numbers.
    may_move_items: bool,
}

impl Traits {
    fn new(layout: &Layout, event: &Event<'_>) -> Self {
        let (Layout { shape, is_transfer, .. }, form) = (*layout, event.form());
        let irregular = form.filter(|_| !is_transfer);
        let has_number_for_topic = usize::from(shape.topics) == MAX_TOPICS && shape.addresses & 0b100 == 0;
        Self {
            signs: Signs::new(form.is_some() && event.is_of_token(), irregular),
            is_transfer,
            is_irregular: irregular.is_some(),
            hides_names: has_number_for_topic || (form.is_some() && shape.may_hide_a_name()),
            is_wrapping: form == Some(Form::Wrapping),
            may_move_items: [TRANSFER_SINGLE, TRANSFER_BATCH].contains(&shape.topic0),
        }
    }
}

impl Extract {
    /// Makes room for `events` typical events.
    pub fn new(events: usize) -> Self {
        Self { transfers: Transfers::with_room(events), keys: Vec::new(), watching: None, room: Unpacked::default() }
    }

    /// Keeps only the events that may name a watched address, and for all others what they show of their contracts.
    pub fn watching(watch: Arc<Watch>, events: usize) -> Self {
        let mut extract = Self::new(events / 4);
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

    /// The page was read whole. `outcomes` has a code for each event, or none.
    pub fn page(&mut self, page: &Page, outcomes: &[Code]) -> Result<(), Damage> {
        let is_skipped = |number: u32| outcomes.get(number as usize).is_some_and(|code| code.is_skip());
        let traits = self.traits(page)?;
        let traits_of = |number: u32| traits[page.shapes[number as usize] as usize];
        let (addresses, contracts) = (&page.addresses.entries, &page.contracts.entries);
        let strays = self.strays(page, traits_of)?;
        let mut fingerprints =
            Vec::with_capacity(addresses.len() + contracts.len() + page.tx_hashes.len() + strays.len() + 1);
        fingerprints.extend(addresses.iter().map(|it| Key::Address(it.into()).fingerprint()));
        fingerprints.extend(contracts.iter().map(|it| Key::Contract(it.into()).fingerprint()));

        let zero = Key::Address(Address::ZERO).fingerprint();
        let kept = match &mut self.watching {
            None => Vec::from_iter(0..page.cut.events),
            Some(Watching { watch, seen }) => {
                let mut signs = Vec::from_iter((0..page.cut.events).map(|number| traits_of(number).signs));
                let doubtful = page.pick(0..page.cut.events, |number| traits_of(number).may_move_items);
                for (&number, event) in doubtful.iter().zip(page.events(&doubtful, &mut self.room)?) {
                    signs[number as usize] = Signs::new(true, event.form());
                }
                let signs = |number: u32| signs[number as usize].with_undecoded(is_skipped(number));
                add_emissions(self.transfers.emissions.get_or_insert_default(), page, seen, signs);
                let flags = watch.may_have_each(&fingerprints[..addresses.len()]);
                let before = running_count(page.addresses.ids.iter().map(|&id| flags[id as usize]));
                let wants_zero = watch.may_have(zero);
                let mut kept = page.pick(0..page.cut.events, |number| {
                    let own = page.addresses_of(number);
                    (before[own.start] != before[own.end]) | (wants_zero && traits_of(number).is_wrapping)
                });
                kept.extend(strays.iter().filter(|&&(name, _)| watch.may_have(name)).map(|&(_, number)| number));
                kept.sort();
                kept.dedup();
                kept
            }
        };
        self.transfers.add_rows(page, kept.iter().copied());
        let others = page.pick(kept.into_iter(), |number| traits_of(number).is_irregular | is_skipped(number));
        for (&number, event) in others.iter().zip(page.events(&others, &mut self.room)?) {
            self.transfers.add_other(page.position(number), &event, is_skipped(number));
        }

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

    /// For each of the page's shapes, from one of its events.
    fn traits(&mut self, page: &Page) -> Result<Vec<Traits>, Damage> {
        let mut samples = vec![u32::MAX; page.layouts.len()];
        page.shapes.iter().enumerate().for_each(|(number, &shape)| samples[shape as usize] = number as u32);
        samples.retain(|&number| number != u32::MAX);
        let mut traits = vec![Traits::default(); page.layouts.len()];
        for (&number, event) in samples.iter().zip(page.events(&samples, &mut self.room)?) {
            traits[page.shapes[number as usize] as usize] = Traits::new(page.layout(number), &event);
        }
        Ok(traits)
    }

    /// The fingerprints of the addresses that are keys of the page though they may be in no dictionary, each with its event.
    fn strays(&mut self, page: &Page, traits_of: impl Fn(u32) -> Traits) -> Result<Vec<(u64, u32)>, Damage> {
        let mut numbers = page.pick(0..page.cut.events, |number| traits_of(number).hides_names);
        numbers.extend(page.may_name_by_number().filter(|&number| {
            let Traits { is_transfer, is_irregular, .. } = traits_of(number);
            is_transfer | is_irregular
        }));
        numbers.sort();
        numbers.dedup();
        let mut strays = Vec::new();
        for (&number, event) in numbers.iter().zip(page.events(&numbers, &mut self.room)?) {
            let (traits, may_hide) = (traits_of(number), page.layout(number).shape.may_hide_a_name());
            let mut add = |name: &[u8; 20]| strays.push((Key::Address(name.into()).fingerprint(), number));
            let is_small = |name: &&[u8; 20]| name[..4] == [0; 4];
            if traits.is_transfer {
                // It names its amount, if that is as large as an address.
                event.names().skip(2).for_each(&mut add);
            } else if traits.is_irregular {
                event.names().filter(|name| may_hide || is_small(name)).for_each(&mut add);
            } else {
                // Even a harmless event counts against the addresses in its topics while it is undecoded.
                event.topics.get(MAX_TOPICS - 1).and_then(address).into_iter().for_each(&mut add);
            }
        }
        Ok(strays)
    }
}

/// For each flag and then the end, how many before it are set.
#[inline(always)]
fn running_count(flags: impl ExactSizeIterator<Item = bool>) -> Vec<u32> {
    let (mut counts, mut count) = (Vec::with_capacity(flags.len() + 1), 0u32);
    counts.push(0);
    counts.extend(flags.map(|flag| {
        count = count.wrapping_add(flag.into());
        count
    }));
    counts
}

/// Adds each contract's first event with each sign, unless `by_id` has that from an earlier page.
#[inline(always)]
fn add_emissions(emissions: &mut Emissions, page: &Page, by_id: &mut [Signs], signs: impl Fn(u32) -> Signs) {
    let Addresses { ids: places, entries, shared, .. } = &page.contracts;
    let mut seen = Vec::from_iter(shared.iter().map(|&id| *by_id.get(id as usize).unwrap_or(&Signs(0))));
    let (mut news, mut len) = (vec![(0, 0, Signs::default()); page.cut.events as usize], 0usize);
    for (number, &place) in (0..page.cut.events).zip(places) {
        let new = seen[place as usize].add(signs(number));
        news[len] = (number, place, new);
        len = len.wrapping_add((new != Signs::default()).into());
    }
    for &(number, place, signs) in &news[..len] {
        let (place, block) = (place as usize, page.position(number).block);
        match by_id.get_mut(shared[place] as usize) {
            Some(known) => {
                *known = seen[place];
                emissions.listed.push(Emission { contract: shared[place], signs, block });
            }
            None => emissions.unlisted.push(Emission { contract: entries[place].into(), signs, block }),
        }
    }
}
