//! Marks the movements that leave a balance below zero.

use crate::Movement;
use foldhash::HashMap;
use holdings_index::definition::Definition;

/// A contract may emit a transaction's events in any order. So a dip counts only if it lasts to the transaction's end.
///
/// `rows` are whole transactions, with their balances.
pub(super) fn mark(rows: &mut [Movement], subject: &Definition) {
    let in_one_transaction =
        |a: &Movement, b: &Movement| a.tx_index.is_some() && (a.block, a.tx_index) == (b.block, b.tx_index);
    // Only wallets that join or leave can have a negative amount.
    let is_below_zero = |row: &Movement| row.balance.is_negative() || row.amount.is_negative();
    for rows in rows.chunk_by_mut(in_one_transaction).filter(|rows| rows.iter().any(is_below_zero)) {
        let (block, is_carried) = (rows[0].block, rows[0].tx_index.is_none());
        if subject.has_zero_address(block.saturating_sub(is_carried.into()), block) {
            continue;
        }
        let at_end = HashMap::from_iter(rows.iter().map(|row| (row.asset(), is_below_zero(row))));
        rows.iter_mut().for_each(|row| row.label.negative = is_below_zero(row) && at_end[&row.asset()]);
    }
}
