//! The two sides, and the terms on which they are compared.

use super::Netting;
use crate::Amount;
use corvid::{Address, Asset, B256, Height, Millis};
use jiff::civil::Date;
use num_bigint::Sign;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use std::{fmt, str::FromStr};

pub const DAY_MS: Millis = 86_400_000;

/// No date in the books spans more, whatever the clocks do.
pub(super) const LONGEST_DAY_MS: Millis = 2 * DAY_MS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The period's first and last blocks, which decide where a movement belongs.
    pub from_block: Height,
    pub to_block: Height,
    /// The period's cut-offs, which decide where a row belongs. It has no first if it starts with the chain.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after_ms: Option<Millis>,
    pub at_ms: Millis,
    /// How many days may lie between a row with no hash and its movement.
    pub window_days: u16,
    /// If the user has stated it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub netting: Option<Netting>,
}

impl Terms {
    /// The times of the movements that a row with no hash is compared with.
    pub fn reach(&self) -> RangeInclusive<Millis> {
        let margin = self.window_ms() + DAY_MS;
        self.after_ms.unwrap_or(0).saturating_sub(margin)..=self.at_ms.saturating_add(margin)
    }

    /// The hashes that are looked for at any distance from the period.
    pub fn sought(&self, entries: &[Entry]) -> impl Iterator<Item = B256> {
        entries.iter().filter(|entry| self.overlaps(entry.when)).filter_map(|entry| entry.tx_hash)
    }

    /// Whether a hold on a wallet, which ends before `to_block`, covers the opening balances or a block of the period.
    pub fn meets(&self, from_block: Height, to_block: Option<Height>) -> bool {
        let first = from_block.max(self.from_block.saturating_sub(1));
        first <= self.to_block && to_block.is_none_or(|end| first < end)
    }

    pub(super) fn window_ms(&self) -> Millis {
        Millis::from(self.window_days) * DAY_MS
    }

    pub(super) fn has(&self, block: Height) -> bool {
        (self.from_block..=self.to_block).contains(&block)
    }

    pub(super) fn overlaps(&self, when: When) -> bool {
        Some(when.last) > self.after_ms && when.first <= self.at_ms
    }
}

/// The moments that a row's date may stand for: a day in the books' zone, or a minute or a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct When {
    pub first: Millis,
    pub last: Millis,
}

impl When {
    pub(super) fn widened(self, by: Millis) -> RangeInclusive<Millis> {
        self.first.saturating_sub(by)..=self.last.saturating_add(by)
    }
}

/// One row of the books. A certificate may list a million, so in JSON it is one short string.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Entry {
    pub line: u32,
    /// As the books have it.
    pub date: Date,
    pub when: When,
    pub tx_hash: Option<B256>,
    pub asset: Asset,
    /// If the row is compared with that wallet's movements, and not with the fund's.
    pub wallet: Option<Address>,
    /// Positive for what the fund received.
    pub amount: Amount,
}

impl Entry {
    /// In the order of a fund's entries. One line may have a receipt and then a payment.
    pub fn place(&self) -> impl Ord + use<> {
        (self.asset, self.wallet, self.line, self.amount.0.sign() == num_bigint::Sign::Minus)
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fn or_dash(value: &Option<impl fmt::Display>) -> &dyn fmt::Display {
            value.as_ref().map_or(&"-", |value| value)
        }
        let Self { line, date, when: When { first, last }, tx_hash, asset, wallet, amount } = self;
        let Asset { token, token_id } = asset;
        write!(f, "{line} {date} {first} {last} {} {token:#x} {} {amount}", or_dash(tx_hash), or_dash(token_id))?;
        wallet.iter().try_for_each(|wallet| write!(f, " {wallet:#x}"))
    }
}

impl Serialize for Entry {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl TryFrom<String> for Entry {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        fn unless_dash<T: FromStr>(text: &str) -> Option<Option<T>> {
            if text == "-" { Some(None) } else { text.parse().ok().map(Some) }
        }
        let read = || {
            let parts = Vec::from_iter(text.splitn(9, ' '));
            let (&[line, date, first, last, tx_hash, token, token_id, amount], wallet) = parts.split_first_chunk()?;
            let when = When { first: first.parse().ok()?, last: last.parse().ok()? };
            Some(Self {
                line: line.parse().ok()?,
                date: date.parse().ok().filter(|date: &Date| date.year() > 0)?,
                when: (when.last.checked_sub(when.first)? < LONGEST_DAY_MS).then_some(when)?,
                tx_hash: unless_dash(tx_hash)?,
                asset: Asset { token: token.parse().ok()?, token_id: unless_dash(token_id)? },
                wallet: wallet.first().map(|it| it.parse()).transpose().ok()?,
                amount: amount.parse().ok()?,
            })
        };
        read().ok_or("an entry is a line, a date, two times, a hash, a token, an ID, an amount and perhaps a wallet")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    In,
    Out,
    Internal,
    Joined,
    Left,
}

/// One movement of a fund, or of one of its wallets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leg {
    pub asset: Asset,
    /// If the fund is compared wallet by wallet. Only a wallet's transfer to itself is then internal.
    pub wallet: Option<Address>,
    pub block: Height,
    pub time: Millis,
    /// The transaction's index and hash, and the event's index. A wallet joins or leaves with none.
    pub event: Option<(u32, B256, u32)>,
    pub direction: Direction,
    /// What it adds to the fund's balance. An internal transfer has the amount that was moved.
    pub amount: Amount,
}

impl Leg {
    /// Whether it is a negative balance that joins or leaves.
    pub(super) fn carries_debt(&self) -> bool {
        matches!(
            (self.direction, self.amount.0.sign()),
            (Direction::Joined, Sign::Minus) | (Direction::Left, Sign::Plus)
        )
    }

    pub fn tx_hash(&self) -> Option<B256> {
        self.event.map(|event| event.1)
    }

    /// All that joins or leaves at one block counts as one.
    pub(super) fn transaction(&self) -> (Height, Option<u32>) {
        (self.block, self.event.map(|event| event.0))
    }

    pub(super) fn is_internal(&self) -> bool {
        self.direction == Direction::Internal
    }
}

/// By asset and wallet, and then in chain order, without those of zero. An internal transfer becomes a receipt and, next to it, a payment.
pub(super) fn in_order(mut legs: Vec<Leg>) -> Vec<Leg> {
    legs.retain(|leg| !leg.amount.is_zero());
    let place = |leg: &Leg| (leg.block, leg.event.map(|event| (event.0, event.2)), leg.direction);
    legs.sort_unstable_by(|a, b| {
        (a.asset, a.wallet)
            .cmp(&(b.asset, b.wallet))
            .then_with(|| (place(a), &a.amount.0).cmp(&(place(b), &b.amount.0)))
    });
    let both_sides = |leg: Leg| {
        let paid = leg.is_internal().then(|| Leg { amount: Amount(-&leg.amount.0), ..leg });
        std::iter::once(leg).chain(paid)
    };
    let mut all = Vec::with_capacity(legs.len() + legs.iter().filter(|leg| leg.is_internal()).count());
    all.extend(legs.into_iter().flat_map(both_sides));
    all
}
