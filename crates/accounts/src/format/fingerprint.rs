//! The hash of a leg. The ledger keeps sums of these, so it never changes. It guards against faults, and not against forgery.
//!
//! It is a product of odd hashes of the leg's parts, so a change in any one shows. A reader of many legs can take out the
//! factors that they share.

use super::key::{fold, words};
use crate::{Fingerprint, Leg, Role};
use corvid::{Address, Position, U256, token::Form};

/// The digits of pi after those that keys use.
const SALTS: [u64; 14] = [
    0xa409_3822_299f_31d0,
    0x082e_fa98_ec4e_6c89,
    0x4528_21e6_38d0_1377,
    0xbe54_66cf_34e9_0c6c,
    0xc0ac_29b7_c97c_50dd,
    0x3f84_d5b5_b547_0917,
    0x9216_d5d9_8979_fb1b,
    0xd131_0ba6_98df_b5ac,
    0x2ffd_72db_d01a_dfb7,
    0xb8e1_afed_6a26_7e96,
    0xba7c_9045_f12c_7f99,
    0x24a1_9947_b391_6cf7,
    0x0801_f2e2_858e_fc16,
    0x6369_20d8_7157_4e69,
];

/// What one leg adds to a fingerprint. It does not depend on how the token is stored.
#[inline(always)]
pub fn fingerprint(account: &Address, leg: &Leg) -> Fingerprint {
    let event = of_position(leg.position).wrapping_mul(of_token(&leg.token));
    let numbers = of_numbers(leg.item, leg.amount).wrapping_mul(event);
    let side = of_kind(leg.form, leg.role, leg.item.is_some()).wrapping_mul(of_account(account));
    Fingerprint { count: 1, sum: numbers.wrapping_mul(side) }
}

#[inline(always)]
pub fn of_account(account: &Address) -> u64 {
    of_address(account, SALTS[4], SALTS[5])
}

#[inline(always)]
pub fn of_token(token: &Address) -> u64 {
    of_address(token, SALTS[8], SALTS[9])
}

#[inline(always)]
pub fn of_position(Position { block, tx_index, event_index }: Position) -> u64 {
    fold(block ^ SALTS[2], (u64::from(tx_index) << 32 | u64::from(event_index)) ^ SALTS[3]) | 1
}

#[inline(always)]
pub const fn of_kind(form: Form, role: Role, has_item: bool) -> u64 {
    const HASHES: [u64; 64] = {
        let (mut hashes, mut nth) = ([0; 64], 0);
        while nth < hashes.len() {
            hashes[nth] = fold(fold(nth as u64 ^ SALTS[0], SALTS[13]), SALTS[12]) | 1;
            nth += 1;
        }
        hashes
    };
    HASHES[(form as usize) << 3 | (role as usize) << 1 | has_item as usize]
}

#[inline(always)]
pub fn of_numbers(item: Option<U256>, amount: U256) -> u64 {
    match item {
        None => of_first(amount.into_limbs()),
        Some(id) => of_first(id.into_limbs()).wrapping_mul(of_second(amount.into_limbs())),
    }
}

/// Of a leg's first number, which is its item's ID or else its amount.
#[inline(always)]
pub const fn of_first(limbs: [u64; 4]) -> u64 {
    (fold(limbs[0] ^ SALTS[0], limbs[1] ^ SALTS[1]) ^ of_top(limbs)) | 1
}

/// Of an item's amount.
#[inline(always)]
pub fn of_second(limbs: [u64; 4]) -> u64 {
    (fold(limbs[0] ^ SALTS[6], limbs[1] ^ SALTS[7]) ^ of_top(limbs)) | 1
}

#[inline(always)]
fn of_address(address: &Address, first_salt: u64, last_salt: u64) -> u64 {
    let (first, middle, last) = words(&address.0.0);
    fold(first ^ first_salt, (last ^ last_salt).wrapping_add(u64::from(middle).wrapping_mul(SALTS[13]))) | 1
}

/// Of a number's upper half, which is nearly always zero.
#[inline(always)]
const fn of_top([.., low, high]: [u64; 4]) -> u64 {
    if low | high == 0 {
        return 0;
    }
    std::hint::cold_path();
    fold(fold(low ^ SALTS[10], high ^ SALTS[11]), SALTS[12])
}
