//! Checksums by which written sums are held against the legs that they came from.
//!
//! A measure is a sum, modulo a prime, of each posting's amount and count times a hash of what it belongs to. So order does not
//! matter, and a sum of postings has the measure of its terms.

use crate::Amount;
use crate::posting::{Kind, Posting};
use crate::section::rank;
use accounts::{Leg, Role};
use corvid::{Address, Height, Position, U256, token::Form};
use ledger::Ownership;
use std::ops::AddAssign;

const PRIME: u64 = (1 << 61) - 1;

/// What a count of one weighs against a unit of an amount.
const COUNT_WEIGHT: u64 = 0x0b7e_1516_28ae_d2a6;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Measure(pub u64);

impl AddAssign for Measure {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        self.0 = reduce(u128::from(self.0) + u128::from(other.0));
    }
}

impl std::ops::Neg for Measure {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self(reduce((PRIME - self.0 % PRIME).into()))
    }
}

/// Takes less than 2^124.
#[inline(always)]
fn reduce(value: u128) -> u64 {
    let once = (value as u64 & PRIME) + (value >> 61) as u64;
    let twice = (once & PRIME) + (once >> 61);
    if twice >= PRIME { twice - PRIME } else { twice }
}

/// Files hold measures, so this must never change within a format.
#[inline(always)]
fn mix(a: u64, b: u64) -> u64 {
    let product = u128::from(a ^ 0x243f_6a88_85a3_08d3) * u128::from(b ^ 0x1319_8a2e_0370_7344);
    product as u64 ^ (product >> 64) as u64
}

/// What a posting belongs to but for its blocks, and its size.
#[derive(Clone, Copy)]
pub struct Term {
    asset: u64,
    size: u64,
}

impl Term {
    #[inline(always)]
    pub fn new(token: &Address, item: Option<&U256>, form: Form, amount: &Amount, count: i64) -> Self {
        let (high, middle, low) = rank(token);
        let mut asset = mix(mix(high, middle), u64::from(low) << 8 | form as u64);
        if let Some(&[a, b, c, d]) = item.map(U256::as_limbs) {
            asset = mix(mix(mix(asset, a), b), mix(c, d));
        }
        let count = reduce((i128::from(count) + 8 * i128::from(PRIME)) as u128);
        Self { asset, size: reduce(u128::from(count) * u128::from(COUNT_WEIGHT) + u128::from(residue(amount))) }
    }

    #[inline(always)]
    fn weighed(self, kind: Kind, source: Height, effective: Height) -> Measure {
        let hash = mix(mix(self.asset, source << 3 | kind as u64), effective) >> 3 | 1;
        Measure(reduce(u128::from(hash) * u128::from(self.size)))
    }

    /// That of a single leg's posting. An internal transfer is its two legs.
    #[inline(always)]
    pub fn of_single(self, &Posting { kind, source, effective, .. }: &Posting) -> Measure {
        if kind != Kind::Internal {
            return self.weighed(kind, source, effective);
        }
        let mut both = self.weighed(Kind::In, source, effective);
        both += self.weighed(Kind::Out, source, effective);
        both
    }

    /// That of a posting as a term of a sum over blocks that end at `end`.
    #[inline(always)]
    pub fn in_sum(self, posting: &Posting, end: Height) -> Measure {
        self.weighed(posting.kind, 0, if posting.effective < end { 0 } else { posting.effective })
    }
}

/// 2^64 is 8 modulo the prime.
#[inline(always)]
fn residue(amount: &Amount) -> u64 {
    let limbs = amount.limbs();
    let unsigned: u128 = (0..).zip(limbs).map(|(nth, &limb)| u128::from(limb) << (3 * nth)).sum();
    reduce(unsigned + if amount.is_negative() { u128::from(PRIME) - (1 << 15) } else { 0 })
}

/// What a definition's single postings must add up to, taken from its wallets' legs.
///
/// This shares no code with the translation of legs, and does not pair the sides of a transfer.
#[derive(Default)]
pub struct OfLegs {
    moved: Measure,
    /// Events that name a wallet, each with the block from which it counts. One that names several counts once.
    named: Vec<(Position, Height, Term, bool)>,
}

impl OfLegs {
    /// `stakes` are the definition's on the leg's wallet that have not ended. What a wallet that `is_apart` has by itself is left out.
    #[inline(always)]
    pub fn add(&mut self, stakes: &[Ownership], leg: &Leg, is_apart: bool) {
        let block = leg.position.block;
        if leg.role == Role::Named {
            let (term, from) =
                (Term::new(&leg.token, None, leg.form, &Amount::ZERO, 1), block.max(stakes[0].from_block));
            return self.named.push((leg.position, from, term, is_apart));
        } else if is_apart {
            return;
        }
        let term = Term::new(&leg.token, leg.item.as_ref(), leg.form, &leg.amount.into(), 1);
        let signed = |measure: Measure| match leg.role {
            Role::Received => measure,
            Role::Sent => -measure,
            _ => Measure::default(),
        };
        for stake in stakes {
            if block < stake.from_block {
                self.moved += signed(term.weighed(Kind::Joined, block, stake.from_block));
            } else {
                let kind = match leg.role {
                    Role::Received => Kind::In,
                    Role::Sent => Kind::Out,
                    _ => Kind::Internal,
                };
                self.moved += term.of_single(&Posting::one_event(kind, leg.form, block, block));
            }
            if let Some(end) = stake.to_block {
                self.moved += signed(term.weighed(Kind::Left, block, end));
            }
        }
    }

    /// `kind` is that of the family's counts.
    pub fn finish(mut self, kind: Kind) -> Measure {
        self.named.sort_unstable_by_key(|it| (it.0, it.1));
        for same in self.named.chunk_by(|a, b| a.0 == b.0) {
            let weighed =
                |&(position, from, term, _): &(Position, Height, Term, bool)| term.weighed(kind, position.block, from);
            self.moved += weighed(&same[0]);
            same.iter().filter(|it| it.3).for_each(|apart| self.moved += -weighed(apart));
        }
        self.moved
    }
}
