//! The oracle's own decoding and arithmetic: from raw events to totals and balance changes.

use super::funds::{Address, Funds};
use super::history::Changes;
use super::sample::Sampler;
use super::{Asset, Detail, Grid, Mark, Oracle};
use crate::digest::{Digest, Row};
use crate::rpc::Position;
use dashu_int::{IBig, UBig};
use parking_lot::Mutex;
use rayon::prelude::*;
use std::collections::BTreeMap;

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

    /// As a row of the table `events`.
    fn digest(&self, row: &mut Row) -> Digest {
        self.start_row(row);
        for index in 0..4 {
            match self.topics.get(index) {
                Some(topic) => row.bytes(topic),
                None => row.null(),
            };
        }
        Digest::default().push(row.bytes(self.data))
    }

    /// As a row of the table `transfers`.
    fn transfer_digest(&self, sender: &Address, recipient: &Address, row: &mut Row) -> Digest {
        Digest::default().push(self.start_row(row).bytes(sender).bytes(recipient).number(self.data))
    }

    /// The same for any asset. An item's row ends with its ID.
    pub fn leg_digest(&self, [sender, recipient]: [&Address; 2], asset: &Asset, amount: &UBig) -> Digest {
        let mut row = Row::default();
        self.start_row(&mut row).bytes(sender).bytes(recipient);
        for number in [amount].into_iter().chain(&asset.id) {
            row.number(&number.to_be_bytes());
        }
        Digest::default().push(&mut row)
    }

    /// The data as a number. One that fits 128 bits needs no allocation.
    fn amount(&self) -> UBig {
        UBig::from_be_bytes(self.data.strip_prefix(&[0; 16]).unwrap_or(self.data))
    }
}

/// Adds up blocks, which may come in any order and from many threads.
pub(super) struct Tally {
    funds: Funds,
    grid: Grid,
    detail: Detail,
    marks: Mutex<BTreeMap<u64, Mark>>,
    changes: Vec<Mutex<Changes>>,
    /// It must be told what to follow before any block is added.
    pub sampler: Sampler,
}

impl Tally {
    pub fn new(funds: Funds, grid: Grid, detail: Detail) -> Self {
        let changes = funds.owners.iter().map(|_| Mutex::default()).collect();
        Self { funds, grid, detail, marks: Mutex::default(), changes, sampler: Sampler::default() }
    }

    pub fn add_block<'a>(&self, height: u64, hash: [u8; 32], events: impl Iterator<Item = Event<'a>>) {
        let (mut block, mut row) = (Mark::default(), Row::default());
        let (mut tx_index, mut followed) = (None, None);
        for event in events {
            self.count(&mut block.events, || event.digest(&mut row));
            if tx_index.replace(event.position.tx_index) != Some(event.position.tx_index) {
                followed = self.sampler.transaction(event.tx_hash);
            }
            followed.inspect(|digest| digest.lock().add(event.digest(&mut row)));
            if let Some((sender, recipient)) = event.parties() {
                self.count(&mut block.transfers, || event.transfer_digest(sender, recipient, &mut row));
                let amount = event.amount();
                self.transfer(&event, [sender, recipient], &Asset { token: *event.contract, id: None }, &amount);
                block.amount += amount;
            } else if self.wants_items_of(&event)
                && let Some(moved) = event.item_transfer()
            {
                for (asset, amount) in &moved.items {
                    self.transfer(&event, [moved.sender, moved.recipient], asset, amount);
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

    fn count(&self, total: &mut Digest, row: impl FnOnce() -> Digest) {
        match self.detail {
            Detail::Full => total.add(row()),
            Detail::Brief => total.rows += 1,
        }
    }

    /// Every event that moves items has four topics, and its parties are among them.
    fn wants_items_of(&self, event: &Event<'_>) -> bool {
        let is_known = |wallet| self.funds.wallets.contains_key(wallet) || self.sampler.follows(wallet);
        event.topics.len() == 4 && event.topics.iter().filter_map(address).any(is_known)
    }

    fn transfer(&self, event: &Event<'_>, [sender, recipient]: [&Address; 2], asset: &Asset, amount: &UBig) {
        let height = event.position.block;
        self.sampler.add(event, [sender, recipient], asset, amount);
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
                changes.add(self.detail, mark, asset, amount());
            }
            if let Some(mark) = ownership.to.and_then(|to| self.grid.mark_from(to)) {
                changes.add(self.detail, mark, asset, -amount());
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
        let mut balances: Vec<_> = self.changes.into_par_iter().map(|owner| owner.into_inner().finish()).collect();
        let owners = self.funds.owners.into_iter().map(|(name, owner)| (name, std::mem::take(&mut balances[owner])));
        Oracle { grid: self.grid, detail: self.detail, marks, owners: owners.collect(), sample: self.sampler.finish() }
    }
}
