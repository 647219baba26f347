//! The answers worked out the slow way, from raw events, with no index. Balances use no decoder either.

use alloy_primitives::{Address, B256, U256, keccak256};
use corvid::{Block, Height, Position};
use holdings::{Amount, ItemHolding, MovementKind};
use ledger::Ownership;
use segment::Decoder;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug)]
pub struct Transfer {
    pub position: Position,
    pub tx_hash: B256,
    pub token: Address,
    pub sender: Address,
    pub recipient: Address,
    pub amount: Amount,
}

/// A movement: its block, position, kind, token, amount and the balance after it.
pub type Row = (Height, Option<(u32, u32, B256)>, MovementKind, Address, Amount, Amount);

pub fn transfers<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> Vec<Transfer> {
    let signature = keccak256("Transfer(address,address,uint256)").0;
    let address = |word: &[u8; 32]| word.starts_with(&[0; 12]).then(|| Address::from_slice(&word[12..]));
    let mut transfers = Vec::new();
    for block in blocks {
        for event in block.events().map(Result::unwrap) {
            if let ([topic, sender, recipient], 32) = (event.topics, event.data.len())
                && *topic == signature
                && let (Some(sender), Some(recipient)) = (address(sender), address(recipient))
            {
                let position =
                    Position { block: block.header.height, tx_index: event.tx_index, event_index: event.event_index };
                let (token, amount) = (Address::from(event.contract), U256::from_be_slice(event.data).into());
                transfers.push(Transfer { position, tx_hash: event.tx_hash.into(), token, sender, recipient, amount });
            }
        }
    }
    transfers
}

/// The events through some block that one decoder version does not explain.
pub struct Skipped {
    block: Height,
    /// Each one's block, and its topics.
    events: Vec<(Height, Vec<[u8; 32]>)>,
    pub contracts: BTreeSet<Address>,
}

impl Skipped {
    pub fn new(blocks: &[Block], decoder: &Decoder) -> Self {
        let (mut events, mut contracts) = (Vec::new(), BTreeSet::new());
        for block in blocks {
            for event in block.events().map(Result::unwrap).filter(|event| decoder.outcome(event).reason().is_some()) {
                events.push((block.header.height, event.topics.to_vec()));
                contracts.insert(Address::from(event.contract));
            }
        }
        Self { block: blocks.len() as Height - 1, events, contracts }
    }

    /// How many name a wallet that has joined by now, and had not left by then.
    pub fn naming(&self, stakes: &[Ownership]) -> u64 {
        let names = |(block, topics): &&(Height, Vec<[u8; 32]>)| {
            let counts =
                |stake: &&Ownership| stake.from_block <= self.block && stake.to_block.is_none_or(|to| *block < to);
            stakes.iter().filter(counts).any(|stake| topics.contains(&stake.wallet.into_word().0))
        };
        self.events.iter().filter(names).count() as u64
    }
}

/// One fund or wallet, with the transfers that touch it.
pub struct Naive<'a> {
    pub stakes: &'a [Ownership],
    transfers: Vec<&'a Transfer>,
}

impl<'a> Naive<'a> {
    pub fn new(stakes: &'a [Ownership], all: &'a [Transfer]) -> Self {
        let wallets: BTreeSet<Address> = stakes.iter().map(|stake| stake.wallet).collect();
        let touches =
            |transfer: &&Transfer| wallets.contains(&transfer.sender) || wallets.contains(&transfer.recipient);
        Self { stakes, transfers: all.iter().filter(touches).collect() }
    }

    fn owned(&self, block: Height) -> BTreeSet<Address> {
        self.stakes.iter().filter(|stake| stake.covers(block)).map(|stake| stake.wallet).collect()
    }

    /// What `wallets` hold before block `end`.
    fn balances(&self, wallets: &BTreeSet<Address>, end: Height) -> BTreeMap<Address, Amount> {
        let mut balances = BTreeMap::<Address, Amount>::new();
        for transfer in self.transfers.iter().filter(|transfer| transfer.position.block < end) {
            for (wallet, change) in [(transfer.recipient, transfer.amount), (transfer.sender, -transfer.amount)] {
                if wallets.contains(&wallet) {
                    *balances.entry(transfer.token).or_default() += change;
                }
            }
        }
        balances.retain(|_, amount| !amount.is_zero());
        balances
    }

    pub fn holdings(&self, block: Height) -> BTreeMap<Address, Amount> {
        self.balances(&self.owned(block), block + 1)
    }

    /// The ERC-721 and ERC-1155 items that are held after `blocks`.
    pub fn items(&self, blocks: &[Block]) -> Vec<ItemHolding> {
        let (owned, mut held) = (self.owned(blocks.len() as Height - 1), BTreeMap::<_, Amount>::new());
        for event in blocks.iter().flat_map(|block| block.events().map(Result::unwrap)) {
            let mut add = |[sender, recipient]: [&[u8; 20]; 2], id: &[u8; 32], amount: Amount| {
                for (_, change) in [(sender, -amount), (recipient, amount)].iter().filter(|it| owned.contains(it.0)) {
                    *held.entry((Address::from(event.contract), U256::from_be_bytes(*id))).or_default() += *change;
                }
            };
            if let Some(moved) = event.movement().filter(|_| event.topics.len() == 4) {
                add([moved.sender, moved.recipient], moved.value, Amount::ONE);
            } else if let Some(moved) = event.multi_transfer() {
                for (id, amount) in moved.ids.iter().zip(moved.amounts) {
                    add([moved.sender, moved.recipient], id, U256::from_be_bytes(*amount).into());
                }
            }
        }
        held.retain(|_, amount| !amount.is_zero());
        held.into_iter().map(|((token, token_id), amount)| ItemHolding { token, token_id, amount }).collect()
    }

    pub fn opening(&self, first: Height) -> BTreeMap<Address, Amount> {
        first.checked_sub(1).map(|before| self.holdings(before)).unwrap_or_default()
    }

    pub fn movements(&self, first: Height, last: Height) -> Vec<Row> {
        let (mut rows, mut balances) = (Vec::new(), self.opening(first));
        let mut add = |block, place, kind, token, amount: Amount| {
            let balance = balances.entry(token).or_default();
            match kind {
                MovementKind::In | MovementKind::Joined => *balance += amount,
                MovementKind::Out | MovementKind::Left => *balance += -amount,
                MovementKind::Internal => {}
            }
            rows.push((block, place, kind, token, amount, *balance));
        };
        let mut transfers = self.transfers.iter().filter(|transfer| transfer.position.block >= first).peekable();
        for block in first..=last {
            let (before, now) = (self.owned(block.saturating_sub(1)), self.owned(block));
            for (kind, wallets) in [(MovementKind::Joined, &now - &before), (MovementKind::Left, &before - &now)] {
                if !wallets.is_empty() {
                    self.balances(&wallets, block)
                        .into_iter()
                        .for_each(|(token, amount)| add(block, None, kind, token, amount));
                }
            }
            while let Some(transfer) = transfers.next_if(|transfer| transfer.position.block == block) {
                let kind = match (now.contains(&transfer.sender), now.contains(&transfer.recipient)) {
                    (true, true) => MovementKind::Internal,
                    (true, false) => MovementKind::Out,
                    (false, true) => MovementKind::In,
                    (false, false) => continue,
                };
                let place = (transfer.position.tx_index, transfer.position.event_index, transfer.tx_hash);
                add(block, Some(place), kind, transfer.token, transfer.amount);
            }
        }
        rows
    }
}
