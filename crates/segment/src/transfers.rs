//! The events of a segment that bear on balances, in the form that the holdings index wants.

use crate::decode::types::{Word, address};
use crate::error::bad;
use crate::events::{ADDRESS, CONTRACT, Index};
use crate::pages::{Entries, File};
use crate::{Damage, Outcome};
use corvid::{Address, Position, U256, body::Event, token::Form};
use std::ops::Range;

/// Transfers whose addresses are dense IDs, so that each distinct address is looked up once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transfers {
    /// The rows' tokens, sorted and distinct.
    pub contracts: Vec<Address>,
    /// The rows' senders and recipients, sorted and distinct.
    pub accounts: Vec<Address>,
    /// The ERC-20 transfers, in chain order.
    pub rows: Vec<Transfer>,
    /// The other events that are not harmless, in chain order.
    pub irregular: Vec<Irregular>,
    /// The addresses that those name, end to end.
    pub names: Vec<Address>,
    /// The events that the decoder skipped, in chain order. Unlike `rows`, they depend on its version.
    pub undecoded: Vec<Undecoded>,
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
    /// Its sender, recipient and value, unless its form is [`Form::Other`].
    pub movement: Option<Box<(Address, Address, U256)>>,
    /// Its part of [`Transfers::names`].
    pub names: Range<usize>,
}

/// An event that has no ABI or failed to decode.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Undecoded {
    pub position: Position,
    pub contract: Address,
    /// Those of `topic1` to `topic3` that are a well-padded address.
    pub parties: [Option<Address>; 3],
}

/// Gathers [`Transfers`] under the IDs of the segment's dictionaries, so no address is hashed again.
pub(crate) struct Collector(Transfers);

impl Collector {
    pub fn new(rows: usize) -> Self {
        Self(Transfers { rows: Vec::with_capacity(rows), ..Transfers::default() })
    }

    /// Takes the event with this number in its page.
    #[inline]
    pub fn push(&mut self, index: &Index, number: u32, event: &Event<'_>, outcome: Outcome) -> Result<(), Damage> {
        if outcome == Outcome::TRANSFER {
            let (&[sender, recipient, ..], Ok(amount)) = (index.addresses(number), Word::try_from(event.data)) else {
                return Err(bad("transfers"));
            };
            let (position, token) = (index.position(number), index.contracts[number as usize]);
            self.0.rows.push(Transfer { position, token, sender, recipient, amount: U256::from_be_bytes(amount) });
            return Ok(());
        }
        if let Some(form) = event.form() {
            let (start, names) = (self.0.names.len(), &mut self.0.names);
            let movement =
                event.movement().map(|it| (it.sender.into(), it.recipient.into(), U256::from_be_bytes(*it.value)));
            names.extend(event.names().map(Address::from));
            self.0.irregular.push(Irregular {
                position: index.position(number),
                contract: event.contract.into(),
                form,
                is_of_token: event.is_of_token(),
                movement: movement.map(Box::new),
                names: start..names.len(),
            });
        }
        if !matches!(outcome, Outcome::Decoded(_)) {
            let parties = [1, 2, 3].map(|nth| event.topics.get(nth).and_then(address).map(Address::from));
            self.0.undecoded.push(Undecoded {
                position: index.position(number),
                contract: event.contract.into(),
                parties,
            });
        }
        Ok(())
    }

    /// `dictionaries` must have every address that the rows use at hand.
    pub fn finish(self, dictionaries: &File) -> Result<Transfers, Damage> {
        let mut found = self.0;
        let rows = &mut found.rows;
        if rows.is_empty() {
            return Ok(found);
        }
        let (contracts, tokens) = renumber(&dictionaries.entries(CONTRACT)?, rows.iter().map(|row| row.token))?;
        let (accounts, parties) =
            renumber(&dictionaries.entries(ADDRESS)?, rows.iter().flat_map(|row| [row.sender, row.recipient]))?;
        for row in rows {
            row.token = tokens[row.token as usize];
            (row.sender, row.recipient) = (parties[row.sender as usize], parties[row.recipient as usize]);
        }
        Ok(Transfers { contracts, accounts, ..found })
    }
}

/// The entries that are used, and for each old ID its place among them.
fn renumber(
    entries: &Entries<'_, 20>,
    mut used: impl Iterator<Item = u32>,
) -> Result<(Vec<Address>, Vec<u32>), Damage> {
    let mut places = vec![0; entries.len];
    used.try_for_each(|id| places.get_mut(id as usize).map(|place| *place = 1)).ok_or_else(|| bad("addresses"))?;
    // Half of the entries are used, at random, so the loop that picks them has no branch.
    let (mut ids, mut kept) = (vec![0; entries.len], 0);
    for (id, place) in (0..).zip(&mut places) {
        ids[kept as usize] = id;
        kept += std::mem::replace(place, kept);
    }
    let mut addresses = Vec::with_capacity(kept as usize);
    for &id in &ids[..kept as usize] {
        addresses.push(entries.get(id).ok_or_else(|| bad("addresses"))?.into());
    }
    Ok((addresses, places))
}
