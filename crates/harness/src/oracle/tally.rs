//! The oracle's own decoding and arithmetic: from raw events to totals and balance changes.

use super::funds::{Address, Funds, Ownership};
use super::history::Sum;
use super::part::Part;
use super::wallet::Leg;
use super::{Asset, Detail, Grid, Mark, Oracle};
use crate::digest::{Digest, Row};
use crate::fingerprint::Fingerprint;
use crate::lists::Side;
use crate::rpc::Position;
use dashu_int::{IBig, UBig};
use foldhash::HashSet;
use parking_lot::Mutex;
use rayon::prelude::*;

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
    fn leg_digest(&self, [sender, recipient]: [&Address; 2], asset: &Asset, amount: &UBig) -> Digest {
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
    /// The sample, which must be drawn before any block is added.
    pub wallets: HashSet<Address>,
    pub transactions: HashSet<[u8; 32]>,
    /// One for each of rayon's threads, so that none waits for another.
    parts: Vec<Mutex<Part>>,
}

impl Tally {
    pub fn new(funds: Funds, grid: Grid, detail: Detail) -> Self {
        let parts = (0..rayon::current_num_threads()).map(|_| Mutex::default()).collect();
        Self { funds, grid, detail, wallets: HashSet::default(), transactions: HashSet::default(), parts }
    }

    pub fn add_block<'a>(&self, height: u64, hash: [u8; 32], events: impl Iterator<Item = Event<'a>>) {
        let part = &mut *self.parts[rayon::current_thread_index().unwrap_or(0)].lock();
        let (mut block, mut row) = (Mark::default(), Row::default());
        let (mut tx_index, mut sampled) = (None, None);
        for event in events {
            self.count(&mut block.events, || event.digest(&mut row));
            if tx_index.replace(event.position.tx_index) != Some(event.position.tx_index) {
                sampled = self.transactions.get(event.tx_hash);
            }
            sampled.inspect(|&&hash| part.transactions.entry(hash).or_default().add(event.digest(&mut row)));
            if let Some((sender, recipient)) = event.parties() {
                self.count(&mut block.transfers, || event.transfer_digest(sender, recipient, &mut row));
                let amount = event.amount();
                self.transfer(part, &event, [sender, recipient], &Asset { token: *event.contract, id: None }, &amount);
                block.amount += amount;
            } else if self.wants_items_of(&event)
                && let Some(moved) = event.item_transfer()
            {
                for (asset, amount) in &moved.items {
                    self.transfer(part, &event, [moved.sender, moved.recipient], asset, amount);
                }
            }
        }
        if self.detail == Detail::Full {
            let count = block.events.rows.to_be_bytes();
            block.blocks.push(row.number(&height.to_be_bytes()).bytes(&hash).number(&count).number(&count));
        }
        let at = self.grid.mark_from(height).expect("only blocks of the grid are read");
        let mark = part.marks.entry(at).or_default();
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
        let is_known = |wallet| self.funds.wallets.contains_key(wallet) || self.wallets.contains(wallet);
        event.topics.len() == 4 && event.topics.iter().filter_map(address).any(is_known)
    }

    fn transfer(&self, part: &mut Part, event: &Event<'_>, parties: [&Address; 2], asset: &Asset, amount: &UBig) {
        let ([sender, recipient], position) = (parties, event.position);
        self.credit(part, recipient, asset, position.block, || IBig::from(amount.clone()));
        self.credit(part, sender, asset, position.block, || -IBig::from(amount.clone()));
        let sides: &[_] = if sender == recipient {
            &[(sender, Side::Internal)]
        } else {
            &[(sender, Side::Out), (recipient, Side::In)]
        };
        for &(wallet, side) in sides.iter().filter(|(wallet, _)| self.wallets.contains(*wallet)) {
            let row = event.leg_digest(parties, asset, amount);
            let amount = Fingerprint::of(&asset.token, asset.id.as_ref(), amount);
            part.legs.entry(*wallet).or_default().push(Leg { position, asset: asset.clone(), side, amount, row });
        }
    }

    /// A wallet brings its whole balance when it joins a fund and takes it along when it leaves, so each transfer
    /// counts for an owner from the later of its block and the joining, until the leaving.
    fn credit(&self, part: &mut Part, wallet: &Address, asset: &Asset, height: u64, amount: impl Fn() -> IBig) {
        for &Ownership { owner, from, to } in self.funds.wallets.get(wallet).into_iter().flatten() {
            if to.is_some_and(|to| to <= height) {
                continue;
            }
            let gained = self.grid.mark_from(height.max(from)).map(|mark| (mark, amount()));
            let lost = to.and_then(|to| self.grid.mark_from(to)).map(|mark| (mark, -amount()));
            for (mark, change) in gained.into_iter().chain(lost) {
                match self.detail {
                    Detail::Full => part.changes.entry(owner).or_default().push((asset.clone(), mark, change)),
                    Detail::Brief => part.sums.entry((owner, mark)).or_default().add(Sum::of(asset, change)),
                }
            }
        }
    }

    pub fn finish(self) -> Oracle {
        let whole = self.parts.into_par_iter().map(Mutex::into_inner).reduce(Part::default, Part::plus);
        whole.into_oracle(self.funds, self.grid, self.detail)
    }
}
