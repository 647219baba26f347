//! Transfers of tokens and items that can be derived one at a time, yet never overdraw an account.
//!
//! Transfers are numbered through the chain and dealt to lanes in rounds. A lane carries one flow after another. A
//! flow starts with a mint, and each later hop is sent by the previous hop's recipient, in a later round, for no more
//! than that hop brought. So an account never sends, within any flow, more than it has received in that flow.

use super::population::{Account, Population, Role};
use crate::random::{Rng, Stream};
use corvid::U256;

/// Consecutive transfers that go to one pace of lanes. In the one-lane pace they are hops of a routed trade.
const RUN: u64 = 3;
const PACES: u64 = 4;
/// A lane's flows have 2^3 to 2^5 hops, so about one transfer in fourteen is a mint.
const LEAST_HOP_BITS: u64 = 3;
/// Those of items have 2 to 8, so nearly a third are mints.
const LEAST_ITEM_HOP_BITS: u64 = 1;
/// One flow in this many moves an amount next to a power of two where number types break.
const EXTREME_ONE_IN: u64 = 2000;
const EXTREME_BITS: [usize; 6] = [53, 64, 96, 128, 255, 256];

/// No sender makes it a mint, and no recipient a burn.
pub struct Transfer {
    pub token: [u8; 20],
    pub sender: Option<Account>,
    pub recipient: Option<Account>,
    pub amount: [u8; 32],
}

/// A hop of a flow of items, which keeps its contract and its IDs.
pub struct ItemTransfer {
    /// The contract's rank.
    pub contract: u64,
    pub sender: Option<Account>,
    pub recipient: Option<Account>,
    /// No other flow has the same.
    pub serial: u64,
    /// The number of hops before it.
    pub index: u64,
    /// Gives the same words at every hop.
    pub rng: Rng,
}

#[derive(Clone, Copy)]
pub struct Flows {
    rng: Rng,
    least_hop_bits: u64,
    /// Each pace has 2^this lanes. The more lanes, the longer an amount rests between hops.
    lane_bits: [u32; PACES as usize],
}

/// A transfer's place in its flow.
struct Hop {
    flow: Rng,
    serial: u64,
    index: u64,
    is_mint: bool,
    is_last: bool,
}

impl Flows {
    /// Those of tokens, of single items and of batches, given how many transfers of each kind history has.
    pub fn of_each_kind(seed: u64, [tokens, items, batches]: [u64; 3]) -> [Self; 3] {
        [
            Self::new(Rng::new(seed, Stream::Flows), LEAST_HOP_BITS, tokens),
            Self::new(Rng::new(seed, Stream::Items), LEAST_ITEM_HOP_BITS, items),
            Self::new(Rng::new(seed, Stream::Batches), LEAST_ITEM_HOP_BITS, batches),
        ]
    }

    fn new(rng: Rng, least_hop_bits: u64, history_transfers: u64) -> Self {
        let slowest = (history_transfers / (PACES << (least_hop_bits + 3))).max(1).ilog2();
        Self { rng, least_hop_bits, lane_bits: [0, slowest / 4, slowest * 2 / 3, slowest] }
    }

    /// Other flows altogether, for a doomed branch.
    pub fn salted(self, salt: u64) -> Self {
        Self { rng: self.rng.at(salt), ..self }
    }

    #[inline]
    fn hop(&self, number: u64) -> Hop {
        let pace = number / RUN % PACES;
        let turn = number / (RUN * PACES) * RUN + number % RUN;
        let bits = self.lane_bits[pace as usize];
        let round = turn >> bits;
        // An odd multiplier permutes the lanes, differently in each round.
        let shuffle = round.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
        let lane = turn.wrapping_mul(shuffle | 1).wrapping_add(shuffle >> 8) & ((1 << bits) - 1);
        let lane_rng = self.rng.at(lane * PACES + pace);
        let traits = { lane_rng }.word();
        let hop_bits = self.least_hop_bits + (traits >> 32) % 3;
        let (step, last) = (round + (traits & 31), (1 << hop_bits) - 1);
        let (nth_flow, index) = (step >> hop_bits, step & last);
        Hop {
            flow: lane_rng.at(nth_flow),
            serial: (nth_flow << bits | lane) * PACES + pace,
            index,
            is_mint: index == 0 || round == 0,
            is_last: index == last,
        }
    }

    /// One flow of items in eight ends with a burn.
    pub fn item_transfer(&self, number: u64, population: &Population) -> ItemTransfer {
        let Hop { flow, serial, index, is_mint, is_last } = self.hop(number);
        let mut rng = flow;
        let (contract, ends_burnt) = (population.contracts.rank(rng.word()), rng.below(8) == 0);
        let holder = |index: u64| population.account(contract, &mut flow.at(index));
        let recipient = (is_mint || !is_last || !ends_burnt).then(|| holder(index));
        ItemTransfer { contract, sender: (!is_mint).then(|| holder(index - 1)), recipient, serial, index, rng }
    }

    #[inline]
    pub fn transfer(&self, number: u64, population: &Population) -> Transfer {
        let hop = self.hop(number);
        let mut rng = hop.flow;
        let (token, traits) = (population.contracts.rank(rng.word()), rng.word());
        let holder = |index: u64| population.account(token, &mut hop.flow.at(index));
        let mut transfer = Transfer {
            token: population.address(Role::Token, token),
            sender: (!hop.is_mint).then(|| holder(hop.index - 1)),
            recipient: Some(holder(hop.index)),
            amount: super::word(hop_amount(token, hop.index, &mut rng)),
        };
        if traits.is_multiple_of(EXTREME_ONE_IN) {
            let power = U256::ONE.wrapping_shl(EXTREME_BITS[rng.below(6) as usize]);
            let above = if power.is_zero() { 0 } else { rng.below(3) };
            transfer.token = population.address(Role::ExtremeToken, traits);
            transfer.amount = (power.wrapping_sub(U256::ONE) + U256::from(above)).to_be_bytes();
        }
        if hop.is_last && !hop.is_mint {
            match traits >> 60 {
                0..4 => transfer.recipient = None,
                4 => transfer.recipient = transfer.sender,
                5 => transfer.amount = [0; 32],
                _ => {}
            }
        }
        transfer
    }
}

/// The decimals that the token of this rank is shown with. Its amounts are sized to match.
pub fn decimals(token: u64) -> u8 {
    [18, 6, 18, 6, 18, 8, 18, 9][(token % 8) as usize]
}

/// A fresh amount of a token.
#[inline(always)]
pub fn amount(token: u64, rng: &mut Rng) -> u128 {
    let bits = u64::from(decimals(token)) * 10 / 3 - 12 + rng.below(18) + rng.below(14);
    rng.wide(bits)
}

/// Never rises with `index`. Every third hop passes on all that it got, and the others leave some behind.
#[inline]
fn hop_amount(token: u64, index: u64, rng: &mut Rng) -> u128 {
    let minted = amount(token, rng);
    let left_behind = ((minted >> 5) * u128::from(rng.word() >> 32)) >> 32;
    minted - left_behind * u128::from(index * 2 / 3)
}
