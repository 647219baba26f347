//! Pairs one fund's rows with its movements by hash and exact amount alone. That is what clears a saved break.
//!
//! It shares nothing with the matching, so no window, rounding or netting can loosen it.

use super::{Direction, Entry, Leg, Terms};
use crate::stop::checkpoint;
use corvid::{Address, Asset, B256};
use num_bigint::BigInt;
use std::collections::BTreeSet;

/// Rows with no hash share a key with the wallets that join and leave, since those have no transaction.
type Key = (Asset, Option<B256>, Option<Address>);

#[derive(Debug, Default)]
pub struct Pairs {
    /// In order, each with whether it has rows and they agree with its movements.
    transactions: Vec<(Key, bool)>,
    /// Those with a row or a movement in the period that does not pair off.
    unpaired: BTreeSet<Asset>,
}

#[derive(Clone, Copy)]
enum Side<'a> {
    Booked(&'a Entry),
    Moved(&'a Leg),
}

impl Side<'_> {
    fn key(&self) -> Key {
        checkpoint();
        match self {
            Self::Booked(row) => (row.asset, row.tx_hash, row.wallet),
            Self::Moved(leg) => (leg.asset, leg.tx_hash(), leg.wallet),
        }
    }

    fn is_inside(&self, terms: &Terms) -> bool {
        match self {
            Self::Booked(row) => terms.overlaps(row.when),
            Self::Moved(leg) => terms.has(leg.block),
        }
    }
}

/// Whether the rows add up to what was moved, and show no more coming in than did.
fn agree(sides: &[Side]) -> bool {
    let (mut net, mut received) = (BigInt::ZERO, BigInt::ZERO);
    for side in sides {
        match side {
            Side::Booked(Entry { amount, .. }) => {
                net += &amount.0;
                received += (&amount.0).max(&BigInt::ZERO);
            }
            Side::Moved(Leg { amount, direction, .. }) => {
                net -= if *direction == Direction::Internal { &BigInt::ZERO } else { &amount.0 };
                received -= (&amount.0).max(&BigInt::ZERO);
            }
        }
    }
    net == BigInt::ZERO && received <= BigInt::ZERO
}

impl Pairs {
    pub fn of(terms: &Terms, entries: &[Entry], legs: &[Leg]) -> Self {
        let rows = entries.iter().filter(|row| !row.amount.is_zero()).map(Side::Booked);
        let all = rows.chain(legs.iter().filter(|leg| !leg.amount.is_zero()).map(Side::Moved));
        let mut sides = Vec::from_iter(all.filter(|side| side.key().1.is_some() || side.is_inside(terms)));
        sides.sort_unstable_by_key(Side::key);
        let mut pairs = Self::default();
        for sides in sides.chunk_by(|a, b| a.key() == b.key()) {
            let (key, inside) = (sides[0].key(), sides.iter().filter(|side| side.is_inside(terms)).count());
            let agrees = (inside == 0 || inside == sides.len()) && agree(sides);
            pairs.unpaired.extend((inside > 0 && !agrees).then_some(key.0));
            let has_row = sides.iter().any(|side| matches!(side, Side::Booked(_)));
            if key.1.is_some() && (has_row || !agrees) {
                pairs.transactions.push((key, agrees));
            }
        }
        pairs
    }

    /// Whether a transaction is booked exactly, and on its side of the period's edges: in one wallet, or else in all.
    pub fn has_transaction(&self, asset: Asset, hash: B256, wallet: Option<Address>) -> bool {
        let rest = &self.transactions[self.transactions.partition_point(|it| it.0 < (asset, Some(hash), wallet))..];
        let is_own = |(key, _): &&(Key, bool)| (key.0, key.1) == (asset, Some(hash)) && wallet.or(key.2) == key.2;
        let mut own = rest.iter().take_while(is_own).peekable();
        own.peek().is_some() && own.all(|(_, agrees)| *agrees)
    }

    /// Whether all of an asset's rows and movements in the period pair off.
    pub fn has_all(&self, asset: Asset) -> bool {
        !self.unpaired.contains(&asset)
    }
}
