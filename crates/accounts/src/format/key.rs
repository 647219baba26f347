//! The order of accounts.

use corvid::Address;

/// An address whose last eight bytes are replaced by a hash of all twenty, from which they can be worked out again.
///
/// So keys are evenly spread, and neighbours share their first bytes, yet no two accounts have one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub hash: u64,
    rest: (u64, u32),
}

const FACTOR: u64 = 0xd6e8_feb8_6659_fd93;

/// Modulo 2^64, by Newton's method.
const INVERSE: u64 = {
    let mut inverse = FACTOR;
    while inverse.wrapping_mul(FACTOR) != 1 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(inverse.wrapping_mul(FACTOR)));
    }
    inverse
};

impl Key {
    pub const BYTES: usize = 20;

    #[inline(always)]
    pub fn of(account: &Address) -> Self {
        let (first, middle, last) = words(&account.0.0);
        let mixed = (last ^ mask((first, middle))).wrapping_mul(FACTOR);
        Self { hash: (mixed ^ mixed >> 32).wrapping_mul(FACTOR), rest: (first, middle) }
    }

    #[inline(always)]
    pub fn address(self) -> Address {
        let mixed = self.hash.wrapping_mul(INVERSE);
        let last = (mixed ^ mixed >> 32).wrapping_mul(INVERSE) ^ mask(self.rest);
        let mut address = Address::ZERO;
        address[..8].copy_from_slice(&self.rest.0.to_le_bytes());
        address[8..12].copy_from_slice(&self.rest.1.to_le_bytes());
        address[12..].copy_from_slice(&last.to_le_bytes());
        address
    }

    /// Its first `bits`, of which there may be none.
    #[inline(always)]
    pub fn prefix(self, bits: u8) -> u32 {
        prefix(self.hash, bits)
    }

    /// The least key with these first `bits`.
    pub fn first_with(prefix: u32, bits: u8) -> Self {
        Self { hash: u64::from(prefix) << 32 << (32 - bits), rest: (0, 0) }
    }

    /// The same key with the first `shared` bytes of another, where it has zeros.
    #[inline(always)]
    pub fn after(self, other: Key, shared: u8) -> Self {
        Self { hash: self.hash | other.hash & !(u64::MAX >> (8 * shared)), ..self }
    }

    #[inline(always)]
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        self.put(0, &mut bytes);
        bytes
    }

    /// Writes all but its first `shared` bytes, which are fewer than eight.
    #[inline(always)]
    pub fn put(self, shared: u8, out: &mut [u8; Self::BYTES]) {
        let rest = 8 - usize::from(shared & 7);
        out[..8].copy_from_slice(&(self.hash << (8 * (shared & 7))).to_be_bytes());
        out[rest..rest + 8].copy_from_slice(&self.rest.0.to_le_bytes());
        out[rest + 8..rest + 12].copy_from_slice(&self.rest.1.to_le_bytes());
    }

    /// Reads what [`Key::put`] wrote. The shared bytes are zeros.
    #[inline(always)]
    pub fn read(shared: u8, bytes: &[u8; Self::BYTES]) -> Self {
        let rest = 8 - usize::from(shared & 7);
        let hash = u64::from_be_bytes(array(bytes)) >> (8 * (shared & 7));
        Self { hash, rest: (u64::from_le_bytes(array(&bytes[rest..])), u32::from_le_bytes(array(&bytes[rest + 8..]))) }
    }
}

/// Which of `2^shard_bits` shards has an account.
#[inline]
pub fn shard_of(account: &Address, shard_bits: u8) -> u32 {
    Key::of(account).prefix(shard_bits)
}

#[inline(always)]
pub fn prefix(hash: u64, bits: u8) -> u32 {
    (hash >> 32 >> (32 - bits)) as u32
}

#[inline(always)]
fn mask((first, middle): (u64, u32)) -> u64 {
    fold(first ^ 0x243f_6a88_85a3_08d3, u64::from(middle) ^ 0x1319_8a2e_0370_7344)
}

#[inline(always)]
pub const fn fold(a: u64, b: u64) -> u64 {
    let product = (a as u128).wrapping_mul(b as u128);
    product as u64 ^ (product >> 64) as u64
}

#[inline(always)]
pub fn words(address: &[u8; 20]) -> (u64, u32, u64) {
    let middle = u32::from_le_bytes(array(&address[8..]));
    (u64::from_le_bytes(array(address)), middle, u64::from_le_bytes(array(&address[12..])))
}

/// The first bytes of a slice that is known to have them.
#[inline(always)]
pub fn array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("the place is within its window")
}
