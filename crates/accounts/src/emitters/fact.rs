//! What one event shows of its contract, in 16 bytes.

use corvid::{Address, Height, token::Form};
use serde::{Deserialize, Serialize};

pub const BLOCK_BITS: u32 = 40;
pub const CONTRACT_SHIFT: u32 = BLOCK_BITS + 8;

/// What an event shows of its contract.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sign {
    Token,
    Irregular(Form),
    Undecoded,
}

const TOKEN: u8 = 1;
const UNDECODED: u8 = 2;
const FIRST_IRREGULAR: u8 = 3;

impl Sign {
    /// It is never zero.
    #[inline]
    fn number(self) -> u8 {
        match self {
            Self::Token => TOKEN,
            Self::Undecoded => UNDECODED,
            Self::Irregular(form) => FIRST_IRREGULAR + form as u8,
        }
    }

    #[inline]
    fn numbered(number: u8) -> Self {
        match number {
            TOKEN => Self::Token,
            UNDECODED => Self::Undecoded,
            _ => Self::Irregular(
                *Form::ALL.get(usize::from(number.wrapping_sub(FIRST_IRREGULAR))).unwrap_or(&Form::Other),
            ),
        }
    }

    /// In a set of signs.
    #[inline]
    pub(super) fn bit(self) -> u8 {
        const { assert!(FIRST_IRREGULAR as usize + Form::ALL.len() <= 8) };
        1 << self.number()
    }

    #[inline]
    pub(super) fn each_in(set: u8) -> impl Iterator<Item = Self> {
        let rests = std::iter::successors(Some(set), |rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(|rest| Self::numbered(rest.trailing_zeros() as u8))
    }
}

/// 80 bits of a hash of a contract's address, at the top. Stored runs depend on it, so it never changes.
#[derive(Clone, Copy, PartialEq)]
pub struct Emitter(pub u128);

impl Emitter {
    #[inline]
    pub fn new(contract: &Address) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(contract.as_slice()) << CONTRACT_SHIFT)
    }
}

/// From the top: 80 bits of a contract's hash, a byte for the [`Sign`], and a block in 40 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fact(pub u128);

impl Fact {
    #[inline]
    pub fn new(emitter: Emitter, sign: Sign, block: Height) -> Self {
        assert!(block >> BLOCK_BITS == 0, "no ledger holds 2^40 blocks");
        Self(emitter.0 | u128::from(sign.number()) << BLOCK_BITS | u128::from(block))
    }

    #[inline]
    pub fn emitter(self) -> Emitter {
        Emitter(self.0 >> CONTRACT_SHIFT << CONTRACT_SHIFT)
    }

    #[inline]
    pub fn sign(self) -> Sign {
        Sign::numbered((self.0 >> BLOCK_BITS) as u8)
    }

    #[inline]
    pub fn block(self) -> Height {
        self.0 as Height & ((1 << BLOCK_BITS) - 1)
    }
}
