//! Where a page's events stand in their blocks and transactions.

use crate::pages::Cut;
use corvid::Height;

/// An emitting transaction.
#[derive(Clone, Copy)]
pub(super) struct Transaction {
    pub block: Height,
    pub index: u32,
    pub first_event: u32,
    pub events: u32,
}

/// Where each block's events start, and then where the last one's end.
pub fn borders(cut: Cut, tx_count: &[u32], mut tx_events: &[u32]) -> Option<Vec<u32>> {
    let (mut borders, mut end) = (vec![0], 0u64);
    for &count in tx_count {
        end = tx_events.split_off(..count as usize)?.iter().fold(end, |end, &events| end.wrapping_add(events.into()));
        borders.push(u32::try_from(end).ok()?);
    }
    (tx_events.is_empty() && (tx_count.len() as u64, end) == (cut.span.len(), cut.events.into())).then_some(borders)
}

/// The [`borders`], the emitting transactions, and each event's place among those.
///
/// Half of all transactions are silent, so no branch asks which.
pub(super) fn transactions(
    cut: Cut,
    tx_count: &[u32],
    mut tx_events: &[u32],
) -> Option<(Vec<u32>, Vec<Transaction>, Vec<u32>)> {
    let borders = borders(cut, tx_count, tx_events)?;
    let most = tx_events.len().min(cut.events as usize) + 1;
    let mut transactions = vec![Transaction { block: 0, index: 0, first_event: 0, events: 0 }; most];
    let mut tx_of = vec![0; cut.events as usize + 1];
    let (mut len, mut first_event) = (0u32, 0u32);
    for (block, &count) in cut.span.heights().zip(tx_count) {
        for (index, &events) in tx_events.split_off(..count as usize)?.iter().enumerate() {
            transactions[len as usize] = Transaction { block, index: index as u32, first_event, events };
            tx_of[first_event as usize] = (first_event > 0).into();
            (len, first_event) = (len.wrapping_add((events > 0).into()), first_event.wrapping_add(events));
        }
    }
    transactions.truncate(len as usize);
    tx_of.pop();
    tx_of.iter_mut().fold(0, |before, tx| {
        *tx = u32::wrapping_add(before, *tx);
        *tx
    });
    Some((borders, transactions, tx_of))
}
