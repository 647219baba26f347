//! Which legs an entry stands for, and the table by which one byte also gives the lengths of its numbers.

use super::Malformed;
use crate::{Leg, Role};
use corvid::{U256, token::Form};

/// A role in two bits, a form in three, and a flag for each leg.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Kind(pub u8);

/// A leg of the token. With [`ITEM`] too, as in ERC-721, its amount is the item's ID.
pub const TOKEN: u8 = 1 << 5;
pub const ITEM: u8 = 1 << 6;
/// A leg that names the account.
pub const NAMED: u8 = 1 << 7;

/// Plain ERC-20 transfers, and all other entries.
pub const STREAMS: usize = 2;

impl Kind {
    /// It has no token. Its form is the one after the last.
    pub const UNDECODED: Kind = Kind(Kind::naming(Form::Other).0 + (1 << 2));

    #[inline(always)]
    pub const fn new(form: Form, role: Role, legs: u8) -> Self {
        Self(role as u8 | (form as u8) << 2 | legs)
    }

    #[inline(always)]
    pub const fn naming(form: Form) -> Self {
        Self::new(form, Role::Named, NAMED)
    }

    /// For this leg alone.
    pub fn of(leg: &Leg) -> Self {
        match leg.item {
            Some(_) => Self::new(leg.form, leg.role, ITEM),
            None if leg.role == Role::Named && leg.amount.is_zero() => Self::naming(leg.form),
            None => Self::new(leg.form, leg.role, TOKEN),
        }
    }

    /// It refuses a byte that no writer makes.
    #[inline]
    pub fn checked(byte: u8) -> Result<Self, Malformed> {
        let is_valid = (byte >> 2 & 7 < Form::ALL.len() as u8 && byte >= TOKEN) || byte == Self::UNDECODED.0;
        super::require(is_valid).map(|()| Self(byte))
    }

    #[inline(always)]
    pub const fn has(self, legs: u8) -> bool {
        self.0 & legs != 0
    }

    #[inline(always)]
    pub const fn role(self) -> Role {
        match self.0 & 3 {
            0 => Role::Received,
            1 => Role::Sent,
            2 => Role::ToSelf,
            _ => Role::Named,
        }
    }

    #[inline(always)]
    pub const fn form(self) -> Form {
        match self.0 >> 2 & 7 {
            0 => Form::Transfer,
            1 => Form::IndexedTransfer,
            2 => Form::Wrapping,
            3 => Form::MultiToken,
            _ => Form::Other,
        }
    }

    #[inline(always)]
    pub fn stream(self) -> usize {
        usize::from(self.0 & !3 != Self::new(Form::Transfer, Role::Received, TOKEN).0)
    }

    /// Gives the item, role and amount of each leg.
    #[inline(always)]
    pub fn expand(self, id: impl FnOnce() -> U256, amount: U256, mut take: impl FnMut(Option<U256>, Role, U256)) {
        if self.has(ITEM) {
            let id = id();
            take(Some(id), self.role(), amount);
            if self.has(TOKEN) {
                take(None, self.role(), id);
            }
        } else if self.has(TOKEN) {
            take(None, self.role(), amount);
        }
        if self.has(NAMED) {
            take(None, Role::Named, U256::ZERO);
        }
    }
}

/// A kind, with the bytes of an item's ID and of an amount.
#[derive(Clone, Copy)]
#[repr(align(4))]
pub struct Layout {
    pub kind: Kind,
    pub id: u8,
    pub amount: u8,
}

/// The code of a layout that the table lacks.
pub const UNUSUAL: u8 = 0;

/// The layout of each code. Stored runs depend on the order.
pub static LAYOUTS: [Layout; 256] = {
    use {Form::*, Role::*};
    const SIDES: &[Role] = &[Received, Sent];
    const IDS: &[u8] = &[0, 1, 2, 3, 4, 5, 32];
    /// A form and its legs, with the roles, the lengths of IDs, and the least and greatest lengths of amounts.
    type Group = (Form, u8, &'static [Role], &'static [u8], u8, u8);
    let groups: [Group; _] = [
        (Transfer, TOKEN, SIDES, &[0], 0, 32),
        (Transfer, TOKEN, &[ToSelf], &[0], 0, 12),
        (Wrapping, TOKEN, SIDES, &[0], 1, 10),
        (Wrapping, TOKEN | NAMED, SIDES, &[0], 1, 10),
        (IndexedTransfer, TOKEN | ITEM | NAMED, &[Received, Sent, ToSelf], IDS, 0, 0),
        (IndexedTransfer, TOKEN | NAMED, SIDES, &[0], 1, 3),
        (MultiToken, ITEM, SIDES, &[1, 2, 3, 4, 32], 1, 4),
        (MultiToken, ITEM | NAMED, SIDES, &[1, 2, 3, 4, 32], 1, 4),
        (MultiToken, ITEM, &[ToSelf], &[1, 2, 3, 32], 1, 1),
        (MultiToken, ITEM | NAMED, &[ToSelf], &[1, 2, 3, 32], 1, 1),
        (IndexedTransfer, NAMED, &[Named], &[0], 0, 0),
        (Wrapping, NAMED, &[Named], &[0], 0, 0),
        (MultiToken, NAMED, &[Named], &[0], 0, 0),
        (Other, NAMED, &[Named], &[0], 0, 0),
    ];
    let (mut layouts, mut code, mut group) = ([Layout { kind: Kind::UNDECODED, id: 0, amount: 0 }; 256], 1, 0);
    while group < groups.len() {
        let (form, legs, roles, ids, least, most) = groups[group];
        let (amounts, mut nth) = ((most - least) as usize + 1, 0);
        while nth < roles.len() * ids.len() * amounts {
            let kind = Kind::new(form, roles[nth / amounts / ids.len()], legs);
            layouts[code] = Layout { kind, id: ids[nth / amounts % ids.len()], amount: least + (nth % amounts) as u8 };
            (code, nth) = (code + 1, nth + 1);
        }
        group += 1;
    }
    assert!(code < 256, "the codes that are left are of undecoded events");
    layouts
};

/// By kind and the two lengths. Only a few of its cache lines are ever used.
static CODES: [[[u8; 33]; 33]; 256] = {
    let (mut codes, mut code) = ([[[UNUSUAL; 33]; 33]; 256], 1);
    while code < 256 {
        let Layout { kind, id, amount } = LAYOUTS[code];
        codes[kind.0 as usize][id as usize][amount as usize] = code as u8;
        code += 1;
    }
    codes
};

impl Layout {
    #[inline(always)]
    pub fn code(self) -> u8 {
        CODES[usize::from(self.kind.0)][usize::from(self.id)][usize::from(self.amount)]
    }
}
