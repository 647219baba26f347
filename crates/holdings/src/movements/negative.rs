//! Marks the movements that leave a balance below zero.

use super::carriers;
use crate::parts::Asked;
use crate::{HoldingsError, Movement};
use corvid::Span;
use foldhash::HashMap;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use holdings_index::definition::Definition;
use itertools::Itertools;

/// The blocks whose wallets are judged at once.
const EDGES_AT_ONCE: usize = 8;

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

/// A row of wallets that join or leave together is their sum, which may hide that one of them is below zero.
pub(super) async fn mark_hidden(rows: &mut [Movement], asked: &Asked) -> Result<(), HoldingsError> {
    let mut carriers = carriers::of(rows, &asked.definition);
    let same = rows.chunk_by_mut(|a, b| (a.block, a.kind) == (b.block, b.kind));
    let sums = same.filter_map(|rows| {
        let (block, wallets) = (rows[0].block, carriers.remove(&(rows[0].block, rows[0].kind))?);
        (wallets.len() > 1 || asked.definition.has_zero_address(block - 1, block)).then_some((rows, wallets))
    });
    let mark = async |(rows, wallets): (&mut [Movement], _)| {
        let tokens = rows.iter().map(|row| row.token).dedup().collect_vec();
        let asked = carriers::asked(asked, Span::single(rows[0].block)).await?;
        let overdrafts = asked.carried_overdrafts(wallets, &tokens).await?;
        rows.iter_mut().for_each(|row| row.label.negative |= overdrafts.contains(&row.asset()));
        Ok(())
    };
    let marks = sums.map(|sum| mark(sum).boxed()).collect_vec();
    stream::iter(marks).buffer_unordered(EDGES_AT_ONCE).try_collect().await
}
