//! The answers worked out the slow way, from raw events, with no index. Balances use no decoder either.

use alloy_primitives::{Address, B256, U256, keccak256};
use corvid::{Block, Height, Position, body::Event};
use holdings::{Amount, Asset, MovementKind};
use ledger::Ownership;
use segment::Decoder;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

#[derive(Clone, Debug)]
pub struct Transfer {
    pub position: Position,
    pub tx_hash: B256,
    pub asset: Asset,
    pub sender: Address,
    pub recipient: Address,
    pub amount: Amount,
}

/// A movement: its block, position, kind, asset, amount and the balance after it.
pub type Row = (Height, Option<(u32, u32, B256)>, MovementKind, Asset, Amount, Amount);

/// Those of a chain on which no token has a rule.
pub fn transfers<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> Vec<Transfer> {
    let of_block =
        |block: &'a Block| block.events().flat_map(|event| standard_transfers(block.header.height, &event.unwrap()));
    blocks.into_iter().flat_map(of_block).collect()
}

/// What an ERC-20, ERC-721 or ERC-1155 event moves.
pub fn standard_transfers(block: Height, event: &Event<'_>) -> Vec<Transfer> {
    static SIGNATURES: LazyLock<[B256; 3]> = LazyLock::new(|| {
        let multi =
            ["Single(address,address,address,uint256,uint256)", "Batch(address,address,address,uint256[],uint256[])"];
        ["(address,address,uint256)", multi[0], multi[1]].map(|rest| keccak256(format!("Transfer{rest}")))
    });
    let Some(kind) = SIGNATURES.iter().position(|it| Some(&it.0) == event.topics.first()) else { return Vec::new() };
    let [topics, data] = [&event.topics[1..], event.data.as_chunks().0]
        .map(|it| Vec::from_iter(it.iter().copied().map(U256::from_be_bytes)));
    let (parties, moved) = match (kind, &topics[..], &data[..]) {
        (0, [_, _], &[amount]) => (&topics[..], vec![(None, amount)]),
        (0, &[_, _, id], []) => (&topics[..2], vec![(Some(id), U256::ONE)]),
        (1, [_, _, _], &[id, amount]) => (&topics[..], vec![(Some(id), amount)]),
        (2, [_, _, _], [first, second, arrays @ ..]) if arrays.len() >= 2 => {
            let ((ids, amounts), count) = (arrays.split_at(arrays.len() / 2), arrays.len() / 2 - 1);
            if ids.len() != amounts.len()
                || [*first, *second, ids[0], amounts[0]] != [64, 96 + 32 * count, count, count].map(U256::from)
            {
                return Vec::new();
            }
            (&topics[..], (1..=count).map(|nth| (Some(ids[nth]), amounts[nth])).collect())
        }
        _ => return Vec::new(),
    };
    let is_sound = event.data.len().is_multiple_of(32) && parties.iter().all(|party| party.bit_len() <= 160);
    let [sender, recipient] = [2, 1].map(|back| Address::from_word(parties[parties.len() - back].into()));
    let (position, tx_hash) =
        (Position { block, tx_index: event.tx_index, event_index: event.event_index }, event.tx_hash.into());
    let transfer = |(id, amount): (Option<U256>, U256)| {
        let asset = Asset { token: event.contract.into(), token_id: id.map(corvid::TokenId) };
        Transfer { position, tx_hash, asset, sender, recipient, amount: amount.into() }
    };
    moved.into_iter().filter(|_| is_sound).map(transfer).collect()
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
    fn balances(&self, wallets: &BTreeSet<Address>, end: Height) -> BTreeMap<Asset, Amount> {
        let mut balances = BTreeMap::<Asset, Amount>::new();
        for transfer in self.transfers.iter().filter(|transfer| transfer.position.block < end) {
            for (wallet, change) in [(transfer.recipient, transfer.amount), (transfer.sender, -transfer.amount)] {
                if wallets.contains(&wallet) {
                    *balances.entry(transfer.asset).or_default() += change;
                }
            }
        }
        balances.retain(|_, amount| !amount.is_zero());
        balances
    }

    pub fn holdings(&self, block: Height) -> BTreeMap<Asset, Amount> {
        self.balances(&self.owned(block), block + 1)
    }

    /// The assets in which one of the wallets is below zero.
    pub fn overdrawn(&self, block: Height) -> BTreeSet<Asset> {
        let wallets = self.owned(block).into_iter().filter(|wallet| !wallet.is_zero());
        let balances = wallets.flat_map(|wallet| self.balances(&[wallet].into(), block + 1));
        balances.filter(|(_, amount)| amount.is_negative()).map(|(asset, _)| asset).collect()
    }

    /// The assets in which a wallet joins or leaves below zero, from block `first` through `last`.
    pub fn carried_below_zero(&self, first: Height, last: Height) -> BTreeSet<Asset> {
        let of_block = |block: Height| {
            let wallets = &self.owned(block - 1) ^ &self.owned(block);
            wallets.into_iter().flat_map(move |wallet| self.balances(&[wallet].into(), block))
        };
        (first.max(1)..=last).flat_map(of_block).filter(|(_, amount)| amount.is_negative()).map(|it| it.0).collect()
    }

    /// Whether one of the wallets behind a row that is no transfer is below zero in its asset.
    pub fn carries_below_zero(&self, &(block, _, kind, asset, ..): &Row) -> bool {
        let (before, now) = (self.owned(block - 1), self.owned(block));
        let wallets = if kind == MovementKind::Joined { &now - &before } else { &before - &now };
        wallets.into_iter().any(|it| self.balances(&[it].into(), block).get(&asset).is_some_and(Amount::is_negative))
    }

    pub fn opening(&self, first: Height) -> BTreeMap<Asset, Amount> {
        first.checked_sub(1).map(|before| self.holdings(before)).unwrap_or_default()
    }

    pub fn movements(&self, first: Height, last: Height) -> Vec<Row> {
        let (mut rows, mut balances) = (Vec::new(), self.opening(first));
        let mut add = |block, place, kind, asset, amount: Amount| {
            let balance = balances.entry(asset).or_default();
            match kind {
                MovementKind::In | MovementKind::Joined => *balance += amount,
                MovementKind::Out | MovementKind::Left => *balance += -amount,
                MovementKind::Internal => {}
            }
            rows.push((block, place, kind, asset, amount, *balance));
        };
        let mut transfers = self.transfers.iter().filter(|transfer| transfer.position.block >= first).peekable();
        for block in first..=last {
            let (before, now) = (self.owned(block.saturating_sub(1)), self.owned(block));
            for (kind, wallets) in [(MovementKind::Joined, &now - &before), (MovementKind::Left, &before - &now)] {
                if !wallets.is_empty() {
                    self.balances(&wallets, block)
                        .into_iter()
                        .for_each(|(asset, amount)| add(block, None, kind, asset, amount));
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
                add(block, Some(place), kind, transfer.asset, transfer.amount);
            }
        }
        rows
    }
}
