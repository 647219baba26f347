//! The events of a segment that bear on balances, in the form that the index by account wants.

use crate::decode::types::{Word, address};
use crate::events::Page;
use corvid::body::{Event, MAX_TOPICS};
use corvid::echo::{ItemMove, echoes};
use corvid::{Address, Position, U256, token::Form};
use std::ops::Range;

/// Transfers whose addresses are dense IDs, so that an address is looked up about once for each page that has it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Transfers {
    /// The rows' tokens, in no order, and repeated for each page.
    pub contracts: Vec<Address>,
    /// The rows' senders and recipients, likewise.
    pub accounts: Vec<Address>,
    /// The ERC-20 transfers, in chain order.
    pub rows: Vec<Transfer>,
    /// The other events that are not harmless, in chain order.
    pub irregular: Vec<Irregular>,
    /// The addresses that those name, end to end.
    pub names: Vec<Address>,
    /// The items that they move, end to end.
    pub items: Vec<Item>,
    /// The events that the decoder skipped, in chain order. Unlike `rows`, they depend on its version.
    pub undecoded: Vec<Undecoded>,
    /// The ID that its page gave each of `contracts`, or [`INLINE`](crate::INLINE). It is only a hint, and may be missing.
    pub contract_ids: Vec<u32>,
    /// The same for each of `irregular`.
    pub irregular_ids: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub position: Position,
    /// An index into [`Transfers::contracts`].
    pub token: u32,
    /// An index into [`Transfers::accounts`], as is `recipient`.
    pub sender: u32,
    pub recipient: u32,
    pub amount: U256,
}

/// An event that enters a balance only under some rule for its token, or under none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Irregular {
    pub position: Position,
    pub contract: Address,
    pub form: Form,
    /// Whether it shows its contract to be a token.
    pub is_of_token: bool,
    /// Its sender, recipient and value, unless its form is [`Form::Other`]. In [`Form::MultiToken`] the value is zero.
    pub movement: Option<(Address, Address, U256)>,
    /// Its part of [`Transfers::names`].
    pub names: Range<usize>,
    /// Its part of [`Transfers::items`]. An [echo](corvid::echo) has none.
    pub items: Range<usize>,
}

/// What an event moves of one ERC-721 or ERC-1155 item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Item {
    pub id: U256,
    /// Zero in ERC-721, whose measure is the number of events.
    pub amount: U256,
}

/// An event that has no ABI or failed to decode.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Undecoded {
    pub position: Position,
    pub contract: Address,
    /// Those of its topics that are a well-padded address. An anonymous event's first may be. What looks like an ERC-20
    /// transfer has a party in its data, and that comes last.
    pub parties: [Option<Address>; MAX_TOPICS],
}

impl Transfers {
    /// Makes room for the share of `events` typical events.
    pub(crate) fn with_room(events: usize) -> Self {
        Self {
            contracts: Vec::with_capacity(events / 3),
            accounts: Vec::with_capacity(2 * events / 3),
            rows: Vec::with_capacity(events / 2),
            irregular: Vec::with_capacity(events / 5),
            names: Vec::with_capacity(events / 3),
            items: Vec::new(),
            undecoded: Vec::with_capacity(events / 8),
            contract_ids: Vec::with_capacity(events / 3),
            irregular_ids: Vec::with_capacity(events / 5),
        }
    }

    pub(crate) fn has_events(&self) -> bool {
        self.rows.len() + self.irregular.len() + self.undecoded.len() > 0
    }

    pub(crate) fn clear_events(&mut self) {
        let Self { contracts, accounts, rows, irregular, names, items, undecoded, contract_ids, irregular_ids } = self;
        [contract_ids, irregular_ids].into_iter().for_each(Vec::clear);
        [contracts, accounts, names].into_iter().for_each(Vec::clear);
        rows.clear();
        irregular.clear();
        items.clear();
        undecoded.clear();
    }

    /// Adds the ERC-20 transfers among these events of a page, which need not be unpacked. No address is hashed again.
    pub(crate) fn add_rows(&mut self, page: &Page, numbers: impl ExactSizeIterator<Item = u32>) {
        let numbers = page.pick(numbers, |number| page.layout(number).is_transfer);
        let mut contracts = Renumbering::new(&page.contracts.entries, &mut self.contracts, numbers.len());
        let mut accounts = Renumbering::new(&page.addresses.entries, &mut self.accounts, 2 * numbers.len());
        self.rows.extend(numbers.iter().map(|&number| {
            let (address, form) = page.start(number);
            let parties: &[u32; 2] = page.addresses.ids[address..].first_chunk().expect("a transfer has two");
            Transfer {
                position: page.position(number),
                token: contracts.id(page.contracts.ids[number as usize]),
                sender: accounts.id(parties[0]),
                recipient: accounts.id(parties[1]),
                amount: U256::from_be_bytes(page.number(form)),
            }
        }));
        self.contract_ids.extend(contracts.used().iter().map(|&entry| page.contracts.shared[entry as usize]));
        contracts.finish();
        accounts.finish();
    }

    /// The same for all of a page that was read whole. It keeps the page's dictionaries as they are.
    pub(crate) fn add_all_rows(&mut self, page: &Page) {
        let (numbers, amounts) = (page.transfers(), page.numbers.view());
        let (tokens, parties) = (&page.contracts.ids[..], &page.addresses.ids.as_chunks().0[..numbers.len()]);
        let (first_token, first_account) = (self.contracts.len() as u32, self.accounts.len() as u32);
        let (start, mut ends) = (self.rows.len(), [0u32; 2]);
        self.rows.extend(numbers.iter().zip(parties).enumerate().map(|(nth, (&number, &[sender, recipient]))| {
            Transfer {
                position: page.position(number),
                token: first_token.wrapping_add(tokens[number as usize]),
                sender: first_account.wrapping_add(sender),
                recipient: first_account.wrapping_add(recipient),
                amount: U256::from_be_bytes(amounts.get(nth)),
            }
        }));
        // Entries are numbered in order of first use, and transfers come first. So only the first of them are needed.
        for row in &self.rows[start..] {
            ends = [ends[0].max(row.token + 1), ends[1].max(row.sender.max(row.recipient) + 1)];
        }
        let [tokens, accounts] =
            [ends[0].saturating_sub(first_token), ends[1].saturating_sub(first_account)].map(|it| it as usize);
        self.contracts.extend(page.contracts.entries[..tokens].iter().map(Address::from));
        self.contract_ids.extend_from_slice(&page.contracts.shared[..tokens]);
        self.accounts.extend(page.addresses.entries[..accounts].iter().map(Address::from));
    }

    /// Adds an event that is skipped, or is no ERC-20 transfer.
    #[inline]
    pub(crate) fn add_other(&mut self, page: &Page, nth: u32, event: &Event<'_>, is_skipped: bool) {
        let (position, moved, start) = (page.position(nth), event.movement(), self.names.len());
        let form = moved.map_or_else(|| event.form(), |it| Some(it.form));
        if is_skipped {
            self.undecoded.push(Undecoded { position, contract: event.contract.into(), parties: parties(event, form) });
        }
        let Some(form) = form.filter(|&form| form != Form::Transfer) else { return };
        let (number, first_item) = (|word: &Word| U256::from_be_bytes(*word), self.items.len());
        let movement = if let Some(moved) = moved {
            let value = number(moved.value);
            self.items.extend((form == Form::IndexedTransfer).then_some(Item { id: value, amount: U256::ZERO }));
            Some((moved.sender.into(), moved.recipient.into(), value))
        } else {
            event.multi_transfer().map(|moved| {
                let items = moved.ids.iter().zip(moved.amounts);
                self.items.extend(items.map(|(id, amount)| Item { id: number(id), amount: number(amount) }));
                (moved.sender.into(), moved.recipient.into(), U256::ZERO)
            })
        };
        event.names().for_each(|name| self.names.push(name.into()));
        self.irregular_ids.push(page.contracts.shared[page.contracts.ids[nth as usize] as usize]);
        self.irregular.push(Irregular {
            position,
            contract: event.contract.into(),
            form,
            is_of_token: form != Form::Other || event.is_of_token(),
            movement,
            names: start..self.names.len(),
            items: first_item..self.items.len(),
        });
    }

    /// Takes the item from each echo among the irregular events from `first` on, which are of whole blocks.
    pub(crate) fn mute_echoes(&mut self, first: usize) {
        let transaction = |it: &Irregular| (it.position.block, it.position.tx_index);
        // Few transactions have an ERC-1155 event beside another.
        let is_mixed = |[a, b]: &[Irregular; 2]| {
            (transaction(a) == transaction(b)) & ((a.form == Form::MultiToken) != (b.form == Form::MultiToken))
        };
        let (all, mut end) = (&mut self.irregular[first..], 0);
        for nth in Vec::from_iter(all.array_windows().enumerate().filter(|it| is_mixed(it.1)).map(|it| it.0)) {
            if nth < end {
                continue;
            }
            let is_own = |it: &&Irregular| transaction(it) == transaction(&all[nth]);
            let start = nth - all[..nth].iter().rev().take_while(is_own).count();
            end = nth + all[nth..].iter().take_while(is_own).count();
            let events = &mut all[start..end];
            let (mut places, mut moves) = (Vec::new(), Vec::new());
            for (nth, &Irregular { contract: token, form, movement, ref items, .. }) in events.iter().enumerate() {
                let Some((sender, recipient, _)) = movement else { continue };
                for &Item { id, amount } in &self.items[items.clone()] {
                    let amount = (form == Form::MultiToken).then_some(amount);
                    places.push(nth);
                    moves.push(ItemMove { token, id, sender, recipient, amount });
                }
            }
            echoes(&moves).into_iter().for_each(|echo| events[places[echo]].items = 0..0);
        }
    }
}

/// See [`Undecoded::parties`].
#[inline]
pub(crate) fn parties(event: &Event<'_>, form: Option<Form>) -> [Option<Address>; MAX_TOPICS] {
    let mut parties = std::array::from_fn(|nth| event.topics.get(nth).and_then(address).map(Address::from));
    if form == Some(Form::Transfer) {
        parties[MAX_TOPICS - 1] = event.names().nth(2).map(Address::from);
    }
    parties
}

/// Appends to a list the entries of a page's dictionary that are used. Half are new, at random, so it has no branch.
struct Renumbering<'a> {
    entries: &'a [[u8; 20]],
    list: &'a mut Vec<Address>,
    /// For each entry, its place in the list.
    places: Vec<u32>,
    /// The first `len` are the entries to append.
    used: Vec<u32>,
    len: u32,
}

impl<'a> Renumbering<'a> {
    fn new(entries: &'a [[u8; 20]], list: &'a mut Vec<Address>, uses: usize) -> Self {
        Self { entries, list, places: vec![u32::MAX; entries.len()], used: vec![0; uses], len: 0 }
    }

    #[inline(always)]
    fn id(&mut self, old: u32) -> u32 {
        let (place, next) = (&mut self.places[old as usize], (self.list.len() as u32).wrapping_add(self.len));
        self.used[self.len as usize] = old;
        self.len = self.len.wrapping_add((*place == u32::MAX).into());
        *place = next.min(*place);
        *place
    }

    fn used(&self) -> &[u32] {
        &self.used[..self.len as usize]
    }

    fn finish(self) {
        self.list.extend(self.used[..self.len as usize].iter().map(|&id| Address::from(self.entries[id as usize])));
    }
}
