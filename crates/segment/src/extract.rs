//! Takes from each page what the indexes are made of, while it is in the cache.
//!
//! It goes by the page's dictionaries and shapes, and puts together only the few events of which those do not tell enough.

use crate::decode::{Code, types::address};
use crate::events::{Layout, Page, Unpacked};
use crate::{Damage, Key, PageKeys, Shape, Transfers, lanes};
use corvid::body::{Event, MAX_TOPICS};
use corvid::token::Form;
use corvid::{Address, Prefetches, word};
use foldhash::HashMap;

pub struct Extract {
    pub transfers: Transfers,
    /// One for each page.
    pub keys: Vec<PageKeys>,
    /// Of the open page, first those of its addresses.
    fingerprints: Vec<u64>,
    /// Its [`PageKeys::parties`], if those are wanted.
    parties: Option<Vec<u64>>,
    traits: HashMap<Shape, Traits>,
    room: Unpacked,
}

/// What holds for all events of one shape.
#[derive(Clone, Copy, Default)]
struct Traits {
    /// It is neither a transfer nor harmless.
    is_irregular: bool,
    is_wrapping: bool,
    /// Its last topic is stored as a number, and may yet be a small address.
    has_number_for_topic: bool,
    /// It is irregular, and only the whole event tells which addresses it names.
    hides_names: bool,
}

impl Traits {
    fn new(&Layout { shape, is_transfer, .. }: &Layout, event: &Event<'_>) -> Self {
        let form = event.form();
        let irregular = form.filter(|_| !is_transfer);
        Self {
            is_irregular: irregular.is_some(),
            is_wrapping: form == Some(Form::Wrapping),
            has_number_for_topic: usize::from(shape.topics) == MAX_TOPICS && shape.addresses & 0b100 == 0,
            hides_names: irregular.is_some() && shape.may_hide_a_name(),
        }
    }

    /// Whether the shape does not tell which addresses its events name.
    fn is_special(&self) -> bool {
        self.has_number_for_topic | self.hides_names
    }
}

impl Extract {
    /// Makes room for `events` typical events.
    pub fn new(events: usize) -> Self {
        let (keys, fingerprints, traits, room) = Default::default();
        Self { transfers: Transfers::with_room(events), keys, fingerprints, parties: None, traits, room }
    }

    /// For an audit.
    pub fn with_parties(self) -> Self {
        Self { parties: Some(Vec::new()), ..self }
    }

    /// Opens a page that was read whole, and lists the memory that [`Extract::page`] will write to.
    pub fn open(&mut self, page: &Page, prefetches: &mut Prefetches) {
        let (addresses, contracts) = (&page.addresses.entries, &page.contracts);
        let mut is_key = vec![false; addresses.len()];
        page.addresses.ids[2 * page.cut.transfers as usize..].iter().for_each(|&entry| is_key[entry as usize] = true);
        let keys = lanes::places(is_key.iter().copied());
        let fingerprint = |entry: u32| Key::Address((&addresses[entry as usize]).into()).fingerprint();
        self.fingerprints = Vec::with_capacity((keys.len() + contracts.entries.len() + page.tx_hashes.len()) * 9 / 8);
        self.fingerprints.extend(keys.iter().copied().map(fingerprint));
        self.fingerprints.extend((page.cut.transfers > 0).then(|| Key::Transfers.fingerprint()));
        if let Some(parties) = &mut self.parties {
            parties.extend(lanes::places(is_key.iter().map(|&it| !it)).into_iter().map(fingerprint));
        }
        prefetches.add(self.fingerprints.spare_capacity_mut().iter().step_by(8));
    }

    /// Takes the open page. `outcomes` has a code for each event, or none.
    pub fn page(&mut self, page: &Page, outcomes: &[Code]) -> Result<(), Damage> {
        let is_skipped = |number: u32| outcomes.get(number as usize).is_some_and(|code| code.is_skip());
        let (traits, shapes) = (&self.traits(page)?[..], &page.shapes[..]);
        let traits_of = move |number: u32| &traits[shapes[number as usize] as usize];
        let is_special = lanes::look_up(&Vec::from_iter(traits.iter().map(|it| u32::from(it.is_special()))), shapes);
        let mut strays = self.strays(page, &lanes::places(is_special.iter().map(|&it| it != 0)), traits_of)?;
        let mut fingerprints = std::mem::take(&mut self.fingerprints);

        self.transfers.add_all_rows(page);
        let others = page.pick(0..page.cut.events, |number| traits_of(number).is_irregular | is_skipped(number));
        let first = self.transfers.irregular.len();
        for (&number, event) in others.iter().zip(page.events(&others, &mut self.room)?) {
            self.transfers.add_other(page, number, &event, is_skipped(number));
        }
        self.transfers.mute_echoes(first);

        fingerprints.extend(page.contracts.entries.iter().map(|it| Key::Contract(it.into()).fingerprint()));
        fingerprints.extend(page.tx_hashes.iter().map(|it| Key::Transaction(it.into()).fingerprint()));
        // A wrapped token's mints and burns do not name the zero address.
        strays.extend(traits.iter().any(|it| it.is_wrapping).then(|| Key::Address(Address::ZERO).fingerprint()));
        strays.sort_unstable();
        strays.dedup();
        fingerprints.extend(strays);
        let parties = self.parties.as_mut().map(std::mem::take).unwrap_or_default();
        self.keys.push(PageKeys { span: page.cut.span, fingerprints, parties });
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

    /// The fingerprints of the addresses that are keys of the page though they may be in no dictionary.
    ///
    /// `special` has at least the events with a number for a topic, or that hide names.
    fn strays<'a>(
        &mut self,
        page: &Page,
        special: &[u32],
        traits_of: impl Fn(u32) -> &'a Traits,
    ) -> Result<Vec<u64>, Damage> {
        let mut strays = Vec::with_capacity(2 * special.len());
        let mut add = |name: &[u8; 20]| strays.push(Key::Address(name.into()).fingerprint());
        // Even a harmless event counts against the addresses in its topics while it is undecoded.
        for number in page.pick(special.iter().copied(), |number| traits_of(number).has_number_for_topic) {
            let before = (!page.layout(number).shape.addresses & 0b11).count_ones() as usize;
            address(&page.number(page.start(number).1 + before)).inspect(|name| add(name));
        }
        // Any other names each number that is as large as an address, a transfer's amount too.
        for nth in lanes::places(page.numbers.forms.iter().map(|&form| word::can_hold_name(form))) {
            if let Some(name) = address(&page.number(nth as usize)).filter(|name| name[..8] != [0; 8])
                && (nth < page.cut.transfers || traits_of(page.event_of_number(nth)).is_irregular)
            {
                add(name);
            }
        }
        let hiding = page.pick(special.iter().copied(), |number| traits_of(number).hides_names);
        for event in page.events(&hiding, &mut self.room)? {
            event.names().for_each(&mut add);
        }
        Ok(strays)
    }
}
