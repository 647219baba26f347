//! Where a page's events stand in their blocks and transactions.

use super::{TX_COUNT, TX_EVENTS};
use crate::pages::Chunks;
use crate::{Damage, lanes};
use corvid::{Height, Position};
use std::ops::Range;

/// An emitting transaction.
#[derive(Clone, Copy)]
pub(super) struct Transaction {
    pub block: Height,
    pub index: u32,
    pub events: u32,
}

/// It numbers all of a page's events, transfers or not.
#[derive(Default)]
pub(super) struct Positions {
    first_block: Height,
    /// For each block and then the end, the transactions before it.
    block_starts: Vec<u32>,
    /// For each transaction and then the end, the events before it.
    tx_starts: Vec<u32>,
    /// The transactions that have events.
    pub emitting: Vec<u32>,
}

impl Positions {
    pub fn read(chunks: &Chunks<'_>) -> Result<Self, Damage> {
        let (cut, blocks, txs) = (chunks.cut, chunks.numbers(TX_COUNT)?, chunks.numbers(TX_EVENTS)?);
        if [blocks.len() as u64, lanes::sum(&blocks), lanes::sum(&txs)]
            != [cut.span.len(), txs.len() as u64, cut.events.into()]
        {
            return Err(chunks.damage(TX_EVENTS));
        }
        Ok(Self {
            first_block: cut.span.start,
            block_starts: lanes::sums_before(blocks.iter().copied()),
            tx_starts: lanes::sums_before(txs.iter().copied()),
            emitting: lanes::places(txs.iter().map(|&events| events > 0)),
        })
    }

    /// Where each block's events start, and then where the last one's end.
    pub fn borders(&self) -> impl Iterator<Item = u32> {
        self.block_starts.iter().map(|&tx| self.tx_starts[tx as usize])
    }

    /// The events of the nth emitting transaction.
    #[inline]
    pub fn events_of(&self, nth: usize) -> Range<u32> {
        let tx = self.emitting[nth] as usize;
        self.tx_starts[tx]..self.tx_starts[tx + 1]
    }

    /// The event at a position, if the page has one there.
    pub fn event_at(&self, Position { block, tx_index, event_index }: Position) -> Option<u32> {
        let nth_of = |starts: &[u32], outer: usize, nth: u32| {
            let &[start, end] = starts.get(outer..)?.first_chunk()?;
            (nth < end - start).then(|| start + nth)
        };
        let tx = nth_of(&self.block_starts, block.checked_sub(self.first_block)? as usize, tx_index)?;
        nth_of(&self.tx_starts, tx as usize, event_index)
    }

    /// The place of an event's transaction among the emitting ones.
    pub fn transaction_of(&self, event: u32) -> usize {
        self.emitting.partition_point(|&tx| self.tx_starts[tx as usize] <= event) - 1
    }

    /// The emitting transactions at these places, which must rise.
    pub fn transactions(&self, places: impl Iterator<Item = usize>) -> Vec<Transaction> {
        let mut block = 0;
        let transaction = |nth: usize| {
            while self.block_starts[block + 1] <= self.emitting[nth] {
                block += 1;
            }
            let (index, events) = (self.emitting[nth] - self.block_starts[block], self.events_of(nth).len() as u32);
            Transaction { block: self.first_block + block as u64, index, events }
        };
        places.map(transaction).collect()
    }

    /// For each event, [`Positions::transaction_of`] and its index there.
    pub fn of_each_event(&self) -> [Vec<u32>; 2] {
        let firsts = Vec::from_iter(self.emitting.iter().map(|&tx| self.tx_starts[tx as usize]));
        let mut is_last = vec![0u8; self.tx_starts.last().map_or(0, |&events| events as usize)];
        firsts.iter().skip(1).for_each(|&first| is_last[first as usize - 1] = 1);
        let mut tx_of = lanes::sums_before(is_last.iter().map(|&flag| flag.into()));
        tx_of.pop();
        let indexes =
            tx_of.iter().enumerate().map(|(event, &tx)| (event as u32).wrapping_sub(firsts[tx as usize])).collect();
        [tx_of, indexes]
    }
}
