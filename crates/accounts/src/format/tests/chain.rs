//! Random transfers with skewed accounts and tokens, and extreme numbers.

use crate::{Detail, TokenRange, Want};
use corvid::{Address, Height, Position, Span, U256, token::Form};
use ledger::Contracts;
use segment::{Irregular, Item, Transfer, Transfers, Undecoded};
use xxhash_rust::xxh3::xxh3_128;

pub struct Dice(pub u64);

impl Dice {
    fn wide(&mut self) -> u128 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        xxh3_128(&self.0.to_le_bytes())
    }

    pub fn below(&mut self, end: u64) -> u64 {
        self.wide() as u64 % end
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }

    /// The first few come far more often.
    pub fn skewed<T: Copy>(&mut self, choices: &[T]) -> T {
        let len = 1 << self.below(u64::from(choices.len().ilog2()) + 2);
        self.pick(&choices[..choices.len().min(len)])
    }

    pub fn address(&mut self) -> Address {
        Address::from_word(self.word().into())
    }

    fn word(&mut self) -> U256 {
        U256::from(self.wide()) << 128 | U256::from(self.wide())
    }

    fn number(&mut self) -> U256 {
        match self.below(8) {
            0 => self.pick(&[U256::ZERO, U256::MAX, U256::ONE << 255, U256::ONE << 128, U256::from(u64::MAX)]),
            1 => self.word() >> self.below(256),
            2..5 => U256::from(self.below(4)),
            _ => U256::from(self.wide() >> (40 + self.below(88))),
        }
    }
}

pub struct Chain {
    pub accounts: Vec<Address>,
    pub tokens: Vec<Address>,
    /// It has two thirds of the tokens.
    pub contracts: Contracts,
    pub segments: Vec<Segment>,
    pub span: Span,
}

pub struct Segment {
    pub span: Span,
    pub pages: Vec<Transfers>,
    /// The first entries of the chain's dictionary.
    pub contracts: Contracts,
}

impl Chain {
    pub fn new(dice: &mut Dice, events: u64) -> Self {
        let mut accounts = Vec::from_iter((0..dice.pick(&[1, 3, 40, 3000])).map(|_| dice.address()));
        accounts.insert(1, Address::ZERO);
        let mut tokens = Vec::from_iter((0..dice.pick(&[1, 5, 300, 20_000])).map(|_| dice.address()));
        tokens.push(Address::ZERO);
        let listed = Vec::from_iter(tokens.iter().copied().filter(|_| dice.below(3) > 0));
        let dictionary = |len: usize| {
            let mut contracts = Contracts::default();
            contracts.extend(listed[..len].iter().copied());
            contracts
        };
        let start = dice.pick(&[0, 1000, (1 << 32) - 50, 1 << 39]);
        let mut chain =
            Self { accounts, tokens, contracts: dictionary(listed.len()), segments: Vec::new(), span: Span::default() };
        let (segments, in_block, mut block) = (1 + dice.below(6), dice.pick(&[1, 5, 300, 20_000]), start);
        let largest_index = dice.pick(&[1, 1, 30, 300, 3000, 200_000]);
        let steps = [1, 1, 2, 9, 300, 1, 1, 1, dice.pick(&[1, 70_000, 1 << 23, 1 << 25])];
        for _ in 0..segments {
            let (first, mut pages) = (block, Vec::new());
            for _ in 0..dice.below(3) + 1 {
                let mut page = Transfers::default();
                let mut position = Position { block, tx_index: 0, event_index: 0 };
                for _ in 0..dice.below(events / segments + 1) {
                    chain.add_event(dice, position, &mut page);
                    let step = 1 + dice.below(largest_index) as u32;
                    position = match (dice.below(in_block), dice.below(3)) {
                        (0, _) => next_block(position.block + dice.skewed(&steps)),
                        (_, 0) => Position { tx_index: position.tx_index.saturating_add(step), ..position },
                        _ => Position { event_index: position.event_index.saturating_add(step), ..position },
                    };
                    if position.tx_index.max(position.event_index) == u32::MAX {
                        position = next_block(position.block + 1);
                    }
                }
                block = position.block + 1;
                pages.push(page);
            }
            let contracts = dictionary(listed.len() >> dice.pick(&[0, 0, 1, 20]));
            chain.segments.push(Segment { span: Span::new(first, block), pages, contracts });
        }
        Self { span: Span::new(start, block), ..chain }
    }

    fn add_event(&self, dice: &mut Dice, position: Position, page: &mut Transfers) {
        let (contract, sender, recipient) =
            (dice.skewed(&self.tokens), dice.skewed(&self.accounts), dice.skewed(&self.accounts));
        if dice.below(5) == 0 {
            let parties = std::array::from_fn(|_| (dice.below(2) == 0).then(|| dice.skewed(&self.accounts)));
            page.undecoded.push(Undecoded { position, contract, parties });
        }
        let form = if dice.below(2) == 0 { Form::Transfer } else { dice.pick(&Form::ALL) };
        let (amount, names, items) = (dice.number(), page.names.len(), page.items.len());
        match form {
            Form::Transfer => {
                let (token, first) = (page.contracts.len() as u32, page.accounts.len() as u32);
                page.contracts.push(contract);
                page.accounts.extend([sender, recipient]);
                return page.rows.push(Transfer { position, token, sender: first, recipient: first + 1, amount });
            }
            // An echo has no item.
            Form::IndexedTransfer => {
                page.items.extend((dice.below(8) > 0).then_some(Item { id: amount, amount: U256::ZERO }))
            }
            Form::MultiToken => {
                let len = dice.pick(&[0, 1, 1, 1, 2, 9]);
                page.items.extend((0..len).map(|_| Item { id: dice.number(), amount: dice.number() }));
            }
            Form::Wrapping | Form::Other => {}
        }
        page.names.extend([sender, recipient].into_iter().filter(|_| dice.below(8) > 0));
        page.names.extend((0..dice.pick(&[0, 0, 0, 1, 1, 30])).map(|_| dice.skewed(&self.accounts)));
        let amount = if form == Form::MultiToken { U256::ZERO } else { amount };
        page.irregular.push(Irregular {
            position,
            contract,
            form,
            is_of_token: form != Form::Other,
            movement: (form != Form::Other).then_some((sender, recipient, amount)),
            names: names..page.names.len(),
            items: items..page.items.len(),
        });
    }

    pub fn want(&self, dice: &mut Dice) -> Want {
        let mut ends = [0, Height::MAX].map(|end| match dice.below(3) {
            0 => end,
            _ => self.span.start + dice.below(self.span.len() + 1),
        });
        ends.sort_unstable();
        let span = Span::new(ends[0], ends[1].max(ends[0] + 1));
        let legs = Detail::Legs { at_least: dice.pick(&[0, 1, 100, 3000, u64::MAX]) };
        let detail = dice.pick(&[Detail::Net, Detail::NetAndNames, Detail::Totals, legs]);
        let first = crate::token_range::finest_of(&dice.skewed(&self.tokens));
        let ranges = [(0, 63), (0, 63), (first, first), (first / 2, first), (first, 63)];
        let ((first, last), has_items) = (dice.pick(&ranges), dice.below(2) == 0);
        let only = (dice.below(4) == 0).then(|| {
            let mut only = Vec::from_iter((0..dice.pick(&[0, 1, 3, 100])).map(|_| dice.skewed(&self.tokens)));
            only.sort_unstable();
            only.dedup();
            only
        });
        Want { span, detail, tokens: TokenRange { first, last, has_items }, only, only_names: false }
    }
}

fn next_block(block: Height) -> Position {
    Position { block, tx_index: 0, event_index: 0 }
}
