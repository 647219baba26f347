//! The hash of a leg. The ledger keeps sums of these, so it never changes. It guards against faults, and not against forgery.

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
///
/// It is made of parts, so that legs of one account or of one event share most of the work.
#[inline(always)]
pub fn fingerprint(account: &Address, leg: &Leg) -> Fingerprint {
    let Position { block, tx_index, event_index } = leg.position;
    let position = fold(block ^ SALTS[0], (u64::from(tx_index) << 32 | u64::from(event_index)) ^ SALTS[1]);
    let subject = of_subject(&leg.token, leg.item, leg.form, leg.role);
    let sum =
        fold(position ^ of_number(leg.amount) ^ subject.rotate_left(23), of_address(account) ^ subject ^ SALTS[2]);
    Fingerprint { count: 1, sum }
}

/// The hash of all that the legs of one total have in common.
#[inline(always)]
pub fn of_subject(token: &Address, item: Option<U256>, form: Form, role: Role) -> u64 {
    let kind = u64::from(item.is_some()) << 16 | (form as u64) << 8 | role as u64;
    fold(of_address(token) ^ SALTS[3], item.map_or(0, of_number) ^ (kind + 1).wrapping_mul(SALTS[4]) ^ SALTS[5])
}

#[inline(always)]
fn of_address(address: &Address) -> u64 {
    let (first, middle, last) = words(&address.0.0);
    fold(fold(first ^ SALTS[6], last ^ SALTS[7]) ^ u64::from(middle), SALTS[8])
}

#[inline(always)]
fn of_number(number: U256) -> u64 {
    let [a, b, c, d] = number.into_limbs();
    fold(a ^ SALTS[9], b ^ SALTS[10]) ^ fold(c ^ SALTS[11], d ^ SALTS[12]) ^ SALTS[13]
}
