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
const COUNT_WEIGHT: i128 = 0x00b7_e151_628a_ed2b;

/// It is reduced only when it is compared or stored. Each term is below 2^64.
#[derive(Clone, Copy, Debug, Default)]
pub struct Measure(u128);

impl Measure {
    pub fn reduced(self) -> u64 {
        (self.0 % u128::from(PRIME)) as u64
    }
}

impl From<u64> for Measure {
    fn from(stored: u64) -> Self {
        Self(stored.into())
    }
}

impl PartialEq for Measure {
    fn eq(&self, other: &Self) -> bool {
        self.reduced() == other.reduced()
    }
}

impl AddAssign for Measure {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

/// The same modulo the prime. It takes less than 2^124.
#[inline(always)]
fn fold(value: u128) -> u64 {
    (value as u64 & PRIME).wrapping_add((value >> 61) as u64)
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
    /// Below twice the prime.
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
        // 2^64 is 8 modulo the prime. A multiple of that keeps the sum above zero.
        let &[a, b, c, d, top] = amount.limbs();
        let low = [(a, 0), (b, 3), (c, 6), (d, 9)]
            .into_iter()
            .fold(0, |sum: i128, (limb, bits)| sum.wrapping_add(i128::from(limb) << bits));
        let signed = (i128::from(top as i64) << 12).wrapping_add(i128::from(count).wrapping_mul(COUNT_WEIGHT));
        Self { asset, size: fold(low.wrapping_add(signed).wrapping_add(i128::from(PRIME) << 60) as u128) }
    }

    #[inline(always)]
    fn negated(self, is_negated: bool) -> Self {
        Self { size: if is_negated { (2 * PRIME).wrapping_sub(self.size) } else { self.size }, ..self }
    }

    #[inline(always)]
    fn weighed(self, kind: Kind, source: Height, effective: Height) -> Measure {
        let asset = if effective == source { self.asset } else { mix(self.asset, effective) };
        let hash = mix(asset, source << 3 | kind as u64) >> 3 | 1;
        Measure(fold(u128::from(hash) * u128::from(self.size)).into())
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
        let carried = |kind, edge| match leg.role {
            Role::ToSelf => Measure::default(),
            role => term.negated(role == Role::Sent).weighed(kind, block, edge),
        };
        for stake in stakes {
            if block < stake.from_block {
                self.moved += carried(Kind::Joined, stake.from_block);
            } else {
                let kind = match leg.role {
                    Role::Received => Kind::In,
                    Role::Sent => Kind::Out,
                    _ => Kind::Internal,
                };
                self.moved += term.of_single(&Posting::one_event(kind, leg.form, block, block));
            }
            if let Some(end) = stake.to_block {
                self.moved += carried(Kind::Left, end);
            }
        }
    }

    /// `kind` is that of the family's counts.
    pub fn finish(mut self, kind: Kind) -> Measure {
        self.named.sort_unstable_by_key(|it| (it.0, it.1));
        for same in self.named.chunk_by(|a, b| a.0 == b.0) {
            let (position, from, term, _) = same[0];
            self.moved += term.weighed(kind, position.block, from);
            for &(_, from, term, _) in same.iter().filter(|it| it.3) {
                self.moved += term.negated(true).weighed(kind, position.block, from);
            }
        }
        self.moved
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_has_the_measure_of_its_terms_whatever_their_signs_and_sizes() {
        let term = |amount, count| Term::new(&Address::repeat_byte(7), None, Form::Transfer, &amount, count);
        let of = |term: Term| term.weighed(Kind::In, 5, 5);
        let amounts =
            (0..=256).step_by(7).map(|bits| Amount::from(U256::MAX >> bits)).flat_map(|it| [it, -it, it + it]);
        for (a, b, count) in itertools::iproduct!(amounts.clone(), amounts, [1, -1, i64::MAX - 1, i64::MIN + 1]) {
            let mut both = of(term(a, count));
            both += of(term(b, 1));
            assert_eq!(both, of(term(a + b, count + 1)));
            assert_ne!(both, of(term(a + b + Amount::ONE, count + 1)));
            assert_eq!(of(term(a, count).negated(true)), of(term(-a, -count)));
        }
    }
}
