//! The oracle's own decoding and arithmetic: from raw events to totals and balance changes.

use super::funds::{Address, Funds};
use super::sample::Sampler;
use super::{Asset, Grid, Mark, Oracle};
use crate::digest::Row;
use crate::rpc::Position;
use dashu_int::{IBig, UBig};
use parking_lot::Mutex;
use rayon::prelude::*;
use std::collections::{BTreeMap, HashMap};

/// The Keccak-256 hash of `Transfer(address,address,uint256)`.
pub const TRANSFER_TOPIC: &str = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";

pub(super) const TRANSFER: [u8; 32] = topic(TRANSFER_TOPIC);

pub(super) const fn topic(hex: &str) -> [u8; 32] {
    match const_hex::const_decode_to_array(hex.as_bytes()) {
        Ok(topic) => topic,
        Err(_) => panic!("the topic is not hex"),
    }
}

pub(super) fn address(word: &[u8; 32]) -> Option<&Address> {
    word.split_last_chunk().and_then(|(padding, address)| (padding == [0; 12]).then_some(address))
}

pub(super) struct Event<'a> {
    pub position: Position,
    pub tx_hash: &'a [u8],
    pub contract: &'a Address,
    pub topics: &'a [[u8; 32]],
    pub data: &'a [u8],
}

impl Event<'_> {
    /// The sender and recipient, if this is a well-formed ERC-20 transfer. Its data is then the amount.
    pub fn parties(&self) -> Option<(&Address, &Address)> {
        match self.topics {
            [TRANSFER, sender, recipient] if self.data.len() == 32 => address(sender).zip(address(recipient)),
            _ => None,
        }
    }

    fn start_row<'r>(&self, row: &'r mut Row) -> &'r mut Row {
        let Position { block, tx_index, event_index } = self.position;
        row.number(&block.to_be_bytes()).number(&tx_index.to_be_bytes()).number(&event_index.to_be_bytes());
        row.bytes(self.tx_hash).bytes(self.contract)
    }
}

/// One owner's balance changes, by asset and by the mark at which they take effect.
type Changes = HashMap<(Asset, u64), IBig>;

/// Adds up blocks, which may come in any order and from many threads.
pub(super) struct Tally {
    funds: Funds,
    grid: Grid,
    marks: Mutex<BTreeMap<u64, Mark>>,
    changes: Vec<Mutex<Changes>>,
    sampler: Sampler,
}

impl Tally {
    pub fn new(funds: Funds, grid: Grid) -> Self {
        let changes = funds.owners.iter().map(|_| Mutex::default()).collect();
        Self { funds, grid, marks: Mutex::default(), changes, sampler: Sampler::default() }
    }

    /// Adds an event's transaction and recipient to the sample, before any block is added.
    pub fn follow(&mut self, event: &Event<'_>) {
        self.sampler.follow(event, &self.funds);
    }

    pub fn add_block<'a>(&self, height: u64, hash: [u8; 32], events: impl Iterator<Item = Event<'a>>) {
        let (mut block, mut row) = (Mark::default(), Row::default());
        for event in events {
            event.start_row(&mut row);
            for index in 0..4 {
                match event.topics.get(index) {
                    Some(topic) => row.bytes(topic),
                    None => row.null(),
                };
            }
            self.sampler.add_event(&event, block.events.push(row.bytes(event.data)));
            if let Some((sender, recipient)) = event.parties() {
                let row = event.start_row(&mut row).bytes(sender).bytes(recipient).number(event.data);
                self.sampler.add_transfer(&event, sender, recipient, block.transfers.push(row));
                let amount = UBig::from_be_bytes(event.data);
                self.transfer([sender, recipient], &Asset { token: *event.contract, id: None }, height, &amount);
                block.amount += amount;
            } else if let Some(moved) = event.item_transfer().filter(|_| !self.funds.omits_items) {
                self.sampler.add_items(&moved);
                for (asset, amount) in &moved.items {
                    self.transfer([moved.sender, moved.recipient], asset, height, amount);
                }
            }
        }
        let count = block.events.rows.to_be_bytes();
        block.blocks.push(row.number(&height.to_be_bytes()).bytes(&hash).number(&count).number(&count));
        let at = self.grid.mark_from(height).expect("only blocks of the grid are read");
        let mut marks = self.marks.lock();
        let mark = marks.entry(at).or_default();
        mark.add(&block);
        if at == height {
            mark.hash = hash;
        }
    }

    fn transfer(&self, [sender, recipient]: [&Address; 2], asset: &Asset, height: u64, amount: &UBig) {
        self.credit(recipient, asset, height, || IBig::from(amount.clone()));
        self.credit(sender, asset, height, || -IBig::from(amount.clone()));
    }

    /// A wallet brings its whole balance when it joins a fund and takes it along when it leaves, so each transfer
    /// counts for an owner from the later of its block and the joining, until the leaving.
    fn credit(&self, wallet: &Address, asset: &Asset, height: u64, amount: impl Fn() -> IBig) {
        for ownership in self.funds.wallets.get(wallet).into_iter().flatten() {
            if ownership.to.is_some_and(|to| to <= height) {
                continue;
            }
            let mut changes = self.changes[ownership.owner].lock();
            if let Some(mark) = self.grid.mark_from(height.max(ownership.from)) {
                *changes.entry((asset.clone(), mark)).or_default() += amount();
            }
            if let Some(mark) = ownership.to.and_then(|to| self.grid.mark_from(to)) {
                *changes.entry((asset.clone(), mark)).or_default() -= amount();
            }
        }
    }

    pub fn finish(self) -> Oracle {
        let mut marks = self.marks.into_inner();
        let mut running = Mark::default();
        for mark in marks.values_mut() {
            running.add(mark);
            *mark = Mark { hash: mark.hash, ..running.clone() };
        }
        let mut balances: Vec<_> = self.changes.into_par_iter().map(|owner| accumulate(owner.into_inner())).collect();
        let owners = self.funds.owners.into_iter().map(|(name, owner)| (name, std::mem::take(&mut balances[owner])));
        Oracle { grid: self.grid, marks, owners: owners.collect(), sample: self.sampler.finish() }
    }
}

fn accumulate(changes: Changes) -> super::Balances {
    let mut changes: Vec<_> = changes.into_iter().collect();
    changes.par_sort_unstable_by(|a, b| a.0.cmp(&b.0));
    let mut balances = super::Balances::new();
    for ((asset, mark), change) in changes {
        let history = balances.entry(asset).or_insert_with(|| Vec::with_capacity(1));
        let balance = change + history.last().map_or(&IBig::ZERO, |(_, balance)| balance);
        history.push((mark, balance));
    }
    balances
}
