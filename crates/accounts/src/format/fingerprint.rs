//! The hash of a leg. The ledger keeps sums of these, so it never changes. It guards against faults, and not against forgery.

use super::key::{fold, words};
use crate::{Fingerprint, Leg, Role};
use corvid::{Address, Position, U256, token::Form};

/// The digits of pi after those that keys use.
const SALTS: [u64; 13] = [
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
];

/// What one leg adds to a fingerprint. It does not depend on how the token is stored.
#[inline(always)]
pub fn fingerprint(account: &Address, leg: &Leg) -> Fingerprint {
    let Position { block, tx_index, event_index } = leg.position;
    let [low, high, ..] = leg.amount.into_limbs();
    let place = u64::from(tx_index) << 32 | u64::from(event_index);
    let numbers = fold(low ^ SALTS[0], block ^ SALTS[1]) ^ fold(high ^ SALTS[2], place ^ SALTS[3]) ^ of_top(leg.amount);
    let subject = of_subject(&leg.token, leg.item, leg.form, leg.role);
    Fingerprint { count: 1, sum: fold(numbers ^ of_address(account, SALTS[4], SALTS[5]), subject) }
}

/// The hash of all that the legs of one total have in common. It is fit to multiply by, and not mixed throughout.
#[inline(always)]
pub fn of_subject(token: &Address, item: Option<U256>, form: Form, role: Role) -> u64 {
    let of_item = |id: U256| fold(id.as_limbs()[0] ^ SALTS[6], id.as_limbs()[1] ^ SALTS[7]) ^ of_top(id).rotate_left(7);
    of_address(token, SALTS[8], SALTS[9]) ^ item.map_or(0, of_item) ^ (form as u64) << 48 ^ (role as u64) << 40
}

#[inline(always)]
fn of_address(address: &Address, first_salt: u64, last_salt: u64) -> u64 {
    let (first, middle, last) = words(&address.0.0);
    fold(first ^ first_salt, last ^ last_salt) ^ u64::from(middle)
}

/// Of a number's upper half, which is nearly always zero.
#[inline(always)]
fn of_top(number: U256) -> u64 {
    let [.., low, high] = number.into_limbs();
    if low | high == 0 {
        return 0;
    }
    std::hint::cold_path();
    fold(fold(low ^ SALTS[10], high ^ SALTS[11]), SALTS[12])
}
