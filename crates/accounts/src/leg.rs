//! What one event means to one address.

use crate::{Amount, Family};
use corvid::{Address, Position, U256, token::Form};
use itertools::Itertools;
use segment::Transfers;
use std::hash::Hash;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    Received,
    Sent,
    /// It is both the sender and the recipient.
    ToSelf,
    /// The event names it, and is irregular or undecoded. That counts towards a warning, and moves nothing.
    Named,
}

/// It does not depend on the token's rule, or on any fund. The two sides of a transfer have the same position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Leg {
    pub position: Position,
    /// The zero address for an undecoded event, since answers give only their total.
    pub token: Address,
    /// The ID of an ERC-721 or ERC-1155 item.
    pub item: Option<U256>,
    pub form: Form,
    pub role: Role,
    /// Zero for an ERC-721 item, whose measure is the number of legs.
    pub amount: U256,
}

/// The sum of some legs that differ only in position and amount. A difference of two sums may be negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Total {
    pub token: Address,
    pub item: Option<U256>,
    pub form: Form,
    pub role: Role,
    pub amount: Amount,
    pub count: i64,
}

/// Gives each leg of one family with its account, in no order. This defines the index: audits compare runs with it.
#[inline]
pub fn each_leg(transfers: &Transfers, family: Family, mut take: impl FnMut(&Address, &Leg)) {
    let named =
        |position, token, form| Leg { position, token, item: None, form, role: Role::Named, amount: U256::ZERO };
    if let Family::Undecoded(_) = family {
        for event in &transfers.undecoded {
            let leg = named(event.position, Address::ZERO, Form::Other);
            each_distinct(&event.parties, |party| party.iter().for_each(|party| take(party, &leg)));
        }
        return;
    }
    for row in &transfers.rows {
        let leg =
            Leg { amount: row.amount, ..named(row.position, transfers.contracts[row.token as usize], Form::Transfer) };
        both_sides([row.sender, row.recipient].map(|id| &transfers.accounts[id as usize]), leg, &mut take);
    }
    for event in &transfers.irregular {
        let leg = named(event.position, event.contract, event.form);
        each_distinct(&transfers.names[event.names.clone()], |name| take(name, &leg));
        let Some((sender, recipient, amount)) = &event.movement else { continue };
        if event.form != Form::MultiToken {
            both_sides([sender, recipient], Leg { amount: *amount, ..leg }, &mut take);
        }
        for item in &transfers.items[event.items.clone()] {
            both_sides([sender, recipient], Leg { item: Some(item.id), amount: item.amount, ..leg }, &mut take);
        }
    }
}

/// Gives each value once. There are seldom more than three.
#[inline(always)]
pub(crate) fn each_distinct<T: Eq + Hash>(values: &[T], mut take: impl FnMut(&T)) {
    if values.len() > 16 {
        return values.iter().unique().for_each(take);
    }
    for (nth, value) in values.iter().enumerate() {
        if !values[..nth].contains(value) {
            take(value);
        }
    }
}

#[inline(always)]
fn both_sides([sender, recipient]: [&Address; 2], leg: Leg, take: &mut impl FnMut(&Address, &Leg)) {
    if sender == recipient {
        return take(sender, &Leg { role: Role::ToSelf, ..leg });
    }
    take(sender, &Leg { role: Role::Sent, ..leg });
    take(recipient, &Leg { role: Role::Received, ..leg });
}
