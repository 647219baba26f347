//! All that one wallet sent and received, from which its answers at any block follow.

use super::{Asset, LAST_TRANSFERS};
use crate::digest::Digest;
use crate::fingerprint::Fingerprint;
use crate::lists::{Columns, MOVEMENTS, PAGE_ROWS, Side, movement_digest};
use crate::rpc::Position;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One asset's part of a transfer, as one of its parties sees it.
pub(super) struct Leg {
    pub position: Position,
    pub asset: Asset,
    pub side: Side,
    pub amount: Fingerprint,
    /// Of the row in `transfers`. An item's has its ID too.
    pub row: Digest,
}

/// What has moved of one asset, from block 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Totals {
    inflow: Fingerprint,
    outflow: Fingerprint,
    internal: Fingerprint,
}

impl Totals {
    fn balance(self) -> Fingerprint {
        self.inflow - self.outflow
    }

    /// The last of `history` before a block.
    fn before(history: &[(u64, Self)], end: u64) -> Self {
        history[..history.partition_point(|(block, _)| *block < end)].last().map_or(Self::default(), |last| last.1)
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Wallet {
    /// In the order of an answer's rows, each asset's totals after each of its legs' blocks.
    assets: Vec<Vec<(u64, Totals)>>,
    /// In chain order, each with its block.
    movements: Vec<(u64, Digest)>,
    /// At the end of history.
    pub last_transfers: Digest,
}

impl Wallet {
    /// The legs of one event must be in its order.
    pub fn new(mut legs: Vec<Leg>) -> Self {
        legs.sort_by_key(|leg| leg.position);
        let last_transfers = legs.iter().rev().filter(|leg| leg.asset.id.is_none()).take(LAST_TRANSFERS);
        let last_transfers = last_transfers.map(|leg| leg.row).sum();
        let mut assets = BTreeMap::<_, Vec<_>>::new();
        let add = |Leg { position, asset, side, amount, row }| {
            let history = assets.entry(asset).or_insert_with(|| Vec::with_capacity(2));
            let mut totals = Totals::before(history, u64::MAX);
            let total = match side {
                Side::In => &mut totals.inflow,
                Side::Out => &mut totals.outflow,
                Side::Internal => &mut totals.internal,
            };
            *total = *total + amount;
            history.push((position.block, totals));
            (position.block, movement_digest(row, side, totals.balance()))
        };
        let movements = legs.into_iter().map(add).collect();
        Self { assets: assets.into_values().collect(), movements, last_transfers }
    }

    pub fn legs(&self) -> usize {
        self.movements.len()
    }

    /// Those that are not zero.
    pub fn balances(&self, block: u64) -> impl Iterator<Item = Fingerprint> {
        let all = self.assets.iter().map(move |history| Totals::before(history, block + 1).balance());
        all.filter(|&balance| balance != Fingerprint::default())
    }

    /// The first page of the statement of the blocks from `from` through `block`.
    pub fn statement(&self, from: u64, block: u64) -> Columns {
        let lines = self.assets.iter().map(|history| {
            let [opening, closing] = [from, block + 1].map(|end| Totals::before(history, end));
            Columns {
                opening: opening.balance(),
                inflow: closing.inflow - opening.inflow,
                outflow: closing.outflow - opening.outflow,
                internal: closing.internal - opening.internal,
                closing: closing.balance(),
            }
        });
        lines.filter(|line| *line != Columns::default()).take(PAGE_ROWS).sum()
    }

    /// The first movements of those blocks.
    pub fn movements(&self, from: u64, block: u64) -> Digest {
        let later = &self.movements[self.movements.partition_point(|(at, _)| *at < from)..];
        later.iter().take(MOVEMENTS).take_while(|(at, _)| *at <= block).map(|(_, row)| *row).sum()
    }
}
