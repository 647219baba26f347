//! Pairs one fund's rows with its movements, one to one, by hash and exact amount alone. That is what clears a saved break.
//!
//! It shares nothing with the matching and adds up no amounts, so no window, rounding or netting can loosen it, and nothing cancels.

use super::{Entry, Leg, Terms};
use crate::stop::checkpoint;
use corvid::{Address, Asset, B256};
use num_bigint::{BigInt, BigUint, Sign};
use std::collections::BTreeSet;

/// One wallet's part of a transaction in one asset, or the fund's.
type Part = (Asset, B256, Option<Address>);

#[derive(Debug, Default)]
pub struct Pairs {
    /// In order, those of the transactions whose rows are all paired, each with whether its movements are too.
    transactions: Vec<(Part, bool)>,
    /// Those with a row or a movement in the period that is in no pair.
    unpaired: BTreeSet<Asset>,
}

#[derive(Clone, Copy)]
enum Side<'a> {
    Booked(&'a Entry),
    Moved(&'a Leg),
}

/// All that a row and its movement share, apart from their sign.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Key<'a> {
    transaction: (Asset, Option<B256>),
    wallet: Option<Address>,
    is_inside: bool,
    size: &'a BigUint,
}

impl<'a> Side<'a> {
    fn amount(self) -> &'a BigInt {
        match self {
            Self::Booked(row) => &row.amount.0,
            Self::Moved(leg) => &leg.amount.0,
        }
    }

    fn key(self, terms: &Terms) -> Key<'a> {
        checkpoint();
        let (transaction, wallet, is_inside) = match self {
            Self::Booked(row) => ((row.asset, row.tx_hash), row.wallet, terms.overlaps(row.when)),
            Self::Moved(leg) => ((leg.asset, leg.tx_hash()), leg.wallet, terms.has(leg.block)),
        };
        Key { transaction, wallet, is_inside, size: self.amount().magnitude() }
    }
}

/// Whether a row is left over among sides of one key, and whether a movement is.
///
/// An internal transfer changes no balance. So it needs no row, but may have a receipt and a payment.
fn left_over(alike: &[Side]) -> (bool, bool) {
    let (mut spare_rows, mut internal) = ([0i64; 2], 0);
    for side in alike {
        let spare = &mut spare_rows[usize::from(side.amount().sign() == Sign::Minus)];
        match side {
            Side::Booked(_) => *spare += 1,
            Side::Moved(leg) if leg.is_internal() => internal += 1,
            Side::Moved(_) => *spare -= 1,
        }
    }
    let booked_internal = spare_rows[0].min(spare_rows[1]).clamp(0, internal);
    (spare_rows.iter().any(|&spare| spare > booked_internal), spare_rows.iter().any(|&spare| spare < 0))
}

impl Pairs {
    pub fn of(terms: &Terms, entries: &[Entry], legs: &[Leg]) -> Self {
        let mut sides = Vec::from_iter(entries.iter().map(Side::Booked).chain(legs.iter().map(Side::Moved)));
        sides.retain(|side| side.amount().sign() != Sign::NoSign);
        sides.sort_unstable_by_key(|side| side.key(terms));
        let mut pairs = Self::default();
        for sides in sides.chunk_by(|a, b| a.key(terms).transaction == b.key(terms).transaction) {
            match sides[0].key(terms).transaction {
                (asset, Some(hash)) => pairs.add(terms, (asset, hash), sides),
                // Nothing shows what a row with no hash stands for, or which row stands for a wallet that joins or leaves.
                (asset, None) => pairs.unpaired.extend(sides.iter().any(|it| it.key(terms).is_inside).then_some(asset)),
            }
        }
        pairs
    }

    /// `sides` are all of one transaction's, in order.
    fn add(&mut self, terms: &Terms, (asset, hash): (Asset, B256), sides: &[Side]) {
        let before = self.transactions.len();
        let mut is_witness = sides.iter().any(|side| matches!(side, Side::Booked(_)));
        for of_wallet in sides.chunk_by(|a, b| a.key(terms).wallet == b.key(terms).wallet) {
            let mut is_paired = true;
            for alike in of_wallet.chunk_by(|a, b| a.key(terms) == b.key(terms)) {
                let (has_row, has_movement) = left_over(alike);
                self.unpaired.extend(((has_row || has_movement) && alike[0].key(terms).is_inside).then_some(asset));
                is_witness &= !has_row;
                is_paired &= !has_movement;
            }
            self.transactions.push(((asset, hash, of_wallet[0].key(terms).wallet), is_paired));
        }
        if !is_witness {
            self.transactions.truncate(before);
        }
    }

    /// Whether a transaction's movements, in one wallet or else in all, each have their row, and no row with its hash is left.
    pub fn has_transaction(&self, asset: Asset, hash: B256, wallet: Option<Address>) -> bool {
        let rest = &self.transactions[self.transactions.partition_point(|it| it.0 < (asset, hash, wallet))..];
        let own = rest.iter().take_while(|(key, _)| (key.0, key.1) == (asset, hash) && wallet.or(key.2) == key.2);
        own.map(|(_, is_paired)| *is_paired).reduce(|a, b| a && b).unwrap_or(false)
    }

    /// Whether all of an asset's rows and movements in the period pair off.
    pub fn has_all(&self, asset: Asset) -> bool {
        !self.unpaired.contains(&asset)
    }
}
