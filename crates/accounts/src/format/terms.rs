//! What an entry adds to its shard's fingerprint and to its lane's checksums, but for the factors of its account and token.
//!
//! Entries of all kinds come mixed at random. So a table by their code stands in for every branch.

use super::entry::{Entry, Fields};
use super::fingerprint::{of_first, of_kind, of_numbers, of_position, of_second};
use super::kind::{ITEM, LAYOUTS, Layout, NAMED, TOKEN, UNUSUAL};
use super::sums::{self, ITEMS, LEVELS, TOKENS};
use crate::{Amount, Fingerprint, Role};
use corvid::{U256, token::Form};

/// A *checksum* is the sum of totals that are each multiplied by a hash of their subject, modulo this.
///
/// It is linear, so saved sums have the same one as their legs. It shares no table with the code that saved them.
const PRIME: u64 = (1 << 61) - 1;

/// What each leg counts as, beside its amount.
const COUNT_WEIGHT: u64 = 0x0b7e_1516_28ae_d2a7;

/// What follows from a code.
#[derive(Clone, Copy)]
struct Factors {
    /// The bits of its [words](Fields::words) that are its first number and an item's amount.
    masks: [u64; 3],
    /// Of the legs of the token, of an item and of a name. Those that it lacks are zero.
    fingerprint: [u64; 3],
    checksum: [u64; 3],
    /// Zero if its numbers are longer than the masks.
    legs: u64,
}

static FACTORS: [Factors; 256] = {
    const fn mask(bytes: u8) -> u64 {
        if bytes < 8 { !(u64::MAX << (8 * bytes)) } else { u64::MAX }
    }
    let (mut all, mut code) = ([Factors { masks: [0; 3], fingerprint: [0; 3], checksum: [0; 3], legs: 0 }; 256], 0);
    while code < all.len() {
        let Layout { kind, id, amount } = LAYOUTS[code];
        let (form, role, [first, second]) =
            (kind.form(), kind.role(), if kind.has(ITEM) { [id, amount] } else { [amount, 0] });
        let [token, item, name] = [kind.has(TOKEN) as u64, kind.has(ITEM) as u64, kind.has(NAMED) as u64];
        let (of_token, of_name) = (of_kind(form, role, false), of_kind(form, Role::Named, false));
        let net = match role {
            Role::Sent => PRIME - (of_kind(form, Role::Received, true) >> 3),
            _ => of_kind(form, role, true) >> 3,
        };
        if code != UNUSUAL as usize && first <= 16 && second <= 8 {
            all[code] = Factors {
                masks: [mask(first), mask(first.saturating_sub(8)), mask(second)],
                fingerprint: [
                    token * of_token,
                    item * of_kind(form, role, true),
                    name * of_name.wrapping_mul(of_first([0; 4])),
                ],
                checksum: [token * (of_token >> 3), item * net, name * times(COUNT_WEIGHT, of_name)],
                legs: token + item + name,
            };
        }
        code += 1;
    }
    all
};

/// The entry's terms of the fingerprint, and of the checksums of those levels that are `wanted`.
#[inline(always)]
pub fn of_entry(entry: Entry<'_>, fields: Fields<'_>, wanted: [bool; LEVELS]) -> (Fingerprint, [u64; LEVELS]) {
    let position = of_position(fields.position(entry.block()));
    let Factors { masks, fingerprint: [token, item, name], checksum, legs } = &FACTORS[usize::from(fields.code())];
    if *legs == 0 {
        std::hint::cold_path();
        let (legs, checksums) = of_any(fields.kind(), fields.id(), fields.amount());
        return (Fingerprint { sum: legs.sum.wrapping_mul(position), ..legs }, checksums);
    }
    let ([low, high], amount) = fields.words();
    let (low, high, amount) = (low & masks[0], high & masks[1], amount & masks[2]);
    let (first, of_item) = (of_first([low, high, 0, 0]), item.wrapping_mul(of_second([amount, 0, 0, 0])));
    let sum = first.wrapping_mul(token.wrapping_add(of_item)).wrapping_add(*name);
    let mut checksums = [0; LEVELS];
    if wanted[TOKENS] {
        let value = u128::from(low).wrapping_add(u128::from(high) << 3).wrapping_add(COUNT_WEIGHT.into());
        checksums[TOKENS] =
            shrink(u128::from(shrink(value)).wrapping_mul(checksum[0].into())).wrapping_add(checksum[2]);
    }
    if wanted[ITEMS] {
        let value = shrink(u128::from(amount).wrapping_add(COUNT_WEIGHT.into()));
        checksums[ITEMS] = times(shrink(u128::from(value).wrapping_mul(checksum[1].into())), first);
    }
    (Fingerprint { count: *legs, sum: sum.wrapping_mul(position) }, checksums)
}

/// The same for any entry, but without its position.
#[inline(never)]
fn of_any(kind: super::kind::Kind, id: U256, amount: U256) -> (Fingerprint, [u64; LEVELS]) {
    let (mut legs, mut checksums) = (Fingerprint::default(), [0; LEVELS]);
    kind.expand(
        || id,
        amount,
        |item, role, amount| {
            let sum = of_numbers(item, amount).wrapping_mul(of_kind(kind.form(), role, item.is_some()));
            legs += Fingerprint { count: 1, sum };
            checksums[usize::from(item.is_some())] += of_total(item, kind.form(), role, amount.into(), 1);
        },
    );
    (legs, checksums)
}

/// A total's term of its level's checksum.
#[inline(always)]
pub fn of_total(item: Option<U256>, form: Form, role: Role, amount: Amount, count: i64) -> u64 {
    let (role, amount, count) = if item.is_some() { sums::net(role, amount, count) } else { (role, amount, count) };
    let count = if count < 0 { PRIME.wrapping_add_signed(count) } else { count as u64 };
    let value = shrink(u128::from(count).wrapping_mul(COUNT_WEIGHT.into()).wrapping_add(amount.residue()));
    let term = times(value, of_kind(form, role, item.is_some()));
    reduce(item.map_or(term, |id| times(term, of_first(id.into_limbs()))).into())
}

/// Multiplies a term by the first 61 bits of a hash. That adds 2^61 to it at most.
#[inline(always)]
pub const fn times(term: u64, hash: u64) -> u64 {
    shrink((term as u128).wrapping_mul((hash >> 3) as u128))
}

/// A number of the same residue. It must be under 7 × 2^122.
#[inline(always)]
const fn shrink(value: u128) -> u64 {
    (value as u64 & PRIME).wrapping_add((value >> 61) as u64)
}

#[inline(always)]
pub fn reduce(sum: u128) -> u64 {
    let value = shrink(shrink(sum).into());
    if value >= PRIME { value - PRIME } else { value }
}

impl Amount {
    /// A number of the same residue, given that 2^64 has 8.
    #[inline(always)]
    fn residue(self) -> u128 {
        let value = self.limbs().iter().rev().fold(0u128, |sum, &limb| (sum << 3).wrapping_add(limb.into()));
        // Two's complement adds 2^320 to a negative one.
        value.wrapping_add(if self.is_negative() { u128::from(PRIME - (1 << 15)) } else { 0 })
    }
}
