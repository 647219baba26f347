//! Names the wallets behind the rows that are no transfers.

use crate::answer::Carriers;
use crate::{Movement, MovementKind};
use holdings_index::definition::{Definition, end_of};
use std::collections::BTreeMap;

/// A whole fund may join at one block, and each of its tokens then has a row.
const MOST_NAMED: usize = 10;

pub(super) fn name(rows: &mut [Movement], definition: &Definition) {
    let carried = Vec::from_iter(rows.iter_mut().filter(|row| row.tx_hash.is_none()));
    if carried.is_empty() {
        return;
    }
    let mut found = BTreeMap::from_iter(carried.iter().map(|row| ((row.block, row.kind), Carriers::default())));
    for stake in definition.stakes.iter() {
        for edge in [(stake.from_block, MovementKind::Joined), (end_of(stake), MovementKind::Left)] {
            let Some(carriers) = found.get_mut(&edge) else { continue };
            carriers.wallet_count += 1;
            if carriers.wallets.len() < MOST_NAMED {
                carriers.wallets.push(stake.wallet);
            }
        }
    }
    carried.into_iter().for_each(|row| row.carriers = Some(found[&(row.block, row.kind)].clone().into()));
}
