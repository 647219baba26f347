//! What the index keeps of an event.
//!
//! A posting has two blocks: that of the event it comes from, and that from which it counts. They differ when a wallet
//! joins or leaves later. So a segment is indexed knowing nothing of earlier balances, and any spans can be summed in
//! any order. Nor does it know a token's rule: it keeps the event's form and both measures, and an answer picks.

use crate::Amount;
use accounts::Family;
use corvid::{Height, U256, token::Form};
use ledger::TokenRule;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    In,
    Out,
    /// Between two wallets that are both owned.
    Internal,
    /// Part of the balance that a wallet brings.
    Joined,
    /// Part of the balance that a wallet takes away.
    Left,
    /// A count of undecoded events. Its token is the zero address.
    Undecoded,
    /// A count of the contract's events that are no ERC-20 transfer and not harmless.
    Irregular,
}

impl Kind {
    pub const ALL: [Kind; 7] = {
        use Kind::*;
        [In, Out, Internal, Joined, Left, Undecoded, Irregular]
    };

    /// That of the counts of a family's events.
    pub fn counted_in(family: Family) -> Self {
        if family == Family::Balances { Kind::Irregular } else { Kind::Undecoded }
    }

    /// Whether it stands for a transfer, and so counts from its own block.
    pub fn is_transfer(self) -> bool {
        self <= Kind::Internal
    }

    /// Whether it only counts events, and has no part in a balance.
    pub fn is_count(self) -> bool {
        self >= Kind::Undecoded
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Posting {
    pub kind: Kind,
    pub form: Form,
    /// The event's block. In a sum, the first of them.
    pub source: Height,
    /// The first block at which it counts.
    pub effective: Height,
    pub amount: Amount,
    /// The number of events, each with the sign of its amount. It is the measure of a token that is not fungible.
    pub count: i64,
}

/// A posting of one ERC-721 or ERC-1155 item of a token, under the item's ID.
pub type ItemPosting = (U256, Posting);

impl Posting {
    pub fn one_event(kind: Kind, form: Form, source: Height, effective: Height) -> Self {
        Self { kind, form, source, effective, amount: Amount::ZERO, count: 1 }
    }

    /// What it adds to a balance, by amount and by count.
    #[inline]
    pub fn change(&self) -> (Amount, i64) {
        match self.kind {
            Kind::In | Kind::Joined => (self.amount, self.count),
            Kind::Out | Kind::Left => (-self.amount, -self.count),
            _ => (Amount::ZERO, 0),
        }
    }

    /// Its size in the unit of a token with this rule.
    #[inline]
    pub fn size_under(&self, rule: TokenRule) -> Amount {
        measure(rule, (self.amount, self.count))
    }

    /// What it adds to the balance of a token with this rule.
    #[inline]
    pub fn change_under(&self, rule: TokenRule) -> Amount {
        measure(rule, self.change())
    }

    /// An item's posting with its size as its amount. ERC-721 has no amounts, and each transfer moves one.
    #[inline]
    pub fn of_item(&self) -> Self {
        let rule = if self.form == Form::MultiToken { TokenRule::Standard } else { TokenRule::NonFungible };
        Self { amount: self.size_under(rule), ..*self }
    }

    #[inline]
    pub fn add(&mut self, other: &Posting) {
        self.amount += other.amount;
        self.count += other.count;
        self.source = self.source.min(other.source);
    }
}

#[inline]
fn measure(rule: TokenRule, (amount, count): (Amount, i64)) -> Amount {
    if rule == TokenRule::NonFungible { Amount::from_small(count.into()) } else { amount }
}
