//! Finds the wallets behind the rows that are no transfers.

use crate::answer::Carriers;
use crate::parts::Asked;
use crate::{HoldingsError, Movement, MovementKind};
use corvid::{Address, Height, Span};
use holdings_index::definition::{Definition, end_of};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A whole fund may join at one block, and each of its tokens then has a row.
const MOST_NAMED: usize = 10;

/// Those of each such row's block and kind, in order.
pub(super) fn of(rows: &[Movement], definition: &Definition) -> BTreeMap<(Height, MovementKind), Vec<Address>> {
    let carried = rows.iter().filter(|row| row.tx_hash.is_none());
    let mut found = BTreeMap::from_iter(carried.map(|row| ((row.block, row.kind), Vec::new())));
    if found.is_empty() {
        return found;
    }
    for stake in definition.stakes.iter() {
        for edge in [(stake.from_block, MovementKind::Joined), (end_of(stake), MovementKind::Left)] {
            found.get_mut(&edge).into_iter().for_each(|wallets| wallets.push(stake.wallet));
        }
    }
    found
}

pub(super) fn name(rows: &mut [Movement], definition: &Definition) {
    let found = of(rows, definition);
    for row in rows.iter_mut().filter(|row| row.tx_hash.is_none()) {
        let all = &found[&(row.block, row.kind)];
        let wallets = all[..all.len().min(MOST_NAMED)].to_vec();
        row.carriers = Some(Carriers { wallets, wallet_count: all.len() as _ }.into());
    }
}

/// The subject at the span's last block. It has only the wallets that join or leave in the span, unless those are most of a fund that
/// may have stored sums.
pub(super) async fn asked(whole: &Asked, span: Span) -> Result<Asked, HoldingsError> {
    let (asked, carriers) = (whole.at(span.last()), whole.definition.carriers(span));
    match carriers.stakes.len() * 2 <= asked.definition.stakes.len() {
        true => asked.service.asked_of(&asked.as_of, Arc::new(carriers)).await,
        false => Ok(asked),
    }
}
