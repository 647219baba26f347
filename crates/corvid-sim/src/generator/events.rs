//! What each kind of event holds.

use super::{
    Generator,
    abi::Known,
    flows::{self, ItemTransfer, Transfer},
    population::{Account, Role},
    word,
    writer::Writer,
};
use crate::random::Rng;
use alloy_primitives::keccak256;

type Word = [u8; 32];

/// Signatures without an ABI that the chain's applications share.
const UNKNOWN_SIGNATURES: u64 = 200;
/// The share of `mix.dynamic` that is `TransferBatch`.
pub const BATCH_SHARE: f64 = 5.0 / 8.0;
const AWKWARD_NAMES: [&[u8]; 6] = [
    b"nul\0inside",
    b"\xff\xfenot utf-8\xc3",
    b"",
    b"=SUM(A1:A9)",
    b"<b>\"quoted\", 'twice'</b>\r\n\\",
    "w\u{f6}rd \u{1f426}\u{202e}".as_bytes(),
];

/// Writes the events of one block.
pub struct Emitter<'a> {
    pub generator: &'a Generator,
    pub rng: Rng,
    pub out: Writer,
    /// The rank of the contract that the transaction mostly deals with.
    pub contract: u64,
    /// The account that sent the transaction.
    pub origin: Word,
}

fn signed(value: i128) -> Word {
    let mut word = word(value as u128);
    word[..16].fill(if value < 0 { 0xff } else { 0 });
    word
}

/// `head`, and then `bytes` as the ABI lays out a string.
fn with_bytes(head: &[Word], bytes: &[u8]) -> Vec<u8> {
    [head.as_flattened(), &word(bytes.len() as u128), bytes, &[0; 32][..bytes.len().wrapping_neg() % 32]].concat()
}

#[inline]
fn party(account: Option<Account>) -> Word {
    account.map_or([0; 32], Account::padded)
}

fn has_hashes_for_ids(contract: u64) -> bool {
    contract % 8 == 7
}

/// The IDs and amounts of a `TransferBatch`. Each amount is lowered by `kept`, but not below 1.
fn batch(rng: &mut Rng, kept: u64) -> Vec<Word> {
    let length = 1 + rng.word().trailing_zeros() as u128 * 2;
    let mut data = Vec::with_capacity(4 + 2 * length as usize);
    data.extend([word(64), word(96 + 32 * length)]);
    for (bound, less) in [(5000, 0), (10, kept)] {
        data.push(word(length));
        data.extend((0..length).map(|_| word(u128::from(rng.below(bound).saturating_sub(less)) + 1)));
    }
    data
}

impl Emitter<'_> {
    #[inline]
    fn signature(&self, event: Known) -> Word {
        self.generator.signatures[event as usize]
    }

    #[inline]
    fn account(&mut self) -> Word {
        self.generator.population.account(self.contract, &mut self.rng).padded()
    }

    /// One of the hot accounts or their like, as routers and marketplaces are.
    #[inline]
    fn router(&mut self) -> Word {
        self.generator.population.account_of_rank(self.rng.word().trailing_zeros().into()).padded()
    }

    #[inline]
    fn amount(&mut self) -> u128 {
        flows::amount(self.contract, &mut self.rng)
    }

    #[inline(always)]
    fn put(&mut self, role: Role, topics: &[Word], data: &[u8]) {
        self.out.event(&self.generator.population.address(role, self.contract), topics, data);
    }

    #[inline]
    pub fn transfer(&mut self, transfer: &Transfer) {
        let topics = [self.signature(Known::Transfer), party(transfer.sender), party(transfer.recipient)];
        self.out.event(&transfer.token, &topics, &transfer.amount);
    }

    pub fn item_transfer(&mut self, mut hop: ItemTransfer) {
        let id = if has_hashes_for_ids(hop.contract) { hop.rng.bytes() } else { word(hop.serial.into()) };
        let topics = [self.signature(Known::NftTransfer), party(hop.sender), party(hop.recipient), id];
        self.out.event(&self.generator.population.address(Role::Collection, hop.contract), &topics, &[]);
    }

    /// Every third hop leaves one of each item behind, if it has more.
    pub fn batch_transfer(&mut self, mut hop: ItemTransfer) {
        let data = batch(&mut hop.rng, hop.index / 3);
        let topics = [self.signature(Known::TransferBatch), self.router(), party(hop.sender), party(hop.recipient)];
        self.out.event(
            &self.generator.population.address(Role::Application, hop.contract),
            &topics,
            data.as_flattened(),
        );
    }

    /// Writes from one to `room` events that are not hops of a flow, and returns how many.
    #[inline]
    pub fn other(&mut self, room: u64) -> u64 {
        let draw = self.rng.word();
        match self.generator.mix.iter().filter(|&&border| border <= draw).count() {
            0 => self.nft_transfer(),
            1 => self.approval(),
            2 => self.swap(),
            3 => self.dynamic(),
            4 => self.unknown(),
            5 => self.malformed(),
            _ => return self.awkward(room),
        }
        1
    }

    fn nft_transfer(&mut self) {
        let sender = if self.rng.below(3) == 0 { [0; 32] } else { self.account() };
        let id =
            if has_hashes_for_ids(self.contract) { self.rng.bytes() } else { word(self.rng.below(100_000).into()) };
        self.put(Role::Collection, &[self.signature(Known::NftTransfer), sender, self.origin, id], &[]);
    }

    fn approval(&mut self) {
        let allowance = [[0xff; 32], [0xff; 32], [0; 32], word(self.amount())][self.rng.below(4) as usize];
        let topics = [self.signature(Known::Approval), self.origin, self.router()];
        self.put(Role::Token, &topics, &allowance);
    }

    fn swap(&mut self) {
        let (paid, got) = (self.amount(), flows::amount(self.contract + 1, &mut self.rng));
        let (style, zero) = (self.rng.below(16), [0; 32]);
        // A pool's reserves and price wander about a level of its own.
        let level = flows::amount(0, &mut self.generator.events.at(!self.contract)) << 8;
        let wandering = word(level + self.rng.wide(40));
        match style {
            0..7 => {
                let topics = [self.signature(Known::Swap), self.router(), self.origin];
                let (paid, got) = (word(paid), word(got));
                let data = if style % 2 == 0 { [paid, zero, zero, got] } else { [zero, paid, got, zero] };
                self.put(Role::Pool, &topics, data.as_flattened());
            }
            7..13 => {
                let data = [wandering, word((level >> 16) + self.rng.wide(32))];
                self.put(Role::Pool, &[self.signature(Known::Sync)], data.as_flattened());
            }
            _ => {
                let sign = if style % 2 == 0 { 1 } else { -1 };
                let tick = signed(level as i128 % 400_000 - 200_000 + i128::from(self.rng.below(200)));
                let exact_in = word((style % 2).into());
                let data = [signed(sign * paid as i128), signed(-sign * got as i128), wandering, tick, exact_in];
                self.put(Role::Pool, &[self.signature(Known::Trade), self.origin], data.as_flattened());
            }
        }
    }

    fn dynamic(&mut self) {
        // With `item_flows`, batches are hops and are not drawn here.
        let kind = if self.generator.item_flows { [0, 6, 7][self.rng.below(3) as usize] } else { self.rng.below(8) };
        match kind {
            0 => {
                let letters = self.rng.bytes::<16>().map(|byte| b'a' + byte % 26);
                let length = 3 + self.rng.below(14) as usize;
                self.name_registered(&letters[..length]);
            }
            1..6 => {
                let data = batch(&mut self.rng, 0);
                let topics = [self.signature(Known::TransferBatch), self.router(), self.origin, self.account()];
                self.put(Role::Application, &topics, data.as_flattened());
            }
            _ => {
                // Like call data, a payload is mostly padding, and now and then runs to kilobytes.
                let words = 1 << self.rng.word().trailing_zeros().min(7);
                let payload: Vec<_> = (0..words).map(|_| word(self.amount())).collect();
                let data = with_bytes(&[word(32)], &payload.as_flattened()[self.rng.below(32) as usize..]);
                let tags = self.generator.events.at(!self.rng.below(50)).bytes();
                let topics = [self.signature(Known::Memo), self.rng.bytes(), tags];
                self.put(Role::Application, &topics, &data);
            }
        }
    }

    fn name_registered(&mut self, name: &[u8]) {
        let expires = word(u128::from(1_800_000_000 + self.rng.below(1 << 26)));
        let topics = [self.signature(Known::NameRegistered), keccak256(name).0, self.origin];
        self.put(Role::Application, &topics, &with_bytes(&[word(64), expires], name));
    }

    fn unknown(&mut self) {
        let kind = (self.contract + self.rng.below(3)) % UNKNOWN_SIGNATURES;
        let topics = [self.generator.events.at(!kind).at(0).bytes(), self.origin, self.account()];
        let data = [word(self.amount()), word(self.rng.below(1000).into()), self.rng.bytes()];
        self.put(Role::Application, &topics[..1 + kind as usize % 3], data[..kind as usize % 4].as_flattened());
    }

    /// A known signature over bytes that do not fit it.
    fn malformed(&mut self) {
        let mut topics = [self.signature(Known::Transfer), self.origin, self.account()];
        let amount = word(self.amount());
        let name = [self.signature(Known::NameRegistered), self.rng.bytes(), self.origin];
        match self.rng.below(9) {
            0 => self.put(Role::Token, &topics, &[]),
            1 => self.put(Role::Token, &topics, &amount[1..]),
            2 => self.put(Role::Token, &topics, [amount, amount].as_flattened()),
            3 => self.put(Role::Token, &topics[..2], &amount),
            4 => {
                topics[1 + self.rng.below(2) as usize][self.rng.below(12) as usize] = 1;
                self.put(Role::Token, &topics, &amount);
            }
            5 => self.put(Role::Application, &name, &with_bytes(&[word(4096), word(1)], b"far offset")),
            6 => self.put(Role::Application, &name, [word(64), word(1), word(33), amount].as_flattened()),
            7 => self.put(Role::Application, &name, [word(64), word(1), [0xff; 32]].as_flattened()),
            _ => {
                let batch = [self.signature(Known::TransferBatch), self.origin, self.origin, topics[2]];
                self.put(Role::Application, &batch, [word(64), word(64), word(1 << 60)].as_flattened());
            }
        }
    }

    fn awkward(&mut self, room: u64) -> u64 {
        let amount = word(self.amount());
        match self.rng.below(4) {
            0 => self.put(Role::Application, &[], &amount),
            1 => {
                let topics = [self.rng.bytes(), self.origin, self.account(), amount];
                self.put(Role::Application, &topics, &[]);
            }
            2 => {
                let name = AWKWARD_NAMES[self.rng.below(AWKWARD_NAMES.len() as u64) as usize];
                self.name_registered(name);
            }
            _ => {
                // Identical twins. They are mints, which overdraw nobody.
                let twins = room.min(2);
                for _ in 0..twins {
                    self.put(Role::Token, &[self.signature(Known::Transfer), [0; 32], self.origin], &amount);
                }
                return twins;
            }
        }
        1
    }
}
